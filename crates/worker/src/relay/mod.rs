//! A relay follows the log for one diagonal of the grid, so that the log talks to √N relays and not to N cells.
//!
//! Its pages are letters like any other, so twins, replay and asking again all work for them as they do for rounds.

mod follow;
mod line;
mod pager;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use roundhouse_protocol::{Checkpoint, FeedItem, Job};

use crate::desk::Desk;
use crate::mail::Poster;
use crate::site::Site;
use follow::Follower;
use pager::{Pager, Pages};

/// Relays everything after the checkpoint `from`, until the disk fails.
pub(crate) async fn run(site: &Arc<Site>, desk: &Arc<Desk>, from: Checkpoint) -> io::Result<Infallible> {
    let measure = &site.measures[desk.measure.index()];
    let lanes: Vec<_> = desk.receivers.iter().map(|&cell| measure.lanes_of(cell)).collect();
    let mut follower = Follower::new(site, desk.measure, lanes.concat().into_iter().collect(), from.closed_at);
    let (mut pager, mut poster) = (Pager::new(lanes, from.batch), Poster::new(site, desk));
    // Only a replaying cell wants older pages, and it asks. Posting them all would flood the others.
    let published = site.published(desk.measure).await;
    loop {
        for item in follower.next().await {
            let close = match item {
                FeedItem::Updates(_) => None,
                FeedItem::Close(job) => Some(job),
            };
            for Pages { stamp, bodies } in pager.take(item) {
                let letters = desk.outbox.append(stamp, bodies)?;
                if stamp.after >= published {
                    poster.post(letters);
                }
            }
            if let Some(job) = close {
                finish(site, desk, job).await;
            }
        }
    }
}

async fn finish(site: &Site, desk: &Arc<Desk>, job: Job) {
    desk.reach(job.batch);
    if job.checkpoint_keeping.is_some() {
        desk.outbox.seal();
    }
    let stable = site.with_board(desk.measure, |board| board.stable.batch);
    if desk.outbox.can_trim(stable) {
        let desk = desk.clone();
        site.host.blocking(move || desk.outbox.trim(stable)).await;
    }
}
