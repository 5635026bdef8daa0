//! A block: the vertices that have business with each other just now, their best edges, and the exact solver.

mod leaving;
mod saved;

use roundhouse_model::CellId;

use super::moves::Mover;
use super::records::{Address, CarrierArrival, Edge, LoadArrival, Order, Price, Priced, Refresh};
use super::roster::Roster;
use super::terms::{Resort, Terms};
use super::verdicts::Verdicts;
use crate::facts::Method;
use crate::layout::{Layout, Position, Side};
use crate::lists::push;
use crate::solver::{Graph, Pair, Solver, Tenure, UNIT};
use crate::store::{Adjacency, Link, Slot};
use crate::word::packed;

/// A block keeps so many edges for each vertex that it has room for.
const EDGES_PER_VERTEX: u64 = 3;
/// Its solver looks at up to so many edges in a cycle.
const LOOKS_PER_CYCLE: u64 = 2_000_000;

/// The vertices whose floors are to be set.
const UNFLOORED: usize = 0;
/// Those whose prices may differ from the posted ones.
const UNPOSTED: usize = 1;
/// Those that the working matching leaves free at a price.
const HELD: usize = 2;
/// The loads whose pairs are not [`Tenure::Old`], and the carriers without their titles that may have places to spare.
const MARKED: usize = 3;

packed! {
    Member {
        posted: Price,
        /// The most that an edge which leaves the block would leave it.
        outlook: Price,
        /// The cycle in which it last mattered.
        used: u32,
        /// A carrier's, in this block.
        places: u32,
        /// Without that, a carrier is a *guest*: it has only the places of some pairs here, and no other edges.
        has_title: u8,
        /// For how many cycles in a row it has been at or near its floor.
        strain: u8,
        tenure: u8,
        /// Whether its line takes it to have a spare place.
        has_spare: u8,
        line: Position,
    }
}

/// The solver's graph.
#[derive(Default)]
struct Members {
    sides: [Roster<Member, 4>; 2],
    links: [Adjacency<u32>; 2],
}

impl Graph for Members {
    #[inline(always)]
    fn edges(&self, side: Side, vertex: Slot) -> impl Iterator<Item = (Slot, u32)> {
        self.links[side].links(vertex).map(|link| (link.neighbour(), link.weight()))
    }

    fn degree(&self, side: Side, vertex: Slot) -> usize {
        self.links[side].degree(vertex)
    }

    fn weight(&self, [load, carrier]: [Slot; 2]) -> Option<u32> {
        self.links[Side::Left].link(load, carrier).map(Link::weight)
    }

    fn claim(&self, _: Slot) -> Option<Slot> {
        None
    }

    fn places(&self, carrier: Slot) -> u32 {
        let carriers = &self.sides[Side::Right];
        if carriers.is_vacant(carrier) { 1 } else { carriers.values[carrier].places }
    }
}

pub struct Block {
    layout: Layout,
    here: CellId,
    members: Members,
    solver: Solver,
    /// Whether its last search ran out of work.
    is_behind: bool,
}

impl Block {
    pub fn new(layout: Layout, here: CellId) -> Self {
        Self { layout, here, members: Members::default(), solver: Solver::default(), is_behind: false }
    }

    /// How many slots it has, vacant ones included.
    pub fn slots(&self) -> u32 {
        self.members.sides.iter().map(Roster::slots).sum()
    }

    pub fn len(&self) -> u32 {
        self.slots() - self.members.sides.iter().map(Roster::vacancies).sum::<u32>()
    }

    /// How many more vertices of either side it can take.
    pub fn room(&self, terms: &Terms) -> u32 {
        let [loads, carriers] = self.members.sides.each_ref().map(Roster::vacancies);
        (terms.block_vertices + loads.min(carriers)).saturating_sub(self.slots())
    }

    /// How many of its vertices wait for something.
    pub fn busy_count(&self) -> u64 {
        let waiting = |side: &Roster<Member, 4>| side.queues[..MARKED].iter().map(|queue| queue.count()).sum::<u64>();
        self.members.sides.iter().map(waiting).sum::<u64>() + u64::from(self.is_behind)
    }

    fn member(&self, side: Side, slot: Slot) -> Member {
        self.members.sides[side].values[slot]
    }

    fn member_mut(&mut self, side: Side, slot: Slot) -> &mut Member {
        &mut self.members.sides[side].values[slot]
    }

    fn queue(&mut self, side: Side, slot: Slot, queue: usize) {
        self.members.sides[side].queues[queue].set(slot);
    }

    fn id(&self, side: Side, slot: Slot) -> u64 {
        self.members.sides[side].id(slot)
    }

    fn admit(&mut self, side: Side, id: u64, price: Price, cycle: u32) -> Slot {
        let line = self.layout.line(side, id);
        let member = Member { posted: price, used: cycle, line, ..Member::default() };
        let slot = self.members.sides[side].admit(id, member);
        if slot == self.members.links[side].slots() {
            self.members.links[side].add_slot();
        }
        self.solver.admit(side, slot, price.get());
        self.queue(side, slot, UNFLOORED);
        slot
    }

    fn set_places(&mut self, carrier: Slot, places: u32) {
        self.member_mut(Side::Right, carrier).places = places;
        self.solver.give_places(carrier, places);
        if self.member(Side::Right, carrier).has_title == 0 {
            self.queue(Side::Right, carrier, MARKED);
        }
    }

    pub fn hear_carrier(
        &mut self,
        CarrierArrival { id, price, places, has_title, has_spare }: CarrierArrival,
        cycle: u32,
    ) {
        let known = self.members.sides[Side::Right].find(id);
        let slot = known.unwrap_or_else(|| self.admit(Side::Right, id, price, cycle));
        let member = self.member_mut(Side::Right, slot);
        let had_none = known.is_some() && member.places == 0;
        if has_title == 1 {
            (member.has_title, member.posted, member.outlook) = (1, price, Price::default());
            member.has_spare = has_spare;
        } else if member.has_title == 0 {
            member.posted = price;
        }
        member.used = cycle;
        let (places, posted) = (member.places + places, member.posted.get());
        self.set_places(slot, places);
        if had_none {
            // Without places it has had no price here.
            self.solver.set_floor(Side::Right, slot, posted);
        }
        self.queue(Side::Right, slot, UNFLOORED);
    }

    pub fn hear_load(&mut self, LoadArrival { id, price, carrier, weight, tenure, .. }: LoadArrival, cycle: u32) {
        let load = self.admit(Side::Left, id, price, cycle);
        let member = self.member_mut(Side::Left, load);
        (member.has_title, member.has_spare) = (1, (weight == 0).into());
        if weight > 0 {
            let carrier = self.members.sides[Side::Right].find(carrier).expect("its place has come before it");
            self.link([load, carrier], weight);
            self.solver.admit_pair(load, Pair { carrier, weight });
            self.set_tenure(load, Tenure::of(tenure));
        }
    }

    fn set_tenure(&mut self, load: Slot, tenure: Tenure) {
        self.member_mut(Side::Left, load).tenure = tenure as u8;
        (tenure != Tenure::Old).then(|| self.queue(Side::Left, load, MARKED));
    }

    fn link(&mut self, edge: [Slot; 2], weight: u32) {
        Side::BOTH.into_iter().for_each(|side| self.members.links[side].add(edge[side], edge[side.other()], weight));
    }

    fn unlink(&mut self, edge: [Slot; 2]) {
        Side::BOTH.into_iter().for_each(|side| _ = self.members.links[side].remove(edge[side], edge[side.other()]));
        self.solver.note_edge(edge, None);
    }

    /// Drops those edges of a vertex that are no published pair, and whose other end `goes`.
    fn unlink_where(&mut self, side: Side, slot: Slot, goes: impl Fn(Member) -> bool) {
        let edges = self.members.links[side].links(slot).map(|link| side.arrange(slot, link.neighbour()));
        let is_pair =
            |[load, carrier]: [Slot; 2]| self.solver.pair_of(load).is_some_and(|pair| pair.carrier == carrier);
        let doomed = edges.filter(|&edge| !is_pair(edge) && goes(self.member(side.other(), edge[side.other()])));
        doomed.collect::<smallvec::SmallVec<[_; 16]>>().into_iter().for_each(|edge| self.unlink(edge));
    }

    pub fn hear_refresh(&mut self, from: CellId, Refresh { load, weight, has_changed, tenure }: Refresh) {
        let load = self.members.sides[Side::Left].find(load).expect("every copy has its address");
        let column = self.layout.positions(from)[Side::Left];
        self.unlink_where(Side::Left, load, |carrier| carrier.line == column);
        if has_changed == 1 {
            let edge = [load, self.solver.pair_of(load).expect("the cell of a pair knows it").carrier];
            self.unlink(edge);
            (weight > 0).then(|| self.link(edge, weight));
            self.set_tenure(load, Tenure::of(tenure));
        }
    }

    pub fn hear_edge(&mut self, Edge { left, right, weight }: Edge, terms: &Terms) {
        let edge =
            Side::BOTH.map(|side| self.members.sides[side].find([left, right][side]).expect("both ends are here"));
        if self.members.places(edge[1]) == 0 {
            self.member_mut(Side::Right, edge[1]).strain = 1;
            self.queue(Side::Right, edge[1], UNPOSTED);
        }
        // The last of the room is for edges that may end a search.
        let ends_search = Side::BOTH.into_iter().any(|side| self.has_spare(side, edge[side]));
        let most = if ends_search { self.edges_max(terms) } else { self.edges_max(terms) / 8 * 7 };
        if self.members.links[Side::Left].link_count() < most && self.members.weight(edge).is_none() {
            self.link(edge, weight);
            self.solver.note_edge(edge, Some(weight));
        }
    }

    fn edges_max(&self, terms: &Terms) -> u64 {
        EDGES_PER_VERTEX * u64::from(terms.block_vertices)
    }

    pub fn hear_outlook(&mut self, side: Side, Priced { id, price }: Priced) {
        let slot = self.members.sides[side].find(id).expect("every copy has its address");
        if price.get() > self.member(side, slot).outlook.get() {
            self.member_mut(side, slot).outlook = price;
            self.queue(side, slot, UNFLOORED);
        }
    }

    /// Makes the solver's state one that can be saved, and publishes what has happened to the edges of pairs.
    pub fn settle(&mut self, mover: Option<&mut Mover>) {
        let (Self { members, solver, .. }, mut mover) = (&mut *self, mover);
        solver.keep(members, &mut |load, pairs| {
            members.publish(load, pairs, mover.as_mut().expect("only a batch changes the edges of pairs"));
        });
        self.take_news();
    }

    fn take_news(&mut self) {
        for (side, slots) in Side::BOTH.into_iter().zip(self.solver.take_news()) {
            for slot in slots.into_iter() {
                if !self.members.sides[side].is_vacant(slot) {
                    self.queue(side, slot, if self.member(side, slot).has_title == 1 { UNPOSTED } else { MARKED });
                }
            }
        }
    }

    /// Gives up the loads that have been claimed, and takes the places that counted carriers have left here.
    pub fn carry_out(&mut self, verdicts: &Verdicts, mover: &mut Mover) {
        for count in &verdicts.counts {
            if let Some(carrier) = self.members.sides[Side::Right].find(count.carrier) {
                let has_title = self.member(Side::Right, carrier).has_title == 1;
                let (was_closed, posted) =
                    (self.members.places(carrier) == 0, self.member(Side::Right, carrier).posted);
                self.set_places(carrier, count.kept_in_block + if has_title { count.spare } else { 0 });
                was_closed.then(|| self.solver.set_floor(Side::Right, carrier, posted.get()));
                self.queue(Side::Right, carrier, UNFLOORED);
            }
        }
        for request in &verdicts.granted {
            let Some(load) = self.members.sides[Side::Left].find(request.claim.pair.left) else { continue };
            if let Some(pair) = self.solver.pair_of(load).filter(|_| { request.holder } == Address::HOME) {
                self.members.publish(load, [Some(pair), None], mover);
            }
            self.dismiss(Side::Left, load);
        }
    }

    /// Solves, and publishes what pays.
    ///
    /// Unless all places `are_sure`, it undoes no pair by choice. A later count could end the pair that was to pay for that.
    pub fn solve(&mut self, are_sure: bool, mover: &mut Mover) {
        let terms = mover.terms;
        for side in Side::BOTH {
            let [unfloored, _, held, _] = &mut self.members.sides[side].queues;
            held.iter().for_each(|slot| unfloored.set(slot));
            while let Some(slot) = self.members.sides[side].queues[UNFLOORED].pop() {
                let Member { outlook, posted, has_title, strain, .. } = self.member(side, slot);
                let slack = terms.slack(strain, self.solver.spare_places(side, slot));
                let floor = if has_title == 1 || terms.is_safe() {
                    outlook.get() - slack
                } else {
                    posted.get() - slack * i64::from(strain.min(1))
                };
                // A floor raises no price. Each neighbour of one search would start two more.
                let price = self.solver.price_of(side, slot).unwrap_or(i64::MAX);
                self.solver.set_floor(side, slot, floor.min(price).max(terms.base[side]));
            }
        }
        let (Self { members, solver, .. }, mut changed) = (&mut *self, Vec::new());
        let tenure = |load| {
            if terms.resort >= Resort::Thawed {
                Tenure::Old
            } else if !are_sure {
                Tenure::Binding
            } else {
                Tenure::of(members.sides[Side::Left].values[load].tenure)
            }
        };
        let (is_behind, binding) =
            solver.improve(members, (terms.switch_cost, LOOKS_PER_CYCLE), tenure, &mut |load, pairs| {
                members.publish(load, pairs, mover);
                push(&mut changed, load);
            });
        self.is_behind = is_behind;
        for load in changed {
            self.set_tenure(load, Tenure::New);
            self.queue(Side::Left, load, UNPOSTED);
        }
        binding.into_iter().for_each(|load| self.set_tenure(load, Tenure::Binding));
        self.take_news();
    }

    /// The price that a vertex should have outside. What a pair weighs beyond its prices is shared out, so that its edge is covered.
    fn asking(&self, side: Side, slot: Slot, terms: &Terms) -> i64 {
        let Some(price) = self.solver.price_of(side, slot) else { return self.member(side, slot).posted.get() };
        if terms.is_safe() {
            return self.safe_price(side, slot);
        }
        let load = if side == Side::Left { Some(slot) } else { self.solver.partner(side, slot) };
        let pair = load.and_then(|load| Some((load, self.solver.pair_of(load)?)));
        let Some((load, Pair { carrier, weight })) = pair.filter(|it| side == Side::Left || it.1.carrier == slot)
        else {
            return price;
        };
        let prices = [self.solver.price_of(Side::Left, load), self.solver.price_of(Side::Right, carrier)];
        let rest = (i64::from(weight) * UNIT - prices.into_iter().flatten().sum::<i64>()).max(0);
        let Member { places, has_title, .. } = self.member(Side::Right, carrier);
        let carriers_share = if places == 1 && has_title == 1 { rest / 2 } else { 0 };
        price + [rest - carriers_share, carriers_share][side]
    }

    /// Whether the published pairs leave a vertex a place.
    fn has_spare(&self, side: Side, slot: Slot) -> bool {
        match side {
            Side::Left => self.solver.pair_of(slot).is_none(),
            Side::Right => self.solver.published_count(slot) < self.members.places(slot),
        }
    }

    /// The weight of a vertex's lightest pair, or 0 if it has a spare place.
    fn safe_price(&self, side: Side, slot: Slot) -> i64 {
        let weight = match side {
            Side::Left => self.solver.pair_of(slot).map(|pair| pair.weight),
            Side::Right if self.solver.published_count(slot) < self.members.places(slot) => None,
            Side::Right => self.pairs_of(slot).map(|(_, weight)| weight).min(),
        };
        i64::from(weight.unwrap_or(0)) * UNIT
    }

    /// The loads and weights of a carrier's published pairs.
    fn pairs_of(&self, carrier: Slot) -> impl Iterator<Item = (Slot, u32)> {
        let is_pair = move |&(load, _): &(Slot, u32)| self.solver.pair_of(load).is_some_and(|it| it.carrier == carrier);
        self.members.edges(Side::Right, carrier).filter(is_pair)
    }

    /// The guest that a load would leave, and whose place no search can fill without its title.
    fn guest_left_by(&self, load: Slot) -> Option<Slot> {
        let carrier = self.solver.pair_of(load)?.carrier;
        let is_left = self.solver.partner(Side::Left, load) != Some(carrier);
        (is_left && self.member(Side::Right, carrier).has_title == 0).then_some(carrier)
    }

    /// Has every price posted and every floor set again.
    pub fn reconsider(&mut self) {
        for side in Side::BOTH {
            for slot in Vec::from_iter(self.members.sides[side].occupied()) {
                [UNFLOORED, UNPOSTED].into_iter().for_each(|queue| self.queue(side, slot, queue));
            }
        }
    }

    /// Posts the prices that have moved, and asks for the neighbours of vertices that are held.
    pub fn post_prices(&mut self, mover: &mut Mover) {
        let terms = mover.terms;
        for side in Side::BOTH {
            let [_, unposted, held, _] = &mut self.members.sides[side].queues;
            unposted.take_all(held);
        }
        for side in Side::BOTH {
            for slot in Vec::from_iter(self.members.sides[side].queues[UNPOSTED].iter()) {
                // What its partner asks may have changed with it.
                self.solver.partner(side, slot).into_iter().for_each(|it| self.queue(side.other(), it, UNPOSTED));
            }
        }
        for side in Side::BOTH {
            let mut lap = self.members.sides[side].queues[UNPOSTED].lap();
            while let Some(slot) = self.members.sides[side].queues[UNPOSTED].next(&mut lap) {
                let (id, member) = (self.id(side, slot), self.member(side, slot));
                let (price, spare) = (self.asking(side, slot, terms), self.solver.spare_places(side, slot));
                let is_held = spare > 0 && price > terms.base[side] && !terms.is_safe();
                // A carrier whose pairs are all elsewhere needs one of them, if loads here want it.
                let is_wanted = side == Side::Right && member.places == 0 && member.strain > 0;
                // A search stops at one floor, but the others of its tree are close behind.
                let is_pressed = price < member.posted.get() && price < member.outlook.get() - terms.grain;
                let is_leaving_guest = side == Side::Left && self.guest_left_by(slot).is_some();
                let is_strained = is_held || is_pressed || is_leaving_guest;
                let asks = (is_strained || is_wanted) && !terms.is_closing;
                let has_spare = self.has_spare(side, slot);
                let has_moved =
                    terms.is_worth_posting(side, member.posted.get(), price) || has_spare != (member.has_spare == 1);
                if member.has_title == 1 && (asks || has_moved) && !mover.post.has_room_along(side, id) {
                    continue;
                }
                self.members.sides[side].queues[UNPOSTED].clear(slot);
                if member.has_title == 0 {
                    continue;
                }
                (is_held || is_leaving_guest).then(|| self.queue(side, slot, HELD));
                if let Some(guest) = is_leaving_guest.then(|| self.guest_left_by(slot)).flatten() {
                    self.member_mut(Side::Right, guest).strain = member.strain;
                    self.queue(Side::Right, guest, UNFLOORED);
                }
                let member = self.member_mut(side, slot);
                member.strain = if is_strained { member.strain.saturating_add(asks.into()) } else { 0 };
                if asks {
                    member.outlook = Price::default();
                }
                if asks || has_moved {
                    (member.posted, member.used, member.has_spare) = (Price::new(price), terms.cycle, has_spare.into());
                    let order =
                        if asks { Order::new((is_held || is_leaving_guest).into(), spare) } else { Order::NONE };
                    asks.then(|| self.queue(side, slot, UNFLOORED));
                    mover.post(side, (id, price), Address::block(self.here), order, has_spare, 0);
                }
            }
        }
    }

    pub fn end_job(&mut self) {
        while let Some(load) = self.members.sides[Side::Left].queues[MARKED].pop() {
            self.set_tenure(load, Tenure::Old);
        }
    }
}

impl Members {
    /// Tells readers that a load has gone from one pair to another.
    fn publish(&self, load: Slot, [old, new]: [Option<Pair>; 2], mover: &mut Mover) {
        let ids = |pair: Pair| [self.sides[Side::Left].id(load), self.sides[Side::Right].id(pair.carrier)];
        match (old, new) {
            (Some(old), Some(new)) if old.carrier == new.carrier => {
                mover.change_pair(ids(old), [old.weight, new.weight], true)
            }
            _ => {
                old.into_iter().for_each(|old| mover.change_pair(ids(old), [old.weight, 0], true));
                new.into_iter().for_each(|new| mover.change_pair(ids(new), [0, new.weight], true));
            }
        }
    }
}
