//! Which samples are sources and which targets, and what each stands for.
//!
//! Searching from a source is what takes the time, and there are three designs:
//!
//! - Where that is cheap, every sample is both.
//! - Otherwise one of each two neighbouring samples is a source, and the other a target. A path counts the same from either
//!   end, so to the first order this errs exactly as the whole square does, for half of its searches.
//! - If there is no time even for that, all samples are targets, and each run of them gives one source, drawn by mass.

use bytemuck::{Pod, Zeroable};
use roundhouse_model::Coin;

use crate::estimate::{UNSEEN_CHANCE, UNSEEN_SAMPLES};
use crate::flow::{Flow, LANES};
use crate::layout::{Layout, Purpose};
use crate::margin::Margin;

/// Fewer cells than this make a job slower and not its sample smaller, as a city needs that many for its best thousand.
const CELLS_COUNTED_MIN: usize = 3;

/// A vertex of the core, and how many vertices it stands for.
#[derive(Clone, Copy)]
struct Sample {
    vertex: u32,
    mass: u32,
}

pub(super) struct Strata {
    /// How many sources there are.
    pub count: usize,
    /// The samples that may be sources, along the order.
    samples: Vec<Sample>,
    /// The error of both ends together, for an error of 1 from the sources.
    both_ends: f64,
    /// The most vertices that all draws may have missed: see [`unseen_max`].
    unseen: u64,
    source_coin: Coin,
    noise_coin: Coin,
}

/// What the error bound needs to know of the strata.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Spread {
    pub sources: u64,
    both_ends: f64,
    /// The share of all vertices that a source stands for, as a vertex finds it on average.
    coarseness: f64,
    unseen: u64,
}

/// The number of ordered pairs, which scores are divided by.
pub(super) fn pair_count(vertices: u64) -> f64 {
    vertices as f64 * (vertices as f64 - 1.0)
}

impl Strata {
    /// What it takes for a vertex of the core.
    pub const VERTEX_BYTES: usize = size_of::<Sample>();

    /// Chooses among those `vertices` that have a mass, and leaves in `masses` what they stand for as targets. A search
    /// visits `core_size` vertices and edges.
    pub fn new(vertices: &[u32], masses: &mut [u32], core_size: u64, layout: Layout, batch: u64) -> Self {
        let [source_coin, noise_coin] = [Purpose::Source, Purpose::Noise].map(|it| layout.coin(it).with(batch));
        let mut samples = Vec::with_capacity(vertices.len());
        samples.extend(vertices.iter().map(|&vertex| Sample { vertex, mass: masses[vertex as usize] }));
        samples.retain(|sample| sample.mass > 0);
        let (all, affordable_alone) = (samples.len() as u64, layout.effort.visits_per_cell / core_size);
        let affordable =
            (affordable_alone * layout.cells.max(CELLS_COUNTED_MIN) as u64).max(layout.effort.sources_min).min(all);
        if all > affordable_alone && affordable >= all / 2 {
            // A sample counts whether it becomes a source or a target.
            let unseen = unseen_max(samples.iter().map(|sample| u64::from(sample.mass)));
            halve(&mut samples, masses, source_coin.with(all));
            let both_ends = std::f64::consts::SQRT_2;
            return Self { count: samples.len(), samples, both_ends, unseen, source_coin, noise_coin };
        }
        // A source is also a target, and errs twice in the same way.
        let both_ends = 1.0 + (affordable as f64 / all as f64).sqrt();
        let strata = Self { count: affordable as usize, samples, both_ends, unseen: 0, source_coin, noise_coin };
        Self { unseen: unseen_max((0..strata.count).map(|at| strata.mass(at))), ..strata }
    }

    fn run(&self, at: usize) -> &[Sample] {
        &self.samples[at * self.samples.len() / self.count..(at + 1) * self.samples.len() / self.count]
    }

    fn mass(&self, at: usize) -> u64 {
        self.run(at).iter().map(|sample| u64::from(sample.mass)).sum()
    }

    pub fn source(&self, at: usize) -> u32 {
        let mut ticket = self.source_coin.below(at as u64, self.mass(at)) as i64;
        let is_drawn = |sample: &&Sample| {
            ticket -= i64::from(sample.mass);
            ticket < 0
        };
        self.run(at).iter().find(is_drawn).expect("the ticket is below the mass").vertex
    }

    /// What a source sends to a target of mass 1. It and its neighbour get opposite noise, as wide as both their errors.
    pub fn unit(&self, at: usize) -> Flow {
        let (mass, other_mass) = (self.mass(at), (at ^ 1 < self.count).then(|| self.mass(at ^ 1)));
        let size = other_mass.map_or(0.0, |other| ((mass * mass + other * other) as f32 / 2.0).sqrt());
        let signs = self.noise_coin.toss(at as u64 / 2);
        let noise = std::array::from_fn(|lane| if (signs >> lane) & 1 == at as u64 & 1 { size } else { -size });
        Flow { pairs: mass as f64, noise }
    }

    pub fn spread(&self, vertices: u64) -> Spread {
        let share = |at: usize| self.mass(at) as f64 / vertices as f64;
        let coarseness = (0..self.count).map(|at| share(at) * share(at)).sum();
        Spread { sources: self.count as u64, both_ends: self.both_ends, coarseness, unseen: self.unseen }
    }
}

/// The size from which any set of vertices gets a sample, but for [`UNSEEN_CHANCE`], if one is drawn from each of `masses`.
///
/// Strata are even in their edges, so some have many times the vertices of others. A set hides best in those: it takes
/// the top off the largest, level by level.
fn unseen_max(masses: impl Iterator<Item = u64> + Clone) -> u64 {
    let (mut level, mut chance, mut unseen) = (masses.clone().max().unwrap_or(0), 1.0, 0);
    while level > 1 {
        let lower = level - level.div_ceil(128);
        for left in masses.clone().filter(|&mass| mass > lower).map(|mass| mass.min(level)) {
            (chance, unseen) = (chance * lower as f64 / left as f64, unseen + left - lower);
            if chance < UNSEEN_CHANCE {
                return unseen;
            }
        }
        level = lower;
    }
    unseen
}

/// Of each two samples, keeps one as a source and leaves the other a target, both with twice their mass.
fn halve(samples: &mut Vec<Sample>, masses: &mut [u32], coin: Coin) {
    for at in 0..samples.len() / 2 {
        let first = coin.below(at as u64, 2) as usize;
        let (source, target) = (samples[2 * at + first], samples[2 * at + 1 - first]);
        (masses[source.vertex as usize], masses[target.vertex as usize]) = (0, 2 * target.mass);
        samples[at] = Sample { mass: 2 * source.mass, ..source };
    }
    // An odd one out stays both.
    samples.drain(samples.len() / 2..samples.len() / 2 * 2);
}

impl Spread {
    /// Student's t for as many degrees of freedom as there are lanes, and 5% in each tail.
    const DEVIATIONS: f64 = 1.94;

    /// That of the score which has this `flow`, in a graph of `vertices`.
    pub fn margin(&self, vertices: u64, flow: &Flow) -> Margin {
        let variance = flow.noise.iter().map(|&noise| f64::from(noise) * f64::from(noise)).sum::<f64>() / LANES as f64;
        // Two neighbouring sources that agree make no noise, though either may have missed some of its stratum.
        Margin::new(Self::DEVIATIONS * self.both_ends * variance.sqrt() / pair_count(vertices) + self.coarseness)
    }

    /// The bound for a graph of `vertices`, in which one more lane of noise would stay under `noise`.
    pub fn error_bound(&self, vertices: u64, noise: f64) -> f64 {
        // No noise shows the pairs within a stratum, or a small part of the graph that no sample fell in. That part
        // may be scattered over many strata, as the order is only a hint, and its paths count in both directions.
        let unseen_share = (UNSEEN_SAMPLES * self.coarseness).max(self.unseen as f64 / vertices as f64);
        (self.both_ends * noise / pair_count(vertices) + 2.0 * unseen_share).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::unseen_max;

    #[test]
    fn a_set_hides_in_the_largest_strata() {
        let unseen = |large: &[u64]| unseen_max([100; 1_000].iter().chain(large).copied());
        assert_eq!(unseen(&[]), 349);
        // All but 3% of one stratum, or all but 17% of each of two.
        assert!((9_700..9_710).contains(&unseen(&[10_000])));
        assert!((16_536..16_570).contains(&unseen(&[10_000; 2])));
        assert_eq!(unseen_max([1; 1_000].into_iter()), 0);
    }
}
