//! The live rows of Debezium's table, so that an edge goes with its last row, and a change that fits no row stops the feed.
//!
//! Only a checksum of them is saved with the offsets. A new connector finds them again by reading the topic up to those.
//! None of this is needed once a delete has shown that the ends are the table's key.
//!
//! After a crash, Debezium repeats its records from some point on. An insert is known for a repeat by its place in the
//! database's log. If a repeated delete takes a newer row, the repeat of that row's insert follows.

use std::collections::VecDeque;
use std::collections::btree_map::{BTreeMap, Entry};

use anyhow::Result;
use roundhouse_client::{NamedUpdate, Op};
use roundhouse_model::mix;
use serde::{Deserialize, Serialize};

use super::records::images::{Change, Column, Image, RowKey};
use super::records::{Decoder, Routed};
use super::scratch::Scratch;

/// How many removals an edge remembers, to know their repeats.
const GONE_MAX: usize = 64;
/// How many edges go on remembering those once they have no row.
const EMPTIED_MAX: usize = if cfg!(test) { 500 } else { 1_000_000 };
/// The size of [`Rows::values`], in words. A collision can only stop the feed.
const VALUE_WORDS: usize = 1 << 22;

/// Why the records do not say which edges the table has.
pub type Doubt = &'static str;
const ZEROS: Doubt = "an old row has zeros for an end, and fits no live row, as without REPLICA IDENTITY FULL";
const NO_ROW: Doubt = "an old row fits no live row, as when an end that was not logged has a default";
const MAY_HAVE_MOVED: Doubt = "an update has no old row, and may have changed an end";
const WHICH_ROW: Doubt = "an old row fits none of its edge's several rows";
const MAY_HAVE_TWIN: Doubt = "a row that is deleted came twice, and may have been two rows";
const MAY_HAVE_REVERSE: Doubt = "a row has its greater end first, so its edge may have another row";
const LOGS_MORE: Doubt = "an old row has more than the ends, unlike another, so those may not always be the key";

/// What is saved of the rows, with a graph's offsets.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Summary {
    /// The checksum of that graph's live rows.
    Sum(u32),
    /// The ends are the table's key.
    Keyed,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Row {
    key: RowKey,
    is_reversed: bool,
    /// Hashes of its columns, and of their names alone.
    content: u64,
    layout: u32,
    /// The [`Change::place`] that wrote it, and when.
    place: u64,
    time_ms: u64,
    /// The number of its insert's [run](Rows::runs).
    run: Option<u32>,
    /// A row that was set aside for its weight has none, and keeps no edge.
    weight: Option<u32>,
    is_from_snapshot: bool,
    /// It may be the same row as another of its edge.
    is_doubtful: bool,
    /// The hash of each column that may be part of a primary key which the records do not name.
    values: Vec<u32>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Edge {
    /// The one that was written last comes last, and gives the edge its weight.
    rows: Vec<Row>,
    /// For the latest rows that went: their content and the place that removed them, and the place and the doubt of each equal row that stayed.
    gone: Vec<([u64; 2], BTreeMap<u64, bool>)>,
}

pub struct Rows {
    edges: Scratch<Edge>,
    /// The hashes of the edges that have lost their last row, and remember removals. The oldest comes first.
    emptied: VecDeque<u128>,
    /// For each graph.
    sums: Vec<u32>,
    is_keyed: bool,
    /// Whether any row [was reversed](Image::is_reversed). A key of the ends then allows an edge two rows.
    has_reversed: bool,
    /// Whether an old row has had more than the ends. A key of the ends then came later, and says nothing of earlier records.
    has_logged_more: bool,
    /// Whether an update without its old row has come for an edge that had no row.
    pub has_unlisted_row: bool,
    /// Whether an update has come without its old row, so that the table does not log whole rows.
    lacks_old_rows: bool,
    /// Whether it logs the ends all the same, so that no update changes them unseen.
    logs_ends: bool,
    /// The columns that are no part of the primary key, by their names' hashes. An update without its old row gave each a value
    /// that no row had had. This has that value's hash, and the update's place and time.
    beside_key: BTreeMap<u64, [u64; 3]>,
    /// A bit for each of the [`Row::values`] that any row has had.
    values: Vec<u64>,
    /// For each partition, the latest place, and the number of the unbroken run of records that have it.
    runs: BTreeMap<usize, (u64, u32)>,
    /// For each partition, the greatest place so far. A change beyond it is no repeat.
    furthest: BTreeMap<usize, u64>,
}

/// The [`Row::content`] and the [`Row::layout`] of a row.
fn hashes(image: &Image) -> (u64, u32) {
    let add = |(content, layout), column: &Column| (content ^ column.hash, layout ^ column.name_hash as u32);
    image.columns.iter().flatten().fold((image.is_reversed.into(), 0), add)
}

/// The columns that may be part of a primary key which the records do not name.
fn possible_key<'a>(change: &Change, image: &'a Image) -> impl Iterator<Item = &'a Column> {
    image.columns.iter().flatten().filter(|column| column.may_be_key && change.key == RowKey::OfEdge)
}

/// Whether an old row has the ends of its key, and blanks for all else.
fn has_only_ends(change: &Change, old: &Image) -> bool {
    old.columns.is_some() && !has_more_than_ends(old) && zero_count(&old.update.1) == 0 && change.key == RowKey::OfEdge
}

fn has_more_than_ends(old: &Image) -> bool {
    old.columns.iter().flatten().any(|column| !column.is_blank)
}

fn zero_count(named: &NamedUpdate) -> usize {
    let numbers = [named.update.src, named.update.dst].map(|id| id == 0);
    let is_zero = |name: &str| matches!(name, "0" | "00000000-0000-0000-0000-000000000000");
    named.names().map_or(numbers, |names| names.map(is_zero)).into_iter().filter(|&is_zero| is_zero).count()
}

/// The word and the bit of [`Rows::values`] for a value.
fn bit(value: u32) -> (usize, u64) {
    (value as usize / 64 % VALUE_WORDS, 1 << (value % 64))
}

impl Row {
    fn of(change: &Change, image: &Image) -> Self {
        let ((content, layout), update) = (hashes(image), image.update.1.update);
        Self {
            key: change.key,
            is_reversed: image.is_reversed,
            content,
            layout,
            place: change.place,
            time_ms: change.time_ms,
            run: None,
            weight: (update.op == Op::Insert).then_some(update.weight),
            is_from_snapshot: change.is_snapshot,
            is_doubtful: false,
            values: possible_key(change, image).map(|column| column.hash as u32).collect(),
        }
    }

    /// Two equal rows of a snapshot, or of two places in the log, are not one row.
    fn may_repeat(&self, other: &Self) -> bool {
        let is_one_change = !self.is_from_snapshot && self.place == other.place;
        self.content == other.content && (is_one_change || self.is_from_snapshot != other.is_from_snapshot)
    }

    fn has_key_of(&self, change: &Change, image: &Image) -> bool {
        (self.key, self.is_reversed) == (change.key, image.is_reversed)
    }
}

impl Edge {
    fn good_rows(&self) -> impl DoubleEndedIterator<Item = &Row> {
        self.rows.iter().filter(|row| row.weight.is_some())
    }

    fn sum(&self, hash: u128) -> u32 {
        self.good_rows().fold(0, |sum, row| sum.wrapping_add(mix(hash as u64 ^ row.content) as u32))
    }

    fn add(&mut self, mut row: Row) {
        let is_named = matches!(row.key, RowKey::Other(_));
        let twin = self.rows.iter().rposition(|live| (live.content, live.place) == (row.content, row.place));
        let twin = twin.or_else(|| self.rows.iter().rposition(|live| live.content == row.content));
        match twin.map(|at| (at, self.rows[at].place == row.place)) {
            None if row.weight.is_none() => {}
            // An incremental snapshot may leave out a new row, and cannot be told from the one before it.
            None if row.is_from_snapshot && row.place == 0 => {
                let may_be_it = |live: &Row| (live.key, live.is_reversed) == (row.key, row.is_reversed);
                if let Some(at) = self.rows.iter().position(|live| may_be_it(live) && live.layout != row.layout) {
                    self.rows.remove(at);
                }
                for live in &mut self.rows {
                    live.is_doubtful |= may_be_it(live);
                }
            }
            // A snapshot lists rows again, perhaps with other columns.
            None if row.is_from_snapshot => {
                self.rows.retain(|live| live.key != row.key || (live.place, live.layout) == (row.place, row.layout));
            }
            // So may a repeat have, if Debezium was restarted with other settings.
            None => self.rows.retain(|live| row.place == 0 || live.place != row.place || live.layout == row.layout),
            Some((at, _)) if is_named => drop(self.rows.remove(at)),
            // All the rows of a snapshot have one place, and so may those of a bulk insert. A delete takes the later one.
            Some((at, _)) if row.run.is_some() && self.rows[at].run == row.run => self.rows[at].is_doubtful = true,
            Some((at, is_repeat)) if is_repeat || row.is_from_snapshot => {
                row.is_doubtful = self.rows.remove(at).is_doubtful
            }
            // The changes may begin a little before the snapshot.
            Some((at, _)) => self.rows[at].is_doubtful |= self.rows[at].is_from_snapshot,
        }
        self.rows.reserve_exact(1);
        self.rows.push(row);
    }

    /// Removes the row that `old` is in every column. Says whether there is one, or was when this change first came.
    fn remove_equal(&mut self, change: &Change, old: &Image) -> bool {
        let Some((content, _)) = old.columns.is_some().then(|| hashes(old)) else { return false };
        let stayed = self.gone.iter().find(|gone| gone.0 == [content, change.place]).map(|gone| &gone.1);
        // A column may have been added since the row was written.
        let is_equal = |row: &Row| {
            row.content == content || old.columns.iter().flatten().any(|added| row.content ^ added.hash == content)
        };
        // Such a row may have been taken and inserted again by repeats.
        for row in self.rows.iter_mut().filter(|row| is_equal(row)) {
            row.is_doubtful |= stayed.is_some_and(|places| places.get(&row.place) == Some(&true));
        }
        let fits = |row: &Row| is_equal(row) && stayed.is_none_or(|places| !places.contains_key(&row.place));
        // The doubt must stay with the row that is left.
        let sure = self.rows.iter().rposition(|row| fits(row) && !row.is_doubtful);
        let Some(at) = sure.or_else(|| self.rows.iter().rposition(fits)) else { return stayed.is_some() };
        self.rows.remove(at);
        // Otherwise a repeat does no harm.
        if stayed.is_none() && (!self.rows.is_empty() || zero_count(&old.update.1) > 0) {
            let equals = self.rows.iter().filter(|row| is_equal(row)).map(|row| (row.place, row.is_doubtful));
            self.gone.truncate(GONE_MAX - 1);
            self.gone.insert(0, ([content, change.place], equals.filter(|_| change.place != 0).collect()));
        }
        true
    }

    /// Removes the only row that `old` can be, although its columns were not logged, or have been altered since.
    fn remove_by_key(&mut self, change: &Change, old: &Image) -> Result<Option<Row>, Doubt> {
        let may_be_it = |row: &mut Row| {
            row.has_key_of(change, old) && (row.is_from_snapshot || !change.is_before(row.place, row.time_ms))
        };
        let mut candidates = Vec::from_iter(self.rows.extract_if(.., may_be_it));
        let row = candidates.pop();
        // A table that logs only its key has no equal rows, and if that key is the ends, no others at all. Those are repeats.
        let is_repeat = |other: &Row| row.as_ref().is_some_and(|row| row.may_repeat(other));
        candidates.retain(|other| other.layout != hashes(old).1 || !(has_only_ends(change, old) || is_repeat(other)));
        let has_logged_another = has_more_than_ends(old);
        let may_be_filled_in = match zero_count(&old.update.1) {
            0 => false,
            count => row.as_ref().is_none_or(|row| {
                row.layout == hashes(old).1 && (has_logged_another || count == 2 && !row.values.is_empty())
            }),
        };
        if may_be_filled_in && old.columns.is_some() {
            return Err(ZEROS);
        }
        // The changes may be to a row that the snapshot no longer had, or that an incremental one has yet to list.
        let may_be_unlisted = |row: &Row| {
            let is_other = has_logged_another && change.new.as_ref().is_none_or(|new| hashes(new).0 != row.content);
            is_other && (row.is_from_snapshot && row.place == 0 || change.is_before(row.place, row.time_ms))
        };
        let may_be_another = row.as_ref().is_some_and(|row| self.gone.len() == GONE_MAX || may_be_unlisted(row));
        let is_unsure = may_be_another && !matches!(change.key, RowKey::Other(_));
        if is_unsure || !candidates.is_empty() { Err(WHICH_ROW) } else { Ok(row) }
    }
}

impl Rows {
    pub fn new(graph_count: usize) -> Self {
        let (edges, sums, values) = (Scratch::default(), vec![0; graph_count], vec![0; VALUE_WORDS]);
        Self {
            edges,
            sums,
            emptied: VecDeque::new(),
            is_keyed: false,
            has_reversed: false,
            has_logged_more: false,
            has_unlisted_row: false,
            lacks_old_rows: false,
            logs_ends: false,
            beside_key: BTreeMap::new(),
            values,
            runs: BTreeMap::new(),
            furthest: BTreeMap::new(),
        }
    }

    /// For a table whose key is known to be the ends.
    #[cfg(feature = "kafka")]
    pub fn keyed() -> Self {
        Self { is_keyed: true, ..Self::new(0) }
    }

    pub fn is_keyed(&self) -> bool {
        self.is_keyed
    }

    pub fn summary(&self, graph: usize) -> Summary {
        if self.is_keyed { Summary::Keyed } else { Summary::Sum(self.sums[graph]) }
    }

    /// Applies a record to the rows of the graphs that it `is_due` for, and makes `updates` what it does to their edges.
    pub fn take(
        &mut self,
        decoder: &Decoder,
        partition: usize,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        is_due: impl Fn(usize) -> bool,
        updates: &mut Vec<Routed>,
    ) -> Result<Option<Doubt>> {
        if self.is_keyed {
            let has_other_key = !updates.is_empty() && (key.is_none() || !decoder.may_be_compacted(key, updates));
            let reverse = updates.iter().any(|update| decoder.is_reversed(update)).then_some(MAY_HAVE_REVERSE);
            let deletes = updates.iter().any(|(_, named)| named.update.op == Op::Delete);
            let old = deletes.then(|| decoder.change(key, value)?.old).flatten();
            let more = old.filter(has_more_than_ends).map(|_| LOGS_MORE);
            return Ok(has_other_key.then_some("the table's key is no longer the ends").or(reverse).or(more));
        }
        updates.clear();
        let Some(change) = decoder.change(key, value) else { return Ok(None) };
        let (place, run) = self.runs.entry(partition).or_default();
        *run = run.wrapping_add((std::mem::replace(place, change.place) != change.place).into());
        let run = Some(*run).filter(|_| change.place != 0 && change.old.is_none());
        let furthest = self.furthest.entry(partition).or_default();
        let is_first_sent = change.is_after(*furthest, 0);
        *furthest = change.place.max(*furthest);
        let [old, new] = [&change.old, &change.new].map(|image| {
            image.as_ref().filter(|image| is_due(image.update.0)).map(|image| (image, decoder.edge_hash(&image.update)))
        });
        let (mut doubt, insert) = (None, new.filter(|(new, _)| new.update.1.update.op == Op::Insert));
        if let Some((old, hash)) = old {
            doubt = match &change.new {
                Some(new) if old.columns.is_none() => self.remove_unseen(&change, new, hash)?,
                _ => self.remove(&change, old, hash, is_first_sent)?,
            };
            // An edge that stays is not deleted, as that ends a claim.
            if insert.is_none_or(|(_, new_hash)| new_hash != hash) {
                let (edge, mut update) = (self.edges.entry(hash)?, old.update.clone());
                match edge.good_rows().rfind(|row| !row.is_doubtful).and_then(|row| row.weight) {
                    Some(weight) => (update.1.update.op, update.1.update.weight) = (Op::Insert, weight),
                    None => doubt = doubt.or(edge.good_rows().next().map(|_| MAY_HAVE_TWIN)),
                }
                updates.push(update);
            }
        }
        if let Some((new, hash)) = new {
            for column in possible_key(&change, new) {
                let (word, bit) = bit(column.hash as u32);
                self.values[word] |= bit;
                // The value was not new after all: another partition had it.
                if let Some(&[value, place, time_ms]) = self.beside_key.get(&column.name_hash)
                    && (value == column.hash && change.old.is_none() && !self.logs_ends)
                    && change.is_before(place, time_ms)
                {
                    doubt = Some(MAY_HAVE_MOVED);
                }
            }
            self.has_reversed |= new.is_reversed;
            self.edit(new.update.0, hash, |edge| edge.add(Row { run, ..Row::of(&change, new) }))?;
        }
        updates.extend(insert.map(|(new, _)| new.update.clone()));
        Ok(doubt)
    }

    fn remove(&mut self, change: &Change, old: &Image, hash: u128, is_first_sent: bool) -> Result<Option<Doubt>> {
        // The snapshot may list only the equal row that this change left behind.
        let may_be_twin = |row: &Row| {
            row.is_from_snapshot && row.content == hashes(old).0 && change.is_before(row.place, row.time_ms)
        };
        if !matches!(change.key, RowKey::Other(_)) && self.edges.entry(hash)?.rows.iter().any(may_be_twin) {
            return Ok(Some(WHICH_ROW));
        }
        let unequal = |edge: &mut Edge| (!edge.remove_equal(change, old)).then(|| edge.remove_by_key(change, old));
        let outcome = self.edit(old.update.0, hash, unequal)?;
        // A whole row may be all nulls.
        let had_twin = outcome.is_none() && !self.edges.entry(hash)?.rows.is_empty();
        self.has_logged_more |= had_twin || has_more_than_ends(old);
        let row = match outcome {
            None => return Ok(None),
            Some(Err(doubt)) => return Ok(Some(doubt)),
            Some(Ok(None)) if is_first_sent && change.key == RowKey::OfEdge => return Ok(Some(NO_ROW)),
            Some(Ok(row)) => row,
        };
        let has_ends = row.is_some() && old.columns.is_some() && zero_count(&old.update.1) == 0;
        self.logs_ends |= self.lacks_old_rows && has_ends;
        // The database has logged the ends and nothing else, which it does only for a unique index that is checked at once.
        // A repeat also differs from the row that it meets.
        let is_new = |row: &Row| change.place == 0 || row.is_from_snapshot || change.is_after(row.place, row.time_ms);
        let is_partial = self.lacks_old_rows
            || change.new.is_none() && row.is_some_and(|row| row.layout == hashes(old).1 && is_new(&row));
        if is_partial && has_only_ends(change, old) {
            (self.logs_ends, self.is_keyed) = (true, !self.has_reversed && !self.has_logged_more);
        }
        Ok(None)
    }

    /// Removes the row that an update without its old row has made into `new`.
    fn remove_unseen(&mut self, change: &Change, new: &Image, hash: u128) -> Result<Option<Doubt>> {
        self.lacks_old_rows = true;
        self.has_unlisted_row |= self.edges.entry(hash)?.rows.is_empty();
        // A row that came from another edge would bring its primary key along.
        let mut key = Vec::new();
        for column in possible_key(change, new) {
            let (word, bit) = bit(column.hash as u32);
            match self.beside_key.entry(column.name_hash) {
                Entry::Occupied(_) => {}
                Entry::Vacant(_) if self.values[word] & bit != 0 => key.push(column.hash as u32),
                Entry::Vacant(entry) => _ = entry.insert([column.hash, change.place, change.time_ms]),
            }
        }
        let is_it = |row: &Row| row.has_key_of(change, new) && key.iter().all(|value| row.values.contains(value));
        let is_found = self.edit(new.update.0, hash, |edge| {
            // Several rows with one primary key are repeats.
            let is_found = edge.rows.iter().any(is_it);
            edge.rows.retain(|row| if is_found { !is_it(row) } else { !row.has_key_of(change, new) });
            is_found
        })?;
        Ok((!is_found && !self.logs_ends).then_some(MAY_HAVE_MOVED))
    }

    fn edit<T>(&mut self, graph: usize, hash: u128, edit: impl FnOnce(&mut Edge) -> T) -> Result<T> {
        let edge = self.edges.entry(hash)?;
        let others = self.sums[graph].wrapping_sub(edge.sum(hash));
        let (had_rows, outcome) = (!edge.rows.is_empty(), edit(edge));
        self.sums[graph] = others.wrapping_add(edge.sum(hash));
        if had_rows && edge.rows.is_empty() && !edge.gone.is_empty() {
            self.emptied.push_back(hash);
        }
        for oldest in self.emptied.drain(..self.emptied.len().saturating_sub(EMPTIED_MAX)) {
            let edge = self.edges.entry(oldest)?;
            if edge.rows.is_empty() {
                edge.gone.clear();
            }
        }
        Ok(outcome)
    }
}

#[cfg(test)]
mod tests;
