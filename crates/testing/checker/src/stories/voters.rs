//! Restarts while a voter is gone, and leaders that are half dead, with a limit on the gap between results.

use anyhow::{Context, Result, ensure};

use super::Stage;
use crate::answers::Status;
use crate::record::Step::{
    AwaitHealthy, AwaitProgress, Cut, FreeSyncs, HangSyncs, Heal, Kill, LimitGaps, Sleep, Start, Throttle,
};
use crate::record::{Damage, Direction, NodeId, Step};

const LIMITED: Step = LimitGaps(Some(5000));

/// A log node is lost with its disk, and then all other nodes restart. Then it is lost again, with its zone if it has one, and one voter restarts.
pub fn lost_voter(stage: &mut Stage) -> Result<()> {
    let mut layout = stage.cluster.layout();
    ensure!(!layout.standbys.is_empty(), "this story needs four nodes or more");
    stage.rng.shuffle(&mut layout.log);
    let (dead, second) = (layout.log[0], layout.log[1]);
    let zone = layout.zones.iter().find(|zone| zone.contains(&dead)).cloned().unwrap_or(vec![dead]);
    let others = Vec::from_iter((0..layout.nodes).filter(|&node| node != dead));
    for (lost, restarted) in [(vec![dead], others), (zone, vec![second])] {
        let all = stage.cluster.gateways();
        stage.session.set_gateways(all.iter().filter(|gateway| !lost.contains(&gateway.node)).cloned().collect());
        stage.perform(&[
            Sleep(3000),
            AwaitHealthy,
            Kill(lost.clone()),
            Step::Damage(dead, Damage::Wipe),
            AwaitProgress,
        ])?;
        stage.perform(&[
            LIMITED,
            Kill(restarted.clone()),
            Start(restarted),
            AwaitProgress,
            LimitGaps(None),
            Start(lost),
        ])?;
        stage.session.set_gateways(all);
    }
    Ok(())
}

/// The leader runs a twentieth of the time, the next one's syncs hang, and the third loses packets. Each has to hand over, and be named.
pub fn half_dead(stage: &mut Stage) -> Result<()> {
    let (layout, all) = (stage.cluster.layout(), stage.cluster.gateways());
    ensure!(layout.nodes >= 3, "this story needs three nodes or more");
    for turn in 0..if crate::nemesis::can_cut() { 3 } else { 2 } {
        stage.perform(&[Sleep(5000), AwaitHealthy])?;
        let leader = status(stage)?.leader.context("a healthy cluster has a leader")?;
        let others = Vec::from_iter((0..layout.nodes).filter(|&node| node != leader));
        let steps = match turn {
            0 => vec![Throttle(leader, 4000)],
            1 => vec![HangSyncs(leader), Sleep(2500), FreeSyncs],
            _ => vec![Cut(vec![leader], others, Direction::Lossy), Sleep(20_000), Heal],
        };
        stage.session.set_gateways(all.iter().filter(|gateway| gateway.node != leader).cloned().collect());
        stage.perform(&[&[LIMITED], &steps[..], &[AwaitProgress, LimitGaps(None)]].concat())?;
        expect_successor(stage, leader).with_context(|| format!("after {steps:?}"))?;
        stage.session.set_gateways(all.clone());
    }
    Ok(())
}

fn expect_successor(stage: &Stage, old: NodeId) -> Result<()> {
    let Status { leader, warnings, .. } = status(stage)?;
    ensure!(leader != Some(old), "node {old} still leads");
    ensure!(warnings.concat().contains(&format!("node {old} has handed over the lead")), "no warning names node {old}");
    Ok(())
}

/// The status of some gateway that reaches the leader.
fn status(stage: &Stage) -> Result<Status> {
    let ask = |gateway| stage.session.status(&gateway)?.success()?.json::<Status>().ok();
    stage
        .session
        .gateways()
        .into_iter()
        .filter_map(ask)
        .find(|it| it.leader.is_some())
        .context("no gateway knows a leader")
}
