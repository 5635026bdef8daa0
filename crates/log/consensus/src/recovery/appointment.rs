//! Giving the log the configuration's voters, at the start of a forced recovery.
//!
//! The log that has survived may name voters that have left since, and lack those that have joined. No majority of its own could commit
//! the change. So the node that has it, the *keeper*, simply appends the entry, and no node gets a floor before that. Nobody can
//! thus be elected by the old voters meanwhile.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use roundhouse_model::{Generation, NodeId};
use tokio::sync::oneshot;

use super::rule::{Report, first_term};
use crate::copy::LocalCopy;
use crate::node::{Ending, Node};
use crate::types::{Entry, EntryId, Members, Payload, Term};
use crate::{Listing, forks};

/// A log with fewer voters is still growing.
const FULL_SIZE_MIN: usize = 3;

/// The voters with which a generation is to begin.
#[derive(Debug)]
pub(crate) struct Appointment {
    pub keeper: NodeId,
    pub voters: BTreeSet<NodeId>,
}

/// It is after all that the lost history used, and before the generation's first: the operator's word holds until a leader has begun that.
fn term_number(generation: &Generation) -> u64 {
    first_term(generation).term.saturating_sub(1)
}

/// Whether the keeper of `generation` has written to this log.
pub(super) fn is_made(generation: &Generation, log: &Report) -> bool {
    log.holds.entry.leader_id.term >= term_number(generation)
}

impl Appointment {
    /// The one that is due, unless the longest log among `reports` has it already, or no recovery was forced.
    ///
    /// A standby, or a node that has not joined as far as the configuration knows, gets a vote only if it is the keeper or has one in
    /// that log. It then takes another's place.
    pub fn due(listing: &Listing, generation: &Generation, reports: &BTreeMap<NodeId, Report>) -> Option<Self> {
        let is_settled = |it: &&NodeId| !listing.joining.contains(it) && !listing.unstarted.contains(it);
        let mut voters = BTreeSet::from_iter(listing.present.iter().filter(is_settled).copied());
        let rank = |&(id, it): &(&NodeId, &Report)| {
            (it.holds.entry, it.can_lead && it.has_beginning, voters.contains(id), Reverse(*id))
        };
        let (&keeper, log) = reports.iter().max_by_key(rank)?;
        let has_vote = |it: &NodeId| log.voters.last().is_some_and(|last| last.contains(it));
        let is_standby = |it| listing.standbys.contains(it) || listing.others.contains(it);
        let is_gone = |it| listing.left.contains(it) || (is_standby(it) && !reports.contains_key(it));
        let others = log.voters.last().into_iter().flatten().filter(|&it| !voters.contains(it) && !is_gone(it));
        for node in Vec::from_iter([keeper].into_iter().chain(others.copied())) {
            if voters.contains(&node) {
                continue;
            }
            // A standby that votes beside all the log nodes has borrowed nothing, and only one ever has.
            let is_lacking =
                voters.iter().any(|it| !has_vote(it)) && voters.iter().all(|it| listing.present.contains(it));
            if node != keeper && !listing.present.contains(&node) && !is_lacking {
                continue;
            }
            let replaced = listing.replacements.iter().find(|[_, new]| *new == node).map(|&[old, _]| old);
            let weakest =
                voters.iter().copied().min_by_key(|it| (*it == keeper, has_vote(it), reports.contains_key(it)));
            let displaced = replaced.or(weakest.filter(|_| voters.len() >= FULL_SIZE_MIN));
            if displaced.is_none_or(|it| it != keeper && voters.remove(&it)) {
                voters.insert(node);
            }
        }
        voters.insert(keeper);
        (!is_made(generation, log)).then_some(Self { keeper, voters })
    }

    /// Appends it, if this node is the keeper.
    pub async fn make(&self, node: &Node, copy: &Arc<LocalCopy>) -> Result<(), Ending> {
        if node.host.id() != self.keeper {
            return Ok(());
        }
        // It had its floor from another keeper, which has lost its disk since. From then on openraft alone may append.
        if node.life().raft.is_some() {
            return Err(Ending::Reopen);
        }
        tracing::warn!(voters = ?self.voters, "the forced recovery goes on from this node's log");
        let number = term_number(&node.settings.generation);
        let term = Term { term: number, node_id: self.keeper.0, timeline: forks::draw(node, copy, number) };
        copy.settle(term).await?;
        let log_id = EntryId::new(term, copy.outline(|outline| outline.last().index) + 1);
        let voters = Members::new_with_defaults(vec![self.voters.iter().map(|voter| voter.0).collect()], []);
        let (done, synced) = oneshot::channel();
        copy.append([Entry { log_id, payload: Payload::Membership(voters) }], Box::new(|| done.send(()).unwrap_or(())));
        Ok(synced.await.map_err(io::Error::other)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::rule::Floor;

    const NEW: u32 = 4;
    const STANDBY: u32 = 9;

    /// The configuration has the nodes 0, 1 and 3, of which 1 is being replaced. The longest log is on the first that is `answering`.
    fn appointed(logged: [u32; 3], answering: &[u32]) -> Vec<u32> {
        let listing = Listing {
            present: [0, 1, 3, NEW].map(NodeId).into(),
            left: vec![NodeId(2)],
            joining: vec![NodeId(NEW)],
            replacements: vec![[1, NEW].map(NodeId)],
            standbys: vec![NodeId(STANDBY)],
            ..Listing::default()
        };
        let report = |&id: &u32| {
            let holds = Floor::of_barrier(EntryId::new(Term::of(1, 0), (id == answering[0]).into()));
            (NodeId(id), Report { holds, voters: vec![logged.map(NodeId).into()], ..Report::default() })
        };
        let generation = Generation { number: 1, lost: Vec::new(), above: None };
        let due = Appointment::due(&listing, &generation, &answering.iter().map(report).collect()).unwrap();
        due.voters.into_iter().map(|voter| voter.0).collect()
    }

    #[test]
    fn the_configured_nodes_vote_whatever_the_log_has_missed() {
        assert_eq!(appointed([0, 1, 2], &[0, 3, NEW, STANDBY]), [0, 1, 3]);
    }

    #[test]
    fn one_node_of_an_unfinished_replacement_votes_and_the_keeper_always_does() {
        assert_eq!(appointed([0, 1, 3], &[NEW, 0, 1]), [0, 3, NEW]);
        assert_eq!(appointed([0, 3, NEW], &[0, 1, NEW]), [0, 3, NEW]);
        assert_eq!(appointed([0, 3, NEW], &[1, 0, NEW]), [0, 1, 3]);
    }

    #[test]
    fn a_standby_keeps_the_vote_that_it_has_borrowed_unless_it_is_silent() {
        assert_eq!(appointed([0, 1, STANDBY], &[0, STANDBY]), [0, 1, STANDBY]);
        assert_eq!(appointed([0, 1, STANDBY], &[0, 3]), [0, 1, 3]);
    }
}
