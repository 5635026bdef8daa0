//! Reading results.

use bytes::Bytes;
use reqwest::Response;
use reqwest::header::HeaderMap;
use roundhouse_model::Batch;
use serde::de::DeserializeOwned;

use crate::call::Call;
use crate::ids::last_segment;
use crate::seen::Asked;
use crate::{
    Betweenness, Change, Claim, Client, EdgeScore, Error, Graph, Headline, Lookup, Matching, Pair, Receipt, Row, Rows,
    Score, VertexId, VertexScore,
};

/// How often a stream that is cut off is fetched from its start.
const STREAM_ATTEMPTS: usize = 5;

/// Which batch is to answer a read. Only [`At::Exactly`] can go back before one that the client has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum At {
    /// One at least as new as any that anyone has been shown.
    Latest,
    /// The newest that the gateway has, stale or not, once that is this batch or a later one.
    AtLeast(Batch),
    /// The same for the batch of a receipt. The read fails with 409 if a forced recovery may have lost that write.
    After(Batch),
    /// This very batch.
    Exactly(Batch),
}

impl At {
    /// Whatever the gateway has. It costs least, and still answers when the gateway is cut off.
    pub const CACHED: Self = Self::AtLeast(Batch(0));

    /// Waits until a write shows.
    pub fn showing(receipt: Receipt) -> Self {
        Self::After(receipt.batch)
    }
}

impl<I: VertexId> Client<I> {
    /// The matching's summary.
    pub async fn matching(&self, at: At) -> Result<Matching, Error> {
        self.read(Graph::Compat, "matching?", at).await
    }

    /// The partner of a left vertex.
    pub async fn left(&self, id: I, at: At) -> Result<Lookup<I>, Error> {
        self.read(Graph::Compat, &format!("matching/left/{}", last_segment(&id)), at).await
    }

    /// The partners of a right vertex.
    pub async fn right(&self, id: I, at: At) -> Result<Lookup<I>, Error> {
        self.read(Graph::Compat, &format!("matching/right/{}", last_segment(&id)), at).await
    }

    /// The `k` most central vertices.
    pub async fn betweenness(&self, k: usize, at: At) -> Result<Betweenness<Score<I>>, Error> {
        self.read(Graph::Routes, &format!("betweenness?k={k}&"), at).await
    }

    /// The `k` most central edges.
    pub async fn edge_betweenness(&self, k: usize, at: At) -> Result<Betweenness<EdgeScore<I>>, Error> {
        self.read(Graph::Routes, &format!("betweenness/edges?k={k}&"), at).await
    }

    /// Any vertex's betweenness.
    pub async fn score(&self, vertex: I, at: At) -> Result<VertexScore<I>, Error> {
        self.read(Graph::Routes, &format!("betweenness/vertex/{}", last_segment(&vertex)), at).await
    }

    /// The whole matching, as a stream.
    pub async fn pairs(&self, at: At) -> Result<Rows<Pair<I>>, Error> {
        self.rows("matching/pairs?", None, at).await
    }

    /// The net change since the published batch `from`, as a stream.
    pub async fn changes(&self, from: Batch, at: At) -> Result<Rows<Change<Pair<I>>>, Error> {
        self.rows("matching/changes?", Some(from), at).await
    }

    /// The whole matching in memory, and its batch. A stream that is cut off is fetched again.
    pub async fn all_pairs(&self, at: At) -> Result<(Batch, Vec<Pair<I>>), Error> {
        whole(|| self.pairs(at)).await
    }

    /// As [`Self::all_pairs`], for changes. Removals come first, so they can be applied in order.
    pub async fn all_changes(&self, from: Batch, at: At) -> Result<(Batch, Vec<Change<Pair<I>>>), Error> {
        let (batch, mut changes) = whole(|| self.changes(from, at)).await?;
        changes.sort_unstable_by_key(|change| matches!(change, Change::Added(_)));
        Ok((batch, changes))
    }

    /// All claims, as a stream.
    pub async fn claims(&self, at: At) -> Result<Rows<Claim<I>>, Error> {
        self.rows("matching/claims?", None, at).await
    }

    /// The claims of one owner, as a stream.
    pub async fn claims_of(&self, owner: u64, at: At) -> Result<Rows<Claim<I>>, Error> {
        self.rows(&format!("matching/claims?owner={owner}&"), None, at).await
    }

    /// The claims that will run out, such as offers, or if they are not to be `timed` those that will not. They may be one owner's.
    pub async fn claims_by_term(&self, timed: bool, owner: Option<u64>, at: At) -> Result<Rows<Claim<I>>, Error> {
        let owner = owner.map(|owner| format!("owner={owner}&")).unwrap_or_default();
        self.rows(&format!("matching/claims?timed={timed}&{owner}"), None, at).await
    }

    /// As [`Self::all_pairs`], for the claims of one owner.
    pub async fn all_claims_of(&self, owner: u64, at: At) -> Result<(Batch, Vec<Claim<I>>), Error> {
        whole(|| self.claims_of(owner, at)).await
    }

    /// As [`Self::all_pairs`], for claims.
    pub async fn all_claims(&self, at: At) -> Result<(Batch, Vec<Claim<I>>), Error> {
        whole(|| self.claims(at)).await
    }

    /// The claims that have ended since the published batch `from`, and then those that have begun.
    pub async fn all_claim_changes(&self, from: Batch, at: At) -> Result<(Batch, Vec<Change<Claim<I>>>), Error> {
        let (batch, mut changes) = whole(|| self.rows("matching/claims/changes?", Some(from), at)).await?;
        changes.sort_unstable();
        Ok((batch, changes))
    }

    /// What the result of any `measure` has. The graph is the one given to [`Self::on`].
    pub async fn headline(&self, measure: &str, at: At) -> Result<Headline, Error> {
        self.result(measure, 1, at).await
    }

    /// The result of any `measure`, with up to `k` of its best vertices if it ranks them.
    pub async fn result<T: DeserializeOwned>(&self, measure: &str, k: usize, at: At) -> Result<T, Error> {
        let route = if measure == "matching" { "matching?".into() } else { format!("{measure}?k={k}&") };
        self.read(Graph::Compat, &route, at).await
    }

    /// Reads the client's graph, or if it has none the `usual` one.
    pub(crate) async fn read<T: DeserializeOwned>(&self, usual: Graph, route: &str, at: At) -> Result<T, Error> {
        async fn parts(mut response: Response) -> reqwest::Result<(HeaderMap, Bytes)> {
            Ok((std::mem::take(response.headers_mut()), response.bytes().await?))
        }
        let asked = self.asked(usual, None, at);
        let (headers, body) = self.call(&self.get(asked.graph, route, at), parts).await?;
        self.checked_label(asked, &headers)?;
        serde_json::from_slice(&body).map_err(|error| Error::BadAnswer(error.to_string()))
    }

    pub(crate) async fn rows<T: Row>(&self, route: &str, from: Option<Batch>, at: At) -> Result<Rows<T>, Error> {
        self.rows_of(Graph::Compat, route, from, at).await
    }

    /// Streams from the client's graph, or if it has none the `usual` one.
    pub(crate) async fn rows_of<T: Row>(
        &self,
        usual: Graph,
        route: &str,
        from: Option<Batch>,
        at: At,
    ) -> Result<Rows<T>, Error> {
        let asked = self.asked(usual, from, at);
        let route = format!("{route}{}", from.map(|from| format!("from={from}&")).unwrap_or_default());
        let response = self.call(&self.get(asked.graph, &route, at), futures::future::ok).await?;
        let batch = self.checked_label(asked, response.headers())?;
        Ok(Rows::new(batch, response, self.options.stream_silence_max))
    }

    /// This comes before the request is sent, since a clone may see a later batch while the answer is on its way.
    pub(crate) fn asked(&self, usual: Graph, from: Option<Batch>, at: At) -> Asked {
        let graph = self.graph.unwrap_or(usual);
        let floor = if at == At::Latest { self.shared.seen.lock().newest(graph) } else { Batch(0) };
        Asked { graph, floor, from }
    }

    pub(crate) fn checked_label(&self, asked: Asked, headers: &HeaderMap) -> Result<Batch, Error> {
        let batch = headers.get("roundhouse-batch").and_then(|value| value.to_str().ok()?.parse().ok());
        let batch = batch.map(Batch).ok_or_else(|| Error::BadAnswer("it has no Roundhouse-Batch header".into()))?;
        self.shared.seen.lock().check(asked, batch, headers).map(|()| batch)
    }

    /// `route` ends in `?` or `&`, ready for another parameter.
    fn get(&self, graph: Graph, route: &str, at: At) -> Call {
        let query = match at {
            At::Latest => String::new(),
            At::Exactly(batch) => format!("batch={batch}"),
            At::AtLeast(batch) | At::After(batch) => {
                let batch = batch.max(self.shared.seen.lock().newest(graph));
                // A healthy gateway then says "not yet" before it is taken for a paused one.
                let wait_ms = (self.options.hedge_after.as_millis() * 4 / 5).min(30_000);
                format!("min_batch={batch}&wait_ms={wait_ms}")
            }
        };
        let target = format!("/v1/graphs/{}/{route}{query}", graph.name()).trim_end_matches(['?', '&']).to_owned();
        Call { after: if let At::After(batch) = at { Some(batch) } else { None }, ..Call::read(target) }
    }
}

pub(crate) async fn whole<T: Row, F>(open: impl Fn() -> F) -> Result<(Batch, Vec<T>), Error>
where
    F: Future<Output = Result<Rows<T>, Error>>,
{
    let mut attempts = 1;
    loop {
        let rows = open().await?;
        let batch = rows.batch();
        match rows.collect().await {
            Err(Error::CutOff(_)) if attempts < STREAM_ATTEMPTS => attempts += 1,
            outcome => return outcome.map(|rows| (batch, rows)),
        }
    }
}
