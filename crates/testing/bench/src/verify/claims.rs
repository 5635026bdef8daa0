//! Who holds what, as the answers to claims and the saved updates imply.

use std::iter::Peekable;
use std::vec::IntoIter;

use anyhow::{Result, ensure};
use roundhouse_client::{Batch, Op, Update};
use roundhouse_workload::reference::Pairs;
use rustc_hash::FxHashMap;

use super::held::Held;
use crate::record::{Booking, Record};

pub struct Claims<'a> {
    /// Those that were granted in later batches, in order.
    coming: Peekable<IntoIter<&'a Booking>>,
    held: Held,
    owners: FxHashMap<u64, u64>,
    /// The claims that have begun or ended since this was last emptied.
    pub changed: Vec<(u64, u64)>,
}

impl<'a> Claims<'a> {
    pub fn new(record: &'a Record) -> Self {
        let mut granted: Vec<&Booking> = record.bookings.iter().filter(|booking| booking.outcome.granted).collect();
        granted.sort_by_key(|booking| booking.outcome.batch);
        let (held, owners, changed) = Default::default();
        Self { coming: granted.into_iter().peekable(), held, owners, changed }
    }

    /// The pairs that are claimed.
    pub fn pairs(&self) -> &Pairs {
        &self.held.pairs
    }

    /// Begins the claims that were granted in the batches before `end`. They come after those batches' updates.
    pub fn grant_before(&mut self, end: Batch) -> Result<()> {
        while let Some(&Booking { claim, outcome, .. }) = self.coming.next_if(|booking| booking.outcome.batch < end) {
            let pair = (claim.left, claim.right);
            ensure!(self.held.add(pair), "batch {} granted {claim:?}, but that load was claimed", outcome.batch);
            self.owners.insert(claim.left, claim.owner);
            self.changed.push(pair);
        }
        Ok(())
    }

    /// Ends those that `update` ends.
    pub fn apply(&mut self, update: &Update) {
        let is_release = update.op == Op::Release && self.owners.get(&update.src) == Some(&update.owner);
        let update = if is_release { &Update::delete(update.src, update.dst) } else { update };
        self.changed.extend(self.held.lose_to(update));
    }
}
