//! With `ROUNDHOUSE_TEST_IDS=text`, `compat` and `routes` have text ids, and a vertex's name is its number in decimal.
//!
//! `.config/nextest.toml` says which tests suit that.

use roundhouse_model::fnv;
use roundhouse_workload::{Edge, reference};
use serde_json::{Value, json};

use super::http::Gateway;

pub fn are_text() -> bool {
    std::env::var_os("ROUNDHOUSE_TEST_IDS").is_some_and(|ids| ids == "text")
}

/// Defines the graphs of a new cluster again.
pub fn make_text(gateway: &Gateway) {
    for (name, measure) in [("compat", "matching"), ("routes", "betweenness")] {
        gateway.delete(&format!("/v1/graphs/{name}?purge=true"));
        let answer =
            gateway.put(&format!("/v1/graphs/{name}"), &json!({"measure": measure, "ids": "text"}).to_string());
        assert!(answer.status <= 201, "{answer:?}");
    }
}

/// What stands for a vertex in digests.
pub fn in_digests(id: u64) -> u64 {
    if are_text() { fnv(id.to_string().as_bytes()) } else { id }
}

/// The digest of pairs, or of edges without weights.
pub fn digest(edges: impl IntoIterator<Item = Edge>) -> u64 {
    reference::digest(edges.into_iter().map(|(left, right)| (in_digests(left), in_digests(right))))
}

/// An id as JSON has it.
pub fn written(id: u64) -> Value {
    if are_text() { id.to_string().into() } else { id.into() }
}

/// What orders ids as answers do.
pub fn order(&id: &u64) -> (Option<String>, u64) {
    (are_text().then(|| id.to_string()), id)
}

/// Turns the names in the field `name` of an answer into their numbers.
pub fn number(name: &str, value: &mut Value) {
    match (name, &mut *value) {
        (_, Value::Null) => {}
        (_, Value::Object(fields)) => fields.iter_mut().for_each(|(name, value)| number(name, value)),
        (_, Value::Array(items)) => items.iter_mut().for_each(|item| number(name, item)),
        ("left" | "right" | "lefts" | "src" | "dst" | "vertex", id) => {
            *id = id.as_str().expect("a text id is a string").parse::<u64>().unwrap().into();
        }
        _ => {}
    }
}
