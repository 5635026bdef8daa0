//! Choosing the nodes that keep a cell's checkpoints.
//!
//! A large chain takes seconds to fetch, and much of a disk. So such chains are spread evenly, and unless a copy has been lost they
//! move a few at a time. See journal/small-disks.md.

use roundhouse_model::NodeId;

use super::planner::{Need, Planner, without};
use crate::placement::member::Member;
use crate::{Assignment, Move, Task};

/// A node that is only slow gives up its large chains while fewer than this many are being fetched.
const CHAINS_IN_TRANSIT_MAX: usize = 3;

impl Planner<'_> {
    pub fn tend_checkpoint_replicas(&mut self, assignment: Assignment) {
        let survey = self.survey;
        // A node to which this plan gives a cell holds its checkpoints too, and the placement does not show it yet.
        if self.moves.iter().any(|step| matches!(step, Move::Give(_, given) if given.with(Task::Keep) == assignment)) {
            return;
        }
        let trusted = survey.holders_where(assignment, |node| survey.can_keep(node, assignment));
        if !survey.is_enough(assignment, &trusted) {
            let is_only_slow = |node| survey.is_at_hand(node) && !survey.lacks_chain(node, assignment);
            let sound = survey.holders_where(assignment, |node| trusted.contains(&node) || is_only_slow(node));
            if survey.has_large_chains(assignment.measure)
                && survey.is_enough(assignment, &sound)
                && self.chains_in_transit() >= CHAINS_IN_TRANSIT_MAX
            {
                return;
            }
            let (now, least) = (survey.spread(&trusted), survey.least);
            let helps = |&node: &NodeId| {
                let then = survey.spread(&[&trusted[..], &[node]].concat());
                now.nodes < survey.cluster_state.placement_state.replicas
                    || now.machines < then.machines.min(least.machines)
                    || now.zones < then.zones.min(least.zones)
            };
            if let Some(node) = self.best(assignment, &trusted, Need::Pressing).filter(helps) {
                self.give(node, assignment);
            }
            return;
        }
        let count = survey.cluster_state.placement_state.replicas + 1;
        if trusted.len() < count
            && survey.wants_spare_keeper(assignment.measure)
            && (!survey.has_large_chains(assignment.measure) || self.chains_in_transit() < CHAINS_IN_TRANSIT_MAX)
            && let Some(node) =
                self.best(assignment, &trusted, Need::Pressing).filter(|&it| survey.is_sound(it, assignment))
        {
            return self.give(node, assignment);
        }
        let has_spare = survey.keeps_spare_keeper(assignment.measure);
        let is_wanted = |node| has_spare && trusted.len() <= count && trusted.contains(&node);
        let doing = survey.dependable(assignment);
        let pending = survey.cluster_state.pending(assignment.measure);
        let has_pending =
            survey.holders_where(assignment, |node| pending.is_some_and(|batch| survey.keeps(node, assignment, batch)));
        let spare = survey.holders_where(assignment, |node| {
            !self.has_view(node, assignment)
                && !is_wanted(node)
                && survey.is_enough(assignment, &without(&doing, node))
                && (!has_pending.contains(&node) || survey.is_enough(assignment, &without(&has_pending, node)))
        });
        // One that is still fetching a large chain is always spare, although it was given that to relieve another.
        let is_leaver = |&node: &NodeId| {
            let may_go = |it| !self.has_view(it, assignment) && survey.is_enough(assignment, &without(&trusted, it));
            !survey.has_large_chains(assignment.measure)
                || !trusted.contains(&node)
                || self.worst(assignment, &survey.holders_where(assignment, may_go)).is_none_or(|worst| worst == node)
        };
        if let Some(node) = self.worst(assignment, &spare).filter(is_leaver) {
            self.take(node, assignment);
        }
    }

    /// Gives one large chain a further node, if one that keeps it has too many or is short of space. That one is dropped later.
    pub fn spread_chains(self) -> Vec<Move> {
        let (survey, placement_state) = (self.survey, &self.survey.cluster_state.placement_state);
        if !self.unsettled.is_empty() || self.chains_in_transit() > 0 {
            return Vec::new();
        }
        let better = self.large_chains().find_map(|assignment| {
            let holders = placement_state.holders(assignment);
            let is_sound = |&node: &NodeId| survey.is_sound(node, assignment);
            let is_at_rest = holders.len() == placement_state.replicas && holders.iter().all(is_sound);
            let free = holders.iter().filter(|&&node| is_at_rest && !self.has_view(node, assignment));
            free.copied().find_map(|holder| {
                let others = without(holders, holder);
                let node = self.best(assignment, &others, Need::Balance)?;
                let [old, new] = [holder, node].map(|node| self.rank(node, assignment, &others));
                let is_better = new < old || (survey.should_shed(holder) && new.risks() <= old.risks());
                is_better.then_some(Move::Give(node, assignment))
            })
        });
        Vec::from_iter(better)
    }

    /// Whether readers may look for the view of the cell of `assignment` on `node`.
    fn has_view(&self, node: NodeId, assignment: Assignment) -> bool {
        let (survey, member) = (self.survey, &self.members[&node]);
        // They look for that of a cell which a move has stopped among the nodes that keep its checkpoints.
        let is_read = survey.cluster_state.placement().migration_from(assignment.measure).is_some()
            && !survey.cluster_state.runs(assignment.measure);
        member.assignments.contains(&assignment.with(Task::Run))
            || (is_read && survey.is_live(node) && !member.is_draining)
    }

    /// Those of the graphs' present layouts.
    fn large_chains(&self) -> impl Iterator<Item = Assignment> {
        let cluster_state = self.survey.cluster_state;
        let large = cluster_state.graphs().filter(|&measure| self.survey.has_large_chains(measure));
        large.flat_map(|measure| {
            let cell_count = cluster_state.placement().measures[&measure].checkpoint_replicas.len() as u16;
            (0..cell_count).map(move |number| Assignment { measure, task: Task::Keep, number })
        })
    }

    /// How many large chains sound nodes are fetching, or will be after this plan.
    fn chains_in_transit(&self) -> usize {
        let survey = self.survey;
        let is_fetching = |(&node, member): (&NodeId, &Member), assignment| {
            member.assignments.contains(&assignment)
                && survey.can_keep(node, assignment)
                && survey.lacks_chain(node, assignment)
        };
        self.large_chains().filter(|&assignment| self.members.iter().any(|it| is_fetching(it, assignment))).count()
    }
}
