//! What the stories with manual batches share: saving, closing and reading, each until it succeeds.

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

use super::Stage;
use crate::answers::Content;
use crate::clients::{Producer, Sent, Session};
use crate::record::{At, GREAT_BATCH_UPDATES, Goal, Graph, Route};
use crate::reference::{Pair, Update};

/// A great batch is sent in writes that fit a body.
pub const UPDATES_A_WRITE: u64 = 10_000;

pub type Write = (Graph, Vec<Update>);
pub type Batch = Vec<Write>;

/// The large graphs, if there are any, in batches of the most updates that are promised.
pub fn ballast_batches(stage: &Stage) -> Vec<Batch> {
    let batches = |&graph: &Graph| {
        let inserts = stage.ballast.inserts(graph);
        Vec::from_iter(inserts.chunks(GREAT_BATCH_UPDATES as usize).map(|updates| cut_up(graph, updates)))
    };
    stage.session.graphs.iter().flat_map(batches).collect()
}

pub fn cut_up(graph: Graph, updates: &[Update]) -> Batch {
    updates.chunks(UPDATES_A_WRITE as usize).map(|write| (graph, write.to_vec())).collect()
}

pub fn save(producer: &mut Producer, graph: Graph, updates: Vec<Update>) -> Result<()> {
    let sent = producer.send(graph, updates);
    ensure!(matches!(sent, Sent::Saved(_)), "the open batch did not take a write: {sent:?}");
    Ok(())
}

/// Gives the number of the batch that was closed last. If an answer was lost, that may be more than one further.
pub fn close(stage: &mut Stage) -> Result<u64> {
    let (session, mut closed) = (stage.session, None);
    session.insist(Goal::Closed, session.patience, || {
        closed = session.close_batch(&session.any_gateway(&mut stage.rng));
        closed.is_some()
    });
    closed.context("no batch was closed")
}

/// Reads all of one batch's results, which a manual cluster has to publish, and gives its pairs.
pub fn read_batch(stage: &mut Stage, batch: u64) -> Result<Vec<Pair>> {
    let mut graphs = stage.session.graphs.iter().rev();
    graphs.try_fold(Vec::new(), |_, &graph| read_result(stage.session, graph, batch, &mut stage.rng))
}

/// The same for one measure.
pub fn read_result(session: &Session, graph: Graph, batch: u64, rng: &mut Rng) -> Result<Vec<Pair>> {
    let mut content = None;
    for route in [Route::Top(10_000), Route::Summary, Route::Pairs].into_iter().filter(|it| it.graph() == graph) {
        session.insist(Goal::Published(graph, batch), session.patience, || {
            content = session.read(&session.any_gateway(rng), route, At::Exact(batch));
            content.is_some()
        });
        ensure!(content.is_some(), "batch {batch} was not published");
    }
    Ok(if let Some((_, Content::Pairs(pairs))) = content { pairs } else { Vec::new() })
}
