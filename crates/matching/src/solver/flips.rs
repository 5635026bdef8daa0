//! Sending out the difference between a gathered matching and an enlarged one, as whole augmenting paths.

use roundhouse_model::Grid;

use super::augment::{Augmented, PATH_PAIRS_MAX};
use super::subgraph::{NONE, Subgraph};
use crate::layout::{Layout, Side};
use crate::mail::Outbox;
use crate::records::{ToPair, ToUnpair};
use crate::store::Digested;
use crate::word::Word;

/// What one solver has done.
#[derive(Default)]
pub struct Solved {
    /// The change in the pairs.
    pub gain: Digested,
    /// How many of its paths undid a pair.
    pub flipped: u64,
    /// How many pairs they undid.
    pub undone: u64,
    /// How many edges it had, if the matching will be a maximum one of them. Otherwise 0.
    pub solved_edges: u64,
}

/// How many more changes one solver may make in each line of the grid.
pub struct NewsRoom {
    layout: Layout,
    records: [[isize; Grid::SIDE_MAX as usize]; 2],
}

impl NewsRoom {
    /// Room for so many `bytes` of news in every row, and in every column.
    pub fn new(layout: Layout, bytes: [usize; 2]) -> Self {
        Self { layout, records: bytes.map(|bytes| [(bytes / ToPair::BYTES) as isize; _]) }
    }

    /// Takes the room for all of a path's edges, or none, and says which.
    fn take(&mut self, path: &[[u64; 2]]) -> bool {
        let fits = self.charge(path, 1);
        if !fits {
            self.charge(path, -1);
        }
        fits
    }

    fn charge(&mut self, path: &[[u64; 2]], records: isize) -> bool {
        let ends = path.iter().flat_map(|ids| Side::BOTH.map(|side| (side, self.layout.line(side, ids[side]))));
        ends.fold(true, |fits, (side, line)| {
            self.records[side][usize::from(line)] -= records;
            fits && self.records[side][usize::from(line)] >= 0
        })
    }
}

/// Sends the news that an edge has become a pair, or has ceased to be one, to a cell in each of its ends' lines.
pub fn send_across(layout: &Layout, ids: [u64; 2], paired: bool, outbox: &mut Outbox) {
    for side in Side::BOTH {
        let (vertex, mate, line) = (ids[side], ids[side.other()], layout.line(side, ids[side]));
        if paired {
            outbox.send(side.other(), line, ToPair { vertex, mate });
        } else {
            outbox.send(side.other(), line, ToUnpair { vertex, mate });
        }
    }
}

/// Calls `flip` with the ends of each edge of the paths that `augmented` has found, and whether it becomes a pair.
///
/// A path is left out whole if any of its lines has no room for more news.
pub fn flip_paths(
    graph: &Subgraph,
    chooser: Side,
    augmented: Augmented,
    mut room: NewsRoom,
    mut flip: impl FnMut([u64; 2], bool),
) -> Solved {
    let (mut solved, mut is_maximum, mut path) = (Solved::default(), augmented.is_maximum, Vec::new());
    // New pairs that undo nothing go first, since they gain the most for their room.
    for undoing in [false, true] {
        for root in (0..graph.choosers.ids.len()).filter(|&root| graph.choosers.mates[root] == NONE) {
            let is_whole = trace(graph, &augmented.mates, root, chooser, &mut path);
            if path.is_empty() || (path.len() > 1) != undoing {
                continue;
            }
            if is_whole && room.take(&path) {
                for (at, &ids) in path.iter().enumerate() {
                    solved.gain.note(ids, at.is_multiple_of(2));
                    flip(ids, at.is_multiple_of(2));
                }
                solved.flipped += u64::from(undoing);
                solved.undone += path.len() as u64 / 2;
            } else {
                is_maximum = false;
            }
        }
    }
    Solved { solved_edges: if is_maximum { graph.edge_count() as u64 } else { 0 }, ..solved }
}

/// Writes the path from `root` as `[left, right]` edges, new and old by turns, and says whether it is short enough.
fn trace(graph: &Subgraph, new_mates: &[u32], root: usize, side: Side, path: &mut Vec<[u64; 2]>) -> bool {
    path.clear();
    let mut chooser = root;
    while new_mates[chooser] != NONE && path.len() <= 2 * PATH_PAIRS_MAX as usize {
        let chosen = new_mates[chooser] as usize;
        path.push(side.arrange(graph.choosers.ids[chooser], graph.chosen.ids[chosen]));
        if graph.chosen.mates[chosen] == NONE {
            return true;
        }
        chooser = graph.chosen.mates[chosen] as usize;
        path.push(side.arrange(graph.choosers.ids[chooser], graph.chosen.ids[chosen]));
    }
    false
}
