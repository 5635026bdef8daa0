//! Judging a batch's claims within the two exchanges that its job takes anyway.
//!
//! A claim reaches its edge's row and column with the batch. In the first step each of those cells says what it knows: the edge's
//! cell that the edge exists, a home how much room its vertex has, and a pair's cell that the pair is in the way. That evidence goes
//! along the rows and then along the columns, like the totals. So every cell comes to the same verdicts, and can add them to the cut.

use std::collections::BTreeMap;

use roundhouse_rounds::View;

use super::market::Market;
use super::messages::{OBSTACLES, Obstacle, PairChange, REQUESTS, ROOMS, Request, Room, VOUCHERS};
use crate::claims::{Claims, Reason, refuse};
use crate::facts::{Timed, judge};
use crate::layout::Side;
use crate::lists::collect;
use crate::mail::{Inbox, Outbox};
use crate::messages::{Claim, ClaimedPair, Refusal};
use crate::store::{Flag, Slot, Sums};
use crate::summary::digest_term;
use crate::weight::Weight;

/// Sends the column what the row has heard.
pub fn pass_on(inbox: &Inbox, outbox: &mut Outbox) {
    inbox.read(Side::Left, REQUESTS).for_each(|it| outbox.broadcast(Side::Right, REQUESTS, it));
    inbox.read(Side::Left, OBSTACLES).for_each(|it| outbox.broadcast(Side::Right, OBSTACLES, it));
    inbox.read(Side::Left, ROOMS).for_each(|it| outbox.broadcast(Side::Right, ROOMS, it));
    inbox.read(Side::Left, VOUCHERS).for_each(|it| outbox.broadcast(Side::Right, VOUCHERS, it));
}

impl<W: Weight> Market<W> {
    /// Sends the row what this cell knows about the batch's claims. The ends of older claims must not have been sent yet.
    pub fn give_evidence(&mut self, claims: &mut Claims, outbox: &mut Outbox) {
        let (named, own) = claims.take();
        let named = Side::BOTH.map(|side| {
            let mut slots = Vec::from_iter(named[side].iter().filter_map(|&id| self.sides[side].ids.find(id)));
            slots.sort_unstable();
            slots.dedup();
            slots
        });
        for (voucher, refusal) in claims.groups.evidence(&own, |ids| self.holder(self.slots_of(ids)?)) {
            voucher.into_iter().for_each(|voucher| outbox.broadcast(Side::Left, VOUCHERS, voucher));
            refusal.into_iter().for_each(|refusal| refuse(&self.layout, refusal, outbox));
        }
        self.send_requests(own, outbox);
        self.send_rooms(&named, outbox);
        let is_ordinary = |&&slot: &&Slot| !self.sides[Side::Right].record(slot).is(Flag::Fleet);
        let holders = named[Side::Right].iter().filter(is_ordinary).filter_map(|&it| self.partner(Side::Right, it));
        let holders = holders.map(|link| link.neighbour()).filter(|it| named[Side::Left].binary_search(it).is_err());
        for load in named[Side::Left].iter().copied().chain(holders) {
            if let Some(link) = self.pair_of(load) {
                let [left, right] = self.ids([load, link.neighbour()]);
                outbox.broadcast(Side::Left, OBSTACLES, Obstacle { left, right, weight: link.weight() });
            }
        }
    }

    /// Sends this cell's `own` claims, and refuses those that have no edge.
    fn send_requests(&mut self, own: Vec<Claim>, outbox: &mut Outbox) {
        for Claim { pair, ranks, .. } in own {
            let Some((slots, link)) = self.find([pair.left, pair.right]).and_then(|it| Some((it, self.link(it)?)))
            else {
                refuse(&self.layout, Reason::NoEdge.to(pair), outbox);
                continue;
            };
            let ([load, carrier], usage) = (self.records(slots), self.sides[Side::Right].usage(slots[Side::Right]));
            let (is_pair, is_fleet) = (link.is_paired() && !load.is(Flag::Reserved), carrier.is(Flag::Fleet));
            if is_pair && is_fleet {
                Side::BOTH.into_iter().for_each(|side| self.sides[side].queues.pinned.set(slots[side]));
            }
            let spare = if carrier.is(Flag::Sure) { usage.spare().clamp(0, u16::MAX.into()) as u16 } else { 0 };
            let (pair, is_pair, is_fleet) =
                (ClaimedPair { weight: link.weight(), ..pair }, is_pair.into(), is_fleet.into());
            outbox.broadcast(Side::Left, REQUESTS, Request { pair, ranks, spare, is_pair, is_fleet });
        }
    }

    /// Says how much room the `named` vertices have whose home this is, and how much the batch has freed here.
    fn send_rooms(&self, named: &[Vec<Slot>; 2], outbox: &mut Outbox) {
        for side in Side::BOTH.into_iter().filter(|&side| !named[side].is_empty()) {
            let vertices = &self.sides[side];
            let at_home = |&slot: &Slot| match (vertices.record(slot).is(Flag::Home), vertices.usage(slot)) {
                (true, usage) => usage.capacity as i32 - usage.claims as i32 - 1,
                (false, _) => 0,
            };
            let mut changes = Vec::from_iter(named[side].iter().map(at_home));
            let freed = self.sides[Side::Left].queues.released.iter().filter_map(|it| [Some(it), self.mate(it)][side]);
            freed.filter_map(|slot| named[side].binary_search(&slot).ok()).for_each(|at| changes[at] += 1);
            for (&slot, change) in named[side].iter().zip(changes).filter(|&(_, change)| change != 0) {
                outbox.broadcast(Side::Left, ROOMS, Room { id: vertices.ids.id(slot), change, side: side as u8 });
            }
        }
    }
}

#[derive(Default)]
pub struct Verdicts {
    /// In order of loads.
    granted: Vec<Request>,
    /// The pairs of the first cut that must give way.
    displaced: Vec<Obstacle>,
    /// Whether a full fleet must lose a pair too, which takes further exchanges.
    overfills: bool,
}

impl Verdicts {
    /// Judges all the batch's claims, and notes the refusals of the loads whose home is that of `market`.
    pub fn of<W: Weight>(inbox: &Inbox, market: &Market<W>, claims: &mut Claims) -> Self {
        let mut rooms = BTreeMap::new();
        inbox.read(Side::Right, ROOMS).for_each(|it| *rooms.entry((it.side, it.id)).or_insert(1) += it.change);
        let room = |side: Side, id| rooms.get(&(side as u8, id)).copied().unwrap_or(1);
        let mut granted = collect(|| inbox.read(Side::Right, REQUESTS));
        let mut groups = std::mem::take(&mut claims.groups);
        let refuse = |refusal: Refusal| {
            if market.layout.home(Side::Left, refusal.left) == market.cell() {
                claims.note_refusal(refusal);
            }
        };
        let claim = |&Request { pair, ranks, .. }: &Request| Claim { pair, ranks };
        judge(&market.layout, &mut granted, claim, (&mut groups, inbox.read(Side::Right, VOUCHERS)), room, refuse);
        claims.groups = groups;

        let overfills = granted.chunk_by(|a, b| a.pair.right == b.pair.right).any(|same| {
            same[0].is_fleet == 1 && same.iter().filter(|it| it.is_pair == 0).count() > same[0].spare.into()
        });
        let taken = Vec::from_iter(granted.iter().filter(|it| it.is_fleet == 0).map(|it| it.pair.right));
        granted.sort_unstable_by_key(|it| it.pair.left);
        let mut verdicts = Self { granted, displaced: Vec::new(), overfills };
        let gives_way = |&Obstacle { left, right, .. }: &Obstacle| match verdicts.carrier_of(left) {
            Some(claimed) => claimed != right,
            None => taken.binary_search(&right).is_ok(),
        };
        verdicts.displaced = collect(|| inbox.read(Side::Right, OBSTACLES).filter(gives_way));
        verdicts
    }

    pub fn granted(&self) -> &[Request] {
        &self.granted
    }

    pub fn has_grants(&self) -> bool {
        !self.granted.is_empty()
    }

    /// The carrier that a load has been granted.
    pub fn carrier_of(&self, load: u64) -> Option<u64> {
        Some(self.granted[self.granted.binary_search_by_key(&load, |it| it.pair.left).ok()?].pair.right)
    }

    /// What the grants do to the pairs of the first cut.
    fn changes<W: Weight>(&self) -> impl Iterator<Item = PairChange<W>> {
        let change = |left, right, weight, has_begun| PairChange { left, right, weight: W::new(weight), has_begun };
        let begun = self.granted.iter().filter(|it| it.is_pair == 0).map(|it| it.pair);
        let ended = self.displaced.iter().map(move |it| change(it.left, it.right, it.weight, 0));
        ended.chain(begun.map(move |it| change(it.left, it.right, it.weight, 1)))
    }

    /// The first cut's `sums` with the grants, if that makes a matching.
    pub fn added_to<W: Weight>(&self, mut sums: Sums) -> Option<Sums> {
        for PairChange { left, right, weight, has_begun } in self.changes::<W>() {
            sums.pairs.note(weight.get(), digest_term(left, right), has_begun == 1);
        }
        self.granted.iter().for_each(|it| sums.claims.note(it.pair.weight, 0, true));
        (!self.overfills).then_some(sums)
    }

    /// Carries the grants out. All copies must be sure, and the lines must have heard of all claims that have ended.
    ///
    /// If the job `ends_now`, the published pairs are those of the first cut, and they take the grants too.
    pub fn carry_out<W: Weight>(&self, market: &mut Market<W>, ends_now: bool, view: &mut dyn View) {
        self.granted.iter().for_each(|&request| market.grant(request, view));
        market.sides.iter_mut().for_each(|side| side.queues.pinned.clear_all());
        self.changes().filter(|_| ends_now).for_each(|change| market.publish_directly(change, view));
    }
}
