//! A turn of *singles*: made pairs that readers get one by one, as they are claimed or pay for both undone pairs in their way.
//!
//! Passes that are far behind may never come to such a pair together with its neighbours. Here its lines are asked for those, so nothing
//! blocks it. The auction stands still meanwhile.
//!
//! | step | along | what travels |
//! |---|---|---|
//! | 0 | both lines | the ends of some made pairs, claims first |
//! | 1 | both lines | the undone pair of each such load, and the lightest of each such carrier, one for each that comes |
//! | 2 | both lines | those that give way |
//!
//! A pair that finds nobody left to leave its carrier has a spare place, as the auction's pairs fit.

use std::collections::BinaryHeap;

use super::chains::Terms;
use super::index::Index;
use super::limits::Limits;
use super::messages::{FREED, LEAVERS, MADE_ENDS, OUSTED, Pair};
use crate::auction::Market;
use crate::layout::Side;
use crate::lists::{collect, push};
use crate::mail::{Inbox, Outbox};
use crate::store::Slot;
use crate::weight::Weight;

pub struct Singles {
    /// The step in which it began.
    since: u32,
    terms: Terms,
    /// This cell's made pairs, and how many of the column's come before each at its carrier.
    own: Vec<(Pair, usize)>,
}

impl Singles {
    pub fn new(since: u32, terms: Terms) -> Self {
        Self { since, terms, own: Vec::new() }
    }

    /// Takes one step. In the last it changes the mates, and returns `true`. It visits each pair that so `changes`.
    ///
    /// The loads take turns, and this cell goes on `from` that slot.
    pub fn step<W: Weight>(
        &mut self,
        (market, from): (&mut Market<W>, &mut Slot),
        (step, limits): (u32, &Limits),
        inbox: &Inbox,
        outbox: &mut Outbox,
        changes: impl FnMut(Pair, bool),
    ) -> bool {
        match step - self.since {
            0 => self.list(market, from, limits, outbox),
            1 => self.answer(market, inbox, outbox),
            2 => self.judge(market, inbox, outbox),
            _ => {
                self.obey(market, limits, inbox, outbox, changes);
                return true;
            }
        }
        false
    }

    /// Tells the lines of as many made pairs as the `limits` allow.
    fn list<W: Weight>(&mut self, market: &Market<W>, from: &mut Slot, limits: &Limits, outbox: &mut Outbox) {
        let (all, start) = (|from| market.queued_from(from), *from);
        let claims = all(0).filter(|&load| market.has_claim(load));
        let others = all(start).chain(all(0).take_while(|&load| load < start)).filter(|&it| !market.has_claim(it));
        let is_made = |&load: &Slot| market.current(load).is_some_and(|it| Some(it) != market.published(load));
        for load in claims.chain(others.inspect(|&load| *from = load + 1)).filter(is_made).take(limits.singles()) {
            push(&mut self.own, (market.pair_by_ids(load, market.current(load)), 0));
        }
        // So the lightest that come to a fleet take the places of the lightest that leave it.
        self.own.sort_unstable_by_key(|(it, _)| (it.right, it.weight, it.left));
        for side in Side::BOTH {
            self.own.iter().for_each(|(it, _)| outbox.broadcast(side, MADE_ENDS, it.ends()[side]));
        }
    }

    /// Tells the lines of the undone pairs here that are in the way of theirs.
    fn answer<W: Weight>(&mut self, market: &Market<W>, inbox: &Inbox, outbox: &mut Outbox) {
        let loads = inbox.read(Side::Left, MADE_ENDS).filter_map(|left| market.sides[Side::Left].ids.find(left));
        let undone = loads.map(|load| market.shown_pair(load)).filter(|it| it.exists());
        undone.for_each(|pair| outbox.broadcast(Side::Left, LEAVERS, pair));

        let mut comers = collect(|| inbox.with_senders(Side::Right, MADE_ENDS).map(|(row, right)| (right, row)));
        comers.sort_unstable();
        let mut own = self.own.iter_mut();
        for same in comers.chunk_by(|one, other| one.0 == other.0) {
            let ranks = (0..same.len()).filter(|&rank| same[rank].1 == market.here[Side::Right]);
            ranks.zip(&mut own).for_each(|(rank, own)| own.1 = rank);
            market.lightest_undone(same[0].0, same.len()).for_each(|it| outbox.broadcast(Side::Right, LEAVERS, it));
        }
    }

    /// Keeps the made pairs that readers get, and tells the lines who gives way to them.
    fn judge<W: Weight>(&mut self, market: &Market<W>, inbox: &Inbox, outbox: &mut Outbox) {
        let [of_loads, mut of_carriers] = Side::BOTH.map(|side| collect(|| inbox.read(side, LEAVERS)));
        let index = Index::of(&of_loads, |it| it.left);
        of_carriers.sort_unstable_by_key(|it| (it.right, it.weight, it.left));
        self.own.retain(|&(made @ Pair { left, right, .. }, rank)| {
            let first = of_carriers.partition_point(|it| { it.right } < right);
            let leavers = [
                index.find(left, |at| of_loads[at].left).map(|at| of_loads[at]),
                of_carriers.get(first + rank).copied().filter(|it| { it.right } == right),
            ];
            let load = market.sides[Side::Left].ids.find(left).expect("it has an edge here");
            let is_taken = market.has_claim(load) || self.terms.pays(made, leavers.iter().flatten());
            for side in Side::BOTH.into_iter().filter(|_| is_taken) {
                leavers[side].inspect(|it| outbox.broadcast(side, OUSTED, it.left));
            }
            is_taken
        });
    }

    /// Ends the pairs that give way, and then begins this cell's. The next pass looks at their loads, and wakes what they have freed.
    fn obey<W: Weight>(
        &self,
        market: &mut Market<W>,
        limits: &Limits,
        inbox: &Inbox,
        outbox: &mut Outbox,
        mut changes: impl FnMut(Pair, bool),
    ) {
        let mut freed = Vec::new();
        for left in Side::BOTH.into_iter().flat_map(|side| inbox.read(side, OUSTED)) {
            if let Some(load) = market.sides[Side::Left].ids.find(left).filter(|&it| market.mate(it).is_some()) {
                let pair = market.shown_pair(load);
                changes(pair, false);
                market.note_change(pair.change(false));
                (freed.len() < limits.told / 4).then(|| push(&mut freed, pair.ends()));
            }
        }
        for &(pair, _) in &self.own {
            changes(pair, true);
            market.note_change(pair.change(true));
        }
        for side in Side::BOTH {
            freed.iter().for_each(|ends| outbox.broadcast(side, FREED, ends[side]));
        }
    }
}

impl<W: Weight> Market<W> {
    /// The loads that may have a difference, in order and `from` that slot on.
    fn queued_from(&self, from: Slot) -> impl Iterator<Item = Slot> {
        let queues = &self.sides[Side::Left].queues;
        let mut lists = [&queues.changed, &queues.standing[0], &queues.standing[1]].map(|it| (it, it.first_from(from)));
        std::iter::from_fn(move || {
            let load = lists.iter().filter_map(|it| it.1).min()?;
            lists.iter_mut().filter(|it| it.1 == Some(load)).for_each(|it| it.1 = it.0.first_from(load + 1));
            Some(load)
        })
    }

    /// This cell's lightest undone pairs at a carrier, up to `count`.
    fn lightest_undone(&self, right: u64, count: usize) -> impl Iterator<Item = Pair> {
        let may_differ = |load| self.stands(load) || self.sides[Side::Left].queues.changed.has(load);
        let carrier = self.sides[Side::Right].ids.find(right).into_iter();
        let mut lightest = BinaryHeap::new();
        for (load, _) in carrier.flat_map(|it| self.differing_at(it, may_differ)).filter(|&(_, is_made)| !is_made) {
            let Pair { left, weight, .. } = self.shown_pair(load);
            lightest.push((weight, left));
            (lightest.len() > count).then(|| lightest.pop());
        }
        lightest.into_sorted_vec().into_iter().map(move |(weight, left)| Pair { left, right, weight })
    }
}
