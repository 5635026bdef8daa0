//! What a cell keeps for the vertices whose home it is.
//!
//! A home counts the copies of a vertex, tells new ones its price and address, and adds that price to the bound. It owns the vertex
//! while that rests without a pair. For a carrier it also keeps the *ledger* of places, and has all that it has not lent.

use std::collections::BTreeSet;
use std::io;

use roundhouse_model::CellId;
use roundhouse_rounds::{Loader, Saver, ensure};

use super::moves::Mover;
use super::post::Post;
use super::records::{
    ANSWERS, Address, GATES, Gate, Order, Owner, Places, Posting, Price, Priced, RECALLS, WISHES, Wish,
};
use super::roster::Roster;
use super::terms::Terms;
use crate::layout::Side;
use crate::lists::push;
use crate::money::Money;
use crate::store::{Slot, Striped, Tracked};
use crate::word::packed;

/// The entries that may call for a move, a posting or their removal.
const DUE: usize = 0;
/// The carriers that have lent more places than they have.
const OVERDRAWN: usize = 1;
/// Those with a spare place here, whose title rests with a pair.
const STRANDED: usize = 2;
/// The loads that must stay here in this phase, as they bid.
const PINNED: usize = 3;
/// Gaps are closed once they are this share of the slots.
const GAPS_SHARE: u32 = 16;
const MANY_PLACES: u32 = 8;

/// No copy knows its price yet, so each that joins may raise it.
const UNPRICED: u8 = 1;
/// Its line has been told that it is closed.
const CLOSED: u8 = 2;
/// Its line has not been told that it rests here.
const UNPOSTED: u8 = 4;
/// It is a load with a claim.
const CLAIMED: u8 = 8;
/// Its line has been told that it has a spare place.
const SPARE: u8 = 16;

packed! {
    Entry { price: Price, address: Address, copies: u16, flags: u8 }
}

packed! {
    /// Every pair has a place that is `lent`, claimed or not, and blocks may have more.
    Ledger { capacity: u32, claims: u32, lent: u32 }
}

packed! {
    /// The homes' part of the bound.
    Account {
        /// Each price times its vertex's places.
        prices: i128,
        /// The places of vertices whose lines take them for closed, so that their edges are not covered.
        uncovered: u64,
        places: [u64; 2],
    }
}

#[derive(Default)]
pub struct Homes {
    sides: [Roster<Entry, 4>; 2],
    ledgers: Tracked<Ledger>,
    pub account: Account,
    /// The cells that have joined in this cycle.
    askers: Vec<(Side, Slot, CellId)>,
    /// What their copies need beyond the prices, which they have left out of their own sums.
    pub shortfall: i128,
}

impl Homes {
    pub fn slot_counts(&self) -> [u64; 2] {
        self.sides.each_ref().map(|side| side.slots().into())
    }

    pub fn find(&self, side: Side, id: u64) -> Option<Slot> {
        self.sides[side].find(id)
    }

    /// How many cells have joined.
    pub fn copies(&self, side: Side, id: u64) -> u64 {
        self.sides[side].find(id).map_or(0, |slot| self.sides[side].values[slot].copies.into())
    }

    pub fn ids(&self, side: Side) -> impl Iterator<Item = u64> {
        self.sides[side].occupied().map(move |slot| self.sides[side].id(slot))
    }

    /// The carriers that have more claims than their one place.
    pub fn overbooked(&self) -> impl Iterator<Item = u64> {
        let is_overbooked = |&slot: &Slot| self.ledgers[slot].capacity == 1 && self.ledgers[slot].claims > 1;
        self.sides[Side::Right].occupied().filter(is_overbooked).map(|slot| self.sides[Side::Right].id(slot))
    }

    /// How many vertices wait for something.
    pub fn waiting_count(&self) -> u64 {
        self.sides.iter().flat_map(|side| &side.queues).map(|queue| queue.count()).sum()
    }

    pub fn overdrawn_count(&self) -> u64 {
        self.sides[Side::Right].queues[OVERDRAWN].count()
    }

    /// How many of those are not among the `counted` carriers.
    pub fn uncounted(&self, counted: &[u64]) -> u64 {
        let carriers = &self.sides[Side::Right];
        let slots = counted.iter().filter_map(|&id| carriers.find(id));
        let overdrawn = BTreeSet::from_iter(slots.filter(|&slot| carriers.queues[OVERDRAWN].has(slot)));
        self.overdrawn_count() - overdrawn.len() as u64
    }

    /// The slot of a vertex. If it is new, it has `capacity`.
    pub fn enter(&mut self, side: Side, id: u64, capacity: impl FnOnce() -> u32) -> Slot {
        self.sides[side].find(id).unwrap_or_else(|| {
            let slot = self.sides[side].admit(id, Entry { flags: UNPRICED | SPARE, ..Entry::default() });
            if side == Side::Right {
                let ledger = Ledger { capacity: capacity(), claims: 0, lent: 0 };
                if slot == self.ledgers.len() { self.ledgers.push(ledger) } else { self.ledgers[slot] = ledger }
            }
            self.count(side, slot, 1);
            slot
        })
    }

    fn slot(&self, side: Side, id: u64) -> Slot {
        self.sides[side].find(id).expect("a home knows every vertex that has a copy or is away")
    }

    fn ledger(&self, side: Side, slot: Slot) -> Ledger {
        let Entry { flags, address, .. } = self.sides[side].values[slot];
        match side {
            Side::Left => {
                Ledger { capacity: 1, claims: (flags & CLAIMED != 0).into(), lent: (address != Address::HOME).into() }
            }
            Side::Right => self.ledgers[slot],
        }
    }

    fn count(&mut self, side: Side, slot: Slot, sign: i64) {
        let (entry, ledger, account) = (self.sides[side].values[slot], self.ledger(side, slot), &mut self.account);
        let (places, mut all) = (sign * i64::from(ledger.capacity.saturating_sub(ledger.claims)), account.places);
        match entry.flags & CLOSED {
            0 => account.prices += i128::from(places) * i128::from(entry.price.get()),
            _ => account.uncovered = account.uncovered.wrapping_add_signed(places),
        }
        all[side] = all[side].wrapping_add_signed(places);
        account.places = all;
    }

    /// Changes an entry and its ledger, and queues what that calls for.
    pub fn edit(&mut self, side: Side, slot: Slot, change: impl FnOnce(&mut Entry, &mut Ledger)) {
        self.count(side, slot, -1);
        let (mut entry, mut ledger) = (self.sides[side].values[slot], self.ledger(side, slot));
        change(&mut entry, &mut ledger);
        match side {
            Side::Left => entry.flags = entry.flags & !CLAIMED | if ledger.claims > 0 { CLAIMED } else { 0 },
            Side::Right => *self.ledgers.edit(slot) = ledger,
        }
        *self.sides[side].values.edit(slot) = entry;
        self.count(side, slot, 1);

        let (Ledger { capacity, claims, lent }, is_priced) = (self.ledger(side, slot), entry.price.get() > 0);
        let is_due = match entry.address.owner() {
            _ if (entry.flags & CLOSED != 0) != (capacity <= claims) => true,
            Owner::Home => entry.copies == 0 || entry.is_unposted(lent < capacity) || (lent < capacity && is_priced),
            Owner::Block(_) => lent < capacity,
            Owner::Edge(_) => false,
        };
        let is_stranded = matches!(entry.address.owner(), Owner::Edge(_)) && lent < capacity;
        for (queue, is_in) in [(DUE, is_due), (OVERDRAWN, lent > capacity.max(claims)), (STRANDED, is_stranded)] {
            let queue = &mut self.sides[side].queues[queue];
            if is_in { queue.set(slot) } else { queue.clear(slot) }
        }
    }

    /// Counts a new copy, whose edges need that price.
    pub fn hear_join(&mut self, side: Side, slot: Slot, from: CellId, Priced { price: need, .. }: Priced) {
        self.edit(side, slot, |entry, _| {
            entry.copies += 1;
            if entry.flags & UNPRICED != 0 && need.get() > entry.price.get() {
                entry.price = need;
            }
        });
        let (price, ledger) = (self.sides[side].values[slot].price.get(), self.ledger(side, slot));
        self.shortfall += i128::from((need.get() - price).max(0)) * i128::from(ledger.capacity);
        push(&mut self.askers, (side, slot, from));
    }

    pub fn hear_leave(&mut self, side: Side, id: u64) {
        self.edit(side, self.slot(side, id), |entry, _| entry.copies -= 1);
    }

    pub fn hear_freed(&mut self, load: u64) {
        self.edit(Side::Left, self.slot(Side::Left, load), |entry, _| entry.come_home());
    }

    pub fn hear_return(&mut self, Places { carrier, count, has_title }: Places) {
        self.edit(Side::Right, self.slot(Side::Right, carrier), |entry, ledger| {
            ledger.lent -= count;
            (has_title == 1).then(|| entry.come_home());
        });
    }

    /// Learns of a pair that has come to rest in a `cell` without asking.
    pub fn hear_pair(&mut self, side: Side, slot: Slot, cell: CellId) {
        self.edit(side, slot, |entry, ledger| match side {
            Side::Left => (entry.address, entry.flags) = (Address::edge(cell), entry.flags & !(UNPOSTED | SPARE)),
            Side::Right => ledger.lent += 1,
        });
    }

    pub fn hear_posting(&mut self, side: Side, Posting { id, price, address, has_spare, .. }: Posting) {
        self.edit(side, self.slot(side, id), |entry, _| {
            (entry.price, entry.address, entry.flags) =
                (price, address, entry.flags & !(UNPRICED | UNPOSTED | SPARE) | (SPARE * has_spare));
        });
    }

    pub fn set_capacity(&mut self, carrier: u64, capacity: u32) {
        if let Some(slot) = self.sides[Side::Right].find(carrier) {
            self.edit(Side::Right, slot, |_, ledger| ledger.capacity = capacity);
        }
    }

    /// Wishes for some of the titles that rest with pairs, although their carriers have spare places here.
    pub fn wish_for_titles(&mut self, terms: &Terms, post: &mut Post) {
        let carriers = &mut self.sides[Side::Right];
        let mut lap = carriers.queues[STRANDED].lap();
        for _ in 0..=terms.block_vertices / 64 {
            let Some(slot) = carriers.queues[STRANDED].next(&mut lap) else { return };
            if let (id, Owner::Edge(owner)) = (carriers.id(slot), carriers.values[slot].address.owner()) {
                let wish =
                    Wish { id, block: terms.block_for(id).0, reach: 1, urge: Money(u16::MAX), is_own: 0, is_seed: 0 };
                post.send_about(Side::Right, owner, WISHES, wish);
            }
        }
    }

    pub fn answer_joins(&mut self, post: &mut Post) {
        for (side, slot, asker) in std::mem::take(&mut self.askers) {
            let (id, entry) = (self.sides[side].id(slot), &mut self.sides[side].values[slot]);
            entry.flags &= !UNPRICED;
            let extra = (entry.flags & CLOSED != 0).into();
            let answer = Posting {
                id,
                price: entry.price,
                address: entry.address,
                order: Order::NONE,
                has_spare: (entry.flags & SPARE != 0).into(),
                extra,
            };
            post.send_about(side, asker, ANSWERS, answer);
        }
    }

    /// Asks the columns to count the pairs of up to so many carriers that have lent too much.
    pub fn recall(&mut self, most: usize, post: &mut Post) {
        let carriers = &self.sides[Side::Right];
        for id in carriers.queues[OVERDRAWN].iter().take(most).map(|slot| carriers.id(slot)) {
            post.send_along(Side::Right, id, RECALLS, id);
        }
    }

    /// Keeps a load here for this phase, if it rests here.
    pub fn pin(&mut self, load: u64) -> bool {
        let loads = &mut self.sides[Side::Left];
        let slot = loads.find(load).filter(|&slot| { loads.values[slot].address } == Address::HOME);
        slot.inspect(|&slot| loads.queues[PINNED].set(slot)).is_some()
    }

    /// The price and the spare places of a carrier that rests here.
    pub fn spare_places(&self, carrier: u64) -> Option<(i64, u32)> {
        let slot = self.sides[Side::Right].find(carrier)?;
        let (entry, ledger) = (self.sides[Side::Right].values[slot], self.ledgers[slot]);
        ({ entry.address } == Address::HOME).then(|| (entry.price.get(), ledger.capacity.saturating_sub(ledger.lent)))
    }

    /// Lends so many of those to new pairs. The title of a carrier with one place goes to the `address` of its pair.
    pub fn give_places_up(&mut self, carrier: u64, count: u32, address: Address, mover: &mut Mover) {
        self.edit(Side::Right, self.slot(Side::Right, carrier), |entry, ledger| {
            ledger.lent += count;
            if ledger.capacity == 1 {
                entry.address = address;
                mover.post(Side::Right, (carrier, entry.price.get()), address, Order::NONE, false, 0);
            }
        });
    }

    /// Grants a wish, if the vertex rests here.
    pub fn grant(&mut self, side: Side, wish: Wish, mover: &mut Mover) -> bool {
        let rests_here = |&slot: &Slot| { self.sides[side].values[slot].address } == Address::HOME;
        let Some(slot) = self.sides[side].find(wish.id).filter(rests_here) else { return false };
        self.send(side, slot, CellId(wish.block), wish.is_own, mover);
        true
    }

    /// Moves a vertex that rests here to a `block`, if that has room.
    fn send(&mut self, side: Side, slot: Slot, block: CellId, reach: u8, mover: &mut Mover) -> bool {
        let (id, entry, ledger) = (self.sides[side].id(slot), self.sides[side].values[slot], self.ledger(side, slot));
        let may_go = entry.copies > 0
            && !self.sides[side].queues[PINNED].has(slot)
            && entry.flags & UNPRICED == 0
            && mover.post.has_room_along(side, id);
        if !(may_go && mover.books(block, 1)) {
            return false;
        }
        let (spare, price) = (ledger.capacity.saturating_sub(ledger.lent), entry.price.get());
        let reach = if price > mover.terms.base[side] && spare > 0 { reach } else { 0 };
        match side {
            Side::Left => mover.send_load(block, (id, price), None, reach),
            Side::Right => mover.send_carrier(block, (id, price), spare, Some((reach, spare))),
        }
        self.edit(side, slot, |entry, ledger| {
            (entry.address, entry.flags) = (Address::block(block), entry.flags & !UNPOSTED);
            ledger.lent += spare;
        });
        true
    }

    /// Sees to the entries that are due, as far as the post and the blocks have room.
    pub fn act(&mut self, mover: &mut Mover) {
        let mut laps = self.sides.each_ref().map(|side| Some(side.queues[DUE].lap()));
        let mut misses_left = mover.terms.block_vertices / 4 + 64;
        // The sides take turns, or blocks would fill up with one of them.
        while laps.iter().any(Option::is_some) && misses_left > 0 && !mover.post.is_full() {
            for side in Side::BOTH {
                match laps[side].as_mut().and_then(|lap| self.sides[side].queues[DUE].next(lap)) {
                    Some(slot) => misses_left = misses_left.saturating_sub((!self.see_to(side, slot, mover)).into()),
                    None => laps[side] = None,
                }
            }
        }
    }

    /// Queues all spare places that have a price. Those at the base were served, but the base falls when a job stalls.
    pub fn reconsider(&mut self) {
        for side in Side::BOTH {
            for slot in 0..self.sides[side].slots() {
                let (entry, ledger) = (self.sides[side].values[slot], self.ledger(side, slot));
                let is_spare = { entry.address } == Address::HOME && ledger.lent < ledger.capacity;
                if !self.sides[side].is_vacant(slot) && is_spare && entry.price.get() > 0 {
                    self.sides[side].queues[DUE].set(slot);
                }
            }
        }
    }

    pub fn unpin(&mut self) {
        self.sides[Side::Left].queues[PINNED].clear_all();
    }

    /// Says whether the entry got what it needs.
    fn see_to(&mut self, side: Side, slot: Slot, mover: &mut Mover) -> bool {
        let (id, entry, ledger) = (self.sides[side].id(slot), self.sides[side].values[slot], self.ledger(side, slot));
        let (spare, is_closed) = (ledger.capacity.saturating_sub(ledger.lent), ledger.capacity <= ledger.claims);
        if entry.copies == 0 && ledger.lent == 0 && { entry.address } == Address::HOME {
            self.count(side, slot, -1);
            self.sides[side].dismiss(slot);
            return true;
        }
        if !mover.post.has_room_along(side, id) {
            return false;
        }
        // A posting from here could overtake that of its pair.
        if self.sides[side].queues[PINNED].has(slot) {
            return true;
        }
        if is_closed != (entry.flags & CLOSED != 0) {
            mover.post.send_along(side, id, GATES, Gate { id, is_closed: is_closed.into() });
            self.edit(side, slot, |entry, _| entry.flags ^= CLOSED);
        }
        // A great fleet's price counts for each spare place, which may be all that keeps a job from its proof.
        let is_dear = mover.terms.is_safe() || (mover.terms.urgency >= 2 && spare >= MANY_PLACES);
        if is_dear
            && spare > 0
            && entry.price.get() > 0
            && { entry.address } == Address::HOME
            && entry.flags & UNPRICED == 0
        {
            mover.post(side, (id, 0), Address::HOME, Order::NONE, true, 0);
            return true;
        }
        let wants_block =
            !mover.terms.is_closing && spare > 0 && entry.price.get() > mover.terms.base[side] && entry.copies > 0;
        mover.begins_business({ entry.address } == Address::HOME);
        match entry.address.owner() {
            Owner::Home if wants_block && self.send(side, slot, mover.terms.block_for(id), 1, mover) => {
                return true;
            }
            Owner::Home if entry.is_unposted(spare > 0) => {
                mover.post(side, (id, entry.price.get()), Address::HOME, Order::NONE, spare > 0, 0);
                self.edit(side, slot, |entry, _| entry.flags &= !UNPOSTED);
            }
            Owner::Block(block) if spare > 0 && mover.books(block, 1) => {
                mover.send_carrier(block, (id, entry.price.get()), spare, None);
                self.edit(side, slot, |_, ledger| ledger.lent += spare);
            }
            Owner::Block(_) if spare > 0 => return false,
            _ => {}
        }
        let is_served = spare == 0
            || entry.price.get() <= mover.terms.base[side]
            || { entry.address } != Address::HOME
            || entry.copies == 0;
        if is_served {
            self.sides[side].queues[DUE].clear(slot);
        }
        is_served || mover.terms.is_closing
    }

    /// Whether [`Homes::tidy`] would give room back.
    pub fn has_gaps(&self) -> bool {
        self.sides.iter().any(|side| side.vacancies() > side.slots() / GAPS_SHARE)
    }

    pub fn tidy(&mut self) {
        if self.has_gaps() {
            let [_, gaps] = self.sides.each_mut().map(Roster::close_gaps);
            self.ledgers.retain(|slot, _| !gaps.has(slot));
        }
    }

    pub fn striped(&self) -> impl Iterator<Item = &dyn Striped> {
        self.sides.iter().flat_map(Roster::striped).chain([&self.ledgers as &dyn Striped])
    }

    pub fn striped_mut(&mut self) -> impl Iterator<Item = &mut dyn Striped> {
        self.sides.iter_mut().flat_map(Roster::striped_mut).chain([&mut self.ledgers as &mut dyn Striped])
    }

    pub fn save_head(&self, saver: &mut Saver) -> io::Result<()> {
        saver.record(self.account)?;
        self.sides.iter().try_for_each(|side| side.save_marks(saver))
    }

    pub fn load_head(&mut self, loader: &mut Loader) -> io::Result<()> {
        ensure(self.ledgers.len() == self.sides[Side::Right].slots(), "its sizes differ")?;
        self.account = loader.record()?;
        self.sides.iter_mut().try_for_each(|side| side.load_marks(loader))
    }

    pub fn finish_loading(&mut self) {
        self.sides.iter_mut().for_each(Roster::finish_loading);
    }
}

impl Entry {
    fn is_unposted(self, has_spare: bool) -> bool {
        self.flags & UNPOSTED != 0 || (self.flags & SPARE != 0) != has_spare
    }

    fn come_home(&mut self) {
        (self.address, self.flags) = (Address::HOME, self.flags | UNPOSTED);
    }
}
