//! The whole matching with its weights, or without its claimed pairs: what a dispatcher has left to offer. And its open offers.

use std::io::Write;
use std::sync::Arc;

use roundhouse_model::Batch;
use serde::Deserialize;
use utoipa::IntoParams;

use super::diff::Row;
use super::partners::deadlines;
use super::places::Places;
use super::weight::Weight;
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::read::Patience;

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Selection {
    /// Each line ends with its pair's weight, or with its cost as that was written. The answer is then always CSV.
    #[serde(default)]
    #[param(required = false)]
    pub weights: bool,
    /// With `false`, the claimed pairs are left out.
    pub claimed: Option<bool>,
}

/// What a stream needs to make such a selection.
pub(super) struct Offers {
    pub gateway: Arc<Gateway>,
    pub graph: Arc<Graph>,
    pub batch: Batch,
    pub has_weights: bool,
    /// Whether there are claimed pairs that must be left out.
    pub hides_claims: bool,
    /// In a stream of claims: whether only those with a deadline are wanted, or only those without.
    pub are_timed: Option<bool>,
}

impl Offers {
    /// Marks those of the `rows` that are left out.
    pub async fn hide(&self, rows: &mut [Row]) -> Result<(), Error> {
        if let Some(are_timed) = self.are_timed {
            let _lookups = self.gateway.claims.place_lookups.turn_for(rows.len()).await;
            let pairs = Vec::from_iter(rows.iter().map(|row| [row.fields[0], row.fields[1]]));
            let deadlines = deadlines(&self.gateway, &self.graph, self.batch, &pairs, Patience::USUAL).await?;
            rows.iter_mut().zip(deadlines).for_each(|(row, deadline)| row.is_hidden = deadline.is_some() != are_timed);
            return Ok(());
        }
        let places = Places::at(&self.gateway, &self.graph, self.batch, self.hides_claims);
        let lefts = Vec::from_iter(rows.iter().map(|row| row.fields[0]));
        let are_shown = places.are_unclaimed(lefts).await?;
        rows.iter_mut().zip(are_shown).for_each(|(row, is_shown)| row.is_hidden = !is_shown);
        Ok(())
    }

    /// What is needed to end its lines.
    pub fn weigher(&self) -> Weigher {
        Weigher(self.has_weights.then(|| self.graph.clone()))
    }
}

/// The graph, if lines have weights.
#[derive(Default)]
pub(super) struct Weigher(Option<Arc<Graph>>);

impl Weigher {
    /// Adds the `stored` weight to the last line of `text`.
    pub fn add(&self, text: &mut Vec<u8>, stored: u64) {
        if let Some(graph) = &self.0 {
            text.pop();
            writeln!(text, ",{}", Weight::of_edge(graph, stored as u32).0).expect("writing to memory cannot fail");
        }
    }
}
