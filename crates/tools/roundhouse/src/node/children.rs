//! Running all the nodes that a configuration places on this machine, so that every host takes the same command.

use std::collections::BTreeMap;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use rustix::process::{Pid, Signal, kill_process};
use tokio::signal::unix;
use tokio::time::{Instant, sleep, timeout};

use super::first_start::is_this_machine;
use super::{DISPLACED_STATUS, Run};

/// Also the pause before a restart.
const WATCH_EVERY: Duration = Duration::from_secs(1);
/// Longer than any node takes to hand over.
const STOP_MAX: Duration = Duration::from_secs(25);
const STOP_PAUSE: Duration = Duration::from_millis(20);

/// A node's process, which ends with this one.
struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _already_ended = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Runs this machine's nodes until all have ended, and passes `terminate` on to them.
pub(super) async fn run(flags: &Run, cluster: &Cluster, mut terminate: unix::Signal) -> Result<()> {
    let program = std::env::current_exe()?;
    let start =
        |id| Command::new(&program).args(super::arguments(&flags.config, &flags.dir, id)).spawn().map(NodeProcess);
    let mut running = BTreeMap::new();
    for id in nodes_here(cluster)? {
        running.insert(id, start(id)?);
    }
    // With `--restart` it never ends by itself, or its service would start the nodes that must wait for an operator.
    while flags.restart || !running.is_empty() {
        if timeout(WATCH_EVERY, terminate.recv()).await.is_ok() {
            return stop(running.into_values().collect()).await;
        }
        for (id, mut node) in std::mem::take(&mut running) {
            if let Some(status) = node.0.try_wait()? {
                tracing::warn!("node {id} ended ({status})");
                if !flags.restart || status.code() == Some(DISPLACED_STATUS) {
                    continue;
                }
                node = start(id)?;
            }
            running.insert(id, node);
        }
    }
    bail!("every node on this machine has ended")
}

/// Has the nodes hand over, and waits for them. One that is paused or stuck is killed in the end.
async fn stop(mut nodes: Vec<NodeProcess>) -> Result<()> {
    nodes.iter().try_for_each(|node| kill_process(Pid::from_child(&node.0), Signal::TERM))?;
    let deadline = Instant::now() + STOP_MAX;
    while !nodes.is_empty() && Instant::now() < deadline {
        sleep(STOP_PAUSE).await;
        nodes.retain_mut(|node| matches!(node.0.try_wait(), Ok(None)));
    }
    Ok(())
}

fn nodes_here(cluster: &Cluster) -> Result<Vec<NodeId>> {
    let (mut is_here, mut nodes) = (BTreeMap::new(), Vec::new());
    for node in cluster.present() {
        let host = node.host();
        if *is_here.entry(host).or_insert_with(|| is_this_machine(host)) {
            nodes.push(node.id);
        }
    }
    ensure!(!nodes.is_empty(), "no node of the configuration has an address of this machine");
    Ok(nodes)
}
