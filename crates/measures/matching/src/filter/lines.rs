//! What one line knows after the first exchange: a row where its loads go, and a column who takes whose place.

use super::index::{IdSet, Index};
use super::messages::{
    BLOCKED, CROWDS, DIFFERENCES, DOZING, Difference, Handover, INERT, Move, PROBED, SLEEPING, SUMS, Sums, UNDONE,
};
use super::sleep::{Sleepers, hash_of};
use crate::layout::Side;
use crate::lists::{collect, push};
use crate::mail::Inbox;

pub struct Line<'a> {
    side: Side,
    inbox: &'a Inbox<'a>,
    sleepers: &'a Sleepers,
    /// Those of its cells.
    pub sums: Sums,
    undone: Vec<Difference>,
    /// By the end on this side.
    index: Index,
    doubts: Doubts,
}

/// What a line knows of the undone pairs that it has not heard of one by one.
struct Doubts {
    side: Side,
    is_blind: bool,
    /// Whether there are sleepers beyond those that have just been named.
    has_sleepers: bool,
    /// The hashes of the vertices that have just been named so.
    dozing: IdSet,
    sleeping: IdSet,
}

impl Doubts {
    fn spare(&self, id: u64, is_probed: bool, sleepers: &Sleepers) -> bool {
        let hash = hash_of(id);
        let may_sleep = || match self.has_sleepers {
            true => sleepers.may_hold(self.side, hash),
            false => self.sleeping.has(hash.into()),
        };
        !self.is_blind && !self.dozing.has(hash.into()) && (is_probed || !may_sleep())
    }
}

/// Which vertices of a line had no undone pair in a cut.
pub struct Clearance {
    side: Side,
    is_blind: bool,
    has_sleepers: bool,
    /// The hashes of those that the line has heard of, in order. It outlasts the step, and so must be small.
    undone: Vec<u32>,
}

impl Clearance {
    pub fn is_clear(&self, id: u64, sleepers: &Sleepers) -> bool {
        let hash = hash_of(id);
        let may_sleep = self.has_sleepers && sleepers.may_hold(self.side, hash);
        !(self.is_blind || may_sleep || self.undone.binary_search(&hash).is_ok())
    }
}

impl<'a> Line<'a> {
    pub fn hear(side: Side, inbox: &'a Inbox, sleepers: &'a Sleepers) -> Self {
        let undone = collect(|| inbox.read(side, DIFFERENCES).filter(|it| it.is(UNDONE)));
        let (sums, index) =
            (inbox.read(side, SUMS).fold(Sums::default(), Sums::plus), Index::of(&undone, |it| it.pair.ends()[side]));
        let [dozing, sleeping] =
            [DOZING, SLEEPING].map(|topic| IdSet::new(collect(|| inbox.read(side, topic).map(u64::from))));
        let doubts = Doubts { side, is_blind: sums.blind > 0, has_sleepers: sums.sleeping > 0, dozing, sleeping };
        Self { side, inbox, sleepers, sums, undone, index, doubts }
    }

    fn undone_at(&self, id: u64) -> Option<usize> {
        self.index.find(id, |at| self.undone[at].pair.ends()[self.side])
    }

    /// The made pairs that are to be judged.
    fn made(&self) -> impl Iterator<Item = Difference> {
        self.inbox.read(self.side, DIFFERENCES).filter(|it| !it.is(UNDONE | INERT))
    }

    /// Whether the line has heard of all undone pairs of a vertex.
    fn knows_all(&self, id: u64, is_probed: bool) -> bool {
        self.doubts.spare(id, is_probed, self.sleepers)
    }

    /// Whether a vertex surely has no undone pair.
    pub fn is_clear(&self, id: u64) -> bool {
        self.undone_at(id).is_none() && self.knows_all(id, false)
    }

    /// The same knowledge, for use after this step. Pairs that have lost their places go only if the pass is published.
    pub fn into_clearance(self) -> Clearance {
        let (side, inbox) = (self.side, self.inbox);
        let named = || inbox.read(side, DOZING).chain(inbox.read(side, SLEEPING));
        let mut undone = collect(|| self.undone.iter().map(|it| hash_of(it.pair.ends()[side])).chain(named()));
        undone.sort_unstable();
        let is_blind = self.doubts.is_blind || self.sums.owed + self.sums.evicted > 0;
        Clearance { side, is_blind, has_sleepers: self.doubts.has_sleepers, undone }
    }

    /// Visits a row's moves. A made pair whose load is free needs none.
    pub fn moves(&self, mut visit: impl FnMut(Move)) {
        let mut has_moved = vec![false; self.undone.len()];
        for made in self.made() {
            match self.undone_at(made.pair.left) {
                Some(at) if !self.undone[at].is(INERT) => {
                    has_moved[at] = true;
                    visit(Move::of(self.undone[at], made));
                }
                None if self.knows_all(made.pair.left, made.is(PROBED[Side::Left])) => {}
                _ => visit(Move::of(Difference::default(), blocked(made))),
            }
        }
        let stranded = self.undone.iter().zip(has_moved).filter(|&(it, has_moved)| !has_moved && !it.is(INERT));
        stranded.for_each(|(&it, _)| visit(Move::of(it, Difference::default())));
    }

    /// Visits a column's handovers. The auction's pairs fit, so loads that come beyond all those that leave have spare places.
    pub fn handovers(&self, mut visit: impl FnMut(Handover)) {
        let crowds = collect(|| self.inbox.read(self.side, CROWDS));
        let crowded = Index::of(&crowds, |it| it.right);
        let crowd_at = |right| crowded.find(right, |at| crowds[at].right);
        let mut surpluses = vec![0; crowds.len()];
        crowds.iter().for_each(|it| surpluses[crowd_at(it.right).expect("it is listed")] += i64::from(it.surplus));
        // Each with a number for its carrier.
        let number_of = |right| self.undone_at(right).or_else(|| Some(self.undone.len() + crowd_at(right)?));
        let mut met = Vec::new();
        for made in self.made() {
            match number_of(made.pair.right) {
                Some(number) => push(&mut met, (number as u32, made)),
                None if self.knows_all(made.pair.right, made.is(PROBED[Side::Right])) => {}
                None => visit(Handover { made: blocked(made), leaver: 0 }),
            }
        }
        met.reserve_exact(self.undone.len());
        met.extend(self.undone.iter().filter_map(|&it| Some((number_of(it.pair.right)? as u32, it))));
        met.sort_unstable_by_key(|&(number, it)| (number, it.flags & (UNDONE | INERT), it.pair.weight, it.pair.left));
        for same in met.chunk_by(|one, other| one.0 == other.0) {
            let (coming, leaving) = same.split_at(same.partition_point(|it| !it.1.is(UNDONE)));
            let (right, crowd) = (same[0].1.pair.right, crowd_at(same[0].1.pair.right));
            let taken_count = leaving.len() as i64 + crowd.map_or(0, |at| surpluses[at]);
            let is_probed = || crowd.is_some() || coming.iter().any(|it| it.1.is(PROBED[Side::Right]));
            let is_known = coming.len() as i64 > taken_count && self.knows_all(right, is_probed());
            for (at, &(_, made)) in coming.iter().enumerate() {
                match leaving.get(at) {
                    _ if is_known && at as i64 >= taken_count => {}
                    Some((_, undone)) if !undone.is(INERT) => visit(Handover { made, leaver: undone.pair.left }),
                    _ => visit(Handover { made: blocked(made), leaver: 0 }),
                }
            }
        }
    }
}

fn blocked(made: Difference) -> Difference {
    Difference { flags: made.flags | BLOCKED, ..made }
}
