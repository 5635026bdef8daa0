//! A node's messages for its operator.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use tracing::Level;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

/// At this size a file's contents move to `NAME.old`, in place of those before.
const FILE_BYTES_MAX: u64 = 1 << 20;

/// Sends messages to `path`, or else to standard error, those of panics included.
pub fn begin(path: Option<&Path>, is_json: bool) -> Result<()> {
    let writer = match path {
        Some(path) => BoxMakeWriter::new(Arc::new(BoundedFile { file: open(path)?, path: path.into() })),
        None => BoxMakeWriter::new(io::stderr),
    };
    let chosen = std::env::var("RUST_LOG").ok().and_then(|chosen| chosen.parse().ok());
    // Raft reports each message that fails to reach a node which is down.
    let usual = Targets::new().with_default(Level::INFO).with_target("openraft", LevelFilter::OFF);
    let lines = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false);
    let lines = if is_json { lines.json().flatten_event(true).boxed() } else { lines.boxed() };
    tracing_subscriber::registry().with(chosen.unwrap_or(usual)).with(lines).init();
    std::panic::set_hook(Box::new(|panic| {
        // Making a backtrace takes more memory than a node that goes on can spare.
        match roundhouse_environment::is_panic_contained() {
            true => tracing::error!("{panic}"),
            false => tracing::error!("{panic}\n{}", std::backtrace::Backtrace::capture()),
        }
    }));
    crate::system::abort_on_panic();
    Ok(())
}

/// Opens a file of messages, to add to it.
pub fn open(path: &Path) -> Result<File> {
    let folder = path.parent().map_or(Ok(()), std::fs::create_dir_all);
    let file = folder.and_then(|()| OpenOptions::new().create(true).append(true).open(path));
    file.with_context(|| format!("cannot write {}", path.display()))
}

struct BoundedFile {
    file: File,
    path: PathBuf,
}

impl Write for &BoundedFile {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.file.metadata()?.len() >= FILE_BYTES_MAX {
            // A copy, not a rename: standard error may be this same file, and must go on being so.
            let _ = std::fs::copy(&self.path, self.path.with_extension("old"));
            self.file.set_len(0)?;
        }
        (&self.file).write(line)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
