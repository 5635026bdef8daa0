//! The cap on answers that have no known length: subscriptions and downloads.
//!
//! If a newcomer displaced the oldest, as under the other caps, that client would come back and displace the next. Far over
//! the cap nobody would last for a whole snapshot. So a newcomer is refused, unless some client has stalled or hung up.
//!
//! Subscriptions never end, so they may take only a part of the cap. The rest is kept for downloads.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::Duration;

use axum::body::HttpBody;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Limits;
use crate::error::Error;

/// A client has stalled once its socket has been full for this long.
const STALLED_AFTER: Duration = Duration::from_secs(5);

/// A kind of stream.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Subscription,
    Download,
}

impl Kind {
    /// `None` if `response` is no stream.
    pub fn of(response: &Response) -> Option<Self> {
        let is_endless = response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == "text/event-stream");
        response.size_hint().exact().is_none().then_some(if is_endless { Self::Subscription } else { Self::Download })
    }
}

/// The streams that are being sent.
pub(super) struct Streams {
    count_max: usize,
    subscriptions_max: usize,
    open: Mutex<Open>,
}

#[derive(Default)]
struct Open {
    last_number: u64,
    holders: BTreeMap<u64, Holder>,
}

struct Holder {
    kind: Kind,
    /// From when a newcomer may have its slot. `None` while its client keeps up.
    yields_from: Option<Instant>,
    waker: Option<Waker>,
}

/// The right to send one stream, until it is dropped or lost to a newcomer.
pub(super) struct Slot<'a> {
    streams: &'a Streams,
    number: u64,
}

impl Streams {
    pub fn within(limits: Limits) -> Self {
        Self { count_max: limits.streams_max, subscriptions_max: limits.subscriptions_max, open: Mutex::default() }
    }

    /// A slot for a new stream, or the 429 to send in its place.
    pub fn admit(&self, kind: Kind) -> Result<Slot<'_>, Error> {
        let Open { last_number, holders } = &mut *self.open.lock();
        let alike_count = holders.values().filter(|holder| holder.kind == kind).count();
        let needs_alike = kind == Kind::Subscription && alike_count >= self.subscriptions_max;
        if needs_alike || holders.len() >= self.count_max {
            let rivals = holders.iter().filter(|(_, holder)| !needs_alike || holder.kind == kind);
            let first = rivals.filter_map(|(&number, holder)| Some((holder.yields_from?, number))).min();
            let (_, loser) = first.filter(|&(from, _)| from <= Instant::now()).ok_or_else(|| {
                let message = "this gateway has as many streams as it can take: try another, or again later";
                Error::new(StatusCode::TOO_MANY_REQUESTS, "behind", message)
            })?;
            holders.remove(&loser).and_then(|loser| loser.waker).into_iter().for_each(Waker::wake);
        }
        *last_number += 1;
        holders.insert(*last_number, Holder { kind, yields_from: None, waker: None });
        Ok(Slot { streams: self, number: *last_number })
    }
}

impl Slot<'_> {
    /// `None` if it has been lost.
    fn edit(&self, change: impl FnOnce(&mut Holder)) -> Option<()> {
        self.streams.open.lock().holders.get_mut(&self.number).map(change)
    }

    /// Notes that the client has taken some bytes.
    pub fn note_progress(&self) {
        self.edit(|holder| holder.yields_from = None);
    }

    /// Notes that its socket is full.
    pub fn note_blocked(&self) {
        self.edit(|holder| _ = holder.yields_from.get_or_insert(Instant::now() + STALLED_AFTER));
    }

    /// Notes that it has closed its end.
    pub fn note_closed(&self) {
        self.edit(|holder| holder.yields_from = Some(Instant::now()));
    }

    /// Ends when a newcomer has taken this slot.
    pub fn lost(&self) -> impl Future<Output = ()> {
        poll_fn(|context| match self.edit(|holder| holder.waker = Some(context.waker().clone())) {
            Some(()) => Poll::Pending,
            None => Poll::Ready(()),
        })
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.streams.open.lock().holders.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::Kind::{Download, Subscription};
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_client_that_has_stalled_gives_way_and_only_where_that_makes_room() {
        let streams = Streams { count_max: 3, subscriptions_max: 2, open: Mutex::default() };
        let [reading, stalled, download] = [Subscription, Subscription, Download].map(|it| streams.admit(it).unwrap());
        let all = [&reading, &stalled, &download];
        let lost = || all.map(|slot| slot.lost().now_or_never().is_some());
        download.note_blocked();
        tokio::time::advance(STALLED_AFTER / 2).await;
        all.into_iter().for_each(Slot::note_blocked);
        assert!(streams.admit(Subscription).is_err() && streams.admit(Download).is_err());

        reading.note_progress();
        tokio::time::advance(STALLED_AFTER).await;
        let _subscriber = streams.admit(Subscription).unwrap();
        assert!(streams.admit(Subscription).is_err());
        assert_eq!(lost(), [false, true, false]);
        let _download = streams.admit(Download).unwrap();
        assert_eq!(lost(), [false, true, true]);
    }
}
