//! The last change of each row that was changed lately, by which a repeat is known.
//!
//! After a crash, Debezium sends its records again from some point on. The log's order is not that of the commits, so no single
//! mark parts old records from new. But a row is locked until its change commits, so the changes of *one* row are in order.
//! The exception is an insert, which is logged before it waits for a unique index. So that must also have the earlier commit, or find its row alive.
//!
//! A row's last change is never taken for a repeat. So forgetting a row can cost a claim, but never leaves a wrong edge.

use std::collections::HashMap;

use crate::inward::records::changes::{Change, Kind, Moment};

/// At least so many rows are remembered, and at most twice as many.
pub const RECENT_MAX: usize = 400_000;

#[derive(Clone, Copy)]
pub struct Last {
    pub moment: Moment,
    /// The [`Change::record_key`] at that moment.
    pub key: u32,
    /// The number of the run of records without a gap that it was in.
    pub run: u32,
    pub is_alive: bool,
    /// Whether it may be a snapshot's row. A transaction that was open at the snapshot is not in it, yet has a lesser place.
    may_be_listed: bool,
    /// For a live row, the delete that its insert has waited for. For a dead one, the change just before its delete.
    follows: Option<Moment>,
}

impl Last {
    /// What is known after `next`, unless that is a repeat.
    fn then(self, next: Self) -> Option<Self> {
        let (awaited, is_same_run) = (self.follows.filter(|_| self.is_alive), self.run == next.run);
        if self.may_be_listed {
            return Some(Self { follows: Some(self.moment).filter(|_| is_same_run && !next.is_alive), ..next });
        }
        let (moment, unmoved) = (next.moment, Self { moment: self.moment, key: self.key, ..next });
        if moment == Moment::default() {
            // An incremental snapshot may list a row whose insert is yet to come, so that is in no run.
            return Some(Self { run: if self.is_alive && is_same_run { next.run } else { 0 }, ..unmoved });
        }
        let marks = || awaited.into_iter().chain([self.moment]);
        if marks().any(|mark| moment.is_before(mark)) {
            if !next.is_alive || (self.is_alive && is_same_run) || marks().any(|mark| moment.is_well_before(mark)) {
                return None;
            }
            // Otherwise it may be a repeat, which the repeat of the delete must undo.
            let is_new = !self.is_alive && is_same_run && self.follows.is_some_and(|it| it.is_before(moment));
            return Some(Self { follows: is_new.then_some(self.moment), ..unmoved });
        }
        // An update of the record's key is a delete and an insert at one moment.
        let has_moved = self.is_alive && moment.is_known() && moment == self.moment && next.key != self.key;
        if !next.is_alive && (has_moved || awaited == Some(moment)) {
            return None;
        }
        let follows = match (self.is_alive, next.is_alive) {
            (false, true) => Some(self.moment).filter(|delete| moment.is_known() && moment.place < delete.place),
            (true, true) => self.follows,
            (true, false) => Some(self.moment).filter(|_| is_same_run),
            (false, false) => self.follows.filter(|_| is_same_run && moment == self.moment),
        };
        Some(Self { follows, ..next })
    }
}

#[derive(Default)]
pub struct Recent {
    newer: HashMap<u128, Last>,
    older: HashMap<u128, Last>,
}

impl Recent {
    pub fn get(&self, row: u128) -> Option<Last> {
        self.newer.get(&row).or_else(|| self.older.get(&row)).copied()
    }

    pub fn may_have_forgotten(&self) -> bool {
        !self.older.is_empty()
    }

    /// Notes a change and says so, unless a later one has been noted. It is in that `run`, and may leave the row alive.
    pub fn admit(&mut self, row: u128, change: &Change, run: u32, is_alive: bool) -> bool {
        let last = self.get(row);
        let is_unchanged = change.kind == Kind::Stated
            && !change.is_streamed
            && is_alive
            && last.is_none_or(|last| last.may_be_listed);
        let may_be_listed = change.kind == Kind::Listed || is_unchanged;
        let next = Last { moment: change.moment, key: change.record_key, run, is_alive, may_be_listed, follows: None };
        let Some(change) = last.map_or(Some(next), |last| last.then(next)) else {
            return false;
        };
        if self.newer.len() == RECENT_MAX {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(row, change);
        true
    }
}
