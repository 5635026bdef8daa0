//! From rows to requests, on a thread between the one that reads and the one that sends.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use roundhouse_client::{Body, Claim, Id, NamedUpdate, Op};
use roundhouse_model::Rules;
use tokio::sync::mpsc::error::TryRecvError;
use tokio::sync::mpsc::{self, Receiver, Sender};

use super::source::Row;

/// A request waits so often for more rows, so that a fast pipe fills it and a slow one is not held up.
const PAUSES_MAX: u32 = 20;
const PAUSE: Duration = Duration::from_millis(1);

/// Some rows that follow each other, ready to send.
pub struct Request {
    /// There is none if all rows were left out.
    pub content: Option<Content>,
    pub counts: Counts,
    /// Whether the next row would not have fitted. Then the number of rows in this and the next request is enough to make both again.
    pub is_full: bool,
}

impl Request {
    pub fn body(&self) -> Option<&Body> {
        if let Some(Content::Updates(body)) = &self.content { Some(body) } else { None }
    }

    /// Its rows as two requests, if it has several claims.
    pub fn halves(&self) -> Option<[Self; 2]> {
        let Some(Content::Claims(claims, counts_before)) = &self.content else { return None };
        let middle = Some(claims.len() / 2).filter(|&count| count > 0)?;
        let half = |range: Range<usize>, start: Counts, end: Counts| {
            let counts_before = counts_before[range.clone()].iter().map(|counts| counts.since(start)).collect();
            let content = Some(Content::Claims(claims[range].to_vec(), counts_before));
            Self { content, counts: end.since(start), is_full: false }
        };
        let between = counts_before[middle];
        Some([half(0..middle, Counts::default(), between), half(middle..claims.len(), between, self.counts)])
    }
}

/// A file's rows are all claims, or none is.
pub enum Content {
    Updates(Body),
    /// For each claim, it also has the counts of the request's rows before it.
    Claims(Vec<Claim<Id>>, Vec<Counts>),
}

/// How many rows have come to what.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub updates: usize,
    pub bad: usize,
    pub self_loops: usize,
}

impl Counts {
    pub fn rows(self) -> usize {
        self.updates + self.bad + self.self_loops
    }

    fn since(self, start: Self) -> Self {
        Self {
            updates: self.updates - start.updates,
            bad: self.bad - start.bad,
            self_loops: self.self_loops - start.self_loops,
        }
    }
}

/// The requests for `bunches` of rows, up to the first error. The first `repeated_rows` are cut just as an earlier load has cut them.
///
/// If the input `is_file`, its next row is sure to come, so each request waits until it is full.
pub fn start(
    bunches: Receiver<Result<Vec<Row>>>,
    rules: Rules,
    is_file: bool,
    repeated_rows: usize,
) -> Receiver<Result<Request>> {
    let (queue, requests) = mpsc::channel(2);
    std::thread::spawn(move || {
        let mut cutter = Cutter {
            queue,
            rules,
            updates: Vec::new(),
            counts_before: Vec::new(),
            counts: Counts::default(),
            size: 0,
            pauses: 0,
        };
        if let Err(error) = cutter.run(bunches, is_file, repeated_rows) {
            let _or_stopped = cutter.queue.blocking_send(Err(error));
        }
    });
    requests
}

/// The request that is being filled.
struct Cutter {
    queue: Sender<Result<Request>>,
    rules: Rules,
    updates: Vec<NamedUpdate>,
    /// The counts before each claim.
    counts_before: Vec<Counts>,
    counts: Counts,
    size: usize,
    pauses: u32,
}

impl Cutter {
    fn run(&mut self, mut bunches: Receiver<Result<Vec<Row>>>, is_file: bool, mut repeated_rows: usize) -> Result<()> {
        let outcome = loop {
            let bunch = match bunches.try_recv() {
                Err(TryRecvError::Empty) if is_file || self.size == 0 || repeated_rows > 0 => bunches.blocking_recv(),
                Err(TryRecvError::Empty) => {
                    self.pause();
                    continue;
                }
                bunch => bunch.ok(),
            };
            let rows = match bunch.filter(|_| !self.queue.is_closed()).transpose() {
                Ok(Some(rows)) => rows,
                end => break end.map(drop),
            };
            for row in rows {
                self.add(row);
                if repeated_rows == 1 {
                    self.cut(false);
                }
                repeated_rows = repeated_rows.saturating_sub(1);
            }
        };
        if repeated_rows == 0 && self.size > 0 {
            self.cut(false);
        }
        ensure!(outcome.is_err() || repeated_rows == 0, "the file ends within the rows to settle");
        outcome
    }

    fn pause(&mut self) {
        self.pauses += 1;
        if self.pauses > PAUSES_MAX { self.cut(false) } else { std::thread::sleep(PAUSE) }
    }

    fn add(&mut self, row: Row) {
        let size_max = match self.updates.first().filter(|first| first.update.op == Op::Claim) {
            // A graph with text ids judges a quarter as many claims at once.
            Some(claim) if claim.names().is_some() => Claim::IMPORTED_MAX / 4,
            Some(_) => Claim::IMPORTED_MAX,
            None => Body::UPDATES_MAX,
        };
        let size = row.update().map_or(1, NamedUpdate::size);
        if self.size + size > size_max {
            self.cut(true);
        }
        self.size += size;
        match row {
            Row::Update(update) | Row::NoEdge(update) => {
                self.counts_before.extend((update.update.op == Op::Claim).then_some(self.counts));
                self.counts.updates += 1;
                self.updates.push(update);
            }
            Row::Bad => self.counts.bad += 1,
            Row::SelfLoop => self.counts.self_loops += 1,
        }
    }

    fn cut(&mut self, is_full: bool) {
        let claim = |named: &NamedUpdate| {
            let [left, right] = named.ends();
            Claim { left, right, owner: named.update.owner }
        };
        let content = self.updates.first().map(|first| match first.update.op {
            Op::Claim => {
                Content::Claims(self.updates.iter().map(claim).collect(), std::mem::take(&mut self.counts_before))
            }
            _ => Content::Updates(Body::named_by_rules(&self.updates, self.rules)),
        });
        let _or_stopped = self.queue.blocking_send(Ok(Request { content, counts: self.counts, is_full }));
        self.updates.clear();
        (self.counts, self.size, self.pauses) = Default::default();
    }
}
