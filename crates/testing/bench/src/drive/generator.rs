//! Open-loop load: every request has a time at which it is due, whatever became of those before it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use roundhouse_client::{Body, Change};
use roundhouse_workload::Workload;
use tokio::sync::mpsc;

use super::senders::{Request, split};
use crate::record::Record;

/// The time between requests, unless the rate is too high for that.
const TICK: Duration = Duration::from_millis(10);
/// The usual [`Pace::lead`]. More hides longer hiccups, but books pairs that are less surely still there.
const LEAD: Duration = Duration::from_millis(250);
/// How many changes are learned between two looks at the clock.
const CHANGES_PER_SLICE: usize = 2_000;

/// When a stream's updates are due.
#[derive(Clone, Copy)]
pub struct Pace {
    pub start: Instant,
    /// How far ahead requests are generated.
    pub lead: Duration,
    pub duration: Duration,
    pub updates_per_s: f64,
    pub storm_every: Option<Duration>,
    pub storm_pairs: Option<usize>,
}

impl Pace {
    /// A steady stream, which starts as soon as the generators can have their lead.
    pub fn steady(updates_per_s: usize, duration: Duration) -> Self {
        let start = Instant::now() + LEAD;
        Self { start, lead: LEAD, duration, updates_per_s: updates_per_s as f64, storm_every: None, storm_pairs: None }
    }

    /// The same with another `lead`, if there is one.
    pub fn with_lead(self, lead: Option<Duration>) -> Self {
        lead.map_or(self, |lead| Self { start: self.start - self.lead + lead, lead, ..self })
    }

    pub(super) fn shared_by(self, markets: usize) -> Self {
        let storm_pairs = self.storm_pairs.map(|pairs| pairs.div_ceil(markets));
        Self { updates_per_s: self.updates_per_s / markets as f64, storm_pairs, ..self }
    }
}

/// Where a stream's requests come from. They are not due yet.
pub trait Feed: Send {
    /// The next `count` or more updates.
    fn stream(&mut self, count: usize) -> Vec<Request>;
    /// The deletion of many published pairs.
    fn storm(&mut self, pairs: Option<usize>) -> Vec<Request>;
    /// What must still be sent when time is up.
    fn finish(&mut self) -> Vec<Request> {
        Vec::new()
    }
    fn hear(&mut self, change: Change);
}

impl Feed for Workload {
    fn stream(&mut self, count: usize) -> Vec<Request> {
        split(&Workload::stream(self, count))
    }

    fn storm(&mut self, pairs: Option<usize>) -> Vec<Request> {
        split(&Workload::storm(self, pairs))
    }

    fn hear(&mut self, change: Change) {
        match change {
            Change::Added((left, right)) => self.paired(left, right),
            Change::Removed((left, right)) => self.unpaired(left, right),
        }
    }
}

/// A workload, and the news of published pairs that it has yet to hear.
pub struct Generator {
    workload: Box<dyn Feed>,
    news: mpsc::UnboundedReceiver<Arc<Vec<Change>>>,
    unheard: VecDeque<Change>,
}

impl Generator {
    pub(super) fn new(
        workload: Box<dyn Feed>,
        pairs: &[Change],
        news: mpsc::UnboundedReceiver<Arc<Vec<Change>>>,
    ) -> Self {
        let mut generator = Self { workload, news, unheard: VecDeque::new() };
        pairs.iter().for_each(|&change| generator.workload.hear(change));
        generator
    }

    /// Generates on a thread of its own, and puts each request in the queue at the moment that it is due.
    pub(super) async fn run(
        self,
        pace: Pace,
        record: Arc<Mutex<Record>>,
        queue: async_channel::Sender<Request>,
    ) -> Result<()> {
        let (ahead, mut generated) = mpsc::unbounded_channel();
        let thread = tokio::task::spawn_blocking(move || self.generate(pace, &record, &ahead));
        while let Some((due, request)) = generated.recv().await {
            tokio::time::sleep_until(due.into()).await;
            if queue.send(Request { due: Some(due), ..request }).await.is_err() {
                return Ok(());
            }
        }
        Ok(thread.await?)
    }

    fn generate(mut self, pace: Pace, record: &Mutex<Record>, ahead: &mpsc::UnboundedSender<(Instant, Request)>) {
        // Events are never split, so some room is left for the last one of a request.
        let request_updates = ((pace.updates_per_s * TICK.as_secs_f64()) as usize).clamp(1, Body::UPDATES_MAX * 7 / 8);
        let (mut streamed, mut next_storm) = (0, pace.storm_every);
        loop {
            let next_steady = Duration::from_secs_f64(streamed as f64 / pace.updates_per_s);
            let storm = next_storm.filter(|&at| at <= next_steady);
            let offset = storm.unwrap_or(next_steady);
            let due = pace.start + offset.min(pace.duration);
            if offset >= pace.duration || record.lock().gave_up {
                return self.workload.finish().into_iter().for_each(|request| _ = ahead.send((due, request)));
            }
            self.listen_until(due - pace.lead);
            let requests = if storm.is_some() {
                next_storm = pace.storm_every.map(|period| offset + period);
                self.workload.storm(pace.storm_pairs)
            } else {
                let requests = self.workload.stream(request_updates);
                streamed += requests.iter().map(|request| request.updates.len()).sum::<usize>();
                requests
            };
            if requests.into_iter().any(|request| ahead.send((due, request)).is_err()) {
                return;
            }
            let mut record = record.lock();
            record.storms.extend(storm.map(|_| due));
            record.generator_lag = record.generator_lag.max(due.elapsed());
        }
    }

    /// Learns of published pairs until `deadline`; and of some even after it, lest a busy generator stop booking them.
    fn listen_until(&mut self, deadline: Instant) {
        loop {
            while let Ok(changes) = self.news.try_recv() {
                self.unheard.extend(changes.iter());
            }
            for _ in 0..CHANGES_PER_SLICE {
                let Some(change) = self.unheard.pop_front() else { break };
                self.workload.hear(change);
            }
            let Some(left) = deadline.checked_duration_since(Instant::now()) else { return };
            if self.unheard.is_empty() {
                std::thread::sleep(left.min(TICK));
            }
        }
    }
}
