//! Judging a batch's claims, and taking back the places that carriers no longer have, within the job's first cycle.
//!
//! A carrier is *counted* if it is claimed or its capacity has fallen. Each cell of its column then tells all how many of its pairs lie
//! on that cell's edges, and who holds them. So all come to the same verdicts, and to the same shares of its places.

use std::collections::{BTreeMap, BinaryHeap};

use roundhouse_rounds::View;

use super::copies::{Flag, Mate};
use super::hearing::show_claim;
use super::homes::Homes;
use super::moves::Mover;
use super::post::{Post, Run};
use super::records::{
    Address, Booked, HOLDINGS, Holding, LIMITS, Limit, Owner, REFUSALS, REQUESTS, Request, TAKEN, VOUCHERS,
};
use super::shard::Shard;
use crate::claims::Reason;
use crate::facts::judge;
use crate::layout::Side;
use crate::lists::push;
use crate::messages::{ClaimedPair, Refusal, Voucher};
use crate::store::Slot;
use crate::weight::Weight;

/// What all cells have said in one cycle.
#[derive(Default)]
pub struct Evidence {
    requests: Vec<Request>,
    vouchers: Vec<Voucher>,
    taken: Vec<u64>,
    holdings: Vec<Holding>,
    limits: Vec<Limit>,
}

/// What becomes of a counted carrier's places. Any that a block had to spare are void.
pub struct Count {
    pub carrier: u64,
    /// Its pairs, claimed or not.
    pub pairs: u32,
    pub spare: u32,
    /// How many unclaimed pairs this cell's block may keep, and how many that rest here must end.
    pub kept_in_block: u32,
    pub ended_here: u32,
}

#[derive(Default)]
pub struct Verdicts {
    pub granted: Vec<Request>,
    pub counts: Vec<Count>,
    /// Whether a count has left a carrier overdrawn.
    pub is_partial: bool,
}

impl Evidence {
    pub fn hear(&mut self, run: Run) {
        run.of(REQUESTS).for_each(|it| push(&mut self.requests, it));
        run.of(VOUCHERS).for_each(|it| push(&mut self.vouchers, it));
        run.of(TAKEN).for_each(|it| push(&mut self.taken, it));
        run.of(HOLDINGS).for_each(|it| push(&mut self.holdings, it));
        run.of(LIMITS).for_each(|it| push(&mut self.limits, it));
    }
}

impl<W: Weight> Shard<W> {
    /// Tells all cells what this one knows of the batch's claims, and of those `carriers` too. Its pairs must be up to date.
    pub fn give_evidence(&mut self, mut carriers: Vec<u64>, post: &mut Post) {
        let ([mut loads, named], own) = self.facts.claims.take();
        let refuse = |refusal: Refusal, post: &mut Post| post.send_home(Side::Left, refusal.left, REFUSALS, refusal);
        let mut groups = std::mem::take(&mut self.facts.claims.groups);
        for (voucher, refusal) in groups.evidence(&own, |ids| self.facts.holder(ids)) {
            voucher.into_iter().for_each(|voucher| post.send_all(VOUCHERS, voucher));
            refusal.into_iter().for_each(|refusal| refuse(refusal, post));
        }
        self.facts.claims.groups = groups;
        for claim in own {
            let Some([load, carrier]) = self.facts.claimed_edge(claim.pair) else {
                refuse(Reason::NoEdge.to(claim.pair), post);
                continue;
            };
            let is_pair = self.copies.mate(load) == Some(carrier);
            let holder = if is_pair { self.copies.sides[Side::Left][load].address } else { Address::HOME };
            post.send_all(REQUESTS, Request { claim, holder });
        }
        carriers.extend(named);
        for ids in [&mut loads, &mut carriers] {
            ids.sort_unstable();
            ids.dedup();
        }
        let is_taken =
            |&id: &u64| self.facts.slot(Side::Left, id).is_some_and(|it| self.facts.booking(it).carrier().is_some());
        loads.into_iter().filter(is_taken).for_each(|id| post.send_all(TAKEN, id));
        carriers.into_iter().for_each(|carrier| self.count_pairs(carrier, post));
    }

    fn count_pairs(&self, carrier: u64, post: &mut Post) {
        if self.facts.is_home(Side::Right, carrier) {
            post.send_all(LIMITS, Limit { carrier, capacity: self.capacity_of(carrier) });
        }
        let mut holdings = BTreeMap::<Address, (u32, u32)>::new();
        for load in self.facts.slot(Side::Right, carrier).into_iter().flat_map(|slot| self.loads_of(slot)) {
            let copy = self.copies.sides[Side::Left][load];
            let holder = if copy.is(Flag::Claimed) { Address::HOME } else { copy.address };
            let (count, lightest) = holdings.entry(holder).or_insert((0, u32::MAX));
            (*count, *lightest) = (*count + 1, self.copies.mates[load].weight.min(*lightest));
        }
        for (holder, (count, lightest)) in holdings {
            post.send_all(HOLDINGS, Holding { carrier, holder, count, lightest });
        }
    }

    /// The loads of a carrier's pairs on this cell's edges.
    fn loads_of(&self, carrier: Slot) -> impl Iterator<Item = Slot> {
        let loads = self.facts.links(Side::Right, carrier).map(|link| link.neighbour());
        loads.filter(move |&load| self.copies.mate(load) == Some(carrier))
    }

    /// Judges all the batch's claims, and notes the refusals of the loads whose home this is.
    ///
    /// No cell ends more than `endings_max` resting pairs. A carrier that must lose more stays overdrawn, and is counted again.
    pub fn judge(&mut self, evidence: Evidence, endings_max: u32) -> Verdicts {
        let Evidence { requests: mut granted, vouchers, mut taken, mut holdings, mut limits } = evidence;
        taken.sort_unstable();
        limits.sort_unstable_by_key(|it| it.carrier);
        // The lightest pairs end first.
        holdings.sort_unstable_by_key(|it| (it.carrier, it.lightest, it.holder, it.count));
        let of = |carrier: u64| {
            let start = holdings.partition_point(|it| it.carrier < carrier);
            holdings[start..].iter().take_while(move |it| it.carrier == carrier)
        };
        let claims = |carrier| of(carrier).filter(|it| { it.holder } == Address::HOME).map(|it| it.count).sum::<u32>();
        let room = |side, id| match side {
            Side::Left => taken.binary_search(&id).is_err().into(),
            Side::Right => {
                let limit = limits.binary_search_by_key(&id, |it| it.carrier).expect("a claimed carrier is counted");
                limits[limit].capacity as i32 - claims(id) as i32
            }
        };
        let (layout, here, own) = (self.layout, self.here, &mut self.facts.claims);
        let mut groups = std::mem::take(&mut own.groups);
        let refuse = |refusal: Refusal| {
            (layout.home(Side::Left, refusal.left) == here).then(|| own.note_refusal(refusal));
        };
        judge(&layout, &mut granted, |it| it.claim, (&mut groups, vouchers.into_iter()), room, refuse);
        own.groups = groups;

        let (mut endings_left, mut is_partial) = (vec![endings_max; layout.grid.cell_count()], false);
        let count = |&Limit { carrier, capacity }: &Limit| {
            let start = granted.partition_point(|it| it.claim.pair.right < carrier);
            let grants = &granted[start..granted.partition_point(|it| it.claim.pair.right <= carrier)];
            let mut shares = Vec::<(Address, u32)>::new();
            for &Holding { holder, count, .. } in of(carrier).filter(|it| { it.holder } != Address::HOME) {
                match shares.iter_mut().find(|share| share.0 == holder) {
                    Some(share) => share.1 += count,
                    None => shares.push((holder, count)),
                }
            }
            for share in &mut shares {
                share.1 -= grants.iter().filter(|it| { it.holder } == share.0).count() as u32;
            }
            let claims = claims(carrier) + grants.len() as u32;
            let mut count = Count {
                carrier,
                pairs: claims,
                spare: capacity.saturating_sub(claims),
                kept_in_block: 0,
                ended_here: 0,
            };
            for &(holder, held) in shares.iter().rev() {
                let mut kept = held.min(count.spare);
                if let Owner::Edge(cell) = holder.owner() {
                    kept = kept.max(held.saturating_sub(endings_left[cell.index()]));
                    endings_left[cell.index()] -= held - kept;
                }
                is_partial |= kept > count.spare;
                (count.pairs, count.spare) = (count.pairs + kept, count.spare.saturating_sub(kept));
                count.kept_in_block += if holder == Address::block(here) { kept } else { 0 };
                count.ended_here += if holder == Address::edge(here) { held - kept } else { 0 };
            }
            count
        };
        Verdicts { counts: limits.iter().map(count).collect(), granted, is_partial }
    }

    /// Books the granted claims on this cell's edges, and ends the resting pairs that must give way. Returns the refused groups.
    pub fn carry_out(&mut self, verdicts: &Verdicts, mover: &mut Mover) -> Vec<u64> {
        let (layout, here) = (self.layout, self.here);
        let is_own = |it: &&Request| layout.cell_of(it.claim.pair.left, it.claim.pair.right) == here;
        let slots = |shard: &Self, it: &Request| shard.facts.claimed_edge(it.claim.pair).expect("it has an edge");
        // Pairs that are claimed as they stand come first, so that no count ends them.
        for request in verdicts.granted.iter().filter(is_own).filter(|it| { it.holder } != Address::HOME) {
            let edge @ [load, _] = slots(self, request);
            if self.copies.resting(load).is_none() {
                self.copies.mates[load].weight = self.facts.weight_of(edge).expect("it has an edge");
                self.take_load(load, Address::edge(here), mover);
            }
            self.set_claimed(load, true);
        }
        let mut claimed = Vec::from_iter(verdicts.granted.iter().map(|it| it.claim.pair.left));
        claimed.sort_unstable();
        for count in verdicts.counts.iter().filter(|count| count.ended_here > 0) {
            self.end_lightest(count, &claimed, mover);
        }
        for request in verdicts.granted.iter().filter(|it| { it.holder } == Address::HOME) {
            let pair = request.claim.pair;
            if let Some(load) = self.facts.slot(Side::Left, pair.left).filter(|&it| self.copies.resting(it).is_some()) {
                self.end_pair(load, mover);
            }
            if is_own(&request) {
                let edge @ [load, carrier] = slots(self, request);
                let weight = self.facts.weight_of(edge).expect("it has an edge");
                self.copies.set_mate(load, Some(Mate { carrier, weight }));
                self.take_load(load, Address::edge(here), mover);
                self.set_claimed(load, true);
                mover.change_pair([pair.left, pair.right], [0, weight], false);
            }
        }
        let refused_groups = self.facts.grant(verdicts.granted.iter().filter(is_own).map(|it| it.claim.pair), &mut ());
        // The homes know of these from the verdicts.
        while self.facts.pop_shown().is_some() {}
        refused_groups
    }

    /// A load that is `claimed` gets its owner by that.
    fn end_lightest(&mut self, count: &Count, claimed: &[u64], mover: &mut Mover) {
        let carrier = self.facts.slot(Side::Right, count.carrier).expect("it has pairs here");
        let is_loose = |&load: &Slot| {
            self.copies.resting(load).is_some() && !self.copies.sides[Side::Left][load].is(Flag::Claimed)
        };
        let mut lightest = BinaryHeap::with_capacity(count.ended_here as usize + 1);
        for load in self.loads_of(carrier).filter(is_loose) {
            lightest.push((self.copies.mates[load].weight, load));
            (lightest.len() > count.ended_here as usize).then(|| lightest.pop());
        }
        for (_, load) in lightest.into_sorted_vec() {
            self.end_pair_returning(load, 0, mover);
            if claimed.binary_search(&self.facts.id(Side::Left, load)).is_err() {
                self.take_load(load, Address::HOME, mover);
            }
        }
    }
}

impl Verdicts {
    /// Enters the granted claims, and the counts of places, for the vertices whose home is the cell of `shard`.
    pub fn enter_at_homes<W: Weight>(&self, shard: &Shard<W>, homes: &mut Homes, view: &mut dyn View) {
        for ClaimedPair { left, right, owner, .. } in self.granted.iter().map(|request| request.claim.pair) {
            for (side, id) in Side::BOTH.into_iter().zip([left, right]) {
                if shard.layout.home(side, id) != shard.here {
                    continue;
                }
                let slot = homes.enter(side, id, || shard.capacity_of(id));
                homes.edit(side, slot, |_, ledger| ledger.claims += 1);
                if side == Side::Left {
                    homes.hear_pair(side, slot, shard.layout.cell_of(left, right));
                    show_claim(Booked { left, right, owner, has_begun: 1 }, view);
                }
            }
        }
        for &Count { carrier, pairs, spare, .. } in &self.counts {
            if let Some(slot) = homes.find(Side::Right, carrier) {
                homes.edit(Side::Right, slot, |entry, ledger| {
                    ledger.lent = pairs + entry.address.in_block().map_or(0, |_| spare)
                });
            }
        }
    }
}
