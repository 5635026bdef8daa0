//! Weights and their totals, as answers have them.

use roundhouse_model::Decimal;
use serde::{Serialize, Serializer, ser};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::graphs::Graph;

/// A number with exactly as many places as its graph has `decimals`.
#[derive(Clone, Copy, ToSchema)]
#[schema(value_type = f64)]
pub(super) struct Weight(Decimal);

impl Weight {
    /// `stored` is in the graph's smallest unit.
    pub fn of(graph: &Graph, stored: impl Into<u64>) -> Self {
        Self(Decimal::of(stored.into(), graph.entry.definition.decimals.unwrap_or(0)))
    }

    /// The same for a price, which is an estimate.
    pub fn price(graph: &Graph, stored: Option<f64>) -> Option<f64> {
        stored.map(|price| price * Self::of(graph, 1u8).0.to_f64())
    }
}

impl Serialize for Weight {
    /// A total may have more digits than a double.
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        RawValue::from_string(self.0.to_string()).map_err(ser::Error::custom)?.serialize(out)
    }
}
