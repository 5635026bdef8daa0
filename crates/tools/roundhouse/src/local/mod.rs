//! A whole cluster on this machine, in one folder:
//!
//! | | |
//! |---|---|
//! | `config.json` | the configuration |
//! | `cluster.json` | the nodes' addresses, processes and commands, for other programs |
//! | `node-ID/` | a node's data |
//! | `output/node-ID.txt` | its messages |

mod addresses;
pub mod copies;
mod down;
pub mod manifest;
pub mod members;
mod memory;
mod processes;
mod readiness;
mod resize;
mod settings;
mod up;

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use roundhouse_model::NodeId;
use rustix::fs::{FlockOperation, flock};

pub use down::Down;
pub use up::Up;

/// Where the cluster in `dir` has its configuration.
pub fn config_path(dir: &Path) -> PathBuf {
    dir.join("config.json")
}

fn output_dir(dir: &Path) -> PathBuf {
    dir.join("output")
}

fn output_path(dir: &Path, id: NodeId) -> PathBuf {
    output_dir(dir).join(format!("node-{id}.txt"))
}

/// Waits until no one else holds the folder, and holds it until the result is dropped.
pub fn lock(folder: &Path) -> io::Result<File> {
    let file = File::open(folder)?;
    flock(&file, FlockOperation::LockExclusive)?;
    Ok(file)
}

/// Replaces a file so that neither a reader nor a loss of power finds half of it, and the old one never comes back.
///
/// The file keeps its permissions, as a configuration may have the seed.
pub fn write_json(path: &Path, value: &impl serde::Serialize) -> io::Result<()> {
    let draft = path.with_extension("draft");
    let mut file = create_like(&draft, path)?;
    file.write_all((serde_json::to_string_pretty(value)? + "\n").as_bytes())?;
    file.sync_data()?;
    fs::rename(draft, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}

/// Creates `draft` so that nobody can ever open it who cannot read `model`, if that exists.
fn create_like(draft: &Path, model: &Path) -> io::Result<File> {
    if !model.try_exists()? {
        return File::create(draft);
    }
    // Somebody may have open what an interrupted command left.
    if draft.try_exists()? {
        fs::remove_file(draft)?;
    }
    let (model, file) = (fs::metadata(model)?, File::options().write(true).create_new(true).mode(0o600).open(draft)?);
    // Only root may give a file away. And another group must not get the rights of the model's.
    let has_group = [Some(model.uid()), None].into_iter().any(|owner| fchown(&file, owner, Some(model.gid())).is_ok());
    file.set_permissions(Permissions::from_mode(model.mode() & if has_group { 0o777 } else { 0o707 }))?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use std::mem::MaybeUninit;

    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

    use super::*;

    #[test]
    fn a_file_that_is_written_again_keeps_its_permissions() {
        let folder = tempfile::tempdir().unwrap();
        let path = config_path(folder.path());
        write_json(&path, &7).unwrap();
        for mode in [0o600, 0o640, 0o664] {
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            fs::write(path.with_extension("draft"), "left over").unwrap();
            write_json(&path, &8).unwrap();
            assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, mode);
        }
    }

    /// A sync leaves no trace, but the folder has to be opened for it.
    #[test]
    fn the_folder_is_synced_once_the_file_has_its_name() {
        let (folder, watcher) = (tempfile::tempdir().unwrap(), inotify::init(CreateFlags::NONBLOCK).unwrap());
        inotify::add_watch(&watcher, folder.path(), WatchFlags::OPEN | WatchFlags::MOVED_TO).unwrap();
        write_json(&config_path(folder.path()), &7).unwrap();
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut reader = inotify::Reader::new(watcher, &mut buffer);
        let events = Vec::from_iter(std::iter::from_fn(|| reader.next().ok().map(|event| event.events())));
        assert!(events.ends_with(&[ReadFlags::MOVED_TO, ReadFlags::OPEN | ReadFlags::ISDIR]), "{events:?}");
    }
}
