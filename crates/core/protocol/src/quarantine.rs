//! What decides which files go to a node's quarantine, and how the leader hears of them.

use std::collections::BTreeMap;

use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::{FromLeader, Holding, KeptBookmark};

/// A forced recovery that has chosen one of two histories. Both have used the same names for their checkpoints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// Its number.
    pub recovery: u16,
    /// The only files from before it that may be used, by node.
    pub kept: BTreeMap<NodeId, Vec<Holding>>,
}

/// Asks any node for the bookmark that it keeps. There is no answer while it cannot be read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetKeptBookmark;
call!(98, GetKeptBookmark => Option<Option<KeptBookmark>>);

/// Tells the leader that a node has files in its quarantine. It is repeated for as long as that is so.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NoteQuarantine(pub NodeId);
call!(99, NoteQuarantine => FromLeader<()>);
