//! A cap under which those who wait on a client give way to newcomers.
//!
//! A queue would not do: whoever fills it and then does nothing locks everybody else out until the timeouts run out.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;

/// A fixed number of places. When all are taken, a newcomer gets the one that has been held longest. Clones share them.
#[derive(Clone)]
pub(crate) struct Places(Arc<Mutex<Holders>>);

struct Holders {
    count_max: usize,
    next_ticket: u64,
    by_ticket: BTreeMap<u64, Option<Waker>>,
}

/// One of some [`Places`], until it is dropped or lost to a newcomer.
pub(crate) struct Place {
    places: Places,
    ticket: u64,
}

impl Places {
    pub fn new(count_max: usize) -> Self {
        Self(Arc::new(Mutex::new(Holders { count_max, next_ticket: 0, by_ticket: BTreeMap::new() })))
    }

    pub fn take(&self) -> Place {
        let mut holders = self.0.lock();
        if holders.by_ticket.len() >= holders.count_max
            && let Some((_, Some(loser))) = holders.by_ticket.pop_first()
        {
            loser.wake();
        }
        Place { places: self.clone(), ticket: holders.admit(None) }
    }
}

impl Holders {
    fn admit(&mut self, waker: Option<Waker>) -> u64 {
        self.next_ticket += 1;
        self.by_ticket.insert(self.next_ticket, waker);
        self.next_ticket
    }
}

impl Place {
    /// Counts the holder as the newest, because its client has made progress.
    pub fn renew(&mut self) {
        let mut holders = self.places.0.lock();
        if let Some(waker) = holders.by_ticket.remove(&self.ticket) {
            self.ticket = holders.admit(waker);
        }
    }

    /// Ends when a newcomer has taken this place.
    pub fn lost(&self) -> impl Future<Output = ()> {
        poll_fn(|context| match self.places.0.lock().by_ticket.get_mut(&self.ticket) {
            Some(waker) => {
                *waker = Some(context.waker().clone());
                Poll::Pending
            }
            None => Poll::Ready(()),
        })
    }

    /// Does `work`, unless the place is lost first.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.lost() => None,
            done = work => Some(done),
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places.0.lock().by_ticket.remove(&self.ticket);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_newcomer_displaces_whoever_has_gone_longest_without_progress() {
        let places = Places::new(2);
        let (mut first, second) = (places.take(), places.take());
        first.renew();
        let third = places.take();
        let is_lost = |place: &Place| place.lost().now_or_never().is_some();
        assert_eq!([&first, &second, &third].map(is_lost), [false, true, false]);
        drop(third);
        let _fourth = places.take();
        assert!(!is_lost(&first));
    }
}
