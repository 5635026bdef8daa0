//! The latest heartbeat of each member. It is not replicated: a new leader starts with an empty one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use roundhouse_model::{Batch, FormatVersion, LayoutId, NodeId};
use roundhouse_protocol::{
    Beacon, Bulletin, DatedHeartbeat, Heartbeat, Heartbeats, Holding, MayStop, Placement, PlacementNews,
};

use super::demand::Demands;
use super::placement::repacking::Repacking;
use super::placement::replicas::Replicas;
use super::placement::spare_keeper::FEW_NODES_MAX;
use super::rosters::Rosters;
use super::stragglers::Stragglers;
use super::{DiskWatch, Survey};
use crate::ClusterState;

/// A node that has not been heard for this long is not counted on. Health must tell of a fault within two seconds.
pub(super) const SILENT_MS: u64 = 1_200;
/// A heartbeat proves nothing once the beacon that it quotes is this old. It allows for the beacon's way down as well.
const PROOF_AGE_MS_MAX: u64 = 1_800;
/// A node is degraded once it has said so for this long. One that was cut off from all the others, or had no leader to
/// reach, needs a moment to find that this is over.
const DEGRADED_AFTER_MS: u64 = 2_000;
/// It is also degraded once its heartbeats have quoted one beacon for this long: it is heard, and hears nothing.
const DEAF_AFTER_MS: u64 = 5_000;
/// A silence between two heartbeats adds no more than this to those times.
const UNWELL_STEP_MS_MAX: u64 = 500;
/// A leader that has lost an election has died, or has been silent for about this long.
const ELECTION_MS: u64 = 550;
/// The cluster is at rest once no job, no placement and no heartbeat has brought anything new for this long.
const REST_AFTER_MS: u64 = 5_000;
/// A smaller cluster never rests. It has little to save, and may have no replicas to cover for a failure that is seen late.
const RESTING_MEMBERS_MIN: usize = 16;
/// A node counts as stopping for this long after it last said so. By then it is silent.
const STOPPING_MS: u64 = 1_000;

/// What one leader has heard.
#[derive(Clone, Debug)]
pub struct Roll {
    term: u64,
    since_ms: u64,
    /// The last time that the cluster was seen to have something to do.
    stirred_ms: u64,
    /// Where the clock has lately missed some time, and how much.
    gaps: VecDeque<(u64, u64)>,
    predecessor: Option<NodeId>,
    heard: BTreeMap<NodeId, Heard>,
    rosters: Rosters,
    pub(super) stragglers: Stragglers,
    pub(super) demands: Demands,
    pub(super) repacking: Repacking,
    pub(super) replicas: Replicas,
    /// What the disks have room for.
    pub disks: DiskWatch,
    /// The nodes that are about to stop, each with its incarnation and until when that is believed.
    stopping: BTreeMap<NodeId, (u64, u64)>,
    /// When each measure was last seen to do a job again whose checkpoint is pending.
    redone_ms: BTreeMap<LayoutId, u64>,
    /// The measures whose log a backup is copying, and until when that is believed.
    pub log_holds: BTreeMap<LayoutId, u64>,
    /// The batch after which an archive still needs the log.
    pub archived: Option<Batch>,
    /// The archives that are waited for have the end of each graph that was dropped up to this batch.
    pub archived_ends: Option<Batch>,
    /// Whether there is an archive that a dropped graph would wait for.
    pub is_followed: bool,
    /// What the log has yet to [note](crate::Command::NoteArchive) of some archive.
    pub archive_news: Option<(u64, Option<u64>)>,
    /// The newest format that the followers of those archives know.
    pub archive_format: Option<FormatVersion>,
    /// The latest batch that a reader of each graph has waited for.
    pub(super) awaited: BTreeMap<LayoutId, Batch>,
    /// What heartbeats are answered with while the newest placement would have files removed, and no entry proves it committed.
    pub proved_placement: Option<Arc<Placement>>,
}

#[derive(Clone, Debug)]
pub(super) struct Heard {
    pub heartbeat: Heartbeat,
    pub at_ms: u64,
    /// How much later than usual the next may come, because the cluster was at rest. Health makes no such allowance.
    leave_ms: u64,
    /// A time before it was made, if it quotes this leader.
    made_after_ms: Option<u64>,
    /// For how long it has been heard with a sign of being degraded.
    unwell_ms: u64,
    /// Since when it has neither restarted nor been silent.
    pub steady_since_ms: u64,
    /// When its last two restarts were noticed, the earlier first.
    pub restarted_ms: [Option<u64>; 2],
}

impl Heard {
    /// A heartbeat that comes at `now_ms`, and follows `last` in the same life of its node.
    fn new(heartbeat: Heartbeat, made_after_ms: Option<u64>, last: Option<&Heard>, now_ms: u64) -> Self {
        let mut heard = Self {
            heartbeat,
            at_ms: now_ms,
            leave_ms: 0,
            made_after_ms,
            unwell_ms: 0,
            steady_since_ms: now_ms,
            restarted_ms: [None; 2],
        };
        let Some(last) = last else { return heard };
        if last.is_live(now_ms) {
            heard.steady_since_ms = last.steady_since_ms;
        }
        if heard.heartbeat.is_degraded || made_after_ms == last.made_after_ms {
            heard.unwell_ms = last.unwell_ms + (now_ms - last.at_ms).min(UNWELL_STEP_MS_MAX);
        }
        // An abridged heartbeat has the vitals that its aggregator last sent, and counts must not seem to go back.
        if last.heartbeat.vitals.messages > heard.heartbeat.vitals.messages {
            heard.heartbeat.vitals = last.heartbeat.vitals;
        }
        heard
    }

    pub fn is_live(&self, now_ms: u64) -> bool {
        now_ms < self.at_ms + SILENT_MS
    }

    /// Whether its work is better done elsewhere, by its own word or because nothing reaches it.
    pub fn is_degraded(&self, slack_ms: u64) -> bool {
        self.unwell_ms >= slack_ms + if self.heartbeat.is_degraded { DEGRADED_AFTER_MS } else { DEAF_AFTER_MS }
    }

    fn silence_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_sub(self.at_ms + self.leave_ms)
    }

    fn says_the_same(&self, heartbeat: &Heartbeat) -> bool {
        // No `..`, so that a new field cannot be forgotten.
        let Heartbeat {
            node: _,
            incarnation,
            placement_version,
            running,
            keeping,
            is_degraded,
            starvation: _,
            failures,
            vitals: _,
        } = &self.heartbeat;
        (*incarnation, *placement_version, *is_degraded)
            == (heartbeat.incarnation, heartbeat.placement_version, heartbeat.is_degraded)
            && (running, keeping, failures) == (&heartbeat.running, &heartbeat.keeping, &heartbeat.failures)
    }
}

impl Roll {
    /// The roll of the leader of `term`, which took over from `predecessor` at `now_ms`.
    pub fn new(term: u64, predecessor: Option<NodeId>, now_ms: u64) -> Self {
        let (heard, rosters, stragglers) = Default::default();
        Self {
            term,
            since_ms: now_ms,
            stirred_ms: now_ms,
            gaps: VecDeque::new(),
            predecessor,
            heard,
            rosters,
            stragglers,
            demands: Demands::default(),
            repacking: Repacking::default(),
            replicas: Replicas::default(),
            disks: DiskWatch::default(),
            stopping: BTreeMap::new(),
            redone_ms: BTreeMap::new(),
            log_holds: BTreeMap::new(),
            archived: None,
            archived_ends: None,
            is_followed: false,
            archive_news: None,
            archive_format: None,
            awaited: BTreeMap::new(),
            proved_placement: None,
        }
    }

    /// Notes that the clock has come to `now_ms` with `missed_ms` left out, as it does after a pause.
    ///
    /// That keeps the nodes from being taken for silent. It must not make their last heartbeats pass for new.
    pub fn note_gap(&mut self, now_ms: u64, missed_ms: u64) {
        self.gaps.retain(|&(at_ms, _)| now_ms < at_ms + PROOF_AGE_MS_MAX);
        self.gaps.push_back((now_ms, missed_ms));
    }

    /// Whether a heartbeat was surely made lately, and did not merely arrive lately.
    pub(super) fn is_recent(&self, heard: &Heard, now_ms: u64) -> bool {
        heard.made_after_ms.is_some_and(|after_ms| {
            let missed_ms: u64 = self.gaps.iter().filter(|&&(at_ms, _)| at_ms > after_ms).map(|&(_, ms)| ms).sum();
            now_ms + missed_ms < after_ms + PROOF_AGE_MS_MAX
        })
    }

    /// What a heartbeat must quote to prove that it was made after `now_ms`.
    pub fn beacon(&self, now_ms: u64) -> Beacon {
        Beacon { term: self.term, at_ms: now_ms }
    }

    /// Notes the heartbeats of an aggregator's call, and answers it.
    pub fn hear_heartbeat_group(&mut self, cluster_state: &ClusterState, call: Heartbeats, now_ms: u64) -> Bulletin {
        let placement = self.proved_placement.as_ref().unwrap_or(cluster_state.placement());
        let news = PlacementNews::of(placement, call.placement_version);
        if news.is_some()
            || cluster_state
                .states
                .layouts
                .iter()
                .any(|(&id, layout_state)| !layout_state.in_flight.is_empty() && cluster_state.runs(id))
        {
            self.stirred_ms = now_ms;
        }
        let all = self.rosters.read(&call, now_ms);
        let is_understood = all.is_some();
        all.unwrap_or(call.heartbeats).into_iter().for_each(|heartbeat| self.hear(cluster_state, heartbeat, now_ms));
        Bulletin {
            is_understood,
            is_at_rest: self.is_at_rest(cluster_state, now_ms),
            beacon: self.beacon(now_ms),
            news,
        }
    }

    fn is_at_rest(&self, cluster_state: &ClusterState, now_ms: u64) -> bool {
        cluster_state.placement_state.members.len() >= RESTING_MEMBERS_MIN && now_ms >= self.stirred_ms + REST_AFTER_MS
    }

    /// Notes a heartbeat, if it is a member's and has not been overtaken by a later one.
    pub fn hear(
        &mut self,
        cluster_state: &ClusterState,
        DatedHeartbeat { heartbeat, after }: DatedHeartbeat,
        now_ms: u64,
    ) {
        if cluster_state.placement_state.entry(heartbeat.node).is_none() {
            self.heard.remove(&heartbeat.node);
            return;
        }
        let own_beacon = after.filter(|beacon| beacon.term == self.term && beacon.at_ms <= now_ms);
        let (made_after_ms, last) = (own_beacon.map(|beacon| beacon.at_ms), self.heard.get(&heartbeat.node));
        if made_after_ms.is_some() && last.is_some_and(|last| made_after_ms < last.made_after_ms) {
            return;
        }
        let same_life = last.filter(|last| last.heartbeat.incarnation == heartbeat.incarnation);
        let restarted_ms = match last.map(|last| last.restarted_ms) {
            Some([_, latest_ms]) if same_life.is_none() => [latest_ms, Some(now_ms)],
            known => known.unwrap_or_default(),
        };
        if same_life.is_none() {
            self.stragglers.forget(heartbeat.node);
        } else if same_life.is_some_and(|last| last.heartbeat.is_degraded && last.is_degraded(0)) {
            self.stragglers.note_degraded(heartbeat.node, now_ms);
        }
        // A resting cell does not ask for pages, so there can be no rest while one may have missed any.
        let is_behind = |cell: &Holding| {
            cluster_state.has(cell.measure)
                && (cell.batch < cluster_state.newest(cell.measure)
                    || cluster_state.usage_probe(cell.measure).is_some())
        };
        let is_news = same_life.is_none_or(|last| !last.is_live(now_ms) || !last.says_the_same(&heartbeat));
        if is_news || heartbeat.running.iter().any(is_behind) {
            self.stirred_ms = now_ms;
        }
        let leave_ms =
            if self.is_at_rest(cluster_state, now_ms) { Heartbeat::RESTING_PAUSE_MS - Heartbeat::PAUSE_MS } else { 0 };
        self.heard.insert(
            heartbeat.node,
            Heard { leave_ms, restarted_ms, ..Heard::new(heartbeat, made_after_ms, same_life, now_ms) },
        );
    }

    /// Notes that a node is about to stop.
    pub fn note_stopping(&mut self, call: &MayStop, now_ms: u64) {
        self.stopping.insert(call.node, (call.incarnation, now_ms + STOPPING_MS));
    }

    /// Whether some node is waiting to stop, until its work has moved.
    pub fn has_stopping_node(&self, now_ms: u64) -> bool {
        self.stopping.values().any(|&(_, until_ms)| now_ms < until_ms)
    }

    /// Whether `node` has said so, and has not started again since.
    pub(super) fn is_stopping(&self, node: NodeId) -> bool {
        let is_current =
            |&(incarnation, _): &_| self.heard(node).is_none_or(|it| it.heartbeat.incarnation == incarnation);
        self.stopping.get(&node).is_some_and(is_current)
    }

    /// Whether this leader has led for long enough to have heard every node that is up.
    pub(super) fn is_complete(&self, now_ms: u64) -> bool {
        now_ms >= self.since_ms + SILENT_MS
    }

    /// Looks at which replicas are away. It is cheap, and meant to be called often.
    pub fn review_absences(&mut self, cluster_state: &ClusterState, now_ms: u64) {
        let is_few = cluster_state.placement().nodes.len() <= FEW_NODES_MAX;
        let awaiting = is_few.then(|| Survey::new(cluster_state, self, now_ms).awaiting_replicas());
        self.stragglers.awaiting = awaiting.unwrap_or_default();
    }

    /// Looks at who is behind, and whether they gain. It is meant to be called about twice a second.
    pub fn review_stragglers(&mut self, cluster_state: &ClusterState, now_ms: u64) {
        let survey = Survey::new(cluster_state, self, now_ms);
        let (lags, starved, redoing) = (survey.lags(), survey.starved(), survey.redoing());
        self.stragglers.rests_percent = survey.rests_percent();
        self.stragglers.review_starved(&starved, cluster_state.placement_state.members.len(), now_ms);
        self.stragglers.review(&lags, cluster_state.placement_state.members.len(), now_ms);
        self.stopping.retain(|_, &mut (_, until_ms)| now_ms < until_ms);
        self.redone_ms.retain(|&measure, _| cluster_state.has(measure));
        self.redone_ms.extend(redoing.into_iter().map(|measure| (measure, now_ms)));
    }

    /// The last time that `measure` may have been doing a published job again. A new leader cannot know that it was not.
    pub(super) fn redone_ms(&self, measure: LayoutId) -> u64 {
        self.redone_ms.get(&measure).copied().unwrap_or(self.since_ms)
    }

    /// Whether batches should be spaced out, for a copy that stays behind or is taking over from a node that stops.
    pub fn wants_slack(&self) -> bool {
        self.stragglers.want_slack() || !self.stopping.is_empty()
    }

    /// The nodes that last said that they have `checkpoint`, those heard most lately first.
    pub fn holders(&self, checkpoint: Holding) -> Vec<NodeId> {
        let mut holders: Vec<_> =
            self.heard.values().filter(|heard| heard.heartbeat.keeping.contains(&checkpoint)).collect();
        holders.sort_by_key(|heard| std::cmp::Reverse(heard.at_ms));
        holders.into_iter().map(|heard| heard.heartbeat.node).collect()
    }

    pub(super) fn heard(&self, node: NodeId) -> Option<&Heard> {
        self.heard.get(&node)
    }

    /// How much sooner than usual `node` should have been heard. All send a heartbeat as soon as they learn of an election.
    ///
    /// That is left out in a large cluster, where the news takes longer to spread.
    pub(super) fn head_start_ms(&self, cluster_state: &ClusterState, node: NodeId) -> u64 {
        let is_small = cluster_state.placement_state.members.len() < RESTING_MEMBERS_MIN;
        let is_awaited = self.predecessor.is_some_and(|it| it != node) && self.heard(node).is_none();
        if is_small && is_awaited { Heartbeat::PAUSE_MS } else { 0 }
    }

    /// The last leader's silence began before the election. Its cells should not wait for the same silence twice.
    pub(super) fn silence_ms(&self, node: NodeId, now_ms: u64) -> u64 {
        let earlier_ms = if self.predecessor == Some(node) { ELECTION_MS } else { 0 };
        match self.heard(node) {
            Some(heard) => heard.silence_ms(now_ms),
            None => now_ms.saturating_sub(self.since_ms) + earlier_ms,
        }
    }
}
