//! One cell's lists of a job's claims, and of their refusals.
//!
//! A claim reaches every cell of its edge's row and column, so each line has its claims in the order of the log.
//! A refusal goes into the view of the load's home, for this result only.

use std::io;

use roundhouse_model::{Op, Update};
use roundhouse_rounds::{Change, Key, Loader, Saver, View};

use crate::Table;
use crate::groups::Groups;
use crate::layout::{Layout, Position, Side};
use crate::lists::push;
use crate::mail::{Inbox, Outbox};
use crate::messages::{Claim, ClaimedPair, REFUSALS, Refusal};
#[cfg(feature = "planted-bugs")]
use crate::planted::{Bug, is_planted};

/// Why a claim is refused, as [`Table::Refusals`] has it. The first three are facts about the pair, so they go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// The edge does not exist.
    NoEdge,
    /// The load has a claim.
    LeftTaken,
    /// The carrier has no place for another.
    RightFull,
    /// Earlier claims of the batch were in the way.
    Contended,
    /// Only another member of its group is refused.
    Group,
}

impl Reason {
    /// All, in the order of their codes.
    pub const ALL: [Self; 5] = [Self::NoEdge, Self::LeftTaken, Self::RightFull, Self::Contended, Self::Group];

    pub(crate) fn to(self, ClaimedPair { left, right, .. }: ClaimedPair) -> Refusal {
        Refusal { left, right, reason: self as u8 }
    }
}

/// One cell's part in the claims of a job.
#[derive(Default)]
pub struct Claims {
    /// The loads that are claimed in this cell's row, and the carriers in its column, in order.
    named: [Vec<u64>; 2],
    /// The claims on this cell's edges.
    own: Vec<Claim>,
    pub groups: Groups,
    /// The refusals that this home has heard. They are in its view from the end of their job to the start of the next.
    refusals: Vec<Refusal>,
    #[cfg(feature = "planted-bugs")]
    has_just_loaded: bool,
}

impl Claims {
    /// Takes an update that [is judged](Op::is_judged).
    pub fn note(&mut self, layout: &Layout, here: [Position; 2], update: &Update) {
        #[cfg(feature = "planted-bugs")]
        if self.has_just_loaded && is_planted(Bug::ClaimLostOnReplay) {
            return;
        }
        if update.op == Op::Group {
            return self.groups.announce(update);
        }
        let ids = [update.src, update.dst];
        let is_in_line = Side::BOTH.map(|side| layout.line(side, ids[side]) == here[side.other()]);
        if is_in_line == [true; 2] && update.is_member() {
            self.groups.keep(update, self.named[Side::Left].len() as u16);
        }
        if update.op == Op::Renew {
            return;
        }
        if is_in_line == [true; 2] {
            let pair = ClaimedPair { left: ids[0], right: ids[1], weight: 0, owner: update.owner };
            push(&mut self.own, Claim { pair, ranks: self.named.each_ref().map(|it| it.len() as u16) });
        }
        Side::BOTH.into_iter().filter(|&side| is_in_line[side]).for_each(|side| push(&mut self.named[side], ids[side]));
    }

    /// The loads that are claimed in this cell's row, and the carriers in its column.
    pub fn named(&self) -> &[Vec<u64>; 2] {
        &self.named
    }

    /// Hands over the vertices that are claimed in this cell's lines, and the first claim on each of its own edges.
    pub fn take(&mut self) -> ([Vec<u64>; 2], Vec<Claim>) {
        let mut own = std::mem::take(&mut self.own);
        own.sort_unstable_by_key(|claim| (claim.pair.left, claim.pair.right, claim.ranks[0]));
        own.dedup_by_key(|claim| (claim.pair.left, claim.pair.right));
        (std::mem::take(&mut self.named), own)
    }

    pub fn note_refusal(&mut self, refusal: Refusal) {
        push(&mut self.refusals, refusal);
    }

    /// Notes the refusals for this home.
    pub fn hear(&mut self, layout: &Layout, here: Position, inbox: &Inbox) {
        let is_own = |refusal: &Refusal| layout.home_position(Side::Left, refusal.left) == here;
        inbox.read(Side::Left, REFUSALS).filter(is_own).for_each(|refusal| push(&mut self.refusals, refusal));
    }

    /// Puts this job's refusals in the view.
    pub fn show_refusals(&mut self, view: &mut dyn View) {
        #[cfg(feature = "planted-bugs")]
        {
            self.has_just_loaded = false;
        }
        self.refusals.sort_unstable_by_key(|it| (it.left, it.right, it.reason));
        self.refusals.dedup_by_key(|it| (it.left, it.right));
        self.refusals
            .iter()
            .for_each(|it| view.record(Change { key: key(it), old: None, new: Some(it.reason.into()) }));
    }

    /// Takes the last job's out again.
    pub fn erase_refusals(&mut self, view: &mut dyn View) {
        for refusal in std::mem::take(&mut self.refusals) {
            view.record(Change { key: key(&refusal), old: Some(refusal.reason.into()), new: None });
        }
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        saver.list(&self.refusals)
    }

    pub fn load(loader: &mut Loader) -> io::Result<Self> {
        Ok(Self {
            refusals: loader.list()?,
            #[cfg(feature = "planted-bugs")]
            has_just_loaded: true,
            ..Self::default()
        })
    }
}

pub fn refuse(layout: &Layout, refusal: Refusal, outbox: &mut Outbox) {
    outbox.send(Side::Left, layout.home_position(Side::Left, refusal.left), REFUSALS, refusal);
}

fn key(refusal: &Refusal) -> Key {
    Key { table: Table::Refusals as u8, id: refusal.left, second: refusal.right }
}
