//! What the shortest paths of one pair give to the vertices on them.
//!
//! The pairs of one source all leave it by the same few vertices, which would rank far too high. So a path counts up to
//! twice for a vertex near its target, and that much less near its source. The path back makes up the difference.
//!
//! Nearness is by *branching*: the logarithm of the number of other ways that a walk from the end could have gone. By
//! hops or by distance, the depot at the end of a long delivery round would pass for far from a source on that round.

use super::lists::Lists;
use crate::count::Count;
use crate::paged::Result;

/// A vertex, and how far it is from the source.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C, packed(4))]
pub(super) struct Point {
    pub along: u64,
    pub vertex: u32,
}

/// A hop of a shortest path, and the vertex of the fringe that it bypasses, or zero.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Edge {
    pub from: Point,
    pub to: Point,
    pub via: u32,
}

/// The shortest paths from one end to a vertex, and the least branching on any of them.
#[derive(Clone, Copy)]
struct Paths {
    count: Count,
    branching: u32,
}

impl Paths {
    const NONE: Self = Self { count: Count::ZERO, branching: u32::MAX };
    const EMPTY: Self = Self { count: Count::ONE, branching: 0 };

    /// The same paths, once they have passed a vertex with that `branching`.
    fn past(self, branching: u32) -> Self {
        Self { branching: self.branching + branching, ..self }
    }

    fn or(self, other: Self) -> Self {
        Self { count: self.count + other.count, branching: self.branching.min(other.branching) }
    }
}

/// Gives each vertex between the ends its share of the paths that these `edges` make up. Some may be there twice.
pub(super) fn credit(
    mut edges: Vec<Edge>,
    graph: &mut Lists,
    mut credit: impl FnMut(u32, f64) -> Result<()>,
) -> Result<()> {
    edges.sort_unstable();
    edges.dedup();
    // A vertex is known by the place of its first edge, and the target by the place after the last.
    let places = |edge: &Edge| [edge.from, edge.to].map(|point| edges.partition_point(|other| other.from < point));
    let (mut paths, mut branchings) = (vec![[Paths::NONE; 2]; edges.len() + 1], vec![0; edges.len() + 1]);
    (paths[0][0], paths[edges.len()][1]) = (Paths::EMPTY, Paths::EMPTY);
    for edge in &edges {
        let [from, to] = places(edge);
        if from > 0 {
            let onward = graph.places(edge.from.vertex)?.len().max(2) as u64 - 1;
            branchings[from] = (onward * onward).ilog2();
        }
        paths[to][0] = paths[to][0].or(paths[from][0].past(branchings[from]));
    }
    let all = paths[edges.len()][0].count;
    let share = |before: Paths, after: Paths| {
        let [behind, ahead] = [before, after].map(|it| 1.0 + f64::from(it.branching) * f64::from(it.branching));
        (before.count * after.count).share_of(all) * 2.0 * behind / (behind + ahead)
    };
    for (at, edge) in edges.iter().enumerate().rev() {
        let [from, to] = places(edge);
        let onward = paths[to][1].past(branchings[to]);
        paths[from][1] = paths[from][1].or(onward);
        if edge.via > 0 {
            credit(edge.via, share(paths[from][0].past(branchings[from]), onward))?;
        }
        if at == from && from > 0 {
            credit(edge.from.vertex, share(paths[from][0], paths[from][1]))?;
        }
    }
    Ok(())
}
