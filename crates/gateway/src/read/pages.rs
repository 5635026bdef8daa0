//! One table of the views of many cells, fetched ahead of the client.
//!
//! A task keeps asking as many cells as the gateway's memory allows, so a stream's speed is that memory in each round
//! trip, and one slow cell holds up no other. A page counts against that memory only until it is in the [`Backlog`].

use std::collections::VecDeque;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roundhouse_model::{Batch, CellId, MeasureId};
use roundhouse_protocol::{Holding, Scan, ScanPage};
use roundhouse_rounds::{Change, Key};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::backlog::Backlog;
use super::{Backlogs, Pager, Patience};
use crate::error::Error;

/// Pages are handed on once they add up to this. So a small answer is whole, or a plain error, and never cut off.
const HANDFUL_BYTES: usize = 32 << 10;
/// Many cells are asked for smaller pages, so that all can be asked at once. Below this, calls cost more than that gains.
const PAGE_CHANGES_MIN: usize = 256;
/// A longer backlog asks for no more, however small its pages are.
const BACKLOG_PAGES_MAX: usize = 256;

/// The net changes of one table from one published batch to another.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub measure: MeasureId,
    pub table: u8,
    pub since: Batch,
    pub batch: Batch,
}

/// The pages of a [`Span`] that are still to come, in no particular order.
pub(crate) struct Pages {
    flow: watch::Sender<Flow>,
    fetcher: JoinHandle<()>,
}

/// What passes from the fetcher to the stream.
struct Flow {
    backlog: Backlog,
    /// How the fetcher ended, once it has.
    end: Option<Result<(), Error>>,
}

struct Fetcher {
    pager: Arc<Pager>,
    span: Span,
    changes_max: u16,
    /// Each cell that has more and is not being asked, with the key at which it goes on.
    cursors: VecDeque<(CellId, Key)>,
    flow: watch::Sender<Flow>,
}

impl Pages {
    /// Starts to fetch `span` from `sources`.
    pub fn start(pager: Arc<Pager>, shared: Backlogs, span: Span, sources: impl Iterator<Item = CellId>) -> Self {
        let cursors: VecDeque<_> =
            sources.filter(|_| span.since < span.batch).map(|cell| (cell, Key::first(span.table, 0))).collect();
        let changes_max =
            pager.changes_for_each(cursors.len(), span.since).clamp(PAGE_CHANGES_MIN, ScanPage::CHANGES_MAX);
        let flow = watch::Sender::new(Flow { backlog: Backlog::new(shared), end: None });
        let mut fetcher = Fetcher { pager, span, changes_max: changes_max as u16, cursors, flow: flow.clone() };
        let fetching = async move {
            let end = fetcher.run().await;
            fetcher.flow.send_modify(|flow| flow.end = Some(end));
        };
        Self { flow, fetcher: tokio::spawn(fetching) }
    }

    /// Hands the next changes to `sink`, and says whether they were the last. It fails if nothing comes for a while.
    pub async fn take(&mut self, Patience(silence_max): Patience, mut sink: impl FnMut(Change)) -> Result<bool, Error> {
        let mut news = self.flow.subscribe();
        while !news.borrow_and_update().has_handful() {
            let silent = |_| Error::unavailable("the cells that hold this result are out of reach, or too busy");
            let _ = timeout(silence_max, news.changed()).await.map_err(silent)?;
        }
        let mut taken = Ok(false);
        self.flow.send_modify(|flow| taken = flow.take_handful(&mut sink));
        taken
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        self.fetcher.abort();
    }
}

impl Flow {
    fn has_handful(&self) -> bool {
        self.end.is_some() || !self.has_room(HANDFUL_BYTES)
    }

    fn has_room(&self, bytes_max: usize) -> bool {
        self.backlog.len_bytes() < bytes_max && self.backlog.page_count() < BACKLOG_PAGES_MAX
    }

    fn take_handful(&mut self, sink: &mut impl FnMut(Change)) -> Result<bool, Error> {
        let has_ended = self.end.clone().transpose()?.is_some();
        let mut taken_bytes = 0;
        while taken_bytes < HANDFUL_BYTES
            && let Some(page) = self.backlog.pop().map_err(cannot_keep)?
        {
            taken_bytes += page.0.len();
            page.iter().for_each(&mut *sink);
        }
        Ok(has_ended && self.backlog.page_count() == 0)
    }
}

impl Fetcher {
    async fn run(&mut self) -> Result<(), Error> {
        let (pager, mut calls) = (&*self.pager, FuturesUnordered::new());
        // Replies come in bursts of all that was asked for, and the next calls must not wait for the client to take those.
        let ahead_bytes = pager.memory_bytes().max(HANDFUL_BYTES);
        loop {
            let next = self.cursors.front().map(|&(cell, start)| self.scan(cell, start));
            // A stream waits for one turn at a time, so that streams take turns with each other.
            let turn = async {
                let scan = next?;
                let _ = self.flow.subscribe().wait_for(|flow| flow.has_room(ahead_bytes)).await;
                Some(pager.turn(scan).await)
            };
            tokio::select! {
                biased;
                Some(turn) = turn => {
                    self.cursors.pop_front();
                    calls.push(async move { turn.fetch(Patience::LONG).await.map(|page| (turn.scan.view.cell, page)) });
                }
                Some(fetched) = calls.next() => {
                    let (cell, ScanPage { changes, next }) = fetched?;
                    self.cursors.extend(next.map(|next| (cell, next)));
                    let mut kept = Ok(());
                    self.flow.send_modify(|flow| kept = flow.backlog.push(changes));
                    kept.map_err(cannot_keep)?;
                }
                else => return Ok(()),
            }
        }
    }

    fn scan(&self, cell: CellId, start: Key) -> Scan {
        let Span { measure, since, batch, .. } = self.span;
        Scan { view: Holding { measure, cell, batch }, since, start, changes_max: self.changes_max }
    }
}

fn cannot_keep(error: std::io::Error) -> Error {
    Error::unavailable(format!("this node's disk cannot hold the answer: {error}"))
}
