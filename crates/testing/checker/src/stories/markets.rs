//! Requests that the usual load is too kind to make.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::{Stage, bulk, manual};
use crate::clients::{Caller, Producer, await_published};
use crate::nemesis::plan;
use crate::record::{At, Call, Goal, Graph, Named, Step, View};
use crate::reference::{Claim, Kind, Line, Update};

/// Ids are small in these stories, so that one request can hold the deletion of every pair.
const LONE_LOADS: u64 = 26_000;
/// The rest come in fours that share four trucks.
const LOADS: u64 = 30_000;
const HUB: u64 = 999_999;
const HUB_EDGES: u64 = 5_000;
const FLEET_PLACES: u64 = 20_000;
/// Long enough for a matching that is left alone to be improved, and for a woken gateway to read its sockets.
const REST: Duration = Duration::from_secs(2);

pub fn insert(left: u64, right: u64, weight: u32) -> Line {
    Line::Edges(Update::Insert(left, right, weight))
}

pub fn delete(left: u64, right: u64) -> Line {
    Line::Edges(Update::Delete(left, right))
}

/// One request deletes every published pair, and brings a new hub. From the second time on, a worker is tripped too.
pub fn new_hub(stage: &mut Stage) -> Result<()> {
    let (session, mut producer) = (stage.session, Producer::new(stage.session, &mut stage.rng));
    let shared = (LONE_LOADS..LOADS).flat_map(|load| (0..4).map(move |truck| (load, load / 4 * 4 + truck)));
    let edges = Vec::from_iter((0..LONE_LOADS).map(|load| (load, load)).chain(shared).map(bulk::insert));
    for turn in 0..4 {
        manual::save(&mut producer, Graph::Compat, edges.clone())?;
        ensure!(await_published(session), "the market was not published");
        thread::sleep(REST);
        let pairs = manual::read_result(session, Graph::Compat, session.newest(Graph::Compat), &mut stage.rng)?;
        let hub = (0..HUB_EDGES).map(|load| bulk::insert((load, HUB)));
        manual::save(&mut producer, Graph::Compat, pairs.into_iter().map(bulk::delete).chain(hub).collect())?;
        if turn > 0 {
            let trip = plan::trip_worker(&stage.cluster.layout(), &mut stage.rng);
            stage.perform(&trip)?;
        }
        manual::read_result(session, Graph::Compat, session.saved(Graph::Compat), &mut stage.rng)?;
        manual::save(&mut producer, Graph::Compat, (0..LOADS).map(Update::DeleteLeft).collect())?;
        ensure!(await_published(session), "the empty market was not published");
    }
    stage.heal_and_settle()
}

/// Every place of a full fleet is outbid tenfold, and nothing more is written. The matching has to climb by itself.
pub fn outbid(stage: &mut Stage) -> Result<()> {
    let (session, mut caller) = (stage.session, Caller::impatient(stage.session, &mut stage.rng));
    let graph = caller.create("fleet", 0, Kind::Weighted)?;
    let holders = (0..FLEET_PLACES).map(|load| insert(FLEET_PLACES + load, 0, 100));
    caller.publish(&graph, holders.chain([Line::Capacity(0, FLEET_PLACES as u32)]).collect())?;
    caller.publish(&graph, (0..FLEET_PLACES).map(|load| insert(load, 0, 1000)).collect())?;
    session.insist(Goal::Climbed, session.patience, || {
        let summary = caller.read(&graph, View::Summary, At::Plain).and_then(|it| it.json::<Value>().ok());
        summary.and_then(|it| it["weight"].as_u64()) >= Some(900 * FLEET_PLACES)
    });
    caller.read_newest(&graph).map(drop)
}

/// Claims are imported into a busy graph, and a request of a later batch follows at once. Each claim is either ended by
/// that request, or has to be refused without it. So the judge, who is not told of them, must never see one.
pub fn imports(stage: &mut Stage) -> Result<()> {
    let session = stage.session;
    let [mut caller, mut other] = [(); 2].map(|()| Caller::impatient(session, &mut stage.rng));
    let graph = &caller.create("imported", 0, Kind::Unweighted)?;
    thread::scope(|scope| {
        let turns = scope.spawn(move || (0..25).try_for_each(|turn| import_and_undo(&mut caller, graph, 10 * turn)));
        while !turns.is_finished() {
            let [left, right] = [(); 2].map(|()| other.rng.u64(HUB..HUB + 50));
            let line = if other.rng.bool() { insert(left, right, 1) } else { delete(left, right) };
            other.write(graph, vec![line]);
            thread::sleep(Duration::from_millis(20));
        }
        turns.join().expect("a client does not panic")
    })?;
    other.publish(graph, vec![delete(HUB, HUB)])
}

fn import_and_undo(caller: &mut Caller, graph: &Named, first_id: u64) -> Result<()> {
    let ids @ [released, deleted, absent, taken] = [0, 1, 2, 3].map(|place| first_id + place);
    let claim = |id, owner| Claim { left: id, right: id, owner };
    caller.write(graph, [released, deleted, taken].map(|id| insert(id, id, 1)).into()).context("no edges")?;
    ensure!(caller.claim(graph, claim(taken, 9)).is_some_and(|it| it.granted), "a free pair was not granted");
    thread::sleep(Duration::from_millis(caller.rng.u64(..600)));
    let imported = caller.import(graph, &ids.map(|id| claim(id, 7))).context("the import was not saved")?;
    while caller.write(graph, vec![delete(absent, absent)]).context("a write was refused")? == imported {}
    let releases = [claim(released, 7), claim(taken, 9)].map(Line::Release);
    let edges = [delete(deleted, deleted), insert(deleted, deleted, 1), insert(absent, absent, 1)];
    let undone = caller.write(graph, [&releases[..], &edges].concat()).context("a write was refused")?;
    // An earlier batch may rightly show the claims.
    let (session, at) = (caller.session, At::Min { batch: undone, wait_ms: 1000 });
    let is_shown = session.insist(Goal::Progress, session.patience, || caller.read(graph, View::Claims, at).is_some());
    ensure!(is_shown, "batch {undone} was not published");
    caller.read_newest(graph).map(drop)
}

/// Each gateway in turn is paused with a drop and a creation in its sockets, which the others then carry out and undo.
/// When it wakes, the new graph of the one name has to stay, and the other name has to stay free.
pub fn namesakes(stage: &mut Stage) -> Result<()> {
    let (session, gateways) = (stage.session, stage.cluster.gateways());
    let mut caller = Caller::impatient(session, &mut stage.rng);
    let mut kept = caller.create("kept", 0, Kind::Weighted)?;
    for (paused, generation) in gateways.iter().zip(1..) {
        session.set_gateways(gateways.iter().filter(|it| it.node != paused.node).cloned().collect());
        stage.perform(&[Step::AwaitHealthy, Step::Pause(vec![paused.node])])?;
        caller.call_at(paused, &kept, &Call::Drop);
        caller.call_at(paused, &Named { name: "gone".to_owned(), generation, ..kept.clone() }, &Call::Create);
        let gone = caller.create("gone", generation, Kind::Weighted)?;
        [&gone, &kept]
            .into_iter()
            .try_for_each(|it| caller.administer(it, &Call::Drop).map(drop))
            .context("no drop")?;
        kept = caller.create("kept", generation, Kind::Weighted)?;
        caller.publish(&kept, (0..1000).map(|id| insert(id, id, generation)).collect())?;
        caller.claim(&kept, Claim { left: 1, right: 1, owner: 7 });
        session.set_gateways(gateways.clone());
        stage.perform(&[Step::Resume(vec![paused.node]), Step::AwaitHealthy])?;
        thread::sleep(REST);
        caller.call(&gone, &Call::List);
        caller.read_newest(&kept)?;
    }
    Ok(())
}
