//! The thorough search: an alternating tree from every free vertex of one side, the *source*.
//!
//! A level takes two exchanges. A cell *claims* a neighbour of a reached source vertex, at the neighbour's owner or, if
//! it is free, at its home. That cell grants one claim, and announces the tree's colour for the neighbour and its mate.
//! Trees share no vertex, so a tree's colour can name its solver: the partition follows the paths instead of cutting them.
//!
//! This is the multi-source search of Azad and Buluç (2016), with two departures. Nothing is traced back, since whole
//! trees are gathered. And trees grow slowly, and large ones wait for the others: in a breadth-first flood, the first
//! tree through a bottleneck takes everything behind it, and a tree is good for one path only.

use roundhouse_model::Coin;
use serde::{Deserialize, Serialize};

use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::records::{Claim, Reached};
use crate::store::{COLOURS, Colour, Flag, Slot, Status, Store};

/// In how many cells of its line a frontier vertex has a turn in two steps. A forest in a hurry has twice as many.
const TURNS_IN_TWO_STEPS: u64 = 3;
/// After this many steps only thin tails are left, and it has a turn in all of them.
const SLOW_STEPS_MAX: u32 = 50;
/// A colour's first ration is this many times the mean, and at least one pair for so many bytes of a solver's line.
const RATION_PER_MEAN: u64 = 4;
const LINE_BYTES_PER_RATIONED: u64 = 1024;
/// Rations double every so many steps.
const RATION_STEPS: u32 = 15;
/// Work is counted in links looked at. This is that of finding a vertex's links for its turn.
const WORK_PER_TURN: u64 = 8;
/// The work that a claim causes in each cell of a line, which must look up both ends of its pair.
const WORK_PER_CLAIM_HEARD: u64 = 40;
/// How many steps a lone cell, whose exchanges are free, adds to a job.
const LONE_STEPS: u32 = 64;

/// How a forest is to grow.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Planting {
    /// The side that it is rooted in.
    pub source: Side,
    /// Whether so much is missing that time counts for more than yield.
    pub is_hurried: bool,
    /// Whether large trees must wait for the others. It finds more paths then, but may never be full grown.
    pub is_rationed: bool,
    /// The size of the matching.
    pub pairs: u64,
}

/// What this cell has done for the present forest.
#[derive(Default, Serialize, Deserialize)]
pub struct Forest {
    /// Pairs that it has announced.
    pub reached: u64,
    /// Free vertices that it has announced.
    pub hits: u64,
    /// The work that it has done, and has made others do.
    pub work: u64,
    steps: u32,
    planting: Planting,
    /// How many claims it has sent for each colour.
    claims: Vec<u32>,
}

/// One step's claims.
struct Claims<'a> {
    outbox: &'a mut Outbox,
    by_broadcast: bool,
    coin: Coin,
    /// The neighbours of the vertex in hand that no tree has.
    open: Vec<Slot>,
    open_max: usize,
    /// A colour with more claims than this must wait.
    ration: u64,
}

enum Turn {
    Finished,
    Paused,
    OutOfRoom,
}

impl Forest {
    /// Forgets the last forest, and makes a root of every free vertex of the new source.
    ///
    /// All cells do so at the start of the same job, when nothing is on its way, so they still agree on every vertex.
    pub fn plant(store: &mut Store, planting: Planting, coin: Coin) -> Self {
        let source = planting.source;
        store.sides[store.source].adjacency.clear_everywhere(Flag::Branch);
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
        Self { planting, claims: vec![0; COLOURS as usize], ..Self::default() }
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

    /// Claims neighbours of the frontier, until a channel is full or it has done a unit of work for each byte of a line.
    pub fn grow(&mut self, store: &mut Store, by_broadcast: bool, coin: Coin, outbox: &mut Outbox) {
        self.steps += 1;
        let (source, period, line_bytes) = (store.source, self.period(store), outbox.line_bytes());
        let ration = self.ration(store, line_bytes);
        let mut claims = Claims { outbox, by_broadcast, coin, open: Vec::new(), open_max: line_bytes / 8, ration };
        let (mut lap, work_end) = (store.sides[source].queues.frontier.lap(), self.work + line_bytes as u64);
        while self.work < work_end
            && let Some(slot) = store.sides[source].queues.frontier.next(&mut lap)
        {
            if (slot + self.steps).is_multiple_of(period) {
                match self.take_turn(store, slot, &mut claims) {
                    Turn::Finished => store.sides[source].queues.frontier.clear(slot),
                    Turn::Paused => {}
                    Turn::OutOfRoom => return,
                }
            }
        }
    }

    /// Grows by many levels at once, in a grid of one cell.
    pub fn grow_alone(&mut self, store: &mut Store, line_bytes: usize, coin: Coin) {
        let work_end = self.work + 4 * line_bytes as u64;
        for _ in 0..LONE_STEPS {
            let mut outbox = Outbox::new(&store.layout, line_bytes);
            self.announce(store, &mut outbox);
            if self.work < work_end {
                self.grow(store, false, coin, &mut outbox);
            }
            hear(store, &Inbox::new(&store.layout, store.here, outbox.finish(store.here)), coin);
        }
    }

    /// Every how many steps a frontier vertex has a turn in this cell.
    fn period(&self, store: &Store) -> u32 {
        // The share of a line's cells that have edges of a typical vertex, roughly. In a sparse graph it is next to none.
        let slots = u64::from(store.sides[store.source].table.slots()).max(1);
        let percent = (100 * store.edges.count / slots).saturating_sub(100).min(100);
        let turns = TURNS_IN_TWO_STEPS << u32::from(self.planting.is_hurried);
        let period = 2 * store.layout.line_len(store.source) as u64 * percent / (100 * turns);
        if self.steps > SLOW_STEPS_MAX { 1 } else { period.max(1) as u32 }
    }

    /// How many claims this cell may have sent for one colour by now.
    fn ration(&self, store: &Store, line_bytes: usize) -> u64 {
        let in_grid = (RATION_PER_MEAN * self.planting.pairs / u64::from(COLOURS))
            .max(line_bytes as u64 / LINE_BYTES_PER_RATIONED);
        let first = (in_grid / store.layout.grid.cell_count() as u64).max(1);
        if self.planting.is_rationed { first << (self.steps / RATION_STEPS).min(32) } else { u64::MAX }
    }

    /// Claims as many of a vertex's open neighbours as it has claimed so far, so that even a hub only doubles.
    fn take_turn(&mut self, store: &mut Store, slot: Slot, claims: &mut Claims) -> Turn {
        let side = store.source.other();
        let (near, far) = store.source.split(&mut store.sides);
        let colour = near.table.state(slot).colour().expect("the frontier has been reached");
        if u64::from(self.claims[usize::from(colour)]) > claims.ration {
            return Turn::Paused;
        }
        let (mut links, mut is_all, mut branches) = (0, true, 0);
        claims.open.clear();
        for link in near.adjacency.links(slot) {
            let state = far.table.state(link.neighbour());
            (links, is_all) = (links + 1, is_all & state.is_sure());
            branches += usize::from(link.is(Flag::Branch));
            if state.is_sure() & !state.is_spoken_for() {
                claims.open.push(link.neighbour());
                if claims.open.len() == claims.open_max {
                    is_all = false;
                    break;
                }
            }
        }
        self.work += WORK_PER_TURN + links;
        let (open, quota) = (&claims.open, claims.open.len().min(branches.max(1)));
        let first = claims.coin.below(slot.into(), open.len() as u64) as usize;
        for &neighbour in open[first..].iter().chain(open).take(quota) {
            let (vertex, state) = (far.table.id(neighbour), far.table.state(neighbour));
            let decider = state.owner().unwrap_or_else(|| store.layout.home_position(side, vertex));
            let claim = Claim { vertex, colour, decider };
            if claims.by_broadcast && claims.outbox.can_broadcast::<Claim>(side) {
                claims.outbox.broadcast(side, claim);
            } else if claims.by_broadcast || !claims.outbox.offer(side, decider, claim) {
                return Turn::OutOfRoom;
            }
            self.claims[usize::from(colour)] += 1;
            self.work += WORK_PER_CLAIM_HEARD * store.layout.line_len(side) as u64;
            far.table.set_state(neighbour, state.claimed());
            near.adjacency.link_mut(slot, neighbour).expect("it was just seen").set(Flag::Branch, true);
        }
        if is_all && quota == open.len() { Turn::Finished } else { Turn::Paused }
    }
}

/// Takes in the colours that were announced, and the claims that this cell decides.
pub fn hear(store: &mut Store, inbox: &Inbox, coin: Coin) {
    for side in Side::BOTH {
        let (vertices, is_source) = (&mut store.sides[side], side == store.source);
        vertices.for_each_sure(
            inbox.records::<Reached>(side),
            |reached| reached.vertex,
            |vertices, slot, reached| {
                let state = vertices.table.state(slot);
                if state.colour().is_none() {
                    vertices.table.set_state(slot, state.reached_by(reached.colour));
                    if is_source { vertices.queues.frontier.set(slot) } else { vertices.queues.frontier.clear(slot) }
                }
            },
        );
    }
    let (side, here) = (store.source.other(), store.here[store.source.other()]);
    let claims = inbox.records::<Claim>(side).filter(|claim| claim.decider == here);
    store.sides[side].for_each_sure(
        claims,
        |claim| claim.vertex,
        |vertices, slot, Claim { vertex, colour, .. }| {
            let (state, luck) = (vertices.table.state(slot), |colour: Colour| coin.toss(vertex ^ u64::from(colour)));
            let beats_rivals = !vertices.queues.frontier.has(slot) || luck(colour) > luck(state.promised_colour());
            if state.colour().is_none() && beats_rivals {
                vertices.table.set_state(slot, state.promised_to(colour));
                vertices.queues.frontier.set(slot);
            }
        },
    );
}

/// This cell's share of a vertex cover, at a moment when no claim or colour is on its way.
///
/// An edge whose source end is reached and off the frontier has a far end that is reached, or on its decider's frontier;
/// an insert that would break this puts its source end back on the frontier. So every edge touches an unreached source
/// vertex, a reached far one, or a frontier, however old the forest is. Homes count the first two. For a full-grown
/// forest with no hits this is König's cover, which is as small as the matching.
pub fn cover(store: &Store) -> u64 {
    let [near, far] = [store.source, store.source.other()].map(|side| store.sides[side].table.census());
    let frontier = store.sides.iter().map(|side| side.queues.frontier.count()).sum::<u64>();
    near.at_home - near.reached_at_home + near.unsure + far.reached_at_home + frontier
}
