//! The auction among one column's bids. Every cell of the column runs it on the same messages, and so comes to the same end.
//!
//! This is where rounds are compressed. Each bid is a seeded sample of its load's best edges. A bidder that is outbid here tries its
//! next choice at once, so any number of the auction's phases among these edges cost one exchange.

use super::calls::Demand;
use super::messages::{FLEET, MODEST, MOVING, NAMED, UNNAMED, VACATED, bids, choices, seats};
use super::rules::{Mode, Rules, rank};
use crate::layout::{Position, Side};
use crate::mail::Inbox;
use crate::store::{Ids, Slot};
use crate::weight::Weight;

const NONE: u32 = u32::MAX;
/// After so many tries a bidder takes only a spare place.
const TURNS_MAX: u8 = 8;

/// A carrier that is bid for.
struct Lot {
    price: u64,
    /// Its weakest holder here, at the top of a skew heap.
    weakest: u32,
    spare: u16,
    /// How many places it has sold that none of the holders here had before.
    sold: u16,
    /// How many bidders have found no holder that they could evict.
    waiting: u16,
    /// How many of its pairs have been evicted. More bidders are then likely to follow.
    evicted: u16,
    /// The age of the last bidder that won.
    age: u8,
    is_fleet: bool,
    had_room: bool,
    /// Whether the column has named the weakest of its pairs.
    is_listed: bool,
}

/// A bidder, or a fleet's pair that may be evicted.
struct Holder {
    /// What it pays. Until it has won, and for a pair, the most that it would.
    bid: u64,
    /// The most that it could have elsewhere.
    outside: u64,
    /// Its children in its lot's heap.
    below: [u32; 2],
    /// Where its edges begin. For a pair, its load's slot.
    first: u32,
    /// Its lot. For a pair that has been evicted, the one that it had.
    lot: u32,
    /// How many edges it has, which is zero for a pair.
    count: u8,
    sender: Position,
    age: u8,
    turns: u8,
    /// That of its [`Bid`](super::messages::Bid).
    kind: u8,
    standing: Standing,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Seated,
    Waiting,
    Out,
}

/// What has become of a bid.
#[derive(Clone, Copy)]
pub enum Fate {
    /// With the load's new price and margin.
    Won {
        carrier: u64,
        weight: u32,
        price: u64,
        margin: u64,
    },
    /// It wants a full fleet, whose weakest pairs will be named in the next exchange.
    Waiting,
    Lost,
}

/// What has become of a carrier: its price, and how many places are newly given out. An ordinary carrier's may be revoked for that.
#[derive(Clone, Copy)]
pub struct Sale {
    pub carrier: u64,
    pub price: u64,
    pub places: u16,
    /// The age of a load that is evicted for it.
    pub age: u8,
}

#[derive(Default)]
pub struct Judging {
    ids: Ids,
    lots: Vec<Lot>,
    holders: Vec<Holder>,
    /// The bidders' lots and weights.
    edges: Vec<(u32, u32)>,
    /// For each bidder that has won, what its lot was worth to it, and what its next best was.
    worths: Vec<[u64; 2]>,
}

impl Judging {
    pub fn of<W: Weight>(rows: usize, rules: &Rules, inbox: &Inbox) -> Self {
        let bidder_count = inbox.read(Side::Right, bids::<W>()).count();
        let edge_count = inbox.read(Side::Right, choices::<W>()).count();
        let mut judging = Self { ids: Ids::with_room(edge_count), ..Self::default() };
        judging.holders.reserve_exact(bidder_count + inbox.read(Side::Right, seats::<W>()).count());
        judging.edges.reserve_exact(edge_count);
        judging.lots.reserve_exact(edge_count);
        judging.worths = vec![[0; 2]; bidder_count];
        (0..rows as Position).for_each(|sender| judging.add_bids::<W>(sender, inbox));
        judging.add_seats::<W>(inbox);
        judging.add_vacated(inbox);
        // Of two equal bids the first wins, so the rows take turns at being first.
        let start = rules.coin.below(u64::MAX, bidder_count as u64) as u32;
        for bidder in (start..bidder_count as u32).chain(0..start) {
            let mut next = Some(bidder);
            while let Some(bidder) = next {
                next = judging.take_turn::<W>(bidder, rules);
            }
        }
        judging
    }

    fn add_bids<W: Weight>(&mut self, sender: Position, inbox: &Inbox) {
        let mut all_choices = inbox.from(Side::Right, sender, choices::<W>());
        for bid in inbox.from(Side::Right, sender, bids::<W>()) {
            self.holders.push(Holder {
                outside: bid.outside.get(),
                first: self.edges.len() as u32,
                count: bid.choices,
                age: bid.age,
                kind: bid.kind,
                turns: if bid.kind == MODEST { TURNS_MAX } else { 0 },
                ..Holder::of(sender)
            });
            for choice in all_choices.by_ref().take(bid.choices.into()) {
                let lot = self.ids.find(choice.carrier).unwrap_or_else(|| {
                    let (price, spare, is_fleet) = (choice.price.get(), choice.spare % FLEET, choice.spare >= FLEET);
                    self.lots.push(Lot {
                        price,
                        weakest: NONE,
                        spare,
                        sold: 0,
                        waiting: 0,
                        evicted: 0,
                        age: 0,
                        is_fleet,
                        had_room: spare > 0,
                        is_listed: false,
                    });
                    self.ids.push(choice.carrier)
                });
                self.edges.push((lot, choice.weight.get()));
            }
        }
    }

    fn add_seats<W: Weight>(&mut self, inbox: &Inbox) {
        for (sender, seat) in inbox.with_senders(Side::Right, seats::<W>()) {
            if let Some(lot) = self.ids.find(seat.carrier) {
                self.holders.push(Holder { bid: seat.limit.get(), first: seat.load, ..Holder::of(sender) });
                self.seat(self.holders.len() as u32 - 1, lot);
                self.lots[lot as usize].is_listed = true;
            }
        }
        (0..self.lots.len() as u32).for_each(|lot| self.reprice(lot));
    }

    /// Notes the ordinary carriers whose places have come back beside the bids, which still took them for full.
    fn add_vacated(&mut self, inbox: &Inbox) {
        for number in inbox.read(Side::Right, VACATED).filter_map(|call| self.ids.find(call.id)) {
            let lot = &mut self.lots[number as usize];
            if !lot.is_fleet {
                (lot.spare, lot.had_room) = (1, true);
            }
        }
    }

    /// Lets a bidder take the best of its choices, and returns the bidder that this has displaced, if any.
    fn take_turn<W: Weight>(&mut self, bidder: u32, rules: &Rules) -> Option<u32> {
        let holder = &mut self.holders[bidder as usize];
        (holder.standing, holder.turns) = (Standing::Out, holder.turns.saturating_add(1));
        let Holder { outside, age, kind, turns, .. } = *holder;
        let is_tired = kind != MOVING && rules.is_tired(age);
        let may_evict = turns <= TURNS_MAX && !is_tired;
        let (edges, mut best, mut second, mut unlisted) = (holder.edges(), (0, 0, NONE, 0), outside, 0);
        let mut unlisted_with_slack = 0;
        for &(number, weight) in &self.edges[edges.clone()] {
            let lot = &self.lots[number as usize];
            let Some(worth) = rules.worth(weight, lot.price, lot.spare > 0) else { continue };
            let mut this = (rank(worth, rules.lead(weight, lot.spare > 0, [bidder, number])), worth, number, weight);
            // Someone is waiting for a load that an update has left free, so only another such load may take its place here.
            let is_spared = lot.age == 1 && age > 0 && !lot.is_fleet && rules.mode == Mode::Open;
            if lot.spare > 0 || (may_evict && self.can_evict(lot) && !is_spared) {
                (best, this) = (best.max(this), best.min(this));
            } else if may_evict && lot.is_fleet {
                unlisted = unlisted.max(worth);
                unlisted_with_slack = unlisted_with_slack.max(worth + rules.slack(weight));
            }
            second = second.max(this.1);
        }
        let (_, worth, number, weight) = best;
        // A load that an update has just left free takes whatever it can get, as someone is waiting for it.
        let is_awaited = age == 0;
        // The lead that brought it here must not keep it from the place, or it would come back in vain.
        let has_spare = self.lots.get(number as usize).is_some_and(|lot| lot.spare > 0);
        let slack = rules.slack(weight) << u32::from(has_spare && !W::IS_STORED);
        let is_content = match [MOVING, MODEST].contains(&kind) {
            true => worth > outside && worth + rules.slack(weight) >= second,
            false => worth + slack >= if is_awaited || is_tired { unlisted } else { second },
        };
        if number != NONE && is_content {
            return self.buy::<W>(bidder, number, weight, [worth, second], rules);
        }
        // Without the slack that its own cell gives it, a free load would be sent here again and again.
        if unlisted > 0 && second <= if kind == MOVING { unlisted } else { unlisted_with_slack } {
            self.holders[bidder as usize].standing = Standing::Waiting;
            for &(number, _) in &self.edges[edges] {
                let lot = &mut self.lots[number as usize];
                lot.waiting = lot.waiting.saturating_add((lot.is_fleet && lot.spare == 0).into());
            }
        }
        None
    }

    /// Whether the weakest holder of a full lot is known. That of a fleet is only if the column has listed its pairs.
    fn can_evict(&self, lot: &Lot) -> bool {
        !lot.is_fleet || (lot.is_listed && self.holders[lot.weakest as usize].first != UNNAMED)
    }

    /// Seats a bidder, which pays all that the lot is `worth` over its `second` best, and a step more if it evicts.
    fn buy<W: Weight>(
        &mut self,
        bidder: u32,
        number: u32,
        weight: u32,
        [worth, second]: [u64; 2],
        rules: &Rules,
    ) -> Option<u32> {
        let (lot, full) = (&mut self.lots[number as usize], rules.scale.value(weight));
        let (evicted, step) = match lot.spare {
            0 => (lot.weakest, rules.step(weight)),
            // Otherwise a light load could evict a heavy one at once, whose weight would be missing until it had another pair.
            _ if W::IS_STORED && !lot.is_fleet => (NONE, rules.step(weight) / 2),
            _ => (NONE, 0),
        };
        let holder = &mut self.holders[bidder as usize];
        holder.bid = (full + step - worth.min(second)).min(full);
        self.worths[bidder as usize] = [worth, if lot.is_fleet { second.min(worth) } else { second }];
        (lot.spare, lot.sold, lot.age) =
            (lot.spare.saturating_sub(1), lot.sold + u16::from(evicted == NONE), holder.age + 1);
        if let Some(loser) = self.holders.get_mut(evicted as usize) {
            lot.evicted = lot.evicted.saturating_add((loser.count == 0).into());
            let [left, right] = std::mem::replace(&mut loser.below, [NONE; 2]);
            (loser.standing, loser.age) = (Standing::Out, if loser.count == 0 { lot.age } else { loser.age });
            self.lots[number as usize].weakest = self.merge(left, right);
        }
        self.seat(bidder, number);
        self.reprice(number);
        self.holders.get(evicted as usize).filter(|loser| loser.count > 0).map(|_| evicted)
    }

    fn seat(&mut self, holder: u32, lot: u32) {
        (self.holders[holder as usize].lot, self.holders[holder as usize].standing) = (lot, Standing::Seated);
        self.lots[lot as usize].weakest = self.merge(self.lots[lot as usize].weakest, holder);
    }

    /// Sets the price of a full lot to its weakest holder's bid, if that is known.
    fn reprice(&mut self, number: u32) {
        let lot = &mut self.lots[number as usize];
        match self.holders.get(lot.weakest as usize).filter(|_| lot.spare == 0) {
            Some(weakest) if !lot.is_fleet => lot.price = weakest.bid,
            Some(weakest) if lot.is_listed => lot.price = lot.price.max(weakest.bid),
            _ => {}
        }
    }

    /// Merges two skew heaps, and returns the top.
    fn merge(&mut self, mut one: u32, mut other: u32) -> u32 {
        let (mut top, mut last) = (NONE, NONE);
        loop {
            let key =
                |at: u32| self.holders.get(at as usize).map_or((u64::MAX, true), |it| (it.bid, it.first == UNNAMED));
            if key(other) < key(one) {
                (one, other) = (other, one);
            }
            *self.holders.get_mut(last as usize).map_or(&mut top, |last| &mut last.below[0]) = one;
            if other == NONE {
                return top;
            }
            let below = &mut self.holders[one as usize].below;
            (last, one, below[1]) = (one, below[1], below[0]);
        }
    }

    /// The fleets' pairs that the cell at `position` loses: each one's carrier, its load's slot, and that load's age.
    pub fn evicted_from(&self, position: Position) -> impl Iterator<Item = (u64, Slot, u8)> {
        let pairs = self.holders.iter().filter(move |it| it.count == 0 && it.sender == position);
        pairs.filter(|it| it.standing == Standing::Out).map(|it| (self.ids.id(it.lot), it.first, it.age))
    }

    pub fn sales(&self) -> impl Iterator<Item = Sale> {
        let touched = (0..).zip(&self.lots).filter(|(_, lot)| lot.weakest != NONE);
        touched.map(|(at, lot)| Sale { carrier: self.ids.id(at), price: lot.price, places: lot.sold, age: lot.age })
    }

    /// The fleets whose weakest pairs should be named, beginning with those that bidders are waiting for.
    pub fn demands(&self) -> impl Iterator<Item = Demand> {
        let lots = |is_awaited| (0..).zip(&self.lots).filter(move |(_, lot)| (lot.waiting > 0) == is_awaited);
        let demand = |(at, lot): (u32, &Lot)| Demand {
            carrier: self.ids.id(at),
            bidders: u32::from(lot.waiting) + u32::from(lot.evicted),
        };
        lots(true).chain(lots(false)).map(demand).filter(|demand| demand.bidders > 0)
    }

    /// The carrier and the weight of a seated bidder's edge.
    fn won_by(&self, holder: &Holder) -> (u64, u32) {
        let edge = self.edges[holder.edges()].iter().find(|edge| edge.0 == holder.lot);
        (self.ids.id(holder.lot), edge.expect("it has bid for its lot").1)
    }

    /// The same for each named bidder in turn, if it has won a place that nobody had.
    pub fn spare_wins(&self) -> impl Iterator<Item = Option<(u64, u32)>> {
        let was_spare = |lot: &Lot| lot.had_room && lot.evicted == 0;
        self.holders.iter().filter(|it| it.kind == NAMED).map(move |it| {
            (it.standing == Standing::Seated && was_spare(&self.lots[it.lot as usize])).then(|| self.won_by(it))
        })
    }

    /// What has become of the bids of the cell at `position`, in their order.
    pub fn fates_of(&self, position: Position) -> impl Iterator<Item = Fate> {
        let own = self.holders.iter().zip(&self.worths).filter(move |(it, _)| it.sender == position);
        own.map(|(holder, &[worth, second])| match holder.standing {
            Standing::Seated => {
                let (carrier, weight) = self.won_by(holder);
                Fate::Won { carrier, weight, price: second, margin: worth.saturating_sub(second) }
            }
            Standing::Waiting => Fate::Waiting,
            Standing::Out => Fate::Lost,
        })
    }
}

impl Holder {
    fn of(sender: Position) -> Self {
        let (bid, outside, first, count, age, turns, kind) = Default::default();
        Self {
            bid,
            outside,
            below: [NONE; 2],
            first,
            lot: NONE,
            count,
            sender,
            age,
            turns,
            kind,
            standing: Standing::Out,
        }
    }

    fn edges(&self) -> std::ops::Range<usize> {
        self.first as usize..self.first as usize + usize::from(self.count)
    }
}
