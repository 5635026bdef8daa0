//! A *wide pass*, for when readers have fallen behind. Each chain is judged by one cell, so it holds more the larger the grid is.
//!
//! The auction stands still meanwhile. A load's differences are a *link*, whose *name* tells where it was listed.
//!
//! | step | along | what travels |
//! |---|---|---|
//! | 0 | both lines | the ends of the undone and the made pairs, from which each made pair learns those in its way |
//! | 1 | both lines | the first *hops*, each from a link to the next; and the made pairs that meet a pair which is left out |
//! | 2 and on | both lines | hops twice as long: where one of the row and one of the column meet, that cell joins them |
//! | then two | the row, the column | each link, to the judge that the least *label* of its hop names |
//! | then two | the column, the row | the rulings |
//!
//! Labels only bring a chain together. A judge blocks a made pair whose next link it lacks, so any of this may be cut short.

use roundhouse_model::mix;

use super::chains::{Chains, Terms};
use super::index::Index;
use super::limits::Limits;
use super::messages::{
    BLOCKED, CLAIMED, HOPS, Hop, LINKS, MADE_ENDS, Move, OBJECTIONS, Pair, RULINGS, Ruling, Shipped, UNDONE,
    UNDONE_CARRIERS, UNDONE_LOADS, UndoneLoad, WIDELY_SLEEPING,
};
use super::sleep::{Sleepers, hash_of};
use crate::auction::Market;
use crate::layout::{Position, Side};
use crate::lists::{collect, push};
use crate::mail::{Inbox, Outbox};
use crate::store::{Marks, Slot};
use crate::weight::Weight;

/// A chain of up to two to this power of links is judged whole. Two more gained nothing: see journal/filter.md.
const DOUBLINGS: u32 = 4;
/// A name has a row, a column, and a place in that cell's list.
const PLACE_BITS: u32 = 20;
const POSITION_BITS: u32 = 6;
const NONE: u32 = u32::MAX;
/// Of a ruling: which of the link's pairs change, and whether it was judged with all that is in its way.
const CHANGES: [u8; 2] = [1, 2];
const SETTLED: u8 = 4;

fn name_of([column, row]: [Position; 2], place: usize) -> u32 {
    (u32::from(row) << POSITION_BITS | u32::from(column)) << PLACE_BITS | place as u32
}

pub struct Wide {
    /// The step in which it began.
    since: u32,
    terms: Terms,
    /// The loads of this cell's undone pairs, and of its made ones.
    loads: [Vec<u64>; 2],
    /// The names of the latter's links.
    names: Vec<u32>,
    /// Those of the made pairs, and then those of the undone pairs whose loads have none.
    links: Vec<Shipped>,
    /// How many made pairs the cells before this one have listed, in each line.
    offsets: [usize; 2],
    /// Whether each line has left no undone pair out.
    are_whole: [bool; 2],
}

impl Wide {
    pub fn new(since: u32, terms: Terms) -> Self {
        let (loads, names, links, offsets, are_whole) = Default::default();
        Self { since, terms, loads, names, links, offsets, are_whole }
    }

    /// Takes one step. In the last it changes the mates, and returns `true`. It visits each pair that so `changes`.
    pub fn step<W: Weight>(
        &mut self,
        (market, sleepers): (&mut Market<W>, &mut Sleepers),
        (step, limits): (u32, &Limits),
        inbox: &Inbox,
        outbox: &mut Outbox,
        changes: impl FnMut(Pair, bool),
    ) -> bool {
        let (step, shipping) = (step - self.since, 2 + DOUBLINGS);
        if step == 2 {
            self.hear_objections(inbox);
        }
        if (2..=shipping).contains(&step) {
            self.take_labels(inbox);
        }
        match step.checked_sub(shipping) {
            None if step == 0 => self.list(market, sleepers, limits, outbox),
            None if step == 1 => self.link(market, limits, inbox, outbox),
            None => join_hops(limits, step + 1 == shipping, inbox, outbox),
            Some(0) => ship(Side::Left, std::mem::take(&mut self.links).into_iter(), limits, outbox),
            Some(1) => ship(Side::Right, inbox.read(Side::Left, LINKS), limits, outbox),
            Some(2) => judge(self.terms, inbox, outbox),
            Some(3) => inbox.read(Side::Right, RULINGS).for_each(|it| outbox.broadcast(Side::Left, RULINGS, it)),
            Some(_) => {
                self.obey(market, sleepers, inbox, outbox, changes);
                return true;
            }
        }
        false
    }

    /// Takes as many differences as the `limits` allow out of their queues, first those that have changed, and tells the lines.
    fn list<W: Weight>(
        &mut self,
        market: &mut Market<W>,
        sleepers: &mut Sleepers,
        limits: &Limits,
        outbox: &mut Outbox,
    ) {
        sleepers.stir_awake(market);
        let (mut pairs, mut is_all) = ([Vec::new(), Vec::new()], true);
        for queue in 0..3 {
            let mut lap = market.differing(queue).lap();
            while is_all && let Some(load) = market.differing(queue).next(&mut lap) {
                let both = [market.published(load), market.current(load)];
                for half in [0, 1].into_iter().filter(|&half| both[0] != both[1] && both[half].is_some()) {
                    push(&mut pairs[half], market.pair_by_ids(load, both[half]));
                }
                market.sides[Side::Left].queues.changed.clear(load);
                market.set_standing(load, false);
                is_all = pairs.iter().all(|it| it.len() < limits.widely);
            }
        }
        if is_all {
            sleepers.sweep = Default::default();
        }
        // So the lightest that come to a fleet take the places of the lightest that leave it.
        pairs.iter_mut().for_each(|it| it.sort_unstable_by_key(|it| (it.right, it.weight, it.left)));
        let [undone, made] = &pairs;
        for &Pair { left, right, weight } in undone {
            outbox.broadcast(Side::Left, UNDONE_LOADS, UndoneLoad { left, weight });
            outbox.broadcast(Side::Right, UNDONE_CARRIERS, right);
        }
        for side in Side::BOTH {
            made.iter().for_each(|it| outbox.broadcast(side, MADE_ENDS, it.ends()[side]));
        }
        self.loads = pairs.each_ref().map(|pairs| collect(|| pairs.iter().map(|it| it.left)));
    }

    /// Finds the undone pairs that are in the way of this cell's made ones, and sends the first hops.
    fn link<W: Weight>(&mut self, market: &Market<W>, limits: &Limits, inbox: &Inbox, outbox: &mut Outbox) {
        let (here, [undone, made]) = (market.here, &self.loads);
        let slot = |left| market.sides[Side::Left].ids.find(left).expect("it has an edge here");
        let link =
            |place, weights, flags| Shipped { name: name_of(here, place), next: NONE, label: NONE, weights, flags };
        self.links = collect(|| {
            made.iter().zip(undone.len()..).map(|(&left, place)| {
                let weight = market.current(slot(left)).map_or(0, |it| it.1);
                link(place, [0, weight], CLAIMED * u8::from(market.has_claim(slot(left))))
            })
        });
        let index = Index::of(made, |&left| left);
        for column in 0..market.layout.line_len(Side::Left) as Position {
            for (place, it) in inbox.from(Side::Left, column, UNDONE_LOADS).enumerate() {
                if let Some(link) = index.find(it.left, |at| made[at]).map(|at| &mut self.links[at]) {
                    (link.name, link.weights) = (name_of([column, here[1]], place), [it.weight, { link.weights }[1]]);
                }
            }
        }
        self.names = collect(|| self.links.iter().map(|it| it.name));
        hand_over(market, &mut self.links, inbox);

        let (index, mut has_moved) = (Index::of(undone, |&left| left), vec![false; undone.len()]);
        let moved = inbox.read(Side::Left, MADE_ENDS).filter_map(|left| index.find(left, |at| undone[at]));
        moved.for_each(|at| has_moved[at] = true);
        for (place, it) in inbox.from(Side::Left, here[Side::Left], UNDONE_LOADS).enumerate() {
            if !has_moved[place] {
                push(&mut self.links, link(place, [it.weight, 0], 0));
            }
        }
        for side in Side::BOTH {
            self.offsets[side] = inbox.with_senders(side, MADE_ENDS).take_while(|it| it.0 < here[side]).count();
            object(market, side, inbox, outbox);
            for link in self.links.iter().take(limits.hops()) {
                // The end of a path has a lesser label than any other link, and hops to itself.
                let (label, is_end) = (hash_of(link.name.into()) >> 1, link.next == NONE);
                let (to, label) = if is_end { (link.name, label) } else { (link.next, label | 1 << 31) };
                outbox.broadcast(side, HOPS, Hop { from: link.name, to, label });
            }
        }
    }

    /// Blocks the made pairs that seem to have a spare place at an end where a pair is left out.
    fn hear_objections(&mut self, inbox: &Inbox) {
        for side in Side::BOTH {
            let (mut place, mut last) = (0, None);
            for (sender, byte) in inbox.with_senders(side, OBJECTIONS) {
                place = if last.replace(sender) == Some(sender) { place + 8 } else { 0 };
                let own =
                    crate::lists::bits(byte.into()).filter_map(|bit| (place + bit).checked_sub(self.offsets[side]));
                for at in own.filter(|&at| at < self.names.len()) {
                    let link = &mut self.links[at];
                    link.flags |= BLOCKED * u8::from([{ link.weights }[0] == 0, link.next == NONE][side]);
                }
            }
            self.are_whole[side] = last.is_none();
        }
    }

    fn take_labels(&mut self, inbox: &Inbox) {
        let (index, links) = (Index::of(&self.links, |it| it.name.into()), &mut self.links);
        inbox.read(Side::Left, HOPS).for_each(|hop| {
            if let Some(at) = index.find(hop.from.into(), |at| links[at].name.into()) {
                links[at].label = hop.label;
            }
        });
    }

    /// Carries out the row's rulings. What has not been settled is left to the ordinary passes, and the rest falls asleep.
    fn obey<W: Weight>(
        &self,
        market: &mut Market<W>,
        sleepers: &mut Sleepers,
        inbox: &Inbox,
        outbox: &mut Outbox,
        mut changes: impl FnMut(Pair, bool),
    ) {
        let mut rulings = self.loads.each_ref().map(|loads| vec![0; loads.len()]);
        let (index, first) = (Index::of(&self.names, |&name| name.into()), name_of(market.here, 0));
        for Ruling { name, flags } in inbox.read(Side::Left, RULINGS) {
            rulings[0].get_mut(name.wrapping_sub(first) as usize).into_iter().for_each(|it| *it = flags);
            index.find(name.into(), |at| self.names[at].into()).inspect(|&at| rulings[1][at] = flags);
        }
        let mut asleep = Vec::new();
        for half in [0, 1] {
            for (&left, &flags) in self.loads[half].iter().zip(&rulings[half]) {
                let load = market.sides[Side::Left].ids.find(left).expect("it has an edge here");
                let pair = [market.published(load), market.current(load)][half];
                if flags & CHANGES[half] != 0 {
                    changes(market.pair_by_ids(load, pair), half == 1);
                    market.set_published(load, pair.filter(|_| half == 1));
                } else if flags & SETTLED == 0 || market.has_claim(load) {
                    market.sides[Side::Left].queues.changed.set(load);
                } else {
                    market.set_standing(load, true);
                    (half == 0).then(|| push(&mut asleep, market.pair_by_ids(load, pair).ends().map(hash_of)));
                }
            }
        }
        for side in Side::BOTH {
            self.are_whole[side].then(|| sleepers.forget(side));
            asleep.iter().for_each(|hashes| outbox.broadcast(side, WIDELY_SLEEPING, hashes[side]));
        }
    }
}

impl<W: Weight> Market<W> {
    /// One of the three queues of the loads that may have a difference.
    fn differing(&mut self, queue: usize) -> &mut Marks {
        let queues = &mut self.sides[Side::Left].queues;
        if queue == 0 { &mut queues.changed } else { &mut queues.standing[queue - 1] }
    }
}

/// Gives each of this cell's `made` pairs the link whose place it takes. At a fleet, they take those in the column's order.
fn hand_over<W: Weight>(market: &Market<W>, made: &mut [Shipped], inbox: &Inbox) {
    let here = market.here;
    let rights = collect(|| inbox.from(Side::Right, here[Side::Right], MADE_ENDS));
    let index = Index::of(&rights, |&right| right);
    // At the place of a carrier's first pair: which of its pairs the next leaver is for.
    let mut turns = vec![0_i32; rights.len()];
    let earlier = inbox.with_senders(Side::Right, MADE_ENDS).take_while(|it| it.0 < here[Side::Right]);
    earlier.filter_map(|it| index.find(it.1, |at| rights[at])).for_each(|first| turns[first] -= 1);
    for row in 0..market.layout.line_len(Side::Right) as Position {
        for (place, right) in inbox.from(Side::Right, row, UNDONE_CARRIERS).enumerate() {
            let Some(first) = index.find(right, |at| rights[at]) else { continue };
            let turn = usize::try_from(turns[first]).ok().filter(|turn| rights.get(first + turn) == Some(&right));
            turn.inspect(|turn| made[first + turn].next = name_of([here[0], row], place));
            turns[first] += 1;
        }
    }
}

/// If this cell has left undone pairs out, sends a bit for each made pair of a line: whether it meets one of them.
fn object<W: Weight>(market: &Market<W>, side: Side, inbox: &Inbox, outbox: &mut Outbox) {
    let queues = &market.sides[Side::Left].queues;
    let loads = [&queues.changed].into_iter().chain(&queues.standing).flat_map(Marks::iter);
    let is_undone = |&load: &Slot| market.mate(load).is_some() && market.published(load) != market.current(load);
    let mut left_out = loads.filter(is_undone).peekable();
    if left_out.peek().is_none() {
        return;
    }
    let hashes = || inbox.read(side, MADE_ENDS).map(hash_of);
    let mut sorted = collect(hashes);
    sorted.sort_unstable();
    sorted.dedup();
    let (mut are_met, mut bytes) = (vec![false; sorted.len()], vec![0_u8; hashes().count() / 8 + 1]);
    for load in left_out {
        _ = sorted.binary_search(&hash_of(market.shown_pair(load).ends()[side])).map(|at| are_met[at] = true);
    }
    for (at, hash) in hashes().enumerate() {
        bytes[at / 8] |= u8::from(sorted.binary_search(&hash).is_ok_and(|at| are_met[at])) << (at % 8);
    }
    bytes.into_iter().for_each(|byte| outbox.broadcast(side, OBJECTIONS, byte));
}

/// Sends the hops that are a hop of the row and then one of the column. Only the row needs those that `are_last`.
fn join_hops(limits: &Limits, are_last: bool, inbox: &Inbox, outbox: &mut Outbox) {
    let senders = 0..limits.line_len(Side::Right) as Position;
    let lists = Vec::from_iter(senders.map(|row| inbox.slice_from(Side::Right, row, HOPS)));
    let second = |at: usize| lists[at >> PLACE_BITS][at % (1 << PLACE_BITS)];
    let mut index = Index::new(lists.iter().map(|it| it.len()).sum());
    for (row, hops) in lists.iter().enumerate() {
        for (place, hop) in hops.iter().enumerate() {
            index.find_or_add(hop.from.into(), row << PLACE_BITS | place, |at| second(at).from.into());
        }
    }
    let joined = inbox.read(Side::Left, HOPS).filter_map(|first| {
        let second = second(index.find(first.to.into(), |at| second(at).from.into())?);
        Some(Hop { from: first.from, to: second.to, label: first.label.min(second.label) })
    });
    joined.take(limits.hops()).for_each(|hop| {
        outbox.broadcast(Side::Left, HOPS, hop);
        (!are_last).then(|| outbox.broadcast(Side::Right, HOPS, hop));
    });
}

/// Sends `links` along one line towards their judges, as far as there is room.
fn ship(side: Side, links: impl Iterator<Item = Shipped>, limits: &Limits, outbox: &mut Outbox) {
    let len = limits.line_len(side);
    let mut rooms = vec![2 * limits.widely / len + 1; len];
    for link in links {
        let position = (mix(link.label.into()) >> (32 * side as u32)) as u32 as usize % len;
        if let Some(rest) = rooms[position].checked_sub(1) {
            rooms[position] = rest;
            outbox.send(side, position as Position, LINKS, link);
        }
    }
}

/// Judges the links that have come, and sends each one's row the ruling.
fn judge(terms: Terms, inbox: &Inbox, outbox: &mut Outbox) {
    let load =
        |it: Shipped| Move { left: it.name.into(), rights: [0; 2], weights: it.weights, flags: [UNDONE, it.flags] };
    let links = || inbox.read(Side::Right, LINKS);
    let mut chains = Chains::of(|| links().map(load), links().map(|it| (it.next != NONE).then_some(it.next.into())));
    chains.judge(terms);
    for (link, (row, _)) in chains.links.iter().zip(inbox.with_senders(Side::Right, LINKS)) {
        let changes = [0, 1].map(|half| CHANGES[half] * u8::from(!link.is_withheld[half]));
        let flags = changes[0] | changes[1] | (SETTLED * u8::from(link.load.flags[1] & BLOCKED == 0));
        outbox.send(Side::Right, row, RULINGS, Ruling { name: link.load.left as u32, flags });
    }
}
