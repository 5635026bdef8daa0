//! The clients: threads that load a cluster through its public routes, and record everything that they see.

mod arrow;
mod crowd;
mod followers;
mod http;
mod intruder;
mod keys;
mod named;
mod offers;
mod probes;
mod producer;
mod readers;
mod session;
mod settle;
mod workload;
mod writers;

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use fastrand::Rng;

pub use crowd::besiege;
pub use named::{Caller, Lockstep, Straggler, saved_calls};
pub use offers::Racer;
pub use producer::{Producer, Sent};
pub use session::{Gateway, Session};
pub use settle::{
    Witness, ask_around, await_healthy, await_lone_update, await_progress, await_published, await_whole_matching,
    settle,
};
pub use workload::{Shape, vertex};
pub use writers::is_anonymous;

/// How many there are of a kind of client, and what each does.
pub type Clients = (usize, fn(&Session, Shape, Rng));

const WRITERS: [Clients; 4] =
    [(4, writers::churn), (1, writers::book_pairs), (1, writers::anonymous), (1, probes::misbehave)];
const READERS: [Clients; 4] =
    [(2, readers::tour), (2, readers::glance), (1, readers::look_back), (1, readers::watch_status)];

/// These have nothing to do unless the session has loads.
const NAMED: Clients = (1, named::serve);
/// The intruder has nothing to do in a cluster without keys.
const INTRUDER: Clients = (1, intruder::intrude);
/// The subscribers for a cluster on this machine.
pub const FOLLOWERS_HERE: &[Clients] = &[(1, followers::hop), (1, followers::stay)];
/// Those for one whose machines may lose power, and so leave a connection open for ever.
pub const FOLLOWERS_ELSEWHERE: &[Clients] = &[(2, followers::hop)];

/// Runs `story` while all kinds of clients load the cluster, and then lets each finish the write that it is in.
pub fn under_load<T>(session: &Session, shape: Shape, rng: &mut Rng, story: impl FnOnce() -> T) -> T {
    among(&[&WRITERS, &READERS, &[INTRUDER, NAMED][..], session.followers].concat(), session, shape, rng, story)
}

/// Runs `story` while clients read a cluster that somebody else writes to.
pub fn under_readers<T>(session: &Session, rng: &mut Rng, story: impl FnOnce() -> T) -> T {
    among(&READERS, session, Shape { side: 3000, depots: 0 }, rng, story)
}

fn among<T>(clients: &[Clients], session: &Session, shape: Shape, rng: &mut Rng, story: impl FnOnce() -> T) -> T {
    thread::scope(|scope| {
        for &(count, client) in clients {
            for rng in (0..count).map(|_| rng.fork()) {
                scope.spawn(move || client(session, shape, rng));
            }
        }
        let outcome = story();
        session.stop_load();
        outcome
    })
}

/// Runs `story` while a client closes manual batches, mostly in quick succession and sometimes after a long wait.
pub fn closing_batches<T>(session: &Session, mut rng: Rng, story: impl FnOnce() -> T) -> T {
    thread::scope(|scope| {
        let (_running, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(Duration::from_secs(5).mul_f64(rng.f64().powi(6)))
                == Err(RecvTimeoutError::Timeout)
            {
                session.close_batch(&session.any_gateway(&mut rng));
            }
        });
        story()
    })
}
