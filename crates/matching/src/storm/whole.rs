//! A graph that one solver can hold, though no sample can: after a great batch it is shipped whole and solved exactly.
//!
//! An edge takes 8 bytes here and not a sample's 19, and as all other cells are idle the solver may hear several lines'
//! worth. All pairs go with it, so a vertex in none of them is free, and the solver is safe with any subset of the
//! edges.

use roundhouse_model::Coin;

use crate::budget::{self, news_bytes};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::records::{Couple, Visited, Visitor};
use crate::solver::{Mates, NONE, NewsRoom, Numbering, PHASES_MAX, Solved, Subgraph, augment, flip_paths, send_across};
use crate::store::{Flag, Store};
use crate::tally::Tally;
use crate::word::Word;

/// The solver's position in both its lines.
const SOLVER: Position = 0;
/// What it needs for a left and a right vertex together, and for an edge.
const VERTICES_BYTES: usize = 48;
const EDGE_BYTES: usize = 4;
/// The most edges that it hears, in quarters of a line. It may hear a line of pairs besides.
const EDGE_QUARTERS: usize = 14;
/// It takes on a side with a vertex for so many bytes of a line, going by a count that has new ones several times.
const LINE_BYTES_PER_VERTEX: usize = 10;
/// A change is listed, sent across to both lines, and copied as the messages grow and are joined.
const COPIES_OF_NEWS: usize = 5;

/// Whether the graph of this `opening` tally, which had so many `pairs` before, is likely to fit.
pub fn fits(opening: &Tally, pairs: u64, line_bytes: usize) -> bool {
    let vertices = opening.cover_by_lefts.max(opening.cover_by_rights) as usize;
    opening.unannounced == 0
        && pairs as usize * Couple::BYTES <= line_bytes
        && vertices * LINE_BYTES_PER_VERTEX <= line_bytes
        && opening.edges as usize * Visited::BYTES + vertices * Visitor::BYTES <= line_bytes * EDGE_QUARTERS / 4
}

/// The first hop: cells that share no line with the solver send their edges to its column.
pub fn ship(store: &Store, line_bytes: usize, outbox: &mut Outbox) {
    if !store.here.contains(&SOLVER) {
        send_own(store, Side::Left, line_bytes, outbox);
    }
}

/// The second hop: the solver's row and column send it their own edges, and those that they were sent.
pub fn convey(store: &Store, line_bytes: usize, inbox: &Inbox, outbox: &mut Outbox) {
    inbox.records::<Couple>(Side::Left).for_each(|record| outbox.send(Side::Right, SOLVER, record));
    inbox.records::<Visitor>(Side::Left).for_each(|record| outbox.send(Side::Right, SOLVER, record));
    inbox.records::<Visited>(Side::Left).for_each(|record| outbox.send(Side::Right, SOLVER, record));
    if store.here.contains(&SOLVER) {
        let line = if store.here[Side::Left] == SOLVER { Side::Right } else { Side::Left };
        send_own(store, line, line_bytes, outbox);
    }
}

/// Sends all the cell's pairs along `line`, and the edges between sure vertices up to its share of the cap.
fn send_own(store: &Store, line: Side, line_bytes: usize, outbox: &mut Outbox) {
    let [lefts, rights] = &store.sides;
    let edges_of = |left| {
        let neighbours = lefts.adjacency.links(left).map(|link| link.neighbour());
        neighbours.filter(move |&right| store.states([left, right]).iter().all(|state| state.is_sure()))
    };
    for left in 0..lefts.table.slots() {
        if let Some(link) = lefts.adjacency.links(left).find(|link| link.is(Flag::Paired)) {
            let [left, right] = store.ids([left, link.neighbour()]);
            outbox.send(line, SOLVER, Couple { left, right });
        }
    }
    // Shares are uneven, so each gets a little more than its part.
    let mut room_bytes = line_bytes * (EDGE_QUARTERS + 1) / 4 / store.layout.grid.cell_count();
    let mut count = 0;
    for left in 0..lefts.table.slots() {
        let mut edges_left = edges_of(left).count();
        while edges_left > 0 && room_bytes >= Visitor::BYTES + Visited::BYTES {
            let edges = edges_left.min(u8::MAX.into()).min((room_bytes - Visitor::BYTES) / Visited::BYTES);
            outbox.send(line, SOLVER, Visitor { vertex: lefts.table.id(left), edges: edges as u8 });
            room_bytes -= Visitor::BYTES + edges * Visited::BYTES;
            (edges_left, count) = (edges_left - edges, count + edges);
        }
    }
    for right in (0..lefts.table.slots()).flat_map(edges_of).take(count) {
        outbox.send(line, SOLVER, Visited { vertex: rights.table.id(right) });
    }
}

/// Solves what has come, if this cell is the solver, and sends the changes across to their lines.
pub fn solve(store: &Store, coin: Coin, line_bytes: usize, inbox: &Inbox, outbox: &mut Outbox) -> Solved {
    let spare_bytes = budget::spare_bytes(line_bytes, inbox.bytes() + outbox.bytes());
    let Some(graph) = (store.here == [SOLVER; 2]).then(|| subgraph(inbox, coin, spare_bytes)).flatten() else {
        return Solved::default();
    };
    let total_bytes = spare_bytes / COPIES_OF_NEWS;
    let quota = |side: Side| news_bytes(line_bytes).min(total_bytes / store.layout.line_len(side.other()));
    let (mut made, mut undone) = (Vec::new(), Vec::new());
    let note = |ids, paired| push_sparingly(if paired { &mut made } else { &mut undone }, ids);
    let room = NewsRoom::new(store.layout, Side::BOTH.map(quota));
    let solved = flip_paths(&graph, Side::Left, augment(&graph, Mates::of(&graph), PHASES_MAX), room, note);
    drop(graph);
    undone.into_iter().for_each(|ids| send_across(&store.layout, ids, false, outbox));
    made.into_iter().for_each(|ids| send_across(&store.layout, ids, true, outbox));
    solved
}

/// The edges in `inbox` whose ends there is room for, unless there is no room even for the pairs.
fn subgraph(inbox: &Inbox, coin: Coin, spare_bytes: usize) -> Option<Subgraph> {
    let count = Side::BOTH.into_iter().map(|side| inbox.count::<Visited>(side)).sum::<usize>();
    let len_max = spare_bytes.checked_sub(count * EDGE_BYTES)? / VERTICES_BYTES;
    let [mut lefts, mut rights] = [0, 1].map(|at| Numbering::new(len_max, coin.with(at)));
    for Couple { left, right } in Side::BOTH.into_iter().flat_map(|side| inbox.records(side)) {
        let number = lefts.try_add(left, lefts.len(), 0)?;
        rights.try_add(right, number, 0)?;
    }
    // The first reading numbers the vertices and counts each left one's edges. The second fills them in from the back.
    let mut starts = vec![0; len_max + 1];
    for_each_edge(inbox, |left, right| {
        let number = |numbering: &mut Numbering, id| numbering.find(id).or_else(|| numbering.try_add(id, NONE, 0));
        if let (Some(from), Some(_)) = (number(&mut lefts, left), number(&mut rights, right)) {
            starts[from as usize] += 1;
        }
    });
    starts.truncate(lefts.len() as usize + 1);
    (1..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
    let mut ends = vec![0; starts[starts.len() - 1] as usize];
    for_each_edge(inbox, |left, right| {
        if let (Some(from), Some(to)) = (lefts.find(left), rights.find(right)) {
            starts[from as usize] -= 1;
            ends[starts[from as usize] as usize] = to;
        }
    });
    Some(Subgraph { choosers: lefts.part, chosen: rights.part, starts, ends })
}

/// Doubling would need twice the room.
fn push_sparingly(edges: &mut Vec<[u64; 2]>, ids: [u64; 2]) {
    if edges.len() == edges.capacity() {
        edges.reserve_exact(edges.len() / 4 + 16);
    }
    edges.push(ids);
}

fn for_each_edge(inbox: &Inbox, mut visit: impl FnMut(u64, u64)) {
    for side in Side::BOTH {
        let mut rights = inbox.records::<Visited>(side);
        for Visitor { vertex, edges } in inbox.records(side) {
            rights.by_ref().take(edges.into()).for_each(|right| visit(vertex, right.vertex));
        }
    }
}
