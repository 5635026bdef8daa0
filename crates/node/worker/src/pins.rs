//! Keeps a batch readable for a stream of the whole view that began in time, and is still going on.
//!
//! A view forgets by the log's orders alone, so that its checkpoints are the same everywhere. But what could be read
//! of it at one moment stays readable for whoever holds on to that, at the price of its old files. That is a pin.
//!
//! Only the copy that made a pin has it. So pins outlast a copy that is stopped because its cell or its graph moves.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{Holding, Sender};
use tokio::time::{Instant, sleep_until};

/// At the cap, a stream of yet another batch has only the time that the contract promises.
const PINS_MAX: usize = 2;
/// A stream that has not been back for this long is taken to have ended.
const LEASE: Duration = Duration::from_secs(60);

/// How many stopped copies may leave pins on a node. Their views' memory is charged to no cell. At the cap, the oldest go.
const LEFT_MAX: usize = 4;

/// The pins of copies that have been stopped, oldest first.
pub(crate) struct LeftPins<V>(Mutex<VecDeque<LeftBy<V>>>);

type LeftBy<V> = ((LayoutId, Sender), Arc<Mutex<Pins<V>>>);

impl<V: Clone> LeftPins<V> {
    pub(crate) fn new() -> Self {
        Self(Mutex::default())
    }

    /// Keeps the `pins` of a `copy` that will serve no more reads, until their leases end.
    pub(crate) fn keep(&self, copy: (LayoutId, Sender), pins: &Arc<Mutex<Pins<V>>>) {
        let mut left = self.0.lock();
        left.push_back((copy, pins.clone()));
        left.retain(|(_, pins)| !pins.lock().held.is_empty());
        if left.len() > LEFT_MAX {
            left.pop_front();
        }
    }

    /// What `read` gets from a view that a stopped copy has pinned for `view`.
    ///
    /// Only a read that succeeds renews the lease, as nothing will ever mend a stopped copy's files.
    pub(crate) fn read<T>(&self, view: Holding, now: Instant, read: impl Fn(&V) -> Option<T>) -> Option<T> {
        let left = self.0.lock();
        let mut own = left.iter().filter(|(copy, _)| *copy == (view.measure, Sender::Cell(view.cell)));
        own.find_map(|(_, pins)| pins.lock().renew_by(view.batch, now, &read))
    }
}

/// Some batches, each with a view `V` that remembers it.
pub(crate) struct Pins<V> {
    held: Vec<Pin<V>>,
    /// Whether a task is waiting for them to expire.
    is_watched: bool,
}

struct Pin<V> {
    batch: Batch,
    view: V,
    used_at: Instant,
}

impl<V: Clone> Pins<V> {
    pub(crate) fn new() -> Self {
        Self { held: Vec::new(), is_watched: false }
    }

    /// Notes that a page of `batch` was served from the current `view`, and whether more follow.
    pub(crate) fn note(&mut self, batch: Batch, view: &V, has_more: bool, now: Instant) {
        self.held.retain(|pin| pin.batch != batch && now < pin.used_at + LEASE);
        if has_more && self.held.len() < PINS_MAX {
            self.held.push(Pin { batch, view: view.clone(), used_at: now });
        }
    }

    /// The view that was pinned for `batch`, which the current one has forgotten.
    pub(crate) fn renew(&mut self, batch: Batch, now: Instant) -> Option<V> {
        self.renew_by(batch, now, |view| Some(view.clone()))
    }

    fn renew_by<T>(&mut self, batch: Batch, now: Instant, read: impl Fn(&V) -> Option<T>) -> Option<T> {
        self.held.retain(|pin| now < pin.used_at + LEASE);
        let pin = self.held.iter_mut().find(|pin| pin.batch == batch)?;
        read(&pin.view).inspect(|_| pin.used_at = now)
    }
}

/// Drops each of `pins` when its lease ends, even if no stream ever comes again.
pub(crate) fn expire_in_time<V: Send + 'static>(pins: &Arc<Mutex<Pins<V>>>) {
    let next_end = |pins: &Weak<Mutex<Pins<V>>>| {
        let pins = pins.upgrade()?;
        let pins = &mut *pins.lock();
        pins.held.retain(|pin| Instant::now() < pin.used_at + LEASE);
        pins.is_watched = !pins.held.is_empty();
        pins.held.iter().map(|pin| pin.used_at + LEASE).min()
    };
    let (Pins { held, is_watched }, pins) = (&mut *pins.lock(), Arc::downgrade(pins));
    if !held.is_empty() && !std::mem::replace(is_watched, true) {
        tokio::spawn(async move {
            while let Some(end) = next_end(&pins) {
                sleep_until(end).await;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_model::CellId;

    use super::*;

    #[test]
    fn a_left_pin_that_cannot_be_read_hides_no_other_and_expires() {
        let view = Holding { measure: LayoutId(0), cell: CellId(0), batch: Batch(1) };
        let (left, start) = (LeftPins::new(), Instant::now());
        for name in ["damaged", "sound"] {
            let pins = Arc::new(Mutex::new(Pins::new()));
            pins.lock().note(view.batch, &name, true, start);
            left.keep((view.measure, Sender::Cell(view.cell)), &pins);
        }
        assert_eq!(left.read(view, start + LEASE / 2, |&name| (name == "sound").then_some(name)), Some("sound"));
        assert_eq!(left.read(view, start + LEASE, |&name| Some(name)), Some("sound"));
        assert_eq!(left.read(view, start + LEASE * 3 / 2, |_| None::<()>), None);
        assert_eq!(left.read(view, start + LEASE * 2, |&name| Some(name)), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_pin_goes_even_if_nobody_reads_again() {
        let (pins, view) = (Arc::new(Mutex::new(Pins::new())), Arc::new(()));
        for batch in [1, 2] {
            pins.lock().note(Batch(batch), &view, true, Instant::now());
            expire_in_time(&pins);
            tokio::time::sleep(LEASE * 3 / 4).await;
            assert_eq!(Arc::strong_count(&view), 2);
        }
        tokio::time::sleep(LEASE / 2).await;
        assert_eq!(Arc::strong_count(&view), 1);
    }

    #[test]
    fn a_pin_lasts_while_its_stream_comes_back_and_only_so_many_are_kept() {
        let (mut pins, start) = (Pins::new(), Instant::now());
        for (batch, view) in [(1, 'a'), (2, 'b'), (3, 'c')] {
            pins.note(Batch(batch), &view, true, start);
        }
        let mut renew = |batch, halves: u32| pins.renew(Batch(batch), start + LEASE / 2 * halves);
        assert_eq!([renew(3, 0), renew(1, 1), renew(1, 2), renew(2, 2)], [None, Some('a'), Some('a'), None]);

        pins.note(Batch(4), &'d', true, start + LEASE);
        pins.note(Batch(4), &'e', false, start + LEASE);
        assert_eq!(pins.renew(Batch(4), start + LEASE), None);
    }
}
