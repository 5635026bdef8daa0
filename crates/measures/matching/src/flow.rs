//! The heaviest matching with capacities in a graph that fits in memory, by successive shortest paths.
//!
//! This is the Hungarian method. Loads are added one at a time. Each runs Dijkstra's search over the carriers, at costs that
//! their potentials keep positive, to the cheapest way of making room: a spare place, or a load that goes without.
//!
//! Work is bounded. A search that has used its share stops at the best way that it has found, so the result is always a
//! matching, and is the heaviest unless that happened.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use roundhouse_model::FormatVersion;
use roundhouse_rounds::end_if_unwanted;

pub const NONE: u32 = u32::MAX;
/// All searches together may always look at so many offers, which takes about a millisecond.
const WORK_MIN: usize = 1 << 18;
/// A search also stops when so many carriers are waiting, which bounds its memory.
const QUEUE_LEN_MAX: usize = 4096;
/// From this format on, a thorough search of up to twice so many offers is never stopped so. Each of them queues one carrier at most.
const SMALL_PROBLEMS_QUEUE_ALL: FormatVersion = FormatVersion(18);

/// What the search needs of an offer.
pub trait Edge: Copy {
    fn carrier(self) -> u32;

    fn value(self) -> i64;

    /// Whether it gets the [`Problem::bonus`].
    fn is_favoured(self) -> bool {
        false
    }
}

pub struct Problem<E> {
    /// Where each load's offers begin, and then where the last one's end.
    pub starts: Vec<u32>,
    pub offers: Vec<E>,
    /// What a favoured offer is worth beyond its value.
    pub bonus: i64,
}

#[derive(Clone, Copy)]
struct Carrier {
    potential: i64,
    distance: i64,
    /// The load and the offer by which the search came.
    via: [u32; 2],
    first_load: u32,
    spare: u32,
}

#[derive(Clone, Copy)]
struct Load {
    offer: u32,
    /// Its neighbours in its carrier's list.
    previous: u32,
    next: u32,
}

/// How a search ends.
#[derive(Clone, Copy)]
enum End {
    Dropped { load: u32 },
    Spare { carrier: u32 },
}

struct Flow<'a, E> {
    problem: &'a Problem<E>,
    carriers: Vec<Carrier>,
    loads: Vec<Load>,
    seen: Vec<u32>,
    queue: BinaryHeap<Reverse<(i64, u32)>>,
    /// Whether a full queue drops its outdated entries, rather than ending the search at once.
    is_thorough: bool,
    queue_len_max: usize,
    /// Whether any search was cut short.
    was_cut: bool,
}

impl<E: Edge> Problem<E> {
    #[inline]
    fn value(&self, offer: E) -> i64 {
        offer.value() + i64::from(offer.is_favoured()) * self.bonus
    }

    pub fn offers_of(&self, load: u32) -> std::ops::Range<u32> {
        self.starts[load as usize]..self.starts[load as usize + 1]
    }

    /// The offer that each load takes, or [`NONE`]. Loads are added in `order`, and those that are not in it take none.
    ///
    /// All searches together look at each offer about `looks` times at most.
    pub fn solve(
        &self,
        capacities: impl Iterator<Item = u32>,
        order: impl Iterator<Item = u32>,
        looks: usize,
    ) -> Vec<u32> {
        let loads = self.run(capacities, order, self.offers.len() * looks + WORK_MIN, 256 * looks).loads;
        loads.iter().map(|load| load.offer).collect()
    }

    /// The same in so much `work` in all, each carrier's potential, and whether a search was cut short. If not, those prices prove the matching best.
    pub fn solve_priced(
        &self,
        capacities: impl Iterator<Item = u32>,
        order: impl Iterator<Item = u32>,
        work: usize,
    ) -> (Vec<u32>, Vec<i64>, bool) {
        let Flow { loads, carriers, was_cut, .. } = self.run(capacities, order, work, usize::MAX);
        (
            loads.iter().map(|load| load.offer).collect(),
            carriers.iter().map(|carrier| carrier.potential).collect(),
            was_cut,
        )
    }

    fn run(
        &self,
        capacities: impl Iterator<Item = u32>,
        order: impl Iterator<Item = u32>,
        mut work_left: usize,
        search_max: usize,
    ) -> Flow<'_, E> {
        let carrier = |spare| Carrier { potential: 0, distance: i64::MAX, via: [NONE; 2], first_load: NONE, spare };
        let loads = vec![Load { offer: NONE, previous: NONE, next: NONE }; self.starts.len() - 1];
        let (carriers, (seen, queue)) = (capacities.map(carrier).collect(), Default::default());
        let is_thorough = search_max == usize::MAX;
        let is_small = self.offers.len() <= 2 * QUEUE_LEN_MAX && FormatVersion::in_use() >= SMALL_PROBLEMS_QUEUE_ALL;
        let queue_len_max = if is_thorough && is_small { usize::MAX } else { QUEUE_LEN_MAX };
        let mut flow = Flow { problem: self, carriers, loads, seen, queue, is_thorough, queue_len_max, was_cut: false };
        for load in order {
            end_if_unwanted();
            // Most searches are short, so one may take a good part of what all the rest have.
            let work = flow.add(load, (work_left / 64).clamp(64, search_max));
            work_left = work_left.saturating_sub(work);
        }
        flow
    }
}

impl<E: Edge> Flow<'_, E> {
    /// Adds a load, looking at about `work_max` offers at most. Returns how many it did.
    fn add(&mut self, start: u32, work_max: usize) -> usize {
        let mut best = (0, End::Dropped { load: start });
        let (mut work, mut reach) = (self.relax(start, i64::MIN, 0, &mut best), None);
        while let Some(Reverse((distance, carrier))) = self.queue.pop()
            && distance < best.0
        {
            if work >= work_max || self.queue.len() >= self.queue_len_max {
                reach = Some(distance);
                break;
            }
            let Carrier { potential, distance: least, first_load: mut load, .. } = self.carriers[carrier as usize];
            while load != NONE && distance == least && work < work_max && self.queue.len() < self.queue_len_max {
                let Load { offer, next, .. } = self.loads[load as usize];
                work += self.relax(
                    load,
                    distance,
                    distance + self.problem.value(self.problem.offers[offer as usize]) - potential,
                    &mut best,
                );
                load = next;
            }
            self.was_cut |= load != NONE && distance == least;
        }
        self.augment(best.1);
        self.was_cut |= reach.is_some();
        let reach = reach.unwrap_or(best.0);
        for carrier in self.seen.drain(..) {
            let carrier = &mut self.carriers[carrier as usize];
            carrier.potential += if carrier.spare == 0 { (reach - carrier.distance).max(0) } else { 0 };
            carrier.distance = i64::MAX;
        }
        self.queue.clear();
        work
    }

    /// Looks at the offers of a load that the search has come to at `distance`. Dropping it would cost `base`.
    #[inline]
    fn relax(&mut self, load: u32, distance: i64, base: i64, best: &mut (i64, End)) -> usize {
        if base < best.0 {
            *best = (base, End::Dropped { load });
        }
        let offers = self.problem.offers_of(load);
        for at in offers.clone() {
            let offer = self.problem.offers[at as usize];
            let carrier = &mut self.carriers[offer.carrier() as usize];
            // After a search that was cut short, a cost may be negative. Counting it as zero keeps paths free of cycles.
            let through = (base - self.problem.value(offer) + carrier.potential).max(distance);
            if through < best.0 && through < carrier.distance {
                if carrier.distance == i64::MAX {
                    self.seen.push(offer.carrier());
                }
                (carrier.distance, carrier.via) = (through, [load, at]);
                if carrier.spare > 0 {
                    *best = (through, End::Spare { carrier: offer.carrier() });
                } else {
                    self.queue.push(Reverse((through, offer.carrier())));
                }
            }
        }
        if self.is_thorough && self.queue.len() >= self.queue_len_max {
            self.queue.retain(|&Reverse((distance, carrier))| distance == self.carriers[carrier as usize].distance);
        }
        offers.len()
    }

    fn augment(&mut self, end: End) {
        let mut vacated = match end {
            End::Dropped { load } => self.unassign(load),
            End::Spare { carrier } => Some(carrier),
        };
        while let Some(at) = vacated {
            let [load, offer] = self.carriers[at as usize].via;
            vacated = self.unassign(load);
            let carrier = &mut self.carriers[at as usize];
            let next = std::mem::replace(&mut carrier.first_load, load);
            carrier.spare -= 1;
            self.loads[load as usize] = Load { offer, previous: NONE, next };
            self.loads.get_mut(next as usize).into_iter().for_each(|next| next.previous = load);
        }
    }

    /// Takes a load off its carrier, which it returns.
    fn unassign(&mut self, load: u32) -> Option<u32> {
        let Load { offer, previous, next } = self.loads[load as usize];
        let at = self.problem.offers.get(offer as usize)?.carrier();
        self.loads[load as usize].offer = NONE;
        self.carriers[at as usize].spare += 1;
        self.loads.get_mut(next as usize).into_iter().for_each(|next| next.previous = previous);
        match self.loads.get_mut(previous as usize) {
            Some(previous) => previous.next = next,
            None => self.carriers[at as usize].first_load = next,
        }
        Some(at)
    }
}
