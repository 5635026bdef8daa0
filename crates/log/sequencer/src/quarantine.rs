//! Showing in the status which nodes have files in their [quarantine](roundhouse_environment::quarantine).

use std::sync::Arc;
use std::time::Duration;

use roundhouse_environment::{Host, quarantine};
use roundhouse_protocol::{LogClient, NoteQuarantine};
use tokio::time::sleep;

use crate::log_node::{LogNode, Tenure, ask_again};

/// The time between two looks at a quarantine that had files, or that may have been given some at the node's start.
const LOOK_PAUSE: Duration = Duration::from_secs(5);
const LOOKS_AT_START: usize = 12;
const RESTING_PAUSE: Duration = Duration::from_secs(60);
/// For how long a node's word holds.
const WARNING_MS: u64 = 15_000;
const NAMED_MAX: usize = 20;

/// Has this node, whatever its roles, tell the leader for as long as its quarantine has files.
pub async fn report_quarantine(host: Host, log: LogClient) {
    for count in 0.. {
        let disk = host.disk().clone();
        let has_files = host.blocking(move || quarantine::lots(&*disk).is_ok_and(|lots| !lots.is_empty())).await;
        if has_files {
            let _or_at_the_next_look = log.ask(&NoteQuarantine(host.id()), LOOK_PAUSE).await;
        }
        sleep(if has_files || count < LOOKS_AT_START { LOOK_PAUSE } else { RESTING_PAUSE }).await;
    }
}

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |NoteQuarantine(node)| {
        std::future::ready(server.lead(|_, tenure| _ = tenure.quarantines.insert(node, tenure.now_ms())))
    });
}

/// The warning that names those nodes, if there are any.
pub(crate) fn warning(tenure: &Tenure) -> Option<String> {
    let recent = tenure.quarantines.iter().filter(|&(_, told_ms)| tenure.now_ms() < told_ms + WARNING_MS);
    let nodes = Vec::from_iter(recent.map(|(node, _)| node.0).take(NAMED_MAX));
    (!nodes.is_empty()).then(|| {
        format!(
            "nodes {nodes:?} have files in their folder `quarantine`, which may hold saved updates that the cluster lacks: \
             `roundhouse salvage --quarantine` makes a backup of them. Remove that folder to end this warning"
        )
    })
}
