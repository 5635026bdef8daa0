//! Frames over TCP.
//!
//! A connection is made when there is something to send, and then carries frames both ways, so that acknowledgements
//! ride on answers. Each has one task, which reads; `send` writes in place, and leaves to that task only what the
//! kernel would not take. An idle connection holds no buffer. Whatever goes wrong with one, it is dropped with its
//! queue, and the next frame makes another: the layers above repeat what matters.

mod frame;
mod handshake;
mod incoming;
mod lobby;
mod losses;
mod names;
mod outgoing;
mod peers;
mod port;
mod tls;

use std::future::poll_fn;
use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roundhouse_environment::{FRAME_BYTES_MAX, Host, Hushed, Net};
use roundhouse_keys::NodeTls;
use roundhouse_model::{FormatVersion, NodeId};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Identity;
use crate::threads::Doze;
use handshake::{Greeted, Hello};
use incoming::Intake;
use lobby::{Full, Lobby};
use peers::{LinkId, Peers, Welcome};
use port::Dialler;
pub use port::Port;

const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
/// Asks whether a process still runs. It and its answer are too short to mean anything to a host.
const PROBE: &[u8] = &[0];
const ALIVE: &[u8] = &[1];

#[derive(Clone)]
pub(crate) struct Tcp(Arc<Shared>);

struct Shared {
    hello: Hello,
    shared_format: Mutex<FormatVersion>,
    tls: Option<NodeTls>,
    dialler: Dialler,
    doze: Option<Doze>,
    peers: Mutex<Peers>,
    intake: Intake,
    host: OnceLock<Host>,
    runtime: Handle,
}

impl Net for Tcp {
    fn shared_format(&self) -> FormatVersion {
        *self.0.shared_format.lock()
    }

    fn send(&self, to: NodeId, frame: &Bytes) {
        if frame.len() > FRAME_BYTES_MAX {
            return tracing::error!(%to, bytes = frame.len(), "dropped a frame that is too large");
        }
        let dial = |link, address, when| self.0.runtime.spawn(self.clone().dial(link, address, when)).abort_handle();
        self.0.peers.lock().send(to, frame, dial);
    }

    fn learn(&self, node: NodeId, address: &str) {
        self.0.peers.lock().learn(node, address);
    }

    fn assume(&self, node: NodeId, address: &str) {
        self.0.peers.lock().assume(node, address);
    }

    fn has_been_lossy(&self) -> bool {
        self.0.peers.lock().have_been_lossy()
    }

    fn hush(&self, nodes: &[Hushed]) {
        if let Some(doze) = &self.0.doze {
            doze.hush(nodes);
        }
    }
}

impl Tcp {
    pub(crate) fn new(identity: Identity, port: &Port, network_bytes: usize, doze: Option<Doze>) -> Self {
        Self(Arc::new(Shared {
            hello: Hello::new(identity, port.address().to_owned()),
            shared_format: FormatVersion::NEWEST.into(),
            tls: port.tls.clone(),
            dialler: port.dialler(),
            doze,
            peers: Mutex::new(Peers::new(identity.node, network_bytes)),
            intake: Intake::new(network_bytes / 2),
            host: OnceLock::new(),
            runtime: Handle::current(),
        }))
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
                    let greeting = tokio::spawn(self.clone().admit(stream));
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
        let has_replaced = self.0.peers.lock().accept(node, carry);
        if has_replaced {
            self.host().lost(node);
        }
    }

    async fn dial(self, link: LinkId, address: String, when: Instant) {
        sleep_until(when).await;
        let connecting = async {
            let stream = self.0.dialler.connect(&address).await?;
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
        let welcome = self.0.peers.lock().welcome(node, hello.start);
        match welcome {
            Welcome::Alone => {}
            Welcome::Successor => self.host().lost(node),
            // The other may be frozen or long gone, and this one's clock set back.
            Welcome::TurnedAway => self.send(node, &Bytes::from_static(PROBE)),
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
        let needs_help = self.0.peers.lock().open(link, greeted.writer, greeted.socket, watched);
        // The task is nearly always woken to read, and should not have to look up its queue to learn that.
        let writing = poll_fn(|context| match needs_help.load(Ordering::Relaxed) {
            true => self.0.peers.lock().poll_failure(link, context),
            false => Poll::Pending,
        });
        let error = tokio::select! {
            biased;
            error = writing => error,
            Err(error) = self.0.intake.receive(greeted.reader, |frame| self.take(link.node, frame)) => error,
        };
        self.hang_up(link, error);
    }

    fn take(&self, from: NodeId, frame: &[u8]) {
        match frame {
            PROBE => self.send(from, &Bytes::from_static(ALIVE)),
            ALIVE => self.0.peers.lock().note_answer(from),
            _ => self.host().deliver(from, frame),
        }
    }

    fn hang_up(&self, link: LinkId, error: io::Error) {
        tracing::debug!(node = %link.node, %error, "a connection ended");
        self.0.peers.lock().close(link);
        self.host().lost(link.node);
    }
}
