//! What a record of Debezium's says of its rows, beyond their edges.

use roundhouse_client::Op;
use roundhouse_model::Shape;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Decoder, Object, Routed, is_blank, spelt_out, unless_null};

/// The fields of `source` that say where a change is in the log of MySQL, SQL Server or Oracle.
const LOG_PLACE: [&str; 4] = ["pos", "row", "change_lsn", "scn"];
/// This bit is set in a [`Change::place`] that is a hash of those, and so has no order.
const HASHED: u64 = 1 << 63;

/// A change to one row. A row whose ends are bad is left out.
pub struct Change {
    pub old: Option<Image>,
    pub new: Option<Image>,
    pub key: RowKey,
    /// Its place in the database's log, which a repeat has too. It is 0 if the record does not say.
    pub place: u64,
    /// When the database made it, or 0.
    pub time_ms: u64,
    pub is_snapshot: bool,
}

impl Change {
    /// Whether it is known to come before a change with that place and time. A new server's log may begin at a lesser place.
    pub fn is_before(&self, place: u64, time_ms: u64) -> bool {
        0 < self.place && self.place < place && place < HASHED && self.time_ms <= time_ms
    }

    /// Whether it is known to come after such a change.
    pub fn is_after(&self, place: u64, time_ms: u64) -> bool {
        place < self.place && self.place < HASHED && time_ms <= self.time_ms
    }
}

/// What a record's key says of which row it is.
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum RowKey {
    /// The table has no primary key.
    Missing,
    /// It has no columns but the edge's. That may be the primary key, or be chosen by `message.key.columns`.
    OfEdge,
    /// The hash of its other columns.
    Other(u64),
}

/// A row before or after a change.
pub struct Image {
    /// The delete or the insert of its edge. A new row whose weight is bad has the delete.
    pub update: Routed,
    /// Whether the graph is undirected, and the greater end comes first.
    pub is_reversed: bool,
    /// All but the edge's, unless the record lacks the row.
    pub columns: Option<Vec<Column>>,
}

pub struct Column {
    pub name_hash: u64,
    /// Of its name and its value.
    pub hash: u64,
    pub is_blank: bool,
    /// A null or a weight is no part of a primary key.
    pub may_be_key: bool,
}

impl Decoder {
    #[cfg(feature = "kafka")]
    pub fn is_debezium(&self) -> bool {
        self.mapping.format == super::Format::Debezium
    }

    /// A hash of an update's edge and its graph.
    pub fn edge_hash(&self, (graph, update): &Routed) -> u128 {
        let (graph, [src, dst]) = (&self.graphs[*graph], update.ends());
        let (src, dst) = graph.definition.shape().ordered(src, dst);
        xxhash_rust::xxh3::xxh3_128(format!("{}\n{src}\n{dst}", graph.name()).as_bytes())
    }

    /// See [`Image::is_reversed`].
    pub fn is_reversed(&self, (graph, update): &Routed) -> bool {
        self.graphs[*graph].definition.shape() == Shape::Undirected && !update.ends().is_sorted()
    }

    /// The change in a record of Debezium's, if it has one.
    pub fn change(&self, key: Option<&[u8]>, value: Option<&[u8]>) -> Option<Change> {
        let value = unless_null(value)?;
        let change = Object::payload(value).ok()?;
        let op = change.field("op")?;
        let (has_old, has_new) = (matches!(op, b"u" | b"d"), matches!(op, b"c" | b"r" | b"u"));
        let updates = |key, change: &Object, ops: &[Op]| {
            let new = change.object("after").filter(|_| has_new);
            let new = new.and_then(|row| ops.iter().find_map(|&op| self.update(Some(op), |name| row.field(name)).ok()));
            (has_old.then(|| self.old_row(key, change).ok()).flatten(), new)
        };
        let (mut old, mut new) = updates(key, &change, &[Op::Insert]);
        if (old.is_some(), new.is_some()) != (has_old, has_new) {
            let (plain_key, plain) = (key.and_then(spelt_out), spelt_out(value));
            let plain = Object::payload(plain.as_deref().unwrap_or(value)).ok()?;
            (old, new) = updates(plain_key.as_deref().or(key), &plain, &[Op::Insert, Op::Delete]);
        }
        let image = |update: Routed, name| Image {
            is_reversed: self.is_reversed(&update),
            update,
            columns: change.object(name).map(|row| self.columns(&row)),
        };
        let key = match key.and_then(|key| Object::payload(key).ok()).map(|key| self.columns(&key)) {
            None => RowKey::Missing,
            Some(columns) if columns.is_empty() => RowKey::OfEdge,
            Some(columns) => RowKey::Other(columns.iter().fold(0, |all, column| all ^ column.hash)),
        };
        // An incremental snapshot has no place of its own.
        let source = change.object("source").filter(|source| source.field("snapshot") != Some(b"incremental"));
        let place = LOG_PLACE.iter().filter_map(|name| source.as_ref()?.field(name));
        let number = |name| str::from_utf8(source.as_ref()?.field(name)?).ok()?.parse().ok();
        Some(Change {
            old: old.map(|update| image(update, "before")),
            new: new.map(|update| image(update, "after")),
            key,
            place: number("lsn").unwrap_or_else(|| place.fold(0, |hash, text| xxh3_64_with_seed(text, hash) | HASHED)),
            time_ms: number("ts_ms").unwrap_or(0),
            is_snapshot: op == b"r",
        })
    }

    fn columns(&self, row: &Object) -> Vec<Column> {
        let has_cost = self.graphs.iter().all(|graph| graph.has_costs()) && row.field("cost").is_some();
        let weight = self.mapping.weight.as_deref().unwrap_or(if has_cost { "cost" } else { "weight" });
        let others = row.0.iter().filter(|(name, _)| !self.is_of_edge(name));
        Vec::from_iter(others.map(|(name, value)| {
            let name_hash = xxh3_64_with_seed(name.0.as_bytes(), 0);
            Column {
                name_hash,
                hash: xxh3_64_with_seed(value.get().as_bytes(), name_hash),
                is_blank: is_blank(value),
                may_be_key: value.get() != "null" && !name.0.eq_ignore_ascii_case(weight),
            }
        }))
    }

    /// What to do if the records do not show which edges a table has.
    #[cfg(feature = "kafka")]
    pub fn how_to_vouch(&self) -> String {
        let is_undirected = self.graphs.iter().any(|graph| graph.definition.shape() == Shape::Undirected);
        let one_way = if is_undirected { " and no edge has a row for each direction," } else { "" };
        format!(
            "If the table's primary key is ({0}), or it has REPLICA IDENTITY FULL and a unique index on ({0}), and that key \
             or index is not deferrable,{one_way} give --trust-table. If not, make it so, and feed a new graph from a new topic",
            self.edge_fields()
        )
    }
}
