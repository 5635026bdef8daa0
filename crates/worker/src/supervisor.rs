//! Starts and stops copies until this node runs what the board says.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use roundhouse_model::{CellId, MeasureId, NodeId};
use roundhouse_protocol::{Board, Checkpoint, Sender};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use crate::desk::Desk;
use crate::site::Site;
use crate::{cell, relay};

/// How soon a copy that failed is started again.
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Held by whatever holds a copy's memory. A step on another thread outlives the task that began it.
pub(crate) type Lease = mpsc::Sender<()>;

struct Running {
    desk: Arc<Desk>,
    task: JoinHandle<()>,
    leases: mpsc::Receiver<()>,
}

pub(crate) async fn run(site: &Arc<Site>) {
    let mut boards = site.board.clone();
    let mut running = BTreeMap::new();
    loop {
        let board = boards.borrow_and_update().clone();
        if let Some(board) = board {
            reconcile(site, &board, &mut running).await;
        }
        let retry = async {
            site.spoilage.notified().await;
            tokio::time::sleep(RETRY_PAUSE).await;
        };
        tokio::select! {
            biased;
            changed = boards.changed() => if changed.is_err() { return },
            () = retry => {}
        }
    }
}

async fn reconcile(site: &Arc<Site>, board: &Board, running: &mut BTreeMap<(MeasureId, Sender), Running>) {
    let wanted = assigned(board, site.host.id());
    // The letters before the stable checkpoint are being dropped, so a copy that has not reached it never would.
    let is_useful = |key: &_, desk: &Desk| {
        !desk.is_spoilt() && wanted.get(key).is_some_and(|stable: &Checkpoint| desk.reached() >= stable.batch)
    };
    let useless: Vec<_> = running.extract_if(.., |key, copy| !is_useful(key, &copy.desk)).collect();
    // Stop first: the new copies may have been given the room of the old ones.
    for (key, Running { desk, task, mut leases }) in useless {
        tracing::info!(measure = %key.0, copy = ?key.1, reached = %desk.reached(), "stopping");
        site.desks.lock().remove(&key);
        task.abort();
        leases.recv().await;
    }
    for (&(measure, sender), &stable) in &wanted {
        running.entry((measure, sender)).or_insert_with(|| start(site, measure, sender, stable));
    }
    site.board_version.store(board.version, Ordering::Relaxed);
}

/// The copies that `node` should run, each with the checkpoint that it would start from.
fn assigned(board: &Board, node: NodeId) -> BTreeMap<(MeasureId, Sender), Checkpoint> {
    let mut wanted = BTreeMap::new();
    for (measure, part) in (0..).map(MeasureId).zip(&board.measures) {
        let relays = (0..).map(Sender::Relay).zip(&part.relays);
        let cells = (0..).map(|cell| Sender::Cell(CellId(cell))).zip(&part.runners);
        let here = relays.chain(cells).filter(|(_, nodes)| nodes.contains(&node));
        wanted.extend(here.map(|(sender, _)| ((measure, sender), part.stable)));
    }
    wanted
}

fn start(site: &Arc<Site>, measure: MeasureId, sender: Sender, from: Checkpoint) -> Running {
    tracing::info!(%measure, copy = ?sender, from = %from.batch, "starting");
    let desk = Arc::new(Desk::new(site, measure, sender, from.batch));
    site.desks.lock().insert((measure, sender), desk.clone());
    let (lease, leases) = mpsc::channel(1);
    let task = tokio::spawn({
        let (site, desk) = (site.clone(), desk.clone());
        async move {
            let error = match sender {
                Sender::Relay(_) => relay::run(&site, &desk, from).await,
                Sender::Cell(id) => cell::run(&site, &desk, id, from.batch, lease).await,
            };
            let Err(error) = error;
            site.note_disk_error("running a copy", &error);
            desk.spoil();
        }
    });
    Running { desk, task, leases }
}
