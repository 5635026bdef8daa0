//! What the log tells its users about itself.

use roundhouse_model::NodeId;

/// One node's view of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The newest term that this node knows.
    pub term: u64,
    /// Who leads in that term, as far as this node knows.
    pub leader: Option<NodeId>,
    /// Whether this node leads, and has applied everything that earlier leaders committed.
    pub is_leading: bool,
    /// Whether this node has learned, since it started, everything that it may have promised before.
    pub is_recovered: bool,
    /// Whether it has recovered, is in touch with a leader, and has applied what that leader had committed lately.
    pub is_caught_up: bool,
    /// The nodes that vote.
    pub voters: Vec<NodeId>,
    /// On the leader, the voters that are silent, not recovered, or short of entries that were committed a while ago.
    pub lagging: Vec<NodeId>,
    /// What is wrong with this node's disk, in words for an operator.
    pub disk_error: Option<String>,
}

/// Why a proposal, or another call that needs the leader, came to nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// Nothing was done, and never will be. The node that is thought to lead, if any, may do it.
    #[error("not the log's leader")]
    NotLeader(Option<NodeId>),
    /// It may have been done, or may be yet.
    #[error("no quorum within reach")]
    Unsure,
}

/// Why a command could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// The log has been cut after it.
    #[error("the log has been cut after that entry")]
    Cut,
    /// This node has not applied it, or its copy is damaged. Another node may have it.
    #[error("this node cannot read that entry now")]
    Unable,
}
