//! Which checkpoints go to the [quarantine](roundhouse_environment::quarantine).
//!
//! A worker removes a checkpoint once the placement names a later one, or no longer has its layout. That is sound only while the
//! placement follows from the history that made the file, and a forced recovery breaks that. So a worker sorts its files once after
//! each, before it uses or removes any.

use std::io;
use std::sync::Arc;

use roundhouse_environment::quarantine::{Reason, put};
use roundhouse_environment::{Disk, File, is_damage};
use roundhouse_model::Batch;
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
pub fn sort_after_recovery(disk: &dyn Disk, placement: &Placement, recovery: u16) -> io::Result<()> {
    let history = placement.history;
    let sorted = if recovery == 0 { 0 } else { layouts::read_sorted(disk, history)? };
    if sorted >= recovery {
        return Ok(());
    }
    let mut given_up = Vec::new();
    for which in inventory::list(disk, history)? {
        // Releases before 0.3.0 note nothing, so their files may be from long after the recovery.
        let is_named = is_accounted_for(placement, which) || (sorted == 0 && is_made_since(recovery, which.batch));
        let birth = inventory::origin_on(disk, history, which).unwrap_or_default();
        if !is_named || birth.is_some_and(|birth| placement.order(which, birth.position).is_lacking()) {
            given_up.push(which);
        }
    }
    keep_copies(disk, history, Reason::Recovery(recovery), &given_up)?;
    layouts::write_sorted(disk, history, recovery)
}

/// Puts a whole copy of each of these `checkpoints` into the quarantine. It can be done again.
pub fn keep_copies(disk: &dyn Disk, history: u64, reason: Reason, checkpoints: &[Holding]) -> io::Result<()> {
    let (mut copied, mut moved) = (Vec::new(), Vec::new());
    for &which in checkpoints {
        let name = inventory::file_name(history, which);
        match inventory::open_sound(disk, history, which) {
            Ok(whole) => copied.push((name, whole)),
            // No copy can be made of what cannot be read.
            Err(_) => moved.extend(disk.list()?.into_iter().filter(|it| *it == name)),
        }
    }
    if copied.is_empty() && moved.is_empty() {
        return Ok(());
    }
    copied.extend(notes(disk)?);
    put(disk, reason, &moved, &copied)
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

fn parse(name: &str) -> Option<(u64, Holding)> {
    inventory::parse_earlier_name(name).or_else(|| inventory::parse_file_name(name))
}

/// The notes that say whose checkpoints these are.
fn notes(disk: &dyn Disk) -> io::Result<Vec<Named>> {
    let open = |name: &str| disk.open(name).map(|file| (name.to_owned(), file));
    layouts::NOTES.into_iter().map(open).filter(|it| !it.as_ref().is_err_and(is_damage)).collect()
}
