//! What a node is configured with when it starts its part of the log.

use roundhouse_model::{Generation, NodeId};

/// How a node starts its part of the log.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The voters that the group began with, the same on every node for ever. A node not among them waits to be added.
    pub first_voters: Vec<NodeId>,
    /// The log nodes that were listed after this one. They may have joined it, whatever its disk says.
    pub later_nodes: Vec<NodeId>,
    /// What the configuration says of the group now.
    pub listing: Listing,
    /// The latest forced recovery. A node must hear from no node that has another.
    pub generation: Generation,
    /// How much of the newest entries is kept in memory, and may be on its way to this disk or to all followers together.
    /// The log takes no more than this for each sync, so it sets the rate on a slow or busy disk.
    pub buffer_bytes: usize,
}

/// What a node's configuration says, and its disk may not.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// Tells the cluster from others. Files with another number are never taken for its own.
    pub cluster: u32,
    /// The nodes that hold the log, or are about to. A node that starts asks them too.
    pub present: Vec<NodeId>,
    /// The nodes that have left for good. They are neither asked nor answered: with an old configuration and an old or empty
    /// disk, they could make a majority of the group as it once was.
    pub left: Vec<NodeId>,
    /// The present nodes that had not been seen to run, and so had not been offered a place in the group.
    pub unstarted: Vec<NodeId>,
    /// The present nodes whose `add` or `replace` has not ended.
    pub joining: Vec<NodeId>,
    /// The replacements that are under way, each as the old node and the new. Both are present.
    pub replacements: Vec<[NodeId; 2]>,
    /// The other nodes that are likely to have been given a vote. A node that starts asks them too.
    pub standbys: Vec<NodeId>,
    /// All remaining nodes. Only a log knows which of them vote, so a forced recovery asks each whether it has one.
    pub others: Vec<NodeId>,
    /// Whether leaders give votes to such nodes. If not, none is waited for.
    pub has_standbys: bool,
    /// How many of the log's disks may be lost while all its nodes vote. As many are feared while one of the `present` has no vote.
    pub losses_max: usize,
    /// The nodes that are told how far the log has come: see [`keep_sightings`](crate::keep_sightings).
    pub witnesses: Vec<NodeId>,
}
