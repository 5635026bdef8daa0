//! A subscription to one vertex. Its client is a *follower*.
//!
//! A gateway has thousands, which nearly always wait. So they share the fetching of changes, and one that waits keeps very
//! little: every future that is larger than the wait itself is boxed, and takes a turn.

mod dispatch;
mod fetch;

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use futures::stream;
use roundhouse_matching::Side;
use roundhouse_model::{Batch, PLACING_BITS, fnv};
use roundhouse_protocol::Published;
use tokio::sync::Semaphore;

pub(crate) use self::dispatch::Followers;
use self::dispatch::{Item, Membership};
use self::fetch::Cursor;
use super::diff::Row;
use super::matching::MatchingSummary;
use super::naming::NamedRow;
use super::subscribe::{MARKS, NO_NEWS, bookmark_event, conclusion, event, too_slow};
use crate::Gateway;
use crate::error::{Error, ErrorBody};
use crate::graphs::Graph;
use crate::id::Id;
use crate::read::Patience;

/// A page of rows takes so many turns. The names of a few take one, so that more followers can share a call.
pub(crate) const TURNS_PER_FETCH: u32 = 4;
/// How many followers may fetch a page beyond their first. The node's relays and its peers' messages share the gateway's thread,
/// and each of their steps waits for all the pages that are in hand.
const LONG_FETCHES_MAX: usize = 4;

/// The turns for that. Each graph has its own, so that a lost cell of one does not hold up another's.
struct LongFetches(Semaphore);

impl Default for LongFetches {
    fn default() -> Self {
        Self(Semaphore::new(LONG_FETCHES_MAX))
    }
}

/// Whose rows a follower is handed. A name's number may change, so it gets those of all that share its placing bits.
type Vertex = (Side, u64);

/// What a follower has asked for.
pub(super) struct Interest {
    pub gateway: Arc<Gateway>,
    pub graph: Arc<Graph>,
    pub vertex: (Side, Id),
    pub wants_claims: bool,
    pub wants_bookmarks: bool,
}

struct Follower {
    interest: Interest,
    membership: Membership,
    /// The batch of the last `batch` event, or at first of the one to begin with.
    concluded: Batch,
    owes_snapshot: bool,
    cursor: Option<Box<Cursor>>,
    /// What it has taken and not yet sent, the last first.
    items: Vec<Item>,
}

impl Interest {
    /// The events from `batch` on, beginning with a snapshot unless the client has that batch.
    pub fn follow(self, batch: Batch, owes_snapshot: bool) -> Body {
        let vertex = match &self.vertex {
            (side, Id::Number(number)) => (*side, *number),
            (side, Id::Text(text)) => (*side, fnv(text.as_bytes()) & PLACING_BITS),
        };
        let membership = Membership::begin(&self.gateway, &self.graph, vertex, self.wants_claims, batch);
        let items = if owes_snapshot { Vec::new() } else { vec![Item::End(batch, batch)] };
        let follower = Follower { interest: self, membership, concluded: batch, owes_snapshot, cursor: None, items };
        Body::from_stream(stream::unfold(Some(Box::new(follower)), |follower| async move {
            let mut follower = follower?;
            Some(match follower.next().await {
                Ok(text) => (Ok::<_, Infallible>(text), Some(follower)),
                Err(error) => (Ok(event("dropped", &ErrorBody { error })), None),
            })
        }))
    }

    /// The events for those of `rows` that are its vertex's. They lead from the first of `batches` to the second.
    async fn events(&self, rows: &[Row], batches: [Batch; 2]) -> Result<Vec<u8>, Error> {
        let mut rows = NamedRow::of_all(&self.gateway, &self.graph, rows, batches, (Patience::LONG, None)).await?;
        rows.retain(|row| row.ends[self.vertex.0] == self.vertex.1);
        let mut text = Vec::new();
        for (is_claim, head) in [(false, "event: changes\n"), (true, "event: claims\n")] {
            let mut alike = rows.iter().filter(|row| row.owner.is_some() == is_claim).peekable();
            if alike.peek().is_some() {
                text.extend_from_slice(head.as_bytes());
                alike.for_each(|row| row.push_line(&mut text, MARKS));
                text.push(b'\n');
            }
        }
        Ok(text)
    }

    fn result(&self, batch: Batch) -> Result<Published, Error> {
        self.graph.results.readable(batch).ok_or_else(|| too_slow(&self.graph.results))
    }
}

impl Follower {
    /// The next text to send, which may be empty.
    async fn next(&mut self) -> Result<Vec<u8>, Error> {
        if std::mem::take(&mut self.owes_snapshot) {
            self.cursor = Some(Box::new(Cursor::new(None, self.concluded)));
            return Ok(event(
                "snapshot",
                &MatchingSummary::of(&self.interest.graph, &self.interest.result(self.concluded)?)?,
            ));
        }
        if let Some(cursor) = self.cursor.take() {
            let Interest { gateway, graph, .. } = &self.interest;
            let long_turn = Box::pin(graph.followers.long_fetches.0.acquire_many(cursor.is_long().into())).await;
            let turn = Box::pin(gateway.follower_turns.acquire_many(TURNS_PER_FETCH)).await;
            let (rows, rest) = Box::pin(cursor.fetch(&self.interest)).await?;
            let text = Box::pin(self.interest.events(&rows, cursor.batches())).await?;
            drop((turn, long_turn));
            self.cursor = rest.map(Box::new);
            return if rest.is_some() { Ok(text) } else { self.conclude(text, cursor.batch) };
        }
        if self.items.is_empty() {
            self.items = self.membership.take().await;
            self.items.reverse();
        }
        Box::pin(self.next_batch()).await
    }

    async fn next_batch(&mut self) -> Result<Vec<u8>, Error> {
        let mut rows = Vec::new();
        let text = loop {
            match self.items.pop() {
                Some(Item::Row(row)) => rows.push(row),
                Some(Item::End(since, batch)) => {
                    let Interest { gateway, graph, .. } = &self.interest;
                    let turn = if graph.has_text_ids() { gateway.follower_turns.acquire().await.ok() } else { None };
                    let text = self.interest.events(&rows, [since, batch]).await?;
                    drop(turn);
                    break self.conclude(text, batch);
                }
                // A client that came back with the batch of its last change might find that expired.
                Some(Item::Quiet(batch)) if batch > self.concluded => break self.conclude(Vec::new(), batch),
                Some(Item::Quiet(_)) => break Ok(NO_NEWS.into()),
                Some(Item::Large(since, batch)) => {
                    self.cursor = Some(Box::new(Cursor::new(Some(since), batch)));
                    break Ok(Vec::new());
                }
                Some(Item::Stranded) => {
                    break Err(Error::unavailable("this node cannot reach the newest changes: resume on another"));
                }
                Some(Item::Lost) | None => break Err(too_slow(&self.interest.graph.results)),
            }
        };
        self.items.shrink_to_fit();
        text
    }

    fn conclude(&mut self, mut events: Vec<u8>, batch: Batch) -> Result<Vec<u8>, Error> {
        self.concluded = batch;
        let (graph, result) = (&self.interest.graph, self.interest.result(batch)?);
        events.extend(bookmark_event(&self.interest.gateway, self.interest.wants_bookmarks));
        let mut last = graph.followers.last_conclusion.lock();
        let (_, text) = match &mut *last {
            Some(last) if last.0 == batch => last,
            last => last.insert((batch, conclusion(graph, &result)?)),
        };
        events.extend_from_slice(text);
        Ok(events)
    }
}
