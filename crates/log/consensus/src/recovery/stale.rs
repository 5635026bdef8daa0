//! Showing what is surely committed while a node cannot recover.
//!
//! After a restart of all nodes, nobody leads until every member has answered. Stale reads need no leader, only a state that
//! is true. A command may name an entry that was committed when it was proposed, and a log that has the command has that very
//! entry too. So the node applies its log that far. It writes nothing, promises nothing, and goes back to its cut once it recovers.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use roundhouse_model::NodeId;

use super::history::vetted;
use super::rule::{Report, longest};
use crate::copy::LocalCopy;
use crate::node::Node;
use crate::types::{Payload, damaged};

/// Whether the log of `own_id` is sound, as long as those of all `log_nodes` that have answered, and of the history that most members have.
///
/// Readers know of no standby, so a longer log there must not keep these quiet.
/// One disk alone may be from an earlier start of the cluster, whose batches had other results.
pub(super) fn may_show(own_id: NodeId, log_nodes: &[NodeId], reports: &BTreeMap<NodeId, Report>) -> bool {
    let Ok(reports) = vetted(reports) else { return false };
    let (own, rivals) = (&reports[&own_id], reports.iter().filter(|(it, _)| **it == own_id || log_nodes.contains(it)));
    let agrees = |node: &&NodeId| reports.get(node).is_some_and(|report| report.history == own.history);
    own.history.number().is_some()
        && own.held_before_damage.is_none()
        && 2 * own.members.iter().filter(agrees).count() > own.members.len()
        && longest(rivals.map(|(_, report)| report)).any(|report| report == own)
}

/// Applies the entries that this log itself proves to be committed, and says so in the status.
pub(super) async fn show(node: &Node, copy: &Arc<LocalCopy>) -> io::Result<()> {
    let (mut next, end) = (copy.cut_index() + 1, proved_index(node, copy).await? + 1);
    while next < end {
        let entries = copy.read(next..end).await?;
        next = entries.last().ok_or_else(|| damaged(format_args!("log entry {next}")))?.log_id.index + 1;
        for entry in entries {
            if let Payload::Normal(command) = entry.payload {
                node.state.apply(entry.log_id.index, &command.0).map_err(io::Error::other)?;
            }
            node.applied.set(entry.log_id);
        }
    }
    // In an older format, its answers would lack the newer fields.
    node.host.learn_format(node.state.format());
    tracing::info!(index = next - 1, "this log node serves stale reads until it can recover");
    node.status.send_modify(|status| status.is_stale = true);
    Ok(())
}

/// The entry that the log's last command names as committed.
async fn proved_index(node: &Node, copy: &Arc<LocalCopy>) -> io::Result<u64> {
    for index in (copy.cut_index() + 1..=copy.outline(|outline| outline.last().index)).rev() {
        if let Some(Payload::Normal(command)) = copy.read(index..index + 1).await?.pop().map(|entry| entry.payload) {
            return Ok(node.state.committed_before(&command.0).min(index - 1));
        }
    }
    Ok(0)
}
