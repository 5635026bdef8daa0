//! Further threads for the connections that keep a large gateway busy with lookups and small writes.
//!
//! Such a request is mostly system calls, parsing and formatting, and the node's one loop would be full at some ten thousand
//! a second. So while many are in hand, a connection that has just had one answered moves to a *lane*: a thread with a loop of its own.
//! It has the same routes there. It goes back to the lobby with any other request, or when it falls silent.
//! It reads the views of its own node itself, and other messages leave from the node's loop. See journal/gateway-threads.md.

use std::io;
use std::net::TcpStream as IdleSocket;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::runtime::{Builder, Handle};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use super::head::{self, Framing};
use super::lazy::Socket;
use super::receive::Start;
use super::turns::Turns;
use super::{Server, Stage, kind, socket};
use crate::Limits;
use crate::lender::STALL;
use crate::places::Trust;

/// Connections move only while so many requests are in hand.
const BUSY_FROM: usize = 16;
const SILENCE_MAX: Duration = Duration::from_millis(250);
const BODY_BYTES_MAX: u32 = 1 << 10;
const TURNS_PER_LANE: usize = 192;
const HEADS_BYTES_PER_LANE: usize = 1 << 20;

pub(super) struct Lanes {
    /// Each is started when it is first wanted, if the system has a thread to give.
    loops: Vec<OnceLock<Option<Handle>>>,
    home: Handle,
    next: AtomicUsize,
    places: Arc<Semaphore>,
    places_max: usize,
    /// For reads and for writes. With the server's own, the lanes would leave next to none to the one queue of the lobby.
    turns: [Turns; 2],
}

/// Whether the request that `bytes` begin with may be answered in a lane.
pub(super) fn suits(bytes: &[u8], framing: Framing) -> bool {
    let mut words = bytes.splitn(3, |&byte| byte == b' ');
    let (method, target) = (words.next(), words.next().unwrap_or_default());
    let path = target.split(|&byte| byte == b'?').next().and_then(|path| path.strip_prefix(b"/v1/graphs/"));
    let route = path.and_then(|path| path.splitn(2, |&byte| byte == b'/').nth(1)).unwrap_or_default();
    let is_lookup = || route.starts_with(b"matching/left/") || route.starts_with(b"matching/right/");
    framing.is_small()
        && framing.body_bytes <= Some(BODY_BYTES_MAX)
        && match method {
            Some(b"GET") => route == b"matching" || is_lookup(),
            method => method == Some(b"POST") && route == b"updates",
        }
}

impl Lanes {
    pub fn within(limits: Limits) -> Self {
        let places_max = if limits.lanes > 0 { limits.waiting_max / 4 } else { 0 };
        let (loops, places) = (vec![OnceLock::new(); limits.lanes], Arc::new(Semaphore::new(places_max)));
        // Long polls have their memory under a cap of their own, and must not hold up lookups.
        let turns = [limits.long_polls_max, 0]
            .map(|more| Turns::new(more + limits.lanes * TURNS_PER_LANE, limits.lanes * HEADS_BYTES_PER_LANE).0);
        Self { loops, home: Handle::current(), next: AtomicUsize::new(0), places, places_max, turns }
    }

    pub fn taken_count(&self) -> usize {
        self.places_max - self.places.available_permits()
    }

    fn enter(&self) -> Option<(&Handle, OwnedSemaphorePermit)> {
        let place = self.places.clone().try_acquire_owned().ok()?;
        let lane = &self.loops[self.next.fetch_add(1, Ordering::Relaxed) % self.loops.len()];
        Some((lane.get_or_init(|| start(self.home.clone()).ok()).as_ref()?, place))
    }
}

fn start(home: Handle) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().max_blocking_threads(1).build()?;
    let handle = runtime.handle().clone();
    // A runtime must not be dropped inside another, as it would be if the thread were refused.
    let runtime = std::mem::ManuallyDrop::new(runtime);
    std::thread::Builder::new().name("lane".into()).spawn(move || {
        roundhouse_environment::send_from(home);
        runtime.block_on(std::future::pending::<()>());
    })?;
    Ok(handle)
}

impl Server {
    /// Has a connection wait for its next request: in a lane if its last `was_suited` and that is worth it, or else in the lobby.
    pub(super) fn await_request(self: &Arc<Self>, socket: IdleSocket, trust: Trust, was_suited: bool) {
        let is_busy = || self.turns.iter().chain(&self.lanes.turns).map(Turns::taken_count).sum::<usize>() >= BUSY_FROM;
        match (was_suited && trust == Trust::Trusted && is_busy()).then(|| self.lanes.enter()).flatten() {
            Some((lane, place)) => drop(lane.spawn(self.clone().attend_in_lane(socket.into(), place))),
            None => drop(self.to_lobby.send((socket, trust))),
        }
    }

    async fn attend_in_lane(self: Arc<Self>, socket: Socket, _place: OwnedSemaphorePermit) -> io::Result<()> {
        let (trust, look) = (Trust::Trusted, |bytes: &[u8]| {
            (!bytes.is_empty()).then(|| head::frame_small(bytes)?.ok().filter(|framing| framing.suits_lane))
        });
        loop {
            let began = Instant::now();
            let Ok(Ok(Some(framing))) = timeout(SILENCE_MAX, socket::peek(&socket, look)).await else { break };
            // If this thread has stood still, the request may have waited all that time.
            let arrival = if began.elapsed() < STALL { Instant::now() } else { began };
            let turn = self.lanes.turns[kind(trust, framing)].take(framing).await?;
            let answering = async {
                let (response, manners, is_refused) =
                    self.route(&socket, trust, Start::Whole(framing, turn), arrival).await?;
                self.answer(&socket, trust, response, manners, is_refused).await
            };
            if !Box::pin(answering).await? {
                return Ok(());
            }
        }
        let start = Start::left_over(&socket);
        let socket = socket.into_std();
        match start {
            Some(start) => {
                drop(self.lanes.home.spawn(self.clone().attend(socket, trust, Stage::Asking(start, Instant::now()))))
            }
            None => drop(self.to_lobby.send((socket, trust))),
        }
        Ok(())
    }
}
