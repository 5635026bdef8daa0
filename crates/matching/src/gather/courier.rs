//! The first hop: sending the edges that a cell has picked to their relays.
//!
//! Only the quality of the matching depends on which edges are picked. A solver is told what is known of each end, and
//! is safe with any subset of the edges.

use super::{Extra, Seating};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::records::{Ask, End, Load, Role, Sampled, VetoAll, VetoChooser, VetoChosen};
use crate::store::{Slot, State, Status, Store};
use crate::word::Word;

/// What one cell sent in one pass.
#[derive(Clone, Copy, Default)]
pub struct Sent {
    pub edges: u64,
    /// How many tables it used.
    pub tables: u64,
}

pub struct Courier<'a> {
    outbox: &'a mut Outbox,
    pub seating: Seating,
    /// Whether edges may go out while their ends are being asked about.
    speculates: bool,
    edges: u64,
    /// The bytes for which the relays must find seats.
    load_bytes: usize,
}

impl<'a> Courier<'a> {
    /// Begins with this cell's vetoes, as a home, on the asks in `inbox`.
    ///
    /// A new edge does not wait for the answers about its ends, which would cost every job a round. It goes out at once,
    /// and the home of an end that is not free sends a veto the same way.
    pub fn new(store: &Store, seating: Seating, inbox: &Inbox, outbox: &'a mut Outbox) -> Self {
        let (chooser, table) = (seating.chooser, seating.table(0));
        let vetoes_max = outbox.room::<VetoChosen>(chooser, table) / 2;
        let vetoed = |side: Side| -> Vec<u64> {
            let is_spoken_for = |(_, state): (Slot, State)| state.is_matched() || seating.harvested(state).is_some();
            let asked = inbox.records(side).map(|Ask { vertex }| vertex);
            let vetoed = asked.filter(|&vertex| store.sides[side].table.find_sure(vertex).is_some_and(is_spoken_for));
            vetoed.take(vetoes_max + 1).collect()
        };
        let (choosers, chosen) = (vetoed(chooser), vetoed(chooser.other()));
        let vetoes_fit = choosers.len() + chosen.len() <= vetoes_max;
        let load_bytes = if vetoes_fit { chosen.len() * VetoChosen::BYTES } else { 0 };
        if vetoes_fit {
            choosers.into_iter().for_each(|vertex| outbox.send(chooser, table, VetoChooser { vertex }));
            chosen.into_iter().for_each(|vertex| outbox.send(chooser, table, VetoChosen { vertex }));
        } else {
            outbox.send(chooser, table, VetoAll::default());
        }
        Self { outbox, seating, speculates: vetoes_fit, edges: 0, load_bytes }
    }

    /// How many more edges one table takes.
    pub fn room(&self, table: Position) -> usize {
        self.outbox.room::<Sampled>(self.seating.chooser, table)
    }

    /// The table of a vertex, unless too little is known of it for this pass.
    #[inline]
    pub fn table_of(&self, state: State) -> Option<Position> {
        let is_known = state.is_sure() || (self.speculates && state.status() == Status::Asked);
        is_known.then(|| self.seating.harvested(state).map_or(self.seating.table(0), |(table, _)| table))
    }

    /// Sends an edge if its ends have the same table and there is room, and says whether it did.
    pub fn offer(&mut self, store: &Store, slots: [Slot; 2], role: Role) -> bool {
        let tables = store.states(slots).map(|state| self.table_of(state));
        let Some(table) = tables[0].filter(|&table| tables[1] == Some(table) && self.room(table) > 0) else {
            return false;
        };
        let (ids, states) = (store.ids(slots), store.states(slots));
        let sides @ [chooser, chosen] = [self.seating.chooser, self.seating.chooser.other()];
        let end = |side: Side| match states[side].status() {
            Status::Free => End::Free,
            Status::Asked => End::Asked,
            Status::Matched | Status::Unasked => End::Taken,
        };
        // Only a free vertex can be left out, so only its scarcity matters.
        let plenty =
            |side: Side| if states[side].is_matched() { u8::MAX } else { store.sides[side].plenty(slots[side]) };
        let seat = self.seating.harvested(states[chosen]).map(|(_, seat)| seat);
        let seat = seat.or(self.seating.guest_seat(states[chosen])).unwrap_or(Sampled::UNSEATED);
        let (notes, plenty) = (Sampled::pack_notes(role, sides.map(end)), u16::from_le_bytes(sides.map(plenty)));
        self.outbox.send(chooser, table, Sampled { chooser: ids[chooser], chosen: ids[chosen], notes, seat, plenty });
        self.edges += 1;
        if seat == Sampled::UNSEATED && (role == Role::Residual || matches!(self.seating.extra, Extra::Everything)) {
            self.load_bytes += Sampled::BYTES;
        }
        true
    }

    /// Tells the relays how much is coming to a table.
    pub fn finish(self) -> Sent {
        self.outbox.broadcast(self.seating.chooser.other(), Load { bytes: self.load_bytes as u32 });
        let tables = if let Extra::Forest(harvest) = self.seating.extra { harvest.tables } else { 1 };
        Sent { edges: self.edges, tables: tables.into() }
    }
}
