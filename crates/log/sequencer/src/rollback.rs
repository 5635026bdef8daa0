//! Noticing, however late, that a log has gone on without requests that were saved.
//!
//! A log that starts on old copies cannot wait for ever for the witnesses that would stop it. So each witness also keeps a
//! [`Bookmark`], as a client does, and gives it up only for a newer one from a leader whose history has it.
//! A checkpoint needs no bookmark beside it, as it says itself where it comes from. Its worker shows that if its placement lacks it.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::{ClusterState, Command};
use roundhouse_consensus::{Sighting, read_note, write_note};
use roundhouse_environment::{Host, is_damage};
use roundhouse_model::NodeId;
use roundhouse_protocol::{FromLeader, KeptBookmark, LogClient, RenewBookmark, ShowPosition, Shown};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::log_node::{LogNode, Tenure, ask_again};

/// The file with a witness's bookmark.
const NOTE: &str = KeptBookmark::FILE;
const ASK_TIMEOUT: Duration = Duration::from_secs(3);
const RENEWAL_PAUSE: Duration = Duration::from_secs(1);
/// A witness that was cut off may have seen a higher term than the log now has, and then takes no sighting for news.
const UNTOLD_PAUSE: Duration = Duration::from_secs(3);
/// For how long after a witness has last shown the bookmark of a second log the status warns of that.
const WARNING_MS: u64 = 10_000;

/// Has this node renew its bookmark when it starts with one, whenever it is told that the log has come further, and now and then.
///
/// What it returns is true once nothing suggests that the node has seen what the cluster has lost. Until then it must remove no file.
pub fn keep_bookmark(
    host: Host,
    log: LogClient,
    mut sighting: watch::Receiver<Option<Sighting>>,
) -> watch::Receiver<bool> {
    let (in_step, is_in_step) = watch::channel(false);
    tokio::spawn(async move {
        // The checkpoints of a second log have been put aside with that.
        in_step.send_replace(kept_by(host.clone()).await.flatten().is_none_or(|kept| kept.is_alone));
        loop {
            let is_witness = sighting.borrow_and_update().is_some();
            let is_renewed = renew(&host, &log, is_witness, &in_step).await;
            sleep(RENEWAL_PAUSE).await;
            let patience = if is_witness { UNTOLD_PAUSE } else { Duration::MAX };
            if is_renewed && timeout(patience, sighting.changed()).await.is_ok_and(|changed| changed.is_err()) {
                return;
            }
        }
    });
    is_in_step
}

/// The bookmark on this node's disk, if there is one. Nothing if a read fails.
async fn kept_by(host: Host) -> Option<Option<KeptBookmark>> {
    read_note(&host, NOTE).await.map_or_else(|error| is_damage(&error).then_some(None), |kept| Some(Some(kept)))
}

/// Says whether there is nothing left to do.
async fn renew(host: &Host, log: &LogClient, needs_one: bool, in_step: &watch::Sender<bool>) -> bool {
    let Some(kept) = kept_by(host.clone()).await else { return false };
    if kept.is_none() && !needs_one {
        in_step.send_replace(true);
        return true;
    }
    let call = RenewBookmark { witness: host.id(), kept };
    match log.ask(&call, ASK_TIMEOUT).await.ok().flatten() {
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
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |call| judge_position(server.clone(), call));
}

async fn judge_position(log_node: Arc<LogNode>, ShowPosition(node, position): ShowPosition) -> FromLeader<Shown> {
    // A leader that has been deposed lacks the newest entries too.
    log_node.confirm().await?;
    if !log_node.lead(|cluster_state, _| cluster_state.ancestry().order(position).is_lacking())? {
        return Ok(Shown::Own);
    }
    // That node is a witness, so its bookmark tells whether this history has lost any write.
    if log_node.plan.log_nodes() == [node] && log_node.status.borrow().voters.len() > 1 {
        return Ok(Shown::OfSecondLog);
    }
    note_rollback(&log_node, node).await.and_then(|()| ask_again())
}

async fn note_rollback(log_node: &LogNode, witness: NodeId) -> FromLeader<()> {
    tracing::error!("{}", gone_back(witness));
    log_node.propose(Command::NoteRollback(witness)).await.map(drop)
}

async fn judge(log_node: Arc<LogNode>, call: RenewBookmark) -> FromLeader<Option<KeptBookmark>> {
    let is_alone = log_node.is_alone();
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
            note_rollback(&log_node, call.witness).await?;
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
