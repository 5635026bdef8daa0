//! Noticing that a log node's folder has been put back from an old copy, although no other node knows better.
//!
//! Beside its folder, the node notes how far it has seen the log committed, and after a start it is a witness to that. A folder
//! that is moved, with the note or without, is never behind it, and no crash leaves a log so while it is the only one.
//! A log that is behind it waits, unchanged, until the operator puts the newer folder back or forces a recovery.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use roundhouse_environment::Host;
use roundhouse_node::Sighting;
use tokio::sync::watch;

const EXTENSION: &str = "witnessed";
/// Every note is padded to this, so that it takes the last one's place in one write.
const NOTE_BYTES: usize = 256;

/// Tells a node that has just started what the note beside its folder at `path` says, and keeps that up to date.
pub fn keep_note(host: &Host, path: &Path, mut sighting: watch::Receiver<Option<Sighting>>) {
    read_note(path).inspect(|noted| host.tell([host.id()], noted));
    let note = Arc::new(Note { path: path.with_extension(EXTENSION), file: Mutex::default() });
    let (host, mut has_warned) = (host.clone(), false);
    tokio::spawn(async move {
        while sighting.changed().await.is_ok() {
            let (latest, note) = (*sighting.borrow_and_update(), note.clone());
            if let Err(error) = host.blocking(move || note.write(latest)).await
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!(%error, "the note beside the data folder cannot be written, so an old copy may go unnoticed");
            }
        }
    });
}

fn read_note(folder_path: &Path) -> Option<Sighting> {
    let text = std::fs::read_to_string(folder_path.with_extension(EXTENSION)).ok()?;
    let (sighting, checksum): (Sighting, u32) = serde_json::from_str(&text).ok()?;
    (checksum == sighting.checksum()).then_some(sighting)
}

struct Note {
    path: PathBuf,
    /// It stays open, so that a note which is put back together with another folder is not overwritten.
    file: Mutex<Option<File>>,
}

impl Note {
    /// It is not synced, as that would slow the log's own syncs. After a loss of power it is older, and still true.
    fn write(&self, sighting: Option<Sighting>) -> io::Result<()> {
        let text = format!("{:NOTE_BYTES$}", serde_json::to_string(&sighting.map(|it| (it, it.checksum())))?);
        let mut file = self.file.lock().unwrap_or_else(PoisonError::into_inner);
        let open = match file.take().filter(|_| self.path.exists()) {
            Some(open) => open,
            None => File::options().write(true).create(true).truncate(false).open(&self.path)?,
        };
        file.insert(open).write_all_at(text.as_bytes(), 0)
    }
}
