//! What a batch has changed, by the numbers of the union. Every cell learns all of it.
//!
//! Numbers follow the order of homes, shelves and ids. So those of the old graph are the union's without the vertices that
//! have come, and those of the new graph are the union's without the ones that have gone.

use bytemuck::{Pod, Zeroable};
use roundhouse_model::Coin;

use super::Union;
use crate::directory::{Ends, Newcomer};
use crate::link::Link;
use crate::paged::Result;
use crate::plain::lists::{Hop, Lists};
use crate::plain::moments::Moments;
use crate::plain::retained::Retained;
use crate::plain::{Plain, random_pair};
use crate::table::grow;
use crate::way::Way;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Version {
    Old,
    New,
}

/// An edge, and its weight or zero in each [`Version`]. A vertex that has come or gone travels as a loop.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Change {
    pub ends: [u32; 2],
    edge: u32,
    weights: [u32; 2],
}

impl Change {
    pub fn lightest(&self) -> u32 {
        self.weights.into_iter().filter(|&weight| weight > 0).min().expect("a changed edge is in one version")
    }
}

/// A hop of the union that only one version has.
pub(super) struct ChangedHop {
    place: u32,
    ends: [u32; 2],
    version: Version,
}

impl ChangedHop {
    /// Makes it a loop, which no shortest path takes, unless `version` has it. Its list stays in the order of weights.
    pub fn show(&self, version: Version, graph: &mut Lists) -> Result<()> {
        graph.hops.get_mut(self.place as usize).map(|hop| hop.to = self.ends[usize::from(version == self.version)])
    }
}

#[derive(Default)]
pub(super) struct Changes {
    edges: Vec<Change>,
    /// The vertices that only the new graph has, and those that only the old one has. Both are sorted.
    come: Vec<u32>,
    gone: Vec<u32>,
}

impl Changes {
    /// What a changed edge takes: itself with slack, its four hops, and for its two ends their numbers and their sums.
    pub const EDGE_BYTES: usize =
        2 * size_of::<Change>() + 4 * size_of::<ChangedHop>() + 2 * (16 + size_of::<Moments>());

    /// Tells all cells of this one's changes, and brings `retained` from the old graph to the union.
    pub async fn exchange(
        union: &Plain<'_>,
        link: &mut Link,
        ends: &Ends<u32>,
        retained: &mut Retained,
        newcomers: Vec<Newcomer>,
    ) -> Self {
        let (stored, own) = (union.store.table(), union.numbering.of(link.me));
        let are_new = || stored.iter().map(|edge| edge.is_new());
        widen(&mut retained.weights, stored.len(), are_new());
        widen(&mut retained.sums.edges, stored.len(), are_new());

        let edges = stored.iter().zip(&retained.weights).zip(union.numbering.first_edges()[link.me]..);
        let edges = edges.filter(|&((it, &old), _)| it.length() != old);
        let edges = edges.map(|((it, &old), edge)| Change { ends: ends.of(it), edge, weights: [old, it.length()] });
        let come = newcomers.into_iter().map(|it| (union.numbering.number(it.vertex), [0, 1]));
        let gone = union.numbering.residents().zip(own.start as u32..).filter(|(it, _)| it.degree == 0);
        let vertices = come.chain(gone.map(|(_, vertex)| (vertex, [1, 0])));
        let vertices = vertices.map(|(vertex, weights)| Change { ends: [vertex; 2], edge: 0, weights });
        let mut all = Self::default();
        link.broadcast(edges.chain(vertices), |_, change| match change {
            Change { ends: [a, b], .. } if a != b => grow(&mut all.edges).push(change),
            Change { weights: [0, _], .. } => grow(&mut all.come).push(change.ends[0]),
            _ => grow(&mut all.gone).push(change.ends[0]),
        })
        .await;
        all.edges.sort_unstable_by_key(|change| change.edge);
        all.come.sort_unstable();
        all.gone.sort_unstable();

        widen(&mut retained.sums.vertices, own.len(), own.map(|vertex| all.has_come(vertex as u32)));
        let old_before = Vec::from_iter(all.come.iter().zip(0..).map(|(vertex, new_before)| vertex - new_before));
        for end in retained.pairs.iter_mut().flat_map(|pair| &mut pair.ends) {
            *end += old_before.partition_point(|count| count <= end) as u32;
        }
        all
    }

    /// Brings `retained` from the union to the new graph.
    pub fn forget_deleted(&self, union: &Plain, retained: &mut Retained) {
        let stored = union.store.table();
        retained.weights.iter_mut().zip(stored.iter()).for_each(|(weight, edge)| *weight = edge.length());
        narrow(&mut retained.weights, stored.iter().map(|edge| edge.weight > 0));
        narrow(&mut retained.sums.edges, stored.iter().map(|edge| edge.weight > 0));
        narrow(&mut retained.sums.vertices, union.numbering.residents().map(|resident| resident.degree > 0));
        for end in retained.pairs.iter_mut().flat_map(|pair| &mut pair.ends) {
            *end -= self.gone.partition_point(|gone| gone < end) as u32;
        }
    }

    pub fn edges(&self) -> impl Iterator<Item = &Change> + Clone {
        self.edges.iter()
    }

    pub fn ends(&self) -> impl Iterator<Item = u32> {
        self.edges().flat_map(|edge| edge.ends)
    }

    /// The edges that the union has besides the new graph's: their ends, their old weight and their number.
    pub fn old_edges(&self) -> Vec<([u32; 2], u32, u32)> {
        self.edges().filter(|it| it.weights[0] > 0).map(|it| (it.ends, it.weights[0], it.edge)).collect()
    }

    /// Where they are in the `union`.
    pub fn hops(&self, union: &mut Union) -> Result<Vec<ChangedHop>> {
        let mut hops = Vec::with_capacity(4 * self.edges.len());
        for &Change { ends, edge, weights } in &self.edges {
            let [a, b] = union.ends(ends)?;
            for (version, weight) in [Version::Old, Version::New].into_iter().zip(weights).filter(|it| it.1 > 0) {
                for (way, ends @ [from, to]) in [(Way::Forward, [a, b]), (Way::Backward, [b, a])] {
                    let place = union.graph.kept.place_of(from, way, Hop { weight, to }, edge)? as u32;
                    hops.push(ChangedHop { place, ends, version });
                }
            }
        }
        Ok(hops)
    }

    pub fn has_edge(&self, edge: u32) -> bool {
        self.edges.binary_search_by_key(&edge, |change| change.edge).is_ok()
    }

    fn has_come(&self, vertex: u32) -> bool {
        self.come.binary_search(&vertex).is_ok()
    }

    /// Turns a random pair of the old graph into one of the new, and mostly leaves it as it is. The union has `vertices`.
    ///
    /// A pair of the new graph is drawn. It says which ends are new vertices, and replaces an `old` pair that has lost an end.
    pub fn redraw(&self, old: [u32; 2], coin: Coin, vertices: usize) -> [u32; 2] {
        let is_whole = |ends: &[u32; 2]| ends.iter().all(|end| self.gone.binary_search(end).is_err());
        let drawn = (0..).map(|at| random_pair(coin, at, vertices)).find(is_whole).expect("draws do not run out");
        if is_whole(&old) { [0, 1].map(|at| if self.has_come(drawn[at]) { drawn[at] } else { old[at] }) } else { drawn }
    }
}

/// Makes `records` `len` long, with a zero at each place that is new.
fn widen<T: Pod>(records: &mut Vec<T>, len: usize, are_new: impl Iterator<Item = bool>) {
    let mut old = std::mem::replace(records, Vec::with_capacity(len)).into_iter();
    records
        .extend(are_new.map(|is_new| if is_new { T::zeroed() } else { old.next().expect("an old one has a record") }));
}

fn narrow<T>(records: &mut Vec<T>, mut are_left: impl Iterator<Item = bool>) {
    records.retain(|_| are_left.next() == Some(true));
    records.shrink_to_fit();
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn every_pair_of_the_new_graph_is_as_likely_after_vertices_have_come_and_gone() {
        let (changes, old) = (Changes { edges: Vec::new(), come: vec![1, 4], gone: vec![2] }, [0, 2, 3, 5]);
        let mut times = BTreeMap::new();
        for at in 0..80_000 {
            let ends = random_pair(Coin::new(0), at, old.len()).map(|end| old[end as usize]);
            *times.entry(changes.redraw(ends, Coin::new(1).with(at), 6)).or_insert(0) += 1;
        }
        assert!(times.len() == 5 * 4 && times.values().all(|times| (3_750..4_250).contains(times)), "{times:?}");
    }
}
