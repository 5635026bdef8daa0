//! What the log tells its users about itself.

use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};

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
    /// Whether it cannot recover for want of some member, and yet has a state that this group has surely committed.
    pub is_stale: bool,
    /// The nodes that vote.
    pub voters: Vec<NodeId>,
    /// On the leader, the voters that are silent, not recovered, or short of entries that were committed a while ago.
    pub lagging: Vec<NodeId>,
    /// What is wrong with this node's disk, in words for an operator.
    pub disk_error: Option<String>,
}

/// Why a node that has started cannot take part yet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    /// There is no leader, and these members have not answered, or are not ready.
    #[error("it cannot recover without a leader or nodes {0:?}: start them, even with empty folders")]
    Missing(Vec<u32>),
    /// A forced recovery has not heard whether these nodes have a log.
    #[error(
        "the forced recovery waits for nodes {0:?}, which may have a log: start them on their folders, or force it again with them in `--lost`"
    )]
    Unsearched(Vec<u32>),
    /// Members have been [missing](Self::Missing) too long for a restart.
    #[error("it cannot recover without a leader or nodes {nodes:?}: start them, even with empty folders{}", advice(*.replaceable))]
    Stranded {
        /// The members that have not answered.
        nodes: Vec<u32>,
        /// One of them that the others could do without, if an operator [called it lost](crate::Log::give_up).
        replaceable: Option<u32>,
    },
    /// The node's folder is a copy, and these witnesses have not said whether it is an old one.
    #[error(
        "its folder is a copy, so it waits up to 5 min for nodes {0:?}, which may know of later writes: start them, even \
         with empty folders"
    )]
    Unwitnessed(Vec<u32>),
    /// A forced recovery would lose this part of the node's own log.
    #[error(
        "the forced recovery is waiting, as {0}. Mend the disk. To give that part up instead, name this node as lost, or \
         replace the file by a copy from `dd conv=noerror,sync`"
    )]
    Unread(String),
    /// No log has an entry that is known to have been committed.
    #[error(
        "most of the log's disks are old copies, as node {witness} has seen it reach entry {index}: put the newer ones \
         back, or give up what only they have with `roundhouse force-recovery`"
    )]
    OldCopies {
        /// The node that knows.
        witness: NodeId,
        /// The entry.
        index: u64,
    },
    /// No history has a majority. With it comes which node has which.
    #[error("the logs are of different clusters or starts: take the foreign files away. They are {0}")]
    Foreign(String),
    /// The logs of these two sets of nodes have gone different ways, and neither has most voters.
    #[error(
        "the cluster has run on old copies of its disks, so that the logs of nodes {:?} and {:?} have different writes: give \
         up one side with `roundhouse force-recovery --lost`", .0[0], .0[1]
    )]
    Forked([Vec<u32>; 2]),
    /// More than a minority of the logs are gone.
    #[error("most of the log's disks are empty or unreadable: put them back, or force a recovery")]
    Lost,
}

fn advice(replaceable: Option<u32>) -> String {
    let advice = |node| {
        format!(". If node {node} is gone for good, run `roundhouse replace --id {node}`, and stop no other node")
    };
    replaceable.map(advice).unwrap_or_default()
}

impl Obstacle {
    /// Whether it will stay unless somebody acts.
    pub fn needs_operator(&self) -> bool {
        !matches!(self, Self::Missing(_) | Self::Unsearched(_) | Self::Unwitnessed(_) | Self::Foreign(_))
    }
}

/// What was wrong with a leader that has handed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Frailty {
    /// Its writes took a second, and the others' far less.
    #[error("its disk is slow or hangs")]
    Disk,
    /// Its round trips took far longer than the others'.
    #[error("it answers far more slowly than the others: look at its CPU and its network")]
    Slow,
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
