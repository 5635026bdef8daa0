//! A cell's edges, with the pairs that rest on them.

use roundhouse_model::CellId;

use super::copies::{Copies, Flag, Mate};
use super::moves::Mover;
use super::post::Post;
use super::records::{
    ADOPTED, Address, BOOKINGS, Booked, FREED, JOINS, LEAVES, Order, PairChange, Posting, Price, Priced, REFRESHES,
    Refresh, Wish,
};
use crate::facts::{Facts, Method};
use crate::layout::{Layout, Side};
use crate::lists::push;
use crate::solver::{Tenure, UNIT};
use crate::store::{Slot, Sum};
use crate::weight::Weight;

pub struct Shard<W> {
    pub layout: Layout,
    pub here: CellId,
    pub facts: Facts<W>,
    pub copies: Copies,
    /// The claims on its edges.
    pub claims: Sum,
    /// How many resting pairs the batch has ended, until that is told.
    pub freed_count: u64,
}

impl<W: Weight> Shard<W> {
    pub fn new(layout: Layout, here: CellId, unmatched_cost: Option<u32>) -> Self {
        let facts = Facts::new(layout, layout.positions(here), unmatched_cost);
        Self { layout, here, facts, copies: Copies::new(here), claims: Sum::default(), freed_count: 0 }
    }

    pub fn ids(&self, slots: [Slot; 2]) -> [u64; 2] {
        Side::BOTH.map(|side| self.facts.id(side, slots[side]))
    }

    pub fn capacity_of(&self, carrier: u64) -> u32 {
        self.facts.slot(Side::Right, carrier).map_or(1, |slot| self.facts.room(slot).capacity)
    }

    /// Tells the homes of claims that have ended or were imported. Says whether it has told all.
    pub fn tell_bookings(&mut self, post: &mut Post) -> bool {
        while !post.is_full() {
            let Some((load, old)) = self.facts.pop_shown() else { return true };
            let new = self.facts.booking(load);
            for (booking, has_begun) in [(old, false), (new, true)] {
                let Some((carrier, owner)) = booking.holder() else { continue };
                let ids @ [left, right] = self.ids([load, carrier]);
                let booked = Booked { left, right, owner, has_begun: has_begun.into() };
                Side::BOTH.into_iter().for_each(|side| post.send_home(side, ids[side], BOOKINGS, booked));
            }
            self.set_claimed(load, false);
            if let Some(carrier) = new.carrier() {
                self.copies.adopt([load, carrier]);
                self.set_claimed(load, true);
            }
        }
        false
    }

    /// Counts a load's resting pair as claimed, or no longer.
    pub fn set_claimed(&mut self, load: Slot, is_claimed: bool) {
        if self.copies.sides[Side::Left][load].is(Flag::Claimed) != is_claimed {
            self.copies.sides[Side::Left][load].set(Flag::Claimed, is_claimed);
            self.claims.note(self.copies.mates[load].weight, 0, is_claimed);
            self.copies.doubtful.set(load);
        }
    }

    /// Ends or reweighs the pairs whose edges the batch has changed, or has their blocks do so. Says whether it has seen to all.
    pub fn tell_changes(&mut self, mover: &mut Mover) -> bool {
        while !mover.post.is_full() {
            if let Some(load) = self.copies.queues[Side::Left].changed.pop() {
                self.follow_pair(load, mover);
            } else if let Some(load) = self.copies.stale.pop() {
                self.refresh(load, None, mover.post);
            } else {
                return true;
            }
        }
        false
    }

    fn follow_pair(&mut self, load: Slot, mover: &mut Mover) {
        let Mate { carrier, weight: old } = self.copies.mates[load];
        let (new, ids) = (self.facts.weight_of([load, carrier]).unwrap_or(0), self.ids([load, carrier]));
        if self.copies.resting(load).is_none() {
            (new == 0).then(|| self.copies.set_mate(load, None));
            self.copies.stale.clear(load);
            return self.refresh(load, Some(new), mover.post);
        }
        if old == 0 {
            Side::BOTH.into_iter().for_each(|side| mover.post.send_home(side, ids[side], ADOPTED, ids[side]));
        }
        if new == 0 {
            self.end_pair(load, mover);
            self.copies.sides[Side::Left][load].address = Address::HOME;
            mover.post.send_home(Side::Left, ids[0], FREED, ids[0]);
            self.freed_count += 1;
        } else if new != old {
            let is_claimed = self.copies.sides[Side::Left][load].is(Flag::Claimed);
            self.set_claimed(load, false);
            self.copies.mates[load].weight = new;
            self.set_claimed(load, is_claimed);
            self.copies.doubtful.set(load);
            mover.change_pair(ids, [old, new], false);
        }
    }

    fn refresh(&mut self, load: Slot, weight: Option<u32>, post: &mut Post) {
        let copy = self.copies.sides[Side::Left][load];
        let block = copy.address.in_block().expect("nothing moves between a batch and its first phase");
        let (id, has_changed) = (self.facts.id(Side::Left, load), weight.is_some().into());
        let tenure = copy.tenure() as u8;
        post.send(block, REFRESHES, Refresh { load: id, weight: weight.unwrap_or(0), has_changed, tenure });
        self.copies.queues[Side::Left].due.set(load);
    }

    /// Ends a resting pair, and gives the carrier's home its place back. The caller finds the load an owner.
    pub fn end_pair(&mut self, load: Slot, mover: &mut Mover) {
        self.end_pair_returning(load, 1, mover);
    }

    /// The same, with so many places.
    pub fn end_pair_returning(&mut self, load: Slot, places: u32, mover: &mut Mover) {
        let Mate { carrier, weight } = self.copies.mates[load];
        let (ids, has_title) = (self.ids([load, carrier]), self.copies.titled(carrier) == Some(load));
        (weight > 0).then(|| mover.change_pair(ids, [weight, 0], false));
        self.copies.set_mate(load, None);
        if has_title {
            self.copies.sides[Side::Right][carrier].address = Address::HOME;
        }
        if has_title || places > 0 {
            mover.return_places(ids[1], places, has_title);
        }
    }

    /// Drops the copies that have lost their last edge, from the slots in `cursors` on. Says whether it has dropped all.
    pub fn leave(&mut self, cursors: &mut [Slot; 2], post: &mut Post) -> bool {
        for side in Side::BOTH {
            while let Some(slot) = self.facts.idle(side).first_from(cursors[side]) {
                if post.is_full() {
                    return false;
                }
                cursors[side] = slot + 1;
                if self.facts.degree_of(side, slot) == 0 {
                    let id = self.facts.id(side, slot);
                    self.copies.sides[side][slot].is(Flag::Joined).then(|| post.send_home(side, id, LEAVES, id));
                    self.copies.forget(side, slot);
                }
            }
        }
        true
    }

    /// Has new copies join, up to `most` at each home. Returns them with what their homes will count for their raises.
    pub fn join(&mut self, most: u32, post: &mut Post) -> Vec<(Side, Slot, Price)> {
        let mut joined = Vec::new();
        for side in Side::BOTH {
            let (mut counts, mut lap) = (vec![0; self.layout.line_len(side)], self.copies.queues[side].unjoined.lap());
            let mut misses_left = 4 * most;
            while misses_left > 0
                && let Some(slot) = self.copies.queues[side].unjoined.next(&mut lap)
            {
                let id = self.facts.id(side, slot);
                let count = &mut counts[usize::from(self.layout.home_position(side, id))];
                if *count == most || !post.has_room(self.layout.home(side, id)) {
                    misses_left -= 1;
                    continue;
                }
                *count += 1;
                // A raise is rounded, which a first price had better not be.
                let need = self.need(side, slot);
                self.copies.set_cover(side, slot, need);
                self.copies.sides[side][slot].set(Flag::Joined, true);
                push(&mut joined, (side, slot, Price::new(need)));
                self.copies.queues[side].unjoined.clear(slot);
                post.send_home(side, id, JOINS, Priced { id, price: Price::new(need) });
            }
        }
        joined
    }

    /// The sum of the raises, less what the homes count for those copies that have just `joined`.
    pub fn raises(&self, joined: &[(Side, Slot, Price)]) -> i128 {
        let counted = |&(side, slot, need): &(Side, Slot, Price)| {
            i128::from(need.get().min(self.copies.sides[side][slot].raise()))
                * i128::from(self.copies.capacity(side, slot))
        };
        self.copies.raises - joined.iter().map(counted).sum::<i128>()
    }

    /// The least that covers a vertex's edges.
    fn need(&self, side: Side, slot: Slot) -> i64 {
        if self.copies.sides[side][slot].raise() == 0 {
            return 0;
        }
        let far = &self.copies.sides[side.other()];
        let open = self.facts.links(side, slot).filter(|link| !far[link.neighbour()].is(Flag::Closed));
        open.map(|link| i64::from(link.weight()) * UNIT - far[link.neighbour()].cover()).fold(0, i64::max)
    }

    /// How many joins wait for each home of the cell's lines.
    pub fn waiting_joins(&self) -> [Vec<u32>; 2] {
        Side::BOTH.map(|side| {
            let mut counts = vec![0; self.layout.line_len(side)];
            let ids = self.copies.queues[side].unjoined.iter().map(|slot| self.facts.id(side, slot));
            ids.for_each(|id| counts[usize::from(self.layout.home_position(side, id))] += 1);
            counts
        })
    }

    /// The copy of a vertex, if it hears postings.
    #[inline]
    pub fn joined(&self, side: Side, id: u64) -> Option<Slot> {
        self.facts.slot(side, id).filter(|&slot| self.copies.sides[side][slot].is(Flag::Joined))
    }

    pub fn hear_answer(&mut self, side: Side, answer: Posting) {
        let slot = self.joined(side, answer.id).expect("it has asked");
        // A posting of the same phase is newer.
        if !self.copies.sides[side][slot].is(Flag::Known) {
            self.copies.hear(side, slot, answer);
        }
        self.copies.hear_gate(side, slot, answer.extra == 1);
    }

    #[inline]
    pub fn hear_posting(&mut self, side: Side, posting: Posting) {
        let Some(slot) = self.joined(side, posting.id) else { return };
        self.copies.hear(side, slot, posting);
        if side == Side::Left && { posting.address } == Address::edge(self.here) {
            self.copies.set_tenure(slot, Tenure::of(posting.extra));
        }
    }

    /// Follows what a block has done to a pair on one of this cell's edges.
    pub fn hear_mate(&mut self, PairChange { left, right, new, .. }: PairChange) {
        let [load, carrier] =
            Side::BOTH.map(|side| self.facts.slot(side, [left, right][side]).expect("it was an edge"));
        let is_claimed = self.copies.sides[Side::Left][load].is(Flag::Claimed);
        if !is_claimed && (new > 0 || self.copies.mate(load) == Some(carrier)) {
            self.copies.set_mate(load, (new > 0).then_some(Mate { carrier, weight: new }));
        }
    }

    /// Grants a wish, if the vertex rests here with a pair. Its partner goes with it.
    pub fn grant(&mut self, side: Side, wish: Wish, mover: &mut Mover) -> bool {
        let Some(slot) = self.facts.slot(side, wish.id) else { return false };
        let load = if side == Side::Left { self.copies.resting(slot).map(|_| slot) } else { self.copies.titled(slot) };
        let Some(load) = load.filter(|_| wish.is_own == 0) else { return false };
        let Mate { carrier, weight } = self.copies.mates[load];
        let (slots, block) = ([load, carrier], CellId(wish.block));
        let (ids, ends) = (self.ids(slots), Side::BOTH.map(|side| self.copies.sides[side][slots[side]]));
        let goes = [!ends[0].is(Flag::Claimed), self.copies.titled(carrier) == Some(load)];
        let may_go = |side: Side| ends[side].is(Flag::Known) && mover.post.has_room_along(side, ids[side]);
        if goes[side] && Side::BOTH.into_iter().all(may_go) && mover.books(block, 2) {
            let reaches = side.arrange(0, wish.reach.saturating_sub(1));
            let title = goes[1].then_some((reaches[1], 0));
            mover.send_carrier(block, (ids[1], ends[1].price.get()), goes[0].into(), title);
            if goes[0] {
                mover.send_load(
                    block,
                    (ids[0], ends[0].price.get()),
                    Some((ids[1], weight, ends[0].tenure())),
                    reaches[0],
                );
            }
            for side in Side::BOTH.into_iter().filter(|&side| goes[side]) {
                self.copies.sides[side][slots[side]].address = Address::block(block);
            }
        }
        true
    }

    /// Posts the safe prices of resting pairs, which are their weights.
    pub fn post_safe_prices(&mut self, mover: &mut Mover) {
        let mut lap = self.copies.doubtful.lap();
        while !mover.post.is_full()
            && let Some(load) = self.copies.doubtful.next(&mut lap)
        {
            let Some(carrier) = self.copies.resting(load) else { continue };
            let (slots, value) = ([load, carrier], i64::from(self.copies.mates[load].weight) * UNIT);
            for side in
                Side::BOTH.into_iter().filter(|&side| side == Side::Left || self.copies.titled(carrier) == Some(load))
            {
                let (id, copy) = (self.facts.id(side, slots[side]), self.copies.sides[side][slots[side]]);
                if copy.is(Flag::Known) && copy.price.get() != value && mover.post.has_room_along(side, id) {
                    mover.post(side, (id, value), copy.address, Order::NONE, false, copy.tenure() as u8);
                }
            }
        }
    }

    /// Makes this cell the owner of a load, and posts that.
    pub fn take_load(&mut self, load: Slot, address: Address, mover: &mut Mover) {
        let (id, copy) = (self.facts.id(Side::Left, load), &mut self.copies.sides[Side::Left][load]);
        copy.address = address;
        mover.post(Side::Left, (id, copy.price.get()), address, Order::NONE, address == Address::HOME, 0);
    }
}
