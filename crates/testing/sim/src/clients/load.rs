//! The random updates that producers send.

use fastrand::Rng;
use roundhouse_model::{Op, Update, mix};

use super::Shared;
use crate::pick::pick;

/// What producers send. They all change the same few vertices, so that the order of their requests shows in the graph.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Load {
    /// The number of vertices on each side.
    pub(crate) vertices: u64,
    /// The number of vertices of the routes, if a third of the requests are to change those.
    pub(crate) depots: Option<u64>,
    /// Each producer first joins every two of this many further depots.
    pub(crate) joined_depots: u64,
    /// Whether the producer first inserts so many edges that the matching is no longer solved whole.
    pub(crate) has_ballast: bool,
    /// The most updates in seven requests of eight.
    pub(crate) usual_updates_max: usize,
    /// The most in the eighth.
    pub(crate) rare_updates_max: usize,
    /// The longest pause between two requests of one producer.
    pub(crate) rest_ms_max: u64,
    /// The heaviest edge of the matching's graph.
    pub(crate) weight_max: u32,
    /// Whether capacities are set too, and dispatchers claim pairs.
    pub(crate) has_fleets: bool,
    /// The longest duration, if claims have any, and vertices are cleared, expired and retired.
    pub(crate) ttl_ms_max: Option<u32>,
    /// Whether dispatchers also send lists of claims with groups, and decline if there are durations.
    pub(crate) has_ticks: bool,
}

impl Load {
    /// Low numbers come up far more often than high ones.
    pub(crate) fn vertex(self, rng: &mut Rng) -> u64 {
        let bound = rng.u64(1..=self.vertices);
        mix(rng.u64(..bound))
    }

    pub(super) fn updates(self, shared: &mut Shared) -> Vec<Update> {
        let Shared { rng, pairs, .. } = shared;
        let count_max = if rng.u8(..8) == 0 { self.rare_updates_max } else { self.usual_updates_max };
        let count = rng.usize(1..=count_max);
        let is_storm = rng.u8(..8) == 0;
        let update = |_| match (rng.u8(..100), rng.choice(pairs.iter())) {
            (roll, Some(&(left, right))) if roll < 15 || is_storm => Update::delete(left, right),
            (15..25, _) => Update::delete(self.vertex(rng), self.vertex(rng)),
            (25..27, _) => Update::on_vertex(Op::DeleteLeft, self.vertex(rng)),
            (27..29, _) => Update::on_vertex(Op::DeleteRight, self.vertex(rng)),
            (37..52, pair) if let Some(ttl_ms_max) = self.ttl_ms_max => {
                let edge = pair.copied().filter(|_| rng.bool()).unwrap_or((self.vertex(rng), self.vertex(rng)));
                timed_update(edge, ttl_ms_max, rng)
            }
            (29..37, _) if self.has_fleets => {
                Update::capacity(self.vertex(rng), pick(rng, &[0, 1, 1, 2, 2, 3, 1_000_000]))
            }
            _ if self.weight_max > 1 => {
                Update::weighted(self.vertex(rng), self.vertex(rng), rng.u32(1..=self.weight_max))
            }
            _ => Update::insert(self.vertex(rng), self.vertex(rng)),
        };
        (0..count).map(update).collect()
    }
}

/// A few light stars, which cost the checkers little. Storms may wear them down to a graph that is small again.
pub(super) fn ballast() -> Vec<Update> {
    (0..8_300).map(|number| Update::insert(number % 4, 4 + number)).collect()
}

fn timed_update((left, right): (u64, u64), ttl_ms_max: u32, rng: &mut Rng) -> Update {
    let ops = [Op::ClearLeft, Op::ClearRight, Op::ExpireLeft, Op::ExpireRight];
    let op = if rng.u8(..4) > 0 { pick(rng, &ops) } else { pick(rng, &[Op::RetireLeft, Op::RetireRight, Op::Block]) };
    let update = match op {
        Op::Block => Update::on_edge(op, left, right),
        _ => Update::on_vertex(op, if op.is_on_right() { right } else { left }),
    };
    if op.needs_term() { update.lasting(rng.u32(1..=ttl_ms_max)) } else { update }
}

/// Few weights, so that shortest paths tie.
pub(super) fn route_updates(depots: u64, rng: &mut Rng) -> Vec<Update> {
    let count = rng.usize(1..=20);
    let update = |_| {
        let a = rng.u64(..depots);
        let (a, b) = (mix(a), mix((a + rng.u64(1..depots)) % depots));
        match rng.u8(..20) {
            0 => Update::on_vertex(Op::DeleteVertex, a),
            1..6 => Update::delete(a, b),
            _ => Update { weight: rng.u32(1..=3), ..Update::insert(a, b) },
        }
    };
    (0..count).map(update).collect()
}
