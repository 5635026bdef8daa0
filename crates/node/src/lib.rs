//! One node, wired from its parts: the same on a real machine and in the simulation.

use std::sync::Arc;

use axum::Router;
use roundhouse_consensus::Storage;
use roundhouse_host::Host;
use roundhouse_matching::Matching;
use roundhouse_plan::{MATCHING, Plan};
use roundhouse_rounds::Measure;

/// The cluster's measures, in the order of their ids.
pub fn measures(plan: &Plan) -> Vec<Arc<dyn Measure>> {
    vec![Arc::new(Matching::new(plan.setup(MATCHING)))]
}

/// All that a node is made from.
pub struct Node {
    /// Its machine.
    pub host: Host,
    /// Its cluster.
    pub plan: Plan,
    /// What [`measures`] makes of the plan.
    pub measures: Vec<Arc<dyn Measure>>,
    /// Where it keeps the log, if it holds it.
    pub storage: Storage,
    /// An operator's word that its copy of the log is to be trusted as it is.
    pub force_recovery: bool,
}

impl Node {
    /// Starts the parts that the node's roles call for. A gateway's routes are returned, for the caller to serve.
    pub fn start(self) -> Option<Router> {
        for node in &self.plan.cluster().nodes {
            self.host.net().learn(node.id, &node.address);
        }
        self.plan.roles(self.host.id()).gateway.then(Router::new)
    }
}
