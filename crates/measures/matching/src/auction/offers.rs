//! Offers: each cell of a line answers a call with the best that it has. All then draw the same conclusion, which is in `pricing`.

use std::cell::Cell;
use std::cmp::Reverse;
use std::hint::select_unpredictable;

use super::calls::{Agenda, Called};
use super::market::{BUSY, Market, SWEPT};
use super::messages::{DEFERRED, GUESSED, OPEN, OWN, Offer, TAKEN, UNANSWERED, offers};
use super::quotas::Quotas;
use super::rules::{Mode, Rules, rank};
use super::walks::Reach;
use crate::layout::{Position, Side};
use crate::lists::Shortlist;
use crate::mail::{Inbox, Outbox};
use crate::money::Money;
use crate::store::{Flag, Slot};
use crate::weight::Weight;
use crate::word::Word;

/// A fleet with more spare places than this is offered only every so many of the keenest loads.
const PLACES_QUOTED: usize = 32;

/// A load that would take a carrier's spare place: its rank, what it would pay, its slot and the edge's weight.
type Suitor = Reverse<(u64, u64, Slot, u32)>;

impl<W: Weight> Offer<W> {
    pub fn rank(self) -> u64 {
        rank(self.worth.get(), self.lead.parts())
    }
}

/// A line's offers, linked by the calls that they answer. Most are for other cells' vertices, and passing those by takes no branch.
struct Chains<'a, W> {
    /// Each cell's offers, and where their `next` begin.
    senders: Vec<(&'a [Offer<W>], usize)>,
    /// For each call its first offer, and for each offer the next. A link is the sender (8 bits), and the place among its offers (24).
    first: Vec<u32>,
    next: Vec<u32>,
}

impl<'a, W: Weight> Chains<'a, W> {
    const END: u32 = u32::MAX;

    /// Those from a line of `len` cells, as far as the `calls` go.
    fn of(side: Side, len: usize, calls: &[Called], inbox: &'a Inbox) -> Self {
        let (call_count, mut count) = (calls.last().map_or(0, |it| usize::from(it.number) + 1), 0);
        let senders = Vec::from_iter((0..len as Position).map(|at| {
            let made = inbox.slice_from(side, at, offers::<W>());
            let made = &made[..made.partition_point(|it| usize::from(it.call) < call_count)];
            count += made.len();
            (made, count - made.len())
        }));
        let (mut first, mut next) = (vec![Self::END; call_count], vec![0; count]);
        for (sender, &(made, start)) in senders.iter().enumerate().rev() {
            for (at, (offer, next)) in made.iter().zip(&mut next[start..]).enumerate().rev() {
                *next = std::mem::replace(&mut first[usize::from(offer.call)], (sender << 24 | at) as u32);
            }
        }
        Self { senders, first, next }
    }

    /// The offers for one call, in the order of their senders.
    #[inline]
    fn answers_to(&self, call: u16) -> impl Iterator<Item = (Position, Offer<W>)> {
        let mut link = self.first[usize::from(call)];
        std::iter::from_fn(move || {
            let (sender, at) = (link >> 24, (link & 0xff_ffff) as usize);
            let (made, start) = self.senders.get(sender as usize)?;
            link = self.next[start + at];
            Some((sender as Position, made[at]))
        })
    }
}

impl<W: Weight> Market<W> {
    /// Answers `calls`, as far as the allowance goes.
    pub fn offer(&mut self, side: Side, calls: &[Called], rules: &Rules, quotas: &Quotas, outbox: &mut Outbox) {
        let (mut left, mut made) = (quotas.rest(side, outbox) / Offer::<W>::BYTES, Vec::new());
        let is_full = Cell::new(false);
        let calls = calls.iter().take_while(|_| !is_full.get());
        self.walk(
            side,
            calls,
            |it| it.id,
            |_, _, _| [Reach::Neighbours, Reach::Suitors][side],
            |market, slot, &Called { number: call, .. }| {
                if is_full.get() {
                    return;
                }
                made.clear();
                let mut add = |worth: u64, lead, weight, kind| {
                    made.push(Offer {
                        call,
                        worth: worth.into(),
                        lead: Money::at_least(lead),
                        weight: W::new(weight),
                        kind,
                    })
                };
                match side {
                    Side::Left => market.offers_for_load(slot, rules, &mut add),
                    Side::Right => market.offers_for_carrier(slot, rules, quotas, &mut add),
                }
                let Some(rest) = left.checked_sub(made.len()) else {
                    outbox.broadcast(side, UNANSWERED, call);
                    return is_full.set(true);
                };
                made.iter().for_each(|&offer| outbox.broadcast(side, offers::<W>(), offer));
                left = rest;
            },
        );
    }

    fn offers_for_load(&self, load: Slot, rules: &Rules, add: &mut impl FnMut(u64, u64, u32, u8)) {
        let [loads, carriers] = &self.sides;
        let record = loads.record(load);
        if record.is(Flag::Booked) || (record.is(Flag::Full) && (rules.mode != Mode::Open || self.margin(load) == BUSY))
        {
            return;
        }
        let (rules, taken) = match !record.is(Flag::Full) && rules.is_tired(record.age()) {
            // A spare place comes first, unless an eviction is worth far more.
            true => (&Rules { spare_lead: 64, ..*rules }, DEFERRED),
            false => (rules, TAKEN),
        };
        let (mut best, mut guess) = ((0, 0, 0, taken), 0);
        let fetch = |carrier| carriers.prefetch_record(carrier);
        self.choices_of(Side::Left, load, rules.coin).walk(fetch, |link| {
            let carrier = carriers.record(link.neighbour());
            if let Some((worth, rank)) = self.appraise(load, link, rules, best.0) {
                best = best.max((rank, worth, link.weight(), if carrier.is(Flag::Full) { taken } else { OPEN }));
            } else if !carrier.is(Flag::Sure) {
                guess = guess.max(link.weight());
            } else if link.is_paired() && !record.is(Flag::Reserved) {
                // The pair counts at the price that its rivals would pay, and not at the load's own bid.
                let at_price = rules.scale.value(link.weight()).saturating_sub(carrier.ask());
                let at_rivals = record.ask().min(at_price + rules.step(link.weight())) + self.margin(load);
                let worth = if carrier.is(Flag::Fleet) { at_price } else { at_price.max(at_rivals) };
                add(worth.min(rules.scale.value(link.weight())), 0, link.weight(), OWN);
            }
        });
        if let (rank_of_best @ 1.., worth, weight, kind) = best {
            add(worth, rank_of_best - rank(worth, 0), weight, kind);
        } else if guess > 0 && !record.is(Flag::Full) && record.age() == 0 {
            add(rules.scale.value(guess), rules.lead(guess, true, [load, 0]), guess, GUESSED);
        }
    }

    fn offers_for_carrier(
        &self,
        carrier: Slot,
        rules: &Rules,
        quotas: &Quotas,
        add: &mut impl FnMut(u64, u64, u32, u8),
    ) {
        let Some((spare, stride)) = self.spare_places(carrier) else {
            let record = self.sides[Side::Right].record(carrier);
            match rules.mode {
                Mode::Open if record.is(Flag::Fleet) && record.age() != SWEPT => {
                    self.weakest_seats(carrier, 1, rules).for_each(|seat| add(seat.limit.get(), 0, 1, OWN));
                }
                Mode::Open if record.age() == SWEPT => {
                    self.suitors(carrier, 1, rules)
                        .iter()
                        .for_each(|&Reverse((_, pays, _, weight))| add(pays, 0, weight, TAKEN));
                }
                _ => {}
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
    pub fn spare_places(&self, carrier: Slot) -> Option<(usize, usize)> {
        let spare = usize::try_from(self.sides[Side::Right].usage(carrier).spare()).ok()?;
        (spare > 0).then(|| (spare, spare.div_ceil(PLACES_QUOTED)))
    }

    /// Up to `most` loads of this cell that would pay most for a place of `carrier`, the keenest first.
    pub fn suitors(&self, carrier: Slot, most: usize, rules: &Rules) -> Vec<Suitor> {
        let (loads, mut keenest) = (&self.sides[Side::Left], Shortlist::new(most));
        let (fetch, rules, mut least) = (|load| self.fetch_suitor(load), *rules, 1);
        self.choices_of(Side::Right, carrier, rules.coin).walk(fetch, |link| {
            let (slot, weight, load) = (link.neighbour(), link.weight(), loads.record(link.neighbour()));
            // It must gain something by coming, or among equal loads none would.
            let pays = rules.scale.value(weight).saturating_sub(load.ask() + rules.step(weight) / 2);
            let for_move = pays.saturating_sub(self.margin(slot) + rules.toll(weight));
            let is_free = !load.is(Flag::Full);
            let pays = if is_free { pays.max(1) } else { for_move * u64::from(rules.mode == Mode::Open) };
            // Only this last test is a branch that the processor cannot foresee, and most loads fail it.
            let rank = select_unpredictable(pays > 0, rank(pays, rules.lead(weight, is_free, [slot, carrier])), 0);
            if rank >= least && !link.is_paired() && load.is_tradable() {
                keenest.offer(Reverse((rank, pays, slot, weight)));
                least = keenest.threshold().map_or(least, |Reverse((rank, ..))| rank);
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
        let (heard, mut made) = (Chains::<W>::of(side, self.layout.line_len(side), calls, inbox), Vec::new());
        let reach = |market: &Self, slot, call: &&Called| {
            let is_full = market.sides[side].record(slot).is(Flag::Full);
            let price = match side {
                Side::Left if is_full => {
                    let others = heard.answers_to(call.number).filter(|(_, offer)| offer.kind != OWN);
                    others.map(|(_, offer)| offer.worth.get()).max().unwrap_or(0)
                }
                Side::Left => 0,
                Side::Right if is_full => u64::MAX,
                Side::Right => return Reach::Suitors,
            };
            market.reach_of_pricing(side, slot, price)
        };
        self.walk(
            side,
            calls.iter(),
            |it| it.id,
            reach,
            |market, slot, &Called { number: call, .. }| {
                made.clear();
                made.extend(heard.answers_to(call));
                let record = market.sides[side].record(slot);
                match side {
                    _ if record.is(Flag::Booked) => {}
                    Side::Left if record.is(Flag::Full) => market.reconsider(slot, &made, agenda, rules, quotas),
                    Side::Left => market.award(slot, &made),
                    Side::Right if made.iter().any(|(_, it)| it.kind == TAKEN) => {
                        market.cheapen(slot, &made, agenda, rules, quotas)
                    }
                    Side::Right => market.advertise(slot, &mut made, rules, quotas),
                }
            },
        );
    }
}
