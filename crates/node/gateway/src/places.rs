//! A cap under which those who wait on a client give way to newcomers.
//!
//! A queue would not do: whoever fills it and then does nothing locks everybody else out until the timeouts run out.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;

/// Every client is anonymous at first, so this fraction of a cap is theirs on top of it, or none could ever get in.
pub(crate) const ANONYMOUS_SHARE: usize = 8;

/// Whether a connection has shown a token. Where there are no tokens, all are trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trust {
    Anonymous,
    Trusted,
}

/// Entries by trust and age, and the rule for who gives way: an anonymous one never displaces a trusted one.
pub(crate) struct Seniority<T> {
    next_number: usize,
    /// By ticket, and so the oldest first. A ticket's lowest bit is its trust.
    entries: [BTreeMap<usize, T>; 2],
}

impl<T> Seniority<T> {
    pub fn new() -> Self {
        Self { next_number: 0, entries: [BTreeMap::new(), BTreeMap::new()] }
    }

    /// Adds the newest entry, and returns its ticket.
    pub fn insert(&mut self, trust: Trust, entry: T) -> usize {
        self.next_number += 1;
        let ticket = 2 * self.next_number + trust as usize;
        self.entries[trust as usize].insert(ticket, entry);
        ticket
    }

    pub fn get_mut(&mut self, ticket: usize) -> Option<&mut T> {
        self.entries[ticket % 2].get_mut(&ticket)
    }

    pub fn remove(&mut self, ticket: usize) -> Option<T> {
        self.entries[ticket % 2].remove(&ticket)
    }

    /// Removes the next entry that must give way under a cap of `count_max`, if any must.
    pub fn displace(&mut self, count_max: usize) -> Option<T> {
        let [anonymous, trusted] = &mut self.entries;
        let anonymous_max = count_max.saturating_sub(trusted.len()).max(count_max.div_ceil(ANONYMOUS_SHARE));
        let crowded = [(trusted, count_max), (anonymous, anonymous_max)];
        let (entries, _) = crowded.into_iter().find(|(entries, count_max)| entries.len() > *count_max)?;
        entries.pop_first().map(|(_, entry)| entry)
    }
}

/// A fixed number of places. When all are taken, a newcomer gets the one that has been held longest. Clones share them.
#[derive(Clone)]
pub(crate) struct Places(Arc<Mutex<Holders>>);

struct Holders {
    count_max: usize,
    wakers: Seniority<Option<Waker>>,
}

/// One of some [`Places`], until it is dropped or lost to a newcomer.
pub(crate) struct Place {
    places: Places,
    ticket: usize,
}

impl Places {
    pub fn new(count_max: usize) -> Self {
        Self(Arc::new(Mutex::new(Holders { count_max, wakers: Seniority::new() })))
    }

    /// A place for a client that has passed the guard.
    pub fn take(&self) -> Place {
        self.take_as(Trust::Trusted)
    }

    pub fn take_as(&self, trust: Trust) -> Place {
        Place { places: self.clone(), ticket: self.0.lock().admit(trust, None) }
    }
}

impl Holders {
    fn admit(&mut self, trust: Trust, waker: Option<Waker>) -> usize {
        let ticket = self.wakers.insert(trust, waker);
        while let Some(loser) = self.wakers.displace(self.count_max) {
            loser.into_iter().for_each(Waker::wake);
        }
        ticket
    }
}

impl Place {
    /// Counts the holder as the newest, because its client has made progress.
    pub fn renew(&mut self, trust: Trust) {
        let mut holders = self.places.0.lock();
        if let Some(waker) = holders.wakers.remove(self.ticket) {
            self.ticket = holders.admit(trust, waker);
        }
    }

    /// Ends when a newcomer has taken this place.
    pub fn lost(&self) -> impl Future<Output = ()> {
        poll_fn(|context| match self.places.0.lock().wakers.get_mut(self.ticket) {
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
        self.places.0.lock().wakers.remove(self.ticket);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn is_lost(place: &Place) -> bool {
        place.lost().now_or_never().is_some()
    }

    #[test]
    fn a_newcomer_displaces_whoever_has_gone_longest_without_progress() {
        let places = Places::new(2);
        let (mut first, second) = (places.take(), places.take());
        first.renew(Trust::Trusted);
        let third = places.take();
        assert_eq!([&first, &second, &third].map(is_lost), [false, true, false]);
        drop(third);
        let _fourth = places.take();
        assert!(!is_lost(&first));
    }

    #[test]
    fn the_anonymous_displace_only_each_other_until_they_show_a_token() {
        let places = Places::new(2);
        let [first, second] = [places.take(), places.take()];
        let [third, mut fourth] = [places.take_as(Trust::Anonymous), places.take_as(Trust::Anonymous)];
        assert_eq!([&first, &second, &third, &fourth].map(is_lost), [false, false, true, false]);
        fourth.renew(Trust::Trusted);
        assert_eq!([&first, &second, &fourth].map(is_lost), [true, false, false]);
    }
}
