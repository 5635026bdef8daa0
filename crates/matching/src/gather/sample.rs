//! The first hop: which of its edges a cell sends to the solvers.
//!
//! Only the quality of the matching depends on this choice. A solver is told what is known of each end, and is safe with
//! any subset of the edges.

use rustc_hash::FxHashMap;

use super::Seating;
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::records::{Ask, End, Load, Role, Sampled, VetoAll, VetoChooser, VetoChosen};
use crate::store::{Flag, Slot, State, Status, Store};
use crate::word::Word;

/// More residual edges than this at one vertex in one cell give a solver nothing but work.
const EDGES_PER_VERTEX_MAX: usize = 16;
/// Degrees are told apart up to here.
const DEGREE_MAX: usize = 182;

pub struct Sampler<'a> {
    store: &'a mut Store,
    outbox: &'a mut Outbox,
    seating: Seating,
    /// Whether edges may go out while their ends are being asked about.
    speculates: bool,
    sampled: u64,
    repair_bytes: usize,
}

impl<'a> Sampler<'a> {
    /// Begins with this cell's vetoes, as a home, on the asks in `inbox`.
    ///
    /// A new edge does not wait for the answers about its ends, which would cost every job a round. It goes out at once,
    /// and the home of an end that is not free sends a veto the same way.
    pub fn new(store: &'a mut Store, seating: Seating, inbox: &Inbox, outbox: &'a mut Outbox) -> Self {
        let (chooser, table) = (seating.chooser, seating.repair_table());
        let vetoed = |side: Side| {
            let vertices = &store.sides[side].table;
            let is_spoken_for = move |state: State| state.is_matched() || seating.harvested(state).is_some();
            let asked = inbox.records(side).map(|Ask { vertex }| vertex);
            asked.filter(move |&vertex| vertices.find_sure(vertex).is_some_and(|(_, state)| is_spoken_for(state)))
        };
        let vetoes = vetoed(chooser).count() + vetoed(chooser.other()).count();
        let speculates = vetoes <= outbox.room::<VetoChosen>(chooser, table) / 2;
        let mut repair_bytes = 0;
        if speculates {
            vetoed(chooser).for_each(|vertex| outbox.send(chooser, table, VetoChooser { vertex }));
            for vertex in vetoed(chooser.other()) {
                outbox.send(chooser, table, VetoChosen { vertex });
                repair_bytes += VetoChosen::BYTES;
            }
        } else {
            outbox.send(chooser, table, VetoAll::default());
        }
        Self { store, outbox, seating, speculates, sampled: 0, repair_bytes }
    }

    /// Sends all the cell's edges if they fit, and says whether they did.
    pub fn everything(&mut self) -> bool {
        if self.store.edges.count > self.repair_room() as u64 {
            return false;
        }
        let mut edges = Vec::with_capacity(self.store.edges.count as usize);
        let lefts = &self.store.sides[Side::Left];
        for left in 0..lefts.table.slots() {
            edges.extend(lefts.adjacency.links(left).map(|link| (left, link)));
        }
        for (left, link) in edges {
            let slots = [left, link.neighbour()];
            let is_residual = !self.store.states(slots).into_iter().any(State::is_matched);
            let role = if is_residual { Role::Residual } else { Role::Spare };
            self.offer(slots, if link.is(Flag::Paired) { Role::Pair } else { role });
        }
        true
    }

    /// Sends up to a fair share of each dirty vertex's residual edges, if `sending`, and cleans those that have none.
    pub fn residual(&mut self, sending: bool) {
        let dirty = self.store.sides.iter().map(|side| side.queues.dirty.count() as usize).sum::<usize>();
        let mut room = if sending { self.repair_room() } else { 0 };
        let share = (2 * room / dirty.max(1)).clamp(1, EDGES_PER_VERTEX_MAX) as u8;
        // The cap holds at both ends, or a freed hub would draw the whole sample to itself.
        let mut used: [FxHashMap<Slot, u8>; 2] = Default::default();
        let mut edges = Vec::new();
        for side in [self.seating.chooser, self.seating.chooser.other()] {
            let mut lap = self.store.sides[side].queues.dirty.lap();
            while let Some(slot) = self.store.sides[side].queues.dirty.next(&mut lap) {
                let wanted = room.min(usize::from(share - used[side].get(&slot).unwrap_or(&0)));
                let has_share = |other| used[side.other()].get(&other).is_none_or(|&count| count < share);
                if !self.find_residual(side, slot, wanted, has_share, &mut edges) {
                    self.store.sides[side].queues.dirty.clear(slot);
                }
                for slots in edges.drain(..) {
                    if self.offer(slots, Role::Residual) {
                        room -= 1;
                        Side::BOTH.into_iter().for_each(|end| *used[end].entry(slots[end]).or_default() += 1);
                    }
                }
            }
        }
    }

    /// Sends the pairs and branches of the trees that are being harvested, and then other edges within each solver.
    pub fn trees(&mut self) {
        let Some(harvest) = self.seating.harvest else { return };
        // A table with few seats takes less than its relays could hear.
        let mut left_over = [0; 32];
        for table in (0..harvest.tables).map(|number| self.seating.table(number)) {
            let room = self.outbox.room::<Sampled>(self.seating.chooser, table);
            left_over[usize::from(table)] = room - room * harvest.seats as usize / self.seating.seats_max as usize;
        }
        let (source, mut edges) = (self.store.source, Vec::new());
        for spares in [false, true] {
            for slot in 0..self.store.sides[source].table.slots() {
                let Some(solver) = self.seating.harvested(self.store.sides[source].table.state(slot)) else { continue };
                let room = self.outbox.room::<Sampled>(self.seating.chooser, solver.0);
                let wanted =
                    if spares { SPARES.min(room.saturating_sub(left_over[usize::from(solver.0)])) } else { room };
                let (near, far) = source.split(&mut self.store.sides);
                for link in near.adjacency.links_mut(slot).take(if spares && wanted == 0 { 0 } else { usize::MAX }) {
                    let role = match (link.is(Flag::Paired), link.is(Flag::Branch)) {
                        (true, _) => Role::Pair,
                        (false, true) => Role::Branch,
                        (false, false) => Role::Spare,
                    };
                    if (role == Role::Spare) == spares
                        && edges.len() < wanted
                        && self.seating.harvested(far.table.state(link.neighbour())) == Some(solver)
                    {
                        edges.push((source.arrange(slot, link.neighbour()), role));
                    }
                    link.set(Flag::Branch, false);
                }
                edges.drain(..).for_each(|(slots, role)| _ = self.offer(slots, role));
            }
        }
    }

    /// Tells the relays how much is coming, and returns how many edges were sent.
    pub fn finish(self) -> u64 {
        self.outbox.broadcast(self.seating.chooser.other(), Load { bytes: self.repair_bytes as u32 });
        self.sampled
    }

    fn repair_room(&self) -> usize {
        self.outbox.room::<Sampled>(self.seating.chooser, self.seating.repair_table())
    }

    /// Collects up to `wanted` residual edges of a dirty vertex that can be sent, and says whether it must stay dirty.
    fn find_residual(
        &self,
        side: Side,
        slot: Slot,
        wanted: usize,
        has_share: impl Fn(Slot) -> bool,
        edges: &mut Vec<[Slot; 2]>,
    ) -> bool {
        let (near, far) = (&self.store.sides[side], &self.store.sides[side.other()]);
        let table = self.table_of(near.table.state(slot)).filter(|_| wanted > 0);
        let mut stays_dirty = false;
        for other in near.adjacency.links(slot).map(|link| link.neighbour()) {
            let state = far.table.state(other);
            // The choosers went first, and those that are still dirty answer for their edges.
            if state.is_matched() || (side != self.seating.chooser && far.queues.dirty.has(other)) {
                continue;
            }
            stays_dirty = true;
            if table.is_some() && self.table_of(state) == table && has_share(other) {
                edges.push(side.arrange(slot, other));
            }
            if table.is_none() || edges.len() == wanted {
                break;
            }
        }
        stays_dirty
    }

    /// The table of a vertex, unless too little is known of it for this pass.
    #[inline]
    fn table_of(&self, state: State) -> Option<Position> {
        let is_known = state.is_sure() || (self.speculates && state.status() == Status::Asked);
        is_known.then(|| self.seating.harvested(state).map_or(self.seating.repair_table(), |(table, _)| table))
    }

    /// Sends an edge if its ends have the same table and there is room.
    fn offer(&mut self, slots: [Slot; 2], role: Role) -> bool {
        let (chooser, ids, states) = (self.seating.chooser, self.store.ids(slots), self.store.states(slots));
        let sides = [chooser, chooser.other()];
        let [Some(table), Some(other_table)] = states.map(|state| self.table_of(state)) else { return false };
        let end = |side: Side| match states[side].status() {
            Status::Free => End::Free,
            Status::Asked => End::Asked,
            Status::Matched | Status::Unasked => End::Taken,
        };
        let counted = if role == Role::Residual { DEGREE_MAX } else { 0 };
        let degree = |side: Side| self.store.sides[side].adjacency.links(slots[side]).take(counted).count();
        let edge = Sampled {
            chooser: ids[chooser],
            chosen: ids[chooser.other()],
            notes: Sampled::pack_notes(role, sides.map(end)),
            seat: self.seating.harvested(states[chooser.other()]).map_or(Sampled::UNSEATED, |(_, seat)| seat),
            degrees: if counted > 0 { Sampled::pack_degrees(sides.map(degree)) } else { u8::MAX },
        };
        let sent = table == other_table && self.outbox.offer(chooser, table, edge);
        self.sampled += u64::from(sent);
        self.repair_bytes += if sent && edge.seat == Sampled::UNSEATED { Sampled::BYTES } else { 0 };
        sent
    }
}

const SPARES: usize = 2;
