//! Manual batches of the 200,000 updates that are promised, in many shapes, beside graphs that grow until the cluster
//! is full.
//!
//! A write that is refused is offered again once its batch is published, which shows the judge whether the cluster
//! really was full.

use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use fastrand::Rng;
use parking_lot::Mutex;

use super::Stage;
use super::bulk::{block_edge, hub_edge, insert, lone_edge, random_edge};
use super::manual::{Batch, Write, ballast_batches, close, cut_up, read_batch};
use crate::clients::{Producer, Sent};
use crate::nemesis::plan;
use crate::record::{GREAT_BATCH_UPDATES, Goal, Graph, Step};
use crate::reference::{Pair, Update};

/// Enough that a batch of lone updates does not wait for 200,000 syncs in a row.
const PRODUCERS: usize = 64;
/// About how long a batch takes.
const BATCH_SECONDS: u64 = 8;
/// Before one batch in so many, and after any refusal, the last batch is deleted again.
const DELETING_TURN: u64 = 4;
/// The batch that is half sent when every node is killed.
const CRASHING_TURN: u64 = 2;
/// Room may come back a moment after a batch is published.
const SECOND_OFFER_AFTER: Duration = Duration::from_secs(2);

const EDGES: [fn(u64) -> Pair; 4] = [lone_edge, hub_edge, block_edge, random_edge];
/// Writes take turns between these graphs.
const TARGETS: [&[Graph]; 3] = [&[Graph::Compat], &[Graph::Routes], &[Graph::Compat, Graph::Routes]];
const UPDATES_A_WRITE: [usize; 5] = [20_000, 5000, 700, 13, 1];

/// The first batch goes into an empty cluster, which cannot be full. The large graphs come next, and then the rest.
pub fn great_batches(stage: &mut Stage) -> Result<()> {
    ensure!(stage.session.graphs.contains(&Graph::Routes), "this story needs --depots");
    let (mut shapes, mut filler) = (Shapes::shuffled(&mut stage.rng), Filler::default());
    let mut has_room = filler.insert(stage, shapes.next_batch(), &[])?;
    stage.session.insist(Goal::Capacity, Duration::ZERO, || has_room);
    for batch in ballast_batches(stage) {
        has_room = has_room && filler.insert(stage, batch, &[])?;
    }
    let crash = [plan::crash_all(&stage.cluster.layout(), &mut stage.rng), vec![Step::AwaitHealthy]].concat();
    for turn in 2..=stage.load.seconds.div_ceil(BATCH_SECONDS) {
        if !has_room || turn % DELETING_TURN == 0 {
            filler.delete(stage)?;
        }
        has_room = filler.insert(stage, shapes.next_batch(), if turn == CRASHING_TURN { &crash } else { &[] })?;
    }
    while !filler.doubters.is_empty() && !filler.offered.is_empty() {
        filler.delete(stage)?;
    }
    stage.perform(&[Step::AwaitHealthy])
}

/// Deals edges, graphs and sizes of writes from three decks. Their lengths share no factor, so all 60 shapes come up.
struct Shapes {
    dealt: u64,
    first_card: u64,
}

impl Shapes {
    fn shuffled(rng: &mut Rng) -> Self {
        Shapes { dealt: 0, first_card: rng.u64(..60) }
    }

    fn next_batch(&mut self) -> Batch {
        let (card, first_index) = ((self.first_card + self.dealt) as usize, self.dealt * GREAT_BATCH_UPDATES);
        self.dealt += 1;
        // `routes` has no loops.
        let edges = (first_index..first_index + GREAT_BATCH_UPDATES).map(EDGES[card % EDGES.len()]);
        let inserts = Vec::from_iter(edges.map(|(u, v)| insert((u, if u == v { !v } else { v }))));
        let writes = inserts.chunks(UPDATES_A_WRITE[card % UPDATES_A_WRITE.len()]).map(<[Update]>::to_vec);
        TARGETS[card % TARGETS.len()].iter().copied().cycle().zip(writes).collect()
    }
}

/// For each insert of a batch, deletes its edge or else its first vertex. Writes are joined, to save time.
fn deletes(batch: &Batch, rng: &mut Rng) -> Batch {
    let is_by_vertex = rng.bool();
    let of_graph = |graph: Graph| {
        let updates = batch.iter().filter(|write| write.0 == graph).flat_map(|write| &write.1);
        let deletes = updates.map(|&update| match (update, graph) {
            (Update::Insert(u, v, _), _) if !is_by_vertex => Update::Delete(u, v),
            (Update::Insert(u, ..), Graph::Compat) => Update::DeleteLeft(u),
            (Update::Insert(u, ..), Graph::Routes) => Update::DeleteVertex(u),
            _ => update,
        });
        cut_up(graph, &Vec::from_iter(deletes))
    };
    [of_graph(Graph::Compat), of_graph(Graph::Routes)].concat()
}

#[derive(Default)]
struct Filler<'a> {
    /// The batches of inserts that have not been deleted again.
    offered: Vec<Batch>,
    /// Producers whose write got 507 after an unknown outcome. They have to send it again once there is room.
    doubters: Vec<Producer<'a>>,
}

impl<'a> Filler<'a> {
    /// Sends a batch, with some steps of the nemesis halfway, and sees it published. Says whether all of it was taken.
    fn insert(&mut self, stage: &mut Stage<'a>, batch: Batch, halfway: &[Step]) -> Result<bool> {
        let (first_half, second_half) = batch.split_at(batch.len() / 2);
        let mut refused = self.send(stage, first_half)?;
        stage.perform(halfway)?;
        if refused.is_none() {
            refused = self.send(stage, second_half)?;
        }
        publish(stage)?;
        self.offered.push(batch);
        let Some(write) = refused else { return Ok(true) };
        thread::sleep(SECOND_OFFER_AFTER);
        self.send(stage, &[write])?;
        publish(stage).map(|()| false)
    }

    /// Takes back the last batch. Whether a delete was refused is for the judge to say.
    fn delete(&mut self, stage: &mut Stage<'a>) -> Result<()> {
        let batch = deletes(&self.offered.pop().unwrap_or_default(), &mut stage.rng);
        self.send(stage, &batch)?;
        publish(stage)?;
        self.doubters.retain_mut(|doubter| !matches!(doubter.resend(), Some(Sent::Saved(_))));
        publish(stage)
    }

    /// Sends writes side by side until one is refused with 507, and gives that one.
    fn send(&mut self, stage: &mut Stage<'a>, writes: &[Write]) -> Result<Option<Write>> {
        let mut producers = [(); PRODUCERS].map(|()| Producer::new(stage.session, &mut stage.rng));
        let (waiting, unsaved) = (Mutex::new(writes.iter()), OnceLock::new());
        let next = || waiting.lock().next().filter(|_| unsaved.get().is_none());
        thread::scope(|scope| {
            for producer in &mut producers {
                scope.spawn(|| {
                    while let Some(write @ (graph, updates)) = next() {
                        if let sent @ (Sent::Full | Sent::Stuck) = producer.send(*graph, updates.clone()) {
                            unsaved.get_or_init(|| (write.clone(), sent));
                        }
                    }
                });
            }
        });
        self.doubters.extend(producers.into_iter().filter(Producer::is_in_doubt));
        match unsaved.into_inner() {
            Some((_, Sent::Stuck)) => bail!("the open batch neither took a write nor refused it as too much"),
            unsaved => Ok(unsaved.map(|(write, _)| write)),
        }
    }
}

fn publish(stage: &mut Stage) -> Result<()> {
    let closed = close(stage)?;
    read_batch(stage, closed).map(drop)
}
