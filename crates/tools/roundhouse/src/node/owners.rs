//! Telling the data folders of a copied cluster from those of its original.
//!
//! The two share a past, so their logs and checkpoints carry the same marks. Once either has run they differ under the same
//! indices and batches, and the longer log would overrule the other. So a folder lists the clusters that it is sound for, each by
//! the `copy` of its configuration: both when it has just been copied, and from its next start only the one that started it.
//!
//! Folders from before release 0.3.0 have no list, and are [held against the others](check_unlisted).

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use roundhouse_backup::StoppedDisk;
use roundhouse_environment::Disk;
use roundhouse_linux::ReadOnlyFolder;
use roundhouse_model::{FormatVersion, mix};

use crate::local::write_json;

const NAME: &str = "owners";
/// Every program that knows this format writes the list. So a folder in such a format that lacks it has only lost it.
const LISTED_FROM: FormatVersion = FormatVersion(16);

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

fn as_disk(folder: &Path, opened: ReadOnlyFolder) -> StoppedDisk {
    StoppedDisk { name: folder.display().to_string(), node: opened.identity.map(|it| it.node), disk: Arc::new(opened) }
}

/// The folders of a cluster that have no list.
#[derive(Default)]
pub struct Unlisted<'a> {
    sound: Vec<&'a Path>,
    /// Most others have run under a later release. Each is a node's own old disk or a copy's, and must not be used.
    pub outrun: Vec<&'a Path>,
}

/// Fails if one of a cluster's `folders` has no list, and its log contradicts another's.
pub fn check_unlisted(folders: &[PathBuf]) -> Result<Unlisted<'_>> {
    let is_listed = |folder: &&PathBuf| path(folder).try_exists().unwrap_or(true);
    let (listed_count, mut unlisted) = (folders.iter().filter(is_listed).count(), Unlisted::default());
    for folder in folders.iter().filter(|it| !is_listed(it) && ReadOnlyFolder::is_at(it)) {
        // One that is locked has its node, which has made its own check.
        let Ok(opened) = ReadOnlyFolder::open(folder) else { continue };
        let is_outrun = opened.format.is_some_and(|it| it < LISTED_FROM) && 2 * listed_count > folders.len();
        let own = as_disk(folder, opened);
        let mut others = folders.iter().filter_map(|it| Some(as_disk(it, ReadOnlyFolder::open(it).ok()?)));
        if let Some(other) = others.find(|other| other.name != own.name && own.contradicts(other)) {
            let sign = format!("its log and that in {} have gone separate ways, so one of the two", other.name);
            bail!("cannot use {}", suspicion(folder, &sign));
        }
        if is_outrun { &mut unlisted.outrun } else { &mut unlisted.sound }.push(folder.as_path());
    }
    Ok(unlisted)
}

fn suspicion(folder: &Path, sign: &str) -> String {
    format!(
        "{}: {sign} may belong to a copy of this cluster, or to its original. Put this cluster's latest folder back, or take the \
         doubtful one away. To use this one all the same, create the empty file {}",
        folder.display(),
        path(folder).display()
    )
}

/// Names one of [`Unlisted::outrun`], and says what to do about it.
pub fn why_outrun(folder: &Path) -> String {
    suspicion(folder, "it last ran under a release before 0.3.0, unlike most others, so it")
}

/// Does that check before a start, and gives the old ones among the `folders` a list, as some of their nodes may fail to start.
///
/// A single doubtful one is set aside if the folders of the `voters` can do without it, as after the loss of one disk.
pub fn admit(folders: &[PathBuf], voters: &[PathBuf], owner: Owner) -> Result<()> {
    let Unlisted { sound, outrun } = check_unlisted(folders)?;
    if let Some(&folder) = outrun.first() {
        let refusal = || format!("cannot use {}", why_outrun(folder));
        ensure!(outrun.len() == 1 && is_superseded(folder, voters), refusal());
        let place = set_aside(folder).with_context(refusal)?;
        remark!(
            "warning: {} last ran under a release before 0.3.0, and the other nodes have gone on since. It has been moved to {}, \
             and its node catches up from them",
            folder.display(),
            place.display()
        );
    }
    for folder in sound {
        if ReadOnlyFolder::open(folder).is_ok_and(|it| it.format.is_some_and(|format| format < LISTED_FROM)) {
            let _or_its_node_says_why = write(folder, &[owner]);
        }
    }
    Ok(())
}

/// Whether all other `voters` have whole logs of one history, which go further than any log in `folder`.
fn is_superseded(folder: &Path, voters: &[PathBuf]) -> bool {
    let end = |folder: &Path| as_disk(folder, ReadOnlyFolder::open(folder).ok()?).log_end();
    let others: Option<Vec<_>> = voters.iter().filter(|it| *it != folder).map(|it| end(it)).collect();
    let Some(others @ &[(first_history, _), ..]) = others.as_deref() else { return false };
    let (own_history, own_index) = end(folder).unwrap_or((first_history, 0));
    others.iter().all(|&(history, index)| history == own_history && index > own_index)
}

/// Moves `folder` one level down, where no start and no salvage comes upon it. Returns its new path.
fn set_aside(folder: &Path) -> Result<PathBuf> {
    // A new folder in the place of a link would be on another disk. A mount point cannot be renamed.
    ensure!(!folder.is_symlink(), "it is a link");
    let above = folder.with_file_name("old-folders");
    let place = above.join(folder.file_name().context("it has no name")?);
    std::fs::create_dir_all(&above).and_then(|()| std::fs::rename(folder, &place)).context("it cannot be set aside")?;
    Ok(place)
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
