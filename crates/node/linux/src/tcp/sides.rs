//! The *side* connections between two large nodes: one for each [`Channel`] but the main one, read by that channel's loop.
//!
//! The main connection's hello says whether a process takes them, and decides which of two processes of a node counts.
//! A side connection begins with its channel's number, ahead of any TLS, so that it can go to its loop untouched.

use bytes::Bytes;
use roundhouse_environment::Channel;
use roundhouse_model::NodeId;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::handshake::{HELLO_TIMEOUT, Hello};
use super::{PROBE, Tcp};

impl Tcp {
    /// The connections of `channel`.
    pub(super) fn of(&self, channel: Channel) -> Self {
        Self(self.0.clone(), channel)
    }

    /// Whether both this node and `node` take side connections.
    pub(super) fn has_sides_with(&self, node: NodeId) -> bool {
        self.0.hello.has_sides && self.0.processes.read().get(&node).is_some_and(|it| it.1)
    }

    /// Notes the process that has been welcomed on a main connection, and ends the side connections of any other.
    pub(super) fn note_process(&self, hello: &Hello) {
        if self.0.hello.has_sides {
            let node = hello.identity.node;
            if hello.has_sides || self.0.processes.read().contains_key(&node) {
                self.0.processes.write().insert(node, (hello.start, hello.has_sides));
            }
            for (side, channel) in self.0.ends.iter().zip(Channel::ALL).skip(1) {
                let has_ended_any = side.peers.lock().keep_only(node, hello.start);
                if has_ended_any {
                    self.host().lost_on(channel, node);
                }
            }
        }
    }

    /// Whether the main connection is with another process than the one that has said `hello`.
    pub(super) fn is_other_process(&self, hello: &Hello) -> bool {
        self.0.processes.read().get(&hello.identity.node).is_some_and(|it| it.0 != hello.start)
    }

    /// Puts the main connection to use. If it is idle, it may not have noticed that the process at its other end is gone.
    pub(super) fn doubt_main(&self, node: NodeId) {
        self.of(Channel::Main).send_here(node, &Bytes::from_static(PROBE));
    }

    /// Has a new connection greeted on the loop of its channel.
    pub(super) async fn sort(self, mut stream: TcpStream) {
        if !self.0.hello.has_sides {
            return self.admit(stream).await;
        }
        let mut first = [0];
        let Ok(Ok(1)) = timeout(HELLO_TIMEOUT, stream.peek(&mut first)).await else { return };
        let Some(&channel) = Channel::ALL[1..].iter().find(|&&channel| first == [channel as u8]) else {
            return self.admit(stream).await;
        };
        let Ok(stream) = stream.read_u8().await.and_then(|_| stream.into_std()) else { return };
        // The set ends the greeting if this task is ousted from the lobby.
        let (side, mut greeting) = (self.of(channel), JoinSet::new());
        let greet = async move {
            if let Ok(stream) = TcpStream::from_std(stream) {
                side.admit(stream).await;
            }
        };
        greeting.spawn_on(greet, &self.0.ends[channel as usize].runtime);
        greeting.join_next().await;
    }
}
