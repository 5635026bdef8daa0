//! Telling a graph's cells the time, while they have anything that runs out.
//!
//! What runs out does so at the start of a batch, but a batch gets its time at its end. So the updates of such a graph are *held*:
//! no relay is fed them until their batch has ended, and then its time comes first. A job may cover several batches, each with its time.
//! Other graphs are fed as their updates are saved, and are never told the time.

use roundhouse_model::{LayoutId, Since, Update};
use roundhouse_protocol::LogIndex;
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Stretch};

/// The times that one layout's cells are fed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BatchTimes {
    /// The first entry whose updates wait for their batch's time.
    held_from: Option<u64>,
    /// Since the stable checkpoint: the entries before which the cells are told a time, and that time.
    told: Vec<(u64, u64)>,
    /// The open batch's time, if the cells have it already. Told again, it would end deadlines in the middle of that batch.
    #[serde(with = "Since::<16>")]
    told_early_ms: Option<u64>,
    /// The first entry whose updates were saved in format 16 or later.
    #[serde(with = "Since::<16>")]
    pub format_16_from: Option<u64>,
}

impl BatchTimes {
    pub fn is_holding(&self) -> bool {
        self.held_from.is_some()
    }

    pub fn told_count(&self) -> usize {
        self.told.len()
    }

    /// Holds the updates from the entry `index` on, until their batch has its time.
    pub fn hold_from(&mut self, index: u64) {
        self.held_from.get_or_insert(index);
    }

    /// Lets the held updates go, as their batch has the time `time_ms`.
    pub fn release(&mut self, time_ms: u64) {
        let is_news = self.told_early_ms.take() != Some(time_ms);
        self.told.extend(self.held_from.take().filter(|_| is_news).map(|index| (index, time_ms)));
    }

    /// The same for a batch that stays open. Its time is not told again.
    pub fn release_early(&mut self, time_ms: u64) {
        self.release(time_ms);
        self.told_early_ms = Some(time_ms);
    }

    /// Forgets the entries through `index`.
    pub fn drop_through(&mut self, LogIndex(index): LogIndex) {
        self.told.retain(|&(told, _)| told > index);
        self.told.shrink_to_fit();
    }

    /// Takes back the entries of the layout that this one has `left`.
    pub fn rejoin(&mut self, left: &Self) {
        self.told.extend(&left.told);
        self.told.sort_unstable();
        self.told.dedup_by_key(|&mut (index, _)| index);
    }

    /// Ends `stretch`, which begins `after` an entry, before the held updates, and adds the times of the rest.
    pub fn date(&self, mut stretch: Stretch, after: LogIndex) -> Stretch {
        if let Some(held_from) = self.held_from {
            stretch.marks.retain(|&(LogIndex(index), _)| index < held_from);
            stretch.through = stretch.through.min(LogIndex(held_from - 1)).max(after);
        }
        let [start, end] = [after, stretch.through].map(|index| self.told.partition_point(|it| it.0 <= index.0));
        let times = self.told[start..end].iter().map(|&(index, time_ms)| (index, self.telling(index, time_ms)));
        Stretch { times: times.collect(), ..stretch }
    }

    fn telling(&self, index: u64, time_ms: u64) -> Update {
        let is_new = self.format_16_from.is_some_and(|first| first <= index);
        if is_new { Update::time(time_ms) } else { Update::time_in_format_15(time_ms) }
    }
}

impl ClusterState {
    /// The time that the cells of the graph under `measure` are told before the entry `index`, or would be if its batch ended now.
    pub fn telling_before(&self, measure: LayoutId, index: u64) -> Option<Update> {
        [measure, self.oldest_layout(measure)].into_iter().find_map(|layout| {
            let times @ BatchTimes { told, held_from, .. } = &self.layout_state(layout).batch_times;
            let found = told.binary_search_by_key(&index, |it| it.0).ok().map(|at| told[at].1);
            Some(times.telling(index, found.or((*held_from == Some(index)).then(|| self.clock.open_ms()))?))
        })
    }
}
