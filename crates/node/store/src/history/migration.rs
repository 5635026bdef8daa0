//! Moving a view's past to the cells of another grid.
//!
//! The new cells start empty and run a job that is never published, in which they enter their whole result into their
//! views. So the old view ends with every entry being removed, just after its last batch, and that job's changes are given
//! the same date. What it enters again cancels out. Anything else shows as a change of the next batch that is published.

use std::io;

use roundhouse_model::Batch;
use roundhouse_rounds::Change;
use serde::{Deserialize, Serialize};

use super::History;
use super::block::Unpacker;
use super::merge::condense;
use super::run::Run;
use super::version::{self, Version};

/// Versions in order of key and then of age.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PackedVersions(Vec<u8>);

impl PackedVersions {
    pub(crate) fn push(&mut self, version: &Version) {
        let mut bytes = [0; version::BYTES_MAX];
        let len = version.pack(None, &mut bytes);
        self.0.extend_from_slice(&bytes[..len]);
    }

    pub(crate) fn len_bytes(&self) -> usize {
        self.0.len()
    }
}

impl History {
    /// Hands `keep` all versions in order, each key's ending with its removal.
    pub(crate) fn hand_over(&self, mut keep: impl FnMut(&Version) -> io::Result<()>) -> io::Result<()> {
        let removal = |Version { change: Change { key, new: old, .. }, .. }| {
            old.map(|_| Version { batch: self.results.through.next(), change: Change { key, old, new: None } })
        };
        let mut last: Option<Version> = None;
        condense(&self.results.runs, self.results.horizon, true, |version| {
            let ended = last.replace(*version).filter(|last| last.change.key != version.change.key);
            ended.and_then(removal).iter().chain([version]).try_for_each(&mut keep)
        })?;
        last.and_then(removal).iter().try_for_each(keep)
    }

    /// Adds the next of the versions that [`History::hand_over`] gave.
    pub(crate) fn take_over(&mut self, versions: &PackedVersions) -> io::Result<()> {
        if versions.0.is_empty() {
            return Ok(());
        }
        let mut unpacker = Unpacker::default();
        unpacker.reload(versions.0.len()).copy_from_slice(&versions.0);
        let run = Run::write(&*self.disk, |push| {
            while unpacker.advance() {
                push(&unpacker.version)?;
            }
            Ok(())
        })?;
        self.add_run(run)
    }

    /// Makes what was taken over readable, from `horizon` through `batch`, and begins the job that runs that batch again.
    pub fn begin_again(&mut self, horizon: Batch, batch: Batch) {
        (self.results.horizon, self.results.through) = (horizon, batch);
        self.job = batch;
    }
}
