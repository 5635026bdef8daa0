//! What openraft needs from us: a log store, a state machine, a network and its settings.

pub(crate) mod apply;
mod network;
mod notices;
pub(crate) mod runtime;
mod storage;

use std::io;
use std::sync::Arc;

use openraft::{Config, SnapshotPolicy};

use self::apply::{Applier, Raft};
use crate::copy::LocalCopy;
use crate::forks;
use crate::node::Node;
use crate::timing::{HEARTBEAT, LOYALTY};

/// Starts openraft on `copy`, as a follower that does not campaign until it is told to.
pub(crate) async fn start(node: &Arc<Node>, copy: &Arc<LocalCopy>) -> io::Result<Raft> {
    let loyalty_ms = LOYALTY.as_millis() as u64;
    let config = Config {
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        // `election` has its own timer, so these set only the loyalty. Their range leaves openraft nothing to draw.
        election_timeout_min: loyalty_ms - 1,
        election_timeout_max: loyalty_ms,
        enable_elect: false,
        enable_leader_restore: Some(false),
        // A follower may come back with less than it acknowledged. The recovery rule is what makes that safe.
        allow_log_reversion: Some(true),
        backoff: Some("20ms 50ms 50ms 50ms".to_owned()),
        // Reads are capped in bytes as well.
        max_payload_entries: 1024,
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 0,
        purge_batch_size: 1,
        api_channel_size: Some(1024),
        notification_channel_size: Some(1024),
        ..Config::default()
    };
    let network = network::Peers { node: node.clone(), copy: copy.clone() };
    let (store, applier) = (storage::LogStore(copy.clone()), Applier::new(&node.host, &node.applied, copy));
    let (raft, node, copy) =
        (Raft::new(node.host.id().0, Arc::new(config), network, store, applier), node.clone(), copy.clone());
    runtime::drawing_by(Arc::new(move |term| forks::draw(&node, &copy, term)), raft).await.map_err(io::Error::other)
}
