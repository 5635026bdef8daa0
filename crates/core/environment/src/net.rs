//! A network that promises little, so that nothing above it can come to rely on more.

use std::time::Duration;

use bytes::Bytes;
use roundhouse_model::{FormatVersion, NodeId};

use crate::Channel;

/// The largest frame. A sender drops a larger one, and a receiver hangs up on it.
pub const FRAME_BYTES_MAX: usize = 6 << 20;

/// The longest that [`Net::hush`] holds anything up.
pub const HUSH_MAX: Duration = Duration::from_millis(10);

/// A node whose frames need not end a sleep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hushed {
    /// The node.
    pub node: NodeId,
    /// Numbers a message that is awaited from it. Nodes that could each send the same message have the same number.
    pub awaited: Option<u16>,
}

/// Carries frames between nodes. Those that arrive go to [`Host::deliver`](crate::Host::deliver).
pub trait Net: Send + Sync {
    /// Queues `frame` for another node. It may be lost, late or out of order, but never altered.
    fn send(&self, to: NodeId, frame: &Bytes);

    /// The same, apart from other channels' frames if it can.
    fn send_on(&self, _channel: Channel, to: NodeId, frame: &Bytes) {
        self.send(to, frame);
    }

    /// Whether so many of the frames on `channel` are still leaving that a burst of large ones would soon be dropped.
    fn is_backed_up(&self, _channel: Channel) -> bool {
        false
    }

    /// Notes the `host:port` that `node` listens on.
    fn learn(&self, node: NodeId, address: &str);

    /// The same, unless an address of `node` is known. The log has only the one that it joined with, which may be old.
    fn assume(&self, _node: NodeId, _address: &str) {}

    /// The newest format that this node knows. A simulated one may pass for an older release.
    fn newest_format(&self) -> FormatVersion {
        FormatVersion::NEWEST
    }

    /// The newest format that this node knows, and all that have connected to it since it started.
    fn shared_format(&self) -> FormatVersion {
        self.newest_format()
    }

    /// Whether most links have had to send much twice since this was last asked. The fault is then at this node's end.
    fn has_been_lossy(&self) -> bool {
        false
    }

    /// Says that frames from `nodes`, and from no others now, are not worth waking up for until all that is awaited has come.
    /// It is only a hint.
    ///
    /// While any node is hushed, all but other nodes' frames and the ends of computations may be [`HUSH_MAX`] late.
    fn hush(&self, _nodes: &[Hushed]) {}
}
