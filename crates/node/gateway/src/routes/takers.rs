//! Finding the graph that has taken a repeated claim, which need not be the one that has its name now.
//!
//! An undrop brings the claim back with its graph. So an owner is told unasked that it holds nothing only if that is gone for good.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::Batch;
use roundhouse_protocol::{CloseForAll, FindFormer, FindTaker, FormerGraph, Producer, Receipt, Taker};
use tokio::time::{Instant, sleep};

use super::graphs::LOG_TIMEOUT;
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;

/// The time between two looks for a dropped graph's last checkpoint.
const CHECKPOINT_PAUSE: Duration = Duration::from_millis(250);

/// Where the outcome of some claims can be read.
pub(super) enum Whereabouts {
    /// In the results of this graph.
    Running(Arc<Graph>),
    /// In the checkpoint that this dropped graph has made at this batch.
    Kept(Arc<Graph>, Batch),
    /// Nowhere, as their graph is gone for good.
    Gone,
}

/// Those of the claims that `sender` has sent to the graph `name`, and that got `receipt`.
pub(super) async fn whereabouts(
    gateway: &Gateway,
    name: &str,
    (sender, seq): (String, u64),
    receipt: Receipt,
    deadline: Instant,
) -> Result<Whereabouts, Error> {
    let call = FindTaker(Producer { name: sender, seq, fingerprint: 0 }, receipt);
    let forgotten = || Error::unavailable("the claim is saved, but its producer has moved on");
    // This also tells a gateway that was paused of the cluster's format.
    gateway.graphs.confirm().await?;
    loop {
        let taker = match gateway.host.format() >= FindTaker::FORMAT {
            true => gateway.log.ask(&call, LOG_TIMEOUT).await?,
            false => Taker::Unrecorded,
        };
        let found = match taker {
            Taker::Found(found) => Some(found),
            Taker::Gone => None,
            Taker::Unrecorded => find_by_name(gateway, name, receipt).await?,
            Taker::Forgotten => Some(find_by_name(gateway, name, receipt).await?.ok_or_else(forgotten)?),
        };
        let Some(found) = found else { return Ok(Whereabouts::Gone) };
        if !found.entry.is_dropped() {
            return Ok(Whereabouts::Running(gateway.graphs.former(&found).await?));
        }
        if let Some(batch) = found.checkpoint.filter(|&batch| batch >= receipt.batch) {
            return Ok(Whereabouts::Kept(gateway.graphs.former(&found).await?, batch));
        }
        if Instant::now() + CHECKPOINT_PAUSE >= deadline {
            return Err(Error::unavailable("the claim is saved, and its dropped graph has yet to judge it: repeat it"));
        }
        sleep(CHECKPOINT_PAUSE).await;
    }
}

/// The graph that had `name` at `receipt`, as far as the last drops tell.
async fn find_by_name(gateway: &Gateway, name: &str, receipt: Receipt) -> Result<Option<FormerGraph>, Error> {
    // If this one is dropped meanwhile, the leader names it.
    let present = gateway.graphs.known(name).filter(|it| receipt.batch > it.entry.created.max(it.entry.life.0));
    let present = present.map(|it| FormerGraph { measure: it.newest().id, entry: it.entry.clone(), checkpoint: None });
    Ok(gateway.log.ask(&FindFormer(name.into(), receipt), LOG_TIMEOUT).await?.or(present))
}

/// The batch that an answer names which is read from a dropped graph's `checkpoint`, for claims of the batch `saved_in`.
///
/// That checkpoint bears the number of the batch in which its graph was dropped. A manual one may stay open for any time.
pub(super) async fn label_for(gateway: &Gateway, checkpoint: Batch, saved_in: Batch) -> Result<Batch, Error> {
    if !gateway.plan.cluster().manual_batches {
        return Ok(checkpoint);
    }
    let call = CloseForAll { graphs: Vec::new(), with_checkpoints: false };
    Ok(gateway.log.ask(&call, LOG_TIMEOUT).await??.clamp(saved_in, checkpoint))
}

/// Has the graph that is called `name` now publish `batch` or a later one, before an answer from another graph names that.
///
/// Clients remember the last batch that they saw under a name, and would think that it had gone backward.
pub(super) async fn bring_namesake_to(gateway: &Gateway, name: &str, batch: Batch) -> Result<(), Error> {
    let is_behind = |graph: &Arc<Graph>| graph.results.at_hand().is_none_or(|newest| newest.batch < batch);
    if let Some(namesake) = gateway.graphs.known(name).filter(is_behind) {
        let call = CloseForAll { graphs: vec![namesake.newest().id], with_checkpoints: false };
        // The claim's own manual batch may still be open, and its client may be waiting for this very answer.
        let closed = gateway.log.ask(&call, LOG_TIMEOUT).await??;
        namesake.results.first_from(batch.min(closed)).await;
    }
    Ok(())
}
