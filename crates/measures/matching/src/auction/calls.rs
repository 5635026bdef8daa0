//! Calls: a cell asks a line to look at one of its vertices, often as it gives a place back.

use std::io;

use roundhouse_rounds::{Loader, Saver};

use super::market::{AGE_MAX, Market, SWEPT};
use super::messages::{CALLS, Call, Notice, VACATED};
use super::totals::Counts;
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::store::{Flag, Slot};
use crate::weight::Weight;
use crate::word::packed;

packed! {
    /// A call that this cell must answer, and its place among all that the line has heard.
    Called { id: u64, number: u16 }
}

packed! {
    /// How many bidders have found a fleet full.
    Demand { carrier: u64, bidders: u32 }
}

/// What a cell has heard in one exchange, and must act on in the next. A batch may come between, so it names no slot.
#[derive(Default)]
pub struct Agenda<W> {
    pub called: [Vec<Called>; 2],
    pub notices: [Vec<Notice<W>>; 2],
    pub demands: Vec<Demand>,
    /// For each side, how many vertices with pairs are due to be called, and the slot where the search for them goes on.
    pub sweep: [[u32; 2]; 2],
}

impl<W: Weight> Agenda<W> {
    pub fn len(&self) -> u64 {
        let of_sides = Side::BOTH.map(|side| self.called[side].len() + self.notices[side].len());
        (of_sides[0] + of_sides[1] + self.demands.len()) as u64
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        self.called.iter().try_for_each(|list| saver.list(list))?;
        self.notices.iter().try_for_each(|list| saver.list(list))?;
        saver.list(&self.demands)?;
        saver.record(self.sweep)
    }

    pub fn load(loader: &mut Loader) -> io::Result<Self> {
        let (called, notices) = ([loader.list()?, loader.list()?], [loader.list()?, loader.list()?]);
        Ok(Self { called, notices, demands: loader.list()?, sweep: loader.record()? })
    }
}

impl<W: Weight> Market<W> {
    /// Gives back up to `most` places, and returns how many.
    pub fn give_back(&mut self, side: Side, most: usize, counts: &mut Counts, outbox: &mut Outbox) -> usize {
        let (mut lap, mut count) = (self.sides[side].queues.vacated.lap(), 0);
        while count < most
            && let Some(slot) = self.sides[side].queues.vacated.next(&mut lap)
        {
            while count < most && self.sides[side].queues.vacated.has(slot) && !self.sides[side].queues.pinned.has(slot)
            {
                self.take_vacated(side, slot);
                outbox.broadcast(side, VACATED, self.call_for(side, slot, true, counts));
                count += 1;
            }
        }
        count
    }

    /// Makes up to `most` of the calls that are waiting, first for the vertices that have room. At most `full_max` are for others.
    ///
    /// If more loads wait than two jobs call, those that have not had their first chance go before the rest.
    pub fn call(&mut self, side: Side, mut most: usize, full_max: usize, counts: &mut Counts, outbox: &mut Outbox) {
        let is_crowded = side == Side::Left && self.sides[side].queues.wanted.count() > 4 * most as u64;
        for (is_full, age_max) in [(false, 0), (false, AGE_MAX), (true, AGE_MAX)].into_iter().skip((!is_crowded).into())
        {
            most = if is_full { most.min(full_max) } else { most };
            let mut lap = self.sides[side].queues.wanted.lap();
            while most > 0
                && let Some(slot) = self.sides[side].queues.wanted.next(&mut lap)
            {
                let record = self.sides[side].record(slot);
                if self.sides[side].queues.unasked.has(slot) {
                    // The home would not know the vertex. The copy's edges are reviewed when its answer comes.
                    self.sides[side].queues.wanted.clear(slot);
                } else if record.is(Flag::Full) == is_full && record.age() <= age_max {
                    outbox.broadcast(side, CALLS, self.call_for(side, slot, false, counts));
                    most -= 1;
                }
            }
        }
        let queues = &mut self.sides[side].queues;
        queues.wanted.take_all(&mut queues.wanted_next);
    }

    fn call_for(&mut self, side: Side, slot: Slot, is_vacated: bool, counts: &mut Counts) -> Call {
        let vertices = &mut self.sides[side];
        vertices.queues.wanted.clear(slot);
        let age = vertices.record(slot).age();
        counts.work += 1;
        counts.first_chances += u64::from(age == 0 && (is_vacated || !vertices.record(slot).is(Flag::Full)));
        Call { id: vertices.ids.id(slot), age }
    }

    /// How many of the vertices in this cell's queues have been left free by an update, and have not had a chance since.
    pub fn first_chances(&self, agenda: &Agenda<W>) -> u64 {
        let of_side = |side: Side| {
            let (vertices, it) = (&self.sides[side], &self.sides[side].queues);
            let called = agenda.called[side].iter().filter_map(|call| vertices.ids.find(call.id));
            let wanted = it.wanted.iter().chain(it.wanted_next.iter()).chain(called);
            let free = wanted.filter(|&slot| !vertices.record(slot).is(Flag::Full)).chain(it.vacated.iter());
            free.chain(it.bidding.iter()).filter(|&slot| vertices.record(slot).age() == 0).count() as u64
        };
        of_side(Side::Left) + of_side(Side::Right)
    }

    /// Notes that the free loads from another grid have had their first chance, unless a spare place is beside them.
    pub fn age_imported_loads(&mut self) {
        let [loads, carriers] = &mut self.sides;
        for load in 0..loads.ids.slots() {
            if loads.queues.wanted.has(load)
                && loads.adjacency.links(load).all(|it| carriers.record(it.neighbour()).is(Flag::Full))
            {
                loads.uncounted(load).set_age(1);
            }
        }
    }

    /// Takes back the places that were vacated, and returns all calls that concern this cell.
    pub fn hear_calls(&mut self, side: Side, inbox: &Inbox) -> Vec<(Slot, u16)> {
        let calls = || inbox.read(side, VACATED).chain(inbox.read(side, CALLS));
        let (vacated_count, mut heard) = (inbox.read(side, VACATED).count(), Vec::with_capacity(calls().count()));
        let visit = |market: &mut Self, slot: Slot, (number, call): (usize, Call)| {
            // A copy that has asked its home will be sure by the time the offers come.
            if market.sides[side].queues.unasked.has(slot) {
                return;
            }
            if number < vacated_count && market.sides[side].record(slot).is(Flag::Sure) {
                market.count_places(side, slot, -1);
            }
            market.sides[side].uncounted(slot).set_age(call.age);
            heard.push((slot, number as u16));
        };
        self.for_each(side, calls().enumerate(), |(_, call)| call.id, visit);
        heard
    }

    /// The first of the calls that were `heard` for each vertex. They make this cell's own calls for them needless.
    pub fn first_calls(&mut self, side: Side, mut heard: Vec<(Slot, u16)>) -> Vec<Called> {
        let vertices = &mut self.sides[side];
        heard.iter().for_each(|&(slot, _)| vertices.queues.wanted.set(slot));
        heard.retain(|&(slot, _)| {
            let is_first = vertices.queues.wanted.has(slot);
            vertices.queues.wanted.clear(slot);
            is_first
        });
        heard.iter().map(|&(slot, number)| Called { id: vertices.ids.id(slot), number }).collect()
    }

    /// Queues a call for every vertex whose home this is.
    pub fn call_all(&mut self) {
        for vertices in &mut self.sides {
            for slot in 0..vertices.ids.slots() {
                if vertices.record(slot).is(Flag::Home) {
                    vertices.queues.wanted.set(slot);
                }
            }
        }
    }

    /// Has the homes make calls again that the line could not answer.
    pub fn put_off(&mut self, side: Side, calls: &[Called]) {
        let again = |market: &mut Self, slot, _| {
            if market.sides[side].record(slot).is(Flag::Home) {
                market.sides[side].queues.wanted.set(slot);
            }
        };
        self.for_each_sure(side, calls.iter(), |call| call.id, again);
    }

    /// Queues calls for the next few vertices whose pairs are here, while fewer than `most` calls are waiting.
    ///
    /// A load will bid afresh for its own pair, which lifts the prices where carriers are scarce. A carrier will become cheaper
    /// where loads are. Otherwise each such step of a price would undo a pair.
    pub fn sweep(&mut self, side: Side, [due, cursor]: &mut [u32; 2], most: usize) {
        let (vertices, due) = (&mut self.sides[side], u64::from(std::mem::take(due)));
        let (slots, enough) = (vertices.ids.slots(), (vertices.queues.wanted.count() + due).min(most as u64));
        for _ in 0..u64::from(slots).min(64 * due) {
            if vertices.queues.wanted.count() >= enough {
                break;
            }
            *cursor = if *cursor + 1 < slots { *cursor + 1 } else { 0 };
            let record = vertices.record(*cursor);
            if record.is(Flag::Holds) && !record.is(Flag::Booked) {
                vertices.queues.wanted.set(*cursor);
                vertices.uncounted(*cursor).set_age([1, SWEPT][side]);
            }
        }
    }
}
