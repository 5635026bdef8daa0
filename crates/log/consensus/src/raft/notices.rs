//! Lets word of a commit wait for the next entries, if no follower has a use for it yet.
//!
//! openraft follows each commit with a message that has no entries. With its answer, that is half of a quiet log's traffic.
//! The next message says the same, so such a notice is held for a moment, and dropped if one comes. See journal/quiet-clusters.md.

use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use openraft::raft::AppendEntriesRequest;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::types::Types;

const HOLD: Duration = Duration::from_millis(50);

type Request = AppendEntriesRequest<Types>;

/// Those of `requests` that must be sent. `awaited` has the last applied entry that followers should hear of at once.
pub(super) fn thinned<S>(requests: S, awaited: watch::Receiver<u64>) -> impl Stream<Item = Request> + Send
where
    S: Stream<Item = Request> + Send + Unpin,
{
    stream::unfold((requests.fuse(), awaited, None), |(mut requests, mut awaited, sent)| async move {
        let mut request = requests.next().await?;
        if let Some((last, told)) = sent {
            let mut held = std::pin::pin!(sleep(HOLD));
            while request.entries.is_empty() && request.prev_log_id == last {
                request = tokio::select! {
                    biased;
                    next = requests.next() => match next {
                        Some(next) => next,
                        None => break,
                    },
                    _ = awaited.wait_for(|&index| index > told) => break,
                    () = &mut held => break,
                };
            }
        }
        let last = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id);
        let told = request.leader_commit.min(last).map_or(0, |id| id.index);
        Some((request, (requests, awaited, Some((last, told)))))
    })
}

#[cfg(test)]
mod tests {
    use futures::channel::mpsc;
    use tokio::time::Instant;

    use super::*;
    use crate::types::{Entry, EntryId, ORIGIN, Payload, Vote};

    #[tokio::test(start_paused = true)]
    async fn a_notice_gives_way_to_entries_and_waits_only_if_nobody_awaits_it() {
        let id = |index| EntryId::new(ORIGIN.leader_id, index);
        let request = |after, count, committed| Request {
            vote: Vote::new(1, 0),
            prev_log_id: Some(id(after)),
            entries: (1..=count).map(|more| Entry { log_id: id(after + more), payload: Payload::Blank }).collect(),
            leader_commit: Some(id(committed)),
        };
        let ((offered, requests), (awaited, heard)) = (mpsc::unbounded(), watch::channel(0));
        let mut sent = Box::pin(thinned(requests, heard));
        let mut offer = async |requests: &[(u64, u64, u64)]| {
            requests.iter().for_each(|it| offered.unbounded_send(request(it.0, it.1, it.2)).unwrap());
            let (began, next) = (Instant::now(), sent.next().await.unwrap());
            (next.entries.len(), next.leader_commit.unwrap().index, began.elapsed())
        };
        assert_eq!(offer(&[(4, 0, 4)]).await, (0, 4, Duration::ZERO));
        assert_eq!(offer(&[(4, 1, 4)]).await, (1, 4, Duration::ZERO));
        assert_eq!(offer(&[(5, 0, 5), (5, 2, 5)]).await, (2, 5, Duration::ZERO));
        assert_eq!(offer(&[(7, 0, 6)]).await, (0, 6, HOLD));
        awaited.send_replace(7);
        assert_eq!(offer(&[(7, 0, 7)]).await, (0, 7, Duration::ZERO));
    }
}
