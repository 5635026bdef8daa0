//! A cell's bids, what it makes of their judging, and the notices that tell the rows.

use smallvec::SmallVec;

use super::calls::Agenda;
use super::early::Naming;
use super::judge::{Fate, Judging, Sale};
use super::market::{AGE_MAX, BUSY, Market};
use super::messages::{
    Bid, Choice, FLEET, FREE, KEPT, MODEST, MOVED, MOVING, NAMED, NAMED_BIDDERS, Notice, bids, choices, notices,
};
use super::quotas::Quotas;
use super::rules::{Mode, Rules, rank};
use super::walks::{Fetched, Reach};
use crate::layout::Side;
use crate::lists::push;
use crate::mail::{Inbox, Outbox};
use crate::money::Money;
use crate::store::{Flag, Link, Slot, for_each_bunch};
use crate::weight::Weight;
use crate::word::Word;

/// The most edges of one bid.
const CHOICES_MAX: usize = 4;
/// An eviction has so many loads swept, and a move so many carriers in place of loads. See [`Market::sweep`].
const SWEEP: u32 = 8;

/// A load's best edges in one cell, each with its rank and its worth, and the most that any other there is worth.
struct Best<W> {
    edges: SmallVec<[(u64, u64, Link<W>); CHOICES_MAX + 1]>,
    rest: u64,
}

/// Why a cell may bid for a load.
#[derive(Clone, Copy, PartialEq, Debug)]
enum Reason {
    /// It has found a fleet full, whose weakest pairs are named in just this exchange.
    Waiting,
    Awarded,
    /// Its pair here has ended, so the cell still holds its place. That saves two exchanges, if it has an edge that is good enough.
    Vacated,
    Moving,
}

impl<W: Weight> Market<W> {
    /// The worth and the rank of an edge that a load could bid over, unless its rank is surely under `least`.
    #[inline(always)]
    pub fn appraise(&self, load: Slot, link: Link<W>, rules: &Rules, least: u64) -> Option<(u64, u64)> {
        let carrier = self.sides[Side::Right].record(link.neighbour());
        let is_open = !carrier.is(rules.taken);
        let worth = rules.worth(link.weight(), carrier.ask(), is_open)?;
        let may_win = rank(worth + rules.step(link.weight()) * (1 + u64::from(is_open) * rules.spare_lead), 0) >= least;
        (may_win && carrier.is_tradable() && !link.is_paired())
            .then(|| (worth, rank(worth, rules.lead(link.weight(), is_open, [load, link.neighbour()]))))
    }

    fn best_edges(&self, load: Slot, most: usize, rules: &Rules) -> Best<W> {
        let (mut best, carriers) = (Best { edges: SmallVec::new(), rest: 0 }, &self.sides[Side::Right]);
        let is_spared = |carrier| carriers.queues.pinned.has(carrier) && !carriers.record(carrier).is(Flag::Fleet);
        let fetch = |carrier| carriers.prefetch_record(carrier);
        self.choices_of(Side::Left, load, rules.coin).walk(fetch, |link| {
            if let Some((worth, rank)) = self.appraise(load, link, rules, 0)
                && !is_spared(link.neighbour())
            {
                best.edges.insert(best.edges.partition_point(|it| it.0 >= rank), (rank, worth, link));
                best.rest = best.edges.drain(most.min(best.edges.len())..).fold(best.rest, |most, it| most.max(it.1));
            }
        });
        best
    }

    /// Sends the column up to `most` bids, and returns their loads in order. They share the judges' memory with so many `seats`.
    pub fn bid(
        &mut self,
        most: usize,
        seats: usize,
        naming: &mut Naming,
        rules: &Rules,
        quotas: &Quotas,
        outbox: &mut Outbox,
    ) -> Vec<Slot> {
        let bytes = quotas.rest(Side::Right, outbox).min(quotas.share(Side::Right, 70));
        let mut left = (quotas.choices - seats * 2 / 3).min(bytes / (Choice::<W>::BYTES + Bid::<W>::BYTES / 2));
        let queues = &self.sides[Side::Left].queues;
        // In a storm, many short bids do more than a few long ones.
        let waiting = queues.bidding.count() + queues.vacated.count();
        let length = (left / waiting.max(1) as usize).clamp(2, CHOICES_MAX);
        // Then most carriers that look full are just being given back, too.
        let is_storm = waiting > self.sums.pairs.count / 8;
        let (mut loads, mut heads, mut names) = (Vec::new(), Vec::new(), Vec::new());
        for reason in [Reason::Waiting, Reason::Awarded, Reason::Vacated, Reason::Moving] {
            let (mut lap, mut fetched) = (self.queue_of(reason).lap(), Fetched::default());
            while left >= length
                && loads.len() < most
                && let Some(load) = self.queue_of(reason).next(&mut lap)
            {
                let queues = &self.sides[Side::Left].queues;
                let queue = [&queues.moving, &queues.bidding, &queues.vacated, &queues.moving][reason as usize];
                self.fetch_from(Side::Left, queue, load, Reach::Neighbours, &mut fetched);
                let guesses = reason == Reason::Vacated && naming.guesses > 0;
                let rules = &Rules { taken: if guesses { Flag::Holds } else { rules.taken }, ..*rules };
                let Some((best, outside)) = self.prepare_bid(load, reason, length, rules) else { continue };
                naming.guesses -= u64::from(guesses);
                best.edges.iter().for_each(|&(.., link)| outbox.broadcast(Side::Right, choices(), self.choice(link)));
                let (choices, age) = (best.edges.len() as u8, self.sides[Side::Left].record(load).age());
                let (id, carriers) = (self.sides[Side::Left].ids.id(load), &self.sides[Side::Right]);
                let slots = || best.edges.iter().map(|&(.., link)| link.neighbour());
                let has_spare = is_storm || slots().any(|slot| !carriers.record(slot).is(Flag::Full));
                let kind = match reason {
                    Reason::Moving if age < AGE_MAX => MODEST,
                    Reason::Moving => MOVING,
                    _ if has_spare && naming.admits(id, slots().map(|slot| carriers.ids.id(slot))) => NAMED,
                    _ => FREE,
                };
                if kind == NAMED {
                    push(&mut names, id);
                }
                push(&mut heads, Bid { outside: outside.into(), choices, age, kind });
                push(&mut loads, load);
                // A bidder takes about as much of the judges' memory as an edge.
                left = left.saturating_sub(best.edges.len().max(2));
            }
        }
        heads.into_iter().for_each(|head| outbox.broadcast(Side::Right, bids::<W>(), head));
        names.iter().for_each(|&id| outbox.broadcast(Side::Right, NAMED_BIDDERS, id));
        naming.loads = names;
        loads
    }

    fn queue_of(&mut self, reason: Reason) -> &mut crate::store::Marks {
        let queues = &mut self.sides[Side::Left].queues;
        match reason {
            Reason::Awarded => &mut queues.bidding,
            Reason::Vacated => &mut queues.vacated,
            Reason::Waiting | Reason::Moving => &mut queues.moving,
        }
    }

    /// The edges of a load's bid and the most that it could have without them, if it is to bid.
    fn prepare_bid(&mut self, load: Slot, reason: Reason, length: usize, rules: &Rules) -> Option<(Best<W>, u64)> {
        let record = self.sides[Side::Left].record(load);
        // A load that waits is in two queues until its bid has been judged.
        let queues = &mut self.sides[Side::Left].queues;
        if (queues.bidding.has(load) && queues.moving.has(load)) != (reason == Reason::Waiting) {
            return None;
        }
        if reason != Reason::Waiting {
            queues.moving.clear(load);
        }
        if record.is(Flag::Booked) || record.is(Flag::Reserved) {
            return None;
        }
        let mode = if reason != Reason::Moving && rules.is_tired(record.age()) { Mode::Closing } else { rules.mode };
        let best = self.best_edges(load, length, &Rules { mode, ..*rules });
        let (mut outside, first) = (record.ask(), best.edges.first());
        match reason {
            Reason::Waiting | Reason::Awarded if first.is_none() => {
                self.lose_bid(load);
                return None;
            }
            Reason::Waiting | Reason::Awarded => {}
            Reason::Vacated => {
                let is_guess = matches!(rules.taken, Flag::Holds);
                first.filter(|&&(_, worth, link)| is_guess || worth + rules.slack(link.weight()) / 4 >= outside)?;
                self.sides[Side::Left].queues.vacated.clear(load);
                self.sides[Side::Left].queues.bidding.set(load);
            }
            Reason::Moving if self.has_loose_place(load) || rules.mode != Mode::Open => return None,
            Reason::Moving => {
                outside += self.margin(load) + first.map_or(0, |&(.., link)| rules.toll(link.weight()));
                first.filter(|&&(_, worth, _)| worth > outside)?;
            }
        }
        // A move must beat this figure, and its choices may owe their places to their leads.
        let lead = first
            .filter(|_| reason == Reason::Moving && rules.is_searching)
            .map_or(0, |&(rank, worth, _)| (rank >> 8) - worth);
        let outside = outside.max(best.rest.saturating_sub(lead));
        Some((best, outside))
    }

    fn choice(&self, link: Link<W>) -> Choice<W> {
        let (carriers, slot) = (&self.sides[Side::Right], link.neighbour());
        let (record, spare) = (carriers.record(slot), carriers.usage(slot).spare().clamp(0, (FLEET - 1).into()) as u16);
        let spare = spare | if record.is(Flag::Fleet) { FLEET } else { 0 };
        Choice { carrier: carriers.ids.id(slot), weight: W::new(link.weight()), price: record.ask().into(), spare }
    }

    /// Gives up whatever places this cell holds for a load's bid. No bid may be on its way to the judges.
    pub fn withdraw_bid(&mut self, load: Slot) {
        if self.sides[Side::Left].record(load).is(Flag::Reserved) {
            self.give_up(load);
        }
        self.sides[Side::Left].queues.moving.clear(load);
        self.lose_bid(load);
    }

    /// The same for the loads that have lost their last edge here, whose records could otherwise go only while the auction runs.
    pub fn withdraw_bare_bids(&mut self) {
        let mut lap = self.sides[Side::Left].queues.idle.lap();
        while let Some(load) = self.sides[Side::Left].queues.idle.next(&mut lap) {
            if self.sides[Side::Left].queues.bidding.has(load) && self.sides[Side::Left].adjacency.is_bare(load) {
                self.withdraw_bid(load);
            }
        }
    }

    fn lose_bid(&mut self, load: Slot) {
        let loads = &mut self.sides[Side::Left];
        if loads.queues.bidding.has(load) {
            loads.queues.bidding.clear(load);
            let age = loads.record(load).age();
            self.vacate(Side::Left, load, age);
        }
    }

    /// Carries out what the `judging` of the column's bids means for this cell. It has bid for `own` loads.
    ///
    /// If it `spares` them, the loads that an update had left free are not evicted in the next exchange, so that the next cut shows them.
    pub fn hear_bids(&mut self, judging: &Judging, own: &[Slot], spares: bool, agenda: &mut Agenda<W>, rules: &Rules) {
        let here = self.here[Side::Right];
        let pairs_before = self.sums.pairs.count;
        let sweep =
            if rules.scale == Default::default() { rules.refinement.of_sweeps(SWEEP) } else { SWEEP << rules.heat };
        for (carrier, load, age) in judging.evicted_from(here) {
            let link = self.partner(Side::Left, load).expect("a seat stays until it has been judged");
            debug_assert_eq!(self.sides[Side::Right].ids.id(link.neighbour()), carrier);
            self.evict([load, link.neighbour()], link.weight(), age);
        }
        let sell = |market: &mut Self, carrier, sale: Sale| {
            #[cfg(feature = "planted-bugs")]
            let sale = match crate::planted::is_planted(crate::planted::Bug::EvictionIgnored)
                && own.is_empty()
                && market.sides[Side::Right].record(carrier).is(Flag::Full)
            {
                true => Sale { places: 0, ..sale },
                false => sale,
            };
            (0..sale.places).for_each(|_| market.issue_carrier(carrier, sale.age));
            market.set_price(Side::Right, carrier, sale.price);
            let carriers = &mut market.sides[Side::Right];
            carriers.uncounted(carrier).set_age(1);
            if spares && sale.age == 1 && !carriers.record(carrier).is(Flag::Fleet) {
                carriers.queues.pinned.set(carrier);
            }
        };
        let reach = |market: &Self, slot, sale: &Sale| market.reach_of_pricing(Side::Right, slot, sale.price);
        self.walk_sure(Side::Right, judging.sales(), |sale| sale.carrier, reach, sell);
        agenda.sweep[Side::Left][0] += (pairs_before - self.sums.pairs.count) as u32 * sweep;
        self.method.undone += pairs_before - self.sums.pairs.count;
        agenda.demands = crate::lists::collect(|| judging.demands());
        for_each_bunch(own.iter().copied().zip(judging.fates_of(here)), |bunch| {
            self.fetch_edges(bunch.iter().filter_map(|&(load, fate)| match fate {
                Fate::Won { carrier, .. } => Some((load, carrier)),
                Fate::Waiting | Fate::Lost => None,
            }));
            bunch.iter().for_each(|&(load, fate)| self.meet_fate(load, fate, sweep, agenda));
        });
    }

    /// Carries out what has become of a load's bid. A move orders a `sweep` of so many carriers.
    fn meet_fate(&mut self, load: Slot, fate: Fate, sweep: u32, agenda: &mut Agenda<W>) {
        self.sides[Side::Left].queues.moving.clear(load);
        match fate {
            Fate::Won { carrier, weight, price, margin } => {
                let slots = [load, self.sides[Side::Right].ids.find(carrier).expect("it was bid for")];
                self.give_up(load);
                self.reserve(slots);
                let has_place = self.has_loose_place(load);
                if has_place {
                    self.confirm(slots, weight);
                } else {
                    agenda.sweep[Side::Right][0] += sweep;
                    self.method.undone += 1;
                    agenda.sweep[Side::Left][0] = agenda.sweep[Side::Left][0].saturating_sub(sweep.min(SWEEP));
                }
                self.set_margin(load, BUSY);
                let carriers = &mut self.sides[Side::Right];
                if [Flag::Fleet, Flag::Full].iter().all(|&flag| carriers.record(slots[Side::Right]).is(flag)) {
                    carriers.queues.wanted.set(slots[Side::Right]);
                }
                let (id, kind) = (self.sides[Side::Left].ids.id(load), if has_place { KEPT } else { MOVED });
                push(
                    &mut agenda.notices[Side::Left],
                    Notice { id, price: price.into(), margin: Money::at_least(margin), kind },
                );
            }
            Fate::Waiting => self.sides[Side::Left].queues.moving.set(load),
            Fate::Lost => self.lose_bid(load),
        }
    }

    /// Sends up to `most` of the notices that are `waiting`, and drops those that have been overtaken.
    pub fn notify(&mut self, side: Side, waiting: &mut Vec<Notice<W>>, most: usize, outbox: &mut Outbox) {
        let send = |market: &mut Self, slot, notice: Notice<W>| {
            let record = market.sides[side].record(slot);
            if record.is(Flag::Holds) && !record.is(Flag::Fleet) && record.is(Flag::Reserved) == (notice.kind == MOVED)
            {
                // A carrier may have gone to a lighter pair since.
                let link = (side == Side::Right).then(|| market.partner(side, slot)).flatten();
                let most = link.map_or(u64::MAX, |link| market.method.scale.value(link.weight()));
                outbox.broadcast(side, notices(), Notice { price: notice.price.get().min(most).into(), ..notice });
            }
        };
        let reach = |_: &Self, _, _: &_| [Reach::Record, Reach::Links][side];
        self.walk_sure(side, waiting.drain(..most.min(waiting.len())), |notice| notice.id, reach, send);
        waiting.shrink_to_fit();
    }

    pub fn hear_notices(&mut self, side: Side, inbox: &Inbox) {
        let hear = |market: &mut Self, slot, (sender, notice): (_, Notice<W>)| {
            market.sides[side].uncounted(slot).set_age(1);
            let is_own = sender == market.here[side];
            let is_claimed_load = side == Side::Left && market.sides[side].record(slot).is(Flag::Booked);
            if notice.kind == MOVED {
                market.finish_move(slot, is_own);
            }
            if !is_claimed_load {
                let neediest = market.set_price(side, slot, notice.price.get());
                match side {
                    Side::Left => market.set_margin(slot, notice.margin.parts()),
                    Side::Right => market.attend_link(side, slot, neediest),
                }
            }
        };
        let reach = |market: &Self, slot, (_, it): &(_, Notice<W>)| market.reach_of_pricing(side, slot, it.price.get());
        self.walk_sure(side, inbox.with_senders(side, notices::<W>()), |(_, notice)| notice.id, reach, hear);
    }

    /// Gives a load's place to the cell that has reserved a better pair, which perhaps `is_own`. The old pair ends in the same step.
    fn finish_move(&mut self, load: Slot, is_own: bool) {
        let record = self.sides[Side::Left].record(load);
        let reservation = self.partner(Side::Left, load).filter(|_| is_own && record.is(Flag::Reserved));
        if record.is(Flag::Booked) {
            return reservation.into_iter().for_each(|_| self.give_up(load));
        }
        #[cfg(feature = "planted-bugs")]
        if crate::planted::is_planted(crate::planted::Bug::MoveKeepsOldPair) && !is_own {
            return;
        }
        self.revoke_load(load);
        match reservation {
            Some(link) => self.confirm([load, link.neighbour()], link.weight()),
            // It has been outbid in this very exchange.
            None if is_own => self.vacate(Side::Left, load, 1),
            None => {}
        }
    }
}
