//! Fetching a replay's messages ahead of need, when the network is slow.
//!
//! The mailbox holds about one job's messages. A replay that asked for them as it went would pay a round trip or more for
//! each job, and so hardly gain on the others. Instead each sender's messages are fetched without a pause into a *prefetch*
//! on disk, and the replay's requests are answered from there.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::CellId;
use roundhouse_protocol::{Message, Resent, Sender};
use roundhouse_store::Outbox;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::Inbox;
use super::collect::ask_copy;
use super::retransmit::Ask;
use crate::handle::CopyHandle;
use crate::shared::Shared;

/// What all calls fetch at a time: a third from the relay, and the rest from the cells. It is in memory until it is written.
const FETCH_BYTES: usize = 3 << 20;
const LONE_FETCH_BYTES: u32 = 128 << 10;
const RETRY_PAUSE: Duration = Duration::from_millis(40);
/// A copy may be paused. The next is asked once an answer has taken this long, and so many times as long as the last.
const PATIENCE_MIN: Duration = Duration::from_millis(200);
const PATIENCE_FACTOR: u32 = 3;

/// The prefetches of one copy of a cell. Each lasts until the replay has caught up with its sender.
#[derive(Default)]
pub(super) struct Prefetches(BTreeMap<Sender, Prefetch>);

struct Prefetch {
    /// They have one receiver, which is this copy.
    messages: Arc<Outbox>,
    filling: JoinHandle<()>,
}

impl Prefetches {
    /// Answers `ask` from its sender's prefetch, at once or when the messages come. Says whether there is such a prefetch.
    pub(super) fn answer(&self, handle: &CopyHandle, ask: &Ask) -> bool {
        let prefetch = self.0.get(&ask.from).filter(|prefetch| !prefetch.filling.is_finished());
        prefetch.is_some_and(|prefetch| hand_over(&prefetch.messages, &handle.inbox, ask).is_ok())
    }

    /// Begins a prefetch with the messages that `ask` is for, in place of any earlier one from that sender.
    pub(super) fn begin(
        &mut self,
        shared: &Arc<Shared>,
        handle: &Arc<CopyHandle>,
        to: CellId,
        ask: Ask,
        round_trip: Duration,
    ) {
        let (shared, handle, messages) = (shared.clone(), handle.clone(), Arc::new(Outbox::new(shared.disk())));
        let prefetch = messages.clone();
        let filling = tokio::spawn(async move {
            let (shared, handle, lone_bytes_max) = (&shared, &handle, ask.bytes_max.min(LONE_FETCH_BYTES) as usize);
            let fetch = |ask: Ask, is_behind: bool| async move {
                // A node may have a hundred graphs of one cell, so only one at a time fetches much. With little, a busy
                // one would never gain on its writers.
                let is_lone = handle.receivers.len() == 1;
                let turn = (is_lone && is_behind).then(|| shared.large_fetch.try_lock().ok()).flatten();
                let bytes_max = match ask.from {
                    Sender::Relay(_) if is_lone && turn.is_none() => lone_bytes_max,
                    Sender::Relay(_) => FETCH_BYTES / 3,
                    Sender::Cell(_) => FETCH_BYTES * 2 / 3 / handle.receivers.len(),
                };
                let resent = ask_copy(shared, handle, to, Ask { bytes_max: bytes_max as u32, ..ask }).await;
                shared.hold().await;
                resent.unwrap_or_default()
            };
            if let Err(error) = fill(&prefetch, &handle.inbox, ask, round_trip, fetch).await {
                shared.degradation.note_disk_error("stocking up for a replay", &error);
            }
        });
        self.0.insert(ask.from, Prefetch { messages, filling });
    }

    /// Drops the prefetches that are used up.
    pub(super) fn tidy(&mut self) {
        self.0.retain(|_, prefetch| !prefetch.filling.is_finished());
    }
}

impl Drop for Prefetch {
    fn drop(&mut self) {
        self.filling.abort();
    }
}

/// Fetches messages into `prefetch` until the replay has used all of them, and is close behind their sender.
///
/// `fetch` is told whether the last answer had to leave messages out. The last one before these `took` so long.
async fn fill<F>(
    prefetch: &Outbox,
    inbox: &Inbox,
    ask: Ask,
    mut took: Duration,
    fetch: impl Fn(Ask, bool) -> F,
) -> io::Result<()>
where
    F: Future<Output = Resent>,
{
    let (mut next, mut is_behind) = (ask, false);
    loop {
        // Posted messages may have taken the copy further meanwhile, and the sender may have dropped the older ones.
        next.start = next.start.max(inbox.wanted());
        let began = Instant::now();
        let resent = timeout(PATIENCE_MIN.max(PATIENCE_FACTOR * took), fetch(next, is_behind)).await;
        took = began.elapsed();
        let Ok(resent) = resent else {
            next.turn += 1;
            continue;
        };
        let last = resent.messages.last().map(|message| message.stamp);
        is_behind = last.is_some() && last < resent.newest;
        let is_used_up = prefetch.newest() < Some(inbox.wanted());
        if is_used_up && !inbox.is_far_behind(ask.from) && !is_behind {
            inbox.put(ask.from, resent.newest, resent.messages, Instant::now());
            return Ok(());
        }
        for Message { stamp, body, .. } in resent.messages.into_iter().filter(|it| Some(it.stamp) > prefetch.newest()) {
            prefetch.append(stamp, vec![body])?;
        }
        if inbox.is_missing(ask.from) {
            hand_over(prefetch, inbox, &ask)?;
        }
        match last {
            Some(last) => next.start = last.next(),
            None => {
                next.turn += 1;
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

/// Puts as many of the next messages in the mailbox as `ask` has room for.
fn hand_over(prefetch: &Outbox, inbox: &Inbox, ask: &Ask) -> io::Result<()> {
    let messages = prefetch.read(0, inbox.wanted(), ask.bytes_max as usize)?.messages;
    inbox.put(ask.from, None, messages, Instant::now());
    Ok(())
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use roundhouse_sim_machine::SimDisk;

    use super::super::mailbox::tests::{PEERS, stamp};
    use super::*;

    /// The fetching began at job 1, posted messages have since taken the copy to job 5, and the sender has dropped the rest.
    #[tokio::test(start_paused = true)]
    async fn a_replay_that_overtakes_its_own_fetching_gets_the_messages_that_it_wants_now() {
        let (prefetch, inbox) =
            (Outbox::new(SimDisk::new(0).mount()), Inbox::new(stamp(5), Default::default(), SimDisk::new(0).mount()));
        inbox.put(PEERS[0], Some(stamp(9)), [], Instant::now());
        let sender = |ask: Ask, _| async move {
            let message = |after| Message { stamp: stamp(after), checksum: 0, body: Bytes::new() };
            let kept = (5..=9).filter(|&after| (stamp(5)..=stamp(after)).contains(&ask.start));
            Resent::new(kept.map(message).collect(), Some(stamp(9)))
        };
        let filling = fill(
            &prefetch,
            &inbox,
            Ask { from: PEERS[0], turn: 0, start: stamp(1), bytes_max: 1000 },
            RETRY_PAUSE,
            sender,
        );
        let _goes_on = tokio::time::timeout(10 * RETRY_PAUSE, filling).await;
        assert_eq!(prefetch.newest(), Some(stamp(9)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_replay_leaves_a_paused_copy_at_once_and_waits_for_slow_ones() {
        for (delays_ms, waited_ms_max) in [([3_000, 10], 250), ([2_000, 2_000], 5_000)] {
            let (prefetch, inbox) = (
                Outbox::new(SimDisk::new(0).mount()),
                Inbox::new(stamp(1), Default::default(), SimDisk::new(0).mount()),
            );
            inbox.put(PEERS[0], Some(stamp(9)), [], Instant::now());
            let sender = |ask: Ask, _| async move {
                sleep(Duration::from_millis(delays_ms[ask.turn % 2])).await;
                Resent::new(vec![Message { stamp: stamp(1), checksum: 0, body: Bytes::new() }], Some(stamp(9)))
            };
            let ask = Ask { from: PEERS[0], turn: 0, start: stamp(1), bytes_max: 1000 };
            let filling = fill(&prefetch, &inbox, ask, RETRY_PAUSE, sender);
            let _goes_on = timeout(Duration::from_millis(waited_ms_max), filling).await;
            assert_eq!(prefetch.newest(), Some(stamp(1)));
        }
    }
}
