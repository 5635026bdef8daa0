//! Following one vertex of a matching.

use std::collections::VecDeque;
use std::time::Duration;

use roundhouse_model::Batch;

use crate::call::Call;
use crate::ids::encoded;
use crate::seen::BOOKMARK;
use crate::{At, Change, Claim, Client, Error, Graph, Ids, Matching, Pair, Row, Rows, Vertex, VertexId};

/// A gateway says something at least every ten seconds.
const SILENCE_MAX: Duration = Duration::from_secs(15);
const RESUME_PAUSE_MS_MAX: u64 = 200;

/// What one batch has changed for a vertex. Removals come first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VertexNews<I = u64> {
    /// The whole matching's summary at that batch.
    pub summary: Matching,
    /// Whether the changes start from no pairs and no claims, and not from the news before.
    pub is_snapshot: bool,
    /// The changes of its pairs.
    pub pairs: Vec<Change<Pair<I>>>,
    /// The changes of its claims.
    pub claims: Vec<Change<Claim<I>>>,
}

/// A subscription to one vertex. It resumes on another gateway when one fails, and gets a new snapshot if it cannot.
pub struct Follower<I = u64> {
    client: Client<I>,
    route: String,
    last: Option<Batch>,
    stream: Option<Stream<I>>,
}

struct Line(String);

impl Row for Line {
    fn parse(line: &str, _: Ids) -> Option<Self> {
        Some(Self(line.into()))
    }
}

type Changes<I> = (bool, Vec<Change<Pair<I>>>, Vec<Change<Claim<I>>>);

/// One connection, and what it has sent since its last `batch` event.
struct Stream<I> {
    rows: Rows<Line>,
    lines: VecDeque<Line>,
    event: String,
    /// The latest event's. It is none if no leader has judged the client's own, which must then stay.
    bookmark: Option<String>,
    changes: Changes<I>,
}

impl<I: VertexId> Client<I> {
    /// Follows the pairs and the claims of a left or a right vertex.
    pub fn follow(&self, vertex: Vertex<I>) -> Result<Follower<I>, Error> {
        let route = match vertex {
            Vertex::Left(id) => format!("matching/subscribe?claims=true&left={}", encoded(&id)),
            Vertex::Right(id) => format!("matching/subscribe?claims=true&right={}", encoded(&id)),
            _ => return Err(Error::BadInput("only a matching's vertices can be followed".into())),
        };
        Ok(Follower { client: self.clone(), route, last: None, stream: None })
    }
}

impl<I: VertexId> Follower<I> {
    /// A snapshot at first, and then each batch that changes the vertex. Nothing is lost if the call is cancelled.
    pub async fn next(&mut self) -> Result<VertexNews<I>, Error> {
        let graph = self.client.graph.unwrap_or(Graph::Compat);
        loop {
            let Some(stream) = &mut self.stream else {
                match self.open(graph).await {
                    Err(Error::Refused { status: 404 | 410, .. }) if self.last.is_some() => self.last = None,
                    stream => self.stream = Some(stream?),
                }
                continue;
            };
            match stream.next_batch().await {
                Ok(news) => {
                    let is_empty = news.pairs.is_empty() && news.claims.is_empty();
                    self.client.shared.seen.lock().check_event(graph, &news.summary)?;
                    stream.bookmark.iter().for_each(|it| self.client.shared.seen.lock().note_bookmark(it.as_bytes()));
                    self.last = Some(news.summary.batch);
                    if news.is_snapshot || !is_empty {
                        return Ok(news);
                    }
                }
                Err(error) => {
                    self.stream = None;
                    let Error::CutOff(_) = error else { return Err(error) };
                    if self.client.options.sticky {
                        self.client.shared.rotation.lock().move_on();
                    }
                    tokio::time::sleep(Duration::from_millis(fastrand::u64(..RESUME_PAUSE_MS_MAX))).await;
                }
            }
        }
    }

    async fn open(&self, graph: Graph) -> Result<Stream<I>, Error> {
        let asked = self.client.asked(graph, None, self.last.map_or(At::Latest, At::Exactly));
        let from = self.last.map(|batch| format!("&from={batch}")).unwrap_or_default();
        let target = format!("/v1/graphs/{graph}/{}{from}", self.route);
        let call = Call { headers: &[("roundhouse-events", "bookmark")], ..Call::read(target) };
        let response = self.client.call(&call, futures::future::ok).await?;
        let bookmark = response.headers().contains_key(BOOKMARK).then(String::new);
        let rows = Rows::new(self.client.checked_label(asked, response.headers())?, response, SILENCE_MAX);
        Ok(Stream { rows, lines: VecDeque::new(), event: String::new(), bookmark, changes: Default::default() })
    }
}

impl<I: VertexId> Stream<I> {
    async fn next_batch(&mut self) -> Result<VertexNews<I>, Error> {
        loop {
            let Some(Line(line)) = self.lines.pop_front() else {
                self.lines = self.rows.next().await?.ok_or_else(|| Error::CutOff("it has ended".into()))?.into();
                continue;
            };
            let bad = || Error::BadAnswer(format!("it has the line `{line}`"));
            match (line.split_once(": "), self.event.as_str()) {
                (Some(("event", name)), _) => self.event = name.into(),
                (Some(("data", text)), "bookmark") if self.bookmark.is_some() => self.bookmark = Some(text.into()),
                (Some(("data", _)), "snapshot") => self.changes.0 = true,
                (Some(("data", row)), "changes") => {
                    self.changes.1.push(Row::parse(row, self.rows.ids).ok_or_else(bad)?)
                }
                (Some(("data", row)), "claims") => self.changes.2.push(Row::parse(row, self.rows.ids).ok_or_else(bad)?),
                (Some(("data", summary)), "batch") => {
                    let (is_snapshot, mut pairs, mut claims) = std::mem::take(&mut self.changes);
                    pairs.sort_unstable();
                    claims.sort_unstable();
                    let summary = serde_json::from_str(summary).map_err(|_| bad())?;
                    return Ok(VertexNews { summary, is_snapshot, pairs, claims });
                }
                // A gateway that has heard of no result may be cut off, so the next one is tried.
                (Some(("", _)), _) | (_, "dropped") => return Err(Error::CutOff(line)),
                _ => {}
            }
        }
    }
}
