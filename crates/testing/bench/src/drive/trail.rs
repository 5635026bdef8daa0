//! What a run of `planted` notes before it sends anything, so that the next can mend the graph if it dies.
//!
//! The file has a line of JSON for the start, and one for each request: how many events there have been, and the edges that it cuts.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use roundhouse_client::{Change, Op, Pair};
use roundhouse_workload::planted::Planted;

use super::generator::Feed;
use super::senders::Request;

type Line = (u64, Vec<Pair>);

/// What a run that died may have left half done.
pub struct Trail {
    pub events: std::ops::Range<u64>,
    pub cuts: Vec<Pair>,
}

impl Trail {
    /// None if there is no such file, as after a run that finished.
    pub fn read(path: &Path) -> Result<Option<Self>> {
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text.with_context(|| format!("reading {}", path.display()))?,
        };
        // The request of an unfinished line was never sent.
        let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n')).map(serde_json::from_str);
        let lines = lines.collect::<Result<Vec<Line>, _>>().unwrap_or_default();
        ensure!(!lines.is_empty(), "{} is not the trail of a run", path.display());
        let events = lines[0].0..lines[lines.len() - 1].0;
        Ok(Some(Self { events, cuts: lines.into_iter().flat_map(|line| line.1).collect() }))
    }
}

/// The planted stream, which leaves a trail.
pub struct Trailing {
    planted: Arc<Mutex<Planted>>,
    file: File,
}

impl Trailing {
    pub fn new(planted: Arc<Mutex<Planted>>, path: &Path) -> Result<Self> {
        let file = File::create_new(path).with_context(|| format!("creating {}", path.display()))?;
        let mut trailing = Self { planted, file };
        trailing.note(Vec::new());
        Ok(trailing)
    }

    fn note(&mut self, requests: Vec<Request>) -> Vec<Request> {
        let kept = requests.iter().flat_map(|request| &request.abridged).flat_map(|(updates, _)| updates);
        let cuts = kept.filter(|update| update.op == Op::Delete).map(|update| (update.src, update.dst));
        let line: Line = (self.planted.lock().event_count(), cuts.collect());
        if let Err(error) = self.file.write_all(format!("{}\n", serde_json::json!(line)).as_bytes()) {
            remark!("writing the trail failed: {error}");
        }
        requests
    }
}

impl Feed for Trailing {
    fn stream(&mut self, count: usize) -> Vec<Request> {
        let requests = self.planted.stream(count);
        self.note(requests)
    }

    fn storm(&mut self, pairs: Option<usize>) -> Vec<Request> {
        let requests = self.planted.storm(pairs);
        self.note(requests)
    }

    fn finish(&mut self) -> Vec<Request> {
        self.planted.finish()
    }

    fn hear(&mut self, change: Change) {
        self.planted.hear(change);
    }
}
