//! One measure's updates since its stable checkpoint, copied to this machine as fast as the log gives them.
//!
//! A graph that has halted in a move has only its old layout's checkpoint. So that layout's jobs come first.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use roundhouse_model::{Batch, FormatVersion, LayoutId, NodeId};
use roundhouse_protocol::{FeedError, FeedItem, Follow, FollowThrough, LogIndex, Placement};
use roundhouse_rounds::Measure;
use roundhouse_store::Runs;
use tokio::time::{Instant, sleep};

use crate::bookings::JobEnd;
use crate::graph::tagged;
use crate::source::base_of;
use crate::{Missed, Source};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Many tails may share a slow link, so each call that gets no answer doubles the wait, up to this.
const CALL_TIMEOUT_MAX: Duration = Duration::from_secs(48);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub(crate) struct Tail<'a> {
    source: &'a Source,
    log_nodes: Vec<NodeId>,
    call: Follow,
    timeout: Duration,
    runs: Runs,
    /// The checkpoint's batch and then each job's, with its end.
    jobs: Vec<(Batch, JobEnd)>,
    /// For a graph that has halted: the entry to stop at, with the batch that it ends and its format.
    last: Option<(LogIndex, Batch, FormatVersion)>,
    /// In a move: the old layout's last job, and the call to go on with after that.
    sequel: Option<(Batch, Follow)>,
    /// In a move: the old layout's measure, which the updates are tagged for.
    old_measure: Option<Arc<dyn Measure>>,
}

impl<'a> Tail<'a> {
    pub fn new(source: &'a Source, measure: LayoutId, placement: &Placement) -> Result<Self> {
        let call_of = |measure| {
            let (rules, stable) =
                (source.measure(&placement.measures[&measure].graph)?, placement.measures[&measure].stable);
            let lanes = rules.setup().grid.cells().flat_map(|cell| rules.lanes_of(cell)).collect();
            anyhow::Ok(Follow { measure, lanes, after: stable.closed_at, pipe: None })
        };
        let newest = &placement.measures[&measure];
        let (base, part) = base_of(placement, (measure, newest));
        let (is_moving, since) = (base != measure, newest.graph.since);
        // An export is saved under a later number than that of its job.
        let first = if is_moving { part.stable.batch.min(since) } else { part.stable.batch };
        Ok(Self {
            source,
            log_nodes: source.with_leader(placement.nodes.iter().filter(|it| it.roles.log).map(|it| it.id).collect()),
            call: call_of(base)?,
            timeout: CALL_TIMEOUT,
            runs: Runs::new(&**source.host.disk())?,
            jobs: vec![(first, (0, placement.format_at(first)))],
            last: None,
            sequel: is_moving.then(|| call_of(measure)).transpose()?.map(|call| (since, call)),
            old_measure: is_moving.then(|| source.measure(&part.graph)).transpose()?,
        })
    }

    /// Has it end with the entry `end`, as if that had closed a job for `batch`.
    pub fn end_with(&mut self, end: LogIndex, batch: Batch, placement: &Placement) {
        self.last = Some((end, batch, placement.format_at(batch)));
    }

    /// The first job so far that includes `batch`.
    pub fn job_through(&self, batch: Batch) -> Option<Batch> {
        self.jobs.get(self.place_of(batch)).map(|&(job, _)| job)
    }

    /// Copies the next stretch of the log, or tries to.
    pub async fn advance(&mut self) -> Result<()> {
        if let Some((_, call)) = self.sequel.take_if(|it| self.jobs.iter().any(|job| job.0 >= it.0)) {
            self.call = call;
        }
        let began = Instant::now();
        let (host, node) = (&self.source.host, self.log_nodes[0]);
        let answer = match self.last.filter(|_| self.sequel.is_none()) {
            Some((end, batch, format)) if self.call.after >= end => {
                self.jobs.push((batch, (self.runs.places.len(), format)));
                return Ok(());
            }
            Some((end, ..)) => host.call(node, &FollowThrough(self.call.clone(), end), self.timeout).await,
            None => host.call(node, &self.call, self.timeout).await,
        };
        if began.elapsed() >= self.timeout {
            self.timeout = (2 * self.timeout).min(CALL_TIMEOUT_MAX);
        }
        match answer {
            Ok(Ok(feed)) => {
                self.call.after = feed.through;
                feed.items.into_iter().try_for_each(|item| self.keep(item))
            }
            Ok(Err(FeedError::Cut)) => Err(Missed("the log since the checkpoint".into()).into()),
            Ok(Err(FeedError::Unable)) | Err(_) => {
                self.log_nodes.rotate_left(1);
                sleep(RETRY_PAUSE).await;
                Ok(())
            }
        }
    }

    /// The updates through `batch`, which must have been reached, and how many runs of them there were at the end of each job.
    ///
    /// A measure that skipped it cannot tell where it ended. That does not matter if the job around it had no updates.
    pub fn through(&self, batch: Batch) -> Result<(Runs, Vec<JobEnd>)> {
        let place = self.place_of(batch);
        let (job, (run_count, _)) = self.jobs[place];
        let is_exact = job == batch || self.jobs[place - 1].1.0 == run_count;
        ensure!(is_exact, "a measure skipped batch {batch}; the next one that it has is {job}");
        let mut runs = self.runs.clone();
        runs.places.truncate(run_count);
        Ok((runs, self.jobs[..=place].iter().map(|&(_, end)| end).collect()))
    }

    fn place_of(&self, batch: Batch) -> usize {
        self.jobs.partition_point(|&(job, _)| job < batch)
    }

    fn keep(&mut self, item: FeedItem) -> Result<()> {
        match item {
            FeedItem::Close(job, format) => self.jobs.push((job.batch, (self.runs.places.len(), format))),
            FeedItem::Weigh(_) => {}
            FeedItem::Updates(records, _) => match &self.old_measure {
                Some(measure) => self.runs.push(&tagged(&**measure, records.updates()))?,
                None => self.runs.push(&records)?,
            },
        }
        Ok(())
    }
}
