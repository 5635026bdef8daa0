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

mod homes;
mod reached;
mod wave;

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use self::homes::Homes;
use self::wave::{Wave, Way, combine};
use super::Plain;
use super::deadline::Deadline;
use super::lists::Lists;
use super::moments::{self, Drawn, Moments};
use crate::allowance::Allowance;
use crate::estimate::Estimate;
use crate::link::Link;

/// About what a source sends for an edge: each way along it, out and back.
const SENT_BYTES_PER_EDGE: u64 = 4 * size_of::<Wave>() as u64;
/// Waves turn back once a cell has sent this many times what the effort aims at.
const OVERRUN_MAX: u64 = 2;
/// A lane's waves take up to about this many rounds through the narrow window. More lanes would have to turn back.
const ROUNDS_PER_LANE: u32 = 64;

/// What one cell, or any, says of a hop.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Report {
    has_fired: u8,
    has_more: u8,
    has_overrun: u8,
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
    let [whole_bytes, short_bytes] = [false, true].map(|is_short| Homes::lane_bytes(plain, is_short));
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

    let mut waves = Waves {
        plain,
        lists,
        homes: Homes::new(plain, is_short),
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
    let moments = waves.homes.into_moments();
    let drawn = Drawn::of_sources(count, plain.vertices, unsettled, None);
    moments::conclude(plain, link, allowance, moments, drawn).await
}

impl Waves<'_> {
    /// Searches from the `sources`-th random vertices, one in each lane. Returns how many targets it did not settle.
    async fn pass(&mut self, link: &mut Link, sources: Range<u64>) -> u64 {
        let vertices = self.plain.vertices as u64;
        let sources: Vec<u32> = sources.map(|at| self.plain.coin.below(at, vertices) as u32).collect();
        self.homes.begin(self.plain, &sources);
        let (began, mut depth, mut unsettled) = (link.exchanges(), 1, 0);
        while let Report { has_fired: 1, has_overrun, .. } = self.hop(link, Way::Out, depth).await {
            depth += 1;
            if has_overrun == 1 || self.deadline.turns_back(link, began) || depth == u16::MAX {
                unsettled = sources.len() as u64 * (vertices - 1) - self.homes.turn_back(link, depth).await;
                break;
            }
        }
        for hop in (2..depth).rev() {
            self.hop(link, Way::Back, hop).await;
        }
        self.homes.end();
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
                if self.homes.is_due(at, hop) {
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
            self.pass_on(link, firings, all_giants, way, hop).await;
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

    /// Sends waves along all hops of the `firings`, and along this cell's pieces of all cells' `giants`.
    async fn pass_on(&mut self, link: &mut Link, firings: Vec<Wave>, giants: Vec<Wave>, way: Way, hop: u16) {
        let Self { plain, lists, homes, firings_max, .. } = self;
        let slot_count = (4 * firings.len() + 64 * giants.len()).clamp(1, *firings_max);
        let of_own = |wave: Wave| lists.of(wave.vertex).iter().filter_map(move |&hop| wave.pass(hop, way));
        let of_giant = |wave: Wave| lists.piece_of(wave.vertex).filter_map(move |hop| wave.pass(hop, way));
        let waves = firings.into_iter().flat_map(of_own).chain(giants.into_iter().flat_map(of_giant));
        let waves = combine(waves, way, slot_count).map(|wave| (plain.numbering.home(wave.vertex), wave));
        link.shuffle(waves, |_, wave| homes.receive(wave, way, hop)).await;
    }
}
