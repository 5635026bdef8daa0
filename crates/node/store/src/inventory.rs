//! Finding the checkpoints on a disk.
//!
//! A file's name has the cluster's history in it, as another cluster, or an earlier start of this one, has the same cells and batches.

use std::io;
use std::sync::Arc;

use roundhouse_environment::{Disk, File};
use roundhouse_model::{CellId, FormatVersion};
use roundhouse_protocol::{Birth, Holding, Inventory};

use crate::chain::Chain;
use crate::checkpoint::{self, SUFFIX};
use crate::{export, layouts};

/// What a file's name ends in once its checkpoint is gone, and later ones still build on it.
const EARLIER_SUFFIX: &str = ".earlier.checkpoint";

/// The name under which a checkpoint of `history` is kept.
pub fn file_name(history: u64, which: Holding) -> String {
    checkpoint::name(which).replace(SUFFIX, &format!(".{history:016x}{SUFFIX}"))
}

/// The name of that file once only later checkpoints need it.
pub fn earlier_name(history: u64, which: Holding) -> String {
    file_name(history, which).replace(SUFFIX, EARLIER_SUFFIX)
}

/// Undoes [`earlier_name`].
pub fn parse_earlier_name(name: &str) -> Option<(u64, Holding)> {
    parse_file_name(&format!("{}{SUFFIX}", name.strip_suffix(EARLIER_SUFFIX)?))
}

/// The history and the checkpoint that a file's name stands for, if any.
pub fn parse_file_name(name: &str) -> Option<(u64, Holding)> {
    let (which, history) = name.strip_suffix(SUFFIX)?.split_once('.')?;
    let parsed = (u64::from_str_radix(history, 16).ok()?, checkpoint::parse_name(&format!("{which}{SUFFIX}"))?);
    Some(parsed).filter(|&(history, which)| file_name(history, which) == name)
}

/// The checkpoints of `history` that have files on `disk`, whatever those hold.
pub fn list(disk: &dyn Disk, history: u64) -> io::Result<Vec<Holding>> {
    let all = disk.list()?.into_iter().filter_map(|name| parse_file_name(&name));
    Ok(all.filter(|&(owner, _)| owner == history).map(|(_, which)| which).collect())
}

/// The file that was made for `which`, under either of its names.
pub fn open_part(disk: &dyn Disk, history: u64, which: Holding) -> io::Result<Arc<dyn File>> {
    // In this order, as it may be renamed meanwhile.
    match disk.open(&file_name(history, which)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => disk.open(&earlier_name(history, which)),
        opened => opened,
    }
}

/// The whole chain of `which`, unchecked.
pub fn open_chain(disk: &dyn Disk, history: u64, which: Holding) -> io::Result<Chain> {
    let mut chain = Chain::begin(&disk.open(&file_name(history, which))?, which)?;
    while let Some(earlier) = chain.lacking() {
        chain.extend(&open_part(disk, history, earlier)?)?;
    }
    Ok(chain)
}

/// The same as one file.
pub fn open(disk: &dyn Disk, history: u64, which: Holding) -> io::Result<Arc<dyn File>> {
    open_chain(disk, history, which)?.joined(None)
}

/// The same once it has passed its check.
pub fn open_sound(disk: &dyn Disk, history: u64, which: Holding) -> io::Result<Arc<dyn File>> {
    let chain = open_chain(disk, history, which)?;
    chain.verify().and_then(|()| chain.joined(None))
}

/// Where the checkpoint in `file` comes from. Nothing if it is of a format that does not say.
pub fn read_birth(file: &dyn File, which: Holding) -> io::Result<Option<Birth>> {
    if export::is_export(file)? { Ok(None) } else { Ok(checkpoint::read_provenance(file, which)?.birth()) }
}

/// The same for the file that `disk` has under the name of `which`.
pub fn birth_on(disk: &dyn Disk, history: u64, which: Holding) -> io::Result<Option<Birth>> {
    read_birth(&*disk.open(&file_name(history, which))?, which)
}

/// The same, or for an export where the log has stood that its node has last served. That is noted anew for each export.
pub fn origin_on(disk: &dyn Disk, history: u64, which: Holding) -> io::Result<Option<Birth>> {
    let file = disk.open(&file_name(history, which))?;
    if !export::is_export(&*file)? {
        return read_birth(&*file, which);
    }
    let served = layouts::read_served(disk, history)?;
    Ok(served.and_then(|it| Some(Birth { position: it.ancestry.last()?, recovery: it.recovery })))
}

/// What `disk` has of `history`. It reads only the ends of the files, and so lists none as damaged.
pub fn take(disk: &dyn Disk, history: u64) -> io::Result<Inventory> {
    take_with_format(disk, history).map(|(inventory, _)| inventory)
}

/// The same, and the latest format of the checkpoints whose provenances it has.
pub fn take_with_format(disk: &dyn Disk, history: u64) -> io::Result<(Inventory, Option<FormatVersion>)> {
    let (checkpoints, open) = (list(disk, history)?, |which| disk.open(&file_name(history, which)));
    let is_export = |&which: &Holding| open(which).and_then(|file| export::is_export(&*file)).unwrap_or(false);
    let end = |&which: &Holding| Some((which, checkpoint::read_end(&*open(which).ok()?, which).ok()?));
    let ends = Vec::from_iter(checkpoints.iter().filter(|it| it.cell == CellId(0)).filter_map(end));
    let format = ends.iter().map(|&(_, (_, format))| format).max();
    let inventory = Inventory {
        exports: checkpoints.iter().copied().filter(is_export).collect(),
        provenances: ends.into_iter().map(|(which, (provenance, _))| (which, provenance)).collect(),
        layouts: layouts::read(disk, history).ok(),
        eras: layouts::read_eras(disk, history).unwrap_or_default(),
        births: checkpoints.iter().filter_map(|&it| Some((it, birth_on(disk, history, it).ok()??))).collect(),
        served: layouts::read_served(disk, history).unwrap_or_default(),
        checkpoints,
        ..Inventory::default()
    };
    Ok((inventory, format))
}
