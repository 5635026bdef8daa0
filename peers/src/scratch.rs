//! Applies each batch to the graph, and then matches it from nothing.

use std::time::Instant;

use roundhouse_model::Update;
use roundhouse_workload::Edge;
use rustc_hash::FxHashSet;

use crate::store::Store;
use crate::{Outcome, Peer};

pub struct Scratch {
    store: Store,
    solve: fn(&Store) -> Vec<Edge>,
    pairs: FxHashSet<Edge>,
}

impl Scratch {
    pub fn new(solve: fn(&Store) -> Vec<Edge>) -> Self {
        Self { store: Store::default(), solve, pairs: FxHashSet::default() }
    }
}

impl Peer for Scratch {
    fn update(&mut self, batch: &[Update]) -> Outcome {
        let started = Instant::now();
        batch.iter().for_each(|&update| self.store.apply(update, |_, _| {}));
        let (pairs, seconds) = ((self.solve)(&self.store), started.elapsed().as_secs_f64());
        let before = std::mem::replace(&mut self.pairs, pairs.into_iter().collect());
        let (undone, made) = (before.difference(&self.pairs), self.pairs.difference(&before));
        Outcome { undone: undone.copied().collect(), made: made.copied().collect(), seconds }
    }

    fn store(&self) -> &Store {
        &self.store
    }
}
