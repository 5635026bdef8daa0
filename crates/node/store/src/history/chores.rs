//! The merges that are too large for a job to wait for.
//!
//! A job merges only the small runs after the last large one. A [`Chore`] merges earlier runs, on any thread and while jobs go on.
//! What a view reads as does not depend on its runs, so it does not matter when that is done.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use roundhouse_environment::Disk;
use roundhouse_model::Batch;

use super::merge::condense;
use super::run::Run;
use super::{History, Results};

/// Merging a run of this size takes about 2 ms.
const LARGE_BYTES: u64 = 512 << 10;
/// With more large runs, as a bulk job makes, the job merges those too.
const LARGE_COUNT_MAX: usize = 12;

/// Some runs of a view that should become one.
pub struct Chore {
    runs: Vec<Arc<Run>>,
    horizon: Batch,
    is_whole: bool,
}

/// A [`Chore`] with the run that it has made.
pub struct Merged(Chore, Arc<Run>);

impl Chore {
    /// Does it, which may take seconds.
    pub fn merge(self, disk: &dyn Disk) -> io::Result<Merged> {
        let run = Run::write(disk, |push| condense(&self.runs, self.horizon, self.is_whole, push))?;
        Ok(Merged(self, Arc::new(run)))
    }
}

impl Results {
    /// The merge that jobs have left undone, if there is one.
    pub fn chore(&self) -> Option<Chore> {
        let mut outweighed = (1..=self.large_end()).rev().map(|end| self.outweighed(0..end));
        let places = self.expired().or_else(|| outweighed.find(|places| places.len() > 1))?;
        Some(self.chore_of(places))
    }

    /// Where the runs after the last large one begin.
    fn large_end(&self) -> usize {
        self.runs.iter().rposition(|run| run.len_bytes() >= LARGE_BYTES).map_or(0, |last| last + 1)
    }

    /// The last of the runs at `places`, and those before it that are no larger than what follows them.
    fn outweighed(&self, places: Range<usize>) -> Range<usize> {
        let (mut first, mut merged_bytes) = (places.end - 1, self.runs[places.end - 1].len_bytes());
        while first > places.start && self.runs[first - 1].len_bytes() <= merged_bytes + merged_bytes / 4 {
            first -= 1;
            merged_bytes += self.runs[first].len_bytes();
        }
        first..places.end
    }

    /// The runs before the horizon, if they are worth condensing. After a busy time, those that follow may never outweigh them.
    fn expired(&self) -> Option<Range<usize>> {
        let expired = &self.runs[..self.runs.iter().take_while(|run| run.newest <= self.horizon).count()];
        let count = |of: fn(&Run) -> u64| expired.iter().map(|run| of(run)).sum::<u64>();
        (3 * count(|run| run.dated_count) > count(|run| run.version_count)).then_some(0..expired.len())
    }

    fn chore_of(&self, places: Range<usize>) -> Chore {
        Chore { is_whole: places.start == 0, runs: self.runs[places].to_vec(), horizon: self.horizon }
    }
}

impl History {
    /// Takes the run that a chore has made in place of its runs, unless a job has merged some of those meanwhile.
    pub fn adopt(&mut self, Merged(chore, run): &Merged) {
        let runs = &mut self.results.runs;
        let are_its = |own: &[Arc<Run>]| own.iter().zip(&chore.runs).all(|(own, its)| Arc::ptr_eq(own, its));
        if let Some(first) = runs.windows(chore.runs.len()).position(are_its) {
            runs.splice(first..first + chore.runs.len(), [run.clone()]);
        }
    }

    pub(super) fn add_run(&mut self, run: Run) -> io::Result<()> {
        let large_count = self.results.runs.iter().filter(|run| run.len_bytes() >= LARGE_BYTES).count();
        let start = if large_count > LARGE_COUNT_MAX { 0 } else { self.results.large_end() };
        self.results.runs.push(Arc::new(run));
        let places = self.results.outweighed(start..self.results.runs.len());
        if places.len() > 1 { self.merge(places) } else { Ok(()) }
    }

    /// Condenses what has expired, if that is little.
    pub(super) fn shed(&mut self) -> io::Result<()> {
        let is_small = |places: &Range<usize>| {
            self.results.runs[places.clone()].iter().map(|run| run.len_bytes()).sum::<u64>() < LARGE_BYTES
        };
        self.results.expired().filter(is_small).map_or(Ok(()), |places| self.merge(places))
    }

    fn merge(&mut self, places: Range<usize>) -> io::Result<()> {
        self.results.chore_of(places).merge(&*self.disk).map(|merged| self.adopt(&merged))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use roundhouse_model::{Coin, mix};
    use roundhouse_rounds::{Change, Key, View};
    use roundhouse_sim_machine::SimDisk;

    use super::*;

    /// Runs 300 jobs, and takes `lag` of them for each chore. Returns the saved views, and the most bytes of runs that a job has made.
    fn follow(lag: Option<u64>) -> (Vec<Vec<u8>>, u64) {
        let (disk, mut values) = (SimDisk::new(0).mount(), BTreeMap::new());
        let (mut history, mut saved, mut most_bytes, mut busy) = (History::new(disk.clone()), Vec::new(), 0, None);
        for job in 1..=300 {
            let before = history.results();
            history.begin(Batch(job));
            for at in 0..2_000 {
                let (id, new) = (Coin::new(job).below(at, 200_000), Some(mix(job + at)));
                let old = values.insert(id, new).flatten();
                history.record(Change { key: Key::first(0, mix(id)), old, new });
            }
            history.commit().unwrap();
            if job % 50 == 0 {
                history.forget_before(Batch(job - 20)).unwrap();
                for since in [None, Some(Batch(job - 10))] {
                    saved.push(Vec::new());
                    history.results.save(since, saved.last_mut().unwrap()).unwrap();
                }
            }
            let made = history.results.runs.iter().filter(|run| !before.runs.iter().any(|it| Arc::ptr_eq(it, run)));
            most_bytes = most_bytes.max(made.map(|run| run.len_bytes()).sum());
            assert!(history.results.runs.len() < 2 * LARGE_COUNT_MAX);
            if let Some((_, merged)) = busy.take_if(|(due, _)| *due == job) {
                history.adopt(&merged);
            }
            if let (None, Some(lag), Some(chore)) = (&busy, lag, history.results.chore()) {
                busy = Some((job + lag, chore.merge(&*disk).unwrap()));
            }
        }
        (saved, most_bytes)
    }

    #[test]
    fn no_job_waits_for_a_large_merge_and_a_view_is_the_same_whenever_those_are_done() {
        let [prompt, slow, stuck, never] = [Some(1), Some(9), Some(250), None].map(follow);
        assert!(
            prompt.1.max(slow.1) < 3 * LARGE_BYTES && never.1 > 8 * LARGE_BYTES,
            "{:?}",
            [prompt.1, slow.1, never.1]
        );
        assert!([slow, stuck, never].iter().all(|other| other.0 == prompt.0));
    }

    #[test]
    fn chores_come_to_an_end_and_leave_nothing_that_has_expired() {
        let disk = SimDisk::new(0).mount();
        let mut history = History::new(disk.clone());
        for job in 1..=8 {
            history.begin(Batch(job));
            let (old, new) = ((job > 1).then(|| mix(job - 1)), Some(mix(job)));
            (0..20_000).for_each(|id| history.record(Change { key: Key::first(0, mix(id)), old, new }));
            history.commit().unwrap();
        }
        history.forget_before(Batch(8)).unwrap();
        assert!(history.results.chore().is_some());
        while let Some(chore) = history.results.chore() {
            history.adopt(&chore.merge(&*disk).unwrap());
        }
        assert_eq!(history.results.runs.iter().map(|run| run.version_count).sum::<u64>(), 20_000);
    }
}
