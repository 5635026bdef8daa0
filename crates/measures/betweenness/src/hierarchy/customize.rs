//! Giving the arcs their lengths and their numbers of paths, and keeping those that are shortest paths.

use super::order::Skeleton;
use super::{Arc, Arcs, Edge, PATHS_MAX, UNREACHED, upward};
use crate::way::Ways;

/// One way along an arc. It has no paths if a shorter way leads through higher vertices.
#[derive(Clone, Copy)]
struct Span {
    length: u64,
    paths: f64,
}

impl Span {
    #[inline(always)]
    fn offer(&mut self, length: u64, paths: impl FnOnce() -> f64) {
        if length <= self.length {
            *self = Self { length, paths: paths() + if length == self.length { self.paths } else { 0.0 } };
        }
    }

    #[inline(always)]
    fn undercut(&mut self, length: u64) {
        if length < self.length {
            *self = Self { length, paths: 0.0 };
        }
    }
}

/// The arcs of a graph that has these `edges`, if making them takes no more than `bytes`.
pub(super) fn arcs(skeleton: &Skeleton, edges: impl Iterator<Item = Edge>, ways: Ways, bytes: usize) -> Option<Arcs> {
    let (count, span_count) = (skeleton.nodes.len(), skeleton.heads.len() * ways.count());
    let bytes = bytes.checked_sub(span_count * size_of::<Span>() + (count * ways.count() + 1) * size_of::<u32>())?;
    let mut spans = vec![Span { length: UNREACHED, paths: 0.0 }; span_count];
    for Edge { ends, length, paths } in edges {
        let ([lower, higher], way) = upward(ends.map(|end| skeleton.ranks[end as usize]));
        let places = skeleton.places(lower as usize);
        let place = places.start + skeleton.heads[places].partition_point(|&head| head < higher);
        spans[ways.list(place, way)].offer(length, || paths);
    }
    match ways {
        Ways::Undirected => measure(skeleton, &mut spans, Ways::Undirected),
        Ways::Directed => measure(skeleton, &mut spans, Ways::Directed),
    }

    let kept_count = spans.iter().filter(|span| span.paths > 0.0).count();
    if kept_count * size_of::<Arc>() > bytes || !spans.iter().all(|span| span.paths <= PATHS_MAX) {
        return None;
    }
    let (mut starts, mut all) = (Vec::with_capacity(count * ways.count() + 1), Vec::with_capacity(kept_count));
    starts.push(0);
    for (rank, way) in (0..count).flat_map(|rank| ways.each().map(move |way| (rank, way))) {
        for place in skeleton.places(rank) {
            let Span { length, paths } = spans[ways.list(place, way)];
            if paths > 0.0 {
                all.push(Arc { depth: skeleton.nodes[skeleton.heads[place] as usize].depth, length, paths });
            }
        }
        starts.push(all.len() as u32);
    }
    Some(Arcs { ways, starts, all })
}

/// Finds the paths through lower vertices from the bottom up, and then the true distances from the top down.
#[inline(always)]
fn measure(skeleton: &Skeleton, spans: &mut [Span], ways: Ways) {
    for rank in 0..skeleton.nodes.len() {
        skeleton.for_triangles(rank, |lower, higher, across| {
            for way in ways.each() {
                let [first, second] = [spans[ways.list(lower, way.opposite())], spans[ways.list(higher, way)]];
                spans[ways.list(across, way)].offer(first.length + second.length, || first.paths * second.paths);
            }
        });
    }
    for rank in (0..skeleton.nodes.len()).rev() {
        skeleton.for_triangles(rank, |lower, higher, across| {
            for way in ways.each() {
                let [lower, higher] = [lower, higher].map(|place| ways.list(place, way));
                let [along, against] = [way, way.opposite()].map(|way| spans[ways.list(across, way)].length);
                let lengths = [spans[higher].length + against, spans[lower].length + along];
                spans[lower].undercut(lengths[0]);
                spans[higher].undercut(lengths[1]);
            }
        });
    }
}
