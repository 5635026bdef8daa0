//! Gives readers the claims that a pass has left out. Passes may never come to them, but this needs no room in one, and no chain.
//!
//! It ends only pairs that touch a claim, which P10 exempts. The auction stands still meanwhile.
//!
//! | step | along | what travels |
//! |---|---|---|
//! | 0 | both lines | the claimed pairs that readers lack |
//! | 1 | the column | for each of those, one of the lightest undone pairs at its carrier. The row ends its load's undone pair |
//! | 2 | | each claim ends the lightest that is left of them, if there is any, and begins |
//!
//! A carrier so has no more pairs than readers had of it, or only pairs of the auction's.

use std::collections::BinaryHeap;

use super::limits::Limits;
use super::messages::{FREED, LEAVERS, OWED, Pair};
use crate::auction::Market;
use crate::layout::Side;
use crate::lists::collect;
use crate::mail::{Inbox, Outbox};
use crate::store::{Marks, Slot};
use crate::weight::Weight;

pub struct Grants {
    /// The step in which it began.
    since: u32,
    /// The loads of this cell's claims.
    own: Vec<u64>,
    /// The carriers of the column's, in order, and each as often as it is claimed.
    rights: Vec<u64>,
}

impl Grants {
    pub fn new(since: u32) -> Self {
        Self { since, own: Vec::new(), rights: Vec::new() }
    }

    /// Takes one step, and returns whether that was the last. It visits each pair of the readers' that `changes`.
    pub fn step<W: Weight>(
        &mut self,
        market: &mut Market<W>,
        (step, limits): (u32, &Limits),
        inbox: &Inbox,
        outbox: &mut Outbox,
        mut changes: impl FnMut(Pair, bool),
    ) -> bool {
        let mut end = |market: &mut Market<W>, left, outbox: &mut Outbox| {
            let load = market.sides[Side::Left].ids.find(left);
            if let Some(load) = load.filter(|&it| market.mate(it).is_some()) {
                let pair = market.shown_pair(load);
                changes(pair, false);
                market.show_load(load, None);
                Side::BOTH.into_iter().for_each(|side| outbox.broadcast(side, FREED, pair.ends()[side]));
            }
        };
        match step - self.since {
            0 => self.list(market, limits, outbox),
            1 => {
                inbox.read(Side::Left, OWED).for_each(|left| end(market, left, outbox));
                self.rights = collect(|| inbox.read(Side::Right, OWED));
                self.rights.sort_unstable();
                self.rights.chunk_by(PartialEq::eq).for_each(|same| offer_leavers(market, same[0], same.len(), outbox));
            }
            _ => {
                let mut leavers = collect(|| inbox.read(Side::Right, LEAVERS));
                leavers.sort_unstable_by_key(|it| (it.right, it.weight, it.left));
                for same in leavers.chunk_by(|one, other| { one.right } == { other.right }) {
                    let right = same[0].right;
                    let claims = self.rights[self.rights.partition_point(|&it| it < right)..].iter();
                    for (leaver, _) in same.iter().zip(claims.take_while(|&&it| it == right)) {
                        end(market, leaver.left, outbox);
                    }
                }
                for &left in &self.own {
                    let load = market.sides[Side::Left].ids.find(left).expect("it has an edge here");
                    market.show_load(load, market.current(load));
                    changes(market.shown_pair(load), true);
                }
                return true;
            }
        }
        false
    }

    /// Tells the lines of as many claims as the `limits` allow.
    fn list<W: Weight>(&mut self, market: &Market<W>, limits: &Limits, outbox: &mut Outbox) {
        let queues = &market.sides[Side::Left].queues;
        let asleep = queues.standing.iter().flat_map(Marks::iter).filter(|&load| !queues.changed.has(load));
        let is_owed = |&load: &Slot| market.has_claim(load) && market.published(load) != market.current(load);
        for load in queues.changed.iter().chain(asleep).filter(is_owed).take(limits.grants()) {
            let pair = market.pair_by_ids(load, market.current(load));
            Side::BOTH.into_iter().for_each(|side| outbox.broadcast(side, OWED, pair.ends()[side]));
            self.own.push(pair.left);
        }
    }
}

/// Tells the column of this cell's lightest undone pairs at a carrier, up to `count`.
fn offer_leavers<W: Weight>(market: &Market<W>, right: u64, count: usize, outbox: &mut Outbox) {
    let Some(carrier) = market.sides[Side::Right].ids.find(right) else { return };
    let may_differ = |load| market.stands(load) || market.sides[Side::Left].queues.changed.has(load);
    let mut lightest = BinaryHeap::with_capacity(count + 1);
    for (load, _) in market.differing_at(carrier, may_differ).filter(|&(_, is_made)| !is_made) {
        let Pair { left, weight, .. } = market.shown_pair(load);
        lightest.push((weight, left));
        if lightest.len() > count {
            lightest.pop();
        }
    }
    for (weight, left) in lightest.into_sorted_vec() {
        outbox.broadcast(Side::Right, LEAVERS, Pair { left, right, weight });
    }
}

impl<W: Weight> Market<W> {
    /// Changes a load's mate, and has the next pass look at it.
    fn show_load(&mut self, load: Slot, pair: Option<(Slot, u32)>) {
        self.set_published(load, pair);
        self.sides[Side::Left].queues.changed.set(load);
    }
}
