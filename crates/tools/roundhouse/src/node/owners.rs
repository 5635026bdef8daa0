//! Telling the data folders of a copied cluster from those of its original.
//!
//! The two share a past, so their logs and checkpoints carry the same marks. Once either has run they differ under the same
//! indices and batches, and the longer log would overrule the other. So a folder lists the clusters that it is sound for, each by
//! the `copy` of its configuration: both when it has just been copied, and from its next start only the one that started it.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use roundhouse_environment::Disk;
use roundhouse_model::mix;

use crate::local::write_json;

const NAME: &str = "owners";

type Owner = Option<u64>;

fn path(folder: &Path) -> PathBuf {
    folder.join("files").join(NAME)
}

fn checksum(owners: &[Owner]) -> u64 {
    owners.iter().fold(1, |sum, owner| mix(sum ^ owner.unwrap_or(u64::MAX)))
}

/// Nothing if the folder is new, or of release 0.2.0, or its list is damaged.
fn read(folder: &Path) -> io::Result<Option<Vec<Owner>>> {
    let list: Option<(Vec<Owner>, u64)> = match std::fs::read(path(folder)) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        bytes => serde_json::from_slice(&bytes?).ok(),
    };
    Ok(list.filter(|(owners, sum)| checksum(owners) == *sum).map(|(owners, _)| owners))
}

fn write(folder: &Path, owners: &[Owner]) -> io::Result<()> {
    write_json(&path(folder), &(owners, checksum(owners)))
}

/// Fails if `folder` is not sound for the cluster `owner`.
pub fn check(folder: &Path, owner: Owner) -> Result<()> {
    ensure!(
        read(folder)?.is_none_or(|owners| owners.contains(&owner)),
        "it belongs to a copy of this cluster, or to its original, and the two have gone separate ways. Put this cluster's own \
         folder back, or take this one away"
    );
    Ok(())
}

/// Makes `folder`, which is open as `disk`, that of `owner` alone.
pub fn claim(folder: &Path, disk: &dyn Disk, owner: Owner) -> Result<()> {
    check(folder, owner)?;
    if read(folder)? != Some(vec![owner]) {
        write(folder, &[owner])?;
    }
    // A file that has been opened is put back if it is removed.
    Ok(disk.open(NAME).map(drop)?)
}

/// Makes `folder` sound for `copy` too, if it is for `original`.
pub fn share(folder: &Path, original: Owner, copy: Owner) -> io::Result<()> {
    let owners = read(folder)?.filter(|owners| owners.contains(&original));
    owners.map_or(Ok(()), |owners| write(folder, &[owners, vec![copy]].concat()))
}
