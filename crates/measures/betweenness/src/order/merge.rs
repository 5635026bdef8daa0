//! Ordering a small graph on one cell, by merging the most closely tied groups first.
//!
//! Each group is a list, and merging joins two lists end to end. So every group that ever existed is one stretch of the
//! final order, and a slice of the order is cut mostly along rivers and ridges, where few edges cross.

use super::note::Note;
use crate::fold::fold_runs;
use crate::table::grow;

const END: u32 = u32::MAX;

/// What merging takes for each gathered record: the note, and then its tie or its group.
pub(super) fn bytes(records: usize) -> usize {
    records * (size_of::<Note>() * 9 / 8 + size_of::<Tie>())
}

/// The last level, as it arrives.
pub(super) struct Merger {
    nodes: Vec<Note>,
    arcs: Vec<Note>,
    arcs_max: usize,
}

/// The edges between two groups.
#[derive(Clone, Copy)]
struct Tie {
    a: u32,
    b: u32,
    weight: u32,
    rating: f32,
}

/// A node, and the group that it leads if it is its own leader. A leader is first in its list.
#[derive(Clone, Copy)]
struct Group {
    leader: u32,
    next: u32,
    last: u32,
    load: u32,
}

impl Merger {
    /// For about `records`, of which exactly `nodes` are nodes. Those keep their room however many arcs come first.
    pub fn new(nodes: usize, records: usize) -> Self {
        Self { nodes: Vec::new(), arcs: Vec::new(), arcs_max: records + records / 32 + 64 - nodes }
    }

    pub fn push(&mut self, note: Note) {
        match note.load() {
            Some(_) => grow(&mut self.nodes).push(note),
            None if self.arcs.len() < self.arcs_max => grow(&mut self.arcs).push(note),
            None => {}
        }
    }

    /// The nodes in order of id, each with the start of its stretch as its weight.
    pub fn line_up(self) -> Vec<Note> {
        let Self { mut nodes, arcs, .. } = self;
        nodes.sort_unstable_by_key(|note| note.node);
        let index = |id: u64| nodes.binary_search_by_key(&id, |note| note.node).ok().map(|index| index as u32);
        let tie = |arc: Note| Some(Tie { a: index(arc.node)?, b: index(arc.other)?, weight: arc.weight, rating: 0.0 });
        let mut ties = Vec::with_capacity(arcs.len());
        ties.extend(arcs.into_iter().filter_map(tie));
        let load = |note: &Note| note.load().expect("only nodes are in the list");
        let alone = |(node, note)| Group { leader: node as u32, next: END, last: node as u32, load: load(note) };
        let mut groups: Vec<Group> = nodes.iter().enumerate().map(alone).collect();

        // Groups grow in step, so that no early giant swallows its neighbours one by one.
        let mut load_max = 2;
        while !ties.is_empty() {
            load_max += load_max / 2;
            merge_up_to(load_max, &mut ties, &mut groups);
        }

        let mut start = 0;
        for leader in (0..groups.len() as u32).filter(|&node| groups[node as usize].leader == node) {
            let mut node = leader;
            while node != END {
                let note = &mut nodes[node as usize];
                (note.weight, start) = (start, start + load(note));
                node = groups[node as usize].next;
            }
        }
        nodes
    }
}

/// Merges along the best ties while no group passes `load_max`, and leaves the ties between the new groups.
fn merge_up_to(load_max: u64, ties: &mut Vec<Tie>, groups: &mut [Group]) {
    for tie in ties.iter_mut() {
        // A group's border grows with the root of its size, so small groups with a long common border come first.
        let [a, b] = [tie.a, tie.b].map(|group| groups[group as usize].load as f32);
        tie.rating = tie.weight as f32 / (a * b).sqrt();
    }
    ties.sort_unstable_by(|x, y| y.rating.total_cmp(&x.rating).then((x.a, x.b).cmp(&(y.a, y.b))));
    for tie in ties.iter() {
        let [a, b] = [tie.a, tie.b].map(|node| leader_of(node, groups));
        let (front, back) = (groups[a as usize], groups[b as usize]);
        // A tie was rated for the groups as they were, so a group that has grown waits for the next pass.
        let is_as_rated = a == tie.a && b == tie.b;
        if a != b
            && (is_as_rated || front.load.min(back.load) as u64 <= load_max / 8)
            && u64::from(front.load + back.load) <= load_max
        {
            groups[front.last as usize].next = b;
            groups[a as usize].last = back.last;
            groups[a as usize].load += back.load;
            groups[b as usize].leader = a;
        }
    }
    ties.retain_mut(|tie| {
        let [a, b] = [tie.a, tie.b].map(|node| leader_of(node, groups));
        (tie.a, tie.b) = (a.min(b), a.max(b));
        a != b
    });
    ties.sort_unstable_by_key(|tie| (tie.a, tie.b));
    fold_runs(ties, |tie| (tie.a, tie.b), |kept, next| kept.weight += next.weight);
}

fn leader_of(mut node: u32, groups: &mut [Group]) -> u32 {
    while groups[node as usize].leader != node {
        let above = groups[groups[node as usize].leader as usize].leader;
        groups[node as usize].leader = above;
        node = above;
    }
    node
}
