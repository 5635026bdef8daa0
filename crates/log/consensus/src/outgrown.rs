//! Ending a second log.
//!
//! The first node of a group that has grown may return with its disk and its configuration from when it was alone. It then
//! leads a log of its own, as it must if it really is alone. Raft would take that log for a branch of the group's, with the
//! same terms for other entries. So the node stops as soon as it hears the group's leader, and puts its log aside.

use std::convert::Infallible;
use std::sync::Arc;

use openraft::raft::AppendEntriesRequest;

use crate::copy::LocalCopy;
use crate::node::{Ending, Node};
use crate::recovery::is_alone;
use crate::types::Types;

/// Whether this node founded the group alone, and as far as it knows still leads it alone. It then follows nobody.
pub(crate) fn leads_alone(node: &Node) -> bool {
    let (life, own_id) = (node.life(), node.host.id());
    node.settings.first_voters == [own_id]
        && life.is_recovered()
        && life.copy.is_some_and(|copy| {
            is_alone(node, &copy) && copy.vote().leader_id.node_id == own_id.0 && copy.outline(|it| it.has_beginning())
        })
}

/// Takes in another leader's `request` to a node that [leads alone](leads_alone).
pub(crate) fn hear_rival(node: &Node, request: &AppendEntriesRequest<Types>) {
    // One that was elected halfway through joining, and never committed anything, proves nothing.
    if request.leader_commit.is_some_and(|committed| committed.leader_id == request.vote.leader_id) {
        node.rival_heard.notify_waiters();
    }
}

/// Returns once the group has been heard to go on without this node, and its log has been put aside.
pub(crate) async fn give_up_when_outgrown(node: &Node, copy: &Arc<LocalCopy>) -> Result<Infallible, Ending> {
    node.rival_heard.notified().await;
    let _no_more_proposals = node.appending.write().await;
    tracing::error!(
        "this node has run as a cluster of one, although its cluster has grown; that log is kept as foreign-log-*"
    );
    copy.set_aside().await?;
    // The group's terms must pass those of this log, which this node has seen as a witness.
    copy.keep_term().await?;
    Err(Ending::Outgrown)
}
