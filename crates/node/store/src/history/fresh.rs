//! The tables that a job has cleared, and what it has written to them since.
//!
//! Those entries are sorted apart, and only their differences from the old ones join the history. So an entry that stays as it
//! was takes no room, and the others are written about three times, however large the table is.

use std::io;
use std::sync::Arc;

use roundhouse_environment::Disk;
use roundhouse_model::Batch;
use roundhouse_rounds::{Change, Key};

use super::merge::{Merge, condense};
use super::run::Run;
use super::version::Version;

/// So many runs of one level become one of the next. Each has a block in memory while they are merged.
const RUNS_PER_MERGE: usize = 16;

#[derive(Default)]
pub(super) struct Fresh {
    /// In order.
    tables: Vec<u8>,
    /// Oldest first, with how often each was merged.
    runs: Vec<Arc<Run>>,
    levels: Vec<u8>,
}

impl Fresh {
    pub fn has(&self, table: u8) -> bool {
        self.tables.contains(&table)
    }

    pub fn clear(&mut self, table: u8) {
        self.tables.insert(self.tables.partition_point(|&other| other < table), table);
    }

    /// Takes those of its tables out of some `changes`, which are in the order of their keys. If more follow, they go to the disk.
    pub fn take_from(&mut self, changes: &mut Vec<Change>, disk: &dyn Disk, are_last: bool) -> io::Result<()> {
        if !changes.iter().any(|change| self.has(change.key.table)) {
            return Ok(());
        }
        let mut own = changes.extract_if(.., |change| self.tables.contains(&change.key.table));
        let run = Run::write(disk, |push| own.try_for_each(|change| push(&Version { batch: Batch(0), change })))?;
        self.runs.push(Arc::new(if are_last { run } else { run.on_disk(disk)? }));
        self.levels.push(0);
        while let Some(first) = self.runs.len().checked_sub(RUNS_PER_MERGE)
            && self.levels.last() == Some(&self.levels[first])
        {
            let merged = Run::write(disk, |push| condense(&self.runs[first..], Batch(0), false, push))?;
            self.runs.splice(first.., [Arc::new(merged)]);
            self.levels.splice(first.., [self.levels[first] + 1]);
        }
        Ok(())
    }

    /// The changes at `batch` that lead from the `old` runs to what it has, if there are any.
    pub fn into_changes(self, disk: &dyn Disk, old: &[Arc<Run>], batch: Batch) -> io::Result<Option<Run>> {
        let run = Run::write(disk, |push| {
            for start in self.tables.iter().map(|&table| Key::first(table, 0)) {
                let mut sides = [Merge::new(old, start)?, Merge::new(&self.runs, start)?];
                let due = |side: &Merge| side.peek().map(|it| it.change.key).filter(|key| key.table == start.table);
                while let Some(key) = sides.iter().filter_map(due).min() {
                    let [old, new] = sides.each_mut().map(|side| latest(side, key));
                    let change = Change { key, old: old?, new: new? };
                    if change.old != change.new {
                        push(&Version { batch, change })?;
                    }
                }
            }
            Ok(())
        })?;
        Ok(Some(run).filter(|run| run.version_count > 0))
    }
}

/// Passes the versions of `key`, and returns its last value.
#[inline]
fn latest(merge: &mut Merge, key: Key) -> io::Result<Option<u64>> {
    let mut value = None;
    while let Some(version) = merge.peek().filter(|version| version.change.key == key) {
        value = version.change.new;
        merge.advance()?;
    }
    Ok(value)
}
