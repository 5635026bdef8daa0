//! Ending a second log.
//!
//! The first node of a group that has grown may return with its disk and its configuration from when it was alone. It then
//! leads a log of its own, as it must if it really is alone. Raft would take that log for a branch of the group's, with the
//! same terms for other entries. So the node stops as soon as it hears the group's leader, and puts its log aside.
//!
//! It may be restarted before that, with any configuration. Its log can then have the highest term of all, and nothing tells it
//! from a mere old copy. So a log with one voter is also put aside as soon as another shows the group to have grown.
//!
//! A damaged log shows its voters only up to the damage, and so may be either. It is [in doubt](is_in_doubt), and takes no part
//! until it has been mended from a log that provably is its own, or has been put aside.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use openraft::raft::AppendEntriesRequest;
use roundhouse_environment::quarantine::Reason;
use roundhouse_model::NodeId;

use crate::copy::LocalCopy;
use crate::messages::AskReport;
use crate::node::{Ending, Node};
use crate::recovery::is_alone;
use crate::recovery::rule::{Report, generation_of, longest};
use crate::timing::CALL_TIMEOUT;
use crate::types::Types;

/// Whether a sound log has several voters. Only a forced recovery leads from there back to one.
pub(crate) fn shows_growth(report: &Report) -> bool {
    matches!(&report.voters[..], [voters] if voters.len() > 1)
        && report.has_beginning
        && report.held_before_damage.is_none()
}

/// The `reports` which show that the group has grown, if `node` is the only voter in its own log, or in the sound part of that.
fn grown_beside(node: NodeId, reports: &BTreeMap<NodeId, Report>) -> impl Iterator<Item = (&NodeId, &Report)> {
    let own = &reports[&node];
    reports.iter().filter(move |(_, other)| {
        own.is_alone(node)
            && shows_growth(other)
            && other.voters[0].last() > Some(&node)
            && other.history == own.history
            && generation_of(other.holds.entry) >= generation_of(own.reached())
    })
}

/// Whether `node` is the only voter in its log, although another of the `reports` shows that the group has grown.
pub(crate) fn is_outgrown(node: NodeId, reports: &BTreeMap<NodeId, Report>) -> bool {
    let own = &reports[&node];
    // If the sound part of a damaged log may be the other's beginning, the rest may be the newest.
    let is_apart = |other: &Report| own.held_before_damage.is_none() || own.holds.entry > other.holds.entry;
    own.has_beginning && grown_beside(node, reports).any(|(_, other)| is_apart(other))
}

/// Whether the log of `node` is damaged, and could be a second log as well as the group's.
pub(crate) fn is_in_doubt(node: NodeId, reports: &BTreeMap<NodeId, Report>) -> bool {
    reports[&node].held_before_damage.is_some() && grown_beside(node, reports).next().is_some()
}

/// Whether every majority of the grown group has a sound log, so that no committed entry depends on that of `node`.
pub(crate) fn is_dispensable(node: NodeId, reports: &BTreeMap<NodeId, Report>) -> bool {
    let sound = BTreeMap::from_iter(grown_beside(node, reports));
    let longest = longest(sound.values().copied()).last();
    longest.is_some_and(|longest| !longest.has_majority(|voter| !sound.contains_key(voter)))
}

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

/// Holds the `own` report of a node that [leads alone](leads_alone) against those of all that have called it.
///
/// A group that is starting has no leader to be heard from, and may get none while this log has the highest term.
pub(crate) fn ask_back(node: &Arc<Node>, own: &Report) {
    let (own_id, peers) = (node.host.id(), node.acquaintances.lock().clone());
    for peer in peers.into_iter().filter(|it| *it != own_id && !node.settings.listing.left.contains(it)) {
        let (node, own) = (node.clone(), own.clone());
        tokio::spawn(async move {
            // The group may just have grown by this node's own doing.
            if let Ok(Some(other)) = node.host.call(peer, &AskReport, CALL_TIMEOUT).await
                && is_outgrown(own_id, &[(own_id, own), (peer, other)].into())
                && leads_alone(&node)
            {
                node.rival_heard.notify_waiters();
            }
        });
    }
}

/// Returns once the group has been heard to go on without this node, and its log has been put aside.
pub(crate) async fn give_up_when_outgrown(node: &Node, copy: &Arc<LocalCopy>) -> Result<Infallible, Ending> {
    node.rival_heard.notified().await;
    give_up(node, copy).await
}

/// Puts the log aside, and ends the last life of this process.
pub(crate) async fn give_up(node: &Node, copy: &Arc<LocalCopy>) -> Result<Infallible, Ending> {
    let _no_more_proposals = node.appending.write().await;
    tracing::error!(
        "this node has the log of a cluster of one, although its cluster has grown; it is kept in quarantine/"
    );
    copy.set_aside(Reason::Foreign).await?;
    // The group's terms must pass those of this log, which this node has seen as a witness.
    copy.keep_term().await?;
    Err(Ending::Outgrown)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::rule::{EntryId, Term};

    #[test]
    fn a_log_that_is_damaged_before_the_growth_is_not_outgrown() {
        let log =
            |count| Report { voters: vec![(0..count).map(NodeId).collect()], has_beginning: true, ..Report::default() };
        let damaged = Report { held_before_damage: Some(EntryId::new(Term::of(1, 0), 99)), ..log(1) };
        let verdicts =
            [log(1), damaged].map(|own| is_outgrown(NodeId(0), &[(NodeId(0), own), (NodeId(1), log(3))].into()));
        assert_eq!(verdicts, [true, false]);
    }

    /// A second log of term 9 that is sound up to an entry of `term`, and the `others` of three logs of the group, in term 3.
    fn second_log_sound_through(term: u64, others: &[u32]) -> BTreeMap<NodeId, Report> {
        let entry = |term| EntryId::new(Term::of(term, 0), 10 * term);
        let log = |count, term| {
            let voters = vec![(0..count).map(NodeId).collect()];
            let mut report = Report { voters, has_beginning: true, ..Report::default() };
            report.holds.entry = entry(term);
            report
        };
        let own = Report { held_before_damage: Some(entry(9)), ..log(1, term) };
        others.iter().map(|&node| (NodeId(node), log(3, 3))).chain([(NodeId(0), own)]).collect()
    }

    #[test]
    fn a_damaged_log_is_outgrown_if_it_is_still_alone_beyond_the_groups_end() {
        assert!(is_outgrown(NodeId(0), &second_log_sound_through(5, &[1])));
    }

    #[test]
    fn a_second_log_that_is_damaged_early_is_in_doubt_and_can_go_once_the_others_have_all_that_was_committed() {
        for (others, can_go) in [(&[1][..], false), (&[1, 2], true)] {
            let reports = second_log_sound_through(2, others);
            assert!(is_in_doubt(NodeId(0), &reports), "it passes for the group's");
            assert_eq!(is_dispensable(NodeId(0), &reports), can_go);
        }
    }
}
