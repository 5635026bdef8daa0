//! Old checkpoints that stay on this node because a backup or another node is still copying them.
//!
//! A busy cluster replaces its checkpoints every few seconds, and a large cell takes longer than that to copy.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{Holding, Lease};
use tokio::time::Instant;

/// Each may keep one more copy of this node's checkpoints on its disk. At the cap, a further backup races the next
/// checkpoint, until it gets a lease that has ended.
const LEASES_MAX: usize = 8;
/// A checkpoint stays for this long after a piece of it has been asked for.
const FETCH_TERM: Duration = Duration::from_secs(2);
/// The same in the middle of a long file. It outlasts all tries for one piece, as the asker could not go on with a newer checkpoint.
const LONG_FETCH_TERM: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Leases {
    granted: Mutex<BTreeMap<u64, Granted>>,
    fetched: Mutex<BTreeMap<Holding, Instant>>,
}

struct Granted {
    checkpoints: Vec<(LayoutId, Batch)>,
    until: Instant,
}

impl Leases {
    pub(crate) fn grant(&self, Lease { lessee, checkpoints }: Lease, now: Instant) {
        let mut leases = self.granted.lock();
        leases.retain(|&other, lease| other != lessee && now < lease.until);
        if !checkpoints.is_empty() && leases.len() < LEASES_MAX {
            leases.insert(lessee, Granted { checkpoints, until: now + Lease::TERM });
        }
    }

    /// Notes that a piece has been asked for, and whether it `is_midway` in a long file.
    pub(crate) fn note_fetch(&self, which: Holding, is_midway: bool, now: Instant) {
        let mut fetched = self.fetched.lock();
        fetched.retain(|_, &mut until| now < until);
        fetched.insert(which, now + if is_midway { LONG_FETCH_TERM } else { FETCH_TERM });
    }

    pub(super) fn cover(&self, which: Holding, now: Instant) -> bool {
        let covers = |lease: &Granted| now < lease.until && lease.checkpoints.contains(&(which.measure, which.batch));
        self.granted.lock().values().any(covers) || self.fetched.lock().get(&which).is_some_and(|&until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_model::CellId;

    use super::*;

    #[test]
    fn a_lease_lasts_until_it_is_replaced_or_not_renewed() {
        let (leases, start, measure) = (Leases::default(), Instant::now(), LayoutId(0));
        let grant = |lessee, batch| leases.grant(Lease { lessee, checkpoints: vec![(measure, Batch(batch))] }, start);
        let covered =
            |now| [5, 6, 7].map(|batch| leases.cover(Holding { measure, cell: CellId(3), batch: Batch(batch) }, now));
        grant(1, 5);
        grant(2, 6);
        grant(1, 7);
        assert_eq!(covered(start + Lease::TERM / 2), [false, true, true]);
        assert_eq!(covered(start + Lease::TERM), [false; 3]);
    }
}
