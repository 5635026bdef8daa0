//! Set-ups of Debezium in which a record shows a column's default where the row has something else.
//!
//! No single record says whether it does. So these are refused at their first record, whatever its values are.

use serde::Deserialize;
use serde_json::Value;

use super::{Decoder, Object, without_payload};

/// What is needed of a schema of Kafka Connect's, or of one of its fields.
#[derive(Deserialize)]
struct Schema {
    #[serde(default)]
    field: String,
    #[serde(default)]
    optional: bool,
    default: Option<Value>,
    #[serde(default)]
    fields: Vec<Schema>,
}

/// Checks the records of a table, in the order in which they are read.
#[derive(Default)]
pub struct SetUp {
    /// The last record that had a sound schema, up to the end of that. Most begin with the same.
    sound_start: Option<Vec<u8>>,
}

impl SetUp {
    /// What is wrong with the set-up that has made this record, and how to put it right.
    pub fn flaw(&mut self, decoder: &Decoder, key: Option<&[u8]>, value: &[u8]) -> Option<String> {
        decoder.unlogged_graph(key).or_else(|| self.hidden_null(decoder, value))
    }

    /// Kafka Connect writes a column's default in the place of NULL, unless it is told not to.
    fn hidden_null(&mut self, decoder: &Decoder, value: &[u8]) -> Option<String> {
        if decoder.mapping.keeps_nulls || self.sound_start.as_ref().is_some_and(|start| value.starts_with(start)) {
            return None;
        }
        let text = serde_json::from_slice::<Object>(value).ok()?.raw("schema")?.get();
        let schema: Schema = serde_json::from_str(text).ok()?;
        let row = schema.fields.iter().find(|it| it.field == "after" && !it.fields.is_empty()).unwrap_or(&schema);
        let has = |name: &str| row.fields.iter().any(|column| column.field.eq_ignore_ascii_case(name));
        let weights = decoder.graphs.iter().filter(|graph| graph.is_weighted()).map(|graph| {
            decoder.mapping.weight.as_deref().unwrap_or(if graph.has_costs() && has("cost") {
                "cost"
            } else {
                "weight"
            })
        });
        let read = Vec::from_iter(decoder.mapping.edge_fields().chain(weights).map(without_payload));
        let is_read = |column: &Schema| read.iter().any(|name| name.eq_ignore_ascii_case(&column.field));
        let Some(column) = row.fields.iter().find(|it| it.optional && it.default.is_some() && is_read(it)) else {
            self.sound_start = Some(value[..text.as_ptr().addr() - value.as_ptr().addr() + text.len()].into());
            return None;
        };
        Some(format!(
            "may have the default of {} in the place of a NULL. Set value.converter.replace.null.with.default=false in \
             Debezium, and give --keeps-nulls. If the column has had a NULL, have Debezium fill a new topic",
            column.field
        ))
    }
}

impl Decoder {
    /// If the ends are the table's key, an old row need have nothing else, and Debezium fills in the defaults.
    fn unlogged_graph(&self, key: Option<&[u8]>) -> Option<String> {
        let mapping = &self.mapping;
        let field = mapping.graph_field.as_ref().filter(|_| mapping.trust_table)?;
        let key = Object::payload(key?).ok()?;
        let has = |name: &str| key.entry(without_payload(name)).is_some();
        (has(&mapping.src) && has(&mapping.dst) && !has(field)).then(|| {
            format!(
                "has no {field} in its key, so a delete may name the graph that is the column's default. Give the primary \
                 key's columns as --row-key in the place of --trust-table. Or put {field} into the primary key, and have \
                 Debezium fill a new topic"
            )
        })
    }
}
