//! Noticing, however late, that a log has gone on without requests that were saved.
//!
//! A log that starts on old copies cannot wait for ever for the witnesses that would stop it. So each witness also keeps a
//! [`Bookmark`], as a client does, and gives it up only for a newer one from a leader whose history has it.
//! So does each worker that is to keep a checkpoint. Nothing else would tell its file from one of the same name that the log makes on old copies.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::{ClusterState, Command};
use roundhouse_consensus::{Sighting, read_note, write_note};
use roundhouse_environment::{Host, is_damage};
use roundhouse_model::{Batch, NodeId};
use roundhouse_protocol::{
    ForwardRenewal, FromLeader, GetKeptBookmark, KeptBookmark, LogClient, Placement, RenewBookmark,
};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::log_node::{LogNode, Tenure, ask_again};

/// The file with a witness's bookmark.
const NOTE: &str = KeptBookmark::FILE;
const ASK_TIMEOUT: Duration = Duration::from_secs(3);
const RENEWAL_PAUSE: Duration = Duration::from_secs(1);
/// A node that is no witness pauses once more for every so many nodes, so that the leader hears about as many in a second at most.
const RENEWALS_PER_PAUSE: usize = 64;
/// From so many nodes up, those that are no witnesses ask through others.
const FORWARDED_FROM: usize = 32;
/// For how long after a witness has last shown the bookmark of a second log the status warns of that.
const WARNING_MS: u64 = 10_000;

/// Has this node renew its bookmark when it starts with one, and whenever it is told that the log has come further or
/// is to keep a newer checkpoint.
///
/// What it returns is true once nothing suggests that the node has seen what the cluster has lost. Until then it must remove no file.
pub fn keep_bookmark(
    host: Host,
    log: LogClient,
    mut sighting: watch::Receiver<Option<Sighting>>,
    mut placement: watch::Receiver<Option<Arc<Placement>>>,
) -> watch::Receiver<bool> {
    let (asked, (in_step, is_in_step)) = (host.clone(), watch::channel(false));
    host.serve(move |_, GetKeptBookmark| kept_by(asked.clone()));
    let asked = log.clone();
    host.serve(move |_, ForwardRenewal(call)| {
        let log = asked.clone();
        async move { Box::pin(log.ask(&call, ASK_TIMEOUT)).await.ok() }
    });
    tokio::spawn(async move {
        // The checkpoints of a second log have been put aside with that.
        in_step.send_replace(kept_by(host.clone()).await.flatten().is_none_or(|kept| kept.is_alone));
        let mut failures = 0;
        loop {
            let is_witness = sighting.borrow_and_update().is_some();
            let newest = newest_to_keep(&placement.borrow(), host.id());
            let via =
                placement.borrow().as_ref().filter(|_| !is_witness).and_then(|it| go_between(it, host.id(), failures));
            let is_renewed = renew(&host, &log, via, is_witness || newest > Batch(0), &in_step).await;
            failures = if is_renewed { failures } else { failures + 1 };
            let node_count =
                placement.borrow().as_ref().filter(|_| is_renewed && !is_witness).map_or(0, |it| it.nodes.len());
            sleep(RENEWAL_PAUSE * (1 + node_count / RENEWALS_PER_PAUSE) as u32).await;
            let is_due = !is_renewed
                || tokio::select! {
                    biased;
                    told = sighting.changed() => told.is_ok(),
                    told = placement.wait_for(|it| newest_to_keep(it, host.id()) > newest) => told.is_ok(),
                };
            if !is_due {
                return;
            }
        }
    });
    is_in_step
}

/// Who asks the leader for `node` in a large cluster. The nodes form √N groups, in which the next takes over after each failure.
fn go_between(placement: &Placement, node: NodeId, failures: usize) -> Option<NodeId> {
    let count = Some(placement.nodes.len()).filter(|&it| it >= FORWARDED_FROM)?;
    let place = placement.nodes.iter().position(|it| it.id == node)?;
    let group = Vec::from_iter(placement.nodes.iter().skip(place % count.isqrt()).step_by(count.isqrt()).rev());
    Some(group[failures % group.len()].id).filter(|&it| it != node)
}

/// The batch of the newest checkpoint that `node` is to make or keep.
fn newest_to_keep(placement: &Option<Arc<Placement>>, node: NodeId) -> Batch {
    let parts = placement.iter().flat_map(|placement| placement.measures.values());
    let own =
        parts.filter(|part| part.checkpoint_replicas.iter().chain(&part.replica_nodes).any(|it| it.contains(&node)));
    own.map(|part| part.pending.unwrap_or(part.stable.batch)).max().unwrap_or(Batch(0))
}

/// The bookmark on this node's disk, if there is one. Nothing if a read fails.
async fn kept_by(host: Host) -> Option<Option<KeptBookmark>> {
    read_note(&host, NOTE).await.map_or_else(|error| is_damage(&error).then_some(None), |kept| Some(Some(kept)))
}

/// Says whether there is nothing left to do.
async fn renew(
    host: &Host,
    log: &LogClient,
    via: Option<NodeId>,
    needs_one: bool,
    in_step: &watch::Sender<bool>,
) -> bool {
    let Some(kept) = kept_by(host.clone()).await else { return false };
    if kept.is_none() && !needs_one {
        in_step.send_replace(true);
        return true;
    }
    let call = RenewBookmark { witness: host.id(), kept };
    let answer = match via {
        Some(node) => host.call(node, &ForwardRenewal(call), ASK_TIMEOUT + RENEWAL_PAUSE).await.ok().flatten(),
        None => log.ask(&call, ASK_TIMEOUT).await.ok(),
    };
    match answer.flatten() {
        Some(new) => {
            in_step.send_replace(true);
            kept == Some(new) || write_note(host, NOTE, new).await.is_ok()
        }
        None => false,
    }
}

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |call| judge(server.clone(), call));
}

async fn judge(log_node: Arc<LogNode>, call: RenewBookmark) -> FromLeader<Option<KeptBookmark>> {
    let is_alone = log_node.status.borrow().voters.len() == 1;
    let renewed = || {
        log_node.lead(|cluster_state, _| {
            let history = cluster_state.placement().history;
            let (bookmark, of_tickets) = (cluster_state.bookmark(), cluster_state.ticket_bookmark());
            let new = KeptBookmark { history, bookmark, is_alone, of_tickets };
            call.kept.is_none_or(|kept| !cluster_state.has_lost_any_of(&kept)).then_some(new)
        })
    };
    // A leader that has been deposed lacks the newest requests too.
    if renewed()?.is_none() {
        log_node.confirm().await?;
    }
    let new = renewed()?;
    if new.is_none() {
        if call.kept.is_some_and(|it| it.is_alone) && !is_alone {
            // Only that node has gone back. This history has all that it ever saved.
            log_node.lead(|_, tenure| tenure.second_log = Some((call.witness, tenure.now_ms())))?;
        } else {
            tracing::error!("{}", gone_back(call.witness));
            log_node.propose(Command::NoteRollback(call.witness)).await?;
        }
    }
    Ok(new)
}

/// Why the cluster serves nothing, if it has gone back.
pub(crate) fn problem(cluster_state: &ClusterState) -> Option<String> {
    cluster_state.rollback_witness().map(gone_back)
}

fn gone_back(witness: NodeId) -> String {
    format!(
        "most of the log's disks are old copies, and the cluster has run on them without writes that node {witness} has seen \
         saved: stop all nodes, copy their folders, and run `roundhouse force-recovery`. To keep those writes, and not the ones \
         since, first put the newer disks back, or the old copies once more if those are lost. \
         Read \"Old and foreign disks\" in docs/recovery.md before you do either"
    )
}

/// The warning that a node has saved writes in a log of its own, if one has.
pub(crate) fn warning(tenure: &Tenure) -> Option<String> {
    let (node, _) = tenure.second_log.filter(|&(_, shown_ms)| tenure.now_ms() < shown_ms + WARNING_MS)?;
    Some(format!(
        "node {node} has run as a cluster of one, on an old disk and an old configuration, and the writes that it took then are \
         lost: send them again, give it the new configuration, and remove its file `{NOTE}` to end this warning"
    ))
}
