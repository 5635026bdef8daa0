//! What the first leader after a forced recovery does before it serves anything.
//!
//! The surviving log may be older than both the configuration and the workers' checkpoints. So the leader takes the members from
//! the one, and has each graph go on from the best of the others. A graph can change its checkpoint only now: once any cell has
//! begun a job from the old one, that job's messages are fixed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::stream::{self, StreamExt};
use roundhouse_cluster_state::{ClusterState, Command, Draft, Membership, Remains, keep_one_side};
use roundhouse_model::{FormatVersion, Grid, NodeId};
use roundhouse_plan::REPLICAS;
use roundhouse_protocol::{Holding, Inventory, ListCheckpoints, ShowFormat};

use crate::adopted_room;
use crate::log_node::LogNode;

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
/// How many workers are asked for their checkpoints at once.
const WORKERS_AT_ONCE: usize = 16;

/// What the workers have said of their disks.
#[derive(Default)]
struct Answers {
    remains: Remains,
    holders: BTreeMap<Holding, Vec<NodeId>>,
    /// How many were named as lost. They are in neither of the next two sets.
    lost_count: usize,
    silent: BTreeSet<u32>,
    without_notes: BTreeSet<u32>,
    checking: BTreeSet<u32>,
}

impl Answers {
    /// Why `draft` must wait, in words for an operator. To go on may cost a whole graph for good, so only the operator may decide that.
    fn obstacle(&self, draft: &Draft, purges_a_graph: bool) -> Option<String> {
        let Self { silent, without_notes, checking, .. } = self;
        let unsure_count = silent.len() + without_notes.len();
        let may_hide_one = unsure_count + self.lost_count >= draft.cluster_state().replicas();
        let needs_all = may_hide_one || draft.strands_a_graph || purges_a_graph;
        Some(if !checking.is_empty() {
            format!("the forced recovery is waiting while nodes {checking:?} check their checkpoints")
        } else if !silent.is_empty() {
            // Those that answer may be on old copies, so even one silent worker can have the only newer checkpoint.
            format!(
                "the forced recovery is waiting for checkpoints on nodes {silent:?}: start them, or force it again and name \
                 them as lost too"
            )
        } else if needs_all && !without_notes.is_empty() {
            format!(
                "the forced recovery is waiting, as nodes {without_notes:?} cannot read their file `layouts`: mend their disks, or \
                 remove that file and so give up the checkpoints that only it explains"
            )
        } else {
            // The file is damaged or unreadable on every node. But that may be the read's fault, and pass.
            let (layout, batch) = draft.unread?;
            format!(
                "the forced recovery is waiting, as no node can read the end of its file `{layout}-0-{batch}.*.checkpoint`: \
                 mend its disk, or remove that file and so give up that checkpoint"
            )
        })
    }
}

impl LogNode {
    /// The next entries on the way to the new generation, or none while it must wait.
    pub async fn recovery_entries(&self) -> Vec<Command> {
        let Ok(voters) = self.log.voters() else { return Vec::new() };
        let changes = self.read(|cluster_state| self.missed_changes(cluster_state, &voters));
        if !changes.is_empty() {
            return changes.into_iter().map(Command::Enrol).collect();
        }
        let (answers, cut) = (self.ask_workers().await, self.log.cut_index());
        // An entry has only the fields of the log's format, so this cannot be part of the recovery's own.
        if let Some(upgrade) = self.read(|cluster_state| self.missed_upgrade(cluster_state)) {
            return vec![upgrade];
        }
        let (trial, purges) = self.read(|it| (Draft::of(it), it.purges_before_recovery(&answers.remains, cut)));
        let index = trial.cluster_state().stamp().committed;
        let obstacle = answers.obstacle(&self.merged(trial, &answers.remains, cut), !purges.is_empty());
        self.inquiry.lock().obstacle.clone_from(&obstacle);
        match obstacle {
            Some(_) => Vec::new(),
            None if !purges.is_empty() => purges,
            None => match self.recovery(&answers, cut, index).await {
                Some(Command::Recover(recovery)) if self.read(ClusterState::format) < FormatVersion::OLDEST => {
                    // The entry after it is the first whose format has a place for the time.
                    vec![Command::RecoverAndUpgrade(FormatVersion(17).encode(&recovery)), Command::Tick]
                }
                recovery => recovery.into_iter().collect(),
            },
        }
    }

    /// The entry that raises the format to one that the lost history has reached, so that none of its files runs in an earlier one.
    ///
    /// It waits for no member, as all would hear of that format anyway. A log that this program cannot run is first rebuilt.
    pub fn missed_upgrade(&self, cluster_state: &ClusterState) -> Option<Command> {
        let (reached, is_forced) = (self.host.format(), self.plan.cluster().generation.number > 0);
        (is_forced && (FormatVersion::OLDEST..reached).contains(&cluster_state.format()))
            .then_some(Command::Upgrade(reached))
    }

    /// The changes of members that the configuration and the `voters` have, and the log has missed. One that is pending stays so.
    fn missed_changes(&self, cluster_state: &ClusterState, voters: &[NodeId]) -> Vec<Membership> {
        let (cluster, listed) = (self.plan.cluster(), &cluster_state.placement().nodes);
        let joined = cluster.present().filter(|node| node.pending.is_none() && !node.unstarted).map(|node| node.id);
        let joins = BTreeSet::from_iter(joined.chain(voters.iter().copied())).into_iter().filter_map(|node| {
            let entry = self.plan.entry(node).filter(|_| listed.iter().all(|it| it.id != node))?;
            Some(Membership::Join(entry.clone(), self.plan.budget_for(&entry)))
        });
        let left = listed.iter().filter(|it| cluster.node(it.id).is_some_and(|node| node.left));
        let leaves = left.filter_map(|node| match node.roles.log {
            true => Some(Membership::LeaveLog(node.id)),
            false => cluster_state.draining(node.id).is_none().then_some(Membership::Drain(node.id)),
        });
        let replicas = Some(voters.len().min(REPLICAS)).filter(|&count| count > cluster_state.replicas());
        let changes = joins.chain(leaves).chain(replicas.map(Membership::Replicate));
        changes.filter(|change| cluster_state.check(change).is_ok()).collect()
    }

    async fn ask_workers(&self) -> Answers {
        let (cluster, call) =
            (self.plan.cluster(), &ListCheckpoints(self.read(|cluster_state| cluster_state.placement().history)));
        let workers =
            Vec::from_iter(cluster.present().map(|node| node.id).filter(|&node| self.plan.roles(node).worker));
        let ask = |node| async move {
            let inventory = self.host.call(node, call, ASK_TIMEOUT).await.ok().flatten();
            if inventory.as_ref().is_some_and(|it| it.is_checking) {
                _ = self.host.call(node, &ShowFormat(call.0), ASK_TIMEOUT).await;
            }
            (node, inventory)
        };
        let (mut replies, mut answers): (Vec<_>, _) =
            (stream::iter(workers).map(ask).buffer_unordered(WORKERS_AT_ONCE).collect().await, Answers::default());
        let mut inventories = Vec::from_iter(replies.iter_mut().filter_map(|(_, reply)| reply.as_mut()));
        self.read(|cluster_state| keep_one_side(Some(cluster_state), &mut inventories));
        for (node, reply) in replies {
            let is_lost = cluster.generation.lost.contains(&node);
            match &reply {
                _ if is_lost => answers.lost_count += 1,
                None => drop(answers.silent.insert(node.0)),
                Some(inventory) => answers.without_notes.extend(self.lacks_notes(inventory).then_some(node.0)),
            }
            let inventory = reply.unwrap_or_default();
            answers.checking.extend(inventory.is_checking.then_some(node.0));
            inventory.checkpoints.iter().for_each(|&file| answers.holders.entry(file).or_default().push(node));
            if is_lost { answers.remains.add_given_up(inventory) } else { answers.remains.add(inventory) }
        }
        answers
    }

    /// Whether a worker has checkpoints that are of no use without the notes that it cannot read.
    fn lacks_notes(&self, inventory: &Inventory) -> bool {
        let needs_note =
            |cluster_state: &ClusterState| inventory.checkpoints.iter().any(|it| cluster_state.needs_note(it.measure));
        inventory.layouts.is_none() && self.read(needs_note)
    }

    fn merged(&self, mut draft: Draft, remains: &Remains, cut: u64) -> Draft {
        draft.merge(remains, cut, |graph| {
            let measure = graph.measure(&self.kinds)?;
            Some((self.plan.shape(measure.is_urgent(), Grid::new(1, 1)).1, measure.empty()))
        });
        draft
    }

    /// The entry that begins the generation, unless the log has changed since a trial at the entry `index` met no obstacle.
    async fn recovery(&self, answers: &Answers, cut: u64, index: u64) -> Option<Command> {
        self.commit(Command::Tick).await.then_some(())?;
        let draft = self.read(|it| (it.stamp().committed == index + 1).then(|| Draft::of(it)))?;
        let (mut draft, number) = (self.merged(draft, &answers.remains, cut), self.plan.cluster().generation.number);
        self.plan.cluster().generation.above.into_iter().for_each(|batch| draft.go_above(batch));
        let holders = |file| answers.holders.get(&file).cloned().unwrap_or_default();
        draft.fit(number, &adopted_room::measure(self, draft.cluster_state(), holders).await);
        Some(draft.finish(number))
    }
}
