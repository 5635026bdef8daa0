//! The stories that are nothing but a plan for the nemesis.

use anyhow::{Context, Result, ensure};

use super::Stage;
use crate::nemesis::{frenzy, lasting, plan, rest};
use crate::record::{Change, Damage, Graph, Settings, Step};

pub fn calm(stage: &mut Stage) -> Result<()> {
    stage.perform(&[Step::Sleep(stage.load.seconds * 1000)])
}

pub fn chaos(stage: &mut Stage) -> Result<()> {
    let steps = plan::chaos(&stage.cluster.layout(), stage.load.seconds * 1000, &mut stage.rng);
    stage.perform(&steps)
}

pub fn frenzy(stage: &mut Stage) -> Result<()> {
    let steps = frenzy::frenzy(&stage.cluster.layout(), stage.load.seconds * 1000, &mut stage.rng);
    stage.perform(&steps)
}

pub fn one_out(stage: &mut Stage) -> Result<()> {
    let steps = plan::one_node_out(&stage.cluster.layout(), &mut stage.rng);
    stage.perform(&steps)
}

pub fn lasting_cuts(stage: &mut Stage) -> Result<()> {
    let layout = stage.cluster.layout();
    ensure!(layout.plain_workers().len() >= 2, "this story needs two workers that hold no log");
    let steps = lasting::partial_cuts(&layout, stage.load.seconds * 1000, &mut stage.rng);
    stage.perform(&steps)
}

pub fn odd_starts(stage: &mut Stage) -> Result<()> {
    let steps = plan::odd_starts(&stage.cluster.layout(), &mut stage.rng);
    stage.perform(&steps)
}

/// The load builds the graphs, and has ended before the first fault.
pub fn at_rest(stage: &mut Stage) -> Result<()> {
    let (session, layout) = (stage.session, stage.cluster.layout());
    ensure!(!layout.plain_workers().is_empty(), "this story needs a worker that holds no log");
    ensure!(session.graphs.contains(&Graph::Routes), "this story needs --depots");
    stage.tell_under_load(|stage| stage.perform(&[Step::Sleep(2000)]))?;
    let steps = rest::faults_at_rest(&layout, &mut stage.rng);
    stage.perform(&steps)?;
    stage.heal_and_settle()
}

/// Told once for every 20 s, with the parts dealt anew.
pub fn old_disk(stage: &mut Stage) -> Result<()> {
    (0..stage.load.seconds.div_ceil(20)).try_for_each(|_| {
        let steps = plan::old_disk_beside_stale(&stage.cluster.layout(), &mut stage.rng);
        stage.perform(&steps)
    })
}

/// The graph is first given time to grow, so that there is something to copy.
pub fn every_disk(stage: &mut Stage) -> Result<()> {
    calm(stage)?;
    let steps = plan::lose_every_disk(&stage.cluster.layout(), &mut stage.rng);
    stage.perform(&steps)
}

/// Ends in a little chaos, on a log that has been cut.
pub fn absence(stage: &mut Stage) -> Result<()> {
    let layout = stage.cluster.layout();
    let absence = plan::long_absence(&layout, stage.load.seconds * 1000, &mut stage.rng);
    let steps = [absence, plan::chaos(&layout, 20_000, &mut stage.rng)].concat();
    stage.perform(&steps)
}

/// Replaces all three first log nodes, two of them dead, adds a worker and drains another, with chaos in between.
pub fn members(stage: &mut Stage) -> Result<()> {
    for is_dead in [true, false, true] {
        // New nodes are listed last, so this is always one of the first.
        let leaver = stage.cluster.layout().log[0];
        let death = if is_dead { vec![Step::Kill(vec![leaver]), Step::AwaitProgress] } else { Vec::new() };
        stage.perform(&[vec![Step::AwaitHealthy], death, vec![Step::Change(Change::Replace(leaver))]].concat())?;
        let steps = plan::chaos(&stage.cluster.layout(), stage.load.seconds * 250, &mut stage.rng);
        stage.perform(&steps)?;
    }
    stage.perform(&[Step::AwaitHealthy, Step::Change(Change::Add)])?;
    let leaver = *stage.cluster.layout().plain_workers().first().context("no worker was added")?;
    stage.perform(&[Step::Change(Change::Drain(leaver))])?;
    let steps = plan::chaos(&stage.cluster.layout(), stage.load.seconds * 250, &mut stage.rng);
    stage.perform(&steps)
}

/// Once the cluster says that it has healed without the lost worker, it has to survive the loss of another disk.
pub fn lost_for_good(stage: &mut Stage) -> Result<()> {
    let mut workers = stage.cluster.layout().plain_workers();
    stage.rng.shuffle(&mut workers);
    let &[lost, wiped] = workers.first_chunk().context("this story needs two workers that hold no log")?;
    stage.perform(&[Step::Sleep(stage.load.seconds * 500), Step::AwaitHealthy, Step::Kill(vec![lost])])?;
    stage.session.set_gateways(stage.cluster.gateways().into_iter().filter(|gateway| gateway.node != lost).collect());
    let wipe = [Step::Kill(vec![wiped]), Step::Damage(wiped, Damage::Wipe), Step::Start(vec![wiped])];
    stage.perform(&[Step::Sleep(stage.load.seconds * 500), Step::AwaitHealthy])?;
    stage.perform(&wipe)
}

/// A log node dies. Once a standby has its vote, another log node is away, and then all nodes restart.
///
/// That is done twice. The first victim returns with an empty disk, and the second with its old one.
pub fn dead_log_node(stage: &mut Stage) -> Result<()> {
    let (mut layout, gateways) = (stage.cluster.layout(), stage.cluster.gateways());
    stage.rng.shuffle(&mut layout.log);
    for (pair, is_wiped) in layout.log.windows(2).zip([true, false]) {
        let (dead, second) = (pair[0], pair[1]);
        let is_near = |node: &_| layout.zones.iter().all(|zone| zone.contains(node) == zone.contains(&dead));
        let standby = (0..layout.nodes).find(|node| !layout.log.contains(node) && is_near(node));
        let standby = standby.context("this story needs a node without the log in each zone")?;
        let others = Vec::from_iter((0..layout.nodes).filter(|&node| node != dead));
        stage.session.set_gateways(gateways.iter().filter(|gateway| gateway.node != dead).cloned().collect());
        stage.perform(&[
            Step::Sleep(3000),
            Step::AwaitHealthy,
            Step::Kill(vec![dead]),
            Step::AwaitStandby(dead, standby),
        ])?;
        // The status names the standby from when it begins to catch up.
        stage.perform(&[
            Step::Sleep(3000),
            Step::Kill(vec![second]),
            Step::AwaitProgress,
            Step::Start(vec![second]),
        ])?;
        stage.perform(&[Step::AwaitProgress, Step::Kill(others.clone()), Step::Start(others), Step::AwaitProgress])?;
        stage.perform(is_wiped.then_some(Step::Damage(dead, Damage::Wipe)).as_slice())?;
        stage.perform(&[Step::Start(vec![dead])])?;
        stage.session.set_gateways(gateways.clone());
    }
    Ok(())
}

pub fn zones(stage: &mut Stage) -> Result<()> {
    let layout = stage.cluster.layout();
    ensure!(layout.zones.len() >= 3, "this story needs --zones 3 or more among the flags for up");
    calm(stage)?;
    let steps = plan::zones_out(&layout, &mut stage.rng);
    stage.perform(&steps)
}

/// Graphs move a few seconds after each change, and faults are timed to strike about then.
pub fn grow(stage: &mut Stage) -> Result<()> {
    let memory_kib = Settings::default().memory_kib;
    for change in [Some(Change::AddMany(3)), Some(Change::AddMany(7)), None, None] {
        let last = stage.cluster.layout().plain_workers().last().copied();
        let change = change.or(last.map(Change::Drain)).context("no worker was added")?;
        stage.perform(&[Step::AwaitHealthy, Step::Change(change), Step::Sleep(stage.load.seconds * 30)])?;
        let (layout, duration_ms) = (stage.cluster.layout(), stage.load.seconds * 150);
        let plan = if stage.rng.bool() { plan::chaos } else { frenzy::frenzy };
        let steps = plan(&layout, duration_ms, &mut stage.rng);
        stage.perform(&steps)?;
    }
    for memory_kib in [memory_kib * 3, memory_kib * 3 / 4] {
        stage.perform(&[Step::AwaitHealthy, Step::Resize(memory_kib), Step::AwaitProgress, Step::Sleep(4000)])?;
    }
    Ok(())
}

/// If `healthy` is true of a node that lacks its data, the last copy of something is gone by the time that all are killed.
pub fn stripped(stage: &mut Stage) -> Result<()> {
    let layout = stage.cluster.layout();
    let strips = (0..layout.nodes).flat_map(|node| [Step::AwaitFirstHealthy, Step::Strip(node)]);
    let crash = plan::crash_all(&layout, &mut stage.rng);
    calm(stage)?;
    stage.perform(&[strips.collect(), vec![Step::AwaitFirstHealthy], crash].concat())
}
