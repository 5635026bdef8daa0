//! Checking in the background that the disk still holds what was saved on it.
//!
//! A running node seldom reads its log again, so all copies could be lost one after another with nobody the wiser. Damage
//! spoils the copy like any other disk error: the node stops counting as a replica, and recovers from the others.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use super::{LocalCopy, entry_bytes, read_record};

/// The time between two looks at every file's name and ends.
const PAUSE: Duration = Duration::from_secs(5);
/// How much of the entries is read back at each look, round and round.
const ENTRY_BYTES_PER_LOOK: usize = 2 << 20;
/// The state at the cut can only be checked as a whole, so that is done less often.
const LOOKS_PER_CUT: u64 = 6;

impl LocalCopy {
    /// Checks the disk until it finds a fault, and says which.
    pub async fn scrub(self: &Arc<Self>, applied: watch::Receiver<u64>) -> io::Error {
        let (mut look, mut next_index, mut has_failed) = (0_u64, 0, false);
        loop {
            sleep(PAUSE).await;
            look += 1;
            let applied_index = *applied.borrow();
            match self.look(has_failed || look.is_multiple_of(LOOKS_PER_CUT), next_index, applied_index).await {
                Ok(index) => (next_index, has_failed) = (index, false),
                // An entry that is cut or overwritten while it is read fails once.
                Err(error) if has_failed => return self.spoil(error),
                Err(_) => has_failed = true,
            }
        }
    }

    /// One look, which reads entries from `next_index` on. Returns where the next should begin.
    async fn look(self: &Arc<Self>, reads_cut: bool, next_index: u64, applied_index: u64) -> io::Result<u64> {
        if reads_cut {
            self.check_cut().await?;
        }
        let (first, last) = (next_index.max(self.cut_index() + 1), applied_index.min(self.synced.borrow().index));
        self.try_on_disk(move |disk, store| {
            disk.restore_lost()?;
            store.check_names()?;
            store.check_ends()?;
            let mut read_bytes = 0;
            for index in first..=last {
                if read_bytes >= ENTRY_BYTES_PER_LOOK {
                    return Ok(index);
                }
                read_bytes += entry_bytes(&read_record(disk, store, index)?.entry);
            }
            Ok(0)
        })
        .await
    }
}
