//! The handle through which a node uses the log.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use openraft::ReadPolicy;
use openraft::errors::{ClientWriteError, LinearizableReadError, RaftError};
use parking_lot::RwLock;
use roundhouse_environment::Host;
use roundhouse_model::{FormatVersion, NodeId};
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout};

use crate::messages::{AskRecovered, AskReport};
use crate::node::Node;
use crate::proofs::Proofs;
use crate::raft::apply::Raft;
use crate::replace::Replacer;
use crate::timing::{CALL_TIMEOUT, PROPOSAL_TIMEOUT, ROLL_CALL};
use crate::types::{COMMAND_BYTES_MAX, Command, Members, Payload, Term, Types};
use crate::{Failure, Frailty, Obstacle, Settings, Sighting, StateMachine, Status, Unreadable, transfer};

/// How many proposals are in openraft's hands at once. Each takes tens of KiB there. The others wait their turn, in order.
const PROPOSALS_MAX: usize = 32;
/// A replacement that has taken this long fails, and can be taken up again.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(120);

/// One node's handle on the log. Clones share everything.
pub struct Log<M>(Arc<Shared<M>>);

struct Shared<M> {
    node: Arc<Node>,
    state: Arc<RwLock<M>>,
    /// Each ends in the index that it confirmed.
    confirmations: Proofs<Result<u64, Failure>>,
    /// Each ends in the term in which this node led.
    vouchers: Proofs<Result<Term, Failure>>,
    proposals: Semaphore,
}

impl<M> Clone for Log<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<M: StateMachine> Log<M> {
    /// Starts this node's part of a log whose state before any command is `first_state`. Trouble shows in the status.
    pub fn start(host: Host, settings: Settings, first_state: M) -> Self {
        let state = Arc::new(RwLock::new(first_state));
        let node = Arc::new(Node::new(host, settings, state.clone()));
        crate::serve::serve(&node);
        crate::life::start(node.clone());
        Self(Arc::new(Shared {
            node,
            state,
            confirmations: Proofs::new(),
            vouchers: Proofs::new(),
            proposals: Semaphore::new(PROPOSALS_MAX),
        }))
    }

    /// Appends `command`, and answers once a majority has synced it and this node has applied it.
    ///
    /// The caller bounds how many bytes it has under way.
    pub async fn propose(&self, command: M::Command) -> Result<M::Answer, Failure> {
        let (raft, encoded) = (self.raft()?, Bytes::from(self.read(M::format).encode(&command)));
        drop(command);
        assert!(encoded.len() <= COMMAND_BYTES_MAX, "a command of {} bytes is too large", encoded.len());
        let Ok(Ok(_turn)) = self.while_leading(self.0.proposals.acquire()).await else {
            return Err(Failure::NotLeader(None));
        };
        Box::pin(self.append(raft, encoded)).await
    }

    async fn append(&self, raft: Raft, encoded: Bytes) -> Result<M::Answer, Failure> {
        let copy = self.0.node.life().copy.ok_or(Failure::NotLeader(None))?;
        let has_room = self.while_leading(copy.room()).await.is_ok() && self.may_command().await;
        let _appending = self.0.node.appending.read().await;
        if !has_room || !self.0.node.may_append() || !self.0.node.status.borrow().is_leading {
            return Err(Failure::NotLeader(None));
        }
        match self.while_leading(raft.client_write(Command(encoded, self.read(M::history)))).await? {
            Ok(written) => {
                Ok(*written.data.value.and_then(|answer| answer.downcast().ok()).expect("M gave the answer"))
            }
            Err(RaftError::APIError(ClientWriteError::ForwardToLeader(to))) => {
                Err(Failure::NotLeader(to.leader_id.map(NodeId)))
            }
            Err(_) => Err(Failure::Unsure),
        }
    }

    /// Returns once this node's state holds everything that was committed before the call. Only the leader can.
    ///
    /// It takes an exchange with a majority that begins after the call. Callers that wait together share one.
    /// Read the state before awaiting anything else.
    pub async fn confirm(&self) -> Result<(), Failure> {
        let index = self.0.confirmations.join(|| self.confirm_alone()).await?;
        // The node may have started over, and its state gone back, while this caller waited for its turn.
        if index <= *self.0.node.applied.index.borrow() { Ok(()) } else { Err(Failure::Unsure) }
    }

    /// Returns once this node's state is at least as new as any that a node had vouched for before the call.
    ///
    /// That is enough for reads that must never go backward. Unlike [`Log::confirm`], it does not wait for entries that
    /// are committed and not yet applied, and so never for the disk. Read the state before awaiting anything else.
    pub async fn vouch(&self) -> Result<(), Failure> {
        let term = self.0.vouchers.join(|| self.vouch_alone()).await?;
        // An entry of its own term comes after all that earlier leaders had, and the proof shows that there is no later.
        if *self.0.node.applied.term.lock() == term { Ok(()) } else { Err(Failure::Unsure) }
    }

    /// Looks at the state. It holds only committed commands, but goes back to the cut if the node must start over.
    pub fn read<T>(&self, look: impl FnOnce(&M) -> T) -> T {
        look(&self.0.state.read())
    }

    /// Follows the index of the last entry applied.
    pub fn applied(&self) -> watch::Receiver<u64> {
        self.0.node.applied.index.subscribe()
    }

    /// Why this node has not recovered since it started, once it has asked the others in vain.
    pub fn obstacle(&self) -> Option<Obstacle> {
        self.0.node.obstacle.lock().clone()
    }

    /// Counts `member` as one of the minority that may lose their disks, if this node is [stranded](Obstacle::Stranded) without it.
    ///
    /// That is as safe as starting it with an empty disk, and holds until this node has recovered.
    pub fn give_up(&self, member: NodeId) {
        if matches!(self.obstacle(), Some(Obstacle::Stranded { nodes, .. }) if nodes.contains(&member.0)) {
            self.0.node.given_up.lock().insert(member);
        }
    }

    /// Returns if this node has led a second log, and has given that up. Its process must then start again.
    pub async fn until_outgrown(&self) {
        let _ = self.0.node.is_outgrown.subscribe().wait_for(|&is_outgrown| is_outgrown).await;
    }

    /// What to tell the witnesses, if this node leads.
    pub fn sighting(&self) -> Option<Sighting> {
        let node = &self.0.node;
        let history = node.life().copy.filter(|_| node.status.borrow().is_leading)?.history().number()?;
        Some(Sighting { history, entry: node.applied.id() })
    }

    /// The entry through which this node's copy is cut.
    pub fn cut_index(&self) -> u64 {
        self.0.node.life().copy.map_or(0, |copy| copy.cut_index())
    }

    /// The command of an applied entry, or `None` if the log wrote that entry for itself.
    pub async fn command(&self, index: u64) -> Result<Option<Arc<M::Command>>, Unreadable> {
        let is_applied = index <= *self.0.node.applied.index.borrow();
        let copy = self.0.node.life().copy.filter(|_| is_applied).ok_or(Unreadable::Unable)?;
        let entry = copy.read(index..index + 1).await.map_err(|_| Unreadable::Unable)?.pop();
        // An entry at or before a cut that came from the leader may be one that was never committed.
        if index <= copy.cut_index() {
            return Err(Unreadable::Cut);
        }
        match entry.ok_or(Unreadable::Unable)?.payload {
            Payload::Normal(command) => {
                let decoded = roundhouse_model::payload::sharing_all(&command.0, || FormatVersion::decode(&command.0));
                decoded.map(Some).map_err(|_| Unreadable::Unable)
            }
            Payload::Blank | Payload::Membership(_) => Ok(None),
        }
    }

    /// Follows this node's view of the log.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.0.node.status.subscribe()
    }

    /// The voters that have ended or started again too lately for this leader's status to call them lagging.
    ///
    /// One that is merely slow to answer is left to the status.
    pub async fn fallen_voters(&self) -> Vec<NodeId> {
        let (host, Status { voters, lagging, .. }) = (&self.0.node.host, self.0.node.status.borrow().clone());
        let ask = |voter| async move {
            let answer = timeout(ROLL_CALL, host.call(voter, &AskRecovered, CALL_TIMEOUT)).await;
            matches!(answer, Ok(Ok(false) | Err(_))).then_some(voter)
        };
        let others = voters.into_iter().filter(|voter| *voter != host.id() && !lagging.contains(voter));
        futures::future::join_all(others.map(ask)).await.into_iter().flatten().collect()
    }

    /// The leader that has handed over to this node in the last minute for a fault of its own, and that fault.
    pub fn frail_predecessor(&self) -> Option<(NodeId, Frailty)> {
        transfer::predecessor(&self.0.node)
    }

    /// Stops leading, and lets the others elect one of themselves. If they cannot, this node soon leads again.
    pub fn give_way(&self) {
        self.0.node.contacts.lock().gave_way_at = Some(Instant::now());
        self.0.node.news.notify_one();
    }

    /// Hands the lead over if this node has it and a majority can do without it. No leader hands over to it any more.
    pub async fn retire(&self) {
        let node = &self.0.node;
        node.is_retiring.store(true, Ordering::Relaxed);
        if let Some(copy) = node.life().copy
            && let Some(successor) = transfer::find_successor(node, Duration::MAX).await
        {
            transfer::hand_over(node, &copy, successor, None).await;
        }
    }

    /// Has the running node `new` take the place of `old`. Only the leader can.
    ///
    /// It is safe to repeat, and must be repeated after a failure. It answers `false`, and replaces no one, if
    /// both nodes are voters or neither is. It fails, and gives `new` no vote, once `is_wanted` says no.
    pub async fn replace_voter(&self, old: NodeId, new: NodeId, is_wanted: impl Fn() -> bool) -> Result<bool, Failure> {
        self.change_members(async |replacer| replacer.replace_voter(old, new, is_wanted).await).await
    }

    /// Makes exactly `voters` the members, in one step once the new ones have caught up. Only the leader can.
    ///
    /// It is safe to repeat. It fails, and changes no vote, once `is_wanted` says no.
    pub async fn set_voters(&self, voters: &BTreeSet<NodeId>, is_wanted: impl Fn() -> bool) -> Result<(), Failure> {
        self.change_members(async |replacer| replacer.set_voters(voters, is_wanted).await).await
    }

    /// Makes the running node `new` one more voter, and says how many there are then. Only the leader can.
    ///
    /// It is safe to repeat, and must be repeated after a failure. It too gives up once `is_wanted` says no.
    pub async fn add_voter(&self, new: NodeId, is_wanted: impl Fn() -> bool) -> Result<usize, Failure> {
        self.change_members(async |replacer| replacer.add_voter(new, is_wanted).await).await
    }

    /// Gives up on a node that was to become a voter. It answers `None`, and does nothing, if it is one by now.
    ///
    /// `then` is to make it unwanted, and runs before a change that is under way can take it in again.
    pub async fn dismiss_learner<T>(&self, node: NodeId, then: impl Future<Output = T>) -> Result<Option<T>, Failure> {
        self.change_members(async |replacer| replacer.dismiss_learner(node, then).await).await
    }

    /// The nodes that vote by this node's newest entry. Those of its status may be a moment old.
    pub fn voters(&self) -> Result<Vec<NodeId>, Failure> {
        let copy = self.0.node.life().copy.ok_or(Failure::NotLeader(None))?;
        Ok(copy.outline(|outline| outline.members().voter_ids().map(NodeId).collect()))
    }

    /// Those, and the nodes that are about to get a vote or have just lost one.
    pub fn members(&self) -> Vec<NodeId> {
        let copy = self.0.node.life().copy;
        copy.map_or(Vec::new(), |copy| copy.outline(|it| it.members().nodes().map(|(&id, ())| NodeId(id)).collect()))
    }

    /// Whether no change of members is under way, or was left halfway, by this node's newest entry.
    pub fn is_settled(&self) -> bool {
        let is_settled =
            |it: &Members| it.get_joint_config().len() == 1 && it.nodes().count() == it.voter_ids().count();
        self.0.node.life().copy.is_some_and(|copy| copy.outline(|outline| is_settled(outline.members())))
    }

    /// Whether `node` can open its log, or `None` if it is silent.
    pub async fn is_ready(&self, node: NodeId) -> Option<bool> {
        self.last_index_of(node).await.map(|index| index.is_some())
    }

    /// The same, with the index of its last entry if it can.
    pub async fn last_index_of(&self, node: NodeId) -> Option<Option<u64>> {
        let report = self.0.node.host.call(node, &AskReport, CALL_TIMEOUT).await.ok()?;
        Some(report.map(|report| report.holds.entry.index))
    }

    /// Ends a change of members that was left halfway, while `is_abandoned`: the voters stay as they were to become, and all others go.
    pub async fn settle_members(&self, is_abandoned: impl Fn() -> bool) -> Result<(), Failure> {
        self.change_members(async |replacer| replacer.settle(is_abandoned).await).await
    }

    async fn change_members<T>(&self, change: impl AsyncFnOnce(Replacer) -> Result<T, Failure>) -> Result<T, Failure> {
        self.confirm().await?;
        let (raft, copy) = (self.raft()?, self.0.node.life().copy.ok_or(Failure::NotLeader(None))?);
        let replacer = Replacer { node: &self.0.node, copy: &copy, raft: &raft };
        timeout(REPLACEMENT_TIMEOUT, change(replacer)).await.unwrap_or(Err(Failure::Unsure))
    }

    /// The first command waits for all voters. From then on, one whose disk is empty is known to have lost it.
    async fn may_command(&self) -> bool {
        if self.read(M::history).is_some() {
            return true;
        }
        let (mut status, lost) = (self.status(), self.0.node.generation().lost);
        let all_joined =
            status.wait_for(|status| status.is_leading && status.lagging.iter().all(|it| lost.contains(it)));
        self.while_leading(all_joined).await.is_ok()
    }

    async fn confirm_alone(&self) -> Result<u64, Failure> {
        let raft = self.raft()?;
        let confirmed = self.while_leading(raft.ensure_linearizable(ReadPolicy::ReadIndex)).await?;
        Ok(confirmed.map_err(unproved)?.index())
    }

    async fn vouch_alone(&self) -> Result<Term, Failure> {
        let (raft, copy) = (self.raft()?, self.0.node.life().copy.ok_or(Failure::NotLeader(None))?);
        let term = copy.vote().leader_id;
        let proof = self.while_leading(raft.get_read_linearizer(ReadPolicy::ReadIndex)).await?;
        let _not_waited_for = proof.map_err(unproved)?;
        // Terms only rise, so if it is still the same, the proof was made in it.
        if copy.vote().leader_id == term { Ok(term) } else { Err(Failure::Unsure) }
    }

    /// openraft, if this node is the leader.
    fn raft(&self) -> Result<Raft, Failure> {
        let status = self.0.node.status.borrow();
        let hint = status.leader.filter(|&leader| leader != self.0.node.host.id());
        self.0.node.life().raft.filter(|_| status.is_leading).ok_or(Failure::NotLeader(hint))
    }

    /// Gives up on `work` if it takes too long, or this node stops leading or loses touch with the majority.
    async fn while_leading<T>(&self, work: impl Future<Output = T>) -> Result<T, Failure> {
        let mut status = self.status();
        tokio::select! {
            biased;
            done = timeout(PROPOSAL_TIMEOUT, work) => done.map_err(|_| Failure::Unsure),
            _ = status.wait_for(|status| !status.is_leading) => Err(Failure::Unsure),
        }
    }
}

fn unproved(error: RaftError<Types, LinearizableReadError<Types>>) -> Failure {
    match error {
        RaftError::APIError(LinearizableReadError::ForwardToLeader(to)) => Failure::NotLeader(to.leader_id.map(NodeId)),
        _ => Failure::Unsure,
    }
}
