//! What a connector must know of a graph, and how a record's fields make an update of it.

use anyhow::{Context, Result};
use roundhouse_client::{At, Client, Definition, Ids, NamedUpdate, Objective, Op, Update, whole_number};
use roundhouse_model::{Decimal, Fields, checked_name};

/// How much of a bad field an error shows.
const QUOTE_CHARS_MAX: usize = 40;

/// One graph of the cluster.
#[derive(Clone, Debug)]
pub struct Graph {
    pub id: roundhouse_client::Graph,
    pub definition: Definition,
}

impl Graph {
    pub async fn find(client: &Client, name: &str) -> Result<Self> {
        let id = name.parse()?;
        let definition = client.definition(id).await?.with_context(|| format!("there is no graph {name}"))?;
        Ok(Self { id, definition })
    }

    pub fn name(&self) -> &str {
        self.id.name()
    }

    pub fn is_weighted(&self) -> bool {
        self.definition.weighted
    }

    pub fn has_costs(&self) -> bool {
        self.definition.objective == Objective::MinCost
    }

    /// Whether it has edges, or saved updates that no result shows yet.
    pub async fn may_have_edges(&self, client: &Client) -> Result<bool> {
        // This comes first, so that what is published in between is in the result.
        let is_waiting = client.graph_state(self.id).await?.is_some_and(|state| state.unpublished_updates > 0);
        Ok(is_waiting || client.on(self.id).headline(&self.definition.measure, At::Latest).await?.edges > 0)
    }

    #[cfg(feature = "kafka")]
    pub async fn has_claims(&self, client: &Client) -> Result<bool> {
        Ok(self.definition.is_matching() && client.on(self.id).matching(At::Latest).await?.claimed > 0)
    }

    /// Checks an update by the gateway's own rules, so that one bad record never has a whole request refused.
    pub fn update(&self, op: Op, src: u64, fields: Fields) -> Result<Update, String> {
        Ok(self.definition.rules().shape.update_of(op, src, fields)?)
    }

    pub fn has_text_ids(&self) -> bool {
        self.definition.ids == Ids::Text
    }

    /// The same for one whose ends are texts. Each comes after what its field is called.
    pub fn named_update(
        &self,
        op: Op,
        src: (&str, &[u8]),
        dst: Option<(&str, &[u8])>,
        fields: Fields,
    ) -> Result<NamedUpdate, String> {
        fn name<'a>((field, text): (&str, &'a [u8])) -> Result<&'a str, String> {
            checked_name(text).map_err(|fault| format!("{field} is `{}`, and {fault}", quote(text).escape_debug()))
        }
        let (src, dst) = (name(src)?, dst.map(name).transpose()?);
        // These numbers stand in for the names, and are equal if those are.
        let update = self.update(op, 0, Fields { dst: dst.map(|dst| u64::from(dst != src)), ..fields })?;
        Ok(NamedUpdate::new(update, src, dst.unwrap_or_default()))
    }

    /// The [`Fields::weight`] of an insert whose field `name` has `text`.
    pub fn weight(&self, name: &str, text: Option<&[u8]>) -> Result<Option<u64>, String> {
        let rules = self.definition.rules();
        let written = text.map(|text| match (Decimal::parse(text), rules.decimals) {
            (Some(weight), Some(_)) => Ok(weight),
            (Some(_), None) => amount(name, text).map(Into::into).map_err(|why| why + ". The graph has no decimals"),
            (None, _) => amount(name, text).map(Into::into),
        });
        Ok(rules.weight(Op::Insert, written.transpose()?)?)
    }
}

/// The number in the field `name`.
pub fn unsigned(name: &str, text: &[u8]) -> Result<u64, String> {
    let number = str::from_utf8(text).ok().and_then(|text| text.parse().ok());
    number.ok_or_else(|| format!("{name} is `{}`, and not a whole number from 0 to {}", quote(text), u64::MAX))
}

fn quote(text: &[u8]) -> String {
    String::from_utf8_lossy(text).chars().take(QUOTE_CHARS_MAX).collect()
}

/// An id that may have been through a signed 64-bit column. A negative one stands for the id with the same bits.
pub fn signed_or_not(name: &str, text: &[u8]) -> Result<u64, String> {
    let negative = || str::from_utf8(text).ok()?.parse::<i64>().ok();
    match text.starts_with(b"-").then(negative).flatten() {
        Some(id) => Ok(id.cast_unsigned()),
        None => unsigned(name, text),
    }
}

/// A weight or the like, which a column of `float8` or `numeric` gives as `900.0`.
pub fn amount(name: &str, text: &[u8]) -> Result<u64, String> {
    let may_be_base64 = text.len().is_multiple_of(4) && text.first().is_some_and(u8::is_ascii_alphabetic);
    let advice = if may_be_base64 { ". Without schemas, Debezium needs decimal.handling.mode=string" } else { "" };
    whole_number(text).map_or_else(|| unsigned(name, text).map_err(|why| why + advice), Ok)
}
