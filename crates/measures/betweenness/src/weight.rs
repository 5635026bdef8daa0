//! What the updates of a job that has not begun yet have really added.
//!
//! A store knows which of its edges are new, but only the homes know which vertices are, and asking them takes a round.
//! So a cell counts an end of a new edge as a new vertex unless it knows better from its own edges and vertices. A
//! seeded sample of the vertices would be closer, but chosen ids could all avoid it.

use std::collections::BTreeSet;

use bytes::Bytes;
use roundhouse_rounds::Need;
use serde::{Deserialize, Serialize};

use crate::layout::Layout;
use crate::room::{Room, Shape};
use crate::share::Share;

/// New ends are looked up this many at a time, or more where a cell has the edges to pay for it.
const ENDS_AT_ONCE_MIN: usize = 4_096;

/// One cell's part.
#[derive(Serialize, Deserialize)]
struct Weight {
    /// The whole graph before the job.
    shape: [u64; 3],
    /// The edges that are new here, even if they were deleted again.
    added: u64,
    /// What it has with those, but without new vertices.
    load_bytes: u64,
    /// For each home, the most new vertices that those edges bring it.
    newcomers: Vec<u64>,
}

/// The `count` least of `ids`, in order and each once.
fn least(ids: impl Iterator<Item = u64>, count: usize) -> Vec<u64> {
    let mut least = BTreeSet::new();
    for id in ids {
        if least.len() < count || Some(&id) < least.last() {
            least.insert(id);
        }
        if least.len() > count {
            least.pop_last();
        }
    }
    least.into_iter().collect()
}

/// For each home of `layout`, the most new vertices that the new edges of one cell bring it.
fn newcomers(Share { store, directory, .. }: &Share, layout: &Layout) -> Vec<u64> {
    let ends =
        |is_new| store.table().iter().filter(move |edge| edge.is_new() == is_new).flat_map(|edge| [edge.a, edge.b]);
    let count_max = (store.table().len() / 16).max(ENDS_AT_ONCE_MIN);
    let (mut last, mut newcomers) = (None, vec![0; layout.cells]);
    loop {
        let ids = least(ends(true).filter(|&id| Some(id) > last), count_max);
        last = ids.last().copied();
        if last.is_none() {
            return newcomers;
        }
        let mut is_known = vec![false; ids.len()];
        let known = ends(false).chain(directory.table().iter().map(|resident| resident.id));
        known.filter_map(|id| ids.binary_search(&id).ok()).for_each(|at| is_known[at] = true);
        ids.iter().zip(is_known).filter(|it| !it.1).for_each(|(&id, _)| newcomers[layout.home(id)] += 1);
    }
}

/// The weight of one cell.
pub(crate) fn of(share @ Share { layout, store, directory, shape, .. }: &Share) -> Bytes {
    let added = store.table().iter().filter(|edge| edge.is_new()).count() as u64;
    let newcomers = newcomers(share, layout);
    let load_bytes = Shape::load_bytes(store.table().len() as u64, directory.table().len() as u64);
    let weight = Weight { shape: bytemuck::cast(*shape), added, load_bytes, newcomers };
    postcard::to_stdvec(&weight).expect("a weight is plain data").into()
}

/// Adds up the weights of all cells.
pub(crate) fn need(room: &Room, weights: &[Bytes]) -> Option<Need> {
    let weights: Vec<Weight> = weights.iter().map(|weight| postcard::from_bytes(weight).ok()).collect::<Option<_>>()?;
    let load_bytes = |(home, weight): (usize, &Weight)| {
        weight.load_bytes + Shape::load_bytes(0, weights.iter().filter_map(|other| other.newcomers.get(home)).sum())
    };
    let (before, added): (Shape, _) = (bytemuck::cast(weights.first()?.shape), weights.iter().map(|it| it.added));
    let load_bytes_max = weights.iter().enumerate().map(load_bytes).max()?;
    Some(room.before_job(before, Shape { load_bytes_max, ..before.after(added.clone().sum(), 1) }, added.max()?))
}

/// What one cell brings to each cell of `successor`: edges, the new ones among them, and vertices.
pub(crate) fn forecast(share: &Share, successor: &Layout) -> Vec<u64> {
    let mut counts = Vec::from_iter(newcomers(share, successor).into_iter().map(|vertices| [0, 0, vertices]));
    for edge in share.store.table().iter() {
        let [edges, added, _] = &mut counts[successor.store_of(edge.a, edge.b)];
        (*edges, *added) = (*edges + 1, *added + u64::from(edge.is_new()));
    }
    share.directory.table().iter().for_each(|resident| counts[successor.home(resident.id)][2] += 1);
    counts.into_flattened()
}

/// What a cell needs, by the `sums` of all forecasts.
pub(crate) fn forecast_need(room: &Room, sums: &[u64]) -> Option<Need> {
    let (counts, _) = sums.as_chunks::<3>();
    let [edges, _, vertices] = [0, 1, 2].map(|at| counts.iter().map(|count| count[at]).sum());
    let load_bytes_max = counts.iter().map(|&[edges, _, vertices]| Shape::load_bytes(edges, vertices)).max()?;
    let shape = Shape { vertices, edges, load_bytes_max };
    Some(room.before_job(shape, shape, counts.iter().map(|&[_, added, _]| added).max()?))
}
