//! Pairing free loads with spare places at once, which needs no room in any block and undoes nothing.
//!
//! | phase | |
//! |---|---|
//! | cells | each cell in which a load that rests at home has a good edge to a spare place says so, by an *offer* |
//! | owners | the home lets the cell with the best offer bid in the next cycle |
//! | cells | that cell *bids* for its best spare place, and tells the home, which leaves the load alone meanwhile |
//! | owners | whoever has the carrier's spare places gives them to the best bids, whose pairs then rest on their edges |
//!
//! The stages overlap, so a load bids once in every cycle until it has a pair.

use std::cmp::Reverse;

use roundhouse_model::CellId;

use super::block::Block;
use super::homes::Homes;
use super::moves::Mover;
use super::post::Run;
use super::records::{Address, BIDDERS, BIDS, Bid, OFFERS, Order, PERMITS, Priced};
use super::verdicts::Verdicts;
use crate::layout::Side;
use crate::lists::push;
use crate::solver::{Tenure, UNIT};

/// What an owner has heard in one cycle.
#[derive(Default)]
pub struct Bidding {
    offers: Vec<(Priced, CellId)>,
    bidders: Vec<u64>,
    bids: Vec<Bid>,
}

impl Bidding {
    pub fn hear(&mut self, run: Run) {
        run.of(OFFERS).for_each(|offer| push(&mut self.offers, (offer, run.from)));
        run.of(BIDDERS).for_each(|load| push(&mut self.bidders, load));
        run.of(BIDS).for_each(|bid| push(&mut self.bids, bid));
    }

    /// Gives spare places to the best bids, and permits the next. The loads concerned stay pinned at their homes.
    pub fn settle(mut self, verdicts: &Verdicts, homes: &mut Homes, block: &mut Block, mover: &mut Mover) {
        let mut claimed = Vec::from_iter(verdicts.granted.iter().map(|it| it.claim.pair.left));
        claimed.sort_unstable();
        self.bids.retain(|bid| claimed.binary_search(&{ bid.left }).is_err());
        self.bids
            .sort_unstable_by_key(|bid| (bid.right, Reverse(i64::from(bid.weight) * UNIT - bid.price.get()), bid.left));
        for bids in self.bids.chunk_by(|a, b| a.right == b.right) {
            let carrier = bids[0].right;
            let Some((price, spare)) = block.spare_places(carrier).or_else(|| homes.spare_places(carrier)) else {
                continue;
            };
            let mut last = None;
            let mut taken = 0;
            for &bid in bids {
                let has_room = [(Side::Left, bid.left), (Side::Right, carrier)]
                    .map(|(side, id)| mover.post.has_room_along(side, id));
                if taken < spare && has_room == [true; 2] {
                    (taken, last) = (taken + 1, Some(accept(bid, price, mover)));
                }
            }
            if let Some(address) = last
                && !block.give_places_up(carrier, taken)
            {
                homes.give_places_up(carrier, taken, address, mover);
            }
        }
        self.bidders.into_iter().for_each(|load| _ = homes.pin(load));
        let luck =
            |from: CellId, load: u64| (u32::from(from.0) ^ load as u32 ^ mover.terms.salt).wrapping_mul(0x9e37_79b9);
        self.offers
            .sort_unstable_by_key(|&(Priced { id, price }, from)| (id, Reverse(price.get()), luck(from, id), from));
        for offers in self.offers.chunk_by(|a, b| a.0.id == b.0.id) {
            let (Priced { id, .. }, cell) = offers[0];
            if homes.pin(id) {
                mover.post.send(cell, PERMITS, id);
            }
        }
    }
}

/// Makes a pair with a carrier of that `price`, and returns where it rests.
fn accept(Bid { left, right, weight, price: old }: Bid, price: i64, mover: &mut Mover) -> Address {
    let (address, surplus) = (Address::edge(mover.layout.cell_of(left, right)), i64::from(weight) * UNIT - price);
    mover.change_pair([left, right], [0, weight], true);
    let price = old.get().clamp(surplus, surplus + mover.terms.switch_cost);
    mover.post(Side::Left, (left, price), address, Order::NONE, false, Tenure::New as u8);
    address
}
