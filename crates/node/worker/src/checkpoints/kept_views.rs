//! Reading a dropped graph's view from its checkpoint, which is how a repeated claim learns its outcome once no cell runs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_protocol::Holding;
use roundhouse_store::Results;
use roundhouse_store::checkpoint::SavedCell;
use tokio::sync::Mutex;

use crate::shared::Shared;

/// The claims that were waiting at a drop are repeated together, so a view is kept for a while.
const KEPT_FOR: Duration = Duration::from_secs(10);
const VIEWS_MAX: usize = 4;

/// The views that were last loaded. They lie in temporary files, and take no cell's memory.
#[derive(Default)]
pub(crate) struct KeptViews(Arc<Mutex<VecDeque<(Holding, Results)>>>);

impl KeptViews {
    /// Whether `view` is that of a dropped graph's stable checkpoint, and its cells have stopped.
    pub(crate) fn is_kept(shared: &Shared, view: Holding) -> bool {
        let placement = shared.placement.borrow();
        let part = placement.as_ref().and_then(|placement| placement.measures.get(&view.measure));
        part.is_some_and(|it| it.replica_nodes.is_empty() && it.graph.is_dropped() && it.stable.batch == view.batch)
    }

    /// That view, if this node has the checkpoint. One is loaded at a time.
    pub(crate) async fn get(&self, shared: &Shared, view: Holding) -> Option<Results> {
        let mut views = self.0.lock().await;
        if let Some((_, results)) = views.iter().find(|(which, _)| *which == view) {
            return Some(results.clone());
        }
        let (files, disk) = (shared.checkpoint_files.clone(), shared.disk());
        let load = move || SavedCell::verified(&files.open(view)?, view)?.load_history(disk);
        let results = shared.host.blocking(load).await.ok()?.0.results();
        views.truncate(VIEWS_MAX - 1);
        views.push_front((view, results.clone()));
        let views = self.0.clone();
        tokio::spawn(async move {
            tokio::time::sleep(KEPT_FOR).await;
            views.lock().await.retain(|(which, _)| *which != view);
        });
        Some(results)
    }
}
