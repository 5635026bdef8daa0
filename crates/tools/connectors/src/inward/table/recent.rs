//! The last change of each row that was changed lately, by which a repeat is known.
//!
//! After a crash, Debezium sends its records again from some point on. The log's order is not that of the commits, so no single
//! mark parts old records from new. But a row is locked until its change commits, so the changes of *one* row are in order.
//! The exception is an insert, which is logged before it waits for a unique index. So that must also have the earlier commit, or find its row alive.
//!
//! A row's last change is never taken for a repeat. So forgetting a row can cost a claim, but never leaves a wrong edge.

use std::collections::HashMap;

use crate::inward::records::changes::Moment;

/// At least so many rows are remembered, and at most twice as many.
pub const RECENT_MAX: usize = 400_000;

#[derive(Clone, Copy)]
pub struct Last {
    pub moment: Moment,
    /// If it left the row alive, the number of the run of records without a gap that it was in.
    pub alive_in: Option<u32>,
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

    /// Notes a change and says so, unless a later one has been noted.
    pub fn admit(&mut self, row: u128, mut change: Last) -> bool {
        if let Some(last) = self.get(row).filter(|last| change.moment.is_before(last.moment)) {
            if change.alive_in.is_none()
                || change.alive_in == last.alive_in
                || change.moment.is_well_before(last.moment)
            {
                return false;
            }
            change.moment = last.moment;
        } else if change.moment == Moment::default() {
            change.moment = self.get(row).map(|last| last.moment).unwrap_or_default();
        }
        if self.newer.len() == RECENT_MAX {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(row, change);
        true
    }
}
