//! What the waves of one pass have brought to one cell's vertices.

use super::reached::Reached;
use super::wave::{Wave, Way};
use crate::count::Count;
use crate::link::Link;
use crate::plain::Plain;
use crate::plain::moments::Moments;
use crate::plain::sources::Scaling;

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

/// The vertices that this cell is the home of, in the lanes of one pass.
pub(super) struct Homes {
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
    /// What one lane takes on any cell: a whole one, or one that `is_short`, with visits only where its source reaches.
    pub fn lane_bytes(plain: &Plain<'_>, is_short: bool) -> usize {
        if is_short {
            Reached::bytes(plain.vertices, plain.edges) + Reached::count_max(plain.vertices, plain.edges) * VISIT_BYTES
        } else {
            plain.residents_max() * VISIT_BYTES
        }
    }

    pub fn new(plain: &Plain<'_>, is_short: bool) -> Self {
        let own = plain.numbering.of(plain.layout.me);
        Self {
            first: own.start as u32,
            target_share: 1.0 / (plain.vertices - 1) as f64,
            moments: vec![Moments::default(); own.len()],
            visits: Vec::new(),
            hops: Vec::new(),
            reached: is_short.then(|| Reached::new(plain.vertices, plain.edges)),
        }
    }

    pub fn into_moments(self) -> Vec<Moments> {
        self.moments
    }

    /// Begins a pass with a lane for each of `sources`, of which some may be at other homes.
    pub fn begin(&mut self, plain: &Plain<'_>, sources: &[u32]) {
        let visit_count = match self.reached {
            Some(_) => Reached::count_max(plain.vertices, plain.edges),
            None => sources.len() * self.moments.len(),
        };
        (self.visits, self.hops) = (vec![UNVISITED; visit_count], vec![0; visit_count]);
        let own = self.first..self.first + self.moments.len() as u32;
        for (lane, &source) in sources.iter().enumerate().filter(|(_, source)| own.contains(source)) {
            let at = self.place(lane, source);
            (self.visits[at], self.hops[at]) = (Visit { distance: 0, paths: Count::ONE, pending: Count::ONE }, 1);
        }
    }

    /// Frees the lanes of a pass.
    pub fn end(&mut self) {
        (self.visits, self.hops) = Default::default();
        self.reached.iter_mut().for_each(Reached::clear);
    }

    /// Which visit is that of `vertex` in `lane`.
    #[inline]
    fn place(&mut self, lane: usize, vertex: u32) -> usize {
        let own = (vertex - self.first) as usize;
        self.reached.as_mut().map_or(lane * self.moments.len() + own, |reached| reached.number(own))
    }

    /// The first visit from `start` on that fires at `hop`. Few do, so whole stretches are ruled out at once.
    pub fn next_due(&self, start: usize, hop: u16) -> Option<usize> {
        const STRETCH: usize = 128;
        let start = start + STRETCH * self.hops[start..].chunks(STRETCH).position(|stretch| stretch.contains(&hop))?;
        Some(start + self.hops[start..].iter().position(|&own| own == hop)?)
    }

    pub fn is_due(&self, at: usize, hop: u16) -> bool {
        self.hops[at] == hop
    }

    /// The wave that a visit sends.
    pub fn fire(&mut self, at: usize, way: Way) -> Wave {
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

    pub fn receive(&mut self, wave: Wave, way: Way, hop: u16) {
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
    pub async fn turn_back(&mut self, link: &mut Link, hop: u16) -> u64 {
        let due = self.visits.iter().zip(&self.hops).filter(|&(_, &own)| own == hop);
        let nearest = due.map(|(visit, _)| visit.distance).min().unwrap_or(u64::MAX);
        let horizon = link.least(nearest).await;
        let unsettled = self.visits.iter().zip(&mut self.hops).filter(|(visit, _)| visit.distance >= horizon);
        unsettled.for_each(|(_, own)| *own = 0);
        link.share(self.hops.iter().filter(|&&own| own > 1).count() as u64).await.into_iter().sum()
    }
}
