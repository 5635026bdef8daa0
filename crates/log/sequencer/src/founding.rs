//! Founding a cluster, unless it has been founded before.
//!
//! If all of the log's disks are emptied, they look like a new cluster's. A new history would then give the old one's batch
//! numbers to other graphs. So every node notes on its disk that it has served, and the first leader asks some of them.
//! The same witnesses are told how far the log has come, in case its disks are put back from old copies.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roundhouse_cluster_state::{ClusterState, Command, Entry, Timestamp};
use roundhouse_environment::{Disk, Host};
use roundhouse_model::NodeId;
use roundhouse_plan::Plan;
use roundhouse_protocol::{AskWitness, Placement, Status, Testimony};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::log_node::LogNode;
use crate::rollback;

/// Followed by a generation: the name of an empty file, which says that this node has served in it.
const SERVED: &str = "served-in-generation-";
/// How many nodes are asked beside the log's own.
const WITNESSES_MAX: usize = 8;
const ASK_TIMEOUT: Duration = Duration::from_secs(1);
/// How long all of them are waited for. After that a majority will do.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(5);
/// The least time between two sightings. A lone node's cost no message, and no other node would know what they miss.
const TELL_PAUSE: Duration = Duration::from_millis(100);
const LONE_TELL_PAUSE: Duration = Duration::from_millis(5);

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
        let commands = match self.read(ClusterState::is_founded) {
            false if self.may_found().await => {
                // The witnesses have connected by now. A node that is late does not hold the cluster in an old format.
                let founding = self.read(|cluster_state| cluster_state.founding_in(self.host.net().shared_format()));
                // The entry after the first is the first to be marked with its history.
                founding.map_or(Vec::new(), |founding| vec![founding, Command::Tick])
            }
            false => Vec::new(),
            true if self.rollback_problem().is_some() => Vec::new(),
            // Nodes of an older format cannot connect to this one, so there is nobody to wait for.
            true if self.read(|cluster_state| self.has_begun(cluster_state)) => {
                // The entry after it is the first whose format has a place for the time.
                vec![self.read(ClusterState::first_upgrade), Command::Tick]
            }
            true => self.recovery_entries().await,
        };
        // If one fails they are all worked out again, by this leader or the next.
        for command in commands {
            if !self.commit(command).await {
                return;
            }
        }
    }

    /// Commits an entry although the cluster state is not current, and says whether it could.
    pub async fn commit(&self, command: Command) -> bool {
        let stamp = Timestamp { wall_ms: self.await_wall_ms().await, ..self.read(ClusterState::stamp) };
        self.log.propose(Entry { stamp, command }).await.is_ok()
    }

    /// Why only a forced recovery can help, if none has been ordered yet.
    pub fn rollback_problem(&self) -> Option<String> {
        self.read(|cluster_state| rollback::problem(cluster_state).filter(|_| self.has_begun(cluster_state)))
    }

    /// Why only an operator can help, if this node leads and witnesses keep it from founding the cluster.
    pub fn objection(&self) -> Option<String> {
        let is_founding = self.status.borrow().is_leading && !self.read(ClusterState::is_founded);
        let inquiry = self.inquiry.lock();
        inquiry.obstacle.clone().filter(|_| is_founding && inquiry.is_opposed)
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
        (inquiry.obstacle, inquiry.is_opposed) = (obstacle, objector.is_some());
        inquiry.obstacle.is_none()
    }
}
