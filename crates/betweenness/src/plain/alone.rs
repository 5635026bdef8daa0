//! The exact scores of a small graph, on one cell and with no exchange.

use super::Hop;
use super::moments::Moments;
use super::sources::{Scaling, Search};
use crate::adjacency::Adjacency;
use crate::ranking::{Best, Ranked};
use crate::store::Road;

/// The ranking of the graph that has these `roads`. `ids` are their ends, in order and each once.
pub(crate) fn rank_alone(ids: &[u64], roads: Vec<Road>) -> Vec<Ranked> {
    let numbers = |road: &Road| { road.ends }.map(|id| ids.binary_search(&id).expect("every end is listed") as u32);
    let mut degrees = vec![0; ids.len() + 1];
    roads.iter().flat_map(numbers).for_each(|end| degrees[end as usize] += 1);
    let mut graph = Adjacency::with_degrees(degrees);
    for road in roads {
        let [a, b] = numbers(&road);
        graph.push(a, Hop { weight: road.weight, to: b });
        graph.push(b, Hop { weight: road.weight, to: a });
    }

    let (mut search, mut moments) = (Search::new(&graph, ids.len()), vec![Moments::default(); ids.len()]);
    (0..ids.len() as u32).for_each(|source| search.run(source, Scaling::Even, &mut moments));
    let mut best = Best::new(ids.len() as u64);
    ids.iter().zip(moments).for_each(|(&id, moments)| best.offer(id, moments.mean(ids.len() as f64)));
    best.into_ranking()
}
