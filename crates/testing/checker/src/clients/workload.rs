//! Seeded updates.
//!
//! All producers fight over the same few possible edges. A write that is applied twice, late or out of order then
//! changes the graph, which it would not if every write had edges of its own.

use fastrand::Rng;

use crate::record::Graph;
use crate::reference::{Update, mix};

/// How many different edges a left vertex or a depot can have.
const CHOICES: u64 = 5;

/// The size of the graphs that a load keeps changing.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Vertices on each side of `compat`.
    pub side: u64,
    /// Vertices of `routes`.
    pub depots: u64,
}

/// The id of a vertex: sparse, the same on both sides, and with the awkward values among the busiest.
pub fn vertex(index: u64) -> u64 {
    [0, u64::MAX, 7, 1 << 32, (1 << 53) + 1, 1 << 63].get(index as usize).copied().unwrap_or_else(|| mix(index))
}

impl Shape {
    /// The updates of one write: usually a few hundred, sometimes one, sometimes thousands.
    pub fn updates(self, graph: Graph, rng: &mut Rng) -> Vec<Update> {
        let count = match (graph, rng.u8(..50)) {
            (_, 0..10) => 1,
            (Graph::Compat, 10) => rng.u64(1000..6000),
            (Graph::Compat, _) => rng.u64(2..300),
            (Graph::Routes, _) => rng.u64(2..3 + self.depots / 8),
        };
        (0..count).map(|_| self.update(graph, rng)).collect()
    }

    pub fn update(self, graph: Graph, rng: &mut Rng) -> Update {
        if graph == Graph::Compat { self.compat_update(rng) } else { self.routes_update(rng) }
    }

    /// Most edges stay near their left vertex, which makes long alternating paths, and the rest go to a few hubs.
    fn compat_update(self, rng: &mut Rng) -> Update {
        let left = skewed(self.side, rng);
        let luck = mix(left * CHOICES + rng.u64(..CHOICES));
        let right = if luck.is_multiple_of(5) { luck / 5 % 12 } else { (left + luck / 5 % 7) % self.side };
        match rng.u8(..100) {
            0 => Update::DeleteLeft(vertex(left)),
            1 => Update::DeleteRight(vertex(skewed(self.side, rng))),
            2..40 => Update::Delete(vertex(left), vertex(right)),
            _ => Update::Insert(vertex(left), vertex(right), 1),
        }
    }

    /// A torus with holes. Small weights make ties, and the largest take distances past 32 bits.
    fn routes_update(self, rng: &mut Rng) -> Update {
        let (from, width) = (rng.u64(..self.depots), self.depots.isqrt());
        let to = (from + [1, 1, width, width, width + 1][rng.usize(..CHOICES as usize)]) % self.depots;
        let (u, v) = if rng.bool() { (vertex(from), vertex(to)) } else { (vertex(to), vertex(from)) };
        match rng.u8(..100) {
            0 => Update::DeleteVertex(u),
            1..30 => Update::Delete(u, v),
            30..36 => Update::Insert(u, v, u32::MAX - rng.u32(..2)),
            _ => Update::Insert(u, v, rng.u32(1..5)),
        }
    }
}

/// An index below `count`, the low ones far more often.
fn skewed(count: u64, rng: &mut Rng) -> u64 {
    (rng.f64().powi(2) * count as f64) as u64
}
