//! One cell's part in growing the alternating forest.

use roundhouse_model::Coin;
use serde::{Deserialize, Serialize};

use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::records::{Claim, Reached};
use crate::store::{COLOURS, Colour, Flag, Slot, Status, Store};

/// What this cell has done for the present search.
#[derive(Default, Serialize, Deserialize)]
pub struct Forest {
    pub reached: u64,
    pub hits: u64,
    pub links: u64,
}

impl Forest {
    /// Forgets the last forest, and makes a root of every free vertex of `source`.
    ///
    /// All cells do so at the start of the same job, when nothing is on its way, so they still agree on every vertex.
    pub fn plant(store: &mut Store, source: Side, coin: Coin) -> Self {
        store.source = source;
        for side in Side::BOTH {
            let vertices = &mut store.sides[side];
            vertices.queues.frontier.clear_all();
            for slot in 0..vertices.table.slots() {
                let mut state = vertices.table.state(slot).unreached();
                if side == source && state.status() == Status::Free {
                    state = state.reached_by(coin.below(vertices.table.id(slot), COLOURS.into()) as Colour);
                    vertices.queues.frontier.set(slot);
                }
                vertices.table.set_state(slot, state);
            }
        }
        Self::default()
    }

    /// Takes in the colours that were announced, and the claims that this cell decides.
    pub fn hear(store: &mut Store, inbox: &Inbox, coin: Coin) {
        for side in Side::BOTH {
            let vertices = &mut store.sides[side];
            for Reached { vertex, colour } in inbox.records(side) {
                let Some((slot, state)) = vertices.table.find_sure(vertex) else { continue };
                if state.colour().is_none() {
                    vertices.table.set_state(slot, state.reached_by(colour));
                    if side == store.source {
                        vertices.queues.frontier.set(slot);
                    } else {
                        vertices.queues.frontier.clear(slot);
                    }
                }
            }
        }
        let (side, here) = (store.source.other(), store.here[store.source.other()]);
        let vertices = &mut store.sides[side];
        for Claim { vertex, colour, .. } in inbox.records::<Claim>(side).filter(|claim| claim.decider == here) {
            let (slot, state) = vertices.table.find_sure(vertex).expect("an owner or a home has a record");
            let luck = |colour: Colour| coin.toss(vertex ^ u64::from(colour));
            let beats_rivals = !vertices.queues.frontier.has(slot) || luck(colour) > luck(state.promised_colour());
            if state.colour().is_none() && beats_rivals {
                vertices.table.set_state(slot, state.promised_to(colour));
                vertices.queues.frontier.set(slot);
            }
        }
    }

    /// Announces the claims that this cell has granted. A matched vertex takes its mate along.
    pub fn announce(&mut self, store: &mut Store, outbox: &mut Outbox) {
        let (source, side) = (store.source, store.source.other());
        let mut lap = store.sides[side].queues.frontier.lap();
        while Side::BOTH.into_iter().all(|side| outbox.can_broadcast::<Reached>(side))
            && let Some(slot) = store.sides[side].queues.frontier.next(&mut lap)
        {
            let table = &store.sides[side].table;
            let (state, colour) = (table.state(slot), table.state(slot).promised_colour());
            outbox.broadcast(side, Reached { vertex: table.id(slot), colour });
            if let Some(mate) = store.mate(side, slot) {
                outbox.broadcast(source, Reached { vertex: store.sides[source].table.id(mate), colour });
                self.reached += 1;
            }
            self.hits += u64::from(!state.is_matched());
        }
    }

    /// Claims the neighbours of frontier vertices, until about `links_max` links are seen or a channel is full.
    pub fn grow(&mut self, store: &mut Store, links_max: u64, by_broadcast: bool, outbox: &mut Outbox) {
        let (source, links_end) = (store.source, self.links + links_max);
        let mut lap = store.sides[source].queues.frontier.lap();
        while self.links < links_end
            && let Some(slot) = store.sides[source].queues.frontier.next(&mut lap)
        {
            match self.grow_from(store, slot, by_broadcast, outbox) {
                Growth::Finished => store.sides[source].queues.frontier.clear(slot),
                Growth::Paused => {}
                Growth::OutOfRoom => return,
            }
        }
    }

    fn grow_from(&mut self, store: &mut Store, slot: Slot, by_broadcast: bool, outbox: &mut Outbox) -> Growth {
        let side = store.source.other();
        let (near, far) = store.source.split(&mut store.sides);
        let colour = near.table.state(slot).colour().expect("the frontier has been reached");
        let (mut growth, mut seen, mut claims) = (Growth::Finished, 0, 0);
        for link in near.adjacency.links_mut(slot) {
            self.links += 1;
            let state = far.table.state(link.neighbour());
            if state.is_spoken_for() {
                seen += 1;
                continue;
            }
            if !state.is_sure() {
                growth = Growth::Paused;
                continue;
            }
            if claims >= 4.max(3 * seen) {
                return Growth::Paused;
            }
            let vertex = far.table.id(link.neighbour());
            let decider = state.owner().unwrap_or_else(|| store.layout.home_position(side, vertex));
            let claim = Claim { vertex, colour, decider };
            if by_broadcast && outbox.can_broadcast::<Claim>(side) {
                outbox.broadcast(side, claim);
            } else if by_broadcast || !outbox.offer(side, decider, claim) {
                return Growth::OutOfRoom;
            }
            far.table.set_state(link.neighbour(), state.claimed());
            link.set(Flag::Branch, true);
            claims += 1;
        }
        growth
    }
}

enum Growth {
    Finished,
    Paused,
    OutOfRoom,
}

/// This cell's share of a vertex cover, at a moment when no claim or colour is on its way.
///
/// An edge whose source end is reached and off the frontier has a far end that is reached, or on its decider's frontier.
/// So every edge touches an unreached source vertex, a reached far one, or a frontier. Homes count the first two.
pub fn cover(store: &Store) -> u64 {
    let [near, far] = [store.source, store.source.other()].map(|side| store.sides[side].table.census());
    near.at_home - near.reached_at_home + near.unsure + far.reached_at_home + frontier(store)
}

pub fn frontier(store: &Store) -> u64 {
    store.sides.iter().map(|side| side.queues.frontier.count()).sum()
}
