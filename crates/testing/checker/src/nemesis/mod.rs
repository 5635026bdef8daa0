//! The nemesis: starts a local cluster with `roundhouse up`, and does to it what a list of steps says.

mod cluster;
mod command;
mod disk;
mod firewall;
pub mod frenzy;
pub mod lasting;
mod operator;
pub mod plan;
mod process;
pub mod rest;
mod small;
mod surroundings;
mod tracer;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

pub use cluster::Cluster;
pub use firewall::can_cut;
pub use operator::backed_up;

use crate::answers::Status;
use crate::clients::{Session, Witness, ask_around, await_healthy, await_lone_update, await_progress};
use crate::record::{Damage, Event, Fault, Goal, NodeId, Step};
use firewall::Cut;
use tracer::Syncs;

/// How long `healthy` may stay true once a node's data is removed from under it.
const NOTICE: Duration = Duration::from_secs(60);

/// How long a dead log node may go without a standby in its place.
const REPLACEMENT: Duration = Duration::from_secs(60);

/// Carries out steps and records them. A step that cannot be done, or a cluster that does not heal, ends the story.
pub fn perform(steps: &[Step], cluster: &mut Cluster, session: &Session) -> Result<()> {
    carry_out(steps, &mut None, cluster, session)
}

/// Does `meanwhile` while the faults of `before` are in force. Those of `after` are carried out even if it fails.
pub fn perform_around(
    before: &[Step],
    meanwhile: impl FnOnce() -> Result<()>,
    after: &[Step],
    cluster: &mut Cluster,
    session: &Session,
) -> Result<()> {
    let mut cut = None;
    carry_out(before, &mut cut, cluster, session)?;
    meanwhile().and(carry_out(after, &mut cut, cluster, session))
}

/// A `cut` lasts until it is healed or dropped.
fn carry_out(steps: &[Step], cut: &mut Option<Cut>, cluster: &mut Cluster, session: &Session) -> Result<()> {
    for step in steps {
        cluster.revive(session)?;
        let began_us = session.now_us();
        match step {
            Step::Kill(nodes) => cluster.kill(nodes, session)?,
            Step::Terminate(node) => cluster.terminate(*node, session)?,
            Step::Start(nodes) => nodes.iter().try_for_each(|&node| cluster.start(node))?,
            Step::StartIn(nodes, odd) => nodes.iter().try_for_each(|&node| cluster.start_in(node, *odd))?,
            Step::DownAndUp => cluster.down_and_up(session)?,
            Step::Resize(memory_kib) => cluster.resize(*memory_kib, session)?,
            Step::Starve(memory_kib) => cluster.starve(*memory_kib, session)?,
            Step::Change(change) => cluster.change(*change, session)?,
            Step::Force { lost, .. } => cluster.force_recovery(lost)?,
            Step::Pause(nodes) => cluster.processes(nodes).try_for_each(|process| process.pause())?,
            Step::Resume(nodes) => cluster.processes(nodes).for_each(|process| process.resume()),
            Step::Throttle(node, ms) => cluster.processes(&[*node]).try_for_each(|process| process.throttle(*ms))?,
            Step::CopyDisk(node) => disk::copy(cluster.data_dir(*node), &cluster.disk_copy(*node))?,
            Step::Damage(node, damage) => disk::damage(cluster.data_dir(*node), &cluster.disk_copy(*node), *damage)?,
            Step::Strip(node) => strip(*node, cluster, session)?,
            Step::HangSyncs(node) => cluster.trace(&[*node], Syncs::Hang)?,
            Step::SlowSyncs(node) => cluster.trace(&[*node], Syncs::Crawl)?,
            Step::FailSyncs(nodes) => cluster.trace(nodes, Syncs::Fail)?,
            Step::FreeSyncs => cluster.trace(&[], Syncs::Hang)?,
            Step::ShrinkDisks => cluster.shrink_disks()?,
            Step::FillDisks(nodes, spare) => {
                nodes.iter().try_for_each(|&node| cluster.small_disks()?.fill(node, *spare))?
            }
            Step::CutPower(nodes) => nodes.iter().try_for_each(|&node| cluster.small_disks()?.cut_power(node))?,
            Step::FreeDisks(nodes) => nodes.iter().try_for_each(|&node| cluster.small_disks()?.free(node))?,
            Step::Cut(one, other, direction) => {
                *cut = Cut::make(&cluster.hosts(one), &cluster.hosts(other), *direction)?;
                if cut.is_none() {
                    continue;
                }
            }
            Step::Heal => drop(cut.take()),
            Step::Sleep(ms) => {
                thread::sleep(Duration::from_millis(*ms));
                continue;
            }
            Step::AwaitProgress => ensure!(await_progress(session), "one node holds up the cluster"),
            Step::LoneUpdate(graph, seed) => {
                ensure!(await_lone_update(session, *graph, *seed), "a lone update was held up");
            }
            Step::AwaitStandby(_, standby) => await_standby(*standby, session)?,
            Step::LimitGaps(_) => {}
            Step::AskAround => ask_around(session),
            Step::AwaitHealthy => heal(cluster, session, Witness::Every)?,
            Step::AwaitFirstHealthy => heal(cluster, session, Witness::Any)?,
        }
        session.note(&Event::Fault(Fault { began_us, done_us: session.now_us(), step: step.clone() }));
        if matches!(step, Step::Change(_)) {
            session.note(&Event::Layout(cluster.layout()));
        }
    }
    Ok(())
}

fn await_standby(standby: NodeId, session: &Session) -> Result<()> {
    let (began, words) = (Instant::now(), format!("node {standby} holds the log"));
    let status = |gateway| session.status(&gateway)?.success()?.json::<Status>().ok();
    while !session.gateways().into_iter().filter_map(status).any(|it| it.problems.concat().contains(&words)) {
        ensure!(began.elapsed() < REPLACEMENT, "no standby has taken the dead log node's place");
        thread::sleep(Duration::from_millis(500));
    }
    Ok(())
}

/// The node may end when it notices, and is then started again. Whether what is back is whole shows only later, when
/// the other copies are lost.
fn strip(node: NodeId, cluster: &mut Cluster, session: &Session) -> Result<()> {
    let process = cluster.processes(&[node]).next().context("that node does not run")?;
    process.pause()?;
    let wiped = disk::damage(cluster.data_dir(node), &cluster.disk_copy(node), Damage::Wipe);
    process.resume();
    wiped?;
    let began = Instant::now();
    while began.elapsed() < NOTICE && process.is_running() {
        thread::sleep(Duration::from_millis(100));
    }
    if !process.is_running() {
        return cluster.start(node);
    }
    let is_back = || disk::files(cluster.data_dir(node)).map_or(true, |files| !files.is_empty());
    session.insist(Goal::Noticed, Duration::ZERO, || {
        !session.gateways().iter().any(|it| session.is_healthy(it)) || is_back()
    });
    Ok(())
}

fn heal(cluster: &mut Cluster, session: &Session, witness: Witness) -> Result<()> {
    let mut revived = Ok(());
    let is_healthy = await_healthy(session, witness, || {
        if revived.is_ok() {
            revived = cluster.revive(session);
        }
    });
    revived?;
    ensure!(is_healthy, "the cluster did not heal");
    Ok(())
}
