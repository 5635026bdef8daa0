//! Frames over TCP.
//!
//! A connection is made when there is something to send, and then carries frames both ways, so that acknowledgements
//! ride on answers. Each has one task, which reads; `send` writes in place, and leaves to that task only what the
//! kernel would not take. An idle connection holds no buffer. Whatever goes wrong with one, it is dropped with its
//! queue, and the next frame makes another: the layers above repeat what matters.
//!
//! Large nodes have [further connections](sides).

mod frame;
mod handshake;
mod incoming;
mod lobby;
mod losses;
mod names;
mod outgoing;
mod peers;
mod port;
mod sides;
mod tls;

use std::future::poll_fn;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard, RwLock};
use roundhouse_environment::{Channel, FRAME_BYTES_MAX, Host, Hushed, Net};
use roundhouse_keys::NodeTls;
use roundhouse_model::{FormatVersion, NodeId};
use rustc_hash::FxHashMap;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Identity;
use crate::threads::Doze;
use handshake::{Greeted, Hello, Start};
use incoming::Intake;
use lobby::{Full, Lobby};
use losses::are_mostly_lossy;
use outgoing::Pools;
use peers::{LinkId, Peers, Welcome};
use port::Dialler;
pub use port::Port;

const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
/// Asks whether a process still runs. It and its answer are too short to mean anything to a host.
const PROBE: &[u8] = &[0];
const ALIVE: &[u8] = &[1];

/// The connections of one channel, and the way to the others.
#[derive(Clone)]
pub(crate) struct Tcp(Arc<Shared>, Channel);

struct Shared {
    hello: Hello,
    shared_format: Mutex<FormatVersion>,
    tls: Option<NodeTls>,
    dialler: Dialler,
    doze: Option<Doze>,
    /// One for each channel, or only the main one's.
    ends: Vec<End>,
    /// The process of each node that was last welcomed on a main connection, and whether it takes side connections.
    processes: RwLock<FxHashMap<NodeId, (Option<Start>, bool)>>,
    dropped_count: AtomicU64,
    host: OnceLock<Host>,
}

struct End {
    peers: Mutex<Peers>,
    intake: Arc<Intake>,
    runtime: Handle,
}

impl Net for Tcp {
    fn shared_format(&self) -> FormatVersion {
        *self.0.shared_format.lock()
    }

    fn send(&self, to: NodeId, frame: &Bytes) {
        self.send_here(to, frame);
    }

    fn send_on(&self, channel: Channel, to: NodeId, frame: &Bytes) {
        match channel != Channel::Main && self.has_sides_with(to) {
            true => self.of(channel).send_here(to, frame),
            false => self.send_here(to, frame),
        }
    }

    fn is_backed_up(&self, channel: Channel) -> bool {
        // Nodes that take no side connections get all on the main ones.
        [Channel::Main, channel]
            .iter()
            .filter_map(|&it| self.0.ends.get(it as usize))
            .any(|end| end.peers.lock().are_backed_up())
    }

    fn learn(&self, node: NodeId, address: &str) {
        self.0.ends.iter().for_each(|end| end.peers.lock().learn(node, address));
    }

    fn assume(&self, node: NodeId, address: &str) {
        self.0.ends.iter().for_each(|end| end.peers.lock().assume(node, address));
    }

    fn has_been_lossy(&self) -> bool {
        let mut sums = FxHashMap::<NodeId, (u32, u32)>::default();
        for end in &self.0.ends {
            for (node, (sent, resent)) in end.peers.lock().losses() {
                let sum = sums.entry(node).or_default();
                *sum = (sum.0.saturating_add(sent), sum.1.saturating_add(resent));
            }
        }
        are_mostly_lossy(sums.into_values())
    }

    fn hush(&self, nodes: &[Hushed]) {
        if let Some(doze) = &self.0.doze {
            doze.hush(nodes);
        }
    }
}

impl Tcp {
    pub(crate) fn new(
        identity: Identity,
        port: &Port,
        network_bytes: usize,
        doze: Option<Doze>,
        loops: Option<&[Handle; Channel::ALL.len()]>,
    ) -> Self {
        // The side channels share one quota and the main one has another, so that no backlog of theirs costs the log a frame.
        let quotas = [(); 2].map(|()| (Pools::new(network_bytes), Arc::new(Intake::new(network_bytes / 2))));
        let end = |(number, runtime): (usize, Handle)| {
            let (pools, intake) = quotas[number.min(1)].clone();
            End { peers: Mutex::new(Peers::new(identity.node, pools)), intake, runtime }
        };
        let runtimes = loops.map_or_else(|| vec![Handle::current()], Vec::from);
        let shared = Shared {
            hello: Hello { has_sides: loops.is_some(), ..Hello::new(identity, port.address().to_owned()) },
            shared_format: FormatVersion::NEWEST.into(),
            tls: port.tls.clone(),
            dialler: port.dialler(),
            doze,
            ends: runtimes.into_iter().enumerate().map(end).collect(),
            processes: RwLock::default(),
            dropped_count: AtomicU64::default(),
            host: OnceLock::new(),
        };
        Self(Arc::new(shared), Channel::Main)
    }

    fn end(&self) -> &End {
        &self.0.ends[self.1 as usize]
    }

    fn peers(&self) -> MutexGuard<'_, Peers> {
        self.end().peers.lock()
    }

    /// Writes, queues or drops `frame`, on this channel.
    fn send_here(&self, to: NodeId, frame: &Bytes) {
        if frame.len() > FRAME_BYTES_MAX {
            return tracing::error!(%to, bytes = frame.len(), "dropped a frame that is too large");
        }
        let runtime = &self.end().runtime;
        let dial = |link, address, when| runtime.spawn(self.clone().dial(link, address, when)).abort_handle();
        let mut queued = self.peers().offer(to, frame, dial);
        if queued == Err(outgoing::Full::Pool) {
            self.0.ends.iter().for_each(|end| end.peers.lock().give_up_stalled());
            queued = self.peers().offer(to, frame, dial);
        }
        if queued.is_err() {
            let in_all = self.0.dropped_count.fetch_add(1, Ordering::Relaxed) + 1;
            if in_all.is_power_of_two() {
                tracing::warn!(%to, bytes = frame.len(), in_all, "dropped a frame at a full queue");
            }
        }
    }

    /// Fails the calls that may have been on this channel's connection with `node`.
    fn lost(&self, node: NodeId) {
        if self.1 == Channel::Main {
            return self.host().lost(node);
        }
        self.host().lost_on(self.1, node);
        self.doubt_main(node);
    }

    /// Hands `host` all frames from now on.
    pub(crate) fn serve(self, host: Host, port: Port) {
        self.0.host.get_or_init(|| host);
        tokio::spawn(self.accept_all(port.into_listener()));
    }

    async fn accept_all(self, listener: TcpListener) {
        let mut lobby = Lobby::new();
        loop {
            match lobby.make_place(AbortHandle::is_finished, Instant::now()) {
                Ok(ousted) => ousted.iter().for_each(AbortHandle::abort),
                Err(Full) => {
                    sleep(ACCEPT_PAUSE).await;
                    continue;
                }
            }
            match listener.accept().await {
                Ok((stream, from)) => {
                    let greeting = tokio::spawn(self.clone().sort(stream));
                    lobby.enter(from.ip(), greeting.abort_handle(), Instant::now());
                    // A real node's hello is usually there already, and should be read before a flood can oust it.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot take a connection");
                    sleep(5 * ACCEPT_PAUSE).await;
                }
            }
        }
    }

    fn host(&self) -> &Host {
        self.0.host.get().expect("nothing is sent or received before there is a host")
    }

    async fn admit(self, stream: TcpStream) {
        let Ok(greeted) = handshake::greet(stream, self.0.tls.as_ref(), &self.0.hello, None).await else { return };
        let node = greeted.hello.identity.node;
        if !self.welcome(&greeted.hello) {
            return;
        }
        self.learn(node, &greeted.hello.address);
        let carry = |link| tokio::spawn(self.clone().carry(link, greeted)).abort_handle();
        let has_replaced = self.peers().accept(node, carry);
        if has_replaced {
            self.lost(node);
        }
    }

    async fn dial(self, link: LinkId, address: String, when: Instant) {
        sleep_until(when).await;
        let connecting = async {
            let mut stream = self.0.dialler.connect(&address).await?;
            if self.1 != Channel::Main {
                stream.write_u8(self.1 as u8).await?;
            }
            handshake::greet(stream, self.0.tls.as_ref(), &self.0.hello, Some(link.node)).await
        };
        // Boxed, so that a connection does not keep the memory that it needed to begin.
        match Box::pin(connecting).await {
            Ok(greeted) if self.welcome(&greeted.hello) => self.carry(link, greeted).await,
            Ok(_) => self.hang_up(link, io::Error::other("a later process runs as that node")),
            Err(error) => self.hang_up(link, error),
        }
    }

    /// Whether the process that has said `hello` may have a connection.
    fn welcome(&self, hello: &Hello) -> bool {
        let node = hello.identity.node;
        if self.1 != Channel::Main && self.is_other_process(hello) {
            self.doubt_main(node);
            return false;
        }
        let welcome = self.peers().welcome(node, hello.start);
        if self.1 == Channel::Main && welcome != Welcome::TurnedAway {
            self.note_process(hello);
        }
        match welcome {
            Welcome::Alone => {}
            Welcome::Successor => self.lost(node),
            // The other may be frozen or long gone, and this one's clock set back.
            Welcome::TurnedAway => self.send_here(node, &Bytes::from_static(PROBE)),
        }
        welcome != Welcome::TurnedAway
    }

    fn note_format(&self, newest: FormatVersion) {
        let mut shared = self.0.shared_format.lock();
        *shared = newest.min(*shared);
    }

    async fn carry(self, link: LinkId, greeted: Greeted) {
        self.note_format(*greeted.hello.formats.end());
        let watched = self.0.doze.as_ref().map(|doze| doze.watch(link.node, greeted.handle));
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let needs_help = self.peers().open(link, greeted.writer, greeted.socket, watched, waker);
        // The task is nearly always woken to read, and should not have to look up its queue to learn that.
        let writing = poll_fn(|context| match needs_help.load(Ordering::Relaxed) {
            true => self.peers().poll_failure(link, context),
            false => Poll::Pending,
        });
        let error = tokio::select! {
            biased;
            error = writing => error,
            Err(error) = self.end().intake.receive(greeted.reader, |frame| self.take(link.node, frame)) => error,
        };
        self.hang_up(link, error);
    }

    fn take(&self, from: NodeId, frame: &[u8]) {
        match frame {
            PROBE => self.send_here(from, &Bytes::from_static(ALIVE)),
            ALIVE => self.peers().note_answer(from),
            _ => self.host().deliver(from, frame),
        }
    }

    fn hang_up(&self, link: LinkId, error: io::Error) {
        tracing::debug!(node = %link.node, %error, "a connection ended");
        self.peers().close(link);
        self.lost(link.node);
    }
}
