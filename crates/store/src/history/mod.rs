//! A cell's view at every readable batch.
//!
//! Each job's changes become a sorted run, and a run is merged into the one before when it is about as large. So there
//! are O(log n) runs, a change is rewritten O(log n) times, and the recent changes that followers ask for sit in the
//! small runs. Merging also forgets what lies before the horizon. Runs never change, so readers need no lock.

mod results;
mod run;
mod version;

use std::io::{self, Read, Write};
use std::sync::Arc;

use roundhouse_host::Disk;
use roundhouse_model::Batch;
use roundhouse_rounds::{Change, View};

pub use results::Results;
use run::Run;
use version::{Version, condense};

/// A job's changes are written out whenever there are this many, which is 450 KiB.
const UNSORTED_MAX: usize = 8192;

/// The writing end of a view.
pub struct History {
    disk: Arc<dyn Disk>,
    results: Results,
    job: Batch,
    unsorted: Vec<Change>,
    /// [`View::record`] cannot fail, so an error waits here for the end of the job.
    failure: Option<io::Error>,
}

impl History {
    /// The view of the empty graph.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, results: Results::default(), job: Batch(0), unsorted: Vec::new(), failure: None }
    }

    /// Says which batch the coming changes belong to.
    pub fn begin(&mut self, job: Batch) {
        assert!(job > self.results.through, "jobs run in order");
        self.job = job;
    }

    /// Makes the job's changes readable. After an error the history must be dropped.
    pub fn commit(&mut self) -> io::Result<()> {
        self.failure.take().map_or_else(|| self.sort_into_run(), Err)?;
        self.results.through = self.job;
        Ok(())
    }

    /// Lets the batches before `horizon` be forgotten.
    pub fn forget_before(&mut self, horizon: Batch) {
        self.results.horizon = self.results.horizon.max(horizon.min(self.results.through));
    }

    /// What can be read now. It stays readable whatever happens to the history.
    pub fn results(&self) -> Results {
        self.results.clone()
    }

    /// Writes the history out. The bytes do not depend on how it happens to be split into runs.
    pub(crate) fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        out.write_all(&self.results.horizon.0.to_le_bytes())?;
        let mut versions = condense(run::merge(&self.results.runs, None), self.results.horizon, true);
        versions.try_for_each(|version| out.write_all(&version?.to_bytes()))?;
        out.write_all(&version::END)
    }

    /// The history that [`History::save`] wrote after the job `through`.
    pub(crate) fn load(disk: Arc<dyn Disk>, through: Batch, saved: &mut dyn Read) -> io::Result<Self> {
        let mut horizon = [0; 8];
        saved.read_exact(&mut horizon)?;
        let versions = std::iter::from_fn(|| {
            let mut bytes = version::END;
            saved
                .read_exact(&mut bytes)
                .map(|()| (bytes != version::END).then(|| Version::from_bytes(&bytes)))
                .transpose()
        });
        let runs = vec![Arc::new(Run::write(&*disk, versions)?)];
        let results = Results { runs, horizon: Batch(u64::from_le_bytes(horizon)), through };
        Ok(Self { results, ..Self::new(disk) })
    }

    fn sort_into_run(&mut self) -> io::Result<()> {
        let mut changes = std::mem::take(&mut self.unsorted);
        if changes.is_empty() {
            return Ok(());
        }
        // Stable, because a key's changes must stay in order.
        changes.sort_by_key(|change| change.key);
        let Results { runs, horizon, .. } = &mut self.results;
        let versions = changes.into_iter().map(|change| Ok(Version { batch: self.job, change }));
        runs.push(Arc::new(Run::write(&*self.disk, versions)?));

        let (mut first, mut merged_len) = (runs.len() - 1, runs[runs.len() - 1].len());
        while first > 0 && runs[first - 1].len() <= 2 * merged_len {
            first -= 1;
            merged_len += runs[first].len();
        }
        if first < runs.len() - 1 {
            let merged = Run::write(&*self.disk, condense(run::merge(&runs[first..], None), *horizon, first == 0))?;
            runs.splice(first.., [Arc::new(merged)]);
        }
        Ok(())
    }
}

impl View for History {
    fn record(&mut self, change: Change) {
        self.unsorted.push(change);
        if self.unsorted.len() == UNSORTED_MAX
            && let Err(error) = self.sort_into_run()
        {
            self.failure = Some(error);
        }
    }
}
