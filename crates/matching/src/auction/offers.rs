//! Offers: each cell of a line answers a call with the best that it has, and all draw the same conclusion.
//!
//! | the vertex | its new price | what follows |
//! |---|---|---|
//! | a free load | the second-best cell's offer | the best cell gets its place, and bids |
//! | a load with a pair | the best other offer | it bids afresh for its pair, or the best cell bids for a much better one |
//! | a carrier with room | just under what the first load that it has no room for would pay | the keener loads are invited |

use std::cmp::Reverse;

use super::calls::{Agenda, Called};
use super::market::{AGE_MAX, BUSY, Market};
use super::messages::{KEPT, Notice, OPEN, OWN, Offer, TAKEN, UNANSWERED, offers};
use super::quotas::Quotas;
use super::rules::{Mode, Rules, UNIT, rank};
use crate::gauge::Shortlist;
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox, push};
use crate::money::Money;
use crate::store::{Flag, Slot};
use crate::weight::Weight;
use crate::word::Word;

/// A fleet with more spare places than this is offered only every so many of the keenest loads.
const PLACES_QUOTED: usize = 32;
/// How many vertices' edges are fetched together.
const BUNCH: usize = 128;

/// A load that would take a carrier's spare place: its rank, what it would pay, its slot and the edge's weight.
type Suitor = Reverse<(u64, u64, Slot, u32)>;

impl<W: Weight> Offer<W> {
    fn rank(self) -> u64 {
        rank(self.worth.get(), self.lead.parts())
    }
}

impl<W: Weight> Market<W> {
    /// Visits calls in order with their vertices' slots and edges at hand, until `visit` says to stop.
    fn visit_calls(&mut self, side: Side, calls: &[Called], mut visit: impl FnMut(&mut Self, Slot, u16) -> bool) {
        let (mut slots, mut numbers) = ([0; BUNCH], [0; BUNCH]);
        for bunch in calls.chunks(BUNCH) {
            let mut len = 0;
            let note = |_: &mut Self, slot: Option<Slot>, call: &Called| {
                if let Some(slot) = slot {
                    (slots[len], numbers[len], len) = (slot, call.number, len + 1);
                }
            };
            self.for_each(side, bunch.iter(), |call| call.id, note);
            for at in 0..len {
                self.prefetch_ahead(side, &slots[at..len]);
                if !visit(self, slots[at], numbers[at]) {
                    return;
                }
            }
        }
    }

    /// Answers `calls`, as far as the allowance goes.
    pub fn offer(&mut self, side: Side, calls: &[Called], rules: &Rules, quotas: &Quotas, outbox: &mut Outbox) {
        let (mut left, mut made) = (quotas.rest(side, outbox) / Offer::<W>::BYTES, Vec::new());
        self.visit_calls(side, calls, |market, slot, call| {
            made.clear();
            let mut add = |worth: u64, lead, weight, kind| {
                made.push(Offer { call, worth: worth.into(), lead: Money::at_least(lead), weight: W::new(weight), kind })
            };
            match side {
                Side::Left => market.offers_for_load(slot, rules, &mut add),
                Side::Right => market.offers_for_carrier(slot, rules, quotas, &mut add),
            }
            let Some(rest) = left.checked_sub(made.len()) else {
                outbox.broadcast(side, UNANSWERED, call);
                return false;
            };
            made.iter().for_each(|&offer| outbox.broadcast(side, offers::<W>(), offer));
            left = rest;
            true
        });
    }

    fn offers_for_load(&self, load: Slot, rules: &Rules, add: &mut impl FnMut(u64, u64, u32, u8)) {
        let [loads, carriers] = &self.sides;
        let record = loads.record(load);
        if record.is(Flag::Booked) || (record.is(Flag::Full) && (rules.mode != Mode::Open || self.margin(load) == BUSY))
        {
            return;
        }
        let mut best = (0, 0, 0, TAKEN);
        loads.adjacency.links(load).for_each(|link| {
            let carrier = carriers.record(link.neighbour());
            if let Some((worth, rank)) = self.appraise(load, link, rules, best.0) {
                best = best.max((rank, worth, link.weight(), if carrier.is(Flag::Full) { TAKEN } else { OPEN }));
            } else if link.is_paired() && !record.is(Flag::Reserved) {
                // The pair counts at the price that its rivals would pay, and not at the load's own bid.
                let at_price = (u64::from(link.weight()) * UNIT).saturating_sub(carrier.ask());
                let at_rivals = record.ask().min(at_price + rules.step(link.weight())) + self.margin(load);
                let worth = if carrier.is(Flag::Fleet) { at_price } else { at_price.max(at_rivals) };
                add(worth.min(u64::from(link.weight()) * UNIT), 0, link.weight(), OWN);
            }
        });
        if let (rank_of_best @ 1.., worth, weight, kind) = best {
            add(worth, rank_of_best - rank(worth, 0), weight, kind);
        }
    }

    fn offers_for_carrier(&self, carrier: Slot, rules: &Rules, quotas: &Quotas, add: &mut impl FnMut(u64, u64, u32, u8)) {
        let Some((spare, stride)) = self.spare_places(carrier, rules) else {
            if self.sides[Side::Right].record(carrier).is(Flag::Fleet) && rules.mode == Mode::Open {
                self.weakest_seats(carrier, 1, rules).for_each(|seat| add(seat.limit.get(), 0, 1, OWN));
            }
            return;
        };
        let share = (2 * spare / self.layout.line_len(Side::Right) + 2).min(spare + 1);
        for &Reverse((rank_of_load, pays, _, weight)) in
            self.suitors(carrier, share.min(quotas.shortlist), rules).iter().step_by(stride)
        {
            add(pays, rank_of_load - rank(pays, 0), weight, OPEN);
        }
    }

    /// How many places a carrier has to offer, if any, and for how many of them one offer stands.
    fn spare_places(&self, carrier: Slot, rules: &Rules) -> Option<(usize, usize)> {
        let spare = usize::try_from(self.sides[Side::Right].usage(carrier).spare()).ok()?;
        (spare > 0 && rules.mode != Mode::Ascending).then(|| (spare, spare.div_ceil(PLACES_QUOTED)))
    }

    /// Up to `most` loads of this cell that would pay most for a place of `carrier`, the keenest first.
    fn suitors(&self, carrier: Slot, most: usize, rules: &Rules) -> Vec<Suitor> {
        let ([loads, carriers], mut keenest) = (&self.sides, Shortlist::new(most));
        carriers.adjacency.links(carrier).for_each(|link| {
            let (slot, weight, load) = (link.neighbour(), link.weight(), loads.record(link.neighbour()));
            // It must gain a step by coming.
            let pays = (u64::from(weight) * UNIT).saturating_sub(load.ask() + rules.step(weight) * knob!("COME", 1));
            let pays = match load.is(Flag::Full) {
                _ if link.is_paired() || !load.is_tradable() => 0,
                false => pays.max(1),
                true if pays == 0 || rules.mode != Mode::Open => 0,
                true if self.margin(slot) == BUSY => 0,
                true => pays.saturating_sub(if self.margin(slot) > knob!("MARGINMIN", 0) * rules.step(weight) || self.is_narrow([slot, carrier]) { self.margin(slot) } else { 0 }),
            };
            if pays > 0 {
                keenest.offer(Reverse((
                    rank(pays, rules.lead(weight, !load.is(Flag::Full), [slot, carrier])),
                    pays,
                    slot,
                    weight,
                )));
            }
        });
        keenest.into_sorted()
    }

    /// Draws the conclusions from a line's offers.
    pub fn hear_offers(&mut self, side: Side, agenda: &mut Agenda<W>, rules: &Rules, quotas: &Quotas, inbox: &Inbox) {
        let (calls, unanswered) = (std::mem::take(&mut agenda.called[side]), inbox.read(side, UNANSWERED).min());
        let (calls, later) =
            calls.split_at(calls.partition_point(|it| unanswered.is_none_or(|first| it.number < first)));
        self.put_off(side, later);
        let positions = 0..self.layout.line_len(side) as Position;
        let mut senders = Vec::from_iter(positions.map(|at| (at, inbox.from(side, at, offers::<W>()).peekable())));
        let mut made = Vec::new();
        self.visit_calls(side, calls, |market, slot, call| {
            made.clear();
            for (position, offers) in &mut senders {
                while let Some(offer) = offers.next_if(|it| it.call <= call) {
                    made.extend((offer.call == call).then_some((*position, offer)));
                }
            }
            let record = market.sides[side].record(slot);
            match side {
                _ if record.is(Flag::Booked) => {}
                Side::Left if record.is(Flag::Full) => market.reconsider(slot, &made, agenda, rules, quotas),
                Side::Left => market.award(slot, &made),
                Side::Right => market.advertise(slot, &mut made, rules, quotas),
            }
            true
        });
    }

    /// Gives a free load's place to the cell with the best offer.
    fn award(&mut self, load: Slot, offers: &[(Position, Offer<W>)]) {
        let (best, second) = best_two(offers);
        self.set_price(Side::Left, load, second);
        let Some((winner, _)) = best else {
            return self.sides[Side::Left].uncounted(load).set_age(1);
        };
        self.count_places(Side::Left, load, 1);
        self.set_margin(load, BUSY);
        if winner == self.here[Side::Left] {
            self.sides[Side::Left].queues.bidding.set(load);
        }
    }

    /// Lets a load that has a pair try for a much better one, or else bid afresh for its own.
    fn reconsider(
        &mut self,
        load: Slot,
        offers: &[(Position, Offer<W>)],
        agenda: &mut Agenda<W>,
        rules: &Rules,
        quotas: &Quotas,
    ) {
        let Some(&(_, own)) = offers.iter().find(|(_, offer)| offer.kind == OWN) else { return };
        let ((best, second), kept, step) = (best_two(offers), own.worth.get(), rules.step(own.weight.get()));
        let is_better = |&(_, offer): &(_, Offer<W>)| match offer.kind {
            OPEN => offer.worth.get() > kept + step * knob!("MOVEOPEN", 4) / 4,
            // Any cycle of evictions that gains weight can begin with a load that moves to a heavier edge.
            _ => offer.weight.get() > own.weight.get() && offer.worth.get() > kept + step * knob!("MOVETAKEN", 8) / 4,
        };
        if let Some((winner, offer)) = best.filter(is_better) {
            self.sides[Side::Left].uncounted(load).set_age(if offer.kind == TAKEN { AGE_MAX } else { 1 });
            self.set_price(Side::Left, load, second.max(kept));
            self.set_margin(load, 0);
            if winner == self.here[Side::Left] {
                self.sides[Side::Left].queues.moving.set(load);
            }
            return;
        }
        let old_price = self.sides[Side::Left].record(load).ask();
        let elsewhere = best.map_or(0, |(_, offer)| offer.worth.get()).max(second);
        self.set_price(Side::Left, load, elsewhere);
        let kept = if knob!("KEEPM", 0) == 1 { kept.min(elsewhere + self.margin(load)) } else { kept };
        self.set_margin(load, kept.saturating_sub(elsewhere));
        let Some(link) = self.pair_of(load) else { return };
        let (carriers, full) = (&self.sides[Side::Right], u64::from(link.weight()) * UNIT);
        let (carrier, step) = (carriers.record(link.neighbour()), rules.step(link.weight()));
        let bid = (full + step * knob!("LIFT", 4) / 4).saturating_sub(elsewhere).min(full);
        let may_fall = knob!("OPENFALL", 0) == 1 && best.is_some_and(|(_, it)| it.kind == OPEN) || rules.haste > 0 || self.is_narrow([load, link.neighbour()]);
        let bid = if may_fall && bid + knob!("LOWER", 8) * step / 4 < carrier.ask() {
            bid
        } else {
            bid.max(carrier.ask().saturating_sub(step * knob!("LEAK", 0) / 4).min(full))
        };
        if carrier.is(Flag::Fleet) {
            // Only the weakest pairs set its price.
            if bid != carrier.ask() && full.saturating_sub(old_price) <= carrier.ask() + step * knob!("FLEETCALL", 1) || bid < carrier.ask() {
                self.sides[Side::Right].queues.wanted.set(link.neighbour());
            }
        } else if bid != carrier.ask() && agenda.notices[Side::Right].len() < quotas.notices {
            let id = carriers.ids.id(link.neighbour());
            push(&mut agenda.notices[Side::Right], Notice { id, price: bid.into(), margin: Money::ZERO, kind: KEPT });
        }
    }

    /// Prices a carrier's spare places so that just enough loads want them, and invites those.
    ///
    /// A load that has a pair is not invited at the first call, since a free one often turns up and then no pair need change.
    fn advertise(&mut self, carrier: Slot, offers: &mut [(Position, Offer<W>)], rules: &Rules, quotas: &Quotas) {
        let weakest = offers.iter().filter(|(_, offer)| offer.kind == OWN).map(|(_, offer)| offer.worth.get()).min();
        let (spare, stride) = match (self.spare_places(carrier, rules), weakest) {
            (Some(places), None) => places,
            (None, Some(limit)) if limit > self.sides[Side::Right].record(carrier).ask() || knob!("FLEETFALL", 0) == 1 => {
                let neediest = self.set_price(Side::Right, carrier, limit);
                return self.attend_link(Side::Right, carrier, neediest);
            }
            // It has filled or been vacated since the offers were made, and in the latter case it has been called again.
            _ => return,
        };
        offers.sort_unstable_by_key(|&(position, offer)| Reverse((offer.rank(), offer.worth.get(), position)));
        let (taken, rest) = offers.split_at(spare.div_ceil(stride).min(offers.len()));
        let price = rest
            .first()
            .map_or(0, |next| taken.iter().fold(next.1.worth.get(), |least, it| least.min(it.1.worth.get())));
        let price = price.saturating_sub(rest.first().map_or(0, |it| rules.step(it.1.weight.get())) * knob!("CUT", 0));
        let neediest = self.set_price(Side::Right, carrier, price);
        let carriers = &mut self.sides[Side::Right];
        let record = carriers.record(carrier);
        carriers.uncounted(carrier).set_age(record.age().max(1) + 1);
        if taken.is_empty() {
            return self.attend_link(Side::Right, carrier, neediest.filter(|_| rules.mode == Mode::Open));
        }
        if record.is(Flag::Home) {
            carriers.queues.moving.set(carrier);
        }
        let own = taken.iter().filter(|&&(position, _)| position == self.here[Side::Right]).count() * stride;
        let own = if record.age() < 2 && knob!("STANDBY", 0) == 2 { own.max(1) } else { own };
        if own > 0 {
            for Reverse((_, _, load, _)) in self.suitors(carrier, own.min(quotas.shortlist), rules) {
                let loads = &mut self.sides[Side::Left];
                if !loads.record(load).is(Flag::Full) {
                    loads.queues.wanted.set(load);
                    loads.uncounted(load).set_age(record.age().min(1));
                } else if record.age() >= knob!("PATIENCE", 2) as u8 {
                    loads.queues.moving.set(load);
                    loads.uncounted(load).set_age(1);
                } else if knob!("STANDBY", 0) > 0 {
                    loads.queues.wanted.set(load);
                }
            }
        }
    }
}

/// The best offer for a load, its own pair aside, and the most that any other is worth.
fn best_two<W: Weight>(offers: &[(Position, Offer<W>)]) -> (Option<(Position, Offer<W>)>, u64) {
    let others = || offers.iter().copied().filter(|(_, offer)| offer.kind != OWN);
    let best = others().max_by_key(|(_, offer)| offer.rank());
    let rest = others().filter(|&(position, _)| best.is_some_and(|best| best.0 != position));
    (best, rest.map(|(_, offer)| offer.worth.get()).max().unwrap_or(0))
}
