//! Tens of thousands of producers with the longest names, which write once each.
//!
//! A cluster cannot remember any number of them for an hour within its memory cap, so it may refuse new ones with 429.
//! It may not do so below the contract's number, forget one that it took, pass the cap, or stop serving those it knows.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;

use super::Stage;
use crate::clients::{Producer, Sent, Session, Shape, settle, under_load};
use crate::nemesis::plan;
use crate::record::{Goal, Graph, Spelling, Step, Write};

/// The contract's number of producers, less a few for the other clients.
const THRONG_MAX: usize = 110_000 - 16;
const THREADS: usize = 64;
/// How many of each thread's first writes, and of its last, are repeated after the restart.
const REPEATS: usize = 10;
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(1);

/// It ends like the other stories, but if the cluster has its fill of producers, the lone update comes from an old one.
pub fn throng(stage: &mut Stage) -> Result<()> {
    let (session, shape) = (stage.session, stage.load.shape());
    let mut veteran_rng = Rng::with_seed(!stage.load.seed);
    let mut veteran = Producer::new(session, &mut veteran_rng);
    let first = veteran.send(Graph::Compat, vec![shape.update(Graph::Compat, &mut veteran_rng)]);
    ensure!(matches!(first, Sent::Saved(_)), "the first write was not saved");
    let saved_count = under_load(session, shape, &mut stage.rng.fork(), || {
        stage.perform(&[Step::Sleep(3000)])?;
        let until = Instant::now() + Duration::from_secs(stage.load.seconds);
        let saved = thread::scope(|scope| {
            let start = |_| {
                let rng = stage.rng.fork();
                scope.spawn(move || write_once_each(session, shape, until, rng))
            };
            let threads = Vec::from_iter((0..THREADS).map(start));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().expect("a producer does not panic")))
        });
        let restart = plan::crash_all(&stage.cluster.layout(), &mut stage.rng);
        stage.perform(&[restart, vec![Step::AwaitHealthy, Step::AwaitProgress]].concat())?;
        for write in saved.iter().flat_map(|it| it.iter().take(REPEATS).chain(it.iter().rev().take(REPEATS))) {
            let is_answered = || {
                let repeat = session.write(&session.any_gateway(&mut stage.rng), write, session.patience);
                repeat.is_some_and(|repeat| !repeat.is_in_doubt())
            };
            ensure!(session.insist(Goal::Acknowledged, session.patience, is_answered), "a repeat got no answer");
        }
        stage.perform(&[Step::AwaitHealthy])?;
        Ok(saved.iter().map(Vec::len).sum::<usize>())
    })?;
    let veteran = (saved_count >= THRONG_MAX).then_some(veteran);
    ensure!(settle(session, veteran, &mut stage.rng), "the cluster did not settle");
    Ok(())
}

/// Gives the writes that were saved.
fn write_once_each(session: &Session, shape: Shape, until: Instant, mut rng: Rng) -> Vec<Write> {
    let mut saved = Vec::new();
    let mut in_doubt = None;
    while Instant::now() < until + if in_doubt.is_some() { session.patience } else { Duration::ZERO } {
        let write = in_doubt.clone().unwrap_or_else(|| Write {
            graph: Graph::Compat,
            sender: Some((format!("{:064x}", rng.u128(..)), 1)),
            spelling: Spelling::Csv,
            updates: [shape.update(Graph::Compat, &mut rng)].into(),
        });
        let attempt = session.write(&session.any_gateway(&mut rng), &write, session.patience);
        if attempt.as_ref().is_some_and(|attempt| attempt.success().is_some()) {
            saved.push(write);
            in_doubt = None;
        } else {
            in_doubt = in_doubt.or(attempt.filter(|attempt| attempt.is_in_doubt()).map(|_| write));
            thread::sleep(PAUSE_AFTER_REFUSAL);
        }
    }
    saved
}
