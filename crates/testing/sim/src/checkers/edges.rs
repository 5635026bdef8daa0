//! P2 and P3 for a vertex's edges: they are exactly those of their batch, which is new enough.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use roundhouse_model::{Op, Update};

use super::forward::allowed_labels;
use super::truth::{HighWater, Truth};
use super::{Verdict, require};
use crate::{Answer, Ask, Edges, Exchange, Record, ShownEdge, Vertex};

fn reads(record: &Record) -> impl Iterator<Item = (&Exchange, Vertex, usize, &Edges)> {
    record.exchanges.iter().filter_map(|exchange| match (exchange.ask, &exchange.answer) {
        (Ask::Edges(vertex, limit, _), Answer::Edges(edges)) => Some((exchange, vertex, limit, edges)),
        _ => None,
    })
}

pub(super) fn check_forward(record: &Record) -> Verdict {
    let tops = record.exchanges.iter().filter_map(|exchange| match &exchange.answer {
        Answer::Top(top) => Some((exchange.ended, top.batch)),
        _ => None,
    });
    let (of_matching, of_routes) = (HighWater::of_labels(record), HighWater::new(tops));
    for (exchange, vertex, _, edges) in reads(record) {
        let Ask::Edges(.., when) = exchange.ask else { continue };
        let shown = if matches!(vertex, Vertex::Depot(_)) { &of_routes } else { &of_matching };
        let allowed = allowed_labels(when, shown.before(exchange.sent));
        require!(allowed.contains(&edges.batch), "the label must be in {allowed:?}: {exchange:?}");
    }
    Ok(())
}

pub(super) fn check_labelled(record: &Record, truth: &Truth) -> Verdict {
    let mut reads = Vec::from_iter(reads(record));
    reads.retain(|(.., edges)| !truth.is_cut_short || edges.batch < truth.batches.len() as u64);
    reads.sort_by_key(|(.., edges)| edges.batch);
    let (mut batches, mut graph, mut routes) =
        (truth.batches.iter().peekable(), truth.empty_graph(), Routes::default());
    for (exchange, vertex, limit, shown) in reads {
        while let Some(batch) = batches.next_if(|batch| batch.number <= shown.batch) {
            graph.extend(batch.updates.iter().copied());
            batch.route_updates.iter().for_each(|&update| routes.apply(update));
        }
        let edge = |src, dst, weight| ShownEdge { src, dst, weight };
        let mut edges: Vec<ShownEdge> = match vertex {
            Vertex::Left(id) => graph.rights_of(id).map(|(right, weight)| edge(id, right, weight)).collect(),
            Vertex::Right(id) => {
                graph.lefts_of(id).filter_map(|at| Some(edge(at, id, graph.weight(at, id)?))).collect()
            }
            Vertex::Depot(id) => routes.of(id).map(|(other, weight)| edge(id, other, weight)).collect(),
        };
        let degree = edges.len() as u64;
        edges.sort_by_key(|edge| (Reverse(edge.weight), edge.src, edge.dst));
        edges.truncate(limit);
        require!((degree, &edges) == (shown.degree, &shown.edges), "it has {degree} edges, {edges:?}: {exchange:?}");
    }
    Ok(())
}

/// Each route's weight, in both directions.
#[derive(Default)]
struct Routes(BTreeMap<(u64, u64), u32>);

impl Routes {
    fn apply(&mut self, Update { op, src, dst, weight, .. }: Update) {
        match op {
            Op::Insert => self.0.extend([((src, dst), weight), ((dst, src), weight)]),
            Op::Delete => [(src, dst), (dst, src)].iter().for_each(|ends| _ = self.0.remove(ends)),
            _ => self.0.retain(|&(one, other), _| one != src && other != src),
        }
    }

    fn of(&self, depot: u64) -> impl Iterator<Item = (u64, u32)> {
        self.0.range((depot, 0)..=(depot, u64::MAX)).map(|(&(_, other), &weight)| (other, weight))
    }
}
