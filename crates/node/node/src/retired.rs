//! Shunning the log's first nodes once they have been replaced, whatever this node's configuration says of them.
//!
//! If they boot again with empty disks and their first configuration, they found a second log, and cannot know that. So each node notes
//! on its disk which of them it has seen leave. It still answers them as a witness, which keeps them from founding anything.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_environment::{Disk, Host};
use roundhouse_model::NodeId;
use roundhouse_plan::Plan;
use roundhouse_protocol::{AskWitness, Placement, Probe};
use tokio::sync::watch;
use tokio::time::sleep;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

type Placements = watch::Receiver<Option<Arc<Placement>>>;

/// Shuns those that have left, and from then on those that leave. No other part of the node may have started.
pub(crate) fn shun(host: &Host, plan: &Plan, placements: &Placements) {
    let founders = plan.log_nodes();
    // No log is founded without all founders, so a note on the disk of one could only be from another start of the cluster.
    let names = if founders.contains(&host.id()) { Vec::new() } else { host.disk().list().unwrap_or_default() };
    for founder in founders.into_iter().filter(|&founder| founder != host.id()) {
        // A forced recovery may go on from a log that still has it. The first configuration then admits nobody.
        let name = format!("retired-{founder}-of-{:x}-{}", plan.fingerprint(), plan.cluster().generation.number);
        if !names.contains(&name) {
            tokio::spawn(shun_once_gone(host.clone(), founder, name, placements.clone()));
            continue;
        }
        if plan.log_contacts().contains(&founder) {
            tracing::warn!("node {founder} has left the cluster, and is ignored: this node's configuration is old");
        }
        host.shun::<AskWitness>(founder);
    }
}

async fn shun_once_gone(host: Host, founder: NodeId, name: String, mut placements: Placements) {
    let lacks_it = |placement: &Placement| placement.nodes.binary_search_by_key(&founder, |node| node.id).is_err();
    if placements.wait_for(|placement| placement.as_deref().is_some_and(lacks_it)).await.is_err() {
        return;
    }
    let noting = async {
        loop {
            let (disk, name) = (host.disk().clone(), name.clone());
            match host.blocking(move || note(&*disk, &name)).await {
                Ok(()) => return,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    };
    // The process that has left may have clients until it is stopped.
    let answering = async {
        while host.call(founder, &Probe(Vec::new()), Probe::TIMEOUT).await.is_ok() {
            sleep(RETRY_PAUSE).await;
        }
    };
    let shunning = async {
        tokio::select! {
            biased;
            () = host.until_lost(founder) => {}
            () = answering => {}
        }
        host.shun::<AskWitness>(founder);
    };
    tokio::join!(biased; noting, shunning);
}

fn note(disk: &dyn Disk, name: &str) -> io::Result<()> {
    if disk.open(name).is_err() {
        disk.create(name)?;
    }
    disk.sync_names()
}
