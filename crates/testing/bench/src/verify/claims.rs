//! Who holds what, as the answers to claims and the saved updates imply.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::vec::IntoIter;

use anyhow::{Result, ensure};
use roundhouse_client::{Batch, Op, Receipt, Update};
use roundhouse_workload::reference::Pairs;
use rustc_hash::{FxHashMap, FxHashSet};

use super::held::Held;
use crate::record::{Booking, Record, Sent};

pub struct Claims<'a> {
    /// Those that were granted in later batches, in order.
    coming: Peekable<IntoIter<&'a Booking>>,
    record: &'a Record,
    /// When each offer runs out, in order, and the release that this comes to.
    offers: VecDeque<(u64, Update)>,
    held: Held,
    owners: FxHashMap<u64, u64>,
    /// The claims that have begun or ended since this was last emptied.
    pub changed: Vec<(u64, u64)>,
}

impl<'a> Claims<'a> {
    pub fn new(record: &'a Record) -> Self {
        let mut granted: Vec<&Booking> = record.bookings.iter().filter(|booking| booking.outcome.granted).collect();
        granted.sort_by_key(|booking| booking.outcome.batch);
        let (offers, held, owners, changed) = Default::default();
        Self { coming: granted.into_iter().peekable(), record, offers, held, owners, changed }
    }

    /// The pairs that are claimed.
    pub fn pairs(&self) -> &Pairs {
        &self.held.pairs
    }

    /// Begins the claims that were granted in the batches before `end`. They come after those batches' updates.
    pub fn grant_before(&mut self, end: Batch) -> Result<()> {
        while let Some(&Booking { claim, outcome, .. }) = self.coming.next_if(|booking| booking.outcome.batch < end) {
            self.expire_at(outcome.batch);
            let due_ms = self.record.times_ms.get(&outcome.batch).zip(self.record.offer_ms);
            self.offers.extend(due_ms.map(|(time_ms, offer_ms)| (time_ms + u64::from(offer_ms), claim.release())));
            let pair = (claim.left, claim.right);
            ensure!(self.held.add(pair), "batch {} granted {claim:?}, but that load was claimed", outcome.batch);
            self.owners.insert(claim.left, claim.owner);
            self.changed.push(pair);
        }
        Ok(())
    }

    /// Ends the offers that have run out by the start of `batch`.
    pub fn expire_at(&mut self, batch: Batch) {
        let time_ms = self.record.times_ms.range(..=batch).next_back().map_or(0, |(_, &time_ms)| time_ms);
        while let Some(&(_, release)) = self.offers.front().filter(|&&(due_ms, _)| due_ms <= time_ms) {
            self.offers.pop_front();
            self.apply(&release);
        }
    }

    /// Ends those that `update` ends.
    pub fn apply(&mut self, update: &Update) {
        let is_release = update.op == Op::Release && self.owners.get(&update.src) == Some(&update.owner);
        let update = if is_release { &Update::delete(update.src, update.dst) } else { update };
        self.changed.extend(self.held.lose_to(update));
    }
}

/// The claimed edges that each request's clears have spared. `requests` are in the order of their receipts.
pub fn spared(record: &Record, requests: &[&Sent]) -> Result<FxHashSet<(Receipt, u64, u64)>> {
    let (mut claims, mut spared) = (Claims::new(record), FxHashSet::default());
    let has_clears = |sent: &&Sent| sent.updates.iter().any(|update| update.op == Op::ClearRight);
    for sent in if requests.iter().any(has_clears) { requests } else { &[] } {
        claims.grant_before(sent.receipt.batch)?;
        claims.expire_at(sent.receipt.batch);
        for update in &sent.updates {
            claims.apply(update);
            if update.op == Op::ClearRight {
                spared.extend(claims.held.of_right(update.src).map(|(left, right)| (sent.receipt, left, right)));
            }
        }
        claims.changed.clear();
    }
    Ok(spared)
}
