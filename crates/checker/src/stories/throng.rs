//! Tens of thousands of producers with the longest names, which write once each.
//!
//! A cluster cannot remember any number of them for an hour within its memory cap, so it may refuse new ones with 429.
//! It may not forget one that it took, pass the cap, or stop serving those that it knows.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;

use super::Stage;
use crate::clients::{Session, Shape, await_published, under_load};
use crate::nemesis::plan;
use crate::record::{Goal, Graph, Spelling, Step, Write};

const THREADS: usize = 64;
/// How many of each thread's first writes, and of its last, are repeated after the restart.
const REPEATS: usize = 10;
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(1);

/// Unlike the other stories it ends with no lone update, as that would come from one more new producer.
pub fn throng(stage: &mut Stage) -> Result<()> {
    let (session, shape) = (stage.session, stage.load.shape());
    under_load(session, shape, &mut stage.rng.fork(), || {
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
        Ok(())
    })?;
    ensure!(await_published(session), "the last writes were not published");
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
