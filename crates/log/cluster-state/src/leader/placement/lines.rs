//! Keeping the cells that share a node out of each other's rows and columns.
//!
//! A busy vertex keeps all of its row or column busy. Nodes take cells in turn, which would often give one a whole column.
//! All cells of a layout are of one size, so any two can change places.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use roundhouse_model::{Grid, NodeId};

use crate::{FirstPlacement, Task};

/// On a smaller grid most cells share a line anyway. On a larger one, trying all pairs would hold the leader up.
const CELL_COUNTS: RangeInclusive<usize> = 9..=100;
const PASSES_MAX: usize = 4;

/// How many cells each node runs in each row and each column.
struct Tally {
    column_count: usize,
    counts: BTreeMap<(NodeId, bool, usize), i64>,
    /// How many pairs of cells share a node and a line.
    clash_count: i64,
}

impl Tally {
    /// Counts `cell` as run by `nodes` or, with a `change` of -1, no longer.
    fn note(&mut self, cell: usize, nodes: &[NodeId], change: i64) {
        for &node in nodes {
            for key in [(node, false, cell / self.column_count), (node, true, cell % self.column_count)] {
                let count = self.counts.entry(key).or_default();
                self.clash_count += change * (*count).min(*count + change);
                *count += change;
            }
        }
    }

    fn swap(&mut self, [one, other]: [usize; 2], [its_nodes, other_nodes]: [&[NodeId]; 2]) {
        for (from, to, nodes) in [(one, other, its_nodes), (other, one, other_nodes)] {
            self.note(from, nodes, -1);
            self.note(to, nodes, 1);
        }
    }
}

/// Has cells of `placement` change places, with their checkpoints, for as long as fewer then share a node and a line.
pub(super) fn untangle(placement: &mut FirstPlacement, grid: Grid) {
    let cell_count = grid.cell_count();
    if !CELL_COUNTS.contains(&cell_count) {
        return;
    }
    let mut tally = Tally { column_count: grid.columns.into(), counts: BTreeMap::new(), clash_count: 0 };
    let mut places = Vec::from_iter((0..cell_count).map(|first| (first, Vec::new())));
    for &(node, _, number) in placement.iter().filter(|&&(_, task, _)| task == Task::Run) {
        places[usize::from(number)].1.push(node);
        tally.note(number.into(), &[node], 1);
    }
    for _ in 0..PASSES_MAX {
        let at_first = tally.clash_count;
        for one in 0..cell_count {
            for other in 0..if tally.clash_count > 0 { one } else { 0 } {
                let (before, nodes) = (tally.clash_count, [&places[one].1[..], &places[other].1]);
                tally.swap([one, other], nodes);
                if tally.clash_count < before { places.swap(one, other) } else { tally.swap([other, one], nodes) }
            }
        }
        if tally.clash_count == at_first {
            break;
        }
    }
    let numbers = BTreeMap::from_iter((0..).zip(places).map(|(number, (first, _))| (first, number)));
    for (_, _, number) in placement.iter_mut().filter(|(_, task, _)| *task != Task::Relay) {
        *number = numbers[&usize::from(*number)];
    }
}
