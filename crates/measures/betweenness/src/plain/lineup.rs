//! Drawing the ends of pairs evenly over the graph, and nearly the same in every job.
//!
//! A depot's score is mostly the share of pairs that start or end among its customers. With independent draws, how many do is
//! chance. So the vertices are lined up depth first in a forest, where each hangs on its nearest neighbour of a higher
//! degree, and the ends are spread evenly along that line. Every vertex is still as likely, and the variance is no higher.
//!
//! A change shifts the line a little. So a draw names a window of it, and takes the vertex there with the least hash of
//! its id. That is nearly always the same vertex as before, and the ranking changes with the graph and not by chance.

use bytemuck::{Pod, Zeroable};
use roundhouse_model::Coin;

use super::lists::Sorter;
use super::reduced::Reduced;
use super::spread_number;
use crate::paged::{Access, Memory, Paged, Result};
use crate::way::{Way, Ways};

/// A window is this part of the line, which is less than the last of the best thousand vertices have below them.
const WINDOWS: usize = 2_048;
const WINDOW_MAX: usize = 256;
/// The second ends of so many draws in a row are shuffled. In order, two draws that take opposite halves of the line at one
/// end would do so at the other too, which doubles the variance of a bridge between those halves. This leaves 1% of that.
const SHUFFLED_DRAWS: u64 = 256;

/// A vertex, and a hash of its id.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(2))]
struct Entrant {
    vertex: u32,
    hash: u16,
}

/// A kept vertex in the forest.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Branch {
    /// One more than its parent, or zero.
    parent: u32,
    /// How many vertices its tree has. Once that has its part of the line, it is [`PLACED`] plus the next free place there.
    size_or_next: u32,
}

const PLACED: u32 = 1 << 31;

pub(super) struct Lineup(Paged<Entrant>);

impl Lineup {
    /// `hash_of` is asked for each vertex in order.
    pub fn new(graph: &mut Reduced, mut hash_of: impl FnMut(usize) -> Result<u16>, memory: &Memory) -> Result<Self> {
        let (count, mut forest) = (graph.vertex_count(), Forest::new(graph, memory)?);
        let mut sorter = Sorter::new(count, Ways::Undirected, memory, 80)?;
        for vertex in 0..count {
            let nearest_kept = Forest::nearest_kept(graph, vertex)?;
            let place = forest.take_places(nearest_kept, 1)?;
            sorter.push_entry(u128::from(place) << 64 | (vertex as u128) << 32 | u128::from(hash_of(vertex)?))?;
        }
        drop(forest);
        let (mut line, mut places) = (Paged::new(count, Access::Random, memory, 2)?, 0..count);
        sorter.drain(|entry| {
            let entrant = Entrant { vertex: (entry >> 32) as u32, hash: entry as u16 };
            places.next().into_iter().try_for_each(|place| line.get_mut(place).map(|it| *it = entrant))
        })?;
        drop(sorter);
        // A pair reads two pages of the line, and hundreds of the graph.
        line.refit(2)?;
        graph.kept.refit(60).map(|()| Self(line))
    }

    /// As [`Paged::refit`].
    pub fn refit(&mut self, percent: usize) -> Result<()> {
        self.0.refit(percent)
    }

    /// Two different vertices, each such pair being as likely. The ends of any first few draws are spread evenly.
    pub fn pair(&mut self, coin: Coin, draw: u64) -> Result<[u32; 2]> {
        let (first, mut attempt) = (self.end(coin.with(0), draw)?, 1);
        let (block, place) = (draw / SHUFFLED_DRAWS, draw % SHUFFLED_DRAWS);
        let draw = block * SHUFFLED_DRAWS + spread_number(place, SHUFFLED_DRAWS, coin.with(u64::MAX).with(block));
        loop {
            match self.end(coin.with(attempt), draw)? {
                second if second == first => attempt += 1,
                second => return Ok([first, second]),
            }
        }
    }

    fn end(&mut self, coin: Coin, draw: u64) -> Result<u32> {
        let (count, tickets, mut best) = (self.0.len(), coin.with(u64::MAX).with(draw), (u64::MAX, 0));
        let start = ((spread_number(draw, 1 << 32, coin) * count as u64) >> 32) as usize;
        let end = start + (count / WINDOWS).clamp(1, WINDOW_MAX);
        for places in [start..end.min(count), 0..end.saturating_sub(count)] {
            self.0.for_each(places, |Entrant { vertex, hash }| {
                best = best.min((tickets.toss(hash.into()), vertex));
                Ok(())
            })?;
        }
        Ok(best.1)
    }
}

struct Forest {
    /// About the logarithm of each kept vertex's degree.
    ranks: Paged<u8>,
    /// The first is a root above all others.
    branches: Paged<Branch>,
}

impl Forest {
    fn new(graph: &mut Reduced, memory: &Memory) -> Result<Self> {
        graph.kept.refit(5)?;
        let kept_count = graph.kept.count();
        let mut ranks = Paged::new(kept_count, Access::Random, memory, 30)?;
        for vertex in 0..kept_count {
            let degree = graph.kept.ways.each().map(|way| Ok(graph.kept.places(vertex as u32, way)?.len() as u128));
            *ranks.get_mut(vertex)? = (1 + degree.sum::<Result<u128>>()?).pow(3).ilog2() as u8;
        }
        let mut forest = Self { ranks, branches: Paged::new(kept_count + 1, Access::Random, memory, 75)? };
        for vertex in 0..kept_count {
            forest.branches.get_mut(vertex + 1)?.parent = forest.parent(graph, vertex)?;
        }
        for vertex in 0..graph.vertex_count() {
            let mut above = Self::nearest_kept(graph, vertex)?;
            while above > 0 {
                let branch = forest.branches.get_mut(above as usize)?;
                (above, branch.size_or_next) = (branch.parent, branch.size_or_next + 1);
            }
        }
        forest.branches.get_mut(0)?.size_or_next = PLACED;
        Ok(forest)
    }

    /// The branch of the nearest neighbour that outranks a kept `vertex`.
    fn parent(&mut self, graph: &mut Reduced, vertex: usize) -> Result<u32> {
        let rank = *self.ranks.get(vertex)?;
        for way in graph.kept.ways.each() {
            for place in graph.kept.places(vertex as u32, way)? {
                let neighbour = graph.kept.hops.get(place)?.to;
                if *self.ranks.get(neighbour as usize)? > rank {
                    return Ok(neighbour + 1);
                }
            }
        }
        Ok(0)
    }

    /// The branch of `vertex`, or if that is of the fringe, of its first neighbour. One that has none hangs from the root.
    fn nearest_kept(graph: &mut Reduced, vertex: usize) -> Result<u32> {
        let Some(of_fringe) = vertex.checked_sub(graph.kept.count()) else { return Ok(vertex as u32 + 1) };
        // Those that reach it follow those that leave it.
        let [leaving, reaching] = Way::BOTH.map(|way| graph.fringe.places(of_fringe as u32, way));
        let mut places = leaving?.start..reaching?.end;
        places.next().map_or(Ok(0), |first| Ok(graph.fringe.hops.get(first)?.to + 1))
    }

    /// The first of `count` places in the part of the line that belongs to one branch. Ranks rise, so this nests under 100 deep.
    fn take_places(&mut self, branch: u32, count: u32) -> Result<u32> {
        let Branch { parent, size_or_next } = *self.branches.get(branch as usize)?;
        let next = size_or_next.checked_sub(PLACED).map_or_else(|| self.take_places(parent, size_or_next), Ok)?;
        self.branches.get_mut(branch as usize)?.size_or_next = PLACED + next + count;
        Ok(next)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use roundhouse_rounds::MemoryScratch;

    use super::*;

    #[test]
    fn the_pairs_that_cross_the_middle_vary_no_more_than_independent_ones() -> Result<()> {
        const DRAWS: u64 = 1_000;
        let mut lineup =
            Lineup(Paged::new(2_048, Access::Random, &Memory::new(Arc::new(MemoryScratch), 1 << 20), 100)?);
        (0..2_048).try_for_each(|vertex| lineup.0.get_mut(vertex as usize).map(|it| it.vertex = vertex))?;
        let squared_error = |seed| {
            let halves = (0..DRAWS).map(|draw| lineup.pair(Coin::new(seed), draw).unwrap().map(|end| end / 1_024));
            (halves.filter(|[a, b]| a != b).count() as u64).abs_diff(DRAWS / 2).pow(2)
        };
        let variance = (0..1_000).map(squared_error).sum::<u64>() / 1_000;
        assert!(variance < DRAWS / 4 * 115 / 100, "{variance}");
        Ok(())
    }
}
