//! A node's way from opening its disk to taking full part, and back to the start after any trouble with that disk.
//!
//! There is one way to deal with a full disk, a failed sync or a bad checksum: the node behaves as if it had crashed.
//! It stops answering, opens what the disk really holds, and is suspect like any node that starts.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join};
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep};

use crate::contacts::Contacts;
use crate::copy::LocalCopy;
use crate::node::{Ending, Life, Node};
use crate::raft::apply::Raft;
use crate::recovery::{Recovery, forced};
use crate::replace::Replacer;
use crate::store::Unread;
use crate::types::{EntryId, ORIGIN};
use crate::{Status, election, fitness, forks, incarnations, loyalty, observe, outgrown, transfer};

/// A node whose disk keeps failing waits longer each time, up to the second of these, before it joins in again.
const FIRST_REST: Duration = Duration::from_millis(200);
const REST_MAX: Duration = Duration::from_secs(3);
/// What cannot be read is taken for damaged, and so left to the others to replace, only once that has lasted this long.
const UNREAD_PATIENCE: Duration = Duration::from_secs(30);
/// Even then, a node that has had no help for this long looks at its disk again.
const HELP_WAIT: Duration = Duration::from_secs(5);

/// A process that another has superseded waits longer each time, up to this, so that two do not keep ousting each other.
const YIELD_MAX: Duration = Duration::from_secs(30);

/// Runs one life after another, in a task of its own.
///
/// A future is compiled in the crate that spawns it. Spawned from generic code, this one would take all of openraft there.
#[inline(never)]
pub(crate) fn start(node: Arc<Node>) {
    tokio::spawn(crate::fence::lower_fences(node.clone()));
    tokio::spawn(run(node));
}

async fn run(node: Arc<Node>) {
    let mut rest = Duration::ZERO;
    // The last entry that this process has seen synced. If the disk comes back emptied, it looks like a new node's.
    // Were that so of a majority, they would found a new log and call it healthy. So each life remembers what the last
    // one had.
    let mut saved = ORIGIN;
    let (mut unread_since, mut yielding) = (None, Duration::ZERO);
    incarnations::recall(&node).await;
    loop {
        let began_at = Instant::now();
        node.incarnations.take_over();
        let Err(ending) = live(&node, rest, saved, &mut unread_since).await;
        let life = std::mem::take(&mut *node.life.lock());
        if let Some(copy) = &life.copy {
            saved = saved.max(node.applied.id().min(*copy.synced().borrow()));
        }
        if matches!(ending, Ending::GivenUp) {
            saved = ORIGIN;
        }
        let is_outgrown = matches!(ending, Ending::Outgrown);
        let (mut disk_error, is_superseded) = (None, matches!(ending, Ending::Superseded));
        if let Ending::Failed(error) = ending {
            tracing::error!(%error, "the log's disk has failed; this node takes no part until it works again");
            disk_error = Some(format!("the log's disk has failed: {error}"));
            rest = if began_at.elapsed() > 4 * REST_MAX { Duration::ZERO } else { rest };
            rest = (2 * rest).clamp(FIRST_REST, REST_MAX);
        }
        node.status.send_modify(|status| {
            *status = Status { term: status.term, voters: status.voters.clone(), disk_error, ..Status::default() };
        });
        match life.copy {
            // Together, because each may be waiting for the other, and a disk that hangs must not keep a leader alive.
            Some(copy) => drop(join(copy.close(), OptionFuture::from(life.raft.as_ref().map(Raft::shutdown))).await),
            None => sleep(rest).await,
        }
        *node.contacts.lock() = Contacts::new(node.host.id());
        if is_outgrown {
            node.is_outgrown.send_replace(true);
            return;
        }
        if is_superseded {
            yielding = if began_at.elapsed() > 4 * YIELD_MAX { Duration::ZERO } else { yielding };
            // The first time, this machine's clock may just have been set back.
            if !yielding.is_zero() {
                tracing::error!("another process runs as this node: stop the one that is not meant to");
            }
            sleep(yielding).await;
            yielding = (2 * yielding).clamp(HELP_WAIT, YIELD_MAX);
        }
    }
}

async fn live(
    node: &Arc<Node>,
    rest: Duration,
    saved: EntryId,
    unread_since: &mut Option<(Instant, u64)>,
) -> Result<Infallible, Ending> {
    let copy = forced::open(node).await?;
    let unread = copy.damage().filter(|damage| damage.unread != Unread::Nothing);
    *unread_since = unread.map(|damage| still_unread(*unread_since, damage.read_count, Instant::now()));
    if unread_since.is_some_and(|(since, _)| since.elapsed() < UNREAD_PATIENCE) {
        return Err(copy.spoil(unreadable(&copy)).into());
    }
    copy.recall(saved);
    // The state goes back first: what it has applied says nothing about this copy's entries.
    go_back_to_cut(node, &copy).await?;
    copy.name(node.state.history().filter(|_| copy.cut_index() > 0));
    forks::find_proof(node, &copy).await;
    // Others may need this node's report in order to start, so it gives one even while it rests.
    node.life.lock().copy = Some(copy.clone());
    node.applied.wanted_cut.send_replace(0);
    sleep(rest).await;
    tokio::select! {
        biased;
        error = copy.spoiled() => Err(error.into()),
        () = node.incarnations.until_superseded() => Err(Ending::Superseded),
        ending = take_part(node, &copy) => ending,
        () = stays_unread(node, &copy) => Err(unreadable(&copy).into()),
    }
}

async fn go_back_to_cut(node: &Node, copy: &Arc<LocalCopy>) -> io::Result<()> {
    let cut = copy.open_cut().await?;
    node.applied.load(cut.whole.point.id, cut.body.as_ref()).map_err(|error| copy.spoil(error))
}

/// Since when reads have been failing, and how many entries can be read `now`.
///
/// The wait begins again whenever less can be read than last time. One old bad sector says nothing of a fault that has just begun.
fn still_unread(before: Option<(Instant, u64)>, read_count: u64, now: Instant) -> (Instant, u64) {
    (before.filter(|&(_, count)| read_count >= count).map_or(now, |(since, _)| since), read_count)
}

fn unreadable(copy: &LocalCopy) -> io::Error {
    io::Error::other(copy.unread_part().unwrap_or_default())
}

/// Returns if the node is still short of what it could not read, after time enough to fetch it.
async fn stays_unread(node: &Node, copy: &LocalCopy) {
    sleep(HELP_WAIT).await;
    if copy.unread() == Unread::Nothing || node.life.lock().is_recovered() {
        std::future::pending().await
    }
}

async fn take_part(node: &Arc<Node>, copy: &Arc<LocalCopy>) -> Result<Infallible, Ending> {
    let recovery = Recovery::new(node, copy);
    let floor = recovery.learn_floor().await?;
    *node.obstacle.lock() = None;
    node.status.send_if_modified(|status| std::mem::take(&mut status.is_stale));
    // It has served stale reads, and openraft applies from the cut.
    if *node.applied.index.borrow() > copy.cut_index() {
        go_back_to_cut(node, copy).await?;
    }
    recovery.give_up_if_outlived(floor).await?;
    copy.settle(floor.term).await?;
    let raft = crate::raft::start(node, copy).await?;
    *node.life.lock() = Life { copy: Some(copy.clone()), raft: Some(raft.clone()), floor: Some(floor) };
    let recover_and_campaign = async {
        recovery.reach_floor(floor).await?;
        election::campaign_when_due(node, copy, &raft).await;
        std::future::pending().await
    };
    let replacer = Replacer { node, copy, raft: &raft };
    tokio::select! {
        biased;
        ending = outgrown::give_up_when_outgrown(node, copy) => ending,
        () = recovery.until_outvoted() => Err(Ending::Reopen),
        error = stopped(&raft) => Err(error.into()),
        ending = recover_and_campaign => ending,
        ending = follow_cut(node, copy, &raft) => ending,
        error = copy.scrub(node.applied.index.subscribe()) => Err(error.into()),
        never = replacer.leave_when_replaced() => never,
        never = transfer::leave_slow_disk(node, copy) => never,
        never = fitness::lead_from_the_best(node, copy) => never,
        never = loyalty::watch_leaders(node, copy, &raft) => never,
        never = observe::keep_status(node, copy, &raft) => never,
    }
}

/// Moves the cut as the state machine allows, and has openraft purge the entries through it.
async fn follow_cut(node: &Node, copy: &Arc<LocalCopy>, raft: &Raft) -> Result<Infallible, Ending> {
    const RETRY_PAUSE: Duration = Duration::from_millis(20);
    let mut wanted = node.applied.wanted_cut.subscribe();
    loop {
        let index = *wanted.borrow_and_update();
        copy.cut_at(index).await?;
        // A trigger is ignored while an earlier one is being carried out.
        while raft.data_metrics().borrow_watched().snapshot.is_none_or(|id| id.index < index) {
            raft.trigger().snapshot().await.map_err(io::Error::other)?;
            sleep(RETRY_PAUSE).await;
        }
        wanted.changed().await.map_err(io::Error::other)?;
    }
}

/// Waits until openraft stops by itself, and says why.
async fn stopped(raft: &Raft) -> io::Error {
    let mut votes = raft.watch_vote_progress();
    while votes.changed().await.is_ok() {}
    let why = raft.metrics().borrow_watched().running_state.clone().err();
    why.map_or_else(|| io::Error::other("consensus has stopped"), io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_fault_is_waited_for_although_the_first_was_as_bad() {
        let (first, second) = (Instant::now(), Instant::now() + 2 * UNREAD_PATIENCE);
        let with_one_bad_sector = still_unread(Some(still_unread(None, 0, first)), 9, first + HELP_WAIT);
        assert_eq!(still_unread(Some(with_one_bad_sector), 9, second).0, first);
        assert_eq!(still_unread(Some(with_one_bad_sector), 0, second).0, second);
    }
}
