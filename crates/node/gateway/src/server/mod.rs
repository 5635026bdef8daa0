//! HTTP/1.1 on real sockets, in memory that slow clients cannot make grow.
//!
//! The rule is that *whatever waits for a client waits outside the process*. A small request stays in the kernel until
//! all of it is there. A large body, and the part of an answer that the client has not taken, go to a scratch file once
//! a small allowance is used up. So the routes see only whole requests, and never hold their budgets for a slow client.
//!
//! That is why connections are not left to hyper, which gives each its buffers for as long as it is open.

mod chunks;
mod followers;
mod head;
mod lanes;
mod lazy;
mod lobby;
mod presence;
mod receive;
mod send;
mod socket;
mod spool;
mod streams;
mod tls;
mod turns;

use std::io;
use std::net::TcpStream as IdleSocket;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::Method;
use axum::response::{IntoResponse, Response};
use roundhouse_environment::Disk;
use roundhouse_keys::Tokens;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::yield_now;
use tokio::time::Instant;
use tower::ServiceExt;

use self::followers::FollowerSlots;
use self::head::{Framing, Manners};
use self::lanes::Lanes;
use self::lazy::Socket;
use self::lobby::{Arrival, Lobby};
use self::presence::{Door, Newcomers};
use self::receive::{Failure, Received, Start};
use self::socket::Client;
pub(crate) use self::spool::LongAnswer;
use self::spool::Spooler;
use self::streams::Streams;
pub use self::tls::serve_tls;
use self::turns::{Parked, Place, Turns};
use crate::Limits;
use crate::guard::{guarded, trust_after};
use crate::later::{Later, MayAnswerLater};
use crate::lender::ARRIVAL;
use crate::places::{ANONYMOUS_SHARE, Places, Trust};

/// Thousands of clients may connect at once after a restart, and one whose SYN is dropped loses a second.
const BACKLOG: i32 = 4096;
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);
/// Requests without a token get a refusal or the health check, and neither waits for anything.
const ANONYMOUS_TURNS: usize = 8;
/// How many large answers may lie whole on the disk at once.
const COLLECTING_TURNS: usize = 4;

/// How far a connection's next request has come.
enum Stage {
    /// It has been since this time.
    Asking(Start, Instant),
    /// Its route had promised the response for [`Later`].
    Answered(Box<Response>, Manners),
}

struct Server {
    router: Router,
    spooler: Spooler,
    tokens: Option<Arc<Tokens>>,
    uploads: Places,
    /// For the bodies of those who may not write, and for heads that come in pieces. In `uploads` they could displace every writer.
    other_uploads: Places,
    downloads: Places,
    streams: Streams,
    followers: FollowerSlots,
    lanes: Lanes,
    /// For each [`kind`] of request.
    turns: [Turns; 3],
    /// Behind TLS, the turns for [`send::with_length`].
    collecting: Option<Semaphore>,
    newcomers: Newcomers,
    to_lobby: mpsc::UnboundedSender<(IdleSocket, Trust)>,
}

/// Reads, writes and anonymous requests take turns apart, so that a flood of one kind does not hold up the others.
fn kind(trust: Trust, framing: Framing) -> usize {
    if trust == Trust::Trusted { usize::from(framing.is_write) } else { 2 }
}

/// Serves `router` to the clients of `listener`, with scratch files on `disk`. It ends only if it cannot poll sockets.
///
/// If there are `tokens`, a request needs one that allows it, and a client without one displaces nobody who has one.
pub async fn serve(
    listener: TcpListener,
    router: Router,
    tokens: Option<Arc<Tokens>>,
    limits: Limits,
    disk: Arc<dyn Disk>,
) -> io::Result<()> {
    serve_behind(false, listener, router, tokens, limits, disk).await
}

async fn serve_behind(
    has_tls: bool,
    listener: TcpListener,
    router: Router,
    tokens: Option<Arc<Tokens>>,
    limits: Limits,
    disk: Arc<dyn Disk>,
) -> io::Result<()> {
    rustix::net::listen(&listener, BACKLOG)?;
    let (to_lobby, mut entrants) = mpsc::unbounded_channel();
    let mut calls = Vec::new();
    let turns = [limits.reads_max, limits.writes_max, ANONYMOUS_TURNS].map(|count| {
        let (turns, called) = Turns::new(count, limits.heads_bytes);
        calls.push(called);
        turns
    });
    let server = Arc::new(Server {
        router: tokens.clone().into_iter().fold(router, guarded),
        spooler: Spooler::new(disk, limits.spool_bytes),
        tokens: tokens.clone(),
        uploads: Places::new(limits.uploads_max),
        other_uploads: Places::new(limits.uploads_max.div_ceil(ANONYMOUS_SHARE)),
        downloads: Places::new(limits.downloads_max),
        streams: Streams::within(limits),
        followers: FollowerSlots::new(limits.followers_max),
        lanes: Lanes::within(limits),
        turns,
        collecting: has_tls.then(|| Semaphore::new(COLLECTING_TURNS)),
        newcomers: Newcomers::default(),
        to_lobby,
    });
    tokio::spawn(server.clone().accept(listener, trust_after(Trust::Anonymous, tokens.as_deref(), &[])));
    let waiting_max = limits.waiting_max;
    let parked_counts_max = [waiting_max, waiting_max, waiting_max.div_ceil(ANONYMOUS_SHARE)];
    for (kind, called) in calls.into_iter().enumerate() {
        tokio::spawn(server.clone().call_in_turn(called, kind));
    }
    let (mut lobby, mut sockets) = (Lobby::new(tokens)?, Vec::new());
    loop {
        tokio::select! {
            biased;
            _ = entrants.recv_many(&mut sockets, usize::MAX) => {
                let queued: usize = server.turns[..2].iter().map(Turns::parked_count).sum();
                let count_max = waiting_max.saturating_sub(queued + server.followers.taken_count() + server.lanes.taken_count());
                sockets.drain(..).for_each(|(socket, trust)| lobby.admit(socket, trust, count_max));
            }
            arrivals = lobby.arrivals() => {
                let now = Instant::now();
                for Arrival { socket, trust, framing } in arrivals? {
                    match framing.ok().filter(Framing::is_small) {
                        Some(framing) => {
                            let kind = kind(trust, framing);
                            if server.turns[kind].parked_count() < parked_counts_max[kind] {
                                server.turns[kind].park((socket, trust, framing, now));
                            }
                        }
                        None => drop(tokio::spawn(server.clone().attend(socket, trust, Stage::Asking(Start::Head(framing), now)))),
                    }
                }
                // Lets the new tasks take their places, and displace others, before there are more of them.
                yield_now().await;
            }
        }
    }
}

impl Server {
    async fn accept(self: Arc<Self>, listener: TcpListener, trust: Trust) {
        let mut door = Door::new(listener);
        loop {
            match door.accept(&self.newcomers).await.and_then(|socket| socket.set_nodelay(true).and(socket.into_std()))
            {
                Ok(socket) => drop(self.to_lobby.send((socket, trust))),
                Err(error) => {
                    tracing::debug!(%error, "cannot accept a client");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    /// Gives each small request its task once its turn has come.
    async fn call_in_turn(self: Arc<Self>, mut called: mpsc::UnboundedReceiver<(Parked, Place)>, kind: usize) {
        while let Some(((socket, trust, framing, arrival), place)) = called.recv().await
            && let Ok(turn) = self.turns[kind].with_head(place, framing).await
        {
            tokio::spawn(self.clone().attend(socket, trust, Stage::Asking(Start::Whole(framing, turn), arrival)));
        }
    }

    /// Answers a request, and sends its connection back to the lobby if it can take another.
    async fn attend(self: Arc<Self>, socket: IdleSocket, trust: Trust, mut stage: Stage) -> io::Result<()> {
        let socket = Socket::from(socket);
        let suits_lane = matches!(&stage, Stage::Asking(Start::Whole(framing, _), _) if framing.suits_lane);
        loop {
            let (mut response, manners, is_refused) = match stage {
                Stage::Asking(start, arrival) => self.route(&socket, trust, start, arrival).await?,
                Stage::Answered(response, manners) => (*response, manners, false),
            };
            if let Some(later) = Later::take_from(&mut response) {
                self.await_answer(socket.into_std(), trust, later, manners);
                return Ok(());
            }
            match self.followers.admit(&response, manners) {
                Some(Ok(slot)) => {
                    followers::start(self, socket, response, manners, slot);
                    return Ok(());
                }
                Some(Err(refusal)) => response = refusal.into_response(),
                None => {}
            }
            if !self.answer(&socket, trust, response, manners, is_refused).await? {
                return Ok(());
            }
            let Some(start) = Start::left_over(&socket) else { break };
            stage = Stage::Asking(start, Instant::now());
        }
        self.await_request(socket.into_std(), trust, suits_lane);
        Ok(())
    }

    /// Sends `response`, and says whether the connection can take another request.
    async fn answer(
        &self,
        socket: &Socket,
        trust: Trust,
        response: Response,
        manners: Manners,
        is_refused: bool,
    ) -> io::Result<bool> {
        let mut client = Client::new(socket, trust, &self.downloads);
        let response = client.admit(&self.streams, response);
        let (response, _turn) = match self.collecting.as_ref().filter(|_| !manners.knows_chunks) {
            Some(turns) => Box::pin(send::with_length(&mut client, &self.spooler, turns, response)).await?,
            None => (response, None),
        };
        send::respond(&mut client, &self.spooler, response, manners).await?;
        if is_refused || (!manners.keeps_alive && client.has_sent_more()) {
            client.hear_out().await?;
        }
        Ok(manners.keeps_alive)
    }

    /// The response to the request that begins with `start`, and whether it was refused before it was all read.
    async fn route(
        &self,
        socket: &Socket,
        trust: Trust,
        start: Start,
        arrival: Instant,
    ) -> io::Result<(Response, Manners, bool)> {
        match self.receive(socket, trust, start).await {
            Ok(Received { mut request, mut manners, turn }) => {
                if !request.method().is_safe() {
                    presence::ensure(socket, &self.newcomers, &mut manners).await?;
                }
                let _turn = turn.begin(&mut request);
                if request.method() == Method::POST {
                    request.extensions_mut().insert(MayAnswerLater);
                }
                let path = request.uri().path();
                let may_be_held =
                    request.method() == Method::POST && (path == "/v1/batches" || crate::routes::is_what_if(path));
                let routing = Box::pin(ARRIVAL.scope(arrival, self.router.clone().oneshot(request)));
                let Ok(response) = match may_be_held {
                    true => Box::pin(presence::during(routing, socket, &mut manners)).await?,
                    false => routing.await,
                };
                Ok((response, manners, false))
            }
            Err(Failure::Refused(error)) => Ok((error.into_response(), Manners::LAST, true)),
            Err(Failure::Disconnected(error)) => Err(error),
        }
    }

    /// Waits in a task of its own, which is far smaller than one that attends to a connection.
    fn await_answer(self: Arc<Self>, socket: IdleSocket, trust: Trust, Later(answer): Later, manners: Manners) {
        tokio::spawn(async move {
            let stage = Stage::Answered(Box::new(answer.await), manners);
            tokio::spawn(self.attend(socket, trust, stage));
        });
    }
}
