//! Adding and replacing a voter.
//!
//! A node that recovers asks only the members that the longest log names. So a voter must stay a member for as long as
//! it could win an election: otherwise the recovering node could forget a vote that it gave it, and help to commit an
//! entry that the winner then overwrites. A voter therefore leaves in three entries, each after the one before has
//! committed: it becomes a learner, the same members are stated again, and it is removed. With the second entry it may
//! no longer campaign, and without it no majority supports it. `tests/model` shows that none of them can be left out.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use roundhouse_model::NodeId;
use tokio::time::sleep;

use crate::Failure;
use crate::copy::LocalCopy;
use crate::messages::AskReport;
use crate::node::Node;
use crate::timing::CALL_TIMEOUT;
use crate::types::{Members, Raft};

const POLL_PAUSE: Duration = Duration::from_millis(50);

/// A leader's changes of membership.
pub(crate) struct Replacer<'a> {
    pub node: &'a Node,
    pub copy: &'a LocalCopy,
    pub raft: &'a Raft,
}

impl Replacer<'_> {
    /// Has `new` copy the log without a vote, and then changes the voters by joint consensus. It is safe to repeat.
    pub async fn replace_voter(&self, old: NodeId, new: NodeId) -> Result<bool, Failure> {
        let mut voters = self.voters();
        if !voters.contains(&new.0) && voters.remove(&old.0) {
            voters.insert(new.0);
            // A node left over from a replacement that was given up would be waited for at every full restart.
            self.dismiss(|learner| learner != new).await?;
            self.teach(new).await?;
        }
        let is_replaced = voters.contains(&new.0) && !voters.contains(&old.0);
        {
            let _alone = self.node.changing_members.lock().await;
            self.change(voters.into()).await?;
        }
        self.dismiss(|learner| is_replaced && learner == old).await.map(|()| is_replaced)
    }

    /// The same for a node that takes no other's place. Returns the number of voters.
    pub async fn add_voter(&self, new: NodeId) -> Result<usize, Failure> {
        if !self.voters().contains(&new.0) {
            self.teach(new).await?;
        }
        let _alone = self.node.changing_members.lock().await;
        let mut voters = self.voters();
        voters.insert(new.0);
        let count = voters.len();
        self.change(voters.into()).await.map(|()| count)
    }

    /// Takes `node` out of the group if it has no vote, and says whether it is out.
    pub async fn dismiss_learner(&self, node: NodeId) -> Result<bool, Failure> {
        self.dismiss(|learner| learner == node).await.map(|()| self.members().get_node(&node.0).is_none())
    }

    /// Takes this node out of the group whenever it leads without a vote, as it does if its own replacement is
    /// interrupted. It takes no writes then, and yet keeps the others from electing a leader that would.
    pub async fn leave_when_replaced(&self) -> ! {
        let (own_id, mut metrics) = (self.node.host.id(), self.raft.server_metrics());
        loop {
            let is_stuck = self.raft.is_leader() && self.dismiss(|learner| learner == own_id).await.is_err();
            if is_stuck || metrics.changed().await.is_err() {
                sleep(POLL_PAUSE).await;
            }
        }
    }

    /// Makes a node a learner, and waits until it has recovered.
    ///
    /// Its floor lies after all that was committed when it started, so by then it has nearly caught up.
    async fn teach(&self, learner: NodeId) -> Result<(), Failure> {
        // A full restart waits for every member, so a node that cannot even start must not become one.
        while self.node.host.call(learner, &AskReport, CALL_TIMEOUT).await.is_err() {
            if !self.raft.is_leader() {
                return Err(Failure::Unsure);
            }
            sleep(POLL_PAUSE).await;
        }
        self.raft.add_learner(learner.0, (), false).await.map_err(|_| Failure::Unsure)?;
        while !self.node.contacts.lock().is_recovered(learner) {
            if !self.raft.is_leader() {
                return Err(Failure::Unsure);
            }
            sleep(POLL_PAUSE).await;
        }
        Ok(())
    }

    /// Removes the learners that `is_unwanted` picks.
    async fn dismiss(&self, is_unwanted: impl Fn(NodeId) -> bool) -> Result<(), Failure> {
        let _alone = self.node.changing_members.lock().await;
        let unwanted: BTreeSet<_> =
            self.members().non_write_voter_ids().filter(|&learner| is_unwanted(NodeId(learner))).collect();
        if unwanted.is_empty() {
            return Ok(());
        }
        self.change(self.voters().into()).await?;
        self.change(ChangeMembers::RemoveNodes(unwanted)).await
    }

    /// Commits a change. Voters that it leaves out stay as learners. A leader adds nothing after its own removal.
    async fn change(&self, change: ChangeMembers<u32, ()>) -> Result<(), Failure> {
        self.members().get_node(&self.node.host.id().0).ok_or(Failure::Unsure)?;
        self.raft.change_membership(change, true).await.map(drop).map_err(|_| Failure::Unsure)
    }

    fn members(&self) -> Members {
        self.copy.outline(|outline| outline.members().clone())
    }

    /// The voters, or those that they are being changed to.
    fn voters(&self) -> BTreeSet<u32> {
        self.members().get_joint_config().last().cloned().unwrap_or_default()
    }
}
