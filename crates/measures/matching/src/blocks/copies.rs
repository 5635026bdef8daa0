//! What a cell knows of the vertices of its edges, and how it keeps those edges covered.
//!
//! All copies of a vertex have the price and the address that its owner last posted. Where an edge outweighs its ends' prices, the cell
//! *raises* one end in its own copy. Every change keeps all edges covered at once, so prices and raises always add up to a bound.
//! Looking at a vertex's edges again only makes that bound tighter, and can wait.

use std::io;

use roundhouse_model::CellId;
use roundhouse_rounds::{Loader, Saver, ensure};

use super::records::{Address, Order, Posting, Price};
use super::roster::{fit, outgrows_marks};
use crate::facts::Method;
use crate::layout::Side;
use crate::lists::push;
use crate::money::Money;
use crate::solver::{Tenure, UNIT};
use crate::store::{Gaps, Marks, Slot, Striped, Tracked};
use crate::word::packed;

/// Up to so many lowered capacities of a batch are seen to in its first cycle. If there are more, they all take a second.
const LOWERED_MAX: usize = 64;

#[derive(Clone, Copy)]
pub enum Flag {
    /// The home counts this copy, which hears all postings from then on.
    Joined = 4,
    /// It has heard one.
    Known = 8,
    /// The vertex has no place that is not claimed, so its edges need no cover.
    Closed = 16,
    /// It is a load, and its pair is on one of this cell's edges.
    Paired = 32,
    /// That pair is claimed.
    Claimed = 64,
    /// The vertex has a spare place.
    Spare = 128,
}

packed! {
    /// The two lowest `flags` are the tenure of a load's pair.
    Copy { price: Price, raise: Money, address: Address, flags: u8, order: Order }
}

impl Copy {
    #[inline]
    pub fn is(self, flag: Flag) -> bool {
        self.flags & flag as u8 != 0
    }

    #[inline]
    pub fn set(&mut self, flag: Flag, is_set: bool) {
        self.flags = if is_set { self.flags | flag as u8 } else { self.flags & !(flag as u8) };
    }

    pub fn tenure(self) -> Tenure {
        Tenure::of(self.flags)
    }

    #[inline]
    pub fn raise(self) -> i64 {
        self.raise.parts() as i64
    }

    #[inline]
    pub fn cover(self) -> i64 {
        self.price.get() + self.raise()
    }
}

packed! {
    /// A load's pair, with the weight that readers have been shown. That is 0 for one from another grid.
    Mate { carrier: Slot, weight: u32 }
}

packed! {
    /// A carrier's title rests with the pair of this `load`, if it rests here.
    Berth { load: Slot, capacity: u32 }
}

/// The work that waits for the copies of one side.
#[derive(Default)]
pub struct Queues {
    pub unjoined: Marks,
    /// To be looked at soon.
    pub due: Marks,
    /// To be looked at in turn.
    pub raised: Marks,
    /// Those with an edge that this batch has made outweigh its prices.
    hit: Marks,
    /// Loads whose pair's edge this batch has changed, and carriers whose capacity it has.
    pub changed: Marks,
}

#[derive(Default)]
pub struct Copies {
    here: CellId,
    pub sides: [Tracked<Copy>; 2],
    pub mates: Tracked<Mate>,
    pub berths: Tracked<Berth>,
    pub queues: [Queues; 2],
    /// Loads whose block may have an edge that has changed.
    pub stale: Marks,
    /// Loads whose resting pair may not bear its prices.
    pub doubtful: Marks,
    /// Loads for which this cell may bid in the next cycle.
    pub permitted: Marks,
    /// Loads whose pair is not [`Tenure::Old`].
    tenured: Marks,
    /// The sum of all raises, each times its vertex's capacity.
    pub raises: i128,
    /// No edge here has ever weighed more.
    pub heaviest: u32,
    /// The first carriers whose capacity this batch has lowered.
    lowered: Vec<Slot>,
}

impl Copies {
    pub fn new(here: CellId) -> Self {
        Self { here, ..Self::default() }
    }

    pub fn capacity(&self, side: Side, slot: Slot) -> u32 {
        if side == Side::Left { 1 } else { self.berths[slot].capacity }
    }

    /// The carrier of a load's pair, if that is on one of this cell's edges.
    #[inline]
    pub fn mate(&self, load: Slot) -> Option<Slot> {
        self.sides[Side::Left][load].is(Flag::Paired).then(|| self.mates[load].carrier)
    }

    pub fn set_mate(&mut self, load: Slot, mate: Option<Mate>) {
        self.sides[Side::Left][load].set(Flag::Paired, mate.is_some());
        self.mates[load] = mate.unwrap_or_default();
    }

    /// The carrier of a load's pair, if that rests here.
    pub fn resting(&self, load: Slot) -> Option<Slot> {
        self.mate(load).filter(|_| { self.sides[Side::Left][load].address } == Address::edge(self.here))
    }

    /// The load with whose pair a carrier's title rests here.
    pub fn titled(&self, carrier: Slot) -> Option<Slot> {
        ({ self.sides[Side::Right][carrier].address } == Address::edge(self.here)).then(|| self.berths[carrier].load)
    }

    pub fn set_tenure(&mut self, load: Slot, tenure: Tenure) {
        let copy = &mut self.sides[Side::Left][load];
        copy.flags = copy.flags & !3 | tenure as u8;
        if tenure != Tenure::Old {
            self.tenured.set(load);
        }
    }

    /// Has a copy cover at least so much.
    #[inline]
    pub fn set_cover(&mut self, side: Side, slot: Slot, cover: i64) {
        let copy = self.sides[side][slot];
        let raise = Money::at_least((cover - copy.price.get()).max(0) as u64);
        if raise != { copy.raise } {
            self.raises += i128::from(raise.parts() as i64 - copy.raise()) * i128::from(self.capacity(side, slot));
            self.sides[side][slot].raise = raise;
            let raised = &mut self.queues[side].raised;
            if raise == Money::ZERO { raised.clear(slot) } else { raised.set(slot) }
        }
    }

    /// Takes a vertex's new price and address.
    #[inline]
    pub fn hear(&mut self, side: Side, slot: Slot, Posting { price, address, order, has_spare, .. }: Posting) {
        let copy = &mut self.sides[side][slot];
        let old = *copy;
        (copy.price, copy.address) = (price, address);
        copy.order = if order == Order::NONE && address == { old.address } { old.order } else { order };
        copy.set(Flag::Known, true);
        copy.set(Flag::Spare, has_spare == 1);
        self.set_cover(side, slot, if old.is(Flag::Closed) { 0 } else { old.cover() });
        let is_fleet = self.capacity(side, slot) > 1;
        let (has_fallen, has_risen) = (price.get() < old.cover(), price.get() > old.price.get());
        if order != Order::NONE || has_fallen || (has_risen && is_fleet) || !old.is(Flag::Known) || has_spare == 1 {
            self.queues[side].due.set(slot);
        }
        match (side, self.mate(if side == Side::Left { slot } else { return })) {
            (_, Some(carrier)) if address == Address::edge(self.here) => {
                self.doubtful.set(slot);
                if self.titled(carrier).is_none() {
                    self.berths[carrier].load = slot;
                }
            }
            _ => {}
        }
    }

    pub fn hear_gate(&mut self, side: Side, slot: Slot, is_closed: bool) {
        if self.sides[side][slot].is(Flag::Closed) != is_closed {
            self.sides[side][slot].set(Flag::Closed, is_closed);
            self.set_cover(side, slot, if is_closed { 0 } else { i64::from(self.heaviest) * UNIT });
            self.queues[side].due.set(slot);
        }
    }

    /// Forgets all about a vertex that has no edge here.
    pub fn forget(&mut self, side: Side, slot: Slot) {
        self.set_cover(side, slot, 0);
        self.sides[side][slot] = Copy::default();
        self.marks_mut(side).for_each(|marks| marks.clear(slot));
    }

    /// The lowered carriers that are to be counted at once. A column's cells agree on them, although each reads a move in its own order.
    pub fn take_lowered(&mut self) -> Vec<Slot> {
        Some(std::mem::take(&mut self.lowered)).filter(|all| all.len() <= LOWERED_MAX).unwrap_or_default()
    }

    pub fn end_job(&mut self) {
        while let Some(load) = self.tenured.pop() {
            self.set_tenure(load, Tenure::Old);
        }
        self.queues.iter_mut().for_each(|queues| queues.hit.clear_all());
    }

    /// Follows facts that have closed their `gaps`.
    pub fn compact(&mut self, gaps: &[Gaps; 2]) {
        for load in 0..self.mates.len() {
            if let Some(carrier) = self.mate(load) {
                self.mates[load].carrier = gaps[Side::Right].lower(carrier);
            }
        }
        for carrier in 0..self.berths.len() {
            self.berths[carrier].load = self.titled(carrier).map_or(0, |load| gaps[Side::Left].lower(load));
        }
        self.mates.retain(|load, _| !gaps[Side::Left].has(load));
        self.berths.retain(|carrier, _| !gaps[Side::Right].has(carrier));
        for side in Side::BOTH {
            self.sides[side].retain(|slot, _| !gaps[side].has(slot));
            self.marks_mut(side).for_each(|marks| marks.renumber(|slot| gaps[side].lower(slot)));
            self.fit_marks(side);
        }
    }

    fn marks_mut(&mut self, side: Side) -> impl Iterator<Item = &mut Marks> {
        let Queues { unjoined, due, raised, hit, changed } = &mut self.queues[side];
        let of_loads = [&mut self.stale, &mut self.doubtful, &mut self.permitted, &mut self.tenured];
        [unjoined, due, raised, hit, changed]
            .into_iter()
            .chain(of_loads.into_iter().filter(move |_| side == Side::Left))
    }

    fn fit_marks(&mut self, side: Side) {
        let slots = self.sides[side].len();
        fit(self.marks_mut(side), slots);
    }

    pub fn striped(&self) -> [&dyn Striped; 4] {
        [&self.sides[0], &self.sides[1], &self.mates, &self.berths]
    }

    pub fn striped_mut(&mut self) -> [&mut dyn Striped; 4] {
        let [loads, carriers] = &mut self.sides;
        [loads, carriers, &mut self.mates, &mut self.berths]
    }

    /// Writes all but the arrays. Even an empty queue has its turn.
    pub fn save_head(&self, saver: &mut Saver) -> io::Result<()> {
        saver.record(self.raises)?;
        saver.record(self.heaviest)?;
        for (side, Queues { unjoined, due, raised, hit, changed }) in Side::BOTH.into_iter().zip(&self.queues) {
            let of_loads = [&self.stale, &self.doubtful, &self.permitted, &self.tenured]
                .into_iter()
                .filter(|_| side == Side::Left);
            [unjoined, due, raised, hit, changed]
                .into_iter()
                .chain(of_loads)
                .try_for_each(|marks| marks.save(saver))?;
        }
        Ok(())
    }

    /// Reads that, once the arrays have their lengths.
    pub fn load_head(&mut self, loader: &mut Loader) -> io::Result<()> {
        ensure([self.mates.len(), self.berths.len()] == self.sides.each_ref().map(Tracked::len), "its sizes differ")?;
        (self.raises, self.heaviest) = (loader.record()?, loader.record()?);
        for side in Side::BOTH {
            self.fit_marks(side);
            self.marks_mut(side).try_for_each(|marks| marks.load(loader))?;
        }
        Ok(())
    }

    /// Raises one end of an edge by its `excess`. That is the carrier if this is its second such edge, as when a truck has moved.
    #[cold]
    fn cover_edge(&mut self, edge @ [load, carrier]: [Slot; 2], excess: i64) {
        let [is_load_hit, is_carrier_hit] = Side::BOTH.map(|side| self.queues[side].hit.has(edge[side]));
        let [is_load_new, is_carrier_new] = Side::BOTH.map(|side| !self.sides[side][edge[side]].is(Flag::Known));
        let takes_it = match self.berths[carrier].capacity {
            0 => true,
            1 => !is_load_new && (is_carrier_new || (is_carrier_hit && !is_load_hit)),
            _ => false,
        };
        let (side, slot) = if takes_it { (Side::Right, carrier) } else { (Side::Left, load) };
        self.set_cover(side, slot, self.sides[side][slot].cover() + excess);
        self.queues[side].due.set(slot);
        self.queues[side].hit.set(slot);
        self.queues[Side::Right].hit.set(carrier);
    }
}

impl Method for Copies {
    fn add_vertex(&mut self, side: Side, slot: Slot) {
        if slot == self.sides[side].len() {
            self.sides[side].push(Copy::default());
            match side {
                Side::Left => self.mates.push(Mate::default()),
                Side::Right => self.berths.push(Berth { load: 0, capacity: 1 }),
            }
            if outgrows_marks(slot) {
                self.fit_marks(side);
            }
        }
    }

    fn note_capacity(&mut self, carrier: Slot, capacity: u32) {
        let old = self.berths[carrier].capacity;
        self.berths[carrier].capacity = capacity;
        self.raises += i128::from(self.sides[Side::Right][carrier].raise()) * (i128::from(capacity) - i128::from(old));
        self.queues[Side::Right].changed.set(carrier);
        self.queues[Side::Right].due.set(carrier);
        if capacity < old && self.lowered.len() <= LOWERED_MAX {
            push(&mut self.lowered, carrier);
        }
    }

    #[inline]
    fn note_edge(&mut self, edge @ [load, carrier]: [Slot; 2], weight: Option<u32>) {
        let ends @ [left, right] = Side::BOTH.map(|side| self.sides[side][edge[side]]);
        if left.is(Flag::Paired) && { self.mates[load].carrier } == carrier {
            self.queues[Side::Left].changed.set(load);
            if weight.is_none() {
                self.set_tenure(load, Tenure::Interrupted);
            }
        } else if { left.address } == { right.address } && left.address.in_block().is_some() {
            self.stale.set(load);
        }
        let Some(weight) = weight else { return };
        self.heaviest = self.heaviest.max(weight);
        for side in Side::BOTH.into_iter().filter(|&side| !ends[side].is(Flag::Joined)) {
            self.queues[side].unjoined.set(edge[side]);
        }
        if left.is(Flag::Spare) && right.is(Flag::Spare) {
            self.queues[Side::Left].due.set(load);
        }
        let excess = i64::from(weight) * UNIT - left.cover() - right.cover();
        if excess > 0 && !left.is(Flag::Closed) && !right.is(Flag::Closed) {
            self.cover_edge(edge, excess);
        }
    }

    fn adopt(&mut self, [load, carrier]: [Slot; 2]) {
        self.set_mate(load, Some(Mate { carrier, weight: 0 }));
        self.sides[Side::Left][load].address = Address::edge(self.here);
        self.queues[Side::Left].changed.set(load);
    }

    #[inline]
    fn prefetch(&self, side: Side, slot: Slot) {
        self.sides[side].prefetch(slot);
    }
}
