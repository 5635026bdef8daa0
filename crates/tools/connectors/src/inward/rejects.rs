//! What becomes of a record that is no valid update.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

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
        Ok(Rejects {
            file: file.zip(self.rejects.clone()),
            may_be_torn: true,
            is_synced: true,
            metrics: metrics.clone(),
        })
    }
}

pub struct Rejects {
    file: Option<(File, PathBuf)>,
    /// Whether a crash or a full disk may have left half a line at its end.
    may_be_torn: bool,
    is_synced: bool,
    metrics: Metrics,
}

fn is_torn(file: &File, path: &Path) -> bool {
    let Some(last) = file.metadata().ok().and_then(|found| found.len().checked_sub(1)) else { return false };
    let mut byte = [0];
    File::open(path).and_then(|file| file.read_exact_at(&mut byte, last)).is_err() || byte != *b"\n"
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
        let Some((file, path)) = &mut self.file else { return Ok(()) };
        self.is_synced = false;
        let start = if std::mem::replace(&mut self.may_be_torn, true) && is_torn(file, path) { "\n" } else { "" };
        let line = format!("{start}{}\n", json!({ "position": position, "error": why, "record": record }));
        file.write_all(line.as_bytes()).context("cannot write to the file of rejects")?;
        self.may_be_torn = false;
        Ok(())
    }

    /// Call this before saving a position beyond a reject, or a power cut could lose the only trace of it.
    pub fn sync(&mut self) -> Result<()> {
        if let (Some((file, _)), false) = (&self.file, self.is_synced) {
            // A pipe or a terminal cannot be synced.
            if file.metadata()?.is_file() {
                file.sync_data().context("cannot write to the file of rejects")?;
            }
            self.is_synced = true;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_does_not_follow_half_of_another() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, r#"{"err"#).unwrap();
        for _ in 0..2 {
            let mut rejects = RejectFlags { rejects: Some(file.path().into()) }.open(&Metrics::default()).unwrap();
            rejects.reject("here", "why", Value::Null).unwrap();
        }
        let text = std::fs::read_to_string(&file).unwrap();
        assert_eq!(Vec::from_iter(text.lines().map(|line| line.parse::<Value>().is_ok())), [false, true, true]);
    }
}
