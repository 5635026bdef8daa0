//! Dispatchers who look up loads, and services that follow every change.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use roundhouse_client::{At, Change, Client, Error, Options, Pair, Vertex};
use roundhouse_workload::reference::digest;
use tokio::time::timeout_at;

use super::{Background, PATIENCE, Pace, Session};
use crate::ReaderArgs;
use crate::record::{EdgeRead, Fetched, Read};
use crate::runtime::FollowerThreads;

/// So many that no cache of answers helps.
const LOADS_MAX: usize = 1 << 20;
/// More readers than this have one connection each. A usual client opens several during a fault, and keeps them.
const CROWD: usize = 2_000;
/// How long such a reader tries one gateway.
const CROWD_PATIENCE: Duration = Duration::from_secs(2);

/// Loads that are matched, or were lately, with their carriers.
#[derive(Clone)]
pub struct Loads(Arc<Mutex<Vec<Pair>>>);

impl Loads {
    pub(super) fn new(pairs: &[Pair]) -> Self {
        let sample = pairs.iter().step_by(pairs.len() / LOADS_MAX + 1).copied();
        // One that surely does not exist is asked about too, so the list is never empty.
        Self(Arc::new(Mutex::new(sample.chain([(u64::MAX, u64::MAX)]).collect())))
    }

    pub(super) fn refresh(&self, changes: &[Change]) {
        let mut loads = self.0.lock();
        for change in changes.iter().rev().take(LOADS_MAX / 128) {
            if let Change::Added(pair) = *change {
                let at = fastrand::usize(..loads.len());
                loads[at] = pair;
            }
        }
    }

    /// One of them, at random.
    pub fn pick(&self) -> u64 {
        self.pick_pair().0
    }

    fn pick_pair(&self) -> Pair {
        let loads = self.0.lock();
        loads[fastrand::usize(..loads.len())]
    }
}

impl Session {
    /// Reads for as long as the stream lasts.
    pub async fn read(&self, args: &ReaderArgs, loads: &Loads, pace: Pace) -> Result<()> {
        let (mut tasks, end) = (Background::default(), pace.start + pace.duration);
        let at = if args.stale_reads { At::CACHED } else { At::Latest };
        let period = args.read_every.max(Duration::from_millis(1));
        for reader in 0..args.readers {
            let first = pace.start + period.mul_f64(reader as f64 / args.readers as f64);
            let times = std::iter::successors(Some(first), move |due| Some(*due + period));
            let times = times.take_while(move |&due| due < end);
            tasks.spawn(self.clone().look_up(loads.clone(), at, args.readers > CROWD, times));
        }
        let threads = FollowerThreads::start()?;
        for _ in 0..args.followers {
            let following = self.clone().follow_changes();
            tasks.spawn(threads.run(async move { timeout_at(end.into(), following).await.unwrap_or(Ok(())) }));
        }
        tasks.spawn(self.clone().read_edges(loads.clone(), at, args.edge_reads as f64, pace));
        tasks.finish().await
    }

    async fn read_edges(self, loads: Loads, at: At, reads_per_s: f64, pace: Pace) -> Result<()> {
        let (client, mut tasks) = (self.client(false)?, Background::default());
        for number in 0..(reads_per_s * pace.duration.as_secs_f64()) as u32 {
            let due = pace.start + Duration::from_secs_f64(f64::from(number) / reads_per_s);
            tokio::time::sleep_until(due.into()).await;
            let ((left, right), client, record) = (loads.pick_pair(), client.clone(), self.record.clone());
            let vertex = if number % 2 == 0 { Vertex::Left(left) } else { Vertex::Right(right) };
            tasks.reap()?;
            tasks.spawn(async move {
                let answer = client.edges(vertex, EdgeRead::LIMIT, at).await.context("reading edges failed")?;
                record.lock().edge_reads.push(EdgeRead { latency: due.elapsed(), vertex, answer });
                Ok(())
            });
        }
        tasks.finish().await
    }

    /// A client that knows one gateway, drawn at random, and asks it once at a time.
    fn client_of_one_gateway(&self) -> Result<Client> {
        let options = Options { patience: CROWD_PATIENCE, hedge_after: PATIENCE, ..Options::default() };
        Ok(Client::new(fastrand::choice(&*self.gateways))?.on(self.graph).with_options(options))
    }

    async fn look_up(self, loads: Loads, at: At, is_crowd: bool, times: impl Iterator<Item = Instant>) -> Result<()> {
        let mut client = if is_crowd { self.client_of_one_gateway() } else { self.client(true) }?;
        for due in times {
            tokio::time::sleep_until(due.into()).await;
            let left = loads.pick();
            let answer = loop {
                match client.left(left, at).await {
                    Err(Error::Unavailable(_)) if due.elapsed() < PATIENCE => client = self.client_of_one_gateway()?,
                    answer => break answer.context("a lookup failed")?,
                }
            };
            self.record.lock().reads.push(Read { latency: due.elapsed(), left, answer });
        }
        Ok(())
    }

    async fn follow_changes(self) -> Result<()> {
        let (client, mut from) = (self.client(true)?, self.newest.borrow().matching.batch);
        loop {
            let (to, changes) = match client.all_changes(from, At::AtLeast(from.next())).await {
                Err(Error::Unavailable(_)) => continue,
                answer => answer.with_context(|| format!("following the changes from batch {from} failed"))?,
            };
            let digest_change = changes.into_iter().fold(0u64, |sum, change| match change {
                Change::Added(pair) => sum.wrapping_add(digest([pair])),
                Change::Removed(pair) => sum.wrapping_sub(digest([pair])),
            });
            self.record.lock().fetches.push(Fetched { from, to, digest_change, at: Instant::now() });
            from = to;
        }
    }
}
