//! Which checkpoints go to the [quarantine](roundhouse_environment::quarantine).
//!
//! A worker removes a checkpoint once the placement names a later one, or no longer has its layout. That is sound only while the
//! placement follows from the history that made the file, and a forced recovery breaks that. So a worker sorts its files once after
//! each, before it uses or removes any.

use std::io;
use std::sync::Arc;

use roundhouse_environment::quarantine::{Reason, put};
use roundhouse_environment::{Disk, File, is_damage};
use roundhouse_model::{Batch, NodeId};
use roundhouse_protocol::{Holding, Placement};

use crate::{inventory, layouts};

type Named = (String, Arc<dyn File>);

/// Moves all checkpoints on `disk` into the quarantine, as they are of a second log.
pub fn set_checkpoints_aside(disk: &dyn Disk) -> io::Result<()> {
    let mut names = disk.list()?;
    names.retain(|name| parse(name).is_some());
    if names.is_empty() { Ok(()) } else { put(disk, Reason::Foreign, &names, &notes(disk)?) }
}

/// Keeps the checkpoints of `node` that the forced `recovery` has gone on without, unless that has been done.
///
/// They are copied, as a further recovery may still take them, and each may share files with one that is in use.
pub fn sort_after_recovery(disk: &dyn Disk, placement: &Placement, node: NodeId, recovery: u16) -> io::Result<()> {
    let history = placement.history;
    let sorted = if recovery == 0 { 0 } else { layouts::read_sorted(disk, history)? };
    if sorted >= recovery {
        return Ok(());
    }
    let fork = placement.fork.as_ref().filter(|fork| fork.recovery > sorted);
    let is_kept = |file: Holding| match fork {
        Some(fork) => fork.kept.get(&node).into_iter().flatten().any(|&kept| may_build_on(kept, file)),
        // Releases before 0.3.0 note nothing, so their files may be from long after the recovery.
        None => is_accounted_for(placement, file) || (sorted == 0 && is_made_since(recovery, file.batch)),
    };
    let (mut copied, mut moved) = (Vec::new(), Vec::new());
    for which in inventory::list(disk, history)?.into_iter().filter(|&which| !is_kept(which)) {
        let name = inventory::file_name(history, which);
        match inventory::open_sound(disk, history, which) {
            Ok(whole) => copied.push((name, whole)),
            // No copy can be made of what cannot be read.
            Err(_) => moved.push(name),
        }
    }
    if !(copied.is_empty() && moved.is_empty()) {
        copied.extend(notes(disk)?);
        put(disk, Reason::Recovery(recovery), &moved, &copied)?;
    }
    // The other side's would pass for the chosen one's.
    let is_misleading =
        |name: &&String| fork.is_some() && parse(name).is_some_and(|(owner, file)| owner == history && !is_kept(file));
    disk.list()?.iter().filter(is_misleading).try_for_each(|name| disk.remove(name))?;
    disk.sync_names()?;
    layouts::write_sorted(disk, history, recovery)
}

/// Whether the history of `placement` has this checkpoint, or has gone on from it to one that was made before the recovery.
fn is_accounted_for(placement: &Placement, which: Holding) -> bool {
    placement.measures.get(&which.measure).is_some_and(|part| {
        let stable = part.stable.batch;
        part.pending == Some(which.batch) || (which.batch <= stable && which.batch.generation() == stable.generation())
    })
}

/// Whether `batch` has the generation of `recovery`, and no restore can have given it that.
fn is_made_since(recovery: u16, batch: Batch) -> bool {
    batch.generation() == recovery && batch.in_generation(0).0 < Batch::RESTORED_FROM
}

fn may_build_on(checkpoint: Holding, file: Holding) -> bool {
    (checkpoint.measure, checkpoint.cell) == (file.measure, file.cell) && file.batch <= checkpoint.batch
}

fn parse(name: &str) -> Option<(u64, Holding)> {
    inventory::parse_earlier_name(name).or_else(|| inventory::parse_file_name(name))
}

/// The notes that say whose checkpoints these are.
fn notes(disk: &dyn Disk) -> io::Result<Vec<Named>> {
    let open = |name: &str| disk.open(name).map(|file| (name.to_owned(), file));
    layouts::NOTES.into_iter().map(open).filter(|it| !it.as_ref().is_err_and(is_damage)).collect()
}
