//! Moving work between nodes.
//!
//! Every change is two steps: a copy is *added* where a duty is short of copies or badly placed, and the worst copy is
//! *dropped* once the others are doing the duty in full. Silence alone never removes anything. So a wrong guess about a
//! slow node costs a needless copy for a while, and never the last copy of anything.
//!
//! A copy is moved only to a place of strictly better [`Rank`], so a cluster at rest stops moving.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::{MeasureId, NodeId};
use roundhouse_plan::Policy;
use roundhouse_protocol::{Handover, NodeEntry, Placing};

use super::Survey;
use crate::room::Claims;
use crate::seats::Member;
use crate::{Command, Duty, FirstPlacement, Move, NewGraph, Task};

/// The most moves in one entry, which also bounds how many rebuilds start at once.
const MOVES_MAX: usize = 64;
/// How many copies beyond its number a cell or a relay may have before silent ones are dropped unreplaced.
const SPARE_COPIES_MAX: usize = 2;
/// How many nodes, from the emptiest, are tried for whether their cells could make way. Each try ranks all nodes.
const SHIFT_TRIES_MAX: usize = 16;
/// Work is moved for the sake of balance only to a node that has been up for this long.
const STEADY_MS: u64 = 3_000;

/// How bad a place for a duty is, counting the duty itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// Another copy is in the same zone.
    shares_zone: bool,
    /// Another copy is on the same machine.
    shares_machine: bool,
    /// Duties of this task and measure. A measure's cells are all of one size, so two on a node halve its capacity.
    siblings: usize,
    /// For a cell: it is in another's first place. Without this pull back to the first board, the only free node can be
    /// left on the same machine as the twins of a crowded node's cells, and then no single move helps.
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
    /// Work has stopped, or has yet to begin. Any room will do, even on a node that is benched.
    Rescue,
    /// A checkpoint is short of copies, an operator wants a node back, or a job never gets to its end. Any room will do.
    Pressing,
    /// A twin is lost. Its successor must leave a quarter of the room for inserts, or it would fill the cluster.
    Twin,
    /// A layout is new, and this copy may be on a node that is down: three nodes have no other for a third checkpoint.
    Reserve,
    /// There may be a better place.
    Balance,
}

struct Planner<'a> {
    survey: &'a Survey<'a>,
    /// The members as they will be after `moves`.
    members: BTreeMap<NodeId, Member>,
    claims: Claims,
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
        let seats = &self.ledger.seats;
        let mut orphans = seats.duties().filter(|&duty| duty.task != Task::Keep && self.is_orphan(duty)).peekable();
        if orphans.peek().is_none() {
            return Vec::new();
        }
        Planner::new(self).plan(orphans, |planner, duty| planner.add_copy(duty, Need::Rescue))
    }

    /// The entry that restarts a handover's stopped work, if that has room only once the two layouts take turns.
    ///
    /// The old cells go when the new ones have a checkpoint, and those cannot make one while any of them has no node.
    pub(super) fn rescue_by_way_of_disks(&self) -> Option<Command> {
        let side_by_side = self.ledger.board().handovers.iter().filter(|it| it.saved_as.is_none());
        side_by_side.copied().find_map(|handover| self.rescue_in_turns(handover))
    }

    fn rescue_in_turns(&self, handover: Handover) -> Option<Command> {
        let is_stopped = |&duty: &Duty| {
            [handover.from, handover.to].contains(&duty.measure) && duty.task != Task::Keep && self.is_orphan(duty)
        };
        let orphans = Vec::from_iter(self.ledger.seats.duties().filter(is_stopped));
        let rescues = |claims| {
            let mut planner = Planner { claims, ..Planner::new(self) };
            orphans.iter().for_each(|&duty| planner.add_copy(duty, Need::Rescue));
            let count = planner.moves.iter().filter(|step| matches!(step, Move::Give(..))).count();
            (count == orphans.len()).then_some(planner.moves)
        };
        if orphans.is_empty() || rescues(self.ledger.claims()).is_some() {
            return None;
        }
        rescues(self.ledger.claims().in_turns(handover)).map(|moves| Command::SaveExport(handover.from, moves))
    }

    /// All other moves: those that restore copies, drop spare ones, even out the load and finish drains.
    pub fn upkeep(&self) -> Vec<Move> {
        let mut planner = Planner::new(self);
        for (&node, member) in &self.ledger.seats.members {
            let owed = member.owed_versions().min();
            match self.roll.heard(node).map(|heard| heard.pulse.board_version) {
                Some(version) if owed.is_some_and(|owed| owed <= version) => {
                    planner.moves.push(Move::Release(node, version));
                }
                _ if member.is_draining && member.duties.is_empty() => planner.moves.push(Move::Dismiss(node)),
                _ if owed.is_some() && self.is_out_of_touch(node) => planner.moves.push(Move::Reclaim(node)),
                _ => {}
            }
        }
        let stopped = self.ledger.seats.duties().filter(|&duty| duty.task != Task::Keep && self.is_orphan(duty));
        let mut homeless = Vec::from_iter(stopped.take(MOVES_MAX).filter(|&duty| !planner.make_way_for(duty)));
        homeless.dedup_by_key(|duty| duty.measure);
        homeless.into_iter().for_each(|duty| planner.shift_for(duty));
        // A node that has come back is offered to the cells that are away from home first, or any other might take it.
        let mut duties: Vec<Duty> = self.ledger.seats.duties().collect();
        duties.sort_by_cached_key(|&duty| !self.ledger.seats.is_away_from_home(duty));
        planner.plan(duties.into_iter(), |planner, duty| match duty.task {
            // An old layout has no further job to run, and is about to go, unless its move keeps failing.
            Task::Run | Task::Relay if !self.ledger.is_graph(duty.measure) && !self.holds_up_a_drain(duty) => {}
            Task::Run | Task::Relay => planner.tend_copies(duty),
            Task::Keep => planner.tend_keepers(duty),
        })
    }

    /// Where the work of `new` should go, if there is room for it.
    pub fn place(&self, new: &NewGraph) -> Option<FirstPlacement> {
        let claims = self.ledger.claims_with(new);
        self.place_among(self.ledger.seats.members.clone(), claims, new.policy, new.placing.as_ref())
    }

    /// The same for a dropped graph that is to come back. It needs no nodes if its cells still run.
    pub fn place_dropped(&self, measure: MeasureId) -> Option<FirstPlacement> {
        let (ledger, claims) = (self.ledger, self.ledger.claims());
        if ledger.runs(measure) {
            return Some(FirstPlacement::new());
        }
        let cell_bytes = claims.of(measure);
        let claims = claims.with(ledger.board().next_measure, cell_bytes);
        self.place_among(ledger.seats.members.clone(), claims, ledger.track(measure).policy, None)
    }

    /// Whether workers are away that are still expected back, or all are. Finding no room then proves nothing.
    pub fn is_awaiting_workers(&self) -> bool {
        let mut nodes = self.ledger.seats.members.keys().copied();
        nodes.clone().any(|node| !self.is_at_hand(node) && self.is_trusted(node, Task::Run))
            || !nodes.any(|node| self.is_at_hand(node))
    }

    /// Where the work of the next measure should go, if `members` have room for it by `claims`.
    ///
    /// With a `placing`, only its nodes will do, unless they are down.
    pub(super) fn place_among(
        &self,
        members: BTreeMap<NodeId, Member>,
        claims: Claims,
        policy: Policy,
        placing: Option<&Placing>,
    ) -> Option<FirstPlacement> {
        let (measure, grid) = (self.ledger.board().next_measure, policy.grid);
        let mut planner = Planner { members, claims, ..Planner::new(self) };
        let mut placement = FirstPlacement::new();
        let up_count = planner.members.keys().filter(|&&node| self.is_at_hand(node)).count();
        let mut fill = |task, number, holders: &mut Vec<NodeId>, count: usize, preferred: &[NodeId]| {
            let duty = Duty { measure, task, number };
            while holders.len() < count {
                // A node that is down has the most room, and a cell that it was given might never find another place.
                let must_run = task != Task::Keep && holders.len() < up_count.max(1);
                let need = if must_run { Need::Rescue } else { Need::Reserve };
                let fits = |&node: &NodeId| {
                    !holders.contains(&node)
                        && self.is_at_hand(node)
                        && planner.has_room(&planner.members[&node], duty, need)
                };
                // Any other node would be taken from a later graph. The room may be that of a graph that was just dropped.
                let is_due = |&node: &NodeId| placing.is_some() && !holders.contains(&node) && self.is_at_hand(node);
                let other = || planner.best(duty, holders, need).filter(|_| !preferred.iter().any(is_due));
                let node = preferred.iter().copied().find(fits).or_else(other)?;
                planner.members.entry(node).and_modify(|member| member.give(duty));
                placement.push((node, task, number));
                holders.push(node);
            }
            Some(())
        };
        let mut holders = vec![Vec::new(); grid.cell_count()];
        for (number, runners) in (0..).zip(&mut holders) {
            let wished = placing.and_then(|placing| placing.runners.get(usize::from(number)));
            fill(Task::Run, number, runners, policy.copies, wished.map_or(&[], Vec::as_slice))?;
        }
        for diagonal in 0..grid.diagonal_count() {
            // Beside one of its cells, so that the pages of a graph of one cell cross no network.
            let cells = Vec::from_iter(grid.cells_on(diagonal));
            let beside = &holders[cells[usize::from(diagonal) % cells.len()].index()];
            let wished = placing.and_then(|placing| placing.relays.get(usize::from(diagonal)));
            fill(Task::Relay, diagonal, &mut Vec::new(), policy.copies, wished.unwrap_or(beside))?;
        }
        for (number, keepers) in (0..).zip(&mut holders) {
            fill(Task::Keep, number, keepers, self.ledger.seats.replicas, &[])?;
        }
        Some(placement)
    }

    /// Whether a drain has come to a stop: nothing is on the move, and no worker has room for what is left on `node`.
    pub fn is_drain_stuck(&self, node: NodeId) -> bool {
        let mut planner = Planner::new(self);
        // That room is about to be released.
        planner.members.values_mut().for_each(|member| member.vacated.clear());
        let Some(drained) = planner.members.get(&node).filter(|member| member.is_draining) else { return false };
        let has_place = |duty: Duty| {
            let mut others = planner.members.iter().filter(|&(&other, _)| self.is_trusted(other, duty.task));
            others.any(|(_, other)| !other.duties.contains(&duty) && planner.has_room(other, duty, Need::Pressing))
        };
        let mut left = drained.duties.iter().copied().filter(|duty| duty.task != Task::Keep).peekable();
        planner.unsettled.is_empty() && left.peek().is_some() && !left.any(has_place)
    }

    /// Whether `node`, which is stopping, has no more work that results would wait for and that another could take over.
    pub fn may_stop(&self, node: NodeId) -> bool {
        let Some(member) = self.ledger.seats.members.get(&node) else { return true };
        let planner = LazyCell::new(|| Planner::new(self));
        let is_stuck = |duty| {
            self.needs_successor(duty)
                && self.roll.is_complete(self.now_ms)
                && planner.best(duty, &[], Need::Pressing).is_none()
        };
        let mut urgent = member.duties.iter().copied().filter(|&duty| self.is_urgent(duty));
        urgent.all(|duty| !self.dependable(duty).is_empty() || is_stuck(duty))
    }

    /// Whether a short pause in `duty` delays results. A measure that skips batches has the time to start again.
    fn is_urgent(&self, duty: Duty) -> bool {
        let track = self.ledger.track(duty.measure);
        duty.task != Task::Keep && track.policy.every_batch && !track.is_halted && self.ledger.is_graph(duty.measure)
    }

    /// Whether results will wait for `duty` once the nodes that are stopping have gone.
    fn needs_successor(&self, duty: Duty) -> bool {
        let holders = self.ledger.seats.holders(duty);
        holders.iter().any(|&node| self.roll.is_stopping(node))
            && !holders.iter().any(|&node| self.is_reliable(node, duty.task))
            && self.is_urgent(duty)
    }

    /// The holders of `duty` on whose strength another may be dropped.
    fn dependable(&self, duty: Duty) -> Vec<NodeId> {
        self.holders_where(duty, |node| {
            let is_doing = self.is_doing(node, duty) || self.has_come_as_far_as_any(node, duty);
            self.is_reliable(node, duty.task) && is_doing && !self.keeps_restarting(node, duty)
        })
    }

    /// Whether `duty` belongs to a graph that has halted, while some node is being drained.
    pub(super) fn is_halted_beside_a_drain(&self, duty: Duty) -> bool {
        let ledger = self.ledger;
        let newest = ledger.board().handover_from(duty.measure).map_or(duty.measure, |handover| handover.to);
        ledger.track(newest).is_halted && ledger.seats.members.values().any(|member| member.is_draining)
    }

    /// Whether such a `duty` is on a node that is being drained, or has a spare copy in room that the drain may need.
    /// That would stay for ever, as neither copy catches up.
    fn holds_up_a_drain(&self, duty: Duty) -> bool {
        let (seats, copies) = (&self.ledger.seats, self.ledger.track(duty.measure).policy.copies);
        let holders = seats.holders(duty);
        self.is_halted_beside_a_drain(duty)
            && (holders.len() > copies || holders.iter().any(|node| seats.members[node].is_draining))
    }

    /// Whether `node` has all that a drained copy of a cell has, in a graph whose cells may never catch up.
    ///
    /// Nothing can be lost by that: a copy is made again from the checkpoints and the log, which have keepers of their own.
    fn has_come_as_far_as_any(&self, node: NodeId, duty: Duty) -> bool {
        let is_ahead = |&other: &NodeId| self.is_live(other) && self.reached(other, duty) > self.reached(node, duty);
        duty.task == Task::Run && self.holds_up_a_drain(duty) && !self.ledger.seats.holders(duty).iter().any(is_ahead)
    }
}

impl<'a> Planner<'a> {
    fn new(survey: &'a Survey<'a>) -> Self {
        let (ledger, seats) = (survey.ledger, &survey.ledger.seats);
        let is_moving = |&duty: &Duty| {
            duty.task != Task::Keep && seats.holders(duty).len() > ledger.track(duty.measure).policy.copies
        };
        let unsettled = seats.duties().filter(is_moving).flat_map(|duty| seats.holders(duty)).copied().collect();
        let (claims, is_restoring) = (ledger.claims(), ledger.has_promises());
        Self { survey, members: seats.members.clone(), claims, moves: Vec::new(), unsettled, is_restoring }
    }

    fn plan(mut self, duties: impl Iterator<Item = Duty>, tend: impl Fn(&mut Self, Duty)) -> Vec<Move> {
        for duty in duties {
            if self.moves.len() >= MOVES_MAX {
                break;
            }
            tend(&mut self, duty);
        }
        self.moves
    }

    /// Clears a node of spare copies if that makes room for the stopped `duty`, and keeps this plan out of that room.
    ///
    /// A spare copy is there to take over from another. It could hold the room for ever, as its replay needs the stopped one.
    /// So may the other's, and thus one of the two goes even if neither has caught up.
    fn make_way_for(&mut self, duty: Duty) -> bool {
        let survey = self.survey;
        let ways = self.hosts_for(duty).filter_map(|(node, member)| {
            let spares = Vec::from_iter(member.duties.iter().copied().filter(|&held| self.is_spare(node, held)));
            self.has_room_without(member, &spares, duty).then_some((spares, node))
        });
        let cost = |(spares, node): &(Vec<Duty>, NodeId)| {
            let is_missed = |&&spare: &&Duty| survey.muster(spare).0 == [*node];
            (spares.iter().filter(is_missed).count(), spares.len())
        };
        let Some((spares, node)) = ways.min_by_key(cost) else { return false };
        spares.into_iter().for_each(|spare| self.take(node, spare));
        self.members.entry(node).and_modify(|member| member.give(duty));
        true
    }

    /// Gives cells that are in the way of the stopped `duty` a copy elsewhere, which makes them spare.
    ///
    /// The free room may lie in pieces that are too small for it, and large enough for other graphs' cells.
    fn shift_for(&mut self, duty: Duty) {
        let survey = self.survey;
        let free_bytes = |member: &Member| member.room_bytes().saturating_sub(self.claims.on(member));
        let mut hosts = Vec::from_iter(self.hosts_for(duty).map(|(node, member)| (free_bytes(member), node)));
        hosts.sort_unstable();
        for (_, node) in hosts.into_iter().rev().take(SHIFT_TRIES_MAX) {
            let member = self.members[&node].clone();
            let (mut leaving, staying): (Vec<Duty>, Vec<Duty>) =
                member.duties.iter().partition(|&&held| self.is_spare(node, held));
            let (mut shifts, mut before) = (Vec::new(), Vec::new());
            let is_smaller = |held: &Duty| self.claims.of(held.measure) < self.claims.of(duty.measure);
            for held in Vec::from_iter(staying.into_iter().filter(|it| it.task == Task::Run && is_smaller(it))) {
                let others = without(survey.ledger.seats.holders(held), node);
                let Some(other) = self.best(held, &others, Need::Pressing) else { continue };
                before.push((other, self.members[&other].clone()));
                self.members.entry(other).and_modify(|member| member.give(held));
                shifts.push((other, held));
                leaving.push(held);
                if self.has_room_without(&member, &leaving, duty) {
                    return shifts.into_iter().for_each(|(other, held)| self.give(other, held));
                }
            }
            self.members.extend(before.into_iter().rev());
        }
    }

    /// The nodes that could take up `duty` now, if they had the room.
    fn hosts_for(&self, duty: Duty) -> impl Iterator<Item = (NodeId, &Member)> {
        let members = self.members.iter().map(|(&node, member)| (node, member));
        members.filter(move |(node, member)| self.survey.is_at_hand(*node) && !member.duties.contains(&duty))
    }

    /// Whether `held` would have all its copies on nodes that are up, without the one on `node`.
    fn is_spare(&self, node: NodeId, held: Duty) -> bool {
        let survey = self.survey;
        let stays = |other| survey.is_live(other) && self.members[&other].duties.contains(&held);
        let others = survey.holders_where(held, |other| other != node && stays(other));
        held.task != Task::Keep && others.len() >= survey.ledger.track(held.measure).policy.copies
    }

    /// Whether `member` will have room for `duty` once it has let go of `leaving`, and of what was taken from it before.
    fn has_room_without(&self, member: &Member, leaving: &[Duty], duty: Duty) -> bool {
        let mut cleared = member.clone();
        cleared.duties.retain(|held| !leaving.contains(held));
        cleared.vacated.clear();
        self.has_room(&cleared, duty, Need::Rescue)
    }

    fn tend_copies(&mut self, duty: Duty) {
        let survey = self.survey;
        let holders = survey.ledger.seats.holders(duty);
        let copies = survey.ledger.track(duty.measure).policy.copies;
        let doing = survey.dependable(duty);
        // A cell of an adopted checkpoint may have no node. That is left to the rescues.
        let Some(worst) = self.worst(duty, holders) else { return };
        let is_trusted = |node| survey.is_trusted(node, duty.task) && !survey.keeps_restarting(node, duty);
        if survey.needs_successor(duty) {
            self.add_copy(duty, Need::Pressing);
        } else if survey.holders_where(duty, is_trusted).len() < copies {
            let is_pressing =
                holders.iter().any(|&node| self.members[&node].is_draining || survey.keeps_restarting(node, duty));
            self.add_copy(duty, if is_pressing { Need::Pressing } else { Need::Twin });
        } else if without(&doing, worst).len() >= copies {
            self.take(worst, duty);
        } else if holders.len() == copies
            && doing.len() == copies
            && !self.is_restoring
            && let Some(node) = holders.iter().find_map(|&holder| self.better_place(holder, duty))
        {
            self.give(node, duty);
            let mut workers = self.members.keys().filter(|&&worker| survey.ledger.seats.is_worker(worker));
            if duty.task == Task::Run && workers.all(|&worker| survey.is_reliable(worker, Task::Run)) {
                self.moves.push(Move::NoteBalance(node));
            }
        }
    }

    /// A node that suits the copy on `holder` better.
    fn better_place(&self, holder: NodeId, duty: Duty) -> Option<NodeId> {
        let member = &self.members[&holder];
        let is_guest =
            |&held: &Duty| (held.measure, held.task) == (duty.measure, Task::Run) && member.is_home_of_another(held);
        // On a crowded node it is the guest that should leave, or both would have to move in the end.
        if duty.task == Task::Run && !is_guest(&duty) && member.duties.iter().any(is_guest) {
            return None;
        }
        let others = without(self.survey.ledger.seats.holders(duty), holder);
        let rank = Some(self.rank(holder, duty, &others))
            .filter(|&rank| rank > BEST_RANK && !self.unsettled.contains(&holder))?;
        self.best(duty, &others, Need::Balance)
            .filter(|&node| self.rank(node, duty, &others) < rank && !self.is_tighter(node, holder, duty))
    }

    /// Whether `node` has less memory than `holder`, and would leave the cell of `duty` less room to grow.
    fn is_tighter(&self, node: NodeId, holder: NodeId, duty: Duty) -> bool {
        let memory_bytes = |node| self.survey.ledger.seats.entry(node).map(|entry| entry.memory_bytes);
        let free_bytes = |node| {
            let mut member = self.members[&node].clone();
            member.give(duty);
            member.room_bytes().saturating_sub(self.claims.on(&member))
        };
        duty.task == Task::Run && memory_bytes(node) < memory_bytes(holder) && free_bytes(node) < free_bytes(holder)
    }

    fn add_copy(&mut self, duty: Duty, need: Need) {
        let survey = self.survey;
        let holders = survey.ledger.seats.holders(duty);
        let staying = survey.holders_where(duty, |node| survey.is_reliable(node, duty.task));
        let Some(node) = self.best(duty, &staying, need) else { return };
        self.give(node, duty);
        if holders.len() >= survey.ledger.track(duty.measure).policy.copies + SPARE_COPIES_MAX {
            self.take(self.worst(duty, holders).expect("there are spare copies"), duty);
        }
    }

    fn tend_keepers(&mut self, duty: Duty) {
        let survey = self.survey;
        // A runner that this plan adds is a keeper already, and the board does not show it yet.
        if self.moves.iter().any(|step| matches!(step, Move::Give(_, given) if given.with(Task::Keep) == duty)) {
            return;
        }
        let trusted = survey.holders_where(duty, |node| survey.is_trusted(node, Task::Keep));
        if !survey.is_enough(&trusted) {
            let (now, least) = (survey.spread(&trusted), survey.least);
            let helps = |&node: &NodeId| {
                let then = survey.spread(&[&trusted[..], &[node]].concat());
                now.nodes < survey.ledger.seats.replicas
                    || now.machines < then.machines.min(least.machines)
                    || now.zones < then.zones.min(least.zones)
            };
            if let Some(node) = self.best(duty, &trusted, Need::Pressing).filter(helps) {
                self.give(node, duty);
            }
            return;
        }
        let doing = survey.dependable(duty);
        let pending = survey.ledger.pending(duty.measure);
        let has_pending =
            survey.holders_where(duty, |node| pending.is_some_and(|batch| survey.keeps(node, duty, batch)));
        let spare = survey.holders_where(duty, |node| {
            !self.members[&node].duties.contains(&duty.with(Task::Run))
                && survey.is_enough(&without(&doing, node))
                && (!has_pending.contains(&node) || survey.is_enough(&without(&has_pending, node)))
        });
        if let Some(node) = self.worst(duty, &spare) {
            self.take(node, duty);
        }
    }

    /// The one of `nodes` that would be missed least.
    fn worst(&self, duty: Duty, nodes: &[NodeId]) -> Option<NodeId> {
        let survey = self.survey;
        let holders = survey.ledger.seats.holders(duty);
        nodes.iter().copied().max_by_key(|&node| {
            let rank = self.rank(node, duty, &without(holders, node));
            let is_doubtful = !survey.is_reliable(node, duty.task) || survey.keeps_restarting(node, duty);
            (!survey.is_live(node), is_doubtful, rank, !survey.is_doing(node, duty))
        })
    }

    /// The best node for a new copy beside those on `others`.
    fn best(&self, duty: Duty, others: &[NodeId], need: Need) -> Option<NodeId> {
        let survey = self.survey;
        let is_steady =
            |node| survey.roll.heard(node).is_some_and(|heard| heard.steady_since_ms + STEADY_MS <= survey.now_ms);
        let candidates = self.members.iter().filter(|&(&node, member)| {
            let is_suited = match need {
                Need::Reserve => survey.ledger.seats.is_worker(node),
                Need::Rescue => survey.is_at_hand(node),
                Need::Pressing | Need::Twin => survey.is_reliable(node, duty.task),
                Need::Balance => {
                    survey.is_reliable(node, duty.task) && is_steady(node) && !self.unsettled.contains(&node)
                }
            };
            is_suited
                && (need == Need::Rescue || !survey.keeps_restarting(node, duty))
                && !member.duties.contains(&duty)
        });
        // Among equals, a node that has the checkpoint starts sooner.
        let mut ranked: Vec<_> = candidates
            .map(|(&node, member)| {
                let lacks_checkpoint = !member.duties.contains(&duty.with(Task::Keep));
                let is_doubtful = !survey.is_reliable(node, duty.task) || survey.keeps_restarting(node, duty);
                let rank = self.rank(node, duty, others);
                (is_doubtful, rank, duty.task == Task::Run && lacks_checkpoint, member.duties.len(), node)
            })
            .collect();
        ranked.sort_unstable();
        ranked.into_iter().map(|(.., node)| node).find(|node| self.has_room(&self.members[node], duty, need))
    }

    fn has_room(&self, member: &Member, duty: Duty, need: Need) -> bool {
        let mut after = member.clone();
        after.give(duty);
        let is_doubling = need == Need::Twin && duty.task == Task::Run && after.tenants(Task::Run).count() > 1;
        let room_bytes = if is_doubling { after.room_bytes() / 4 * 3 } else { after.room_bytes() };
        duty.task == Task::Keep || self.claims.on(&after) <= room_bytes
    }

    fn rank(&self, node: NodeId, duty: Duty, others: &[NodeId]) -> Rank {
        let survey = self.survey;
        let beside = || self.members[&node].duties.iter().filter(|&&held| held != duty && held.task == duty.task);
        let is_cell = duty.task == Task::Run;
        let entry = |node| survey.ledger.seats.entry(node).expect("only members are ranked");
        let NodeEntry { machine, zone, roles, .. } = entry(node);
        Rank {
            shares_zone: zone.is_some() && others.iter().any(|&other| entry(other).zone == *zone),
            shares_machine: others.iter().any(|&other| entry(other).machine == *machine),
            siblings: 1 + beside().filter(|held| held.measure == duty.measure).count(),
            squats: is_cell && self.members[&node].is_home_of_another(duty),
            cells: 1 + if is_cell { beside().count() } else { 0 },
            shares_node: is_cell && (roles.log || roles.gateway),
        }
    }

    fn give(&mut self, node: NodeId, duty: Duty) {
        self.members.entry(node).and_modify(|member| member.give(duty));
        self.moves.push(Move::Give(node, duty));
        if duty.task != Task::Keep {
            self.unsettled.extend(self.survey.ledger.seats.holders(duty).iter().chain([&node]));
        }
    }

    fn take(&mut self, node: NodeId, duty: Duty) {
        self.members.entry(node).and_modify(|member| member.take(duty));
        self.moves.push(Move::Take(node, duty));
    }
}

fn without(nodes: &[NodeId], node: NodeId) -> Vec<NodeId> {
    nodes.iter().copied().filter(|&other| other != node).collect()
}
