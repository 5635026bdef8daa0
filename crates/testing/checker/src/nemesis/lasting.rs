//! A plan of cuts that last, and that leave every node in touch with some of the others.
//!
//! No node then looks dead to all, so a cluster may never work around the cut. It need not, but what waits for the cut
//! to end has to fit the memory cap, the status has to be true, and the cluster has to heal afterwards.

use fastrand::Rng;

use super::plan::cut_between;
use crate::record::Step::{AwaitHealthy, Heal, Sleep};
use crate::record::{Layout, NodeId, Step};

/// Longer than the judge lets a cluster say `healthy` while it publishes nothing.
const CUT_MS: u64 = 40_000;

/// One cut for every 40 s, each of another kind. The layout needs two workers that hold no log.
pub fn partial_cuts(layout: &Layout, duration_ms: u64, rng: &mut Rng) -> Vec<Step> {
    let (mut workers, mut log) = (layout.plain_workers(), layout.log.clone());
    rng.shuffle(&mut workers);
    rng.shuffle(&mut log);
    let (worker, fellows) = workers.split_at(1);
    let mut kinds: [(&[NodeId], &[NodeId]); 6] = [
        (worker, &fellows[..fellows.len().div_ceil(3)]),
        (worker, fellows),
        (worker, &log),
        workers.split_at(workers.len() / 2),
        (&log[..1], &log[1..2]),
        (&log[..1], &workers),
    ];
    rng.shuffle(&mut kinds);
    let kinds = kinds.into_iter().cycle().take(duration_ms.div_ceil(CUT_MS) as usize);
    kinds
        .flat_map(|(one, other)| [AwaitHealthy, cut_between(one.into(), other.into(), rng), Sleep(CUT_MS), Heal])
        .collect()
}
