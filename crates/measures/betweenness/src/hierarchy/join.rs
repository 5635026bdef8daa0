//! Sending from origins to destinations. Each destination keeps a list of its peaks, and a [`Convoy`] of origins looks through that.
//!
//! The peak that is best for one origin mostly beats nearly all others for the whole convoy, which one comparison each proves.
//! Only the few that are left are tried lane by lane.

use super::convoy::{Convoy, FAR, LANES, lesser};
use super::order::NONE;
use super::{Hierarchy, Load};
use crate::way::Way;

/// Unless all destinations are taken at once, there must be room for so many. Every origin climbs again for each such group.
const GROUP_LEN_MIN: usize = 128;

/// An ancestor of a destination, at which a shortest path to that may turn.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Peak {
    rank: u32,
    distance: f64,
}

/// How many paths lead down from a peak, and what has been sent along them.
struct Descent<T> {
    paths: f64,
    load: T,
}

#[derive(Clone, Copy)]
struct Destination {
    rank: u32,
    /// Where its peaks are, of which the highest comes first.
    start: u32,
    end: u32,
}

/// A peak that a convoy reaches too.
#[derive(Clone, Copy, Default)]
struct Meeting {
    place: u32,
    slot: u32,
    distance: f64,
    /// A bit for each origin whose shortest paths turn here, once that is known.
    lanes: u32,
}

impl Meeting {
    #[inline(always)]
    fn lanes(mut self) -> impl Iterator<Item = usize> {
        std::iter::from_fn(move || {
            let lane = std::num::NonZero::new(self.lanes)?.trailing_zeros();
            self.lanes &= self.lanes - 1;
            Some(lane as usize)
        })
    }
}

/// Those of a `destination` with the convoy that has these `slots`. Its further peaks are no origin's ancestors.
#[inline(always)]
fn meetings_of(destination: Destination, peaks: &[Peak], slots: &[u32]) -> impl Iterator<Item = Meeting> {
    let own = peaks[destination.start as usize..destination.end as usize].iter().zip(destination.start..);
    let all =
        own.map(|(&Peak { rank, distance }, place)| Meeting { place, slot: slots[rank as usize], distance, lanes: 0 });
    all.take_while(|meeting| meeting.slot != NONE)
}

/// As many destinations as there is room for.
pub(crate) struct Destinations<'a, T> {
    hierarchy: &'a mut Hierarchy<T>,
    /// The way in which origins climb.
    way: Way,
    all: Vec<Destination>,
    peaks: Vec<Peak>,
    descents: Vec<Descent<T>>,
    meetings: Vec<Meeting>,
    /// What each origin of the convoy sends for an amount of 1.
    units: [T; LANES],
}

impl<T: Load> Hierarchy<T> {
    /// Takes the first of the `vertices` as destinations, or in the other `way` as the places from which all is sent.
    pub fn aim(&mut self, vertices: &[u32], way: Way) -> Option<Destinations<'_, T>> {
        let Self { ranks, nodes, arcs, climber, free_bytes, .. } = self;
        let (height, own_bytes) = (climber.height(), size_of::<Destination>());
        let count_max = vertices.len().min(*free_bytes / 8 / own_bytes);
        let peak_bytes = size_of::<Peak>() + size_of::<Descent<T>>();
        let capacity = ((*free_bytes - count_max * own_bytes) / peak_bytes).min(count_max * height).min(1 << 31);
        let (mut peaks, mut descents) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let mut all = Vec::with_capacity(count_max);
        for &vertex in &vertices[..count_max] {
            let (rank, start) = (ranks[vertex as usize], peaks.len() as u32);
            if peaks.len() + height > capacity {
                break;
            }
            climber.climb(rank, nodes, arcs, way.opposite())?;
            climber.correct(arcs, way.opposite())?;
            for (rank, distance, paths) in climber.ancestors().filter(|&(_, _, paths)| paths > 0.0) {
                peaks.push(Peak { rank, distance });
                descents.push(Descent { paths, load: T::default() });
            }
            all.push(Destination { rank, start, end: peaks.len() as u32 });
        }
        let (meetings, units) = (vec![Meeting::default(); height], [T::default(); LANES]);
        (all.len() >= vertices.len().min(GROUP_LEN_MIN)).then_some(Destinations {
            hierarchy: self,
            way,
            all,
            peaks,
            descents,
            meetings,
            units,
        })
    }
}

impl<T: Load> Destinations<'_, T> {
    pub(super) const DEPTH_BYTES: usize = size_of::<Meeting>();

    /// How many of the vertices it has taken.
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// Makes a convoy of the first few `origins`, each of which has its unit. Returns how many those are.
    pub fn depart(&mut self, origins: impl Iterator<Item = (u32, T)>) -> Option<usize> {
        self.return_to_origins();
        let Hierarchy { ranks, nodes, arcs, climber, convoy, .. } = &mut *self.hierarchy;
        let ranks = origins.zip(&mut self.units).map(|((origin, unit), own)| {
            *own = unit;
            ranks[origin as usize]
        });
        convoy.form(ranks, climber, (nodes, arcs), self.way)
    }

    /// Sends from each origin of the convoy so many times its unit to the destination at `place`.
    #[inline]
    pub fn send_from_all(&mut self, place: usize, amount: u32) {
        let (destination, convoy, meetings) = (self.all[place], &mut self.hierarchy.convoy, &mut self.meetings[..]);
        let (mut count, mut best, mut shortest) = (0, 0, f64::INFINITY);
        for meeting in meetings_of(destination, &self.peaks, &convoy.slots) {
            let length = convoy.middles[meeting.slot as usize] + meeting.distance;
            if length < shortest {
                (best, shortest) = (count, length);
            }
            (meetings[count], count) = (meeting, count + 1);
        }
        let (best, mut kept) = (meetings[best], 0);
        for at in 0..count {
            let meeting = meetings[at];
            let may_win = convoy.lead(meeting.slot, best.slot) <= best.distance - meeting.distance;
            (meetings[kept], kept) = (meeting, kept + usize::from(may_win));
        }

        let (mut least, mut all_paths) = ([FAR / 2.0; LANES], [0.0; LANES]);
        for meeting in &meetings[..kept] {
            for (least, distance) in least.iter_mut().zip(&convoy.stops[meeting.slot as usize].distances) {
                *least = lesser(distance + meeting.distance, *least);
            }
        }
        let mut count = 0;
        for at in 0..kept {
            let mut meeting = meetings[at];
            let stop = &convoy.stops[meeting.slot as usize];
            let is_tight = |lane: usize| stop.distances[lane] + meeting.distance == least[lane];
            meeting.lanes = (0..LANES).fold(0, |lanes, lane| lanes | u32::from(is_tight(lane)) << lane);
            (meetings[count], count) = (meeting, count + usize::from(meeting.lanes != 0));
        }
        for meeting in &meetings[..count] {
            let (stop, down) = (&convoy.stops[meeting.slot as usize], self.descents[meeting.place as usize].paths);
            meeting.lanes().for_each(|lane| all_paths[lane] += stop.paths[lane] * down);
        }
        (0..count).for_each(|at| self.turn(destination, self.meetings[at], amount, |lane| all_paths[lane]));
    }

    /// The same from the origin in one `lane`. Returns the length of its paths, if it has any.
    #[inline]
    pub fn send_from(&mut self, lane: usize, place: usize, amount: u32) -> Option<u64> {
        let (destination, convoy) = (self.all[place], &self.hierarchy.convoy);
        let (mut count, mut least) = (0, FAR / 2.0);
        for meeting in meetings_of(destination, &self.peaks, &convoy.slots) {
            let length = convoy.stops[meeting.slot as usize].distances[lane] + meeting.distance;
            if length <= least {
                count = if length < least { 0 } else { count };
                (self.meetings[count], count, least) = (Meeting { lanes: 1 << lane, ..meeting }, count + 1, length);
            }
        }
        let paths = |it: &Meeting| convoy.stops[it.slot as usize].paths[lane] * self.descents[it.place as usize].paths;
        let all_paths: f64 = self.meetings[..count].iter().map(paths).sum();
        (0..count).for_each(|at| self.turn(destination, self.meetings[at], amount, |_| all_paths));
        (count > 0).then_some(least as u64)
    }

    /// Gives a peak its shares of an `amount` from each origin that has shortest paths over it, of which that has `all_paths`.
    #[inline(always)]
    fn turn(&mut self, destination: Destination, meeting: Meeting, amount: u32, all_paths: impl Fn(usize) -> f64) {
        let Hierarchy { convoy: Convoy { stops, origins, .. }, loads, .. } = &mut *self.hierarchy;
        let (stop, descent) = (&mut stops[meeting.slot as usize], &mut self.descents[meeting.place as usize]);
        let mut passing = T::default();
        for lane in meeting.lanes().filter(|&lane| origins[lane] != destination.rank) {
            let share = f64::from(amount) * (stop.paths[lane] * descent.paths / all_paths(lane));
            stop.turning[lane] += share;
            if origins[lane] == stop.rank {
                descent.load.add(&self.units[lane], share)
            } else {
                passing.add(&self.units[lane], share)
            }
        }
        descent.load.add(&passing, 1.0);
        if stop.rank != destination.rank {
            loads.vertices[stop.rank as usize].add(&passing, 1.0);
        }
    }

    /// Takes what the convoy has sent from the peaks down to its origins, which ends it.
    fn return_to_origins(&mut self) {
        let Hierarchy { nodes, arcs, loads, climber, convoy, .. } = &mut *self.hierarchy;
        let origins = std::mem::replace(&mut convoy.origins, [NONE; LANES]);
        for (lane, origin) in origins.into_iter().enumerate().filter(|&(_, origin)| origin != NONE) {
            climber.climb(origin, nodes, arcs, self.way).expect("it has climbed before");
            for (&rank, peaking) in climber.line.iter().zip(&mut climber.peaking) {
                let stop = convoy.stops.get(convoy.slots[rank as usize] as usize);
                peaking.add(&self.units[lane], stop.map_or(0.0, |stop| stop.turning[lane]));
            }
            climber.descend(arcs, self.way, loads);
        }
    }

    /// Takes all that has been sent from the peaks down to both ends.
    pub fn deliver(mut self) {
        self.return_to_origins();
        let Hierarchy { nodes, arcs, loads, climber, .. } = self.hierarchy;
        for Destination { rank, start, end } in self.all {
            climber.climb(rank, nodes, arcs, self.way.opposite()).expect("it has climbed before");
            for at in start as usize..end as usize {
                climber.peaking[nodes[self.peaks[at].rank as usize].depth as usize] = self.descents[at].load;
            }
            climber.descend(arcs, self.way.opposite(), loads);
        }
    }
}
