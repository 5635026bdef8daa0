//! A store's contents as updates, from which the cells of another grid make their stores.
//!
//! Prices go along with the pairs. From cold ones the bound would be loose for hundreds of jobs, and the solvers would undo
//! several times as many pairs as before, as they prefer edges that are tight.

use roundhouse_model::{Op, Update};

use super::{Flag, Link, Slot, Store};
use crate::layout::Side;
use crate::money::Money;
use crate::weight::Weight;

/// No client can set this capacity. It means 1, for a carrier that is about to be given more claimed pairs than that.
pub const COUNTED_CAPACITY: u32 = u32::MAX;

/// What an [`Op::Price`] says of its vertex.
#[derive(Clone, Copy)]
pub struct Priced {
    pub side: Side,
    price: Money,
    dual: Money,
}

impl Priced {
    pub fn of(update: &Update) -> Self {
        let [side, price, dual, _]: [u16; 4] = bytemuck::cast(update.dst);
        Self { side: if side == 0 { Side::Left } else { Side::Right }, price: Money(price), dual: Money(dual) }
    }

    fn update(self, vertex: u64) -> Update {
        let packed = bytemuck::cast([self.side as u16, self.price.0, self.dual.0, 0]);
        Update { op: Op::Price, ..Update::insert(vertex, packed) }
    }
}

impl<W: Weight> Store<W> {
    /// The updates that would make this cell's share of the graph again.
    pub fn graph_updates(&self) -> impl Iterator<Item = Update> {
        let loads = &self.sides[Side::Left];
        let insert = |load, link: Link<W>| {
            let [left, right] = self.ids([load, link.neighbour()]);
            Update::weighted(left, right, link.weight())
        };
        let inserts =
            loads.occupied().flat_map(move |load| loads.adjacency.links(load).map(move |it| insert(load, it)));
        inserts.chain(self.capacities().filter(|update| update.weight != 1))
    }

    /// The same for its share of the matching.
    pub fn pair_updates(&self) -> impl Iterator<Item = Update> {
        let pairs = self.sides[Side::Left].occupied().filter_map(|load| {
            let [left, right] = self.ids([load, self.mate(load)?]);
            let cost = self.sides[Side::Left].record(load).pair_cost;
            let unclaimed = Update { weight: cost.into(), ..Update::pair(left, right) };
            Some(self.owner(load).map_or(unclaimed, |owner| Update::claimed_pair(left, right, owner)))
        });
        let overbooked = self.capacities().filter(|update| update.weight == 1);
        overbooked.map(|update| Update::capacity(update.src, COUNTED_CAPACITY)).chain(pairs)
    }

    /// The same for the prices of the vertices whose home this is. A claimed load has none.
    pub fn price_updates(&self) -> impl Iterator<Item = Update> {
        Side::BOTH.into_iter().flat_map(move |side| {
            let vertices = &self.sides[side];
            vertices.occupied().filter_map(move |slot| {
                let record = vertices.record(slot);
                let has_price = record.is_priced() && (side == Side::Right || !record.is(Flag::Booked));
                let priced = Priced { side, price: record.price(), dual: record.dual() };
                (has_price && record.is(Flag::Home)).then(|| priced.update(vertices.ids.id(slot)))
            })
        })
    }

    /// The capacities of the fleets whose home this is.
    fn capacities(&self) -> impl Iterator<Item = Update> {
        let carriers = &self.sides[Side::Right];
        let at_home = carriers.fleets().iter().filter(|&(slot, _)| carriers.record(slot).is(Flag::Home));
        at_home.map(|(slot, usage)| Update::capacity(carriers.ids.id(slot), usage.capacity))
    }

    /// Takes over a pair of another grid. Its edge may come later in the job.
    pub(super) fn import_pair(&mut self, update: &Update, found: [Option<Slot>; 2]) {
        let slots = self.admit_both([update.src, update.dst], found);
        Side::BOTH.into_iter().for_each(|side| self.sides[side].queues.idle.set(slots[side]));
        self.set_paired(slots, true);
        self.sides[Side::Left].queues.changed.set(slots[Side::Left]);
        match update.op {
            Op::ClaimedPair => self.set_owner(slots[Side::Left], update.owner),
            _ => self.sides[Side::Left].set_pair_cost(slots[Side::Left], update.weight as u8),
        }
    }

    /// Takes over the price of a vertex whose home this is. The other cells learn it when they join.
    pub(super) fn import_price(&mut self, update: &Update) {
        let Priced { side, price, dual } = Priced::of(update);
        let slot = self.sides[side].ids.find(update.src).unwrap_or_else(|| self.admit(side, update.src));
        self.sides[side].edit(slot, |record| (record.price, record.dual) = (price, dual));
        self.sides[side].queues.idle.set(slot);
    }

    /// Covers the edges anew once every copy has its home's dual value. Until then their ends had to be raised.
    pub fn end_import(&mut self) {
        for side in [Side::Right, Side::Left] {
            for slot in 0..self.sides[side].ids.slots() {
                self.sides[side].queues.stale.clear(slot);
                match side {
                    Side::Right => self.sides[side].edit(slot, |record| record.local_dual = record.dual),
                    Side::Left if self.sides[side].record(slot).is(Flag::Booked) => {}
                    Side::Left => self.cover_edges_of(side, slot),
                }
            }
        }
    }
}
