//! Places in a cluster's history, by which a client learns that what it has seen is gone.
//!
//! If all disks are put back from snapshots, positions are used again. But the leader that gives them out the second time has another
//! random *mark*. So a position with its mark stands for all requests up to there.

use std::fmt;

use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::FromLeader;

/// All requests up to some position. In one history, a later bookmark is greater, and so is its text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bookmark {
    /// How many forced recoveries there had been, also those which the surviving log has missed.
    pub recoveries: u16,
    /// That of the last request.
    pub position: u64,
    /// That of the leader which saved it, or 0 if that is not known.
    pub mark: u32,
}

/// What a witness keeps on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptBookmark {
    /// The history that it is of.
    pub history: u64,
    /// The bookmark.
    pub bookmark: Bookmark,
    /// Whether the log had only one voter.
    pub is_alone: bool,
    /// One for what is no request: creations, drops, undrops and quotas, which raise the tickets, and from format 18 manual
    /// closes, purges and changes of members.
    pub of_tickets: Bookmark,
}

impl KeptBookmark {
    /// The name of its file.
    pub const FILE: &str = "bookmark";
}

/// Asks the leader for its newest bookmark. It gives none if its history has lost the one that is kept.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RenewBookmark {
    /// The node that asks.
    pub witness: NodeId,
    /// What it has.
    pub kept: Option<KeptBookmark>,
}
call!(96, RenewBookmark => FromLeader<Option<KeptBookmark>>);

/// Asks the leader whether the history has lost requests that the bookmark stands for, other than by a forced recovery.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HasLost(pub Bookmark);
call!(207, HasLost => FromLeader<bool>);

impl Bookmark {
    /// Reads its text.
    pub fn parse(text: &str) -> Option<Self> {
        let bits = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 28)?;
        Some(Self { recoveries: (bits >> 96) as u16, position: (bits >> 32) as u64, mark: bits as u32 })
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04x}{:016x}{:08x}", self.recoveries, self.position, self.mark)
    }
}
