//! Disks that fail reads or syncs, that never finish a sync, that are full, that lose power, or that hold another history.

use anyhow::{Result, ensure};
use fastrand::Rng;

use super::Stage;
use crate::record::Step::{AwaitHealthy, AwaitProgress, Kill, Sleep, Start, StartIn};
use crate::record::{Damage, Graph, NodeId, Step, Surroundings};

/// Again and again all nodes start with two reads that fail, and then without. No byte on any disk is wrong. The writes
/// are few and small, since an error near the end of a log is the one that looks like a torn write.
pub fn failed_reads(stage: &mut Stage) -> Result<()> {
    let all = Vec::from_iter(0..stage.cluster.layout().nodes);
    for _ in 0..stage.load.seconds.div_ceil(10) {
        let writes = [(); 20].map(|()| Step::LoneUpdate(Graph::Compat, stage.rng.u64(..)));
        // The program's loader makes the first few reads.
        let failing = StartIn(all.clone(), Surroundings::FailedReads(stage.rng.u16(10..100)));
        let restarts = [Kill(all.clone()), failing, Sleep(3000), Kill(all.clone()), Start(all.clone()), AwaitHealthy];
        stage.perform(&[&writes[..], &restarts, &[Step::AskAround]].concat())?;
    }
    stage.heal_and_settle()
}

/// One node lives on with syncs that never end. The others have to save and publish throughout.
pub fn hung_syncs(stage: &mut Stage) -> Result<()> {
    let node = stage.rng.usize(..stage.cluster.layout().nodes);
    stage.perform(&[Sleep(3000), AwaitHealthy, Step::HangSyncs(node)])?;
    (0..stage.load.seconds.div_ceil(5)).try_for_each(|_| stage.perform(&[Sleep(5000), AwaitProgress]))?;
    stage.perform(&[Step::FreeSyncs])
}

/// The cluster is used and then started afresh. Later one node returns with its disk from before, whose log has seen
/// more elections than the new one.
pub fn foreign_disk(stage: &mut Stage) -> Result<()> {
    let (session, layout) = (stage.session, stage.cluster.layout());
    let (all, node) = (Vec::from_iter(0..layout.nodes), layout.log[stage.rng.usize(..layout.log.len())]);
    for id in 0..4 {
        stage.perform(&[Step::DownAndUp, AwaitHealthy])?;
        let answer = session.unrecorded("/v1/graphs/compat/updates", Some(format!("insert,{id},{id}")));
        ensure!(answer.is_some_and(|it| it.status == 200), "the earlier cluster saved nothing");
    }
    let wipes = Vec::from_iter(all.iter().map(|&node| Step::Damage(node, Damage::Wipe)));
    stage.perform(&[&[Kill(all.clone()), Step::CopyDisk(node)], &wipes[..], &[Start(all.clone())]].concat())?;
    let relapse = [Sleep(5000), AwaitHealthy, Kill(all.clone()), Step::Damage(node, Damage::OlderCopy), Start(all)];
    stage.tell_under_load(|stage| stage.perform(&relapse))
}

/// The disks of one node, of most or of all fill up, and some of those nodes are restarted on them. One alone must not hold up the rest.
pub fn full_disks(stage: &mut Stage) -> Result<()> {
    shrink_disks(stage)?;
    in_spells(stage, |nodes, rng| {
        let (spare_bytes, restarted) =
            ([0, 4096, 100_000][rng.usize(..3)], nodes[..rng.usize(..=nodes.len())].to_vec());
        let fill = Step::FillDisks(nodes.to_vec(), spare_bytes);
        (vec![fill, Sleep(rng.u64(..3000)), Kill(restarted.clone()), Start(restarted)], Step::FreeDisks(nodes.to_vec()))
    })
}

/// About every two seconds, some nodes or all lose power, and with it all that they had not synced. None waits for `healthy`.
pub fn power_cuts(stage: &mut Stage) -> Result<()> {
    shrink_disks(stage)?;
    let mut all = Vec::from_iter(0..stage.cluster.layout().nodes);
    (0..stage.load.seconds.div_ceil(2)).try_for_each(|_| {
        stage.rng.shuffle(&mut all);
        let nodes = all[..if stage.rng.bool() { all.len() } else { stage.rng.usize(1..=all.len()) }].to_vec();
        let calm = Sleep(stage.rng.u64(..3500));
        stage.perform(&[calm, Kill(nodes.clone()), Step::CutPower(nodes.clone()), Start(nodes)])
    })
}

pub fn shrink_disks(stage: &mut Stage) -> Result<()> {
    let all = Vec::from_iter(0..stage.cluster.layout().nodes);
    stage.perform(&[Kill(all.clone()), Step::ShrinkDisks, Start(all), AwaitHealthy])
}

/// Every sync of one node, of most or of all fails. Nothing may be acknowledged without a majority whose syncs work.
pub fn failed_syncs(stage: &mut Stage) -> Result<()> {
    in_spells(stage, |nodes, _| (vec![Step::FailSyncs(nodes.to_vec())], Step::FreeSyncs))
}

/// Has faults strike one node, a majority of the log and all nodes in turn. `spell` gives their beginning and their end.
fn in_spells(stage: &mut Stage, spell: impl Fn(&[NodeId], &mut Rng) -> (Vec<Step>, Step)) -> Result<()> {
    let mut layout = stage.cluster.layout();
    let all = Vec::from_iter(0..layout.nodes);
    for turn in 0..stage.load.seconds.div_ceil(10) as usize {
        stage.rng.shuffle(&mut layout.log);
        let one = [stage.rng.usize(..layout.nodes)];
        let nodes = [&one, &layout.log[..=layout.log.len() / 2], &all][turn % 3];
        let (mut steps, end) = spell(nodes, &mut stage.rng);
        steps.push(Sleep(stage.rng.u64(1000..12_000)));
        steps.extend((nodes.len() == 1 && layout.nodes > 1).then_some(AwaitProgress));
        steps.push(end);
        // What was acknowledged must be on the disks, and not only in memory.
        if stage.rng.bool() {
            steps.extend([Kill(all.clone()), Start(all.clone())]);
        }
        stage.perform(&[&steps[..], &[AwaitHealthy]].concat())?;
    }
    Ok(())
}
