//! P6 with weights, capacities and claims: manual batches with a fault in each, and then the same on a calm cluster.

use anyhow::{Result, ensure};

use super::Stage;
use super::manual::{close, read_batch, save};
use crate::clients::{Lockstep, Producer, saved_calls};
use crate::nemesis::plan;
use crate::record::{Event, Graph, Request, Step};
use crate::reference::Update;

/// About how long a batch with its fault takes.
const BATCH_SECONDS: u64 = 3;

pub fn with_faults(stage: &mut Stage) -> Result<()> {
    let (layout, mut client, mut read_up_to) = (stage.cluster.layout(), open(stage)?, 0);
    for turn in 1..=stage.load.seconds.div_ceil(BATCH_SECONDS) {
        let (calls, mut closed) = (if turn % 5 == 0 { Vec::new() } else { client.draw(turn == 1) }, 0);
        client.send(&calls, || {
            closed = close(stage)?;
            let plan = [plan::crash_all, plan::lose_disk].get(turn as usize % 6).copied().unwrap_or(plan::trip_worker);
            let fault = plan(&layout, &mut stage.rng);
            stage.perform(&[fault, vec![Step::AwaitHealthy]].concat())
        })?;
        (read_up_to + 1..=closed).try_for_each(|batch| read(stage, &mut client, batch))?;
        read_up_to = closed;
    }
    Ok(())
}

/// Gives a cluster the batches of another's record.
pub fn again(stage: &mut Stage, record: &[Event]) -> Result<()> {
    let label = |event: &Event| match event {
        Event::Exchange(exchange) if matches!(exchange.request, Request::Read(..)) => exchange.success()?.batch,
        _ => None,
    };
    let (log, mut client) = (saved_calls(record), open(stage)?);
    for batch in 1..=record.iter().filter_map(label).max().unwrap_or(0) {
        let calls =
            Vec::from_iter(log.iter().filter(|(receipt, _)| receipt.batch == batch).map(|(_, call)| call.clone()));
        client.send(&calls, || {
            ensure!(close(stage)? == batch, "a calm cluster closed another batch than {batch}");
            read_batch(stage, batch).map(drop)
        })?;
        client.read(batch);
    }
    Ok(())
}

/// The first graph gets one edge, since a record without any write to it is taken to be of a cluster that never worked.
fn open<'a>(stage: &mut Stage<'a>) -> Result<Lockstep<'a>> {
    ensure!(stage.load.loads > 0, "this story needs --loads");
    save(&mut Producer::new(stage.session, &mut stage.rng), Graph::Compat, vec![Update::Insert(1, 1, 1)])?;
    Lockstep::new(stage.session, &mut stage.rng)
}

fn read(stage: &mut Stage, client: &mut Lockstep, batch: u64) -> Result<()> {
    read_batch(stage, batch).map(|_| client.read(batch))
}
