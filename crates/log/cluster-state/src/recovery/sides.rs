//! Leaving out the checkpoints of another side, after a cluster has run on old copies of its log's disks.
//!
//! Both sides have used the same names, but each file says which entry it comes from. A forced recovery and a salvage both choose here.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::{Batch, Order, Position, Timeline};
use roundhouse_protocol::{Birth, Holding, Inventory};

use crate::ClusterState;

/// Takes out of the `inventories` all that cannot go with `log`, or with each other. Says of each whether its node was on another side.
pub fn keep_one_side(log: Option<&ClusterState>, inventories: &mut [&mut Inventory]) -> Vec<bool> {
    let is_own = |file, birth: Birth| log.is_some_and(|log| log.has_made(file, birth.position));
    let (mut other_sides, mut outdated) = (Vec::new(), BTreeSet::new());
    // This history has had positions by then, so a checkpoint without one is of a side that was never upgraded.
    for (file, provenance) in inventories.iter().flat_map(|inventory| &inventory.provenances) {
        if provenance.position.is_none() && log.is_some_and(|log| log.had_positions_before(file.batch)) {
            outdated.insert((file.measure, file.batch));
        }
    }
    for inventory in &mut *inventories {
        let is_outdated = |file: &Holding| {
            outdated.contains(&(file.measure, file.batch)) && inventory.births.iter().all(|(born, _)| born != file)
        };
        inventory.remove(&Vec::from_iter(inventory.checkpoints.iter().copied().filter(is_outdated)));
        let is_other_side = log.is_some_and(|log| log.is_other_side(inventory));
        let is_stable = |file: Holding| {
            let part = log.and_then(|log| log.placement().measures.get(&file.measure));
            part.is_some_and(|part| part.has_checkpoint() && part.stable.batch == file.batch)
        };
        inventory.retain(|file, birth| is_own(file, birth) || !(is_other_side || is_stable(file)));
        if is_other_side {
            inventory.layouts = Some(Vec::new());
        }
        other_sides.push(is_other_side);
    }
    // Two histories that are both lost may have used one name too, and their cells must not meet.
    let mut cells = BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new();
    for &(file, birth) in inventories.iter().flat_map(|inventory| &inventory.births) {
        let namesakes = cells.entry((file.measure, file.batch)).or_default();
        namesakes.entry((is_own(file, birth), birth.position)).or_default().insert(file.cell);
    }
    let best = |file: Holding| {
        let namesakes = cells[&(file.measure, file.batch)].iter();
        namesakes.map(|(&(is_own, position), cells)| (is_own, cells.len(), position)).max().map(|(.., it)| it)
    };
    inventories.iter_mut().for_each(|it| it.retain(|file, birth| best(file) == Some(birth.position)));
    other_sides
}

impl ClusterState {
    /// Whether this history had positions before `batch` opened. A dropped graph may have a checkpoint of the batch that an upgrade finds open.
    fn had_positions_before(&self, batch: Batch) -> bool {
        self.placement().formats.iter().any(|&(first, format)| first < batch && format >= Timeline::FORMAT)
    }

    /// Whether this history has made the `file` that comes from `position`, or has gone on from it.
    fn has_made(&self, file: Holding, position: Position) -> bool {
        !self.placement().order_in(&self.ancestry(), file, position).is_lacking()
    }

    /// Whether a node has gone another way than what this log has committed, and no forced recovery lies between them.
    fn is_other_side(&self, Inventory { births, served, .. }: &Inventory) -> bool {
        let (proved, recovery) = (self.proved_ancestry(), self.recovery_number());
        let is_forked = |&(file, birth): &(Holding, Birth)| {
            birth.recovery == recovery && self.placement().order_in(&proved, file, birth.position) == Order::Forked
        };
        served.as_ref().is_none_or(|served| served.recovery == recovery)
            && (births.iter().any(is_forked) || served.as_ref().is_some_and(|it| it.ancestry.is_forked_from(&proved)))
    }
}
