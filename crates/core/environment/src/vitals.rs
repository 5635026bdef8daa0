//! What a node has used of its machine: memory, the disk and the network.

use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_model::{FormatVersion, NodeId, Since};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Disk, Space, Version};

/// Messages of this kind and above serve clients' reads. They grow with the readers and not with the cluster, and so
/// are left out of [`Vitals`].
pub const READ_KIND_MIN: u8 = 128;

/// How long another node counts as a peer after the last message to it or from it.
const PEER_MEMORY: Duration = Duration::from_secs(10);

/// One node's use of its machine. The counts of its traffic are for operators to see, and no decision may rest on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// How much memory the process holds.
    pub resident_bytes: u64,
    /// How many other nodes it has exchanged a message with in the last ten seconds.
    pub peers: u64,
    /// How many messages it has sent to other nodes or received from them, since it started.
    pub messages: u64,
    /// The size of those that it sent.
    pub sent_bytes: u64,
    /// The size of those that it received.
    pub received_bytes: u64,
    /// How many of its files were removed from under it, and put back.
    pub restored_files: u64,
    /// The program that it runs.
    pub version: Version,
    /// The newest format which that program knows.
    pub newest_format: FormatVersion,
    /// How full its disk is, if that is known.
    #[serde(with = "Since::<17>")]
    pub space: Option<Space>,
    /// See [`Disk::device`].
    #[serde(with = "Since::<18>")]
    pub device: Option<u64>,
    /// What its worker has on that disk.
    #[serde(with = "Since::<18>")]
    pub files: Option<FileSizes>,
}

/// The sizes of a worker's files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSizes {
    /// About what the running cells whose checkpoints it holds would take, if they were saved whole as of the newest.
    pub saved_bytes: u64,
    /// Those without a name: outboxes, views, undo logs, exports and the working data of jobs.
    pub temporary_bytes: u64,
    /// About what the views of its running cells could gain without a further edge, as of their last checkpoints.
    pub latent_bytes: u64,
}

impl Vitals {
    /// What inserts leave free on the disk, beyond all that the node's files are expected to take.
    pub fn disk_reserve_bytes(&self) -> Option<u64> {
        Some((self.space?.total_bytes / 10).min(self.resident_bytes.saturating_mul(2).saturating_add(1 << 30)))
    }

    /// Whether the disk is down to that.
    pub fn is_disk_low(&self) -> bool {
        self.space.map(|it| it.free_bytes) < self.disk_reserve_bytes()
    }

    /// Whether it has under twice as much left.
    pub fn is_disk_nearly_low(&self) -> bool {
        self.space.map(|it| it.free_bytes / 2) < self.disk_reserve_bytes()
    }
}

/// Counts the messages that cross the network.
#[derive(Default)]
pub(crate) struct Meter(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    last_exchanged_at: FxHashMap<NodeId, Instant>,
    messages: u64,
    sent_bytes: u64,
    received_bytes: u64,
}

impl Meter {
    pub(crate) fn count_sent(&self, to: NodeId, kind: u8, frame_bytes: usize) {
        self.count(to, kind, |counts| counts.sent_bytes += frame_bytes as u64);
    }

    pub(crate) fn count_received(&self, from: NodeId, kind: u8, frame_bytes: usize) {
        self.count(from, kind, |counts| counts.received_bytes += frame_bytes as u64);
    }

    fn count(&self, peer: NodeId, kind: u8, add_bytes: impl FnOnce(&mut Counts)) {
        if kind < READ_KIND_MIN {
            let mut counts = self.0.lock();
            counts.last_exchanged_at.insert(peer, Instant::now());
            counts.messages += 1;
            add_bytes(&mut counts);
        }
    }

    pub(crate) fn read(&self, resident_bytes: u64, disk: &dyn Disk, newest_format: FormatVersion) -> Vitals {
        let (restored_files, space) = (disk.restored_count(), disk.space());
        let (mut counts, now) = (self.0.lock(), Instant::now());
        counts.last_exchanged_at.retain(|_, &mut at| now - at < PEER_MEMORY);
        let Counts { ref last_exchanged_at, messages, sent_bytes, received_bytes } = *counts;
        Vitals {
            resident_bytes,
            peers: last_exchanged_at.len() as u64,
            messages,
            sent_bytes,
            received_bytes,
            restored_files,
            version: Version::current(),
            newest_format,
            space,
            device: disk.device(),
            files: None,
        }
    }
}
