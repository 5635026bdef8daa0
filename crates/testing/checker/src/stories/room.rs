//! The stories that fill a cluster through named graphs, with the usual load going on beside them.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::{Stage, disks};
use crate::clients::{Caller, vertex};
use crate::nemesis::plan;
use crate::record::{At, Call, Change, Goal, Named, Step, View};
use crate::reference::{Claim, Ids, Kind, Line, Side, Update, mix};

/// As many lines with 20-digit ids and a weight as fit a body of 1 MiB.
const LINES_A_WRITE: u64 = 15_000;
/// A cluster may use its disk and so never be full.
const LINES_MAX: u64 = 6_000_000;
/// What a graph has to take once the one that filled the cluster is dropped.
const LINES_MIN: u64 = 150_000;
/// Room comes back, or can be used, within this time.
const ROOM_PATIENCE: Duration = Duration::from_secs(120);
const DISPATCHERS: u64 = 100;

/// The line with this index, among those that fill a graph.
type Filling = fn(u64) -> Line;

fn edge(load: u64, truck: u64) -> Line {
    Line::Edges(Update::Insert(vertex(load), vertex(truck), (mix(load) as u32 >> (load % 32)).max(1)))
}

const LONE_EDGES: Filling = |index| edge(index, index);
const FILLINGS: [Filling; 4] = [
    |index| if index == 0 { Line::Capacity(vertex(0), 1_000_000) } else { edge(index, 0) },
    |index| if index % 100 == 0 { Line::Capacity(vertex(index), 60) } else { edge(index, index / 100 * 100) },
    |index| if index < 2000 { edge(index, index) } else { Line::Capacity(vertex(index), 2) },
    LONE_EDGES,
];

/// 32 small graphs. Then one giant fleet, many fleets, capacities alone and lone edges each fill the cluster in turn,
/// which has to take claims and a crash while it is full, and to have room again after the drop.
pub fn full_of_graphs(stage: &mut Stage) -> Result<()> {
    let mut caller = Caller::impatient(stage.session, &mut stage.rng);
    let small = Vec::from_iter((0..32).map(|place| weighted(&format!("small-{place}"))));
    for graph in &small {
        let saved = create(&mut caller, graph).and_then(|()| caller.write(graph, (0..1000).map(LONE_EDGES).collect()));
        ensure!(stage.session.insist(Goal::Capacity, Duration::ZERO, || saved.is_some()), "{graph:?} has no room");
        ensure!(caller.await_published(graph, saved.unwrap_or(0)), "{graph:?} is not published");
    }
    small.iter().try_for_each(|graph| caller.administer(graph, &Call::Drop).map(drop)).context("no drop")?;
    for (filling, place) in FILLINGS.into_iter().zip(0..) {
        let graph = weighted(&format!("large-{place}"));
        fill_new(&mut caller, &graph, filling)?;
        book(stage, &graph, filling);
        let crash = plan::crash_all(&stage.cluster.layout(), &mut stage.rng);
        stage.perform(&[crash, vec![Step::AwaitHealthy]].concat())?;
        look(&mut caller, &graph)?;
        caller.administer(&graph, &Call::Drop).context("no drop")?;
    }
    Ok(())
}

/// A full cluster is given three times the workers, and has to take twice as much. It must then refuse to have its
/// memory lowered to a third.
pub fn outgrown(stage: &mut Stage) -> Result<()> {
    let (mut caller, graph) = (Caller::impatient(stage.session, &mut stage.rng), weighted("large"));
    let first = fill_new(&mut caller, &graph, LONE_EDGES)?;
    book(stage, &graph, LONE_EDGES);
    stage.perform(&[Step::Change(Change::AddMany(2 * stage.cluster.layout().workers.len()))])?;
    let mut lines = first;
    let has_grown = stage.session.insist(Goal::RoomAgain, ROOM_PATIENCE, || {
        lines = fill(&mut caller, &graph, LONE_EDGES, lines);
        lines >= LINES_MAX.min(2 * first)
    });
    ensure!(has_grown, "room grew only from {first} to {lines} edges");
    look(&mut caller, &graph)?;
    stage.perform(&[Step::AwaitHealthy, Step::Starve(24 * 1024), Step::AwaitHealthy])?;
    look(&mut caller, &graph)?;
    caller.administer(&graph, &Call::Drop).context("no drop")?;
    Ok(())
}

/// A graph fills small disks before it fills the memory, and a node is lost. With no operator, the others have to take claims
/// and the delete of every edge, and then at least half as many edges again.
pub fn own_disks(stage: &mut Stage) -> Result<()> {
    disks::shrink_disks(stage)?;
    let (mut caller, graph) = (Caller::impatient(stage.session, &mut stage.rng), weighted("large"));
    let first = fill_new(&mut caller, &graph, LONE_EDGES)?;
    ensure!(first < LINES_MAX, "the disks took all {first} edges");
    let (gateways, lost) = (stage.cluster.gateways(), stage.rng.usize(..stage.cluster.layout().nodes));
    stage.perform(&[Step::AwaitHealthy, Step::Kill(vec![lost])])?;
    stage.session.set_gateways(gateways.iter().filter(|gateway| gateway.node != lost).cloned().collect());
    book(stage, &graph, LONE_EDGES);
    for start in (0..first).step_by(LINES_A_WRITE as usize) {
        let deletes = (start..start + LINES_A_WRITE).map(|id| Line::Edges(Update::Delete(vertex(id), vertex(id))));
        caller.write(&graph, deletes.collect()).context("a delete was refused")?;
    }
    look(&mut caller, &graph)?;
    let mut lines = first;
    let has_room = stage.session.insist(Goal::RoomAgain, ROOM_PATIENCE, || {
        lines = fill(&mut caller, &graph, LONE_EDGES, lines);
        lines - first >= first / 2
    });
    ensure!(has_room, "the disks took {first} edges, and then only {}", lines - first);
    look(&mut caller, &graph)?;
    stage.perform(&[Step::Start(vec![lost]), Step::AwaitHealthy])?;
    stage.session.set_gateways(gateways);
    caller.administer(&graph, &Call::Drop).context("no drop")?;
    Ok(())
}

fn weighted(name: &str) -> Named {
    Named { name: name.to_owned(), generation: 0, kind: Kind::Weighted, ids: Ids::Numbers, switch_cost: None }
}

fn create(caller: &mut Caller, graph: &Named) -> Option<()> {
    caller.administer(graph, &Call::Create).filter(|(answer, _)| answer.status <= 201).map(drop)
}

/// Creates a graph and fills the cluster with it, once an earlier one's room is back. Says how many lines it took.
fn fill_new(caller: &mut Caller, graph: &Named, filling: Filling) -> Result<u64> {
    let (mut exists, mut lines) = (false, 0);
    let has_room = caller.session.insist(Goal::RoomAgain, ROOM_PATIENCE, || {
        exists = exists || create(caller, graph).is_some();
        lines = if exists { fill(caller, graph, filling, lines) } else { 0 };
        lines >= LINES_MIN
    });
    ensure!(has_room, "{graph:?} took only {lines} lines");
    Ok(lines)
}

/// Sends lines from this index until they are refused, and gives the next index.
fn fill(caller: &mut Caller, graph: &Named, filling: Filling, mut index: u64) -> u64 {
    while index < LINES_MAX && caller.write(graph, (index..index + LINES_A_WRITE).map(filling).collect()).is_some() {
        index += LINES_A_WRITE;
    }
    index
}

/// Many dispatchers at once claim some of the first edges, each of which two of them want.
fn book(stage: &mut Stage, graph: &Named, filling: Filling) {
    thread::scope(|scope| {
        for owner in 0..DISPATCHERS {
            let mut caller = Caller::impatient(stage.session, &mut stage.rng);
            scope.spawn(move || {
                for index in (0..6).map(|turn| turn * DISPATCHERS + owner / 2 * 2 + 1) {
                    let Line::Edges(Update::Insert(left, right, _)) = filling(index) else { continue };
                    caller.claim(graph, Claim { left, right, owner });
                }
            });
        }
    });
}

/// Reads all of the newest result but its pairs.
fn look(caller: &mut Caller, graph: &Named) -> Result<()> {
    let release = Line::Release(Claim { left: vertex(1), right: vertex(1), owner: 0 });
    let saved = caller.write(graph, vec![release]).context("a release was refused")?;
    ensure!(caller.await_published(graph, saved), "{graph:?} is not published");
    for view in [View::Claims, View::Partners(Side::Right, vertex(0)), View::Edges(Side::Right, vertex(0), 10_000)] {
        caller.read(graph, view, At::Plain);
    }
    Ok(())
}
