//! Backups taken one after another among faults, and the last of them restored, among faults too.

use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::markets::insert;
use super::{Stage, faults, manual};
use crate::clients::{Caller, Producer, await_published, await_whole_matching};
use crate::nemesis::{backed_up, plan};
use crate::record::{Answer, At, Damage, Event, Exchange, Goal, Graph, Request, Route, Spelling, Step, Write};
use crate::reference::{Kind, Update};

/// A backup that meets faults may fail or take long. It is killed after this time, and sometimes far sooner.
const BACKUP_TIME_MAX: Duration = Duration::from_secs(20);

/// Ends with a backup of the healthy cluster, which has to succeed, and which that cluster then has to refuse to take.
pub fn take(stage: &mut Stage) -> Result<()> {
    let (session, operator, mut rng) = (stage.session, stage.cluster.operator(), stage.rng.fork());
    thread::scope(|scope| {
        let nemesis = scope.spawn(|| faults::chaos(stage));
        while !nemesis.is_finished() {
            let time = if rng.u8(..4) == 0 { Duration::from_millis(rng.u64(..500)) } else { BACKUP_TIME_MAX };
            operator.back_up(session, time)?;
            thread::sleep(Duration::from_millis(rng.u64(..1000)));
        }
        nemesis.join().expect("the nemesis does not panic")
    })?;
    stage.perform(&[Step::AwaitHealthy])?;
    let is_taken = || operator.back_up(session, session.patience).is_ok_and(|succeeded| succeeded);
    ensure!(session.insist(Goal::BackedUp, Duration::ZERO, is_taken), "a healthy cluster gave no backup");
    let got_in = operator.restore(&operator.backup_folder(), false, session.patience)?;
    session.note_trespass("a restore into a cluster that is not empty", got_in);
    Ok(())
}

/// After chaos, all nodes are killed and one loses its disk. The other folders have to give every saved update.
pub fn salvage(stage: &mut Stage) -> Result<()> {
    stage.tell_under_load(faults::chaos)?;
    let count = stage.cluster.layout().nodes;
    let wipe = Step::Damage(stage.rng.usize(..count), Damage::Wipe);
    stage.perform(&[Step::AwaitHealthy, Step::Kill((0..count).collect()), wipe])?;
    ensure!(stage.cluster.operator().salvage(stage.session)?, "the salvage failed");
    Ok(())
}

/// A backup is asked for a batch that is still to come. A graph that is created and loaded meanwhile belongs in it.
pub fn of_newcomer(stage: &mut Stage) -> Result<()> {
    const BATCH: u64 = 3;
    const EDGES: u64 = 1000;
    let (session, operator) = (stage.session, stage.cluster.operator());
    let mut caller = Caller::impatient(session, &mut stage.rng);
    for &graph in &session.graphs {
        manual::save(&mut Producer::new(session, &mut stage.rng), graph, vec![Update::Insert(1, 2, 1)])?;
    }
    let listed = thread::scope(|scope| {
        let backup = scope.spawn(|| operator.back_up_batch(BATCH, session.patience));
        thread::sleep(Duration::from_secs(3));
        let graph = caller.create("newcomer", 0, Kind::Unweighted)?;
        caller.write(&graph, (0..EDGES).map(|id| insert(id, id, 1)).collect()).context("the write was refused")?;
        while manual::close(stage)? < BATCH {}
        caller.await_published(&graph, BATCH);
        backup.join().expect("a backup does not panic")
    })?;
    session.insist(Goal::BackedUp, Duration::ZERO, || listed.contains(&("newcomer".to_owned(), EDGES)));
    manual::read_batch(stage, BATCH).map(drop)
}

/// The first attempt is killed early, and the second meets a crash and a tripped worker. It may fail, but once the
/// cluster has healed, a third has to succeed.
pub fn restore(stage: &mut Stage, from: &Path) -> Result<()> {
    let (session, operator, layout) = (stage.session, stage.cluster.operator(), stage.cluster.layout());
    let sent_us = session.now_us();
    let mut is_done = operator.restore(from, false, Duration::from_millis(stage.rng.u64(50..400)))?;
    let faults = [plan::trip_worker(&layout, &mut stage.rng), plan::crash(&layout, &mut stage.rng)].concat();
    thread::scope(|scope| {
        let nemesis = scope.spawn(|| stage.perform(&[faults, vec![Step::AwaitHealthy]].concat()));
        is_done = is_done || operator.restore(from, true, session.patience)?;
        nemesis.join().expect("the nemesis does not panic")
    })?;
    let finish = || is_done || operator.restore(from, true, session.patience).is_ok_and(|succeeded| succeeded);
    ensure!(session.insist(Goal::Restored, Duration::ZERO, finish), "the backup was not restored");
    // The command's receipts are its own. Nothing was read while it ran, so to the judge it is one write to each graph,
    // in the first batch. Every read from here on has to show all of it.
    for (position, &graph) in session.graphs.iter().enumerate() {
        let write = Write { graph, sender: None, spelling: Spelling::Csv, updates: backed_up(from, graph)?.into() };
        let body = format!(r#"{{"batch": 1, "position": {position}}}"#);
        let (request, outcome) = (Request::Write(write), Ok(Answer { status: 200, body, ..Answer::default() }));
        session.note(&Event::Exchange(Exchange { gateway: 0, sent_us, done_us: session.now_us(), request, outcome }));
    }
    ensure!(await_published(session) && await_whole_matching(session, &mut stage.rng), "it was not published");
    if session.graphs.contains(&Graph::Routes) {
        session.ask(&session.any_gateway(&mut stage.rng), Route::Top(10_000), At::Plain);
    }
    Ok(())
}
