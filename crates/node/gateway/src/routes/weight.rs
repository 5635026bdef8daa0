//! Weights and their totals, as answers have them.

use roundhouse_model::Decimal;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::graphs::Graph;

/// A number with exactly as many places as its graph has `decimals`.
#[derive(Clone, Copy, ToSchema)]
#[schema(value_type = f64)]
pub(super) struct Weight(pub Decimal);

impl Weight {
    /// `stored` is in the graph's smallest unit.
    pub fn of(graph: &Graph, stored: impl Into<u64>) -> Self {
        Self(graph.rules().decimal(stored))
    }

    /// That of one edge as it was written, which in a graph with costs is its cost.
    pub fn of_edge(graph: &Graph, stored: u32) -> Self {
        Self::of(graph, graph.rules().written(stored))
    }

    /// `stored` is in that unit too. It gets as many more places as it needs.
    pub fn of_fraction(graph: &Graph, stored: Decimal) -> Self {
        Self(stored.trimmed().shifted(graph.rules().decimals.unwrap_or(0)))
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

impl<'de> Deserialize<'de> for Weight {
    /// From a number or a string, as it is written: a double would have rounded it already.
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        let number = Decimal::parse(<&RawValue>::deserialize(json)?.get().trim_matches('"').as_bytes());
        number.map(Self).ok_or_else(|| de::Error::custom("a cost is a number such as 12.5, without a sign"))
    }
}
