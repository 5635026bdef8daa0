//! Which differences readers get. Every cell decides that alike, from the moves and handovers of the whole grid.
//!
//! They form paths and rings, in which undone and made pairs take turns and each is in the way of its neighbours. Of each, readers get
//! the heaviest pairs that fit, where an old one counts the switch cost more. Any connected part of that change could be left
//! out, so it gains that much. This also publishes the beginning of an unfinished chain, if that pays by itself.

use super::index::{IdSet, Index};
use super::messages::{BLOCKED, CLAIMED, Difference, HANDOVERS, MOVES, Move, Pair, SEEN, UNDONE};
use crate::layout::Side;
use crate::mail::Inbox;
use crate::store::Sum;

const NONE: u32 = u32::MAX;
/// What a claim adds to a pair's value. It is beyond any sum of weights.
const CLAIM_VALUE: i128 = 1 << 100;
/// So many links may stay awake for each that is new, although their chains are complete. A touch then costs those no pass.
const LINGERING_PER_NEW: usize = 3;

/// One load of a chain.
#[derive(Clone, Copy)]
pub struct Link {
    pub load: Move,
    /// The link whose place it takes.
    next: u32,
    pub has_previous: bool,
    /// Whether its undone pair and its made one stay hidden.
    pub is_withheld: [bool; 2],
    /// Whether what is withheld stays awake, and whether what sleeps at the chain's ends is woken.
    pub stays_awake: bool,
    pub is_probed: bool,
    /// Whether that would be so if there were room.
    pub is_put_off: bool,
}

impl Link {
    fn new(load: Move) -> Self {
        let (has_previous, is_withheld, stays_awake, is_probed, is_put_off) = Default::default();
        Self { load, next: NONE, has_previous, is_withheld, stays_awake, is_probed, is_put_off }
    }

    pub fn has_next(&self) -> bool {
        self.next != NONE
    }
}

#[derive(Default)]
pub struct Chains {
    pub links: Vec<Link>,
    index: Index,
    /// The first link of each, and whether it is a ring.
    starts: Vec<(u32, bool)>,
    /// How many moves or handovers have come, whichever is more.
    pub joint_count: usize,
}

/// How chains are judged.
#[derive(Clone, Copy)]
pub struct Terms {
    pub switch_cost_hundredths: u64,
    /// Whether a change that gains just that is published.
    pub takes_ties: bool,
}

impl Terms {
    /// Ties are published only without a switch cost.
    pub fn new(switch_cost_hundredths: u64, may_take_ties: bool) -> Self {
        let takes_ties = may_take_ties && switch_cost_hundredths == 0;
        #[cfg(feature = "planted-bugs")]
        if crate::planted::is_planted(crate::planted::Bug::SwitchCostIgnored) {
            return Self { switch_cost_hundredths: 0, takes_ties };
        }
        Self { switch_cost_hundredths, takes_ties }
    }

    /// Whether a `made` pair gains more than the switch cost of the `undone` ones that give way to it.
    pub fn pays<'a>(self, made: Pair, undone: impl Iterator<Item = &'a Pair>) -> bool {
        let value = |pair, flags| self.value(Difference { pair, flags });
        value(made, 0) > undone.map(|&pair| value(pair, UNDONE)).sum()
    }

    fn value(self, it: Difference) -> i128 {
        let weight = 100 * i128::from(it.pair.weight);
        // The lowest bits break ties.
        match it.flags {
            _ if it.is(UNDONE) => {
                ((weight + i128::from(self.switch_cost_hundredths)) << 28) + if self.takes_ties { -1 } else { 1 }
            }
            _ if it.is(BLOCKED) => -1,
            _ => (weight << 28) + CLAIM_VALUE * i128::from(it.is(CLAIMED)),
        }
    }
}

/// The differences that stay hidden.
#[derive(Default)]
pub struct Withheld {
    /// What that adds to the auction's pairs.
    pub sum: Sum,
    pub has_claim: bool,
}

/// The chains that may go on beyond what a pass has seen of them.
#[derive(Default)]
pub struct Growing {
    /// The links of the longest that stays awake.
    pub longest: usize,
    /// Whether any has had to fall asleep.
    pub is_put_off: bool,
}

impl Chains {
    pub fn hear(inbox: &Inbox) -> Self {
        let (moves, handovers) = (|| inbox.read(Side::Right, MOVES), || inbox.read(Side::Left, HANDOVERS));
        let counts = [moves().count(), handovers().count()];
        // A list that grew would be in memory twice.
        let moved = IdSet::new(crate::lists::collect(|| moves().map(|it| it.left)));
        let count = counts[0] + handovers().filter(|it| !moved.has(it.made.pair.left)).count();
        drop(moved);
        let (mut links, mut index) = (Vec::<Link>::with_capacity(count), Index::new(count));
        let mut place = |links: &mut Vec<Link>, load: Move| {
            let at = index.find_or_add(load.left, links.len(), |at| links[at].load.left);
            if at == links.len() {
                links.push(Link::new(load));
            }
            at
        };
        moves().for_each(|load| _ = place(&mut links, load));
        handovers().for_each(|handover| {
            let at = place(&mut links, Move::of(Difference::default(), handover.made));
            links[at].load.flags[1] |= handover.made.flags;
            if !handover.made.is(BLOCKED) {
                let next = place(&mut links, Move { left: handover.leaver, ..Move::default() });
                assert!({ links[next].load.weights }[0] > 0, "a row has not told of a load that leaves");
                (links[at].next, links[next].has_previous) = (next as u32, true);
            }
        });
        Self::linked(links, index, counts[0].max(counts[1]))
    }

    /// Those of some `loads`, each with the load whose place it takes. It is blocked if that is not among them.
    pub fn of<I: Iterator<Item = Move>>(loads: impl Fn() -> I, leavers: impl Iterator<Item = Option<u64>>) -> Self {
        let mut links = crate::lists::collect(|| loads().map(Link::new));
        let index = Index::of(&links, |it| it.load.left);
        for (at, leaver) in leavers.enumerate().filter_map(|(at, leaver)| Some((at, leaver?))) {
            match index.find(leaver, |at| links[at].load.left) {
                Some(next) => (links[at].next, links[next].has_previous) = (next as u32, true),
                None => links[at].load.flags[1] |= BLOCKED,
            }
        }
        Self::linked(links, index, 0)
    }

    fn linked(links: Vec<Link>, index: Index, joint_count: usize) -> Self {
        let mut chains = Self { links, index, starts: Vec::new(), joint_count };
        let mut is_seen = vec![false; chains.links.len()];
        // Paths are walked from their starts. What is left then are rings.
        for is_ring in [false, true] {
            for start in 0..chains.links.len() {
                if !is_seen[start] && (is_ring || !chains.links[start].has_previous) {
                    chains.walk(start as u32).for_each(|at| is_seen[at] = true);
                    crate::lists::push(&mut chains.starts, (start as u32, is_ring));
                }
            }
        }
        chains
    }

    fn walk(&self, start: u32) -> impl Iterator<Item = usize> {
        let next = move |&at: &usize| Some(self.links[at].next).filter(|&it| it != NONE && it != start);
        std::iter::successors(Some(start as usize), move |at| next(at).map(|it| it as usize))
    }

    pub fn link(&self, left: u64) -> Option<&Link> {
        self.index.find(left, |at| self.links[at].load.left).map(|at| &self.links[at])
    }

    /// Makes an early `win` the made pair of its load, if that is the last of a chain.
    pub fn extend(&mut self, win: Pair) -> bool {
        let at = self.index.find(win.left, |at| self.links[at].load.left);
        let last = at.map(|at| &mut self.links[at].load).filter(|load| !load.difference(1).pair.exists());
        last.map(|load| *load = Move::of(load.difference(0), Difference { pair: win, flags: 0 })).is_some()
    }

    /// Of a difference that was sent to be judged.
    pub fn withholds(&self, difference: Difference) -> bool {
        self.link(difference.pair.left).is_some_and(|link| link.is_withheld[usize::from(!difference.is(UNDONE))])
    }

    /// Decides which differences are withheld.
    pub fn judge(&mut self, terms: Terms) -> Withheld {
        let (mut withheld, mut path) = (Withheld::default(), Path::default());
        let (mut places, mut values) = (Vec::new(), Vec::new());
        for &(start, is_ring) in &self.starts {
            places.clear();
            values.clear();
            for at in self.walk(start) {
                for half in [0, 1] {
                    let difference = self.links[at].load.difference(half);
                    if difference.pair.exists() {
                        places.push((at as u32, half as u8));
                        values.push(terms.value(difference));
                    }
                }
            }
            for (&(at, half), &is_chosen) in places.iter().zip(path.choose(&values, is_ring)) {
                let (link, half) = (&mut self.links[at as usize], usize::from(half));
                link.is_withheld[half] = is_chosen == (half == 0);
                if link.is_withheld[half] {
                    let difference = link.load.difference(half);
                    difference.pair.add_to(&mut withheld.sum, half == 0);
                    withheld.has_claim |= difference.is(CLAIMED);
                }
            }
        }
        withheld
    }

    /// Decides which stay awake, of which there is `room` for so many links. In a pass that `is_whole`, no chain can go on.
    ///
    /// Claims come first, and then the chains that have begun to grow. If others `may_linger`, unfinished ones are next.
    pub fn keep_awake(&mut self, mut room: usize, is_whole: bool, may_linger: bool) -> Growing {
        let (mut growing, mut ranked) = (Growing::default(), [const { Vec::new() }; 5]);
        for &(start, is_ring) in &self.starts {
            let (mut any, mut all, mut withheld_count, mut last) = (0, u8::MAX, 0, 0);
            for at in self.walk(start) {
                let link = &self.links[at];
                for difference in [0, 1].map(|half| link.load.difference(half)) {
                    if difference.pair.exists() {
                        (any, all) = (any | difference.flags, all & difference.flags);
                    }
                }
                (withheld_count, last) = (withheld_count + u32::from(link.is_withheld != [false; 2]), at);
            }
            let last = self.links[last];
            let is_searching = last.is_withheld[0] && { last.load.weights }[1] == 0;
            let rank = match any & BLOCKED != 0 || !(is_whole || is_ring || all & SEEN != 0) {
                true if any & CLAIMED != 0 => 0,
                true => 2 - usize::from(any & SEEN != 0),
                false if withheld_count > 0 && may_linger => 4 - usize::from(is_searching),
                false => continue,
            };
            crate::lists::push(&mut ranked[rank], (start, withheld_count));
        }
        for (rank, chains) in ranked.into_iter().enumerate() {
            if rank == 3 {
                let is_new = |it: &&Link| (it.load.flags[0] | it.load.flags[1]) & SEEN == 0;
                room = room.min(LINGERING_PER_NEW * self.links.iter().filter(is_new).count());
            }
            for (start, withheld_count) in chains {
                // What is woken at its ends needs room too.
                let needed = if withheld_count == 0 { 0 } else { withheld_count as usize + usize::from(rank < 3) };
                let has_room = room.checked_sub(needed).map(|rest| room = rest).is_some();
                if rank < 3 {
                    growing.is_put_off |= !has_room;
                    growing.longest = growing.longest.max(if has_room { withheld_count as usize } else { 0 });
                }
                let mut at = start;
                while let Some(link) = self.links.get_mut(at as usize).filter(|_| has_room || rank < 3) {
                    (link.is_probed, link.is_put_off) = (has_room, !has_room);
                    link.stays_awake = has_room && link.is_withheld != [false; 2];
                    at = if link.next == start { NONE } else { link.next };
                }
            }
        }
        growing
    }
}

/// Room for choosing among the values of one path or ring.
#[derive(Default)]
struct Path {
    /// The best sum of so many first values.
    best: Vec<i128>,
    is_chosen: Vec<bool>,
}

impl Path {
    /// The values with the greatest sum of which no two are neighbours.
    fn choose(&mut self, values: &[i128], is_ring: bool) -> &[bool] {
        let (mut from, mut to) = (0, values.len());
        if is_ring {
            // A ring lacks its first value or its last.
            (from, to) = if self.sum(&values[1..]) > self.sum(&values[..to - 1]) { (1, to) } else { (0, to - 1) };
        }
        self.sum(&values[from..to]);
        self.is_chosen.clear();
        self.is_chosen.resize(values.len(), false);
        while to > from {
            let is_chosen = self.best[to - from] > self.best[to - from - 1];
            self.is_chosen[to - 1] = is_chosen;
            to = to.saturating_sub(1 + usize::from(is_chosen));
        }
        &self.is_chosen
    }

    fn sum(&mut self, values: &[i128]) -> i128 {
        self.best.clear();
        self.best.push(0);
        let (mut before, mut last) = (0, 0);
        for &value in values {
            (before, last) = (last, (before + value).max(last));
            self.best.push(last);
        }
        last
    }
}
