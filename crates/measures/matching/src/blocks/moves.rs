//! What any owner does to pass a vertex on, or to change a pair.

use roundhouse_model::CellId;

use super::post::Post;
use super::records::{
    Address, CARRIERS, CHANGES, CarrierArrival, LOADS, LoadArrival, MATES, Order, POSTINGS, PairChange, Places,
    Posting, Price, RETURNS,
};
use super::terms::Terms;
use crate::layout::{Layout, Side};
use crate::solver::Tenure;
use crate::store::Sum;
use crate::summary::digest_term;

/// A vertex's id and price.
pub type Tagged = (u64, i64);

pub struct Mover<'a> {
    pub layout: &'a Layout,
    pub post: &'a mut Post,
    pub terms: &'a Terms,
    /// The sum of all changes that this cell has ever made to the pairs.
    pub pairs: &'a mut Sum,
    /// How many more vertices this cell may send to each block in this cycle.
    credits: Vec<u32>,
    /// So many of those are kept for searches that are under way, while it sends new business.
    reserve: u32,
    /// How many could not go for want of that.
    pub refused: u64,
}

impl<'a> Mover<'a> {
    pub fn new(
        layout: &'a Layout,
        post: &'a mut Post,
        terms: &'a Terms,
        pairs: &'a mut Sum,
        credits: Vec<u32>,
    ) -> Self {
        Self { layout, post, terms, pairs, credits, reserve: 0, refused: 0 }
    }

    /// Says whether the coming moves begin new business. Too many searches at once would only drive each other out of the blocks.
    pub fn begins_business(&mut self, is_new: bool) {
        let share = self.terms.block_vertices / 4 / self.credits.len() as u32;
        self.reserve = if is_new && self.terms.urgency == 0 && self.terms.is_swamped() { share } else { 0 };
    }

    /// Takes room in a block for so many vertices, if there is any.
    pub fn books(&mut self, block: CellId, vertices: u32) -> bool {
        let has_room = self.credits[block.index()] >= vertices + self.reserve && self.post.has_room(block);
        match has_room {
            true => self.credits[block.index()] -= vertices,
            false => self.refused += u64::from(vertices),
        }
        has_room
    }

    pub fn post(
        &mut self,
        side: Side,
        (id, price): Tagged,
        address: Address,
        order: Order,
        has_spare: bool,
        extra: u8,
    ) {
        self.post.send_along(
            side,
            id,
            POSTINGS,
            Posting { id, price: Price::new(price), address, order, has_spare: has_spare.into(), extra },
        );
    }

    /// Sends so many places of a carrier. If its `title` goes too, that has a reach and the number of those that are spare.
    pub fn send_carrier(
        &mut self,
        block: CellId,
        carrier @ (id, price): Tagged,
        places: u32,
        title: Option<(u8, u32)>,
    ) {
        let (has_title, has_spare) = (title.is_some().into(), title.is_some_and(|it| it.1 > 0).into());
        self.post.send(block, CARRIERS, CarrierArrival { id, price: Price::new(price), places, has_title, has_spare });
        if let Some((reach, spare)) = title {
            self.post(Side::Right, carrier, Address::block(block), Order::new(reach, spare), spare > 0, 0);
        }
    }

    /// Sends a load. If it has a `pair`, which is a carrier, a weight and a tenure, its place must have been sent before it.
    pub fn send_load(
        &mut self,
        block: CellId,
        load @ (id, price): Tagged,
        pair: Option<(u64, u32, Tenure)>,
        reach: u8,
    ) {
        let (carrier, weight, tenure) = pair.unwrap_or((0, 0, Tenure::Old));
        let arrival = LoadArrival { id, price: Price::new(price), carrier, weight, tenure: tenure as u8 };
        self.post.send(block, LOADS, arrival);
        self.post(Side::Left, load, Address::block(block), Order::new(reach, pair.is_none().into()), pair.is_none(), 0);
    }

    pub fn return_places(&mut self, carrier: u64, count: u32, has_title: bool) {
        self.post.send_home(Side::Right, carrier, RETURNS, Places { carrier, count, has_title: has_title.into() });
    }

    /// Publishes that a pair has gone from one weight to another, where 0 is none. Its edge's cell `is_told` or knows already.
    pub fn change_pair(&mut self, [left, right]: [u64; 2], [old, new]: [u32; 2], is_told: bool) {
        for (weight, has_begun) in [(old, false), (new, true)].into_iter().filter(|it| it.0 > 0) {
            self.pairs.note(weight, digest_term(left, right), has_begun);
        }
        let change = PairChange { left, right, old, new };
        self.post.send_about(Side::Left, self.layout.home(Side::Left, left), CHANGES, change);
        if (old > 0) != (new > 0) {
            self.post.send_about(Side::Right, self.layout.home(Side::Right, right), CHANGES, change);
        }
        if is_told {
            self.post.send(self.layout.cell_of(left, right), MATES, change);
        }
    }
}
