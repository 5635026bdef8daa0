//! How vertices leave a block: for another that has wished for them, or to rest.

use std::cmp::Reverse;

use roundhouse_model::CellId;

use super::{Block, HELD, MARKED, UNPOSTED};
use crate::blocks::moves::Mover;
use crate::blocks::records::{Address, Order, Price, Wish};
use crate::blocks::roster::Roster;
use crate::blocks::terms::Terms;
use crate::layout::Side;
use crate::lists::push;
use crate::solver::{Graph, Tenure, UNIT};
use crate::store::Slot;

/// So many of a fleet's pairs go with its title. The others stay behind, as a guest's.
const ESCORT_MAX: usize = 4;
/// A block that takes no new business sends a vertex to rest when that has not mattered for so many cycles.
const IDLE_CYCLES: u32 = 6;
/// What a wish fetches is in the block after so many cycles, and matters for so many.
const FETCH_CYCLES: u32 = 2;
const HOT_CYCLES: u32 = 4;
/// A vertex takes up to so many further pairs along, and so many edges of each are tried.
const WAY_PAIRS_MAX: u32 = 3;
const WAY_EDGES_MAX: usize = 16;

impl Block {
    pub(super) fn dismiss(&mut self, side: Side, slot: Slot) {
        self.solver.dismiss(side, slot);
        let (near, far) = side.split(&mut self.members.links);
        near.links(slot).for_each(|link| _ = far.remove(link.neighbour(), slot));
        near.clear(slot);
        self.members.sides[side].dismiss(slot);
    }

    /// Takes all from the guests that they do not need for their pairs.
    pub fn see_guests_off(&mut self, mover: &mut Mover) {
        while let Some(carrier) = self.members.sides[Side::Right].queues[MARKED].pop() {
            let (member, pairs) = (self.member(Side::Right, carrier), self.solver.published_count(carrier));
            if member.has_title == 1 {
                continue;
            }
            if member.places > pairs {
                mover.return_places(self.id(Side::Right, carrier), member.places - pairs, false);
            }
            if pairs == 0 {
                self.dismiss(Side::Right, carrier);
                continue;
            }
            // No cell would say that any other edge has changed.
            self.unlink_where(Side::Right, carrier, |_| true);
            self.member_mut(Side::Right, carrier).places = pairs;
            self.solver.give_places(carrier, pairs);
        }
    }

    /// The posted price and the spare places of a carrier whose title is here.
    pub fn spare_places(&self, carrier: u64) -> Option<(i64, u32)> {
        let slot = self.members.sides[Side::Right].find(carrier)?;
        let member = self.member(Side::Right, slot);
        (member.has_title == 1).then(|| (member.posted.get(), member.places - self.solver.published_count(slot)))
    }

    /// Gives so many of those to pairs that rest. Says whether it has the title.
    pub fn give_places_up(&mut self, carrier: u64, count: u32) -> bool {
        let slot =
            self.members.sides[Side::Right].find(carrier).filter(|&it| self.member(Side::Right, it).has_title == 1);
        slot.inspect(|&slot| {
            self.set_places(slot, self.members.places(slot) - count);
            self.queue(Side::Right, slot, UNPOSTED);
        })
        .is_some()
    }

    /// Grants a wish, if the vertex is here and can be spared. The pairs by which it could be made free go with it.
    pub fn grant(&mut self, side: Side, wish: Wish, mover: &mut Mover) -> bool {
        let has_title = |&slot: &Slot| self.member(side, slot).has_title == 1;
        let Some(slot) = self.members.sides[side].find(wish.id).filter(has_title) else { return false };
        let (terms, block) = (mover.terms, CellId(wish.block));
        let may_go = match (self.has_spare(side, slot), side) {
            (false, _) if wish.is_own == 1 => false,
            (true, Side::Left) => true,
            (true, Side::Right) if self.members.places(slot) == 1 => true,
            // Two blocks that each want the other's vertex must not just swap them.
            _ => terms.age(self.member(side, slot).used) > HOT_CYCLES || terms.rank(block) < terms.rank(self.here),
        };
        if block != self.here && may_go {
            let way = self.way_to_spare(side, slot, WAY_PAIRS_MAX, terms.near).unwrap_or_default().1;
            for slot in [slot].into_iter().chain(way.into_iter().rev()) {
                if !self.members.sides[side].is_vacant(slot) && self.member(side, slot).has_title == 1 {
                    self.send(side, slot, Some((block, wish.reach.saturating_sub(1))), mover);
                }
            }
        }
        true
    }

    /// The cheapest way to make room at a vertex, by moving up to `depth` pairs: its length, and its further vertices of that side, last first.
    /// It is no longer than `length_max`.
    fn way_to_spare(&self, side: Side, slot: Slot, depth: u32, length_max: i64) -> Option<(i64, Vec<Slot>)> {
        if self.has_spare(side, slot) {
            return Some((0, Vec::new()));
        }
        let depth = depth.checked_sub(1)?;
        let partner = match side {
            Side::Left => self.solver.pair_of(slot)?.carrier,
            Side::Right if self.members.places(slot) == 1 => self.pairs_of(slot).next()?.0,
            Side::Right => self.solver.partner(side, slot)?,
        };
        let price = self.solver.price_of(side.other(), partner)?;
        let lengths =
            self.members.edges(side.other(), partner).take(WAY_EDGES_MAX).filter(|it| it.0 != slot).filter_map(
                |(next, weight)| {
                    let length = (price + self.solver.price_of(side, next)? - i64::from(weight) * UNIT).max(0);
                    let rest_max = (length <= length_max).then_some(length_max - length)?;
                    let (rest, mut way) = self.way_to_spare(side, next, depth, rest_max)?;
                    way.push(next);
                    Some((length + rest, way))
                },
            );
        lengths.min_by_key(|it| (it.0, it.1.len()))
    }

    /// Sends a vertex away with what must go with it: to a block, where its partner has that reach, or else to rest.
    fn send(&mut self, side: Side, slot: Slot, to: Option<(CellId, u8)>, mover: &mut Mover) {
        let (carrier, mut loads) = match side {
            Side::Left => (self.solver.pair_of(slot).map(|pair| pair.carrier), vec![slot]),
            Side::Right => (Some(slot), Vec::from_iter(self.pairs_of(slot).map(|pair| pair.0))),
        };
        let member = carrier.map(|carrier| self.member(Side::Right, carrier)).unwrap_or_default();
        let takes_title = member.has_title == 1 && (side == Side::Right || member.places == 1);
        let spare = carrier.filter(|_| takes_title).map_or(0, |it| member.places - self.solver.published_count(it));
        loads.sort_unstable_by_key(|&load| (self.solver.pair_of(load).map(|pair| pair.weight), load));
        loads.truncate(ESCORT_MAX);
        let vertices = || loads.iter().map(|&load| (Side::Left, load)).chain(carrier.map(|it| (Side::Right, it)));
        if !vertices().all(|(side, slot)| mover.post.has_room_along(side, self.id(side, slot)))
            || to.is_some_and(|(block, _)| !mover.books(block, vertices().count() as u32))
        {
            return;
        }
        let terms = mover.terms;
        let tagged = |side, slot| (self.id(side, slot), self.asking(side, slot, terms));
        let right = carrier.map(|it| {
            if member.has_title == 1 {
                tagged(Side::Right, it)
            } else {
                (self.id(Side::Right, it), member.posted.get())
            }
        });
        let reach = to.map_or(0, |it| it.1);
        let reaches = if carrier.is_none() { [reach; 2] } else { side.arrange(0, reach) };
        if let (Some(right), Some((block, _))) = (right, to) {
            mover.send_carrier(block, right, spare + loads.len() as u32, takes_title.then_some((reaches[1], spare)));
        }
        let mut resting_place = Address::HOME;
        for &load in loads.iter().rev() {
            let (left, tenure) = (tagged(Side::Left, load), Tenure::of(self.member(Side::Left, load).tenure));
            let pair = right.zip(self.solver.pair_of(load)).map(|(right, pair)| (right.0, pair.weight, tenure));
            resting_place = pair.map_or(Address::HOME, |it| Address::edge(self.layout.cell_of(left.0, it.0)));
            match to {
                Some((block, _)) => mover.send_load(block, left, pair, reaches[0]),
                None => mover.post(Side::Left, left, resting_place, Order::NONE, pair.is_none(), tenure as u8),
            }
        }
        if let Some(right) = right.filter(|_| takes_title && to.is_none()) {
            (spare > 0).then(|| mover.return_places(right.0, spare, false));
            mover.post(
                Side::Right,
                right,
                if spare > 0 { Address::HOME } else { resting_place },
                Order::NONE,
                spare > 0,
                0,
            );
        }
        loads.iter().for_each(|&load| self.dismiss(Side::Left, load));
        if let (Some(carrier), Some((_, price))) = (carrier, right) {
            let member = self.member_mut(Side::Right, carrier);
            if takes_title {
                (member.has_title, member.posted) = (0, Price::new(price));
            }
            let places = member.places - spare - loads.len() as u32;
            match (places, member.has_title) {
                (0, 0) => self.dismiss(Side::Right, carrier),
                _ => self.set_places(carrier, places),
            }
        }
    }

    /// Sends those to rest that have not mattered for longest, until there is room for new business. Returns how many matter now.
    pub fn make_room(&mut self, mover: &mut Mover) -> u32 {
        let terms = mover.terms;
        let (most, edges) = (terms.block_vertices, self.members.links[Side::Left].link_count());
        let is_crowded = self.len() > most / 8 * 5 || edges > self.edges_max(terms) / 4 * 3;
        let target = if is_crowded { (most / 2).min(self.len() / 8 * 7) } else { most };
        let age_max = if terms.is_open(self.here) { u32::MAX } else { IDLE_CYCLES };
        let (mut idle, mut hot_count) = (Vec::new(), 0);
        for (side, members) in Side::BOTH.into_iter().zip(&self.members.sides) {
            for slot in members.occupied() {
                let member = members.values[slot];
                let age = terms.age(member.used);
                hot_count += u32::from(age < HOT_CYCLES);
                let least_age = match terms.urgency {
                    0 => HOT_CYCLES,
                    _ if members.queues[HELD].has(slot) => FETCH_CYCLES,
                    _ => 0,
                };
                // Only a load that rests at home can bid.
                let age =
                    if terms.is_closing && side == Side::Left && self.has_spare(side, slot) { u32::MAX } else { age };
                // It may have lost all its edges, and its home can forget it only once it is there.
                let is_useless =
                    age >= HOT_CYCLES && self.members.degree(side, slot) == 0 && self.has_spare(side, slot);
                let age = if is_useless { u32::MAX } else { age };
                if member.has_title == 1 && ((is_crowded && age >= least_age) || age >= age_max) {
                    push(&mut idle, (Reverse(age), side, slot));
                }
            }
        }
        idle.sort_unstable();
        for (Reverse(age), side, slot) in idle {
            if self.len() <= target && age < age_max {
                break;
            }
            if self.members.sides[side].is_vacant(slot) || self.member(side, slot).has_title == 0 {
                continue;
            }
            // A pair leaves when its younger end's turn has come. A fleet's loads go one by one.
            let is_younger = |side, slot| terms.age(self.member(side, slot).used) < age;
            let must_wait = match side {
                Side::Left => self
                    .solver
                    .pair_of(slot)
                    .is_some_and(|it| self.members.places(it.carrier) == 1 && is_younger(Side::Right, it.carrier)),
                Side::Right => self.pairs_of(slot).any(|(load, _)| is_younger(Side::Left, load)),
            };
            if !must_wait {
                self.send(side, slot, None, mover);
            }
        }
        hot_count
    }

    /// Closes the gaps among its slots, if they cost it room. The solver must be [settled](Block::settle).
    pub fn tidy(&mut self, terms: &Terms) {
        let [loads, carriers] = self.members.sides.each_ref().map(Roster::vacancies);
        let is_lopsided = loads.abs_diff(carriers) > terms.block_vertices / 8;
        if is_lopsided
            || loads + carriers > self.slots() / 4 * 3
            || (self.slots() > terms.block_vertices && loads + carriers > 0)
        {
            let gaps = self.members.sides.each_mut().map(Roster::close_gaps);
            for side in Side::BOTH {
                let (own, other) = (&gaps[side], &gaps[side.other()]);
                self.members.links[side].renumber(|it| own.has(it), |it| own.lower(it), |it| other.lower(it));
            }
            self.solver.compact(&self.members, &gaps);
        }
    }
}
