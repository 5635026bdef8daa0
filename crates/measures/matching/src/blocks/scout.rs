//! Looking at a vertex's edges in one cell: to tighten its cover, to tell its block of them, and to wish for its best neighbours.

use std::cmp::Reverse;

use roundhouse_model::CellId;

use super::copies::{Copy, Flag};
use super::course::Terms;
use super::post::Post;
use super::records::{Address, BIDDERS, BIDS, Bid, OFFERS, EDGES, Edge, OUTLOOKS, Order, Owner, Price, Priced, WISHES, Wish};
use super::shard::Shard;
use crate::layout::Side;
use crate::solver::UNIT;
use crate::store::Slot;
use crate::weight::Weight;

/// Going to a vertex takes about as long as so many looks at edges.
const LOOKS_PER_VERTEX: u64 = 16;
/// The low bits of a rank break ties: first for a free neighbour, and then by chance.
const LUCK_BITS: u32 = 8;

/// An edge, ranked by what it would leave the vertex that is looked at.
#[derive(Clone, Copy)]
struct Ranked {
    rank: i64,
    worth: i64,
    neighbour: Slot,
    weight: u32,
}

impl Ranked {
    fn worth(self) -> i64 {
        self.worth
    }
}

/// The best few of the edges that it is offered.
#[derive(Default)]
struct Best {
    edges: Vec<Ranked>,
    most: usize,
    least_rank: i64,
}

impl Best {
    fn reset(&mut self, most: usize) {
        self.edges.clear();
        (self.most, self.least_rank) = (most, 0);
    }

    #[inline]
    fn offer(&mut self, edge: Ranked) {
        if edge.rank > self.least_rank {
            self.edges.push(edge);
            if self.edges.len() > 2 * self.most {
                self.least_rank = self.sorted().last().map_or(0, |edge| edge.rank);
            }
        }
    }

    fn sorted(&mut self) -> &[Ranked] {
        self.edges.sort_unstable_by_key(|edge| (Reverse(edge.rank), edge.neighbour));
        self.edges.truncate(self.most);
        &self.edges
    }
}

pub struct Scout<'a, W> {
    shard: &'a mut Shard<W>,
    terms: &'a Terms,
    post: &'a mut Post,
    /// The edges within the vertex's block, and the others.
    inner: Best,
    outer: Best,
    /// Of those, the ones to vertices with a spare place.
    free: Best,
    looks: u64,
    is_own: bool,
    has_free_inner: bool,
    /// How many wishes it has sent, and how many of those for vertices that no block has asked for.
    pub wishes: u64,
    pub seeds: u64,
    pub waiting: u64,
}

impl<'a, W: Weight> Scout<'a, W> {
    pub fn new(shard: &'a mut Shard<W>, terms: &'a Terms, post: &'a mut Post) -> Self {
        Self { shard, terms, post, inner: Best::default(), outer: Best::default(), free: Best::default(), looks: 0, is_own: false, has_free_inner: false, wishes: 0, seeds: 0, waiting: 0 }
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
crate::blocks::course::stat(15, 1); // STAT
        let weakest = match side {
            Side::Left => self.survey::<true>(slot),
            Side::Right => self.survey::<false>(slot),
        };
        if own.is(Flag::Spare) && (self.has_free_inner || !self.free.edges.is_empty()) {
            // A free load beside a spare place is never forgotten.
            self.waiting += 1;
            if side == Side::Left {
                self.shard.copies.queues[side].due.set(slot);
            }
        }
        let may_be_free = own.is(Flag::Spare) || (own.is(Flag::Joined) && !own.is(Flag::Known));
        let rests_free = side == Side::Left && may_be_free && { own.address } == Address::HOME;
        if (rests_free && self.offer(slot, own, may_bid && own.is(Flag::Known))) || !own.is(Flag::Known) {
            return;
        }
        self.shard.copies.sides[side].edit(slot).order = Order::NONE;
        if let Some(block) = own.address.in_block() {
            self.tell_block(side, slot, own, block);
        }
        if self.terms.is_closing {
            return;
        }
        self.wish_for_neighbours(side, slot, own);
        if let Some(Ranked { neighbour, weight, .. }) = weakest {
            let pair = side.arrange(slot, neighbour);
            match (self.overcharge(pair, weight), own.address.in_block()) {
                (Some(excess), _) => {
                    self.gather(pair, Side::Right, excess);
                    (side == Side::Left).then(|| self.shard.copies.queues[side].due.set(slot));
                }
                // A search can go on through a full carrier only if the block has a load that it could lose.
                (None, Some(block)) if side == Side::Right && own.order != Order::NONE && own.order.spare() == 0 => {
                    self.wish(Side::Left, neighbour, block, own.order.reach(), self.terms.step);
                }
                _ => {}
            }
        }
    }

    /// Offers a load that rests at home its best edge to a spare place, if that is good enough, or bids for that if it `may_bid`.
    fn offer(&mut self, load: Slot, own: Copy, may_bid: bool) -> bool {
        let [free, other] = [&mut self.free, &mut self.outer].map(|best| best.sorted().first().copied());
        let price = if own.is(Flag::Known) { own.price.get() } else { other.map_or(0, Ranked::worth) };
        let Some(edge) = free.filter(|edge| edge.worth() >= price - self.terms.bid_slack) else { return false };
        let (post, layout, ids @ [left, right]) = (&mut *self.post, &self.shard.layout, self.shard.ids([load, edge.neighbour]));
        let homes = Side::BOTH.map(|side| layout.home(side, ids[side]));
        let owner = self.shard.copies.sides[Side::Right][edge.neighbour].address.in_block().unwrap_or(homes[Side::Right]);
        if may_bid && post.has_room(owner) {
            post.send(owner, BIDS, Bid { left, right, weight: edge.weight, price: own.price });
            post.send(homes[Side::Left], BIDDERS, left);
        }
        if post.has_room(homes[Side::Left]) {
            post.send(homes[Side::Left], OFFERS, Priced { id: left, price: Price::new(edge.worth() + (1 << 38)) });
        }
        true
    }

    fn wish_to_go(&mut self, load: Slot, block: CellId, urge: i64) {
        self.is_own = true;
        self.wish(Side::Left, load, block, 1, urge);
        self.is_own = false;
    }

    fn wish_for_neighbours(&mut self, side: Side, slot: Slot, own: Copy) {
        let (terms, price) = (self.terms, own.price.get().max(self.terms.base[side]));
        let [best_free, best_other] = [&mut self.free, &mut self.outer].map(|best| best.sorted().first().copied());
        let worth = |edge: Option<Ranked>| edge.map_or(0, Ranked::worth);
        let is_free_best = best_free.is_some() && worth(best_free) + terms.bonus >= worth(best_other);
        let Some(block) = own.address.in_block() else {
            let best = if is_free_best && worth(best_free) > price + terms.tolerance { best_free } else { best_other.or(best_free) };
            if let Some(edge) = best.filter(|edge| edge.worth() - price > terms.tolerance(edge.weight)) {
                self.gather(side.arrange(slot, edge.neighbour), side.other(), edge.worth() - price);
            }
            return;
        };
        let is_free = own.is(Flag::Spare);
        let least = if own.order.reach() > 0 { worth(best_other).min(price) } else { price } - terms.near;
        for at in 0..self.free.edges.len() {
            let edge = self.free.edges[at];
            let is_beaten = edge.worth() - price > terms.tolerance(edge.weight).min(if is_free { 0 } else { i64::MAX });
            if is_beaten || (own.order != Order::NONE && edge.worth() >= least) {
                let urge = (edge.worth() - price + 2 * terms.near).max(0) << 4;
                match self.copy(side.other(), edge.neighbour).address.in_block() {
                    Some(other) if is_free && side == Side::Left && terms.push >= 1 => self.wish_to_go(slot, other, urge),
                    _ => self.wish(side.other(), edge.neighbour, block, 0, urge),
                }
            }
        }
        let line_len = self.shard.layout.line_len(side) as u64;
        for at in 0..self.outer.edges.len() {
            let edge = self.outer.edges[at];
            let (excess, dice) = (edge.worth() - price, u64::from((edge.neighbour ^ slot ^ terms.salt).wrapping_mul(0x9e37_79b9) >> 16));
            let wanted = terms.spec * (1 + own.order.spare().saturating_sub(1) / 2) * 8 / (8 + u64::from(terms.pressure));
            let is_drawn = (dice * 10 * line_len * self.outer.most as u64) >> 16 < wanted;
            let is_beaten = excess > terms.tolerance(edge.weight);
            if (is_beaten && (is_drawn || excess > 2 * terms.slack || terms.is_safe) || own.order.reach() > 0 && is_drawn) && !(is_free_best && own.order.spare() <= 1 && !terms.is_safe) {
                let is_fleet = self.shard.copies.capacity(side.other(), edge.neighbour) > 1;
                match self.copy(side.other(), edge.neighbour).address.in_block() {
                    Some(other) if is_free && side == Side::Left && (is_fleet && terms.push >= 2 || terms.push >= 3) => self.wish_to_go(slot, other, (excess + terms.near).max(0)),
                    _ => self.wish(side.other(), edge.neighbour, block, own.order.reach(), (excess + terms.near).max(0)),
                }
            } else if is_beaten {
                self.wishes += 1;
            }
        }
    }

    /// Ranks a vertex's edges and covers them. Returns its weakest pair whose other end is not in its block.
    fn survey<const IS_LOAD: bool>(&mut self, slot: Slot) -> Option<Ranked> {
        let side = if IS_LOAD { Side::Left } else { Side::Right };
        let (Self { shard, terms, inner, outer, free, .. }, mut weakest) = (&mut *self, None::<Ranked>);
        let mut due = std::mem::take(&mut shard.copies.queues[Side::Left].due);
        let mut doubtful = std::mem::take(&mut shard.copies.doubtful);
        let (copies, facts) = (&shard.copies, &shard.facts);
        let (own, far) = (copies.sides[side][slot], &copies.sides[side.other()]);
        let (price, line_len) = (own.price.get(), shard.layout.line_len(side) as u64);
        let [inner_count, outer_count] = terms.list_lens(own.order.spare(), line_len);
        inner.reset(inner_count + 1);
        free.reset(outer_count);
        free.least_rank = i64::MIN;
        outer.reset(outer_count);
        let (block, mate) = (own.address.in_block().map(Address::block), IS_LOAD.then(|| copies.mate(slot)).flatten());
        let (salt, mut cover, mut excesses) = (terms.salt ^ slot.wrapping_mul(0x85eb_ca6b), price, 0_i128);
        let noise = if own.is(Flag::Spare) || own.order != Order::NONE { terms.noise } else { 1 };
        let mut has_free_inner = false;
        facts.links(side, slot).fetch_first(|neighbour| far.prefetch(neighbour));
        facts.links(side, slot).walk(
            |neighbour| far.prefetch(neighbour),
            |link| {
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
                let is_inner = Some(other.address) == block;
                let is_pair = match IS_LOAD {
                    true => mate == Some(neighbour),
                    false => other.is(Flag::Paired) && { copies.mates[neighbour].carrier } == slot,
                };
                if is_pair && !is_inner && other.is(Flag::Known) {
                    if !IS_LOAD && terms.overcharge([other.price.get(), price], weight).is_some() {
                        if other.address.in_block().is_some() { due.set(neighbour) } else { doubtful.set(neighbour) }
                    }
                    let rank = if terms.is_safe { weight.into() } else { worth };
                    weakest = weakest.filter(|it| it.rank <= rank).or(Some(Ranked { rank, worth, neighbour, weight }));
                }
                has_free_inner |= is_inner && other.is(Flag::Spare);
                if !IS_LOAD && other.is(Flag::Spare) && own.is(Flag::Spare) {
                    due.set(neighbour);
                }
                let best = if is_inner { &mut *inner } else if other.is(Flag::Spare) { &mut *free } else { &mut *outer };
                if (worth << LUCK_BITS) + (noise << LUCK_BITS) > best.least_rank && !is_pair && other.is(Flag::Known) {
                    let luck = (neighbour ^ salt).wrapping_mul(0x9e37_79b9) >> (u32::BITS - LUCK_BITS);
                    let luck = if is_inner && other.is(Flag::Spare) { (1 << LUCK_BITS) - 1 - luck / 4 } else { luck };
                    best.offer(Ranked { rank: (worth << LUCK_BITS) + i64::from(luck) * noise, worth, neighbour, weight });
                }
            },
        );
        let (degree, capacity) = (facts.degree_of(side, slot) as u64, copies.capacity(side, slot));
        shard.copies.queues[Side::Left].due = due;
        shard.copies.doubtful = doubtful;
        if i128::from(cover - price) * i128::from(capacity) > excesses {
            // A fleet's raise counts for each of its places.
            for link in shard.facts.links(side, slot).filter(|_| !IS_LOAD) {
                let (load, need) = (shard.copies.sides[Side::Left][link.neighbour()], i64::from(link.weight()) * UNIT - price);
                if need > load.cover() && !load.is(Flag::Closed) {
                    shard.copies.set_cover(Side::Left, link.neighbour(), need);
                }
            }
            cover = price;
        }
        shard.copies.set_cover(side, slot, cover);
        self.looks += degree;
        self.has_free_inner = has_free_inner;
        weakest
    }

    fn tell_block(&mut self, side: Side, slot: Slot, own: Copy, block: CellId) {
        let is_cut_short = self.inner.sorted().len() == self.inner.most;
        let unsent = self.inner.edges.pop_if(|_| is_cut_short);
        let others = [&mut self.outer, &mut self.free].map(|best| best.sorted().first().copied());
        let (facts, outlook) = (&self.shard.facts, others.into_iter().chain([unsent]).flatten().map(Ranked::worth).fold(0, i64::max));
        let id = facts.id(side, slot);
        if outlook > 0 && (own.order != Order::NONE || outlook > own.price.get()) {
            self.post.send_about(side, block, OUTLOOKS, Priced { id, price: Price::new(outlook) });
        }
        let least = outlook.min(own.price.get()) - self.terms.margin;
        for edge in self.inner.sorted().iter().filter(|edge| edge.worth() >= least) {
            let [left, right] = side.arrange(id, facts.id(side.other(), edge.neighbour));
            self.post.send(block, EDGES, Edge { left, right, weight: edge.weight });
        }
    }

    /// By how much a pair's prices are too high for it, if that matters.
    fn overcharge(&self, pair: [Slot; 2], weight: u32) -> Option<i64> {
        let [load, carrier] = Side::BOTH.map(|side| self.copy(side, pair[side]));
        self.terms.overcharge([load, carrier].map(|it| it.price.get()), weight).filter(|_| !load.is(Flag::Claimed))
    }

    /// Wishes a resting pair into a block, for as long as it does not bear its prices.
    fn check_pair(&mut self, load: Slot) {
        self.looks += LOOKS_PER_VERTEX;
        let is_known = |pair: &[Slot; 2]| Side::BOTH.into_iter().all(|side| self.copy(side, pair[side]).is(Flag::Known));
        let pair = self.shard.copies.resting(load).map(|carrier| [load, carrier]);
        let excess = pair.filter(is_known).and_then(|pair| self.overcharge(pair, self.shard.copies.mates[load].weight));
        match (pair, excess) {
            (Some(pair), Some(excess)) => self.gather(pair, Side::Right, excess),
            (Some(pair), None) if !is_known(&pair) => {}
            _ => self.shard.copies.doubtful.clear(load),
        }
    }

    /// Wishes both ends of an edge into one block: that of the `host` if it is in one, or else the other's.
    fn gather(&mut self, edge: [Slot; 2], host: Side, excess: i64) {
        let blocks = Side::BOTH.map(|side| self.copy(side, edge[side]).address.in_block());
        let fresh = || self.terms.block_for(self.shard.facts.id(Side::Right, edge[Side::Right]));
        let block = blocks[host].or(blocks[host.other()]).unwrap_or_else(fresh);
        self.seeds += 1;
        for side in Side::BOTH.into_iter().filter(|&side| blocks[side] != Some(block)) {
            self.wish(side, edge[side], block, self.terms.seed_reach, excess);
        }
    }

    fn wish(&mut self, side: Side, slot: Slot, block: CellId, reach: u8, excess: i64) {
        let id = self.shard.facts.id(side, slot);
        let owner = match self.copy(side, slot).address.owner() {
            Owner::Home => self.shard.layout.home(side, id),
            Owner::Edge(cell) | Owner::Block(cell) => cell,
        };
        self.wishes += 1;
        if self.post.has_room(owner) {
            let urge = crate::money::Money::at_least(excess.max(0) as u64);
            self.post.send_about(side, owner, WISHES, Wish { id, block: block.0, reach, urge, is_own: self.is_own.into() });
        }
    }
}
