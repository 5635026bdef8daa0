//! What the cluster state tells a backup that follows the log.

use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{BatchEnd, GraphNotes, ListBatches, ListedBatches};

use crate::ClusterState;

impl ClusterState {
    /// The answer to `call`, if the log nodes' calendars show `wall_ms`.
    pub fn list_batches(&self, call: &ListBatches, wall_ms: Option<u64>) -> ListedBatches {
        let mut later = self.clock.ends_after(call.after).map(Iterator::peekable);
        let is_wanted = |end: &BatchEnd| call.through.is_none_or(|through| end.batch <= through);
        let ends = later.as_mut().map(|later| {
            Vec::from_iter(std::iter::from_fn(|| later.next_if(is_wanted)).take(ListBatches::BATCHES_MAX))
        });
        let last = ends.iter().flatten().next_back().map(|end| end.batch).or(call.after).unwrap_or_default();
        let now_ms = self.clock.open_ms_by(wall_ms);
        let next_ms = later.and_then(|mut later| later.next()).map_or(now_ms, |end| end.time_ms);
        let notes = |measure| (measure, self.graph_notes(measure, call.after.unwrap_or(last), last));
        let graphs = self.graphs().chain(self.dropped()).map(notes);
        ListedBatches {
            ends,
            next_ms,
            behind_ms: now_ms.saturating_sub(next_ms),
            has_waiting_updates: self.has_unclosed_updates(),
            bookmark: self.bookmark(),
            has_lost: self.has_lost(call.seen) || call.after >= Some(self.open_batch),
            placement: self.placement().clone(),
            graphs: graphs.collect(),
            purged_through: self.purged_through,
        }
    }

    fn graph_notes(&self, measure: LayoutId, after: Batch, batch: Batch) -> GraphNotes {
        let lives = self.graph(measure).past_lives.iter().rev();
        GraphNotes {
            published: self.newest(measure),
            awaited: self.awaits_archive(measure).then(|| match self.graph(measure).has_updates {
                true => self.open_batch,
                false => self.newest_job(measure),
            }),
            max_bytes: self.max_bytes(measure),
            drops: lives.map(|it| (it.name.clone(), it.receipts.start.batch, it.receipts.end.batch)).collect(),
            positions: self.positions_at(measure, batch).ok_or_else(|| self.source_names(measure)),
            turns: self.turns_of(measure, after, batch),
        }
    }
}
