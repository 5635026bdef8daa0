//! Reading a view as of a batch.

use std::io;
use std::sync::Arc;

use roundhouse_model::Batch;
use roundhouse_protocol::ScanPage;
use roundhouse_rounds::{Change, Key};

use super::run::{self, Run};

/// A page ends at the next key after this many versions, so that one read never holds up the node for long.
const VERSIONS_PER_PAGE: usize = 4 * ScanPage::CHANGES_MAX;

/// A view at every batch from its horizon through its last job. Clones are cheap.
#[derive(Clone, Default)]
pub struct Results {
    pub(super) runs: Vec<Arc<Run>>,
    pub(super) horizon: Batch,
    pub(super) through: Batch,
}

impl Results {
    /// The last job in it.
    pub fn through(&self) -> Batch {
        self.through
    }

    /// Whether it still knows `batch`. Batch 0 is empty, and so is always known.
    pub fn remembers(&self, batch: Batch) -> bool {
        batch == Batch(0) || batch >= self.horizon
    }

    /// The value of `key` at `batch`.
    pub fn lookup(&self, batch: Batch, key: Key) -> io::Result<Option<u64>> {
        let page = self.net_changes(Batch(0), batch, key, |other| other == key)?;
        Ok(page.changes.first().and_then(|change| change.new))
    }

    /// A page of the net changes from `since` to `batch` in the table of `start`.
    pub fn scan(&self, since: Batch, batch: Batch, start: Key) -> io::Result<ScanPage> {
        self.net_changes(since, batch, start, |key| key.table == start.table)
    }

    fn net_changes(
        &self,
        since: Batch,
        batch: Batch,
        start: Key,
        wanted: impl Fn(Key) -> bool,
    ) -> io::Result<ScanPage> {
        assert!(batch <= self.through && self.remembers(since) && self.remembers(batch));
        let mut page = ScanPage { changes: Vec::new(), next: None };
        if since >= batch {
            return Ok(page);
        }
        // What was condensed is dated batch 0, and counts as a change from the empty graph.
        let is_after_since = |dated: Batch| dated > since || since == Batch(0);
        let first_run = self.runs.iter().take_while(|run| !is_after_since(run.newest)).count();
        let mut previous_key = None;
        for (visited, version) in run::merge(&self.runs[first_run..], Some(start)).enumerate() {
            let version = version?;
            let key = version.change.key;
            if !wanted(key) {
                break;
            }
            let is_full = page.changes.len() == ScanPage::CHANGES_MAX || visited >= VERSIONS_PER_PAGE;
            if previous_key.replace(key) != Some(key) && is_full {
                page.next = Some(key);
                break;
            }
            if is_after_since(version.batch) && version.batch <= batch {
                match page.changes.last_mut() {
                    Some(net) if net.key == key => net.new = version.change.new,
                    _ => page.changes.push(version.change),
                }
            }
        }
        page.changes.retain(|Change { old, new, .. }| old != new);
        Ok(page)
    }
}
