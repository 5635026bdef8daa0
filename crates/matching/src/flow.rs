//! The heaviest matching with capacities in a graph that fits in memory, by successive shortest paths.
//!
//! This is the Hungarian method. Loads are added one at a time. Each runs Dijkstra's search over the carriers, at costs that
//! their potentials keep positive, to the cheapest way of making room: a spare place, or a load that goes without.
//!
//! Work is bounded. A search that has used its share stops at the best way that it has found, so the result is always a
//! matching, and is the heaviest unless that happened.
//!
//! How many loads a solver holds decides how well a storm is repaired, so all that only a search needs is kept with the search.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::weight::Weight;
use crate::word::{Word, packed};

pub const NONE: u32 = u32::MAX;
/// All searches together may always look at so many offers, which takes about a millisecond.
const WORK_MIN: usize = 1 << 18;

/// The memory that solving takes for each load and each carrier, beside the offers.
pub const LOAD_BYTES: usize = 4 + size_of::<Load>();
pub const CARRIER_BYTES: usize = Carrier::BYTES;
/// The same for each carrier that one search can reach.
const REACHED_BYTES: usize = size_of::<Reached>() + size_of::<(i64, u16)>();

packed! {
    /// An edge of a load.
    Offer<W> {
        /// Its carrier (23), whether it is a pair (1), and its cost (8).
        bits: u32,
        weight: W,
    }
}

impl<W: Weight> Offer<W> {
    pub fn new(carrier: u32, weight: W, cost: u8, is_paired: bool) -> Self {
        Self { bits: (carrier << 9) | (u32::from(is_paired) << 8) | u32::from(cost), weight }
    }

    #[inline]
    pub fn carrier(self) -> u32 {
        self.bits >> 9
    }

    pub fn cost(self) -> u8 {
        self.bits as u8
    }

    pub fn is_paired(self) -> bool {
        self.bits & (1 << 8) != 0
    }

    #[inline]
    pub fn weight(self) -> u32 {
        self.weight.get()
    }
}

pub struct Problem<W> {
    /// Where each load's offers begin, and then where the last one's end.
    pub starts: Vec<u32>,
    pub offers: Vec<Offer<W>>,
}

/// What a solution may take.
#[derive(Clone, Copy)]
pub struct Limits {
    /// All searches together look at each offer about so many times at most.
    pub looks: usize,
    /// The memory of one search.
    pub search_bytes: usize,
}

packed! {
    Carrier {
        potential: i64,
        /// Its loads form a ring, in which a search starts after this one.
        last_load: u32,
        spare: u32,
        /// Its place among those that the search has reached, counted from 1.
        reached: u16,
    }
}

#[derive(Clone, Copy)]
struct Load {
    offer: u32,
    /// The next in its carrier's ring.
    next: u32,
}

/// A load, and the one before it in its carrier's ring.
#[derive(Clone, Copy)]
struct Listed {
    load: u32,
    before: u32,
}

#[derive(Clone, Copy)]
struct Reached {
    distance: i64,
    carrier: u32,
    /// The load and the offer by which the search came.
    from: Listed,
    offer: u32,
}

/// How a search ends.
#[derive(Clone, Copy)]
enum End {
    Dropped(Listed),
    Spare { carrier: u32 },
}

struct Flow<'a, W> {
    problem: &'a Problem<W>,
    factors: [u16; 512],
    carriers: Vec<Carrier>,
    loads: Vec<Load>,
    /// Neither of these grows. A search stops when one is full.
    reached: Vec<Reached>,
    queue: BinaryHeap<Reverse<(i64, u16)>>,
}

impl<W: Weight> Problem<W> {
    pub fn offers_of(&self, load: u32) -> std::ops::Range<u32> {
        self.starts[load as usize]..self.starts[load as usize + 1]
    }

    /// The offer that each load takes, or [`NONE`]. Loads are added in `order`, and those that are not in it take none.
    ///
    /// An offer is worth its weight times the `factor` for its cost and for whether it is a pair.
    pub fn solve(
        &self,
        capacities: impl Iterator<Item = u32>,
        order: impl Iterator<Item = u32>,
        factor: impl Fn(u8, bool) -> u16,
        limits: Limits,
    ) -> Vec<u32> {
        let reached_max = (limits.search_bytes / REACHED_BYTES).min(self.offers.len() + 1).min(u16::MAX.into());
        let mut flow = Flow {
            problem: self,
            factors: std::array::from_fn(|bits| factor(bits as u8, bits >= 256)),
            carriers: capacities.map(|spare| Carrier { potential: 0, last_load: NONE, spare, reached: 0 }).collect(),
            loads: vec![Load { offer: NONE, next: NONE }; self.starts.len() - 1],
            reached: Vec::with_capacity(reached_max),
            queue: BinaryHeap::with_capacity(reached_max),
        };
        let mut work_left = self.offers.len() * limits.looks + WORK_MIN;
        for load in order {
            // Most searches are short, so one may take a good part of what all the rest have.
            let work = flow.add(load, (work_left / 64).clamp(64, 256 * limits.looks));
            work_left = work_left.saturating_sub(work);
        }
        drop(flow.carriers);
        flow.loads.iter().map(|load| load.offer).collect()
    }
}

impl<W: Weight> Flow<'_, W> {
    #[inline]
    fn value(&self, offer: Offer<W>) -> i64 {
        i64::from(offer.weight()) * i64::from(self.factors[offer.bits as usize % 512])
    }

    #[inline]
    fn is_out_of_room(&self) -> bool {
        self.reached.len() == self.reached.capacity() || self.queue.len() == self.queue.capacity()
    }

    /// Adds a load, looking at about `work_max` offers at most. Returns how many it did.
    fn add(&mut self, load: u32, work_max: usize) -> usize {
        let start = Listed { load, before: NONE };
        let mut best = (0, End::Dropped(start));
        let (mut work, mut reach) = (self.relax(start, i64::MIN, 0, &mut best), None);
        while let Some(Reverse((distance, at))) = self.queue.pop()
            && distance < best.0
            && reach.is_none()
        {
            if work >= work_max || self.is_out_of_room() {
                reach = Some(distance);
                break;
            }
            let Reached { distance: least, carrier, .. } = self.reached[usize::from(at)];
            let Carrier { potential, last_load, .. } = self.carriers[carrier as usize];
            let mut before = last_load;
            while before != NONE && distance == least {
                let held = Listed { load: self.loads[before as usize].next, before };
                let base = distance + self.value(self.problem.offers[self.loads[held.load as usize].offer as usize])
                    - potential;
                work += self.relax(held, distance, base, &mut best);
                before = held.load;
                if before == last_load || work >= work_max {
                    // If a fleet has too many loads for one search, the next looks at others.
                    self.carriers[carrier as usize].last_load = before;
                    reach = (before != last_load).then_some(distance);
                    break;
                }
            }
        }
        self.augment(best.1);
        let reach = reach.unwrap_or(best.0);
        for Reached { distance, carrier, .. } in self.reached.drain(..) {
            let carrier = &mut self.carriers[carrier as usize];
            carrier.potential += if carrier.spare == 0 { (reach - distance).max(0) } else { 0 };
            carrier.reached = 0;
        }
        self.queue.clear();
        work
    }

    /// Looks at the offers of a load that the search has come to at `distance`. Dropping it would cost `base`.
    #[inline]
    fn relax(&mut self, from: Listed, distance: i64, base: i64, best: &mut (i64, End)) -> usize {
        if base < best.0 {
            *best = (base, End::Dropped(from));
        }
        let offers = self.problem.offers_of(from.load);
        for at in offers.clone() {
            let offer = self.problem.offers[at as usize];
            let (carrier, Carrier { potential, spare, reached, .. }) =
                (offer.carrier(), self.carriers[offer.carrier() as usize]);
            // After a search that was cut short, a cost may be negative. Counting it as zero keeps paths free of cycles.
            let through = (base - self.value(offer) + potential).max(distance);
            if through >= best.0 || self.is_out_of_room() {
                continue;
            }
            let way = Reached { distance: through, carrier, from, offer: at };
            match self.reached.get_mut(usize::from(reached).wrapping_sub(1)) {
                Some(known) if known.distance <= through => continue,
                Some(known) => *known = way,
                None => {
                    self.reached.push(way);
                    self.carriers[carrier as usize].reached = self.reached.len() as u16;
                }
            }
            if spare > 0 {
                *best = (through, End::Spare { carrier });
            } else {
                self.queue.push(Reverse((through, self.carriers[carrier as usize].reached - 1)));
            }
        }
        offers.len()
    }

    /// Each carrier on the way loses a load before it gains one, so its ring is still as the search saw it.
    fn augment(&mut self, end: End) {
        let mut vacated = match end {
            End::Dropped(listed) => self.unassign(listed),
            End::Spare { carrier } => Some(carrier),
        };
        while let Some(at) = vacated {
            let Reached { from, offer, .. } = self.reached[usize::from(self.carriers[at as usize].reached) - 1];
            vacated = self.unassign(from);
            let carrier = &mut self.carriers[at as usize];
            let next = self
                .loads
                .get_mut(carrier.last_load as usize)
                .map_or(from.load, |last| std::mem::replace(&mut last.next, from.load));
            self.loads[from.load as usize] = Load { offer, next };
            (carrier.last_load, carrier.spare) = (from.load, carrier.spare - 1);
        }
    }

    /// Takes a load off its carrier, which it returns.
    fn unassign(&mut self, Listed { load, before }: Listed) -> Option<u32> {
        let Load { offer, next } = self.loads[load as usize];
        let at = self.problem.offers.get(offer as usize)?.carrier();
        self.loads[load as usize].offer = NONE;
        self.loads[before as usize].next = next;
        let carrier = &mut self.carriers[at as usize];
        carrier.spare += 1;
        if carrier.last_load == load {
            carrier.last_load = if before == load { NONE } else { before };
        }
        Some(at)
    }
}
