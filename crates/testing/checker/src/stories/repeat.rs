//! P6: the same manual batches, first with a worker killed or paused in every one, then on a calm cluster.
//!
//! The faulty cluster goes first. A close whose answer is lost has to be sent again and may then close two batches, so
//! only its receipts say where its batches really ended. The calm cluster is then given exactly those.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use super::Stage;
use super::ballast::storm;
use super::manual::{Batch, UPDATES_A_WRITE, ballast_batches, close, cut_up, read_batch, save};
use crate::answers::Receipt;
use crate::clients::Producer;
use crate::nemesis::plan;
use crate::record::{Event, GREAT_BATCH_UPDATES, Graph, Request, Step};
use crate::reference::{Pair, Update};

/// About how long a batch with its fault takes.
const BATCH_SECONDS: u64 = 2;

/// The first batch is the largest that is promised, the third is left open while every node is killed, every fifth is
/// empty, and now and then a disk is lost.
pub fn with_faults(stage: &mut Stage) -> Result<()> {
    let layout = stage.cluster.layout();
    let mut producer = Producer::new(stage.session, &mut stage.rng);
    let (mut read_up_to, mut pairs) = (0, Vec::new());
    let mut ballast = ballast_batches(stage).into_iter();
    for turn in 1..=stage.load.seconds.div_ceil(BATCH_SECONDS) {
        let great_batch = if turn > 1 { ballast.next() } else { None };
        for (graph, updates) in great_batch.unwrap_or_else(|| writes(stage, turn, pairs)) {
            save(&mut producer, graph, updates)?;
        }
        let before_close = match turn {
            3 => plan::crash_all(&layout, &mut stage.rng),
            _ if turn % 7 == 0 && layout.nodes > 1 => plan::lose_disk(&layout, &mut stage.rng),
            _ => Vec::new(),
        };
        stage.perform(&before_close)?;
        let closed = close(stage)?;
        let fault = plan::trip_worker(&layout, &mut stage.rng);
        stage.perform(&fault)?;
        pairs = (read_up_to + 1..=closed).try_fold(Vec::new(), |_, batch| read_batch(stage, batch))?;
        read_up_to = closed;
    }
    stage.perform(&[Step::AwaitHealthy])
}

/// One batch's writes. Apart from the first, they begin by deleting some of the pairs last published. With `--storms`,
/// every third is a storm.
fn writes(stage: &mut Stage, turn: u64, pairs: Vec<Pair>) -> Batch {
    let (shape, graphs, rng) = (stage.load.shape(), &stage.session.graphs, &mut stage.rng);
    if turn == 1 {
        let in_turn = graphs.iter().cycle().take((GREAT_BATCH_UPDATES / UPDATES_A_WRITE) as usize);
        return in_turn
            .map(|&graph| (graph, (0..UPDATES_A_WRITE).map(|_| shape.update(graph, rng)).collect()))
            .collect();
    }
    if turn.is_multiple_of(5) {
        return Vec::new();
    }
    if stage.ballast.storms > 0 && turn.is_multiple_of(3) {
        return cut_up(Graph::Compat, &storm(pairs, rng));
    }
    let booked = rng.choose_multiple(pairs, 1000).into_iter().map(|(left, right)| Update::Delete(left, right));
    let mut writes = vec![(Graph::Compat, Vec::from_iter(booked))];
    writes.extend(graphs.iter().cycle().take(16).map(|&graph| (graph, shape.updates(graph, rng))));
    writes.retain(|(_, updates)| !updates.is_empty());
    writes
}

/// Gives a cluster the batches of another's record.
pub fn again(stage: &mut Stage, record: &[Event]) -> Result<()> {
    let (mut log, mut last_batch) = (BTreeMap::new(), 0);
    for event in record {
        let Event::Exchange(exchange) = event else { continue };
        match (&exchange.request, exchange.success()) {
            (Request::Write(write), Some(answer)) => drop(log.insert(answer.json::<Receipt>()?, write)),
            (Request::Read(..), Some(answer)) => last_batch = last_batch.max(answer.batch.unwrap_or(0)),
            _ => {}
        }
    }
    let mut producer = Producer::new(stage.session, &mut stage.rng);
    for batch in 1..=last_batch {
        for (_, write) in log.iter().filter(|(receipt, _)| receipt.batch == batch) {
            save(&mut producer, write.graph, write.updates.to_vec())?;
        }
        ensure!(close(stage)? == batch, "a calm cluster closed another batch than {batch}");
        read_batch(stage, batch)?;
    }
    Ok(())
}
