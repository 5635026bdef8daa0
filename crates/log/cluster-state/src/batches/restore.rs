//! Numbering the batches of a restored cluster.
//!
//! A subscriber names its place by a batch's number alone. Say that the backup is of batch 40, and the old cluster went on to
//! 55. If the new one went on from 41, a subscriber that resumed at 55 would apply its changes to the old cluster's pairs.
//! So the new one skips to numbers that the old one never comes to, even by forced recoveries. A number is a generation and an
//! offset, and a forced recovery keeps the offset. A restore takes a later generation than its backup's, and a large
//! offset, which is drawn so that two clusters restored from one backup differ too.
//!
//! The offset never falls: a forced recovery puts all unpublished batches into one generation, where they must keep their order.

use std::collections::BTreeSet;
use std::ops::Range;

use roundhouse_model::{Batch, mix};

use crate::{Closing, ClusterState, Obstacle};

/// Where a cluster's first restore puts the offset. At 100 batches a second, counting up to there takes 30 years.
const DRAWN_OFFSETS: Range<u64> = Batch::RESTORED_FROM..500_000_000_000;
/// What a later one adds. A forced recovery from a log that lacks that restore comes to the same generation.
const LATER_STEP: u64 = 100_000_000;
/// The rest of a generation is left for its batches.
const OFFSET_MAX: u64 = 900_000_000_000;

fn offset_of(batch: Batch) -> u64 {
    batch.in_generation(0).0
}

impl ClusterState {
    /// Gives the open batch the generation of the last restore that this log lacks, if any of the `used` numbers show one.
    pub(crate) fn catch_up_with_restores(&mut self, used: &BTreeSet<Batch>) {
        let mut reached = self.open_batch;
        for &batch in used {
            if batch > reached && offset_of(batch) >= offset_of(reached) + LATER_STEP {
                reached = batch;
            }
        }
        self.open_batch = self.open_batch.in_generation(reached.generation());
    }

    /// Whether `batch` follows a restore that a forced recovery has given up without seeing a trace of it.
    ///
    /// This goes by the numbers alone, for a recovery under format 15, which has begun no [era](roundhouse_protocol::Era).
    pub(crate) fn follows_lost_restore(&self, batch: Batch) -> bool {
        let is_drawn = |batch| offset_of(batch) >= DRAWN_OFFSETS.start;
        batch.generation() <= self.generation() && is_drawn(batch) && !is_drawn(self.open_batch)
    }

    /// Goes on with numbers that the cluster whose backup is of the batch `old` has not used. Returns the open batch.
    pub(crate) fn skip_past(&mut self, old: Batch, random: u64) -> Result<Batch, Obstacle> {
        let offset = offset_of(self.open_batch.next());
        let is_drawn = offset >= DRAWN_OFFSETS.start;
        if is_drawn && self.generation() > old.generation() {
            return Ok(self.open_batch);
        }
        if self.awaits_clients_close() {
            return Err(Obstacle::Unclosed);
        }
        // Receipts may name the open batch, so it ends under its present number.
        if !self.is_manual {
            self.end_batch(&[], &Closing::default());
        } else if self.graphs().any(|measure| self.graph(measure).has_updates) {
            self.close(&Closing::default())?;
        }
        // Results depend on their batches' numbers, and manual batches are for runs that must agree.
        let draw = mix(if self.is_manual { old.0 } else { random });
        let offset = match is_drawn {
            true => (offset + LATER_STEP).min(OFFSET_MAX).max(offset),
            false => DRAWN_OFFSETS.start + draw % (DRAWN_OFFSETS.end - DRAWN_OFFSETS.start),
        };
        self.open_batch = Batch(offset).in_generation(self.generation().max(old.generation()).saturating_add(1));
        self.begin_era(self.open_batch);
        Ok(self.open_batch)
    }
}
