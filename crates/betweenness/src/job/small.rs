//! A small graph in one exchange.
//!
//! A cell that stores few edges sends them to all with its opening. If all cells do, each has the whole graph, and
//! nothing more need be said: each works out its own directory, and the cell that has the ranking searches alone. That
//! takes it about a tenth of a second at most, where sharing the search would take eight more exchanges.

use crate::directory::Directory;
use crate::estimate::Estimate;
use crate::link::Link;
use crate::plain;
use crate::ranking::RANKING_CELL;
use crate::room::Shape;
use crate::share::Share;
use crate::store::Road;
use crate::table::grow;

/// The first exchange of a job. Returns the edges that the cells have sent. This one has `own_count`.
pub(super) async fn exchange(share: &Share, link: &mut Link, own_count: u64) -> Vec<Road> {
    let edges_max = share.layout.effort.small_edges_max;
    // Regions may fill all the room. A graph that has just shrunk from them takes the long way once more.
    let is_sent = share.regions.is_none() && own_count * link.cells as u64 <= edges_max;
    let own = share.store.roads().take(if is_sent { usize::MAX } else { 0 });
    let mut roads = Vec::new();
    link.set_window(edges_max as usize * size_of::<Road>());
    link.broadcast(own, |_, road| grow(&mut roads).push(road)).await;
    roads
}

/// Brings `share` up to date, given all `roads` of the graph, and finds the exact scores.
pub(super) fn solve(share: &mut Share, roads: Vec<Road>) -> Estimate {
    let layout = share.layout;
    share.store.settle();
    (share.regions, share.directory) = (None, Directory::new(layout));
    share.shape = Shape { edges: roads.len() as u64, ..Shape::default() };

    let mut ids: Vec<u64> = roads.iter().flat_map(|road| road.ends).collect();
    ids.sort_unstable();
    for (id, degree) in ids.chunk_by(PartialEq::eq).map(|run| (run[0], run.len() as u32)) {
        share.shape.vertices += 1;
        share.shape.excess_degree += Shape::excess(degree);
        if layout.home(id) == layout.me {
            share.directory.insert(id, degree);
        }
    }
    ids.dedup();
    let ranking = if layout.me == RANKING_CELL.index() { plain::rank_alone(&ids, roads) } else { Vec::new() };
    Estimate { ranking, samples: share.shape.vertices, error_bound: 0.0 }
}
