//! Replacing a voter.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use roundhouse_model::NodeId;
use tokio::time::sleep;

use crate::Failure;
use crate::node::Node;
use crate::types::Raft;

const POLL_PAUSE: Duration = Duration::from_millis(50);

/// Has `new` copy the log without a vote, and then changes the voters by joint consensus. Each step is safe to repeat.
pub(crate) async fn replace_voter(node: &Node, raft: &Raft, old: NodeId, new: NodeId) -> Result<bool, Failure> {
    let members = raft.server_metrics().borrow_watched().membership_config.membership().clone();
    let mut voters = members.get_joint_config().last().cloned().unwrap_or_default();
    if !voters.contains(&new.0) && voters.remove(&old.0) {
        voters.insert(new.0);
        // A node left over from a replacement that was given up would be waited for at every full restart.
        let strays: BTreeSet<_> = members.non_write_voter_ids().filter(|&learner| learner != new.0).collect();
        if !strays.is_empty() {
            raft.change_membership(ChangeMembers::RemoveNodes(strays), false).await.map_err(|_| Failure::Unsure)?;
        }
        raft.add_learner(new.0, (), false).await.map_err(|_| Failure::Unsure)?;
        // Its floor lies after all that was committed when it started, so having recovered it has nearly caught up.
        while !node.contacts.lock().is_recovered(new) {
            if !raft.is_leader() {
                return Err(Failure::Unsure);
            }
            sleep(POLL_PAUSE).await;
        }
    }
    let _leaving = if voters.contains(&node.host.id().0) { None } else { Some(node.leaving.lock().await) };
    let is_replaced = voters.contains(&new.0) && !voters.contains(&old.0);
    raft.change_membership(voters, false).await.map(|_| is_replaced).map_err(|_| Failure::Unsure)
}
