//! Moving cells and relays to the nodes on which a refused request fits.
//!
//! What fits depends on which of them share a node, and faults shuffle that. So before it answers 507, the leader searches for
//! *shifts* after which there is no [shortage](crate::memory::shortage), and makes them one by one. Balance keeps to the same measure.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use roundhouse_model::{LayoutId, NodeId, mix};
use roundhouse_plan::Policy;
use roundhouse_protocol::{Placing, Request};

use crate::leader::spread::Spread;
use crate::leader::{Roll, Survey};
use crate::memory::needs::Depth;
use crate::memory::reservations::Reservations;
use crate::memory::room::may_use_reserve;
use crate::placement::member::Member;
use crate::{Assignment, ClusterState, NewGraph, Task};

/// A search weighs placements until their cells, relays and nodes add up to this many. That takes some tens of milliseconds.
const WORK_MAX: usize = 200_000;
/// The most shifts for one request. Each takes a second or two.
const SHIFTS_MAX: usize = 8;
/// If it can, a graph gets room to grow by one part in so many, so that its next inserts need no further shifts.
const GROWTH_PARTS: u64 = 16;
/// The shifts are given up if one has not begun after the first time, or ended after the second.
const BEGINNING_MS_MAX: u64 = 10_000;
const SHIFT_MS_MAX: u64 = 300_000;
/// The room is left to its request for so long. Other requests wait for the first time, and balance for the second.
const RETRY_MS: u64 = 2_000;
const REST_MS: u64 = 60_000;

/// The move of one copy of a cell or a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shift {
    pub(super) assignment: Assignment,
    pub(super) from: NodeId,
    pub(super) to: NodeId,
}

impl Shift {
    pub(super) fn apply(self, members: &mut BTreeMap<NodeId, Member>) {
        members.entry(self.from).and_modify(|member| member.assignments.retain(|&held| held != self.assignment));
        members.entry(self.to).and_modify(|member| member.assignments.push(self.assignment));
    }

    fn undo(self, members: &mut BTreeMap<NodeId, Member>) {
        Self { from: self.to, to: self.from, ..self }.apply(members);
    }

    /// Shifts that lead to the same placement have the same exclusive or of these.
    fn fingerprint(self) -> u64 {
        let Assignment { measure, task, number } = self.assignment;
        let key = mix(u64::from(measure.0)) ^ ((task as u64) << 16 | u64::from(number));
        mix(mix(key) ^ u64::from(self.from.0)) ^ mix(mix(key) ^ u64::from(self.to.0))
    }
}

/// The shifts that a leader is making, and what it remembers of earlier ones.
#[derive(Clone, Debug, Default)]
pub(crate) struct Repacking {
    shifts: VecDeque<Shift>,
    /// When they were chosen, or the last one ended.
    advanced_ms: Option<u64>,
    /// The graphs that have had their turn, with the time and what all cells then needed.
    served: BTreeMap<LayoutId, (u64, u64)>,
    /// When some were last given up.
    failed_ms: Option<u64>,
}

impl Repacking {
    /// The shift that is under way, or about to be.
    pub fn next(&self) -> Option<Shift> {
        self.shifts.front().copied()
    }

    pub(super) fn holds_up_balance(&self, now_ms: u64) -> bool {
        self.is_within(REST_MS, now_ms)
    }

    fn is_within(&self, span_ms: u64, now_ms: u64) -> bool {
        self.next().is_some() || self.advanced_ms.is_some_and(|at_ms| now_ms < at_ms + span_ms)
    }
}

impl Roll {
    /// Whether room is being made for a request, or has just been.
    pub fn is_repacking(&self, now_ms: u64) -> bool {
        self.repacking.is_within(RETRY_MS, now_ms)
    }

    /// Whether `measure` may have room made for it. Unless something has grown since its last turn, two graphs whose
    /// clients retry late would take the room from each other for ever.
    pub fn may_repack_for(&self, cluster_state: &ClusterState, measure: LayoutId, now_ms: u64) -> bool {
        let Repacking { served, failed_ms, .. } = &self.repacking;
        let in_vain_ms = served.get(&measure).filter(|it| it.1 == settled_bytes(cluster_state)).map(|it| it.0);
        in_vain_ms.max(*failed_ms).is_none_or(|at_ms| at_ms + REST_MS <= now_ms)
    }

    /// Sets about the `shifts` that make room for `measure`.
    pub fn repack(&mut self, cluster_state: &ClusterState, measure: LayoutId, shifts: Vec<Shift>, now_ms: u64) {
        let repacking = &mut self.repacking;
        repacking.served.retain(|_, (at_ms, _)| now_ms < *at_ms + REST_MS);
        repacking.served.insert(measure, (now_ms, settled_bytes(cluster_state)));
        (repacking.shifts, repacking.advanced_ms) = (shifts.into(), Some(now_ms));
    }

    /// Goes on to the next shift once one has ended, or gives all up if it cannot.
    pub fn review_repacking(&mut self, cluster_state: &ClusterState, now_ms: u64) {
        let Some(advanced_ms) = self.repacking.advanced_ms else { return };
        let (survey, placement_state) = (Survey::new(cluster_state, self, now_ms), &cluster_state.placement_state);
        let Some(Shift { assignment, from, to }) = self.repacking.next() else {
            // After a fault, the cells must be free to go home.
            let mut workers = placement_state.members.keys().filter(|&&node| placement_state.is_worker(node));
            if advanced_ms + REST_MS <= now_ms || workers.any(|&node| !survey.is_live(node)) {
                self.repacking.advanced_ms = None;
                // The fault may cost the spare room again, whose last turn was then not in vain.
                self.repacking.served.remove(&cluster_state.placement().next_measure);
            }
            return;
        };
        let holders =
            if cluster_state.is_graph(assignment.measure) { placement_state.holders(assignment) } else { &[] };
        let patience_ms = if holders.contains(&to) { SHIFT_MS_MAX } else { BEGINNING_MS_MAX };
        if holders.contains(&to) && !holders.contains(&from) {
            self.repacking.shifts.pop_front();
            self.repacking.advanced_ms = Some(now_ms);
        } else if advanced_ms + patience_ms <= now_ms {
            self.repacking = Repacking { failed_ms: Some(now_ms), ..Repacking::default() };
        } else if !holders.contains(&from) || !holders.iter().chain([&to]).all(|&it| survey.is_sound(it, assignment)) {
            self.repacking = Repacking::default();
        }
    }
}

fn settled_bytes(cluster_state: &ClusterState) -> u64 {
    cluster_state.graphs().map(|id| cluster_state.layout_state(id).needs.settled_bytes()).sum()
}

impl Survey<'_> {
    /// The shifts after which the inserts of `request` fit, if any are found. There are none if moves under way are enough.
    pub fn shifts_for(&self, request: &Request) -> Option<Vec<Shift>> {
        let (cluster_state, id) = (self.cluster_state, request.measure);
        cluster_state.is_graph(id).then_some(())?;
        // A restore halves its updates until they fit the room that is kept for their graph.
        let may_be_halved = request.is_restore() && request.update_count > 1 && request.job_share == 0;
        (!may_be_halved || !cluster_state.layout_state(id).needs.is_short_of_promise()).then_some(())?;
        let wanted = cluster_state.reservations_around(request, Depth::Settled);
        (!cluster_state.outgrows_layout(request, &wanted)).then_some(())?;
        // An offer would fit any placement that lacks the spare room, and must not bring one about.
        let is_sparing = may_use_reserve(request) && !request.is_restore() && !cluster_state.has_lost_spare_room();
        let search = |wanted: &[Reservations; 2]| {
            let lost_bytes =
                |members: &_| if is_sparing { cluster_state.spare_shortage(members, &wanted[1]) } else { 0 };
            self.search(
                cluster_state.members_at_rest(),
                |members| cluster_state.shortage_for(request, members, wanted) + lost_bytes(members),
                // It must leave the node's other graphs their reserve.
                |member, _| cluster_state.leaves_reserve(member, &wanted[1], request),
            )
        };
        let least = search(&wanted)?;
        let more_bytes = wanted[1].of(id) / GROWTH_PARTS;
        let ample = wanted.map(|it| it.grown_by(|measure, _| if measure == id { more_bytes } else { 0 }));
        Some(search(&ample).filter(|_| !least.is_empty()).unwrap_or(least))
    }

    /// The same for spare room that has been lost. They wait until all workers are back, as the cells may then go home.
    pub fn shifts_for_spare_room(&self) -> Option<Vec<Shift>> {
        let (cluster_state, mut members) = (self.cluster_state, self.cluster_state.members_at_rest());
        let mut workers = members.keys().filter(|&&node| cluster_state.placement_state.is_worker(node));
        workers.all(|&node| self.is_reliable(node, Task::Run)).then_some(())?;
        let settled = cluster_state.reservations_bytes(Depth::Settled, None, true);
        let insert = Request::empty(cluster_state.placement().next_measure);
        let search = |members| {
            let has_room = |member: &Member, _| cluster_state.leaves_reserve(member, &settled, &insert);
            self.search(members, |it| cluster_state.spare_shortage(it, &settled), has_room)
        };
        // In a full cluster hardly any placement will do but the one that it was filled in, and a search can miss that.
        search(members.clone()).or_else(|| {
            let homeward = self.send_strays_back(&mut members, &settled);
            Some([homeward, search(members)?].concat())
        })
    }

    /// Shifts the work of `members` back to where it was while there was spare room, as far as it fits, and says how.
    fn send_strays_back(&self, members: &mut BTreeMap<NodeId, Member>, settled: &Reservations) -> Vec<Shift> {
        let mut try_shift = |(&assignment, &to): (&Assignment, &NodeId)| {
            let holders =
                Vec::from_iter(members.iter().filter(|it| it.1.assignments.contains(&assignment)).map(|it| *it.0));
            let mut home = members.get(&to).filter(|_| !holders.contains(&to))?.clone();
            home.assignments.push(assignment);
            let mut shifts = holders.iter().map(|&from| Shift { assignment, from, to });
            let shift =
                shifts.find(|&it| self.is_shiftable(assignment) && self.may_shift(it, holders.iter().copied()))?;
            (settled.excess_bytes(&home) == 0).then_some(shift).inspect(|shift| shift.apply(members))
        };
        // One shift may make the room for another.
        let pass = || Vec::from_iter(self.cluster_state.strays.iter().filter_map(&mut try_shift));
        std::iter::repeat_with(pass).take_while(|shifts| !shifts.is_empty()).flatten().collect()
    }

    /// The shifts after which the cells and relays of a dropped graph fit, if any are found.
    pub fn shifts_for_undrop(&self, measure: LayoutId) -> Option<Vec<Shift>> {
        let cluster_state = self.cluster_state;
        (cluster_state.has(measure) && !cluster_state.runs(measure)).then_some(())?;
        let (reservations, policy) = (cluster_state.reservations(), cluster_state.layout_state(measure).policy);
        let members = self.seated(cluster_state.members_at_rest(), &reservations, measure, policy)?;
        self.shifts_to_fit(measure, members, &reservations)
    }

    /// The same for a graph that a restore wants on certain nodes.
    pub fn shifts_for_placing(&self, new: &NewGraph) -> Option<Vec<Shift>> {
        let (cluster_state, placing) = (self.cluster_state, new.placing.as_ref()?);
        let (measure, mut members) = (cluster_state.placement().next_measure, cluster_state.members_at_rest());
        let grid = new.policy.grid;
        let cells = (0..grid.cell_count() as u16).zip(&placing.replica_nodes).map(|it| (Task::Run, it));
        for (task, (number, nodes)) in
            cells.chain((0..grid.diagonal_count()).zip(&placing.relays).map(|it| (Task::Relay, it)))
        {
            for node in nodes.iter().take(new.policy.copies) {
                members.get_mut(node)?.assignments.push(Assignment { measure, task, number });
            }
        }
        self.shifts_to_fit(measure, members, &cluster_state.reservations_with(new))
    }

    /// The shifts after which `members` have room for their parts of `measure`, which does not run yet.
    fn shifts_to_fit(
        &self,
        measure: LayoutId,
        members: BTreeMap<NodeId, Member>,
        reservations: &Reservations,
    ) -> Option<Vec<Shift>> {
        // Its own take no room yet, and cost nothing to shift.
        let has_room = |member: &Member, shifted: Assignment| {
            let mut member = member.clone();
            member.forget(measure);
            shifted.measure == measure || reservations.excess_bytes(&member) == 0
        };
        let shortage = |members: &BTreeMap<_, _>| members.values().map(|it| reservations.excess_bytes(it)).sum();
        let mut shifts = self.search(members, shortage, has_room)?;
        shifts.retain(|shift| shift.assignment.measure != measure);
        Some(shifts).filter(|it| !it.is_empty())
    }

    /// Nodes for the next layout of `measure` on which there is no `shortage`, with all else where it is.
    pub(in crate::leader) fn placing_for(
        &self,
        measure: LayoutId,
        policy: Policy,
        reservations: &Reservations,
        shortage: impl Fn(&BTreeMap<NodeId, Member>) -> u64,
    ) -> Option<Placing> {
        let mut members = self.seated(self.cluster_state.members_at_rest(), reservations, measure, policy)?;
        let shifts = self.search(members.clone(), shortage, |_, shifted| shifted.measure == measure)?;
        shifts.into_iter().for_each(|shift| shift.apply(&mut members));
        let holders = |task, number| {
            let holders = members.iter().filter(|it| it.1.assignments.contains(&Assignment { measure, task, number }));
            Vec::from_iter(holders.map(|(&node, _)| node))
        };
        Some(Placing {
            replica_nodes: (0..policy.grid.cell_count() as u16).map(|cell| holders(Task::Run, cell)).collect(),
            relays: (0..policy.grid.diagonal_count()).map(|diagonal| holders(Task::Relay, diagonal)).collect(),
            ..Placing::anywhere()
        })
    }

    /// `members` with the cells and relays of `measure` on the emptiest nodes, whether they fit there or not.
    fn seated(
        &self,
        mut members: BTreeMap<NodeId, Member>,
        reservations: &Reservations,
        measure: LayoutId,
        policy: Policy,
    ) -> Option<BTreeMap<NodeId, Member>> {
        members.values_mut().for_each(|member| member.forget(measure));
        let cells = (0..policy.grid.cell_count() as u16).map(|number| (Task::Run, number));
        for (task, number) in cells.chain((0..policy.grid.diagonal_count()).map(|number| (Task::Relay, number))) {
            let mut holders = Vec::new();
            while holders.len() < policy.copies {
                let hosts = members.iter_mut().filter(|it| self.is_at_hand(*it.0) && !holders.contains(it.0));
                let (&node, member) = hosts.max_by_key(|(node, member)| {
                    let spread =
                        Spread::of(&self.cluster_state.placement_state, holders.iter().chain([*node]).copied());
                    (spread.zones, spread.machines, member.quota_bytes() as i64 - reservations.on(member) as i64)
                })?;
                member.assignments.push(Assignment { measure, task, number });
                holders.push(node);
            }
        }
        Some(members)
    }

    /// Looks for shifts after which `members` have no `shortage`. It always goes on from the placement that has the least, so
    /// it finds a swap whose first half makes things worse. `has_room` is asked of each node that has just gained something.
    fn search(
        &self,
        mut members: BTreeMap<NodeId, Member>,
        shortage: impl Fn(&BTreeMap<NodeId, Member>) -> u64,
        has_room: impl Fn(&Member, Assignment) -> bool,
    ) -> Option<Vec<Shift>> {
        let size: usize = members.values().map(|member| 1 + member.assignments.len()).sum();
        let mut queue = BinaryHeap::from([Reverse((shortage(&members), 0, 0))]);
        // Each placement but the first, as the last shift and the number of the placement before it.
        let (mut steps, mut seen) = (Vec::<(Shift, usize)>::new(), BTreeSet::from([0]));
        while let Some(Reverse((shortage_bytes, _, number))) = queue.pop() {
            let step = |number: usize| number.checked_sub(1).map(|at| steps[at]);
            let mut path = Vec::from_iter(std::iter::successors(step(number), |it| step(it.1)).map(|it| it.0));
            path.reverse();
            if shortage_bytes == 0 {
                return Some(path);
            }
            // A large cluster has more shifts than could be weighed, and each step gets its share of the work.
            let count = (WORK_MAX / size).checked_sub(seen.len())?.min(WORK_MAX / size / SHIFTS_MAX + 1);
            let fingerprint = path.iter().fold(0, |all, shift| all ^ shift.fingerprint());
            path.iter().for_each(|shift| shift.apply(&mut members));
            for shift in self.possible_shifts(&members, count, fingerprint) {
                if seen.insert(fingerprint ^ shift.fingerprint()) {
                    shift.apply(&mut members);
                    let bytes = has_room(&members[&shift.to], shift.assignment).then(|| shortage(&members));
                    shift.undo(&mut members);
                    if let Some(bytes) = bytes.filter(|&bytes| bytes == 0 || path.len() + 1 < SHIFTS_MAX) {
                        steps.push((shift, number));
                        queue.push(Reverse((bytes, path.len(), steps.len())));
                    }
                }
            }
            path.iter().rev().for_each(|shift| shift.undo(&mut members));
        }
        None
    }

    /// The shifts that may be made. Of more than `count`, it takes a sample by `seed`.
    fn possible_shifts(&self, members: &BTreeMap<NodeId, Member>, count: usize, seed: u64) -> Vec<Shift> {
        let mut held =
            Vec::from_iter(members.iter().flat_map(|(&node, it)| it.assignments.iter().map(move |&it| (it, node))));
        held.retain(|&(it, _)| self.is_shiftable(it));
        held.sort_unstable();
        let nodes = Vec::from_iter(members.keys().copied());
        let all_count = held.len() * nodes.len();
        let pick = |turn: usize| if all_count <= count { turn } else { mix(seed ^ turn as u64) as usize % all_count };
        let possible = |at: usize| {
            let ((assignment, from), to) = (held[at / nodes.len()], nodes[at % nodes.len()]);
            let copies = held[held.partition_point(|it| it.0 < assignment)..].iter();
            let holders = copies.take_while(|it| it.0 == assignment).map(|it| it.1);
            Some(Shift { assignment, from, to }).filter(|&shift| self.may_shift(shift, holders))
        };
        (0..all_count.min(count)).map(pick).filter_map(possible).collect()
    }

    fn is_shiftable(&self, Assignment { measure, .. }: Assignment) -> bool {
        let cluster_state = self.cluster_state;
        match cluster_state.is_graph(measure) {
            true => !cluster_state.layout_state(measure).is_halted,
            false => cluster_state.has(measure) && !cluster_state.runs(measure),
        }
    }

    /// Whether all nodes that `shift` concerns are sound, and it keeps the copies on `holders` as far apart as they are.
    fn may_shift(&self, Shift { assignment, from, to }: Shift, holders: impl Iterator<Item = NodeId> + Clone) -> bool {
        let spread = |new| {
            Spread::of(&self.cluster_state.placement_state, holders.clone().map(|it| if it == from { new } else { it }))
        };
        let is_sound = holders.clone().chain([to]).all(|node| self.is_sound(node, assignment));
        to != from && is_sound && spread(to).covers(spread(from))
    }
}
