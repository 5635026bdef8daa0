//! Which samples are sources, and what each stands for.
//!
//! All samples are targets. If there is no time for all to be sources too, each run of them gives one, drawn by mass.

use roundhouse_model::Coin;

use crate::flow::Flow;
use crate::layout::{Layout, Purpose};

pub(super) struct Strata<'a> {
    /// How many sources there are.
    pub count: usize,
    /// The samples, along the order.
    targets: Vec<u32>,
    masses: &'a [u32],
    source_coin: Coin,
    noise_coin: Coin,
}

/// What the error bound needs to know of the strata.
pub(super) struct Spread {
    pub sources: u64,
    targets: u64,
    /// The share of all ordered pairs that lie within the stratum of one source.
    coarseness: f64,
}

/// The number of ordered pairs, which scores are divided by.
pub(super) fn pair_count(vertices: u64) -> f64 {
    vertices as f64 * (vertices as f64 - 1.0)
}

impl<'a> Strata<'a> {
    /// Up to `count_max` strata, of those `vertices` that have a mass.
    pub fn new(vertices: &[u32], masses: &'a [u32], count_max: usize, layout: Layout, batch: u64) -> Self {
        let mut targets = vertices.to_vec();
        targets.retain(|&vertex| masses[vertex as usize] > 0);
        let [source_coin, noise_coin] = [Purpose::Source, Purpose::Noise].map(|it| layout.coin(it).with(batch));
        Self { count: count_max.min(targets.len()), targets, masses, source_coin, noise_coin }
    }

    fn samples(&self, at: usize) -> &[u32] {
        &self.targets[at * self.targets.len() / self.count..(at + 1) * self.targets.len() / self.count]
    }

    fn mass(&self, at: usize) -> u64 {
        self.samples(at).iter().map(|&vertex| u64::from(self.masses[vertex as usize])).sum()
    }

    pub fn source(&self, at: usize) -> u32 {
        let mut ticket = self.source_coin.below(at as u64, self.mass(at)) as i64;
        let is_drawn = |vertex: &u32| {
            ticket -= i64::from(self.masses[*vertex as usize]);
            ticket < 0
        };
        self.samples(at).iter().copied().find(is_drawn).expect("the ticket is below the mass")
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
        let within = (0..self.count).map(|at| pair_count(self.mass(at))).sum::<f64>();
        let coarseness = within / pair_count(vertices);
        Spread { sources: self.count as u64, targets: self.targets.len() as u64, coarseness }
    }
}

impl Spread {
    /// The bound for a graph of `vertices`, in which one more lane of noise would stay under `noise`.
    pub fn error_bound(&self, vertices: u64, noise: f64) -> f64 {
        // The noise is that of the sources alone. Where they are also the targets, each errs twice in the same way.
        let both_ends = 1.0 + (self.sources as f64 / self.targets as f64).sqrt();
        // No noise shows the pairs within a stratum, or a small part of the graph that no sample fell in.
        (both_ends * noise / pair_count(vertices) + 2.0 * self.coarseness).min(1.0)
    }
}
