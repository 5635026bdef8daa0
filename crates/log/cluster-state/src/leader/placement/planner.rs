//! Choosing the node that gains a copy, and the one that loses it.
//!
//! A copy is moved only to a place of strictly better [`Rank`], so a cluster at rest stops moving. Room comes before rank:
//! no such move adds to the [shortage](crate::memory::shortage) of a cluster that is nearly full.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::{LayoutId, NodeId};
use roundhouse_protocol::NodeEntry;

use super::MOVES_MAX;
use super::repacking::Shift;
use crate::leader::Survey;
use crate::leader::survey::WAITING_PATIENCE_MS;
use crate::memory::needs::Depth;
use crate::memory::reservations::Reservations;
use crate::placement::member::Member;
use crate::placement::resilience::Hosts;
use crate::{Assignment, Move, Task};

/// How many copies beyond its number a cell or a relay may have before silent ones are dropped unreplaced.
const SPARE_COPIES_MAX: usize = 2;
/// How many nodes, from the emptiest, are tried for whether their cells could make way. Each try ranks all nodes.
const SHIFT_TRIES_MAX: usize = 16;
/// So many moves for the sake of balance may be found to cost room in one plan. Each try weighs all nodes.
const COSTLY_TRIES_MAX: usize = 32;
/// Such a move must add to the shortage neither now, nor once all graphs have grown by so many sixty-fourths.
const GROWTHS: [u64; 3] = [0, 1, 8];
/// The checkpoint of a cell of this size takes a good part of a second to fetch.
const SLOW_FETCH_BYTES: u64 = 64 << 20;
/// Work is moved for the sake of balance only to a node that has been up for this long.
const STEADY_MS: u64 = 3_000;

/// How badly a node suits an assignment, counting the assignment itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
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

impl Rank {
    /// What another copy would fail together with.
    pub fn risks(self) -> (bool, bool) {
        (self.shares_zone, self.shares_machine)
    }
}

const BEST_RANK: Rank =
    Rank { shares_zone: false, shares_machine: false, siblings: 1, squats: false, cells: 1, shares_node: false };

/// Why a copy is added.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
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

/// The moves of one entry, as they are chosen one by one.
pub(super) struct Planner<'a> {
    pub survey: &'a Survey<'a>,
    /// The members as they will be after `moves`.
    pub members: BTreeMap<NodeId, Member>,
    pub reservations: Reservations,
    pub moves: Vec<Move>,
    /// The nodes of cells and relays that are on the move. Their ranks count copies that are about to go, so moves for
    /// the sake of balance leave them alone: two such moves could each undo the reason for the other, again and again.
    pub unsettled: BTreeSet<NodeId>,
    /// How many more moves for the sake of balance may be tried in vain. None may undo a restore's placings, or a repacking.
    balance_tries: usize,
}

impl<'a> Planner<'a> {
    pub fn new(survey: &'a Survey<'a>) -> Self {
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
        let is_packed = cluster_state.has_promises() || survey.roll.repacking.holds_up_balance(survey.now_ms);
        Self {
            survey,
            members: placement_state.members.clone(),
            reservations: cluster_state.reservations(),
            moves: Vec::new(),
            unsettled,
            balance_tries: if is_packed { 0 } else { COSTLY_TRIES_MAX },
        }
    }

    pub fn plan(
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
    pub fn make_way_for(&mut self, assignment: Assignment) -> bool {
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
    pub fn shift_for(&mut self, assignment: Assignment) {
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

    pub fn tend_copies(&mut self, assignment: Assignment) {
        let survey = self.survey;
        let holders = survey.cluster_state.placement_state.holders(assignment);
        let copies = survey.cluster_state.layout_state(assignment.measure).policy.copies;
        let doing = survey.dependable(assignment);
        // A cell of an adopted checkpoint may have no node. That is left to the rescues.
        if holders.is_empty() {
            return;
        }
        let is_trusted = |node| survey.is_trusted(node, assignment.task) && !survey.keeps_restarting(node, assignment);
        let is_due = |it: &Shift| it.assignment == assignment && (holders.len() == copies || holders.contains(&it.to));
        if let Some(node) = survey.overcrowded_holder(assignment, &self.members) {
            self.take(node, assignment);
        } else if survey.needs_successor(assignment) {
            self.add_copy(assignment, Need::Pressing);
        } else if survey.holders_where(assignment, is_trusted).len() < copies {
            let never_loads = |node| survey.is_live(node) && survey.reached(node, assignment).is_none();
            let is_pressing = holders.iter().any(|&node| {
                self.members[&node].is_draining
                    || survey.keeps_restarting(node, assignment)
                    || (assignment.task == Task::Run && doing.is_empty() && never_loads(node))
            });
            self.add_copy(assignment, if is_pressing { Need::Pressing } else { Need::PeerReplica });
        } else if let Some(Shift { from, to, .. }) = survey.roll.repacking.next().filter(is_due) {
            if !holders.contains(&to) && self.has_room(&self.members[&to], assignment, Need::Balance) {
                self.give_for_balance(to, assignment);
            } else if holders.contains(&from) && without(&doing, from).len() >= copies {
                self.take(from, assignment);
            }
        } else if holders.len() > copies
            && let Some(worst) = self.worst(assignment, holders)
            && without(&doing, worst).len() >= copies
            && !survey.is_needed_for_pace(worst, assignment)
        {
            self.take(worst, assignment);
        } else if holders.len() == copies
            && doing.len() == copies
            && self.balance_tries > 0
            && survey.is_turn_of(assignment.measure)
            && let Some(node) = holders.iter().find_map(|&holder| self.better_place(holder, assignment))
        {
            self.give_for_balance(node, assignment);
        }
    }

    fn give_for_balance(&mut self, node: NodeId, assignment: Assignment) {
        let survey = self.survey;
        self.give(node, assignment);
        let mut workers = self.members.keys().filter(|&&worker| survey.cluster_state.placement_state.is_worker(worker));
        if assignment.task == Task::Run && workers.all(|&worker| survey.is_reliable(worker, Task::Run)) {
            self.moves.push(Move::NoteBalance(node));
        }
    }

    /// A node that suits the copy on `holder` better.
    fn better_place(&mut self, holder: NodeId, assignment: Assignment) -> Option<NodeId> {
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
        let node = self.best(assignment, &others, Need::Balance)?;
        let new = Some(self.rank(node, assignment, &others))
            .filter(|&new| new < rank && !self.is_tighter(node, holder, assignment))?;
        let is_safer = new.risks() < rank.risks();
        if !is_safer && self.costs_room(Shift { assignment, from: holder, to: node }) {
            self.balance_tries = self.balance_tries.saturating_sub(1);
            return None;
        }
        Some(node)
    }

    /// Whether less would fit after `shift`: fewer inserts, or a dropped graph no more.
    fn costs_room(&self, shift: Shift) -> bool {
        let cluster_state = self.survey.cluster_state;
        let before = cluster_state.members_at_rest();
        let mut after = before.clone();
        shift.apply(&mut after);
        let settled = cluster_state.reservations_bytes(Depth::Settled, None, true);
        let mut sizes = GROWTHS.into_iter().map(|parts| settled.clone().grown_by(|_, bytes| bytes / 64 * parts));
        sizes.any(|it| cluster_state.shortage(&after, &it, |_| true) > cluster_state.shortage(&before, &it, |_| true))
            || !self.survey.spares_the_dropped([(&before, &self.reservations), (&after, &self.reservations)])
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

    /// Finds a node for the stopped `assignment`.
    ///
    /// Spare room is kept for one way of sharing a node's work out. If the best node would leave no room for the rest of
    /// that work, all of it is given out in that way.
    pub fn rescue(&mut self, assignment: Assignment) {
        let (survey, placement_state) = (self.survey, &self.survey.cluster_state.placement_state);
        let is_given = |held| self.moves.iter().any(|step| matches!(*step, Move::Give(_, given) if given == held));
        if is_given(assignment) {
            return;
        }
        if let &[lost] = placement_state.holders(assignment)
            && !survey.is_live_within(lost, WAITING_PATIENCE_MS)
            && let Some(best) = self.best(assignment, &[], Need::Rescue)
        {
            let homes = |members: &BTreeMap<NodeId, Member>, placed: Option<Assignment>| {
                let is_left =
                    |&it: &Assignment| placement_state.holders(it) == [lost] && Some(it) != placed && !is_given(it);
                let hosts =
                    Hosts::new(survey.cluster_state, members, &self.reservations, |node| survey.is_at_hand(node));
                let homes = hosts.rehome(lost, members[&lost].assignments.iter().copied().filter(is_left));
                homes.map(|(held, home)| Some((home.ok()?, held))).collect::<Option<Vec<_>>>()
            };
            let mut after = self.members.clone();
            after.entry(best).and_modify(|member| member.give(assignment));
            if homes(&after, Some(assignment)).is_none()
                && let Some(homes) = homes(&self.members, None)
                && homes.iter().any(|&(_, held)| held == assignment)
                && homes.iter().all(|&(node, held)| survey.has_disk_for((node, &self.members[&node]), held, false))
                && homes.iter().all(|&(node, held)| self.has_room(&self.members[&node], held, Need::Rescue))
            {
                return homes.into_iter().for_each(|(node, held)| self.give(node, held));
            }
        }
        self.add_copy(assignment, Need::Rescue);
    }

    pub fn add_copy(&mut self, assignment: Assignment, need: Need) {
        let survey = self.survey;
        let holders = survey.cluster_state.placement_state.holders(assignment);
        let staying = survey.holders_where(assignment, |node| survey.is_reliable(node, assignment.task));
        let Some(node) = self.best(assignment, &staying, need) else { return };
        self.give(node, assignment);
        if holders.len() >= survey.cluster_state.layout_state(assignment.measure).policy.copies + SPARE_COPIES_MAX {
            self.take(self.worst(assignment, holders).expect("there are spare copies"), assignment);
        }
    }

    /// Gives every cell and relay of `measure` a second node, which must then be `is_roomy`. Says whether all have found one.
    pub fn add_replicas(&mut self, measure: LayoutId, is_roomy: impl Fn(&Member) -> bool) -> bool {
        let (survey, placement_state) = (self.survey, &self.survey.cluster_state.placement_state);
        let mut left =
            Vec::from_iter(placement_state.assignments().filter(|it| it.measure == measure && it.task != Task::Keep));
        // Cells go first, so that a relay can run beside one.
        left.reverse();
        while let Some(assignment) = left.pop() {
            let holders @ &[_] = placement_state.holders(assignment) else { return false };
            let hosts = self.hosts_for(assignment).filter(|&(node, member)| {
                let mut after = member.clone();
                after.give(assignment);
                survey.is_sound(node, assignment)
                    && is_roomy(&after)
                    && survey.has_disk_for((node, member), assignment, true)
                    && self.has_room(member, assignment, Need::Balance)
            });
            let best = hosts.min_by_key(|&(node, member)| {
                let Rank { shares_zone, shares_machine, siblings, cells, shares_node, .. } =
                    self.rank(node, assignment, holders);
                // A node cannot take the replicas of its own cells, so it goes first while many of those are to come.
                let own_count =
                    left.iter().filter(|it| it.task == assignment.task && member.assignments.contains(it)).count();
                let is_apart = !member.assignments.iter().any(|it| (it.measure, it.task) == (measure, Task::Run));
                let lacks_checkpoint = !member.assignments.contains(&assignment.with(Task::Keep));
                let is_lone_relay = assignment.task == Task::Relay && is_apart;
                (
                    (shares_zone, shares_machine),
                    is_lone_relay,
                    siblings,
                    Reverse(own_count),
                    cells,
                    shares_node,
                    lacks_checkpoint,
                )
            });
            let Some((node, _)) = best else { return false };
            self.give(node, assignment);
        }
        true
    }

    /// The one of `nodes` that would be missed least.
    pub fn worst(&self, assignment: Assignment, nodes: &[NodeId]) -> Option<NodeId> {
        let survey = self.survey;
        let holders = survey.cluster_state.placement_state.holders(assignment);
        nodes.iter().copied().max_by_key(|&node| {
            let rank = self.rank(node, assignment, &without(holders, node));
            let is_doubtful = !survey.is_sound(node, assignment);
            let sheds = assignment.task == Task::Keep && survey.should_shed(node);
            (!survey.is_live(node), is_doubtful, sheds, rank, !survey.is_doing(node, assignment))
        })
    }

    /// The best node for a new copy beside those on `others`.
    pub fn best(&self, assignment: Assignment, others: &[NodeId], need: Need) -> Option<NodeId> {
        let survey = self.survey;
        let is_steady =
            |node| survey.roll.heard(node).is_some_and(|heard| heard.steady_since_ms + STEADY_MS <= survey.now_ms);
        let candidates = self.members.iter().filter(|&(&node, member)| {
            let is_suited = match need {
                Need::Reserve => survey.cluster_state.placement_state.is_worker(node),
                Need::Rescue => survey.is_at_hand(node),
                Need::Pressing | Need::PeerReplica => survey.is_reliable(node, assignment.task),
                Need::Balance => {
                    let is_free = !self.unsettled.contains(&node) || self.is_filling_up(node, assignment);
                    survey.is_sound(node, assignment) && is_steady(node) && is_free
                }
            };
            is_suited
                && (need == Need::Rescue || !survey.keeps_restarting(node, assignment))
                && !member.assignments.contains(&assignment)
                && (need == Need::Reserve || survey.has_disk_for((node, member), assignment, need != Need::Rescue))
        });
        // Among equals, a node that has the checkpoint starts sooner. Results that wait for a large cell come before balance.
        let is_slow_to_fetch = need == Need::Rescue
            && survey.cluster_state.has(assignment.measure)
            && self.reservations.of(assignment.measure) >= SLOW_FETCH_BYTES;
        let mut ranked: Vec<_> = candidates
            .map(|(&node, member)| {
                let lacks_checkpoint =
                    assignment.task == Task::Run && !member.assignments.contains(&assignment.with(Task::Keep));
                let stable = || survey.cluster_state.stable(assignment.measure);
                let must_fetch =
                    is_slow_to_fetch && assignment.task == Task::Run && !survey.keeps(node, assignment, stable());
                let is_doubtful = !survey.is_sound(node, assignment);
                let rank = self.rank(node, assignment, others);
                let is_tight = !survey.has_disk_for((node, member), assignment, true);
                (is_doubtful, is_tight, must_fetch, rank, lacks_checkpoint, member.assignments.len(), node)
            })
            .collect();
        ranked.sort_unstable();
        ranked.into_iter().map(|(.., node)| node).find(|node| self.has_room(&self.members[node], assignment, need))
    }

    /// Whether `node`, which is taking up a cell of `measure`, has so few that it can be given another at the same time.
    ///
    /// Its rank is right, as it is losing none. And it stays far better than those of the nodes that give, so no move is undone.
    fn is_filling_up(&self, node: NodeId, assignment: Assignment) -> bool {
        let cluster_state = self.survey.cluster_state;
        let Some(layout_state) = cluster_state.states.layouts.get(&assignment.measure) else { return false };
        let copy_count = layout_state.policy.grid.cell_count() * layout_state.policy.copies;
        let workers = self.members.keys().filter(|&&it| self.survey.is_sound(it, assignment));
        let is_sibling = |it: &&Assignment| (it.measure, it.task) == (assignment.measure, Task::Run);
        let cell_count = self.members[&node].assignments.iter().filter(is_sibling).count();
        assignment.task == Task::Run && cell_count > 0 && (cell_count + 1) * workers.count() <= copy_count
    }

    pub fn has_room(&self, member: &Member, assignment: Assignment, need: Need) -> bool {
        let mut after = member.clone();
        after.give(assignment);
        let is_doubling =
            need == Need::PeerReplica && assignment.task == Task::Run && after.tenants(Task::Run).count() > 1;
        let quota_bytes = if is_doubling { after.quota_bytes() / 4 * 3 } else { after.quota_bytes() };
        assignment.task == Task::Keep || self.reservations.on(&after) <= quota_bytes
    }

    pub fn rank(&self, node: NodeId, assignment: Assignment, others: &[NodeId]) -> Rank {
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

    pub fn give(&mut self, node: NodeId, assignment: Assignment) {
        self.members.entry(node).and_modify(|member| member.give(assignment));
        self.moves.push(Move::Give(node, assignment));
        if assignment.task != Task::Keep {
            self.unsettled.extend(self.survey.cluster_state.placement_state.holders(assignment).iter().chain([&node]));
        }
    }

    pub fn take(&mut self, node: NodeId, assignment: Assignment) {
        self.members.entry(node).and_modify(|member| member.take(assignment));
        self.moves.push(Move::Take(node, assignment));
    }
}

pub(super) fn without(nodes: &[NodeId], node: NodeId) -> Vec<NodeId> {
    nodes.iter().copied().filter(|&other| other != node).collect()
}
