//! A plan in which faults overlap freely and come several to the second, so that most strike in the middle of a
//! recovery.

use std::collections::BTreeSet;

use fastrand::Rng;

use super::plan::{any_cut, any_node, copy_disk};
use crate::record::{Damage, Layout, NodeId, Step};

/// A bout lasts about this long. It begins on a healthy cluster, and harms one disk.
const BOUT_MS: u64 = 12_000;
const MOVES_A_BOUT: usize = 30;
const GAP_MS_MAX: u64 = 650;

pub fn frenzy(layout: &Layout, duration_ms: u64, rng: &mut Rng) -> Vec<Step> {
    (0..duration_ms.div_ceil(BOUT_MS)).flat_map(|_| bout(layout, rng)).collect()
}

/// The faults in force, and the steps that led to them.
#[derive(Default)]
struct Walk {
    dead: BTreeSet<NodeId>,
    paused: BTreeSet<NodeId>,
    is_cut: bool,
    steps: Vec<Step>,
}

fn bout(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    let (victim, harm_at) = (any_node(layout, rng), rng.usize(..MOVES_A_BOUT));
    let mut walk = Walk::default();
    walk.steps.extend(copy_disk(victim).into_iter().chain([Step::AwaitFirstHealthy]));
    for turn in 0..MOVES_A_BOUT {
        if turn == harm_at && layout.nodes > 1 {
            let losses = [
                Damage::Wipe,
                Damage::OlderCopy,
                Damage::OlderCopy,
                Damage::FlipBytes(rng.u64(..)),
                Damage::Truncate(rng.u64(..)),
            ];
            walk.kill(victim);
            walk.steps.push(Step::Damage(victim, losses[rng.usize(..losses.len())]));
        }
        walk.stray(layout, rng);
        walk.steps.push(Step::Sleep(rng.u64(..GAP_MS_MAX)));
    }
    walk.steps.extend([Step::Heal, Step::Resume(Vec::from_iter(walk.paused)), Step::Start(Vec::from_iter(walk.dead))]);
    walk.steps
}

impl Walk {
    /// One move. The more nodes are out, the likelier it is that one comes back, so the cluster is often just able to
    /// work.
    fn stray(&mut self, layout: &Layout, rng: &mut Rng) {
        let out = Vec::from_iter(self.dead.union(&self.paused).copied());
        let node = any_node(layout, rng);
        if let Some(&back) = out.get(rng.usize(..=out.len())) {
            self.paused.remove(&back);
            self.steps.push(if self.dead.remove(&back) { Step::Start(vec![back]) } else { Step::Resume(vec![back]) });
        } else if layout.nodes > 1 && rng.u8(..if self.is_cut { 2 } else { 4 }) == 0 {
            self.is_cut = !self.is_cut;
            self.steps.push(if self.is_cut { any_cut(layout, rng) } else { Step::Heal });
        } else if rng.u8(..3) == 0 && !self.dead.contains(&node) {
            self.paused.insert(node);
            self.steps.push(Step::Pause(vec![node]));
        } else {
            self.kill(node);
        }
    }

    fn kill(&mut self, node: NodeId) {
        self.paused.remove(&node);
        if self.dead.insert(node) {
            self.steps.push(Step::Kill(vec![node]));
        }
    }
}
