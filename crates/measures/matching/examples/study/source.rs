//! Where the study's updates come from.

use roundhouse_model::Update;
use roundhouse_workload::Workload;
use roundhouse_workload::planted::Planted;

pub enum Source {
    Market(Workload),
    /// With the number of places that have been loaded.
    Planted(Planted, usize),
}

impl Source {
    pub fn is_weighted(&self) -> bool {
        match self {
            Self::Market(workload) => workload.is_weighted(),
            Self::Planted(planted, _) => planted.is_weighted(),
        }
    }

    pub fn unmatched_cost(&self) -> Option<u32> {
        match self {
            Self::Market(workload) => workload.unmatched_cost(),
            Self::Planted(..) => None,
        }
    }

    /// About `count` more inserts of the first load, or none at its end.
    pub fn load(&mut self, count: usize) -> Vec<Update> {
        match self {
            Self::Market(workload) => workload.load(count),
            Self::Planted(planted, loaded) => {
                let mut inserts = Vec::new();
                while inserts.len() < count && *loaded < planted.place_count() {
                    inserts.extend(planted.inserts(*loaded..*loaded + 1));
                    *loaded += 1;
                }
                inserts
            }
        }
    }

    pub fn stream(&mut self, count: usize) -> Vec<Update> {
        match self {
            Self::Market(workload) => workload.stream(count),
            Self::Planted(planted, _) => planted.stream(count).updates,
        }
    }

    pub fn storm(&mut self, pairs: Option<usize>) -> Vec<Update> {
        match self {
            Self::Market(workload) => workload.storm(pairs),
            Self::Planted(planted, _) => {
                let parts = planted.storm(pairs.unwrap_or(planted.place_count() / 200), usize::MAX);
                parts.into_iter().flat_map(|part| part.updates).collect()
            }
        }
    }

    /// Learns that a pair `is_published`, or has been withdrawn.
    pub fn note(&mut self, left: u64, right: u64, is_published: bool) {
        match self {
            Self::Market(workload) if is_published => workload.paired(left, right),
            Self::Market(workload) => workload.unpaired(left, right),
            Self::Planted(planted, _) => planted.note((left, right), is_published),
        }
    }
}
