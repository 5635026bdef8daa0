//! Sending rows in order, and keeping count of what is saved.

use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use indicatif::{HumanCount, ProgressBar};
use roundhouse_client::{Client, Error, Graph, Producer};
use roundhouse_model::Rules;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc::Receiver;
use tokio::time::timeout;

use super::report::{Doubt, Report};
use super::requests::{self, Content, Request};
use super::source::Row;
use crate::doubt::{resume, sent_at};

/// After a signal, the request in flight has this long to get its receipt.
const GRACE: Duration = Duration::from_secs(2);

/// The signals that end a load, which then still says what it saved.
pub struct Stop([Signal; 2]);

impl Stop {
    /// The outcome of `work`, unless a signal comes first.
    pub async fn unless<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            biased;
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
            outcome = work => Ok(outcome),
        }
    }
}

pub struct Sender {
    pub producer: Producer,
    graph: Graph,
    progress: ProgressBar,
    started: Instant,
    pub stop: Stop,
    pub report: Report,
}

impl Sender {
    pub fn new(client: &Client, graph: Graph, report: Report, progress: ProgressBar) -> Result<Self> {
        let producer = match &report.in_doubt {
            Some(doubt) => resume(client, &doubt.producer, doubt.seq, doubt.sent_at)?,
            None => client.producer(),
        };
        // This may be the second run of a load that was killed with a request on its way.
        let producer = producer.taking_over();
        let stop = Stop([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]);
        Ok(Self { producer, graph, progress, started: Instant::now(), stop, report })
    }

    /// Sends every update up to the first error.
    pub async fn send_all(&mut self, bunches: Receiver<Result<Vec<Row>>>, rules: Rules, is_file: bool) -> Result<()> {
        let mut requests = requests::start(bunches, rules, is_file, self.rows_in_doubt());
        let (mut ahead, mut is_on_its_way) = (None, false);
        loop {
            let request = match ahead.take() {
                None => self.stop.unless(requests.recv()).await?,
                ahead => ahead,
            };
            let Some(request) = request.transpose()? else { return Ok(()) };
            // The row that did not fit has begun the next.
            if request.is_full {
                ahead = match self.stop.unless(requests.recv()).await {
                    Err(signal) if is_on_its_way => return self.finish(&request, signal).await,
                    ahead => ahead?,
                };
            }
            if self.rows_in_doubt() > request.counts.rows() {
                ahead = ahead.transpose()?.map(Ok);
            }
            let next = ahead.as_ref().and_then(|next| next.as_ref().ok());
            let next = next.filter(|next| request.body().and(next.body()).is_some());
            is_on_its_way = next.is_some();
            if let Some(signal) = self.send(&request, next, None).await? {
                return match next {
                    Some(next) => self.finish(next, signal).await,
                    None => Err(signal),
                };
            }
        }
    }

    /// Fails with the `signal`, once a request that was sent early is counted as saved or as in doubt.
    async fn finish(&mut self, early: &Request, signal: anyhow::Error) -> Result<()> {
        Err(self.send(early, None, Some(signal)).await?.expect("it is handed back"))
    }

    fn rows_in_doubt(&self) -> usize {
        self.report.in_doubt.as_ref().map_or(0, |doubt| doubt.rows)
    }

    /// Saves `request`, and puts the `next` on its way. Returns the `signal` that has come before or meanwhile, if any.
    async fn send(
        &mut self,
        request: &Request,
        next: Option<&Request>,
        signal: Option<anyhow::Error>,
    ) -> Result<Option<anyhow::Error>> {
        let Some(content) = &request.content else {
            self.report.count(request.counts);
            return Ok(signal);
        };
        let (producer, seq) = (self.producer.name().into(), self.producer.next_seq());
        let (outcome, signal) = {
            let mut sending = pin!(async {
                match content {
                    Content::Claims(claims, _) => self.producer.import_claims(self.graph, claims).await,
                    Content::Updates(body) => {
                        self.producer
                            .send_body_before(self.graph, body.clone(), next.and_then(Request::body).cloned())
                            .await
                    }
                }
            });
            let outcome = match signal {
                None => self.stop.unless(&mut sending).await,
                Some(signal) => Err(signal),
            };
            match outcome {
                Ok(outcome) => (Some(outcome), None),
                Err(signal) => (timeout(GRACE, sending).await.ok(), Some(signal)),
            }
        };
        // Cells with little memory judge fewer claims at once, and long names take more of a request.
        if let (Some(Err(Error::Refused { status: 413, .. })), None) = (&outcome, &signal)
            && let Some([first, second]) = request.halves()
        {
            return match Box::pin(self.send(&first, None, None)).await? {
                None => Box::pin(self.send(&second, None, None)).await,
                signal => Ok(signal),
            };
        }
        match &outcome {
            Some(Ok(receipt)) => {
                self.report.in_doubt = None;
                self.report.count(request.counts);
                self.report.first_batch.get_or_insert(receipt.batch);
                self.report.last_batch = Some(receipt.batch);
                let [saved, rate] = [1., self.started.elapsed().as_secs_f64()]
                    .map(|seconds| HumanCount((self.report.saved_rows as f64 / seconds) as u64));
                self.progress.set_message(format!("{saved} rows saved, {rate} a second"));
            }
            Some(Err(error)) if error.shows_loss_before(seq) => self.report.is_void = true,
            // A doubt from an earlier load stays: a refusal speaks only of this attempt.
            Some(Err(Error::Refused { .. })) => {}
            Some(Err(Error::HistoryChanged(_))) => self.report.is_void = true,
            _ => {
                let rows = request.counts.rows() + next.map_or(0, |next| next.counts.rows());
                let is_forgotten = matches!(outcome, Some(Err(Error::Forgotten)));
                let sent_at = self.report.in_doubt.as_ref().map_or(Some(sent_at(&self.producer)), |it| it.sent_at);
                self.report.in_doubt = Some(Doubt { producer, seq, rows, sent_at, is_forgotten });
            }
        }
        match outcome {
            Some(outcome) => Ok(outcome.map(|_| signal)?),
            None => Err(signal.expect("only a signal ends the wait")),
        }
    }
}
