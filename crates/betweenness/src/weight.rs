//! What the updates of a job that has not begun yet have really added.
//!
//! A store knows which of its edges are new, but only the homes know which vertices are, and asking them takes a round.
//! So all cells name the vertices that one seeded coin picks, and the new ones among those stand for the rest. Like the
//! spread of edges over cells, this relies on the keyed hash.

use std::collections::BTreeSet;

use bytes::Bytes;
use roundhouse_rounds::Need;
use serde::{Deserialize, Serialize};

use crate::layout::Purpose;
use crate::room::{Room, Shape};
use crate::share::Share;

/// One vertex in so many is picked.
const VERTICES_PER_PICK: u64 = 128;
/// How many standard deviations the count of picks is given. It falls further short once in a billion weighings.
const DEVIATIONS: u64 = 6;
/// The most known vertices that a cell names. The others then count as new.
const KNOWN_MAX: usize = 1 << 14;

/// One cell's part.
#[derive(Serialize, Deserialize)]
struct Weight {
    /// The whole graph before the job.
    shape: [u64; 3],
    /// The edges that are new here, even if they were deleted again.
    added: u64,
    /// The picked ends of those.
    touched: BTreeSet<u64>,
    /// The picked vertices whose home this is.
    known: Vec<u64>,
}

/// The weight of one cell.
pub(crate) fn of(share: &Share) -> Bytes {
    let coin = share.layout.coin(Purpose::Weight);
    let is_picked = |&vertex: &u64| coin.below(vertex, VERTICES_PER_PICK) == 0;
    let added = share.store.table().iter().filter(|edge| edge.is_new());
    let weight = Weight {
        shape: bytemuck::cast(share.shape),
        added: added.clone().count() as u64,
        touched: added.flat_map(|edge| [edge.a, edge.b]).filter(is_picked).collect(),
        known: share.directory.table().iter().map(|resident| resident.id).filter(is_picked).take(KNOWN_MAX).collect(),
    };
    postcard::to_stdvec(&weight).expect("a weight is plain data").into()
}

/// Adds up the weights of all cells.
pub(crate) fn need(room: &Room, weights: &[Bytes]) -> Option<Need> {
    let weights: Vec<Weight> = weights.iter().map(|weight| postcard::from_bytes(weight).ok()).collect::<Option<_>>()?;
    let mut newcomers: BTreeSet<u64> = weights.iter().flat_map(|weight| &weight.touched).copied().collect();
    weights.iter().flat_map(|weight| &weight.known).for_each(|vertex| _ = newcomers.remove(vertex));
    let picks = newcomers.len() as u64;
    let vertices_max = (picks + DEVIATIONS * (picks.isqrt() + DEVIATIONS)) * VERTICES_PER_PICK;

    let before: Shape = bytemuck::cast(weights.first()?.shape);
    let worst = before.after(weights.iter().map(|weight| weight.added).sum());
    Some(room.before_job(before, Shape { vertices: worst.vertices.min(before.vertices + vertices_max), ..worst }))
}
