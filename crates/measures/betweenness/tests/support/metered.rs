//! A measure whose cells are held to the promise of room, byte by byte, at every step.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use roundhouse_model::{CellId, Lane, Update};
use roundhouse_rounds::{
    Cell, Change, Key, Measure, Moment, Need, Outcome, Scratch, ScratchFailed, ScratchFile, Setup, Step, View,
};

const MESSAGE_BYTES_MAX: usize = 4 << 20;

#[derive(Default)]
pub struct Meter {
    /// What each cell may take now.
    pub quota_bytes: AtomicU64,
    /// The most that any cell has taken.
    pub peak_bytes: AtomicU64,
    /// How many temporary files the cells have made.
    pub files: AtomicU64,
    /// What those of all cells take now, and the most that they have taken.
    pub disk_bytes: Arc<[AtomicU64; 2]>,
    /// How often the cells have asked whether their job is still wanted, as each search does once.
    pub polls: AtomicU64,
    /// The most of those in one step of one cell.
    pub step_polls_max: AtomicU64,
}

/// Real files, so that they take no heap and cost what they do on a node.
impl Scratch for Meter {
    fn create(&self, page_bytes: usize) -> Result<Box<dyn ScratchFile>, ScratchFailed> {
        self.files.fetch_add(1, Ordering::Relaxed);
        let (file, disk_bytes) = (tempfile::tempfile().unwrap(), self.disk_bytes.clone());
        Ok(Box::new(Pages { file, buffer: vec![0; page_bytes], len_bytes: 0, disk_bytes }))
    }

    fn ensure_wanted(&self) -> Result<(), ScratchFailed> {
        self.polls.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }
}

struct Pages {
    file: File,
    /// As large as a node's.
    buffer: Vec<u8>,
    len_bytes: u64,
    disk_bytes: Arc<[AtomicU64; 2]>,
}

impl Drop for Pages {
    fn drop(&mut self) {
        self.disk_bytes[0].fetch_sub(self.len_bytes, Ordering::Relaxed);
    }
}

impl ScratchFile for Pages {
    fn write(&mut self, page: usize, bytes: &[u8]) -> Result<(), ScratchFailed> {
        let more_bytes = ((page * self.buffer.len() + bytes.len()) as u64).saturating_sub(self.len_bytes);
        let [now, peak] = &*self.disk_bytes;
        peak.fetch_max(now.fetch_add(more_bytes, Ordering::Relaxed) + more_bytes, Ordering::Relaxed);
        self.len_bytes += more_bytes;
        self.file.write_all_at(bytes, (page * self.buffer.len()) as u64).map_err(|error| panic!("{error}"))
    }

    fn read(&mut self, page: usize, bytes: &mut [u8]) -> Result<(), ScratchFailed> {
        self.file.read_exact_at(bytes, (page * self.buffer.len()) as u64).map_err(|error| panic!("{error}"))
    }
}

pub struct Metered {
    pub inner: Arc<dyn Measure>,
    pub meter: Arc<Meter>,
}

struct MeteredCell {
    inner: Option<Box<dyn Cell>>,
    meter: Arc<Meter>,
    held_bytes: i64,
    /// The last outbox, which may still be on its way when the next inbox is complete.
    outbox_bytes: i64,
}

impl Metered {
    fn wrap(&self, make: impl FnOnce() -> Box<dyn Cell>) -> Box<dyn Cell> {
        let mut cell = MeteredCell { inner: None, meter: self.meter.clone(), held_bytes: 0, outbox_bytes: 0 };
        cell.run("loading", |inner| inner.insert(make()).use_scratch(self.meter.clone()));
        Box::new(cell)
    }
}

impl MeteredCell {
    fn check(&self, what: &str, bytes: i64) {
        let quota_bytes = self.meter.quota_bytes.load(Ordering::Relaxed);
        self.meter.peak_bytes.fetch_max(bytes as u64, Ordering::Relaxed);
        assert!(bytes as u64 <= quota_bytes, "{what} took {bytes} bytes of a room of {quota_bytes}");
    }

    fn run<T>(&mut self, what: &str, work: impl FnOnce(&mut Option<Box<dyn Cell>>) -> T) -> T {
        let mut result = None;
        let used = allocation_counter::measure(|| result = Some(work(&mut self.inner)));
        self.check(what, self.held_bytes + used.bytes_max as i64);
        self.held_bytes += used.bytes_current;
        result.unwrap()
    }
}

/// A node keeps a view on its disk.
struct Unmetered<'a>(&'a mut dyn View);

impl View for Unmetered<'_> {
    fn record(&mut self, change: Change) {
        allocation_counter::opt_out(|| self.0.record(change));
    }

    fn clear(&mut self, table: u8) {
        allocation_counter::opt_out(|| self.0.clear(table));
    }
}

fn copy(messages: &[Bytes]) -> Vec<Bytes> {
    messages.iter().map(|message| Bytes::copy_from_slice(message)).collect()
}

impl Cell for MeteredCell {
    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        self.inner.as_ref().unwrap().edges()
    }

    fn apply(&mut self, updates: &[Update]) {
        self.run("applying", |cell| cell.as_mut().unwrap().apply(updates));
    }

    fn weigh(&self) -> Bytes {
        self.inner.as_ref().unwrap().weigh()
    }

    fn step(&mut self, at: Moment, inbox: Vec<Bytes>, view: &mut dyn View) -> Step {
        let (what, inbox_bytes) = (format!("{at:?}"), inbox.iter().map(Bytes::len).sum::<usize>() as i64);
        self.check(&format!("the exchange before {what}"), self.held_bytes + self.outbox_bytes + inbox_bytes);
        let polls = self.meter.polls.load(Ordering::Relaxed);
        // Messages are copied across the meter's edge, so that each is charged to the cell that holds it.
        let step = self.run(&what, |cell| cell.as_mut().unwrap().step(at, copy(&inbox), &mut Unmetered(view)));
        self.meter.step_polls_max.fetch_max(self.meter.polls.load(Ordering::Relaxed) - polls, Ordering::Relaxed);
        let copied = match &step {
            Step::Send(outbox) => {
                assert!(outbox.iter().all(|message| message.len() <= MESSAGE_BYTES_MAX));
                Step::Send(copy(outbox))
            }
            Step::Done(outcome) => {
                assert!(self.held_bytes as u64 <= outcome.cell_bytes, "a cell at rest passes its new room");
                Step::Done(Outcome { summary: Bytes::copy_from_slice(&outcome.summary), ..outcome.clone() })
            }
        };
        let before = self.held_bytes;
        self.run(&what, |_| drop(step));
        self.outbox_bytes = before - self.held_bytes;
        copied
    }

    fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        self.inner.as_ref().unwrap().save(out)
    }
}

impl Measure for Metered {
    fn setup(&self) -> Setup {
        self.inner.setup()
    }

    fn lane(&self, update: &Update) -> Lane {
        self.inner.lane(update)
    }

    fn lanes_of(&self, cell: CellId) -> Vec<Lane> {
        self.inner.lanes_of(cell)
    }

    fn peers(&self, cell: CellId) -> Vec<CellId> {
        self.inner.peers(cell)
    }

    fn home_of(&self, key: Key) -> CellId {
        self.inner.home_of(key)
    }

    fn reserve(&self, request: &[Update], cell_bytes: &mut [u64]) {
        self.inner.reserve(request, cell_bytes);
    }

    fn weighed(&self, weights: &[Bytes]) -> Option<Need> {
        self.inner.weighed(weights)
    }

    fn empty(&self) -> Outcome {
        self.inner.empty()
    }

    fn new_cell(&self, cell: CellId) -> Box<dyn Cell> {
        self.wrap(|| self.inner.new_cell(cell))
    }

    fn load_cell(&self, cell: CellId, saved: &mut dyn Read) -> io::Result<Box<dyn Cell>> {
        Ok(self.wrap(|| self.inner.load_cell(cell, saved).unwrap()))
    }
}
