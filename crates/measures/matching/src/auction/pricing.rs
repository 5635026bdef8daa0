//! What a line concludes from its cells' offers for one vertex.
//!
//! | the vertex | its new price | what follows |
//! |---|---|---|
//! | a free load | the second-best cell's offer | the best cell gets its place, and bids |
//! | a load with a pair | the best other offer | it bids afresh for its pair, or the best cell bids for a much better one |
//! | a carrier with room | what the first load that it has no room for would pay | the keener loads are invited |
//! | a full carrier, in a sweep | a step nearer to what its best rival would pay | its load becomes harder to lure away |
//! | a full fleet, otherwise | what its weakest pair would pay | |

use std::cmp::Reverse;

use super::calls::Agenda;
use super::market::{AGE_MAX, BUSY, Market, PATIENT_AGE, SWEPT};
use super::messages::{DEFERRED, GUESSED, KEPT, Notice, OPEN, OWN, Offer, TAKEN};
use super::quotas::Quotas;
use super::rules::{FALL_STEPS, Mode, Rules};
use crate::layout::{Position, Side};
use crate::lists::push;
use crate::money::Money;
use crate::store::{Flag, Slot};
use crate::weight::Weight;

/// How many steps a load that has a pair must gain, to undo another's as well as its own.
const EVICTING_MOVE_STEPS: u64 = 3;
/// The age from which a carrier mostly invites loads that have pairs. While searches are rationed, it rests then.
const LURING_AGE: u8 = 2;

/// Each cell's offers for one vertex.
type Offers<W> = [(Position, Offer<W>)];

impl<W: Weight> Market<W> {
    /// Gives a free load's place to the cell with the best offer. A tired load may rest there instead.
    pub fn award(&mut self, load: Slot, offers: &Offers<W>) {
        let (best, second) = best_two(offers);
        if let Some((winner, offer)) = best.filter(|(_, offer)| offer.kind == DEFERRED) {
            self.set_price(Side::Left, load, offer.worth.get().max(second));
            if winner == self.here[Side::Left] {
                self.sides[Side::Left].queues.resting.set(load);
            }
            return;
        }
        self.set_price(Side::Left, load, second);
        let Some((winner, offer)) = best else {
            return self.sides[Side::Left].uncounted(load).set_age(1);
        };
        self.count_places(Side::Left, load, 1);
        self.set_margin(load, BUSY);
        if winner == self.here[Side::Left] {
            // After a guess the cell keeps the place only if its edge turns out as good as the second offer.
            let queues = &mut self.sides[Side::Left].queues;
            if offer.kind == GUESSED { &mut queues.vacated } else { &mut queues.bidding }.set(load);
        }
    }

    /// Lets a load that has a pair try for a much better one, or else bid afresh for its own.
    pub fn reconsider(
        &mut self,
        load: Slot,
        offers: &Offers<W>,
        agenda: &mut Agenda<W>,
        rules: &Rules,
        quotas: &Quotas,
    ) {
        let Some(&(_, own)) = offers.iter().find(|(_, offer)| offer.kind == OWN) else { return };
        let ((best, second), kept, step) = (best_two(offers), own.worth.get(), rules.step(own.weight.get()));
        let is_better = |&(_, offer): &(_, Offer<W>)| match offer.kind {
            _ if offer.worth.get() <= kept + rules.toll(offer.weight.get()) => false,
            OPEN => offer.worth.get() > kept + step,
            // Any cycle of evictions that gains weight can begin with a load that moves to a heavier edge.
            // A path from a free load cannot, if that has bid the carrier's price up to its whole worth.
            _ => {
                (rules.is_searching || offer.weight.get() > own.weight.get())
                    && offer.worth.get() > kept + EVICTING_MOVE_STEPS * step
            }
        };
        if let Some((winner, offer)) = best.filter(is_better) {
            self.sides[Side::Left].uncounted(load).set_age(if offer.kind == TAKEN { AGE_MAX } else { 1 });
            self.set_price(Side::Left, load, second.max(kept));
            self.set_margin(load, 0);
            if winner == self.here[Side::Left] {
                self.sides[Side::Left].queues.moving.set(load);
                // If the bid fails, the load's price makes it seem content, so no raise would have it called again.
                if rules.is_searching && second > kept + step {
                    self.sides[Side::Left].queues.wanted_next.set(load);
                }
            }
            return;
        }
        let old_price = self.sides[Side::Left].record(load).ask();
        let elsewhere = best.map_or(0, |(_, offer)| offer.worth.get()).max(second);
        self.set_price(Side::Left, load, elsewhere);
        self.set_margin(load, kept.saturating_sub(elsewhere));
        let Some(link) = self.pair_of(load) else { return };
        let (carrier, full) = (self.sides[Side::Right].record(link.neighbour()), rules.scale.value(link.weight()));
        let bid = (full + rules.refinement.overbid(step)).saturating_sub(elsewhere).min(full);
        let may_fall = rules.haste > 0 || self.is_narrow([load, link.neighbour()]);
        let falls = (may_fall && bid + FALL_STEPS * step < carrier.ask()) || full < carrier.ask();
        if carrier.is(Flag::Fleet) {
            // Only the weakest pairs set its price.
            if falls || (bid > carrier.ask() && full.saturating_sub(old_price) <= carrier.ask() + step) {
                let carriers = &mut self.sides[Side::Right];
                carriers.queues.wanted.set(link.neighbour());
                carriers.uncounted(link.neighbour()).set_age(if falls && full >= carrier.ask() { SWEPT } else { 1 });
            }
        } else if falls || bid > carrier.ask() {
            self.give_notice(Side::Right, link.neighbour(), [bid, 0], agenda, quotas.notices);
        }
    }

    /// Queues a new price and margin for a vertex whose pair is here, unless `most` notices are waiting.
    fn give_notice(&self, side: Side, slot: Slot, [price, margin]: [u64; 2], agenda: &mut Agenda<W>, most: usize) {
        if agenda.notices[side].len() < most {
            let (id, margin) = (self.sides[side].ids.id(slot), Money::at_least(margin));
            push(&mut agenda.notices[side], Notice { id, price: price.into(), margin, kind: KEPT });
        }
    }

    /// Lowers the price of a full carrier that no other load would pay nearly as much for.
    pub fn cheapen(
        &mut self,
        carrier: Slot,
        offers: &Offers<W>,
        agenda: &mut Agenda<W>,
        rules: &Rules,
        quotas: &Quotas,
    ) {
        let rivals = offers.iter().map(|&(_, offer)| offer).filter(|offer| offer.kind == TAKEN);
        // At a lower price a weaker load could take the carrier, and the switch cost would keep its partner from coming back.
        let Some(rival) = rivals.max_by_key(|offer| offer.worth.get()).filter(|_| rules.switch_cost == 0) else {
            return;
        };
        let (record, pays) = (self.sides[Side::Right].record(carrier), rival.worth.get());
        if record.is(Flag::Fleet) {
            let price = pays.max(record.ask()).saturating_sub(rules.step(rival.weight.get()));
            self.set_price(Side::Right, carrier, price.min(record.ask()));
            return;
        }
        let Some(link) = self.partner(Side::Right, carrier) else { return };
        let (load, step) = (self.sides[Side::Left].record(link.neighbour()), rules.step(link.weight()));
        if load.is(Flag::Booked) || load.is(Flag::Reserved) || self.margin(link.neighbour()) == BUSY {
            return;
        }
        let (old_margin, fall) = (
            self.margin(link.neighbour()),
            record.ask().saturating_sub(pays + FALL_STEPS * step).min(step << rules.heat),
        );
        let margin = rules.scale.value(link.weight()).saturating_sub(pays + load.ask()).max(old_margin);
        if fall > 0 {
            self.give_notice(Side::Right, carrier, [record.ask() - fall, 0], agenda, quotas.notices);
        }
        if fall > 0 || margin > old_margin + step / 4 {
            // Every bid needs room for a notice, so half is left for those.
            let figures = [load.ask() + fall, margin.saturating_sub(fall)];
            self.give_notice(Side::Left, link.neighbour(), figures, agenda, quotas.notices / 2);
        }
    }

    /// Prices a carrier's spare places so that just enough loads want them, and invites those.
    ///
    /// Without weights, a load that has a pair is not invited at the first call, since a free one often turns up and then no pair need change.
    /// Where edges are many and equal, a searching load is so likely to come by that the carrier waits for several calls.
    pub fn advertise(&mut self, carrier: Slot, offers: &mut Offers<W>, rules: &Rules, quotas: &Quotas) {
        let weakest = offers.iter().filter(|(_, offer)| offer.kind == OWN).map(|(_, offer)| offer.worth.get()).min();
        let old_price = self.sides[Side::Right].record(carrier).ask();
        let (spare, stride) = match (self.spare_places(carrier), weakest) {
            (Some(places), None) => places,
            // A free load takes a spare place at any price, so the weakest pair may be worth far less.
            (None, Some(limit)) if !(old_price - old_price / 8..=old_price).contains(&limit) => {
                self.set_price(Side::Right, carrier, limit);
                return;
            }
            // It has filled or been vacated since the offers were made, and in the latter case it has been called again.
            _ => return,
        };
        offers.sort_unstable_by_key(|&(position, offer)| Reverse((offer.rank(), offer.worth.get(), position)));
        let (taken, rest) = offers.split_at(spare.div_ceil(stride).min(offers.len()));
        let pays = |(_, offer): &(Position, Offer<W>)| offer.worth.get();
        let price = rest.first().map_or(0, |next| taken.iter().map(pays).fold(pays(next), u64::min));
        let neediest = self.set_price(Side::Right, carrier, price);
        let carriers = &mut self.sides[Side::Right];
        let record = carriers.record(carrier);
        carriers.uncounted(carrier).set_age((record.age() + 1).clamp(LURING_AGE, PATIENT_AGE));
        if taken.is_empty() {
            return self.attend_link(Side::Right, carrier, neediest.filter(|_| rules.mode == Mode::Open));
        }
        let rests = rules.ration.is_some() && !record.is(Flag::Fleet) && record.age() == LURING_AGE;
        if record.is(Flag::Home) {
            if rests { &mut carriers.queues.resting } else { &mut carriers.queues.wanted_next }.set(carrier);
        }
        let own = taken.iter().filter(|&&(position, _)| position == self.here[Side::Right]).count() * stride;
        if own > 0 {
            for Reverse((_, _, load, _)) in self.suitors(carrier, own.min(quotas.shortlist), rules) {
                let is_patient = rules.is_patient && !self.is_narrow([load, carrier]);
                let luring_age = match W::IS_STORED {
                    _ if record.is(Flag::Fleet) => LURING_AGE,
                    true if is_patient => rules.refinement.patience().min(PATIENT_AGE),
                    true => 0,
                    false if is_patient => PATIENT_AGE,
                    false => LURING_AGE,
                };
                let loads = &mut self.sides[Side::Left];
                // An invitation would take away its right to evict, and may come again in every exchange.
                let is_moving = rules.is_quiet && loads.queues.moving.has(load) && loads.record(load).age() == AGE_MAX;
                if !loads.record(load).is(Flag::Full) {
                    loads.queues.wanted.set(load);
                    if !rules.is_tired(loads.record(load).age()) {
                        loads.uncounted(load).set_age(record.age().min(1));
                    }
                } else if !rests && !is_moving && record.age() >= luring_age {
                    loads.queues.moving.set(load);
                    loads.uncounted(load).set_age(1);
                }
            }
        }
    }
}

/// The best offer for a load, its own pair aside, and the most that any other is worth. A guess counts only among guesses.
fn best_two<W: Weight>(offers: &Offers<W>) -> (Option<(Position, Offer<W>)>, u64) {
    let only_guesses = offers.iter().all(|(_, offer)| offer.kind == GUESSED);
    let others = || offers.iter().copied().filter(|(_, it)| it.kind != OWN && (it.kind != GUESSED || only_guesses));
    let best = others().max_by_key(|(_, offer)| offer.rank());
    let rest = others().filter(|&(position, _)| best.is_some_and(|best| best.0 != position));
    (best, rest.map(|(_, offer)| offer.worth.get()).max().unwrap_or(0))
}
