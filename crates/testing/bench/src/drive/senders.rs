//! Producers that take requests off one queue.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use roundhouse_client::{Body, Producer, Update};
use tokio::sync::watch;

use super::{Background, Session, uuids};
use crate::record::{Abridged, Sent};

/// A stream that is this late is given up. The rate is plainly too high, and the backlog could take hours.
const LATENESS_MAX: Duration = Duration::from_secs(30);

/// A request whose time has come.
#[derive(Default)]
pub struct Request {
    /// None for part of a load, which is due whenever a producer is free.
    pub due: Option<Instant>,
    pub updates: Vec<Update>,
    /// What to record in place of the updates, if the graph is a formula. Such a request is never dropped.
    pub abridged: Option<(Vec<Update>, Abridged)>,
    /// Its number, and that up to which all must be saved before it is sent. Both are 0 if order does not matter.
    pub number: u32,
    pub after: u32,
}

/// Cuts `updates` into requests that are not too large, and that hold no spare memory while they lie in the record.
pub fn split(updates: &[Update]) -> Vec<Request> {
    updates.chunks(Body::UPDATES_MAX).map(|part| Request { updates: part.to_vec(), ..Request::default() }).collect()
}

/// The numbers of the requests that are saved: all up to one, and some beyond.
#[derive(Default)]
struct Saved {
    through: u32,
    beyond: BTreeSet<u32>,
}

impl Saved {
    fn add(&mut self, number: u32) {
        self.beyond.insert(number);
        while self.beyond.remove(&(self.through + 1)) {
            self.through += 1;
        }
    }
}

/// Returns once the queue is closed and all of it is saved.
pub async fn send_all(
    session: &Session,
    queue: async_channel::Receiver<Request>,
    producers: usize,
    progress: &ProgressBar,
) -> Result<()> {
    let (client, mut tasks, saved) = (session.client(false)?, Background::default(), watch::Sender::default());
    for _ in 0..producers {
        tasks.spawn(send(session.clone(), client.producer(), queue.clone(), saved.clone(), progress.clone()));
    }
    tasks.finish().await
}

async fn send(
    session: Session,
    mut producer: Producer,
    queue: async_channel::Receiver<Request>,
    saved: watch::Sender<Saved>,
    progress: ProgressBar,
) -> Result<()> {
    while let Ok(Request { due, mut updates, abridged, number, after }) = queue.recv().await {
        let due = due.unwrap_or_else(Instant::now);
        if due.elapsed() > LATENESS_MAX {
            session.record.lock().gave_up = true;
            if abridged.is_none() {
                queue.close();
                break;
            }
        }
        saved.subscribe().wait_for(|saved| saved.through >= after).await?;
        while session.rules.has_text_ids && updates.len() > uuids::UPDATES_MAX {
            let mut part = Vec::from_iter(updates.drain(..updates.len().div_ceil(2)));
            let receipt = producer.send_body(session.graph, uuids::body(&mut part, session.rules)).await;
            let (receipt, saved) = (receipt.context("a write failed")?, Instant::now());
            progress.inc(part.len() as u64);
            session.record.lock().sent.push(Sent { due, saved, receipt, updates: part, abridged: None });
        }
        let body = match session.rules.has_text_ids {
            true => uuids::body(&mut updates, session.rules),
            false => Body::by_rules(&updates, session.rules),
        };
        let receipt = producer.send_body(session.graph, body).await.context("a write failed")?;
        saved.send_modify(|saved| saved.add(number));
        progress.inc(updates.len() as u64);
        let (updates, abridged) = abridged.map_or((updates, None), |(kept, abridged)| (kept, Some(abridged)));
        session.record.lock().sent.push(Sent { due, saved: Instant::now(), receipt, updates, abridged });
    }
    Ok(())
}
