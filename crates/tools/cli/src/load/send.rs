//! Sending rows in order, and keeping count of what is saved.

use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use indicatif::{HumanCount, ProgressBar};
use roundhouse_client::{Body, Claim, Client, Error, Graph, NamedUpdate, Op, Producer, Receipt};
use roundhouse_model::{Rules, Shape};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::timeout;

use super::report::{Doubt, Report};
use super::rows::Rows;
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
    producer: Producer,
    graph: Graph,
    /// Those of the graph, in whose smallest unit the rows have their weights.
    rules: Rules,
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
        Ok(Self { producer, graph, rules: Shape::Bipartite.into(), progress, started: Instant::now(), stop, report })
    }

    /// Sends every update up to the first error. A request takes whatever has been read, so a slow pipe is not held up.
    pub async fn send_all(&mut self, mut rows: Rows, rules: Rules) -> Result<()> {
        self.rules = rules;
        if let Some(doubt) = self.report.in_doubt.clone() {
            let mut request = Vec::new();
            while request.len() < doubt.rows {
                let more = self.stop.unless(rows.take(doubt.rows - request.len())).await??;
                request.extend(more.context("the file ends within the rows to settle")?);
            }
            self.send(&request).await?;
        }
        while let Some(request) = self.stop.unless(rows.take(Body::UPDATES_MAX)).await?? {
            let has_claims = request.iter().find_map(Row::update).is_some_and(|it| it.update.op == Op::Claim);
            let (mut rest, size_max) = (&request[..], if has_claims { Claim::IMPORTED_MAX } else { Body::UPDATES_MAX });
            while !rest.is_empty() {
                let mut size = 0;
                let fitting = rest.iter().take_while(|row| {
                    size += row.update().map_or(1, NamedUpdate::size);
                    size <= size_max
                });
                let piece;
                (piece, rest) = rest.split_at(fitting.count());
                self.send(piece).await?;
            }
        }
        Ok(())
    }

    async fn send(&mut self, rows: &[Row]) -> Result<()> {
        let updates: Vec<NamedUpdate> = rows.iter().filter_map(Row::update).cloned().collect();
        if updates.is_empty() {
            self.report.count(rows);
            return Ok(());
        }
        let (outcome, signalled) = {
            let mut request = pin!(post(&mut self.producer, self.graph, &updates, self.rules));
            match self.stop.unless(&mut request).await {
                Ok(outcome) => (Some(outcome), Ok(())),
                Err(signal) => (timeout(GRACE, request).await.ok(), Err(signal)),
            }
        };
        match &outcome {
            Some(Ok(receipt)) => {
                self.report.in_doubt = None;
                self.report.count(rows);
                self.report.first_batch.get_or_insert(receipt.batch);
                self.report.last_batch = Some(receipt.batch);
                let [saved, rate] = [1., self.started.elapsed().as_secs_f64()]
                    .map(|seconds| HumanCount((self.report.saved_rows as f64 / seconds) as u64));
                self.progress.set_message(format!("{saved} rows saved, {rate} a second"));
            }
            // A doubt from an earlier load stays: a refusal speaks only of this attempt.
            Some(Err(Error::Refused { .. })) => {}
            _ => {
                let (producer, seq) = (self.producer.name().into(), self.producer.next_seq());
                let is_forgotten = matches!(outcome, Some(Err(Error::Forgotten)));
                let sent_at = self.report.in_doubt.as_ref().map_or(Some(sent_at(&self.producer)), |it| it.sent_at);
                self.report.in_doubt = Some(Doubt { producer, seq, rows: rows.len(), sent_at, is_forgotten });
            }
        }
        outcome.transpose()?;
        signalled
    }
}

/// Sends one request. A file's rows are all claims, or none is.
async fn post(producer: &mut Producer, graph: Graph, updates: &[NamedUpdate], rules: Rules) -> Result<Receipt, Error> {
    if updates[0].update.op != Op::Claim {
        return producer.send_body(graph, Body::named_by_rules(updates, rules)).await;
    }
    let claims = updates.iter().map(|it| (it.ends(), it.update.owner)).map(|([left, right], owner)| Claim {
        left,
        right,
        owner,
    });
    producer.import_claims(graph, &Vec::from_iter(claims)).await
}
