//! What the services share: the log, and what only its leader knows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_cluster_state::leader::{FreeingWaits, Intake, Roll, Waiters, Waits};
use roundhouse_cluster_state::{Answer, ClusterState, Command, Entry, Timestamp};
use roundhouse_consensus::{Failure, Log, StateMachine, Status};
use roundhouse_environment::{Call, Host};
use roundhouse_model::{Batch, FormatVersion, LayoutId, Lineage, NodeId, Position, Timeline};
use roundhouse_plan::Plan;
use roundhouse_plan::budget::graphs_max;
use roundhouse_protocol::{FromLeader, MeasureStatus, NotServed};
use roundhouse_rounds::Kinds;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, timeout_at};

use crate::bells::Named;
use crate::calendar::{Calendar, Look};
use crate::volatile::{Growth, Inquiry, Order, Readings};

/// The most that the cluster state's clock moves between two looks at it, which the leader's loop takes ten times a second.
///
/// A leader that was paused, or whose clock jumped, must not expire results or take every node for silent.
const CLOCK_STEP_MAX: Duration = Duration::from_millis(400);
/// The most calls of one kind that are served at once, on a small node. Others are turned away.
const CALLS_MAX: usize = 1_024;
/// The same for the kinds that any client can cause by the thousand, and that none needs at that rate.
const RARE_CALLS_MAX: usize = 64;
/// Relays are to have the updates of a larger entry at once.
const SMALL_ENTRY_BYTES: u64 = 16 << 10;
/// The most that a call's future may take, since there may be so many. A rare path that needs more is boxed.
const TASK_BYTES_MAX: usize = 4 << 10;

/// The cluster state, as the log's state machine.
#[derive(Serialize, Deserialize)]
pub(crate) struct Replicated(pub ClusterState, #[serde(skip)] pub Named);

impl StateMachine for Replicated {
    type Command = Entry;
    type Answer = Answer;

    fn apply(&mut self, index: u64, entry: &Entry) -> Answer {
        let open_batch = self.0.open_batch();
        let answer = self.0.apply(index, entry);
        self.1.note(index, &entry.command, self.0.open_batch() != open_batch);
        answer
    }

    /// Only relays read a follower's state as it changes, and a job starts only with a close.
    fn can_wait(entry: &Entry) -> bool {
        let is_small = || entry.command.weight_bytes() <= SMALL_ENTRY_BYTES;
        matches!(entry.command, Command::Save(_) | Command::Publish(_) | Command::PublishEach(_)) && is_small()
    }

    fn cut_point(&self) -> u64 {
        self.0.cut_point()
    }

    fn cut(&self) -> u64 {
        self.0.cut()
    }

    fn history(&self) -> Option<u64> {
        self.0.is_founded().then(|| self.0.placement().history)
    }

    fn committed_before(entry: &Entry) -> u64 {
        entry.stamp.committed
    }

    fn enter(&mut self, position: Position) {
        self.0.enter(position);
    }

    fn timelines(&self) -> Option<Arc<Lineage>> {
        Some(self.0.ancestry().timelines)
    }

    fn format(&self) -> FormatVersion {
        self.0.format()
    }
}

pub(crate) struct LogNode {
    pub host: Host,
    pub plan: Arc<Plan>,
    pub kinds: Kinds,
    pub log: Log<Replicated>,
    pub status: watch::Receiver<Status>,
    /// The [remedies](ClusterState::remedies) for the latest obstacle that has any.
    pub remedies: watch::Sender<Vec<Command>>,
    /// Wakes the loop that closes batches, once [`Tenure::asked_batch`] is set.
    pub close_asked: Notify,
    pub archives: crate::archive::Archives,
    pub calendar: Mutex<Calendar>,
    pub readings: watch::Sender<Readings>,
    /// Wakes the loop that takes those.
    pub clock_asked: Notify,
    pub inquiry: Mutex<Inquiry>,
    /// Wakes the loop that moves graphs, and tells of each end of its looks.
    pub move_asked: Notify,
    pub looked: watch::Sender<()>,
    /// Held by whoever gives one node's vote to another. Two such changes would dismiss each other's learners.
    pub changing_votes: tokio::sync::Mutex<()>,
    pub attendance: Mutex<crate::standby::Attendance>,
    /// The last other node that this one saw leading, until it leads itself.
    followed: Mutex<Option<NodeId>>,
    tenure: Mutex<Option<Tenure>>,
    waits: Mutex<Waits>,
    started_at: Instant,
}

/// What the leader of one term knows beside the cluster state.
pub(crate) struct Tenure {
    term: u64,
    /// The cluster state's clock. It goes on from the last leader's last entry, so it loses time and never gains any.
    clock: Duration,
    began_ms: u64,
    looked_at: Instant,
    pub roll: Roll,
    pub intake: Intake,
    pub waiters: Waiters,
    pub freeing_waits: FreeingWaits,
    /// The version of the catalogue that each gateway last had, and when it said so.
    pub watchers: BTreeMap<NodeId, (u64, Instant)>,
    /// The graphs whose edges each of those has lately shown as rough.
    pub rough_edges: BTreeMap<NodeId, Vec<u64>>,
    /// When an insert last found room that only a checkpoint can free.
    pub wanted_room_ms: Option<u64>,
    /// When a graph was last to be dropped.
    pub dropped_ms: Option<u64>,
    /// When a write last met an obstacle that a checkpoint may remove.
    pub log_wait_ms: Option<u64>,
    /// When a write last met any obstacle.
    pub held_write_ms: Option<u64>,
    /// The last batch that a client has asked the leader to close.
    pub asked_batch: Option<Batch>,
    /// The checkpoints that a backup is about to order.
    pub order: Option<Order>,
    /// What it knows of graphs that should move.
    pub growth: Growth,
    /// The pairs of followers of which the first did not reach the second, when they were last asked.
    pub cut_links: BTreeSet<[NodeId; 2]>,
    /// A report that contradicted a published result, in words.
    pub contradiction: Option<String>,
    /// A node that has saved writes in a log of its own, and when it last said so.
    pub second_log: Option<(NodeId, u64)>,
    /// When each node has last said that its quarantine has files.
    pub quarantines: BTreeMap<NodeId, u64>,
}

impl Tenure {
    pub fn new(term: u64, predecessor: Option<NodeId>, now_ms: u64) -> Self {
        let (clock, looked_at) = (Duration::from_millis(now_ms), Instant::now());
        let roll = Roll::new(term, predecessor, now_ms);
        Self {
            term,
            clock,
            began_ms: now_ms,
            looked_at,
            roll,
            intake: Intake::default(),
            waiters: Waiters::default(),
            freeing_waits: FreeingWaits::default(),
            watchers: BTreeMap::new(),
            rough_edges: BTreeMap::new(),
            log_wait_ms: None,
            wanted_room_ms: None,
            dropped_ms: None,
            held_write_ms: None,
            asked_batch: None,
            order: None,
            growth: Growth::default(),
            cut_links: BTreeSet::new(),
            contradiction: None,
            second_log: None,
            quarantines: BTreeMap::new(),
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.clock.as_millis() as u64
    }

    pub fn age_ms(&self) -> u64 {
        self.now_ms() - self.began_ms
    }
}

impl LogNode {
    pub fn new(host: Host, plan: Arc<Plan>, kinds: Kinds, log: Log<Replicated>) -> Self {
        let (status, remedies) = (log.status(), watch::Sender::default());
        Self {
            calendar: Mutex::new(Calendar::new(Look::at(&host))),
            host,
            plan,
            kinds,
            status,
            log,
            remedies,
            close_asked: Notify::new(),
            archives: Default::default(),
            readings: watch::Sender::default(),
            clock_asked: Notify::new(),
            inquiry: Mutex::default(),
            move_asked: Notify::new(),
            looked: watch::Sender::new(()),
            changing_votes: tokio::sync::Mutex::default(),
            attendance: Mutex::default(),
            followed: Mutex::new(None),
            tenure: Mutex::new(None),
            waits: Mutex::default(),
            started_at: Instant::now(),
        }
    }

    /// Looks at this node's cluster state, which holds only what was committed and may be stale.
    pub fn read<T>(&self, look: impl FnOnce(&ClusterState) -> T) -> T {
        self.log.read(|state| look(&state.0))
    }

    /// Notes how far the log has come by now, if this node knows. A follower does too, as it may lead next.
    pub fn note_time(&self) {
        if self.status.borrow().is_caught_up {
            self.read(|cluster_state| {
                self.waits.lock().sample(cluster_state, self.started_at.elapsed().as_millis() as u64)
            });
        }
    }

    /// Which updates have waited too long for their results, in words.
    pub fn long_waits(&self) -> Vec<String> {
        self.read(|cluster_state| {
            self.waits.lock().problems(cluster_state, self.started_at.elapsed().as_millis() as u64)
        })
    }

    /// Adds to the waits in `measures` the time that the log's clock has lost without a leader.
    pub fn correct_waits(&self, cluster_state: &ClusterState, measures: &mut BTreeMap<LayoutId, MeasureStatus>) {
        let (waits, own_ms) = (self.waits.lock(), self.started_at.elapsed().as_millis() as u64);
        measures
            .iter_mut()
            .for_each(|(&id, it)| it.waiting_ms = it.waiting_ms.max(waits.waited_ms(cluster_state, id, own_ms)));
    }

    /// Acts as the leader, if this node thinks that it is. It may have been deposed without knowing.
    pub fn lead<T>(&self, act: impl FnOnce(&ClusterState, &mut Tenure) -> T) -> FromLeader<T> {
        let term = match &*self.status.borrow() {
            status if status.is_leading => status.term,
            status => {
                if let Some(other) = status.leader.filter(|&leader| leader != self.host.id()) {
                    *self.followed.lock() = Some(other);
                }
                return Err(NotServed::NotLeader(status.leader));
            }
        };
        let excess = self.readings.borrow().excess;
        self.read(|cluster_state| {
            if !self.is_current(cluster_state) {
                return ask_again();
            }
            let mut slot = self.tenure.lock();
            let stamped_ms = cluster_state.stamp().at_ms;
            slot.take_if(|tenure| tenure.term != term);
            let tenure = slot.get_or_insert_with(|| Tenure::new(term, self.followed.lock().take(), stamped_ms));
            let now = Instant::now();
            let passed = now - std::mem::replace(&mut tenure.looked_at, now);
            let step = passed.min(CLOCK_STEP_MAX);
            tenure.clock = (tenure.clock + step - step.mul_f64(excess)).max(Duration::from_millis(stamped_ms));
            if let Some(missed) = passed.checked_sub(CLOCK_STEP_MAX) {
                tenure.roll.note_gap(tenure.now_ms(), missed.as_millis() as u64);
            }
            Ok(act(cluster_state, tenure))
        })
    }

    /// Whether `cluster_state` has reached this node's generation. Until then its newest batches have numbers that may have
    /// been used before.
    pub fn has_begun(&self, cluster_state: &ClusterState) -> bool {
        cluster_state.is_founded() && cluster_state.recovery_number() >= self.plan.cluster().generation.number
    }

    /// Whether it also has a format that this program runs, and is not known to have gone back. Otherwise nothing is served from it.
    pub fn is_current(&self, cluster_state: &ClusterState) -> bool {
        self.has_begun(cluster_state)
            && cluster_state.format() >= FormatVersion::OLDEST
            && cluster_state.rollback_witness().is_none()
    }

    /// A random number for [bookmarks](roundhouse_protocol::Bookmark). A leader of the same term on a copy of this disk has another.
    pub fn mark(&self, tenure: &Tenure) -> u32 {
        Timeline::drawn(self.host.incarnation(), tenure.term).0
    }

    /// Whether the log has only one voter.
    pub fn is_alone(&self) -> bool {
        self.status.borrow().voters.len() == 1
    }

    /// Stamps a command and commits it.
    pub async fn propose(&self, command: Command) -> FromLeader<Answer> {
        let is_save = matches!(command, Command::Save(_));
        let wall_ms = if is_save { None } else { Box::pin(self.await_wall_ms()).await };
        let stamp = self.lead(|it, tenure| Timestamp {
            at_ms: tenure.now_ms(),
            wall_ms,
            mark: self.mark(tenure),
            ..it.stamp()
        })?;
        self.log.propose(Entry { stamp, command }).await.map_err(not_served)
    }

    /// Returns once the cluster state holds everything that was committed before the call.
    pub async fn confirm(&self) -> FromLeader<()> {
        self.log.confirm().await.map_err(|_| self.unproved())
    }

    /// Returns once the cluster state holds all that any leader has shown after a call of this, before this call.
    pub async fn vouch(&self) -> FromLeader<()> {
        self.log.vouch().await.map_err(|_| self.unproved())
    }

    /// A failed proof did nothing, so the caller is free to ask another node.
    fn unproved(&self) -> NotServed {
        NotServed::NotLeader(self.status.borrow().leader)
    }

    /// Waits, as the leader, until `is_ready` holds or `deadline` has passed. Says whether it holds.
    pub async fn lead_until(
        &self,
        deadline: Instant,
        is_ready: impl Fn(&ClusterState, &mut Tenure) -> bool,
    ) -> FromLeader<bool> {
        let mut news = self.news();
        loop {
            if self.lead(&is_ready)? {
                return Ok(true);
            }
            if !news.wait(deadline).await {
                return Ok(false);
            }
        }
    }

    /// Starts listening for changes. Call it before looking, so that none is missed.
    pub fn news(&self) -> News {
        let mut news = News { applied: self.log.applied(), status: self.status.clone() };
        news.applied.mark_unchanged();
        news.status.mark_unchanged();
        news
    }

    /// Serves one kind of call, answering `turned_away` when too many are being served already.
    pub fn serve<C: Call, F>(&self, turned_away: fn() -> C::Reply, handler: impl Fn(C) -> F + Send + Sync + 'static)
    where
        F: Future<Output = C::Reply> + Send + 'static,
    {
        debug_assert!(size_of::<F>() <= TASK_BYTES_MAX, "a call of kind {} takes {} bytes", C::KIND, size_of::<F>());
        self.serve_up_to(CALLS_MAX * self.largeness(), turned_away, handler);
    }

    /// How many times as many graphs this node can have as a small one.
    pub fn largeness(&self) -> usize {
        graphs_max(self.plan.cluster().memory_bytes_of(self.host.id())) / graphs_max(0)
    }

    /// The same for a kind of which a few at a time will do.
    pub fn serve_rare<C: Call, F>(
        &self,
        turned_away: fn() -> C::Reply,
        handler: impl Fn(C) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = C::Reply> + Send + 'static,
    {
        self.serve_up_to(RARE_CALLS_MAX, turned_away, handler);
    }

    fn serve_up_to<C: Call, F>(
        &self,
        calls_max: usize,
        turned_away: fn() -> C::Reply,
        handler: impl Fn(C) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = C::Reply> + Send + 'static,
    {
        let places = Arc::new(Semaphore::new(calls_max));
        self.host.serve(move |_, call| {
            // Boxed, or a call that is turned away would take as much memory as one that is served.
            let work = places.clone().try_acquire_owned().map(|place| (place, Box::pin(handler(call))));
            async move {
                let Ok((_place, work)) = work else { return turned_away() };
                work.await
            }
        });
    }
}

/// Tells when the cluster state or the log's status has changed.
pub(crate) struct News {
    applied: watch::Receiver<u64>,
    status: watch::Receiver<Status>,
}

impl News {
    /// Waits for a change since the last call. Says whether one came before `deadline`.
    pub async fn wait(&mut self, deadline: Instant) -> bool {
        Instant::now() < deadline && timeout_at(deadline, self.changed()).await.is_ok()
    }

    /// The same, however long it takes.
    pub async fn changed(&mut self) {
        tokio::select! {
            biased;
            Ok(()) = self.applied.changed() => {}
            Ok(()) = self.status.changed() => {}
            else => std::future::pending().await,
        }
    }
}

pub(crate) fn not_served(failure: Failure) -> NotServed {
    match failure {
        Failure::NotLeader(leader) => NotServed::NotLeader(leader),
        Failure::Unsure => NotServed::Unsure,
    }
}

/// The answer to a call that was turned away untouched. The caller pauses, and asks again.
pub(crate) fn ask_again<T>() -> FromLeader<T> {
    Err(NotServed::NotLeader(None))
}
