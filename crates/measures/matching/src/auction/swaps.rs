//! The last resort of a job that the auction does not prove: swaps that each gain weight, from the pairs that there are.
//!
//! A load's *value* is the weight of its pair. A full carrier's is that of its lightest unclaimed pair, and any other vertex has none.
//! An edge that outweighs the values of its ends is *uncovered*. A *swap* makes it a pair, in place of those two.
//!
//! | exchange | to both lines of the edge |
//! |---|---|
//! | 1 | *proposals*: edges that seem uncovered, by the values that the cell has heard of |
//! | 2 | *holdings*: the pairs in their way. They show the true values |
//! | 3 | *swaps*: the proposals that are first for their load, have a place of their carrier, and do gain |
//!
//! **It ends.** All lines rank proposals alike, so in each turn the first of all has both places. Either it is swapped in, and the weight
//! rises by a whole unit or more, or a value that was known too low is put right. Only a swap makes a known value wrong again.
//!
//! **It ends with a proof.** With no edge uncovered, the values bound every matching. They add up to twice the weight at most.
//!
//! Neither rests on a price, a step or a queue of the auction's. The values are kept in place of the prices, and summed as those are.

use std::cmp::Reverse;

use roundhouse_model::Coin;

use super::calls::Agenda;
use super::market::Market;
use super::messages::{HOLDINGS, Holding, PROPOSALS, Proposal, SWAPS, Swap, VACATED};
use super::quotas::Quotas;
use super::rules::UNIT;
use crate::layout::Side;
use crate::lists::{Shortlist, collect};
use crate::mail::{Inbox, Outbox};
use crate::store::{Flag, Slot};
use crate::summary::digest_term;
use crate::weight::Weight;
use crate::word::Word;

/// This cell's proposals that are first for their loads, each with how many are before it for its carrier.
pub type Leading = Vec<(Proposal, usize)>;

impl Proposal {
    fn end(self, side: Side) -> u64 {
        [self.left, self.right][side]
    }

    /// Its place among the proposals for its end on `side`. Ties go by a hash, so that rows and columns seldom choose apart.
    fn order(self, side: Side) -> impl Ord {
        (self.end(side), Reverse(self.gain), digest_term(self.left, self.right), self.left, self.right)
    }
}

/// The holdings that a line has heard, by vertex and the lightest first.
fn holdings_in(side: Side, inbox: &Inbox) -> Vec<Holding> {
    let mut holdings = collect(|| inbox.read(side, HOLDINGS));
    holdings.sort_unstable_by_key(|it| (it.id, it.weight, it.other));
    holdings
}

impl<W: Weight> Market<W> {
    /// Keeps the pairs and forgets all else of the auction, as every cell must in the same step. All copies must be sure.
    pub fn begin_swaps(&mut self, agenda: &mut Agenda<W>) {
        *agenda = Agenda::default();
        for load in 0..self.sides[Side::Left].ids.slots() {
            self.withdraw_bid(load);
            if !self.sides[Side::Left].record(load).is(Flag::Booked) {
                self.set_margin(load, 0);
            }
        }
        self.rescale(Default::default(), true, agenda);
    }

    /// Sends this cell's part of the exchange that is so many `steps` after the beginning.
    pub fn send_swaps(
        &mut self,
        steps: u32,
        leading: &mut Leading,
        coin: Coin,
        quotas: &Quotas,
        inbox: &Inbox,
        outbox: &mut Outbox,
    ) {
        match steps % 3 {
            0 => self.propose(coin, quotas, outbox),
            1 => *leading = self.answer_proposals(inbox, outbox),
            _ => self.commit(&std::mem::take(leading), inbox, outbox),
        }
    }

    fn propose(&mut self, coin: Coin, quotas: &Quotas, outbox: &mut Outbox) {
        self.review_raises(usize::MAX);
        // One cell may hold the pairs that are in the way of a whole line's proposals.
        let quota = |side: Side| quotas.share(side, 50) / Holding::BYTES / self.layout.line_len(side);
        let mut best = Shortlist::new(quota(Side::Left).min(quota(Side::Right)).clamp(1, quotas.shortlist));
        let [loads, carriers] = &self.sides;
        for load in loads.occupied().filter(|&load| loads.record(load).is_tradable()) {
            let uncovered = loads.adjacency.links(load).filter_map(|link| {
                let carrier = Some(carriers.record(link.neighbour())).filter(|it| it.is_tradable())?;
                let gain = u64::from(link.weight()).saturating_sub((loads.record(load).ask() + carrier.ask()) / UNIT);
                // Luck may double a gain, or loads that like the same carrier best would all propose to that one.
                let luck = coin.toss((u64::from(load) << 32) | u64::from(link.neighbour())) >> 48;
                (gain > 0).then(|| (gain * ((1 << 16) + luck), load, link.neighbour(), link.weight(), gain as u32))
            });
            uncovered.max().into_iter().for_each(|edge| best.offer(Reverse(edge)));
        }
        for Reverse((_, load, carrier, weight, gain)) in best.into_sorted() {
            let [left, right] = self.ids([load, carrier]);
            for side in Side::BOTH {
                outbox.broadcast(side, PROPOSALS, Proposal { left, right, weight, gain });
            }
        }
    }

    /// Names as many of each vertex's lightest pairs as it has proposals.
    fn answer_proposals(&self, inbox: &Inbox, outbox: &mut Outbox) -> Leading {
        let [of_row, of_column] = Side::BOTH.map(|side| {
            let mut proposals = collect(|| inbox.read(side, PROPOSALS));
            proposals.sort_unstable_by_key(|it| it.order(side));
            for rivals in proposals.chunk_by(|one, other| one.end(side) == other.end(side)) {
                if let Some(slot) = self.sides[side].ids.find(rivals[0].end(side)) {
                    self.lightest_pairs(side, slot, rivals.len()).for_each(|it| outbox.broadcast(side, HOLDINGS, it));
                }
            }
            proposals
        });
        let firsts = of_row.chunk_by(|one, other| one.left == other.left).map(|rivals| rivals[0]);
        // Only this cell's are in both lines.
        let with_rank = |first: Proposal| {
            let at = of_column.binary_search_by_key(&first.order(Side::Right), |it| it.order(Side::Right)).ok()?;
            Some((first, at - of_column.partition_point(|it| it.right < first.right)))
        };
        firsts.filter_map(with_rank).collect()
    }

    fn lightest_pairs(&self, side: Side, slot: Slot, most: usize) -> impl Iterator<Item = Holding> {
        let (near, far, mut lightest) = (&self.sides[side], &self.sides[side.other()], Shortlist::new(most));
        for link in near.adjacency.links(slot).filter(|link| link.is_paired()) {
            if !self.records(side.arrange(slot, link.neighbour()))[Side::Left].is(Flag::Booked) {
                lightest.offer((link.weight(), link.neighbour()));
            }
        }
        let holding = move |(weight, other)| Holding { id: near.ids.id(slot), other: far.ids.id(other), weight };
        lightest.into_sorted().into_iter().map(holding)
    }

    /// A carrier's proposals get its spare places in turn, and then those of its lightest pairs.
    fn commit(&self, leading: &Leading, inbox: &Inbox, outbox: &mut Outbox) {
        let (holdings, carriers) = (Side::BOTH.map(|side| holdings_in(side, inbox)), &self.sides[Side::Right]);
        let nth = |side: Side, id: u64, count: usize| {
            holdings[side].get(holdings[side].partition_point(|it| it.id < id) + count).filter(|it| it.id == id)
        };
        for &(Proposal { left, right, weight, .. }, rank) in leading {
            let spare = carriers.usage(carriers.ids.find(right).expect("it has an edge here")).spare();
            let evicted = match usize::try_from(rank as i64 - spare).map(|count| nth(Side::Right, right, count)) {
                Ok(None) => continue,
                other => other.ok().flatten(),
            };
            let lost: u64 = evicted.into_iter().chain(nth(Side::Left, left, 0)).map(|it| u64::from(it.weight)).sum();
            if u64::from(weight) > lost {
                let (evicts, evicted) = (evicted.is_some().into(), evicted.map_or(0, |it| it.other));
                for side in Side::BOTH {
                    outbox.broadcast(side, SWAPS, Swap { left, right, weight, evicted, evicts });
                }
            }
        }
    }

    /// Takes in the values and the swaps of an exchange, whose vacated places have been counted.
    pub fn hear_swaps(&mut self, inbox: &Inbox) {
        let set_value = |market: &mut Self, side: Side, slot, weight: u32| {
            if !market.sides[side].record(slot).is(Flag::Booked) {
                market.set_price(side, slot, u64::from(weight) * UNIT);
            }
        };
        for side in Side::BOTH {
            let vacated = inbox.read(side, VACATED);
            self.for_each(side, vacated, |it| it.id, |market, slot, _| set_value(market, side, slot, 0));
            let mut lightest = holdings_in(side, inbox);
            lightest.dedup_by_key(|it| it.id);
            let learn = |market: &mut Self, slot, holding: Holding| {
                if market.sides[side].record(slot).is(Flag::Full) {
                    set_value(market, side, slot, holding.weight);
                }
            };
            self.for_each(side, lightest.into_iter(), |it| it.id, learn);
        }
        // Evictions come first, as an evicted load may have a swap of its own.
        let take_carrier = |market: &mut Self, carrier, swap: Swap| {
            if swap.evicts == 0 {
                market.count_places(Side::Right, carrier, 1);
            } else if let Some(slots) = market.find([swap.evicted, swap.right]) {
                market.evict(slots, market.link(slots).expect("it was a holding").weight(), 1);
            }
            if !market.sides[Side::Right].record(carrier).is(Flag::Fleet) {
                set_value(market, Side::Right, carrier, swap.weight);
            }
        };
        self.for_each(Side::Right, inbox.read(Side::Right, SWAPS), |it| it.right, take_carrier);
        let take_load = |market: &mut Self, load, swap: Swap| {
            market.revoke_load(load);
            set_value(market, Side::Left, load, swap.weight);
            if let Some(slots) = market.find([swap.left, swap.right]) {
                market.reserve(slots);
                market.confirm(slots, swap.weight);
            }
        };
        self.for_each(Side::Left, inbox.read(Side::Left, SWAPS), |it| it.left, take_load);
    }
}
