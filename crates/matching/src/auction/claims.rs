//! Claims, which take their places with no bid, and pairs that are announced in the same way.
//!
//! | step | what happens |
//! |---|---|
//! | 0 | both lines hear of the claims that the batch has ended |
//! | 1 | an edge's cell tells its row of the claims that are not bound to fail |
//! | 2 | it sends both lines those that were the first on their loads |
//! | 3 | the row gives it the load's place. The column gives it the carrier's, in the order of the log, while there is room |
//! | 4 | the row hears which were granted, and the load's home writes that in its view |

use roundhouse_rounds::{Change, Key, View};

use super::market::Market;
use super::messages::{ANNOUNCED, BOOKED, FIRST_CLAIMS, Notice, UNBOOKED, notices};
use crate::Table;
use crate::claims::{Claims, Reason, refuse};
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::messages::{CLAIMS, Claim, ClaimedPair};
use crate::money::Money;
use crate::relay::collect;
use crate::store::{Flag, Slot, Usage};
use crate::weight::Weight;
use crate::word::Word;

impl<W: Weight> Market<W> {
    /// Whether a load's pair is in this cell, and claimed.
    pub fn has_claim(&self, load: Slot) -> bool {
        let (loads, record) = (&self.sides[Side::Left], self.sides[Side::Left].record(load));
        record.is(Flag::Booked)
            && record.is(Flag::Holds)
            && !record.is(Flag::Reserved)
            && !loads.queues.released.has(load)
    }

    /// Ends a load's claim, if it has one here. The record keeps the owner until the lines have been told.
    pub fn end_claim(&mut self, load: Slot, weight: u32) {
        if self.has_claim(load) {
            self.sums.claims.note(weight, 0, false);
            self.sides[Side::Left].queues.released.set(load);
        }
    }

    /// Puts a load back into the auction.
    pub fn unbook_load(&mut self, load: Slot) {
        self.sides[Side::Left].edit(load, |record| {
            record.set(Flag::Booked, false);
            record.set_ask(0);
            record.local_dual = Money::ZERO;
        });
        self.set_margin(load, 0);
        self.cover_edges(Side::Left, load);
    }

    fn claimed_pair(&self, slots: [Slot; 2]) -> Option<ClaimedPair> {
        let [left, right] = self.ids(slots);
        Some(ClaimedPair { left, right, weight: 0, owner: self.owner(slots[Side::Left])? })
    }

    /// Tells both lines of claims that have ended, in up to so many `bytes`.
    pub fn send_unbooked(&mut self, bytes: usize, outbox: &mut Outbox) {
        for _ in 0..bytes / ClaimedPair::BYTES {
            let Some(load) = self.sides[Side::Left].queues.released.pop() else { break };
            let pair = self.mate(load).and_then(|carrier| self.claimed_pair([load, carrier]));
            let pair = pair.expect("a claimed pair is published in the job that grants it");
            Side::BOTH.into_iter().for_each(|side| outbox.broadcast(side, UNBOOKED, pair));
            self.sides[Side::Left].queues.wanted.set(load);
        }
    }

    /// Makes pairs of the unannounced loads and their mates, in up to so many `bytes`. Nobody may be bidding, and they must all fit.
    ///
    /// Mates that `are_imported` are not in the views yet.
    pub fn announce(&mut self, bytes: usize, are_imported: bool, outbox: &mut Outbox) {
        let (mut lap, mut sent) = (self.sides[Side::Left].queues.unannounced.lap(), 0);
        while sent < bytes
            && let Some(load) = self.sides[Side::Left].queues.unannounced.next(&mut lap)
        {
            let slots = [load, self.mate(load).expect("it has a mate to announce")];
            if !self.records(slots).iter().all(|record| record.is(Flag::Sure)) {
                continue;
            }
            self.sides[Side::Left].queues.unannounced.clear(load);
            let weight = self.link(slots).expect("the matching would be invalid: a pair is no edge").weight();
            self.reserve(slots);
            self.confirm(slots, weight);
            for side in Side::BOTH {
                let (id, price) = (self.ids(slots)[side], self.records(slots)[side].ask().into());
                outbox.broadcast(side, notices::<W>(), Notice { id, price, margin: Money::ZERO, kind: ANNOUNCED });
            }
            sent += Notice::<W>::BYTES;
            if let Some(pair) = self.claimed_pair(slots) {
                self.sums.claims.note(weight, 0, true);
                Side::BOTH.into_iter().for_each(|side| outbox.broadcast(side, BOOKED, pair));
                sent += 2 * ClaimedPair::BYTES;
            }
            if are_imported {
                self.set_published(load, None);
            }
        }
    }

    /// Gives out the places that announced pairs have taken.
    pub fn hear_announcements(&mut self, inbox: &Inbox) {
        for side in Side::BOTH {
            let announced = inbox.read(side, notices::<W>()).filter(|notice| notice.kind == ANNOUNCED);
            self.for_each_sure(
                side,
                announced,
                |notice| notice.id,
                |market, slot, _| market.count_places(side, slot, 1),
            );
        }
    }

    /// Learns of the claims that `have_begun`, or of those that have ended.
    pub fn hear_claimed(&mut self, have_begun: bool, inbox: &Inbox, view: &mut dyn View) {
        let topic = if have_begun { BOOKED } else { UNBOOKED };
        let at_load = |market: &mut Self, load, ClaimedPair { left, right, owner, .. }| {
            if market.sides[Side::Left].record(load).is(Flag::Home) {
                let (old, new) = if have_begun { (None, Some(owner)) } else { (Some(owner), None) };
                view.record(Change { key: Key { table: Table::Claims as u8, id: left, second: right }, old, new });
            }
            match have_begun {
                true => market.sides[Side::Left].edit(load, |record| record.set(Flag::Booked, true)),
                false => market.unbook_load(load),
            }
        };
        self.for_each_sure(Side::Left, inbox.read(Side::Left, topic), |pair| pair.left, at_load);
        let at_carrier = |market: &mut Self, carrier, _| market.count_claims(carrier, if have_begun { 1 } else { -1 });
        self.for_each_sure(Side::Right, inbox.read(Side::Right, topic), |pair| pair.right, at_carrier);
    }

    fn count_claims(&mut self, carrier: Slot, change: i32) {
        let usage = self.sides[Side::Right].usage(carrier);
        self.sides[Side::Right].set_usage(carrier, Usage { claims: usage.claims.wrapping_add_signed(change), ..usage });
        // A fleet with more claims than places cannot keep a pair whose claim has ended.
        self.sides[Side::Right].queues.changed.set(carrier);
        if usage.room() == 0 {
            self.cover_edges(Side::Right, carrier);
        }
    }

    /// Tells the row of the claims that may be granted, as far as this cell knows.
    pub fn propose_claims(&self, claims: &Claims, outbox: &mut Outbox) {
        claims.viable(self).into_iter().for_each(|claim| outbox.broadcast(Side::Left, CLAIMS, claim));
    }

    /// Passes on this cell's claims that are the first on their loads, and refuses the others.
    pub fn send_first_claims(&mut self, claims: &mut Claims, inbox: &Inbox, outbox: &mut Outbox) {
        claims.refuse_rest(self, outbox);
        let mut proposed = collect(|| inbox.with_senders(Side::Left, CLAIMS));
        proposed.sort_unstable_by_key(|(_, claim)| (claim.pair.left, claim.ranks[0]));
        for of_load in proposed.chunk_by(|a, b| a.1.pair.left == b.1.pair.left) {
            let Some(at) = of_load.iter().position(|&(sender, _)| sender == self.here[Side::Left]) else { continue };
            let claim = of_load[at].1;
            if at > 0 {
                refuse(&self.layout, Reason::Contended.to(claim.pair), outbox);
                continue;
            }
            Side::BOTH.into_iter().for_each(|side| outbox.broadcast(side, FIRST_CLAIMS, claim));
            // The claim will be given a further place of the fleet, which would push another pair out.
            let [load, carrier] = self.find([claim.pair.left, claim.pair.right]).expect("it is an edge");
            let is_pair = self.pair_of(load).is_some_and(|link| link.neighbour() == carrier);
            if is_pair && self.sides[Side::Right].record(carrier).is(Flag::Fleet) {
                self.give_up(load);
            }
        }
    }

    /// Gives the first claims their places, and returns whether any was granted on an edge of this cell.
    pub fn grant_claims(&mut self, inbox: &Inbox, outbox: &mut Outbox) -> bool {
        let of_row = inbox.read(Side::Left, FIRST_CLAIMS);
        self.for_each_sure(Side::Left, of_row, |claim| claim.pair.left, |market, load, _| market.revoke_load(load));
        let (mut of_column, claims_before) =
            (collect(|| inbox.with_senders(Side::Right, FIRST_CLAIMS)), self.sums.claims.count);
        of_column.sort_unstable_by_key(|(_, claim)| claim.ranks[1]);
        let grant = |market: &mut Self, carrier, (sender, Claim { pair, .. })| {
            let has_room = market.sides[Side::Right].usage(carrier).room() > 0;
            if has_room {
                market.issue_carrier(carrier, 0);
                market.count_claims(carrier, 1);
            }
            if sender != market.here[Side::Right] {
                return;
            }
            let load = market.sides[Side::Left].ids.find(pair.left).expect("it is an edge");
            market.give_up(load);
            if has_room {
                market.reserve([load, carrier]);
                market.confirm([load, carrier], pair.weight);
                market.set_owner(load, pair.owner);
                market.sums.claims.note(pair.weight, 0, true);
                outbox.broadcast(Side::Left, BOOKED, pair);
            } else {
                market.vacate(Side::Left, load, 0);
                refuse(&market.layout, Reason::RightFull.to(pair), outbox);
            }
        };
        self.for_each_sure(Side::Right, of_column.into_iter(), |(_, claim)| claim.pair.right, grant);
        self.sums.claims.count > claims_before
    }
}
