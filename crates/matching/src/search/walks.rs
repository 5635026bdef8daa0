//! The cheap search: short walks from free vertices, steered by [prices](super::prices).
//!
//! A free vertex is a *hole*. It could take a matched neighbour, and the neighbour's mate would then be the hole. A walk
//! makes such moves on paper, towards ever lower prices: a cheap hole has many options, so it is likely to be next to
//! a free vertex, or to a walk from the other side. The pairs on the way are *guests* of a [party](super::party), which
//! a later job gathers along with the edges among them.
//!
//! A *stride* takes two exchanges. Here, holes *approach* the owners of their neighbours' pairs. The owners then
//! [choose](super::guests) among them. No cell sees all of a hole's edges, so none can pick its best move. Instead each
//! cell picks the steepest moves among those of all its holes, which makes this a beam search. Holes that can never be
//! filled are as dear as all around them, so they drop out by themselves.
//!
//! Only matched vertices get a tag, and a solver uses those only if it has their pair. So tags, unlike colours, need not
//! be the same in all cells, and whatever does not fit in a message is simply dropped.

use roundhouse_model::Coin;

use crate::gather::Shortlist;
use crate::layout::Side;
use crate::mail::Outbox;
use crate::records::Approach;
use crate::store::{Price, Prices, Slot, Status, Store, Tag, Vertices, refill};

/// The best of this many moves is as good as any.
const LINKS_PER_HOLE_MAX: usize = 128;
/// A line looks at one old free vertex for so many approaches that it makes, and at up to this many times as many young.
const APPROACHES_PER_ROOT: usize = 2;
const YOUNG_PER_ROOT_MAX: usize = 4;
/// The strides after so many start no more walks, which would crowd out those that are under way.
const ROOTED_STRIDES: u64 = 2;

/// A stride makes this many approaches for each move, and a hole this many over all the cells of its line.
const NARROW_PER_MOVE: usize = 2;
const NARROW_PER_HOLE: usize = 6;
/// The same in a wide stride. An approach costs one cell a look, where a move costs all the cells of two lines one.
const WIDE_PER_MOVE: usize = 8;
const WIDE_PER_HOLE: usize = 21;
/// The most that a hole makes from one cell.
const APPROACHES_MAX: usize = 8;

/// One move of all the walks.
#[derive(Clone, Copy)]
pub struct Stride {
    /// How many the party has made before.
    pub number: u64,
    /// How many moves a cell picks for each side.
    pub width: usize,
    /// Whether holes approach so many pairs that those of the two sides often meet at one.
    pub is_wide: bool,
    /// Whether a vertex with no price will get one.
    pub is_priced: bool,
    /// The side whose free vertices will be able to follow a guest to any solver.
    pub chooser: Side,
    pub seats: u32,
    /// The party's coin, which tags the walks.
    pub tags: Coin,
    pub luck: Coin,
}

impl Stride {
    /// How poor a move is: how far the hole's price rises, and how little of its edge the fractional matching uses.
    #[inline]
    pub fn cost(&self, hole: Price, taken: Prices) -> u32 {
        let [hole, own] = [hole, taken.own].map(|price| u32::from(price.plenty()));
        // A mate whose price is not known yet counts as the dearest.
        let rise = u32::from(taken.mate.steps.wrapping_sub(1)) + hole;
        if self.is_priced { rise + hole + own } else { 0 }
    }
}

/// Tells the owners of the pairs that this cell's holes would most like to take.
pub fn approach(store: &mut Store, stride: Stride, outbox: &mut Outbox) {
    let (per_move, per_hole) =
        if stride.is_wide { (WIDE_PER_MOVE, WIDE_PER_HOLE) } else { (NARROW_PER_MOVE, NARROW_PER_HOLE) };
    let looks = (stride.width * per_move * 8) as u64;
    for Vertices { table, .. } in &store.sides {
        table.warm_states(looks);
        table.warm_prices(looks);
    }
    for side in Side::BOTH {
        let (count, line_len) = (stride.width * per_move, store.layout.line_len(side));
        let (near, far) = side.split(&mut store.sides);
        if stride.number == 0 {
            near.queues.holes.clear_all();
        }
        if stride.number < ROOTED_STRIDES {
            add_roots(near, stride, (count * line_len).div_ceil(APPROACHES_PER_ROOT));
        }
        let (mut moves, per_hole) = (Shortlist::new(count), per_hole.div_ceil(line_len).min(APPROACHES_MAX));
        shortlist_moves(near, far, stride, (line_len, per_hole), &mut moves);
        for (key, [hole, taken]) in moves.finish().take(count) {
            let (state, vertex) = (near.table.state(hole), far.table.id(taken));
            let tag = state.tag().unwrap_or_else(|| Tag::new(side, stride.tags.toss(near.table.id(hole))));
            let owner = far.table.state(taken).owner().expect("only matched vertices are taken");
            let notes = Approach::pack_notes(tag, !state.is_matched());
            outbox.offer(side.other(), owner, Approach { vertex, notes, price: Price { steps: key as u8 } });
            near.queues.party.set(hole);
        }
        // The first roots stay on, as the moves of the next stride may meet theirs.
        if stride.number > 0 {
            near.queues.holes.clear_all();
        }
    }
}

/// Makes holes of the young vertices, and of old free ones by turns if those are fewer than `wanted`.
///
/// At a party's first stride the young are on their way to a solver, which will match most of them.
fn add_roots(vertices: &mut Vertices, stride: Stride, wanted: usize) {
    let Vertices { table, queues, .. } = vertices;
    let (mut lap, mut added) = (queues.young.lap(), 0);
    while stride.number > 0
        && let Some(slot) = queues.young.next(&mut lap)
    {
        if !stride.is_priced || table.prices(slot).own.is_known() {
            queues.young.clear(slot);
        }
        if queues.free.has(slot) && added < YOUNG_PER_ROOT_MAX * wanted {
            queues.holes.set(slot);
            added += 1;
        }
    }
    let mut lap = queues.free.lap();
    let old = std::iter::from_fn(|| queues.free.next(&mut lap)).take(wanted.saturating_sub(added));
    old.for_each(|slot| queues.holes.set(slot));
}

/// Considers up to `per_hole` moves of each hole, as `[hole, taken]`. The lowest byte of a key is the hole's price.
fn shortlist_moves(
    near: &Vertices,
    far: &Vertices,
    stride: Stride,
    (line_len, per_hole): (usize, usize),
    moves: &mut Shortlist,
) {
    let is_hole =
        |&slot: &Slot| near.table.state(slot).status() == Status::Free || near.table.state(slot).tag().is_some();
    let is_open = |slot| far.table.state(slot).is_matched() && far.table.state(slot).tag().is_none();
    let (mut holes, mut bunch) = (near.queues.holes.iter().filter(is_hole), Vec::new());
    while refill(&mut bunch, &mut holes) {
        near.adjacency.warm(&bunch);
        for hole in bunch.drain(..) {
            let neighbours = || near.adjacency.links(hole).take(LINKS_PER_HOLE_MAX).map(|link| link.neighbour());
            let (mut price, luck) = (near.table.prices(hole).own, stride.luck.toss(hole.into()) as u32 | 1);
            if stride.is_priced && !price.is_known() {
                // A newcomer's price is still on its way. This cell's share of the sum gives a fair guess.
                let share: f32 = neighbours().map(|taken| far.table.prices(taken).own.weight()).sum();
                price = price.moved_towards(share * line_len as f32, 1.0, u8::MAX / 2);
            }
            let mut best = [(moves.bar(), 0); APPROACHES_MAX];
            for taken in neighbours() {
                let (cost, luck) = (stride.cost(price, far.table.prices(taken)), (taken + 1).wrapping_mul(luck) >> 20);
                let key = (cost << 20) | (luck << 8) | u32::from(price.steps);
                if key < best[per_hole - 1].0 && is_open(taken) {
                    best[per_hole - 1] = (key, taken);
                    best[..per_hole].sort_unstable();
                }
            }
            best[..per_hole].iter().for_each(|&(key, taken)| moves.consider(key, [hole, taken]));
        }
    }
}
