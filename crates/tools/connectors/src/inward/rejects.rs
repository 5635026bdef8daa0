//! What becomes of a record that is no valid update.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::{Value, json};

use crate::Metrics;
use crate::sessions::fatal;

/// Further rejects are only written to the file, and counted.
const LOGGED_MAX: u64 = 20;

#[derive(Default, clap::Args)]
pub struct RejectFlags {
    /// Appends each bad record to this file, as a line of JSON, and goes on. Without it, a bad record stops the connector.
    // One bad record then does not hold up all after it. It is off because the graph would differ from its source, unless
    // somebody reads the file. Turn it on if fresh results matter more, and the file is watched and kept. The gain was not
    // measured. See journal/connectors.md and journal/bugs/chart-loses-rejects.md.
    #[arg(long, value_name = "FILE")]
    rejects: Option<PathBuf>,
}

impl RejectFlags {
    pub fn open(&self, metrics: &Metrics) -> Result<Rejects> {
        let open = |path: &PathBuf| {
            let file = File::options().create(true).append(true).open(path);
            file.with_context(|| format!("cannot write rejects to {}", path.display()))
        };
        let file = self.rejects.as_ref().map(open).transpose()?;
        Ok(Rejects { file, is_synced: true, metrics: metrics.clone() })
    }
}

pub struct Rejects {
    file: Option<File>,
    is_synced: bool,
    metrics: Metrics,
}

impl Rejects {
    /// Notes the bad `record` at `position`, or fails for good if there is no file for that.
    pub fn reject(&mut self, position: &str, why: &str, record: Value) -> Result<()> {
        if self.file.is_none() {
            fatal!("{position} is bad: {why}. To set such records aside and go on, give --rejects FILE");
        }
        self.pass_over(position, why, record)
    }

    /// Notes a bad `record` without which the graph is right all the same, so that it needs no file.
    pub fn pass_over(&mut self, position: &str, why: &str, record: Value) -> Result<()> {
        if self.metrics.rejects.inc() < LOGGED_MAX {
            tracing::warn!("{position} is rejected: {why}");
        }
        let Some(file) = &mut self.file else { return Ok(()) };
        self.is_synced = false;
        let line = format!("{}\n", json!({ "position": position, "error": why, "record": record }));
        file.write_all(line.as_bytes()).context("cannot write to the file of rejects")
    }

    /// Call this before saving a position beyond a reject, or a power cut could lose the only trace of it.
    pub fn sync(&mut self) -> Result<()> {
        if let (Some(file), false) = (&self.file, self.is_synced) {
            // A pipe or a terminal cannot be synced.
            if file.metadata()?.is_file() {
                file.sync_data().context("cannot write to the file of rejects")?;
            }
            self.is_synced = true;
        }
        Ok(())
    }
}
