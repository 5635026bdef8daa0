//! A network that promises little, so that nothing above it can come to rely on more.

use bytes::Bytes;
use roundhouse_model::NodeId;

/// The largest frame. A sender drops a larger one, and a receiver hangs up on it.
pub const FRAME_BYTES_MAX: usize = 6 << 20;

/// Carries frames between nodes. Those that arrive go to [`Host::deliver`](crate::Host::deliver).
pub trait Net: Send + Sync {
    /// Queues `frame` for another node. It may be lost, late or out of order, but never altered.
    fn send(&self, to: NodeId, frame: Bytes);

    /// Notes the `host:port` that `node` listens on.
    fn learn(&self, node: NodeId, address: &str);
}
