//! Telling the log how much memory this node has, when that has changed since its last start.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_protocol::{Admin, LogClient, NodeEntry, Placement, Progress};
use tokio::sync::watch;
use tokio::time::sleep;

const ASK_TIMEOUT: Duration = Duration::from_secs(3);
const ASK_PAUSE: Duration = Duration::from_secs(1);

type Placements = watch::Receiver<Option<Arc<Placement>>>;

/// Has the log take note of the memory in `own`, and passes `placements` on from the first that counts on no more than that.
///
/// Until then the node must run no cell, as the log may have given its cells more than it now has.
pub(crate) fn agree(log: LogClient, own: NodeEntry, mut placements: Placements) -> Placements {
    let (sender, affordable) = watch::channel(None);
    let (id, own_bytes) = (own.id, own.memory_bytes);
    let noted_bytes = move |placement: &Option<Arc<Placement>>| {
        placement.as_ref()?.nodes.iter().find(|node| node.id == id).map(|node| node.memory_bytes)
    };
    let mut asking_placements = placements.clone();
    tokio::spawn(async move {
        let first = asking_placements
            .wait_for(|placement| noted_bytes(placement).is_some())
            .await
            .map(|placement| noted_bytes(&placement));
        if first.is_ok_and(|bytes| bytes != Some(own_bytes)) {
            insist(&log, &Admin::Resize(vec![own])).await;
        }
    });
    tokio::spawn(async move {
        let _or_shutting_down =
            placements.wait_for(|it| it.is_some() && noted_bytes(it) <= Some(own_bytes)).await.is_err();
        loop {
            sender.send_replace(placements.borrow_and_update().clone());
            if placements.changed().await.is_err() {
                return;
            }
        }
    });
    affordable
}

/// Repeats `call` until it is done. Only a change of memory can be refused.
pub(crate) async fn insist(log: &LogClient, call: &Admin) {
    loop {
        match log.ask(call, ASK_TIMEOUT).await {
            Ok(Ok(Progress::Done)) => return,
            Ok(Err(refusal)) => tracing::error!("this node runs no cells until others have taken them: {refusal}"),
            Ok(Ok(Progress::Moving(_))) | Err(_) => {}
        }
        sleep(ASK_PAUSE).await;
    }
}
