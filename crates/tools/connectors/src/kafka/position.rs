//! What `from-kafka` saves in the cluster with a graph's updates.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::expiries::Due;
use super::key_meanings::Meanings;
use super::moves::Placing;
use super::tails::{SavedTails, Tails};
use super::witness::Witness;
use crate::inward::Place;
use crate::inward::keys::Keying;
use crate::inward::records::old_sums::OldRows;
use crate::inward::table::Shown;

/// See [`Position::version`].
pub const VERSION: u32 = 1;
/// What to do once a graph can no longer be brought up to date.
pub const START_AFRESH: &str =
    "Drop the graph and create it again or, to go on from the oldest records, choose another --source";

/// How far a topic has been read.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// It rises when a field changes its meaning. Release 0.2.0 wrote none.
    #[serde(default)]
    pub version: u32,
    pub topic: String,
    /// The hash of the fields by which the records were read. A position without one takes the next connector's.
    pub mapping: Option<u32>,
    /// Whether spaces within quotes are dropped from text ids, as release 0.2.0 did.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trims_ids: bool,
    /// For each partition, the offset of the next record. A partition that is not listed is new, and begins at 0.
    #[serde(with = "super::offsets")]
    pub offsets: Vec<i64>,
    #[serde(default)]
    pub tails: SavedTails,
    /// The latest timestamp of any record that was read.
    pub newest_ms: i64,
    pub witness: Option<Witness>,
    /// Every record that was written by this time has been read, unless it was there when the reading began.
    pub caught_up_s: u64,
    /// Whether deletes from further on are saved already.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_overtaken: bool,
    #[serde(default, skip_serializing_if = "Keying::is_unknown")]
    pub keys: Keying,
    #[serde(default, skip_serializing_if = "Meanings::is_unseen")]
    pub meanings: Meanings,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub placing: Option<Placing>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub table: Option<Shown>,
    /// The graph's expiries that may still be in the open batch.
    #[serde(default, skip_serializing_if = "Due::is_none")]
    pub due: Due,
    /// With `--row-key`, the checksum of the graph's rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub row_sum: Option<u32>,
    /// What release 0.2.0 saved in its place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rows: Option<OldRows>,
}

/// It has no room for a second set of offsets. So a new session takes those deletes to reach as far as the topic does.
impl Place for Position {
    fn note_overtakers(&mut self, end: &Self) {
        self.is_overtaken |= end.offsets.iter().enumerate().any(|(partition, &end)| self.offset(partition) < end);
    }

    fn is_overtaken(&self) -> bool {
        self.is_overtaken
    }
}

impl Position {
    pub fn offset(&self, partition: usize) -> i64 {
        self.offsets.get(partition).copied().unwrap_or(0)
    }

    pub fn tails(&self) -> Tails {
        self.tails.at(&self.offsets)
    }

    /// Release 0.2.0 took the quotes of CSV for a part of the keys' frame.
    pub fn keys(&self) -> Keying {
        if self.version == 0 { self.keys.without_frame() } else { self.keys }
    }

    /// Makes this place of the reader's that of a graph which has `saved` its own, and may be ahead.
    pub fn keep_up_with(&mut self, saved: &Self) {
        let offsets = Vec::from_iter(self.offsets.iter().enumerate().map(|(at, &offset)| offset.max(saved.offset(at))));
        if offsets != self.offsets {
            self.tails = self.tails().and(&saved.tails(), &offsets).saved(&offsets);
            // It is no staler for another's being behind.
            (self.offsets, self.caught_up_s, self.table) = (offsets, saved.caught_up_s, saved.table.clone());
        }
    }

    /// Fails unless a connector with this topic and mapping may go on from here.
    pub fn must_suit(&self, topic: &str, mapping: u32, source: &str) -> Result<()> {
        ensure!(self.version <= VERSION, "the source {source} was saved by a later release of the connector");
        ensure!(self.topic == topic, "the source {source} has the offsets of another topic; choose another --source");
        ensure!(
            self.mapping.is_none_or(|saved| saved == mapping),
            "the source {source} was read with another --format, --src, --dst, --weight, --op, --graph-field or --columns. \
             Put the flags right, or: {START_AFRESH}"
        );
        Ok(())
    }

    /// What its records say of where keys are, now that the topic has `count` partitions.
    pub fn placing(&self, count: usize) -> Placing {
        let placing = self.placing.unwrap_or_default();
        let is_checked = self.placing.is_some() && self.offsets.len() == count;
        if is_checked { placing } else { Placing { unchecked_ms: self.newest_ms, ..placing } }
    }
}
