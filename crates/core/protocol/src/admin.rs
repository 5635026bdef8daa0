//! From an operator to the log: changes to the cluster's members.

use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::{FromLeader, NodeEntry};

/// Asks the leader for a change of members. It is safe to repeat, which is how its progress is followed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admin {
    /// Adds a worker or a gateway. Work moves to a worker from nodes that have more than their share.
    ///
    /// While the log has fewer than three voters, the node may be another. It must then be running.
    Add(NodeEntry),
    /// Moves all cells, relays and checkpoints off a worker, and then forgets it.
    Drain(NodeId),
    /// Has a running node that has never voted take over from a log node, which is usually lost.
    ReplaceLogNode {
        /// The voter that leaves. If it was also a worker, it is drained.
        old: NodeId,
        /// The voter that joins.
        new: NodeEntry,
    },
    /// Takes back a node that was to join, unless it votes by now. Any work that it has been given is moved off it.
    Withdraw(NodeEntry),
    /// Gives nodes the memory that these entries name, all or none. Graphs first get smaller layouts, if that helps.
    Resize(Vec<NodeEntry>),
    /// Gives a member the address, machine and zone of this entry. From format 16.
    Relocate(NodeEntry),
}
call!(29, Admin => FromLeader<Result<Progress, AdminError>>);

/// How far a change has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Progress {
    /// It is complete.
    Done,
    /// This many cells, relays and checkpoints have still to be moved.
    Moving(u32),
}

/// Why a change was not made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AdminError {
    /// Another member has the new node's id.
    #[error("there is already another node {0}")]
    Taken(NodeId),
    /// The node's roles do not suit the change.
    #[error("a node has the role log only to replace a log node or to make up three, and must have some role")]
    Roles,
    /// The node to be replaced is no voter.
    #[error("node {0} does not hold the log")]
    NotLogNode(NodeId),
    /// The node to be withdrawn is a voter, or this standby votes on the machine of a new log node.
    #[error("node {0} holds the log already")]
    Votes(NodeId),
    /// Checkpoints would have too few places left, or cells too little room.
    #[error("the cluster needs at least {0} workers: add one first")]
    TooFewWorkers(u32),
    /// A node's cells would not fit its new memory.
    #[error("the graphs do not fit in that much memory: delete edges, drop a graph or add nodes first")]
    TooLittleMemory,
    /// The placement has no space for another node.
    #[error("the cluster has as many nodes as it can")]
    TooManyNodes,
    /// The new node was withdrawn while this change waited for it.
    #[error("the joining of node {0} has been called off")]
    CalledOff(NodeId),
}
