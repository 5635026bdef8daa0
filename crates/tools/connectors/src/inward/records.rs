//! From the bytes of a Kafka record to updates.

pub mod changes;
#[cfg(feature = "kafka")]
pub mod old_sums;
pub mod placeholder;
#[cfg(feature = "kafka")]
pub mod set_ups;

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use csv_core::ReadFieldResult;
use roundhouse_client::{Body, NamedUpdate, Op};
use roundhouse_model::{Fields, op_named};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::debezium_decimals::spelt_out;
use super::keys::{Key, Keying};
use crate::graphs::{Graph, amount, signed_or_not, unsigned};
use placeholder::Placeholder;

const NO_OLD_ROW: &str = "has the old ends neither in its old row nor in its key, so it does not say which edge went. \
    The table needs REPLICA IDENTITY FULL, or the connector --row-key";
const NO_EDGE_IN_KEY: &str = "has no old row, and its key is not its edge, so it does not say which edge went";
const UNAVAILABLE: &str = "has Debezium's placeholder for an unchanged value, so it does not say which edge it is of. \
    The table needs REPLICA IDENTITY FULL";

/// How records are written.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    /// One object or more, each an update. A record without a value deletes the edge in its key.
    Json,
    /// One line or more, each an update. A record without a value deletes the edge in its key.
    Csv,
    /// Debezium's JSON for a table of edges, with or without the schema.
    Debezium,
}

/// Which field of a record is what.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Records")]
pub struct Mapping {
    /// How the records are written.
    #[arg(long, default_value = "json")]
    format: Format,
    /// The field with the left vertex, or with a route's one end. In JSON, a.b is the field b of the object in a.
    #[arg(long, default_value = "src", value_name = "FIELD")]
    src: String,
    /// The field with the right vertex, or with a route's other end.
    #[arg(long, default_value = "dst", value_name = "FIELD")]
    dst: String,
    /// The field with the weight, which every insert must then have. [default: one named cost, if the graph has costs; or else weight, if it has either]
    #[arg(long, value_name = "FIELD")]
    weight: Option<String>,
    /// The field that says insert, delete, delete_left and so on. [default: one named op; without it, an insert]
    #[arg(long, value_name = "FIELD")]
    op: Option<String>,
    /// The field that names the update's graph, which must be one of --graph.
    #[arg(long, value_name = "FIELD")]
    graph_field: Option<String>,
    /// The names of CSV's fields, in order.
    #[arg(long, default_value = "op,src,dst,weight", value_delimiter = ',', value_name = "A,B,..")]
    columns: Vec<String>,
    /// Takes a negative id for the unsigned one with the same 64 bits, as is always done for Debezium.
    // It lets a source that has only signed numbers name the ids from 2⁶³ up. It is off because a negative id is more often a
    // mistake. Turn it on if the source stores ids that way. There is no gain to measure.
    // journal/bugs/ids-written-in-two-ways.md has the same matter for `from-postgres`.
    #[arg(long)]
    signed_ids: bool,
    /// For Debezium: vouches that the table has one row for each edge at every moment, and logs the ends of old rows.
    // The connector then keeps no map of the rows, and takes a topic that has discarded records. It is off because records
    // cannot show it, and with another table the graph would be wrong. Turn it on for a table that is made as
    // docs/connectors.md says. See journal/debezium.md.
    #[arg(long, conflicts_with = "row_key")]
    trust_table: bool,
    /// For Debezium: the columns of the table's primary key, if an edge may have several rows, or old ends are not logged.
    #[arg(long, value_delimiter = ',', value_name = "A,B,..")]
    row_key: Vec<String>,
    /// For Debezium's unwrapped rows: vouches that the table is never truncated, of which they have no record.
    // It lets a topic be read whose records cannot be left in their envelope. It is off because the graph would silently keep the
    // edges of a truncated table. Turn it on if no role may truncate the table. There is no gain to measure. See
    // journal/bugs/debezium-unwrapped-rows-lose-deletes.md.
    #[arg(long, requires = "trust_table")]
    never_truncated: bool,
    /// For Debezium: vouches that it has always had replace.null.with.default=false.
    // It lets a column be read that may be NULL and has a default. It is off because without that setting, a row with no cost
    // would get the default. Turn it on if Debezium has the setting. There is no gain to measure. See
    // journal/bugs/debezium-writes-defaults.md.
    #[arg(long)]
    keeps_nulls: bool,
    /// For Debezium: its unavailable.value.placeholder, which stands for a long value that an update has not changed.
    #[arg(long, default_value = "__debezium_unavailable_value", value_name = "TEXT")]
    unavailable_value: String,
}

impl Mapping {
    /// The place of a field in a line of CSV. As in JSON, `Op` is `op`.
    fn column(&self, name: &str) -> Option<usize> {
        let find =
            |is_same: fn(&str, &str) -> bool| self.columns.iter().position(|column| is_same(column.trim(), name));
        find(|one, other| one == other).or_else(|| find(str::eq_ignore_ascii_case))
    }

    /// The fields that make an edge.
    fn edge_fields(&self) -> impl Iterator<Item = &str> {
        [&self.src, &self.dst].into_iter().chain(&self.graph_field).map(String::as_str)
    }

    /// A hash of all that could give a record other updates for `graph`.
    #[cfg(feature = "kafka")]
    pub fn hash(&self, graph: &Graph) -> u32 {
        let (op, weight) = (self.op.as_deref().unwrap_or("op"), self.weight.as_deref());
        let cost = (weight.is_none() && graph.has_costs()).then_some("cost");
        let weights = cost.into_iter().chain(graph.is_weighted().then_some(weight.unwrap_or("weight")));
        let describe = |name: &str| {
            let column = self.column(name).filter(|_| self.format == Format::Csv);
            format!("{} {}\n", name.to_ascii_lowercase(), column.map_or(0, |place| place + 1))
        };
        let text = String::from_iter(self.edge_fields().chain([op]).chain(weights).map(describe));
        xxhash_rust::xxh3::xxh3_64_with_seed(text.as_bytes(), self.format as u64) as u32
    }
}

/// An update, and the index of its graph.
pub type Routed = (usize, NamedUpdate);

/// A field, if the record has one of that name, and its value, unless that is null.
type Entry<'a> = Option<Option<&'a [u8]>>;

/// Why a record cannot be applied.
#[derive(Debug, PartialEq)]
pub enum Flaw {
    Bad(String),
    /// One of a change's two rows is bad. If the record is set aside, the other's update still applies.
    HalfBad(String),
    /// Rows went, and it does not say which. To go on would leave their edges in the graph.
    Gap(&'static str),
    /// It is a row of Debezium's, and nobody has said what identifies one.
    Undeclared,
}

impl<T: Into<String>> From<T> for Flaw {
    fn from(why: T) -> Self {
        Self::Bad(why.into())
    }
}

pub struct Decoder {
    mapping: Mapping,
    graphs: Vec<Graph>,
    pub placeholder: Placeholder,
    csv: csv_core::Reader,
    /// For each graph, whether its ids lack their outer spaces even within CSV's quotes.
    trims_ids: Vec<bool>,
}

impl Decoder {
    pub fn new(mapping: Mapping, graphs: Vec<Graph>) -> Result<Self> {
        let Mapping { format, src, dst, weight, op, graph_field, row_key, .. } = &mapping;
        ensure!(src != dst, "--src and --dst are the same field");
        ensure!(graphs.len() == 1 || graph_field.is_some(), "with several graphs, give --graph-field");
        ensure!(weight.is_none() || graphs.iter().any(Graph::is_weighted), "--weight needs a graph that has weights");
        ensure!(op.is_none() || *format != Format::Debezium, "Debezium's records have their own op");
        ensure!(row_key.is_empty() || *format == Format::Debezium, "--row-key needs --format debezium");
        for name in [src, dst].into_iter().chain(weight).chain(op).chain(graph_field) {
            ensure!(*format != Format::Csv || mapping.column(name).is_some(), "--columns has no {name}");
        }
        let placeholder = Placeholder::new(&mapping.unavailable_value);
        Ok(Self { trims_ids: vec![false; graphs.len()], mapping, graphs, placeholder, csv: csv_core::Reader::new() })
    }

    pub fn graphs(&self) -> &[Graph] {
        &self.graphs
    }

    /// Goes on dropping the spaces around a graph's ids, as release 0.2.0 did. Otherwise each such vertex would get a twin.
    #[cfg(feature = "kafka")]
    pub fn trim_ids(&mut self, graph: usize) {
        self.trims_ids[graph] = self.mapping.format == Format::Csv && self.graphs[graph].has_text_ids();
    }

    /// A graph's [`Mapping::hash`], and whether its ids are [trimmed](Self::trim_ids).
    #[cfg(feature = "kafka")]
    pub fn reading(&self, graph: usize) -> (u32, bool) {
        (self.mapping.hash(&self.graphs[graph]), self.trims_ids[graph])
    }

    pub fn has_row_key(&self) -> bool {
        !self.mapping.row_key.is_empty()
    }

    /// Whether the records are changes to a table. It fails if they are, and nobody has said what identifies a row.
    #[cfg(feature = "kafka")]
    pub fn follows_table(&self) -> Result<bool> {
        let is_declared = self.mapping.trust_table || self.has_row_key();
        ensure!(is_declared || self.mapping.format != Format::Debezium, "{}", self.how_to_declare());
        ensure!(
            !is_declared || self.mapping.format != Format::Json || self.mapping.never_truncated,
            "Debezium's unwrapped rows have no record of a TRUNCATE, so the graph would keep the old edges. Leave the records \
             in their envelope, and give --format debezium. Or, if nobody may truncate the table, give --never-truncated"
        );
        Ok(is_declared && self.mapping.format != Format::Csv)
    }

    #[cfg(feature = "kafka")]
    pub fn how_to_declare(&self) -> String {
        format!(
            "Debezium's records do not show what identifies a row, so you must say it. This lists the table's keys:\n\n    \
             SELECT pg_get_indexdef(indexrelid), indisprimary, relreplident FROM pg_index JOIN pg_class ON oid = indrelid\n    \
             WHERE oid = 'TABLE'::regclass AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL;\n\n\
             Give --trust-table if ({0}) is the primary key and relreplident is d or f, or if it is another key and \
             relreplident is f. In an undirected graph, no edge may have a row for each direction. Otherwise, if relreplident \
             is d or f and the rows are not unwrapped, give the primary key's columns as --row-key. \
             Or use from-postgres, which looks at the table itself",
            self.edge_fields()
        )
    }

    /// Makes `updates` those of one record. After a flaw, none of them is to be applied, unless it says so.
    pub fn decode(&mut self, key: Option<&[u8]>, value: Option<&[u8]>, updates: &mut Vec<Routed>) -> Result<(), Flaw> {
        let outcome = self.decode_plain(key, value, updates);
        // Base64 is no number, so only a record that has failed needs the slow look at its schema. But it is a text id.
        let may_pass =
            |value| self.graphs.iter().any(Graph::has_text_ids) && text(value).is_ok_and(|it| it.contains("\"scale\""));
        let Some(value) = value.filter(|value| outcome.is_err() || may_pass(value)).and_then(spelt_out) else {
            return outcome;
        };
        self.decode_plain(key.and_then(spelt_out).as_deref().or(key), Some(&value), updates)
    }

    fn decode_plain(
        &mut self,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        updates: &mut Vec<Routed>,
    ) -> Result<(), Flaw> {
        updates.clear();
        match (self.mapping.format, unless_null(value)) {
            (Format::Debezium, Some(value)) => self.debezium(key, value, updates)?,
            // It follows the record of the delete.
            (Format::Debezium, None) => {}
            (Format::Json, Some(value)) => self.json(key, value, None, updates)?,
            (Format::Csv, Some(value)) => self.csv(value, None, updates)?,
            (_, None) => match key.unwrap_or_default() {
                bytes if is_json_key(bytes) => self.json(key, bytes, Some(Op::Delete), updates)?,
                bytes => self.csv(bytes, Some(Op::Delete), updates)?,
            },
        }
        match NamedUpdate::size_of(updates.iter().map(|(_, update)| update)) {
            0 if self.mapping.format != Format::Debezium => Err("it is empty".into()),
            0..=Body::UPDATES_MAX => Ok(()),
            _ => Err(format!("it has over {} updates, or more text than a request takes", Body::UPDATES_MAX).into()),
        }
    }

    /// Adds to a record's `updates` what it says of the gap in the offsets before it.
    pub fn fill_gap(&self, key: Option<&[u8]>, value: Option<&[u8]>, updates: &mut Vec<Routed>) {
        if unless_null(value).is_none() {
            updates.extend(self.compacted_delete(key));
        }
    }

    /// The delete that Debezium's record without a value stands for, if its key says. Compaction leaves only that record.
    fn compacted_delete(&self, key: Option<&[u8]>) -> Option<Routed> {
        let key = Object::payload(key.filter(|_| self.mapping.format == Format::Debezium)?).ok()?;
        self.update(Some(Op::Delete), |name| key.entry(name)).ok()
    }

    /// Whether compaction loses nothing if a later record with this key takes the place of one with these `updates`.
    pub fn may_be_compacted(&self, known: &mut Keying, key: Option<&[u8]>, updates: &[Routed]) -> bool {
        // Only a record with a key takes the place of another.
        let Some(bytes) = key else { return true };
        if self.mapping.format == Format::Debezium {
            return self.compacted_delete(key).is_some();
        }
        let key = self.key(bytes);
        updates.iter().all(|(graph, update)| key.identifies(known, &self.graphs[*graph], update, self.graphs.len() > 1))
    }

    /// What is known of the keys after this record, unless they do not keep an edge's updates in one partition.
    pub fn keying_after(&self, known: Keying, key: Option<&[u8]>, updates: &[Routed]) -> Option<Keying> {
        let key = key.map(|bytes| self.key(bytes));
        // A table's rows may go at any time, so the names of its key are enough, even if all were inserts so far.
        if self.mapping.format == Format::Debezium
            && !updates.is_empty()
            && key.as_ref().is_some_and(|key| key.values.is_none())
        {
            return None;
        }
        updates.iter().try_fold(known, |known, (graph, update)| known.after(key.as_ref(), &self.graphs[*graph], update))
    }

    /// The names of the fields that make an edge, as a list.
    fn edge_fields(&self) -> String {
        Vec::from_iter(self.mapping.edge_fields()).join(",")
    }

    fn is_of_edge(&self, name: &Name) -> bool {
        self.mapping.edge_fields().any(|field| without_payload(field).eq_ignore_ascii_case(&name.0))
    }

    /// Whether a key of Debezium's has the fields of an edge, and no others.
    fn is_edge(&self, key: Option<&[u8]>) -> bool {
        key.and_then(|key| Object::payload(key).ok()).is_some_and(|Object(fields)| {
            fields.len() == self.mapping.edge_fields().count() && fields.keys().all(|name| self.is_of_edge(name))
        })
    }

    /// What to do about a topic that is refused for its keys.
    #[cfg(feature = "kafka")]
    pub fn how_to_key(&self) -> String {
        let fields = self.edge_fields();
        let (how, table) = match self.mapping.format {
            Format::Debezium => (
                format!(": give Debezium message.key.columns=SCHEMA.TABLE:{fields}"),
                format!(
                    "Either way, the table needs REPLICA IDENTITY FULL, and a unique index on ({fields}) that is not deferrable. "
                ),
            ),
            _ => (format!(", as in `{fields}`, with one edge in a record"), String::new()),
        };
        let is_undirected =
            self.graphs.iter().any(|graph| !graph.definition.is_matching() && !graph.definition.directed);
        let order = if is_undirected { ", and keep the lesser end first" } else { "" };
        format!(
            "Use a new topic whose key is the edge{how}{order}. Or use one with a single partition and no compaction. \
             {table}If you know that this one keeps each edge's updates, in order, give --trust-keys"
        )
    }

    fn key<'a>(&self, bytes: &'a [u8]) -> Key<'a> {
        let Some(Object(fields)) = bytes.starts_with(b"{").then(|| Object::payload(bytes).ok()).flatten() else {
            return Key::plain(text(bytes).ok());
        };
        // A serial id may equal an end by chance, but Debezium's key has the names of the table's columns.
        let may_be_of_edge = self.mapping.format != Format::Debezium || fields.keys().all(|name| self.is_of_edge(name));
        let value = |value: &&RawValue| String::from_utf8_lossy(&unescaped(unquoted(value.get()))).into_owned() + " ";
        let values = || fields.values().map(value).collect();
        let layout = around(bytes, fields.values().map(|value| unquoted(value.get())).collect());
        Key::json(fields.values().map(|value| value.get()), layout, may_be_of_edge.then(values))
    }

    fn json(&self, key: Option<&[u8]>, bytes: &[u8], op: Option<Op>, updates: &mut Vec<Routed>) -> Result<(), Flaw> {
        let [of_src, of_dst] = [&self.mapping.src, &self.mapping.dst].map(|path| Some(path.rsplit_once('.')?.0));
        let home = of_src.filter(|_| of_src == of_dst);
        for object in serde_json::Deserializer::from_str(text(bytes)?).into_iter::<Object>() {
            let object = object.map_err(|error| format!("it is no JSON object: {error}"))?;
            // A field may also be beside the ends, or in what Kafka Connect has wrapped with its schema.
            let payload = object.0.contains_key("schema").then(|| object.object("payload")).flatten();
            let entry = |name: &str| {
                let unwrapped = || payload.as_ref().unwrap_or(&object).entry(without_payload(name));
                object.entry(name).or_else(|| object.entry(&format!("{}.{name}", home?))).or_else(unwrapped)
            };
            // A key may call the ends src and dst, whatever the values call them.
            let Mapping { src, dst, .. } = &self.mapping;
            let has_usual_names = op.is_some() && [src, dst].iter().any(|name| entry(name).is_none());
            let entry = |name: &str| match name {
                _ if has_usual_names && name == src => entry("src"),
                _ if has_usual_names && name == dst => entry("dst"),
                _ => entry(name),
            };
            let op = match is_deleted(entry) {
                None if op.is_some() && self.mapping.edge_fields().any(|name| entry(name).is_none()) => {
                    return Err(Flaw::Gap(NO_EDGE_IN_KEY));
                }
                None => op,
                Some(_) if !self.mapping.trust_table => return Err(Flaw::Undeclared),
                Some(_) if !self.is_edge(key) => return Err(Flaw::Gap(NO_EDGE_IN_KEY)),
                Some(_) if self.lacks_edge(entry) => return Err(Flaw::Gap(UNAVAILABLE)),
                Some(true) => Some(Op::Delete),
                // The table may have a column named op.
                Some(false) => op.or(self.mapping.op.is_none().then_some(Op::Insert)),
            };
            updates.push(self.update(op, entry)?);
        }
        Ok(())
    }

    fn csv(&mut self, mut bytes: &[u8], op: Option<Op>, updates: &mut Vec<Routed>) -> Result<(), String> {
        let (mut line, mut fields) = (vec![0; bytes.len() + 1], Vec::with_capacity(self.mapping.columns.len()));
        let (mut start, mut end, mut first_byte) = (0, 0, None);
        self.csv.reset();
        loop {
            let (state, read, written) = self.csv.read_field(bytes, &mut line[end..]);
            first_byte = first_byte.or(bytes[..read].iter().find(|byte| !b"\r\n".contains(byte)));
            (bytes, end) = (&bytes[read..], end + written);
            let ends_line = match state {
                ReadFieldResult::End => return Ok(()),
                ReadFieldResult::Field { record_end } => record_end,
                ReadFieldResult::InputEmpty => continue,
                ReadFieldResult::OutputFull => unreachable!("no line is longer than its record"),
            };
            fields.push((std::mem::replace(&mut start, end)..end, first_byte.take() == Some(&b'"')));
            if op.is_some() && fields.len() > self.mapping.edge_fields().count() {
                return Err(format!("its key has more fields than {}", self.edge_fields()));
            } else if op.is_none() && fields.len() > self.mapping.columns.len() {
                return Err(format!("a line has more fields than {}", self.mapping.columns.join(",")));
            } else if !ends_line {
                continue;
            }
            let place = |name: &str| match op {
                // The line is a key.
                Some(_) => [Some(&self.mapping.src), Some(&self.mapping.dst), self.mapping.graph_field.as_ref()]
                    .iter()
                    .position(|field| field.is_some_and(|field| field == name)),
                None => self.mapping.column(name),
            };
            let field = |place: usize| {
                let (range, is_quoted) = fields.get(place).cloned()?;
                Some(if is_quoted { &line[range] } else { line[range].trim_ascii() }).filter(|field| !field.is_empty())
            };
            updates.push(self.update_in(Format::Csv, op, |name| place(name).map(field))?);
            fields.clear();
        }
    }

    fn debezium(&self, key: Option<&[u8]>, value: &[u8], updates: &mut Vec<Routed>) -> Result<(), Flaw> {
        let change = Object::payload(value)?;
        let new = || self.new_row(&change);
        match change.field("op") {
            Some(b"c" | b"r") => updates.push(new()?),
            // The map of the rows has the old edge.
            Some(b"u") if self.has_row_key() => updates.push(new()?),
            Some(b"d") if self.has_row_key() => {}
            Some(b"d") => updates.push(self.old_row(key, &change)?),
            Some(b"u") => match (self.old_row(key, &change), new()) {
                (Ok(old), Ok(new)) => {
                    // An edge that stays is not deleted, as that ends a claim.
                    let edge = |(graph, update): &Routed| (*graph, update.ends());
                    updates.extend((edge(&old) != edge(&new)).then_some(old).into_iter().chain([new]));
                }
                (Ok(good), Err(Flaw::Bad(why))) | (Err(Flaw::Bad(why)), Ok(good)) => {
                    updates.push(good);
                    return Err(Flaw::HalfBad(why));
                }
                (Err(flaw @ Flaw::Gap(_)), _) | (_, Err(flaw)) | (Err(flaw), _) => return Err(flaw),
            },
            Some(b"t") => return Err(Flaw::Gap("truncates its table, which does not say which edges went")),
            Some(b"m") => {}
            _ => return Err("its op is not one of Debezium's".into()),
        }
        Ok(())
    }

    /// Whether the placeholder stands for a field that makes the edge.
    fn lacks_edge<'a>(&self, entry: impl Fn(&str) -> Entry<'a>) -> bool {
        self.mapping.edge_fields().any(|name| self.placeholder.fills(entry(name)))
    }

    /// The insert of the edge that a change of Debezium's leaves.
    ///
    /// With `--row-key`, an end may be the placeholder. The map of the rows has that end, and the old row need not.
    fn new_row(&self, change: &Object) -> Result<Routed, Flaw> {
        let row = change.object("after").ok_or("after is missing")?;
        let old =
            (!self.has_row_key() && self.lacks_edge(|name| row.entry(name))).then(|| change.object("before")).flatten();
        let entry = |name: &str| self.placeholder.entry(&row, old.as_ref(), name);
        let lacks_graph = self.mapping.graph_field.as_ref().is_some_and(|name| self.placeholder.fills(entry(name)));
        if lacks_graph || !self.has_row_key() && self.lacks_edge(entry) {
            return Err(Flaw::Gap(UNAVAILABLE));
        }
        let distinct = |name: &str| match entry(name) {
            found if self.placeholder.fills(found) => Some(Some(self.placeholder.for_end(name == self.mapping.dst))),
            found => found,
        };
        Ok(self.update(Some(Op::Insert), distinct)?)
    }

    /// The delete of the edge that a change of Debezium's removes or replaces.
    fn old_row(&self, key: Option<&[u8]>, change: &Object) -> Result<Routed, Flaw> {
        let delete = |row: &Object| self.update(Some(Op::Delete), |name| row.entry(name));
        let key = key.and_then(|key| Object::payload(key).ok());
        let is_whole = |row: &Object| !self.lacks_edge(|name| row.entry(name));
        let keyed = key.as_ref().filter(|key| is_whole(key)).and_then(|key| delete(key).ok());
        let Some(before) = change.object("before").filter(is_whole) else {
            // Then the key did not change. Unless it has the ends, they may have.
            return keyed.ok_or(Flaw::Gap(NO_OLD_ROW));
        };
        // Debezium fills a NOT NULL column that was not logged with 0, or the like. Such a row would be another's edge.
        let is_filled_in = |key: Object| {
            keyed.is_none() && before.0.iter().all(|(name, value)| key.0.contains_key(name) || is_blank(value))
        };
        let old = delete(&before).or_else(|why| keyed.clone().ok_or(why));
        let lacks_ends =
            || self.has_blank_identity(&before) || self.mapping.edge_fields().any(|it| before.entry(it).is_none());
        if key.is_some_and(is_filled_in) || old.is_err() && lacks_ends() {
            return Err(Flaw::Gap(NO_OLD_ROW));
        }
        // Any other row that is bad has had no edge.
        Ok(old?)
    }

    /// The update with these fields of JSON. If `op` is given, theirs does not count.
    fn update<'a>(&self, op: Option<Op>, entry: impl Fn(&str) -> Entry<'a>) -> Result<Routed, String> {
        self.update_in(Format::Json, op, entry)
    }

    /// The same for fields that are `written` in either way. A key need not be written as the values are.
    fn update_in<'a>(
        &self,
        written: Format,
        op: Option<Op>,
        entry: impl Fn(&str) -> Entry<'a>,
    ) -> Result<Routed, String> {
        let mapping = &self.mapping;
        let field = |name: &str| match entry(name)?? {
            text if written == Format::Csv => Some(text.trim_ascii()).filter(|text| !text.is_empty()),
            text => Some(text),
        };
        let required = |name: &str| field(name).ok_or_else(|| format!("{name} is missing"));
        let chosen =
            |name: &Option<String>, usual| name.as_deref().map_or(Ok(field(usual)), |name| required(name).map(Some));
        let index = match mapping.graph_field.as_deref().map(required).transpose()? {
            None => 0,
            Some(name) => (self.graphs.iter().position(|graph| graph.name().as_bytes() == name))
                .ok_or_else(|| format!("its graph, {:.64}, is none of --graph", String::from_utf8_lossy(name)))?,
        };
        let graph = &self.graphs[index];
        // Spaces within quotes are part of a text id.
        let text_id =
            |name: &str| entry(name).flatten().filter(|_| !self.trims_ids[index]).map_or_else(|| required(name), Ok);
        let op = match op {
            Some(op) => op,
            None => chosen(&mapping.op, "op")?.map_or(Ok(Op::Insert), op_named)?,
        };
        let id = if mapping.signed_ids || mapping.format == Format::Debezium { signed_or_not } else { unsigned };
        let id = |name: &str| if graph.has_text_ids() { text_id(name).map(|_| 0) } else { id(name, required(name)?) };
        let src = id(&mapping.src)?;
        let mut fields = Fields { dst: op.is_on_edge().then(|| id(&mapping.dst)).transpose()?, ..Fields::default() };
        // In a record with both ends, the right vertex is dst, and the op would hit another that has the left one's id.
        let has_capacity_apart = mapping.dst != "capacity" && field("capacity").is_some();
        let has_duration_in_place =
            op.needs_term() && written == Format::Csv && field("ttl_ms").or(field("until_ms")).is_none();
        let is_on_right = op.is_on_right() && !has_duration_in_place && (op != Op::Capacity || has_capacity_apart);
        if is_on_right && field(&mapping.dst).is_some() {
            let Mapping { src, dst, .. } = mapping;
            return Err(format!("this op takes its right vertex from {src}, so it must have no {dst}"));
        }
        // In the lines of the HTTP API, a capacity has the place of dst, and an owner that of the weight. A duration comes last.
        let number = |name, place: &str| {
            let in_place = field(place).filter(|_| written == Format::Csv && field(name).is_none());
            if in_place.is_some() && place == mapping.dst {
                // Then dst may as well be a vertex.
                let is_spoken_for = |column: &str| {
                    let op = mapping.op.as_deref().unwrap_or("op");
                    mapping.edge_fields().chain([op]).any(|name| name.eq_ignore_ascii_case(column))
                };
                let later = mapping.columns.iter().skip(mapping.column(place).unwrap_or(0)).map(|column| column.trim());
                let mut others = later.chain(["weight", "cost"]).chain(mapping.weight.as_deref());
                if let Some(other) = others.find(|column| !is_spoken_for(column) && field(column).is_some()) {
                    return Err(format!("this op takes its {name} from {place}, so it must have no {other}"));
                }
            }
            field(name).or(in_place).map(|text| amount(name, text)).transpose()
        };
        match op {
            Op::Insert if graph.is_weighted() => {
                let usual = if graph.has_costs() && entry("cost").is_some() { "cost" } else { "weight" };
                fields.weight = graph.weight("the weight", chosen(&mapping.weight, usual)?)?;
            }
            // A backlog keeps only the last update of each pair of vertices.
            _ if op.is_of_freight() => {
                return Err("a connector takes no insert_vertex, close, open or demand: send it with a client".into());
            }
            Op::Capacity => fields.capacity = number("capacity", &mapping.dst)?,
            Op::Release => fields.owner = number("owner", "weight")?,
            // A delete that overtook it could end the claim that it must spare.
            Op::Decline => return Err("a connector takes no decline: use block, or send it with a client".into()),
            Op::Withdraw => return Err("a connector takes no withdraw: use delete, or send it with a client".into()),
            _ if op.needs_term() => {
                if has_duration_in_place || field("ttl_ms").is_some() {
                    fields.ttl_ms = number("ttl_ms", if op.is_on_edge() { "weight" } else { &mapping.dst })?;
                }
                fields.until_ms = field("until_ms").map(|text| amount("until_ms", text)).transpose()?;
            }
            _ => {}
        }
        if !graph.has_text_ids() {
            return Ok((index, graph.update(op, src, fields)?.into()));
        }
        let name = |name| text_id(name).map(|text| if written == Format::Csv { text.into() } else { unescaped(text) });
        let (src, dst) = (name(&mapping.src)?, fields.dst.map(|_| name(&mapping.dst)).transpose()?);
        let dst = dst.as_deref().map(|dst| (mapping.dst.as_str(), dst));
        Ok((index, graph.named_update(op, (&mapping.src, &src), dst, fields)?))
    }
}

/// A record's value. Debezium's transform that unwraps rows, and some converters, write the lack of one as `null`.
pub fn unless_null(value: Option<&[u8]>) -> Option<&[u8]> {
    value.filter(|value| *value != b"null")
}

/// Whether a key names its fields. Any other is read as CSV.
pub fn is_json_key(key: &[u8]) -> bool {
    key.contains(&b'{') && Object::payload(key).is_ok()
}

/// Whether a row that Debezium has unwrapped is deleted, if it is such a row.
fn is_deleted<'a>(entry: impl Fn(&str) -> Entry<'a>) -> Option<bool> {
    let (mark, op) = (entry("__deleted"), entry("__op"));
    mark.or(op).map(|_| mark.flatten() == Some(b"true") || op.flatten() == Some(b"d"))
}

fn without_payload(path: &str) -> &str {
    path.strip_prefix("payload.").unwrap_or(path)
}

/// Whether Debezium may have put this for a column that was not logged.
fn is_blank(value: &RawValue) -> bool {
    let text = value.get().trim_matches('"');
    let is_zero = |text: &str| text.starts_with('0') && text.chars().all(|c| "0.-:Z".contains(c));
    matches!(value.get(), "null" | "false" | "[]" | r#"{"scale":0,"value":"AA=="}"#)
        || matches!(text, "" | "AA==" | "{}")
        || is_zero(text.strip_prefix("1970-01-01T").unwrap_or(text))
}

/// What is left of `whole`, in order, without `parts`, which are disjoint slices of it.
fn around<'a>(whole: &'a [u8], mut parts: Vec<&'a [u8]>) -> Vec<&'a [u8]> {
    parts.sort_unstable_by_key(|part| part.as_ptr());
    let mut rest = whole;
    for part in &mut parts {
        let (before, after) = rest.split_at(part.as_ptr().addr() - rest.as_ptr().addr());
        (*part, rest) = (before, &after[part.len()..]);
    }
    parts.push(rest);
    parts
}

/// What is between the quotes of a JSON string. Any other value is as it is written.
fn unquoted(value: &str) -> &[u8] {
    value.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(value).as_bytes()
}

/// What such text stands for. If that is no Unicode, it is empty.
fn unescaped(text: &[u8]) -> Cow<'_, [u8]> {
    let decoded = || serde_json::from_slice::<String>(&[b"\"", text, b"\""].concat()).unwrap_or_default();
    if text.contains(&b'\\') { decoded().into_bytes().into() } else { text.into() }
}

fn text(bytes: &[u8]) -> Result<&str, &'static str> {
    str::from_utf8(bytes).map_err(|_| "it is not UTF-8")
}

/// A JSON object whose values are left as text, so that no id passes through a float.
#[derive(Deserialize)]
struct Object<'a>(#[serde(borrow)] BTreeMap<Name<'a>, &'a RawValue>);

#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

impl std::borrow::Borrow<str> for Name<'_> {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl<'a> Object<'a> {
    /// A key or a value of Debezium's, without its schema if it has one.
    fn payload(bytes: &'a [u8]) -> Result<Self, String> {
        let outer: Self =
            serde_json::from_str(text(bytes)?).map_err(|error| format!("it is no JSON object: {error}"))?;
        Ok(outer.object("payload").unwrap_or(outer))
    }

    fn object(&self, name: &str) -> Option<Self> {
        serde_json::from_str(self.0.get(name)?.get()).ok()
    }

    /// The value at `path` without its quotes, unless it is missing or null.
    fn field(&self, path: &str) -> Option<&'a [u8]> {
        self.entry(path).flatten()
    }

    /// `Op` is `op`, or its deletes would be inserts.
    fn raw(&self, name: &str) -> Option<&'a RawValue> {
        let in_another_case =
            || self.0.iter().find(|(own, _)| own.0.eq_ignore_ascii_case(name)).map(|(_, value)| value);
        self.0.get(name).or_else(in_another_case).copied()
    }

    /// The field at `path`.
    fn entry(&self, path: &str) -> Entry<'a> {
        match self.raw(path).map(RawValue::get) {
            Some("null") => Some(None),
            Some(value) => Some(Some(unquoted(value))),
            None => path.split_once('.').and_then(|(outer, inner)| self.object(outer)?.entry(inner)),
        }
    }
}

#[cfg(test)]
pub mod tests;
