//! The disk work that nobody waits for, done within the node's [`Share`] on a thread that exists only while there is some.
//!
//! - **Freeing large files.** A disk that discards what is freed is as busy with that as with writing it, and all nodes
//!   drop their checkpoints at the same moment.
//! - **Writing back scratch files, when the machine has many dirty pages.** They are meant to die in the page cache. But
//!   past a limit Linux writes them back itself, with the device's queue full for as long as that takes.

use std::collections::VecDeque;
use std::fs;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roundhouse_environment::File;
use rustix::fs::{FlockOperation, flock};

use super::file::{Appends, LARGE_BYTES, OpenFile};
use super::share::Share;

/// With more files than this to free, each is freed whole and without a pause.
const DOOMED_PATIENT_MAX: usize = 8;
/// The machine's dirty pages are looked at whenever this node has written so much.
const LOOK_EVERY_BYTES: u64 = 2 << 20;
/// But no more often than this, as a look costs a tenth as much as those writes.
const LOOK_PAUSE: Duration = Duration::from_millis(100);
/// Scratch files get this much less of the device than checkpoints, which have to go there anyway.
const SCRATCH_PAUSE_FACTOR: u32 = 2;

pub(super) struct Janitor {
    pub(super) share: Share,
    pub(super) appends: Appends,
    written_bytes: AtomicU64,
    next_look: Mutex<Instant>,
    chores: Mutex<Chores>,
}

#[derive(Default)]
struct Chores {
    /// Files with no name, which this node is done with.
    doomed: VecDeque<fs::File>,
    /// Oldest first.
    scratch: Vec<Weak<OpenFile>>,
    has_thread: bool,
}

impl Janitor {
    pub(super) fn new(share: Share) -> Arc<Self> {
        Arc::new(Self {
            share,
            appends: Appends::default(),
            written_bytes: AtomicU64::new(0),
            next_look: Mutex::new(Instant::now()),
            chores: Mutex::default(),
        })
    }

    /// Looks after a new scratch file for as long as it is open.
    pub(super) fn watch(&self, file: &Arc<OpenFile>) {
        let scratch = &mut self.chores.lock().scratch;
        scratch.retain(|file| file.strong_count() > 0);
        scratch.push(Arc::downgrade(file));
    }

    /// Frees a file that has no name.
    pub(super) fn free(self: &Arc<Self>, file: fs::File) {
        self.chores.lock().doomed.push_back(file);
        self.start();
    }

    pub(super) fn note_written(self: &Arc<Self>, bytes: u64) {
        let before = self.written_bytes.fetch_add(bytes, Ordering::Relaxed);
        if before / LOOK_EVERY_BYTES != (before + bytes) / LOOK_EVERY_BYTES
            && self.take_look()
            && is_page_cache_crowded()
        {
            self.start();
        }
    }

    fn take_look(&self) -> bool {
        let (mut next_look, now) = (self.next_look.lock(), Instant::now());
        let is_due = now >= *next_look;
        if is_due {
            *next_look = now + LOOK_PAUSE;
        }
        is_due
    }

    fn start(self: &Arc<Self>) {
        let (mut chores, janitor) = (self.chores.lock(), self.clone());
        chores.has_thread = chores.has_thread || std::thread::Builder::new().spawn(move || janitor.work()).is_ok();
        if !chores.has_thread {
            chores.doomed.clear();
        }
    }

    fn work(&self) {
        loop {
            if let Some(pause) = self.free_piece().or_else(|| self.write_back_piece()) {
                std::thread::sleep(pause);
                continue;
            }
            let mut chores = self.chores.lock();
            if chores.doomed.is_empty() {
                chores.has_thread = false;
                return;
            }
        }
    }

    /// Cuts a piece off the doomed file whose turn it is, if there is one, and says how long to pause.
    fn free_piece(&self) -> Option<Duration> {
        let (file, is_hurried) = {
            let doomed = &mut self.chores.lock().doomed;
            (doomed.pop_front()?, doomed.len() >= DOOMED_PATIENT_MAX)
        };
        // Whoever else has it open holds a shared lock, and must still be able to read all of it.
        if is_hurried || flock(&file, FlockOperation::NonBlockingLockExclusive).is_err() {
            return Some(Duration::ZERO);
        }
        let left_bytes = file.metadata().map_or(0, |facts| facts.len().saturating_sub(LARGE_BYTES));
        let began = Instant::now();
        if file.set_len(left_bytes).is_ok() && left_bytes > 0 {
            self.chores.lock().doomed.push_back(file);
        }
        Some(self.share.pause_after(began.elapsed()))
    }

    /// Writes back a piece of the newest scratch file, which has longest to live, if that is called for.
    fn write_back_piece(&self) -> Option<Duration> {
        // Not under the lock: if the file's owner drops it meanwhile, it is this thread that frees it.
        let scratch = self.chores.lock().scratch.clone();
        let file = scratch.iter().rev().filter_map(Weak::upgrade).find(|file| file.is_worth_writing_back())?;
        if !is_page_cache_crowded() {
            return None;
        }
        // If the write fails, the checksums tell whoever reads the file.
        file.write_back().ok()?.map(|pause| pause * SCRATCH_PAUSE_FACTOR)
    }
}

fn is_page_cache_crowded() -> bool {
    fs::read_to_string("/proc/vmstat").ok().and_then(|counts| is_crowded(&counts)).unwrap_or(false)
}

/// Whether half as many pages are dirty as make Linux write back. The other half is for the next checkpoint.
fn is_crowded(counts: &str) -> Option<bool> {
    let count = |name| counts.lines().find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok());
    Some(2 * count("nr_dirty ")? > count("nr_dirty_background_threshold ")?)
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Janitor {
        pub(in crate::folder) fn wait_until_done(&self) {
            while self.chores.lock().has_thread {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }

    #[test]
    fn the_page_cache_is_crowded_at_half_the_limit_and_never_when_the_system_does_not_say() {
        let counts = |dirty| format!("nr_dirty_threshold 200\nnr_dirty {dirty}\nnr_dirty_background_threshold 100\n");
        assert_eq!([50, 51].map(|dirty| is_crowded(&counts(dirty))), [Some(false), Some(true)]);
        assert_eq!(is_crowded("nr_dirty 51\n"), None);
    }
}
