//! Fetching each batch's changes once, and handing every follower those of its vertex.
//!
//! Each follower has come `through` some batch. A *step* takes all that have come through one batch on to the next. One task
//! steps along the newest results. Another sweeps up those who are behind it, having resumed or been slow, so that these never
//! delay the others, and a crowd that resumes at once shares its steps too.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_matching::Side;
use roundhouse_model::{Batch, PLACING_BITS};
use roundhouse_protocol::Published;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::{LongFetches, Row, Vertex};
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::read::Patience;
use crate::routes::diff::{Diff, Subject};
use crate::routes::subscribe::QUIET_MAX;

/// The most items that wait for one follower. With half of them waiting, it is left behind until it has taken those.
const INBOX_MAX: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// Followers wait this long for a step that fails. That leaves them most of their batch's minute to resume elsewhere.
const STEP_PATIENCE: Duration = Duration::from_secs(7);
/// Followers that have had no news are reminded in so many groups, so that no burst of reminders holds up a change.
const REMINDER_GROUPS: u32 = 50;

/// What a follower is told.
pub(super) enum Item {
    /// A change in the batch that the next [`Item::End`] names.
    Row(Row),
    /// The changes from the first batch to the second are complete.
    End(Batch, Batch),
    /// The second batch has changed too much since the first to wait here. The follower fetches that for itself.
    Large(Batch, Batch),
    /// Nothing has changed for a while, through this batch.
    Quiet(Batch),
    /// Its batch has expired, or the graph is gone.
    Lost,
    /// This gateway cannot tell what has changed, and another may.
    Stranded,
}

/// The followers of one graph.
#[derive(Default)]
pub(crate) struct Followers {
    state: Mutex<State>,
    someone_is_behind: Notify,
    pub(super) long_fetches: LongFetches,
    /// The `batch` event that was made last. It is the same for all.
    pub(super) last_conclusion: Mutex<Option<(Batch, Vec<u8>)>>,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<(Vertex, u64), Entry>,
    last_number: u64,
    /// Where the next step along the newest results begins.
    front: Batch,
    /// They run for as long as there are followers.
    tasks: JoinSet<()>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Task {
    Front,
    Sweep,
}

struct Entry {
    through: Batch,
    wants_claims: bool,
    /// The task that is taking it a step further.
    stepping: Option<Task>,
    has_overflowed: bool,
    /// Whether its step has failed for too long.
    is_stuck: bool,
    /// Whether it has been told anything since its group last had its turn for a reminder.
    was_told: bool,
    inbox: Vec<Item>,
    waker: Option<Waker>,
}

impl Entry {
    fn can_step(&self) -> bool {
        self.stepping.is_none() && self.inbox.len() < INBOX_MAX / 2 && !matches!(self.inbox.last(), Some(Item::Lost))
    }

    /// How many of its items are of steps that have ended.
    fn whole_count(&self) -> usize {
        self.inbox.iter().rposition(|item| !matches!(item, Item::Row(_))).map_or(0, |at| at + 1)
    }

    fn discard_step(&mut self) {
        self.inbox.truncate(self.whole_count());
        self.has_overflowed = false;
    }

    fn tell(&mut self, item: Item) {
        self.inbox.push(item);
        self.was_told = true;
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

/// One follower's place among them, until it is dropped.
pub(super) struct Membership {
    followers: Arc<Followers>,
    key: (Vertex, u64),
}

impl Membership {
    /// That of a follower who has the pairs of `vertex` as of the batch `through`.
    pub fn begin(
        gateway: &Arc<Gateway>,
        graph: &Arc<Graph>,
        vertex: Vertex,
        wants_claims: bool,
        through: Batch,
    ) -> Self {
        let mut state = graph.followers.state.lock();
        if state.entries.is_empty() {
            state.front = graph.results.at_hand().map_or(through, |newest| newest.batch);
            let stepper = |task| Stepper { gateway: gateway.clone(), graph: graph.clone(), task };
            state.tasks.spawn(stepper(Task::Front).lead());
            state.tasks.spawn(stepper(Task::Sweep).sweep());
            state.tasks.spawn(remind(graph.clone()));
        }
        state.last_number += 1;
        let key = (vertex, state.last_number);
        let entry = Entry {
            through,
            wants_claims,
            stepping: None,
            has_overflowed: false,
            is_stuck: false,
            was_told: true,
            inbox: Vec::new(),
            waker: None,
        };
        state.entries.insert(key, entry);
        if through < state.front {
            graph.followers.someone_is_behind.notify_one();
        }
        Self { followers: graph.followers.clone(), key }
    }

    /// Waits for the items of one or more whole batches.
    pub fn take(&self) -> impl Future<Output = Vec<Item>> {
        poll_fn(|context| {
            let State { entries, front, .. } = &mut *self.followers.state.lock();
            let entry = entries.get_mut(&self.key).expect("it is a member");
            if entry.whole_count() == 0 {
                entry.waker = Some(context.waker().clone());
                return Poll::Pending;
            }
            if entry.through < *front && entry.stepping.is_none() {
                self.followers.someone_is_behind.notify_one();
            }
            let rest = entry.inbox.split_off(entry.whole_count());
            Poll::Ready(std::mem::replace(&mut entry.inbox, rest))
        })
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        let mut state = self.followers.state.lock();
        state.entries.remove(&self.key);
        if state.entries.is_empty() {
            state.tasks = JoinSet::new();
        }
    }
}

/// It also sends away those who cannot be served here, so that they do not all come to the next gateway at once.
async fn remind(graph: Arc<Graph>) {
    let mut is_in_touch = true;
    for group in (0..REMINDER_GROUPS).cycle() {
        sleep(QUIET_MAX / 2 / REMINDER_GROUPS).await;
        if group == 0 {
            is_in_touch = graph.results.ensure_in_touch().await.is_ok();
        }
        for (&(_, number), entry) in &mut graph.followers.state.lock().entries {
            if number as u32 % REMINDER_GROUPS == group
                && !std::mem::take(&mut entry.was_told)
                && entry.whole_count() == 0
            {
                entry.tell(if is_in_touch && !entry.is_stuck { Item::Quiet(entry.through) } else { Item::Stranded });
                // It goes before the rows of a step that is under way.
                entry.inbox.rotate_right(1);
            }
        }
    }
}

struct Stepper {
    gateway: Arc<Gateway>,
    graph: Arc<Graph>,
    task: Task,
}

impl Stepper {
    async fn lead(self) {
        let (followers, results) = (&self.graph.followers, &self.graph.results);
        loop {
            let from = followers.state.lock().front;
            let next = results.after(from).await;
            // If that has expired, or the graph is gone, the sweep tells those who are affected.
            let front = next.clone().or_else(|| results.at_hand()).map(|result| result.batch);
            followers.state.lock().front = front.unwrap_or(Batch(u64::MAX));
            followers.someone_is_behind.notify_one();
            match next {
                Some(next) => self.step(from, Some(next)).await,
                None if front.is_none() => return,
                None => {}
            }
        }
    }

    /// It goes up to the front before it turns back, so that a stream of latecomers starves nobody.
    async fn sweep(self) {
        let (followers, mut at) = (&self.graph.followers, Batch(0));
        loop {
            let from = {
                let state = followers.state.lock();
                let behind = state.entries.values().filter(|entry| entry.through < state.front && entry.can_step());
                behind.map(|entry| entry.through).min_by_key(|&through| (through <= at, through))
            };
            match from {
                Some(from) => self.step(from, self.graph.results.after(from).await).await,
                None => followers.someone_is_behind.notified().await,
            }
            at = from.unwrap_or_default();
        }
    }

    fn for_each_stepping(&self, visit: impl FnMut(&mut Entry)) {
        let mut state = self.graph.followers.state.lock();
        state.entries.values_mut().filter(|entry| entry.stepping == Some(self.task)).for_each(visit);
    }

    /// Marks all whom this task holds up: those of its step, and those who wait for a later one.
    fn note_stuck(&self) {
        let newest = self.graph.results.at_hand().map(|result| result.batch);
        let State { entries, front, .. } = &mut *self.graph.followers.state.lock();
        for entry in entries.values_mut().filter(|entry| Some(entry.through) < newest) {
            let next = if entry.through < *front { Task::Sweep } else { Task::Front };
            entry.is_stuck |= entry.stepping.unwrap_or(next) == self.task;
        }
    }

    /// It keeps trying for as long as `from` is readable, and any of its followers is left.
    async fn step(&self, from: Batch, next: Option<Published>) {
        let (mut is_wanted, mut wants_claims) = (false, false);
        for entry in self.graph.followers.state.lock().entries.values_mut() {
            if entry.through == from && entry.can_step() {
                (entry.stepping, is_wanted, wants_claims) = (Some(self.task), true, wants_claims || entry.wants_claims);
            }
        }
        if !is_wanted {
            return;
        }
        let began = Instant::now();
        let reached = loop {
            let Some((older, newer)) = self.graph.results.readable(from).zip(next.as_ref()) else { break None };
            if self.hand_out(&older, newer, wants_claims).await.is_ok() {
                break Some(newer.batch);
            }
            is_wanted = false;
            self.for_each_stepping(|entry| {
                entry.discard_step();
                is_wanted = true;
            });
            if began.elapsed() >= STEP_PATIENCE {
                self.note_stuck();
            }
            if !is_wanted {
                return;
            }
            sleep(RETRY_PAUSE).await;
        };
        self.for_each_stepping(|entry| {
            (entry.stepping, entry.through, entry.is_stuck) = (None, reached.unwrap_or(from), false);
            match reached {
                None => entry.tell(Item::Lost),
                Some(batch) if entry.has_overflowed => {
                    entry.discard_step();
                    entry.tell(Item::Large(from, batch));
                }
                Some(batch) if entry.whole_count() < entry.inbox.len() => entry.tell(Item::End(from, batch)),
                Some(_) => {}
            }
        });
    }

    async fn hand_out(&self, older: &Published, newer: &Published, wants_claims: bool) -> Result<(), Error> {
        for &subject in &[Subject::Pairs, Subject::Claims][..1 + usize::from(wants_claims)] {
            let mut diff = Diff::between(&self.gateway, &self.graph, subject, Some(older), newer)?;
            while !diff.is_finished() {
                diff.fetch(Patience::LONG, |only, fields| self.deliver(Row::new(only, fields))).await?;
            }
        }
        Ok(())
    }

    fn deliver(&self, row: Row) {
        let mut state = self.graph.followers.state.lock();
        let bits = if self.graph.has_text_ids() { PLACING_BITS } else { u64::MAX };
        for vertex in [(Side::Left, row.fields[0] & bits), (Side::Right, row.fields[1] & bits)] {
            for (_, entry) in state.entries.range_mut((vertex, 0)..=(vertex, u64::MAX)) {
                match entry.stepping == Some(self.task) && (entry.wants_claims || !row.is_claim) {
                    true if entry.inbox.len() + 1 < INBOX_MAX => entry.inbox.push(Item::Row(row)),
                    true => entry.has_overflowed = true,
                    false => {}
                }
            }
        }
    }
}
