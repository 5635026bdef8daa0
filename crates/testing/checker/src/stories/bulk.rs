//! The stories that press on the memory cap, with the usual load going on beside them.

use std::ops::Range;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail, ensure};

use super::Stage;
use crate::clients::{Producer, Sent, await_published, besiege, vertex};
use crate::nemesis::plan;
use crate::record::{Goal, Graph, Step};
use crate::reference::{Pair, Update, mix};

/// As many updates with 20-digit ids as fit a body of 1 MiB.
pub const UPDATES_A_WRITE: u64 = 20_000;
/// Far past the indices of the usual load.
const FIRST_INDEX: u64 = 1 << 40;
/// Three nodes hold at least this many edges.
const CAPACITY_MIN: u64 = 500_000;
/// A cluster may use its disk and so never be full. The story then ends here, with no 507 among its figures.
const FILL_EDGES_MAX: u64 = 5_000_000;
const HUB_EDGES: u64 = 250_000;
/// Enough pairs that a stream of them does not fit the kernel's socket buffers.
const CROWD_PAIRS: u64 = 150_000;

/// An edge that shares no vertex with another: the most vertices and pairs that a number of edges can have.
pub fn lone_edge(index: u64) -> Pair {
    (vertex(FIRST_INDEX + index), vertex(FIRST_INDEX + index))
}

pub fn hub_edge(index: u64) -> Pair {
    (vertex(FIRST_INDEX + index), vertex(FIRST_INDEX))
}

/// Fills a square shell by shell, so that deleting the first half leaves many free vertices with many edges each.
pub fn block_edge(index: u64) -> Pair {
    let shell = index.isqrt();
    let place = index - shell * shell;
    let (left, right) = if place <= shell { (shell, place) } else { (place - shell - 1, shell) };
    (vertex(FIRST_INDEX + left), vertex(FIRST_INDEX + right))
}

/// Each new vertex is joined to three earlier ones: a small world, which does not contract.
pub fn random_edge(index: u64) -> Pair {
    let newest = 1 + index / 3;
    (vertex(FIRST_INDEX + newest), vertex(FIRST_INDEX + mix(index) % newest))
}

pub fn insert((left, right): Pair) -> Update {
    Update::Insert(left, right, 1)
}

pub fn delete((left, right): Pair) -> Update {
    Update::Delete(left, right)
}

/// Sends an update for each index, and says how many were saved before the cluster was full.
fn send_range(
    producer: &mut Producer,
    graph: Graph,
    indices: Range<u64>,
    update: impl Fn(u64) -> Update,
) -> Result<u64> {
    for first in indices.clone().step_by(UPDATES_A_WRITE as usize) {
        match producer.send(graph, (first..indices.end.min(first + UPDATES_A_WRITE)).map(&update).collect()) {
            Sent::Saved(_) => {}
            Sent::Full => return Ok(first - indices.start),
            Sent::Stuck => bail!("a write was neither saved nor refused as too much"),
        }
    }
    Ok(indices.end - indices.start)
}

fn send_all(producer: &mut Producer, graph: Graph, indices: Range<u64>, update: impl Fn(u64) -> Update) -> Result<()> {
    let count = indices.end - indices.start;
    let saved = send_range(producer, graph, indices, update)?;
    ensure!(saved == count, "the cluster was full after {saved} of {count} updates");
    Ok(())
}

/// Recovery has to fit the cap on a full cluster too, so it loses a disk and all its processes before room is made.
pub fn full(stage: &mut Stage, graph: Graph, edge: fn(u64) -> Pair) -> Result<()> {
    ensure!(stage.session.graphs.contains(&graph), "this story needs --depots");
    let (session, layout) = (stage.session, stage.cluster.layout());
    let [mut filler, mut emptier] = [(); 2].map(|()| Producer::new(session, &mut stage.rng));
    let edges = send_range(&mut filler, graph, 0..FILL_EDGES_MAX, |index| insert(edge(index)))?;
    session
        .insist(Goal::Capacity, Duration::ZERO, || layout.nodes < 3 || graph == Graph::Routes || edges >= CAPACITY_MIN);
    ensure!(await_published(session), "the full graph was not published");
    let loss = if layout.nodes > 1 { plan::lose_disk(&layout, &mut stage.rng) } else { Vec::new() };
    let steps = [loss, vec![Step::AwaitHealthy], plan::crash_all(&layout, &mut stage.rng)].concat();
    stage.perform(&steps)?;
    let Sent::Saved(first_delete) = emptier.send(graph, vec![delete(edge(0))]) else { bail!("a delete was not saved") };
    send_all(&mut emptier, graph, 0..edges / 2, |index| delete(edge(index)))?;
    let inserts = Vec::from_iter((0..UPDATES_A_WRITE).map(|index| insert(edge(FILL_EDGES_MAX + index))));
    // Inserts that are still in doubt go first, and may take all the room that was made. So they count, if saved since.
    let has_room = || {
        let sent = filler.resend().unwrap_or_else(|| filler.send(graph, inserts.clone()));
        matches!(sent, Sent::Saved(receipt) if receipt > first_delete)
    };
    ensure!(session.insist(Goal::RoomAgain, session.patience, has_room), "the cluster stayed full");
    Ok(())
}

/// The hub is a vertex that the usual load touches too, and its neighbours have no other edge.
pub fn hub(stage: &mut Stage) -> Result<()> {
    let (session, layout) = (stage.session, stage.cluster.layout());
    let mut producer = Producer::new(session, &mut stage.rng);
    let hub = vertex(stage.load.side - 1);
    for leave in [Update::DeleteRight(hub), Update::DeleteLeft(hub), Update::DeleteRight(hub)] {
        send_all(&mut producer, Graph::Compat, 0..HUB_EDGES, |index| match (leave, lone_edge(index)) {
            (Update::DeleteRight(_), (left, _)) => insert((left, hub)),
            (_, (_, right)) => insert((hub, right)),
        })?;
        ensure!(await_published(session), "the hub was not published");
        send_all(&mut producer, Graph::Compat, 0..1, |_| leave)?;
        let steps = [plan::trip_worker(&layout, &mut stage.rng), vec![Step::AwaitHealthy]].concat();
        stage.perform(&steps)?;
        ensure!(await_published(session), "the hub's leaving was not published");
    }
    Ok(())
}

pub fn crowd(stage: &mut Stage) -> Result<()> {
    let session = stage.session;
    send_all(&mut Producer::new(session, &mut stage.rng), Graph::Compat, 0..CROWD_PAIRS, |index| {
        insert(lone_edge(index))
    })?;
    ensure!(await_published(session), "the large matching was not published");
    besiege_all(stage)
}

/// Everything that costs memory at once: no room, a worker's share to take over, a crowd, and then the largest storm.
pub fn cornered(stage: &mut Stage) -> Result<()> {
    let (session, worker) = (stage.session, Vec::from_iter(stage.cluster.layout().workers.pop()));
    let [mut filler, mut emptier] = [(); 2].map(|()| Producer::new(session, &mut stage.rng));
    let edges = send_range(&mut filler, Graph::Compat, 0..FILL_EDGES_MAX, |index| insert(lone_edge(index)))?;
    ensure!(await_published(session), "the full graph was not published");
    stage.perform(&[Step::Kill(worker.clone())])?;
    besiege_all(stage)?;
    stage.perform(&[Step::Start(worker)])?;
    besiege_all(stage)?;
    send_all(&mut emptier, Graph::Compat, 0..edges, |index| Update::DeleteLeft(lone_edge(index).0))?;
    filler.finish();
    Ok(())
}

fn besiege_all(stage: &Stage) -> Result<()> {
    let (session, hold) = (stage.session, Duration::from_secs(stage.load.seconds));
    let gateways = session.gateways();
    thread::scope(|scope| {
        let sieges = Vec::from_iter(gateways.iter().take(3).map(|it| scope.spawn(move || besiege(session, it, hold))));
        sieges.into_iter().try_for_each(|siege| siege.join().expect("a siege does not panic"))
    })
}
