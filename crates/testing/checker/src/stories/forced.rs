//! A forced recovery that really loses saved writes, which the workers have already applied and published.

use anyhow::{Result, ensure};

use super::{Stage, faults};
use crate::clients::{Producer, Sent, await_published, under_load};
use crate::record::{At, Damage, Graph, NodeId, Route, Step};
use crate::reference::Update;

const DOOMED_WRITES: usize = 10;
/// With `--checkpoint-every 4KiB`, each padding makes a checkpoint due, and several become stable.
const PADDINGS: usize = 8;
const PADDING_DELETES: u64 = 1000;

/// After a calm load, a minority of the log dies. The majority saves some more, and is then given up: one of it loses
/// its disk, and the rest return with theirs. The load then goes on, in chaos.
pub fn forced(stage: &mut Stage) -> Result<()> {
    give_up_majority(stage)?;
    stage.tell_under_load(faults::chaos)
}

/// The same, and then a second recovery that gives up one node and loses nothing. Another node then returns with the log
/// that the first one gave up. Little is written in between, so that its log is still the longest.
pub fn forced_twice(stage: &mut Stage) -> Result<()> {
    let (session, all) = (stage.session, Vec::from_iter(0..stage.cluster.layout().nodes));
    let [wiped, copied] = give_up_majority(stage)?;
    let [first, second] = [(); 2].map(|()| [Step::LoneUpdate(Graph::Compat, stage.rng.u64(..)), Step::AwaitHealthy]);
    stage.perform(&[&first[..], &[Step::Kill(all.clone()), Step::Damage(wiped, Damage::Wipe)]].concat())?;
    let force = [Step::Force { lost: vec![wiped], since_us: session.now_us() }, Step::Start(all), Step::AwaitHealthy];
    let relapse = [Step::Kill(vec![copied]), Step::Damage(copied, Damage::OlderCopy), Step::Start(vec![copied])];
    stage.perform(&[&force[..], &second, &relapse, &[Step::Sleep(8000)]].concat())?;
    stage.tell_under_load(|stage| stage.perform(&[Step::AwaitProgress]))
}

/// A minority of the log dies, and the load goes on until all of it is in checkpoints. The other logs are then lost. The recovery has
/// to keep every write of that load, although its log has heard of none. The load then goes on, in chaos.
pub fn forced_behind(stage: &mut Stage) -> Result<()> {
    let (session, all) = (stage.session, Vec::from_iter(0..stage.cluster.layout().nodes));
    let (kept, lost) = leave_minority_behind(stage)?;
    under_load(session, stage.load.shape(), &mut stage.rng.fork(), || stage.perform(&[Step::Sleep(5000)]))?;
    ensure!(await_published(session), "a majority of the log did not carry on");
    let (since_us, mut producer) = (session.now_us(), Producer::new(session, &mut stage.rng));
    for _ in 0..PADDINGS {
        for &graph in &session.graphs {
            let absent = (0..PADDING_DELETES).map(|_| Update::Delete(stage.rng.u64(..), stage.rng.u64(..)));
            ensure!(matches!(producer.send(graph, absent.collect()), Sent::Saved(_)), "a write was not saved");
        }
        ensure!(await_published(session), "a write was not published");
        stage.perform(&[Step::Sleep(2500)])?;
    }
    stage.perform(&[Step::Kill(all.clone())])?;
    stage.perform(&Vec::from_iter(lost.iter().map(|&node| Step::Damage(node, Damage::LoseLog))))?;
    stage.perform(&[Step::Force { lost: Vec::new(), since_us }, Step::Start(all)])?;
    session.set_gateways(stage.cluster.gateways());
    session.rewind(kept);
    stage.perform(&[Step::AwaitHealthy])?;
    stage.tell_under_load(faults::chaos)
}

/// After a calm load, kills a minority of the log. Gives the last batch that this surely has, and the other voters.
fn leave_minority_behind(stage: &mut Stage) -> Result<(u64, Vec<NodeId>)> {
    let (session, mut log) = (stage.session, stage.cluster.layout().log);
    stage.tell_under_load(|stage| stage.perform(&[Step::Sleep(5000)]))?;
    let kept = session.newest(Graph::Compat).max(session.newest(Graph::Routes));
    stage.rng.shuffle(&mut log);
    let (survivors, lost) = log.split_at(log.len() / 2);
    stage.perform(&[Step::AwaitHealthy, Step::Kill(survivors.to_vec())])?;
    session.set_gateways(stage.cluster.gateways().into_iter().filter(|it| !survivors.contains(&it.node)).collect());
    Ok((kept, [lost, &stage.cluster.layout().standbys].concat()))
}

/// Gives the node that lost its disk, and another that was given up, whose disk was copied first.
fn give_up_majority(stage: &mut Stage) -> Result<[NodeId; 2]> {
    let (session, layout) = (stage.session, stage.cluster.layout());
    let (kept, lost) = leave_minority_behind(stage)?;
    let since_us = session.now_us();
    let doomed = save_doomed(stage)?;

    let all = Vec::from_iter(0..layout.nodes);
    let force = Step::Force { lost: lost.to_vec(), since_us };
    stage.perform(&[Step::Kill(all.clone()), Step::CopyDisk(lost[1])])?;
    stage.perform(&[Step::Damage(lost[0], Damage::Wipe), force, Step::Start(all)])?;
    session.set_gateways(stage.cluster.gateways());
    session.rewind(kept);
    let ask_for_doomed = || {
        for gateway in session.gateways() {
            doomed.iter().for_each(|&(route, batch)| drop(session.ask(&gateway, route, At::Exact(batch))));
        }
    };
    ask_for_doomed();
    stage.perform(&[Step::AwaitHealthy])?;
    ask_for_doomed();
    Ok([lost[0], lost[1]])
}

/// Saves some writes and sees each published. Gives the reads that showed them.
fn save_doomed(stage: &mut Stage) -> Result<Vec<(Route, u64)>> {
    let (session, shape) = (stage.session, stage.load.shape());
    let (mut producer, mut doomed) = (Producer::new(session, &mut stage.rng), Vec::new());
    for &graph in session.graphs.iter().cycle().take(DOOMED_WRITES) {
        let is_saved = matches!(producer.send(graph, shape.updates(graph, &mut stage.rng)), Sent::Saved(_));
        ensure!(is_saved && await_published(session), "a majority of the log did not carry on");
        doomed.push((if graph == Graph::Compat { Route::Summary } else { Route::Top(10) }, session.newest(graph)));
    }
    Ok(doomed)
}
