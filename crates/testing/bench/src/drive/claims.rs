//! Dispatchers who book the newest pairs by claims, at a fixed rate, and release them later.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use roundhouse_client::{At, Batch, Body, Change, Claim, ClaimOutcome, ClaimTerms, Client, Pair, Producer};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, sleep_until};

use super::{Background, Pace, Session};
use crate::args::ClaimArgs;
use crate::record::{Booking, Sent};

/// A pair counts as just published for this long after its change was fetched.
const JUST_PUBLISHED: Duration = Duration::from_secs(1);
/// Unless a share of the pairs is to stay claimed, as many do as are made in this time, up to a quarter of all.
const HOLD: Duration = Duration::from_secs(2);
const RELEASE_EVERY: Duration = Duration::from_millis(100);
/// In one request. Their lines can be longer than an insert's.
const RELEASES_MAX: usize = Body::UPDATES_MAX / 2;
/// How many claims are in flight while that share is claimed, before the stream.
const FIRST_CLAIMS_AT_ONCE: usize = 2_000;
/// The most claims of a tick in one request, which every batch takes on nodes of 256 MiB.
const LISTED_MAX: usize = 1_000;
/// The open files that are left for all but readers and claims.
const OTHER_FILES: usize = 1_000;
/// A claim that is kept waiting is sent to so many gateways at once.
const FILES_PER_CLAIM: usize = 3;

/// How many claims may be in flight beside so many readers. Without a limit, a few seconds with no result would leave the
/// writers no open file.
fn in_flight_max(reader_count: usize) -> usize {
    let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
    (files.saturating_sub(reader_count + OTHER_FILES) / FILES_PER_CLAIM).clamp(256, Semaphore::MAX_PERMITS)
}

/// What the dispatchers know together, so that they do not race each other.
#[derive(Default)]
struct Desk {
    published: FxHashMap<u64, u64>,
    /// Pairs that may be free to claim, the newest last, with the time at which each was fetched as a change.
    offers: Vec<(Pair, Option<Instant>)>,
    /// The loads that are being claimed, or are held.
    busy: FxHashSet<u64>,
    /// Claims that were granted and not released, oldest first. Some have ended with their edge.
    held: VecDeque<Claim>,
    claim_count: u64,
    idle: Vec<Producer>,
}

impl Desk {
    fn hear(&mut self, changes: &[Change], at: Option<Instant>) {
        for &change in changes {
            match change {
                Change::Removed((left, _)) => _ = self.published.remove(&left),
                Change::Added((left, right)) => {
                    self.published.insert(left, right);
                    self.offers.push(((left, right), at));
                }
            }
        }
        // Pairs may come faster than they are claimed, and for a whole day.
        if self.offers.len() > 2 * self.published.len() {
            self.offers.drain(..self.offers.len() - self.published.len());
        }
    }

    /// A claim on the newest pair that nobody has, with an owner of its own, and whether that is just published.
    fn next_claim(&mut self) -> Option<(Claim, bool)> {
        loop {
            let ((left, right), at) = self.offers.pop()?;
            if self.published.get(&left) == Some(&right) && self.busy.insert(left) {
                self.claim_count += 1;
                let is_just_published = at.is_some_and(|at| at.elapsed() < JUST_PUBLISHED);
                return Some((Claim { left, right, owner: self.claim_count }, is_just_published));
            }
        }
    }
}

/// The dispatchers of a run.
#[derive(Clone)]
pub struct Dispatchers {
    session: Session,
    client: Client,
    desk: Arc<Mutex<Desk>>,
}

impl Dispatchers {
    /// They know the published `pairs`, and follow the `news` from now on.
    pub(super) fn start(
        session: &Session,
        pairs: &[Change],
        mut news: mpsc::UnboundedReceiver<Arc<Vec<Change>>>,
        background: &mut Background,
    ) -> Result<Self> {
        let desk = Arc::new(Mutex::new(Desk::default()));
        desk.lock().hear(pairs, None);
        let listening = desk.clone();
        background.spawn(async move {
            while let Some(changes) = news.recv().await {
                listening.lock().hear(&changes, Some(Instant::now()));
            }
            Ok(())
        });
        Ok(Self { session: session.clone(), client: session.client(false)?, desk })
    }

    /// Gives all claims a duration from now on. The task that this returns notes the batches' times for ever.
    pub fn make_offers_of(self, offer_ms: u32) -> impl Future<Output = Result<()>> {
        self.session.record.lock().offer_ms = Some(offer_ms);
        async move {
            loop {
                self.note_times().await?;
                sleep(RELEASE_EVERY).await;
            }
        }
    }

    /// Notes the times of the batches through the newest result, if claims run out.
    pub async fn note_times(&self) -> Result<()> {
        let newest = self.session.newest.borrow().matching.batch;
        let first = match &*self.session.record.lock() {
            record if record.offer_ms.is_none() => return Ok(()),
            record => record.times_ms.last_key_value().map_or(newest, |(last, _)| last.next()),
        };
        for batch in (first.0..=newest.0).map(Batch) {
            let time_ms = self.client.batch_time_ms(batch).await?;
            self.session.record.lock().times_ms.insert(batch, time_ms);
        }
        Ok(())
    }

    /// Claims `share` of the pairs, as fast as the cluster takes that.
    pub async fn claim_share(&self, share: f64) -> Result<()> {
        let (mut tasks, count) = (Background::default(), (self.desk.lock().published.len() as f64 * share) as usize);
        for first in 0..FIRST_CLAIMS_AT_ONCE.min(count) {
            let dispatchers = self.clone();
            tasks.spawn(async move {
                for _ in (first..count).step_by(FIRST_CLAIMS_AT_ONCE) {
                    dispatchers.clone().claim(Instant::now(), 1, false).await?;
                }
                Ok(())
            });
        }
        tasks.finish().await
    }

    /// Claims and releases for as long as the stream lasts. Each claim is due at a fixed time, from which its latency counts.
    pub async fn book(&self, args: &ClaimArgs, reader_count: usize, pace: Pace) -> Result<()> {
        let turns = Arc::new(Semaphore::new(in_flight_max(reader_count)));
        let (mut tasks, claims_per_s) = (Background::default(), args.claims.unwrap_or_default() as f64);
        tasks.spawn(self.clone().release(claims_per_s, args.claimed_share, pace.start + pace.duration));
        let (total, is_listed) = ((claims_per_s * pace.duration.as_secs_f64()) as usize, args.claim_tick.is_some());
        let per_tick = args.claim_tick.map_or(1, |tick| ((claims_per_s * tick.as_secs_f64()).round() as usize).max(1));
        for first in (0..total).step_by(per_tick) {
            let (due, end) =
                (pace.start + Duration::from_secs_f64(first as f64 / claims_per_s), total.min(first + per_tick));
            sleep_until(due.into()).await;
            tasks.reap()?;
            for count in (first..end).step_by(LISTED_MAX).map(|from| LISTED_MAX.min(end - from)) {
                let (turn, claim) = (turns.clone().acquire_owned().await?, self.clone().claim(due, count, is_listed));
                tasks.spawn(async move { claim.await.map(|()| drop(turn)) });
            }
        }
        tasks.finish().await
    }

    /// Leaves the cluster without claims, for the next run. This is not recorded.
    pub async fn release_all(&self) -> Result<()> {
        let releases: Vec<_> = self.desk.lock().held.drain(..).map(Claim::release).collect();
        let mut producer = self.client.producer();
        for updates in releases.chunks(RELEASES_MAX) {
            let receipt = producer.send(self.session.graph, updates).await.context("a release failed")?;
            self.client.matching(At::showing(receipt)).await?;
        }
        Ok(())
    }

    /// Makes `count` claims in one request, which must be a list for more than one.
    async fn claim(self, due: Instant, count: usize, is_listed: bool) -> Result<()> {
        let claims: Vec<_> = (0..count).map_while(|_| self.desk.lock().next_claim()).collect();
        let Some(&(first, _)) = claims.first() else { return Ok(()) };
        let mut producer = self.desk.lock().idle.pop().unwrap_or_else(|| self.client.producer());
        let terms = ClaimTerms { ttl_ms: self.session.record.lock().offer_ms, ..ClaimTerms::default() };
        let outcomes = if is_listed {
            let list = Vec::from_iter(claims.iter().map(|(claim, _)| claim.listed(terms)));
            let answer = producer.claim_many(self.session.graph, &list).await.context("a list of claims failed")?;
            let (batch, outcomes) = (answer.batch, answer.outcomes.into_iter());
            outcomes.map(|it| ClaimOutcome { batch, granted: it.granted, reason: it.reason, held: it.held }).collect()
        } else {
            vec![producer.claim_with(self.session.graph, first, terms).await.context("a claim failed")?]
        };
        ensure!(outcomes.len() == claims.len(), "{} claims got {} outcomes", claims.len(), outcomes.len());
        let latency = due.elapsed();
        self.desk.lock().idle.push(producer);
        for ((claim, is_just_published), outcome) in claims.into_iter().zip(outcomes) {
            self.session.record.lock().bookings.push(Booking { due, latency, claim, is_just_published, outcome });
            match outcome.granted {
                true => self.desk.lock().held.push_back(claim),
                false => _ = self.desk.lock().busy.remove(&claim.left),
            }
        }
        Ok(())
    }

    /// Releases the oldest claims while more are held than is wanted.
    async fn release(self, claims_per_s: f64, share: f64, end: Instant) -> Result<()> {
        let mut producer = self.client.producer();
        let count_max = ((2.0 * claims_per_s * RELEASE_EVERY.as_secs_f64()).ceil() as usize).min(RELEASES_MAX);
        while Instant::now() < end {
            sleep(RELEASE_EVERY).await;
            let result = self.session.newest.borrow().matching;
            let size = result.size as f64;
            let wanted = (size * share).max((claims_per_s * HOLD.as_secs_f64()).min(size / 4.0));
            let offer_ms = self.session.record.lock().offer_ms;
            // Offers end in the order in which they were made, so those that the result does not count are the oldest.
            let ended_count = self.desk.lock().held.len().saturating_sub(result.claimed as usize);
            let count =
                if offer_ms.is_some() { ended_count } else { count_max.min((result.claimed as f64 - wanted) as usize) };
            let claims: Vec<Claim> = (0..count).map_while(|_| self.desk.lock().held.pop_front()).collect();
            if claims.is_empty() {
                continue;
            }
            if offer_ms.is_none() {
                let (due, updates) = (Instant::now(), Vec::from_iter(claims.iter().map(|claim| claim.release())));
                let receipt = producer.send(self.session.graph, &updates).await.context("a release failed")?;
                self.session.record.lock().sent.push(Sent {
                    due,
                    saved: Instant::now(),
                    receipt,
                    updates,
                    abridged: None,
                });
            }
            let mut desk = self.desk.lock();
            for Claim { left, right, .. } in claims {
                desk.busy.remove(&left);
                desk.offers.push(((left, right), None));
            }
        }
        Ok(())
    }
}
