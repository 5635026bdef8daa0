//! Which [`Revision`] of the measures' algorithms each job is run with.

use roundhouse_model::{Batch, MeasureId};
use roundhouse_rounds::Revision;
use serde::{Deserialize, Serialize};

use crate::Ledger;

/// The first batch of each revision that the cluster has taken up. Both rise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revisions(Vec<(Batch, Revision)>);

impl Revisions {
    /// Those of a new cluster.
    pub(crate) fn newest() -> Self {
        Self(vec![(Batch(0), Revision::NEWEST)])
    }

    /// The revision of the jobs of `batch`. Once that has closed, it never changes.
    pub fn at(&self, batch: Batch) -> Revision {
        self.0.iter().rfind(|&&(first, _)| first <= batch).map_or(Revision::First, |&(_, revision)| revision)
    }
}

impl Ledger {
    /// The revisions of all jobs.
    pub fn revisions(&self) -> &Revisions {
        &self.revisions
    }

    /// Whether the cluster has been upgraded, and has yet to take up this program's revision.
    pub(crate) fn is_revision_due(&self) -> bool {
        self.revisions.at(self.open_batch) < Revision::NEWEST
    }

    /// Whether `measure` skips batches, and its newest job is of an older revision, which may lack parts of a result.
    pub(crate) fn lacks_revised_job(&self, measure: MeasureId) -> bool {
        let (newest, created) = (self.newest_job(measure), self.board().measures[&measure].graph.created);
        !self.is_urgent(measure) && newest > created && self.revisions.at(newest) < Revision::NEWEST
    }

    /// Takes up `revision` from the open batch on.
    pub(crate) fn revise(&mut self, revision: Revision) {
        if self.revisions.at(self.open_batch) < revision {
            self.revisions.0.push((self.open_batch, revision));
        }
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_plan::{Cluster, Plan};
    use roundhouse_rounds::Outcome;

    use super::*;
    use crate::Closing;
    use crate::leader::{Pace, Turn};

    #[test]
    fn an_upgrade_changes_the_revision_of_no_batch_that_has_closed() {
        let mut upgraded =
            Ledger::new(&Plan::new(&Cluster::of_size(3)).unwrap(), &[Outcome::default(), Outcome::default()]);
        assert!(!upgraded.is_revision_due());
        upgraded.revisions = Revisions::default();
        let pace = Pace { is_asked: true, ..Pace::default() };
        assert!(upgraded.is_revision_due() && pace.turn(&upgraded, 60_000) == Turn::Rest);
        let before = upgraded.close(&Closing::default()).unwrap();
        upgraded.revise(Revision::NEWEST);
        let after = upgraded.close(&Closing::default()).unwrap();
        // A leader may propose it twice.
        upgraded.revise(Revision::NEWEST);
        assert_eq!([before, after].map(|batch| upgraded.revisions.at(batch)), [Revision::First, Revision::NEWEST]);
        assert!(!upgraded.is_revision_due() && upgraded.revisions.0.len() == 1);
    }
}
