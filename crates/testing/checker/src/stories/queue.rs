//! Manual batches that are closed far faster than they can be published, with faults while they wait.
//!
//! Both measures have to publish every one. A calm cluster is then given them one at a time, so a result that depends
//! on how many batches were waiting breaks P6.

use std::thread;

use anyhow::Result;

use super::Stage;
use super::manual::{close, read_batch, read_result, save};
use crate::clients::Producer;
use crate::nemesis::plan;
use crate::record::Step;

/// How many batches there are for each of `--seconds`.
const BATCHES_A_SECOND: u64 = 4;

/// Each measure has a reader of its own, as one may get ahead of the other by more than a batch stays readable.
pub fn queue(stage: &mut Stage) -> Result<()> {
    let (session, batches) = (stage.session, stage.load.seconds * BATCHES_A_SECOND);
    let closed = thread::scope(|scope| {
        let readers = Vec::from_iter(session.graphs.iter().map(|&graph| {
            let mut rng = stage.rng.fork();
            scope.spawn(move || (1..=batches).try_for_each(|it| read_result(session, graph, it, &mut rng).map(drop)))
        }));
        let closed = close_many(stage, batches)?;
        let (layout, rng) = (stage.cluster.layout(), &mut stage.rng);
        let faults = [plan::trip_worker(&layout, rng), vec![Step::Sleep(3000)], plan::crash_all(&layout, rng)];
        stage.perform(&faults.concat())?;
        readers.into_iter().try_for_each(|reader| reader.join().expect("a reader does not panic")).map(|()| closed)
    })?;
    (batches + 1..=closed).try_for_each(|batch| read_batch(stage, batch).map(drop))?;
    stage.perform(&[Step::AwaitHealthy])
}

/// A batch writes to both graphs, to one or to neither.
fn close_many(stage: &mut Stage, batches: u64) -> Result<u64> {
    let (session, shape) = (stage.session, stage.load.shape());
    let (mut producer, mut closed) = (Producer::new(session, &mut stage.rng), 0);
    while closed < batches {
        for &graph in &session.graphs {
            if stage.rng.u8(..4) > 0 {
                save(&mut producer, graph, shape.updates(graph, &mut stage.rng))?;
            }
        }
        closed = close(stage)?;
    }
    Ok(closed)
}
