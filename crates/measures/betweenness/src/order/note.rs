//! The one record that all levels of clustering send and keep.

use bytemuck::{Pod, Zeroable};

use crate::fold::fold_runs;

/// Set in the weight of a [`Note`] that is about a node and not an arc.
const OF_NODE: u32 = 1 << 31;

/// An arc from `node` to `other` that stands for `weight` edges, or a node with its anchor and its load.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct Note {
    pub node: u64,
    pub other: u64,
    pub weight: u32,
}

impl Note {
    pub fn of_node(node: u64, anchor: u64, load: u32) -> Self {
        Self { node, other: anchor, weight: load | OF_NODE }
    }

    /// The load, if it is about a node.
    pub fn load(self) -> Option<u32> {
        (self.weight >= OF_NODE).then_some(self.amount())
    }

    /// The load of a node, or the weight of an arc.
    pub fn amount(self) -> u32 {
        self.weight & !OF_NODE
    }
}

/// One note for each node that `notes` are about, in order: with all their load, and with an anchor if any has one.
pub(super) fn group(notes: impl IntoIterator<Item = Note>) -> Vec<Note> {
    let mut notes: Vec<Note> = notes.into_iter().collect();
    notes.sort_unstable_by_key(|note| (note.node, note.other == note.node, note.other));
    fold_notes(&mut notes, |note| note.node);
    notes
}

/// Makes one note of each run with the same key, adding up the weights.
fn fold_notes<K: PartialEq>(notes: &mut Vec<Note>, key: impl Fn(&Note) -> K) {
    fold_runs(notes, key, |kept, next| kept.weight += next.amount());
}

/// Leaves one arc for each two nodes, in order.
pub(super) fn fold_arcs(arcs: &mut Vec<Note>) {
    arcs.sort_unstable_by_key(|arc| (arc.node, arc.other));
    fold_notes(arcs, |arc| (arc.node, arc.other));
}
