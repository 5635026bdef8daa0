//! P6 with weights, capacities and claims: manual batches with a fault in each, and then the same on a calm cluster.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::Stage;
use super::manual::{close, read_batch, save};
use crate::clients::{Lockstep, Producer, saved_calls};
use crate::nemesis::plan;
use crate::record::{Change, Event, Fault, Goal, Graph, Request, Step};
use crate::reference::Update;

/// About how long a batch with its fault takes.
const BATCH_SECONDS: u64 = 3;
/// Graphs are taken to have moved when none has for this many seconds.
const SETTLED_SECONDS: usize = 8;

/// If it `grows`, the cluster gets three times the nodes after its second batch, and a fault while graphs move.
pub fn with_faults(stage: &mut Stage, grows: bool) -> Result<()> {
    let (mut client, mut read_up_to) = (open(stage)?, 0);
    for turn in 1..=stage.load.seconds.div_ceil(BATCH_SECONDS) {
        if grows && turn == 3 {
            let more = Change::AddMany(2 * stage.cluster.layout().nodes);
            let pause = Step::Sleep(stage.rng.u64(1500..3000));
            stage.perform(&[Step::Change(more), pause])?;
            let fault = plan::trip_worker(&stage.cluster.layout(), &mut stage.rng);
            settle_after(stage, &fault)?;
        }
        let layout = stage.cluster.layout();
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
    let growth = record.iter().enumerate().find_map(|(place, event)| match event {
        Event::Fault(Fault { step: step @ Step::Change(_), .. }) => {
            Some((record[..place].iter().filter_map(label).max()?, step))
        }
        _ => None,
    });
    for batch in 1..=record.iter().filter_map(label).max().unwrap_or(0) {
        if let Some((_, step)) = growth.filter(|&(after, _)| after + 1 == batch) {
            settle_after(stage, std::slice::from_ref(step))?;
        }
        let calls =
            Vec::from_iter(log.iter().filter(|(receipt, _)| receipt.batch == batch).map(|(_, call)| call.clone()));
        client.send(&calls, || {
            ensure!(close(stage)? == batch, "a calm cluster closed another batch than {batch}");
            read_batch(stage, batch).map(drop)
        })?;
        client.read(batch);
        stage.session.grids(&stage.session.any_gateway(&mut stage.rng));
    }
    Ok(())
}

/// Results may differ between clusters that move a graph at different batches, so both wait here until they have.
fn settle_after(stage: &mut Stage, steps: &[Step]) -> Result<()> {
    stage.perform(&[steps, &[Step::AwaitHealthy]].concat())?;
    let (session, mut seen) = (stage.session, Vec::new());
    let is_settled = session.insist(Goal::Progress, session.patience, || {
        session.rest(Duration::from_secs(1));
        seen.extend(session.grids(&session.any_gateway(&mut stage.rng)));
        seen.iter().rev().take_while(|&grids| Some(grids) == seen.last()).count() > SETTLED_SECONDS
    });
    ensure!(is_settled, "the graphs did not stop moving");
    Ok(())
}

/// The first graph gets one edge, since a record without any write to it is taken to be of a cluster that never worked.
fn open<'a>(stage: &mut Stage<'a>) -> Result<Lockstep<'a>> {
    ensure!(stage.load.loads > 0, "this story needs --loads");
    save(&mut Producer::new(stage.session, &mut stage.rng), Graph::Compat, vec![Update::Insert(1, 1, 1)])?;
    Lockstep::new(stage.session, &mut stage.rng)
}

fn read(stage: &mut Stage, client: &mut Lockstep, batch: u64) -> Result<()> {
    read_batch(stage, batch).map(|_| client.read(batch))?;
    stage.session.grids(&stage.session.any_gateway(&mut stage.rng));
    Ok(())
}
