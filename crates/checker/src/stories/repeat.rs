//! P6: the same manual batches, first with a worker killed or paused in every one, then on a calm cluster.
//!
//! The faulty cluster goes first. A close whose answer is lost has to be sent again and may then close two batches, so
//! only its receipts say where its batches really ended. The calm cluster is then given exactly those.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use super::Stage;
use crate::answers::{Content, Receipt};
use crate::clients::{Producer, Sent};
use crate::nemesis::plan;
use crate::record::{At, Event, Goal, Graph, Request, Route, Step};
use crate::reference::{Pair, Update};

/// The contract's size of an open batch, sent in writes that fit a body.
const LARGE_BATCH_UPDATES: u64 = 200_000;
const UPDATES_A_WRITE: u64 = 10_000;
/// About how long a batch with its fault takes.
const BATCH_SECONDS: u64 = 2;

/// The first batch is the largest that is promised, the third is left open while every node is killed, every fifth is
/// empty, and now and then a disk is lost.
pub fn with_faults(stage: &mut Stage) -> Result<()> {
    let layout = stage.cluster.layout();
    let mut producer = Producer::new(stage.session, &mut stage.rng);
    let (mut read_up_to, mut pairs) = (0, Vec::new());
    for turn in 1..=stage.load.seconds.div_ceil(BATCH_SECONDS) {
        for (graph, updates) in writes(stage, turn, pairs) {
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

/// One batch's writes. Apart from the first, they begin by deleting some of the pairs last published.
fn writes(stage: &mut Stage, turn: u64, pairs: Vec<Pair>) -> Vec<(Graph, Vec<Update>)> {
    let (shape, graphs, rng) = (stage.load.shape(), &stage.session.graphs, &mut stage.rng);
    if turn == 1 {
        let in_turn = graphs.iter().cycle().take((LARGE_BATCH_UPDATES / UPDATES_A_WRITE) as usize);
        return in_turn
            .map(|&graph| (graph, (0..UPDATES_A_WRITE).map(|_| shape.update(graph, rng)).collect()))
            .collect();
    }
    if turn.is_multiple_of(5) {
        return Vec::new();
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

fn save(producer: &mut Producer, graph: Graph, updates: Vec<Update>) -> Result<()> {
    let sent = producer.send(graph, updates);
    ensure!(matches!(sent, Sent::Saved(_)), "the open batch did not take a write: {sent:?}");
    Ok(())
}

fn close(stage: &mut Stage) -> Result<u64> {
    let (session, mut closed) = (stage.session, None);
    session.insist(Goal::Closed, session.patience, || {
        closed = session.close_batch(&session.any_gateway(&mut stage.rng));
        closed.is_some()
    });
    closed.context("no batch was closed")
}

/// Reads all of one batch's results, which a manual cluster has to publish, and gives its pairs.
fn read_batch(stage: &mut Stage, batch: u64) -> Result<Vec<Pair>> {
    let (session, mut content) = (stage.session, None);
    let routes = [Route::Top(10_000), Route::Summary, Route::Pairs];
    for route in routes.into_iter().filter(|route| session.graphs.contains(&route.graph())) {
        session.insist(Goal::Published(route.graph(), batch), session.patience, || {
            content = session.read(&session.any_gateway(&mut stage.rng), route, At::Exact(batch));
            content.is_some()
        });
        ensure!(content.is_some(), "batch {batch} was not published");
    }
    Ok(if let Some((_, Content::Pairs(pairs))) = content { pairs } else { Vec::new() })
}
