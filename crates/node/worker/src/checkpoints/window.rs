//! The calls of one transfer that are on their way together: enough that no piece waits a round trip for the one before.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::RangeInclusive;
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{FuturesOrdered, StreamExt};
use roundhouse_environment::{Channel, Host};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// The speed that a window is sized for. Beyond the least size, calls go out no faster, so that their answers fit the sender's queue.
const BYTES_PER_MS: u64 = 40_000;
/// What any cell that is waiting for its contents may have on their way. That comes out of the room which it does not use yet.
pub(crate) const CELL_WINDOW_BYTES_MAX: u64 = 4 << 20;
const TURN_WAIT_MAX: Duration = Duration::from_secs(1);
/// Other traffic may keep the queues full for good.
const DRAIN_WAIT_MAX: Duration = Duration::from_millis(50);
const DRAIN_PAUSE: Duration = Duration::from_millis(1);

pub(crate) struct Window<'a, T> {
    /// Each ends with its bytes, and the time that it took.
    calls: FuturesOrdered<BoxFuture<'a, (T, u64, Duration)>>,
    ended: VecDeque<(T, u64, Duration)>,
    bytes: u64,
    /// The bounds of its size.
    pub(crate) sizes: RangeInclusive<u64>,
    round_delay: Duration,
    /// Only the quickest call counts, as a source that is busy is no reason to ask it for more.
    quickest: Option<Duration>,
    next_due: Instant,
}

impl<'a, T: 'a> Window<'a, T> {
    /// Until a call has ended, it goes by the `round_delay` that each is held for, both ways.
    pub(crate) fn new(sizes: RangeInclusive<u64>, round_delay: Duration) -> Self {
        let (calls, ended) = Default::default();
        Self { calls, ended, bytes: 0, sizes, round_delay, quickest: None, next_due: Instant::now() }
    }

    pub(crate) fn size(&self) -> u64 {
        let round_trip_ms = self.quickest.unwrap_or(2 * self.round_delay).as_millis() as u64;
        (round_trip_ms * BYTES_PER_MS).min(*self.sizes.end()).max(*self.sizes.start())
    }

    pub(crate) fn has_room(&self, bytes: u64) -> bool {
        self.bytes == 0 || self.bytes + bytes <= self.size()
    }

    /// Begins a `call` whose answer has about so many `bytes`.
    pub(crate) fn push(&mut self, bytes: u64, call: impl Future<Output = T> + Send + 'a) {
        self.bytes += bytes;
        let due = (self.bytes > *self.sizes.start()).then(|| {
            self.next_due = self.next_due.max(Instant::now()) + Duration::from_micros(1000 * bytes / BYTES_PER_MS);
            self.next_due
        });
        self.calls.push_back(Box::pin(async move {
            if let Some(due) = due {
                sleep_until(due).await;
            }
            let began = Instant::now();
            (call.await, bytes, began.elapsed())
        }));
    }

    /// Lets the calls go on, for a caller that has other work and does not wait for them yet.
    pub(crate) async fn stir(&mut self) {
        while let Poll::Ready(Some(ended)) = poll_fn(|it| Poll::Ready(self.calls.poll_next_unpin(it))).await {
            self.ended.push_back(ended);
        }
    }

    /// The answer to the oldest call.
    pub(crate) async fn next(&mut self) -> Option<T> {
        self.stir().await;
        let (answer, bytes, took) = match self.ended.pop_front() {
            Some(ended) => ended,
            None => self.calls.next().await?,
        };
        (self.bytes, self.quickest) = (self.bytes - bytes, Some(took.min(self.quickest.unwrap_or(took))));
        Some(answer)
    }
}

/// The sending end of many windows. All calls that have waited for an export are due at once, and a full queue would drop their answers.
#[derive(Default)]
pub(crate) struct Outflow(Mutex<()>);

impl Outflow {
    /// The turn to make an answer, once the network has room for it. There is none if the asker is about to give up.
    pub(crate) async fn turn(&self, host: &Host) -> Option<MutexGuard<'_, ()>> {
        let drained = async {
            let turn = self.0.lock().await;
            let deadline = Instant::now() + DRAIN_WAIT_MAX;
            while host.net().is_backed_up(Channel::Bulk) && Instant::now() < deadline {
                sleep(DRAIN_PAUSE).await;
            }
            turn
        };
        timeout(TURN_WAIT_MAX, drained).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;

    /// How long 20 MB take, and the most that were on their way.
    async fn transfer(round_trip: Duration) -> (Duration, u64) {
        const PIECE_BYTES: u64 = 100_000;
        let (began, [now, most]) = (Instant::now(), &[0, 0].map(AtomicU64::new));
        let (mut window, mut numbers) = (Window::new(8 * PIECE_BYTES..=CELL_WINDOW_BYTES_MAX, Duration::ZERO), 0..200);
        for expected in numbers.clone() {
            while window.has_room(PIECE_BYTES)
                && let Some(number) = numbers.next()
            {
                most.fetch_max(now.fetch_add(PIECE_BYTES, Relaxed) + PIECE_BYTES, Relaxed);
                window.push(PIECE_BYTES, async move {
                    tokio::time::sleep(round_trip).await;
                    number
                });
            }
            assert_eq!(window.next().await, Some(expected));
            now.fetch_sub(PIECE_BYTES, Relaxed);
        }
        (began.elapsed(), most.load(Relaxed))
    }

    #[tokio::test(start_paused = true)]
    async fn a_window_grows_with_the_round_trip_and_keeps_to_its_bounds() {
        assert_eq!(transfer(Duration::from_millis(1)).await.1, 800_000);
        let (took, most_bytes) = transfer(Duration::from_millis(300)).await;
        assert!(took < Duration::from_millis(7 * 300) && most_bytes <= CELL_WINDOW_BYTES_MAX, "{took:?}, {most_bytes}");
    }
}
