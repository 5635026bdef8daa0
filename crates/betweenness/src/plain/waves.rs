//! The last resort: all targets of a few sources, in a graph that no cell can gather.
//!
//! A few sources at a time, each in a *lane*, send waves out (Bellman–Ford, counting paths), and then the targets' flow
//! comes back. A hop takes a round, so the rounds follow the graph's depth. In return it needs only a few bytes beside
//! the lists, whatever the graph's shape.
//!
//! A vertex remembers the last hop at which it learned of a shortest path. That is later than for any vertex before it on
//! one, so on the way back each vertex fires once, in the reverse order of those hops.
//!
//! The log cannot be cut while a job runs, and its letters stay on disk. So waves that have used up their rounds or their
//! bytes turn back, and the share of the targets that they did not settle widens the bound.

use bytemuck::{Pod, Zeroable};
use roundhouse_model::mix;

use super::deadline::Deadline;
use super::lists::Lists;
use super::moments::{self, Drawn, Moments};
use super::reached::Reached;
use super::sources::Scaling;
use super::{Hop, Plain};
use crate::allowance::Allowance;
use crate::count::Count;
use crate::estimate::Estimate;
use crate::link::Link;

/// About what a source sends for an edge: each way along it, out and back.
const SENT_BYTES_PER_EDGE: u64 = 4 * size_of::<Wave>() as u64;
/// Waves turn back once a cell has sent this many times what the effort aims at.
const OVERRUN_MAX: u64 = 2;
/// A lane's waves take up to about this many rounds through the narrow window. More lanes would have to turn back.
const ROUNDS_PER_LANE: u32 = 64;

/// Going out, `value` more paths of length `distance`. Coming back, the flow for each path of that length.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
struct Wave {
    vertex: u32,
    lane: u32,
    distance: u64,
    value: Count,
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Out,
    Back,
}

impl Wave {
    /// What it becomes at the far end of `hop`.
    #[inline]
    fn pass(self, hop: Hop, way: Way) -> Option<Self> {
        let weight = u64::from(hop.weight);
        let distance = if way == Way::Out { self.distance + weight } else { self.distance.checked_sub(weight)? };
        Some(Self { vertex: hop.to, distance, ..self })
    }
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

/// What a visit takes, with the hop at which it fires.
const VISIT_BYTES: usize = size_of::<Visit>() + size_of::<u16>();

/// What one cell, or any, says of a hop.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Report {
    has_fired: u8,
    has_more: u8,
    has_overrun: u8,
}

/// The vertices that this cell is the home of, in the lanes of one pass.
struct Homes {
    first: u32,
    /// What one target is of all a source's targets.
    target_share: f64,
    moments: Vec<Moments>,
    /// Lane after lane.
    visits: Vec<Visit>,
    /// For each visit, the hop at which it fires. A source has 1, and a vertex that was not reached 0.
    hops: Vec<u16>,
    /// Where a whole lane would not fit, there is one that has visits only for these.
    reached: Option<Reached>,
}

impl Homes {
    /// Which visit is that of `vertex` in `lane`.
    #[inline]
    fn place(&mut self, lane: usize, vertex: u32) -> usize {
        let own = (vertex - self.first) as usize;
        self.reached.as_mut().map_or(lane * self.moments.len() + own, |reached| reached.number(own))
    }

    /// The first visit from `start` on that fires at `hop`. Few do, so whole stretches are ruled out at once.
    fn next_due(&self, start: usize, hop: u16) -> Option<usize> {
        const STRETCH: usize = 128;
        let start = start + STRETCH * self.hops[start..].chunks(STRETCH).position(|stretch| stretch.contains(&hop))?;
        Some(start + self.hops[start..].iter().position(|&own| own == hop)?)
    }

    /// The wave that a visit sends.
    fn fire(&mut self, at: usize, way: Way) -> Wave {
        let (lane, own) = match &self.reached {
            Some(reached) => (0, reached.vertex(at)),
            None => (at / self.moments.len(), at % self.moments.len()),
        };
        let Visit { distance, paths, pending: mut value } = self.visits[at];
        self.visits[at].pending = Count::ZERO;
        if way == Way::Back {
            let targets;
            (targets, value) = Scaling::Linear.step_back(distance, paths, value);
            self.moments[own].note(targets * self.target_share);
        }
        Wave { vertex: self.first + own as u32, lane: lane as u32, distance, value }
    }

    fn receive(&mut self, wave: Wave, way: Way, hop: u16) {
        let at = self.place(wave.lane as usize, wave.vertex);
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

    /// Forgets all visits that the waves due at `hop` could still have changed. Returns how many targets all cells keep.
    async fn turn_back(&mut self, link: &mut Link, hop: u16) -> u64 {
        let due = self.visits.iter().zip(&self.hops).filter(|&(_, &own)| own == hop);
        let nearest = due.map(|(visit, _)| visit.distance).min().unwrap_or(u64::MAX);
        let horizon = link.least(nearest).await;
        let unsettled = self.visits.iter().zip(&mut self.hops).filter(|(visit, _)| visit.distance >= horizon);
        unsettled.for_each(|(_, own)| *own = 0);
        link.share(self.hops.iter().filter(|&&own| own > 1).count() as u64).await.into_iter().sum()
    }
}

/// Joins waves for the same vertex and lane that meet in a small cache, which spares hubs most of them.
fn combine(mut waves: impl Iterator<Item = Wave>, way: Way, slot_count: usize) -> impl Iterator<Item = Wave> {
    let mut slots: Vec<Option<Wave>> = vec![None; slot_count];
    std::iter::from_fn(move || {
        for wave in waves.by_ref() {
            let slot = &mut slots[(mix(wave.vertex.into()) as u32).wrapping_add(wave.lane) as usize % slot_count];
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

struct Waves<'a> {
    plain: &'a Plain<'a>,
    lists: &'a Lists,
    homes: Homes,
    /// How many visits fire at once, and as many giants of all cells together. The cache is no larger either.
    firings_max: usize,
    /// The most that a cell should have sent in this job.
    sent_bytes_max: u64,
    deadline: Deadline,
}

/// It always gives an answer, in the least `allowance` that the room promises.
pub(super) async fn search(plain: &Plain<'_>, lists: &Lists, link: &mut Link, allowance: Allowance) -> Estimate {
    let (sent_bytes_per_cell, vertices) = (plain.layout.effort.sent_bytes_per_cell, plain.vertices as u64);
    let free = allowance.less(plain.residents_max() * size_of::<Moments>());
    let whole_bytes = plain.residents_max() * VISIT_BYTES;
    let short_bytes =
        Reached::bytes(plain.vertices, plain.edges) + Reached::count_max(plain.vertices, plain.edges) * VISIT_BYTES;
    let is_short = link.cells == 1
        && short_bytes < whole_bytes
        && !free.fits(whole_bytes + 3 * allowance.narrowest_window_bytes());
    let lane_bytes = if is_short { short_bytes } else { whole_bytes };
    // Besides the waves out and in, the firings and the cache take a window between them. Lanes save more rounds.
    let window_bytes = (free.window_beside_vital(lane_bytes) * 2 / 3).min(allowance.narrowest_window_bytes());
    let lanes_max = if is_short { 1 } else { (plain.layout.effort.rounds_max / ROUNDS_PER_LANE) as usize };
    let lanes = (free.less(3 * window_bytes).free_bytes() / lane_bytes).min(lanes_max).max(1) as u64;
    let wanted = (sent_bytes_per_cell / (SENT_BYTES_PER_EDGE * plain.stored_max() as u64)).clamp(1, vertices);
    link.set_window(window_bytes);

    let moments = vec![Moments::default(); plain.numbering.of(link.me).len()];
    let target_share = 1.0 / (vertices - 1) as f64;
    let reached = is_short.then(|| Reached::new(plain.vertices, plain.edges));
    let mut waves = Waves {
        plain,
        lists,
        homes: Homes { first: lists.first, target_share, moments, visits: Vec::new(), hops: Vec::new(), reached },
        firings_max: (window_bytes / 3 / size_of::<Option<Wave>>()).max(link.cells),
        sent_bytes_max: link.sent_bytes() + OVERRUN_MAX * sent_bytes_per_cell,
        deadline: Deadline::new(link, plain.layout.effort),
    };
    let mut count = 0;
    let unsettled = loop {
        let (began, sources) = (link.exchanges(), count..wanted.min(count + lanes));
        count = sources.end;
        let unsettled = waves.pass(link, sources).await;
        if count == wanted || unsettled > 0 || !waves.deadline.allows_another(link, began) {
            break unsettled;
        }
    };
    waves.homes.reached = None;
    let drawn = Drawn::of_sources(count, plain.vertices, unsettled, None);
    moments::conclude(plain, link, allowance, waves.homes.moments, drawn).await
}

impl Waves<'_> {
    /// Searches from the `sources`-th random vertices, one in each lane. Returns how many targets it did not settle.
    async fn pass(&mut self, link: &mut Link, sources: std::ops::Range<u64>) -> u64 {
        let (own, vertices) = (self.plain.numbering.of(link.me), self.plain.vertices as u64);
        let lanes = sources.end - sources.start;
        let homes = &mut self.homes;
        let visit_count = match homes.reached {
            Some(_) => Reached::count_max(self.plain.vertices, self.plain.edges),
            None => lanes as usize * own.len(),
        };
        (homes.visits, homes.hops) = (vec![UNVISITED; visit_count], vec![0; visit_count]);
        let sources = sources.map(|at| self.plain.coin.below(at, vertices) as usize).enumerate();
        for (lane, source) in sources.filter(|(_, source)| own.contains(source)) {
            let at = homes.place(lane, source as u32);
            (homes.visits[at], homes.hops[at]) = (Visit { distance: 0, paths: Count::ONE, pending: Count::ONE }, 1);
        }
        let (began, mut depth, mut unsettled) = (link.exchanges(), 1, 0);
        while let Report { has_fired: 1, has_overrun, .. } = self.hop(link, Way::Out, depth).await {
            depth += 1;
            if has_overrun == 1 || self.deadline.turns_back(link, began) || depth == u16::MAX {
                unsettled = lanes * (vertices - 1) - self.homes.turn_back(link, depth).await;
                break;
            }
        }
        for hop in (2..depth).rev() {
            self.hop(link, Way::Back, hop).await;
        }
        (self.homes.visits, self.homes.hops) = Default::default();
        self.homes.reached.iter_mut().for_each(Reached::clear);
        unsettled
    }

    /// Fires the visits of one hop, as many at a time as there is room for.
    async fn hop(&mut self, link: &mut Link, way: Way, hop: u16) -> Report {
        let (mut next, mut has_fired) = (self.homes.next_due(0, hop), 0);
        loop {
            let (mut firings, mut giants) = (Vec::new(), Vec::new());
            while let Some(at) =
                next.filter(|_| firings.len() < self.firings_max / 2 && giants.len() < self.giants_max(link))
            {
                // An earlier firing of this hop may have put it off to the next.
                if self.homes.hops[at] == hop {
                    let wave = self.homes.fire(at, way);
                    if self.lists.of(wave.vertex).is_empty() { giants.push(wave) } else { firings.push(wave) }
                }
                next = self.homes.next_due(at + 1, hop);
            }
            let own = Report {
                has_fired: (firings.len() + giants.len() > 0).into(),
                has_more: next.is_some().into(),
                has_overrun: (link.sent_bytes() > self.sent_bytes_max).into(),
            };
            let mut all_giants = Vec::new();
            if self.lists.giant_hops > 0 {
                link.broadcast(giants.into_iter(), |_, wave| all_giants.push(wave)).await;
            }
            link.post(own);
            self.pass_on(link, (firings, all_giants), way, hop).await;
            let reports = link.notices::<Report>();
            let any = |flag: fn(&Report) -> u8| reports.iter().map(flag).max().unwrap_or(0);
            has_fired |= any(|report| report.has_fired);
            if any(|report| report.has_more) == 0 {
                return Report { has_fired, has_more: 0, has_overrun: any(|report| report.has_overrun) };
            }
        }
    }

    fn giants_max(&self, link: &Link) -> usize {
        (self.firings_max / 2 / link.cells).max(1)
    }

    async fn pass_on(&mut self, link: &mut Link, (firings, giants): (Vec<Wave>, Vec<Wave>), way: Way, hop: u16) {
        let Self { plain, lists, homes, firings_max, .. } = self;
        let slot_count = (4 * firings.len() + 64 * giants.len()).clamp(1, *firings_max);
        let of_own = |wave: Wave| lists.of(wave.vertex).iter().filter_map(move |&hop| wave.pass(hop, way));
        let of_giant = |wave: Wave| lists.piece_of(wave.vertex).filter_map(move |hop| wave.pass(hop, way));
        let waves = firings.into_iter().flat_map(of_own).chain(giants.into_iter().flat_map(of_giant));
        let waves = combine(waves, way, slot_count).map(|wave| (plain.numbering.home(wave.vertex), wave));
        link.shuffle(waves, |_, wave| homes.receive(wave, way, hop)).await;
    }
}
