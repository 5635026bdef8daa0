//! Who may vote in the log. Every leader must come to the same answers, so no configuration file has a say.

use roundhouse_model::NodeId;
use roundhouse_plan::choose_standbys;
use roundhouse_protocol::NodeEntry;

use crate::ClusterState;

impl ClusterState {
    /// A member.
    pub fn member(&self, node: NodeId) -> Option<&NodeEntry> {
        self.placement_state.entry(node)
    }

    /// The log nodes, each from before it has a vote until it has been replaced. Any other member of the log is a standby.
    pub fn log_nodes(&self) -> impl Iterator<Item = &NodeEntry> {
        self.placement().nodes.iter().filter(|node| node.roles.log)
    }

    /// Whether `node` is one of those.
    pub fn is_log_node(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|node| node.roles.log)
    }

    /// The nodes that may vote beside those: each `is_fit`, and is not leaving.
    pub fn standbys(&self, is_fit: impl Fn(&NodeEntry) -> bool) -> Vec<&NodeEntry> {
        let stays = |node: &&NodeEntry| {
            (node.roles.gateway || self.placement_state.is_worker(node.id))
                && !self.placement_state.retired.contains(&node.id)
        };
        choose_standbys(&Vec::from_iter(self.log_nodes()), self.placement().nodes.iter().filter(stays), is_fit)
    }

    /// The log node that has lost its vote, if the `voters` have too few log nodes. Some standby is then among them.
    ///
    /// Format 15 and a forced recovery note no lender. It is then the only one without a vote that is not `ruled_out`.
    pub fn lender(&self, voters: &[NodeId], ruled_out: Option<NodeId>) -> Option<NodeId> {
        voters.iter().find(|&&voter| !self.is_log_node(voter))?;
        let mut voteless = Vec::from_iter(self.log_nodes().map(|node| node.id).filter(|it| !voters.contains(it)));
        let noted = self.placement_state.lender.filter(|noted| voteless.contains(noted));
        voteless.retain(|&node| Some(node) != ruled_out);
        noted.or(voteless.pop().filter(|_| voteless.is_empty()))
    }
}
