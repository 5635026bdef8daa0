//! A worker's part of its node's disk.
//!
//! A full disk takes no entry of the log, so not even a drop could then free it. A worker's files therefore stop short of
//! [the log's reserve](Space::log_reserve_bytes). And the leader must know how large they are, also those without a name.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use roundhouse_environment::{Disk, File, Space};

/// After a look at the disk, the files may take this part of what they could, up to so much. Other nodes may be writing there too.
const CREDIT_PARTS: u64 = 32;
const CREDIT_BYTES_MAX: u64 = 4 << 20;

/// A disk whose new files leave the log its reserve.
pub struct Tenant(Arc<Account>);

struct Account {
    disk: Arc<dyn Disk>,
    /// What may be written before the next look at the disk.
    credit_bytes: AtomicU64,
    temporary_bytes: AtomicU64,
}

struct Charged {
    account: Arc<Account>,
    file: Arc<dyn File>,
    len_bytes: AtomicU64,
    is_temporary: bool,
}

impl Tenant {
    /// One that writes to `disk`.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self(Arc::new(Account { disk, credit_bytes: AtomicU64::new(0), temporary_bytes: AtomicU64::new(0) }))
    }

    /// The size of its files that have no name.
    pub fn temporary_bytes(&self) -> u64 {
        self.0.temporary_bytes.load(Relaxed)
    }

    fn charged(&self, file: Arc<dyn File>, is_temporary: bool) -> Arc<dyn File> {
        Arc::new(Charged { account: self.0.clone(), file, len_bytes: AtomicU64::new(0), is_temporary })
    }
}

impl Account {
    fn take(&self, bytes: u64) -> io::Result<()> {
        if self.credit_bytes.fetch_update(Relaxed, Relaxed, |credit| credit.checked_sub(bytes)).is_ok() {
            return Ok(());
        }
        let left_bytes = self.disk.space().map_or(u64::MAX, Space::usable_bytes).checked_sub(bytes);
        let is_full = || io::Error::new(io::ErrorKind::StorageFull, "no space is left beside the log's reserve");
        self.credit_bytes.store((left_bytes.ok_or_else(is_full)? / CREDIT_PARTS).min(CREDIT_BYTES_MAX), Relaxed);
        Ok(())
    }
}

impl Charged {
    fn grow_to(&self, end: u64) -> io::Result<()> {
        let more_bytes = end.saturating_sub(self.len_bytes.load(Relaxed));
        self.account.take(more_bytes)?;
        self.len_bytes.fetch_add(more_bytes, Relaxed);
        if self.is_temporary {
            self.account.temporary_bytes.fetch_add(more_bytes, Relaxed);
        }
        Ok(())
    }
}

impl Drop for Charged {
    fn drop(&mut self) {
        if self.is_temporary {
            self.account.temporary_bytes.fetch_sub(*self.len_bytes.get_mut(), Relaxed);
        }
    }
}

impl Disk for Tenant {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.charged(self.0.disk.create(name)?, false))
    }

    fn scratch(&self) -> io::Result<Arc<dyn File>> {
        Ok(self.charged(self.0.disk.scratch()?, true))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.disk.open(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.disk.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.disk.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.disk.sync_names()
    }

    fn restore_lost(&self) -> io::Result<()> {
        self.0.disk.restore_lost()
    }

    fn space(&self) -> Option<Space> {
        self.0.disk.space()
    }
}

impl File for Charged {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.grow_to(self.len_bytes.load(Relaxed) + bytes.len() as u64)?;
        self.file.append(bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.grow_to(offset + bytes.len() as u64)?;
        self.file.write_at(offset, bytes)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn len_bytes(&self) -> io::Result<u64> {
        self.file.len_bytes()
    }

    fn write_back(&self) -> io::Result<Option<Duration>> {
        self.file.write_back()
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_sim_machine::SimDisk;

    use super::*;

    #[test]
    fn its_files_are_counted_while_they_live_and_leave_the_log_its_reserve() {
        let disk = SimDisk::new(0);
        disk.set_size(64 << 20);
        let (whole, page) = (disk.mount(), vec![0; 64 << 10]);
        let tenant = Tenant::new(whole.clone());
        let (named, temporary) = (tenant.create("checkpoint").unwrap(), tenant.scratch().unwrap());
        named.append(&page).unwrap();
        while temporary.append(&page).is_ok() {}
        temporary.write_at(0, &page).unwrap();
        assert_eq!(tenant.temporary_bytes(), (63 << 20) - (64 << 10));
        assert!(named.append(&page).is_err());
        whole.create("log").unwrap().append(&vec![0; 1 << 20]).unwrap();
        drop(temporary);
        assert!(tenant.temporary_bytes() == 0 && named.append(&page).is_ok());
    }
}
