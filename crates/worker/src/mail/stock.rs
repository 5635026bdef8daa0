//! Fetching a replay's letters ahead of need, when the network is slow.
//!
//! The mailbox holds about one job's letters. A replay that asked for them as it went would pay a round trip or more for
//! each job, and so hardly gain on the others. Instead each sender's letters are fetched without a pause into a *stock*
//! on disk, and the replay's requests are answered from there.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::CellId;
use roundhouse_protocol::{Letter, Sender};
use roundhouse_store::Outbox;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::chase::Ask;
use super::collect::ask_copy;
use crate::handle::CopyHandle;
use crate::shared::Shared;

/// What all calls fetch at a time: a third from the relay, and the rest from the cells. It is in memory until it is written.
const FETCH_BYTES: usize = 3 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(40);

/// The stocks of one copy of a cell. Each lasts until the replay has caught up with its sender.
#[derive(Default)]
pub(super) struct Stocks(BTreeMap<Sender, Stock>);

struct Stock {
    /// They have one receiver, which is this copy.
    letters: Arc<Outbox>,
    filling: JoinHandle<()>,
}

impl Stocks {
    /// Answers `ask` from its sender's stock, at once or when the letters come. Says whether there is such a stock.
    pub(super) fn answer(&self, handle: &CopyHandle, ask: &Ask) -> bool {
        let stock = self.0.get(&ask.from).filter(|stock| !stock.filling.is_finished());
        stock.is_some_and(|stock| hand_over(&stock.letters, handle, ask).is_ok())
    }

    /// Begins a stock with the letters that `ask` is for, in place of any earlier one from that sender.
    pub(super) fn begin(&mut self, shared: &Arc<Shared>, handle: &Arc<CopyHandle>, to: CellId, ask: Ask) {
        let (shared, handle, letters) =
            (shared.clone(), handle.clone(), Arc::new(Outbox::new(shared.host.disk().clone())));
        let stock = letters.clone();
        let filling = tokio::spawn(async move {
            if let Err(error) = fill(&stock, &shared, &handle, to, ask).await {
                shared.ailments.note_disk_error("stocking up for a replay", &error);
            }
        });
        self.0.insert(ask.from, Stock { letters, filling });
    }

    /// Drops the stocks that are used up.
    pub(super) fn tidy(&mut self) {
        self.0.retain(|_, stock| !stock.filling.is_finished());
    }
}

impl Drop for Stock {
    fn drop(&mut self) {
        self.filling.abort();
    }
}

/// Fetches letters into `stock` until the replay has used all of them, and is close behind their sender.
async fn fill(stock: &Outbox, shared: &Shared, handle: &CopyHandle, to: CellId, ask: Ask) -> io::Result<()> {
    let bytes_max = match ask.from {
        Sender::Relay(_) => FETCH_BYTES / 3,
        Sender::Cell(_) => FETCH_BYTES * 2 / 3 / handle.receivers.len(),
    };
    let mut next = Ask { bytes_max: bytes_max as u32, ..ask };
    loop {
        // Posted letters may have taken the copy further meanwhile, and the sender may have dropped the older ones.
        next.start = next.start.max(handle.inbox.wanted());
        let resent = ask_copy(shared, handle, to, next).await.unwrap_or_default();
        shared.hold().await;
        let last = resent.letters.last().map(|letter| letter.stamp);
        let is_used_up = stock.newest() < Some(handle.inbox.wanted());
        if is_used_up && !handle.inbox.is_far_behind(ask.from) && (last.is_none() || last >= resent.newest) {
            handle.inbox.put(ask.from, resent.newest, resent.letters, Instant::now());
            return Ok(());
        }
        for Letter { stamp, body, .. } in resent.letters.into_iter().filter(|it| Some(it.stamp) > stock.newest()) {
            stock.append(stamp, vec![body])?;
        }
        if handle.inbox.is_missing(ask.from) {
            hand_over(stock, handle, &ask)?;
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

/// Puts as many of the next letters in the mailbox as `ask` has room for.
fn hand_over(stock: &Outbox, handle: &CopyHandle, ask: &Ask) -> io::Result<()> {
    let letters = stock.read(0, handle.inbox.wanted(), ask.bytes_max as usize)?.letters;
    handle.inbox.put(ask.from, None, letters, Instant::now());
    Ok(())
}
