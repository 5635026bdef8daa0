//! The calendar time by a majority of the log's nodes, and the answer to when a batch ended.
//!
//! The leader's own clock may be wrong, so it keeps asking the other voters for theirs. It takes the latest time that a majority
//! of the log nodes have reached, or else of all voters. That is right if a majority's clocks are, and is never ahead unless a majority's clocks are.
//! Each of them [leaves out](crate::calendar) a recent step forward.
//! In the same way, the leader counts time no faster than a majority's clocks run.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::{Batch, NodeId};
use roundhouse_protocol::{BatchTime, ClockReading, CompareClocks, FromLeader, GetBatchTime};
use tokio::time::{Instant, sleep, timeout};

use crate::calendar::{AGREEMENT_MS, Look};
use crate::closes::await_close;
use crate::drift::Drift;
use crate::log_node::{LogNode, ask_again};
use crate::volatile::Readings;

const POLL_PAUSE: Duration = Duration::from_millis(450);
/// The same until the others have been told the batches' time. A successor that has not been would wait for the voter that has failed.
const FIRST_POLL_PAUSE: Duration = Duration::from_millis(10);
/// The leader's own clock carries a reading forward, and may run at any rate. In this time it cannot gain a second.
const READING_LIFE: Duration = Duration::from_millis(950);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an entry waits before it asks for readings again, and a new leader for a majority that agree.
const READINGS_WAIT: Duration = Duration::from_millis(300);
const CLOSE_WAIT: Duration = Duration::from_secs(6);

pub(crate) fn start(log_node: &Arc<LogNode>) {
    let server = log_node.clone();
    log_node.host.serve(move |_, call| std::future::ready(server.compare_clocks(call)));
    let server = log_node.clone();
    log_node.serve(ask_again, move |GetBatchTime(batch)| batch_time(server.clone(), batch));
    tokio::spawn(poll(log_node.clone()));
}

async fn poll(log_node: Arc<LogNode>) {
    let mut status = log_node.status.clone();
    while let Ok(voters) = status.wait_for(|status| status.is_leading).await.map(|status| status.voters.clone()) {
        log_node.readings.send_modify(|readings| _ = readings.since.get_or_insert_with(Instant::now));
        let call = log_node.compare_own_clock();
        for voter in voters.into_iter().filter(|&voter| voter != log_node.host.id()) {
            tokio::spawn(read_clock(log_node.clone(), voter, call));
        }
        tokio::select! {
            biased;
            _ = status.wait_for(|status| !status.is_leading) => drop(log_node.readings.send_replace(Readings::default())),
            () = log_node.clock_asked.notified() => {}
            () = sleep(if call.batch_time_ms.is_some() { POLL_PAUSE } else { FIRST_POLL_PAUSE }) => {}
        }
    }
}

async fn read_clock(log_node: Arc<LogNode>, voter: NodeId, call: CompareClocks) {
    let (host, asked_at) = (&log_node.host, Instant::now());
    let answer = host.call(voter, &call, ANSWER_TIMEOUT).await;
    // A leader that was paused would take an old answer for a new one.
    if let Ok(reading) = answer
        && asked_at.elapsed() < ANSWER_TIMEOUT
    {
        log_node.compare_clocks(CompareClocks { own: reading, batch_time_ms: None });
        let voters = log_node.status.borrow().voters.clone();
        log_node.readings.send_modify(|Readings { clocks, held, excess, .. }| {
            clocks.entry(voter).or_default().note(reading.time_ms, asked_at);
            held.insert(voter, reading.held);
            let others = voters.iter().filter_map(|voter| Some(clocks.get(voter)?.rate()));
            let mut rates = Vec::from_iter(others.chain([1.0]));
            rates.sort_by(f64::total_cmp);
            *excess = 1.0 - rates[rates.len().saturating_sub(voters.len() / 2 + 1)];
        });
    }
}

impl LogNode {
    /// The milliseconds since 1970, if this node leads and has heard enough clocks lately.
    pub fn wall_ms(&self) -> Option<u64> {
        self.reading().map(|(wall_ms, _)| wall_ms)
    }

    /// The same, and whether a majority's clocks agree.
    fn reading(&self) -> Option<(u64, bool)> {
        self.by_majority(|reading| reading.time_ms)
    }

    /// The latest `time_ms` that a majority's clocks have reached, and whether a majority agree.
    ///
    /// Operators are asked to keep the log nodes' clocks right. So the standbys count only while no majority of those agree.
    pub fn by_majority(&self, time_ms: fn(ClockReading) -> u64) -> Option<(u64, bool)> {
        let (clocks, voter_count) = (self.clocks(), self.status.borrow().voters.len());
        let log_nodes =
            self.read(|it| Vec::from_iter(it.placement().nodes.iter().filter(|it| it.roles.log).map(|it| it.id)));
        let times_ms = |counts: &dyn Fn(&NodeId) -> bool| {
            Vec::from_iter(clocks.iter().filter(|(node, _)| counts(node)).map(|&(_, reading)| time_ms(reading)))
        };
        let of_log_nodes = reached_by_most(times_ms(&|node| log_nodes.contains(node)), log_nodes.len());
        let (reached_ms, is_agreed) = of_log_nodes
            .filter(|&(_, is_agreed)| is_agreed)
            .or_else(|| reached_by_most(times_ms(&|_| true), voter_count))?;
        // After downtime, a slow clock among the first to answer would give a batch a time from before it.
        // Nodes that have just started may agree on a step which only a later answer shows to be held.
        let is_settled = clocks.len() == voter_count
            || (is_agreed && self.calendar.lock().is_in_line)
            || self.readings.borrow().since.is_some_and(|since| since.elapsed() >= READINGS_WAIT);
        is_settled.then_some((reached_ms, is_agreed))
    }

    /// What the clocks show by now, of the voters that have answered lately.
    pub fn clocks(&self) -> Vec<(NodeId, ClockReading)> {
        let (voters, readings) = (self.status.borrow().voters.clone(), self.readings.borrow());
        let reading_of = |voter: NodeId| match readings.clocks.get(&voter).and_then(Drift::latest) {
            _ if voter == self.host.id() => Some(self.own_clock()),
            Some((time_ms, at)) if at.elapsed() < READING_LIFE => {
                Some(ClockReading { time_ms: time_ms + at.elapsed().as_millis() as u64, held: readings.held[&voter] })
            }
            _ => None,
        };
        voters.into_iter().filter_map(|voter| Some((voter, reading_of(voter)?))).collect()
    }

    fn own_clock(&self) -> ClockReading {
        self.calendar.lock().read(Look::at(&self.host))
    }

    fn compare_clocks(&self, CompareClocks { own: other, batch_time_ms }: CompareClocks) -> ClockReading {
        let mut calendar = self.calendar.lock();
        let now = Look::at(&self.host);
        calendar.hear(now, other);
        batch_time_ms.into_iter().for_each(|time_ms| calendar.compare(now, time_ms));
        calendar.read(now)
    }

    /// Compares the leader's own clock with the batches' time, and returns the call that has the others do so.
    fn compare_own_clock(&self) -> CompareClocks {
        let call = CompareClocks { own: self.own_clock(), batch_time_ms: self.batch_time_ms() };
        CompareClocks { own: self.compare_clocks(call), ..call }
    }

    /// The time that a batch would get now, if this node leads and has heard enough clocks lately.
    pub fn batch_time_ms(&self) -> Option<u64> {
        self.wall_ms()?;
        let wall_ms = self.credible_wall_ms();
        self.lead(|cluster_state, tenure| cluster_state.time_at(tenure.now_ms(), wall_ms)).ok()
    }

    /// A time that is ahead moves by the differences between readings. If one slow clock could give those, its step
    /// forward, or the return of a right clock, would count as time that has passed.
    fn credible_wall_ms(&self) -> Option<u64> {
        let is_credible = |&(wall_ms, is_agreed): &(u64, bool)| is_agreed || !self.read(|it| it.is_ahead_of(wall_ms));
        self.reading().filter(is_credible).map(|(wall_ms, _)| wall_ms)
    }

    /// The time for an entry, after a wait if it must. A cluster that has never known the time takes this node's rather than none.
    pub async fn await_wall_ms(&self) -> Option<u64> {
        let (mut readings, began) = (self.readings.subscribe(), Instant::now());
        // If this node's clock ran fast and stood in for the majority's, the batches' time would stay ahead. Waiting
        // costs little, as no entry commits without a majority either.
        while self.wall_ms().is_none() && self.status.borrow().is_leading && began.elapsed() < ANSWER_TIMEOUT {
            self.clock_asked.notify_waiters();
            let known = async { while self.wall_ms().is_none() && readings.changed().await.is_ok() {} };
            let _or_without = timeout(READINGS_WAIT, known).await;
        }
        // A node that has just started then holds steps from its first entry on.
        self.compare_own_clock();
        self.credible_wall_ms().or_else(|| self.read(|it| !it.knows_time()).then(|| self.own_clock().time_ms))
    }
}

/// The latest of `times_ms` that most of `clock_count` clocks have reached, and whether most agree.
fn reached_by_most(mut times_ms: Vec<u64>, clock_count: usize) -> Option<(u64, bool)> {
    let majority = clock_count / 2 + 1;
    times_ms.sort_unstable();
    let is_agreed = times_ms.windows(majority).any(|near| near[majority - 1] - near[0] <= AGREEMENT_MS);
    Some((times_ms[times_ms.len().checked_sub(majority)?], is_agreed))
}

async fn batch_time(log_node: Arc<LogNode>, batch: Batch) -> FromLeader<BatchTime> {
    let look = || log_node.lead(|cluster_state, _| cluster_state.batch_time(batch));
    if look()? == BatchTime::Unclosed {
        // A client may ask for the time of the batch in its receipt while that is open. It is closed, rather than have
        // the client poll.
        let may_close = !log_node.plan.cluster().manual_batches
            && log_node.lead(|it, _| it.open_batch() == batch && it.has_unclosed_updates())?;
        if may_close && Box::pin(await_close(&log_node, Instant::now() + CLOSE_WAIT)).await?.is_err() {
            return ask_again();
        }
        Box::pin(log_node.confirm()).await?;
    }
    look()
}
