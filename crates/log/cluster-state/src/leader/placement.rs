//! Moving work between nodes.
//!
//! Every change is two steps: a copy is *added* where an assignment is short of copies or badly placed, and the worst copy is
//! *dropped* once the others are doing the assignment in full. Silence alone never removes anything. So a wrong guess about a
//! slow node costs a needless copy for a while, and never the last copy of anything.
//!
//! A copy is moved only to a place of strictly better [`Rank`], so a cluster at rest stops moving.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::{CellId, LayoutId, NodeId};
use roundhouse_plan::Policy;
use roundhouse_protocol::{Migration, NodeEntry, Placing};

use super::Survey;
use crate::memory::reservations::Reservations;
use crate::placement::member::Member;
use crate::{Assignment, Command, FirstPlacement, Move, NewGraph, Task};

/// The most moves in one entry, which also bounds how many rebuilds start at once.
const MOVES_MAX: usize = 64;
/// How many copies beyond its number a cell or a relay may have before silent ones are dropped unreplaced.
const SPARE_COPIES_MAX: usize = 2;
/// How many nodes, from the emptiest, are tried for whether their cells could make way. Each try ranks all nodes.
const SHIFT_TRIES_MAX: usize = 16;
/// Work is moved for the sake of balance only to a node that has been up for this long.
const STEADY_MS: u64 = 3_000;

/// How badly a node suits an assignment, counting the assignment itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// Another copy is in the same zone.
    shares_zone: bool,
    /// Another copy is on the same machine.
    shares_machine: bool,
    /// Assignments of this task and measure. A measure's cells are all of one size, so two on a node halve its capacity.
    siblings: usize,
    /// For a cell: it is in another's first place. Without this pull back to the first placement, the only free node can be
    /// left on the same machine as the replicas of a crowded node's cells, and then no single move helps.
    squats: bool,
    /// For a cell: the cells of all measures.
    cells: usize,
    /// For a cell: the node also holds the log or serves clients.
    shares_node: bool,
}

const BEST_RANK: Rank =
    Rank { shares_zone: false, shares_machine: false, siblings: 1, squats: false, cells: 1, shares_node: false };

/// Why a copy is added.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    /// Work has stopped, or has yet to begin. Any room will do, even on a node that is quarantined.
    Rescue,
    /// A checkpoint is short of copies, an operator wants a node back, or a job never gets to its end. Any room will do.
    Pressing,
    /// One of a cell's replicas is lost. Its successor must leave a quarter of the room for inserts, or it would fill the cluster.
    PeerReplica,
    /// A layout is new, and this copy may be on a node that is down: three nodes have no other for a third checkpoint.
    Reserve,
    /// There may be a better place.
    Balance,
}

struct Planner<'a> {
    survey: &'a Survey<'a>,
    /// The members as they will be after `moves`.
    members: BTreeMap<NodeId, Member>,
    reservations: Reservations,
    moves: Vec<Move>,
    /// The nodes of cells and relays that are on the move. Their ranks count copies that are about to go, so moves for
    /// the sake of balance leave them alone: two such moves could each undo the reason for the other, again and again.
    unsettled: BTreeSet<NodeId>,
    /// Whether a restore is putting its graphs where they were, which balance must not undo.
    is_restoring: bool,
}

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
        Planner::new(self).plan(orphans, |planner, assignment| planner.add_copy(assignment, Need::Rescue))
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
            let mut planner = Planner { reservations, ..Planner::new(self) };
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
        planner.plan(assignments.into_iter(), |planner, assignment| match assignment.task {
            // An old layout has no further job to run, and is about to go, unless its move keeps failing.
            Task::Run | Task::Relay
                if !self.cluster_state.is_graph(assignment.measure) && !self.holds_up_a_drain(assignment) => {}
            Task::Run | Task::Relay => planner.tend_copies(assignment),
            Task::Keep => planner.tend_checkpoint_replicas(assignment),
        })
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
        let (cluster_state, reservations) = (self.cluster_state, self.cluster_state.reservations());
        if cluster_state.runs(measure) {
            return Some(FirstPlacement::new());
        }
        let cell_bytes = reservations.of(measure);
        let reservations = reservations.with(cluster_state.placement().next_measure, cell_bytes);
        self.place_among(
            cluster_state.placement_state.members.clone(),
            reservations,
            cluster_state.layout_state(measure).policy,
            None,
        )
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
        let mut planner = Planner { members, reservations, ..Planner::new(self) };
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
            others.any(|(_, other)| {
                !other.assignments.contains(&assignment) && planner.has_room(other, assignment, Need::Pressing)
            })
        };
        let mut left =
            drained.assignments.iter().copied().filter(|assignment| assignment.task != Task::Keep).peekable();
        planner.unsettled.is_empty() && left.peek().is_some() && !left.any(has_place)
    }

    /// Whether `node`, which is stopping, has no more work that results would wait for and that another could take over.
    pub fn may_stop(&self, node: NodeId) -> bool {
        let Some(member) = self.cluster_state.placement_state.members.get(&node) else { return true };
        let planner = LazyCell::new(|| Planner::new(self));
        let is_stuck = |assignment| {
            self.needs_successor(assignment)
                && self.roll.is_complete(self.now_ms)
                && planner.best(assignment, &[], Need::Pressing).is_none()
        };
        let mut urgent = member.assignments.iter().copied().filter(|&assignment| self.is_urgent(assignment));
        urgent.all(|assignment| !self.dependable(assignment).is_empty() || is_stuck(assignment))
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

    /// Whether results will wait for `assignment` once the nodes that are stopping have gone.
    fn needs_successor(&self, assignment: Assignment) -> bool {
        let holders = self.cluster_state.placement_state.holders(assignment);
        holders.iter().any(|&node| self.roll.is_stopping(node))
            && !holders.iter().any(|&node| self.is_reliable(node, assignment.task))
            && self.is_urgent(assignment)
    }

    /// The holders of `assignment` on whose strength another may be dropped.
    fn dependable(&self, assignment: Assignment) -> Vec<NodeId> {
        self.holders_where(assignment, |node| {
            let is_doing = self.is_doing(node, assignment) || self.has_come_as_far_as_any(node, assignment);
            self.is_reliable(node, assignment.task) && is_doing && !self.keeps_restarting(node, assignment)
        })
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

impl<'a> Planner<'a> {
    fn new(survey: &'a Survey<'a>) -> Self {
        let (cluster_state, placement_state) = (survey.cluster_state, &survey.cluster_state.placement_state);
        let is_moving = |&assignment: &Assignment| {
            assignment.task != Task::Keep
                && placement_state.holders(assignment).len()
                    > cluster_state.layout_state(assignment.measure).policy.copies
        };
        let unsettled = placement_state
            .assignments()
            .filter(is_moving)
            .flat_map(|assignment| placement_state.holders(assignment))
            .copied()
            .collect();
        let (reservations, is_restoring) = (cluster_state.reservations(), cluster_state.has_promises());
        Self {
            survey,
            members: placement_state.members.clone(),
            reservations,
            moves: Vec::new(),
            unsettled,
            is_restoring,
        }
    }

    fn plan(
        mut self,
        assignments: impl Iterator<Item = Assignment>,
        tend: impl Fn(&mut Self, Assignment),
    ) -> Vec<Move> {
        for assignment in assignments {
            if self.moves.len() >= MOVES_MAX {
                break;
            }
            tend(&mut self, assignment);
        }
        self.moves
    }

    /// Clears a node of spare copies if that makes room for the stopped `assignment`, and keeps this plan out of that room.
    ///
    /// A spare copy is there to take over from another. It could hold the room for ever, as its replay needs the stopped one.
    /// So may the other's, and thus one of the two goes even if neither has caught up.
    fn make_way_for(&mut self, assignment: Assignment) -> bool {
        let survey = self.survey;
        let ways = self.hosts_for(assignment).filter_map(|(node, member)| {
            let spares = Vec::from_iter(member.assignments.iter().copied().filter(|&held| self.is_spare(node, held)));
            self.has_room_without(member, &spares, assignment).then_some((spares, node))
        });
        let cost = |(spares, node): &(Vec<Assignment>, NodeId)| {
            let is_missed = |&&spare: &&Assignment| survey.muster(spare).0 == [*node];
            (spares.iter().filter(is_missed).count(), spares.len())
        };
        let Some((spares, node)) = ways.min_by_key(cost) else { return false };
        spares.into_iter().for_each(|spare| self.take(node, spare));
        self.members.entry(node).and_modify(|member| member.give(assignment));
        true
    }

    /// Gives cells that are in the way of the stopped `assignment` a copy elsewhere, which makes them spare.
    ///
    /// The free room may lie in pieces that are too small for it, and large enough for other graphs' cells.
    fn shift_for(&mut self, assignment: Assignment) {
        let survey = self.survey;
        let free_bytes = |member: &Member| member.quota_bytes().saturating_sub(self.reservations.on(member));
        let mut hosts = Vec::from_iter(self.hosts_for(assignment).map(|(node, member)| (free_bytes(member), node)));
        hosts.sort_unstable();
        for (_, node) in hosts.into_iter().rev().take(SHIFT_TRIES_MAX) {
            let member = self.members[&node].clone();
            let (mut leaving, staying): (Vec<Assignment>, Vec<Assignment>) =
                member.assignments.iter().partition(|&&held| self.is_spare(node, held));
            let (mut shifts, mut before) = (Vec::new(), Vec::new());
            let is_smaller =
                |held: &Assignment| self.reservations.of(held.measure) < self.reservations.of(assignment.measure);
            for held in Vec::from_iter(staying.into_iter().filter(|it| it.task == Task::Run && is_smaller(it))) {
                let others = without(survey.cluster_state.placement_state.holders(held), node);
                let Some(other) = self.best(held, &others, Need::Pressing) else { continue };
                before.push((other, self.members[&other].clone()));
                self.members.entry(other).and_modify(|member| member.give(held));
                shifts.push((other, held));
                leaving.push(held);
                if self.has_room_without(&member, &leaving, assignment) {
                    return shifts.into_iter().for_each(|(other, held)| self.give(other, held));
                }
            }
            self.members.extend(before.into_iter().rev());
        }
    }

    /// The nodes that could take up `assignment` now, if they had the room.
    fn hosts_for(&self, assignment: Assignment) -> impl Iterator<Item = (NodeId, &Member)> {
        let members = self.members.iter().map(|(&node, member)| (node, member));
        members.filter(move |(node, member)| self.survey.is_at_hand(*node) && !member.assignments.contains(&assignment))
    }

    /// Whether `held` would have all its copies on nodes that are up, without the one on `node`.
    fn is_spare(&self, node: NodeId, held: Assignment) -> bool {
        let survey = self.survey;
        let stays = |other| survey.is_live(other) && self.members[&other].assignments.contains(&held);
        let others = survey.holders_where(held, |other| other != node && stays(other));
        held.task != Task::Keep && others.len() >= survey.cluster_state.layout_state(held.measure).policy.copies
    }

    /// Whether `member` will have room for `assignment` once it has let go of `leaving`, and of what was taken from it before.
    fn has_room_without(&self, member: &Member, leaving: &[Assignment], assignment: Assignment) -> bool {
        let mut cleared = member.clone();
        cleared.assignments.retain(|held| !leaving.contains(held));
        cleared.vacated.clear();
        self.has_room(&cleared, assignment, Need::Rescue)
    }

    fn tend_copies(&mut self, assignment: Assignment) {
        let survey = self.survey;
        let holders = survey.cluster_state.placement_state.holders(assignment);
        let copies = survey.cluster_state.layout_state(assignment.measure).policy.copies;
        let doing = survey.dependable(assignment);
        // A cell of an adopted checkpoint may have no node. That is left to the rescues.
        let Some(worst) = self.worst(assignment, holders) else { return };
        let is_trusted = |node| survey.is_trusted(node, assignment.task) && !survey.keeps_restarting(node, assignment);
        if survey.needs_successor(assignment) {
            self.add_copy(assignment, Need::Pressing);
        } else if survey.holders_where(assignment, is_trusted).len() < copies {
            let is_pressing = holders
                .iter()
                .any(|&node| self.members[&node].is_draining || survey.keeps_restarting(node, assignment));
            self.add_copy(assignment, if is_pressing { Need::Pressing } else { Need::PeerReplica });
        } else if without(&doing, worst).len() >= copies {
            self.take(worst, assignment);
        } else if holders.len() == copies
            && doing.len() == copies
            && !self.is_restoring
            && let Some(node) = holders.iter().find_map(|&holder| self.better_place(holder, assignment))
        {
            self.give(node, assignment);
            let mut workers =
                self.members.keys().filter(|&&worker| survey.cluster_state.placement_state.is_worker(worker));
            if assignment.task == Task::Run && workers.all(|&worker| survey.is_reliable(worker, Task::Run)) {
                self.moves.push(Move::NoteBalance(node));
            }
        }
    }

    /// A node that suits the copy on `holder` better.
    fn better_place(&self, holder: NodeId, assignment: Assignment) -> Option<NodeId> {
        let member = &self.members[&holder];
        let is_guest = |&held: &Assignment| {
            (held.measure, held.task) == (assignment.measure, Task::Run) && member.is_home_of_another(held)
        };
        // On a crowded node it is the guest that should leave, or both would have to move in the end.
        if assignment.task == Task::Run && !is_guest(&assignment) && member.assignments.iter().any(is_guest) {
            return None;
        }
        let others = without(self.survey.cluster_state.placement_state.holders(assignment), holder);
        let rank = Some(self.rank(holder, assignment, &others))
            .filter(|&rank| rank > BEST_RANK && !self.unsettled.contains(&holder))?;
        self.best(assignment, &others, Need::Balance)
            .filter(|&node| self.rank(node, assignment, &others) < rank && !self.is_tighter(node, holder, assignment))
    }

    /// Whether `node` has less memory than `holder`, and would leave the cell of `assignment` less room to grow.
    fn is_tighter(&self, node: NodeId, holder: NodeId, assignment: Assignment) -> bool {
        let memory_bytes = |node| self.survey.cluster_state.placement_state.entry(node).map(|entry| entry.memory_bytes);
        let free_bytes = |node| {
            let mut member = self.members[&node].clone();
            member.give(assignment);
            member.quota_bytes().saturating_sub(self.reservations.on(&member))
        };
        assignment.task == Task::Run
            && memory_bytes(node) < memory_bytes(holder)
            && free_bytes(node) < free_bytes(holder)
    }

    fn add_copy(&mut self, assignment: Assignment, need: Need) {
        let survey = self.survey;
        let holders = survey.cluster_state.placement_state.holders(assignment);
        let staying = survey.holders_where(assignment, |node| survey.is_reliable(node, assignment.task));
        let Some(node) = self.best(assignment, &staying, need) else { return };
        self.give(node, assignment);
        if holders.len() >= survey.cluster_state.layout_state(assignment.measure).policy.copies + SPARE_COPIES_MAX {
            self.take(self.worst(assignment, holders).expect("there are spare copies"), assignment);
        }
    }

    fn tend_checkpoint_replicas(&mut self, assignment: Assignment) {
        let survey = self.survey;
        // A node to which this plan gives a cell holds its checkpoints too, and the placement does not show it yet.
        if self.moves.iter().any(|step| matches!(step, Move::Give(_, given) if given.with(Task::Keep) == assignment)) {
            return;
        }
        let trusted = survey.holders_where(assignment, |node| survey.is_trusted(node, Task::Keep));
        if !survey.is_enough(&trusted) {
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
        let doing = survey.dependable(assignment);
        let pending = survey.cluster_state.pending(assignment.measure);
        let has_pending =
            survey.holders_where(assignment, |node| pending.is_some_and(|batch| survey.keeps(node, assignment, batch)));
        let spare = survey.holders_where(assignment, |node| {
            !self.members[&node].assignments.contains(&assignment.with(Task::Run))
                && survey.is_enough(&without(&doing, node))
                && (!has_pending.contains(&node) || survey.is_enough(&without(&has_pending, node)))
        });
        if let Some(node) = self.worst(assignment, &spare) {
            self.take(node, assignment);
        }
    }

    /// The one of `nodes` that would be missed least.
    fn worst(&self, assignment: Assignment, nodes: &[NodeId]) -> Option<NodeId> {
        let survey = self.survey;
        let holders = survey.cluster_state.placement_state.holders(assignment);
        nodes.iter().copied().max_by_key(|&node| {
            let rank = self.rank(node, assignment, &without(holders, node));
            let is_doubtful = !survey.is_reliable(node, assignment.task) || survey.keeps_restarting(node, assignment);
            (!survey.is_live(node), is_doubtful, rank, !survey.is_doing(node, assignment))
        })
    }

    /// The best node for a new copy beside those on `others`.
    fn best(&self, assignment: Assignment, others: &[NodeId], need: Need) -> Option<NodeId> {
        let survey = self.survey;
        let is_steady =
            |node| survey.roll.heard(node).is_some_and(|heard| heard.steady_since_ms + STEADY_MS <= survey.now_ms);
        let candidates = self.members.iter().filter(|&(&node, member)| {
            let is_suited = match need {
                Need::Reserve => survey.cluster_state.placement_state.is_worker(node),
                Need::Rescue => survey.is_at_hand(node),
                Need::Pressing | Need::PeerReplica => survey.is_reliable(node, assignment.task),
                Need::Balance => {
                    survey.is_reliable(node, assignment.task) && is_steady(node) && !self.unsettled.contains(&node)
                }
            };
            is_suited
                && (need == Need::Rescue || !survey.keeps_restarting(node, assignment))
                && !member.assignments.contains(&assignment)
        });
        // Among equals, a node that has the checkpoint starts sooner.
        let mut ranked: Vec<_> = candidates
            .map(|(&node, member)| {
                let lacks_checkpoint = !member.assignments.contains(&assignment.with(Task::Keep));
                let is_doubtful =
                    !survey.is_reliable(node, assignment.task) || survey.keeps_restarting(node, assignment);
                let rank = self.rank(node, assignment, others);
                (is_doubtful, rank, assignment.task == Task::Run && lacks_checkpoint, member.assignments.len(), node)
            })
            .collect();
        ranked.sort_unstable();
        ranked.into_iter().map(|(.., node)| node).find(|node| self.has_room(&self.members[node], assignment, need))
    }

    fn has_room(&self, member: &Member, assignment: Assignment, need: Need) -> bool {
        let mut after = member.clone();
        after.give(assignment);
        let is_doubling =
            need == Need::PeerReplica && assignment.task == Task::Run && after.tenants(Task::Run).count() > 1;
        let quota_bytes = if is_doubling { after.quota_bytes() / 4 * 3 } else { after.quota_bytes() };
        assignment.task == Task::Keep || self.reservations.on(&after) <= quota_bytes
    }

    fn rank(&self, node: NodeId, assignment: Assignment, others: &[NodeId]) -> Rank {
        let survey = self.survey;
        let beside = || {
            self.members[&node].assignments.iter().filter(|&&held| held != assignment && held.task == assignment.task)
        };
        let is_cell = assignment.task == Task::Run;
        let entry = |node| survey.cluster_state.placement_state.entry(node).expect("only members are ranked");
        let NodeEntry { machine, zone, roles, .. } = entry(node);
        Rank {
            shares_zone: zone.is_some() && others.iter().any(|&other| entry(other).zone == *zone),
            shares_machine: others.iter().any(|&other| entry(other).machine == *machine),
            siblings: 1 + beside().filter(|held| held.measure == assignment.measure).count(),
            squats: is_cell && self.members[&node].is_home_of_another(assignment),
            cells: 1 + if is_cell { beside().count() } else { 0 },
            shares_node: is_cell && (roles.log || roles.gateway),
        }
    }

    fn give(&mut self, node: NodeId, assignment: Assignment) {
        self.members.entry(node).and_modify(|member| member.give(assignment));
        self.moves.push(Move::Give(node, assignment));
        if assignment.task != Task::Keep {
            self.unsettled.extend(self.survey.cluster_state.placement_state.holders(assignment).iter().chain([&node]));
        }
    }

    fn take(&mut self, node: NodeId, assignment: Assignment) {
        self.members.entry(node).and_modify(|member| member.take(assignment));
        self.moves.push(Move::Take(node, assignment));
    }
}

fn without(nodes: &[NodeId], node: NodeId) -> Vec<NodeId> {
    nodes.iter().copied().filter(|&other| other != node).collect()
}
