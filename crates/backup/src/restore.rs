//! Restoring a backup, as any client could.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_client::{At, Client, Graph};

use crate::{Archive, Manifest};

const PARTS_AHEAD: usize = 8;
/// This many parts always fit the open batch.
const PARTS_PER_BATCH: u64 = 10;

/// How to restore.
#[derive(Clone, Copy, Debug, Default)]
pub struct Restore {
    /// The cluster closes batches only when it is asked to.
    pub closes_batches: bool,
    /// The cluster holds an interrupted restore of the same backup. Sending it all again leads to the same graphs.
    pub is_repeat: bool,
}

impl Restore {
    /// Loads a backup into an empty cluster, and fails unless the cluster then gives the digests that it had.
    pub async fn run(self, archive: &Archive, client: &Client) -> Result<Manifest> {
        let manifest = archive.manifest().await?.context("there is no whole backup there")?;
        for graph in Graph::ALL {
            let (edges, _) = figures(client, graph, At::Latest).await?;
            ensure!(edges == 0 || self.is_repeat, "the cluster is not empty: {} has {edges} edges", graph.name());
        }
        let (mut producer, mut at) = (client.producer(), At::Latest);
        for (graph, contents) in Graph::ALL.into_iter().zip(&manifest.graphs) {
            let part = async |number: u64| archive.part(graph, number).await.map(|body| (number + 1, body));
            let mut parts = stream::iter(0..contents.parts).map(part).buffered(PARTS_AHEAD);
            while let Some((count, body)) = parts.try_next().await? {
                at = At::showing(producer.send_body(graph, body).await?);
                if self.closes_batches && (count % PARTS_PER_BATCH == 0 || count == contents.parts) {
                    client.close_batch().await?;
                }
            }
            let (found, expected) =
                (figures(client, graph, at).await?, (contents.edges, contents.graph_digest.clone()));
            ensure!(found == expected, "the edges and the digest of {} are {found:?}, not {expected:?}", graph.name());
        }
        Ok(manifest)
    }
}

async fn figures(client: &Client, graph: Graph, at: At) -> Result<(u64, String)> {
    let (edges, digest) = match graph {
        Graph::Compat => client.matching(at).await.map(|result| (result.edges, result.graph_digest))?,
        Graph::Routes => client.betweenness(1, at).await.map(|result| (result.edges, result.graph_digest))?,
    };
    Ok((edges, format!("{digest:016x}")))
}
