//! Feeds the relays from this node's copy of the log.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_ledger::{Command, Mark};
use roundhouse_model::RecordsBuilder;
use roundhouse_protocol::{Feed, FeedError, FeedItem, Follow, LogIndex};
use tokio::time::Instant;

use crate::entries::Entries;
use crate::office::Office;

/// A feed ends with the entry that takes it past this size.
const FEED_BYTES: usize = 256 << 10;
/// How long updates are gathered before they are sent without a close. No job waits for that: a close ends it.
const GATHER: Duration = Duration::from_millis(25);
/// How long a call waits while the log moves with nothing for it. The answer shows the relay that this node is alive.
const MOVING_WAIT: Duration = Duration::from_millis(200);
/// How long it waits while the log is still.
const STILL_WAIT: Duration = Duration::from_secs(1);

pub(crate) fn serve(office: &Arc<Office>) {
    let (server, entries) = (office.clone(), Arc::new(Entries::new(office)));
    office.serve(|| Err(FeedError::Unable), move |call| follow(server.clone(), entries.clone(), call));
}

async fn follow(office: Arc<Office>, entries: Arc<Entries>, call: Follow) -> Result<Feed, FeedError> {
    if !office.has_measure(call.measure) {
        return Err(FeedError::Unable);
    }
    let (began, mut news) = (Instant::now(), office.news());
    let mut picked = RecordsBuilder::default();
    let mut through = call.after;
    let job = 'gathering: loop {
        let is_caught_up = office.status.borrow().is_caught_up;
        let stretch = office.read(|ledger| {
            if office.is_current(ledger) { ledger.stretch(call.measure, through) } else { Err(FeedError::Unable) }
        })?;
        // What a stale node has is committed and so true, but its having nothing more says nothing.
        if !is_caught_up && stretch.through == call.after {
            return Err(FeedError::Unable);
        }
        for &(index, mark) in &stretch.marks {
            through = index;
            match mark {
                Mark::Closed(job) => break 'gathering Some(job),
                Mark::Saved { skipped } => pick(&office, &entries, index, skipped, &call, &mut picked).await?,
            }
            if picked.len_bytes() >= FEED_BYTES || began.elapsed() >= STILL_WAIT {
                break 'gathering None;
            }
        }
        through = stretch.through;
        let wait = match picked.len_bytes() {
            0 if through == call.after => STILL_WAIT,
            0 => MOVING_WAIT,
            _ => GATHER,
        };
        if stretch.marks.is_empty() && !news.wait(began + wait).await {
            break None;
        }
    };
    let updates = (picked.len_bytes() > 0).then(|| FeedItem::Updates(picked.finish()));
    Ok(Feed { items: updates.into_iter().chain(job.map(FeedItem::Close)).collect(), through })
}

/// Adds to `picked` the records that `call` wants from the applied requests of one entry.
async fn pick(
    office: &Office,
    entries: &Entries,
    LogIndex(index): LogIndex,
    skipped: u64,
    call: &Follow,
    picked: &mut RecordsBuilder,
) -> Result<(), FeedError> {
    let entry = entries.get(office, index).await?;
    let Some(Command::Save(requests)) = entry.as_ref().map(|entry| &entry.command) else { return Ok(()) };
    let applied = requests
        .iter()
        .enumerate()
        .filter(|(slot, request)| request.measure == call.measure && skipped >> slot & 1 == 0);
    for (_, request) in applied {
        request
            .records
            .iter()
            .filter(|record| call.lanes.contains(record.lane()))
            .for_each(|record| picked.copy(record));
    }
    Ok(())
}
