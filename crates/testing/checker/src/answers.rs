//! The bodies of answers, parsed as strictly as the contract spells them.

use anyhow::{Context, Result, bail, ensure};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};

use crate::record::{Answer, Exchange, Request, Route};
use crate::reference::Pair;

/// Where a write was put. Writes apply in the order of their receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Receipt {
    pub batch: u64,
    pub position: u64,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Summary {
    pub batch: u64,
    pub size: u64,
    /// A named graph's is read apart, as it may have decimals.
    pub weight: Option<u64>,
    pub upper_bound: u64,
    pub edges: u64,
    #[serde(deserialize_with = "digest")]
    pub graph_digest: u64,
    #[serde(deserialize_with = "digest")]
    pub matching_digest: u64,
    pub rounds: u64,
}

/// The answer to a lookup. The side that was not asked for is `None` if the vertex is unmatched.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Partners {
    pub batch: u64,
    #[serde(deserialize_with = "id_or_null")]
    pub left: Option<u64>,
    #[serde(deserialize_with = "id_or_null")]
    pub right: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Changes {
    pub removed: Vec<Pair>,
    pub added: Vec<Pair>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Ranking {
    #[serde(flatten)]
    pub head: RankingHead,
    pub top: Vec<Scored>,
}

/// The part of a ranking that does not depend on `k`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct RankingHead {
    pub batch: u64,
    pub vertices: u64,
    pub edges: u64,
    #[serde(deserialize_with = "digest")]
    pub graph_digest: u64,
    pub samples: u64,
    pub error_bound: f64,
    pub confidence: f64,
    pub rounds: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Scored {
    #[serde(deserialize_with = "id")]
    pub vertex: u64,
    pub score: f64,
}

#[derive(Deserialize)]
pub struct Status {
    pub healthy: bool,
    #[serde(default)]
    pub problems: Vec<String>,
    #[serde(default)]
    pub warnings: Vec<String>,
    pub leader: Option<usize>,
}

#[derive(Deserialize)]
pub struct Closed {
    pub batch: u64,
}

/// The answer to a claim.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Outcome {
    pub batch: u64,
    pub granted: bool,
    pub reason: Option<Reason>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    NoEdge,
    LeftTaken,
    RightFull,
    Contended,
    NotHeld,
}

/// What a successful read showed.
#[derive(Clone, Debug, PartialEq)]
pub enum Content {
    Summary(Summary),
    /// Sorted, since the contract allows any order.
    Pairs(Vec<Pair>),
    Changes(Changes),
    Partners(Partners),
    Ranking(Ranking),
}

impl Content {
    pub fn pairs(mut pairs: Vec<Pair>) -> Content {
        pairs.sort_unstable();
        Content::Pairs(pairs)
    }

    /// Parses the 200 of a read into its label and what it shows.
    pub fn parse(route: Route, answer: &Answer) -> Result<(u64, Content)> {
        let batch = answer.batch.context("no Roundhouse-Batch header")?;
        let content = match route {
            Route::Summary => Content::Summary(answer.json()?),
            Route::Pairs => Content::pairs(answer.body.lines().map(pair).collect::<Result<_>>()?),
            Route::Changes(_) => Content::Changes(changes(answer.body.lines())?),
            Route::Left(_) | Route::Right(_) => Content::Partners(answer.json()?),
            Route::Top(_) => Content::Ranking(answer.json()?),
        };
        let stated = match &content {
            Content::Summary(summary) => summary.batch,
            Content::Partners(partners) => partners.batch,
            Content::Ranking(ranking) => ranking.head.batch,
            Content::Pairs(_) | Content::Changes(_) => batch,
        };
        ensure!(stated == batch, "the header says batch {batch} and the body {stated}");
        Ok((batch, content))
    }
}

/// A piece of a subscription.
#[derive(Debug)]
pub enum Piece {
    /// The changes that lead to a batch: from nothing if they follow a snapshot, else from the batch before.
    Batch { snapshot: Option<Summary>, changes: Changes, summary: Summary },
    /// The end of the stream, with its error's code.
    Dropped(String),
}

impl Piece {
    /// Whether this server-sent event is the last of its piece.
    pub fn is_ended_by(event: &str) -> bool {
        matches!(field(event, "event").last(), Some("batch" | "dropped"))
    }

    /// Parses events, each of which ends with an empty line. Those without a name only keep the connection alive.
    pub fn parse(events: &str) -> Result<Piece> {
        let (mut snapshot, mut lines) = (None, Vec::new());
        for event in events.split("\n\n") {
            let data = || Vec::from_iter(field(event, "data")).join("\n");
            match field(event, "event").last() {
                None => {}
                Some("snapshot") => (snapshot, lines) = (Some(serde_json::from_str(&data())?), Vec::new()),
                Some("changes") => lines.extend(field(event, "data")),
                Some("batch") => {
                    let (summary, id): (Summary, _) = (serde_json::from_str(&data())?, field(event, "id").last());
                    ensure!(id == Some(&summary.batch.to_string()), "batch {} has the id {id:?}", summary.batch);
                    return Ok(Piece::Batch { snapshot, changes: changes(lines)?, summary });
                }
                Some("dropped") => {
                    let body: serde_json::Value = serde_json::from_str(&data())?;
                    return Ok(Piece::Dropped(body["error"]["code"].as_str().context("no error code")?.to_owned()));
                }
                Some(other) => bail!("there is no event {other:?}"),
            }
        }
        bail!("neither a batch nor an error")
    }
}

/// The values of an event's lines with this name.
fn field<'a>(event: &'a str, name: &str) -> impl Iterator<Item = &'a str> {
    let values = event.lines().filter_map(move |line| line.strip_prefix(name)?.strip_prefix(':'));
    values.map(|value| value.strip_prefix(' ').unwrap_or(value))
}

impl Exchange {
    /// Whether the status was asked for, and was `healthy`.
    pub(crate) fn says_healthy(&self) -> bool {
        let status = self.success().filter(|_| matches!(self.request, Request::Status)).map(Answer::json);
        matches!(status, Some(Ok(Status { healthy: true, .. })))
    }
}

impl Answer {
    pub(crate) fn json<'a, T: Deserialize<'a>>(&'a self) -> Result<T> {
        serde_json::from_str(&self.body).with_context(|| format!("body {:.200}", self.body))
    }

    /// The message of a well-formed error body.
    pub(crate) fn error_message(&self) -> Result<String> {
        let body: serde_json::Value = self.json()?;
        match (body["error"]["code"].as_str(), body["error"]["message"].as_str()) {
            (Some(_), Some(message)) => Ok(message.to_owned()),
            _ => bail!("no error code and message in {:.200}", self.body),
        }
    }
}

pub fn pair(line: &str) -> Result<Pair> {
    let ends = line.split_once(',').and_then(|(left, right)| Some((left.parse().ok()?, right.parse().ok()?)));
    ends.with_context(|| format!("line {line:?} is no pair"))
}

pub fn changes<'a>(lines: impl IntoIterator<Item = &'a str>) -> Result<Changes> {
    let mut changes = Changes::default();
    for line in lines {
        match line.split_once(',') {
            Some(("-", rest)) => changes.removed.push(pair(rest)?),
            Some(("+", rest)) => changes.added.push(pair(rest)?),
            _ => bail!("line {line:?} is no change"),
        }
    }
    Ok(changes)
}

pub fn digest<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    let text = String::deserialize(from)?;
    let value = u64::from_str_radix(&text, 16).ok().filter(|value| format!("{value:016x}") == text);
    value.ok_or_else(|| D::Error::custom("a digest is 16 lower-case hex digits"))
}

/// The contract takes ids as numbers or decimal strings, and does not say which it gives back.
fn id_or_null<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    let value = serde_json::Value::deserialize(from)?;
    let id = value.as_u64().or_else(|| value.as_str()?.parse().ok());
    if id.is_some() || value.is_null() { Ok(id) } else { Err(D::Error::custom("not a vertex id")) }
}

fn id<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    id_or_null(from)?.ok_or_else(|| D::Error::custom("a vertex id is null"))
}
