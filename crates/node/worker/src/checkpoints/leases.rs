//! Old checkpoints that stay on this node because a backup is still copying them.
//!
//! A busy cluster replaces its checkpoints twice a minute, and a large graph takes longer than that to copy.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{Holding, Lease};
use tokio::time::Instant;

/// Each may keep one more copy of this node's checkpoints on its disk. At the cap, a further backup races the next
/// checkpoint, until it gets a lease that has ended.
const LEASES_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Leases(Mutex<BTreeMap<u64, Granted>>);

struct Granted {
    checkpoints: Vec<(LayoutId, Batch)>,
    until: Instant,
}

impl Leases {
    pub(crate) fn grant(&self, Lease { lessee, checkpoints }: Lease, now: Instant) {
        let mut leases = self.0.lock();
        leases.retain(|&other, lease| other != lessee && now < lease.until);
        if !checkpoints.is_empty() && leases.len() < LEASES_MAX {
            leases.insert(lessee, Granted { checkpoints, until: now + Lease::TERM });
        }
    }

    pub(super) fn cover(&self, Holding { measure, batch, .. }: Holding, now: Instant) -> bool {
        self.0.lock().values().any(|lease| now < lease.until && lease.checkpoints.contains(&(measure, batch)))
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
