//! A copy that only puts weights right.
//!
//! After a restart the server may have lost changes of weights, although its table has the rows that the stream implies. An edge
//! that the graph lacks has then been deleted by a client, or is yet to come by the stream. Neither may be inserted.

use std::time::Duration;

use anyhow::Result;
use roundhouse_client::{Client, NamedUpdate, Op, Presence};
use tokio::time::timeout;

use crate::graphs::Graph;

/// A manual batch may stay open until the connector has caught up.
const PATIENCE: Duration = Duration::from_secs(30);

/// Whether a result has come to show all that the graph has saved, so that rows can be compared with it.
pub async fn can_compare(client: &Client, graph: &Graph) -> Result<bool> {
    let is_shown = timeout(PATIENCE, client.shows_all_saved(graph.id)).await.unwrap_or(Ok(false))?;
    if !is_shown {
        tracing::warn!("no result shows the last updates of {}, so all rows are copied again", graph.name());
    }
    Ok(is_shown)
}

/// Leaves out the inserts of edges that the graph lacks, or has with that very weight.
pub async fn keep_differing(client: &Client, graph: &Graph, updates: &mut Vec<NamedUpdate>) -> Result<()> {
    let mut presences = client.presences(graph.id, graph.definition.is_matching(), updates).await?.into_iter();
    let rules = graph.definition.rules();
    updates.retain(|NamedUpdate { update, .. }| match presences.next() {
        Some(Presence::Absent) => false,
        Some(Presence::Present(weight)) if update.op == Op::Insert => {
            weight.to_f64() != rules.decimal(rules.written(update.weight)).to_f64()
        }
        _ => true,
    });
    Ok(())
}
