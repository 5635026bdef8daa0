//! What the pairs that a graph could come to have would take in the views. See journal/bugs/capacities-fill-the-disks.md.

use roundhouse_model::mix;

use crate::store::Slot;

/// So many slots stand for all of a larger cell's.
const SAMPLE_SIZE: u64 = 1024;
/// What the two entries of a pair take beside its ids.
const PAIR_OVERHEAD_BYTES: u64 = 12;

/// About what it would take to pair all loads in so many slots. `free_edge` has the ends of some edge of a load that has no pair.
pub fn view_bytes(slot_count: Slot, free_edge: impl Fn(Slot) -> Option<[u64; 2]>) -> u64 {
    let (slot_count, count) = (u64::from(slot_count), u64::from(slot_count).min(SAMPLE_SIZE));
    let slots = (0..count).map(|at| if count == slot_count { at } else { mix(at) % slot_count });
    let id_bytes = |id: u64| u64::from(8 - id.leading_zeros() / 8);
    let pair_bytes = |[left, right]: [u64; 2]| PAIR_OVERHEAD_BYTES + 2 * (id_bytes(left) + id_bytes(right));
    slots.filter_map(|slot| free_edge(slot as Slot)).map(pair_bytes).sum::<u64>() * slot_count / count.max(1)
}
