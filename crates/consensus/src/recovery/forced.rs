//! What a node does with its log when a forced recovery has given it up for lost.

use std::io;
use std::sync::Arc;

use super::rule::first_term;
use crate::copy::LocalCopy;
use crate::node::Node;
use crate::types::ORIGIN;

/// Opens the node's copy of the log, or an empty one in its place if it holds the lost history.
///
/// Raft would overwrite the entries, but not the state at the cut, which may already include some that were lost.
pub(crate) async fn open(node: &Node) -> io::Result<Arc<LocalCopy>> {
    let open = || LocalCopy::open(&node.host, &node.origin, node.settings.buffer_bytes);
    let (copy, generation) = (open().await?, &node.settings.generation);
    let last = copy.damage().map_or_else(|| copy.outline(|outline| outline.last()), |damage| damage.reached);
    if !generation.lost.contains(&node.host.id()) || last == ORIGIN || last.leader_id >= first_term(generation) {
        return Ok(copy);
    }
    tracing::warn!(generation.number, "a forced recovery has given this node's log up, so it starts with none");
    copy.destroy().await?;
    open().await
}
