//! A small graph in one exchange, or in three.
//!
//! A cell that stores few edges sends them to all with its opening. If all cells do, each has the whole graph, and
//! nothing more need be said: each works out its own directory, and the cell that has the ranking searches alone.
//!
//! A somewhat larger graph is sent to all in the second exchange, as only then is it known to fit. Its search takes
//! longer than a round, so the cells share it.

use super::Job;
use super::opening::Openings;
use crate::allowance::Allowance;
use crate::directory::{Directory, Resident};
use crate::estimate::{EXACT_VERTICES_MAX, Estimate};
use crate::link::Link;
use crate::paged::{Memory, Result};
use crate::plain::Exact;
use crate::ranking::RANKING_CELL;
use crate::room::Shape;
use crate::scores::Scores;
use crate::share::Share;
use crate::store::Road;
use crate::table::{grow, grown_bytes};

/// The second exchange may carry this many times as many edges as the first.
const SECOND_EXCHANGE_FACTOR: u64 = 16;
/// An edge as it arrives, and its two ends.
const EDGE_BYTES: usize = size_of::<Road>() + 2 * size_of::<u64>();

/// The first exchange of a job. Returns the edges that the cells have sent. This one has `own_count`.
pub(super) async fn exchange(share: &Share, link: &mut Link, own_count: u64) -> Vec<Road> {
    let edges_max = share.layout.effort.small_edges_max;
    // Regions may fill all the room. A graph that has just shrunk from them takes the long way once more.
    let is_sent = share.regions.is_none() && !share.layout.has_demand && own_count * link.cells as u64 <= edges_max;
    let own = share.store.roads().take(if is_sent { usize::MAX } else { 0 });
    let mut roads = Vec::new();
    link.set_window(edges_max as usize * size_of::<Road>());
    let take = |_, road| {
        assert!(roads.len() < edges_max as usize, "cells have sent more edges than a small graph has");
        grow(&mut roads).push(road);
    };
    link.broadcast(own, take).await;
    roads
}

impl Job<'_> {
    /// The window in which to send all edges to all cells, if they are few enough and there is room for one round of that.
    pub(super) fn window_for_all_edges(&self, openings: &Openings) -> Option<usize> {
        let (edges, layout) = (self.total.edges as usize, self.share.layout);
        if self.share.regions.is_some() || self.total.edges > SECOND_EXCHANGE_FACTOR * layout.effort.small_edges_max {
            return None;
        }
        let directory_bytes = grown_bytes::<Resident>(openings.newcomers_max());
        let bytes = edges * EDGE_BYTES + directory_bytes + EXACT_VERTICES_MAX as usize * Exact::VERTEX_BYTES;
        let message_bytes = openings.max(|cell| cell.tally.edges) * size_of::<Road>();
        let window_bytes = openings.granted().less(openings.max(|cell| cell.vital_bytes)).window_beside(bytes)?;
        (window_bytes >= message_bytes * layout.cells).then_some(window_bytes)
    }

    /// For a graph whose `roads` have all come with the first exchange.
    pub(super) fn search_alone(&mut self, roads: Vec<Road>) -> Result<Estimate> {
        let (ids, mut scores) = (self.take_in(&roads), Scores::default());
        if self.link.me == RANKING_CELL.index() && !roads.is_empty() {
            scores = self.search_exactly(ids, roads, [0, 1])?.into_scores(&self.share.ties);
        }
        Ok(Estimate::exact(scores, self.share.shape.vertices))
    }

    /// Sends all edges to all cells. If they have too many vertices for exact scores, that has only mended the directory.
    pub(super) async fn search_together(&mut self, window_bytes: usize) -> Result<Option<Estimate>> {
        let mut roads = Vec::with_capacity(self.total.edges as usize);
        self.link.set_window(window_bytes);
        let take = |_, road| {
            assert!(roads.len() < self.total.edges as usize, "cells have sent more edges than they have counted");
            roads.push(road);
        };
        self.link.broadcast(self.share.store.roads(), take).await;
        let (ids, samples) = (self.take_in(&roads), self.share.shape.vertices);
        if samples > EXACT_VERTICES_MAX {
            return Ok(None);
        }
        let sums = self.search_exactly(ids, roads, [self.link.me, self.link.cells])?;
        Ok(Some(Estimate::exact(sums.add_up(self.link).await.into_scores(&self.share.ties), samples)))
    }

    /// As [`Exact::search`], in what this cell has free, now that it knows the shape of the graph.
    fn search_exactly(&self, ids: Vec<u64>, roads: Vec<Road>, sources: [usize; 2]) -> Result<Exact> {
        let allowance = Allowance::new(self.share.layout.room.bytes(self.share.shape)).less(self.share.vital_bytes());
        let memory = Memory::new(self.scratch.clone(), allowance.free_bytes());
        Exact::search(ids, roads, self.share.layout.ways, sources, &memory)
    }

    /// Brings the share up to date, given all `roads` of the graph. Returns their ends, in order and each once.
    fn take_in(&mut self, roads: &[Road]) -> Vec<u64> {
        let (layout, share) = (self.share.layout, &mut *self.share);
        share.store.settle();
        (share.regions, share.directory) = (None, Directory::new(layout));
        share.shape = Shape { edges: roads.len() as u64, ..Shape::default() };

        let (mut ids, mut loads_bytes) = (Vec::with_capacity(2 * roads.len()), vec![0; layout.cells]);
        roads
            .iter()
            .for_each(|&Road { ends: [a, b], .. }| loads_bytes[layout.store_of(a, b)] += Shape::load_bytes(1, 0));
        roads.iter().for_each(|road| ids.extend(road.ends));
        ids.sort_unstable();
        for (id, degree) in ids.chunk_by(PartialEq::eq).map(|run| (run[0], run.len() as u32)) {
            share.shape.vertices += 1;
            loads_bytes[layout.home(id)] += Shape::load_bytes(0, 1);
            if layout.home(id) == layout.me {
                share.directory.insert(id, degree);
            }
        }
        share.shape.load_bytes_max = loads_bytes.into_iter().max().unwrap_or(0);
        ids.dedup();
        ids.shrink_to_fit();
        ids
    }
}
