//! Holding writes to the disks' [room](super::peaks), and ordering the checkpoints that give it back.
//!
//! A write that does not fit waits for those. An insert is refused for good once they have brought too little. Deletes and claims
//! never are: whenever their graph is saved, some more may come. The leader decides all this without the log.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{Durations, Request};

use super::misfits::Misfits;
use super::peaks::{MoveSizes, Room, Tier};
use crate::leader::{Intake, Roll, Survey};
use crate::limits::{JOBS_SINCE_STABLE_MAX, MANUAL_UPDATES_MIN};
use crate::{Closing, ClusterState, MigrationPlan, Obstacle};

/// It takes so many checkpoints until all files of earlier updates are gone, as each kind drops only a file that has a successor.
const CHECKPOINTS_TO_TIDY: u8 = 3;
/// Unless writes are waiting, a graph then rests for so long, and for so many times as long as its checkpoint took.
const REST_MS: u64 = 2_000;
const REST_PER_MS: u64 = 8;
/// Writes count as waiting for this long after one was held up.
const PRESSED_MS: u64 = 2_000;
/// An insert waits no longer for checkpoints that may not make its room, beyond the time that they take at this speed.
const PATIENCE_MS: u64 = 8_000;
pub(super) const SAVED_BYTES_PER_MS: u64 = 20 << 10;
/// Inserts that have not come again for this long have been given up.
const GIVEN_UP_MS: u64 = 90_000;
/// By this long after a checkpoint is stable, the nodes have dropped the last one and said so.
const DROPPING_MS: u64 = 2_000;
/// However little room there is, a graph may log this much for each checkpoint.
const TRICKLE_BYTES: u64 = 64 << 10;
/// With less than this left, no drop could be logged either.
const FULL_BYTES: i64 = 16 << 10;
/// The sizes that the nodes report may lack the results of this long, or of twice as long.
const REPORT_LAG_MS: u64 = 500;
/// No more checkpoints are asked for at once.
const WANTED_MAX: usize = 16;

/// What the leader knows of the disks.
#[derive(Clone, Debug, Default)]
pub struct DiskWatch {
    room: Option<Room>,
    /// How much had ever been logged when that was worked out.
    logged_bytes: u64,
    /// Until when the disks may hold two checkpoints of some graph.
    checkpointing_until_ms: u64,
    /// When a write or a move last lacked room.
    pressed_ms: Option<u64>,
    refused: Option<Refused>,
    /// The most room that each [`Tier`] has had since the disks last brought a checkpoint about.
    ample_bytes: [i64; 3],
    tidyings: BTreeMap<LayoutId, Tidying>,
    wanted: Vec<LayoutId>,
    /// The graphs whose checkpoints would not fit yet. One that is ordered never gets smaller.
    put_off: Vec<LayoutId>,
    pub(in crate::leader) misfits: Misfits,
    /// See [`Survey::saved_bytes_max`].
    pub(super) saved_bytes_max: BTreeMap<LayoutId, u64>,
    /// Those of the move that is under way, if this leader has begun it.
    pub(super) move_sizes: MoveSizes,
    moving_from: Option<LayoutId>,
    /// How much of the log each graph had published at two recent times, the earlier first, and the later of those times.
    published: ([BTreeMap<LayoutId, u64>; 2], u64),
    /// The most temporary files that a worker had when all cells were last seen running. A lost one's are made again by another.
    pub(super) temporary_bytes_max: u64,
}

/// A period in which inserts lack room.
#[derive(Clone, Copy, Debug)]
struct Refused {
    since_ms: u64,
    last_ms: u64,
    /// The size of the first. That much smaller ones fit does not end it.
    bytes: u64,
}

/// How far one graph's files are from their least size.
#[derive(Clone, Debug, Default)]
struct Tidying {
    /// Its updates so far, and whether all results before the last of them have expired.
    mark: (u64, bool),
    checkpoints_left: u8,
    /// Its last checkpoint, and since when that has been pending.
    ordered: Batch,
    pending_ms: Option<u64>,
    rests_until_ms: u64,
}

impl Tidying {
    fn follow(&mut self, state: &ClusterState, measure: LayoutId, now_ms: u64) {
        let (graph, layout_state) = (state.graph(measure), state.layout_state(measure));
        let mark = (graph.saved.updates, has_expired(state, measure));
        let is_new = std::mem::replace(&mut self.ordered, layout_state.wear.since) != layout_state.wear.since;
        if std::mem::replace(&mut self.mark, mark) != mark {
            self.checkpoints_left = if mark.0 > 0 { CHECKPOINTS_TO_TIDY } else { 0 };
        } else if is_new {
            self.checkpoints_left = self.checkpoints_left.saturating_sub(1);
        }
        if is_new || state.pending(measure).is_some() {
            self.pending_ms.get_or_insert(now_ms);
        } else if let Some(since_ms) = self.pending_ms.take() {
            let is_amid = self.checkpoints_left < CHECKPOINTS_TO_TIDY;
            self.rests_until_ms = now_ms + if is_amid { 0 } else { REST_MS + REST_PER_MS * (now_ms - since_ms) };
        }
    }
}

/// Whether the cells of `measure` need not remember how the graph was before its last update.
fn has_expired(state: &ClusterState, measure: LayoutId) -> bool {
    let graph = state.graph(measure);
    graph.results.oldest() >= graph.touched && !graph.has_updates
}

/// Whether the jobs since the stable checkpoints are far from their caps, at which no further one could order a checkpoint.
pub(super) fn can_put_checkpoints_off(state: &ClusterState) -> bool {
    let counts = state.states.layouts.values().map(|it| it.trail.job_count().max(it.batch_times.told_count()));
    !state.is_manual && counts.sum::<usize>() < JOBS_SINCE_STABLE_MAX / 4
}

/// Claims and retirements are small, and keep a service going.
fn tier_of(request: &Request) -> Tier {
    match request {
        _ if request.job_share > 0 || request.durations == Durations::Retirements => Tier::Claims,
        _ if request.reserve_bytes.is_empty() => Tier::Deletes,
        _ => Tier::Inserts,
    }
}

impl Roll {
    /// Looks at the disks. It is meant to be called about ten times a second.
    pub fn review_disks(&mut self, state: &ClusterState, now_ms: u64) {
        if self.disks.moving_from.take_if(|from| state.placement().migration_from(*from).is_none()).is_some() {
            self.disks.move_sizes.clear();
        }
        let ([earlier, later], noted_ms) = &mut self.disks.published;
        if *noted_ms + REPORT_LAG_MS <= now_ms {
            let newest = state.graphs().map(|id| (id, state.graph(id).published.log_bytes)).collect();
            (*earlier, *noted_ms) = (std::mem::replace(later, newest), now_ms);
        }
        self.disks.temporary_bytes_max = Survey::new(state, self, now_ms).temporary_bytes_max();
        let survey = Survey::new(state, self, now_ms);
        let saved_bytes_max = state.measures().filter_map(|id| Some((id, survey.saved_bytes_max(id)?))).collect();
        let room = survey.disk_room();
        let has_room = room.is_none_or(|room| room.bytes[Tier::Inserts as usize] >= 0);
        let misfits = self.disks.misfits.reviewed(&survey, has_room);
        let watch = &mut self.disks;
        watch.misfits = misfits;
        (watch.room, watch.logged_bytes, watch.saved_bytes_max) = (room, state.end.bytes, saved_bytes_max);
        if state.is_checkpointing() {
            watch.checkpointing_until_ms = now_ms + DROPPING_MS;
        }
        watch.refused.take_if(|it| it.last_ms + GIVEN_UP_MS <= now_ms);
        watch.pressed_ms.take_if(|at_ms| *at_ms + PRESSED_MS <= now_ms);
        watch.choose_checkpoints(state, now_ms);
    }

    /// Keeps the space of a move from writes. `plan` has just been committed, and its old cells export so much each.
    pub fn note_move(&mut self, state: &ClusterState, plan: &MigrationPlan, export_bytes: &[u64], now_ms: u64) {
        if state.placement().migration_from(plan.from).is_some() {
            self.disks.move_sizes = Survey::new(state, self, now_ms).move_sizes(plan, export_bytes);
            self.disks.moving_from = Some(plan.from);
        }
    }
}

impl DiskWatch {
    /// What keeps out a `request` of `own_bytes` that the cluster state would take, if anything does.
    pub fn obstacle(
        &mut self,
        state: &ClusterState,
        (request, own_bytes): (&Request, u64),
        now_ms: u64,
    ) -> Option<Obstacle> {
        let room = self.room.filter(|_| request.update_count > 0)?;
        let tier = tier_of(request);
        let asked_bytes = (room.per_logged * (own_bytes + state.end.bytes.saturating_sub(self.logged_bytes))) as i64;
        if asked_bytes <= room.bytes[tier as usize] {
            self.refused.take_if(|it| tier == Tier::Inserts && 2 * own_bytes >= it.bytes);
            return None;
        }
        // Under manual batches only a client can start a checkpoint of the open batch, and it is promised a whole batch first.
        let can_wait = now_ms < self.checkpointing_until_ms || (room.can_save && !state.is_manual);
        let is_unsaved =
            state.placement().measures.get(&request.measure).is_some_and(|it| it.has_given_up(it.given_up));
        let is_small = request.update_count <= Intake::SMALL_UPDATES_MAX;
        let unsaved_bytes = if is_small { room.unsaved_bytes.midpoint(room.usable_bytes) } else { room.unsaved_bytes };
        let obstacle = match tier {
            Tier::Inserts => {
                let first = self.refused.unwrap_or(Refused { since_ms: now_ms, last_ms: now_ms, bytes: own_bytes });
                let since_ms = self.refused.insert(Refused { last_ms: now_ms, ..first }).since_ms;
                let would_fit = (room.per_logged * own_bytes) as i64 <= room.settled_bytes[tier as usize];
                let is_tidying = now_ms < self.checkpointing_until_ms || (self.is_tidying() && !state.is_manual);
                let may_fit = is_tidying && now_ms < since_ms + PATIENCE_MS + room.saved_bytes / SAVED_BYTES_PER_MS;
                let can_wait = can_wait || (room.can_save && state.can_save_closed_batches());
                let unclosed = || state.graphs().map(|id| state.layout_state(id).unclosed_updates(state.graph(id)));
                match () {
                    () if room.is_low => Obstacle::DiskFull,
                    () if may_fit || (can_wait && would_fit) || state.is_moving() => Obstacle::Disks,
                    () if state.is_manual && would_fit && unclosed().sum::<u64>() >= MANUAL_UPDATES_MIN => {
                        Obstacle::OpenBatch
                    }
                    () => Obstacle::DiskFull,
                }
            }
            // Something else has filled the disks, and the log's own error will say so.
            _ if room.free_bytes < FULL_BYTES => return None,
            // Only deletes can make the next checkpoint fit. But nothing frees what they take until then, so they leave the cells
            // their slack, or small ones half of that.
            _ if is_unsaved && asked_bytes <= unsaved_bytes => return None,
            Tier::Deletes if is_unsaved && !(is_small && may_trickle(state, request, false)) => Obstacle::Disks,
            _ if can_wait && !may_trickle(state, request, room.bytes[Tier::Claims as usize] >= 0) => Obstacle::Disks,
            // What is left is for drops.
            _ if room.usable_bytes < own_bytes as i64 && state.graph(request.measure).log_bytes() > TRICKLE_BYTES => {
                Obstacle::Disks
            }
            _ => return None,
        };
        if obstacle == Obstacle::Disks {
            self.press(now_ms);
        }
        Some(obstacle)
    }

    /// How much of the log of `measure` the nodes' temporary files are known to reflect.
    pub(super) fn reported_log_bytes(&self, measure: LayoutId) -> u64 {
        self.published.0[0].get(&measure).copied().unwrap_or(0)
    }

    /// Asks for checkpoints, as something is waiting for the space that they would free.
    pub fn press(&mut self, now_ms: u64) {
        self.pressed_ms = Some(now_ms);
    }

    /// Whether something has lately done so.
    pub fn is_pressed(&self) -> bool {
        self.pressed_ms.is_some()
    }

    /// Whether checkpoints that are ordered now will probably fit.
    pub fn can_save(&self) -> bool {
        self.room.is_none_or(|room| room.can_save)
    }

    /// Whether `measure` should have a job, for the checkpoint that it can end in.
    pub fn wants_checkpoint(&self, measure: LayoutId) -> bool {
        self.wanted.contains(&measure)
    }

    /// Whether any should.
    pub fn wants_checkpoints(&self) -> bool {
        !self.wanted.is_empty()
    }

    /// `closing`, with the checkpoints that the disks call for, and without those that they cannot take yet.
    pub fn heed(&self, mut closing: Closing) -> Closing {
        closing.saving.retain(|measure| !self.wanted.contains(measure));
        closing.early.retain(|measure| !self.wanted.contains(measure));
        closing.early.extend(&self.wanted);
        closing.saving.extend(&self.put_off);
        closing
    }

    fn is_tidying(&self) -> bool {
        self.tidyings.is_empty() || self.tidyings.values().any(|it| it.checkpoints_left > 0 || it.pending_ms.is_some())
    }

    fn choose_checkpoints(&mut self, state: &ClusterState, now_ms: u64) {
        let asked = std::mem::take(&mut self.wanted);
        let must_forget_first = self.room.is_some_and(|room| room.must_forget_first) && can_put_checkpoints_off(state);
        let is_put_off = |&id: &LayoutId| self.misfits.is_resting(id) || (must_forget_first && !has_expired(state, id));
        self.put_off = state.graphs().filter(is_put_off).collect();
        let Some(room) = self.room else { return };
        let is_short = room.bytes[Tier::Inserts as usize] < 0 || self.refused.is_some();
        let is_ordered = |measure: &LayoutId| {
            state.is_graph(*measure) && state.layout_state(*measure).wear.since != self.tidyings[measure].ordered
        };
        let is_answered = asked.iter().any(is_ordered);
        for (ample_bytes, settled_bytes) in self.ample_bytes.iter_mut().zip(room.settled_bytes) {
            *ample_bytes = if is_answered { settled_bytes } else { settled_bytes.max(*ample_bytes) };
        }
        // A checkpoint that begins once half of the room is taken or spoken for may end before any write has to wait.
        let is_filling = [Tier::Deletes, Tier::Inserts].into_iter().any(|tier| {
            let (bytes, ample_bytes) = (room.bytes[tier as usize], self.ample_bytes[tier as usize]);
            bytes < ample_bytes / 2 && ample_bytes > (room.per_logged * TRICKLE_BYTES) as i64
        });
        let is_pressed = self.is_pressed() || is_filling;
        if !is_short && !is_pressed {
            return self.tidyings.clear();
        }
        self.tidyings.retain(|&measure, _| state.is_graph(measure));
        for measure in state.graphs() {
            let tidying = self.tidyings.entry(measure).or_default();
            tidying.follow(state, measure, now_ms);
            if self.misfits.is_resting(measure) {
                tidying.checkpoints_left = CHECKPOINTS_TO_TIDY;
            }
            let is_due = tidying.checkpoints_left > 0 && (is_pressed || now_ms >= tidying.rests_until_ms);
            if is_due && room.can_save && tidying.pending_ms.is_none() && !self.put_off.contains(&measure) {
                self.wanted.push(measure);
            }
        }
        self.wanted.sort_by_key(|&measure| Reverse(state.graph(measure).log_bytes()));
        self.wanted.truncate(WANTED_MAX);
    }
}

/// Whether a delete or a claim may go although it has no room, as no checkpoint could come of waiting.
///
/// Cells remember a minute of changes, so deletes make checkpoints larger at first. Unless the next `has_room`, bulk ones wait that out.
fn may_trickle(state: &ClusterState, request: &Request, has_room: bool) -> bool {
    let (graph, ordered) = (state.graph(request.measure), &state.layout_state(request.measure).last_checkpoint);
    match request.update_count <= Intake::SMALL_UPDATES_MAX {
        true => graph.saved.log_bytes.saturating_sub(ordered.log_bytes) < TRICKLE_BYTES,
        false => graph.log_bytes() < TRICKLE_BYTES && (has_room || has_expired(state, request.measure)),
    }
}
