//! Founding a cluster, unless it has been founded before, and beginning a generation after a forced recovery.
//!
//! If all of the log's disks are emptied, they look like a new cluster's. A new history would then give the old one's batch
//! numbers to other graphs. So every node notes on its disk that it has served, and the first leader asks some of them.
//! The same witnesses are told how far the log has come, in case its disks are put back from old copies.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use roundhouse_cluster_state::{ClusterState, Command, Draft, Entry, Membership, Remains, Revival, Timestamp};
use roundhouse_environment::{Disk, Host};
use roundhouse_model::{Batch, FormatVersion, Grid, NodeId};
use roundhouse_plan::Plan;
use roundhouse_protocol::{AskWitness, Holding, Inventory, ListCheckpoints, NotedLayout, Placement, Status, Testimony};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::adopted_room;
use crate::log_node::LogNode;

/// Followed by a generation: the name of an empty file, which says that this node has served in it.
const SERVED: &str = "served-in-generation-";
/// How many nodes are asked beside the log's own.
const WITNESSES_MAX: usize = 8;
const ASK_TIMEOUT: Duration = Duration::from_secs(1);
/// How long all of them are waited for. After that a majority will do.
const PATIENCE: Duration = Duration::from_secs(5);
/// How many workers are asked for their checkpoints at once.
const WORKERS_AT_ONCE: usize = 16;
const RETRY_PAUSE: Duration = Duration::from_secs(5);
/// The least time between two sightings. A lone node's cost no message, and no other node would know what they miss.
const TELL_PAUSE: Duration = Duration::from_millis(100);
const LONE_TELL_PAUSE: Duration = Duration::from_millis(5);

/// How a leader's asking stands.
#[derive(Default)]
pub(crate) struct Inquiry {
    began_at: Option<Instant>,
    /// What it is waiting for, in words for an operator.
    obstacle: Option<String>,
}

/// Has this node, whatever its roles, note that it serves in `generation` once it has a placement, and say so when asked.
pub fn serve_as_witness(host: &Host, generation: u16, mut placement: watch::Receiver<Option<Arc<Placement>>>) {
    let (asked, host) = (host.clone(), host.clone());
    host.serve(move |_, AskWitness| {
        let (host, disk) = (asked.clone(), asked.disk().clone());
        async move { host.blocking(move || testify(&*disk)).await }
    });
    tokio::spawn(async move {
        while placement.wait_for(Option::is_some).await.is_ok() {
            let disk = host.disk().clone();
            match host.blocking(move || note(&*disk, generation)).await {
                Ok(()) => return,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    });
}

fn testify(disk: &dyn Disk) -> Testimony {
    let Ok(names) = disk.list() else { return Testimony::Unsure };
    let generations = names.iter().filter_map(|name| name.strip_prefix(SERVED)?.parse().ok());
    generations.max().map_or(Testimony::New, Testimony::Served)
}

fn note(disk: &dyn Disk, generation: u16) -> io::Result<()> {
    let name = format!("{SERVED}{generation}");
    if disk.open(&name).is_err() {
        disk.create(&name)?;
    }
    disk.sync_names()
}

/// The witnesses among `nodes`, each of which comes with whether it holds the log.
fn witnesses(nodes: impl Iterator<Item = (NodeId, bool)>) -> Vec<NodeId> {
    let (log_nodes, others): (Vec<_>, Vec<_>) = nodes.partition(|&(_, holds_log)| holds_log);
    log_nodes.into_iter().chain(others.into_iter().take(WITNESSES_MAX)).map(|(node, _)| node).collect()
}

/// The witnesses by the configuration.
pub(crate) fn listed_witnesses(plan: &Plan) -> Vec<NodeId> {
    witnesses(plan.cluster().present().map(|node| (node.id, plan.roles(node.id).log)))
}

/// Tells the witnesses how far the log has come, while this node leads. The placement has those that have joined since it started.
pub(crate) async fn tell_witnesses(log_node: Arc<LogNode>) {
    let (mut news, mut told) = (log_node.news(), None);
    loop {
        let Some(sighting) = log_node.log.sighting().filter(|&it| told.replace(it) != Some(it)) else {
            news.changed().await;
            continue;
        };
        let nodes = log_node
            .read(|cluster_state| witnesses(cluster_state.placement().nodes.iter().map(|it| (it.id, it.roles.log))));
        let pause = if nodes.len() > 1 { TELL_PAUSE } else { LONE_TELL_PAUSE };
        log_node.host.tell(nodes, &sighting);
        sleep(pause).await;
    }
}

impl LogNode {
    /// Commits the entry that founds the cluster, begins this node's generation or brings in its format, if it leads and there is none yet.
    pub async fn begin_generation(&self) {
        if !self.status.borrow().is_leading || self.read(|cluster_state| self.is_current(cluster_state)) {
            return;
        }
        let commands = match self.read(ClusterState::founding) {
            // The entry after the first is the first to be marked with its history.
            Some(founding) if self.may_found().await => vec![founding, Command::Tick],
            Some(_) => Vec::new(),
            // Nodes of an older format cannot connect to this one, so there is nobody to wait for.
            None if self.read(|cluster_state| self.has_begun(cluster_state)) => {
                vec![Command::Upgrade(FormatVersion::OLDEST)]
            }
            None => self.beginning().await,
        };
        // If one fails they are all worked out again, by this leader or the next.
        for command in commands {
            if !self.commit(command).await {
                return;
            }
        }
    }

    /// Commits an entry although the cluster state is not current, and says whether it could.
    async fn commit(&self, command: Command) -> bool {
        let stamp = Timestamp { wall_ms: self.await_wall_ms().await, ..self.read(ClusterState::stamp) };
        self.log.propose(Entry { stamp, command }).await.is_ok()
    }

    /// The entry that begins the generation after `steps`, unless the log has changed since they were chosen at the entry `index`.
    async fn recovery(
        &self,
        steps: &[Command],
        index: u64,
        holders: &BTreeMap<Holding, Vec<NodeId>>,
    ) -> Option<Command> {
        self.commit(Command::Tick).await.then_some(())?;
        let mut draft = self.read(|it| (it.stamp().committed == index + 1).then(|| Draft::of(it)))?;
        steps.iter().for_each(|step| draft.take(step));
        let (number, holders) =
            (self.plan.cluster().generation.number, |file| holders.get(&file).cloned().unwrap_or_default());
        let found = adopted_room::measure(self, draft.cluster_state(), holders).await;
        if !found.is_empty() {
            draft.take(&Command::FitAdopted(number, found));
        }
        Some(draft.finish(number))
    }

    /// The status of a cluster that cannot be founded or cannot begin its generation, if this is one.
    pub fn unfounded_status(&self) -> Option<Status> {
        let obstacle = self
            .inquiry
            .lock()
            .obstacle
            .clone()
            .filter(|_| !self.read(|cluster_state| self.is_current(cluster_state)))?;
        let single_point_of_failure = Some("the cluster has not started yet".into());
        Some(Status { problems: vec![obstacle], leader: self.host.id(), single_point_of_failure, ..Status::default() })
    }

    /// The entries that begin the generation, or none yet. A graph can change its checkpoint only before that: once any
    /// cell has begun a job from the old one, that job's messages are fixed.
    async fn beginning(&self) -> Vec<Command> {
        let mut holders = BTreeMap::<Holding, Vec<NodeId>>::new();
        let (cluster, call) =
            (self.plan.cluster(), ListCheckpoints(self.read(|cluster_state| cluster_state.placement().history)));
        let workers =
            Vec::from_iter(cluster.present().map(|node| node.id).filter(|&node| self.plan.roles(node).worker));
        let call = &call;
        let ask = |node| async move { (node, self.host.call(node, call, ASK_TIMEOUT).await.ok().flatten()) };
        let mut answers = stream::iter(workers).map(ask).buffer_unordered(WORKERS_AT_ONCE);
        let (mut remains, mut silent, mut joins) = (Remains::default(), BTreeSet::new(), Vec::new());
        let (mut unread, mut checking, mut lost_count) = (BTreeSet::new(), BTreeSet::new(), 0);
        while let Some((node, answer)) = answers.next().await {
            match &answer {
                _ if cluster.generation.lost.contains(&node) => lost_count += 1,
                None => drop(silent.insert(node.0)),
                Some(inventory) => unread.extend(self.lacks_notes(inventory).then_some(node.0)),
            }
            checking.extend(answer.as_ref().filter(|it| it.is_checking).map(|_| node.0));
            answer.iter().flat_map(|it| &it.checkpoints).for_each(|&file| holders.entry(file).or_default().push(node));
            joins.extend(answer.as_ref().and_then(|_| self.lost_join(node)));
            match answer.unwrap_or_default() {
                inventory if cluster.generation.lost.contains(&node) => remains.add_given_up(inventory),
                inventory => remains.add(inventory),
            }
        }
        if !joins.is_empty() {
            return joins;
        }
        if !checking.is_empty() {
            let words = format!("the forced recovery is waiting while nodes {checking:?} check their checkpoints");
            self.inquiry.lock().obstacle = Some(words);
            return Vec::new();
        }
        let (cut, index) = (self.log.cut_index(), self.read(ClusterState::stamp).committed);
        let (mut adoptions, lost_graphs) = self.read(|cluster_state| {
            (cluster_state.adoptions_after_cut(&remains, cut), cluster_state.lost_graphs(&remains))
        });
        adoptions.extend(lost_graphs.into_iter().filter_map(|(noted, batch)| self.revival(&remains, noted, batch)));
        // To go on without them may cost a whole graph for good, so only the operator may decide that.
        let unsure_count = silent.len() + unread.len();
        let may_hide_one = unsure_count + lost_count >= self.read(ClusterState::replicas);
        let must_wait =
            unsure_count > 0 && (may_hide_one || adoptions.iter().any(|it| matches!(it, Command::Strand(_))));
        self.inquiry.lock().obstacle = must_wait.then(|| match silent.is_empty() {
            false => format!(
                "the forced recovery is waiting for checkpoints on nodes {silent:?}: start them, or force it again and name \
                 them as lost too"
            ),
            true => format!(
                "the forced recovery is waiting, as nodes {unread:?} cannot read their file `layouts`: mend their disks, or \
                 remove that file and so give up the checkpoints that only it explains"
            ),
        });
        if must_wait || self.lacks_positions(&adoptions) {
            return Vec::new();
        }
        let purges = self.read(|cluster_state| cluster_state.purges_before_recovery(&remains, cut));
        if !purges.is_empty() {
            return purges;
        }
        self.recovery(&adoptions, index, &holders).await.into_iter().collect()
    }

    /// Whether one of the `adoptions` must wait, as it is unknown which of its sources' records the graph would have.
    ///
    /// The file is then damaged or unreadable on every node. But that may be the read's fault, and pass.
    fn lacks_positions(&self, adoptions: &[Command]) -> bool {
        let unread = adoptions.iter().find_map(|command| match command {
            Command::Adopt(layout, batch, None) | Command::AdoptMoved(_, layout, _, batch, None) => {
                Some((*layout, *batch))
            }
            Command::Revive(it) if it.provenance.is_none() => Some((it.noted.measure, it.batch)),
            _ => None,
        });
        self.inquiry.lock().obstacle = unread.map(|(layout, batch)| {
            format!(
                "the forced recovery is waiting, as no node can read the end of its file `{layout}-0-{batch}.*.checkpoint`: \
                 mend its disk, or remove that file and so give up that checkpoint"
            )
        });
        unread.is_some()
    }

    fn revival(&self, remains: &Remains, noted: NotedLayout, batch: Batch) -> Option<Command> {
        let measure = noted.part.graph.measure(&self.kinds)?;
        let (_, policy) = self.plan.shape(measure.is_urgent(), Grid::new(1, 1));
        let provenance = remains.provenance(noted.measure, batch);
        Some(Command::Revive(Box::new(Revival { noted, batch, provenance, policy, empty: measure.empty() })))
    }

    /// Whether a worker has checkpoints that are of no use without the notes that it cannot read.
    fn lacks_notes(&self, inventory: &Inventory) -> bool {
        let needs_note =
            |cluster_state: &ClusterState| inventory.checkpoints.iter().any(|it| cluster_state.needs_note(it.measure));
        inventory.layouts.is_none() && self.read(needs_note)
    }

    /// The entry that adds `node` again, if it has joined in the lost history. It may have a checkpoint's only copies.
    fn lost_join(&self, node: NodeId) -> Option<Command> {
        let entry = self.plan.cluster().node(node).filter(|it| it.pending.is_none()).and(self.plan.entry(node))?;
        let budget = self.plan.budget_for(&entry);
        let join = Membership::Join(entry, budget);
        let is_due = |cluster_state: &ClusterState| {
            cluster_state.placement().nodes.iter().all(|it| it.id != node) && cluster_state.check(&join).is_ok()
        };
        self.read(is_due).then_some(Command::Enrol(join))
    }

    async fn may_found(&self) -> bool {
        let witnesses = listed_witnesses(&self.plan);
        let answers = join_all(witnesses.iter().map(|&node| self.host.call(node, &AskWitness, ASK_TIMEOUT))).await;
        let (mut silent, mut objector) = (Vec::new(), None);
        for (NodeId(node), answer) in witnesses.iter().zip(answers) {
            match answer.unwrap_or(Testimony::Unsure) {
                Testimony::Unsure => silent.push(node),
                // A forced recovery is the operator's word that the history is to be given up.
                Testimony::Served(last) if last >= self.plan.cluster().generation.number => objector = Some(node),
                Testimony::Served(_) | Testimony::New => {}
            }
        }
        let mut inquiry = self.inquiry.lock();
        let is_late = inquiry.began_at.get_or_insert_with(Instant::now).elapsed() >= PATIENCE;
        let is_heard = silent.is_empty() || (is_late && 2 * silent.len() < witnesses.len());
        let obstacle = match objector {
            Some(node) => Some(format!(
                "node {node} and maybe more follow an earlier log with this cluster's id, whose disks were emptied or lost. \
                 Put those disks back; or force a recovery; or stop all nodes, and start them all with empty folders"
            )),
            None => (!is_heard).then(|| format!("a new cluster is waiting for nodes {silent:?} to start")),
        };
        if let Some(words) = obstacle.as_ref().filter(|_| obstacle != inquiry.obstacle && objector.is_some()) {
            tracing::error!("{words}");
        }
        inquiry.obstacle = obstacle;
        inquiry.obstacle.is_none()
    }
}
