//! Posting letters, waiting for them, and asking again for those that do not come.

mod chase;
mod mailbox;
mod post;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roundhouse_model::CellId;
use roundhouse_protocol::{Letter, Resend, Route, Sender, Stamp};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::desk::Desk;
use crate::site::Site;
use chase::{Ask, Chase};
use mailbox::Mailbox;
pub(crate) use post::{Twin, post};

/// An answer is still taken this late, although another copy has long been asked.
const RESEND_TIMEOUT: Duration = Duration::from_secs(3);

/// The letters that have reached one copy of a cell.
pub(crate) struct Inbox {
    mailbox: Mutex<Mailbox>,
    chase: Mutex<Chase>,
    news: Notify,
}

impl Inbox {
    pub(crate) fn new(first: Stamp) -> Self {
        Self { mailbox: Mutex::new(Mailbox::new(first)), chase: Mutex::default(), news: Notify::new() }
    }

    /// Takes letters that may be opened at `ready_at`, and word of how far their sender has got.
    pub(crate) fn put(
        &self,
        from: Sender,
        newest: Option<Stamp>,
        letters: impl IntoIterator<Item = Letter>,
        ready_at: Instant,
    ) {
        let mut mailbox = self.mailbox.lock();
        newest.inspect(|&stamp| mailbox.hear(from, stamp));
        letters.into_iter().for_each(|letter| mailbox.put(from, letter, ready_at));
        if mailbox.is_complete() || mailbox.has_lost(from) {
            self.news.notify_one();
        }
    }

    /// The bodies of the letters that `senders` sent to the cell `to` at `stamp`, however long that takes.
    pub(crate) async fn receive(
        &self,
        site: &Arc<Site>,
        desk: &Arc<Desk>,
        to: CellId,
        stamp: Stamp,
        senders: &[Sender],
    ) -> Vec<Bytes> {
        self.mailbox.lock().want(stamp, senders);
        self.chase.lock().begin(Instant::now());
        loop {
            let taken = self.mailbox.lock().take();
            if let Some((bodies, ready_at)) = taken {
                if let Some(ready_at) = ready_at.filter(|&at| at > Instant::now()) {
                    sleep_until(ready_at).await;
                }
                return bodies;
            }
            let (asks, look_again_at) = self.chase.lock().plan(&self.mailbox.lock(), Instant::now(), site.round_delay);
            for ask in asks {
                tokio::spawn(ask_again(site.clone(), desk.clone(), to, ask));
            }
            let _ = timeout_at(look_again_at, self.news.notified()).await;
        }
    }
}

async fn ask_again(site: Arc<Site>, desk: Arc<Desk>, to: CellId, Ask { from, turn, start, bytes_max }: Ask) {
    let copies = site.copies(desk.measure, from);
    let Some(&node) = copies.iter().cycle().nth((turn + site.host.id().index()) % copies.len().max(1)) else { return };
    let call = Resend { route: Route { measure: desk.measure, from, to }, start, bytes_max };
    if let Ok(resent) = site.call(node, &call, RESEND_TIMEOUT).await {
        desk.inbox.put(from, resent.newest, resent.letters, Instant::now() + site.round_delay);
    }
}
