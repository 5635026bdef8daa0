//! Merging the large runs of a cell's view, beside its jobs.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roundhouse_environment::Crew;
use roundhouse_store::Results;
use tokio::task::JoinSet;

use crate::cell::State;
use crate::handle::CopyHandle;
use crate::shared::Shared;

/// Does the chores of a copy's view as they come up, until what it returns is dropped.
pub(crate) fn start(shared: &Arc<Shared>, handle: &Arc<CopyHandle>) -> JoinSet<()> {
    let (shared, handle, mut task) = (shared.clone(), handle.clone(), JoinSet::new());
    task.spawn(async move {
        let state = handle.edges.state.lock().clone();
        let Err(error) = tend(&shared, &handle, state).await;
        shared.degradation.note_disk_error("merging a view", &error);
        handle.ask_for_restart("its disk has failed");
    });
    task
}

async fn tend(shared: &Shared, handle: &Arc<CopyHandle>, state: Weak<Mutex<State>>) -> io::Result<Infallible> {
    let mut results = handle.results.subscribe();
    loop {
        let chore = results.borrow_and_update().as_ref().and_then(Results::chore);
        if let Some(chore) = chore {
            let (disk, state, handle) = (shared.disk(), state.clone(), handle.clone());
            let merged = shared.host.blocking_on(Crew::Background, move || chore.merge(&*disk)).await?;
            let adopt = move || {
                let state = state.upgrade()?;
                let State { history, is_within_job, .. } = &mut *state.lock();
                history.adopt(&merged);
                // All results so far still have the chore.
                let later = handle.results.subscribe();
                if !*is_within_job {
                    handle.results.send_replace(Some(history.results()));
                }
                Some(later)
            };
            // It may wait for a long step.
            results = shared.host.blocking_on(Crew::Background, adopt).await.unwrap_or(results);
        }
        results.changed().await.expect("the handle has the sender");
    }
}
