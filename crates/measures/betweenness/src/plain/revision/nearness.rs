//! How far each vertex of the union is from the middle of the nearest changed edge, by one search from all of them at once.
//!
//! A path over a changed edge is at least as long as its two ends are far from such middles, in either version of the graph.
//! Distances are doubled here, which keeps them whole.

use super::Union;
use super::changes::Changes;
use crate::paged::{Access, Memory, Paged, Result};
use crate::plain::frontier::{Frontier, Reach};
use crate::plain::lists::Hop;
use crate::plain::retained::Pair;
use crate::way::{Way, Ways};

/// More than a distance can have gained by being rounded to an `f32`.
const ROUNDING: f64 = 1.0 + 1e-6;

pub(super) struct Nearness {
    ways: Ways,
    /// From the changes to each vertex, and then in a directed graph from each vertex to the changes.
    distances: Paged<f32>,
}

impl Nearness {
    pub fn new(union: &mut Union, changes: &Changes, memory: &Memory) -> Result<Self> {
        let (ways, count, kept_count) = (union.graph.kept.ways, union.graph.vertex_count(), union.graph.kept.count());
        let mut distances = Paged::new(ways.count() * count, Access::Random, memory, 5)?;
        for way in ways.each() {
            memory.ensure_wanted()?;
            let mut reaches = reaches(union, way, changes, memory)?;
            for vertex in 0..count {
                let mut least = f32::INFINITY;
                let mut offer = |Hop { weight, to }| {
                    if let Some(distance) = reaches.get(to as usize)?.checked_sub(1) {
                        least = least.min((distance + 2 * u64::from(weight)) as f32);
                    }
                    Ok(())
                };
                match vertex.checked_sub(kept_count) {
                    Some(of_fringe) => union.graph.fringe.for_each(of_fringe as u32, way.opposite(), offer)?,
                    None => offer(Hop { weight: 0, to: vertex as u32 })?,
                }
                *distances.get_mut(way as usize * count + *union.job_numbers.get(vertex)? as usize)? = least;
            }
        }
        Ok(Self { ways, distances })
    }

    /// The same with nearly all the memory that is free.
    pub fn cached(mut self) -> Result<Self> {
        self.distances.refit(95).map(|()| self)
    }

    /// Whether a path over a changed edge may be as short as the pair's shortest in the old graph.
    pub fn may_affect(&mut self, Pair { ends: [source, target], distance }: Pair) -> Result<bool> {
        let backward_start = if self.ways.is_directed() { self.distances.len() / 2 } else { 0 };
        let there = f64::from(*self.distances.get(backward_start + source as usize)?);
        Ok(there + f64::from(*self.distances.get(target as usize)?) <= 2.0 * distance as f64 * ROUNDING)
    }
}

/// Dijkstra's algorithm.
fn reaches(union: &mut Union, way: Way, changes: &Changes, memory: &Memory) -> Result<Paged<Reach>> {
    let mut reaches = Paged::new(union.graph.kept.count(), Access::Random, memory, 85)?;
    let mut frontier = Frontier::new(union.graph.kept.count(), memory);
    let offer = |reaches: &mut Paged<Reach>, frontier: &mut Frontier, vertex: u32, offered: Reach| {
        if !(1..=offered).contains(reaches.get(vertex as usize)?) {
            *reaches.get_mut(vertex as usize)? = offered;
            frontier.push(offered, vertex);
        }
        Ok(())
    };
    for edge in changes.edges() {
        for (end, onward) in union.ends(edge.ends)?.into_iter().zip([Way::Backward, Way::Forward]) {
            if onward == way || !union.graph.kept.ways.is_directed() {
                offer(&mut reaches, &mut frontier, end, 1 + u64::from(edge.lightest()))?;
            }
        }
    }
    while let Some((vertex, reach)) = frontier.pop(&mut reaches)? {
        union.graph.kept.for_each(vertex, way, |hop| {
            offer(&mut reaches, &mut frontier, hop.to, reach + 2 * u64::from(hop.weight))
        })?;
    }
    Ok(reaches)
}
