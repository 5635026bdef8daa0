//! Checks what readers were told of a vertex's edges: the degree, and that the heaviest are listed with their weights.

use std::cmp::Reverse;

use anyhow::{Result, ensure};
use roundhouse_client::Vertex;
use roundhouse_workload::WeightedEdge;
use roundhouse_workload::reference::Graph;
use rustc_hash::FxHashSet;

use super::replay::Share;
use crate::record::{EdgeRead, Record};

/// What one share of the graph says of one read. The whole graph says the sum.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    degree: u64,
    /// The vertex's edges that are listed as they are.
    listed: usize,
    /// Those that are not, although they rank before one that is.
    passed_over: usize,
}

fn rank((left, right, weight): WeightedEdge) -> impl Ord {
    (Reverse(weight), left, right)
}

impl Tally {
    pub fn of(read: &EdgeRead, graph: &Graph, unmatched_cost: Option<u32>) -> Self {
        let listed: FxHashSet<WeightedEdge> = listed(read, unmatched_cost).collect();
        let (last, mut tally) = (listed.iter().copied().map(rank).max(), Self::default());
        let mut count = |edge: WeightedEdge| {
            tally.degree += 1;
            match listed.contains(&edge) {
                true => tally.listed += 1,
                false => tally.passed_over += usize::from(Some(rank(edge)) < last),
            }
        };
        match read.vertex {
            Vertex::Left(left) => graph.rights_of(left).for_each(|(right, weight)| count((left, right, weight))),
            Vertex::Right(right) | Vertex::Undirected(right) | Vertex::Src(right) | Vertex::Dst(right) => {
                graph.lefts_of(right).for_each(|left| count((left, right, graph.weight(left, right).unwrap_or(0))));
            }
        }
        tally
    }
}

fn listed(read: &EdgeRead, unmatched_cost: Option<u32>) -> impl Iterator<Item = WeightedEdge> {
    let weight = move |written| unmatched_cost.map_or(written, |it| it.wrapping_sub(written));
    read.answer
        .edges
        .iter()
        .map(move |edge| (edge.src, edge.dst, crate::record::whole(edge.weight).try_into().map_or(0, weight)))
}

/// Returns how many reads could be checked: those of a batch that was seen, and of a vertex whose edges are all known.
pub fn check_edge_reads(record: &Record, shares: &[Share]) -> Result<usize> {
    let is_known = |read: &EdgeRead| {
        record.planted.as_ref().is_none_or(|run| matches!(read.vertex, Vertex::Left(left) if run.start.follows(left)))
    };
    let mut checked = 0;
    for (index, read) in record.edge_reads.iter().enumerate() {
        let EdgeRead { vertex, answer, .. } = read;
        if record.result(answer.batch).is_none() || !is_known(read) {
            continue;
        }
        let tallies = || shares.iter().map(|share| share.tallies[index]);
        let (batch, degree) = (answer.batch, tallies().map(|tally| tally.degree).sum::<u64>());
        ensure!(answer.degree == degree, "at batch {batch}, {vertex:?} has {degree} edges, not {}", answer.degree);
        let is_right = answer.edges.len() == EdgeRead::LIMIT.min(degree as usize)
            && tallies().map(|tally| tally.listed).sum::<usize>() == answer.edges.len()
            && tallies().all(|tally| tally.passed_over == 0)
            && listed(read, record.unmatched_cost).map(rank).is_sorted();
        ensure!(is_right, "at batch {batch}, the heaviest edges of {vertex:?} are not {:?}", answer.edges);
        checked += 1;
    }
    Ok(checked)
}
