//! One node's share of a disk that other nodes use too.
//!
//! Every acknowledgement waits for a sync of the log, and that waits behind whatever the device already has in its queue.
//! So bulk work goes there a piece at a time, and after each piece a node stays away for so long that all nodes together
//! have only a few in the queue. They need no word between them: a longer queue makes every pause longer.

use std::time::Duration;

/// How many pieces all nodes together may have in the device's queue, on average.
const PIECES_QUEUED: u32 = 8;
/// A piece that took longer counts as this. Its thread was most likely waiting for a core, or was paused.
const PIECE_TIME_MAX: Duration = Duration::from_millis(24);

/// How one of several nodes on a disk paces its bulk work.
#[derive(Clone, Copy, Debug)]
pub(super) struct Share {
    /// How many nodes use the disk, this one included.
    pub(super) node_count: u32,
}

impl Share {
    /// How long to stay away from the device after a piece that `took` so long.
    pub(super) fn pause_after(self, took: Duration) -> Duration {
        took.min(PIECE_TIME_MAX) * self.node_count.saturating_sub(PIECES_QUEUED) / PIECES_QUEUED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_many_nodes_there_are_they_queue_the_same_few_pieces() {
        let took = Duration::from_millis(10);
        for node_count in [PIECES_QUEUED, 128, 1000] {
            let cycle = took + Share { node_count }.pause_after(took);
            assert_eq!(took * node_count, cycle * PIECES_QUEUED);
        }
    }

    #[test]
    fn a_node_with_a_disk_of_its_own_never_pauses_and_none_pauses_for_long() {
        let took = Duration::from_secs(60);
        assert_eq!(Share { node_count: 1 }.pause_after(took), Duration::ZERO);
        assert!(Share { node_count: 300 }.pause_after(took) < Duration::from_secs(1));
    }
}
