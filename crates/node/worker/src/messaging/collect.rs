//! Waiting for a round's messages, and asking again for those that `retransmit` finds overdue.
//!
//! A round cannot end before all of its messages have come, so waking for each one would waste CPU. A cell therefore *hushes* their
//! senders: it tells the network which messages it awaits, and need not be woken before the last of them has arrived.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roundhouse_environment::{Disk, Hushed};
use roundhouse_model::CellId;
use roundhouse_protocol::{LayoutPlacement, Message, Resend, Resent, Route, Sender, Stage, Stamp};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::mailbox::{EarlyBytes, Mailbox, Waiting};
use super::overflow::Overflow;
use super::plane::Plane;
use super::post::GRACE;
use super::prefetch::Prefetches;
use super::retransmit::{Ask, Delays, Retransmit};
use super::round_trip::RoundTrip;
use crate::handle::CopyHandle;
use crate::shared::Shared;

/// An answer is still taken this late, although another copy has long been asked.
const RESEND_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a replica that gives way waits before a job on a fast network. It is within the time that the first waits for its word.
const JOB_LAG: Duration = Duration::from_millis(15);

/// The messages that have reached one copy of a cell.
pub(crate) struct Inbox {
    mailbox: Mutex<Mailbox>,
    overflow: Mutex<Overflow>,
    /// The last missing message has come, or one has turned out to be lost.
    news: Notify,
    /// Whether the network awaits the missing messages. Then any of them is news, as it must not be awaited again.
    is_hushing: AtomicBool,
    round_trip: Mutex<RoundTrip>,
}

impl Inbox {
    pub(crate) fn new(first: Stamp, node_early_bytes: EarlyBytes, disk: Arc<dyn Disk>) -> Self {
        Self {
            mailbox: Mutex::new(Mailbox::new(first, node_early_bytes)),
            overflow: Mutex::new(Overflow::new(disk)),
            news: Notify::new(),
            is_hushing: AtomicBool::default(),
            round_trip: Mutex::default(),
        }
    }

    /// Takes messages that may be opened at `ready_at`, and word of how far their sender has got.
    pub(crate) fn put(
        &self,
        from: Sender,
        newest: Option<Stamp>,
        messages: impl IntoIterator<Item = Message>,
        ready_at: Instant,
    ) {
        let mut mailbox = self.mailbox.lock();
        let missed_count = mailbox.missing().len();
        newest.inspect(|&stamp| mailbox.hear(from, stamp));
        let wanted = mailbox.wanted();
        for (from, evicted) in messages.into_iter().flat_map(|message| mailbox.put(from, message, ready_at)) {
            self.overflow.lock().keep(wanted, from, evicted);
        }
        let missing_count = mailbox.missing().len();
        let is_awaited = missing_count == 0 || self.is_hushing.load(Ordering::Relaxed);
        if (missing_count < missed_count && is_awaited) || mailbox.has_lost(from) {
            self.news.notify_one();
        }
    }

    /// Begins to wait for the messages that `senders` sent at `stamp`.
    fn want(&self, stamp: Stamp, senders: &[Sender]) {
        let mut mailbox = self.mailbox.lock();
        mailbox.want(stamp, senders);
        for (from, Waiting { message, ready_at }) in self.overflow.lock().take(stamp) {
            mailbox.put(from, message, ready_at);
        }
    }

    /// The latest stamp that some copy of `from` is known to have sent.
    pub(super) fn heard(&self, from: Sender) -> Option<Stamp> {
        self.mailbox.lock().heard(from)
    }

    /// The stamp of the messages that the copy needs now.
    pub(super) fn wanted(&self) -> Stamp {
        self.mailbox.lock().wanted()
    }

    /// Whether the copy is replaying, as far as `from` shows.
    pub(super) fn is_far_behind(&self, from: Sender) -> bool {
        self.mailbox.lock().far_ahead().any(|sender| sender == from)
    }

    /// Whether the copy is waiting for a message of `from`.
    pub(super) fn is_missing(&self, from: Sender) -> bool {
        self.mailbox.lock().missing().any(|sender| sender == from)
    }
}

/// Takes one copy's messages out of its inbox.
pub(crate) struct Collector<'a> {
    shared: &'a Arc<Shared>,
    handle: &'a Arc<CopyHandle>,
    cell: CellId,
    retransmit: Retransmit,
    prefetches: Prefetches,
    plane: Plane,
    hushed: Vec<Hushed>,
    /// Whether a peer replica had sent its part of the last round when that ended here.
    has_leading_replica: bool,
}

impl<'a> Collector<'a> {
    pub(crate) fn new(shared: &'a Arc<Shared>, handle: &'a Arc<CopyHandle>, cell: CellId) -> Self {
        let (retransmit, prefetches, plane, hushed, has_leading_replica) = Default::default();
        Self { shared, handle, cell, retransmit, prefetches, plane, hushed, has_leading_replica }
    }

    /// The bodies of the messages that `senders` sent at `stamp`, however long that takes.
    pub(crate) async fn receive(&mut self, stamp: Stamp, senders: &[Sender]) -> Vec<Bytes> {
        let inbox = &self.handle.inbox;
        inbox.want(stamp, senders);
        self.retransmit.begin(Instant::now());
        self.prefetches.tidy();
        self.plane.refresh(self.shared, self.handle);
        let (bodies, ready_at) = loop {
            if let Some(taken) = inbox.mailbox.lock().take() {
                break taken;
            }
            self.retransmit.cut_off = self.shared.cut_off(self.handle.measure, senders);
            let look_again_at = self.retransmit_missing();
            // A page is a single message, and an answer may come from any copy.
            self.hush(matches!(stamp.stage, Stage::Round(_)) && !self.retransmit.has_asked());
            let overdue = async {
                sleep_until(look_again_at).await;
                if stamp.stage == Stage::Page(0) {
                    self.shared.stirring().await;
                    self.shared.until_idle(self.handle.measure, stamp.after, false).await;
                }
            };
            tokio::select! {
                biased;
                () = self.reassigned(senders), if self.retransmit.has_asked() => self.retransmit.hurry(),
                () = inbox.news.notified() => {}
                () = overdue => {}
            }
        };
        let lag = self.lag(stamp);
        if let Some(ready_at) = ready_at.map(|at| at + lag).filter(|&at| at > Instant::now()) {
            self.hush(false);
            sleep_until(ready_at).await;
        }
        // No message is of use during the step that follows.
        self.hush(true);
        bodies
    }

    /// How long to leave the messages of `stamp` unopened.
    ///
    /// A result needs only one replica of each cell. If all work at once on too few cores, each takes twice as long. So the others work
    /// while the first ones wait: for the next batch or, if messages are held, for those. The time counts from a message's arrival, so
    /// a replica that is behind does not wait.
    fn lag(&mut self, stamp: Stamp) -> Duration {
        if let Stage::Round(_) = stamp.stage {
            self.has_leading_replica = self.handle.peer_replica.is_just_past(stamp);
        }
        match stamp.stage {
            _ if !self.plane.gives_way || !self.has_leading_replica => Duration::ZERO,
            _ if !self.plane.is_paired => self.shared.round_delay / 2,
            Stage::Page(_) => JOB_LAG,
            // These come from replicas that have waited too.
            _ => Duration::ZERO,
        }
    }

    /// Returns once the placement has other copies for one of `senders`.
    async fn reassigned(&self, senders: &[Sender]) {
        let copies = || {
            let of_all = |placement: &LayoutPlacement| {
                Vec::from_iter(senders.iter().flat_map(|&it| placement.copies(it)).copied())
            };
            self.shared.with_placement(self.handle.measure, of_all)
        };
        let (known, mut placements) = (copies(), self.shared.placement.clone());
        while copies() == known {
            if placements.changed().await.is_err() {
                std::future::pending().await
            }
        }
    }

    /// Asks for the messages that are overdue. Returns when to look again.
    fn retransmit_missing(&mut self) -> Instant {
        let inbox = &self.handle.inbox;
        let delays = Delays { network: inbox.round_trip.lock().estimate(), held: self.shared.round_delay };
        let (asks, next) = self.retransmit.plan(&inbox.mailbox.lock(), Instant::now(), delays);
        for ask in asks {
            if self.prefetches.answer(self.handle, &ask) {
                continue;
            }
            if inbox.is_far_behind(ask.from) && delays.network + delays.held >= GRACE {
                self.prefetches.begin(self.shared, self.handle, self.cell, ask, delays.network + 2 * delays.held);
            } else {
                tokio::spawn(ask_again(self.shared.clone(), self.handle.clone(), self.cell, ask));
            }
        }
        next
    }

    fn hush(&mut self, is_on: bool) {
        let (inbox, quiet) = (&self.handle.inbox, if is_on { &self.plane.quiet[..] } else { &[] });
        if quiet.is_empty() && self.hushed.is_empty() {
            return;
        }
        let mailbox = inbox.mailbox.lock();
        let awaited = |sender| mailbox.missing().position(|it| it == sender).map(|place| place as u16);
        self.hushed.clear();
        self.hushed.extend(quiet.iter().map(|&(node, sender)| Hushed { node, awaited: awaited(sender) }));
        drop(mailbox);
        inbox.is_hushing.store(!quiet.is_empty(), Ordering::Relaxed);
        self.shared.host.net().hush(&self.hushed);
    }
}

impl Drop for Collector<'_> {
    fn drop(&mut self) {
        self.hush(false);
    }
}

async fn ask_again(shared: Arc<Shared>, handle: Arc<CopyHandle>, to: CellId, ask: Ask) {
    if let Some(resent) = ask_copy(&shared, &handle, to, ask).await {
        if let (Sender::Cell(_), Some(newest)) = (ask.from, resent.newest)
            && handle.inbox.heard(ask.from).is_some_and(|heard| heard.after > newest.after.next())
        {
            handle.inbox.mailbox.lock().fall_back(ask.from, newest);
        }
        handle.inbox.put(ask.from, resent.newest, resent.messages, Instant::now() + shared.round_delay);
    }
}

/// The answer of the copy whose turn it is. The caller holds it for the round delay.
pub(super) async fn ask_copy(shared: &Shared, handle: &CopyHandle, to: CellId, ask: Ask) -> Option<Resent> {
    let Ask { from, turn, start, bytes_max } = ask;
    // Askers start at different copies, to share the work.
    let turn = turn + shared.host.id().index();
    let node = shared.with_placement(handle.measure, |placement| {
        let copies = placement.copies(from);
        turn.checked_rem(copies.len()).map(|place| copies[place])
    })?;
    let call = Resend { route: Route { measure: handle.measure, from, to }, start, bytes_max, offset: 0 };
    let asked_at = Instant::now();
    let mut resent = shared.call(node, &call, RESEND_TIMEOUT).await.ok()?;
    handle.inbox.round_trip.lock().note(asked_at.elapsed().saturating_sub(shared.round_delay));
    while resent.has_more {
        let message = resent.messages.first_mut()?;
        let call = Resend { start: message.stamp, offset: message.body.len() as u64, ..call };
        let more = shared.call(node, &call, RESEND_TIMEOUT).await.ok()?;
        let part =
            more.messages.first().filter(|part| (part.stamp, part.checksum) == (message.stamp, message.checksum))?;
        (message.body, resent.has_more) = ([&message.body[..], &part.body].concat().into(), more.has_more);
    }
    Some(resent)
}

#[cfg(test)]
mod tests {
    use roundhouse_sim_machine::SimDisk;

    use super::super::mailbox::EARLY_BYTES_MAX;
    use super::super::mailbox::tests::{PEERS, stamp};
    use super::*;

    #[test]
    fn a_round_that_comes_early_and_is_larger_than_the_mailbox_need_not_be_asked_for() {
        let inbox = Inbox::new(stamp(0), EarlyBytes::default(), SimDisk::new(0).mount());
        let bodies = [1, 2].map(|byte| Bytes::from(vec![byte; EARLY_BYTES_MAX * 3 / 4]));
        for (from, body) in PEERS.into_iter().zip(bodies.clone()).cycle().take(4) {
            inbox.put(
                from,
                None,
                [Message { stamp: stamp(1), checksum: crc32fast::hash(&body), body }],
                Instant::now(),
            );
        }
        inbox.want(stamp(1), &PEERS);
        assert!(inbox.mailbox.lock().take().is_some_and(|(taken, _)| taken == bodies));
    }
}
