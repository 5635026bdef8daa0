//! `roundhouse up --memory` on a cluster that exists.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use roundhouse_plan::{Cluster, Plan};
use roundhouse_protocol::{Admin, Progress};

use crate::connect;

const ASK_TIMEOUT: Duration = Duration::from_secs(10);
const ASK_PAUSE: Duration = Duration::from_millis(250);
/// Every graph may have to move to a layout that was made for less memory.
const PATIENCE: Duration = Duration::from_secs(600);

/// `cluster`, with the same cap on every node.
pub(super) fn with_memory(mut cluster: Cluster, memory_bytes: u64) -> Cluster {
    cluster.nodes.iter_mut().for_each(|node| node.memory_bytes = None);
    Cluster { memory_bytes, ..cluster }
}

/// Whether some node would have less memory in `new` than in `old`.
pub(super) fn shrinks(old: &Cluster, new: &Cluster) -> bool {
    old.present().any(|node| new.memory_bytes_of(node.id) < old.memory_bytes_of(node.id))
}

/// Has the running cluster in `dir` keep to the memory of `plan` from now on. It fails if the graphs would not fit.
pub(super) fn agree(dir: &Path, plan: &Plan) -> Result<()> {
    let resize = Admin::Resize(plan.cluster().present().filter_map(|node| plan.entry(node.id)).collect());
    connect::as_guest(plan, &super::config_path(dir), async |_, log| {
        let began = Instant::now();
        while log.ask(&resize, ASK_TIMEOUT).await.ok().transpose()? != Some(Progress::Done) {
            ensure!(began.elapsed() < PATIENCE, "the graphs have not been fitted to that much memory in time");
            tokio::time::sleep(ASK_PAUSE).await;
        }
        Ok(())
    })
}
