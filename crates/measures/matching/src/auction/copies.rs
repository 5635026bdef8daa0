//! New copies of a vertex get its state from its home, and copies that are no longer needed leave.

use super::market::Market;
use super::messages::{Answer, answers};
use super::ration::keeps_jobs_short;
use super::walks::{Fetched, Reach};
use crate::homes::{Pending, is_needed};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{LEAVES, USAGES};
use crate::money::Money;
use crate::store::{Flag, Slot, Vertices};
use crate::weight::Weight;

impl<W: Weight> Market<W> {
    /// Visits what a line has heard about the vertices of which this cell has a sure copy. The others get it in their answers.
    #[inline]
    pub fn for_each_sure<T: Copy>(
        &mut self,
        side: Side,
        items: impl Iterator<Item = T>,
        id: impl Fn(&T) -> u64,
        mut visit: impl FnMut(&mut Self, Slot, T),
    ) {
        self.for_each(side, items, id, |market, slot, item| {
            if market.sides[side].record(slot).is(Flag::Sure) {
                visit(market, slot, item);
            }
        });
    }

    /// Answers those who have `joined`. All of an exchange must have been heard, so that an answer is as new as every other copy.
    pub fn answer(&self, side: Side, joined: &[(Position, Slot)], outbox: &mut Outbox) {
        let vertices = &self.sides[side];
        for &(asker, slot) in joined {
            let record = vertices.record(slot);
            let [is_full, is_booked] = [Flag::Full, Flag::Booked].map(|flag| u8::from(record.is(flag)));
            let (price, margin) = match side {
                Side::Left if record.is(Flag::Booked) => (0, 0),
                Side::Left => (record.ask(), self.margin(slot)),
                Side::Right => (record.ask(), 0),
            };
            let answer = Answer::<W> { price: price.into(), margin: Money::at_least(margin), is_full, is_booked };
            outbox.send(side, asker, answers(), answer);
        }
        for &(asker, slot) in joined.iter().filter(|&&(_, slot)| vertices.record(slot).is(Flag::Fleet)) {
            outbox.send(side, asker, USAGES, vertices.usage(slot).with_more_vacated(0));
        }
    }

    /// Brings new copies up to date, and returns them. It comes first in a step, as the broadcasts in the same inbox are newer.
    ///
    /// In an import that `is_hurried`, this cell may have [announced](Self::announce) a pair of the vertex since it asked.
    pub fn hear_answers(&mut self, side: Side, pending: &mut Pending, is_hurried: bool, inbox: &Inbox) -> Vec<Slot> {
        let mut slots = Vec::with_capacity(inbox.read(side, answers::<W>()).count());
        for home in 0..self.layout.line_len(side) as Position {
            let mut usages = inbox.from(side, home, USAGES);
            for Answer { price, margin, is_full, is_booked } in inbox.from(side, home, answers::<W>()) {
                let (slot, vertices) = (pending.pop(home), &mut self.sides[side]);
                vertices.edit(slot, |record| record.set(Flag::Sure, true));
                // Of a pair that it has imported, this cell knows more than the home. So it does of its carrier's price.
                if vertices.queues.unannounced.has(slot) {
                    continue;
                }
                match (is_hurried && vertices.record(slot).is(Flag::Holds), side) {
                    // It keeps its price, or the owner in those bytes.
                    (true, Side::Left) => {
                        vertices.edit(slot, |record| record.set(Flag::Full, is_full == 1));
                        vertices.uncounted(slot).set_age(is_full);
                        continue;
                    }
                    // Another cell of a fleet may have announced a lower price after this one.
                    (true, Side::Right) if price.get() < vertices.record(slot).ask() => {
                        self.set_price(side, slot, price.get());
                    }
                    _ => {}
                }
                let vertices = &mut self.sides[side];
                vertices.edit(slot, |record| {
                    record.set_ask(record.ask().max(price.get()));
                    record.set(Flag::Full, is_full == 1);
                    record.set_age(is_full);
                    record.set(Flag::Booked, is_booked == 1);
                });
                if vertices.record(slot).is(Flag::Fleet) {
                    vertices.set_usage(slot, usages.next().expect("a fleet's answer comes with its usage"));
                } else if side == Side::Left {
                    self.set_margin(slot, margin.parts());
                }
                slots.push(slot);
            }
        }
        slots
    }

    /// Looks again at a vertex's edges, which were judged without knowing its state.
    pub fn review(&mut self, side: Side, slot: Slot) {
        if self.sides[side].queues.raised.has(slot) {
            self.cover_edges(side, slot);
        }
        let (near, far) = (&self.sides[side], &self.sides[side.other()]);
        // The best edge is enough. If that calls its other end in vain, this one is called for the others.
        let appeal = |link: &crate::store::Link<W>| {
            let other = far.record(link.neighbour());
            (!other.is(Flag::Full), self.method.scale.value(link.weight()) as i64 - other.ask() as i64)
        };
        let usable =
            near.adjacency.links(slot).filter(|it| !it.is_paired() && far.record(it.neighbour()).is_tradable());
        let Some(best) = usable.max_by_key(appeal) else { return };
        let has_others = side == Side::Right && !near.record(slot).is(Flag::Full) && near.adjacency.degree(slot) > 1;
        if has_others && appeal(&best).0 {
            self.sides[side].queues.wanted_next.set(slot);
        }
        self.attend(side.arrange(slot, best.neighbour()), best.weight(), true);
    }

    /// Drops the copies that are no longer needed, and tells each home of up to `most`. Returns how many those are.
    ///
    /// No load may have a mate whose edge has gone, as that names a record.
    pub fn leave(&mut self, side: Side, most: usize, outbox: &mut Outbox) -> u64 {
        let (mut counts, mut lap) = (vec![0; self.layout.line_len(side)], self.sides[side].queues.idle.lap());
        let mut fetched = Fetched::default();
        while let Some(slot) = self.sides[side].queues.idle.next(&mut lap) {
            self.fetch_from(side, &self.sides[side].queues.idle, slot, Reach::Entry, &mut fetched);
            let (id, record) = (self.sides[side].ids.id(slot), self.sides[side].record(slot));
            if !record.is(Flag::Home) && record.is(Flag::Sure) && self.is_unused(side, slot) {
                let home = self.layout.home_position(side, id);
                if counts[usize::from(home)] == most {
                    break;
                }
                counts[usize::from(home)] += 1;
                outbox.send(side, home, LEAVES, id);
                self.forget(side, slot);
            }
        }
        counts.into_iter().sum::<usize>() as u64
    }

    /// Drops the records at this home that nobody needs, and closes the gaps. No join or change of a pair may be under way.
    ///
    /// Unless it `is_thorough`, gaps are left for as many inserts as the job has `inserted`.
    pub fn tidy(&mut self, is_thorough: bool, inserted: u64) {
        for side in Side::BOTH {
            let (mut lap, mut fetched) = (self.sides[side].queues.idle.lap(), Fetched::default());
            while let Some(slot) = self.sides[side].queues.idle.next(&mut lap) {
                self.fetch_from(side, &self.sides[side].queues.idle, slot, Reach::Entry, &mut fetched);
                if self.is_unused(side, slot) && self.sides[side].record(slot).is(Flag::Home) {
                    self.forget(side, slot);
                }
            }
        }
        match is_thorough {
            true if self.sides.iter().any(|side| side.vacancies() > 0) => self.compact(false),
            _ if keeps_jobs_short() && self.would_compact_in_vain(inserted) => {}
            _ => self.compact_if_sparse(inserted, false),
        }
    }

    /// Whether the gaps are so few that a job like this one, which has `inserted` so many edges, would fill them again. Or else
    /// whether far more are about to come, as when a hub has left.
    fn would_compact_in_vain(&self, inserted: u64) -> bool {
        let sum = |count: fn(&Vertices<W>) -> u64| self.sides.iter().map(count).sum::<u64>();
        let (gaps, slots) = (sum(Vertices::vacancies), sum(|side| side.ids.slots().into()));
        gaps <= (4 * inserted).min(slots / 128) || sum(|side| side.queues.idle.count()) > (gaps / 4).max(slots / 64)
    }

    /// Whether an idle record can go now. One that is needed again leaves the queue.
    fn is_unused(&mut self, side: Side, slot: Slot) -> bool {
        let vertices = &mut self.sides[side];
        if is_needed(vertices, slot) || vertices.record(slot).copies() > 0 {
            vertices.queues.idle.clear(slot);
            return false;
        }
        let queues = &vertices.queues;
        ![&queues.vacated, &queues.bidding, &queues.released, &queues.unannounced].iter().any(|queue| queue.has(slot))
    }
}
