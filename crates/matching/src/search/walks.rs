//! The cheap search: short walks from free vertices, steered by [prices](super::prices).
//!
//! A free vertex is a *hole*. It could take a matched neighbour, and the neighbour's mate would then be the hole. A walk
//! makes such moves on paper, towards ever lower prices: a cheap hole has many options, so it is likely to be next to
//! a free vertex, or to a walk from the other side. The pairs on the way are *guests* of a [party](super::party), which
//! a later job gathers along with the edges among them.
//!
//! A move takes two exchanges: a cell broadcasts the neighbour, and the pair's owner broadcasts the mate. No cell sees
//! all of a hole's edges, so none can pick its best move. Instead each cell picks the steepest moves among those of all
//! its holes, which makes this a beam search. Holes that can never be filled are as dear as all around them, so they
//! drop out by themselves.
//!
//! Only matched vertices get a tag, and a solver uses those only if it has their pair. So tags, unlike colours, need not
//! be the same in all cells, and whatever does not fit in a message is simply dropped.

use roundhouse_model::Coin;

use crate::gather::Shortlist;
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::records::Joined;
use crate::store::{Price, Prices, Slot, Status, Store, Tag, Vertices, refill};

/// The best of this many moves is as good as any.
const LINKS_PER_HOLE_MAX: usize = 128;
/// How many moves of one hole may be picked, over all the cells of its line.
const MOVES_PER_HOLE: usize = 6;
/// Moves are picked from among those of this many times as many roots, or more if those are young.
const ROOTS_PER_MOVE: usize = 2;
const YOUNG_PER_MOVE_MAX: usize = 8;
/// How many slots are looked at for each old free vertex that is wanted. Where they are rarer, they matter little.
const SLOTS_PER_ROOT_MAX: usize = 32;

/// One move of all the walks.
#[derive(Clone, Copy)]
pub struct Stride {
    /// How many moves a cell picks for each side.
    pub width: usize,
    /// Whether it begins a party. The last one has been gathered then, but is still marked.
    pub is_first: bool,
    /// Whether free vertices start new walks.
    pub takes_roots: bool,
    /// Whether a vertex with no price will get one.
    pub is_priced: bool,
    /// The party's coin, which tags the walks.
    pub tags: Coin,
    pub luck: Coin,
}

/// Picks and broadcasts the next moves, and returns how many there were.
pub fn stride(store: &mut Store, stride: Stride, outbox: &mut Outbox) -> u64 {
    let moves = Side::BOTH.map(|side| {
        let line_len = store.layout.line_len(side);
        let (near, far) = side.split(&mut store.sides);
        if stride.is_first {
            near.queues.holes.clear_all();
        }
        if stride.takes_roots {
            add_roots(near, stride, stride.width * line_len);
        }
        let moves = steepest(near, far, stride, MOVES_PER_HOLE.div_ceil(line_len));
        near.queues.holes.clear_all();
        moves
    });
    if stride.is_first {
        dismiss(store);
    }
    let mut moved = 0;
    for (side, moves) in Side::BOTH.into_iter().zip(moves) {
        let (near, far) = side.split(&mut store.sides);
        for (_, [hole, taken]) in moves.finish().take(stride.width) {
            if !outbox.can_broadcast::<Joined>(side.other()) {
                break;
            }
            let tag = near.table.state(hole).tag().unwrap_or(Tag::new(side, stride.tags.toss(near.table.id(hole))));
            outbox.broadcast(side.other(), Joined { vertex: far.table.id(taken), tag: tag.bits() });
            near.queues.party.set(hole);
            moved += 1;
        }
    }
    moved
}

/// Makes holes of the young vertices, and of old ones if those are few for the `wanted` moves of the line.
fn add_roots(vertices: &mut Vertices, stride: Stride, wanted: usize) {
    let Vertices { table, queues, .. } = vertices;
    let (mut lap, mut added) = (queues.young.lap(), 0);
    while let Some(slot) = queues.young.next(&mut lap) {
        if !stride.is_priced || table.prices(slot).own.is_known() {
            queues.young.clear(slot);
            if table.state(slot).status() == Status::Free && added < YOUNG_PER_MOVE_MAX * wanted {
                queues.holes.set(slot);
                added += 1;
            }
        }
    }
    let (wanted, first) = (wanted * ROOTS_PER_MOVE, stride.luck.below(0, table.slots().into()) as Slot);
    let slots = (first..table.slots()).chain(0..first).take(wanted * SLOTS_PER_ROOT_MAX);
    let is_idle = |slot| !queues.young.has(slot) && !queues.party.has(slot);
    let roots = slots.filter(|&slot| table.state(slot).status() == Status::Free && is_idle(slot));
    roots.take(wanted.saturating_sub(added)).for_each(|slot| queues.holes.set(slot));
}

/// The best moves of the holes, as `[hole, taken]`, with up to `per_hole` of each.
fn steepest(near: &Vertices, far: &Vertices, stride: Stride, per_hole: usize) -> Shortlist {
    let is_hole =
        |&slot: &Slot| near.table.state(slot).status() == Status::Free || near.table.state(slot).tag().is_some();
    let is_open = |slot| far.table.state(slot).is_matched() && far.table.state(slot).tag().is_none();
    let (mut moves, mut holes) = (Shortlist::new(stride.width), near.queues.holes.iter().filter(is_hole));
    let mut bunch = Vec::new();
    while refill(&mut bunch, &mut holes) {
        near.adjacency.warm(&bunch);
        for hole in bunch.drain(..) {
            let (price, luck) = (near.table.prices(hole).own, stride.luck.toss(hole.into()) as u32 | 1);
            let mut best = [(u32::MAX, 0); MOVES_PER_HOLE];
            for taken in near.adjacency.links(hole).take(LINKS_PER_HOLE_MAX).map(|link| link.neighbour()) {
                let cost = if stride.is_priced { cost(price, far.table.prices(taken)) } else { 0 };
                let key = (cost << 16) | ((taken + 1).wrapping_mul(luck) >> 16);
                if key < best[per_hole - 1].0 && is_open(taken) {
                    best[per_hole - 1] = (key, taken);
                    best[..per_hole].sort_unstable();
                }
            }
            best[..per_hole].iter().for_each(|&(key, taken)| moves.consider(key, [hole, taken]));
        }
    }
    moves
}

/// How poor a move is: how far the hole's price rises, and how little of its edge the fractional matching uses.
#[inline]
fn cost(hole: Price, taken: Prices) -> u32 {
    let [hole, own] = [hole, taken.own].map(|price| u32::from(u8::MAX - price.steps));
    // A mate whose price is not known yet counts as the dearest.
    let rise = u32::from(taken.mate.steps.wrapping_sub(1)) + hole;
    rise + hole + own
}

/// Broadcasts the mates of the vertices that were taken, if this cell owns their pairs. They are the next holes.
pub fn hand_over(store: &mut Store, outbox: &mut Outbox) {
    for side in Side::BOTH {
        let vertices = &store.sides[side];
        for slot in vertices.queues.taken.iter() {
            if let (Some(tag), Some(mate)) = (vertices.table.state(slot).tag(), store.mate(side, slot))
                && outbox.can_broadcast::<Joined>(side.other())
            {
                let vertex = store.sides[side.other()].table.id(mate);
                outbox.broadcast(side.other(), Joined { vertex, tag: tag.bits() });
            }
        }
        store.sides[side].queues.taken.clear_all();
    }
}

/// Tags the vertices that have joined. The first walk to name one has it.
pub fn hear(store: &mut Store, inbox: &Inbox) {
    for side in Side::BOTH {
        let here = store.here[side];
        store.sides[side].for_each_sure(
            inbox.records::<Joined>(side),
            |joined| joined.vertex,
            |vertices, slot, joined| {
                let (state, tag) = (vertices.table.state(slot), Tag::from_bits(joined.tag));
                if state.is_matched() && state.tag().is_none() {
                    vertices.table.set_state(slot, state.with_tag(tag));
                    vertices.queues.party.set(slot);
                    if tag.is_some_and(|tag| tag.side() == side) {
                        vertices.queues.holes.set(slot);
                    } else if state.owner() == Some(here) {
                        vertices.queues.taken.set(slot);
                    }
                }
            },
        );
    }
}

/// Forgets the walks, once they have been gathered.
fn dismiss(store: &mut Store) {
    for Vertices { table, queues, .. } in &mut store.sides {
        queues.party.iter().for_each(|slot| table.set_state(slot, table.state(slot).with_tag(None)));
        queues.party.clear_all();
    }
}
