//! Propose and accept with no round compression: the yardstick that the compressed repair must beat.
//!
//! Each phase takes two exchanges. Every residual edge draws a rank, cells tell their row and column the best rank at
//! each vertex, and an edge that is best at both its ends is matched. The job ends when no residual edge is left.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};

use bytes::Bytes;
use roundhouse_model::{CellId, Coin, Op, Update};
use roundhouse_rounds::{Cell, Change, Key, Moment, Outcome, Step, View};
use serde::{Deserialize, Serialize};

use crate::layout::Layout;
use crate::summary::digest_term;
use crate::{Side, Summary};

pub const EDGE_BYTES: u64 = 80;
pub const EMPTY_BYTES: u64 = 1 << 19;
const SIDES: [Side; 2] = [Side::Left, Side::Right];

#[derive(Default, Serialize, Deserialize)]
struct State {
    /// Each edge under both its ends.
    edges: [BTreeSet<(u64, u64)>; 2],
    /// The mates of the whole row and the whole column.
    mates: [BTreeMap<u64, u64>; 2],
}

#[derive(Default, Serialize, Deserialize)]
struct Message {
    freed: Vec<[u64; 2]>,
    matched: Vec<[u64; 2]>,
    best_ranks: [BTreeMap<u64, u64>; 2],
    /// Residual edges, pairs, edges, and the two digests; then the same for the sender's row.
    totals: [[u64; 5]; 2],
    edges_max: [u64; 2],
}

pub struct ProposingCell {
    layout: Layout,
    id: CellId,
    state: State,
    freed: BTreeSet<[u64; 2]>,
}

impl ProposingCell {
    pub fn new(layout: Layout, id: CellId) -> Self {
        Self { layout, id, state: State::default(), freed: BTreeSet::new() }
    }

    pub fn load(layout: Layout, id: CellId, saved: &mut dyn Read) -> io::Result<Self> {
        let state = postcard::from_io((saved, &mut [0; 64])).map_err(io::Error::other)?.0;
        Ok(Self { state, ..Self::new(layout, id) })
    }

    fn delete(&mut self, left: u64, right: u64) {
        self.state.edges[0].remove(&(left, right));
        self.state.edges[1].remove(&(right, left));
        if self.state.mates[0].get(&left) == Some(&right) {
            self.freed.insert([left, right]);
        }
    }

    fn set_mate(&mut self, side: usize, pair: [u64; 2], matched: bool, view: &mut dyn View) {
        let (id, new) = (pair[side], matched.then_some(pair[1 - side]));
        let mates = &mut self.state.mates[side];
        let old = if matched { mates.insert(id, pair[1 - side]) } else { mates.remove(&id) };
        if self.layout.home(SIDES[side], id) == self.id {
            view.record(Change { key: Key { table: SIDES[side].table(), id }, old, new });
        }
    }

    /// Takes in the peers' news. Returns the best ranks heard with the row's totals, and the grid's totals.
    fn hear(&mut self, inbox: &[Bytes], view: &mut dyn View) -> Message {
        let (grid, mut heard) = (self.layout.grid, Message::default());
        for (peer, bytes) in grid.cross(self.id).into_iter().zip(inbox) {
            let message: Message = postcard::from_bytes(bytes).expect("a peer's message");
            let shared = [grid.row(peer) == grid.row(self.id), grid.column(peer) == grid.column(self.id)];
            for side in (0..2).filter(|&side| shared[side]) {
                message.freed.iter().for_each(|&pair| self.set_mate(side, pair, false, view));
                message.matched.iter().for_each(|&pair| self.set_mate(side, pair, true, view));
                for (&vertex, &rank) in &message.best_ranks[side] {
                    heard.best_ranks[side].entry(vertex).and_modify(|best| *best = rank.max(*best)).or_insert(rank);
                }
                for (sum, term) in heard.totals[side].iter_mut().zip(message.totals[side]) {
                    *sum = sum.wrapping_add(term);
                }
                heard.edges_max[side] = heard.edges_max[side].max(message.edges_max[side]);
            }
        }
        heard
    }
}

impl Cell for ProposingCell {
    fn apply(&mut self, updates: &[Update]) {
        for &Update { op, src, dst, .. } in updates {
            match op {
                Op::Insert => drop((self.state.edges[0].insert((src, dst)), self.state.edges[1].insert((dst, src)))),
                Op::Delete => self.delete(src, dst),
                Op::DeleteLeft | Op::DeleteRight => {
                    let side = usize::from(op == Op::DeleteRight);
                    while let Some(&(_, other)) = self.state.edges[side].range((src, 0)..=(src, u64::MAX)).next() {
                        if side == 0 { self.delete(src, other) } else { self.delete(other, src) }
                    }
                }
                Op::DeleteVertex => {}
            }
        }
    }

    fn step(&mut self, at: Moment, inbox: Vec<Bytes>, view: &mut dyn View) -> Step {
        let heard = self.hear(&inbox, view);
        let bidding = at.round.0 % 2 == 1;
        if let ([0, size, edges, graph_digest, matching_digest], true) = (heard.totals[1], bidding && at.round.0 > 1) {
            let summary = Summary { size, upper_bound: 2 * size, edges, graph_digest, matching_digest }.encode();
            let cell_bytes = EMPTY_BYTES + EDGE_BYTES * heard.edges_max[1];
            return Step::Done(Outcome { summary, cell_bytes, unfinished: false });
        }
        let mut message =
            Message { freed: std::mem::take(&mut self.freed).into_iter().collect(), ..Message::default() };
        let coin = Coin::new(at.batch.0).with(u64::from(at.round.0.div_ceil(2)));
        let State { edges, mates } = &self.state;
        let mut totals = [0u64; 5];
        for &(left, right) in &edges[0] {
            let (term, paired) = (digest_term(left, right), u64::from(mates[0].get(&left) == Some(&right)));
            let residual = !mates[0].contains_key(&left) && !mates[1].contains_key(&right);
            for (sum, term) in totals.iter_mut().zip([u64::from(residual), paired, 1, term, paired * term]) {
                *sum = sum.wrapping_add(term);
            }
            let (ends, rank) = ([left, right], coin.toss(term));
            if residual && bidding {
                for (best_ranks, end) in message.best_ranks.iter_mut().zip(ends) {
                    best_ranks.entry(end).and_modify(|best| *best = rank.max(*best)).or_insert(rank);
                }
            } else if residual && (0..2).all(|side| heard.best_ranks[side].get(&ends[side]) == Some(&rank)) {
                message.matched.push(ends);
            }
        }
        (message.totals, message.edges_max) = ([totals, heard.totals[0]], [totals[2], heard.edges_max[0]]);
        let bytes = Bytes::from(postcard::to_stdvec(&message).expect("a message can be encoded"));
        Step::Send(vec![bytes; self.layout.grid.cross(self.id).len()])
    }

    fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        postcard::to_io(&self.state, out).map(drop).map_err(io::Error::other)
    }
}
