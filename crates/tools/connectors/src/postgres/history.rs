//! Telling whether a server still has the past that the graph was made from.
//!
//! A server that is restored, or a replica that is promoted, goes on from an older place in the WAL, and soon fills the same
//! places with other transactions. So a place alone proves nothing. But its slot is no further than where the two pasts part.
//! A session therefore has the server send again what lies between the slot and the saved place, and compares:
//!
//! - If the table's last saved commit is in that stretch, it must come again. Otherwise the server has lost it.
//! - No other commit to the table may come. Otherwise the graph would skip it.
//! - If deletes have overtaken in a full cluster, the last commit that had been read by then must come too.
//! - Each scan leaves a mark in the WAL, which must come too. Otherwise the scan may have seen rows that the server has lost.
//!
//! Only then may the slot advance. A slot that was made or copied after a failover may be further, so timelines are compared too.

use anyhow::Result;
use pgwire_replication::Lsn;
use roundhouse_client::{Id, NamedUpdate, Op};
use serde::{Deserialize, Serialize};

use super::changes::START_AFRESH;
use super::seal::Seal;
use crate::sessions::Lost;

/// A snapshot that is broken off more often forgets its oldest marks, so that the position stays short.
const MARKS_MAX: usize = 30;
/// How many rows [`History::written`] has. One would do, if none were ever deleted.
const WRITTEN_MAX: usize = 8;
/// The same with text ids, which are longer.
const NAMED_MAX: usize = 2;

/// What a position remembers of the server's past.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub timeline: u32,
    /// The last commit to the table of which anything is saved in its turn.
    pub last: Commit,
    /// A later one, up to which deletes have overtaken.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ahead: Option<Commit>,
    /// In a table with weights: the ends of the rows that were written last and not deleted since, each with its transaction.
    /// A server that has lost nothing but changes of weights has an older version of these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub written: Vec<([Id; 2], u32)>,
    /// Of all that have written such a row, the transaction that began last.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub newest_xid: Option<u32>,
    /// In a table with weights, the slot passes the last commit only once this is later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seal: Option<Seal>,
    /// The marks of scans that the stream has not reached yet.
    marks: Vec<Mark>,
}

/// A commit's place and time. Before the first, it is the place where the snapshot began, and has no time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub lsn: u64,
    pub micros: Option<i64>,
}

/// A message, and a place by which it had committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub sign: Sign,
    pub by_lsn: u64,
}

/// How a message is known in the stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Sign {
    Content(String),
    /// Version 13 sends only its empty transaction. This is that one's id, and a place that its commit is not before.
    Commit(u32, u64),
}

impl History {
    pub fn new(timeline: u32, lsn: u64) -> Self {
        Self { timeline, last: Commit { lsn, micros: None }, ..Self::default() }
    }

    /// How much WAL a server needs to have all of this.
    pub fn end(&self) -> u64 {
        let last = self.ahead.unwrap_or(self.last);
        let after_last = last.lsn + u64::from(last.micros.is_some());
        self.marks.iter().map(|mark| mark.by_lsn).fold(after_last, u64::max)
    }

    pub fn expect_commit(&mut self, commit: Commit) {
        if commit.lsn > self.ahead.unwrap_or(self.last).lsn {
            self.ahead = Some(commit);
        }
    }

    /// Notes a commit to the table that the stream has come to.
    pub fn commit(&mut self, commit: Commit) {
        self.last = commit;
        self.ahead.take_if(|ahead| *ahead == commit);
    }

    pub fn note_rows(&mut self, updates: &[NamedUpdate], xid: u32) {
        // Ids wrap around.
        let is_newer = |newest: &u32| newest.wrapping_sub(xid) < 1 << 30;
        self.newest_xid = self.newest_xid.filter(is_newer).or(Some(xid));
        for update in updates {
            let (ends, count_max) = (update.ends(), if update.names().is_some() { NAMED_MAX } else { WRITTEN_MAX });
            self.written.retain(|(known, _)| *known != ends);
            self.written.extend((update.update.op == Op::Insert).then_some((ends, xid)));
            self.written.drain(..self.written.len().saturating_sub(count_max));
        }
    }

    pub fn expect_mark(&mut self, mark: Mark) {
        self.marks.push(mark);
        self.marks.drain(..self.marks.len().saturating_sub(MARKS_MAX));
    }

    /// Whether the stream has yet to get to where a scan read the table.
    pub fn is_behind_copy(&self) -> bool {
        !self.marks.is_empty()
    }

    pub fn meet_mark(&mut self, content: &[u8]) {
        self.marks.retain(|mark| !matches!(&mark.sign, Sign::Content(own) if own.as_bytes() == content));
    }

    pub fn meet_transaction(&mut self, xid: u32, lsn: u64) {
        self.marks.retain(
            |mark| !matches!(mark.sign, Sign::Commit(own, from) if own == xid && (from..mark.by_lsn).contains(&lsn)),
        );
    }

    /// Whether a commit or a mark has failed to come, in a stream that has got to `lsn`.
    pub fn misses_any(&self, lsn: u64) -> bool {
        self.ahead.is_some_and(|ahead| ahead.lsn < lsn) || self.marks.iter().any(|mark| mark.by_lsn <= lsn)
    }

    /// Where a later timeline, whose history file is `file`, left this one. It is 0 if it does not descend from it.
    pub fn left_at(&self, file: &[u8]) -> u64 {
        let place = |line: &str| {
            let mut words = line.split_whitespace();
            words.next().filter(|timeline| timeline.parse() == Ok(self.timeline))?;
            Lsn::parse(words.next()?).ok()
        };
        String::from_utf8_lossy(file).lines().find_map(place).map_or(0, |lsn| lsn.as_u64())
    }
}

/// Fails for good unless the server's past `is_the_same`.
pub fn ensure_same_past(is_the_same: bool) -> Result<()> {
    let why = || Lost(format!("the server has gone back to before changes that this graph has. {START_AFRESH}"));
    Ok(is_the_same.then_some(()).ok_or_else(why)?)
}
