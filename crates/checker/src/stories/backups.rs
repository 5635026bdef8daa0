//! Backups taken one after another among faults, and the last of them restored, among faults too.

use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::{Stage, faults};
use crate::answers::claim;
use crate::clients::{Caller, await_published, await_whole_matching};
use crate::nemesis::{archive, backed_up, plan};
use crate::record::{
    Answer, Archived, At, Call, Event, Exchange, Goal, Graph, Named, Request, Route, Spelling, Step, View, Write,
};
use crate::reference::Kind;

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
    let ((archive, graphs), mut caller) = (archive(from)?, Caller::impatient(session, &mut stage.rng));
    for (archived, graph) in archive.named.iter().zip(&graphs) {
        let is_back = || is_restored(&mut caller, graph, archived) == Some(true);
        ensure!(session.insist(Goal::Restored, session.patience, is_back), "{archived:?} was not restored");
    }
    Ok(())
}

/// The judge has held the backup's named graphs against the first cluster's record, and here they only have to be equal.
fn is_restored(caller: &mut Caller, graph: &Named, archived: &Archived) -> Option<bool> {
    let mut read = |view| caller.probe("a restored graph", graph, &Call::Read(view, At::Plain), 200);
    let summary: serde_json::Value = read(View::Summary)?.json().ok()?;
    let listing = if graph.kind == Kind::Undirected { String::new() } else { read(View::Claims)?.body };
    let mut claims = listing.lines().map(claim).collect::<Result<Vec<_>>>().ok()?;
    claims.sort_unstable();
    let (digest, edges) = archived.held;
    Some(summary["graph_digest"] == format!("{digest:016x}") && summary["edges"] == edges && claims == archived.claims)
}
