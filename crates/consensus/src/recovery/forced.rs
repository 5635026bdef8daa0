//! What a node does with its log when a forced recovery has given it up for lost, or its voters have left.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use roundhouse_model::NodeId;
use tokio::sync::oneshot;

use super::rule::{Floor, Report, first_term, generation_of};
use crate::copy::LocalCopy;
use crate::life::Ending;
use crate::node::Node;
use crate::types::{Entry, EntryId, Members, ORIGIN, Payload, Term};

/// Opens the node's copy of the log, or an empty one in its place if it holds the lost history.
///
/// Raft would overwrite the entries, but not the state at the cut, which may already include some that were lost.
pub(crate) async fn open(node: &Node) -> io::Result<Arc<LocalCopy>> {
    let open = || LocalCopy::open(&node.host, &node.origin, &node.settings);
    let (copy, generation) = (open().await?, &node.settings.generation);
    let (last, own_id) = (copy.reached(), node.host.id());
    // One that has left is listed as lost unasked, and nobody heeds its log.
    let is_given_up = generation.lost.contains(&own_id) && !node.settings.listing.left.contains(&own_id);
    if !is_given_up || last == ORIGIN || last.leader_id >= first_term(generation) {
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

/// `reports`, and an empty disk's for each node that had left when the recovery was forced, once its generation has begun.
///
/// The log names such a node until its replacement is made again, but it has had no part in this generation. One that has left
/// since is still waited for: a log that names it is an old copy.
pub(crate) fn with_those_that_left(node: &Node, mut reports: BTreeMap<NodeId, Report>) -> BTreeMap<NodeId, Report> {
    let (generation, listing) = (&node.settings.generation, &node.settings.listing);
    let is_begun = reports.values().any(|report| report.holds.entry.leader_id >= first_term(generation));
    // Whoever has taken its place may have a longer log.
    if is_begun && listing.present.iter().all(|it| reports.contains_key(it)) {
        let gone = listing.left.iter().filter(|it| generation.lost.contains(it));
        reports.extend(gone.map(|&it| (it, Report::default())));
    }
    reports
}

/// Makes the configuration's log nodes the voters, if this node has the log to go on from, and too many of its own have left.
///
/// No majority could ever commit that change, so the entry is simply appended. Its term comes after all that the lost history
/// used, and before the generation's first: the operator's word still holds until a leader has begun that.
pub(crate) async fn replace_voters_that_left(
    node: &Node,
    copy: &Arc<LocalCopy>,
    reports: &BTreeMap<NodeId, Report>,
) -> io::Result<()> {
    let (own_id, generation, listing) = (node.host.id(), &node.settings.generation, &node.settings.listing);
    let rank = |&(id, report): &(&NodeId, &Report)| (report.holds.entry, !generation.lost.contains(id), Reverse(*id));
    let Some((_, own)) = reports.iter().max_by_key(rank).filter(|&(&id, _)| id == own_id) else { return Ok(()) };
    let is_gone = |set: &BTreeSet<NodeId>| 2 * set.iter().filter(|it| listing.left.contains(it)).count() >= set.len();
    let silent = Vec::from_iter(listing.present.iter().filter(|it| !reports.contains_key(it)));
    let is_heard = 2 * silent.len() < listing.present.len() && silent.iter().all(|it| generation.lost.contains(it));
    let is_unbegun = !generation.is_first() && own.holds.entry.leader_id < first_term(generation);
    if !(is_unbegun && is_heard && own.voters.iter().chain([&own.members]).any(is_gone)) {
        return Ok(());
    }
    tracing::warn!(voters = ?listing.present, "most of this log's nodes have left, so the configured ones take their places");
    let term = Term { term: first_term(generation).term - 1, node_id: own_id.0 }.max(own.holds.entry.leader_id);
    copy.settle(term).await?;
    let voters = Members::new_with_defaults(vec![listing.present.iter().map(|voter| voter.0).collect()], []);
    let entry = Entry { log_id: EntryId::new(term, own.holds.entry.index + 1), payload: Payload::Membership(voters) };
    let (done, synced) = oneshot::channel();
    copy.append([entry], Box::new(|| done.send(()).unwrap_or(())));
    synced.await.map_err(io::Error::other)
}
