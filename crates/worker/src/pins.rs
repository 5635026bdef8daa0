//! Keeps a batch readable for a stream of the whole view that began in time, and is still going on.
//!
//! A view forgets by the log's orders alone, so that its checkpoints are the same everywhere. But what could be read
//! of it at one moment stays readable for whoever holds on to that, at the price of its old files. That is a pin.

use std::time::Duration;

use roundhouse_model::Batch;
use tokio::time::Instant;

/// At the cap, a stream of yet another batch has only the time that the contract promises.
const PINS_MAX: usize = 2;
/// A stream that has not been back for this long is taken to have ended. Its pin goes with the next scan.
const LEASE: Duration = Duration::from_secs(60);

/// Some batches, each with a view `V` that remembers it.
pub(crate) struct Pins<V>(Vec<Pin<V>>);

struct Pin<V> {
    batch: Batch,
    view: V,
    used_at: Instant,
}

impl<V: Clone> Pins<V> {
    pub(crate) fn new() -> Self {
        Self(Vec::new())
    }

    /// Notes that a page of `batch` was served from the current `view`, and whether more follow.
    pub(crate) fn note(&mut self, batch: Batch, view: &V, has_more: bool, now: Instant) {
        self.0.retain(|pin| pin.batch != batch && now < pin.used_at + LEASE);
        if has_more && self.0.len() < PINS_MAX {
            self.0.push(Pin { batch, view: view.clone(), used_at: now });
        }
    }

    /// The view that was pinned for `batch`, which the current one has forgotten.
    pub(crate) fn renew(&mut self, batch: Batch, now: Instant) -> Option<V> {
        self.0.retain(|pin| now < pin.used_at + LEASE);
        let pin = self.0.iter_mut().find(|pin| pin.batch == batch)?;
        pin.used_at = now;
        Some(pin.view.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
