//! From the bytes of a Kafka record to updates.

pub mod images;

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use csv_core::ReadRecordResult;
use roundhouse_client::{Body, NamedUpdate, Op};
use roundhouse_model::{Fields, op_named};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::debezium_decimals::spelt_out;
use super::keys::{Key, Keying};
use crate::graphs::{Graph, amount, signed_or_not, unsigned};

const NO_OLD_ROW: &str = "has no old row, and its key lacks an end, so it does not say which edge went. \
    The table needs REPLICA IDENTITY FULL";

/// How records are written.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    /// One object or more, each an update. A record without a value deletes the edge in its key.
    Json,
    /// One line or more, each an update. A record without a value deletes the edge `SRC,DST` in its key.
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
}

/// An update, and the index of its graph.
pub type Routed = (usize, NamedUpdate);

/// Why a record cannot be applied.
#[derive(Debug, PartialEq)]
pub enum Flaw {
    Bad(String),
    /// One of a change's two rows is bad. If the record is set aside, the other's update still applies.
    HalfBad(String),
    /// Rows went, and it does not say which. To go on would leave their edges in the graph.
    Gap(&'static str),
}

impl<T: Into<String>> From<T> for Flaw {
    fn from(why: T) -> Self {
        Self::Bad(why.into())
    }
}

pub struct Decoder {
    mapping: Mapping,
    graphs: Vec<Graph>,
    csv: csv_core::Reader,
}

impl Decoder {
    pub fn new(mapping: Mapping, graphs: Vec<Graph>) -> Result<Self> {
        let Mapping { format, src, dst, weight, op, graph_field, columns, .. } = &mapping;
        ensure!(src != dst, "--src and --dst are the same field");
        ensure!(graphs.len() == 1 || graph_field.is_some(), "with several graphs, give --graph-field");
        ensure!(weight.is_none() || graphs.iter().any(Graph::is_weighted), "--weight needs a graph that has weights");
        ensure!(op.is_none() || *format != Format::Debezium, "Debezium's records have their own op");
        for name in [src, dst].into_iter().chain(weight).chain(op).chain(graph_field) {
            ensure!(*format != Format::Csv || columns.contains(name), "--columns has no {name}");
        }
        Ok(Self { mapping, graphs, csv: csv_core::Reader::new() })
    }

    /// Makes `updates` those of one record. After a flaw, none of them is to be applied, unless it says so.
    pub fn decode(&mut self, key: Option<&[u8]>, value: Option<&[u8]>, updates: &mut Vec<Routed>) -> Result<(), Flaw> {
        let outcome = self.decode_plain(key, value, updates);
        // Base64 is no number, so only a record that has failed needs the slow look at its schema.
        let Some(value) = value.filter(|_| outcome.is_err()).and_then(spelt_out) else { return outcome };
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
            (Format::Json, Some(value)) => self.json(value, None, updates)?,
            (Format::Csv, Some(value)) => self.csv(value, None, updates)?,
            (Format::Json, None) => self.json(key.unwrap_or_default(), Some(Op::Delete), updates)?,
            (Format::Csv, None) => self.csv(key.unwrap_or_default(), Some(Op::Delete), updates)?,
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
        self.update(Some(Op::Delete), |name| key.field(name)).ok()
    }

    /// Whether compaction loses nothing if a later record with this key takes the place of one with these `updates`.
    pub fn may_be_compacted(&self, key: Option<&[u8]>, updates: &[Routed]) -> bool {
        // Only a record with a key takes the place of another.
        let Some(bytes) = key else { return true };
        if self.mapping.format == Format::Debezium {
            return self.compacted_delete(key).is_some();
        }
        let key = self.key(bytes);
        updates.iter().all(|(graph, update)| key.identifies(&self.graphs[*graph], update, self.graphs.len() > 1))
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
    #[cfg(feature = "kafka")]
    fn edge_fields(&self) -> String {
        let Mapping { src, dst, graph_field, .. } = &self.mapping;
        Vec::from_iter([src, dst].into_iter().chain(graph_field).map(String::as_str)).join(",")
    }

    fn is_of_edge(&self, name: &Name) -> bool {
        let Mapping { src, dst, graph_field, .. } = &self.mapping;
        [src, dst].into_iter().chain(graph_field).any(|field| field.eq_ignore_ascii_case(&name.0))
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
            return Key { layout: Vec::new(), values: text(bytes).ok().map(Into::into) };
        };
        // A serial id may equal an end by chance, but Debezium's key has the names of the table's columns.
        let may_be_of_edge = self.mapping.format != Format::Debezium || fields.keys().all(|name| self.is_of_edge(name));
        let value = |value: &&RawValue| String::from_utf8_lossy(&unescaped(unquoted(value.get()))).into_owned() + " ";
        let values = || fields.values().map(value).collect();
        let layout = around(bytes, fields.values().map(|value| unquoted(value.get())).collect());
        Key { layout, values: may_be_of_edge.then(values) }
    }

    fn json(&self, bytes: &[u8], op: Option<Op>, updates: &mut Vec<Routed>) -> Result<(), String> {
        for object in serde_json::Deserializer::from_str(text(bytes)?).into_iter::<Object>() {
            let object = object.map_err(|error| format!("it is no JSON object: {error}"))?;
            // Debezium's transform that unwraps rows may mark a delete like this.
            let op = op.or((object.field("__deleted") == Some(b"true")).then_some(Op::Delete));
            updates.push(self.update(op, |name| object.field(name))?);
        }
        Ok(())
    }

    fn csv(&mut self, mut bytes: &[u8], op: Option<Op>, updates: &mut Vec<Routed>) -> Result<(), String> {
        let (mut line, mut ends) = (vec![0; bytes.len() + 1], vec![0; self.mapping.columns.len() + 1]);
        let (mut line_bytes, mut field_count) = (0, 0);
        self.csv.reset();
        loop {
            let (state, read, written, ended) =
                self.csv.read_record(bytes, &mut line[line_bytes..], &mut ends[field_count..]);
            (bytes, line_bytes, field_count) = (&bytes[read..], line_bytes + written, field_count + ended);
            match state {
                ReadRecordResult::End => return Ok(()),
                ReadRecordResult::InputEmpty => continue,
                ReadRecordResult::Record if field_count < ends.len() => {}
                _ => return Err(format!("a line has more fields than {}", self.mapping.columns.join(","))),
            }
            let place = |name: &str| match op {
                // The line is a key.
                Some(_) => [Some(&self.mapping.src), Some(&self.mapping.dst), self.mapping.graph_field.as_ref()]
                    .iter()
                    .position(|field| field.is_some_and(|field| field == name)),
                None => self.mapping.columns.iter().position(|column| column == name),
            };
            let field = |name: &str| {
                let place = place(name).filter(|&place| place < field_count)?;
                let start = place.checked_sub(1).map_or(0, |before| ends[before]);
                Some(line[start..ends[place]].trim_ascii()).filter(|field| !field.is_empty())
            };
            updates.push(self.update(op, field)?);
            (line_bytes, field_count) = (0, 0);
        }
    }

    fn debezium(&self, key: Option<&[u8]>, value: &[u8], updates: &mut Vec<Routed>) -> Result<(), Flaw> {
        let change = Object::payload(value)?;
        let new = || {
            let row = change.object("after").ok_or("after is missing")?;
            self.update(Some(Op::Insert), |name| row.field(name))
        };
        match change.field("op") {
            Some(b"c" | b"r") => updates.push(new()?),
            Some(b"d") => updates.push(self.old_row(key, &change)?),
            Some(b"u") => match (self.old_row(key, &change), new()) {
                (Ok(old), Ok(new)) => {
                    // An edge that stays is not deleted, as that ends a claim.
                    let edge = |(graph, update): &Routed| (*graph, update.ends());
                    updates.extend((edge(&old) != edge(&new)).then_some(old).into_iter().chain([new]));
                }
                (Ok(good), Err(why)) | (Err(Flaw::Bad(why)), Ok(good)) => {
                    updates.push(good);
                    return Err(Flaw::HalfBad(why));
                }
                (Err(flaw), _) => return Err(flaw),
            },
            Some(b"t") => return Err(Flaw::Gap("truncates its table, which does not say which edges went")),
            Some(b"m") => {}
            _ => return Err("its op is not one of Debezium's".into()),
        }
        Ok(())
    }

    /// The delete of the edge that a change of Debezium's removes or replaces.
    fn old_row(&self, key: Option<&[u8]>, change: &Object) -> Result<Routed, Flaw> {
        let delete = |row: &Object| self.update(Some(Op::Delete), |name| row.field(name));
        let key = key.and_then(|key| Object::payload(key).ok());
        let keyed = key.as_ref().and_then(|key| delete(key).ok());
        let Some(before) = change.object("before") else {
            // Then the key did not change. Unless it has the ends, they may have.
            return keyed.ok_or(Flaw::Gap(NO_OLD_ROW));
        };
        // Debezium fills a NOT NULL column that was not logged with 0, or the like. Such a row would be another's edge.
        let is_filled_in = |key: Object| {
            keyed.is_none() && before.0.iter().all(|(name, value)| key.0.contains_key(name) || is_blank(value))
        };
        let old = delete(&before).or_else(|why| keyed.clone().ok_or(why))?;
        if key.is_some_and(is_filled_in) {
            return Err("its old row has only the key and zeros. The table needs REPLICA IDENTITY FULL".into());
        }
        Ok(old)
    }

    /// The update with these fields. If `op` is given, theirs does not count.
    fn update<'a>(&self, op: Option<Op>, field: impl Fn(&str) -> Option<&'a [u8]>) -> Result<Routed, String> {
        let mapping = &self.mapping;
        let required = |name: &str| field(name).ok_or_else(|| format!("{name} is missing"));
        let chosen =
            |name: &Option<String>, usual| name.as_deref().map_or(Ok(field(usual)), |name| required(name).map(Some));
        let index = match mapping.graph_field.as_deref().map(required).transpose()? {
            None => 0,
            Some(name) => (self.graphs.iter().position(|graph| graph.name().as_bytes() == name))
                .ok_or_else(|| format!("its graph, {:.64}, is none of --graph", String::from_utf8_lossy(name)))?,
        };
        let graph = &self.graphs[index];
        let op = match op {
            Some(op) => op,
            None => chosen(&mapping.op, "op")?.map_or(Ok(Op::Insert), op_named)?,
        };
        let id = if mapping.signed_ids || mapping.format == Format::Debezium { signed_or_not } else { unsigned };
        let id = |name: &str| if graph.has_text_ids() { required(name).map(|_| 0) } else { id(name, required(name)?) };
        let src = id(&mapping.src)?;
        let mut fields = Fields { dst: op.is_on_edge().then(|| id(&mapping.dst)).transpose()?, ..Fields::default() };
        // In a record with both ends, the right vertex is dst, and the op would hit another that has the left one's id.
        let has_capacity_apart = mapping.dst != "capacity" && field("capacity").is_some();
        let has_duration_in_place = op.needs_term() && mapping.format == Format::Csv && field("ttl_ms").is_none();
        let is_on_right = op.is_on_right() && !has_duration_in_place && (op != Op::Capacity || has_capacity_apart);
        if is_on_right && field(&mapping.dst).is_some() {
            let Mapping { src, dst, .. } = mapping;
            return Err(format!("this op takes its right vertex from {src}, so it must have no {dst}"));
        }
        // In the lines of the HTTP API, a capacity has the place of dst, and an owner that of the weight. A duration comes last.
        let number = |name, place: &str| {
            let in_place = || field(place).filter(|_| mapping.format == Format::Csv);
            field(name).or_else(in_place).map(|text| amount(name, text)).transpose()
        };
        match op {
            Op::Insert if graph.is_weighted() => {
                let usual = if graph.has_costs() && field("cost").is_some() { "cost" } else { "weight" };
                fields.weight = graph.weight("the weight", chosen(&mapping.weight, usual)?)?;
            }
            Op::Capacity => fields.capacity = number("capacity", &mapping.dst)?,
            Op::Release => fields.owner = number("owner", "weight")?,
            _ if op.needs_term() => {
                fields.ttl_ms = number("ttl_ms", if op.is_on_edge() { "weight" } else { &mapping.dst })?;
                fields.until_ms = field("until_ms").map(|text| amount("until_ms", text)).transpose()?;
            }
            _ => {}
        }
        if !graph.has_text_ids() {
            return Ok((index, graph.update(op, src, fields)?.into()));
        }
        let name =
            |name| required(name).map(|text| if mapping.format == Format::Csv { text.into() } else { unescaped(text) });
        let (src, dst) = (name(&mapping.src)?, fields.dst.map(|_| name(&mapping.dst)).transpose()?);
        let dst = dst.as_deref().map(|dst| (mapping.dst.as_str(), dst));
        Ok((index, graph.named_update(op, (&mapping.src, &src), dst, fields)?))
    }
}

/// A record's value. Debezium's transform that unwraps rows, and some converters, write the lack of one as `null`.
fn unless_null(value: Option<&[u8]>) -> Option<&[u8]> {
    value.filter(|value| *value != b"null")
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

    /// The value at `path` without its quotes, unless it is missing or null. `Op` is `op`, or its deletes would be inserts.
    fn field(&self, path: &str) -> Option<&'a [u8]> {
        let in_another_case =
            || self.0.iter().find(|(name, _)| name.0.eq_ignore_ascii_case(path)).map(|(_, value)| value);
        match self.0.get(path).or_else(in_another_case).map(|value| value.get()) {
            Some("null") => None,
            Some(value) => Some(unquoted(value)),
            None => path.split_once('.').and_then(|(outer, inner)| self.object(outer)?.field(inner)),
        }
    }
}

#[cfg(test)]
pub mod tests;
