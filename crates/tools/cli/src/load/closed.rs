//! What becomes of an earlier edge in a direction that a row rules out.
//!
//! It may be that street's own old way back, or another street. Neither the row nor the graph can tell, so the user must.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use roundhouse_client::{Client, Graph, NamedUpdate, Presence};
use tokio::time::timeout;

/// How long a result may take to show the graph's earlier updates.
const PATIENCE: Duration = Duration::from_secs(30);
const BUNCH_LEN: usize = 1_024;
const ADVICE: &str =
    "If the file replaces earlier rows, add --closed-ways delete. If it adds other streets, add --closed-ways keep";

/// The user's word.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum ClosedWays {
    Delete,
    Keep,
}

/// Fails if `graph` may have an edge that one of these `deletes` would remove.
pub async fn ensure_none_saved(client: &Client, graph: Graph, deletes: Vec<NamedUpdate>) -> Result<()> {
    if deletes.is_empty() {
        return Ok(());
    }
    let Ok(shown) = timeout(PATIENCE, super::all_shown(client, graph)).await else {
        bail!("no result shows yet whether the graph has a direction that a row rules out. {ADVICE}")
    };
    shown?;
    for deletes in deletes.chunks(BUNCH_LEN) {
        let presences = client.presences(graph, false, deletes).await;
        let presences = presences.with_context(|| format!("the graph's edges cannot be read. {ADVICE}"))?;
        for ([src, dst], presence) in deletes.iter().map(NamedUpdate::ends).zip(presences) {
            let has = match presence {
                Presence::Present(_) => "has",
                Presence::Unknown => "may have",
                Presence::Absent => continue,
            };
            bail!("the graph {has} an edge from {src} to {dst}, which a row rules out. {ADVICE}");
        }
    }
    Ok(())
}
