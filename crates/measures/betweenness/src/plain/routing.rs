//! The amounts of one origin after another, sent along all shortest paths to their destinations.
//!
//! This is Brandes's algorithm (2001) with an amount for each target. A search ends at its farthest destination, so a
//! warehouse that serves its own district costs little.

use bytemuck::{Pod, Zeroable};

use super::frontier::{Frontier, Reach};
use super::lists::{Hop, Lists};
use crate::Freight;
use crate::count::Count;
use crate::paged::{Access, Memory, Paged, Result};
use crate::way::Way;

/// A search is small if it settles one vertex in so many, for no more destinations than the second number.
const VERTICES_PER_SMALL_SEARCH: usize = 64;
const SMALL_DESTINATIONS_MAX: usize = 256;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
struct Label {
    /// How many shortest paths lead here.
    paths: Count,
    /// What ends here.
    amount: u32,
    /// What goes on from here.
    beyond: f64,
}

/// The lists of a search, kept from one origin to the next.
pub(super) struct Router {
    graph: Lists,
    reaches: Paged<Reach>,
    labels: Paged<Label>,
    /// The vertices as they were settled.
    tape: Paged<u32>,
    memory: Memory,
    /// The first few destinations of the coming search.
    destinations: Vec<u32>,
    /// How many it has, and their amounts together.
    destination_count: usize,
    demand: u64,
}

impl Router {
    /// Takes most of the `memory` that is of use to it, for the arrays that gain most first.
    pub fn new(mut graph: Lists, memory: &Memory) -> Result<Self> {
        graph.refit(10)?;
        let count = graph.count();
        let reaches = Paged::new(count, Access::Random, memory, 35)?;
        let labels = Paged::new(count, Access::Random, memory, 50)?;
        graph.refit(60)?;
        graph.vias.refit(40)?;
        let tape = Paged::new(count, Access::Sequential, memory, 30)?;
        Ok(Self {
            graph,
            reaches,
            labels,
            tape,
            memory: memory.clone(),
            destinations: Vec::new(),
            destination_count: 0,
            demand: 0,
        })
    }

    /// Gives the coming search a destination that it does not have yet. The `amount` is not zero.
    pub fn aim(&mut self, destination: u32, amount: u32) -> Result<()> {
        (self.destination_count, self.demand) = (self.destination_count + 1, self.demand + u64::from(amount));
        self.destinations.extend((self.destination_count <= SMALL_DESTINATIONS_MAX).then_some(destination));
        self.labels.get_mut(destination as usize).map(|label| label.amount = amount)
    }

    /// Sends their amounts from `origin` to the destinations. It credits each vertex and each edge, by its number, with what passes.
    pub fn run(&mut self, origin: u32, mut credit: impl FnMut(u32, f64) -> Result<()>) -> Result<Freight> {
        self.memory.ensure_wanted()?;
        let has_few_destinations = self.destination_count == self.destinations.len();
        let (settled_count, freight) = self.descend(origin)?;
        let Self { graph, reaches, labels, tape, .. } = self;
        for at in (1..settled_count).rev() {
            let vertex = *tape.get(at)?;
            let Label { paths, amount, beyond } = *labels.get(vertex as usize)?;
            let carried = beyond + f64::from(amount);
            if carried == 0.0 {
                continue;
            }
            credit(vertex, beyond)?;
            let reach = *reaches.get(vertex as usize)?;
            for place in graph.places(vertex, Way::Backward)? {
                let Hop { weight, to } = *graph.hops.get(place)?;
                let near = *reaches.get(to as usize)?;
                if near > 0 && near + u64::from(weight) == reach {
                    let parent = labels.get_mut(to as usize)?;
                    let share = carried * parent.paths.share_of(paths);
                    parent.beyond += share;
                    credit(*graph.vias.get(place)?, share)?;
                }
            }
        }
        if has_few_destinations && settled_count * VERTICES_PER_SMALL_SEARCH < reaches.len() {
            self.retrace(settled_count)?;
        } else {
            reaches.clear();
            labels.clear();
        }
        self.destinations.clear();
        Ok(freight)
    }

    /// Clears only what a search has touched that settled so many vertices.
    fn retrace(&mut self, settled_count: usize) -> Result<()> {
        let Self { graph, reaches, labels, tape, destinations, .. } = self;
        let mut clear = |vertex: u32| {
            (*reaches.get_mut(vertex as usize)?, *labels.get_mut(vertex as usize)?) = Zeroable::zeroed();
            Ok(())
        };
        destinations.iter().chain([tape.get(0)?]).try_for_each(|&vertex| clear(vertex))?;
        (0..settled_count).try_for_each(|at| graph.for_each(*tape.get(at)?, Way::Forward, |hop| clear(hop.to)))
    }

    /// Dijkstra's algorithm, counting paths. Returns how many vertices it has settled, and what the amounts come to.
    fn descend(&mut self, origin: u32) -> Result<(usize, Freight)> {
        let (mut missing_count, demand) =
            (std::mem::take(&mut self.destination_count), std::mem::take(&mut self.demand));
        let Self { graph, reaches, labels, tape, memory, .. } = self;
        let (mut frontier, mut count) = (Frontier::new(reaches.len(), memory), 0);
        let mut freight = Freight { cost: 0, demand, unserved: demand };
        (*reaches.get_mut(origin as usize)?, labels.get_mut(origin as usize)?.paths) = (1, Count::ONE);
        frontier.push(1, origin);
        while missing_count > 0
            && let Some((vertex, reach)) = frontier.pop(reaches)?
        {
            (*tape.get_mut(count)?, count) = (vertex, count + 1);
            let Label { paths, amount, .. } = *labels.get(vertex as usize)?;
            if amount > 0 {
                freight.cost += u128::from(amount) * u128::from(reach - 1);
                freight.unserved -= u64::from(amount);
                missing_count -= 1;
            }
            graph.for_each(vertex, Way::Forward, |Hop { weight, to }| {
                let (known, offered) = (*reaches.get(to as usize)?, reach + u64::from(weight));
                if known == 0 || offered < known {
                    (*reaches.get_mut(to as usize)?, labels.get_mut(to as usize)?.paths) = (offered, paths);
                    frontier.push(offered, to);
                } else if offered == known {
                    labels.get_mut(to as usize)?.paths += paths;
                }
                Ok(())
            })?;
        }
        Ok((count, freight))
    }

    /// Runs for each origin of `demands`, which are an origin, a destination and an amount, with each origin's together.
    pub fn run_all(
        &mut self,
        demands: impl Iterator<Item = Result<[u32; 3]>>,
        mut credit: impl FnMut(u32, f64) -> Result<()>,
    ) -> Result<Freight> {
        let (mut demands, mut freight) = (demands.peekable(), Freight::default());
        while let Some([origin, destination, amount]) = demands.next().transpose()? {
            self.aim(destination, amount)?;
            if !matches!(demands.peek(), Some(&Ok([next, ..])) if next == origin) {
                freight = freight + self.run(origin, &mut credit)?;
            }
        }
        Ok(freight)
    }
}
