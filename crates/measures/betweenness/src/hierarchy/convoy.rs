//! Some origins that lie close together, with their distances to all their ancestors. Each has a *lane* in every list.
//!
//! A distance is an `f64` here, which holds it exactly, since every CPU can compare two of those at once.

use super::climb::Climber;
use super::order::NONE;
use super::{Arcs, Load, Node};
use crate::way::Way;

/// The most origins in a convoy.
pub(crate) const LANES: usize = 16;

/// Two distances below this add up exactly.
pub(super) const EXACT_MAX: u64 = 1 << 52;

/// The distance of an ancestor that is not reached.
pub(super) const FAR: f64 = (1u64 << 60) as f64;

/// It has room for so many times as many ancestors as one vertex can have.
const ANCESTORS_PER_HEIGHT: usize = 2;

/// How many leads each ancestor remembers.
const LEADS: usize = 8;

pub(super) type Lanes = [f64; LANES];

/// An ancestor of some of the origins.
pub(super) struct Stop {
    pub distances: Lanes,
    /// How many paths climb to it, unless a shorter one comes down.
    pub paths: Lanes,
    /// What has its peak here.
    pub turning: Lanes,

    pub rank: u32,
}

pub(super) struct Convoy {
    /// For each rank, where its stop is, if it has one.
    pub slots: Vec<u32>,
    pub stops: Vec<Stop>,
    /// The distance of each stop from the origin in the middle. This and the leads are looked at most, so they lie together.
    pub middles: Vec<f64>,
    /// A few tables of each stop's [lead](Convoy::lead), with the slot that it is over.
    leads: Vec<(u32, f64)>,
    /// The rank of each lane's origin.
    pub origins: [u32; LANES],
}

impl Convoy {
    pub const VERTEX_BYTES: usize = size_of::<u32>();
    pub const DEPTH_BYTES: usize =
        ANCESTORS_PER_HEIGHT * (size_of::<Stop>() + size_of::<f64>() + LEADS * size_of::<(u32, f64)>());

    pub fn new(vertices: usize, height: usize) -> Self {
        let count_max = ANCESTORS_PER_HEIGHT * height;
        let (stops, middles, leads) =
            (Vec::with_capacity(count_max), Vec::with_capacity(count_max), Vec::with_capacity(LEADS * count_max));
        Self { slots: vec![NONE; vertices], stops, middles, leads, origins: [NONE; LANES] }
    }

    /// Becomes that of as many of the `ranks` as it has room for, and says how many. It gives up if a number is too large.
    pub fn form<T: Load>(
        &mut self,
        ranks: impl Iterator<Item = u32>,
        climber: &mut Climber<T>,
        (nodes, arcs): (&[Node], &Arcs),
        way: Way,
    ) -> Option<usize> {
        let Self { slots, stops, middles, leads, origins } = self;
        stops.drain(..).for_each(|stop| slots[stop.rank as usize] = NONE);
        *origins = [NONE; LANES];
        for (lane, origin) in ranks.take(LANES).enumerate() {
            climber.climb(origin, nodes, arcs, way)?;
            let new_count = climber.line.iter().filter(|&&rank| slots[rank as usize] == NONE).count();
            if stops.len() + new_count > stops.capacity() {
                break;
            }
            climber.correct(arcs, way)?;
            for (rank, distance, paths) in climber.ancestors() {
                if slots[rank as usize] == NONE {
                    slots[rank as usize] = stops.len() as u32;
                    let (distances, none) = ([FAR; LANES], [0.0; LANES]);
                    stops.push(Stop { distances, paths: none, turning: none, rank });
                }
                let stop = &mut stops[slots[rank as usize] as usize];
                (stop.distances[lane], stop.paths[lane]) = (distance, paths);
            }
            origins[lane] = origin;
        }
        let count = origins.iter().take_while(|&&origin| origin != NONE).count();
        middles.clear();
        middles.extend(stops.iter().map(|stop| stop.distances[count / 2]));
        leads.clear();
        leads.resize(LEADS * stops.len(), (NONE, 0.0));
        Some(count)
    }

    /// The least by which the stop in `slot` is farther than that in `other`, for the origins whose paths may turn at it.
    #[inline(always)]
    pub fn lead(&mut self, slot: u32, other: u32) -> f64 {
        let known = &mut self.leads[other as usize % LEADS * self.stops.len() + slot as usize];
        if known.0 != other {
            *known = (other, self.stops[slot as usize].lead_over(&self.stops[other as usize]));
        }
        known.1
    }
}

impl Stop {
    fn lead_over(&self, other: &Self) -> f64 {
        let mut leads = [FAR; 2];
        for lane in 0..LANES {
            let lead = self.distances[lane] - other.distances[lane];
            leads[lane % 2] = lesser(if self.paths[lane] > 0.0 { lead } else { FAR }, leads[lane % 2]);
        }
        lesser(leads[0], leads[1])
    }
}

/// Unlike `f64::min`, this is one instruction.
#[inline(always)]
pub(super) fn lesser(one: f64, other: f64) -> f64 {
    if one < other { one } else { other }
}
