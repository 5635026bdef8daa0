//! Nodes that are alive and do not catch up: first they are helped, and then they are replaced.
//!
//! A replay gains only by the time that the others spend idle, and busy cells are given their next batch at once. So
//! batches are spaced out for a copy that stays behind. If it gains nothing even then, its node is *quarantined*: for a
//! while it counts as lost, and its work is moved like a lost node's. Whether it has recovered shows only when it is
//! tried again, so each time that it fails it is quarantined for longer.
//!
//! A cell without a peer replica is judged so too while it loads, whatever keeps it from ending that.
//! Once loaded it is never behind, as its peers wait for it. Its node is quarantined if it says that its machine
//! starves it or loses its packets, while most of its peers' nodes say that theirs do not.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use roundhouse_model::{LayoutId, NodeId};
use roundhouse_protocol::{Starvation, replayed_batches_max};

use super::Survey;
use crate::{Assignment, Task};

/// How long a copy must have been behind for batches to wait. Most replays end sooner by themselves, and one that gains
/// very slowly must not hold all the others back for good. Nobody is judged before the help has begun.
const HELPED_MS: Range<u64> = 20_000..140_000;
/// A new copy falls further behind while it loads, so its first standings are not held against it.
const LOADING_MS: u64 = 10_000;
/// Nor is it judged while it loads, for as long as its cell takes at this speed. A node that fetches several shares its link among them.
const LOADING_BYTES_PER_MS: u64 = 4 << 10;
/// The standing of a copy that is loading while no other has caught up. Any other standing is a gain.
const LOADING_ALONE: i128 = i128::MIN;
/// To start again from a new checkpoint is worth it for a copy that is behind by this long, and by its cell at this speed.
/// That is about twice what it takes to save, copy and load one.
const LEAP_MS: u64 = 2_500;
const LEAP_BYTES_PER_MS: u64 = 25 << 10;
/// So many are made in that time for a copy that is away, as it has no replay to lose.
const AWAITED_CHECKPOINTS_PER_LEAP: u64 = 6;
/// A copy must gain something within this many times the longest that a job may take.
const PATIENCE_JOBS: u64 = 3;
/// The time that a checkpoint replica has to fetch and sync one checkpoint.
const CHECKPOINT_REPLICA_PATIENCE_MS: u64 = 30_000;
/// A node is no straggler once it has kept up for this long. A slow one seems to for a moment after each checkpoint.
const FORGIVEN_MS: u64 = 10_000;
/// A starved node is quarantined once it has held results up for this much longer than it has not. One pause does not last so long.
const STARVED_MS_MAX: u64 = 2_500;
/// One review counts for no more than this.
const REVIEW_MS_MAX: u64 = 1_000;
/// Jobs that are faster than this are not worth a move.
const SLOW_JOB_MS: u64 = 250;
/// The same if the node loses packets. Each costs 200 ms, and not every job loses one.
const LOSSY_JOB_MS: u64 = 100;
/// No pause makes a node seem lossy, so its time counts this many times.
const LOSSY_FACTOR: u64 = 2;
/// How long a node is quarantined the first time, the second, and from then on.
const QUARANTINED_MS: [u64; 3] = [60_000, 240_000, 960_000];
/// A node that is behind in a cell of this size, and keeps up in most of its graph's others, is busy and not slow.
/// To move them all would put the next nodes behind.
const LARGE_CELL_BYTES: u64 = 32 << 20;
/// Nor is it slow while such cells grow by this part between two judgements. A bulk load goes as fast as each cell's faster replica.
const BULK_GROWTH_SHARE: u64 = 128;
/// A replica of such a cell that lacks no more than this keeps pace, although it gains nothing: it is helped only so far.
const NEAR_MS: u64 = 4_000;
/// To try a node with a cell of this size costs the others so much that it is quarantined for the longest time at once.
const DEAR_CELL_BYTES: u64 = 256 << 20;

/// A live node that is behind in an assignment, although another shows that it can be done or it waits for nobody.
pub(super) struct Lag {
    node: NodeId,
    assignment: Assignment,
    /// Grows if it gains: minus the batches that a copy is behind, or the batch of the checkpoint that a checkpoint replica lacks.
    standing: i128,
    patience_ms: u64,
    /// The size of its cell, and whether it has yet to load that.
    cell_bytes: u64,
    is_loading: bool,
    /// Whether a new checkpoint would bring it level sooner than its replay.
    is_far_behind: bool,
    /// Whether it has loaded, and lacks no more than [`NEAR_MS`] of results.
    is_near: bool,
    /// Whether it is a loaded cell, and its node keeps up in more of the graph's cells than it is behind in.
    is_exception: bool,
    /// Whether it would gain by a slower pace, and its cell is short of a replica until it has.
    wants_slack: bool,
    /// Whether it has to start from the stable checkpoint, which newer ones should not overtake.
    is_catching_up: bool,
}

/// Who is behind, and who is quarantined. It is not replicated, so a new leader gives everyone a new chance.
#[derive(Clone, Debug, Default)]
pub(super) struct Stragglers {
    spells: BTreeMap<(NodeId, Assignment), Spell>,
    quarantines: BTreeMap<(NodeId, Task), Quarantine>,
    /// The nodes that have said that they are degraded. For as long as a quarantine lasts, they get only work that needs them.
    relapses: BTreeMap<NodeId, Quarantine>,
    /// For how long each starved node has held results up.
    starved_ms: BTreeMap<NodeId, u64>,
    reviewed_ms: u64,
    catching_up: BTreeSet<LayoutId>,
    /// Those of them with a replica that is loading.
    loading: BTreeSet<LayoutId>,
    /// The measures with a replica of a large cell that is behind at all.
    behind: BTreeSet<LayoutId>,
    /// The measures with a replica that is far behind, and none that is loading.
    leaping: BTreeSet<LayoutId>,
    wants_slack: bool,
    /// See [`Survey::rests_percent`].
    pub rests_percent: BTreeMap<LayoutId, u64>,
    /// See [`Survey::awaiting_replicas`]. Their checkpoints follow each other closely, so that the replica has little to replay.
    pub awaiting: BTreeSet<LayoutId>,
}

/// A period during which a node is behind in one assignment.
#[derive(Clone, Debug)]
struct Spell {
    since_ms: u64,
    /// By how much that has been put off, as it was loading a large cell.
    excused_ms: u64,
    seen_ms: u64,
    /// When it was last seen loading, and when near. It is judged afresh from then.
    loaded_ms: u64,
    near_ms: u64,
    /// Its best standing so far.
    best: Option<i128>,
    /// When it is judged next, and the standing that it must beat then: its best as of the last time. A slow copy leaps
    /// ahead at each checkpoint and then falls back, so to beat a single earlier standing would prove nothing.
    due_ms: u64,
    bar: Option<i128>,
    /// The size of its cell at the last time.
    cell_bytes: u64,
}

#[derive(Clone, Debug, Default)]
struct Quarantine {
    until_ms: u64,
    count: usize,
}

impl Quarantine {
    fn begin(&mut self, now_ms: u64) {
        self.until_ms = now_ms + QUARANTINED_MS[self.count.min(QUARANTINED_MS.len() - 1)];
        self.count += 1;
    }
}

impl Stragglers {
    /// Notes that exactly `lags` are behind at `now_ms`, and quarantines those that have gained nothing.
    pub fn review(&mut self, lags: &[Lag], member_count: usize, now_ms: u64) {
        self.spells.retain(|_, spell| now_ms < spell.seen_ms + FORGIVEN_MS);
        self.wants_slack = false;
        self.catching_up = lags.iter().filter(|lag| lag.is_catching_up).map(|lag| lag.assignment.measure).collect();
        let measures = |is_such: fn(&&Lag) -> bool| lags.iter().filter(is_such).map(|lag| lag.assignment.measure);
        self.loading = BTreeSet::from_iter(measures(|lag| lag.is_loading && lag.is_catching_up));
        self.behind = measures(|lag| lag.assignment.task == Task::Run && lag.cell_bytes >= LARGE_CELL_BYTES).collect();
        self.leaping = measures(|lag| lag.is_far_behind).filter(|measure| !self.loading.contains(measure)).collect();
        for lag in lags {
            let spell = self.spells.entry((lag.node, lag.assignment)).or_insert_with(|| Spell::new(lag, now_ms));
            spell.excuse_loading(lag, now_ms);
            self.wants_slack |= lag.wants_slack && HELPED_MS.contains(&(now_ms - spell.since_ms));
            if spell.has_stalled(lag, now_ms)
                && !self.is_quarantined(lag.node, lag.assignment.task, now_ms)
                && self.suspect_count(lags, lag.assignment.task, now_ms) <= suspects_max(member_count)
            {
                let quarantine = self.quarantines.entry((lag.node, lag.assignment.task)).or_default();
                quarantine.count += QUARANTINED_MS.len() * usize::from(lag.cell_bytes >= DEAR_CELL_BYTES);
                quarantine.begin(now_ms);
            }
        }
    }

    /// Notes that exactly the `starved` nodes hold results up at `now_ms`, and quarantines those that have for long.
    pub fn review_starved(&mut self, starved: &BTreeMap<NodeId, Starvation>, member_count: usize, now_ms: u64) {
        let passed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.reviewed_ms, now_ms)).min(REVIEW_MS_MAX);
        self.starved_ms.retain(|node, ms| {
            *ms = if starved.contains_key(node) { *ms } else { ms.saturating_sub(passed_ms) };
            *ms > 0
        });
        for (&node, &level) in starved {
            let ms = self.starved_ms.entry(node).or_default();
            *ms = STARVED_MS_MAX.min(*ms + passed_ms * if level == Starvation::Lossy { LOSSY_FACTOR } else { 1 });
            if *ms == STARVED_MS_MAX
                && !self.is_quarantined(node, Task::Run, now_ms)
                && self.suspect_count(&[], Task::Run, now_ms) < suspects_max(member_count).min(member_count / 2)
            {
                self.quarantines.entry((node, Task::Run)).or_default().begin(now_ms);
            }
        }
    }

    pub fn note_degraded(&mut self, node: NodeId, now_ms: u64) {
        if !self.may_relapse(node, now_ms) {
            self.relapses.entry(node).or_default().begin(now_ms);
        }
    }

    pub fn may_relapse(&self, node: NodeId, now_ms: u64) -> bool {
        self.relapses.get(&node).is_some_and(|it| now_ms < it.until_ms)
    }

    /// How many nodes are behind in `task`, or quarantined.
    fn suspect_count(&self, lags: &[Lag], task: Task, now_ms: u64) -> usize {
        let quarantined =
            self.quarantines.iter().filter(|(_, quarantine)| now_ms < quarantine.until_ms).map(|(&(node, _), _)| node);
        let behind = lags.iter().filter(|lag| lag.assignment.task == task).map(|lag| lag.node);
        quarantined.chain(behind).collect::<BTreeSet<_>>().len()
    }

    /// Gives a node that has restarted a clean slate, as that is what an operator does who has mended one.
    pub fn forget(&mut self, node: NodeId) {
        self.relapses.remove(&node);
        self.spells.retain(|&(other, _), _| other != node);
        self.quarantines.retain(|&(other, _), _| other != node);
    }

    /// Whether `node` is to do no `task`. One that cannot run a cell does nothing, but a slow checkpoint replica may still run one.
    pub fn is_quarantined(&self, node: NodeId, task: Task, now_ms: u64) -> bool {
        [Task::Run, task].iter().any(|&task| self.quarantines.get(&(node, task)).is_some_and(|it| now_ms < it.until_ms))
    }

    /// Whether a replica of a cell of `measure`, or of a large checkpoint, was behind or awaited at the last review.
    pub fn is_catching_up(&self, measure: LayoutId) -> bool {
        self.catching_up.contains(&measure) || self.awaiting.contains(&measure)
    }

    pub fn is_behind(&self, measure: LayoutId) -> bool {
        self.behind.contains(&measure)
    }

    /// Whether a replica of `measure` should get a new checkpoint to start from, after so much work since the last.
    pub fn wants_leap(&self, measure: LayoutId, cell_bytes: u64, work_ms: u64) -> bool {
        (self.leaping.contains(&measure) && work_ms >= leap_ms(cell_bytes))
            || (self.awaiting.contains(&measure)
                && !self.loading.contains(&measure)
                && work_ms >= leap_ms(cell_bytes) / AWAITED_CHECKPOINTS_PER_LEAP)
    }

    pub fn want_slack(&self) -> bool {
        self.wants_slack
    }
}

fn leap_ms(cell_bytes: u64) -> u64 {
    LEAP_MS + cell_bytes / LEAP_BYTES_PER_MS
}

/// When more are slow, the cluster is overloaded, and rebuilding their work would only add to that.
fn suspects_max(member_count: usize) -> usize {
    (member_count / 4).max(2)
}

impl Spell {
    fn new(lag: &Lag, now_ms: u64) -> Self {
        let due_ms = now_ms + HELPED_MS.start;
        Self {
            since_ms: now_ms,
            excused_ms: 0,
            seen_ms: now_ms,
            loaded_ms: 0,
            near_ms: 0,
            best: None,
            due_ms,
            bar: None,
            cell_bytes: lag.cell_bytes,
        }
    }

    /// Takes the time out of the spell that a large cell needs to load. It can gain nothing meanwhile, and no slack would help it.
    fn excuse_loading(&mut self, lag: &Lag, now_ms: u64) {
        let allowed_ms = (lag.cell_bytes / LOADING_BYTES_PER_MS).saturating_sub(LOADING_MS + self.excused_ms);
        let ms = if lag.is_loading { allowed_ms.min(now_ms - self.seen_ms) } else { 0 };
        for time_ms in [&mut self.since_ms, &mut self.due_ms, &mut self.excused_ms] {
            *time_ms += ms;
        }
    }

    /// Notes that it goes on. Says whether it was due to be judged, and has gained nothing since the last time, with no excuse.
    fn has_stalled(&mut self, lag: &Lag, now_ms: u64) -> bool {
        self.seen_ms = now_ms;
        // Any copy is near for a moment after it has started from a new checkpoint.
        self.loaded_ms = if lag.is_loading { now_ms } else { self.loaded_ms };
        if lag.is_near && lag.cell_bytes >= LARGE_CELL_BYTES && now_ms >= self.loaded_ms + LOADING_MS {
            (self.near_ms, self.due_ms, self.best, self.bar) = (now_ms, now_ms + HELPED_MS.start, None, None);
        }
        self.best =
            self.best.max(Some(lag.standing).filter(|_| now_ms >= self.since_ms.max(self.near_ms) + LOADING_MS));
        if now_ms < self.due_ms {
            return false;
        }
        self.due_ms = now_ms + lag.patience_ms;
        let grown_bytes = lag.cell_bytes.saturating_sub(std::mem::replace(&mut self.cell_bytes, lag.cell_bytes));
        let is_excused = lag.is_exception || grown_bytes > lag.cell_bytes / BULK_GROWTH_SHARE;
        std::mem::replace(&mut self.bar, self.best) >= Some(lag.standing)
            && !(is_excused && lag.cell_bytes >= LARGE_CELL_BYTES)
    }
}

impl Survey<'_> {
    /// Who is behind in what.
    pub(super) fn lags(&self) -> Vec<Lag> {
        let lags = |assignment: Assignment| match assignment.task {
            Task::Run => self.replica_node_lags(assignment),
            Task::Keep => self.checkpoint_replica_lags(assignment),
            Task::Relay => Vec::new(),
        };
        // One whose disk hangs is still trusted, so nothing else would end the wait for it.
        let is_counted = |lag: &Lag| self.is_reliable_but_for_its_disk(lag.node, lag.assignment.task);
        let mut lags =
            Vec::from_iter(self.cluster_state.placement_state.assignments().flat_map(lags).filter(is_counted));
        let kind = |node, assignment: Assignment| (node, assignment.measure, assignment.task);
        let mut behind_counts = BTreeMap::<_, usize>::new();
        lags.iter().for_each(|lag| *behind_counts.entry(kind(lag.node, lag.assignment)).or_default() += 1);
        // A busy node still loads its cells and gets its checkpoints, for which all others wait.
        for lag in lags.iter_mut().filter(|lag| lag.assignment.task == Task::Run && !lag.is_loading) {
            let (own, member) =
                (kind(lag.node, lag.assignment), self.cluster_state.placement_state.members.get(&lag.node));
            let siblings = member.iter().flat_map(|it| &it.assignments).filter(|&&it| kind(lag.node, it) == own);
            lag.is_exception = siblings.count() > 2 * behind_counts[&own];
        }
        // Results wait for such copies, so each has the time that all of its node's take.
        let mut loading_bytes = BTreeMap::<_, u64>::new();
        for lag in lags.iter().filter(|lag| lag.standing == LOADING_ALONE) {
            *loading_bytes.entry(lag.node).or_default() += lag.cell_bytes;
        }
        for lag in lags.iter_mut().filter(|lag| lag.standing == LOADING_ALONE) {
            lag.cell_bytes = loading_bytes[&lag.node];
        }
        lags
    }

    /// The nodes that hold results up because their machines starve them, or that have done so and are still starved.
    ///
    /// On a machine whose cores are all busy, most of a graph's nodes are somewhat starved, and none is singled out.
    pub(super) fn starved(&self) -> BTreeMap<NodeId, Starvation> {
        let level = |node| self.roll.heard(node).filter(|_| self.is_live(node)).map(|heard| heard.heartbeat.starvation);
        let holds_up = |node: NodeId, assignment: Assignment| {
            let layout_state = self.cluster_state.layout_state(assignment.measure);
            let running_ms = self
                .cluster_state
                .running_since_ms(assignment.measure)
                .map_or(0, |since_ms| self.now_ms.saturating_sub(since_ms));
            let replica_nodes =
                self.cluster_state.placement().measures[&assignment.measure].replica_nodes.iter().flatten();
            let (sound, others): (BTreeSet<_>, BTreeSet<NodeId>) =
                replica_nodes.filter(|&&peer| peer != node).partition(|&&peer| level(peer) == Some(Starvation::Little));
            layout_state.policy.every_batch
                && running_ms.max(self.cluster_state.graph(assignment.measure).typical(|timing| timing.ran_ms))
                    >= if level(node) == Some(Starvation::Lossy) { LOSSY_JOB_MS } else { SLOW_JOB_MS }
                && self.muster(assignment).0.iter().all(|&doing| doing == node)
                && 2 * others.len() <= sound.len()
        };
        let starved = self.cluster_state.placement_state.members.iter().filter(|&(&node, member)| {
            let mut cells = member.assignments.iter().filter(|assignment| assignment.task == Task::Run);
            let has_held_up = self.roll.stragglers.starved_ms.get(&node) == Some(&STARVED_MS_MAX);
            matches!(level(node), Some(Starvation::Severe | Starvation::Lossy | Starvation::Hung))
                && (has_held_up || cells.any(|&assignment| holds_up(node, assignment)))
        });
        starved.filter_map(|(&node, _)| Some((node, level(node)?))).collect()
    }

    /// The measures with a cell that has lost a published job before its checkpoint was stable, and is doing it again.
    ///
    /// One whose node keeps restarting does not count. It will be moved only once a new job waits for it.
    pub(super) fn redoing(&self) -> BTreeSet<LayoutId> {
        let is_redone = |&assignment: &Assignment| {
            let Some(batch) = self.cluster_state.reported_checkpoint(assignment.measure) else { return false };
            let published_ms = self.cluster_state.graph(assignment.measure).results.newest_ms();
            let is_restless = |node| self.roll.heard(node).is_some_and(|it| it.restarted_ms[0] > Some(published_ms));
            let is_on_its_way = |&node: &NodeId| self.reached(node, assignment) < Some(batch) && !is_restless(node);
            self.cluster_state.placement_state.holders(assignment).iter().all(is_on_its_way)
        };
        let cells = self.cluster_state.placement_state.assignments().filter(|assignment| assignment.task == Task::Run);
        cells.filter(is_redone).map(|assignment| assignment.measure).collect()
    }

    fn replica_node_lags(&self, assignment: Assignment) -> Vec<Lag> {
        let (doing, behind) = self.muster(assignment);
        let (policy, newest) =
            (self.cluster_state.layout_state(assignment.measure).policy, self.cluster_state.newest(assignment.measure));
        let cell_bytes = self.cluster_state.layout_state(assignment.measure).needs.settled_bytes();
        let results = &self.cluster_state.graph(assignment.measure).results;
        let long_past = results.newest_at(self.now_ms.saturating_sub(leap_ms(cell_bytes)));
        let lag = |node| {
            // One that is still loading will start from the stable checkpoint.
            let reached = self.reached(node, assignment).unwrap_or(self.cluster_state.stable(assignment.measure));
            let is_loading = self.reached(node, assignment).is_none();
            let (standing, patience_ms) =
                (i128::from(reached.0) - i128::from(newest.0), PATIENCE_JOBS * policy.overdue_ms);
            Lag {
                node,
                assignment,
                standing,
                patience_ms,
                cell_bytes,
                is_loading,
                is_far_behind: policy.every_batch && reached < long_past,
                is_near: !is_loading && reached >= results.newest_at(self.now_ms.saturating_sub(NEAR_MS)),
                is_exception: false,
                wants_slack: policy.every_batch && doing.len() < policy.copies,
                // With half of its margin to spare, it is sure to make the next checkpoint itself, which then waits for it.
                is_catching_up: is_loading || -2 * standing >= replayed_batches_max(cell_bytes).into(),
            }
        };
        let lags = behind.into_iter().map(lag);
        if !doing.is_empty() {
            return lags.filter(|lag| lag.standing < 0).collect();
        }
        // No copy shows what can be done. But one that is loading waits for nobody, as long as a live node has its checkpoint.
        let is_at_hand = |node| self.is_live(node) && !self.lacks_chain(node, assignment);
        let can_load = || {
            self.cluster_state.placement().measures[&assignment.measure].has_checkpoint()
                && !self.holders_where(assignment.with(Task::Keep), is_at_hand).is_empty()
        };
        let alone = |lag: Lag| Lag {
            standing: LOADING_ALONE,
            patience_ms: lag.patience_ms.min(CHECKPOINT_REPLICA_PATIENCE_MS),
            is_far_behind: false,
            wants_slack: false,
            is_catching_up: false,
            ..lag
        };
        lags.filter(|lag| lag.is_loading && can_load()).map(alone).collect()
    }

    fn checkpoint_replica_lags(&self, assignment: Assignment) -> Vec<Lag> {
        let wanted =
            [Some(self.cluster_state.stable(assignment.measure)), self.cluster_state.pending(assignment.measure)];
        let checkpoint_replicas = self.cluster_state.placement_state.holders(assignment);
        let is_made = |&batch: &_| {
            checkpoint_replicas.iter().any(|&node| self.is_live(node) && self.keeps(node, assignment, batch))
        };
        let lag = |&node: &NodeId| {
            let lacked =
                wanted.into_iter().flatten().filter(|&batch| !self.keeps(node, assignment, batch)).find(is_made)?;
            Some(Lag {
                node,
                assignment,
                standing: lacked.0.into(),
                patience_ms: CHECKPOINT_REPLICA_PATIENCE_MS,
                cell_bytes: self.cluster_state.layout_state(assignment.measure).needs.settled_bytes(),
                is_loading: Some(lacked) == wanted[0],
                is_exception: false,
                is_far_behind: false,
                is_near: false,
                wants_slack: false,
                is_catching_up: Some(lacked) == wanted[0] && self.has_large_chains(assignment.measure),
            })
        };
        checkpoint_replicas.iter().filter_map(lag).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CELL: Assignment = Assignment { measure: LayoutId(0), task: Task::Run, number: 0 };

    /// The seconds at which node 0 of sixteen is quarantined, and those with slack, if `nodes` have this `standing`.
    fn follow(nodes: Range<u32>, standing: impl Fn(u64) -> i128) -> (Vec<u64>, Vec<u64>) {
        follow_cell(nodes, (|_| 16 << 20, 0, false), standing)
    }

    /// The same for a cell of so many bytes at each second, which takes so many seconds to load, and is its node's only one that is behind or not.
    fn follow_cell(
        nodes: Range<u32>,
        (cell_bytes, loading_s, is_exception): (impl Fn(u64) -> u64, u64, bool),
        standing: impl Fn(u64) -> i128,
    ) -> (Vec<u64>, Vec<u64>) {
        let (mut stragglers, mut quarantined, mut slack) = (Stragglers::default(), Vec::new(), Vec::new());
        for (second, now_ms) in (0..2_000).map(|second| (second, second * 1_000)) {
            let is_quarantined = |stragglers: &Stragglers, node| stragglers.is_quarantined(node, Task::Run, now_ms);
            let lag = |node| Lag {
                node,
                assignment: CELL,
                standing: standing(second),
                patience_ms: 15_000,
                cell_bytes: cell_bytes(second),
                is_loading: second < loading_s,
                is_exception,
                is_far_behind: false,
                is_near: second >= loading_s && standing(second) >= -4,
                wants_slack: true,
                is_catching_up: true,
            };
            let working = nodes.clone().map(NodeId).filter(|&node| !is_quarantined(&stragglers, node));
            let lags: Vec<_> = working.map(lag).filter(|lag| lag.standing < 0).collect();
            stragglers.review(&lags, 16, now_ms);
            quarantined.extend(Some(second).filter(|_| !lags.is_empty() && is_quarantined(&stragglers, NodeId(0))));
            slack.extend(Some(second).filter(|_| stragglers.want_slack()));
        }
        (quarantined, slack)
    }

    #[test]
    fn a_copy_that_gains_nothing_is_helped_and_then_quarantined_for_ever_longer() {
        let (quarantined, slack) = follow(0..1, |_| -7);
        assert_eq!((quarantined, slack[0]), (vec![35, 130, 405, 1_400], 20));
    }

    #[test]
    fn a_copy_that_gains_is_never_quarantined_and_not_helped_for_ever() {
        assert_eq!(follow(0..1, |second| i128::from(second / 10) - 1_000), (vec![], (20..140).collect()));
    }

    #[test]
    fn a_copy_that_keeps_up_only_for_a_moment_after_each_checkpoint_is_quarantined() {
        assert!(follow(0..1, |second| -i128::from(second % 13)).0[0] <= 55);
    }

    #[test]
    fn a_copy_of_a_large_cell_is_not_held_to_be_slow_while_it_loads() {
        let standing = |second: u64| if second < 70 { -i128::from(second) } else { i128::from(second) - 140 };
        assert_eq!(follow_cell(0..1, (|_| 1 << 30, 70, false), standing), (vec![], (89..140).collect()));
        assert!(!follow_cell(0..1, (|_| 32 << 20, 70, false), standing).0.is_empty());
    }

    #[test]
    fn a_node_that_never_loads_a_large_cell_is_quarantined_and_seldom_tried_again() {
        assert_eq!(follow_cell(0..1, (|_| 1 << 30, u64::MAX, false), |_| -7).0, [288, 1_536]);
    }

    #[test]
    fn a_replica_that_is_far_behind_gets_a_checkpoint_unless_another_is_loading() {
        let lag = |node, is_loading, is_far_behind| Lag {
            node: NodeId(node),
            assignment: CELL,
            standing: -100,
            patience_ms: 15_000,
            cell_bytes: 25 << 20,
            is_loading,
            is_far_behind,
            is_near: false,
            is_exception: false,
            wants_slack: true,
            is_catching_up: true,
        };
        let wants_leap = |lags: &[Lag], work_ms| {
            let mut stragglers = Stragglers::default();
            stragglers.review(lags, 3, 0);
            stragglers.wants_leap(CELL.measure, 25 << 20, work_ms)
        };
        assert_eq!(
            [3_000, 4_000].map(|ms| wants_leap(&[lag(0, false, true), lag(1, false, false)], ms)),
            [false, true]
        );
        assert!(!wants_leap(&[lag(0, false, true), lag(1, true, true)], 9_000));
        assert!(!wants_leap(&[lag(0, false, false)], 9_000));
    }

    #[test]
    fn a_node_that_keeps_up_in_most_of_its_large_cells_is_not_quarantined_for_the_rest() {
        let is_quarantined = |cell_bytes| !follow_cell(0..1, (|_| cell_bytes, 0, true), |_| -7).0.is_empty();
        assert_eq!([16 << 20, 200 << 20].map(is_quarantined), [true, false]);
    }

    #[test]
    fn a_node_that_falls_behind_in_a_bulk_load_of_large_cells_is_judged_only_afterwards() {
        let cell_bytes = |second: u64| (100 + 2 * second.min(600)) << 20;
        assert!((600..640).contains(&follow_cell(0..1, (cell_bytes, 0, false), |_| -7).0[0]));
    }

    #[test]
    fn a_large_replica_that_stays_near_keeps_its_cell_until_it_falls_back() {
        let standing =
            |second: u64| if second < 1_000 { -2 - i128::from(second % 3) } else { 996 - i128::from(second) };
        assert!((1_030..1_040).contains(&follow_cell(0..1, (|_| 1 << 30, 0, false), standing).0[0]));
    }

    #[test]
    fn nobody_is_quarantined_while_many_are_behind() {
        assert_eq!(follow(0..5, |_| -7).0, [0; 0]);
    }
}
