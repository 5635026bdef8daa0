//! The exact scores of a small graph, on one cell and with no exchange.

use super::Whole;
use super::moments::Moments;
use super::sources::{Scaling, Search};
use crate::ranking::{Best, Ranked};
use crate::store::Road;

/// The ranking of the graph that has these `roads`. `ids` are their ends, in order and each once.
pub(crate) fn rank_alone(ids: &[u64], roads: Vec<Road>) -> Vec<Ranked> {
    let numbers = |road: &Road| { road.ends }.map(|id| ids.binary_search(&id).expect("every end is listed") as u32);
    let mut graph = Whole::with_ends(ids.len(), roads.iter().flat_map(numbers));
    roads.into_iter().for_each(|road| graph.join(numbers(&road), road.weight));

    let (mut search, mut moments) = (Search::new(&graph, ids.len()), vec![Moments::default(); ids.len()]);
    (0..ids.len() as u32).for_each(|source| search.run(source, Scaling::Even, &mut moments));
    let mut best = Best::new(ids.len() as u64);
    ids.iter().zip(moments).for_each(|(&id, moments)| best.offer(id, moments.mean(ids.len() as f64)));
    best.into_ranking()
}
