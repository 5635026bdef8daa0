//! Searching a graph as it is, because it is small enough for exact scores or does not contract.
//!
//! Every cell is sent all the edges, and then searches its share of the samples alone, however many hops that takes. What
//! does not fit in its memory goes to its disk (see [`crate::paged`]), so there is no size at which the method changes.
//!
//! A sample is a random pair, searched from both ends ([`meet`]), or a source with all its targets ([`sources`]). A pair
//! costs about the root of what a source does in a small world, and nearly as much in a grid. No statistic of the
//! degrees tells the two apart, so some pairs are simply tried. Pairs are [`retained`], and a job of few changes is a [`revision`] of them.

mod bound;
mod demand;
mod edges;
mod exact;
mod frontier;
mod lineup;
mod lists;
mod meet;
mod moments;
mod numbering;
mod outgrown;
mod pairs;
mod reduced;
mod retained;
mod revision;
mod routing;
mod scaling;
mod sources;
mod what_if;

use std::ops::Range;
use std::sync::Arc;

use roundhouse_model::Coin;
use roundhouse_rounds::Scratch;

use self::bound::{Drawn, Findings};
use self::edges::HopSums;
pub(crate) use self::exact::Exact;
use self::lineup::Lineup;
use self::lists::{Lists, Sorter};
use self::moments::{Shares, Sums};
use self::numbering::Numbering;
use self::pairs::Trial;
use self::reduced::Reduced;
pub(crate) use self::retained::Retained;
use self::retained::{Pair, StandIns};
pub(crate) use self::revision::CHANGE_BYTES;
use self::scaling::Scaling;
use self::sources::Search;
pub use self::what_if::{AllNames, Comparison, Shift, SomeNames, Version, WhatIf};
use crate::allowance::Allowance;
use crate::census::Censuses;
use crate::directory::Ends;
use crate::effort::Whole;
use crate::estimate::{EXACT_VERTICES_MAX, Estimate};
use crate::layout::Layout;
use crate::link::Link;
use crate::paged::{Access, Memory, Paged, Result, Sequence, VISITS_PER_TRANSFER};
use crate::ranking::Ties;
use crate::room::Shape;
use crate::scores::Found;
use crate::share::Share;
use crate::store::Store;
use crate::way::{Way, Ways};

/// Pairs are retained if that takes no more of what is free. A revision needs the rest.
const RETAINED_PERCENT_MAX: usize = 45;
/// A small graph has far more pairs than edges. A list of them takes no more of the disk than this for each edge.
const LISTED_BYTES_PER_EDGE: usize = 32;

/// What one cell's searches came to.
struct Searched {
    shares: Shares,
    drawn: Drawn,
    findings: Findings,
    pairs: Option<(Sequence<Pair>, StandIns)>,
}

/// A graph that has an edge, and what all its searches need to know.
pub(crate) struct Plain<'a> {
    layout: Layout,
    store: &'a Store,
    ties: &'a Ties,
    censuses: &'a Censuses,
    numbering: Numbering<'a>,
    vertices: usize,
    edges: usize,
    /// The same without the demand, once that is known.
    network: Shape,
    /// The least weight of any edge.
    lightest: u32,
    coin: Coin,
}

impl<'a> Plain<'a> {
    pub fn new(share: &'a Share, censuses: &'a Censuses, lightest: u32, coin: Coin) -> Self {
        let (Share { store, directory, ties, .. }, layout) = (share, share.layout);
        let (numbering, shape) = (Numbering::new(layout, directory, censuses), censuses.shape());
        let (vertices, edges) = (shape.vertices as usize, shape.edges as usize);
        Self { layout, store, ties, censuses, numbering, vertices, edges, network: shape, lightest, coin }
    }

    /// `allowance` is what is free on the fullest cell. It gives up unless it can afford `pairs_min` pairs.
    pub async fn search(
        &self,
        link: &mut Link,
        allowance: Allowance,
        scratch: Arc<dyn Scratch>,
        pairs_min: u64,
    ) -> Result<Option<(Estimate, Option<Retained>)>> {
        let memory = Memory::new(scratch.clone(), allowance.free_bytes());
        let mut hashes = self.gather_hashes(link, allowance, &memory).await?;
        let ends = self.number_ends(link, allowance).await;
        let graph = self.gather(link, allowance, &memory, ends, 0..link.cells, Vec::new()).await?;
        let mut graph = Reduced::unchanged(graph, &memory)?;
        let (mut numbers, mut trial, mut lineup) = (None, Trial::default(), None);
        if self.vertices as u64 > EXACT_VERTICES_MAX {
            // Only sources gain from tiles. But setting the fringe aside makes pairs cheaper, so they get a second trial.
            let is_tiled = self.try_pairs(&mut graph, &memory)?.affordable == 0;
            let (reduced, old_numbers) = Reduced::new(graph.kept, is_tiled, [], &memory)?;
            graph = reduced;
            let numbers = numbers.insert(old_numbers);
            trial = self.try_pairs(&mut graph, &memory)?;
            if let Some(mut hashes) = hashes.take().filter(|_| trial.affordable >= pairs_min.max(1)) {
                hashes.refit(if is_tiled { 30 } else { 0 })?;
                let hash_of = |vertex| hashes.get(*numbers.get(vertex)? as usize).copied();
                lineup = Some(Lineup::new(&mut graph, hash_of, &memory)?);
            }
        }
        let Searched { shares, drawn, findings, mut pairs } = match lineup {
            Some(lineup) => self.search_pairs(graph, lineup, trial, &memory)?,
            None if trial.affordable < pairs_min => return Ok(None),
            None => self.search_sources(link, graph, &memory).await?,
        };
        if let Some(((pairs, _), numbers)) = pairs.as_mut().zip(numbers.as_mut()) {
            renumber(pairs, numbers)?;
        }
        let listed_bytes = pairs.as_ref().map_or(0, |(pairs, _)| pairs.held_bytes());
        let (mut sums, left) = (Sums::default(), allowance.less(listed_bytes));
        link.post(drawn);
        sums.add(self, link, left, &memory, shares, numbers).await?;
        let drawn: Vec<Drawn> = link.notices();
        let estimate =
            sums.rank(self, link, left.less(Sums::bytes_max(self)), scratch, Drawn::sum(&drawn), findings).await?;
        let pairs = pairs.filter(|(pairs, _)| self.has_room_to_retain(&drawn, pairs.len_max(), allowance));
        let retained = pairs.map(|pairs| Retained::new(pairs, Drawn::sum(&drawn), sums, self.store));
        Ok(Some((estimate, retained.transpose()?)))
    }

    /// Whether every cell has, after it has `drawn` its pairs and listed up to `listed_max`.
    fn has_room_to_retain(&self, drawn: &[Drawn], listed_max: usize, allowance: Allowance) -> bool {
        let pairs = drawn.iter().map(|cell| cell.samples() as usize).max().unwrap_or(0);
        let (vertices, edges) =
            (self.censuses.max(|cell| cell.stored.vertices), self.censuses.max(|cell| cell.stored.edges));
        let free_bytes = allowance.less(Found::details_bytes(self.censuses.shape())).free_bytes();
        pairs <= listed_max && Retained::bytes_for(pairs, vertices, edges) <= free_bytes / 100 * RETAINED_PERCENT_MAX
    }

    /// The result of `retained` pairs, which leave `allowance` free.
    pub async fn rank(
        &self,
        link: &mut Link,
        allowance: Allowance,
        scratch: Arc<dyn Scratch>,
        retained: &Retained,
    ) -> Result<Estimate> {
        retained.sums.rank(self, link, allowance, scratch, retained.drawn, retained.findings()).await
    }

    /// Sends a hash of every vertex's id to every cell, if a [`Lineup`] may need them.
    async fn gather_hashes(
        &self,
        link: &mut Link,
        allowance: Allowance,
        memory: &Memory,
    ) -> Result<Option<Paged<u16>>> {
        if self.vertices as u64 <= EXACT_VERTICES_MAX {
            return Ok(None);
        }
        let (mut hashes, mut outcome) = (Paged::new(self.vertices, Access::Random, memory, 0)?, Ok(()));
        let (mut next, coin) = (Vec::from_iter((0..link.cells).map(|home| self.numbering.of(home).start)), self.coin);
        link.set_window(allowance.window_beside_vital(allowance.free_bytes() / 4));
        link.broadcast(self.numbering.residents().map(move |resident| coin.toss(resident.id) as u16), |home, hash| {
            outcome = outcome.and_then(|()| hashes.get_mut(next[home]).map(|it| *it = hash));
            next[home] += 1;
        })
        .await;
        outcome.map(|()| Some(hashes))
    }

    /// Asks the homes for the numbers of the ends of this cell's edges.
    async fn number_ends(&self, link: &mut Link, allowance: Allowance) -> Ends<u32> {
        let stored_max = self.censuses.max(|cell| cell.stored.edges);
        link.set_window(allowance.window_beside_vital(stored_max * Ends::<u32>::EDGE_BYTES));
        self.numbering.look_up(link, self.store).await
    }

    /// Sends every edge to the `receivers`, which add some `more`: ends, weights and numbers. Other cells get an empty graph.
    async fn gather(
        &self,
        link: &mut Link,
        allowance: Allowance,
        memory: &Memory,
        ends: Ends<u32>,
        receivers: Range<usize>,
        more: Vec<([u32; 2], u32, u32)>,
    ) -> Result<Lists> {
        let (vertices, edges, more) = if receivers.contains(&link.me) {
            (self.vertices, self.edges + more.len(), more)
        } else {
            Default::default()
        };
        let stored_max = self.censuses.max(|cell| cell.stored.edges);
        let ends_lease = memory.lease(Ends::<u32>::bytes(self.vertices.min(2 * stored_max)), 100);
        let window_bytes = allowance.window_beside_vital(allowance.free_bytes() - memory.part_bytes(60));
        let window_lease = memory.lease(window_bytes + 2 * window_bytes / link.cells, 100);
        let mut sorter = Sorter::new(2 * edges, self.layout.ways, memory, 100)?;
        let mut outcome = more.into_iter().try_for_each(|(ends, weight, edge)| sorter.join(ends, weight, edge));
        let edges = self.store.table().iter().map(|edge| {
            let [a, b] = ends.of(edge);
            [a, b, edge.length()]
        });
        link.set_window(window_bytes);
        let mut next_edges = self.numbering.first_edges().to_vec();
        link.multicast(receivers, edges, |store, [a, b, weight]| {
            // One that is deleted or closed only holds its number.
            if weight > 0 {
                outcome = outcome.and_then(|()| sorter.join([a, b], weight, next_edges[store]));
            }
            next_edges[store] += 1;
        })
        .await;
        drop((ends, ends_lease, window_lease));
        outcome.and_then(|()| sorter.into_lists(vertices, Access::Random, memory))
    }

    fn whole(&self, graph: &Reduced) -> Whole {
        Whole { edges: self.edges as u64, far_percent: 100 * graph.far_hops / graph.kept.hops.len().max(1) as u64 }
    }

    /// How many visits each cell may spend.
    fn visits(&self, graph: &Reduced) -> u64 {
        self.layout.effort.visits_on_whole_graph(self.whole(graph), self.layout.cells as u64)
    }

    /// Searches from this cell's sources.
    async fn search_sources(&self, link: &mut Link, graph: Reduced, memory: &Memory) -> Result<Searched> {
        let (Layout { me, cells, effort, .. }, vertices) = (self.layout, self.vertices as u64);
        // A far hop waits for main memory, which takes as long as a whole visit does on a map.
        let far_visits = if self.whole(&graph).pays_for_far_hops() { graph.far_hops } else { 0 };
        let (source_visits, visits_max) = (graph.source_visits() + far_visits, self.visits(&graph));
        let mut search = Search::new(graph, memory)?;
        let affordable = |visits: u64| (visits_max / visits).max(1) * cells as u64;
        let is_exact = vertices <= EXACT_VERTICES_MAX || affordable(source_visits) >= vertices;
        let mut sources = evenly_spread(vertices, self.coin).enumerate().skip(me).step_by(cells);
        let (scaling, ways) =
            if is_exact { (Scaling::Even, Ways::Undirected) } else { (Scaling::Cubic, self.layout.ways) };
        let mut hop_sums = HopSums::new(&search.graph, !is_exact, memory)?;
        let mut run = |source, is_needed: bool| {
            ways.each().try_for_each(|way: Way| match is_needed || !search.graph.is_lone(source, way)? {
                true => search.run_with(source, way, scaling, &mut hop_sums),
                false => Ok(()),
            })
        };
        let (mut count, searches) = (vertices, ways.count() as u64);
        if !is_exact {
            // Only a search shows how often it goes to the disk. The first is never left out, which would be a bias.
            let before = memory.transfers();
            sources.next().into_iter().try_for_each(|(_, source)| run(source, true))?;
            let transfers = link.share(memory.transfers() - before).await.into_iter().max().unwrap_or(0);
            let affordable =
                affordable(searches * source_visits + transfers * VISITS_PER_TRANSFER).max(effort.sources_min);
            count = affordable.min(effort.samples_max).max(cells as u64).min(vertices);
        }
        sources.take_while(|&(at, _)| at < count as usize).try_for_each(|(_, source)| run(source, false))?;
        let ((graph, moments), own_count) = (search.end(), count.saturating_sub(me as u64).div_ceil(cells as u64));
        let edges = hop_sums.into_shares(graph, memory)?;
        let drawn = Drawn::of_sources(own_count, searches);
        Ok(Searched { shares: Shares { moments, edges }, drawn, findings: Findings::default(), pairs: None })
    }
}

/// Gives the ends of `pairs` the `numbers` that they had before the graph was reduced.
fn renumber(pairs: &mut Sequence<Pair>, numbers: &mut Paged<u32>) -> Result<()> {
    numbers.refit(90)?;
    for at in 0..pairs.len() {
        for end in &mut pairs.get_mut(at)?.ends {
            *end = *numbers.get(*end as usize)?;
        }
    }
    numbers.refit(5)
}

/// Two different ones of so many `vertices`, each such pair being as likely. `at` names the draw.
fn random_pair(coin: Coin, at: u64, vertices: usize) -> [u32; 2] {
    let (vertices, first) = (vertices as u64, coin.below(2 * at, vertices as u64));
    [first, (first + 1 + coin.below(2 * at + 1, vertices - 1)) % vertices].map(|vertex| vertex as u32)
}

/// Every number below `count` once. Each is as likely at each place, and any first few are spread evenly.
///
/// Even steps from one random start would be spread well too. But they can fall in with a pattern in the numbering, and
/// then all err alike. These are drawn independently within their slices, as the error bound assumes.
fn evenly_spread(count: u64, coin: Coin) -> impl Iterator<Item = u32> {
    (0..count).map(move |at| spread_number(at, count, coin) as u32)
}

/// The number at place `at`. The two halves of the numbers take turns, and each is spread in the same way.
fn spread_number(at: u64, count: u64, coin: Coin) -> u64 {
    if count % 2 == 1 {
        let last = coin.below(0, count);
        if at == count - 1 {
            return last;
        }
        let number = spread_number(at, count - 1, coin);
        return number + u64::from(number >= last);
    }
    let half = (at ^ coin.toss(1 + at / 2)) & 1;
    half * (count / 2) + spread_number(at / 2, count / 2, coin.with(half))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_number_comes_once_and_is_as_likely_at_each_place() {
        for count in [1, 2, 3, 7, 12, 23] {
            let mut times = vec![vec![0; count]; count];
            for seed in 0..1_000 * count as u64 {
                let mut numbers: Vec<u32> = evenly_spread(count as u64, Coin::new(seed)).collect();
                numbers.iter().enumerate().for_each(|(at, &number)| times[at][number as usize] += 1);
                numbers.sort_unstable();
                assert!(numbers.into_iter().eq(0..count as u32));
            }
            assert!(times.concat().iter().all(|times| (860..1_140).contains(times)), "{times:?}");
        }
    }

    /// Steps of the golden ratio gave some of these counts a first hundred numbers that all lay in the same half of a 32.
    #[test]
    fn the_first_numbers_fall_in_with_no_pattern() {
        for count in 4_097..6_000 {
            let early = evenly_spread(count, Coin::new(count)).take(100).filter(|number| number % 32 < 16).count();
            assert!((25..=75).contains(&early), "{early} of 100 below {count}");
        }
    }
}
