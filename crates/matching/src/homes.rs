//! How a cell learns about the ends of a new edge, and forgets those of its last.
//!
//! A cell remembers only the ends of its own edges, so it misses the news about all others. Each vertex's home hears
//! everything about it, and counts the cells that have a record of it. Asking takes two exchanges, and nothing waits for
//! it: asks go out as room allows, in later jobs if need be, and until then the vertex counts towards every cover.

use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::records::{Answer, Ask, Gone, Owed};
use crate::store::{BUNCH, Slot, State, Status, Store, Vertices};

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
            let (vertices, mut answers) = (&mut store.sides[side], inbox.records::<Answer>(side));
            for bunch in slots.iter().flat_map(|slots| slots.chunks(BUNCH)) {
                bunch.iter().for_each(|&slot| vertices.prefetch(slot));
                for (&slot, Answer { state, prices }) in bunch.iter().zip(&mut answers) {
                    learn(vertices, slot, state);
                    vertices.set_price(side, slot, prices.own);
                    vertices.table.set_mate_price(slot, prices.mate);
                    if side == store.source && state.colour().is_some() {
                        vertices.queues.frontier.set(slot);
                    }
                }
            }
        }
    }

    /// Does a home's work, once the news is in. Answers are smaller than asks, so there is room for them.
    pub fn serve(&mut self, store: &mut Store, inbox: &Inbox, outbox: &mut Outbox) {
        for side in Side::BOTH {
            let vertices = &mut store.sides[side];
            self.owed += inbox.records(side).map(|Owed { asks }| u64::from(asks)).sum::<u64>();
            self.owed -= inbox.count::<Ask>(side) as u64;
            vertices.for_each(inbox.records::<Gone>(side), |gone| gone.vertex, hear_gone);
            vertices.for_each(
                inbox.with_senders::<Ask>(side),
                |(_, ask)| ask.vertex,
                |vertices, slot, (asker, Ask { vertex })| outbox.send(side, asker, answer(vertices, slot, vertex)),
            );
        }
    }

    /// Asks about as many new vertices as there is room for.
    pub fn ask(&mut self, store: &mut Store, outbox: &mut Outbox) {
        for side in Side::BOTH {
            let asked = &mut self.asked[0][side];
            asked.resize(store.layout.line_len(side), Vec::new());
            ask_along(store, side, asked, outbox);
            asked.iter_mut().for_each(Vec::shrink_to_fit);
        }
    }
}

/// Asks until a channel is full, and notes the slots in `asked` by home.
fn ask_along(store: &mut Store, side: Side, asked: &mut [Vec<Slot>], outbox: &mut Outbox) {
    let vertices = &mut store.sides[side];
    let (mut lap, mut bunch) = (vertices.queues.unasked.lap(), Vec::new());
    while vertices.queues.unasked.next_bunch(&mut lap, &mut bunch) {
        bunch.iter().for_each(|&slot| vertices.table.prefetch(slot));
        for slot in bunch.drain(..) {
            let vertex = vertices.table.id(slot);
            let home = store.layout.home_position(side, vertex);
            if !outbox.offer(side, home, Ask { vertex }) {
                return vertices.queues.unasked.resume_at(slot);
            }
            asked[usize::from(home)].push(slot);
            vertices.queues.unasked.clear(slot);
            vertices.table.set_state(slot, State::default().with_status(Status::Asked));
        }
    }
}

/// At a home: counts one more holder of `vertex`, which is in `slot` if it was known a moment ago.
#[inline]
fn answer(vertices: &mut Vertices, slot: Option<Slot>, vertex: u64) -> Answer {
    let slot = slot.or_else(|| vertices.table.find(vertex));
    let slot = slot.unwrap_or_else(|| vertices.add(vertex, State::new_at_home()));
    let state = vertices.table.state(slot);
    vertices.table.set_state(slot, state.with_holders(state.holders() + 1));
    Answer { state: state.shared(), prices: vertices.table.prices(slot) }
}

#[inline]
fn learn(vertices: &mut Vertices, slot: Slot, state: State) {
    vertices.table.set_state(slot, state);
    if state.is_matched() {
        vertices.queues.dirty.clear(slot);
    } else {
        vertices.queues.note_free(slot);
    }
    if vertices.adjacency.is_bare(slot) {
        vertices.queues.idle.set(slot);
    }
}

/// At a home: counts one holder fewer.
#[inline]
fn hear_gone(vertices: &mut Vertices, slot: Option<Slot>, _: Gone) {
    let slot = slot.expect("a home outlasts the other records");
    let state = vertices.table.state(slot);
    vertices.table.set_state(slot, state.with_holders(state.holders() - 1));
    if state.holders() == 2 {
        vertices.queues.idle.set(slot);
    }
}

/// Tells each home how many asks it can expect. The log forgets a request's reservation when its job ends, so the
/// homes must claim that room themselves. Returns the most for one home.
pub fn declare_asks(store: &Store, outbox: &mut Outbox) -> u64 {
    let mut asks_max = 0;
    for side in Side::BOTH {
        for (home, asks) in (0 as Position..).zip(waiting_asks(store, side)).filter(|&(_, asks)| asks > 0) {
            outbox.send(side, home, Owed { asks });
            asks_max = asks_max.max(asks.into());
        }
    }
    asks_max
}

/// How many asks each home in the line of `side` is still to be sent.
pub fn waiting_asks(store: &Store, side: Side) -> Vec<u32> {
    let (vertices, mut asks) = (&store.sides[side], vec![0; store.layout.line_len(side)]);
    for slot in vertices.queues.unasked.iter() {
        asks[usize::from(store.layout.home_position(side, vertices.table.id(slot)))] += 1;
    }
    asks
}

/// Drops the records that nothing needs any more, as far as the channels have room to tell their homes, and
/// until the outbox has about `outbox_bytes_max`.
pub fn forget_idle(store: &mut Store, outbox_bytes_max: usize, outbox: &mut Outbox) {
    Side::BOTH.into_iter().for_each(|side| forget_along(store, side, outbox_bytes_max, outbox));
}

fn forget_along(store: &mut Store, side: Side, outbox_bytes_max: usize, outbox: &mut Outbox) {
    let vertices = &mut store.sides[side];
    let (mut lap, mut bunch) = (vertices.queues.idle.lap(), Vec::new());
    while outbox.bytes() < outbox_bytes_max && vertices.queues.idle.next_bunch(&mut lap, &mut bunch) {
        bunch.iter().for_each(|&slot| vertices.prefetch(slot));
        bunch.iter().for_each(|&slot| vertices.table.prefetch_entry(slot));
        for slot in bunch.drain(..) {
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
                return vertices.queues.idle.resume_at(slot);
            }
            vertices.remove(slot);
        }
    }
}
