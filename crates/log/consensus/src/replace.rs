//! Adding, removing and replacing voters.
//!
//! A node that recovers asks only the members that the longest log names. So a voter must stay a member for as long as
//! it could win an election: otherwise the recovering node could forget a vote that it gave it, and help to commit an
//! entry that the winner then overwrites. A voter therefore leaves in three entries, each after the one before has
//! committed: it becomes a learner, the same members are stated again, and it is removed. With the second entry it may
//! no longer campaign, and without it no majority supports it. `tests/model` shows that none of them can be left out.
//!
//! A change may wait minutes for its new node, long after whoever asked for it has gone. So each entry is decided under one lock, from
//! the members as they are then, and only while the change is still wanted.

use std::collections::BTreeSet;
use std::future::ready;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use roundhouse_model::NodeId;
use tokio::time::sleep;

use crate::Failure;
use crate::copy::LocalCopy;
use crate::messages::{AskReport, Ping};
use crate::node::Node;
use crate::raft::apply::Raft;
use crate::timing::CALL_TIMEOUT;
use crate::types::Members;

const POLL_PAUSE: Duration = Duration::from_millis(50);

/// A leader's changes of membership.
pub(crate) struct Replacer<'a> {
    pub node: &'a Node,
    pub copy: &'a LocalCopy,
    pub raft: &'a Raft,
}

impl Replacer<'_> {
    /// Has `new` copy the log without a vote, and then changes the voters by joint consensus. It is safe to repeat.
    pub async fn replace_voter(&self, old: NodeId, new: NodeId, is_wanted: impl Fn() -> bool) -> Result<bool, Failure> {
        let is_due = || self.voters().contains(&old.0) && !self.voters().contains(&new.0);
        if is_due() {
            // A node left over from a replacement that was given up would be waited for at every full restart.
            self.dismiss(|learner| learner != new && is_wanted()).await?;
            self.teach(new, || is_due() && is_wanted()).await?;
        }
        let is_replaced = {
            let _alone = self.node.changing_members.lock().await;
            let mut voters = self.voters();
            if is_due() {
                self.check_taught(new, &is_wanted)?;
                voters.remove(&old.0);
                voters.insert(new.0);
            }
            let is_replaced = voters.contains(&new.0) && !voters.contains(&old.0);
            self.change(voters.into()).await.map(|()| is_replaced)?
        };
        self.dismiss(|learner| is_replaced && learner == old).await.map(|()| is_replaced)
    }

    /// The same for a node that takes no other's place. Returns the number of voters.
    pub async fn add_voter(&self, new: NodeId, is_wanted: impl Fn() -> bool) -> Result<usize, Failure> {
        self.invite(new, &is_wanted).await?;
        self.teach(new, || !self.voters().contains(&new.0) && is_wanted()).await?;
        let _alone = self.node.changing_members.lock().await;
        let mut voters = self.voters();
        if voters.insert(new.0) {
            self.check_taught(new, is_wanted)?;
            // Only a lone node restarts without those that it has invited.
            self.remove_learners(|learner| learner != new && voters.len() == 2).await?;
        }
        let count = voters.len();
        self.change(voters.into()).await.map(|()| count)
    }

    /// Has all newcomers copy the log, and then changes to `wanted` at once. A set on the way might not survive the loss of a zone.
    pub async fn set_voters(&self, wanted: &BTreeSet<NodeId>, is_wanted: impl Fn() -> bool) -> Result<(), Failure> {
        let before = self.voters();
        let is_due = || self.voters() == before && is_wanted();
        let newcomers = || wanted.iter().copied().filter(|node| !before.contains(&node.0));
        self.dismiss(|learner| !wanted.contains(&learner) && is_due()).await?;
        try_join_all(newcomers().map(|new| self.teach(new, is_due))).await?;
        let _alone = self.node.changing_members.lock().await;
        newcomers().try_for_each(|new| self.check_taught(new, || true))?;
        if !self.has_majority(wanted).await || !is_due() {
            return Err(Failure::Unsure);
        }
        // An earlier change was left halfway.
        if self.members().get_joint_config().len() > 1 {
            self.change(before.clone().into()).await?;
        }
        self.change(BTreeSet::from_iter(wanted.iter().map(|node| node.0)).into()).await?;
        self.remove_learners(|_| true).await
    }

    /// Takes `node` out of the group if it has no vote, and if so waits for `then` before any other change is made.
    pub async fn dismiss_learner<T>(&self, node: NodeId, then: impl Future<Output = T>) -> Result<Option<T>, Failure> {
        let _alone = self.node.changing_members.lock().await;
        self.remove_learners(|learner| learner == node).await?;
        Ok(if self.is_member(node) { None } else { Some(then.await) })
    }

    /// Leaves a joint configuration, and removes all learners, if the change that made them `is_abandoned`.
    pub async fn settle(&self, is_abandoned: impl Fn() -> bool) -> Result<(), Failure> {
        let _alone = self.node.changing_members.lock().await;
        if self.members().get_joint_config().len() > 1 && is_abandoned() {
            self.change(self.voters().into()).await?;
        }
        self.remove_learners(|_| is_abandoned()).await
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

    /// Has a lone node make `new` a learner at once. After a restart, its log then shows that it is no older than the addition.
    async fn invite(&self, new: NodeId, is_wanted: impl Fn() -> bool) -> Result<(), Failure> {
        let _alone = self.node.changing_members.lock().await;
        if self.members().voter_ids().count() == 1 && !self.is_member(new) && is_wanted() {
            self.raft.add_learner(new.0, (), false).await.map_err(|_| Failure::Unsure)?;
        }
        Ok(())
    }

    /// Makes a node a learner, and waits until it has recovered, or until that is no longer due.
    ///
    /// Its floor lies after all that was committed when it started, so by then it has nearly caught up.
    async fn teach(&self, learner: NodeId, is_due: impl Fn() -> bool) -> Result<(), Failure> {
        // A full restart waits for every member, so a node that cannot even start must not become one.
        while is_due() && self.node.host.call(learner, &AskReport, CALL_TIMEOUT).await.is_err() {
            self.pause().await?;
        }
        {
            let _alone = self.node.changing_members.lock().await;
            if !is_due() {
                return Ok(());
            }
            self.raft.add_learner(learner.0, (), false).await.map_err(|_| Failure::Unsure)?;
        }
        while is_due() && self.is_member(learner) && !self.node.contacts.lock().is_recovered(learner) {
            self.pause().await?;
        }
        Ok(())
    }

    /// Whether most of `voters` take part just now. A change to others could be neither committed nor taken back, and nothing after it.
    async fn has_majority(&self, voters: &BTreeSet<NodeId>) -> bool {
        let answers =
            FuturesUnordered::from_iter(voters.iter().map(|&it| self.node.host.call(it, &Ping, CALL_TIMEOUT)));
        answers.filter(|answer| ready(*answer == Ok(true))).skip(voters.len() / 2).next().await.is_some()
    }

    /// Fails unless `learner` may have a vote. While it was taught, that may have been called off, or another may have dismissed it.
    fn check_taught(&self, learner: NodeId, is_wanted: impl Fn() -> bool) -> Result<(), Failure> {
        let is_taught = self.is_member(learner) && self.node.contacts.lock().is_recovered(learner);
        if is_taught && is_wanted() { Ok(()) } else { Err(Failure::Unsure) }
    }

    async fn pause(&self) -> Result<(), Failure> {
        if !self.raft.is_leader() {
            return Err(Failure::Unsure);
        }
        sleep(POLL_PAUSE).await;
        Ok(())
    }

    /// Removes the learners that `is_unwanted` picks.
    async fn dismiss(&self, is_unwanted: impl Fn(NodeId) -> bool) -> Result<(), Failure> {
        let _alone = self.node.changing_members.lock().await;
        self.remove_learners(is_unwanted).await
    }

    /// The same for a caller that holds the lock.
    async fn remove_learners(&self, is_unwanted: impl Fn(NodeId) -> bool) -> Result<(), Failure> {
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

    fn is_member(&self, node: NodeId) -> bool {
        self.members().get_node(&node.0).is_some()
    }

    /// The voters, or those that they are being changed to.
    fn voters(&self) -> BTreeSet<u32> {
        self.members().get_joint_config().last().cloned().unwrap_or_default()
    }
}
