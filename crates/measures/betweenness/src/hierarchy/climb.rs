//! The paths from one vertex up to its ancestors, and the loads that come down them. All lists go by depth, so they are short.

use super::convoy::{EXACT_MAX, FAR};
use super::order::NONE;
use super::{Arcs, Load, Loads, Node, PATHS_MAX, UNREACHED};
use crate::way::Way;

pub(super) struct Climber<T> {
    /// The ranks from the root down to the vertex that climbs.
    pub line: Vec<u32>,
    pub distances: Vec<u64>,
    pub paths: Vec<f64>,
    /// What has its peak at each.
    pub peaking: Vec<T>,
}

impl<T: Load> Climber<T> {
    pub const DEPTH_BYTES: usize = 2 * size_of::<u32>() + size_of::<u64>() + size_of::<f64>() + size_of::<T>();

    pub fn new(height: usize) -> Self {
        let (distances, paths) = (vec![UNREACHED; height], vec![0.0; height]);
        Self { line: Vec::with_capacity(height), distances, paths, peaking: vec![T::default(); height] }
    }

    pub fn height(&self) -> usize {
        self.paths.len()
    }

    /// Follows the arcs of one `way` up from `rank`. It gives up if the paths are too many.
    pub fn climb(&mut self, rank: u32, nodes: &[Node], arcs: &Arcs, way: Way) -> Option<()> {
        let count = nodes[rank as usize].depth as usize + 1;
        self.line.resize(count, NONE);
        // The last vertex had the same line from some depth up.
        let (mut depth, mut vertex) = (count, rank);
        while depth > 0 && std::mem::replace(&mut self.line[depth - 1], vertex) != vertex {
            (depth, vertex) = (depth - 1, nodes[vertex as usize].parent);
        }
        let (distances, paths) = (&mut self.distances[..count], &mut self.paths[..count]);
        distances.fill(UNREACHED);
        paths.fill(0.0);
        (distances[count - 1], paths[count - 1]) = (0, 1.0);
        for depth in (0..count).rev() {
            let (distance, own_paths) = (distances[depth], paths[depth]);
            if distance == UNREACHED {
                continue;
            }
            (own_paths <= PATHS_MAX).then_some(())?;
            for arc in arcs.of(self.line[depth], way) {
                let (to, offered) = (arc.depth as usize, distance + arc.length);
                if offered <= distances[to] {
                    paths[to] = own_paths * arc.paths + if offered == distances[to] { paths[to] } else { 0.0 };
                    distances[to] = offered;
                }
            }
        }
        Some(())
    }

    /// After a climb, makes the distances the true ones. No paths are left where a shorter one comes down from above.
    /// It gives up if a distance is too long for a convoy.
    pub fn correct(&mut self, arcs: &Arcs, way: Way) -> Option<()> {
        for (depth, &rank) in self.line.iter().enumerate() {
            let (climbed, downward) = (self.distances[depth], arcs.of(rank, way.opposite()).iter());
            let least = downward.map(|arc| self.distances[arc.depth as usize] + arc.length).fold(climbed, u64::min);
            (self.distances[depth], self.paths[depth]) = (least, if least < climbed { 0.0 } else { self.paths[depth] });
            (least < EXACT_MAX || least == UNREACHED).then_some(())?;
        }
        Some(())
    }

    /// The rank, the distance and the paths of each ancestor, from the top down.
    pub fn ancestors(&self) -> impl Iterator<Item = (u32, f64, f64)> {
        let all = self.line.iter().zip(&self.distances).zip(&self.paths);
        all.map(|((&rank, &distance), &paths)| (rank, (distance as f64).min(FAR), paths))
    }

    /// After a climb, takes what is `peaking` down to the vertex, and credits the arcs and the vertices between.
    pub fn descend(&mut self, arcs: &Arcs, way: Way, loads: &mut Loads<T>) {
        let Self { line, distances, paths, peaking } = self;
        for (depth, &rank) in line.iter().enumerate().filter(|&(depth, _)| distances[depth] < UNREACHED) {
            let (places, mut passing) = (arcs.places(rank, way), T::default());
            for (arc, load) in arcs.all[places.clone()].iter().zip(&mut loads.arcs[places]) {
                let to = arc.depth as usize;
                if distances[depth] + arc.length == distances[to] && !peaking[to].is_none() {
                    let share = paths[depth] * arc.paths / paths[to];
                    load.add(&peaking[to], share);
                    passing.add(&peaking[to], share);
                }
            }
            if depth + 1 < line.len() && !passing.is_none() {
                peaking[depth].add(&passing, 1.0);
                loads.vertices[rank as usize].add(&passing, 1.0);
            }
        }
        peaking[..line.len()].fill(T::default());
    }
}
