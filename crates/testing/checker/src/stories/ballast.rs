//! Large graphs that any story can be told on top of: one in `compat` that storms keep tearing at, and one in `routes`
//! that does not contract.

use std::thread::{self, Scope};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use fastrand::Rng;

use super::bulk::{UPDATES_A_WRITE, delete, insert, random_edge};
use crate::answers::Content;
use crate::clients::{Producer, Sent, Session, await_published, is_anonymous, vertex};
use crate::record::{At, GREAT_BATCH_UPDATES, Graph, Route};
use crate::reference::{Pair, Update, mix};

/// Enough to send a great batch at once, so that its updates land in few batches.
const PRODUCERS: usize = 5;
const MEAN_DEGREE: u64 = 6;
/// To which world each of seven edges in a row belongs, and its place among that world's edges of the seven.
const WORLD_OF_EDGE: [(u64, u64); 7] = [(0, 0), (1, 0), (1, 1), (2, 0), (2, 1), (2, 2), (2, 3)];
const WORLDS: u64 = 3;
/// Far past the indices of all other loads.
const CROSSING_INDEX: u64 = 1 << 50;

/// The sizes of the large graphs. By default there are none.
#[derive(Clone, Copy, Debug, Args)]
pub struct Ballast {
    /// Edges of a graph in `compat` that keeps losing its matching, and being put back in great batches.
    #[arg(long, default_value_t = 0)]
    pub storms: u64,
    /// Edges of three small worlds in `routes`, joined by bridges whose scores the judge can know exactly.
    #[arg(long, default_value_t = 0)]
    pub worlds: u64,
}

impl Ballast {
    /// Whether there is neither graph.
    pub fn is_empty(self) -> bool {
        self.storms == 0 && self.worlds == 0
    }

    /// The inserts that make up one of the graphs.
    pub(super) fn inserts(self, graph: Graph) -> Vec<Update> {
        match graph {
            Graph::Compat => (0..self.storms).map(|index| self.storm_edge(index)).map(insert).collect(),
            Graph::Routes => (0..self.worlds).map(world_edge).collect(),
        }
    }

    /// The left degrees are even and the right ones are not. The first vertices are those of the usual load.
    fn storm_edge(self, index: u64) -> Pair {
        let side = self.storms.div_ceil(MEAN_DEGREE);
        let (one, other) = (mix(index) % side, mix(!index) % side);
        (vertex(index % side), vertex(one.min(other)))
    }

    /// Loads the graphs, if there are any, and starts the client that makes storms.
    pub(super) fn lay<'a>(self, scope: &'a Scope<'a, '_>, session: &'a Session, rng: &mut Rng) -> Result<()> {
        if !self.is_empty() {
            let mut rng = rng.fork();
            self.load(session, &mut rng)?;
            scope.spawn(move || self.rage(session, rng));
        }
        Ok(())
    }

    /// Inserts both graphs, and waits until they are published.
    fn load(self, session: &Session, rng: &mut Rng) -> Result<()> {
        let mut producers = [(); PRODUCERS].map(|()| Producer::new(session, rng));
        for &graph in &session.graphs {
            ensure!(send_at_once(&mut producers, graph, &self.inserts(graph)), "{graph:?} did not take its ballast");
        }
        ensure!(await_published(session), "the ballast was not published");
        Ok(())
    }

    /// The client that makes storms until the load stops. After each, it puts back the next part of the graph.
    fn rage(self, session: &Session, mut rng: Rng) {
        let mut producers = [(); PRODUCERS].map(|()| Producer::new(session, &mut rng));
        let inserts = self.inserts(Graph::Compat);
        for refill in inserts.chunks(GREAT_BATCH_UPDATES as usize).cycle() {
            if !session.rest(Duration::from_millis(rng.u64(..2000))) {
                break;
            }
            let gateway = session.any_gateway(&mut rng);
            if let Some((_, Content::Pairs(pairs))) = session.read(&gateway, Route::Pairs, At::Plain) {
                send_at_once(&mut producers, Graph::Compat, &storm(pairs, &mut rng));
                session.rest(Duration::from_millis(rng.u64(..1500)));
                send_at_once(&mut producers, Graph::Compat, refill);
            }
        }
        producers.into_iter().for_each(Producer::finish);
    }
}

/// Deletes all pairs of a matching or some of them, or one vertex of each of up to half.
pub fn storm(mut pairs: Vec<Pair>, rng: &mut Rng) -> Vec<Update> {
    pairs.retain(|&(left, _)| !is_anonymous(left));
    rng.shuffle(&mut pairs);
    let (most, update): (usize, fn(Pair) -> Update) = match rng.u8(..6) {
        0 => (rng.usize(..=pairs.len() / 2), |(left, _)| Update::DeleteLeft(left)),
        1 => (rng.usize(..=pairs.len() / 2), |(_, right)| Update::DeleteRight(right)),
        2 => (rng.usize(..=pairs.len()), delete),
        _ => (pairs.len(), delete),
    };
    pairs.into_iter().take(most.min(GREAT_BATCH_UPDATES as usize)).map(update).collect()
}

/// The worlds have sizes of 1 to 2 to 4. The first edges lead from a crossing to three gates, and from each gate into
/// its world.
fn world_edge(index: u64) -> Update {
    let inside = |world: u64, id: u64| mix(id ^ world);
    let gate = |world: u64| vertex(CROSSING_INDEX + 1 + world);
    let (from, to) = match index.checked_sub(2 * WORLDS) {
        None if index < WORLDS => (vertex(CROSSING_INDEX), gate(index)),
        None => (gate(index - WORLDS), inside(index - WORLDS, random_edge(0).0)),
        Some(index) => {
            let (world, place) = WORLD_OF_EDGE[index as usize % WORLD_OF_EDGE.len()];
            let (newer, older) = random_edge(((index / WORLD_OF_EDGE.len() as u64) << world) + place);
            (inside(world, newer), inside(world, older))
        }
    };
    Update::Insert(from, to, 1 + (mix(index) % 3) as u32)
}

/// Deals the updates out to all producers, and says whether all were saved.
fn send_at_once(producers: &mut [Producer], graph: Graph, updates: &[Update]) -> bool {
    let writes = updates.chunks(UPDATES_A_WRITE as usize);
    thread::scope(|scope| {
        let senders = Vec::from_iter(producers.iter_mut().enumerate().map(|(place, producer)| {
            let mut share = writes.clone().skip(place).step_by(PRODUCERS);
            scope.spawn(move || share.all(|write| matches!(producer.send(graph, write.to_vec()), Sent::Saved(_))))
        }));
        senders.into_iter().all(|sender| sender.join().expect("a producer does not panic"))
    })
}
