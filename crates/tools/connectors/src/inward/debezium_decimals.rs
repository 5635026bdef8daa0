//! Debezium's default form of a `numeric` column: the digits as one integer in base64, with the scale kept apart.

use base64::prelude::{BASE64_STANDARD, Engine};
use roundhouse_model::Decimal;
use serde_json::Value;

/// A key or a value with such columns written as text, and without its schema. There is none if it has no such column.
///
/// The scale of `numeric(10,2)` is only in the schema. That of a plain `numeric` stands beside each value.
pub fn spelt_out(record: &[u8]) -> Option<Vec<u8>> {
    let mut record: Value = serde_json::from_slice(record).ok()?;
    let schema = record.get_mut("schema").map(Value::take).unwrap_or_default();
    let mut payload = record.get_mut("payload").map(Value::take).unwrap_or(record);
    rewrite(&mut payload, &schema).then(|| payload.to_string().into_bytes())
}

/// Says whether anything was changed.
fn rewrite(value: &mut Value, schema: &Value) -> bool {
    let text = match schema["name"].as_str() {
        Some("org.apache.kafka.connect.data.Decimal") => {
            decimal(value, schema["parameters"]["scale"].as_str().and_then(|scale| scale.parse().ok()))
        }
        _ => decimal(&value["value"], value["scale"].as_u64()),
    };
    if let Some(text) = text {
        *value = text.into();
        return true;
    }
    let mut is_changed = false;
    for (name, field) in value.as_object_mut().into_iter().flatten() {
        let schema = schema["fields"].as_array().into_iter().flatten().find(|schema| schema["field"] == **name);
        is_changed |= rewrite(field, schema.unwrap_or(&Value::Null));
    }
    is_changed
}

fn decimal(base64: &Value, scale: Option<u64>) -> Option<String> {
    let digits = BASE64_STANDARD.decode(base64.as_str()?).ok()?;
    Some(Decimal::from_be_bytes(digits, scale?.try_into().ok()?)?.to_string())
}
