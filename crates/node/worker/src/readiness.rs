//! When a worker that has just started has caught up.
//!
//! A rolling restart stops the next node as soon as this one is ready. If its cells had only been loaded by then, their
//! replays would need messages that the next node takes with it, and results would wait for both replays.

use std::time::Duration;

use roundhouse_protocol::{GetStatus, Sender, Status};
use tokio::time::{sleep, timeout};

use crate::shared::Shared;

/// Its cells have caught up if they reach the published results within this time.
const LAG_MAX: Duration = Duration::from_secs(1);
const LOOK_PAUSE: Duration = Duration::from_millis(20);

/// Returns once the node has had a placement, and all the cells that it runs have replayed what is published.
pub(crate) async fn catch_up(shared: &Shared) {
    shared.until_acted_on(1).await;
    loop {
        let Ok(status) = shared.log.ask(&GetStatus, 2 * LAG_MAX).await else { continue };
        let replayed = async {
            while !has_reached(shared, &status) {
                sleep(LOOK_PAUSE).await;
            }
        };
        if timeout(LAG_MAX, replayed).await.is_ok() {
            return;
        }
    }
}

fn has_reached(shared: &Shared, status: &Status) -> bool {
    shared.handles.lock().values().all(|handle| {
        // A cell that keeps failing, and its peers, must not keep their nodes from serving the other graphs.
        let published = status.measures.get(&handle.measure).filter(|it| !it.is_halted).map(|it| it.published);
        matches!(handle.sender, Sender::Relay(_))
            || handle.readable_through() >= Some(published.unwrap_or_default())
            || handle.failure.get().is_some()
    })
}
