//! A cell's view at every readable batch.
//!
//! Each job's changes become a sorted run, and the newest runs are merged when they outweigh the one before. So there
//! are O(log n) runs, a change is rewritten O(log n) times, and the recent changes that followers ask for sit in the
//! small runs. Merging also forgets what lies before the horizon. Runs never change, so readers need no lock, and
//! large merges are done beside the jobs.

mod block;
mod chores;
mod fresh;
mod index;
mod merge;
mod migration;
mod results;
mod run;
mod version;

use std::io::{self, Read};
use std::sync::Arc;

use roundhouse_environment::Disk;
use roundhouse_model::Batch;
use roundhouse_rounds::{Change, View};

pub use chores::{Chore, Merged};
use fresh::Fresh;
pub(crate) use migration::PackedVersions;
pub use results::Results;
use run::Run;
use version::Version;

/// A job's changes are written out whenever there are this many, which is 224 KiB, and as much to sort them.
const UNSORTED_MAX: usize = 4096;

/// The writing end of a view.
pub struct History {
    disk: Arc<dyn Disk>,
    results: Results,
    job: Batch,
    unsorted: Vec<Change>,
    fresh: Fresh,
    /// [`View::record`] cannot fail, so an error waits here for the end of the job.
    failure: Option<io::Error>,
}

impl History {
    /// The view of the empty graph.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            results: Results::default(),
            job: Batch(0),
            unsorted: Vec::new(),
            fresh: Fresh::default(),
            failure: None,
        }
    }

    /// The same for a graph that was created at `batch`.
    pub fn empty_at(disk: Arc<dyn Disk>, batch: Batch) -> Self {
        Self { results: Results { through: batch, ..Results::default() }, ..Self::new(disk) }
    }

    /// Says which batch the coming changes belong to.
    pub fn begin(&mut self, job: Batch) {
        assert!(job > self.results.through, "jobs run in order");
        self.job = job;
    }

    /// Makes the job's changes readable. After an error the history must be dropped.
    pub fn commit(&mut self) -> io::Result<()> {
        self.failure.take().map_or_else(|| self.settle(), Err)?;
        self.results.through = self.job;
        Ok(())
    }

    /// Lets the batches before `horizon` be forgotten. After an error the history must be dropped.
    pub fn forget_before(&mut self, horizon: Batch) -> io::Result<()> {
        self.results.horizon = horizon.min(self.results.through).max(self.results.horizon);
        self.shed()
    }

    /// What can be read now. It stays readable whatever happens to the history.
    pub fn results(&self) -> Results {
        self.results.clone()
    }

    /// The history whose results [`Results::save`] wrote: whole, and then their changes up to the job `through`.
    pub(crate) fn load(
        disk: Arc<dyn Disk>,
        through: Batch,
        saved: impl Iterator<Item = impl Read>,
    ) -> io::Result<Self> {
        let mut history = Self::empty_at(disk, through);
        for mut saved in saved {
            let run;
            (history.results.horizon, run) = Results::load(&*history.disk, &mut saved)?;
            history.add_run(run)?;
        }
        Ok(history)
    }

    /// The batch of the job's changes. A job that runs a batch again must not change what readers have seen of it.
    fn date(&self) -> Batch {
        self.job.max(self.results.through.next())
    }

    fn remove_table(&mut self, table: u8) -> io::Result<()> {
        if self.fresh.has(table) {
            self.settle()?;
        } else if self.unsorted.iter().any(|change| change.key.table == table) {
            self.sort_into_runs()?;
        }
        self.fresh.clear(table);
        Ok(())
    }

    /// Puts all changes so far into the runs.
    fn settle(&mut self) -> io::Result<()> {
        self.sort_into_runs()?;
        let changes = std::mem::take(&mut self.fresh).into_changes(&*self.disk, &self.results.runs, self.date())?;
        changes.map_or(Ok(()), |run| self.add_run(run))
    }

    fn sort_into_runs(&mut self) -> io::Result<()> {
        let mut changes = std::mem::take(&mut self.unsorted);
        let are_last = changes.len() < UNSORTED_MAX;
        // Stable, because a key's changes must stay in order.
        changes.sort_by_key(|change| change.key);
        self.fresh.take_from(&mut changes, &*self.disk, are_last)?;
        if changes.is_empty() {
            return Ok(());
        }
        let batch = self.date();
        let mut versions = changes.into_iter().map(|change| Version { batch, change });
        let run = Run::write(&*self.disk, |push| versions.try_for_each(|version| push(&version)))?;
        drop(versions);
        self.add_run(run)
    }
}

impl View for History {
    fn record(&mut self, change: Change) {
        self.unsorted.push(change);
        if self.unsorted.len() == UNSORTED_MAX
            && let Err(error) = self.sort_into_runs()
        {
            self.failure = Some(error);
        }
    }

    fn clear(&mut self, table: u8) {
        if let Err(error) = self.remove_table(table) {
            self.failure = Some(error);
        }
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_rounds::Key;
    use roundhouse_sim_machine::SimDisk;

    use super::*;

    #[test]
    fn a_cleared_table_has_only_what_is_written_anew_and_keeps_its_past() {
        let mut history = History::new(SimDisk::new(0).mount());
        let value = |job: u64, id: u64| id.is_multiple_of(job).then_some(id + job / 2);
        for job in 1..=5 {
            history.begin(Batch(job));
            for key in [0, 2].map(|table| Key::first(table, job)) {
                history.record(Change { key, old: None, new: Some(job) });
            }
            history.clear(1);
            let changes = (0..9_000).map(|id| Change { key: Key::first(1, id), old: None, new: value(job, id) });
            changes.filter(|change| change.new.is_some()).for_each(|change| history.record(change));
            history.commit().unwrap();
        }
        let read = |job, table, id| history.results.lookup(Batch(job), Key::first(table, id)).unwrap();
        for job in 1..=5 {
            assert!((0..9_000).step_by(7).all(|id| read(job, 1, id) == value(job, id)), "job {job}");
            assert_eq!([0, 2].map(|table| read(5, table, job)), [Some(job); 2]);
        }
    }

    #[test]
    fn a_table_that_is_written_anew_keeps_only_its_differences_also_if_it_is_cleared_twice() {
        const COUNT: u64 = 80_000;
        let (mut history, key) = (History::new(SimDisk::new(0).mount()), |at| Key::first(1, roundhouse_model::mix(at)));
        let value = |job, at| if at < 10 { job } else { at };
        let write = |history: &mut History, job| {
            history.clear(1);
            (0..COUNT).for_each(|at| history.record(Change { key: key(at), old: None, new: Some(value(job, at)) }));
        };
        for job in 1..=3 {
            history.begin(Batch(job));
            write(&mut history, job);
            history.commit().unwrap();
        }
        assert_eq!(history.results.runs.iter().map(|run| run.version_count).sum::<u64>(), COUNT + 20);

        history.begin(Batch(4));
        for stray in [COUNT, COUNT + 1] {
            history.record(Change { key: key(stray), old: None, new: Some(0) });
            write(&mut history, 4);
        }
        history.commit().unwrap();
        for (job, at) in (1..=4).flat_map(|job| [0, 9, 10, COUNT - 1, COUNT, COUNT + 1].map(|at| (job, at))) {
            assert_eq!(history.results.lookup(Batch(job), key(at)).unwrap(), (at < COUNT).then(|| value(job, at)));
        }
    }

    #[test]
    fn expired_changes_go_even_if_none_follow_them() {
        let (mut history, key) = (History::new(SimDisk::new(0).mount()), Key::first(0, 1));
        for job in 1..=1000 {
            history.begin(Batch(job));
            history.record(Change { key, old: (job > 1).then(|| job - 1), new: Some(job) });
            history.commit().unwrap();
        }
        history.forget_before(Batch(1000)).unwrap();
        assert_eq!(history.results.runs.iter().map(|run| run.version_count).sum::<u64>(), 1);
        assert_eq!(history.results.lookup(Batch(1000), key).unwrap(), Some(1000));
    }
}
