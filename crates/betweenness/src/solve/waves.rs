//! The last resort: searching a graph that no cell can gather, where it lies.
//!
//! A few sources at a time, each in a *lane*, send waves out (Bellman–Ford, counting paths), and then the targets' flow
//! comes back. A hop takes two rounds: homes tell the stores which vertices fire, and stores pass that over their edges
//! to the homes of the neighbours. So the rounds follow the graph's depth, and the sources are few. In return it needs
//! only a few bytes beside the store and the directory, whatever the graph's shape.
//!
//! A vertex remembers the last hop at which it learned of a shortest path. That is later than for any vertex before it on
//! one, so on the way back each vertex fires once, in the reverse order of those hops.

use bytemuck::{Pod, Zeroable};
use roundhouse_model::mix;

use super::gathered::Part;
use super::{EXACT_VERTICES_MAX, Estimate, SOURCES_MIN, pair_count, source_count};
use crate::count::Count;
use crate::directory::Directory;
use crate::layout::{Layout, Purpose};
use crate::link::{Inbox, Link};
use crate::ranking::Best;
use crate::room::Allowance;
use crate::store::{Store, Stored};
use crate::table::HASHED_SHELVES;

/// An edge costs each source ten or so records in messages, all of which are written to disk. That is like this many
/// visits to an edge of a gathered graph.
const VISITS_PER_EDGE: u64 = 100;
/// No further sources are begun after this many exchanges, or after ten times as many while there are very few.
const EXCHANGES_MAX: u32 = 2_000;
/// How many standard errors the bound allows for. The largest variance is used for all vertices, which adds slack.
const DEVIATIONS: f64 = 3.5;

/// Going out, `value` more paths of length `distance`. Coming back, the flow for each path of that length.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
struct Wave {
    vertex: u64,
    distance: u64,
    value: Count,
    lane: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Out,
    Back,
}

/// One vertex in one lane.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Visit {
    distance: u64,
    paths: Count,
    /// Going out, the paths that it has yet to pass on. Coming back, the flow from beyond it for each of its paths.
    pending: Count,
}

const UNVISITED: Visit = Visit { distance: u64::MAX, paths: Count::ZERO, pending: Count::ZERO };

/// What a home adds up for a vertex.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct Sums {
    targets: f64,
    squares: f32,
    /// A bit for each store, modulo 32, that has an edge of it.
    stores: u32,
}

/// The edges of the store by either end: half of the end's hash, then the edge's place on its shelf, and the shelf.
struct Incidence<'a> {
    store: &'a Store,
    entries: Vec<u64>,
}

impl<'a> Incidence<'a> {
    fn new(store: &'a Store) -> Self {
        let mut entries = Vec::with_capacity(2 * store.table().len());
        for shelf in 0..HASHED_SHELVES {
            for (edge, at) in store.table().shelf(shelf).iter().zip(0..) {
                entries.extend([edge.a, edge.b].map(|end| mix(end) << 32 | (at * HASHED_SHELVES + shelf) as u64));
            }
        }
        entries.sort_unstable();
        entries.dedup();
        Self { store, entries }
    }

    fn edge(&self, entry: u64) -> &'a Stored {
        let handle = entry as u32 as usize;
        &self.store.table().shelf(handle % HASHED_SHELVES)[handle / HASHED_SHELVES]
    }

    /// What `wave` becomes at the far end of each of its vertex's edges.
    fn pass(&self, wave: Wave, way: Way) -> impl Iterator<Item = Wave> {
        let key = mix(wave.vertex) << 32;
        let entries = self.entries[self.entries.partition_point(|&entry| entry < key)..].iter();
        let edges = entries.take_while(move |&&entry| entry >> 32 == key >> 32).map(|&entry| self.edge(entry));
        edges.filter(move |edge| edge.a == wave.vertex || edge.b == wave.vertex).filter_map(move |edge| {
            let weight = u64::from(edge.weight);
            let distance = if way == Way::Out { wave.distance + weight } else { wave.distance.checked_sub(weight)? };
            Some(Wave { vertex: edge.a ^ edge.b ^ wave.vertex, distance, ..wave })
        })
    }
}

/// Joins waves for the same vertex and lane that meet in a small cache, which spares hubs and dense graphs most of them.
fn combine(mut waves: impl Iterator<Item = Wave>, way: Way, slot_count: usize) -> impl Iterator<Item = Wave> {
    let mut slots: Vec<Option<Wave>> = vec![None; slot_count];
    std::iter::from_fn(move || {
        for wave in waves.by_ref() {
            let slot = &mut slots[(mix(wave.vertex) as u32).wrapping_add(wave.lane) as usize % slot_count];
            match slot {
                Some(held) if (held.vertex, held.lane) == (wave.vertex, wave.lane) => {
                    // Coming back, no wave is further out than the vertex that it reaches, so the furthest counts.
                    if held.distance == wave.distance {
                        held.value += wave.value;
                    } else if (wave.distance < held.distance) == (way == Way::Out) {
                        *held = wave;
                    }
                }
                Some(_) => return slot.replace(wave),
                None => *slot = Some(wave),
            }
        }
        std::iter::from_fn(|| slots.pop()).flatten().next()
    })
}

/// The vertices that this cell is the home of, in the lanes of one pass.
struct Homes<'a> {
    layout: Layout,
    directory: &'a Directory,
    /// The number of the first vertex on each shelf of the directory.
    shelf_starts: Vec<usize>,
    sums: Vec<Sums>,
    /// Lane after lane.
    visits: Vec<Visit>,
    /// For each visit, the hop at which it fires. A source has 1, and a vertex that was not reached 0.
    hops: Vec<u32>,
}

impl Homes<'_> {
    fn number(&self, vertex: u64) -> usize {
        let shelf = self.layout.shelf(vertex);
        self.shelf_starts[shelf] + self.directory.table().search(shelf, vertex).expect("a vertex is known at its home")
    }

    /// The wave that a visit sends.
    fn fire(&mut self, at: usize, way: Way) -> Wave {
        let (lane, number) = (at / self.sums.len(), at % self.sums.len());
        let shelf = self.shelf_starts.partition_point(|&start| start <= number) - 1;
        let vertex = self.directory.table().shelf(shelf)[number - self.shelf_starts[shelf]].id;
        let (visit, sums) = (&mut self.visits[at], &mut self.sums[number]);
        let mut value = visit.pending;
        visit.pending = Count::ZERO;
        if way == Way::Back {
            let targets = (visit.paths * value).to_f64();
            sums.targets += targets;
            sums.squares += (targets * targets) as f32;
            value += visit.paths.inverse();
        }
        Wave { vertex, distance: visit.distance, value, lane: lane as u32 }
    }

    fn receive(&mut self, wave: Wave, way: Way, hop: u32) {
        let at = wave.lane as usize * self.sums.len() + self.number(wave.vertex);
        let visit = &mut self.visits[at];
        if way == Way::Out && wave.distance < visit.distance {
            *visit = Visit { distance: wave.distance, ..UNVISITED };
        }
        if wave.distance == visit.distance {
            visit.pending += wave.value;
            if way == Way::Out {
                visit.paths += wave.value;
                self.hops[at] = hop + 1;
            }
        }
    }
}

/// One job's searches by waves.
pub(crate) struct Waves<'a> {
    homes: Homes<'a>,
    incidence: Incidence<'a>,
    cache_slots_max: usize,
}

impl<'a> Waves<'a> {
    pub fn new(layout: Layout, store: &'a Store, directory: &'a Directory) -> Self {
        let lengths = (0..HASHED_SHELVES).map(|shelf| directory.table().shelf(shelf).len());
        let shelf_starts = lengths.scan(0, |start, length| Some(std::mem::replace(start, *start + length))).collect();
        let sums = vec![Sums::default(); directory.table().len()];
        let homes = Homes { layout, directory, shelf_starts, sums, visits: Vec::new(), hops: Vec::new() };
        Self { homes, incidence: Incidence::new(store), cache_slots_max: 1 }
    }

    /// `parts` are what each cell stores and is the home of. `allowance` is what is free on the fullest.
    pub async fn run(mut self, link: &mut Link, parts: &[Part], allowance: Allowance, batch: u64) -> Estimate {
        let most = |count: fn(&Part) -> u64| parts.iter().map(count).max().unwrap_or(0) as usize;
        let (residents_max, stored_max) = (most(|part| part.vertices), most(|part| part.edges));
        let lane_bytes = residents_max * (size_of::<Visit>() + size_of::<u32>());
        let allowance = allowance.less(stored_max * 16 + residents_max * size_of::<Sums>());
        // Four windows are open at once: the firings, the cache, and the waves out and in. Lanes save more rounds.
        let window_bytes = (allowance.window_beside_vital(lane_bytes) / 2).min(2 * allowance.narrowest_window_bytes());
        let lanes = (allowance.less(4 * window_bytes).free_bytes() / (lane_bytes + 16)).max(1) as u64;
        link.set_window(window_bytes);
        self.cache_slots_max = window_bytes / size_of::<Option<Wave>>();
        self.introduce(link).await;

        let count = |parts: &[Part]| parts.iter().map(|part| part.vertices).sum::<u64>();
        let (vertices, own) = (count(parts), count(&parts[..link.me])..count(&parts[..=link.me]));
        let (wanted, is_exact) = (
            source_count(vertices, self.homes.layout.effort.visits_per_cell / VISITS_PER_EDGE / stored_max as u64),
            vertices <= EXACT_VERTICES_MAX,
        );
        let coin = self.homes.layout.coin(Purpose::Source).with(batch);
        let source = |at: u64| {
            let number = if is_exact { at } else { coin.below(at, vertices) };
            own.contains(&number).then(|| number - own.start)
        };
        let mut samples = 0;
        let exchanges_max = |samples| EXCHANGES_MAX * if samples < SOURCES_MIN { 10 } else { 1 };
        while samples < wanted && (is_exact || link.exchanges() < exchanges_max(samples)) {
            let sources: Vec<_> = (samples..wanted.min(samples + lanes)).map(source).collect();
            self.pass(link, &sources).await;
            samples += sources.len() as u64;
        }
        self.finish(link, vertices, samples, is_exact).await
    }

    /// Tells each home which stores have edges of its vertices.
    async fn introduce(&mut self, link: &mut Link) {
        let Self { homes, incidence, .. } = self;
        let (layout, mut last) = (homes.layout, None);
        let ends = incidence.entries.iter().flat_map(|&entry| {
            let edge = incidence.edge(entry);
            [edge.a, edge.b].into_iter().filter(move |&end| mix(end) as u32 == (entry >> 32) as u32)
        });
        let ends = ends.filter(move |&end| last.replace(end) != Some(end)).map(|end| (layout.home(end), end));
        link.shuffle(ends, |store, vertex| {
            let number = homes.number(vertex);
            homes.sums[number].stores |= 1 << (store % 32);
        })
        .await;
    }

    /// Searches from one source in each lane. `sources` has the numbers of those that are at home here.
    async fn pass(&mut self, link: &mut Link, sources: &[Option<u64>]) {
        let count = self.homes.sums.len();
        (self.homes.visits, self.homes.hops) = (vec![UNVISITED; sources.len() * count], vec![0; sources.len() * count]);
        for (lane, number) in sources.iter().enumerate().filter_map(|(lane, &number)| Some((lane, number?))) {
            let at = lane * count + number as usize;
            self.homes.visits[at] = Visit { distance: 0, paths: Count::ONE, pending: Count::ONE };
            self.homes.hops[at] = 1;
        }
        let mut depth = 1;
        while self.hop(link, Way::Out, depth).await {
            depth += 1;
        }
        for hop in (2..depth).rev() {
            self.hop(link, Way::Back, hop).await;
        }
        (self.homes.visits, self.homes.hops) = Default::default();
    }

    /// Fires the visits of one hop, a window at a time. Returns whether any cell had any.
    async fn hop(&mut self, link: &mut Link, way: Way, hop: u32) -> bool {
        let (mut next, mut has_fired) = (0, false);
        loop {
            let mut outbox = link.outbox();
            let mut is_firing = false;
            while let Some(skipped) = self.homes.hops[next..].iter().position(|&own| own == hop) {
                (next, is_firing) = (next + skipped, true);
                let mask = self.homes.sums[next % self.homes.sums.len()].stores;
                let stores = (0..link.cells).filter(|store| (mask >> (store % 32)) & 1 == 1);
                if !stores.clone().all(|store| outbox.has_room::<Wave>(store)) {
                    break;
                }
                let wave = self.homes.fire(next, way);
                stores.for_each(|store| outbox.push(store, &wave));
                next += 1;
            }
            link.post(u8::from(is_firing));
            let firings = link.exchange(outbox).await;
            if !link.notices::<u8>().contains(&1) {
                return has_fired;
            }
            has_fired = true;
            self.pass_on(link, &firings, way, hop).await;
            if !firings.more {
                return true;
            }
        }
    }

    async fn pass_on(&mut self, link: &mut Link, firings: &Inbox, way: Way, hop: u32) {
        let Self { homes, incidence, cache_slots_max } = self;
        let waves = firings.records().flat_map(|(_, wave)| incidence.pass(wave, way));
        let slot_count = (8 * firings.records::<Wave>().count()).min(*cache_slots_max).max(1);
        let layout = homes.layout;
        let waves = combine(waves, way, slot_count).map(|wave| (layout.home(wave.vertex), wave));
        link.shuffle(waves, |_, wave| homes.receive(wave, way, hop)).await;
    }

    async fn finish(self, link: &mut Link, vertices: u64, samples: u64, is_exact: bool) -> Estimate {
        let (mut best, mut variance_max) = (Best::new(vertices), 0f64);
        let (count, others) = (samples as f64, (vertices - 1) as f64);
        for (resident, sums) in self.homes.directory.table().iter().zip(&self.homes.sums) {
            let score = sums.targets * (vertices as f64 / count) / pair_count(vertices);
            best.offer(resident.id, score);
            variance_max = variance_max.max(f64::from(sums.squares) / (count * others * others) - score * score);
        }
        link.post(variance_max);
        let ranking = best.merge(link).await;
        let variance_max = link.notices().into_iter().fold(0.0, f64::max);
        // The second term is for what no source saw: a share of 3 / count is missed one time in twenty.
        let error_bound = DEVIATIONS * (variance_max / (count - 1.0).max(1.0)).sqrt() + 3.0 / count;
        Estimate { ranking, samples, error_bound: if is_exact { 0.0 } else { error_bound.min(1.0) } }
    }
}
