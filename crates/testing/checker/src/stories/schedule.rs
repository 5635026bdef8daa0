//! How many cores a run needs, and doing many runs so that each has them.

use std::path::Path;
use std::thread;

use parking_lot::{Condvar, Mutex};

use super::{Report, Run, Story};

impl Run {
    /// The cores that it needs to itself, for its nodes and its clients. With those, a missed time is the cluster's fault.
    fn cores(&self) -> usize {
        let for_story = match self.story {
            Story::LostVoter | Story::HalfDead => 4,
            Story::Stalls | Story::Upgrade | Story::FullOfRoutes | Story::GreatBatches => 4,
            _ => 2,
        };
        // All nodes compute on a small world at once, and its job is replayed after a fault.
        let for_worlds = self.ballast.worlds.div_ceil(100_000) as usize;
        for_story.max(for_worlds).max(self.nodes.div_ceil(4))
    }
}

/// Does up to `jobs` runs at a time, prints each report as it comes, and gives those that failed.
pub fn run_all(runs: &[Run], jobs: usize, binary: &Path, folder: &Path) -> Vec<Report> {
    let (cores, failed) = (thread::available_parallelism().map_or(1, usize::from), Mutex::new(Vec::new()));
    share_cores(runs, jobs, cores, |run| {
        println!("needs {} cores of {cores}: {run}", run.cores());
        let report = run.check(binary, folder);
        print!("{report}");
        failed.lock().extend((!report.passed()).then_some(report));
    });
    failed.into_inner()
}

/// Begins the `runs` in order, each once its cores are free. One that needs more than all `cores` runs alone.
fn share_cores(runs: &[Run], jobs: usize, cores: usize, tell: impl Fn(&Run) + Sync) {
    let pool = Pool { taken: Mutex::default(), freed: Condvar::new() };
    thread::scope(|scope| {
        for run in runs {
            let (needed, tell) = (run.cores().min(cores), &tell);
            let mut taken = pool.taken.lock();
            pool.freed.wait_while(&mut taken, |taken| taken.jobs == jobs || taken.cores + needed > cores);
            (taken.jobs, taken.cores) = (taken.jobs + 1, taken.cores + needed);
            let share = Share(&pool, needed);
            scope.spawn(move || {
                let _share = share;
                tell(run);
            });
        }
    });
}

struct Pool {
    taken: Mutex<Taken>,
    freed: Condvar,
}

#[derive(Default)]
struct Taken {
    jobs: usize,
    cores: usize,
}

/// One run's cores. They go back even if it panics.
struct Share<'a>(&'a Pool, usize);

impl Drop for Share<'_> {
    fn drop(&mut self) {
        let mut taken = self.0.taken.lock();
        (taken.jobs, taken.cores) = (taken.jobs - 1, taken.cores - self.1);
        self.0.freed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::stories::campaign;

    #[test]
    fn every_run_is_told_and_has_its_cores_or_else_the_whole_machine() {
        let runs = campaign(1, None).unwrap();
        let (busy, told) = (Mutex::new(0), Mutex::new(0));
        share_cores(&runs, 6, 7, |run| {
            *busy.lock() += run.cores();
            assert!(*busy.lock() <= run.cores().max(7), "{run}");
            thread::sleep(Duration::from_millis(2));
            *busy.lock() -= run.cores();
            *told.lock() += 1;
        });
        assert_eq!(told.into_inner(), runs.len());
    }
}
