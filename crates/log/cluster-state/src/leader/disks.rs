//! Keeping the last of the disks for deletes and claims.
//!
//! A full disk takes no entry and no checkpoint, so not even a delete could then free it. Inserts therefore stop while some
//! space is left. One node that runs low stops nothing, as the others can do without it.

use roundhouse_model::NodeId;
use roundhouse_protocol::{Durations, Request, Roles, Vitals};

use super::Survey;

/// The most nodes that a warning names.
const NAMED_MAX: usize = 12;

/// Whether `request` must wait until the disks have space. Claims and retirements are small, and keep a service going.
pub fn needs_disk_space(request: &Request) -> bool {
    !request.reserve_bytes.is_empty() && request.job_share == 0 && request.durations != Durations::Retirements
}

impl Survey<'_> {
    /// Whether some disks are low, and no majority of the log nodes or of the workers is left beside them.
    pub fn lacks_disk_space(&self) -> bool {
        let lacks = |has_role: fn(Roles) -> bool| {
            let nodes = || self.cluster_state.placement().nodes.iter().filter(|it| has_role(it.roles)).map(|it| it.id);
            let is_low = |node| self.live_vitals(node).is_some_and(Vitals::is_disk_low);
            nodes().any(is_low) && 2 * nodes().filter(|&it| self.is_live(it) && !is_low(it)).count() <= nodes().count()
        };
        lacks(|roles| roles.log) || lacks(|roles| roles.worker)
    }

    /// Which disks are low or soon will be, in words for an operator.
    pub(super) fn disk_warning(&self) -> Option<String> {
        let members = self.cluster_state.placement_state.members.keys();
        let short = members.filter(|&&node| self.live_vitals(node).is_some_and(Vitals::is_disk_nearly_low));
        let nodes = Vec::from_iter(short.map(|node| node.0).take(NAMED_MAX));
        let remark = if self.lacks_disk_space() { ", so inserts are refused" } else { "" };
        (!nodes.is_empty()).then(|| {
            format!(
                "the disks of nodes {nodes:?} are nearly full{remark}: free some space, enlarge them, or delete edges"
            )
        })
    }

    fn live_vitals(&self, node: NodeId) -> Option<&Vitals> {
        Some(&self.roll.heard(node).filter(|_| self.is_live(node))?.heartbeat.vitals)
    }
}
