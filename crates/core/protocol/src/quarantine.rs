//! How the leader hears of the files in a node's quarantine.

use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::FromLeader;

/// Tells the leader that a node has files in its quarantine. It is repeated for as long as that is so.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NoteQuarantine(pub NodeId);
call!(99, NoteQuarantine => FromLeader<()>);
