//! A graph whose clients use up the producers' names leaves some for the others.
//!
//! Beyond the cap there is a small reserve. A graph gets a name from it while it has lately had fewer new ones than half of
//! what is left.

use roundhouse_model::LayoutId;
use serde::{Deserialize, Serialize};

use super::producers::{MINUTE_MS, REMEMBER_MINUTES};
use crate::ClusterState;
use crate::limits::{PRODUCERS_MAX, PRODUCERS_RESERVE};

const PERIOD_MS: u64 = REMEMBER_MINUTES as u64 * MINUTE_MS;

/// How many producers have sent their first request to one graph, in the latest period that had any and in the one before.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Newcomers {
    period: u64,
    counts: [u32; 2],
}

impl Newcomers {
    pub fn note(&mut self, now_ms: u64) {
        *self = self.at(now_ms);
        self.counts[0] = self.counts[0].saturating_add(1);
    }

    fn at(self, now_ms: u64) -> Self {
        let period = self.period.max(now_ms / PERIOD_MS);
        match period - self.period {
            0 => self,
            1 => Self { period, counts: [0, self.counts[0]] },
            _ => Self { period, counts: [0, 0] },
        }
    }
}

impl ClusterState {
    /// Whether the graph under `measure` may have a new producer although the cap has been reached.
    pub(super) fn has_reserved_name(&self, measure: LayoutId, now_ms: u64) -> bool {
        let left = (PRODUCERS_MAX + PRODUCERS_RESERVE).saturating_sub(self.producers.count());
        let own =
            || self.graph(measure).newcomers.at(now_ms).counts.map(|count| count as usize).into_iter().sum::<usize>();
        self.has_format_17() && self.has(measure) && own() < left / 2
    }
}
