//! Putting machines back to an earlier moment, as a snapshot of each whole disk does.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::NodeId;
use roundhouse_plan::Plan;
use roundhouse_sim_machine::DiskCopy;

use crate::Machines;

/// Every node's files at one moment, and the configuration that they had then.
#[derive(Clone)]
pub struct Snapshot {
    /// The files, by node.
    pub disks: BTreeMap<NodeId, DiskCopy>,
    plan: Arc<Plan>,
}

impl Machines {
    /// Copies all disks, whether their nodes run or not.
    pub fn snapshot(&mut self) -> Snapshot {
        let disks = self.nodes().into_iter().map(|node| (node, self.world.disk(node).copy())).collect();
        Snapshot { disks, plan: self.plan.clone() }
    }

    /// Stops `node`, and gives it its disk from `snapshot`. It starts with that configuration too, until a recovery is forced.
    pub fn put_back(&mut self, node: NodeId, snapshot: &Snapshot) {
        self.world.cut_power(node);
        self.world.disk(node).restore(&snapshot.disks[&node]);
        self.own_plans.insert(node, snapshot.plan.clone());
    }
}
