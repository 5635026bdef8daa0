//! The last change of each row that was changed lately, by which a repeat is known.
//!
//! After a crash, Debezium sends its records again from some point on. The log's order is not that of the commits, so no single
//! mark parts old records from new. But a row is locked until its change commits, so the changes of *one* row are in order.
//! The exception is an insert, which is logged before it waits for a unique index. So that must also have the earlier commit, or find its row alive.
//!
//! MySQL has no such exception. But its times are those at which statements began, so a later change that has waited for the lock may have an earlier one.
//!
//! Except in Postgres, several changes of a row may share a place. Nothing orders those, so they are applied as they come, until a later place has followed them.
//!
//! Otherwise a row's last change is never taken for a repeat. So forgetting a row never leaves a wrong edge. It could cost a claim, which
//! [`super::marks`] prevents.

use std::collections::HashMap;

use roundhouse_model::mix;

use crate::inward::records::changes::{Change, Kind, Moment};

/// At least so many rows are remembered, and at most twice as many, until a repeat reaches back further.
pub const RECENT_MAX: usize = 400_000;

/// A partition's records since its last gap.
#[derive(Clone, Copy)]
pub struct Run {
    pub number: u32,
    /// Whether all earlier changes of the present one's millisecond are remembered.
    pub has_millisecond: bool,
    /// Its latest change.
    pub latest: Moment,
}

#[derive(Clone, Copy)]
pub struct Last {
    pub moment: Moment,
    /// The greatest time of any of its changes.
    latest_ms: u64,
    /// The [`Change::record_key`] at that moment.
    pub key: u32,
    /// The number of the run of records without a gap that it was in.
    pub run: u32,
    pub is_alive: bool,
    /// Whether it may be a snapshot's row. A transaction that was open at the snapshot is not in it, yet has a lesser place.
    pub may_be_listed: bool,
    /// Whether nothing tells if its insert was new, or a repeat from before its delete.
    pub is_unsure: bool,
    /// The [`token`] of the last change that left it alive, if that was in the millisecond of `moment`. Otherwise 0.
    written: u32,
    /// Its [`Change::content`], or 0.
    content: u32,
    /// Whether a later place may have come before it, so that a repeat may be under way.
    is_behind: bool,
    /// For a live row, the delete that its insert has waited for. For a dead one, the change just before its delete.
    follows: Option<Moment>,
}

/// Tells a row's changes apart. With it in the row's hash, [`Recent`] remembers a change that another of its millisecond has followed.
fn token(moment: Moment) -> u32 {
    moment.place.iter().fold(moment.time_ms, |hash, part| mix(hash ^ part)) as u32 | 1
}

/// Where [`Recent`] remembers a change of `row` that another at the same place has followed.
fn followed(row: u128, moment: Moment, content: u32) -> u128 {
    row ^ u128::from(token(Moment { time_ms: content.into(), ..moment })) << 32 ^ u128::from(content) << 64
}

impl Last {
    /// Whether it shares its place with `change`, and nothing orders the two.
    fn is_beside(&self, change: &Change) -> bool {
        change.content.is_some()
            && change.moment.is_known()
            && !self.may_be_listed
            && self.moment.place == change.moment.place
    }

    /// Whether it follows `change` in MySQL's log. A new server's may begin at a lesser place, but then has later times.
    fn is_binlogged_after(&self, change: &Change) -> bool {
        change.is_binlogged
            && !self.may_be_listed
            && change.moment.is_before(Moment { time_ms: self.latest_ms, ..self.moment })
    }

    /// What is known after `next`, unless that is a repeat. It is none if it `is_unseen`, and in the millisecond of a delete.
    fn then(self, next: Self, is_unseen: bool) -> Option<Self> {
        let (awaited, is_same_run) = (self.follows.filter(|_| self.is_alive), self.run == next.run);
        if self.may_be_listed {
            return Some(Self { follows: Some(self.moment).filter(|_| is_same_run && !next.is_alive), ..next });
        }
        let (moment, unmoved) = (next.moment, Self { moment: self.moment, key: self.key, ..next });
        if moment == Moment::default() {
            // An incremental snapshot's row is no change, so the last one stays. It may be listed before its insert has come,
            // which is then in no run.
            let stays = self.is_alive && next.is_alive;
            return Some(Self {
                run: if self.is_alive && is_same_run { next.run } else { 0 },
                is_alive: next.is_alive,
                is_unsure: self.is_unsure && stays,
                follows: self.follows.filter(|_| stays),
                ..self
            });
        }
        let marks = || awaited.into_iter().chain([self.moment]);
        if marks().any(|mark| moment.is_before(mark)) {
            if self.is_alive && is_same_run && next.is_alive && next.written == self.written {
                return Some(self);
            }
            if !next.is_alive || (self.is_alive && is_same_run) || marks().any(|mark| moment.is_well_before(mark)) {
                return None;
            }
            // Otherwise it may be a repeat, which the repeat of the delete must undo.
            let is_first = self.follows.is_some_and(|it| it.is_well_before(moment));
            let is_new = is_unseen || !self.is_alive && is_same_run && is_first;
            return Some(Self { follows: is_new.then_some(self.moment), is_unsure: !is_new, ..unmoved });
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
        Some(Self { follows, is_unsure: self.is_unsure && moment == self.moment, ..next })
    }
}

pub struct Recent {
    /// How many rows make a generation.
    capacity: usize,
    newer: HashMap<u128, Last>,
    older: HashMap<u128, Last>,
}

impl Recent {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, newer: HashMap::new(), older: HashMap::new() }
    }

    /// Forgets the older generation and says so, if the newer is full.
    pub fn turn(&mut self) -> bool {
        let is_full = self.newer.len() >= self.capacity;
        if is_full {
            self.older = std::mem::take(&mut self.newer);
        }
        is_full
    }

    pub fn get(&self, row: u128) -> Option<Last> {
        self.newer.get(&row).or_else(|| self.older.get(&row)).copied()
    }

    pub fn may_have_forgotten(&self) -> bool {
        !self.older.is_empty()
    }

    /// Whether the row has had just such a change at this place, and another since. It may be a repeat, or a new change.
    pub fn has_had(&self, row: u128, change: &Change) -> bool {
        self.get(row).is_some_and(|last| last.is_beside(change) && Some(last.content) != change.content)
            && change.content.is_some_and(|content| self.get(followed(row, change.moment, content)).is_some())
    }

    /// Notes a change and says so, unless a later one has been noted. It is in that `run`, and may leave the row alive.
    pub fn admit(&mut self, row: u128, change: &Change, run: Run, is_alive: bool) -> bool {
        let last = self.get(row);
        let is_unchanged = change.kind == Kind::Stated && is_alive && last.is_none_or(|last| last.may_be_listed);
        let may_be_listed = change.kind == Kind::Listed || is_unchanged;
        let (moment, key) = (change.moment, change.record_key);
        let written = if is_alive && moment.is_known() && change.kind != Kind::Listed { token(moment) } else { 0 };
        let (content, is_behind) = (change.content.unwrap_or(0), !moment.is_known() || moment.is_before(run.latest));
        let next = Last {
            moment,
            latest_ms: last.filter(|last| !last.may_be_listed).map_or(0, |last| last.latest_ms).max(moment.time_ms),
            key,
            run: run.number,
            is_alive,
            may_be_listed,
            is_unsure: false,
            written,
            content,
            is_behind,
            follows: None,
        };
        let Some(last) = last else {
            self.newer.insert(row, next);
            return true;
        };
        if last.is_binlogged_after(change) {
            return false;
        }
        // All changes of this place had come before that later one did.
        if last.is_beside(change) && last.run == run.number && !last.is_behind && is_behind {
            return false;
        }
        let is_seen = || written != 0 && self.get(row ^ u128::from(written)).is_some();
        // After a delete that may have been a repeat itself, the row's last insert must come again.
        let is_sure = !last.is_alive && !last.is_unsure && last.run == run.number && moment.is_before(last.moment);
        let Some(next) = last.then(next, is_sure && run.has_millisecond).filter(|_| !(is_sure && is_seen())) else {
            return false;
        };
        if last.written != 0 && last.written != next.written && last.moment.time_ms == moment.time_ms {
            self.newer.insert(row ^ u128::from(last.written), last);
        }
        if last.is_beside(change) && last.content != content {
            self.newer.insert(followed(row, moment, last.content), last);
        }
        self.newer.insert(row, next);
        true
    }
}
