//! What a request needs to know of all the graphs, so that it costs no more beside a thousand than alone.
//!
//! It is worked out when first asked for. An entry of requests keeps it up to date, and any other entry throws it away. It is
//! never stored or copied, and changes no verdict: it holds exact sums, and bounds that only say when a look at all graphs would
//! find nothing. See journal/many-graphs.md.

use std::ops::RangeInclusive;
use std::sync::OnceLock;

use roundhouse_protocol::Request;

use crate::memory::headroom::Headroom;
use crate::{ClusterState, Timestamp};

/// The place for it in the cluster state. That of a clone is empty, as plans are made by changing clones.
#[derive(Debug, Default)]
pub(crate) struct Memo {
    pub totals: OnceLock<Totals>,
    pub headroom: OnceLock<Headroom>,
}

impl Clone for Memo {
    fn clone(&self) -> Self {
        Self::default()
    }
}

#[derive(Debug)]
pub(crate) struct Totals {
    pub state_bytes: u64,
    /// What the requests of all graphs since their stable checkpoints take in the log, and what the carriers take.
    pub saved_log_bytes: u64,
    pub carried_bytes: u64,
    pub trail_bytes: usize,
    pub has_unweighed: bool,
    pub has_promises: bool,
    has_usage_probe: bool,
    /// The entry that published the newest result of any graph.
    pub newest_index: u64,
    /// See [`ClusterState::last_stir`].
    pub stirred_index: u64,
    /// The oldest entry that a replay would read.
    pub first_read: u64,
    /// Before this time no result ages, and no graph goes idle or wakes for a deadline while the batches' time is in that range.
    still_until_ms: u64,
    still_times_ms: RangeInclusive<u64>,
}

impl ClusterState {
    pub(crate) fn totals(&self) -> &Totals {
        self.memo.totals.get_or_init(|| {
            let (graphs, layouts) = (|| self.states.graphs.values(), || self.states.layouts.values());
            let (idle_ms, still_times_ms) = self.idleness_holds();
            Totals {
                state_bytes: self.state_bytes(),
                saved_log_bytes: graphs().map(|graph| graph.log_bytes()).sum(),
                carried_bytes: self.carriers.len_bytes(),
                trail_bytes: layouts().map(|it| it.trail.len_bytes()).sum(),
                has_unweighed: self.unweighed().next().is_some(),
                has_promises: self.has_promises(),
                has_usage_probe: layouts().any(|it| it.needs.usage_probe().is_some()),
                newest_index: graphs().map(|graph| graph.results.newest_index()).max().unwrap_or(0),
                stirred_index: self.end.index,
                first_read: layouts().filter_map(|it| self.first_read(&it.trail)).min().unwrap_or(u64::MAX),
                still_until_ms: graphs().map(|graph| graph.results.next_aging_ms()).fold(idle_ms, u64::min),
                still_times_ms,
            }
        })
    }

    /// Whether the cells of any graph may be weighing its open batch.
    pub fn has_usage_probe(&self) -> bool {
        self.totals().has_usage_probe
    }

    /// An entry since which requests have only been added to jobs that had others like them, and have made no batch fill up.
    pub fn last_stir(&self) -> u64 {
        self.totals().stirred_index
    }

    /// Brings the totals up to date with a change that a request has made, if they have been worked out.
    pub(crate) fn edit_totals(&mut self, edit: impl FnOnce(&mut Totals)) {
        if let Some(totals) = self.memo.totals.get_mut() {
            edit(totals);
        }
    }

    pub(crate) fn forget_totals(&mut self) {
        self.memo = Memo::default();
    }

    /// Whether an entry of these `requests` would change no graph but theirs, wake none, and leave the log's head as it is.
    pub(crate) fn leaves_others_alone(&self, requests: &[Request], stamp: Timestamp) -> bool {
        let (totals, now_ms) = (self.totals(), self.now_ms.max(stamp.at_ms));
        let is_idle =
            |it: &Request| self.placement().measures.get(&it.measure).is_some_and(|it| it.idle_after.is_some());
        now_ms < totals.still_until_ms
            && totals.still_times_ms.contains(&self.time_at(now_ms, None))
            && totals.first_read != u64::MAX
            && !requests.iter().any(is_idle)
    }

    /// Applies an entry as [`Self::apply`] does, but by looking at all graphs each time. Tests compare the two.
    #[doc(hidden)]
    pub fn apply_slowly(&mut self, index: u64, entry: &crate::Entry) -> crate::Answer {
        self.forget_totals();
        self.memo.headroom = Headroom::default().into();
        self.apply_with(index, entry, false)
    }
}
