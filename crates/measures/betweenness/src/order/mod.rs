//! Putting the vertices in an order in which neighbours are close, with no coordinates and no locality in the ids.
//!
//! 1. Hubs are set aside. A vertex next to one remembers it as its *anchor*.
//! 2. Each vertex takes the least label, by a seeded hash, within a few hops. Equal labels make a cluster, and the
//!    clusters make a smaller graph. That is repeated until the graph fits one cell.
//! 3. That cell orders the clusters by merging them greedily.
//! 4. Each cluster hands out its stretch of the line to its parts, level by level.
//!
//! The order is only a hint: any order gives the right scores, and a poor one gives a large core. So at its caps this
//! module drops arcs, or stops clustering, without harm. Three levels and 24 rounds do for three million depots.

mod level;
mod merge;
mod note;

use bytemuck::{Pod, Zeroable};
use roundhouse_model::Coin;

use self::level::{Level, Nodes};
use crate::allowance::Allowance;
use crate::link::Link;
use crate::place::Place;
use crate::share::Share;

/// A vertex of a higher degree is a hub. It is never contracted, and no cluster grows through it.
const DEGREE_MAX: u32 = 16;
/// How far labels spread on each level. Further makes ragged clusters, so that is only for graphs that shrink slowly.
const HOPS: [usize; 8] = [2, 2, 2, 2, 3, 4, 5, 6];
/// The one cell that merges gets no more than about a window of records.
const MERGED_RECORDS_MAX: u64 = 400_000;

/// How large one cell's part of a level is.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Size {
    /// What the level and those below it take, with what making the next one would.
    bytes: u64,
    arcs: u64,
    /// The nodes that have arcs.
    linked_nodes: u64,
    linked_load: u64,
    lone_load: u64,
    /// The part of `lone_load` that could still be grouped around hubs.
    anchored_load: u64,
}

impl Size {
    /// About how many records merging would gather: each edge goes one way only.
    fn linked_records(&self) -> u64 {
        self.linked_nodes + self.arcs / 2
    }
}

/// What ordering takes at first, on a cell that has `edges` and `vertices`.
pub(crate) fn bytes(edges: usize, vertices: usize) -> usize {
    Level::first_bytes(edges, vertices)
}

/// Gives every vertex of the directory a new place. The window must leave [`bytes()`] for `edges_max` edges.
pub(crate) async fn renew(link: &mut Link, share: &mut Share, edges_max: usize, allowance: Allowance, coin: Coin) {
    let Share { layout, store, directory, .. } = share;
    let layout = *layout;
    let mut level = Level::first(link, layout, store, directory, edges_max).await;
    // Each with the window that it left room for.
    let mut below: Vec<(Nodes, usize)> = Vec::new();
    let (mut starts, total) = loop {
        let below_bytes: usize = below.iter().map(|(nodes, _)| nodes.bytes()).sum();
        let own = level.size(below_bytes);
        let sizes = link.share(own).await;
        let sum = |part: fn(&Size) -> u64| sizes.iter().map(part).sum::<u64>();
        let total = sum(|size| size.linked_load + size.lone_load);
        let level_bytes = sizes.iter().map(|size| size.bytes as usize).max().unwrap_or(0);
        let records = sum(Size::linked_records);
        let merging = allowance.window_beside(level_bytes + merge::bytes(records as usize));
        let merging = merging.filter(|_| records <= MERGED_RECORDS_MAX);
        let is_done = merging.is_some() && sum(|size| size.anchored_load) <= total / 32;
        match (HOPS.get(below.len()), allowance.window_beside(level_bytes)) {
            (Some(&hops), Some(window_bytes)) if !is_done => {
                link.set_window(window_bytes);
                let hops = if merging.is_some() { 0 } else { hops };
                let nodes;
                (nodes, level) = level.cluster(link, hops, coin.with(below.len() as u64)).await;
                below.push((nodes, window_bytes));
            }
            _ => {
                link.set_window(merging.unwrap_or(allowance.narrowest_window_bytes()));
                break (level.line_up(link, &sizes, merging.is_some()).await, total as u32);
            }
        }
    };
    let mut ids = level.into_ids();
    while let Some((nodes, window_bytes)) = below.pop() {
        link.set_window(window_bytes);
        (ids, starts) = nodes.take_stretches(link, layout, ids, starts).await;
    }
    for (id, start) in ids.into_iter().zip(starts) {
        directory.set_place(id, Place::new(start, total, directory.get(id).degree > DEGREE_MAX));
    }
}
