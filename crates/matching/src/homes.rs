//! How a cell learns about the ends of a new edge, and forgets those of its last.
//!
//! A cell remembers only the ends of its own edges, so it misses the news about all others. Each vertex's home hears
//! everything about it, and counts the cells that have a record of it. Asking takes two exchanges, and nothing waits for
//! it: asks go out as room allows, in later jobs if need be, and until then the vertex counts towards every cover.

use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::records::{Answer, Ask, Gone, Owed};
use crate::store::{Slot, State, Status, Store};

/// The asks of one job.
#[derive(Default)]
pub struct Lookups {
    /// The slots asked about one step ago and two steps ago, by side and by home.
    asked: [[Vec<Vec<Slot>>; 2]; 2],
    /// Asks that are still to come to this home. Each may need a record.
    owed: u64,
}

impl Lookups {
    pub fn owed(&self) -> u64 {
        self.owed
    }

    /// Takes in the answers. They are older than the news that comes with them, so this goes first.
    pub fn hear_answers(&mut self, store: &mut Store, inbox: &Inbox) {
        self.asked.rotate_right(1);
        let answered = std::mem::take(&mut self.asked[0]);
        for (side, slots) in Side::BOTH.into_iter().zip(answered) {
            let vertices = &mut store.sides[side];
            for (slot, Answer { state }) in slots.into_iter().flatten().zip(inbox.records(side)) {
                vertices.table.set_state(slot, state);
                if state.is_matched() {
                    vertices.queues.dirty.clear(slot);
                } else {
                    vertices.queues.young.set(slot);
                }
                if side == store.source && state.colour().is_some() {
                    vertices.queues.frontier.set(slot);
                }
                if vertices.adjacency.is_bare(slot) {
                    vertices.queues.idle.set(slot);
                }
            }
        }
    }

    /// Does a home's work, once the news is in. Answers are half the size of asks, so there is room for them.
    pub fn serve(&mut self, store: &mut Store, inbox: &Inbox, outbox: &mut Outbox) {
        for side in Side::BOTH {
            let vertices = &mut store.sides[side];
            self.owed += inbox.records(side).map(|Owed { asks }| u64::from(asks)).sum::<u64>();
            self.owed -= inbox.count::<Ask>(side) as u64;
            for Gone { vertex } in inbox.records(side) {
                let (slot, state) = vertices.table.find_sure(vertex).expect("a home outlasts the other records");
                vertices.table.set_state(slot, state.with_holders(state.holders() - 1));
                vertices.queues.idle.set(slot);
            }
            for (asker, Ask { vertex }) in inbox.with_senders(side) {
                let slot = vertices.table.find(vertex).unwrap_or_else(|| vertices.add(vertex, State::new_at_home()));
                let state = vertices.table.state(slot);
                vertices.table.set_state(slot, state.with_holders(state.holders() + 1));
                outbox.send(side, asker, Answer { state: state.shared() });
            }
        }
    }

    /// Asks about as many new vertices as there is room for.
    pub fn ask(&mut self, store: &mut Store, outbox: &mut Outbox) {
        for side in Side::BOTH {
            let (vertices, asked) = (&mut store.sides[side], &mut self.asked[0][side]);
            asked.resize(store.layout.line_len(side), Vec::new());
            let mut lap = vertices.queues.unasked.lap();
            while let Some(slot) = vertices.queues.unasked.next(&mut lap) {
                let vertex = vertices.table.id(slot);
                let home = store.layout.home_position(side, vertex);
                if !outbox.offer(side, home, Ask { vertex }) {
                    break;
                }
                asked[usize::from(home)].push(slot);
                vertices.queues.unasked.clear(slot);
                vertices.table.set_state(slot, State::default().with_status(Status::Asked));
            }
            asked.iter_mut().for_each(Vec::shrink_to_fit);
        }
    }
}

/// Tells each home how many asks it can expect. The log forgets a request's reservation when its job ends, so the
/// homes must claim that room themselves.
pub fn declare_asks(store: &Store, outbox: &mut Outbox) {
    for side in Side::BOTH {
        let (vertices, mut asks) = (&store.sides[side], vec![0; store.layout.line_len(side)]);
        for slot in vertices.queues.unasked.iter() {
            asks[usize::from(store.layout.home_position(side, vertices.table.id(slot)))] += 1;
        }
        for (home, asks) in (0 as Position..).zip(asks).filter(|&(_, asks)| asks > 0) {
            outbox.send(side, home, Owed { asks });
        }
    }
}

/// Drops the records that nothing needs any more, as far as there is room to tell their homes.
pub fn forget_idle(store: &mut Store, outbox: &mut Outbox) {
    for side in Side::BOTH {
        let vertices = &mut store.sides[side];
        let mut lap = vertices.queues.idle.lap();
        while let Some(slot) = vertices.queues.idle.next(&mut lap) {
            let (vertex, state) = (vertices.table.id(slot), vertices.table.state(slot));
            // The answer, the news of the broken pair or the last farewell will mark it again.
            let is_awaited = state.status() == Status::Asked || state.owner() == Some(store.here[side]);
            if is_awaited || state.holders() > 1 || !vertices.adjacency.is_bare(slot) {
                vertices.queues.idle.clear(slot);
                continue;
            }
            if side != store.source && vertices.queues.frontier.has(slot) {
                // Another cell counts on this one to announce the vertex's colour.
                continue;
            }
            let is_registered = state.is_sure() && !state.is_home();
            if is_registered && !outbox.offer(side, store.layout.home_position(side, vertex), Gone { vertex }) {
                break;
            }
            vertices.remove(slot);
        }
    }
}
