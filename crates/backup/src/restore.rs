//! Restoring a backup, as any client could.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_client::{At, Body, Client, Error, Graph, Producer};
use roundhouse_protocol::RESTORE_PREFIX;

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
        let name = format!("{RESTORE_PREFIX}{}", client.producer().name());
        let (mut producer, mut at) = (client.resume_producer(&name, 1)?, At::Latest);
        for (graph, contents) in Graph::ALL.into_iter().zip(&manifest.graphs) {
            let part = async |number: u64| archive.part(graph, number).await.map(|body| (number + 1, body));
            let mut parts = stream::iter(0..contents.parts).map(part).buffered(PARTS_AHEAD);
            while let Some((count, body)) = parts.try_next().await? {
                at = send_in_pieces(&mut producer, graph, body.as_ref()).await?;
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

/// Sends lines in order, and says when they show. A request must fit at its worst, so a nearly full cluster gets small ones.
async fn send_in_pieces(producer: &mut Producer, graph: Graph, csv: &[u8]) -> Result<At> {
    let lines = Vec::from_iter(csv.split_inclusive(|&byte| byte == b'\n'));
    let (mut unsent, mut count_max, mut at) = (&lines[..], lines.len(), At::Latest);
    while !unsent.is_empty() {
        let (piece, rest) = unsent.split_at(count_max.min(unsent.len()));
        match producer.send_body(graph, Body::of_csv(piece.concat().into())).await {
            Err(Error::Refused { status: 507, .. }) if piece.len() > 1 => count_max = piece.len() / 2,
            sent => (unsent, at) = (rest, At::showing(sent?)),
        }
    }
    Ok(at)
}

async fn figures(client: &Client, graph: Graph, at: At) -> Result<(u64, String)> {
    let (edges, digest) = match graph {
        Graph::Compat => client.matching(at).await.map(|result| (result.edges, result.graph_digest))?,
        Graph::Routes => client.betweenness(1, at).await.map(|result| (result.edges, result.graph_digest))?,
    };
    Ok((edges, format!("{digest:016x}")))
}
