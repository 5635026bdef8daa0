//! Producers that take requests off one queue.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use roundhouse_client::{Body, Graph, Producer, Update};

use super::{Background, Session};
use crate::record::Sent;

/// A stream that is this late is given up. The rate is plainly too high, and the backlog could take hours.
const LATENESS_MAX: Duration = Duration::from_secs(30);

/// A request whose time has come.
pub struct Request {
    /// None for part of a load, which is due whenever a producer is free.
    pub due: Option<Instant>,
    pub updates: Vec<Update>,
}

/// Cuts `updates` into requests that are not too large, and that hold no spare memory while they lie in the record.
pub fn split(updates: &[Update]) -> Vec<Vec<Update>> {
    updates.chunks(Body::UPDATES_MAX).map(<[Update]>::to_vec).collect()
}

/// Returns once the queue is closed and all of it is saved.
pub async fn send_all(
    session: &Session,
    queue: async_channel::Receiver<Request>,
    producers: usize,
    progress: &ProgressBar,
) -> Result<()> {
    let (client, mut tasks) = (session.client(false)?, Background::default());
    for _ in 0..producers {
        tasks.spawn(send(session.clone(), client.producer(), queue.clone(), progress.clone()));
    }
    tasks.finish().await
}

async fn send(
    session: Session,
    mut producer: Producer,
    queue: async_channel::Receiver<Request>,
    progress: ProgressBar,
) -> Result<()> {
    while let Ok(Request { due, updates }) = queue.recv().await {
        let due = due.unwrap_or_else(Instant::now);
        if due.elapsed() > LATENESS_MAX {
            session.record.lock().gave_up = true;
            queue.close();
            break;
        }
        let receipt = producer.send(Graph::Compat, &updates).await.context("a write failed")?;
        progress.inc(updates.len() as u64);
        session.record.lock().sent.push(Sent { due, saved: Instant::now(), receipt, updates });
    }
    Ok(())
}
