//! The text of a batch's changes, fetched once for all the subscribers of a graph.
//!
//! Subscribers that keep up all want the same changes at the same moment. Only small texts are shared, and only the newest are kept.
//! Whoever wants another fetches for itself. See journal/gateway-threads.md.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::{SinkExt, Stream, StreamExt};
use parking_lot::Mutex;
use roundhouse_model::{Batch, LayoutId};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::timeout;

use crate::Limits;
use crate::error::Error;

/// No text takes more than one part in so many of the memory, and no more than so many are being made.
const PARTS: usize = 4;
/// What a text is charged beside its bytes.
const OVERHEAD_BYTES: usize = 256;
/// The crowd is written to no more often than once in this time for each member. Those who have waited get several batches at once.
const WRITE_TIME: Duration = Duration::from_micros(50);
/// A member that takes nothing for this long loses its turn to fetch, if there is no other to be had.
const STALL: Duration = Duration::from_secs(5);

/// The graph's layout and life, the two results, and whether claims and bookmarks are wanted.
pub(super) type Which = (LayoutId, roundhouse_protocol::Life, [Batch; 2], [bool; 2]);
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
    /// For the members of the crowd that fetch for themselves.
    turns: Arc<Semaphore>,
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
        let (presses, turns) = (Semaphore::new(PARTS), Arc::new(Semaphore::new(limits.subscriptions_max.div_ceil(4))));
        Self { shelf, bytes_max: limits.editions_bytes, presses, seated, crowd, limits, turns }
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

    /// The pieces that `fetch` gives, for a member of the crowd. It is called only in a turn, and they end in `None` unless that is lost.
    pub(super) fn in_turn<S, T>(&self, fetch: impl FnOnce() -> S + Send + 'static) -> mpsc::Receiver<Option<T>>
    where
        S: Stream<Item = T> + Send,
        T: Send + 'static,
    {
        let ((mut sender, receiver), turns) = (mpsc::channel(0), self.turns.clone());
        tokio::spawn(async move {
            let _turn = turns.acquire().await;
            if sender.is_closed() {
                return;
            }
            let mut pieces = Box::pin(fetch().map(Some).chain(futures::stream::iter([None])));
            while let Some(piece) = pieces.next().await {
                let mut sending = sender.send(piece);
                loop {
                    match timeout(STALL, &mut sending).await {
                        Ok(Ok(())) => break,
                        Err(_) if turns.available_permits() > 0 => {}
                        _ => return,
                    }
                }
            }
        });
        receiver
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
    use futures::stream;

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

    #[tokio::test(start_paused = true)]
    async fn a_member_that_takes_nothing_loses_its_turn_and_can_tell() {
        let editions = editions();
        let [stalled, reading] = [(); 2].map(|()| editions.in_turn(|| stream::iter([1, 2, 3])));
        assert_eq!(reading.collect::<Vec<_>>().await, [Some(1), Some(2), Some(3), None]);
        assert_eq!(stalled.collect::<Vec<_>>().await, [Some(1)]);
    }
}
