//! What a record of Debezium's says beyond its edges: which row it is of, and where it is in the database's log.

use serde_json::value::RawValue;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::{Decoder, Format, Object, Routed, is_blank, unless_null};

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// A row of a snapshot that lists the whole table.
    Listed,
    /// A row as it is now, which may be new or not: one of an incremental snapshot. It has no [`Moment`].
    Stated,
    Inserted,
    Updated,
    Deleted,
}

impl Kind {
    fn of(op: &[u8], is_incremental: bool) -> Option<Self> {
        match op {
            b"r" if is_incremental => Some(Self::Stated),
            b"r" => Some(Self::Listed),
            b"c" => Some(Self::Inserted),
            b"u" => Some(Self::Updated),
            b"d" => Some(Self::Deleted),
            _ => None,
        }
    }
}

/// A change's place in the database's log, and the time of its commit. A repeat has the same. What a record does not say is 0.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Moment {
    pub place: [u64; 3],
    pub time_ms: u64,
}

impl Moment {
    pub fn is_known(self) -> bool {
        self.place != [0; 3] && self.time_ms != 0
    }

    /// Neither part is enough alone. Clocks go back, and a new server's log may begin at a lesser place.
    pub fn is_before(self, other: Self) -> bool {
        self.is_known() && self.place < other.place && self.time_ms <= other.time_ms
    }

    /// Whether it was also committed before.
    pub fn is_well_before(self, other: Self) -> bool {
        self.is_before(other) && self.time_ms < other.time_ms
    }

    fn of<'a>(field: impl Fn(&str) -> Option<&'a [u8]>, time_ms: Option<&[u8]>) -> Self {
        let text = |name| str::from_utf8(field(name)?).ok();
        let number = |name| number_in(field(name));
        let postgres_or_oracle = || Some([0, 0, number("lsn").or_else(|| number("scn"))?]);
        // `row` orders nothing. The statements of a compressed transaction share one `pos`, and each counts its rows from 0.
        let mysql = || Some([text("file")?.rsplit('.').next()?.parse().ok()?, number("pos")?, 0]);
        let sql_server = || {
            let parts = text("change_lsn")?.split(':').map(|part| u64::from_str_radix(part, 16).ok());
            parts.collect::<Option<Vec<_>>>()?.try_into().ok()
        };
        Self {
            place: postgres_or_oracle().or_else(mysql).or_else(sql_server).unwrap_or_default(),
            time_ms: number_in(time_ms).unwrap_or(0),
        }
    }
}

fn number_in(field: Option<&[u8]>) -> Option<u64> {
    str::from_utf8(field?).ok()?.parse().ok()
}

/// A change to one row.
#[derive(Clone, Copy)]
pub struct Change {
    pub kind: Kind,
    pub moment: Moment,
    /// Whether a repeat can be told by that. For a snapshot's row, which orders nothing: whether later changes will have one.
    pub is_placed: bool,
    /// Whether a delete would be a record like this one. Most ways of unwrapping rows drop it, or leave only a tombstone.
    pub keeps_deletes: bool,
    /// If other changes of its row may have the same place, a hash of what it says. That is so in all databases but Postgres.
    pub content: Option<u32>,
    /// Whether its place is in MySQL's log. That is in the order of the commits, and its times are those at which statements began.
    pub is_binlogged: bool,
    /// When Debezium made the record, by its own clock. An unwrapped row that does not say may be from any time to come.
    pub made_ms: Option<u64>,
    /// A hash of the names of its table, and of its key's columns.
    pub table: u32,
    /// A hash of the values in the record's key.
    pub record_key: u32,
    /// Hashes of the row's values of `--row-key` before and after, where the record has them.
    pub old_key: Option<u128>,
    pub new_key: Option<u128>,
    /// Whether all that identifies the old row is what Debezium puts for columns that were not logged.
    pub is_old_blank: bool,
    /// Whether its old row has both ends.
    pub has_old_ends: bool,
}

fn hash<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> u128 {
    let mut hasher = Xxh3::new();
    parts.into_iter().flat_map(|part| [part, b"\n"]).for_each(|part| hasher.update(part));
    hasher.digest128()
}

/// The [`Change::content`] of a record with these fields.
fn content<'a>(lsn: Option<&[u8]>, row: Option<&'a [u8]>, fields: impl Iterator<Item = &'a RawValue>) -> Option<u32> {
    lsn.is_none().then(|| hash(fields.map(|field| field.get().as_bytes()).chain(row)) as u32)
}

impl Decoder {
    /// A hash of an update's edge and its graph.
    pub fn edge_hash(&self, (graph, update): &Routed) -> u128 {
        let (graph, [src, dst]) = (&self.graphs[*graph], update.ends());
        let (src, dst) = graph.definition.shape().ordered(src, dst);
        xxh3_128(format!("{}\n{src}\n{dst}", graph.name()).as_bytes())
    }

    /// The change in a record, if that is one of Debezium's.
    pub fn change(&self, key: Option<&[u8]>, value: Option<&[u8]>) -> Option<Change> {
        let (change, key) = (Object::payload(unless_null(value)?).ok()?, key.and_then(|key| Object::payload(key).ok()));
        let key_names = key.iter().flat_map(|key| key.0.keys()).map(|name| name.0.as_bytes());
        let key_values = key.iter().flat_map(|key| key.0.keys().filter_map(|name| key.field(&name.0)));
        let record_key = hash(key_values) as u32;
        if self.mapping.format != Format::Debezium {
            let added = |name: &str| change.field(&format!("__source_{name}")).or(change.field(&format!("__{name}")));
            let (op, moment) = (change.field("__op"), Moment::of(added, change.field("__source_ts_ms")));
            // In Postgres, only the row of an incremental snapshot has no place. In other databases it passes for a whole one's.
            let has_no_lsn = ["__lsn", "__source_lsn"].iter().any(|name| change.entry(name) == Some(None));
            let kind = match super::is_deleted(|name| change.entry(name))? {
                true => Some(Kind::Deleted),
                false => op.and_then(|op| Kind::of(op, has_no_lsn || added("snapshot") == Some(b"incremental"))),
            };
            let kind = kind.unwrap_or(Kind::Stated);
            return Some(Change {
                kind,
                moment: if kind == Kind::Stated { Moment::default() } else { moment },
                is_placed: op.is_some_and(|op| moment.is_known() || op == b"r" && moment.time_ms != 0),
                keeps_deletes: change.field("__deleted").is_some(),
                content: content(
                    added("lsn"),
                    added("row"),
                    change.0.iter().filter(|(name, _)| !name.0.starts_with("__ts")).map(|(_, value)| *value),
                ),
                is_binlogged: added("pos").is_some(),
                made_ms: Some(number_in(change.field("__ts_ms")).unwrap_or(u64::MAX)),
                table: hash(key_names) as u32,
                record_key,
                old_key: None,
                new_key: None,
                is_old_blank: self.has_blank_identity(&change),
                has_old_ends: false,
            });
        }
        let [source, before, after] = ["source", "before", "after"].map(|name| change.object(name));
        let source = |name: &str| source.as_ref()?.field(name);
        let is_incremental = source("snapshot") == Some(b"incremental");
        let kind = Kind::of(change.field("op")?, is_incremental)?;
        let row_key = |row: &Option<Object>| {
            let value = |name: &String| {
                let entry = self.placeholder.entry(row.as_ref()?, before.as_ref(), name);
                entry.filter(|_| !self.placeholder.fills(entry))?
            };
            let values = self.mapping.row_key.iter().map(value);
            values.collect::<Option<Vec<_>>>().map(hash)
        };
        let moment = if is_incremental { Moment::default() } else { Moment::of(source, source("ts_ms")) };
        Some(Change {
            kind,
            moment,
            // A snapshot of SQL Server has only the place of a commit.
            is_placed: moment.is_known() || is_incremental || kind == Kind::Listed && source("commit_lsn").is_some(),
            keeps_deletes: true,
            content: content(
                source("lsn"),
                source("row"),
                ["op", "before", "after"].into_iter().filter_map(|name| change.raw(name)),
            ),
            is_binlogged: source("pos").is_some(),
            made_ms: number_in(change.field("ts_ms")),
            table: hash(["schema", "table"].into_iter().filter_map(source).chain(key_names)) as u32,
            record_key,
            // An update has no old row if its key stays.
            old_key: row_key(&before).or_else(|| row_key(&key)).or_else(|| row_key(&after)),
            new_key: row_key(&after),
            is_old_blank: before.as_ref().is_some_and(|row| self.has_blank_identity(row)),
            has_old_ends: before.as_ref().is_some_and(|row| {
                [&self.mapping.src, &self.mapping.dst].iter().all(|end| row.raw(end).is_some_and(|end| !is_blank(end)))
            }),
        })
    }

    /// Whether the record of a table's row with this `value` and `change` shows that the topic may lack deletes.
    pub fn may_lack_deletes(&self, value: Option<&[u8]>, change: Option<&Change>, updates: &[Routed]) -> bool {
        let is_bare_row =
            || self.mapping.format != Format::Debezium && unless_null(value).is_some() && !updates.is_empty();
        change.map_or_else(is_bare_row, |change| !change.keeps_deletes)
    }

    pub(super) fn has_blank_identity(&self, row: &Object) -> bool {
        let is_blank = |name: &String| row.raw(name).is_none_or(is_blank);
        match &self.mapping.row_key[..] {
            [] => is_blank(&self.mapping.src) && is_blank(&self.mapping.dst),
            names => names.iter().all(is_blank),
        }
    }
}
