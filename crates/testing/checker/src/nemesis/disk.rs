//! Copying and harming the data folder of a node that is not running.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use fastrand::Rng;

use crate::record::Damage;

/// Makes `to` a copy of `from`.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    empty(to)?;
    ensure!(Command::new("cp").arg("-aT").args([from, to]).status()?.success(), "copying {}", from.display());
    Ok(())
}

pub fn damage(disk: &Path, older_copy: &Path, damage: Damage) -> Result<()> {
    let seed = match damage {
        Damage::Wipe => return empty(disk),
        Damage::OlderCopy => return copy(older_copy, disk),
        Damage::LoseLog => return remove_log(disk),
        Damage::FlipBytes(seed) | Damage::Truncate(seed) => seed,
    };
    let mut rng = Rng::with_seed(seed);
    // With every file harmed a node notices at once. With a few, it may find out only much later.
    let one_in = [1, 2, 5][rng.usize(..3)];
    for (path, bytes) in files(disk)? {
        if bytes == 0 || rng.u8(..one_in) != 0 {
            continue;
        }
        let file = OpenOptions::new().read(true).write(true).open(path)?;
        let (offset, mut byte) = (rng.u64(..bytes), [0]);
        if matches!(damage, Damage::Truncate(_)) {
            file.set_len(offset)?;
        } else {
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ rng.u8(1..)], offset)?;
        }
    }
    Ok(())
}

fn remove_log(disk: &Path) -> Result<()> {
    let is_log = |path: &Path| path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"log-"));
    Ok(files(disk)?.into_iter().filter(|(path, _)| is_log(path)).try_for_each(|(path, _)| fs::remove_file(path))?)
}

fn empty(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    Ok(fs::create_dir_all(folder)?)
}

/// Every file below a folder with its length, sorted by path.
pub fn files(folder: &Path) -> Result<Vec<(PathBuf, u64)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_dir() {
            found.extend(files(&entry.path())?);
        } else if metadata.is_file() {
            found.push((entry.path(), metadata.len()));
        }
    }
    found.sort();
    Ok(found)
}
