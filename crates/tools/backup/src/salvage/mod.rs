//! Turning what is left on the disks of a stopped cluster into a backup. Nothing is written to them, and no node runs.
//!
//! The logs are joined and replayed into a cluster state. Each graph then gets [its best checkpoint](Remains::salvageable), and the log's
//! requests after that if the log has them. The restore does the rest, under the rules for any client's writes.

mod graph;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use roundhouse_cluster_state::{ClusterState, Command, Entry, Fit, Remains, Salvageable, keep_one_side};
use roundhouse_consensus::{JoinedLog, StoredLog};
use roundhouse_environment::quarantine::{self, Lot};
use roundhouse_environment::{Disk, is_damage};
use roundhouse_model::{Batch, NodeId, Position};
use roundhouse_protocol::{Holding, Inventory, KeptBookmark, Status};
use roundhouse_rounds::Kinds;
use roundhouse_store::inventory;

use crate::archive::{Draft, TAKEN};
use crate::layouts::Layouts;
use crate::{Archive, Contents, Manifest};

/// The disk of a stopped node.
pub struct StoppedDisk {
    /// What messages call it.
    pub name: String,
    /// Whose it was, if that is known.
    pub node: Option<NodeId>,
    /// Its files.
    pub disk: Arc<dyn Disk>,
}

impl StoppedDisk {
    /// Whether its log and the `other`'s surely have gone different ways. One that cannot be read says nothing.
    pub fn contradicts(&self, other: &Self) -> bool {
        let compare = |(own, other): (StoredLog, _)| own.contradicts(&other, |it: Entry| it.stamp.committed).ok();
        open_log(self).ok().and_then(|own| Some((own, open_log(other).ok()?))).and_then(compare) == Some(true)
    }

    /// The history and the last index of its log, if it has one that is whole.
    pub fn log_end(&self) -> Option<(u64, u64)> {
        let log = open_log(self).ok().filter(|log| log.is_intact)?;
        let (history, log) = (log.history?, JoinedLog::of(vec![log]));
        Some((history, log.replayed().last().map_or(log.cut(), |last| last.index)))
    }
}

/// What some disks have of one cluster.
pub struct Salvage {
    history: u64,
    log: JoinedLog,
    cluster_state: Option<ClusterState>,
    /// The nodes whose logs have all that they had synced.
    intact_logs: BTreeSet<NodeId>,
    /// The disks that have seen the log go further than it does now.
    witnesses: Vec<String>,
    /// For each checkpoint, a disk with a sound copy.
    holders: BTreeMap<Holding, Arc<dyn Disk>>,
    graphs: BTreeMap<String, Salvageable>,
}

impl Salvage {
    /// Checks all that the `disks` have. If they have files of several foundings, `history` must say which count.
    pub fn of(disks: &[StoppedDisk], history: Option<u64>) -> Result<Self> {
        Self::helped_by(disks, &[], history)
    }

    /// The same for what they have in their quarantines. Their other files serve only where a log in there starts from them.
    pub fn of_quarantines(disks: &[StoppedDisk], history: Option<u64>) -> Result<Self> {
        let mut lots = Vec::new();
        for stopped @ StoppedDisk { name, node, disk } in disks {
            for lot in quarantine::lots(&**disk).with_context(|| unreadable(stopped))? {
                let disk = Arc::new(Lot::new(disk.clone(), &lot));
                lots.push(StoppedDisk { name: format!("{name}/{}{lot}", quarantine::PREFIX), node: *node, disk });
            }
        }
        ensure!(!lots.is_empty(), "the folders have nothing in quarantine");
        Self::helped_by(&lots, disks, history)
    }

    /// The `helpers` give only the stable checkpoints of the log that is on the `disks`.
    fn helped_by(disks: &[StoppedDisk], helpers: &[StoppedDisk], history: Option<u64>) -> Result<Self> {
        let open = |it: &StoppedDisk| open_log(it).with_context(|| unreadable(it));
        let logs = disks.iter().map(open).collect::<Result<Vec<_>>>()?;
        let history = history.map_or_else(|| only_history(disks, &logs), Ok)?;
        let logs = Vec::from_iter(disks.iter().zip(logs).filter(|(_, log)| log.history == Some(history)));
        let intact_logs = logs.iter().filter(|(_, log)| log.is_intact).filter_map(|(disk, _)| disk.node).collect();
        let log = JoinedLog::of(logs.into_iter().map(|(_, log)| log).collect());
        let mut cluster_state = replay(&log).context("cannot replay the log")?;

        let (mut witnesses, mut findings) = (Vec::new(), Vec::new());
        for stopped in disks {
            let bookmark = StoredLog::note_on::<KeptBookmark>(&*stopped.disk, KeptBookmark::FILE)
                .with_context(|| unreadable(stopped))?;
            let is_ahead = log.is_behind_witness(&*stopped.disk, history).with_context(|| unreadable(stopped))?;
            if is_ahead || has_seen_more(stopped.node, bookmark, cluster_state.as_mut()) {
                witnesses.push(stopped.name.clone());
            }
            let found = inventory::take(&*stopped.disk, history).with_context(|| unreadable(stopped))?;
            ensure!(found.layouts.is_some(), "{}: a read of layouts fails", unreadable(stopped));
            let has_lost = |(log, kept): (&ClusterState, _)| log.has_lost_any_of(&kept);
            findings.push((stopped, cluster_state.as_ref().zip(bookmark).is_some_and(has_lost), found));
        }
        for (stopped, cluster_state) in helpers.iter().filter_map(|it| Some((it, cluster_state.as_ref()?))) {
            let Inventory { mut checkpoints, births, .. } =
                inventory::take(&*stopped.disk, history).with_context(|| unreadable(stopped))?;
            let parts = &cluster_state.placement().measures;
            checkpoints.retain(|it| parts.get(&it.measure).is_some_and(|part| part.stable.batch == it.batch));
            findings.push((stopped, false, Inventory { checkpoints, births, ..Inventory::default() }));
        }
        let mut inventories = Vec::from_iter(findings.iter_mut().map(|(.., found)| found));
        let other_sides = disks.iter().zip(keep_one_side(cluster_state.as_ref(), &mut inventories));
        if cluster_state.as_ref().is_some_and(|it| it.rollback_witness().is_none()) {
            witnesses.extend(other_sides.filter(|&(_, is_other)| is_other).map(|(stopped, _)| stopped.name.clone()));
        }
        // The files of formats before 17 do not say their side, so those beside a lost bookmark are the last resort.
        findings.sort_by_key(|&(_, has_lost_bookmark, _)| has_lost_bookmark);

        let (mut remains, mut holders) = (Remains::default(), BTreeMap::new());
        for (stopped @ StoppedDisk { disk, .. }, _, mut found) in findings {
            for &which in &found.checkpoints {
                if holders.contains_key(&which) {
                    continue;
                }
                match inventory::open_sound(&**disk, history, which) {
                    Ok(_) => drop(holders.insert(which, disk.clone())),
                    Err(error) if is_damage(&error) => found.damaged.push(which),
                    Err(error) => return Err(error).context(unreadable(stopped)),
                }
            }
            remains.add(found);
        }
        let graphs = remains.salvageable(cluster_state.as_ref().map(|cluster_state| (cluster_state, log.cut())));
        ensure!(
            graphs.values().any(|it| it.base.is_some()),
            "the folders have no graph whole: give those of all nodes"
        );
        Ok(Self { history, log, cluster_state, intact_logs, witnesses, holders, graphs })
    }

    /// Each reason to think that the backup would lack acknowledged updates, in words for an operator.
    pub fn losses(&self) -> Vec<String> {
        let of_log = self.cluster_state.as_ref().map_or(Some("no log is left".into()), |cluster_state| {
            let log_nodes = cluster_state.placement().nodes.iter().filter(|node| node.roles.log).map(|node| node.id);
            // A standby may have had the vote of one of the log nodes.
            let mut groups = [log_nodes.collect()].into_iter().chain(self.log.voters());
            groups.find_map(|group| self.loss_among(&group)).or_else(|| {
                Some(format!("{} has seen the log go further than any that is left", self.witnesses.first()?))
            })
        });
        let of_graphs = self.graphs.iter().filter_map(|(name, found)| match &found.base {
            None => Some(format!("{name} has no whole checkpoint, and is left out")),
            Some(base) if base.fit == Fit::Joined => None,
            Some(base) => {
                Some(format!("{name} ends with its checkpoint of batch {}, as no log goes on from that", base.batch))
            }
        });
        let of_rollback = self.cluster_state.as_ref().and_then(ClusterState::rollback_witness).map(|witness| {
            format!("the cluster has run on old copies of its log's disks, and lacks writes that node {witness} has seen saved")
        });
        of_rollback.into_iter().chain(of_log).chain(of_graphs).collect()
    }

    /// What may be lost, unless most of `voters` have their logs intact.
    fn loss_among(&self, voters: &[NodeId]) -> Option<String> {
        let lacking = Vec::from_iter(voters.iter().filter(|id| !self.intact_logs.contains(id)).map(|id| id.0));
        (2 * lacking.len() >= voters.len()).then(|| {
            format!("the logs of nodes {lacking:?} are missing or damaged, and only they may have had the last updates")
        })
    }

    /// Writes the backup. `scratch` needs room for one graph's part of the log, and `run` is a random number.
    pub async fn store(&self, archive: &Archive, kinds: &Kinds, scratch: &Arc<dyn Disk>, run: u64) -> Result<Manifest> {
        ensure!(archive.manifest().await?.is_none() && !archive.is_followed().await, TAKEN);
        let draft = archive.begin(run).await?;
        match self.store_parts(&draft, kinds, scratch).await {
            Ok(graphs) => draft.seal(self.last_batch(), graphs).await,
            Err(error) => Err(draft.abandon(error).await),
        }
    }

    async fn store_parts(&self, draft: &Draft, kinds: &Kinds, scratch: &Arc<dyn Disk>) -> Result<Vec<Contents>> {
        let mut kept = Vec::from_iter(self.graphs.values().filter_map(|found| Some((found, found.base.as_ref()?))));
        kept.sort_by_key(|(_, base)| base.graph().id);
        let mut graphs = Vec::new();
        for (found, base) in &kept {
            let stored = self.store_graph(found, base, draft, kinds, scratch).await;
            graphs.push(stored.with_context(|| format!("cannot salvage {}", base.graph().name))?);
        }
        // The log knows how large the graphs are only if they end where it does.
        let joined = kept.iter().map(|(found, base)| found.measure.filter(|_| base.fit == Fit::Joined));
        if let Some((cluster_state, ids)) = self.cluster_state.as_ref().zip(Option::<Vec<_>>::from_iter(joined)) {
            let chosen = Vec::from_iter(ids.into_iter().map(|id| (id, &cluster_state.placement().measures[&id])));
            let (fullness, measures) =
                (cluster_state.fullness(), cluster_state.measure_statuses(cluster_state.stamp().at_ms));
            if let Some(layouts) =
                Layouts::of(&chosen, cluster_state.placement(), &Status { fullness, measures, ..Status::default() })
            {
                layouts.store(draft).await?;
            }
        }
        Ok(graphs)
    }

    /// No graph has an update of a later one.
    fn last_batch(&self) -> Batch {
        let of_bases = self.graphs.values().filter_map(|found| Some(found.base.as_ref()?.batch));
        of_bases.chain(self.cluster_state.as_ref().map(ClusterState::open_batch)).max().unwrap_or_default()
    }
}

/// Whether a `witness` has seen requests, creations or drops beyond the log's end. If that has others in their place, it notes the rollback.
fn has_seen_more(witness: Option<NodeId>, kept: Option<KeptBookmark>, log: Option<&mut ClusterState>) -> bool {
    let Some((cluster_state, kept)) = log.zip(kept).filter(|(it, kept)| it.has_lost_any_of(kept)) else { return false };
    if let Some(witness) = witness.filter(|_| cluster_state.has_replaced_any_of(&kept)) {
        cluster_state.note_rollback(witness);
    }
    cluster_state.rollback_witness().is_none()
}

fn open_log(stopped: &StoppedDisk) -> Result<StoredLog> {
    let mut log = StoredLog::open(stopped.disk.clone())?;
    if log.history.is_none() {
        log.history = log.cut_state::<ClusterState>()?.map(|cluster_state| cluster_state.placement().history);
    }
    Ok(log)
}

fn unreadable(StoppedDisk { name, .. }: &StoppedDisk) -> String {
    format!("cannot read {name}. Mend it, give a copy of what can be read, or leave it out")
}

/// The founding that all files are of.
fn only_history(disks: &[StoppedDisk], logs: &[StoredLog]) -> Result<u64> {
    // How many logs and how many files of checkpoints each has.
    let mut counts = BTreeMap::<u64, [usize; 2]>::new();
    for (stopped, log) in disks.iter().zip(logs) {
        log.history.into_iter().for_each(|history| counts.entry(history).or_default()[0] += 1);
        for (history, _) in stopped.disk.list()?.iter().filter_map(|name| inventory::parse_file_name(name)) {
            counts.entry(history).or_default()[1] += 1;
        }
    }
    match Vec::from_iter(counts)[..] {
        [] => bail!("the folders have no log and no checkpoint"),
        [(history, _)] => Ok(history),
        ref several => {
            let line = |(history, [logs, files]): &(u64, [usize; 2])| {
                format!("\n  --history {history:016x} has {logs} logs and {files} files of checkpoints")
            };
            let lines = String::from_iter(several.iter().map(line));
            bail!("the folders are of several clusters, or of several starts of one. Choose:{lines}")
        }
    }
}

/// The cluster state at the end of `log`, if that has a beginning.
fn replay(log: &JoinedLog) -> Result<Option<ClusterState>> {
    let mut cluster_state = log.first_state::<ClusterState>()?;
    let mut unnoted = Vec::new();
    for position @ Position { index, .. } in log.replayed() {
        unnoted.push(position);
        let Some(entry) = log.command::<Entry>(index)? else { continue };
        if let Command::Found(first) = &entry.command {
            cluster_state.get_or_insert_with(|| ClusterState::clone(first));
        }
        if let Some(cluster_state) = &mut cluster_state {
            unnoted.drain(..).for_each(|position| cluster_state.enter(position));
            cluster_state.apply(index, &entry);
        }
    }
    Ok(cluster_state)
}
