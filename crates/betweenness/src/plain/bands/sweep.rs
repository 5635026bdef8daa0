//! Brandes's algorithm on one patch, for one source and one band of distances.

use std::ops::Range;

use super::patch::{Patch, Size};
use crate::count::Count;
use crate::plain::sources::Scaling;
use crate::queue::Queue;

const UNVISITED: u32 = u32::MAX;

/// What one source's search knows of a vertex.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(super) struct Visit {
    pub vertex: u32,
    pub distance: u64,
    /// The number of shortest paths. Once the way back has passed, the flow for each of them.
    pub paths: Count,
    /// The flow from later bands, over all those paths.
    pub inflow: f32,
}

/// The lists of a search, kept from one band to the next. They have room for only a part of the patch.
pub(super) struct Sweep<'a> {
    patch: &'a Patch,
    /// Where each vertex is in `visits`.
    slots: Vec<u32>,
    /// First those of the fence.
    visits: Vec<Visit>,
    fence_len: usize,
    settled: Vec<u32>,
    queue: Queue,
    /// The least distance beyond the band that any search has come upon.
    pub next_distance: u64,
    /// Whether any search has had to leave out a vertex.
    pub has_overflowed: bool,
}

impl<'a> Sweep<'a> {
    /// On a grid, a band and its fence take at most a fifth of a large patch.
    fn visits_max(size: Size) -> usize {
        size.vertices.min(size.vertices / 4 + 4_096)
    }

    pub fn bytes(size: Size) -> usize {
        4 * size.vertices + (Self::visits_max(size) + 4) * (size_of::<Visit>() + 4 + Queue::VERTEX_BYTES)
    }

    pub fn new(patch: &'a Patch) -> Self {
        let visits_max = Self::visits_max(patch.size());
        Self {
            patch,
            slots: vec![UNVISITED; patch.names.len()],
            visits: Vec::with_capacity(visits_max),
            fence_len: 0,
            settled: Vec::with_capacity(visits_max),
            queue: Queue::new(visits_max),
            next_distance: u64::MAX,
            has_overflowed: false,
        }
    }

    /// Dijkstra's algorithm, counting paths, through `band`: from the `fence` before it, or from the `source` in it.
    pub fn descend(&mut self, band: &Range<u64>, fence: impl Iterator<Item = Visit>, source: Option<u32>) {
        self.visits.drain(..).for_each(|visit| self.slots[visit.vertex as usize] = UNVISITED);
        self.settled.clear();
        fence.for_each(|visit| _ = self.add(visit));
        self.fence_len = self.visits.len();
        source.into_iter().for_each(|source| self.offer(band, source, 0, Count::ONE));
        (0..self.fence_len).for_each(|slot| self.relax(band, slot));
        while let Some((slot, _)) = self.queue.pop() {
            self.settled.push(slot);
            self.relax(band, slot as usize);
        }
    }

    fn add(&mut self, visit: Visit) -> Option<u32> {
        let slot = (self.visits.len() < self.visits.capacity()).then_some(self.visits.len() as u32);
        self.has_overflowed |= slot.is_none();
        self.slots[visit.vertex as usize] = slot?;
        self.visits.push(visit);
        slot
    }

    #[inline]
    fn relax(&mut self, band: &Range<u64>, slot: usize) {
        let Visit { vertex, distance, paths, .. } = self.visits[slot];
        for hop in self.patch.hops(vertex) {
            self.offer(band, hop.to, distance + u64::from(hop.weight), paths);
        }
    }

    #[inline(always)]
    fn offer(&mut self, band: &Range<u64>, vertex: u32, distance: u64, paths: Count) {
        let Some(&slot) = self.slots.get(vertex as usize) else { return };
        match self.visits.get_mut(slot as usize) {
            _ if distance < band.start => {}
            Some(visit) if distance == visit.distance => visit.paths += paths,
            Some(visit) if distance < visit.distance => {
                (visit.distance, visit.paths) = (distance, paths);
                self.queue.offer(slot, distance);
            }
            Some(_) => {}
            None if distance >= band.end => self.next_distance = self.next_distance.min(distance),
            None => {
                let slot = self.add(Visit { vertex, distance, paths, inflow: 0.0 });
                slot.into_iter().for_each(|slot| self.queue.offer(slot, distance));
            }
        }
    }

    /// The vertices of the district that are in the band. Those of the rim may be wrong, unless they lead to these.
    pub fn own_visits(&self) -> impl Iterator<Item = &Visit> {
        self.visits[self.fence_len..].iter().filter(|visit| self.patch.own.contains(&{ visit.vertex }))
    }

    /// Takes back the flow of the district's targets in the band, and the `inflows` of its vertices. It tells `credit`
    /// how many targets each vertex gets.
    pub fn ascend(&mut self, inflows: impl Iterator<Item = (u32, f32)>, mut credit: impl FnMut(&Visit, f64)) {
        inflows.for_each(|(vertex, inflow)| self.visits[self.slots[vertex as usize] as usize].inflow = inflow);
        for &slot in self.settled.iter().rev() {
            let visit @ Visit { vertex, distance, paths, inflow } = self.visits[slot as usize];
            let mut beyond = self.beyond(&visit);
            if inflow > 0.0 {
                beyond += Count::of(inflow.into()) * paths.inverse();
            }
            if distance > 0 {
                let (targets, flow) = Scaling::Linear.step_back(distance, paths, beyond);
                self.visits[slot as usize].paths = if self.patch.own.contains(&vertex) { flow } else { beyond };
                credit(&visit, targets);
            }
        }
    }

    /// The flow that has come back through the band, for each path to `visit`.
    #[inline]
    pub fn beyond(&self, visit: &Visit) -> Count {
        let onward = self.patch.hops(visit.vertex).iter().filter_map(|hop| {
            let slot = *self.slots.get(hop.to as usize)? as usize;
            let next = self.visits.get(slot).filter(|_| slot >= self.fence_len)?;
            (next.distance == visit.distance + u64::from(hop.weight)).then_some(next.paths)
        });
        onward.fold(Count::ZERO, |sum, flow| sum + flow)
    }
}
