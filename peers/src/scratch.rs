//! Applies each batch to the graph, and then matches it from nothing.

use std::time::Instant;

use roundhouse_model::Update;
use roundhouse_workload::Edge;

use crate::Peer;
use crate::store::Store;

pub struct Scratch {
    store: Store,
    solve: fn(&Store) -> Vec<Edge>,
}

impl Scratch {
    pub fn new(solve: fn(&Store) -> Vec<Edge>) -> Self {
        Self { store: Store::default(), solve }
    }
}

impl Peer for Scratch {
    fn update(&mut self, batch: &[Update]) -> (Vec<Edge>, f64) {
        let started = Instant::now();
        batch.iter().for_each(|&update| self.store.apply(update, |_, _| {}));
        ((self.solve)(&self.store), started.elapsed().as_secs_f64())
    }

    fn store(&self) -> &Store {
        &self.store
    }
}
