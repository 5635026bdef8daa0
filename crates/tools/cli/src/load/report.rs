//! What a load saved, and how to go on from there.

use std::fmt;
use std::str::FromStr;

use anyhow::{Result, bail, ensure};
use indicatif::HumanCount;
use roundhouse_client::{Batch, Body, Graph};
use serde::Serialize;

use super::requests::Counts;

#[derive(Serialize)]
pub struct Report {
    graph: Graph,
    skipped_rows: u64,
    /// These and the rows that were left out follow the skipped ones, without a gap.
    pub saved_rows: u64,
    /// Those that `--skip-bad-rows` left out.
    pub bad_rows: u64,
    /// Rows that were left out since their two ends are one vertex.
    pub self_loops: u64,
    pub first_batch: Option<Batch>,
    pub last_batch: Option<Batch>,
    /// The request for the rows after the saved ones, if its outcome is unknown.
    pub in_doubt: Option<Doubt>,
    pub error: Option<String>,
    /// Whether the cluster's history has changed, so that `--skip` would leave a gap.
    #[serde(skip)]
    pub is_void: bool,
    /// Whether it stopped with [`StartOver`].
    #[serde(skip)]
    pub must_start_over: bool,
}

/// A fault whose remedy may change what the saved rows mean, or how many they are, so that `--skip` would be wrong.
#[derive(Debug)]
pub struct StartOver(pub String);

impl std::error::Error for StartOver {}

impl fmt::Display for StartOver {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// All that it takes to make the same request again from the same file, and the next one if it has more rows than fit.
#[derive(Clone, Serialize)]
pub struct Doubt {
    pub producer: String,
    pub seq: u64,
    pub rows: usize,
    /// When it was first sent, in seconds since 1970.
    pub sent_at: Option<u64>,
    /// Whether it is too late to repeat it.
    pub is_forgotten: bool,
}

impl Report {
    pub fn new(graph: Graph, skipped_rows: u64, in_doubt: Option<Doubt>) -> Self {
        Self {
            graph,
            skipped_rows,
            saved_rows: 0,
            bad_rows: 0,
            self_loops: 0,
            first_batch: None,
            last_batch: None,
            in_doubt,
            error: None,
            is_void: false,
            must_start_over: false,
        }
    }

    /// Notes that these rows are dealt with.
    pub fn count(&mut self, counts: Counts) {
        self.saved_rows += counts.updates as u64;
        self.bad_rows += counts.bad as u64;
        self.self_loops += counts.self_loops as u64;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let done = self.skipped_rows + self.saved_rows + self.bad_rows + self.self_loops;
        if self.is_void {
            return write!(f, "The cluster may have lost rows that it had saved. Load the whole file again.");
        }
        if let Some((first, last)) = self.first_batch.zip(self.last_batch) {
            write!(f, "Saved {} to {}, in ", rows(self.skipped_rows, done - self.skipped_rows), self.graph)?;
            if first == last { write!(f, "batch {last}.") } else { write!(f, "batches {first} to {last}.") }?;
        } else {
            write!(f, "No row is {}saved.", if self.in_doubt.is_some() { "known to be " } else { "" })?;
        }
        if self.bad_rows > 0 {
            write!(f, " Bad rows left out: {}.", HumanCount(self.bad_rows))?;
        }
        if self.self_loops > 0 {
            write!(f, " Self-loops left out: {}.", HumanCount(self.self_loops))?;
        }
        match &self.in_doubt {
            Some(doubt) if doubt.is_forgotten => write!(
                f,
                "\nWhat was sent last, {}, may be saved or not. No later row is.\n\
                 To send that in any case and go on, run this again with --skip {done}, and without --settle",
                rows(done, doubt.rows as u64)
            ),
            Some(doubt) => write!(
                f,
                "\nWhat was sent last, {}, may be saved or not. No later row is.\n\
                 To go on, run this again within an hour with --skip {done} --settle {doubt}",
                rows(done, doubt.rows as u64)
            ),
            None if self.must_start_over && done > 0 => {
                write!(f, " No later row is saved.\nTo go on, mend that, and load the whole file again")
            }
            None if self.error.is_some() && self.saved_rows > 0 => {
                write!(f, " No later row is saved.\nTo go on, run this again with --skip {done}")
            }
            None => Ok(()),
        }
    }
}

/// Names the `count` rows that follow the first `before`.
fn rows(before: u64, count: u64) -> String {
    let [first, last] = [before + 1, before + count].map(HumanCount);
    if count == 1 { format!("row {first}") } else { format!("rows {first} to {last}") }
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}:{}", self.producer, self.seq, self.rows)?;
        self.sent_at.map_or(Ok(()), |sent_at| write!(f, ":{sent_at}"))
    }
}

impl FromStr for Doubt {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [producer, seq, rows, ref time @ ..] = text.splitn(4, ':').collect::<Vec<_>>()[..] else {
            bail!("it is PRODUCER:SEQ:ROWS:TIME")
        };
        let sent_at = time.first().map(|time| time.parse()).transpose()?;
        let doubt =
            Self { producer: producer.into(), seq: seq.parse()?, rows: rows.parse()?, sent_at, is_forgotten: false };
        ensure!((1..=2 * Body::UPDATES_MAX).contains(&doubt.rows), "no request has {rows} rows");
        Ok(doubt)
    }
}
