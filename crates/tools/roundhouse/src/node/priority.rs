//! Keeping the workers of a cluster on one machine from starving its clients.
//!
//! Linux shares a busy machine's CPU first between sessions ("autogroups"), and `up` makes each node a session. So
//! during every job a client beside 119 workers got a quarter of a core, however many threads it had, and the log and
//! the gateways waited their turn as well. The workers therefore lower their sessions until together they count as a few.
//!
//! A thread's own niceness counts only within its session. So for betweenness to give way to the matching, the workers
//! that were set aside for it have to lower their sessions further.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::{LayoutId, NodeId};
use roundhouse_plan::{BETWEENNESS, MATCHING, Plan};
use tokio::time::sleep;

use crate::system;

/// As how many sessions all workers count together. They still get all the CPU that nobody else wants.
const SESSIONS: f64 = 8.0;
/// Each step of niceness divides a session's share by this.
const SHARE_PER_STEP: f64 = 1.25;
/// A worker of betweenness alone gets a third of the share of one that matches.
const BETWEENNESS_NICENESS: u32 = 5;
const NICENESS_MAX: u32 = 19;
/// Linux lets ordinary users change ten sessions' priorities a second, between them.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Lowers this process's session, if that is its own and node `id` is one of many workers on this machine.
pub(super) async fn lower_if_local_worker(plan: Arc<Plan>, id: NodeId) {
    let is_local_worker = |id: NodeId| {
        let roles = plan.roles(id);
        !roles.log
            && !roles.gateway
            && !plan.log_standbys().contains(&id)
            && plan.cluster().node(id).is_some_and(|node| node.address.starts_with("127."))
    };
    if !is_local_worker(id) || !system::leads_its_session() {
        return;
    }
    let count = plan.cluster().present().filter(|node| is_local_worker(node.id)).count();
    let placement = plan.first_placement(BETWEENNESS.index() + 1);
    let runs = |measure: LayoutId| placement.measures[&measure].replica_nodes.iter().flatten().any(|&node| node == id);
    let further = if runs(BETWEENNESS) && !runs(MATCHING) { BETWEENNESS_NICENESS } else { 0 };
    let niceness = ((count as f64 / SESSIONS).log(SHARE_PER_STEP) as u32 + further).min(NICENESS_MAX);
    // A kernel without autogroups has no such file, and needs none.
    let write = || std::fs::write("/proc/self/autogroup", niceness.to_string());
    while niceness > 0 && write().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
        sleep(RETRY_PAUSE).await;
    }
}
