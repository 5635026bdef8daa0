//! Searching a graph as it is, because it is small enough for exact scores or does not contract.
//!
//! Every cell is sent all the edges, and then searches its share of the samples alone, however many hops that takes. What
//! does not fit in its memory goes to its disk (see [`crate::paged`]), so there is no size at which the method changes.
//!
//! A sample is a source with a few targets, each pair searched from both ends ([`meet`]), or with all ([`sources`]). A pair
//! costs about the root of what a source does in a small world, and nearly as much in a grid. No statistic of the
//! degrees tells the two apart, so some pairs are simply tried.

mod exact;
mod frontier;
mod lists;
mod meet;
mod moments;
mod numbering;
mod paths;
mod reduced;
mod sources;
mod spread;

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::Coin;
use roundhouse_rounds::Scratch;

pub(crate) use self::exact::Exact;
use self::lists::{Lists, Sorter};
use self::meet::{Meeting, TARGETS};
use self::moments::{Drawn, Moments, Shares};
use self::numbering::Numbering;
use self::reduced::Reduced;
use self::sources::{Scaling, Search};
use self::spread::Spread;
use crate::allowance::Allowance;
use crate::census::Censuses;
use crate::directory::Ends;
use crate::estimate::{EXACT_VERTICES_MAX, Estimate};
use crate::layout::Layout;
use crate::link::Link;
use crate::paged::{Access, Memory, Paged, Result, VISITS_PER_TRANSFER};
use crate::share::Share;
use crate::store::Store;

/// From how many sources pairs are tried, on every cell alike, to choose between pairs and sources.
const TRIAL_SOURCES: u64 = 8;
/// A source tells about as much as this many pairs.
const PAIRS_PER_SOURCE: u64 = 48;
/// Work is counted in visits, and a step of a pair's search costs this many.
const VISITS_PER_STEP: u64 = 3;

/// A graph that has an edge, and what all its searches need to know.
pub(crate) struct Plain<'a> {
    layout: Layout,
    store: &'a Store,
    censuses: &'a Censuses,
    numbering: Numbering<'a>,
    vertices: usize,
    edges: usize,
    /// The least weight of any edge.
    lightest: u32,
    coin: Coin,
}

impl<'a> Plain<'a> {
    pub fn new(share: &'a Share, censuses: &'a Censuses, lightest: u32, coin: Coin) -> Self {
        let (layout, store) = (share.layout, &share.store);
        let (numbering, shape) = (Numbering::new(layout, &share.directory, censuses), censuses.shape());
        let (vertices, edges) = (shape.vertices as usize, shape.edges as usize);
        Self { layout, store, censuses, numbering, vertices, edges, lightest, coin }
    }

    /// `allowance` is what is free on the fullest cell.
    pub async fn search(&self, link: &mut Link, allowance: Allowance, scratch: Arc<dyn Scratch>) -> Result<Estimate> {
        let memory = Memory::new(scratch, allowance.free_bytes());
        let mut graph = Reduced::unchanged(self.gather(link, allowance, &memory).await?, &memory)?;
        let (mut numbers, mut takes_pairs) = (None, false);
        if self.vertices as u64 > EXACT_VERTICES_MAX {
            // Only sources gain from tiles. But setting the fringe aside makes pairs cheaper, so they get a second trial.
            let is_tiled = !self.are_pairs_cheap(&mut graph, &memory)?;
            let (reduced, old_numbers) = Reduced::new(graph.kept, is_tiled, &memory)?;
            (graph, numbers) = (reduced, Some(old_numbers));
            takes_pairs = self.are_pairs_cheap(&mut graph, &memory)?;
        }
        let (moments, drawn) = if takes_pairs {
            self.search_pairs(graph, &memory)?
        } else {
            self.search_sources(link, graph, &memory).await?
        };
        let shares = Shares { moments, numbers };
        moments::conclude(self, link, allowance, shares, drawn).await
    }

    /// Asks the homes for the numbers of the ends, and sends every edge to every cell.
    async fn gather(&self, link: &mut Link, allowance: Allowance, memory: &Memory) -> Result<Lists> {
        let stored_max = self.censuses.max(|cell| cell.stored.edges);
        link.set_window(allowance.window_beside_vital(stored_max * Ends::<u32>::EDGE_BYTES));
        let ends = self.numbering.look_up(link, self.store).await;
        let ends_lease = memory.lease(Ends::<u32>::bytes(self.vertices.min(2 * stored_max)), 100);

        let window_bytes = allowance.window_beside_vital(allowance.free_bytes() - memory.part_bytes(60));
        let window_lease = memory.lease(window_bytes + 2 * window_bytes / link.cells, 100);
        let (mut sorter, mut outcome) = (Sorter::new(2 * self.edges, memory, 100)?, Ok(()));
        let edges = self.store.table().iter().map(|edge| {
            let [a, b] = ends.of(edge);
            [a, b, edge.weight]
        });
        link.set_window(window_bytes);
        link.broadcast(edges, |_, [a, b, weight]| outcome = outcome.and_then(|()| sorter.join([a, b], weight, 0)))
            .await;
        drop((ends, ends_lease, window_lease));
        outcome.and_then(|()| sorter.into_lists(self.vertices, Access::Random, memory))
    }

    /// The source of a sample of pairs, and its targets. No vertex is a target again until all others have been.
    fn pairs(&self, sample: u64) -> (u32, impl Iterator<Item = u32> + use<>) {
        let source = self.coin.with(0).below(sample, self.vertices as u64) as u32;
        let others = Spread::new(self.vertices as u64 - 1, self.coin);
        let targets = (sample * TARGETS..(sample + 1) * TARGETS).map(move |at| others.at(at));
        (source, targets.map(move |target| target + u32::from(target >= source)))
    }

    /// How many visits each cell may spend.
    fn visits(&self) -> u64 {
        self.layout.effort.visits_on_whole_graph(self.edges as u64, self.layout.cells as u64)
    }

    /// Whether pairs would tell more than sources for the same work. All cells come to the same answer.
    fn are_pairs_cheap(&self, graph: &mut Reduced, memory: &Memory) -> Result<bool> {
        let (Layout { cells, effort, .. }, source_visits) = (self.layout, graph.source_visits());
        // The error of sources vanishes as they come to be all the vertices.
        if self.visits() * cells as u64 / source_visits >= self.vertices as u64 / 2 || effort.pairs_max == 0 {
            return Ok(false);
        }
        graph.kept.refit(60)?;
        let mut meeting = Meeting::new(memory, self.lightest);
        let visits_max = TRIAL_SOURCES * TARGETS * source_visits / PAIRS_PER_SOURCE;
        // The samples that count have lower numbers, so that the choice does not bias them.
        for (source, targets) in (0..TRIAL_SOURCES).map(|at| self.pairs((1 << 40) + at)) {
            meeting.set_source(graph, source)?;
            for target in targets {
                if !meeting.run(graph, target)? || meeting.steps * VISITS_PER_STEP > visits_max {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Searches between this cell's pairs.
    fn search_pairs(&self, mut graph: Reduced, memory: &Memory) -> Result<(Paged<Moments>, Drawn)> {
        let Layout { me, cells, effort, .. } = self.layout;
        let mut meeting = Meeting::new(memory, self.lightest);
        graph.fringe.refit(0)?;
        graph.kept.refit(95)?;
        let mut moments = Paged::<Moments>::new(self.vertices, Access::Random, memory, 100)?;
        let (mut count, mut abandoned, count_max) = (0, 0, effort.pairs_max.div_ceil(cells as u64 * TARGETS));
        let spent = |meeting: &Meeting| meeting.steps * VISITS_PER_STEP + memory.transfers() * VISITS_PER_TRANSFER;
        let (spent_max, shares_max) = (spent(&meeting) + self.visits(), meeting.steps_max);
        // The pairs of one source are not independent, so their shares are added up before they are squared.
        let mut shares = BTreeMap::<u32, f64>::new();
        let mut note =
            |(vertex, share): (u32, f64)| moments.get_mut(vertex as usize).map(|moments| moments.note(share));
        while count < TRIAL_SOURCES || (count < count_max && spent(&meeting) < spent_max) {
            let (source, targets) = self.pairs(count * cells as u64 + me as u64);
            meeting.set_source(&mut graph, source)?;
            for target in targets {
                let has_met = meeting.run(&mut graph, target)?;
                let edges = if has_met { meeting.path_edges(&mut graph.kept.vias)? } else { None };
                abandoned += u64::from(edges.is_none());
                paths::credit(edges.unwrap_or_default(), &mut graph.kept, |vertex, share| {
                    *shares.entry(vertex).or_default() += share / TARGETS as f64;
                    if shares.len() > shares_max { shares.pop_last().map_or(Ok(()), &mut note) } else { Ok(()) }
                })?;
            }
            std::mem::take(&mut shares).into_iter().try_for_each(&mut note)?;
            count += 1;
        }
        Ok((moments, Drawn::of_pairs(count * TARGETS, abandoned)))
    }

    /// Searches from this cell's sources.
    async fn search_sources(
        &self,
        link: &mut Link,
        graph: Reduced,
        memory: &Memory,
    ) -> Result<(Paged<Moments>, Drawn)> {
        let (Layout { me, cells, effort, .. }, vertices) = (self.layout, self.vertices as u64);
        let source_visits = graph.source_visits();
        let mut search = Search::new(graph, memory)?;
        let affordable = |visits: u64| (self.visits() / visits).max(1) * cells as u64;
        let is_exact = vertices <= EXACT_VERTICES_MAX || affordable(source_visits) >= vertices;
        let mut sources = Spread::new(vertices, self.coin).all().enumerate().skip(me).step_by(cells);
        let mut count = vertices;
        if !is_exact {
            // Only a search shows how often it goes to the disk. The first is never left out, which would be a bias.
            let before = memory.transfers();
            sources.next().into_iter().try_for_each(|(_, source)| search.run(source, Scaling::Cubic))?;
            let transfers = link.share(memory.transfers() - before).await.into_iter().max().unwrap_or(0);
            let affordable = affordable(source_visits + transfers * VISITS_PER_TRANSFER).max(effort.sources_min);
            count = affordable.min(effort.samples_max).max(cells as u64).min(vertices);
        }
        let scaling = if is_exact { Scaling::Even } else { Scaling::Cubic };
        sources.take_while(|&(at, _)| at < count as usize).try_for_each(|(_, source)| search.run(source, scaling))?;
        let own_count = count.saturating_sub(me as u64).div_ceil(cells as u64);
        Ok((search.moments, Drawn::of_sources(own_count)))
    }
}
