//! A graph that every cell can gather. Each then searches its share of the samples alone, however many hops that takes.

use std::ops::Range;

use super::meet::{Finding, Map, Meeting};
use super::moments::{self, Drawn, Moments};
use super::numbering::End;
use super::sources::{Scaling, Search};
use super::{Hop, Plain, Whole, lightest_onward};
use crate::allowance::Allowance;
use crate::directory::Ends;
use crate::effort::VISITS_PER_STEP;
use crate::estimate::{EXACT_VERTICES_MAX, Estimate, source_count};
use crate::layout::Layout;
use crate::link::Link;

/// How many pairs are tried, on every cell alike, to choose between pairs and sources.
const TRIAL_PAIRS: u64 = 64;
/// More cells than this make a job faster and not its sample larger, as they may be sharing cores with the matching.
const CELLS_COUNTED_MAX: u64 = 6;
/// A source tells about as much as this many pairs.
const PAIRS_PER_SOURCE: u64 = 24;

/// Two broadcasts: the degrees, and then the edges, by the numbers of their `ends`.
async fn gather(plain: &Plain<'_>, link: &mut Link, ends: Ends<End>) -> Whole {
    let mut degrees = vec![0; plain.vertices + 1];
    let mut next: Vec<usize> = (0..link.cells).map(|home| plain.numbering.of(home).start).collect();
    link.broadcast(plain.numbering.residents().map(|resident| resident.degree), |home, degree| {
        degrees[next[home]] = degree;
        next[home] += 1;
    })
    .await;
    // The degrees come from letters, and say how much is allocated.
    let hop_count: usize = degrees.iter().map(|&degree| degree as usize).sum();
    assert_eq!(hop_count, 2 * plain.edges, "the homes' degrees do not add up to the edges");

    let mut graph = Whole::with_degrees(degrees);
    let edges = plain.store.table().iter().map(|edge| {
        let [a, b] = ends.of(edge).map(End::number);
        [a, b, edge.weight]
    });
    link.broadcast(edges, |_, [a, b, weight]| graph.join([a, b], weight)).await;
    graph.sort_lists();
    graph
}

impl Map for &Whole {
    #[inline]
    fn find(&mut self, vertex: u32, _: u8) -> Option<(Range<u32>, bool)> {
        let Range { start, end } = self.places(vertex);
        Some((start as u32..end as u32, false))
    }

    #[inline]
    fn onward(&self, from: u32, at: u32) -> u32 {
        lightest_onward(self.of(self.hop(at).to), from)
    }

    #[inline]
    fn hop(&self, at: u32) -> Hop {
        self.all()[at as usize]
    }
}

/// What one cell is to search.
#[derive(Clone, Copy)]
enum Samples {
    /// Its share of this many sources.
    Sources(u64),
    /// This many pairs, with a search of this many bytes.
    Pairs(u64, usize),
}

/// Gathers and searches the graph, unless that needs more than `allowance`. It never does if the scores must be exact.
pub(super) async fn search(plain: &Plain<'_>, link: &mut Link, allowance: Allowance) -> Option<Estimate> {
    let graph_bytes = Whole::bytes(plain.vertices, 2 * plain.edges);
    let moments_bytes = plain.vertices * size_of::<Moments>();
    let ends_bytes = Ends::<End>::bytes(plain.vertices.min(2 * plain.stored_max()));
    let asking_bytes = allowance.window_beside(plain.stored_max() * Ends::<End>::EDGE_BYTES)?;
    let out_bytes = allowance.inbox_beside(graph_bytes + ends_bytes, link.cells)?;
    let back_bytes = allowance.window_beside(moments_bytes + plain.residents_max() * size_of::<Moments>())?;
    let searching = allowance.less(graph_bytes + moments_bytes);
    let meeting_bytes = Meeting::bytes(searching.free_bytes());
    let has_room_for_sources = searching.fits(plain.vertices * Search::VERTEX_BYTES);
    if !searching.fits(meeting_bytes) {
        return None;
    }

    link.set_window(asking_bytes);
    let ends = plain.numbering.look_up(link, plain.store, u32::MAX).await;
    link.set_window(out_bytes);
    let graph = gather(plain, link, ends).await;
    let samples = choose(plain, &graph, meeting_bytes, has_room_for_sources)?;
    let (mut all, mut abandoned) = (vec![Moments::default(); plain.vertices], 0);
    match samples {
        Samples::Sources(count) => search_sources(plain, &graph, count, &mut all),
        Samples::Pairs(count, bytes) => abandoned = search_pairs(plain, &graph, count, bytes, &mut all),
    }
    drop(graph);

    let mut own = vec![Moments::default(); plain.numbering.of(link.me).len()];
    link.set_window(back_bytes);
    link.post(abandoned);
    link.scatter(|home| all[plain.numbering.of(home)].iter().copied(), |at, moments| own[at].merge(moments)).await;
    drop(all);
    let drawn = match samples {
        Samples::Sources(count) => Drawn::of_different_sources(count, plain.vertices),
        Samples::Pairs(each, _) => Drawn::of_pairs(each * link.cells as u64, link.notices::<u64>().into_iter().sum()),
    };
    Some(moments::conclude(plain, link, allowance, own, drawn).await)
}

/// Pairs if they are cheap, or else sources if there is room. All cells come to the same.
fn choose(plain: &Plain, mut graph: &Whole, meeting_bytes: usize, has_room_for_sources: bool) -> Option<Samples> {
    let (Layout { cells, effort, .. }, vertices) = (plain.layout, plain.vertices as u64);
    let source_visits = vertices + plain.edges as u64;
    let all_visits = effort.visits_per_cell * CELLS_COUNTED_MAX.min(cells as u64);
    let affordable = all_visits / source_visits;
    let count = if vertices <= EXACT_VERTICES_MAX { vertices } else { source_count(vertices, affordable) };
    let sources = has_room_for_sources.then_some(Samples::Sources(count));
    // The error of sources vanishes as they come to be all the vertices.
    if count >= vertices / 2 && sources.is_some() {
        return sources;
    }
    let visits_max = sources.map_or(u64::MAX, |_| TRIAL_PAIRS * source_visits / PAIRS_PER_SOURCE);
    let (mut meeting, mut visits) = (Meeting::new(meeting_bytes, plain.lightest), 0);
    for at in 0..TRIAL_PAIRS {
        let finding = meeting.run(&mut graph, plain.pair(cells, at), 0);
        visits += meeting.steps() * VISITS_PER_STEP;
        if finding != Finding::Met || visits > visits_max {
            return sources;
        }
    }
    let affordable = (all_visits / (visits / TRIAL_PAIRS).max(1)).min(effort.pairs_max);
    Some(Samples::Pairs((affordable / cells as u64).max(TRIAL_PAIRS), meeting_bytes))
}

/// The numbers are in the order of a hash, so sources at even steps from a random start are a fair draw.
fn search_sources(plain: &Plain, graph: &Whole, count: u64, moments: &mut [Moments]) {
    let (vertices, mut search) = (plain.vertices as u64, Search::new(graph, plain.vertices));
    let scaling = if count == vertices { Scaling::Even } else { Scaling::Linear };
    let start = plain.coin.below(0, vertices);
    for at in (plain.layout.me as u64..count).step_by(plain.layout.cells) {
        search.run(((start + at * vertices / count) % vertices) as u32, scaling, moments);
    }
}

/// Returns how many pairs it had to abandon.
fn search_pairs(plain: &Plain, mut graph: &Whole, count: u64, bytes: usize, moments: &mut [Moments]) -> u64 {
    let (mut meeting, mut abandoned) = (Meeting::new(bytes, plain.lightest), 0);
    for at in 0..count {
        match meeting.run(&mut graph, plain.pair(plain.layout.me, at), 0) {
            Finding::Met => meeting.credit(|vertex, share| moments[vertex as usize].note(share)),
            Finding::Missing | Finding::TooLong => abandoned += 1,
        }
    }
    abandoned
}
