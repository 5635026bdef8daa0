//! One round of questions in a sweep, and whether the next is to do without the members that have not answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roundhouse_model::NodeId;

use super::rule::{Absence, Report, Sweep, longest};
use super::{Recovery, forced, history, report};
use crate::Obstacle;
use crate::fence::Fences;
use crate::messages::{AskFenced, FencedReport};
use crate::timing::CALL_TIMEOUT;

/// How long all members are waited for. The rule needs no wait, but with all answers it survives more than it promises.
const PATIENCE_FOR_ALL: Duration = Duration::from_secs(1);
/// How long a log without a beginning waits for the standbys. It must be able to start without them.
const PATIENCE_OF_THE_NEW: Duration = Duration::from_secs(5);
/// A member that has been silent for this long is not merely restarting.
const STRANDED_AFTER: Duration = Duration::from_secs(10);

/// The answers of one round.
pub(super) struct Round {
    pub reports: BTreeMap<NodeId, Report>,
    pub absence: Absence,
    /// The nodes that run, and have no report yet.
    starting: BTreeSet<NodeId>,
}

impl Recovery<'_> {
    /// Asks all peers. It ends once all have answered or timed out, or sooner if the rest are not needed.
    pub(super) async fn gather(&self, is_enough: impl Fn(Sweep) -> bool) -> Round {
        let (node, own_id) = (self.node, self.node.host.id());
        let fenced = Some(self.absent.lock().clone()).filter(|it| Fences::raise(node, it)).unwrap_or_default();
        let question = &fenced.clone();
        let ask = |peer| async move { (peer, node.call(peer, AskFenced(question.clone()), CALL_TIMEOUT).await) };
        let mut replies: FuturesUnordered<_> = self.peers().into_iter().map(ask).collect();
        let reports = BTreeMap::from([(own_id, report(node, self.copy))]);
        let mut round = Round { reports, absence: Absence { fenced, ..self.absence() }, starting: BTreeSet::new() };
        let sweep = |round: &Round| Sweep::of(&self.counted(history::vetted(&round.reports)?, &round.absence)?);
        while !sweep(&round).is_ok_and(&is_enough)
            && let Some((peer, reply)) = replies.next().await
        {
            match reply {
                Ok(Some(FencedReport { report, is_recovered, fences })) => {
                    if node.life().raft.is_none() {
                        Fences::inherit(node, fences);
                    }
                    round.reports.insert(peer, report);
                    round.absence.recovered.extend(is_recovered.then_some(peer));
                }
                Ok(None) => drop(round.starting.insert(peer)),
                Err(_) => {}
            }
        }
        round
    }

    /// `reports` without the members that are excused, or else the nodes that are waited for although no log names them.
    pub(super) fn counted(
        &self,
        mut reports: BTreeMap<NodeId, Report>,
        absence: &Absence,
    ) -> Result<BTreeMap<NodeId, Report>, Vec<NodeId>> {
        if !forced::is_due(&self.node.settings.generation, &reports) {
            // Emptied log nodes look like a new cluster's, and do not know that a standby has the log.
            let (is_begun, mut has_seen_log) = (reports.values().any(|it| it.has_beginning), self.has_seen_log.lock());
            *has_seen_log |= is_begun;
            let is_wary = !is_begun && (*has_seen_log || self.began_at.elapsed() < PATIENCE_OF_THE_NEW);
            let standbys = self.node.settings.listing.standbys.iter().copied();
            let silent = Vec::from_iter(standbys.filter(|standby| is_wary && !reports.contains_key(standby)));
            if !silent.is_empty() {
                return Err(silent);
            }
            absence.excuse(self.node.host.id(), &mut reports);
        }
        let awaited = forced::awaited(self.node, &reports);
        if awaited.is_empty() { Ok(reports) } else { Err(awaited) }
    }

    /// Has the next round fence off those that were missing from `round`, if that could end the sweep.
    ///
    /// A node that hears one of them lead refuses that, and so is missing only from such a round. A plain one then follows.
    pub(super) fn plan_next_round(&self, round: &Round) {
        let own_id = self.node.host.id();
        let absent = self.vetted_unless_forced(round).and_then(|reports| {
            let (fenced, before) = (Absence::missing(&reports), &round.absence.fenced);
            let recovered = reports.keys().copied().filter(|&node| node != own_id).collect();
            let at_best = Absence { fenced, recovered, ..self.absence() };
            let is_same = before.is_empty() || at_best.fenced.is_subset(before);
            (is_same && at_best.allows(own_id, &reports)).then_some(at_best.fenced)
        });
        // A leader brings a node up to its floor, whoever is absent.
        let is_led = self.node.contacts.lock().leader_committed().is_some();
        let is_due = !is_led && self.began_at.elapsed() >= PATIENCE_FOR_ALL;
        *self.absent.lock() = absent.filter(|_| is_due).unwrap_or_default();
    }

    /// The obstacle of a sweep that has `waited` for the `missing`.
    pub(super) fn lack_of(&self, missing: &[NodeId], round: &Round, waited: Duration) -> Obstacle {
        let nodes = missing.iter().map(|node| node.0).collect();
        let is_silent = |node| !round.starting.contains(node) && !round.reports.contains_key(node);
        let is_led = self.node.contacts.lock().leader_committed().is_some();
        let is_stranded = waited >= STRANDED_AFTER && !is_led && missing.iter().any(is_silent);
        let reports = self.vetted_unless_forced(round).filter(|it| it.values().any(|report| report.has_beginning));
        let own_id = self.node.host.id();
        // A node outside the group holds nobody up.
        let Some(reports) = reports.filter(|it| is_stranded && it.values().any(|it| it.members.contains(&own_id)))
        else {
            return Obstacle::Missing(nodes);
        };
        // Only a leader can replace a node.
        let is_most =
            |voters: &BTreeSet<NodeId>| 2 * voters.iter().filter(|it| reports.contains_key(it)).count() > voters.len();
        let can_elect = longest(reports.values()).all(|log| log.voters.iter().all(is_most));
        let would_do = |&lost: &NodeId| {
            let absence = Absence { fenced: Absence::missing(&reports), given_up: [lost].into(), ..self.absence() };
            can_elect && self.node.settings.listing.present.contains(&lost) && absence.allows(own_id, &reports)
        };
        Obstacle::Stranded { nodes, replaceable: missing.iter().copied().find(would_do).map(|node| node.0) }
    }

    /// A forced recovery has its own rule for who must answer.
    fn vetted_unless_forced(&self, round: &Round) -> Option<BTreeMap<NodeId, Report>> {
        history::vetted(&round.reports).ok().filter(|it| !forced::is_due(&self.node.settings.generation, it))
    }

    /// What is known before any answer.
    fn absence(&self) -> Absence {
        let (given_up, listing) = (self.node.given_up.lock().clone(), &self.node.settings.listing);
        let owners = listing.present.iter().copied().collect();
        Absence { given_up, owners, losses_max: listing.losses_max, ..Absence::default() }
    }
}
