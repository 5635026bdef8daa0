//! Slow nodes, slow disks, planned stops and faults during a recovery, with a limit on the gap between results.

use anyhow::{Result, ensure};

use super::Stage;
use crate::record::Step::{AwaitHealthy, FreeSyncs, Kill, LimitGaps, Sleep, SlowSyncs, Start, Terminate, Throttle};
use crate::record::{NodeId, Step};

const LIMITED: Step = LimitGaps(Some(2000));
/// A node that is told to stop hands its work over first.
const PLANNED: Step = LimitGaps(Some(500));
/// A throttled worker has to lose its work within this time.
const THROTTLE_GRACE_MS: u64 = 15_000;

pub fn stalls(stage: &mut Stage) -> Result<()> {
    let layout = stage.cluster.layout();
    ensure!(layout.nodes >= 3, "this story needs three nodes or more");
    let mut workers = layout.plain_workers();
    for node in 0..layout.nodes {
        episode(stage, node, &[PLANNED, Terminate(node), Sleep(2000), Start(vec![node])])?;
    }
    // One of them leads at its turn.
    for &node in &layout.log {
        episode(stage, node, &[LIMITED, SlowSyncs(node), Sleep(12_000), FreeSyncs])?;
    }
    for apart_ms in [0, 100, 300, 1000] {
        stage.rng.shuffle(&mut workers);
        let Some(&[first, second]) = workers.first_chunk() else { break };
        let restart = |node| [Kill(vec![node]), Start(vec![node])];
        episode(stage, first, &[&[LIMITED][..], &restart(first), &[Sleep(apart_ms)], &restart(second)].concat())?;
    }
    let slow = *layout.workers.last().expect("a cluster has a worker");
    episode(stage, slow, &[Throttle(slow, THROTTLE_GRACE_MS), LIMITED, Throttle(slow, 8000)])
}

/// Goes from one healthy state to the next. Clients avoid `victim`, as a load balancer would have them.
pub(super) fn episode(stage: &mut Stage, victim: NodeId, steps: &[Step]) -> Result<()> {
    let all = stage.cluster.gateways();
    stage.session.set_gateways(all.iter().filter(|gateway| gateway.node != victim).cloned().collect());
    stage.perform(&[&[Sleep(2000), AwaitHealthy], steps, &[Sleep(2000), AwaitHealthy, LimitGaps(None)]].concat())?;
    stage.session.set_gateways(all);
    Ok(())
}
