//! Faults and shapes that strike a graph just as it moves to another grid, and nodes that are filled to a large cap.

use std::fmt::Write;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::Stage;
use super::markets::{delete, insert};
use crate::answers::Receipt;
use crate::clients::{Caller, Session};
use crate::record::{At, Call, Change, Goal, Named, NodeId, Step, View};
use crate::reference::{Ids, Kind, mix, pairs_digest};

/// So many lone edges nearly fill three nodes of 64 MiB.
const LONE_EDGES: u64 = 640_000;
const LINES_A_WRITE: u64 = 40_000;
/// Every two of these are joined by a road.
const DEPOTS: u64 = 186;

/// Six workers are added to three. As soon as the graph moves, one of its new nodes is lost for good.
pub fn lost_in_growth(stage: &mut Stage) -> Result<()> {
    let (session, mut caller) = (stage.session, Caller::impatient(stage.session, &mut stage.rng));
    let graph = caller.create("growing", 0, Kind::Unweighted)?;
    for first in (0..LONE_EDGES).step_by(LINES_A_WRITE as usize) {
        caller.publish(&graph, (first..first + LINES_A_WRITE).map(|id| insert(id, id, 1)).collect())?;
    }
    stage.perform(&[Step::Sleep(2000), Step::AwaitHealthy])?;
    let old = await_grid(session, &graph, |_| true)?;
    stage.perform(&[Step::Change(Change::AddMany(6))])?;
    let lost = await_grid(session, &graph, |grid| grid.len() > old.len())?.concat().into_iter().max();
    stage.perform(&[Step::Kill(Vec::from_iter(lost))])?;
    caller.publish(&graph, vec![delete(0, 0)])?;
    caller.administer(&graph, &Call::Drop).map(drop).context("no drop")
}

/// A graph of betweenness moves, has some roads deleted and put back in its next batch, and moves again. A node that has
/// one of its old cells is paused or killed while the new ones fetch their edges.
pub fn two_moves(stage: &mut Stage) -> Result<()> {
    let (session, mut caller) = (stage.session, Caller::impatient(stage.session, &mut stage.rng));
    ensure!(stage.load.depots == 0, "this story needs --depots 0, since it drops `routes`");
    let graph = caller.create("roads", 0, Kind::Undirected)?;
    caller.administer(&Named { name: "routes".to_owned(), ..graph.clone() }, &Call::Drop).context("no drop")?;
    let roads = Vec::from_iter((0..DEPOTS).flat_map(|one| (0..one).map(move |other| (mix(one), mix(other)))));
    let road = |&(one, other): &(u64, u64)| insert(one, other, 1000 + ((one ^ other) % 500) as u32);
    caller.publish(&graph, roads.iter().map(road).collect())?;
    stage.cluster.spread_from(4096, session)?;
    let old = await_grid(session, &graph, |grid| grid.len() > 1)?;
    stage.perform(&[Step::Sleep(3000), Step::AwaitHealthy])?;
    let again = stage.rng.choose_multiple(roads.iter(), 1000);
    caller.publish(&graph, again.into_iter().flat_map(|it| [delete(it.0, it.1), road(it)]).collect())?;
    stage.perform(&[Step::Change(Change::AddMany(4))])?;
    let new = await_grid(session, &graph, |grid| grid.len() > old.len())?.concat();
    let victim = Vec::from_iter(old.concat().into_iter().max_by_key(|node| !new.contains(node)));
    let (fault, recovery) = match stage.rng.u8(..3) {
        0 => (Step::Kill(victim.clone()), Step::Start(victim)),
        _ => (Step::Pause(victim.clone()), Step::Resume(victim)),
    };
    let delay = Step::Sleep(stage.rng.u64(120..280));
    stage.perform(&[delay, fault, Step::Sleep(7000), recovery, Step::AwaitHealthy])?;
    caller.publish(&graph, vec![insert(1, 2, 3)])?;
    caller.read(&graph, View::Summary, At::Plain);
    stage.heal_and_settle()
}

/// A few hubs fill the cluster, and two workers are added. Hubs that were apart may share a cell of the new grid.
pub fn hubs_meet(stage: &mut Stage) -> Result<()> {
    let hubs = [(); 2].map(|()| stage.rng.u64(..100));
    let edge = |index: u64| (index, hubs[index as usize % hubs.len()]);
    let graph = Caller::impatient(stage.session, &mut stage.rng).create("hubs", 0, Kind::Unweighted)?;
    let edges = fill_unrecorded(stage.session, &graph, 0, edge)?;
    stage.perform(&[Step::Change(Change::AddMany(2)), Step::Sleep(10_000)])?;
    fill_unrecorded(stage.session, &graph, edges, edge)?;
    make_room_and_settle(stage, &graph)
}

/// Loads with 300 edges each fill nodes of whatever cap, on which the allocator's waste has room to add up.
pub fn large_nodes(stage: &mut Stage) -> Result<()> {
    let graph = Caller::impatient(stage.session, &mut stage.rng).create("dense", 0, Kind::Unweighted)?;
    fill_unrecorded(stage.session, &graph, 0, |index| (index / 300, (index / 300 * 7919 + index % 300 * 33) % 10_007))?;
    make_room_and_settle(stage, &graph)
}

/// The usual ending needs room for an insert.
fn make_room_and_settle(stage: &mut Stage, graph: &Named) -> Result<()> {
    stage.perform(&[Step::AwaitHealthy])?;
    Caller::impatient(stage.session, &mut stage.rng).administer(graph, &Call::Drop).context("no drop")?;
    stage.heal_and_settle()
}

/// Inserts edges from this index until 507, checks their number and digest, and gives the next index. Tens of millions
/// of edges are too many for the record, so the judge sees only the nodes' peaks and how the wait ended.
fn fill_unrecorded(session: &Session, graph: &Named, mut edges: u64, edge: impl Fn(u64) -> (u64, u64)) -> Result<u64> {
    ensure!(graph.ids == Ids::Numbers, "this story does not take --text-ids");
    let (root, mut saved, mut progress) = (format!("/v1/graphs/{}", graph.name), 0, Instant::now());
    loop {
        let mut body = String::new();
        (edges..edges + LINES_A_WRITE)
            .map(&edge)
            .try_for_each(|(left, right)| writeln!(body, "insert,{left},{right}"))?;
        let answer = session.unrecorded(&format!("{root}/updates"), Some(body)).context("no answer")?;
        match answer.status {
            200 => (edges, saved, progress) = (edges + LINES_A_WRITE, answer.json::<Receipt>()?.batch, Instant::now()),
            507 => break,
            _ => thread::sleep(Duration::from_millis(20)),
        }
        ensure!(progress.elapsed() < session.patience, "{edges} edges were saved, and then: {answer:?}");
    }
    let digest = (0..edges).map(|index| pairs_digest(&[edge(index)])).fold(0, u64::wrapping_add);
    let is_shown = session.insist(Goal::Progress, session.patience, || {
        let answer = session.unrecorded(&format!("{root}/matching?min_batch={saved}"), None);
        let summary = answer.and_then(|it| it.json::<Value>().ok()).unwrap_or_default();
        summary["edges"] == edges && summary["graph_digest"] == format!("{digest:016x}")
    });
    ensure!(is_shown, "the {edges} edges that were saved are not what is published");
    Ok(edges)
}

/// Waits until the nodes of each of a graph's cells are as wanted, and gives them. It looks often, as a move is brief.
fn await_grid(
    session: &Session,
    graph: &Named,
    is_wanted: impl Fn(&[Vec<NodeId>]) -> bool,
) -> Result<Vec<Vec<NodeId>>> {
    let look = || {
        let mut nodes: Value = session.unrecorded("/v1/nodes", None)?.json().ok()?;
        serde_json::from_value::<Vec<Vec<Vec<NodeId>>>>(nodes["grids"][&graph.name].take()).ok().map(|it| it.concat())
    };
    let began = Instant::now();
    loop {
        if let Some(grid) = look().filter(|grid| is_wanted(grid)) {
            return Ok(grid);
        }
        ensure!(began.elapsed() < session.patience, "{graph:?} did not move");
        thread::sleep(Duration::from_millis(5));
    }
}
