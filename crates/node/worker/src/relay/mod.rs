//! A relay follows the log for one diagonal of the grid, so that the log talks to √N relays and not to N cells.
//!
//! It sorts the updates by their lanes into *pages*, one series for each of its cells. A batch's last page starts the job.
//! Pages are messages like any other, so replicas, replay and asking again all work for them as they do for rounds.

mod follow;
mod line;
mod pager;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use roundhouse_protocol::{Checkpoint, Feed, FeedItem, Job};

use crate::handle::CopyHandle;
use crate::messaging::Poster;
use crate::shared::Shared;
use follow::Follower;
use pager::{Pager, Pages};

/// More updates than this are cut into pages by another thread, as all of the node's messages would wait for them.
const INLINE_BYTES_MAX: usize = 64 << 10;

/// Relays everything after the checkpoint `from`, until the disk fails.
pub(crate) async fn run(shared: &Arc<Shared>, handle: &Arc<CopyHandle>, from: Checkpoint) -> io::Result<Infallible> {
    let measure = &handle.definition;
    let lanes: Vec<_> = handle.receivers.iter().map(|&cell| measure.lanes_of(cell)).collect();
    let mut follower = Follower::new(shared, handle.measure, lanes.concat().into_iter().collect(), from.closed_at);
    let (mut pager, mut poster) =
        (Pager::new(lanes, from.batch).suited_to(measure.setup()), Poster::new(shared, handle));
    // Only a replaying cell wants older pages, and it asks. Posting them all would flood the others.
    let published = shared.published(handle.measure).await;
    // An import runs the old layout's last batch again, which is published already.
    let published = if published <= handle.graph.since { from.batch } else { published };
    loop {
        shared.until_idle(handle.measure, handle.reached(), false).await;
        let Feed { items, closed_at, .. } = tokio::select! {
            biased;
            feed = follower.next() => feed,
            () = shared.until_idle(handle.measure, handle.reached(), true) => continue,
        };
        pager.closed_at = closed_at;
        for item in items {
            let close = match item {
                FeedItem::Updates(..) | FeedItem::Weigh(_) => None,
                FeedItem::Close(job, _) => Some(job),
            };
            let is_large =
                matches!(&item, FeedItem::Updates(records, _) if records.as_bytes().len() > INLINE_BYTES_MAX);
            let relay = handle.clone();
            let cut = move || {
                let kept =
                    pager.take(item).into_iter().map(|Pages { stamp, bodies }| relay.outbox.append(stamp, bodies));
                kept.collect::<io::Result<Vec<_>>>().map(|posts| (pager, posts))
            };
            let posts;
            (pager, posts) = if is_large { shared.host.blocking(cut).await } else { cut() }?;
            posts.into_iter().filter(|messages| messages[0].stamp.after >= published).for_each(|it| poster.post(it));
            if let Some(job) = close {
                finish(shared, handle, job).await;
            }
        }
    }
}

async fn finish(shared: &Shared, handle: &Arc<CopyHandle>, job: Job) {
    tracing::debug!(target: "stopwatch", layout = %handle.measure, relay = ?handle.sender, batch = %job.batch, "relayed");
    handle.reach(job.batch);
    if job.checkpoint.is_some() {
        handle.outbox.seal();
    }
    let stable = shared.with_placement(handle.measure, |placement| placement.stable.batch);
    if handle.outbox.can_trim(stable) {
        let handle = handle.clone();
        shared.host.blocking(move || handle.outbox.trim(stable)).await;
    }
}
