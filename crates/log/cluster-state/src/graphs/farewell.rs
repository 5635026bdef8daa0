//! Keeping a dropped graph's cells and log until the archives have its last updates and results.
//!
//! No client waits for that. A graph that is purged meanwhile is hidden at once, and goes when the wait ends. If one goes before an
//! archive has its end, that archive's follower can tell so from the list of batches.

use roundhouse_model::{Batch, FormatVersion, LayoutId};
use roundhouse_protocol::{DropError, DropGraph};
use serde::{Deserialize, Serialize};

use crate::{Closing, ClusterState, Command};

/// A job may hang, and a manual batch may stay open for good.
const FAREWELL_MS_MAX: u64 = 30_000;
const REMEMBERS_ARCHIVES: FormatVersion = FormatVersion(18);

/// What becomes of a dropped graph once the archives have its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Farewell {
    /// It stays on the disks for its day.
    Keep,
    /// It goes.
    Purge,
}

impl ClusterState {
    fn farewell(&self, measure: LayoutId) -> Option<Farewell> {
        self.is_dropped(measure).then(|| self.graph(measure).farewell)?
    }

    /// Whether `measure` is of a dropped graph whose end some archive may lack.
    pub fn awaits_archive(&self, measure: LayoutId) -> bool {
        self.farewell(measure).is_some()
    }

    /// Whether an archive was following the log, when a leader last said so.
    pub fn is_followed(&self) -> bool {
        self.is_followed
    }

    /// Whether the log remembers an archive that has stopped following it.
    pub fn remembers_archives(&self) -> bool {
        self.format() >= REMEMBERS_ARCHIVES
    }

    /// When the log gave up waiting for one that is still meant to follow it.
    pub fn archive_lost_ms(&self) -> Option<u64> {
        self.archive_lost_ms
    }

    /// How often an operator has given the archive up. What a node heard of it before the last time no longer counts.
    pub fn forgotten_archives(&self) -> u64 {
        self.forgotten_archives
    }

    pub(crate) fn forget_archive(&mut self) {
        (self.is_followed, self.archive_lost_ms, self.forgotten_archives) = (false, None, self.forgotten_archives + 1);
        self.archives = Default::default();
    }

    pub(crate) fn note_followed(&mut self, is_followed: bool) {
        let is_lost = self.is_followed && !is_followed && self.remembers_archives();
        (self.is_followed, self.archive_lost_ms) = (is_followed, is_lost.then_some(self.now_ms));
    }

    /// The entry that keeps [`Self::is_followed`] true.
    pub(crate) fn following_chore(&self, is_followed: bool) -> Option<Command> {
        (self.has_format_17() && is_followed != self.is_followed).then_some(Command::NoteFollowed(is_followed))
    }

    /// Whether clients are to take it for purged.
    pub(crate) fn is_doomed(&self, measure: LayoutId) -> bool {
        self.farewell(measure) == Some(Farewell::Purge)
    }

    /// Drops the graph that `call` means, and leaves its cells running.
    pub(crate) fn drop_followed(&mut self, call: &DropGraph, farewell: Farewell) -> Result<(), DropError> {
        let measure = self.admit_keeping(call)?;
        let farewell = if self.graph(measure).is_blank() { Farewell::Purge } else { farewell };
        self.take_name(measure, Some(farewell));
        self.wind_down(measure);
        // An archive gets only batches that have ended.
        if !self.is_manual && self.last_batch(measure) == self.open_batch {
            self.end_batch(&[], &Closing::default());
        }
        Ok(())
    }

    pub(crate) fn purge_once_archived(&mut self, measure: LayoutId) {
        match self.awaits_archive(measure) {
            true => self.graph_mut(measure).farewell = Some(Farewell::Purge),
            false => self.purge(measure),
        }
    }

    pub(crate) fn end_farewell(&mut self, measure: LayoutId) {
        match self.farewell(measure) {
            Some(Farewell::Purge) => self.purge(measure),
            Some(Farewell::Keep) => self.graph_mut(measure).farewell = None,
            None => {}
        }
    }

    /// The entry that ends a wait, if the archives that count have the end of all graphs that were dropped through a batch.
    pub(crate) fn farewell_chore(&self, ended_through: Option<Batch>, now_ms: u64) -> Option<Command> {
        let is_over = |&id: &LayoutId| {
            ended_through.is_none_or(|through| self.last_batch(id) <= through)
                || self.dropped_for_ms(id, now_ms) >= FAREWELL_MS_MAX
        };
        self.dropped().into_iter().filter(|&id| self.awaits_archive(id)).find(is_over).map(Command::EndFarewell)
    }

    /// Takes a graph out of the catalogue for good, and notes that for the archives.
    pub(crate) fn discard(&mut self, measure: LayoutId) {
        if self.has_format_17() && !self.graph(measure).is_blank() {
            self.purged_through = self.purged_through.max(self.last_batch(measure));
        }
        self.remove_graph(measure);
    }

    /// The last batch in which it can have updates.
    fn last_batch(&self, measure: LayoutId) -> Batch {
        match self.is_dropped(measure) {
            true => self.graph(measure).past_lives.first().map_or(Batch(0), |life| life.receipts.end.batch),
            false => self.open_batch,
        }
    }
}
