//! The leader's loop that copies a slow graph's old updates to the end of the log, so that the head can be cut.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::{Answer, CarryPlan, Command};
use tokio::time::sleep;

use crate::log_node::LogNode;

const LOOK_PAUSE: Duration = Duration::from_millis(500);

pub(crate) async fn carry_old_updates(log_node: Arc<LogNode>) {
    loop {
        // If it fails it is planned afresh, by this leader or the next.
        if carry_some(&log_node).await.is_none() {
            sleep(LOOK_PAUSE).await;
        }
    }
}

async fn carry_some(log_node: &LogNode) -> Option<()> {
    let plan = log_node.lead(|cluster_state, _| cluster_state.carry_plan()).ok()??;
    let carrier = fill(log_node, plan).await?;
    (log_node.propose(carrier).await.ok()? == Answer::Noted).then_some(())
}

/// Reads past the feed's cache, whose newer entries the relays need.
async fn fill(log_node: &LogNode, mut plan: CarryPlan) -> Option<Command> {
    let reads = std::mem::take(&mut plan.reads);
    for reads in reads.chunk_by(|one, next| one.holder == next.holder) {
        let Some(entry) = log_node.log.command(reads[0].holder).await.ok()? else { continue };
        if !reads.iter().all(|read| plan.take(read, &entry.command)) {
            break;
        }
    }
    Some(plan.finish())
}
