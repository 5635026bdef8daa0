//! The undirected, weighted graph.

use rustc_hash::FxHashMap;

use super::{Update, mix};

/// A vertex's place in the tables, which it keeps even while it has no edge, until they are [tidied](Routes::tidy).
pub(super) type Slot = u32;

/// The undirected, weighted graph, with its counts and its digest kept up to date.
#[derive(Default)]
pub struct Routes {
    slots: FxHashMap<u64, Slot>,
    ids: Vec<u64>,
    /// For each slot, its neighbours in order, with the weights. Each edge is listed at both its ends.
    neighbours: Vec<Vec<(Slot, u32)>>,
    vertex_count: u64,
    edge_count: u64,
    digest: u64,
    /// How many slots there were after the last tidying.
    tidy_slots: usize,
}

impl Routes {
    /// Applies one update. Those that belong to the other graph change nothing.
    pub fn apply(&mut self, update: Update) {
        match update {
            Update::Insert(u, v, weight) => {
                let ends = [u, v].map(|id| self.enrol(id));
                self.set(ends, Some(weight));
            }
            Update::Delete(u, v) => {
                if let (Some(u), Some(v)) = (self.slot(u), self.slot(v)) {
                    self.set([u, v], None);
                }
            }
            Update::DeleteVertex(u) => {
                let Some(u) = self.slot(u) else { return };
                while let Some(&(v, _)) = self.neighbours[u as usize].last() {
                    self.set([u, v], None);
                }
            }
            Update::DeleteLeft(_) | Update::DeleteRight(_) => {}
        }
    }

    fn enrol(&mut self, id: u64) -> Slot {
        *self.slots.entry(id).or_insert_with(|| {
            self.ids.push(id);
            self.neighbours.push(Vec::new());
            (self.ids.len() - 1) as Slot
        })
    }

    /// Gives an edge this weight, or removes it.
    fn set(&mut self, [u, v]: [Slot; 2], weight: Option<u32>) {
        let old = self.set_at(u, v, weight);
        self.set_at(v, u, weight);
        let (u, v) = (self.id(u), self.id(v));
        let ends = mix(mix(u.min(v)).wrapping_add(u.max(v)));
        let share = |weight: Option<u32>| weight.map_or(0, |weight| mix(ends.wrapping_add(weight.into())));
        self.digest = self.digest.wrapping_add(share(weight)).wrapping_sub(share(old));
        self.edge_count = self.edge_count + u64::from(weight.is_some()) - u64::from(old.is_some());
    }

    /// Does so at one of its ends, and gives its old weight.
    fn set_at(&mut self, end: Slot, other: Slot, weight: Option<u32>) -> Option<u32> {
        let list = &mut self.neighbours[end as usize];
        self.vertex_count -= u64::from(!list.is_empty());
        let place = list.partition_point(|entry| entry.0 < other);
        let old = list.get(place).filter(|entry| entry.0 == other).map(|entry| entry.1);
        list.splice(place..place + usize::from(old.is_some()), weight.map(|weight| (other, weight)));
        self.vertex_count += u64::from(!list.is_empty());
        old
    }

    /// Deals the slots anew in the order of a depth-first search, if many were added since the last time. That changes
    /// no answer, but later searches then go through memory nearly in order, which is several times as fast.
    pub fn tidy(&mut self) {
        if self.ids.len() <= self.tidy_slots + self.tidy_slots / 8 {
            return;
        }
        let (mut order, mut new_slots) = (Vec::new(), vec![None; self.ids.len()]);
        let mut stack = Vec::from_iter((0..self.ids.len()).filter(|&slot| !self.neighbours[slot].is_empty()));
        while let Some(slot) = stack.pop() {
            if new_slots[slot].is_none() {
                new_slots[slot] = Some(order.len() as Slot);
                order.push(slot);
                stack.extend(self.neighbours[slot].iter().map(|&(next, _)| next as usize));
            }
        }
        let renumbered = |&slot: &usize| {
            let mut list = self.neighbours[slot].clone();
            list.iter_mut().for_each(|(next, _)| *next = new_slots[*next as usize].expect("it has an edge"));
            list.sort_unstable();
            list
        };
        self.neighbours = order.iter().map(renumbered).collect();
        self.ids = order.iter().map(|&slot| self.ids[slot]).collect();
        self.slots = self.ids.iter().copied().zip(0..).collect();
        self.tidy_slots = order.len();
    }

    /// A vertex's slot, if it has an edge.
    pub(super) fn slot(&self, id: u64) -> Option<Slot> {
        self.slots.get(&id).copied().filter(|&slot| !self.neighbours[slot as usize].is_empty())
    }

    pub(super) fn id(&self, slot: Slot) -> u64 {
        self.ids[slot as usize]
    }

    pub(super) fn neighbours(&self) -> &[Vec<(Slot, u32)>] {
        &self.neighbours
    }

    /// Whether this vertex has an edge.
    pub fn contains(&self, vertex: u64) -> bool {
        self.slot(vertex).is_some()
    }

    /// The number of vertices that have an edge.
    pub fn vertex_count(&self) -> u64 {
        self.vertex_count
    }

    /// The number of edges.
    pub fn edge_count(&self) -> u64 {
        self.edge_count
    }

    /// The contract's `graph_digest`.
    pub fn digest(&self) -> u64 {
        self.digest
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    #[test]
    fn the_running_totals_are_those_of_a_plain_table() {
        let (mut rng, mut routes, mut plain) = (fastrand::Rng::with_seed(1), Routes::default(), BTreeMap::new());
        for _ in 0..3000 {
            let (u, weight) = (rng.u64(..12), rng.u32(1..4));
            let v = (u + rng.u64(1..12)) % 12;
            match rng.u8(..8) {
                0 => {
                    routes.apply(Update::DeleteVertex(u));
                    plain.retain(|&(one, other), _| one != u && other != u);
                }
                1..4 => {
                    routes.apply(Update::Delete(u, v));
                    plain.remove(&(u.min(v), u.max(v)));
                }
                _ => {
                    routes.apply(Update::Insert(u, v, weight));
                    plain.insert((u.min(v), u.max(v)), u64::from(weight));
                }
            }
            routes.tidy();
            let shares = plain.iter().map(|(&(u, v), &weight)| mix(mix(mix(u).wrapping_add(v)).wrapping_add(weight)));
            let vertices = BTreeSet::from_iter(plain.keys().flat_map(|&(u, v)| [u, v]));
            assert_eq!(routes.digest(), shares.fold(0, u64::wrapping_add));
            assert_eq!((routes.vertex_count(), routes.edge_count()), (vertices.len() as u64, plain.len() as u64));
        }
    }
}
