//! What the clients tell each other.

use std::time::Duration;

use fastrand::Rng;
use roundhouse_workload::Edge;

use crate::{Answer, Content, Health, Record};

/// The record, and the latest of what it says.
pub(crate) struct Shared {
    pub(crate) record: Record,
    pub(crate) rng: Rng,
    /// Whether producers make up new requests.
    pub(crate) is_loading: bool,
    /// How many requests are neither saved nor surely refused.
    pub(crate) unsettled_count: usize,
    /// How often the cluster has said that it is full, since it was last emptied.
    pub(crate) refusal_count: usize,
    /// Whether manual batches are closed by hand alone.
    pub(crate) is_batch_held: bool,
    /// The newest batch that a receipt has named.
    pub(crate) saved_batch: u64,
    /// The last batch that a client has closed.
    pub(crate) closed_batch: u64,
    /// The newest batch whose matching has been shown.
    pub(crate) shown_batch: u64,
    /// When that last grew.
    pub(crate) progress_at: Duration,
    /// Every batch before this one has been read.
    pub(crate) audited_batch: u64,
    /// Some recently published pairs.
    pub(crate) pairs: Vec<Edge>,
    /// The latest status, and when it was asked for.
    pub(crate) health: Option<(Duration, Health)>,
}

impl Shared {
    pub(super) fn new(rng: Rng) -> Self {
        Self {
            record: Record::default(),
            rng,
            is_loading: true,
            is_batch_held: false,
            unsettled_count: 0,
            refusal_count: 0,
            saved_batch: 0,
            closed_batch: 0,
            shown_batch: 0,
            progress_at: Duration::ZERO,
            audited_batch: 0,
            pairs: Vec::new(),
            health: None,
        }
    }

    /// Notes what an answer says of the cluster.
    pub(super) fn learn(&mut self, answer: &Answer, asked_at: Duration, now: Duration) {
        match answer {
            Answer::Saved(receipt) | Answer::Judged(receipt, _) | Answer::JudgedAll(receipt, _) => {
                self.saved_batch = self.saved_batch.max(receipt.batch)
            }
            Answer::Error(507, _) => self.refusal_count += 1,
            Answer::Health(health) => self.health = Some((asked_at, health.clone())),
            Answer::Result(batch, content) => {
                if *batch > self.shown_batch {
                    (self.shown_batch, self.progress_at) = (*batch, now);
                }
                if let Content::Pairs(pairs) = content {
                    self.pairs.clone_from(pairs);
                }
            }
            _ => {}
        }
    }

    /// Whether every batch that has been shown has also been read by its number.
    pub(crate) fn is_audited(&self) -> bool {
        self.audited_batch > self.shown_batch
    }
}
