//! Copying one graph's updates for some batches, each under the batch of its receipt.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, bail};
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{
    BatchEnd, Feed, FeedError, FeedItem, Follow, FollowThrough, LogIndex, Placement, SourceMoves,
};
use tokio::time::sleep;

use super::segment::Item;
use crate::{Missed, Source};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TRIES: u32 = 6;
const RETRY_PAUSE: Duration = Duration::from_millis(30);

/// The log no longer has all that was asked for.
#[derive(Debug, thiserror::Error)]
#[error("the cluster has discarded updates that the archive lacks")]
pub(super) struct Cut;

pub(super) struct Round<'a> {
    pub source: &'a Source,
    /// It is no older than the last of the `ends`, so it has every move that they are after.
    pub placement: &'a Placement,
    pub after: LogIndex,
    pub ends: &'a [BatchEnd],
    /// Which log node is asked.
    pub turn: &'a Cell<usize>,
}

impl Round<'_> {
    /// Those of the graph whose newest layout is `newest`.
    pub async fn copy(&self, newest: LayoutId) -> Result<Vec<(Batch, Item)>> {
        let (graph, mut items) = (&self.placement.measures[&newest].graph, Vec::new());
        let [unborn, moved] = [graph.created, graph.since].map(|it| self.ends.partition_point(|end| end.batch <= it));
        let after = |place: usize| place.checked_sub(1).map_or(self.after, |last| self.ends[last].index);
        if unborn < moved {
            let old = self.placement.migration_to(newest).ok_or(Cut)?.from;
            self.copy_from(old, after(unborn), &self.ends[unborn..moved], &mut items).await?;
        }
        self.copy_from(newest, after(moved), &self.ends[moved..], &mut items).await?;
        Ok(items)
    }

    /// A feed does not say where a batch has ended that gave its graph no job. One that has updates on both sides of such an end, as far
    /// as can be told, is asked for again batch by batch.
    async fn copy_from(
        &self,
        measure: LayoutId,
        after: LogIndex,
        ends: &[BatchEnd],
        items: &mut Vec<(Batch, Item)>,
    ) -> Result<()> {
        let Some(last) = ends.last() else { return Ok(()) };
        let rules = self.source.measure(&self.placement.measures[&measure].graph)?;
        let lanes = rules.setup().grid.cells().flat_map(|cell| rules.lanes_of(cell)).collect();
        let (mut call, mut mixed_through) = (Follow { measure, lanes, after, pipe: None }, after);
        while let Some(next) = ends.get(ends.partition_point(|end| end.index <= call.after)) {
            let bound = if call.after < mixed_through { next } else { last };
            let feed = self.feed(FollowThrough(call.clone(), bound.index)).await?;
            let moves = feed.moves.filter(|moves| *moves != SourceMoves::default());
            let has_updates = feed.items.iter().any(|item| matches!(item, FeedItem::Updates(..)));
            if feed.through > next.index && (has_updates || moves.is_some()) {
                mixed_through = feed.through;
                continue;
            }
            items.extend(feed.items.into_iter().filter_map(|item| match item {
                FeedItem::Updates(records, _) => Some((next.batch, Item::Updates(records))),
                FeedItem::Close(job, format) => Some((job.batch.max(next.batch), Item::JobEnd(format))),
                FeedItem::Weigh(_) => None,
            }));
            items.extend(moves.map(|moves| (next.batch, Item::Moves(moves))));
            call.after = feed.through;
        }
        Ok(())
    }

    async fn feed(&self, call: FollowThrough) -> Result<Feed> {
        let mut nodes = self.source.log.log_nodes();
        // The leader has every write to take.
        nodes.sort_by_key(|&node| Some(node) == self.source.log.leader());
        for attempt in 0..CALL_TRIES {
            let turn = self.turn.get();
            // A slow link may need longer.
            let timeout = CALL_TIMEOUT * (1 << (attempt / 2));
            match self.source.host.call(nodes[turn % nodes.len()], &call, timeout).await {
                Ok(Ok(feed)) if feed.through > call.0.after => return Ok(feed),
                Ok(Err(FeedError::Cut)) => bail!(Cut),
                _ => self.turn.set(self.turn.get().max(turn + 1)),
            }
            sleep(RETRY_PAUSE).await;
        }
        bail!(Missed("the log".into()))
    }
}
