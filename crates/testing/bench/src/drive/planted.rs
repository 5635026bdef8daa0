//! Driving the workload whose graph is a formula: loading it without keeping it, and taking up one that is loaded.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use roundhouse_client::{At, Body, Change, Claim};
use roundhouse_workload::planted::{Part, Planted, Totals};
use tokio::task::spawn_blocking;

use super::generator::Feed;
use super::senders::{Request, send_all};
use super::{Background, Session, Trail};
use crate::record::Abridged;
use crate::verify::{in_parallel, threads};

/// As many updates as leave room in a request for the largest event.
const PART_UPDATES: usize = Body::UPDATES_MAX * 7 / 8;
/// How far the stream is searched for the state in which a graph was left: over an hour at 500,000 updates a second.
const EVENTS_SOUGHT_MAX: usize = 20_000_000;
/// A storm takes one pair in this many, unless it is told otherwise.
const PAIRS_PER_STORM_PAIR: usize = 200;

impl Session {
    /// Generates the loads of these places on all cores, and sends them as fast as the cluster takes them.
    pub async fn load_planted(&self, planted: Planted, places: Range<usize>, producers: usize) -> Result<()> {
        let (queue, due) = async_channel::bounded(producers);
        let generate = move |thread: usize| {
            let mut places = places.clone().skip(thread).step_by(threads()).peekable();
            while places.peek().is_some() {
                let (mut updates, mut change) = (Vec::new(), Totals::default());
                while let Some(place) = places.next_if(|_| updates.len() < PART_UPDATES) {
                    updates.extend(planted.inserts(place..place + 1));
                    change += planted.totals(place..place + 1);
                }
                let part = Part { updates, change, ..Part::default() };
                if queue.send_blocking(request(part)).is_err() {
                    return;
                }
            }
        };
        let mut generating = Background::default();
        generating
            .spawn(async { Ok(spawn_blocking(move || drop(in_parallel(threads(), threads(), generate))).await?) });
        let progress = ProgressBar::no_length().with_style(super::progress_style("{human_pos} edges, {per_sec}")?);
        let sent = generating.during(send_all(self, due, producers, &progress)).await;
        progress.finish_and_clear();
        sent.with_context(|| format!("the load stopped after {} edges", progress.position()))
    }

    /// Sends what the run that left `trail` may not have, and puts back what it cut. `planted` must be new.
    pub async fn mend_planted(&self, mut planted: Planted, trail: Trail, producers: usize) -> Result<()> {
        let claims = self.client(false)?.all_claims(At::Latest).await?.1;
        let (queue, due) = async_channel::bounded(producers);
        let generating = spawn_blocking(move || {
            let mut updates = claims.into_iter().map(Claim::release).chain(planted.mend(trail.events, &trail.cuts));
            let parts = std::iter::repeat_with(|| Vec::from_iter(updates.by_ref().take(Body::UPDATES_MAX / 2)));
            let mut parts = parts.take_while(|updates| !updates.is_empty());
            parts.all(|updates| queue.send_blocking(request(Part { updates, ..Part::default() })).is_ok())
        });
        send_all(self, due, producers, &ProgressBar::hidden()).await?;
        generating.await?;
        self.caught_up().await.map(drop)
    }
}

/// Moves `planted` on to where its graph has `digest`, and returns its totals there.
pub fn take_up(planted: &mut Planted, digest: u64) -> Result<Totals> {
    let (count, mut totals) = (planted.place_count(), Totals::default());
    let slice = |index: usize| planted.totals(count * index / threads()..count * (index + 1) / threads());
    in_parallel(threads(), threads(), slice).into_iter().for_each(|part| totals += part);
    planted.seek(totals, digest, EVENTS_SOUGHT_MAX.min(count * 100)).context(
        "the cluster holds a graph already, and it is none that a whole load or a finished run with these \
         --edges and --seed has left",
    )
}

fn request(Part { number, after, updates, abridged, change }: Part) -> Request {
    let abridged = Some((abridged, Abridged { updates: updates.len(), change }));
    Request { due: None, updates, abridged, number, after }
}

/// The checks need the workload again when the stream is over.
impl Feed for Arc<Mutex<Planted>> {
    fn stream(&mut self, count: usize) -> Vec<Request> {
        vec![request(self.lock().stream(count))]
    }

    fn storm(&mut self, pairs: Option<usize>) -> Vec<Request> {
        let mut planted = self.lock();
        let pairs = pairs.unwrap_or(planted.place_count().div_ceil(PAIRS_PER_STORM_PAIR));
        planted.storm(pairs, PART_UPDATES).into_iter().map(request).collect()
    }

    fn finish(&mut self) -> Vec<Request> {
        self.lock().finish(PART_UPDATES).into_iter().map(request).collect()
    }

    fn hear(&mut self, change: Change) {
        let (Change::Added(pair) | Change::Removed(pair)) = change;
        self.lock().note(pair, change == Change::Added(pair));
    }
}
