//! Killing, pausing and wiping nodes, alone or together.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use procfs::process::Process;
use roundhouse_client::{Client, Graph, NodeEntry};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

use super::Processes;
use crate::FaultArgs;
use crate::args::{Fault, Victim};
use crate::drive::{Pace, Session};
use crate::record::Failure;

/// The longest wait for a cluster to become healthy.
const HEALTH_PATIENCE: Duration = Duration::from_secs(120);
const ASK_EVERY: Duration = Duration::from_millis(100);
/// The contract lets a status be this old, so a younger fault may not show in it yet.
const STATUS_AGE_MAX: Duration = Duration::from_secs(2);

/// Makes nodes fail for as long as the stream lasts, starting half a period into it.
pub async fn inject_faults(
    args: &FaultArgs,
    session: &Session,
    processes: &Processes,
    pace: Pace,
    seed: u64,
) -> Result<()> {
    let (client, mut rng) = (session.client(false)?, fastrand::Rng::with_seed(seed));
    let turns: Vec<_> = args.victim.iter().flat_map(|&victim| args.fault.iter().map(move |&f| (f, victim))).collect();
    let (mut turns, end) = (turns.into_iter().cycle().peekable(), pace.start + pace.duration);
    let mut due = pace.start + args.fault_every / 2;
    while let Some((fault, victim)) = turns.next().filter(|_| due < end) {
        sleep_until(due.into()).await;
        let may_have_all_copies = matches!(victim, Victim::Tenth | Victim::Twins);
        ensure!(fault != Fault::Wipe || !may_have_all_copies, "--victim {victim:?} cannot be wiped");
        let indexes = choose(victim, &client, session.graph, processes, &mut rng).await?;
        let (node, at) = (processes.nodes[indexes[0]].id, Instant::now());
        let more = if indexes.len() > 1 { format!(" and {} more", indexes.len() - 1) } else { String::new() };
        remark!("{:5.1} s: {fault:?} node {node}{more} ({victim:?})", (at - pace.start).as_secs_f64());
        let failing = indexes.into_iter().map(|index| fail(fault, index, args.fault_for, processes));
        try_join_all(failing).await.with_context(|| format!("cannot make node {node}{more} fail"))?;

        // Only a minority of disks may be lost between two healthy states, and a disk that is away is as good as lost.
        let must_heal = fault == Fault::Wipe || turns.peek().is_some_and(|&(next, _)| next == Fault::Wipe);
        let (back, next) = (Instant::now(), due + args.fault_every);
        let deadline = if must_heal || next >= end { back + HEALTH_PATIENCE } else { next };
        let healed = timeout_at(deadline.into(), healthy(&client, at + STATUS_AGE_MAX)).await.is_ok();
        ensure!(healed || !must_heal, "the cluster was not healthy {HEALTH_PATIENCE:?} after node {node} came back");
        let healthy_after = healed.then(|| back.elapsed());
        session.record.lock().failures.push(Failure { fault, victim, node, at, healthy_after });
        due = next.max(Instant::now());
    }
    Ok(())
}

async fn healthy(client: &Client, not_before: Instant) {
    sleep_until(not_before.into()).await;
    while !client.status().await.is_ok_and(|status| status.healthy) {
        sleep(ASK_EVERY).await;
    }
}

/// The indexes of as many running nodes as `victim` stands for.
async fn choose(
    victim: Victim,
    client: &Client,
    graph: Graph,
    processes: &Processes,
    rng: &mut fastrand::Rng,
) -> Result<Vec<usize>> {
    let (mut leader, asked) = (None, Instant::now());
    while matches!(victim, Victim::Leader | Victim::Log | Victim::Zone) && leader.is_none() {
        ensure!(asked.elapsed() < HEALTH_PATIENCE, "the cluster's status names no leader");
        leader = client.status().await?.leader;
        sleep(if leader.is_none() { ASK_EVERY } else { Duration::ZERO }).await;
    }
    let runners = match victim {
        Victim::Routes => client.runners(Graph::Routes).await?,
        Victim::Twins => rng.choice(client.runners_by_cell(graph).await?).unwrap_or_default(),
        _ => Vec::new(),
    };
    let has_plain_worker = processes.nodes.iter().any(|node| node.has_role("worker") && !node.has_role("log"));
    let zone = processes.nodes.iter().find(|node| Some(node.id) == leader).and_then(|node| node.zone);
    let fits = |node: &NodeEntry| match victim {
        Victim::Worker => node.has_role("worker") && !(has_plain_worker && node.has_role("log")),
        Victim::Routes | Victim::Twins => runners.contains(&node.id),
        Victim::Log => node.has_role("log") && Some(node.id) != leader,
        Victim::Leader => Some(node.id) == leader,
        Victim::Gateway => node.http.is_some(),
        Victim::Zone => zone.is_some() && node.zone == zone,
        Victim::Any | Victim::Tenth => true,
    };
    let running = (0..processes.nodes.len()).filter(|&index| processes.pid(index).is_some());
    let candidates: Vec<usize> = running.filter(|&index| fits(&processes.nodes[index])).collect();
    ensure!(!candidates.is_empty(), "no running node fits --victim {victim:?}");
    Ok(match victim {
        Victim::Zone | Victim::Twins => candidates,
        Victim::Tenth => rng.choose_multiple(candidates, processes.nodes.len().div_ceil(10)),
        _ => Vec::from_iter(rng.choice(candidates)),
    })
}

/// Continues a paused process when dropped, so that an interrupted run does not leave it paused.
struct Paused(Pid);

impl Drop for Paused {
    fn drop(&mut self) {
        let _already_ended = kill_process(self.0, Signal::CONT);
    }
}

async fn pause(pid: Pid, duration: Duration) -> Result<()> {
    kill_process(pid, Signal::STOP)?;
    let _paused = Paused(pid);
    sleep(duration).await;
    Ok(())
}

async fn throttle(pid: Pid) -> Result<()> {
    loop {
        pause(pid, Duration::from_millis(380)).await?;
        sleep(Duration::from_millis(20)).await;
    }
}

/// Takes the node away for `duration`, and brings it back.
async fn fail(fault: Fault, index: usize, duration: Duration, processes: &Processes) -> Result<()> {
    let pid = processes.pid(index).and_then(Pid::from_raw).context("it is not running")?;
    let signal = match fault {
        Fault::Pause => return pause(pid, duration).await,
        Fault::Throttle => return timeout(duration, throttle(pid)).await.unwrap_or(Ok(())),
        Fault::Stop => Signal::TERM,
        Fault::Kill | Fault::Wipe => Signal::KILL,
    };
    let (node, dying) = (&processes.nodes[index], Process::new(pid.as_raw_pid())?);
    processes.replace(index, None);
    kill_process(pid, signal)?;
    while dying.is_alive() {
        sleep(ASK_EVERY / 10).await;
    }
    sleep(duration).await;
    if fault == Fault::Wipe {
        tokio::task::block_in_place(|| std::fs::remove_dir_all(&node.data_dir))?;
        std::fs::create_dir(&node.data_dir)?;
    }
    restart(index, processes).await
}

async fn restart(index: usize, processes: &Processes) -> Result<()> {
    // In a session of its own, as `up` starts it. In ours, it would have to split one share of the CPU with us.
    let mut command = tokio::process::Command::new("setsid");
    command.args(&processes.nodes[index].command).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    let pid = command.spawn().context("cannot run setsid")?.id().context("it ended at once")? as i32;
    let process = Process::new(pid)?;
    while process.stat()?.session != pid {
        sleep(Duration::from_millis(1)).await;
    }
    processes.replace(index, Some(process));
    super::priority::lower(pid, processes.niceness).await
}
