//! Disks that fail reads, that never finish a sync, or that hold another history.

use anyhow::{Result, ensure};

use super::Stage;
use crate::record::Step::{AwaitHealthy, AwaitProgress, Kill, Sleep, Start, StartIn};
use crate::record::{Damage, Graph, Step, Surroundings};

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
