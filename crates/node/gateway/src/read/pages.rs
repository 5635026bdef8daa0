//! One table of the views of many cells, fetched ahead of the client.
//!
//! A task keeps asking as many cells as the gateway's memory allows, so a stream's speed is that memory in each round
//! trip, and one slow cell holds up no other. A page counts against that memory only until it is in the [`Backlog`].
//!
//! If the graph moves meanwhile, its new cells have the same entries. They are asked instead, and what has come already is left out.
//! But a batch that has expired is only in the pins that the old cells have left on their nodes, so its stream stays with those.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roundhouse_environment::LoopTurns;
use roundhouse_model::{Batch, CellId};
use roundhouse_protocol::{Holding, PackedChanges, Scan, ScanPage};
use roundhouse_rounds::{Change, Key, Measure};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::backlog::Backlog;
use super::{Backlogs, Patience};
use crate::error::Error;
use crate::graphs::Graph;

/// Pages are handed on once they add up to this. So a small answer is whole, or a plain error, and never cut off.
const HANDFUL_BYTES: usize = 32 << 10;
const NAMED_HANDFUL_BYTES: usize = 4 << 10;
/// Many cells are asked for smaller pages, so that all can be asked at once. Below this, calls cost more than that gains.
const PAGE_CHANGES_MIN: usize = 256;
/// A longer backlog asks for no more, however small its pages are.
const BACKLOG_PAGES_MAX: usize = 256;
/// A frugal stream asks no more cells at a time.
const FRUGAL_CALLS_MAX: usize = 4;
/// How often a fetcher that waits looks whether the graph has moved.
const MOVE_LOOK_PAUSE: Duration = Duration::from_millis(250);

/// The net changes of one table from one published batch to another.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub table: u8,
    pub since: Batch,
    pub batch: Batch,
    /// Whether its changes will get names, which make them far larger. They then come a few hundred at a time.
    pub is_named: bool,
}

/// The pages of a [`Span`] that are still to come, in no particular order.
pub(crate) struct Pages {
    turns: Arc<LoopTurns>,
    flow: watch::Sender<Flow>,
    fetcher: JoinHandle<()>,
}

/// What passes from the fetcher to the stream.
struct Flow {
    handful_bytes: usize,
    /// With this, changes that will get names are handed on in ordinary handfuls. Each takes a call to every cell.
    wide_place: Option<OwnedSemaphorePermit>,
    is_frugal: bool,
    backlog: Backlog,
    /// How the fetcher ended, once it has.
    end: Option<Result<(), Error>>,
}

struct Fetcher {
    /// The layout that is being asked.
    graph: Arc<Graph>,
    span: Span,
    /// How far each earlier one had come.
    formers: Vec<(Arc<dyn Measure>, Unread)>,
    flow: watch::Sender<Flow>,
}

/// Each cell that has more, with the key at which it goes on.
type Unread = BTreeMap<CellId, Key>;

impl Pages {
    /// Starts to fetch `span` from the cells of `graph`.
    pub fn start(graph: Arc<Graph>, shared: Backlogs, span: Span) -> Self {
        let handful_bytes = if span.is_named { NAMED_HANDFUL_BYTES } else { HANDFUL_BYTES };
        let wide_place = (span.is_named && span.since == Batch(0)).then(|| shared.wide_place()).flatten();
        let turns = shared.turns.clone();
        let backlog = Backlog::new(shared);
        let flow = watch::Sender::new(Flow { handful_bytes, wide_place, is_frugal: false, backlog, end: None });
        let mut fetcher = Fetcher { graph, span, formers: Vec::new(), flow: flow.clone() };
        let fetching = async move {
            let end = fetcher.run().await;
            fetcher.flow.send_modify(|flow| flow.end = Some(end));
        };
        Self { turns, flow, fetcher: tokio::spawn(fetching) }
    }

    /// Has it fetch only a handful ahead of its client, as it may be one of thousands.
    pub fn be_frugal(&self) {
        self.flow.send_modify(|flow| (flow.is_frugal, flow.wide_place) = (true, None));
    }

    /// Waits until the next changes have come. It fails if nothing comes for a while.
    pub async fn arrival(&self, Patience(silence_max): Patience) -> Result<(), Error> {
        let mut news = self.flow.subscribe();
        while !news.borrow_and_update().has_handful() {
            let silent = |_| Error::unavailable("the cells that hold this result are out of reach, or too busy");
            let _ = timeout(silence_max, news.changed()).await.map_err(silent)?;
        }
        Ok(())
    }

    /// Hands them to `sink` then, and says whether they were the last.
    pub async fn take(&mut self, patience: Patience, mut sink: impl FnMut(Change)) -> Result<bool, Error> {
        self.arrival(patience).await?;
        if self.flow.borrow().backlog.len_bytes() >= HANDFUL_BYTES {
            self.turns.take().await;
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
        self.end.is_some() || !self.has_room(self.handful_bytes)
    }

    fn has_room(&self, bytes_max: usize) -> bool {
        self.backlog.len_bytes() < bytes_max && self.backlog.page_count() < BACKLOG_PAGES_MAX
    }

    fn wants_more(&self, ahead_bytes: usize) -> bool {
        self.has_room(self.handful_bytes) || (self.has_room(ahead_bytes) && !self.backlog.is_crowded())
    }

    fn take_handful(&mut self, sink: &mut impl FnMut(Change)) -> Result<bool, Error> {
        let has_ended = self.end.clone().transpose()?.is_some();
        // The last handful is never wide, as it may wait for its client after the place has gone to another stream.
        let is_wide = self.wide_place.is_some() && self.backlog.len_bytes() >= 2 * HANDFUL_BYTES;
        let (handful_bytes, mut taken_bytes) = (if is_wide { HANDFUL_BYTES } else { self.handful_bytes }, 0);
        while taken_bytes < handful_bytes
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
        let mut first = (self.span.since < self.span.batch).then_some(Key::first(self.span.table, 0));
        while let Some(start) = first {
            while let Some(successor) = self.successor() {
                self.graph = successor.clone();
            }
            let unread = self.fetch_from(start).await?;
            first = unread.values().copied().min();
            // That is settled now, even if the batch expires the next moment.
            let next = self.graph.readable_successor().unwrap_or(&self.graph).clone();
            self.formers.push((std::mem::replace(&mut self.graph, next).measure.clone(), unread));
        }
        Ok(())
    }

    /// Fetches all from `start` on, or until readers have moved on to another layout. Returns what is left.
    async fn fetch_from(&self, start: Key) -> Result<Unread, Error> {
        let mut unread = Unread::from_iter(self.graph.measure.setup().grid.cells().map(|cell| (cell, start)));
        // The cells that are not being asked.
        let mut idle = VecDeque::from_iter(unread.keys().copied());
        let (pager, mut calls, mut servers) = (&*self.graph.pager, FuturesUnordered::new(), BTreeMap::new());
        let Span { since, batch, .. } = self.span;
        let changes_max = if self.span.is_named { PAGE_CHANGES_MIN } else { ScanPage::CHANGES_MAX };
        let changes_max = pager.changes_for_each(idle.len(), since).clamp(PAGE_CHANGES_MIN, changes_max) as u16;
        // Replies come in bursts of all that was asked for, and the next calls must not wait for the client to take those.
        let (ahead_bytes, calls_max) = match &*self.flow.borrow() {
            flow if flow.is_frugal => (flow.handful_bytes, FRUGAL_CALLS_MAX),
            _ => (pager.memory_bytes().max(HANDFUL_BYTES), usize::MAX),
        };
        while !unread.is_empty() && self.successor().is_none() {
            let view = |cell| Holding { measure: self.graph.id, cell, batch };
            let next = idle.front().map(|&cell| Scan { view: view(cell), since, start: unread[&cell], changes_max });
            let next = next.filter(|_| calls.len() < calls_max);
            // A stream waits for one turn at a time, so that streams take turns with each other.
            let turn = async {
                let scan = next?;
                let _ = self.flow.subscribe().wait_for(|flow| flow.wants_more(ahead_bytes)).await;
                Some(pager.turn(scan).await)
            };
            tokio::select! {
                biased;
                Some(turn) = turn => {
                    let last = idle.pop_front().and_then(|cell| servers.get(&cell).copied());
                    calls.push(async move { turn.fetch(last, Patience::LONG).await.map(|it| (turn.scan.view.cell, it)) });
                }
                Some(fetched) = calls.next() => {
                    let (cell, (ScanPage { changes, next }, node)) = fetched?;
                    servers.insert(cell, node);
                    unread.remove(&cell);
                    unread.extend(next.map(|next| (cell, next)));
                    idle.extend(next.map(|_| cell));
                    self.keep(changes)?;
                }
                () = self.until_moved() => {}
            }
        }
        Ok(unread)
    }

    /// The layout to go on with, if readers have moved on to one that has the batch.
    fn successor(&self) -> Option<&Arc<Graph>> {
        self.graph.readable_successor().filter(|graph| !graph.results.has_expired(self.span.batch))
    }

    async fn until_moved(&self) {
        while self.successor().is_none() {
            sleep(MOVE_LOOK_PAUSE).await;
        }
    }

    fn keep(&self, mut changes: PackedChanges) -> Result<(), Error> {
        if !self.formers.is_empty() {
            let is_unread = |key, (measure, unread): &(Arc<dyn Measure>, Unread)| {
                unread.get(&measure.home_of(key)).is_some_and(|&start| start <= key)
            };
            let is_new = |change: &Change| self.formers.iter().all(|former| is_unread(change.key, former));
            changes = PackedChanges::new(&Vec::from_iter(changes.iter().filter(is_new)));
        }
        let mut kept = Ok(());
        self.flow.send_modify(|flow| kept = flow.backlog.push(changes));
        kept.map_err(cannot_keep)
    }
}

fn cannot_keep(error: std::io::Error) -> Error {
    Error::unavailable(format!("this node's disk cannot hold the answer: {error}"))
}
