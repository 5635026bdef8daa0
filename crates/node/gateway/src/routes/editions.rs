//! The text of a batch's changes, fetched once for all the subscribers of a graph.
//!
//! Subscribers that keep up all want the same changes at the same moment. Only small texts are shared, and only the newest are kept.
//! Whoever wants another fetches for itself. See journal/gateway-threads.md.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use roundhouse_model::{Batch, LayoutId};
use tokio::sync::{OnceCell, Semaphore, watch};
use tokio::time::timeout;

use crate::Limits;
use crate::error::Error;
use crate::lines::Lines;

/// No text takes more than one part in so many of the memory, and no more than so many are being made.
const PARTS: usize = 4;
/// What a text is charged beside its bytes.
const OVERHEAD_BYTES: usize = 256;
/// The crowd is written to no more often than once in this time for each member. Those who have waited get several batches at once.
const WRITE_TIME: Duration = Duration::from_micros(50);
/// How often it is looked whether a member that has a turn is waiting for its client.
const LOOK_PAUSE: Duration = Duration::from_millis(100);

/// The graph's layout and life, the two results, and whether claims and bookmarks are wanted.
pub(super) type Which = (LayoutId, roundhouse_protocol::Life, [Batch; 2], [bool; 2]);
/// A text, piece by piece.
pub(super) type Pieces = stream::BoxStream<'static, Result<Vec<u8>, Error>>;
/// It has `None` if the text is too long.
type Edition = Arc<OnceCell<Result<Option<Bytes>, Error>>>;

pub(crate) struct Editions {
    shelf: Mutex<Shelf>,
    bytes_max: usize,
    presses: Semaphore,
    /// The subscribers that have a stream's memory, and those beyond them: the *crowd*.
    seated: Arc<AtomicUsize>,
    crowd: Arc<AtomicUsize>,
    limits: Limits,
    /// For the members of the crowd that fetch changes for themselves, and apart from that for snapshots.
    turns: [Arc<Semaphore>; 2],
    /// For those that make a piece of a text of their own.
    makers: Arc<Lines>,
}

#[derive(Default)]
struct Shelf {
    editions: BTreeMap<Which, Edition>,
    /// The oldest first, each with its charge.
    charges: VecDeque<(Which, usize)>,
    bytes: usize,
}

/// One subscriber's place.
pub(super) struct Admission {
    count: Arc<AtomicUsize>,
    pub is_in_crowd: bool,
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Editions {
    pub fn within(limits: Limits) -> Self {
        let (shelf, seated, crowd) = Default::default();
        let (presses, turn_count) = (Semaphore::new(PARTS), limits.subscriptions_max.div_ceil(4));
        let (turns, makers) =
            ([turn_count; 2].map(|count| Arc::new(Semaphore::new(count))), Arc::new(Lines::new(turn_count)));
        Self { shelf, bytes_max: limits.editions_bytes, presses, seated, crowd, limits, turns, makers }
    }

    /// The server may still refuse it. The crowd's turns take a quarter of the memory for subscriptions.
    pub(super) fn admit(&self) -> Admission {
        let is_in_crowd = self.seated.load(Ordering::Relaxed) >= self.limits.subscriptions_max / 4 * 3
            && self.crowd.load(Ordering::Relaxed) < self.limits.crowd_max;
        let count = if is_in_crowd { &self.crowd } else { &self.seated }.clone();
        count.fetch_add(1, Ordering::Relaxed);
        Admission { count, is_in_crowd }
    }

    /// How long a member of the crowd rests after each write.
    pub(super) fn rest(&self) -> Duration {
        WRITE_TIME * self.crowd.load(Ordering::Relaxed) as u32
    }

    /// Whether the text of `which` is at hand.
    pub(super) fn has(&self, which: Which) -> bool {
        self.shelf.lock().editions.get(&which).is_some_and(|edition| edition.initialized())
    }

    /// The text of `which`, unless it cannot be shared. The first to ask for it reads it from the pieces that `fetch` gives.
    pub(super) async fn get<S>(&self, which: Which, fetch: impl FnOnce() -> S) -> Result<Option<Bytes>, Error>
    where
        S: Stream<Item = Result<Vec<u8>, Error>>,
    {
        if self.seated.load(Ordering::Relaxed) + self.crowd.load(Ordering::Relaxed) < 2 {
            return Ok(None);
        }
        let known = self.shelf.lock().editions.get(&which).cloned();
        let (edition, _press) = match known {
            Some(edition) => (edition, None),
            None => {
                let Ok(press) = self.presses.try_acquire() else { return Ok(None) };
                let shelf = &mut *self.shelf.lock();
                let edition = shelf.editions.entry(which).or_default().clone();
                shelf.charge(which, OVERHEAD_BYTES, self.bytes_max);
                (edition, Some(press))
            }
        };
        if let Some(text) = edition.get() {
            return text.clone();
        }
        let print = || async {
            let text = self.collect(fetch()).await;
            match &text {
                Ok(text) => self.shelf.lock().charge(which, text.as_ref().map_or(0, Bytes::len), self.bytes_max),
                Err(_) => drop(self.shelf.lock().editions.remove(&which)),
            }
            text
        };
        Box::pin(edition.get_or_init(print)).await.clone()
    }

    async fn collect(&self, pieces: impl Stream<Item = Result<Vec<u8>, Error>>) -> Result<Option<Bytes>, Error> {
        let (mut pieces, mut text) = (std::pin::pin!(pieces), Vec::new());
        while let Some(piece) = pieces.next().await.transpose()? {
            if text.len() + piece.len() > self.bytes_max / PARTS {
                return Ok(None);
            }
            text.extend(piece);
        }
        Ok(Some(text.into_boxed_slice().into()))
    }

    /// The same `fetch` for a member of the crowd. Making a piece takes memory, so only a few are made at once.
    pub(super) fn piecewise<F>(&self, graph: LayoutId, fetch: F) -> impl FnOnce() -> Pieces + use<F>
    where
        F: FnOnce() -> Pieces,
    {
        let next = move |(mut pieces, makers): (Pieces, Arc<Lines>)| async move {
            let maker = makers.take(Some(graph), 1).await;
            let piece = pieces.next().await?;
            drop(maker);
            Some((piece, (pieces, makers)))
        };
        let makers = self.makers.clone();
        move || stream::unfold((fetch(), makers), next).boxed()
    }

    /// The pieces that `fetch` gives, for a member of the crowd. It is called only in a turn.
    ///
    /// If thousands shared the gateway evenly, none would have its text before that expired. But a member that is found to wait for
    /// its client gives its turn up, and goes on without one.
    pub(super) fn in_turn<S, F>(&self, is_snapshot: bool, fetch: F) -> impl Stream<Item = S::Item> + use<S, F>
    where
        S: Stream + Unpin,
        F: FnOnce() -> S,
    {
        let turns = self.turns[usize::from(is_snapshot)].clone();
        let begin = async move {
            let turn = turns.acquire_owned().await;
            let ((is_fetching, mut news), mut pieces) = (watch::channel(true), fetch());
            tokio::spawn(async move {
                while timeout(LOOK_PAUSE, news.wait_for(|_| false)).await.is_err() && *news.borrow() {}
                drop(turn);
            });
            stream::poll_fn(move |context| {
                let piece = pieces.poll_next_unpin(context);
                is_fetching.send_replace(piece.is_pending());
                piece
            })
        };
        begin.flatten_stream()
    }
}

impl Shelf {
    fn charge(&mut self, which: Which, bytes: usize, bytes_max: usize) {
        self.charges.push_back((which, bytes));
        self.bytes += bytes;
        while self.bytes > bytes_max
            && let Some((oldest, bytes)) = self.charges.pop_front()
        {
            self.editions.remove(&oldest);
            self.bytes -= bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    fn editions() -> Editions {
        Editions::within(Limits {
            editions_bytes: 4_000,
            subscriptions_max: 4,
            crowd_max: 2,
            ..Limits::within(8 << 20)
        })
    }

    #[tokio::test]
    async fn subscribers_share_one_fetch_of_a_short_text_for_as_long_as_it_is_among_the_newest() {
        let (editions, fetch_count) = (editions(), AtomicUsize::new(0));
        let admissions = [(); 6].map(|()| editions.admit());
        assert_eq!(admissions.each_ref().map(|it| it.is_in_crowd), [false, false, false, true, true, false]);
        let get = async |batch, bytes| {
            let fetch = || {
                fetch_count.fetch_add(1, Ordering::Relaxed);
                stream::iter([bytes, 1]).then(async |bytes| {
                    tokio::task::yield_now().await;
                    Ok(vec![0; bytes])
                })
            };
            let text =
                editions.get((LayoutId(0), Default::default(), [batch - 1, batch].map(Batch), [false; 2]), fetch).await;
            (text.ok().unwrap().map(|text| text.len()), fetch_count.load(Ordering::Relaxed))
        };
        assert_eq!(join_all([1; 5].map(|batch| get(batch, 900))).await, [(Some(901), 1); 5]);
        assert_eq!([get(2, 1_000).await, get(2, 1_000).await], [(None, 2); 2]);
        for batch in 3..6 {
            get(batch, 900).await;
        }
        assert_eq!([get(5, 900).await, get(1, 900).await], [(Some(901), 5), (Some(901), 6)]);
    }

    /// Expected to fail: see journal/bugs/slow-subscribers-stop-a-fast-one.md.
    #[tokio::test]
    #[should_panic = "each must fetch it"]
    async fn subscribers_share_one_fetch_of_a_long_text() {
        let editions = editions();
        let _admissions = [(); 2].map(|()| editions.admit());
        let which = (LayoutId(0), Default::default(), [1, 2].map(Batch), [false; 2]);
        let text = editions.get(which, || stream::iter([Ok(vec![0; 5_000])])).await;
        assert!(text.ok().flatten().is_some(), "each must fetch it for itself");
    }

    #[tokio::test(start_paused = true)]
    async fn members_take_turns_for_long_texts_but_a_slow_one_holds_nobody_up_and_loses_nothing() {
        let (editions, began) = (editions(), tokio::time::Instant::now());
        let second = || tokio::time::sleep(Duration::from_secs(1));
        let read = async |is_slow: bool| {
            let pieces = editions.in_turn(true, || stream::iter(0..10).then(|it| second().map(move |()| it)).boxed());
            let (mut pieces, mut count) = (pieces.boxed(), 0);
            while pieces.next().await.is_some() {
                count += 1;
                join_all(is_slow.then(second)).await;
            }
            (count, began.elapsed().as_secs())
        };
        assert_eq!(join_all([true, false, false].map(read)).await, [(10, 20), (10, 11), (10, 21)]);
    }
}
