//! Looking at a vertex's edges in one cell: to tighten its cover, to tell its block of them, and to wish for its best neighbours.

use std::cmp::Reverse;

use roundhouse_model::CellId;

use super::copies::{Copies, Copy, Flag, Queues};
use super::post::Post;
use super::records::{
    Address, BIDDERS, BIDS, Bid, EDGES, Edge, OFFERS, OUTLOOKS, Order, Owner, Price, Priced, WISHES, Wish,
};
use super::shard::Shard;
use super::terms::{Resort, Terms};
use crate::layout::Side;
use crate::money::Money;
use crate::solver::UNIT;
use crate::store::{Link, Slot};
use crate::weight::Weight;

/// Going to a vertex takes about as long as so many looks at edges.
const LOOKS_PER_VERTEX: u64 = 16;
/// A rank has so many bits of chance. Otherwise vertices with the same tastes would all fetch the same few neighbours.
const LUCK_BITS: u32 = 8;
/// A wish for a spare place ends a search, so it is that much more urgent.
const FREE_URGE_BITS: u32 = 4;
/// An offer may be worth less than nothing, which a price cannot.
const OFFER_BIAS: i64 = 1 << 38;

/// An edge, ranked by what it would leave the vertex that is looked at.
#[derive(Clone, Copy)]
struct Ranked {
    rank: i64,
    worth: i64,
    neighbour: Slot,
    weight: u32,
}

/// The best few of the edges that it is offered.
#[derive(Default)]
struct Best {
    edges: Vec<Ranked>,
    most: usize,
    least_rank: i64,
    is_sorted: bool,
}

impl Best {
    /// It will keep up to `most` edges that rank above `least_rank`.
    fn reset(&mut self, most: usize, least_rank: i64) {
        self.edges.clear();
        (self.most, self.least_rank) = (most, least_rank);
    }

    #[inline]
    fn offer(&mut self, edge: Ranked) {
        if edge.rank > self.least_rank {
            self.edges.push(edge);
            self.is_sorted = false;
            if self.edges.len() > 2 * self.most {
                self.least_rank = self.sorted().last().map_or(0, |edge| edge.rank);
            }
        }
    }

    fn best(&mut self) -> Option<Ranked> {
        self.sorted().first().copied()
    }

    fn sorted(&mut self) -> &[Ranked] {
        if !std::mem::replace(&mut self.is_sorted, true) {
            self.edges.sort_unstable_by_key(|edge| (Reverse(edge.rank), edge.neighbour));
            self.edges.truncate(self.most);
        }
        &self.edges
    }
}

/// What a cell has come across in one cycle.
#[derive(Clone, Copy, Default)]
pub struct Found {
    /// Reasons for wishes, and those among them that no block has given.
    pub wishes: u64,
    pub seeds: u64,
    /// Vertices with a spare place beside another such.
    pub waiting: u64,
}

/// What a look at a vertex finds beside its best edges.
#[derive(Default)]
struct Survey {
    /// Its weakest pair whose other end is not in its block.
    weakest: Option<Ranked>,
    has_free_neighbour: bool,
}

pub struct Scout<'a, W> {
    shard: &'a mut Shard<W>,
    terms: &'a Terms,
    post: &'a mut Post,
    /// A vertex's edges within its block, its others to vertices with a spare place, and the rest. None is a pair.
    inner: Best,
    free: Best,
    outer: Best,
    looks: u64,
    pub found: Found,
}

impl<'a, W: Weight> Scout<'a, W> {
    pub fn new(shard: &'a mut Shard<W>, terms: &'a Terms, post: &'a mut Post) -> Self {
        let (inner, free, outer, found) = Default::default();
        Self { shard, terms, post, inner, free, outer, looks: 0, found }
    }

    /// Looks at the vertices that are due, and then for `spare_looks` at those that have been raised.
    pub fn run(&mut self, looks_max: u64, spare_looks: u64) {
        while self.looks < looks_max / 2
            && let Some(load) = self.shard.copies.permitted.pop()
        {
            self.look_at(Side::Left, load, true);
        }
        self.shard.copies.permitted.clear_all();
        let mut laps = self.shard.copies.queues.each_ref().map(|queues| Some(queues.due.lap()));
        while laps.iter().any(Option::is_some) && self.looks < looks_max {
            for side in Side::BOTH {
                match laps[side].as_mut().and_then(|lap| self.shard.copies.queues[side].due.next(lap)) {
                    Some(slot) => self.look_at(side, slot, false),
                    None => laps[side] = None,
                }
            }
        }
        let (mut lap, looks_max) = (self.shard.copies.doubtful.lap(), self.looks + looks_max / 4);
        while self.looks < looks_max
            && !self.terms.is_closing
            && let Some(load) = self.shard.copies.doubtful.next(&mut lap)
        {
            self.check_pair(load);
        }
        for side in Side::BOTH {
            let (mut lap, looks_max) = (self.shard.copies.queues[side].raised.lap(), self.looks + spare_looks / 2);
            while self.looks < looks_max
                && let Some(slot) = self.shard.copies.queues[side].raised.next(&mut lap)
            {
                self.look_at(side, slot, false);
            }
            // Those that it has not come to may call for wishes too.
            self.found.wishes +=
                u64::from(self.looks >= looks_max && self.shard.copies.queues[side].raised.count() > 0);
        }
    }

    fn copy(&self, side: Side, slot: Slot) -> Copy {
        self.shard.copies.sides[side][slot]
    }

    fn look_at(&mut self, side: Side, slot: Slot, may_bid: bool) {
        let own = self.copy(side, slot);
        self.looks += LOOKS_PER_VERTEX;
        if own.address.in_block().is_some_and(|block| !self.post.has_room(block)) {
            return;
        }
        self.shard.copies.queues[side].due.clear(slot);
        if own.is(Flag::Closed) {
            return;
        }
        let survey = if side == Side::Left { self.survey::<true>(slot) } else { self.survey::<false>(slot) };
        if own.is(Flag::Spare) && survey.has_free_neighbour {
            // A free load beside a spare place is never forgotten.
            self.found.waiting += 1;
            (side == Side::Left).then(|| self.shard.copies.queues[side].due.set(slot));
        }
        let may_be_free = own.is(Flag::Spare) || (own.is(Flag::Joined) && !own.is(Flag::Known));
        let rests_free = side == Side::Left && may_be_free && { own.address } == Address::HOME;
        if (rests_free && self.offer(slot, own, may_bid && own.is(Flag::Known))) || !own.is(Flag::Known) {
            return;
        }
        self.shard.copies.sides[side].edit(slot).order = Order::NONE;
        let block = own.address.in_block();
        block.into_iter().for_each(|block| self.tell_block(side, slot, own, block));
        match block {
            _ if self.terms.is_closing => return,
            Some(block) => self.fetch_neighbours(side, slot, own, block),
            None => self.meet_best_neighbour(side, slot, own),
        }
        let Some(Ranked { neighbour, weight, .. }) = survey.weakest else { return };
        let pair = side.arrange(slot, neighbour);
        match (self.overcharge(pair, weight), block) {
            (Some(excess), _) => {
                self.gather(pair, Side::Right, excess);
                (side == Side::Left).then(|| self.shard.copies.queues[side].due.set(slot));
            }
            // A search can go on through a full carrier only if the block has a load that it could lose.
            (None, Some(block)) if side == Side::Right && own.order != Order::NONE && own.order.spare() == 0 => {
                self.wish(Side::Left, neighbour, block, Ask::Fetch(own.order.reach()), self.terms.grain);
            }
            (None, Some(block)) if side == Side::Left && own.order.reach() > 0 => {
                self.wish(Side::Right, neighbour, block, Ask::Fetch(1), self.terms.grain);
            }
            _ => {}
        }
    }

    /// Ranks a vertex's edges and covers them.
    fn survey<const IS_LOAD: bool>(&mut self, slot: Slot) -> Survey {
        let side = if IS_LOAD { Side::Left } else { Side::Right };
        let Self { shard: Shard { facts, copies, layout, .. }, terms, inner, free, outer, .. } = self;
        let Copies { sides, mates, queues: [Queues { due, .. }, _], doubtful, .. } = copies;
        let (own, far) = (sides[side][slot], &sides[side.other()]);
        let [inner_count, outer_count] = terms.list_lens(own.order.spare(), layout.line_len(side) as u64);
        // One more tells the block how good the edges are that it lacks.
        inner.reset(inner_count + 1, 0);
        free.reset(outer_count, i64::MIN);
        outer.reset(outer_count, 0);
        let (price, block) = (own.price.get(), own.address.in_block().map(Address::block));
        let mate = (IS_LOAD && own.is(Flag::Paired)).then(|| mates[slot].carrier);
        let noise = if own.is(Flag::Spare) || own.order != Order::NONE { terms.grain } else { 1 };
        let salt = terms.salt ^ slot.wrapping_mul(0x85eb_ca6b);
        let (mut survey, mut cover, mut excesses) = (Survey::default(), price, 0_i128);
        let visit = |link: Link<W>| {
            let (neighbour, weight) = (link.neighbour(), link.weight());
            let other = far[neighbour];
            let worth = i64::from(weight) * UNIT - other.price.get();
            if other.is(Flag::Closed) {
                return;
            }
            if worth > price {
                cover = cover.max(worth - other.raise());
                excesses += i128::from((worth - other.raise() - price).max(0));
            }
            let (is_inner, is_free) = (Some(other.address) == block, other.is(Flag::Spare));
            let is_pair = match IS_LOAD {
                true => mate == Some(neighbour),
                false => other.is(Flag::Paired) && { mates[neighbour].carrier } == slot,
            };
            if !other.is(Flag::Known) || (is_pair && is_inner) {
                return;
            }
            if is_pair {
                if !IS_LOAD && terms.overcharge([other.price.get(), price], weight).is_some() {
                    if other.address.in_block().is_some() { due.set(neighbour) } else { doubtful.set(neighbour) }
                }
                let edge =
                    Ranked { rank: if terms.is_safe() { weight.into() } else { worth }, worth, neighbour, weight };
                survey.weakest = survey.weakest.filter(|it| it.rank <= edge.rank).or(Some(edge));
                return;
            }
            survey.has_free_neighbour |= is_free;
            (!IS_LOAD && is_free && own.is(Flag::Spare)).then(|| due.set(neighbour));
            let best = match (is_inner, is_free) {
                (true, _) => &mut *inner,
                (_, true) => &mut *free,
                _ => &mut *outer,
            };
            if (worth + noise) << LUCK_BITS > best.least_rank {
                let luck = (neighbour ^ salt).wrapping_mul(0x9e37_79b9) >> (u32::BITS - LUCK_BITS);
                let luck = if is_inner && is_free { (1 << LUCK_BITS) - 1 - luck / 4 } else { luck };
                best.offer(Ranked { rank: (worth << LUCK_BITS) + i64::from(luck) * noise, worth, neighbour, weight });
            }
        };
        facts.links(side, slot).fetch_first(|neighbour| far.prefetch(neighbour));
        facts.links(side, slot).walk(|neighbour| far.prefetch(neighbour), visit);
        // A fleet's raise counts for each of its places, so it may be cheaper to raise its loads.
        if !IS_LOAD && i128::from(cover - price) * i128::from(copies.capacity(side, slot)) > excesses {
            for link in facts.links(side, slot) {
                let (load, need) =
                    (copies.sides[Side::Left][link.neighbour()], i64::from(link.weight()) * UNIT - price);
                if need > load.cover() && !load.is(Flag::Closed) {
                    copies.set_cover(Side::Left, link.neighbour(), need);
                }
            }
            cover = price;
        }
        copies.set_cover(side, slot, cover);
        self.looks += facts.degree_of(side, slot) as u64;
        survey
    }

    /// Offers a load that rests at home its best edge to a spare place, if that is good enough, and bids for that if it `may_bid`.
    fn offer(&mut self, load: Slot, own: Copy, may_bid: bool) -> bool {
        let price = if own.is(Flag::Known) { own.price.get() } else { worth(self.outer.best()) };
        let Some(edge) = self.free.best().filter(|edge| edge.worth >= price - self.terms.bid_slack()) else {
            return false;
        };
        let ids @ [left, right] = self.shard.ids([load, edge.neighbour]);
        let [home, carriers_home] = Side::BOTH.map(|side| self.shard.layout.home(side, ids[side]));
        let owner = self.copy(Side::Right, edge.neighbour).address.in_block().unwrap_or(carriers_home);
        if may_bid && self.post.has_room(owner) && self.post.has_room(home) {
            self.post.send(owner, BIDS, Bid { left, right, weight: edge.weight, price: own.price });
            self.post.send(home, BIDDERS, left);
        }
        if self.post.has_room(home) {
            self.post.send(home, OFFERS, Priced { id: left, price: Price::new(edge.worth + OFFER_BIAS) });
        }
        true
    }

    fn tell_block(&mut self, side: Side, slot: Slot, own: Copy, block: CellId) {
        let is_cut_short = self.inner.sorted().len() == self.inner.most;
        let unsent = [self.inner.edges.pop_if(|_| is_cut_short), self.outer.best(), self.free.best()];
        let (id, outlook) = (self.shard.facts.id(side, slot), unsent.into_iter().map(worth).fold(0, i64::max));
        if outlook > 0 && (own.order != Order::NONE || outlook > own.price.get()) {
            self.post.send_about(side, block, OUTLOOKS, Priced { id, price: Price::new(outlook) });
        }
        let least = outlook.min(own.price.get()) - self.terms.margin();
        for edge in self.inner.edges.iter().filter(|edge| edge.worth >= least) {
            let [left, right] = side.arrange(id, self.shard.facts.id(side.other(), edge.neighbour));
            self.post.send(block, EDGES, Edge { left, right, weight: edge.weight });
        }
    }

    /// Whether the best edge to a spare place is about as good as any other.
    fn is_free_best(&mut self) -> bool {
        self.free.best().is_some_and(|edge| edge.worth + self.terms.grain >= worth(self.outer.best()))
    }

    /// Brings a resting vertex together with its best neighbour, if their edge beats its prices.
    fn meet_best_neighbour(&mut self, side: Side, slot: Slot, own: Copy) {
        let (terms, price) = (self.terms, own.price.get().max(self.terms.base[side]));
        let beats = |edge: &Ranked| edge.worth - price > terms.tolerance(edge.weight);
        let [free, other] = [self.free.best(), self.outer.best()].map(|edge| edge.filter(beats));
        if let Some(edge) = if self.is_free_best() { free.or(other) } else { other.or(free) } {
            self.gather(side.arrange(slot, edge.neighbour), side.other(), edge.worth - price);
        }
    }

    /// Wishes for the neighbours that a vertex in a block may need.
    fn fetch_neighbours(&mut self, side: Side, slot: Slot, own: Copy, block: CellId) {
        let (terms, price, order) = (self.terms, own.price.get().max(self.terms.base[side]), own.order);
        let (is_free, needs_no_pair) =
            (own.is(Flag::Spare), self.is_free_best() && order.spare() <= 1 && !terms.is_safe());
        // A free load has nothing to leave behind, so it goes to what other loads may want too.
        let goes = |scout: &Self, carrier| {
            (is_free && side == Side::Left).then(|| scout.copy(Side::Right, carrier).address.in_block())?
        };
        let least = if order.reach() > 0 { worth(self.outer.best()).min(price) } else { price } - terms.near;
        for at in 0..self.free.sorted().len() {
            let Ranked { worth, neighbour, weight, .. } = self.free.edges[at];
            if worth - price > if is_free { 0 } else { terms.tolerance(weight) }
                || (order != Order::NONE && worth >= least)
            {
                let urge = (worth - price + 2 * terms.near).max(0) << FREE_URGE_BITS;
                match goes(self, neighbour) {
                    Some(other) => self.wish(side, slot, other, Ask::Go, urge),
                    None => self.wish(side.other(), neighbour, block, Ask::Fetch(0), urge),
                }
            }
        }
        let ranked = (self.shard.layout.line_len(side) * self.outer.most) as u64;
        for at in 0..self.outer.sorted().len() {
            let Ranked { worth, neighbour, weight, .. } = self.outer.edges[at];
            let (excess, is_drawn) = (worth - price, terms.draws(neighbour ^ slot, ranked, order.spare()));
            let is_beaten = excess > terms.tolerance(weight);
            let is_pressing = is_beaten && (excess > 2 * terms.near || terms.is_safe());
            if needs_no_pair || !(is_pressing || (is_drawn && (is_beaten || order.reach() > 0))) {
                self.found.wishes += u64::from(is_beaten);
                continue;
            }
            match goes(self, neighbour).filter(|_| self.shard.copies.capacity(side.other(), neighbour) > 1) {
                Some(other) => self.wish(side, slot, other, Ask::Go, excess + terms.near),
                None if order.reach() > 0 || !terms.is_swamped() => {
                    self.wish(side.other(), neighbour, block, Ask::Fetch(order.reach()), excess + terms.near)
                }
                None => self.wish(side.other(), neighbour, block, Ask::Meet, excess + terms.near),
            }
        }
    }

    /// By how much a pair's prices are too high for it, if that matters.
    fn overcharge(&self, pair: [Slot; 2], weight: u32) -> Option<i64> {
        let ends = Side::BOTH.map(|side| self.copy(side, pair[side]));
        self.terms.overcharge(ends.map(|it| it.price.get()), weight).filter(|_| !ends[Side::Left].is(Flag::Claimed))
    }

    /// Wishes a resting pair into a block, for as long as it does not bear its prices.
    fn check_pair(&mut self, load: Slot) {
        self.looks += LOOKS_PER_VERTEX;
        let Some(pair) = self.shard.copies.resting(load).map(|carrier| [load, carrier]) else {
            return self.shard.copies.doubtful.clear(load);
        };
        if Side::BOTH.into_iter().all(|side| self.copy(side, pair[side]).is(Flag::Known)) {
            match self.overcharge(pair, self.shard.copies.mates[load].weight) {
                Some(excess) => self.gather(pair, Side::Right, excess),
                None => self.shard.copies.doubtful.clear(load),
            }
        }
    }

    /// Wishes both ends of an edge into one block: that of the `host` if it is in one, or else the other's.
    fn gather(&mut self, edge: [Slot; 2], host: Side, excess: i64) {
        let blocks = Side::BOTH.map(|side| self.copy(side, edge[side]).address.in_block());
        let fresh = || self.terms.block_for(self.shard.facts.id(Side::Right, edge[Side::Right]));
        let block = blocks[host].or(blocks[host.other()]).unwrap_or_else(fresh);
        self.found.seeds += 1;
        let load_waits = self.terms.resort == Resort::Orderly && blocks[Side::Right] != Some(block);
        for side in Side::BOTH.into_iter().filter(|&side| blocks[side] != Some(block)) {
            if side == Side::Right || !load_waits {
                self.wish(side, edge[side], block, Ask::Meet, excess);
            }
        }
    }

    fn wish(&mut self, side: Side, slot: Slot, block: CellId, ask: Ask, urge: i64) {
        let id = self.shard.facts.id(side, slot);
        let owner = match self.copy(side, slot).address.owner() {
            Owner::Home => self.shard.layout.home(side, id),
            Owner::Edge(cell) | Owner::Block(cell) => cell,
        };
        let reach = if let Ask::Fetch(reach) = ask { reach } else { 1 };
        let [is_own, is_seed] = [Ask::Go, Ask::Meet].map(|it| (ask == it).into());
        self.found.wishes += 1;
        if self.post.has_room(owner) {
            let urge = Money::at_least(urge.max(0) as u64);
            self.post.send_about(side, owner, WISHES, Wish { id, block: block.0, reach, urge, is_own, is_seed });
        }
    }
}

/// Why a vertex is to move.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ask {
    /// Another wants it, and its partner's neighbours so many pairs deep, itself included.
    Fetch(u8),
    /// It is a free load, and wants a carrier there.
    Go,
    /// It is an end of an edge that breaks a rule.
    Meet,
}

fn worth(edge: Option<Ranked>) -> i64 {
    edge.map_or(0, |edge| edge.worth)
}
