//! What the cluster says of a graph at a backup's batch. The copy is checked against that.

use anyhow::{Context, Result};
use roundhouse_client::NamedUpdate;
use roundhouse_model::Batch;
use roundhouse_protocol::{GetGraph, GraphEntry, LayoutPlacement, Newest, Placement, Positions};
use roundhouse_rounds::{ClaimsTable, Figures, Kind};

use crate::source::{Chosen, Source};
use crate::{Contents, Missed};

const WAIT_MS: u32 = 1_000;

/// What the cluster says of a graph, its claims, and its sources.
pub(crate) type Described = (Contents, Vec<NamedUpdate>, Positions);

/// What a backup needs of a result's summary.
struct Headline {
    batch: Batch,
    edges: u64,
    graph_digest: u64,
    claims: Option<ClaimsTable>,
}

impl Headline {
    fn of(kind: &dyn Kind, batch: Batch, summary: &[u8]) -> Result<Self> {
        let Figures { edges, graph_digest, .. } =
            kind.figures(summary).context("the cluster runs another version of Roundhouse")?;
        Ok(Self { batch, edges, graph_digest, claims: kind.claims(summary) })
    }
}

impl Source {
    /// A graph's first result from `batch` on: its batch, what it says, and its claims.
    pub(crate) async fn describe(
        &self,
        chosen: Chosen<'_>,
        placement: &Placement,
        batch: Batch,
    ) -> Result<(Batch, Contents, Vec<NamedUpdate>)> {
        let graph = &chosen.1.graph;
        let Headline { batch, edges, graph_digest, claims } = match self.unconverted_result(chosen, placement)? {
            Some(last) if batch <= last.batch => last,
            _ => self.readable_result(chosen, batch).await?,
        };
        let claims = match claims {
            Some(table) => self.copy_claims(chosen, batch, table).await?,
            None => Vec::new(),
        };
        let contents = Contents { edges, graph_digest: format!("{graph_digest:016x}"), ..self.outline(graph).await? };
        Ok((batch, contents, claims))
    }

    /// What is known of a graph without any result.
    pub(crate) async fn outline(&self, graph: &GraphEntry) -> Result<Contents> {
        let state = self.log.ask(&GetGraph(graph.name.clone()), self.patience).await?;
        Contents::of(graph, state.ok_or(Missed(graph.name.clone()))?.max_bytes)
    }

    async fn readable_result(
        &self,
        (measure, LayoutPlacement { graph, .. }): Chosen<'_>,
        batch: Batch,
    ) -> Result<Headline> {
        let call = Newest { measure, after: batch.0.checked_sub(1).map(Batch), wait_ms: WAIT_MS };
        loop {
            let results = self.log.ask(&call, self.patience).await?.ok_or(Missed(graph.name.clone()))?.results;
            if let Some(first) = results.first() {
                return Headline::of(&**self.kind(graph)?, first.batch, &first.summary);
            }
        }
    }

    /// The result that the graph's cells begin with, if that may be one of an older release.
    ///
    /// Readers are not shown it, and an open manual batch puts off the next. But the converted cells have its claims.
    fn unconverted_result(&self, (measure, part): Chosen<'_>, placement: &Placement) -> Result<Option<Headline>> {
        let (graph, kind) = (&part.graph, &**self.kind(&part.graph)?);
        let empty = Headline::of(kind, graph.created, &self.measure(graph)?.empty().summary)?;
        if let Some(rebuild) = &part.rebuild {
            return rebuild.summary.as_ref().map(|summary| Headline::of(kind, rebuild.through, summary)).transpose();
        }
        let Some(conversion) = placement.due_conversion(measure) else { return Ok(Some(empty)) };
        let old =
            conversion.summary.as_ref().and_then(|summary| roundhouse_conversion::Contents::of(kind.name(), summary));
        Ok(old.map(|old| Headline {
            batch: conversion.through,
            edges: old.edges,
            graph_digest: old.digest,
            claims: empty.claims.map(|table| ClaimsTable { count: old.claims, ..table }),
        }))
    }
}
