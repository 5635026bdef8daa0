//! The connection to a cluster, and its settings.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_model::{Batch, NodeId};
use serde::Deserialize;

use crate::age::Moment;
use crate::call::{Call, Repeat};
use crate::rotation::Rotation;
use crate::seen::Seen;
use crate::{Access, Error, Graph, Member, Status, VertexId};

/// How long a client waits, and whom it asks.
#[derive(Clone, Debug)]
pub struct Options {
    /// After this long without an answer, the same request also goes to another gateway. The first answer wins.
    /// A claim, whose answer takes a whole job, waits twice as long.
    pub hedge_after: Duration,
    /// After this long, a call gives up with [`Error::Unavailable`].
    pub patience: Duration,
    /// Until some gateway has taken a connection from this client, a call gives up after this long, with
    /// [`Error::Unreachable`]. A short time suits a person, whose cluster is then probably not running.
    pub first_contact_patience: Duration,
    /// A stream that sends nothing for this long counts as cut off.
    pub stream_silence_max: Duration,
    /// Whether to stay with one gateway while it answers, which needs fewer connections than taking them in turn.
    pub sticky: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            hedge_after: Duration::from_millis(500),
            patience: Duration::from_secs(60),
            first_contact_patience: Duration::MAX,
            stream_silence_max: Duration::from_secs(5),
            sticky: false,
        }
    }
}

/// A handle on a cluster. Its clones share their connections, and what they have learned about the gateways.
///
/// It reads vertices as `I`: see [`Client::with_ids`].
#[derive(Clone)]
pub struct Client<I = u64> {
    pub(crate) shared: Arc<Shared>,
    pub(crate) options: Options,
    /// The graph that it reads, if it has been told.
    pub(crate) graph: Option<Graph>,
    ids: PhantomData<fn() -> I>,
}

pub(crate) struct Shared {
    pub http: reqwest::Client,
    pub base_urls: Vec<String>,
    pub rotation: Mutex<Rotation>,
    /// Whether any request has ever left.
    pub has_made_contact: AtomicBool,
    /// The ticket that the log has last handed out to it, or 0.
    pub ticket: AtomicU64,
    /// When it learnt that a forced recovery has forgotten requests which it may have kept.
    pub forgetting: Mutex<Option<Moment>>,
    pub seen: Mutex<Seen>,
    /// The last `Date` of an answer to a write. A gateway gives one with each ticket.
    pub gateway_time: Mutex<Option<Moment>>,
}

#[derive(Deserialize)]
struct Layout {
    nodes: Vec<Member>,
    grids: BTreeMap<String, Vec<Vec<Vec<NodeId>>>>,
}

impl Client {
    /// A client of these gateways, each a `host:port` or a URL. It connects when it first needs to.
    ///
    /// Its token, if it needs one, comes [from the environment](Access::from_environment).
    pub fn new(gateways: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, Error> {
        Self::with_access(gateways, &Access::from_environment())
    }

    /// The same, with a token and issuers of the caller's choice.
    pub fn with_access(gateways: impl IntoIterator<Item = impl AsRef<str>>, access: &Access) -> Result<Self, Error> {
        let base_urls =
            gateways.into_iter().map(|address| access.base_url(address.as_ref())).collect::<Result<Vec<_>, _>>()?;
        if base_urls.is_empty() {
            return Err(Error::BadInput("a client needs the address of at least one gateway".into()));
        }
        let http = access.http_client()?;
        let rotation = Mutex::new(Rotation::new(base_urls.len(), fastrand::usize(..base_urls.len())));
        let shared = Shared {
            http,
            base_urls,
            rotation,
            has_made_contact: false.into(),
            ticket: 0.into(),
            forgetting: Mutex::default(),
            seen: Default::default(),
            gateway_time: Default::default(),
        };
        Ok(Self { shared: Arc::new(shared), options: Options::default(), graph: None, ids: PhantomData })
    }
}

impl<I: VertexId> Client<I> {
    /// The same client, for which vertices are of another type: `String` for graphs with text ids, or [`Id`](crate::Id) for any.
    pub fn with_ids<J: VertexId>(&self) -> Client<J> {
        Client { shared: self.shared.clone(), options: self.options.clone(), graph: self.graph, ids: PhantomData }
    }

    /// The same client, whose reads are of `graph`. Without this, they are of `compat` or of `routes`.
    #[must_use]
    pub fn on(&self, graph: Graph) -> Self {
        Self { graph: Some(graph), ..self.clone() }
    }

    /// The same client with other settings.
    pub fn with_options(self, options: Options) -> Self {
        Self { options, ..self }
    }

    /// How the cluster is.
    pub async fn status(&self) -> Result<Status, Error> {
        self.json(Call::get("/v1/status".into())).await
    }

    /// The cluster's nodes.
    pub async fn members(&self) -> Result<Vec<Member>, Error> {
        Ok(self.layout().await?.nodes)
    }

    /// The nodes that run the cells of a graph.
    pub async fn runners(&self, graph: Graph) -> Result<Vec<NodeId>, Error> {
        Ok(self.runners_by_cell(graph).await?.concat())
    }

    /// The same, with a list for each cell.
    pub async fn runners_by_cell(&self, graph: Graph) -> Result<Vec<Vec<NodeId>>, Error> {
        Ok(self.layout().await?.grids.remove(graph.name()).into_iter().flatten().flatten().collect())
    }

    async fn layout(&self) -> Result<Layout, Error> {
        self.json(Call::get("/v1/nodes".into())).await
    }

    /// Before a restore, has the cluster skip the numbers of the one whose backup is of the batch `old`.
    pub async fn skip_batches_past(&self, old: Batch) -> Result<(), Error> {
        let call = Call::post(format!("/v1/batches/skip?past={old}"), Default::default(), Repeat::InTurn);
        self.json::<serde::de::IgnoredAny>(call).await.map(drop)
    }

    /// Closes the open batch of a cluster with manual batches. If the outcome is unknown, it does not try again.
    pub async fn close_batch(&self) -> Result<Batch, Error> {
        self.close_by("/v1/batches".into()).await
    }

    /// Has all updates of `graphs` be in a closed batch, which it returns, and publishes no others.
    ///
    /// While another graph has updates in the same manual batch, it waits for the close of that one's client.
    pub async fn close_batch_for(&self, graphs: &[Graph]) -> Result<Batch, Error> {
        let names = Vec::from_iter(graphs.iter().map(Graph::to_string));
        self.close_by(format!("/v1/batches?only_for={}", names.join(","))).await
    }

    async fn close_by(&self, path: String) -> Result<Batch, Error> {
        #[derive(Deserialize)]
        struct Closed {
            batch: Batch,
        }
        let call = Call::post(path, Default::default(), Repeat::Unsafe);
        Ok(self.json::<Closed>(call).await?.batch)
    }

    /// The time of a batch of the last minute, in milliseconds since 1970. The durations in that batch count from it.
    pub async fn batch_time_ms(&self, batch: Batch) -> Result<u64, Error> {
        #[derive(Deserialize)]
        struct Dated {
            time_ms: u64,
        }
        Ok(self.json::<Dated>(Call::get(format!("/v1/batches/{batch}"))).await?.time_ms)
    }
}
