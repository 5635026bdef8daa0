//! Giving up a pending checkpoint that the disks cannot take twice.
//!
//! It would keep its files for good, and the cells would have no space. Its graph then rests from checkpoints, so that results and
//! deletes go on. See journal/bugs/checkpoint-that-never-fits.md.

use std::collections::BTreeMap;

use roundhouse_model::{Batch, LayoutId, NodeId};

use super::watch::{SAVED_BYTES_PER_MS, can_put_checkpoints_off};
use crate::leader::Survey;
use crate::{Assignment, ClusterState, Command, Task};

/// How long a checkpoint may lack space, beyond the time that it takes. The workers first make way for it by themselves.
const PATIENCE_MS: u64 = 15_000;
/// How long its graph then has none, unless the disks get room for inserts. Even so it has none for the second figure.
const REST_MS: u64 = 60_000;
const REST_MS_MIN: u64 = 10_000;
/// The rest doubles with each that is given up in a row, so many times at most.
const REST_DOUBLINGS_MAX: u32 = 2;

/// The graphs whose checkpoints lack space, or have been given up since their stable ones.
#[derive(Clone, Debug, Default)]
pub(in crate::leader) struct Misfits(BTreeMap<LayoutId, Misfit>);

#[derive(Clone, Copy, Debug, Default)]
struct Misfit {
    /// Its pending checkpoint, and when that was first seen to lack space.
    lacking: Option<(Batch, u64)>,
    is_hopeless: bool,
    /// The last that was given up, when this leader saw that, and how many it has seen in a row.
    given_up: (Batch, u64, u32),
    is_resting: bool,
}

impl Misfits {
    /// What they are now. `has_room` says whether inserts have room.
    pub(super) fn reviewed(&self, survey: &Survey, has_room: bool) -> Self {
        let (state, now_ms) = (survey.cluster_state, survey.now_ms);
        let review = |measure| {
            let (part, mut misfit) =
                (&state.placement().measures[&measure], self.0.get(&measure).copied().unwrap_or_default());
            let blocked =
                state.dispensable_checkpoint(measure).filter(|&batch| survey.fits_once_at_most(measure, batch));
            misfit.lacking = misfit.lacking.filter(|it| part.pending == Some(it.0)).or(blocked.map(|it| (it, now_ms)));
            if !part.has_given_up(part.given_up) {
                misfit.given_up = Default::default();
            } else if misfit.given_up.0 != part.given_up {
                misfit.given_up = (part.given_up, now_ms, misfit.given_up.2 + 1);
            }
            let (_, given_up_ms, count) = misfit.given_up;
            if misfit.lacking.is_none() && count == 0 {
                return None;
            }
            // At the caps on jobs and entries, no further job could order a checkpoint.
            let has_slack = can_put_checkpoints_off(state) && !state.is_short_of_entries();
            let is_overdue = |(_, since_ms)| since_ms + survey.patience_ms(measure, count) <= now_ms;
            misfit.is_hopeless = has_slack && blocked.is_some() && misfit.lacking.is_some_and(is_overdue);
            let rest_ms =
                if has_room { REST_MS_MIN } else { REST_MS << count.saturating_sub(1).min(REST_DOUBLINGS_MAX) };
            // It begins at once, as a close can come before the next review.
            misfit.is_resting = misfit.is_hopeless || (has_slack && count > 0 && now_ms < given_up_ms + rest_ms);
            Some((measure, misfit))
        };
        Self(state.graphs().filter_map(review).collect())
    }

    /// The entry that gives up a checkpoint, if one is due.
    pub fn chore(&self, state: &ClusterState) -> Option<Command> {
        self.0.iter().filter(|(_, it)| it.is_hopeless).find_map(|(&measure, misfit)| {
            let (batch, _) = misfit.lacking?;
            (state.dispensable_checkpoint(measure) == Some(batch)).then_some(Command::GiveUpCheckpoint(measure, batch))
        })
    }

    /// Whether no checkpoint of `measure` is to be ordered now.
    pub fn is_resting(&self, measure: LayoutId) -> bool {
        self.0.get(&measure).is_some_and(|it| it.is_resting)
    }
}

impl Survey<'_> {
    /// Whether some cell of the checkpoint at `batch` has too few keepers with the space for it, and no cell lacks its stable one.
    ///
    /// If one does, the pending checkpoint may be all that it has.
    fn fits_once_at_most(&self, measure: LayoutId, batch: Batch) -> bool {
        let keepers = &self.cluster_state.placement().measures[&measure].checkpoint_replicas;
        let cells =
            || (0..).zip(keepers).map(|(number, nodes)| (Assignment { measure, task: Task::Keep, number }, nodes));
        let is_blocked = |(cell, nodes): (Assignment, &Vec<NodeId>)| {
            nodes.iter().filter(|&&node| !self.cannot_fetch(node, cell, batch)).count() < nodes.len().min(2)
        };
        let can_replay = |(cell, nodes): (Assignment, &Vec<NodeId>)| {
            nodes.iter().any(|&node| self.is_live(node) && !self.lacks_chain(node, cell))
        };
        cells().any(is_blocked) && cells().all(can_replay)
    }

    /// How long a checkpoint of `measure` may lack space, if `count` have been given up in a row.
    ///
    /// Its size is a guess, and its own unfinished files take space. So one that is only slow gets ever longer, unless nodes fail.
    fn patience_ms(&self, measure: LayoutId, count: u32) -> u64 {
        let state = self.cluster_state;
        let keepers = &state.placement().measures[&measure].checkpoint_replicas;
        let kept = |&node: &NodeId| keepers.iter().filter(|it| it.contains(&node)).count() as u64;
        let most_count = state.placement_state.members.keys().map(kept).max().unwrap_or(0);
        let patience_ms = PATIENCE_MS + most_count * self.largest_bytes(measure) / SAVED_BYTES_PER_MS;
        let is_failing = keepers.iter().flatten().any(|&node| self.is_live(node) && self.is_degraded(node));
        if is_failing { patience_ms } else { patience_ms.saturating_mul(1 << count.min(16)) }
    }
}
