//! `cluster.json`: how other programs find, kill and restart the nodes.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use roundhouse_client::{ClusterFile, NodeEntry};
use roundhouse_environment::Host;
use roundhouse_model::NodeId;
use roundhouse_node::Sequencer;
use roundhouse_plan::{NodeConfig, Plan};
use roundhouse_protocol::Roles;
use tokio::sync::watch;

use crate::{config, node};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

fn path(dir: &Path) -> PathBuf {
    dir.join("cluster.json")
}

fn names(roles: Roles) -> Vec<String> {
    roles.names().into_iter().map(String::from).collect()
}

/// The entry of a node that has no process yet. A standby keeps its vote, and a drained node stays no worker.
pub(super) fn entry(dir: &Path, plan: &Plan, node: &NodeConfig) -> Result<NodeEntry> {
    let roles = plan.roles(node.id);
    let may_differ = !roles.is_only_worker() || plan.log_standbys().contains(&node.id);
    let old = may_differ.then(|| ClusterFile::read(&path(dir)).ok()).flatten();
    let listed = old.and_then(|old| old.nodes.into_iter().find(|it| it.id == node.id));
    let mut command = vec![std::env::current_exe()?.display().to_string()];
    command.extend(node::arguments(&super::config_path(dir), dir, node.id));
    command.extend(["--output".into(), super::output_path(dir, node.id).display().to_string()]);
    let may_vote = || plan.log_standbys().contains(&node.id) && plan.voters().contains(&node.id);
    let listed_roles = listed.map_or_else(|| names(Roles { log: roles.log || may_vote(), ..roles }), |it| it.roles);
    Ok(NodeEntry {
        id: node.id,
        pid: 0,
        host: node.host().into(),
        http: roles.gateway.then(|| node.http_address()),
        zone: plan.cluster().zones().iter().position(|&zone| Some(zone) == node.zone.as_deref()),
        data_dir: node::data_dir(dir, node.id),
        standby: !roles.log && listed_roles.iter().any(|role| role == "log"),
        roles: listed_roles,
        command,
    })
}

/// Notes that the node `id`, which goes on running, is no longer a worker.
pub fn note_drained(dir: &Path, id: NodeId) -> Result<()> {
    let (_lock, mut manifest) = (super::lock(dir)?, ClusterFile::read(&path(dir))?);
    manifest.nodes.iter_mut().filter(|node| node.id == id).for_each(|node| node.roles.retain(|role| role != "worker"));
    Ok(super::write_json(&path(dir), &manifest)?)
}

/// Gives a standby the role `log` for as long as it votes, while this node leads. A standby may be down when it loses its vote.
pub async fn follow_votes(host: Host, mut sequencer: watch::Receiver<Option<Sequencer>>, dir: PathBuf) {
    let Ok(Some(sequencer)) = sequencer.wait_for(Option::is_some).await.map(|it| it.clone()) else { return };
    let (mut voters, mut is_listed) = (None, true);
    loop {
        tokio::select! {
            next = sequencer.next_voters(voters.as_deref()) => voters = next,
            () = tokio::time::sleep(RETRY_PAUSE), if !is_listed => {}
        }
        let (voters, dir) = (voters.clone(), dir.clone());
        is_listed = host.blocking(move || voters.is_none_or(|voters| list_votes(&dir, &voters).is_ok())).await;
    }
}

fn list_votes(dir: &Path, voters: &[NodeId]) -> Result<()> {
    let amended = || {
        let (mut manifest, mut has_changed) = (ClusterFile::read(&path(dir)).ok()?, false);
        // Nodes may have joined since this one read the file.
        let plan = Plan::new(&config::read(&super::config_path(dir)).ok()?).ok()?;
        for standby in manifest.nodes.iter_mut().filter(|node| plan.entry(node.id).is_some_and(|it| !it.roles.log)) {
            let worker = standby.has_role("worker");
            let roles = names(Roles { log: voters.contains(&standby.id), worker, ..plan.roles(standby.id) });
            has_changed |= standby.roles != roles;
            (standby.roles, standby.standby) = (roles, voters.contains(&standby.id));
        }
        has_changed.then_some(manifest)
    };
    if amended().is_some() {
        // It must not wait, as `down` holds this lock until the node has ended.
        let lock = File::open(dir)?;
        lock.try_lock()?;
        amended().map(|manifest| super::write_json(&path(dir), &manifest)).transpose()?;
    }
    Ok(())
}
