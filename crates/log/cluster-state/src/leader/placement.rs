//! Moving work between nodes.
//!
//! Every change is two steps: a copy is *added* where an assignment is short of copies or badly placed, and the worst copy is
//! *dropped* once the others are doing the assignment in full. Silence alone never removes anything. So a wrong guess about a
//! slow node costs a needless copy for a while, and never the last copy of anything.

mod checkpoint_replicas;
mod lines;
mod planner;
pub(super) mod repacking;
pub(super) mod replicas;
pub(super) mod spare_keeper;

use std::cell::LazyCell;
use std::collections::BTreeMap;

use roundhouse_model::{CellId, LayoutId, NodeId};
use roundhouse_plan::Policy;
use roundhouse_protocol::{Migration, Placing};

use self::planner::{Need, Planner};
use super::Survey;
use crate::memory::reservations::Reservations;
use crate::placement::member::Member;
use crate::{Assignment, Command, FirstPlacement, Move, NewGraph, Task};

/// The most moves in one entry, which also bounds how many rebuilds start at once.
const MOVES_MAX: usize = 64;
/// A planned stop waits for the replay of a graph that skips batches only if its jobs take no longer than this.
const HANDED_OVER_JOB_MS_MAX: u64 = 1_000;

impl Survey<'_> {
    /// The moves that restart stopped work. Cheap when there are none, and meant to be asked for often.
    pub fn rescues(&self) -> Vec<Move> {
        let placement_state = &self.cluster_state.placement_state;
        let mut orphans = placement_state
            .assignments()
            .filter(|&assignment| assignment.task != Task::Keep && self.is_orphan(assignment))
            .peekable();
        if orphans.peek().is_none() {
            return Vec::new();
        }
        Planner::new(self).plan(orphans, Planner::rescue)
    }

    /// The entry that restarts a migration's stopped work, if that has room only once the two layouts take turns.
    ///
    /// The old cells go when the new ones have a checkpoint, and those cannot make one while any of them has no node.
    pub(super) fn rescue_by_way_of_disks(&self) -> Option<Command> {
        let side_by_side = self.cluster_state.placement().migrations.iter().filter(|it| it.saved_as.is_none());
        side_by_side.copied().find_map(|migration| self.rescue_in_turns(migration))
    }

    fn rescue_in_turns(&self, migration: Migration) -> Option<Command> {
        let is_stopped = |&assignment: &Assignment| {
            [migration.from, migration.to].contains(&assignment.measure)
                && assignment.task != Task::Keep
                && self.is_orphan(assignment)
        };
        let orphans = Vec::from_iter(self.cluster_state.placement_state.assignments().filter(is_stopped));
        let rescues = |reservations| {
            let mut planner = Planner::new(self);
            planner.reservations = reservations;
            orphans.iter().for_each(|&assignment| planner.add_copy(assignment, Need::Rescue));
            let count = planner.moves.iter().filter(|step| matches!(step, Move::Give(..))).count();
            (count == orphans.len()).then_some(planner.moves)
        };
        if orphans.is_empty() || rescues(self.cluster_state.reservations()).is_some() {
            return None;
        }
        rescues(self.cluster_state.reservations().in_turns(migration))
            .map(|moves| Command::SaveExport(migration.from, moves))
    }

    /// All other moves: those that restore copies, drop spare ones, even out the load and finish drains.
    pub fn upkeep(&self) -> Vec<Move> {
        let mut planner = Planner::new(self);
        for (&node, member) in &self.cluster_state.placement_state.members {
            let owed = member.owed_versions().min();
            match self.roll.heard(node).map(|heard| heard.heartbeat.placement_version) {
                Some(version) if owed.is_some_and(|owed| owed <= version) => {
                    planner.moves.push(Move::Release(node, version));
                }
                _ if member.is_draining && member.assignments.is_empty() => planner.moves.push(Move::Dismiss(node)),
                _ if owed.is_some() && self.is_out_of_touch(node) => planner.moves.push(Move::Reclaim(node)),
                _ => {}
            }
        }
        let stopped = self
            .cluster_state
            .placement_state
            .assignments()
            .filter(|&assignment| assignment.task != Task::Keep && self.is_orphan(assignment));
        let mut homeless =
            Vec::from_iter(stopped.take(MOVES_MAX).filter(|&assignment| !planner.make_way_for(assignment)));
        homeless.dedup_by_key(|assignment| assignment.measure);
        homeless.into_iter().for_each(|assignment| planner.shift_for(assignment));
        // A node that has come back is offered to the cells that are away from home first, or any other might take it.
        let mut assignments: Vec<Assignment> = self.cluster_state.placement_state.assignments().collect();
        assignments.sort_by_cached_key(|&assignment| !self.cluster_state.placement_state.is_away_from_home(assignment));
        let moves = planner.plan(assignments.into_iter(), |planner, assignment| match assignment.task {
            // An old layout has no further job to run, and is about to go, unless its move keeps failing.
            Task::Run | Task::Relay
                if !self.cluster_state.is_graph(assignment.measure) && !self.holds_up_a_drain(assignment) => {}
            Task::Run | Task::Relay => planner.tend_copies(assignment),
            Task::Keep => planner.tend_checkpoint_replicas(assignment),
        });
        // Only then are the nodes' counts of chains what they will stay.
        if moves.is_empty() { Planner::new(self).spread_chains() } else { moves }
    }

    /// Where the work of `new` should go, if there is room for it.
    pub fn place(&self, new: &NewGraph) -> Option<FirstPlacement> {
        let reservations = self.cluster_state.reservations_with(new);
        self.place_among(
            self.cluster_state.placement_state.members.clone(),
            reservations,
            new.policy,
            new.placing.as_ref(),
        )
    }

    /// The same for a dropped graph that is to come back. It needs no nodes if its cells still run.
    pub fn place_dropped(&self, measure: LayoutId) -> Option<FirstPlacement> {
        let members = self.cluster_state.placement_state.members.clone();
        self.place_dropped_among(members, self.cluster_state.reservations(), measure)
    }

    pub(super) fn place_dropped_among(
        &self,
        members: BTreeMap<NodeId, Member>,
        reservations: Reservations,
        measure: LayoutId,
    ) -> Option<FirstPlacement> {
        let cluster_state = self.cluster_state;
        if cluster_state.runs(measure) {
            return Some(FirstPlacement::new());
        }
        let cell_bytes = reservations.of(measure);
        let reservations = reservations.with(cluster_state.placement().next_measure, cell_bytes);
        self.place_among(members, reservations, cluster_state.layout_state(measure).policy, None)
    }

    /// Whether workers are away that are still expected back, or all are. Finding no room then proves nothing.
    pub fn is_awaiting_workers(&self) -> bool {
        let mut nodes = self.cluster_state.placement_state.members.keys().copied();
        nodes.clone().any(|node| !self.is_at_hand(node) && self.is_trusted(node, Task::Run))
            || !nodes.any(|node| self.is_at_hand(node))
    }

    /// Where the work of the next measure should go, if `members` have room for it by `reservations`.
    ///
    /// With a `placing`, only its nodes will do, unless they are down.
    pub(super) fn place_among(
        &self,
        members: BTreeMap<NodeId, Member>,
        reservations: Reservations,
        policy: Policy,
        placing: Option<&Placing>,
    ) -> Option<FirstPlacement> {
        let (measure, grid) = (self.cluster_state.placement().next_measure, policy.grid);
        let mut planner = Planner::new(self);
        (planner.members, planner.reservations) = (members, reservations);
        let mut placement = FirstPlacement::new();
        let up_count = planner.members.keys().filter(|&&node| self.is_at_hand(node)).count();
        let mut fill = |task, number, holders: &mut Vec<NodeId>, count: usize, preferred: &[NodeId]| {
            let assignment = Assignment { measure, task, number };
            while holders.len() < count {
                // A node that is down has the most room, and a cell that it was given might never find another place.
                let must_run = task != Task::Keep && holders.len() < up_count.max(1);
                let need = if must_run { Need::Rescue } else { Need::Reserve };
                let fits = |&node: &NodeId| {
                    !holders.contains(&node)
                        && self.is_at_hand(node)
                        && planner.has_room(&planner.members[&node], assignment, need)
                };
                // Any other node would be taken from a later graph. The room may be that of a graph that was just dropped.
                let is_due = |&node: &NodeId| placing.is_some() && !holders.contains(&node) && self.is_at_hand(node);
                let other = || planner.best(assignment, holders, need).filter(|_| !preferred.iter().any(is_due));
                let node = preferred.iter().copied().find(fits).or_else(other)?;
                planner.members.entry(node).and_modify(|member| member.give(assignment));
                placement.push((node, task, number));
                holders.push(node);
            }
            Some(())
        };
        let mut holders = vec![Vec::new(); grid.cell_count()];
        for (number, replica_nodes) in (0..).zip(&mut holders) {
            let wished = placing.and_then(|placing| placing.replica_nodes.get(usize::from(number)));
            fill(Task::Run, number, replica_nodes, policy.copies, wished.map_or(&[], Vec::as_slice))?;
        }
        for diagonal in 0..grid.diagonal_count() {
            // Beside one of its cells, so that the pages of a graph of one cell cross no network.
            let cells = Vec::from_iter(grid.cells_on(diagonal));
            let beside = &holders[cells[usize::from(diagonal) % cells.len()].index()];
            let wished = placing.and_then(|placing| placing.relays.get(usize::from(diagonal)));
            fill(Task::Relay, diagonal, &mut Vec::new(), policy.copies, wished.unwrap_or(beside))?;
        }
        for (number, checkpoint_replicas) in (0..).zip(&mut holders) {
            fill(Task::Keep, number, checkpoint_replicas, self.cluster_state.placement_state.replicas, &[])?;
        }
        if placing.is_none() {
            lines::untangle(&mut placement, grid);
        }
        Some(placement)
    }

    /// Whether a drain has come to a stop: nothing is on the move, and no worker has room for what is left on `node`.
    pub fn is_drain_stuck(&self, node: NodeId) -> bool {
        let mut planner = Planner::new(self);
        // That room is about to be released.
        planner.members.values_mut().for_each(|member| member.vacated.clear());
        let Some(drained) = planner.members.get(&node).filter(|member| member.is_draining) else { return false };
        let has_place = |assignment: Assignment| {
            let mut others = planner.members.iter().filter(|&(&other, _)| self.is_trusted(other, assignment.task));
            others.any(|(&id, other)| {
                !other.assignments.contains(&assignment)
                    && planner.has_room(other, assignment, Need::Pressing)
                    && self.has_disk_for((id, other), assignment, true)
            })
        };
        let mut left =
            drained.assignments.iter().copied().filter(|assignment| assignment.task != Task::Keep).peekable();
        planner.unsettled.is_empty() && left.peek().is_some() && !left.any(has_place)
    }

    /// Whether `node`, which is stopping, has no more work that clients would wait for and that another could take over.
    pub fn may_stop(&self, node: NodeId) -> bool {
        let Some(member) = self.cluster_state.placement_state.members.get(&node) else { return true };
        let planner = LazyCell::new(|| Planner::new(self));
        let is_stuck = |assignment| {
            self.needs_successor(assignment)
                && self.roll.is_complete(self.now_ms)
                && planner.best(assignment, &[], Need::Pressing).is_none()
        };
        let mut awaited = member.assignments.iter().copied().filter(|&assignment| self.is_handed_over(assignment));
        awaited.all(|assignment| !self.dependable(assignment).is_empty() || is_stuck(assignment))
    }

    /// The nodes that should hear of `step` at once: one that is to start work and, if results wait for that, all who send to it.
    pub fn first_to_tell(&self, step: Move) -> Vec<NodeId> {
        let Move::Give(node, given @ Assignment { task: Task::Run | Task::Relay, .. }) = step else {
            return Vec::new();
        };
        if !self.cluster_state.is_graph(given.measure) || !self.is_urgent(given) || !self.dependable(given).is_empty() {
            return vec![node];
        }
        let (part, cell) = (&self.cluster_state.placement().measures[&given.measure], CellId(given.number));
        let grid = part.graph.layout.setup.grid;
        let (cells, diagonal) = match given.task {
            Task::Run => (grid.cross(cell), grid.diagonal(cell)),
            _ => (grid.cells_on(given.number).collect(), given.number),
        };
        let peers = cells.into_iter().flat_map(|cell| &part.replica_nodes[cell.index()]);
        peers.chain(&part.relays[usize::from(diagonal)]).copied().chain([node]).collect()
    }

    /// Whether a short pause in `assignment` delays results. A measure that skips batches has the time to start again.
    fn is_urgent(&self, assignment: Assignment) -> bool {
        let layout_state = self.cluster_state.layout_state(assignment.measure);
        assignment.task != Task::Keep
            && layout_state.policy.every_batch
            && !layout_state.is_halted
            && self.cluster_state.is_graph(assignment.measure)
    }

    /// Whether a node that is told to stop first hands `assignment` over. Readers need a cell too, but the stop waits for no long job.
    fn is_handed_over(&self, assignment @ Assignment { measure, task, .. }: Assignment) -> bool {
        let cluster_state = self.cluster_state;
        let has_short_jobs = || {
            let running_ms =
                cluster_state.running_since_ms(measure).map(|since_ms| self.now_ms.saturating_sub(since_ms));
            let ran_ms = cluster_state.graph(measure).timings.iter().map(|timing| timing.busy_ms);
            ran_ms.chain(running_ms).all(|ms| ms <= HANDED_OVER_JOB_MS_MAX)
        };
        let is_read =
            task != Task::Keep && cluster_state.is_graph(measure) && !cluster_state.layout_state(measure).is_halted;
        self.is_urgent(assignment) || (is_read && has_short_jobs())
    }

    /// Whether clients will wait for `assignment` once the nodes that are stopping have gone.
    fn needs_successor(&self, assignment: Assignment) -> bool {
        let holders = self.cluster_state.placement_state.holders(assignment);
        holders.iter().any(|&node| self.roll.is_stopping(node))
            && !holders.iter().any(|&node| self.is_reliable(node, assignment.task))
            && self.is_handed_over(assignment)
    }

    /// Whether nothing speaks against leaving `assignment` to `node` for good.
    fn is_sound(&self, node: NodeId, assignment: Assignment) -> bool {
        self.is_reliable(node, assignment.task) && !self.keeps_restarting(node, assignment) && !self.may_relapse(node)
    }

    /// The holders of `assignment` on whose strength another may be dropped.
    fn dependable(&self, assignment: Assignment) -> Vec<NodeId> {
        self.holders_where(assignment, |node| {
            let is_doing = self.is_doing(node, assignment) || self.has_come_as_far_as_any(node, assignment);
            self.is_reliable(node, assignment.task) && is_doing && !self.keeps_restarting(node, assignment)
        })
    }

    /// Whether `node` may stay, and its copy of a cell is well ahead of all the others.
    ///
    /// A copy counts as caught up while it lacks over a second of jobs, and a slow node takes several seconds for those.
    /// No heartbeat says how far a new relay has got, so the old one stays for as long as such a spare copy beside it.
    fn is_needed_for_pace(&self, node: NodeId, assignment: Assignment) -> bool {
        let placement_state = &self.cluster_state.placement_state;
        let is_ahead = |&cell: &Assignment| {
            (cell.measure, cell.task) == (assignment.measure, Task::Run)
                && (assignment.task == Task::Relay || cell == assignment)
                && placement_state.holders(cell).len() > self.cluster_state.layout_state(cell.measure).policy.copies
                && self.dependable(cell).into_iter().all(|other| other == node || self.trails(other, node, cell))
        };
        self.is_urgent(assignment)
            && self.is_trusted(node, Task::Run)
            && (assignment.task == Task::Run || self.is_at_hand(node))
            && placement_state.members[&node].assignments.iter().any(is_ahead)
    }

    /// Whether `assignment` belongs to a graph that has halted, while some node is being drained.
    pub(super) fn is_halted_beside_a_drain(&self, assignment: Assignment) -> bool {
        let cluster_state = self.cluster_state;
        let newest = cluster_state
            .placement()
            .migration_from(assignment.measure)
            .map_or(assignment.measure, |migration| migration.to);
        cluster_state.layout_state(newest).is_halted
            && cluster_state.placement_state.members.values().any(|member| member.is_draining)
    }

    /// Whether such an `assignment` is on a node that is being drained, or has a spare copy in room that the drain may need.
    /// That would stay for ever, as neither copy catches up.
    fn holds_up_a_drain(&self, assignment: Assignment) -> bool {
        let (placement_state, copies) =
            (&self.cluster_state.placement_state, self.cluster_state.layout_state(assignment.measure).policy.copies);
        let holders = placement_state.holders(assignment);
        self.is_halted_beside_a_drain(assignment)
            && (holders.len() > copies || holders.iter().any(|node| placement_state.members[node].is_draining))
    }

    /// Whether `node` has all that a drained copy of a cell has, in a graph whose cells may never catch up.
    ///
    /// Nothing can be lost by that: a copy is made again from the checkpoints and the log, which have checkpoint replicas of their own.
    fn has_come_as_far_as_any(&self, node: NodeId, assignment: Assignment) -> bool {
        let is_ahead =
            |&other: &NodeId| self.is_live(other) && self.reached(other, assignment) > self.reached(node, assignment);
        assignment.task == Task::Run
            && self.holds_up_a_drain(assignment)
            && !self.cluster_state.placement_state.holders(assignment).iter().any(is_ahead)
    }
}
