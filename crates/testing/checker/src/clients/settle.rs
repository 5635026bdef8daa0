//! The end of every run: once the faults are over, everything that was promised has to happen.

use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use fastrand::Rng;

use super::named::DISPATCHERS;
use super::readers::headline;
use super::{Gateway, Producer, Sent, Session};
use crate::record::{At, Goal, Graph, Route};
use crate::reference::Update;

/// `healthy` may be this old, so an earlier answer says nothing of the last fault.
const STATUS_AGE_MAX: Duration = Duration::from_secs(2);
/// How long a healthy cluster is given to serve a recent batch. With the ages below, that ends before it may expire.
const READ_PATIENCE: Duration = Duration::from_secs(15);
const AGES_READ_AGAIN_S: [u64; 3] = [40, 20, 5];
/// Receipts for this many more batches may have been on their way when a fault struck.
const BATCHES_IN_FLIGHT: u64 = 2;
/// Long enough for a cluster without load to come to rest.
const IDLE: Duration = Duration::from_secs(2);

/// Whose word is taken that the cluster is healthy.
#[derive(Clone, Copy)]
pub enum Witness {
    /// Every gateway has to say so, and to have caught up.
    Every,
    /// Any one gateway's is enough.
    Any,
}

/// Waits until the cluster says `healthy`, and calls `meanwhile` before each look.
pub fn await_healthy(session: &Session, witness: Witness, mut meanwhile: impl FnMut()) -> bool {
    thread::sleep(STATUS_AGE_MAX);
    session.insist(Goal::Healthy, session.patience, || {
        meanwhile();
        let mut gateways = session.gateways().into_iter();
        match witness {
            Witness::Every => gateways.all(|gateway| session.has_caught_up(&gateway) && session.is_healthy(&gateway)),
            Witness::Any => gateways.any(|gateway| session.is_healthy(&gateway)),
        }
    })
}

/// Waits until the load has had a write saved in a batch that was not yet open, and has seen that batch published.
/// If there are dispatchers, new claims have to be answered too.
pub fn await_progress(session: &Session) -> bool {
    let target = session.saved(Graph::Compat).max(session.newest(Graph::Compat)) + BATCHES_IN_FLIGHT;
    let is_past = |&graph: &Graph| session.saved(graph) > target && session.newest(graph) > target;
    let claims = || session.claims.load(Ordering::Relaxed);
    let claims_target = if session.loads == 0 { 0 } else { claims() + 2 * DISPATCHERS as u64 };
    session.insist(Goal::Progress, session.patience, || session.graphs.iter().all(is_past) && claims() >= claims_target)
}

/// Sends one update, and waits until it is saved and some gateway shows it.
pub fn await_lone_update(session: &Session, graph: Graph, seed: u64) -> bool {
    let mut rng = Rng::with_seed(seed);
    let update = Update::Insert(rng.u64(..), rng.u64(..), 1);
    let Sent::Saved(receipt) = Producer::new(session, &mut rng).send(graph, vec![update]) else {
        return session.insist(Goal::Acknowledged, Duration::ZERO, || false);
    };
    session.insist(Goal::Progress, session.patience, || {
        session.read(&session.any_gateway(&mut rng), headline(graph), At::Plain).is_some_and(|it| it.0 >= receipt.batch)
    })
}

/// Asks all gateways at once, so that one that is paused does not make the others' answers late.
pub fn ask_around(session: &Session) {
    let gateways = session.gateways();
    thread::scope(|scope| {
        for gateway in &gateways {
            scope.spawn(|| session.is_healthy(gateway));
            for &graph in &session.graphs {
                scope.spawn(move || session.ask(gateway, headline(graph), At::Plain));
            }
        }
    });
}

/// Waits until a plain read on every gateway includes every write that has been acknowledged.
pub fn await_published(session: &Session) -> bool {
    session.graphs.iter().all(|&graph| {
        let saved = session.saved(graph);
        let shows =
            |gateway: &Gateway| session.read(gateway, headline(graph), At::Plain).is_some_and(|it| it.0 >= saved);
        session.insist(Goal::Published(graph, saved), session.patience, || session.gateways().iter().all(shows))
    })
}

/// Waits until the newest matching has been read whole.
pub fn await_whole_matching(session: &Session, rng: &mut Rng) -> bool {
    let batch = session.newest(Graph::Compat);
    session.insist(Goal::Readable(Graph::Compat, batch), session.patience, || {
        session.read(&session.any_gateway(rng), Route::Pairs, At::Exact(batch)).is_some()
    })
}

/// On a healthy cluster without load: all is published, recent batches can be read, and a lone update is published too.
///
/// That update comes from `veteran`, or else from a new producer.
pub fn settle<'a>(session: &'a Session, mut veteran: Option<Producer<'a>>, rng: &mut Rng) -> bool {
    await_published(session)
        && read_recent_batches(session)
        && session.graphs.iter().all(|&it| match &mut veteran {
            Some(veteran) => publish_lone(session, veteran, it, rng),
            None => publish_lone(session, &mut Producer::new(session, rng), it, rng),
        })
}

fn read_recent_batches(session: &Session) -> bool {
    let gateways = session.gateways();
    let is_served = |gateway: &Gateway, route: Route, age_s: u64| {
        let batch = session.seen_ago(route.graph(), Duration::from_secs(age_s));
        // Whether a 410 came too early is for the judge to say.
        let is_answered =
            || session.ask(gateway, route, At::Exact(batch)).is_some_and(|it| matches!(it.status, 200 | 410));
        session.insist(Goal::Readable(route.graph(), batch), READ_PATIENCE, is_answered)
    };
    AGES_READ_AGAIN_S.into_iter().zip(gateways.iter().cycle()).all(|(age_s, one)| {
        let mut routes = session.graphs.iter().map(|&graph| headline(graph));
        routes.all(|route| gateways.iter().all(|each| is_served(each, route, age_s)))
            && is_served(one, Route::Pairs, age_s)
    })
}

fn publish_lone(session: &Session, producer: &mut Producer, graph: Graph, rng: &mut Rng) -> bool {
    thread::sleep(IDLE);
    let update = Update::Insert(rng.u64(..), rng.u64(..), 1);
    session
        .insist(Goal::Acknowledged, session.patience, || matches!(producer.send(graph, vec![update]), Sent::Saved(_)))
        && await_published(session)
}
