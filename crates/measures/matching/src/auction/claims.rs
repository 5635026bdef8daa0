//! Pairs that take their places with no bid: claims, and those that are announced because they come from another grid.
//!
//! Claims are judged in `verdicts`. When one ends, its cell tells both lines.

use roundhouse_rounds::{Change, Key, View};

use super::market::Market;
use super::messages::{ANNOUNCED, BOOKED, Notice, Request, UNBOOKED, notices};
use crate::Table;
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::messages::ClaimedPair;
use crate::money::Money;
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
            record.raise = Money::ZERO;
        });
        self.set_margin(load, 0);
        self.cover_edges(Side::Left, load);
    }

    fn claimed_pair(&self, slots: [Slot; 2]) -> Option<ClaimedPair> {
        let [left, right] = self.ids(slots);
        Some(ClaimedPair { left, right, weight: 0, owner: self.owner(slots[Side::Left])? })
    }

    /// Tells both lines of claims that have ended, in up to so many `bytes`. Returns how many of their pairs may now be too many.
    pub fn send_unbooked(&mut self, bytes: usize, outbox: &mut Outbox) -> u64 {
        let mut excess = 0;
        for _ in 0..bytes / ClaimedPair::BYTES {
            let Some(load) = self.sides[Side::Left].queues.released.pop() else { break };
            let carrier = self.mate(load).expect("a claimed pair is published in the job that grants it");
            let (pair, usage) = (self.claimed_pair([load, carrier]), self.sides[Side::Right].usage(carrier));
            let pair = pair.expect("a released load keeps its owner until now");
            excess += u64::from({ usage.claims } > { usage.capacity });
            Side::BOTH.into_iter().for_each(|side| outbox.broadcast(side, UNBOOKED, pair));
            self.sides[Side::Left].queues.wanted.set(load);
        }
        excess
    }

    /// Makes pairs of the unannounced loads and their mates, in up to so many `bytes`. Nobody may be bidding, and they must all fit.
    ///
    /// Mates that `are_imported` are not in the views yet. If that `is_hurried`, a pair goes with the joins of its ends, and does not
    /// wait for their answers: a home hears the joins of an exchange first, and answers last.
    pub fn announce(&mut self, bytes: usize, are_imported: bool, is_hurried: bool, outbox: &mut Outbox) {
        let (mut lap, mut sent) = (self.sides[Side::Left].queues.unannounced.lap(), 0);
        while sent < bytes
            && let Some(load) = self.sides[Side::Left].queues.unannounced.next(&mut lap)
        {
            let slots = [load, self.mate(load).expect("it has a mate to announce")];
            let is_known = |side: Side| match is_hurried {
                true => !self.sides[side].queues.unasked.has(slots[side]),
                false => self.sides[side].record(slots[side]).is(Flag::Sure),
            };
            if !Side::BOTH.into_iter().all(is_known) {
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
        let at_load = |market: &mut Self, load, pair| market.note_claim(load, pair, have_begun, view);
        self.for_each_sure(Side::Left, inbox.read(Side::Left, topic), |pair| pair.left, at_load);
        let at_carrier = |market: &mut Self, carrier, _| market.count_claims(carrier, if have_begun { 1 } else { -1 });
        self.for_each_sure(Side::Right, inbox.read(Side::Right, topic), |pair| pair.right, at_carrier);
    }

    fn note_claim(
        &mut self,
        load: Slot,
        ClaimedPair { left, right, owner, .. }: ClaimedPair,
        has_begun: bool,
        view: &mut dyn View,
    ) {
        if self.sides[Side::Left].record(load).is(Flag::Home) {
            let (old, new) = if has_begun { (None, Some(owner)) } else { (Some(owner), None) };
            view.record(Change { key: Key { table: Table::Claims as u8, id: left, second: right }, old, new });
        }
        match has_begun {
            true => self.sides[Side::Left].edit(load, |record| record.set(Flag::Booked, true)),
            false => self.unbook_load(load),
        }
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

    /// Gives a granted claim its places, as every cell of its row and its column does in the same step.
    pub fn grant(&mut self, request: Request, view: &mut dyn View) {
        let (pair, keeps_place) = (request.pair, request.is_pair == 1 && request.is_fleet == 1);
        let [load, carrier] = Side::BOTH.map(|side| self.sides[side].ids.find([pair.left, pair.right][side]));
        if let Some(load) = load {
            self.revoke_load(load);
        }
        if let Some(carrier) = carrier {
            if !keeps_place {
                self.issue_carrier(carrier, 0);
            }
            self.count_claims(carrier, 1);
        }
        if let (Some(load), Some(carrier)) = (load, carrier) {
            self.give_up(load);
            if keeps_place {
                self.take_vacated(Side::Right, carrier);
            }
            self.reserve([load, carrier]);
            self.confirm([load, carrier], pair.weight);
            self.set_owner(load, pair.owner);
            self.sums.claims.note(pair.weight, 0, true);
        }
        load.into_iter().for_each(|load| self.note_claim(load, pair, true, view));
    }
}
