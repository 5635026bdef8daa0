//! Applying updates.
//!
//! Nearly all of an update's time would be three cache misses in a row at each end: the index, the record, and the
//! links. So updates go in bunches, and each of the three is fetched for the whole bunch before any is waited for.

use roundhouse_model::{Op, Update};

use super::{BUNCH, Flag, Link, Slot, State, Store, Vertices};
use crate::layout::Side;

impl Store {
    /// Applies updates in order, and returns how many edges they added.
    pub fn apply(&mut self, updates: &[Update]) -> u64 {
        let mut inserted = 0;
        for bunch in updates.chunks(BUNCH) {
            let [lefts, rights] = self.warm(bunch);
            for (update, guesses) in bunch.iter().zip(lefts.into_iter().zip(rights)) {
                inserted += u64::from(self.apply_one(update, guesses.into()));
            }
        }
        inserted
    }

    /// Starts fetching all that a bunch will touch, and returns the likely slots of its ends on each side.
    fn warm(&self, bunch: &[Update]) -> [[Option<Slot>; BUNCH]; 2] {
        let [left, right] = &self.sides;
        let hashes = Side::BOTH.map(|side| self.sides[side].table.hash_bunch(bunch, |update| ends(update)[side]));
        let guesses = [left.guess_bunch(&hashes[0][..bunch.len()]), right.guess_bunch(&hashes[1][..bunch.len()])];
        for (at, update) in bunch.iter().enumerate() {
            let slots = [guesses[0][at], guesses[1][at]];
            if update.op == Op::Insert {
                self.warm_insert(slots);
                continue;
            }
            for side in Side::BOTH {
                if let Some(slot) = slots[side] {
                    self.sides[side].adjacency.prefetch_links(slot, slots[side.other()].unwrap_or(Slot::MAX));
                }
            }
        }
        guesses
    }

    /// An insert searches only the shorter list, and adds to the end of the other.
    #[inline]
    fn warm_insert(&self, slots: [Option<Slot>; 2]) {
        let searched = slots[0].zip(slots[1]).map(|slots| self.shorter(slots.into()));
        for side in Side::BOTH {
            let Some(slot) = slots[side] else { continue };
            let (Vertices { table, adjacency, .. }, other) = (&self.sides[side], slots[side.other()]);
            table.prefetch_state(slot);
            if side == Side::Left && table.census().surplus > 0 {
                table.prefetch_prices(slot);
            }
            if searched == Some(side) {
                adjacency.prefetch_links(slot, other.unwrap_or(Slot::MAX));
            } else {
                adjacency.prefetch_end(slot, other.unwrap_or(Slot::MAX));
            }
        }
    }

    #[inline]
    fn apply_one(&mut self, update: &Update, guesses: [Option<Slot>; 2]) -> bool {
        let ids = ends(update);
        let find = |side: Side| self.sides[side].table.find_guessed(ids[side], guesses[side]);
        match update.op {
            Op::Insert => return self.insert(ids, [find(Side::Left), find(Side::Right)]),
            Op::Delete => {
                if let (Some(left), Some(right)) = (find(Side::Left), find(Side::Right)) {
                    self.delete(ids, [left, right]);
                }
            }
            Op::DeleteLeft | Op::DeleteRight => {
                let side = if update.op == Op::DeleteLeft { Side::Left } else { Side::Right };
                if let Some(slot) = find(side) {
                    self.delete_all(side, slot);
                }
            }
            // The gateway refuses these on this graph.
            _ => {}
        }
        false
    }

    #[inline]
    fn insert(&mut self, ids: [u64; 2], found: [Option<Slot>; 2]) -> bool {
        if let [Some(left), Some(right)] = found
            && self.has_edge([left, right])
        {
            return false;
        }
        let mut slot_of = |side: Side| found[side].unwrap_or_else(|| self.admit(side, ids[side]));
        let slots = [slot_of(Side::Left), slot_of(Side::Right)];
        self.move_ghost_aside(slots[Side::Left]);
        for side in Side::BOTH {
            self.sides[side].adjacency.add(slots[side], slots[side.other()]);
        }
        self.edges.note(ids, true);
        self.note_new_edge(slots, found);
        true
    }

    /// Queues the work that a new edge makes. `found` has those of its ends that had a record before.
    #[inline]
    fn note_new_edge(&mut self, slots: [Slot; 2], found: [Option<Slot>; 2]) {
        let states = self.states(slots);
        let is_settled = |side: Side| states[side].is_matched() || self.sides[side].queues.dirty.has(slots[side]);
        if !Side::BOTH.into_iter().any(is_settled) {
            // The older end is the likelier hub, and one mark on a hub covers all its edges.
            let side =
                if found[Side::Left].is_none() && found[Side::Right].is_some() { Side::Right } else { Side::Left };
            self.sides[side].queues.dirty.set(slots[side]);
        }
        let is_out = |side: Side| self.sides[side].table.prices(slots[side]).own.is_out_of_cover(side);
        // Many graphs have no surplus, and are spared the look at a price.
        if self.sides[Side::Left].table.census().surplus > 0 && Side::BOTH.into_iter().all(is_out) {
            self.sides[Side::Left].queues.exposed.set(slots[Side::Left]);
        }
        if states[self.source].colour().is_some() && !states[self.source.other()].is_spoken_for() {
            self.sides[self.source].queues.frontier.set(slots[self.source]);
        }
    }

    #[inline]
    fn has_edge(&self, slots: [Slot; 2]) -> bool {
        let side = self.shorter(slots);
        self.sides[side].adjacency.has(slots[side], slots[side.other()])
    }

    /// The end that has fewer links.
    #[inline]
    fn shorter(&self, slots: [Slot; 2]) -> Side {
        let degree = |side: Side| self.sides[side].adjacency.degree(slots[side], usize::MAX);
        if degree(Side::Left) <= degree(Side::Right) { Side::Left } else { Side::Right }
    }

    fn admit(&mut self, side: Side, id: u64) -> Slot {
        if self.layout.home_position(side, id) == self.here[side] {
            let slot = self.sides[side].add(id, State::new_at_home());
            self.sides[side].queues.note_free(slot);
            return slot;
        }
        let slot = self.sides[side].add(id, State::default());
        self.sides[side].queues.unasked.set(slot);
        slot
    }

    #[inline]
    fn delete(&mut self, ids: [u64; 2], slots: [Slot; 2]) {
        let [left, right] = &mut self.sides;
        let Some(link) = left.unlink(slots[0], slots[1]) else { return };
        right.unlink(slots[1], slots[0]).expect("an edge has a link at both ends");
        self.edges.note(ids, false);
        if link.is(Flag::Paired) {
            self.break_pair(slots);
        }
    }

    fn delete_all(&mut self, side: Side, slot: Slot) {
        let (near, far) = side.split(&mut self.sides);
        let (id, mut links, mut mate) = (near.table.id(slot), near.adjacency.links(slot), None);
        loop {
            let (mut bunch, mut len) = ([Link::default(); BUNCH], 0);
            for (kept, link) in bunch.iter_mut().zip(&mut links) {
                far.prefetch_for_links(link.neighbour());
                (*kept, len) = (link, len + 1);
            }
            bunch[..len].iter().for_each(|link| far.adjacency.prefetch_links(link.neighbour(), slot));
            for link in &bunch[..len] {
                far.unlink(link.neighbour(), slot).expect("an edge has a link at both ends");
                self.edges.note(side.arrange(id, far.table.id(link.neighbour())), false);
                mate = mate.or(link.is(Flag::Paired).then_some(link.neighbour()));
            }
            if len < BUNCH {
                break;
            }
        }
        if !near.adjacency.is_bare(slot) {
            near.adjacency.clear(slot);
            near.queues.idle.set(slot);
        }
        if let Some(mate) = mate {
            self.break_pair(side.arrange(slot, mate));
        }
    }
}

/// The ids that an update names on each side. On a side where it names none, the id is of no account.
#[inline]
fn ends(update: &Update) -> [u64; 2] {
    if update.op == Op::DeleteRight { [0, update.src] } else { [update.src, update.dst] }
}
