//! Following the table behind Debezium's records.
//!
//! Records cannot show what identifies a row, so the operator says it. With `--trust-table` it is the edge, and each record's
//! updates follow from that record. With `--row-key` they follow from [`Rows`]. Either way, repeats are left out.
//! All else here is checks, which can only stop the feed.

mod marks;
mod recent;
mod rows;

use std::cmp::max_by_key;
use std::collections::BTreeMap;

use anyhow::Result;
use roundhouse_client::{NamedUpdate, Op};
use roundhouse_model::mix;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::records::changes::{Change, Kind, Moment};
use super::records::{Decoder, Routed};
use crate::sessions::fatal;
pub use marks::Lack;
use marks::{Horizons, Marks};
pub use recent::RECENT_MAX;
use recent::{Recent, Run};
use rows::Rows;

/// Why the records do not say which edges the table has.
pub type Doubt = &'static str;
const OTHER_TABLE: Doubt = "a record is of another table than those before it, or has other columns in its key. \
    A partitioned table needs a publication with publish_via_partition_root";
const SECOND_SNAPSHOT: Doubt = "a new snapshot begins, which does not say which rows went before it. \
    If it is an incremental one of unwrapped rows, add.fields needs source.snapshot";
const SECOND_ROW: Doubt = "a row is inserted that is there already, so what should identify a row does not";
const NO_ROW: Doubt = "a row is changed that was never there, as when the table lacks REPLICA IDENTITY FULL";
const NO_END: Doubt =
    "an end is Debezium's placeholder, and no earlier record has its value. The table needs REPLICA IDENTITY FULL";
/// How far the database's clock may be ahead of Debezium's.
const CLOCK_LEAD_MS_MAX: u64 = 60_000;

/// What the records have shown so far. It is saved with the offsets, so that the checks outlast the records.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Shown {
    /// Their [`Change::table`].
    name: Option<u32>,
    /// A hash of the snapshot's place, which all its rows share.
    snapshot: Option<u32>,
    /// A bit for each partition that has got past the snapshot.
    past: [u64; 4],
    #[serde(default, skip_serializing_if = "Marks::is_empty")]
    pub marks: Marks,
}

impl Shown {
    /// What holds at the lesser offsets of the two.
    #[cfg(feature = "kafka")]
    pub fn and(self, other: Self) -> Self {
        let past = std::array::from_fn(|word| self.past[word] & other.past[word]);
        Self {
            name: self.name.or(other.name),
            snapshot: self.snapshot.or(other.snapshot),
            past,
            marks: self.marks.and(other.marks),
        }
    }

    /// Notes a change that is read again. Release 0.4.0 took the unwrapped rows of a snapshot for changes that follow it.
    #[cfg(feature = "kafka")]
    pub fn recall(&mut self, change: &Change, partition: usize) {
        self.note(change, partition);
        if change.kind == Kind::Listed {
            self.past[partition / 64] &= !(1 << (partition % 64));
        }
    }

    pub fn note(&mut self, change: &Change, partition: usize) -> Option<Doubt> {
        let is_other = self.name.replace(change.table).is_some_and(|name| name != change.table);
        let (past, bit) = (&mut self.past[partition / 64], 1 << (partition % 64));
        if change.kind == Kind::Listed {
            let place = change.moment.place.iter().fold(0, |hash, part| mix(hash ^ part)) as u32;
            if self.snapshot.replace(place).is_some_and(|first| first != place) || *past & bit != 0 {
                return Some(SECOND_SNAPSHOT);
            }
        } else {
            *past |= bit;
            self.marks.note(partition, change.moment);
        }
        is_other.then_some(OTHER_TABLE)
    }
}

pub struct Table {
    pub shown: Shown,
    pub horizons: Horizons,
    /// Why the last record cannot be told from a repeat, if that matters.
    pub lack: Option<Lack>,
    recent: Recent,
    /// With `--row-key`.
    rows: Option<Rows>,
    /// For each graph, a checksum of those.
    sums: Vec<u32>,
    /// For each partition, the number of its current run of records without a gap, the time of the first commit in that, and its latest change.
    runs: BTreeMap<usize, (u32, u64, Moment)>,
    run_count: u32,
    /// For each partition whose last record is a delete, the hash of that edge.
    just_deleted: BTreeMap<usize, u128>,
    /// For each graph, when a row last left the map, and its ends. An update of the primary key is a delete and an insert.
    just_removed: Vec<Option<(Moment, [String; 2])>>,
    /// Whether it has been given every row that the topic ever had.
    is_whole: bool,
    snapshot: Option<Moment>,
    /// When Debezium last read a row for that.
    listed_ms: Option<u64>,
}

/// Where a record is.
#[derive(Clone, Copy)]
pub struct Spot {
    pub partition: usize,
    pub is_only_partition: bool,
}

impl Table {
    /// It remembers the last change of at least `row_count` rows.
    pub fn new(decoder: &Decoder, row_count: usize) -> Self {
        Self {
            shown: Shown::default(),
            horizons: Horizons::default(),
            lack: None,
            recent: Recent::new(row_count),
            rows: decoder.has_row_key().then(Rows::default),
            sums: vec![0; decoder.graphs().len()],
            runs: BTreeMap::new(),
            run_count: 0,
            just_deleted: BTreeMap::new(),
            just_removed: vec![None; decoder.graphs().len()],
            is_whole: true,
            snapshot: None,
            listed_ms: None,
        }
    }

    /// The checksum of a graph's rows, if those are kept.
    pub fn sum(&self, graph: usize) -> Option<u32> {
        self.rows.as_ref().map(|_| self.sums[graph])
    }

    /// Notes that records may be missing before the partition's next.
    pub fn note_gap(&mut self, partition: usize) {
        self.is_whole = false;
        self.runs.remove(&partition);
        self.just_deleted.remove(&partition);
    }

    /// Turns the decoded `updates` of a record into what its `change` does to the graphs that it `is_due` for.
    /// It says why the feed must stop before this record, if it must.
    pub fn take(
        &mut self,
        decoder: &Decoder,
        spot: Spot,
        change: Option<Change>,
        is_due: impl Fn(usize) -> bool,
        updates: &mut Vec<Routed>,
    ) -> Result<Option<Doubt>> {
        self.lack = None;
        if self.recent.turn() {
            self.horizons.turn(&self.shown.marks);
        }
        let just_deleted = self.just_deleted.remove(&spot.partition);
        let Some(change) = change else {
            // The tombstone after a delete says nothing new, and is a repeat if that is.
            if self.rows.is_some()
                || matches!(&updates[..], [only] if only.1.update.op == Op::Delete && Some(decoder.edge_hash(only)) == just_deleted)
            {
                updates.clear();
            } else if !updates.is_empty() {
                self.note_gap(spot.partition);
            }
            return Ok(None);
        };
        let doubt = self.shown.note(&change, spot.partition);
        if change.kind == Kind::Listed {
            self.snapshot = Some(change.moment);
            self.listed_ms = self.listed_ms.max(change.made_ms);
        }
        let (number, first_ms, latest) = self.runs.entry(spot.partition).or_insert_with(|| {
            self.run_count = self.run_count.wrapping_add(1);
            (self.run_count, change.moment.time_ms, Moment::default())
        });
        if change.kind != Kind::Listed {
            let is_later = change.is_binlogged && change.moment.place > latest.place;
            let time_ms = change.moment.time_ms.max(if is_later { latest.time_ms } else { 0 });
            *latest = max_by_key(*latest, Moment { time_ms, ..change.moment }, |moment| (moment.time_ms, moment.place));
        }
        let lack = self.horizons.lack(spot.partition, change.moment).filter(|_| change.kind != Kind::Listed);
        let has_millisecond = lack.is_none() && (self.is_whole || *first_ms < change.moment.time_ms);
        let run = Run { number: *number, has_millisecond, latest: *latest };
        let own_doubt = match self.rows {
            Some(_) => self.take_by_key(decoder, spot, run, &change, is_due, updates)?,
            None => self.take_by_edge(decoder, spot, run, change, is_due, updates),
        };
        let deletes = updates.iter().any(|(_, it)| it.update.op == Op::Delete);
        self.lack = lack.or(self.lack).filter(|&lack| deletes || !matches!(lack, Lack::Discarded | Lack::Order));
        if !change.is_placed {
            self.lack = Some(Lack::Place);
        }
        Ok(doubt.or(own_doubt))
    }

    /// Does [`Recent::admit`], and notes if that is a change which may be a repeat.
    fn admit(&mut self, row: u128, change: &Change, run: Run, is_alive: bool) -> bool {
        let was_unsure = !is_alive
            && self.recent.get(row).is_some_and(|last| last.is_alive && last.is_unsure && last.moment == change.moment);
        self.lack = self.lack.or(was_unsure.then_some(Lack::Discarded));
        let has_had = self.recent.has_had(row, change);
        let is_admitted = self.recent.admit(row, change, run, is_alive);
        self.lack = self.lack.or((has_had && is_admitted).then_some(Lack::Order));
        is_admitted
    }

    fn take_by_edge(
        &mut self,
        decoder: &Decoder,
        spot: Spot,
        run: Run,
        change: Change,
        is_due: impl Fn(usize) -> bool,
        updates: &mut Vec<Routed>,
    ) -> Option<Doubt> {
        // Its new row is set aside.
        self.is_whole &= change.kind == Kind::Deleted || updates.iter().any(|(_, it)| it.update.op == Op::Insert);
        let (mut doubt, mut has_old) = (None, matches!(change.kind, Kind::Updated | Kind::Deleted));
        updates.retain(|routed| {
            // An update that keeps its edge has only the insert.
            let (is_old, is_insert) = (std::mem::take(&mut has_old), routed.1.update.op == Op::Insert);
            is_due(routed.0) && {
                let edge = decoder.edge_hash(routed);
                // The two directions of an undirected edge are two rows, even if the records have no key.
                let change =
                    Change { record_key: change.record_key ^ u32::from(routed.1.ends().is_sorted()), ..change };
                let is_stranger = is_old && self.recent.get(edge).is_none() && self.must_be_known(&change);
                doubt = doubt.or(is_stranger.then_some(NO_ROW)).or(self.second_row(edge, run, &change));
                self.just_deleted.extend((change.kind == Kind::Deleted).then_some((spot.partition, edge)));
                self.admit(edge, &change, run, is_insert)
            }
        });
        doubt
    }

    fn take_by_key(
        &mut self,
        decoder: &Decoder,
        spot: Spot,
        run: Run,
        change: &Change,
        is_due: impl Fn(usize) -> bool,
        updates: &mut Vec<Routed>,
    ) -> Result<Option<Doubt>> {
        let insert = updates.pop();
        let old = matches!(change.kind, Kind::Updated | Kind::Deleted).then_some(change.old_key);
        let new = (change.kind != Kind::Deleted).then_some(change.new_key);
        if [old, new].contains(&Some(None)) {
            fatal!("a row lacks a column of --row-key");
        }
        let (mut doubt, mut is_known) = (None, old.is_none());
        for (index, graph) in decoder.graphs().iter().enumerate() {
            if !is_due(index) {
                is_known = true;
                continue;
            }
            // Partitions have no order among them. A row that moves is deleted from one, and inserted into another.
            let home = xxh3_128_with_seed(graph.name().as_bytes(), spot.partition as u64);
            let [old, new] = [old, new].map(|key| Some(key?? ^ home));
            doubt = doubt.or(new.and_then(|key| self.second_row(key, run, change)));
            is_known |= old.is_some_and(|key| self.recent.get(key).is_some());
            let gone = old.filter(|&key| old != new && self.admit(key, change, run, false));
            let new = new.filter(|&key| self.admit(key, change, run, true));
            let mut own = insert.clone().filter(|routed| new.is_some() && routed.0 == index);
            if let Some(key) = gone.or(new)
                && !self.restore_ends(decoder, index, key, change, own.as_mut().map(|own| &mut own.1))?
            {
                return Ok(Some(NO_END));
            }
            let own = own.map(|routed| (decoder.edge_hash(&routed), routed));
            let own = own.as_ref();
            let (rows, sum) = (self.rows.as_mut().expect("it has a key"), &mut self.sums[index]);
            if let Some(key) = old {
                is_known = is_known || rows.has(key)?;
            }
            for key in gone.into_iter().chain(new) {
                // An edge that stays is not deleted, as that ends a claim.
                let left = rows.remove(key, sum)?.filter(|(edge, _)| own.is_none_or(|own| own.0 != *edge));
                updates.extend(left.map(|(_, update)| (index, update)));
            }
            if let Some(key) = new.filter(|_| own.is_some() || insert.is_none()) {
                rows.add(key, own.map(|(edge, routed)| (*edge, &routed.1)), sum)?;
                updates.extend(own.map(|(_, routed)| routed.clone()));
            }
        }
        // It may be in another partition, and would keep its edge there.
        let may_be_elsewhere = !(spot.is_only_partition || change.has_old_ends && self.may_be_in_snapshot(change));
        let is_stranger = !is_known && (may_be_elsewhere || self.must_be_known(change));
        Ok(doubt.or(is_stranger.then_some(NO_ROW)))
    }

    /// Gives `insert` the ends that the row `key` has had, where it has the placeholder. It says whether those are known,
    /// and make an edge.
    fn restore_ends(
        &mut self,
        decoder: &Decoder,
        graph: usize,
        key: u128,
        change: &Change,
        insert: Option<&mut NamedUpdate>,
    ) -> Result<bool> {
        // The snapshot may have a later row under this key.
        let is_sure = !self.may_be_in_snapshot(change);
        let (rows, removed) = (self.rows.as_mut().expect("it has a key"), &mut self.just_removed[graph]);
        if change.kind == Kind::Deleted {
            *removed = rows.names(key)?.filter(|_| is_sure).map(|names| (change.moment, names));
        }
        let is_missing = |name: &str| decoder.placeholder.is(name.as_bytes());
        let Some(insert) =
            insert.filter(|insert| insert.names().is_some_and(|names| names.into_iter().any(is_missing)))
        else {
            return Ok(true);
        };
        let moved = removed.take().filter(|(moment, _)| change.kind == Kind::Inserted && *moment == change.moment);
        let (Some(old), Some(new)) = (moved.map(|(_, names)| names).or(rows.names(key)?), insert.names()) else {
            return Ok(false);
        };
        let [src, dst] = [0, 1].map(|end| if is_missing(new[end]) { &old[end] } else { new[end] });
        let is_edge = src != dst || decoder.graphs()[graph].definition.is_matching();
        *insert = NamedUpdate::new(insert.update, src, dst);
        Ok(is_edge)
    }

    /// Whether the snapshot may show `change` already.
    ///
    /// Unless Debezium has just made its slot, it reads the rows as they are some time after the snapshot's place.
    /// What commits in between also comes as a change, so a row's first change need not fit the snapshot.
    fn may_be_in_snapshot(&self, change: &Change) -> bool {
        self.listed_ms.is_some_and(|listed_ms| change.moment.time_ms <= listed_ms.saturating_add(CLOCK_LEAD_MS_MAX))
    }

    /// Whether the old row of `change` has surely been seen. Changes may begin a little before the snapshot, or without one.
    fn must_be_known(&self, change: &Change) -> bool {
        let follows_snapshot = self.snapshot.is_some_and(|snapshot| snapshot.is_well_before(change.moment))
            && !self.may_be_in_snapshot(change);
        self.is_whole && !self.recent.may_have_forgotten() && (follows_snapshot || change.is_old_blank)
    }

    fn second_row(&self, row: u128, run: Run, change: &Change) -> Option<Doubt> {
        let last = self.recent.get(row).filter(|last| last.is_alive && last.run == run.number)?;
        // Within a snapshot or a transaction, only another key tells a second row from a repeat.
        let is_other = last.key != change.record_key;
        let is_second = match change.kind {
            Kind::Listed => is_other,
            Kind::Inserted if last.may_be_listed && self.may_be_in_snapshot(change) => false,
            Kind::Inserted => {
                last.moment.is_well_before(change.moment) || is_other && last.moment.is_before(change.moment)
            }
            _ => false,
        };
        is_second.then_some(SECOND_ROW)
    }
}

#[cfg(test)]
mod cases;
#[cfg(test)]
mod shared_places;
#[cfg(test)]
mod tests;
