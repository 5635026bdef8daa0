//! A term, with the timeline that its candidate has drawn.
//!
//! Raft takes two entries of the same term and index for the same entry. After old disks are put back, a node can be elected
//! for the same term twice. It then draws another [`Timeline`], so equal ids mean equal entries whatever befalls the disks.

use std::fmt;

use openraft::vote::RaftLeaderId;
use roundhouse_model::{Position, Timeline};
use serde::{Deserialize, Serialize};

use crate::raft::runtime;
use crate::types::EntryId;

/// A term number and the node that leads or campaigns in it. Terms are totally ordered, so votes never split.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
pub struct Term {
    /// The number.
    pub term: u64,
    /// The node.
    pub node_id: u32,
    /// It decides the order only between two campaigns that would otherwise pass for one.
    pub timeline: Timeline,
}

impl Term {
    /// One on the first timeline, which is before any other of its number and node.
    pub const fn of(term: u64, node_id: u32) -> Self {
        Self { term, node_id, timeline: Timeline::FIRST }
    }
}

/// Where the entry `id` is.
pub(crate) fn position(id: EntryId) -> Position {
    Position { timeline: id.leader_id.timeline, index: id.index }
}

/// The timeline lies above the number in one integer of variable length. So the terms of formats before 17 read as the first timeline.
#[derive(Serialize, Deserialize)]
struct Packed(u128, u32);

impl From<Term> for Packed {
    fn from(Term { term, node_id, timeline }: Term) -> Self {
        Self(u128::from(timeline.0) << u64::BITS | u128::from(term), node_id)
    }
}

impl From<Packed> for Term {
    fn from(Packed(bits, node_id): Packed) -> Self {
        Self { term: bits as u64, node_id, timeline: Timeline((bits >> u64::BITS) as u32) }
    }
}

impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "T{}-N{}-{:08x}", self.term, self.node_id, self.timeline.0)
    }
}

impl RaftLeaderId for Term {
    type Term = u64;
    type NodeId = u32;
    type Committed = Self;

    const TOTALLY_ORDERED: bool = true;

    /// openraft makes one above 0 only for its own campaign.
    fn new(term: u64, node_id: u32) -> Self {
        Self { term, node_id, timeline: if term == 0 { Timeline::FIRST } else { runtime::draw(term) } }
    }

    fn term(&self) -> u64 {
        self.term
    }

    fn node_id(&self) -> &u32 {
        &self.node_id
    }

    fn to_committed(&self) -> Self {
        *self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::encode;

    #[test]
    fn a_term_of_an_earlier_format_reads_as_the_first_timeline_and_any_other_keeps_its_own() {
        for number in [0, 1, 1 << 32, u64::MAX] {
            assert_eq!(encode(&Term::of(number, 300)), encode(&(number, 300_u32)));
            for term in [Term::of(number, 300), Term { timeline: Timeline(u32::MAX), ..Term::of(number, 300) }] {
                assert_eq!(postcard::from_bytes(&encode(&term)), Ok(term));
            }
        }
    }
}
