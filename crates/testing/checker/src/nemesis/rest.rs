//! A plan for a cluster without load, in which every fault strikes after a long silence.
//!
//! A large cluster then slows its heartbeats down. It still has to notice a fault within the 2 s that a status may be
//! old, publish a lone update, and heal with no load to wake it.

use fastrand::Rng;

use super::plan::{crash_all, ways_out};
use crate::record::Step::{AskAround, AwaitHealthy, Kill, LoneUpdate, Sleep, Start};
use crate::record::{Damage, Graph, Layout, Step};

/// A cluster comes to rest after 5 s in which it has had nothing to do.
const SILENCE_MS: u64 = 7000;
/// Just past the age that a status may have. Nobody asks earlier, as that might wake the cluster.
const UNNOTICED_MS: u64 = 2100;

/// Each log node is out once, so one of the faults strikes the leader unless it moves.
pub fn faults_at_rest(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    let (workers, turn) = (layout.plain_workers(), rng.usize(..3));
    let any_worker = |rng: &mut Rng| workers[rng.usize(..workers.len())];
    let mut episodes = Vec::new();
    for way in 0..3 {
        for node in [layout.log[(turn + way) % layout.log.len()], any_worker(rng)] {
            let (fault, end) = ways_out(layout, &[node], rng)[way].clone();
            episodes.push(vec![fault, Sleep(UNNOTICED_MS), AskAround, lone_update(rng), AskAround, end]);
        }
    }
    // With so many out, nothing has to be published until they are back.
    let majority = rng.choose_multiple(layout.log.iter().copied(), layout.log.len() / 2 + 1);
    for nodes in [majority, rng.choose_multiple(workers.iter().copied(), workers.len().div_ceil(3))] {
        let (fault, end) = ways_out(layout, &nodes, rng)[rng.usize(..3)].clone();
        episodes.push(vec![fault, Sleep(UNNOTICED_MS), AskAround, end, lone_update(rng)]);
    }
    // These are over, and the cluster at rest again, before any client comes.
    let wiped = any_worker(rng);
    for unseen in
        [vec![Kill(vec![wiped]), Step::Damage(wiped, Damage::Wipe), Start(vec![wiped])], crash_all(layout, rng)]
    {
        episodes.push([unseen, vec![Sleep(SILENCE_MS), lone_update(rng), AskAround]].concat());
    }
    rng.shuffle(&mut episodes);
    episodes.into_iter().flat_map(|episode| [vec![AwaitHealthy, Sleep(SILENCE_MS)], episode].concat()).collect()
}

fn lone_update(rng: &mut Rng) -> Step {
    LoneUpdate(if rng.bool() { Graph::Compat } else { Graph::Routes }, rng.u64(..))
}
