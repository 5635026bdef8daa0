//! Reading a view as of a batch.

use std::io::{self, Read, Write};
use std::sync::Arc;

use roundhouse_environment::Disk;
use roundhouse_model::Batch;
use roundhouse_protocol::{PackedChanges, ScanPage};
use roundhouse_rounds::{Change, Key};

use super::block::{self, Packer, Unpacker};
use super::merge::{Merge, condense};
use super::run::Run;
use super::version::Version;
use crate::damaged;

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
        let (changes, _) = self.net_changes(Batch(0), batch, key, 1, |other| other == key)?;
        Ok(changes.first().and_then(|change| change.new))
    }

    /// A page of up to `entries_max` of the entries at `batch` that share the table and the id of `start`.
    pub fn entries_of(&self, batch: Batch, start: Key, entries_max: usize) -> io::Result<ScanPage> {
        let is_wanted = |key: Key| (key.table, key.id) == (start.table, start.id);
        let (changes, next) = self.net_changes(Batch(0), batch, start, entries_max.max(1), is_wanted)?;
        Ok(ScanPage { changes: PackedChanges::new(&changes), next })
    }

    /// A page of up to `changes_max` of the net changes from `since` to `batch` in the table of `start`.
    pub fn scan(&self, since: Batch, batch: Batch, start: Key, changes_max: usize) -> io::Result<ScanPage> {
        let changes_max = changes_max.clamp(1, ScanPage::CHANGES_MAX);
        let (changes, next) = self.net_changes(since, batch, start, changes_max, |key| key.table == start.table)?;
        let (allowed_bytes, mut page_bytes) = (changes_max * PackedChanges::allowance_bytes(since), 0);
        let fitting = changes.iter().take_while(|change| {
            page_bytes += PackedChanges::bytes_of(change);
            page_bytes <= allowed_bytes
        });
        let (sent, rest) = changes.split_at(fitting.count().max(1).min(changes.len()));
        Ok(ScanPage { changes: PackedChanges::new(sent), next: rest.first().map(|change| change.key).or(next) })
    }

    /// Goes on with the [scan](Self::scan) that gave `page`, if that stopped while it was under half full. Says whether it did.
    ///
    /// Once a batch's run is merged with a large one, its few changes lie among many pages' worth of other versions.
    pub fn top_up(&self, page: &mut ScanPage, since: Batch, batch: Batch, changes_max: usize) -> io::Result<bool> {
        let Some(start) = page.next else { return Ok(false) };
        let (changes_max, packed) = (changes_max.min(ScanPage::CHANGES_MAX), &page.changes.0);
        let used_count = packed.len().div_ceil(PackedChanges::allowance_bytes(since));
        if 2 * used_count >= changes_max {
            return Ok(false);
        }
        let left_count = changes_max.saturating_sub(used_count.max(page.changes.iter().count()));
        if left_count > 0 {
            let more = self.scan(since, batch, start, left_count)?;
            *page = ScanPage { changes: PackedChanges([&packed[..], &more.changes.0].concat().into()), ..more };
        }
        Ok(left_count > 0)
    }

    /// How much its runs take, in memory or on disk.
    pub fn len_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.len_bytes()).sum()
    }

    /// Whether any change is dated after its last job.
    pub(crate) fn has_changes_ahead(&self) -> bool {
        self.runs.iter().any(|run| run.newest > self.through)
    }

    /// Writes the horizon, and then blocks with their lengths up to an empty one. They have all of it, or the changes `since` a
    /// batch that it remembers.
    ///
    /// The bytes do not depend on how the versions happen to be split into runs.
    pub(crate) fn save(&self, since: Option<Batch>, out: &mut dyn Write) -> io::Result<()> {
        out.write_all(&self.horizon.0.to_le_bytes())?;
        let mut packer = Packer::new(|bytes, _| {
            out.write_all(&(bytes.len() as u16).to_le_bytes())?;
            out.write_all(bytes)
        });
        let first_run = self.runs.iter().take_while(|run| Some(run.newest) <= since).count();
        let keep = |version: &Version| if Some(version.batch) > since { packer.push(version) } else { Ok(()) };
        condense(&self.runs[first_run..], self.horizon, since.is_none(), keep)?;
        packer.flush()?;
        out.write_all(&0u16.to_le_bytes())
    }

    /// Reads past what [`Results::save`] wrote.
    pub(crate) fn skip(saved: &mut impl Read) -> io::Result<()> {
        let (mut unwanted_bytes, mut len) = (size_of::<Batch>() as u64, [0; 2]);
        while unwanted_bytes > 0 {
            io::copy(&mut saved.take(unwanted_bytes), &mut io::sink())?;
            saved.read_exact(&mut len)?;
            unwanted_bytes = u16::from_le_bytes(len).into();
        }
        Ok(())
    }

    /// The horizon and the versions that [`Results::save`] wrote.
    pub(super) fn load(disk: &dyn Disk, saved: &mut dyn Read) -> io::Result<(Batch, Run)> {
        let (mut horizon, mut len, mut unpacker) = ([0; 8], [0; 2], Unpacker::default());
        saved.read_exact(&mut horizon)?;
        let run = Run::write(disk, |push| {
            loop {
                saved.read_exact(&mut len)?;
                match usize::from(u16::from_le_bytes(len)) {
                    0 => return Ok(()),
                    len @ ..=block::BYTES_MAX => saved.read_exact(unpacker.reload(len))?,
                    _ => return Err(damaged("a saved history")),
                }
                while unpacker.advance() {
                    push(&unpacker.version)?;
                }
            }
        })?;
        Ok((Batch(u64::from_le_bytes(horizon)), run))
    }

    /// The changes of the `wanted` keys from `start` on, and the key at which it stopped early, if it did.
    fn net_changes(
        &self,
        since: Batch,
        batch: Batch,
        start: Key,
        changes_max: usize,
        wanted: impl Fn(Key) -> bool,
    ) -> io::Result<(Vec<Change>, Option<Key>)> {
        assert!(batch <= self.through && self.remembers(since) && self.remembers(batch));
        let (mut changes, mut next) = (Vec::<Change>::new(), None);
        if since >= batch {
            return Ok((changes, next));
        }
        // What was condensed is dated batch 0, and counts as a change from the empty graph.
        let is_after_since = |dated: Batch| dated > since || since == Batch(0);
        let first_run = self.runs.iter().take_while(|run| !is_after_since(run.newest)).count();
        let (mut merge, mut previous_key) = (Merge::new(&self.runs[first_run..], start)?, None);
        for visited in 0.. {
            let Some(version) = merge.peek().filter(|version| wanted(version.change.key)) else { break };
            let key = version.change.key;
            if previous_key.replace(key) != Some(key) {
                // A vertex's former partners must not use up the page that is meant for its present one.
                changes.pop_if(|net| net.old == net.new);
                if changes.len() == changes_max || visited >= VERSIONS_PER_PAGE {
                    next = Some(key);
                    break;
                }
            }
            if is_after_since(version.batch) && version.batch <= batch {
                match changes.last_mut() {
                    Some(net) if net.key == key => net.new = version.change.new,
                    _ => changes.push(version.change),
                }
            }
            merge.advance()?;
        }
        changes.pop_if(|net| net.old == net.new);
        Ok((changes, next))
    }
}
