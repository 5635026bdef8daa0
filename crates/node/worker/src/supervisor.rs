//! Starts and stops copies of cells and relays until this node runs what the placement says.
//!
//! Each starts from its graph's stable checkpoint, whether this node has restarted or is taking over from another. A large
//! cell first tries for a [head start](crate::head_start).

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use roundhouse_model::{Batch, CellId, LayoutId, NodeId};
use roundhouse_protocol::{Conversion, LayoutPlacement, Placement, Sender};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use crate::handle::CopyHandle;
use crate::shared::Shared;
use crate::{cell, head_start, relay};

/// How soon a copy that failed is started again.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// How long the others wait for the memory of a stopped copy. Its step ends at once, but a checkpoint may be half read or written.
const ENDING_PATIENCE: Duration = Duration::from_secs(10);

/// Held by whatever holds a copy's memory. A step on another thread outlives the task that began it.
pub(crate) type Lease = mpsc::Sender<()>;

struct Running {
    handle: Arc<CopyHandle>,
    task: JoinHandle<()>,
    leases: mpsc::Receiver<()>,
}

/// The leases of copies that have been stopped, and whose work has not ended yet.
#[derive(Default)]
struct Ending(BTreeMap<(LayoutId, Sender), mpsc::Receiver<()>>);

impl Ending {
    /// Waits for copies that have just been `stopped`, and keeps those that outlast the patience.
    async fn wait_for(&mut self, stopped: impl Iterator<Item = ((LayoutId, Sender), mpsc::Receiver<()>)>) {
        let deadline = Instant::now() + ENDING_PATIENCE;
        for (key, mut leases) in stopped {
            if timeout_at(deadline, leases.recv()).await.is_err() {
                tracing::warn!(measure = %key.0, copy = ?key.1, "a stopped copy's work has not ended");
                self.0.insert(key, leases);
            }
        }
        self.0.retain(|_, leases| !leases.is_closed());
    }
}

pub(crate) async fn run(shared: &Arc<Shared>) {
    let mut placements = shared.placement.clone();
    let (mut running, mut ending) = (BTreeMap::new(), Ending::default());
    loop {
        let placement = placements.borrow_and_update().clone();
        if let Some(placement) = placement {
            reconcile(shared, &placement, &mut running, &mut ending).await;
        }
        let retry = async {
            if ending.0.is_empty() {
                shared.restart_wanted.notified().await;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        };
        tokio::select! {
            biased;
            changed = placements.changed() => if changed.is_err() { return },
            () = retry => {}
        }
    }
}

async fn reconcile(
    shared: &Arc<Shared>,
    placement: &Placement,
    running: &mut BTreeMap<(LayoutId, Sender), Running>,
    ending: &mut Ending,
) {
    let wanted = assigned(placement, shared.host.id());
    let why_useless = |key: &_, handle: &CopyHandle| reason_to_stop(handle, wanted.get(key).copied());
    let useless: Vec<_> = running.extract_if(.., |key, copy| why_useless(key, &copy.handle).is_some()).collect();
    let is_retired =
        |measure| placement.migration_from(measure).is_some_and(|migration| !placement.runs_old_cells(migration));
    // A copy that asks for a restart may have found its files damaged, and a dropped graph has no readers.
    let leave_pins = |key @ (measure, _), handle: &CopyHandle| {
        let is_left =
            |(&id, part): (&LayoutId, &LayoutPlacement)| id == measure || part.graph.former_ids.contains(&measure);
        if handle.restart_reason().is_none()
            && placement.measures.iter().filter(|(_, it)| !it.graph.is_dropped()).any(is_left)
        {
            shared.left_pins.keep(key, &handle.pins);
            shared.left_prices.keep(key, &handle.prices.pins());
        }
    };
    let ended = Vec::from_iter(shared.retired.lock().extract_if(.., |&(measure, _), _| !is_retired(measure)));
    ended.into_iter().for_each(|(key, handle)| leave_pins(key, &handle));
    // Stop first: the new copies may have been given the room of the old ones.
    for (key, Running { handle, task, .. }) in &useless {
        let why = why_useless(key, handle);
        tracing::info!(measure = %key.0, copy = ?key.1, reached = %handle.reached(), why, "stopping");
        if is_retired(key.0) && handle.readable_through().is_some() {
            handle.outbox.seal();
            handle.outbox.trim(Batch(u64::MAX));
            shared.retired.lock().insert(*key, handle.clone());
        } else {
            leave_pins(*key, handle);
        }
        shared.handles.lock().remove(key);
        task.abort();
    }
    let ended_starts = BTreeMap::from_iter(useless.iter().map(|(key, copy)| (*key, copy.handle.start)));
    // A step that is under way has been told to end.
    ending.wait_for(useless.into_iter().map(|(key, copy)| (key, copy.leases))).await;
    for (key @ (measure, sender), part) in wanted {
        if running.contains_key(&key) || ending.0.contains_key(&key) {
            continue;
        }
        let head_start =
            head_start::offer(shared, placement, measure, sender).filter(|it| ended_starts.get(&key) != Some(it));
        match start(shared, measure, sender, part, head_start, placement.due_conversion(measure).cloned()) {
            Some(copy) => drop(running.insert(key, copy)),
            None => tracing::error!(graph = part.graph.name, "this program lacks the graph's kind of measure"),
        }
    }
    // Updates that were given the room of a stopped copy wait for this.
    if ending.0.is_empty() {
        shared.placement_version.store(placement.version, Ordering::Relaxed);
    }
}

/// Why a copy cannot go on, if it cannot. `part` is its graph's part of the placement, unless the copy is no longer to run here.
fn reason_to_stop(handle: &CopyHandle, part: Option<&LayoutPlacement>) -> Option<&'static str> {
    match part {
        None => Some("this node is no longer to run it"),
        // A drop changes only the name, and a replay would put off the last checkpoint.
        Some(part) if part.graph != handle.graph && !part.graph.is_dropped() => {
            Some("its graph's entry in the catalogue has changed")
        }
        // The messages before the stable checkpoint are being dropped, so a copy that has not reached it never would.
        Some(part) if handle.reached() < part.stable.batch => Some("it is behind the stable checkpoint"),
        Some(part) if handle.start > part.stable.batch && part.pending != Some(handle.start) => {
            Some("the checkpoint that it started from has been withdrawn")
        }
        Some(_) => handle.restart_reason(),
    }
}

/// The copies that `node` should run, each with its graph's part of the placement.
fn assigned(placement: &Placement, node: NodeId) -> BTreeMap<(LayoutId, Sender), &LayoutPlacement> {
    let mut wanted = BTreeMap::new();
    let is_held_back =
        |measure| placement.migration_to(measure).is_some_and(|migration| placement.holds_back(migration));
    for (&measure, part) in placement.measures.iter().filter(|&(&measure, _)| !is_held_back(measure)) {
        let relays = (0..).map(Sender::Relay).zip(&part.relays);
        let cells = (0..).map(|cell| Sender::Cell(CellId(cell))).zip(&part.replica_nodes);
        let here = relays.chain(cells).filter(|(_, nodes)| nodes.contains(&node));
        wanted.extend(here.map(|(sender, _)| ((measure, sender), part)));
    }
    wanted
}

fn start(
    shared: &Arc<Shared>,
    measure: LayoutId,
    sender: Sender,
    part: &LayoutPlacement,
    head_start: Option<Batch>,
    conversion: Option<Conversion>,
) -> Option<Running> {
    let (stable, from) = (part.stable, head_start.unwrap_or(part.stable.batch));
    let handle = Arc::new(CopyHandle::new(shared, measure, sender, part, from, conversion.is_some())?);
    tracing::info!(%measure, graph = part.graph.name, copy = ?sender, %from, "starting");
    shared.handles.lock().insert((measure, sender), handle.clone());
    let (lease, leases) = mpsc::channel(1);
    let task = tokio::spawn({
        let (shared, handle, rebuild) = (shared.clone(), handle.clone(), part.rebuild.clone());
        async move {
            let error = match sender {
                Sender::Relay(_) => relay::run(&shared, &handle, stable).await,
                Sender::Cell(id) => {
                    let cell = pin!(cell::run(&shared, &handle, id, from, (conversion, rebuild), lease));
                    if head_start.is_some() { head_start::guard(&shared, &handle, id, cell).await } else { cell.await }
                }
            };
            let Err(error) = error;
            shared.degradation.note_disk_error("running a copy", &error);
            handle.ask_for_restart("its disk has failed");
        }
    });
    Some(Running { handle, task, leases })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_copy_that_does_not_end_is_waited_for_only_so_long() {
        let (mut ending, began) = (Ending::default(), Instant::now());
        let [(stuck, first), (quick, second)] = [(); 2].map(|()| mpsc::channel(1));
        drop(quick);
        ending.wait_for([0, 1].map(|at| (LayoutId(1), Sender::Relay(at))).into_iter().zip([first, second])).await;
        ending.wait_for(std::iter::empty()).await;
        assert_eq!(began.elapsed(), ENDING_PATIENCE);
        assert_eq!(Vec::from_iter(ending.0.keys()), [&(LayoutId(1), Sender::Relay(0))]);
        drop(stuck);
        ending.wait_for(std::iter::empty()).await;
        assert!(ending.0.is_empty());
    }
}
