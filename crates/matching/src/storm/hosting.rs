//! A cell of the diagonal as a solver: it reads its subgraph from its own store, and broadcasts what it finds.

use super::Diagonal;
use super::worth::{plenty, worth};
use crate::budget::{self, news_bytes, news_bytes_within};
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::records::{Paired, Unpaired, Visited, Visitor};
use crate::solver::{NONE, NewsRoom, Numbering, Solved, Subgraph, flip_paths};
use crate::store::{Slot, Status, Store};
use crate::word::Word;

/// What a solver needs for a chooser and a chosen vertex together, and for an edge.
pub const VERTICES_BYTES: usize = 48;
pub const EDGE_BYTES: usize = 4;
/// It has a chooser for so many bytes of a line at most, which is about as many as it could announce pairs for.
const LINE_BYTES_PER_CHOOSER: usize = 11;
/// It keeps a chooser's scarcest neighbours among this many.
const OPTIONS_MAX: usize = 256;
/// Everybody waits for it, so it stops after about this many looks at an edge. The first few phases find nearly all.
const LOOKS_MAX: usize = 1 << 22;
const PHASES_MIN: usize = 4;

/// Whom a solver takes.
#[derive(Clone, Copy)]
pub enum Guests {
    /// The free vertices that reside with it, and the edges among them that are worth at least so much.
    Residents(f32),
    /// Its own pairs, the free chosen vertices of its line, and the choosers whose edges it was sent.
    Visitors,
}

/// Enlarges the matching among this cell's `guests`, if it is on the diagonal.
pub fn solve_in_place(
    store: &Store,
    diagonal: &Diagonal,
    guests: Guests,
    line_bytes: usize,
    inbox: &Inbox,
    outbox: &mut Outbox,
) -> Solved {
    if !diagonal.is_here() {
        return Solved::default();
    }
    let spare_bytes = budget::spare_bytes(line_bytes, inbox.bytes() + outbox.bytes());
    let graph = Roll::new(store, diagonal, guests, inbox, line_bytes, spare_bytes).into_subgraph();

    let own_bytes = news_bytes(line_bytes).min(news_bytes_within(spare_bytes));
    let mut room = NewsRoom::new(store.layout, [own_bytes / usize::from(diagonal.solvers); 2]);
    for side in Side::BOTH {
        room.set(side, store.here[side.other()], own_bytes / diagonal.solvers_in_line(side));
    }
    let phases = (LOOKS_MAX / graph.edge_count().max(1)).max(PHASES_MIN);
    let (mut made, mut undone) = (Vec::new(), Vec::new());
    let note = |ids, paired| push_sparingly(if paired { &mut made } else { &mut undone }, ids);
    let solved = flip_paths(&graph, diagonal.chooser, phases, room, note);
    drop(graph);

    for side in Side::BOTH {
        // The owner of a visitor's pair hears of it from the other end, and tells the visitor's line.
        let is_along = |ids: &&[u64; 2]| store.layout.line(side, ids[side]) == store.here[side.other()];
        outbox.reserve_broadcast(side, (undone.len() + made.iter().filter(is_along).count()) * Paired::BYTES);
        for ids in &undone {
            outbox.broadcast(side, Unpaired { vertex: ids[side], mate: ids[side.other()] });
        }
        for ids in made.iter().filter(is_along) {
            outbox.broadcast(side, Paired { vertex: ids[side], mate: ids[side.other()] });
        }
    }
    Solved { solved_edges: 0, ..solved }
}

/// Doubling would need twice the room.
pub fn push_sparingly(edges: &mut Vec<[u64; 2]>, ids: [u64; 2]) {
    if edges.len() == edges.capacity() {
        edges.reserve_exact(edges.len() / 4 + 16);
    }
    edges.push(ids);
}

/// The guests that there is room for, numbered.
struct Roll<'a> {
    store: &'a Store,
    diagonal: &'a Diagonal,
    guests: Guests,
    numberings: [Numbering; 2],
    /// The edges so far, as in a [`Subgraph`].
    starts: Vec<u32>,
    ends: Vec<u32>,
    /// How many of the cell's own edges there is room for.
    edges_max: usize,
}

impl<'a> Roll<'a> {
    fn new(
        store: &'a Store,
        diagonal: &'a Diagonal,
        guests: Guests,
        inbox: &Inbox,
        line_bytes: usize,
        spare_bytes: usize,
    ) -> Self {
        let visits = inbox.count::<Visited>(diagonal.chooser.other());
        let spare_bytes = spare_bytes.saturating_sub(visits * EDGE_BYTES);
        let wanted = store.sides.iter().map(|side| side.table.slots() as usize).max().unwrap_or(0) + visits;
        let len_max = wanted.min(line_bytes / LINE_BYTES_PER_CHOOSER).min(spare_bytes * 3 / 4 / VERTICES_BYTES);
        let numberings = [0, 1].map(|at| Numbering::new(len_max, diagonal.coin.with(at)));
        let edges_max = ((spare_bytes - len_max * VERTICES_BYTES) / EDGE_BYTES).min(store.edges.count as usize);
        let (starts, ends) = (Vec::with_capacity(len_max + 1), Vec::with_capacity(visits + edges_max));
        let mut roll = Self { store, diagonal, guests, numberings, starts, ends, edges_max };
        roll.admit_visitors(inbox);
        let near = &store.sides[diagonal.chooser];
        for slot in 0..near.table.slots() {
            if roll.is_guest(diagonal.chooser, slot) && roll.neighbours(slot).next().is_some() {
                roll.admit(diagonal.chooser, slot);
            }
        }
        roll
    }

    /// Makes the visitors the first choosers, and takes in their edges.
    fn admit_visitors(&mut self, inbox: &Inbox) {
        let (chooser, line) = (self.diagonal.chooser, self.diagonal.chooser.other());
        for Visitor { vertex, .. } in inbox.records(line) {
            self.numberings[chooser].try_add(vertex, NONE, 0);
        }
        let (count, mut visited) = (self.numberings[chooser].len() as usize, inbox.records(line));
        for Visitor { edges, .. } in inbox.records(line).take(count) {
            self.starts.push(self.ends.len() as u32);
            for Visited { vertex } in visited.by_ref().take(edges.into()) {
                let end = self.admit_visited(line, vertex);
                self.ends.extend(end);
            }
        }
    }

    /// Whether the solver may have a vertex that it did not hear of in a visit.
    #[inline]
    fn is_guest(&self, side: Side, slot: Slot) -> bool {
        let table = &self.store.sides[side].table;
        let (state, is_chosen) = (table.state(slot), side != self.diagonal.chooser);
        match (self.guests, state.status()) {
            (_, Status::Free) if is_chosen => true,
            (Guests::Residents(_), Status::Free) => {
                self.diagonal.residence(side, table.id(slot)) == self.diagonal.across()
            }
            (Guests::Visitors, _) => state.owner() == Some(self.store.here[side]),
            (Guests::Residents(_), _) => false,
        }
    }

    /// The guests that a chooser has an edge to in this cell.
    fn neighbours(&self, slot: Slot) -> impl Iterator<Item = Slot> + use<'a, '_> {
        let chosen = self.diagonal.chooser.other();
        let (near, far) = (&self.store.sides[self.diagonal.chooser], &self.store.sides[chosen]);
        let bar = if let Guests::Residents(bar) = self.guests { bar } else { 0.0 };
        let neighbours = near.adjacency.links(slot).map(|link| link.neighbour());
        neighbours.filter(move |&other| self.is_guest(chosen, other) && worth(near, slot, far, other) >= bar)
    }

    /// The number of a visitor's neighbour. The sender was sure that it is free, unless this cell owns its pair.
    fn admit_visited(&mut self, side: Side, id: u64) -> Option<u32> {
        let table = &self.store.sides[side].table;
        let slot = table.find(id);
        match slot.filter(|&slot| table.state(slot).is_matched()) {
            Some(slot) => self.admit(side, slot),
            None => self.numberings[side].find(id).or_else(|| {
                let plenty = slot.map_or(0, |slot| plenty(&self.store.sides[side], slot));
                self.numberings[side].try_add(id, NONE, plenty)
            }),
        }
    }

    /// The number of a guest, if there is room for it and for its mate.
    #[inline]
    fn admit(&mut self, side: Side, slot: Slot) -> Option<u32> {
        let (near, far) = (&self.store.sides[side], &self.store.sides[side.other()]);
        let (own, others) = side.split(&mut self.numberings);
        let id = near.table.id(slot);
        if let Some(number) = own.find(id) {
            return Some(number);
        }
        if own.is_full() {
            return None;
        }
        if !near.table.state(slot).is_matched() {
            return own.try_add(id, NONE, plenty(near, slot));
        }
        // A broken pair that is not announced yet has no mate here, and so is left alone.
        let mate = self.store.mate(side, slot)?;
        let number = others.try_add(far.table.id(mate), own.len(), plenty(far, mate))?;
        own.try_add(id, number, plenty(near, slot))
    }

    fn into_subgraph(mut self) -> Subgraph {
        let (chooser, chosen) = (self.diagonal.chooser, self.diagonal.chooser.other());
        let (near, choosers) = (&self.store.sides[chooser], self.numberings[chooser].len());
        let (mut slots, mut options, mut edges_left) = (Vec::new(), Vec::new(), self.edges_max);
        for number in self.starts.len() as u32..choosers {
            self.starts.push(self.ends.len() as u32);
            let id = self.numberings[chooser].part.ids[number as usize];
            let slot = near.table.find(id).expect("all but the visitors have records here");
            slots.extend(self.neighbours(slot).take(OPTIONS_MAX));
            for other in slots.drain(..) {
                // A pair that came in now would bring a chooser too late for its edges.
                let id = self.store.sides[chosen].table.id(other);
                let is_pair = self.store.sides[chosen].table.state(other).is_matched();
                let found = if is_pair { self.numberings[chosen].find(id) } else { self.admit(chosen, other) };
                let luck = |to: u32| (to ^ number).wrapping_mul(0x9e37_79b9) >> 8;
                let plenty = |to: u32| u32::from(self.numberings[chosen].part.plenty[to as usize]);
                options.extend(found.map(|to| ((plenty(to) << 24) | luck(to), to)));
            }
            options.sort_unstable();
            // Those with few edges leave room for those with many.
            let kept = options.len().min((2 * edges_left).div_ceil((choosers - number) as usize + 1));
            edges_left -= kept;
            self.ends.extend(options.drain(..).take(kept).map(|(_, to)| to));
        }
        self.starts.push(self.ends.len() as u32);
        let [left, right] = self.numberings.map(|numbering| numbering.part);
        let [choosers, chosen] = chooser.arrange(left, right);
        Subgraph { choosers, chosen, starts: self.starts, ends: self.ends }
    }
}
