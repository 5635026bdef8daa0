//! What a node does with its log when a forced recovery has given it up for lost.

use std::io;
use std::sync::Arc;

use super::rule::{Floor, first_term, generation_of};
use crate::copy::LocalCopy;
use crate::life::Ending;
use crate::node::Node;
use crate::types::ORIGIN;

/// Opens the node's copy of the log, or an empty one in its place if it holds the lost history.
///
/// Raft would overwrite the entries, but not the state at the cut, which may already include some that were lost.
pub(crate) async fn open(node: &Node) -> io::Result<Arc<LocalCopy>> {
    let open = || LocalCopy::open(&node.host, &node.origin, &node.settings);
    let (copy, generation) = (open().await?, &node.settings.generation);
    let last = copy.reached();
    if !generation.lost.contains(&node.host.id()) || last == ORIGIN || last.leader_id >= first_term(generation) {
        return Ok(copy);
    }
    tracing::warn!(generation.number, "a forced recovery has given this node's log up, so it starts with none");
    let removed = copy.destroy().await;
    copy.close().await;
    removed?;
    open().await
}

/// Ends this life without its log, if that has missed the beginning of a generation and may be cut in what was lost.
///
/// The configuration names only the nodes that the latest recovery gave up, and any node may return with an old disk. Whoever
/// began the generation had all that was kept.
pub(crate) async fn give_up_if_outlived(copy: &Arc<LocalCopy>, floor: Floor) -> Result<(), Ending> {
    if copy.cut_index() == 0 || generation_of(copy.reached()) >= generation_of(floor.entry) {
        return Ok(());
    }
    tracing::warn!("this node's log is from before a forced recovery, so it starts with none");
    copy.destroy().await?;
    Err(Ending::GivenUp)
}
