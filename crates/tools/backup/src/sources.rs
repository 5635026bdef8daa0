//! The positions of the graphs' sources.
//!
//! They must be those of the backup's own batch. From a later one, a connector would skip records. From an earlier one, it
//! would apply some twice, and a repeated delete ends a claim that was made since.

use anyhow::{Context, Result};
use futures::future::try_join_all;
use roundhouse_client::{Body, Client, Error};
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{ListSources, Positions, PositionsAt};

use crate::archive::{Draft, Series};
use crate::{Archive, Contents, Source};

/// Stands for a position that is no longer known. No client can go on from it, where one that found no source would begin afresh.
const LOST: &str = "lost, as the backup that this graph was restored from lacked it. Delete the source to begin afresh";

impl Source {
    pub(crate) async fn has_sources(&self, graphs: &[LayoutId]) -> Result<bool> {
        let lists = graphs.iter().map(async |&graph| self.log.ask(&ListSources(graph), self.patience).await);
        Ok(try_join_all(lists).await?.iter().any(|names| !names.is_empty()))
    }

    /// For each graph, where its sources stood at the end of `batch`, if the cluster knows that.
    pub(crate) async fn positions_at(&self, graphs: &[LayoutId], batch: Batch) -> Result<Vec<Option<Positions>>> {
        let each = graphs.iter().map(async |&graph| self.log.ask(&PositionsAt(graph, batch), self.patience).await);
        Ok(try_join_all(each).await?)
    }

    /// The positions to store for a graph, also if the backup has come too late for any to be `known`.
    pub(crate) async fn known_or_lost(&self, graph: LayoutId, known: Option<Positions>) -> Result<Positions> {
        if let Some(positions) = known {
            return Ok(positions);
        }
        Ok(lost(self.log.ask(&ListSources(graph), self.patience).await?))
    }
}

/// Positions from which none of these sources can go on.
pub(crate) fn lost(names: Vec<String>) -> Positions {
    names.into_iter().map(|name| (name, LOST.into())).collect()
}

/// Stores each source as a part, and says how many there are. Together they could be too long for the manifest.
pub(crate) async fn store(draft: &Draft, contents: &Contents, positions: Positions) -> Result<u64> {
    for (number, source) in (0..).zip(&positions) {
        draft.write(Series::Sources(contents.graph), number, &serde_json::to_vec(&source)?).await?;
    }
    Ok(positions.len() as u64)
}

/// Those that a backup has of one graph.
pub(crate) async fn read(archive: &Archive, &Contents { graph, sources, .. }: &Contents) -> Result<Positions> {
    let mut positions = Positions::new();
    for number in 0..sources {
        let part = archive.read(Series::Sources(graph), number).await?;
        let (name, position) =
            serde_json::from_slice(part.as_ref()).with_context(|| format!("a source of {graph} is damaged"))?;
        positions.insert(name, position);
    }
    Ok(positions)
}

/// Gives a restored graph its sources. That comes last, since a connector may go on from them at once.
pub(crate) async fn restore(archive: &Archive, contents: &Contents, client: &Client) -> Result<()> {
    let graph = contents.graph;
    for (name, position) in read(archive, contents).await? {
        let save = |version| client.advance_source(graph, &name, version, &position, Body::new(&[]));
        // It is asked for only if need be, as no URL's path can hold the names `.` and `..`.
        let saved = match save(0).await {
            Err(Error::Refused { status: 409, .. }) => {
                save(client.source(graph, &name).await?.map_or(0, |found| found.version)).await
            }
            saved => saved,
        };
        saved.with_context(|| format!("cannot restore the source {name} of {graph}"))?;
    }
    Ok(())
}
