//! Copying one graph's updates for some batches, each under the batch of its receipt.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use roundhouse_environment::Call;
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{
    BatchEnd, FeedError, FeedItem, Follow, FollowEach, FollowThrough, LogIndex, Placement, SourceMoves,
};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::segment::Item;
use crate::{Missed, Source};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TRIES: u32 = 6;
const RETRY_PAUSE: Duration = Duration::from_millis(30);
/// A log node serves 64 at once.
pub(super) const CALLS_AT_ONCE: usize = 48;
/// What one call does not bring of a graph's batches is copied in so many stretches side by side.
const STRETCHES: usize = 16;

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
    pub calls: Semaphore,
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

    async fn copy_from(
        &self,
        measure: LayoutId,
        after: LogIndex,
        ends: &[BatchEnd],
        items: &mut Vec<(Batch, Item)>,
    ) -> Result<()> {
        // One call brings all of most graphs.
        let (first, after) = self.copy_stretch(measure, after, ends, 1).await?;
        let ends = &ends[ends.partition_point(|end| end.index <= after)..];
        let stretches = ends.chunks(ends.len().div_ceil(STRETCHES).max(1));
        let starts = [after].into_iter().chain(stretches.clone().map(|ends| ends[ends.len() - 1].index));
        let copies = starts.zip(stretches).map(|(after, ends)| self.copy_stretch(measure, after, ends, usize::MAX));
        items.extend(first.into_iter().chain(try_join_all(copies).await?.into_iter().flat_map(|it| it.0)));
        Ok(())
    }

    /// Makes up to so many calls, and says how far they go.
    ///
    /// Before [`FollowEach`], a feed does not say where a batch has ended that gave its graph no job. One that has updates on both sides of such an end, as far
    /// as can be told, is asked for again batch by batch.
    async fn copy_stretch(
        &self,
        measure: LayoutId,
        after: LogIndex,
        ends: &[BatchEnd],
        calls_max: usize,
    ) -> Result<(Vec<(Batch, Item)>, LogIndex)> {
        let Some(last) = ends.last() else { return Ok((Vec::new(), after)) };
        let rules = self.source.measure(&self.placement.measures[&measure].graph)?;
        let lanes = rules.setup().grid.cells().flat_map(|cell| rules.lanes_of(cell)).collect();
        let (mut call, mut mixed_through) = (Follow { measure, lanes, after, pipe: None }, after);
        let mut items = Vec::new();
        let next_after = |index| ends.get(ends.partition_point(|end| end.index <= index));
        for _ in 0..calls_max {
            let Some(next) = next_after(call.after) else { break };
            let feeds = if self.source.host.format() >= FollowEach::FORMAT {
                let each = FollowEach(call.clone(), ends.iter().map(|end| end.index).collect());
                self.ask(each, |feeds| !feeds.is_empty()).await?
            } else {
                let bound = if call.after < mixed_through { next } else { last };
                vec![self.ask(FollowThrough(call.clone(), bound.index), |feed| feed.through > call.after).await?]
            };
            for feed in feeds {
                let Some(next) = next_after(call.after) else { break };
                let moves = feed.moves.filter(|moves| *moves != SourceMoves::default());
                let has_updates = feed.items.iter().any(|item| matches!(item, FeedItem::Updates(..)));
                if feed.through > next.index && (has_updates || moves.is_some()) {
                    mixed_through = feed.through;
                    break;
                }
                items.extend(feed.items.into_iter().filter_map(|item| match item {
                    FeedItem::Updates(records, _) => Some((next.batch, Item::Updates(records))),
                    FeedItem::Close(job, format) => Some((job.batch.max(next.batch), Item::JobEnd(format))),
                    FeedItem::Weigh(_) => None,
                }));
                items.extend(moves.map(|moves| (next.batch, Item::Moves(moves))));
                call.after = feed.through;
            }
        }
        Ok((items, call.after))
    }

    /// Asks one log node after another until an answer `goes_on`.
    async fn ask<T>(&self, call: impl Call<Reply = Result<T, FeedError>>, goes_on: impl Fn(&T) -> bool) -> Result<T> {
        // The leader comes last, as it has every write to take.
        let nodes = self.source.with_leader(self.source.log.log_nodes());
        let _turn = self.calls.acquire().await?;
        for attempt in 0..CALL_TRIES {
            let turn = self.turn.get();
            // A slow link may need longer.
            let timeout = CALL_TIMEOUT * (1 << (attempt / 2));
            match self.source.host.call(nodes[turn % nodes.len()], &call, timeout).await {
                Ok(Ok(answer)) if goes_on(&answer) => return Ok(answer),
                Ok(Err(FeedError::Cut)) => bail!(Cut),
                _ => self.turn.set(self.turn.get().max(turn + 1)),
            }
            sleep(RETRY_PAUSE).await;
        }
        bail!(Missed("the log".into()))
    }
}
