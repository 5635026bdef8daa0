//! Debezium's default form of a `numeric` column: the digits as one integer in base64, with the scale kept apart.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use roundhouse_model::Decimal;
use serde_json::Value;
use serde_json::value::RawValue;

/// A key or a value with such columns written as text, and without its schema. There is none if it has no such column.
///
/// The scale of `numeric(10,2)` is only in the schema. That of a plain `numeric` stands beside each value.
pub fn spelt_out(record: &[u8]) -> Option<Vec<u8>> {
    let (record, fields): (&RawValue, Fields) =
        (serde_json::from_slice(record).ok()?, serde_json::from_slice(record).ok()?);
    let schema = fields.get("schema").and_then(|schema| schema.get().parse().ok()).unwrap_or_default();
    rewritten(fields.get("payload").unwrap_or(&record), &schema).map(String::into_bytes)
}

/// An object's values are left as text, so that no id passes through a float.
type Fields<'a> = BTreeMap<String, &'a RawValue>;

/// There is none unless anything changes.
fn rewritten(value: &RawValue, schema: &Value) -> Option<String> {
    let parsed: Value = value.get().parse().ok()?;
    let text = match schema["name"].as_str() {
        Some("org.apache.kafka.connect.data.Decimal") => {
            decimal(&parsed, schema["parameters"]["scale"].as_str().and_then(|scale| scale.parse().ok()))
        }
        _ => decimal(&parsed["value"], parsed["scale"].as_u64()),
    };
    if let Some(text) = text {
        return Some(Value::from(text).to_string());
    }
    let mut is_changed = false;
    let fields = Vec::from_iter(serde_json::from_str::<Fields>(value.get()).ok()?.into_iter().map(|(name, field)| {
        let schema = schema["fields"].as_array().into_iter().flatten().find(|schema| schema["field"] == name);
        let new = rewritten(field, schema.unwrap_or(&Value::Null));
        is_changed |= new.is_some();
        format!("{}:{}", Value::from(name), new.as_deref().unwrap_or(field.get()))
    }));
    is_changed.then(|| format!("{{{}}}", fields.join(",")))
}

fn decimal(base64: &Value, scale: Option<u64>) -> Option<String> {
    let digits = BASE64_STANDARD.decode(base64.as_str()?).ok()?;
    Some(Decimal::from_be_bytes(digits, scale?.try_into().ok()?)?.to_string())
}
