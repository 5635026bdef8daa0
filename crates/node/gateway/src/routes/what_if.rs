//! What some updates would do to a graph of betweenness.
//!
//! It is a read. The gateway fetches the graph of one result from the views, and searches it on a background thread, within its
//! own memory and with the help of its disk. So it holds up no job, and needs no batch to close.
//! Text ids are fetched with the graph, as the search may outlast its batch.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use futures::future::try_join_all;
use roundhouse_betweenness::{AllNames, Betweenness, Comparison, Freight, Shift, SomeNames, Version, WhatIf};
use roundhouse_environment::Crew;
use roundhouse_model::{Batch, NameReader, Op, Update, mix};
use roundhouse_protocol::Refusal;
use roundhouse_rounds::{Change, Named, ScratchFailed, Side};
use roundhouse_store::DiskScratch;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use utoipa::{IntoParams, ToSchema};

use super::betweenness::{HowMany, Service, choose};
use super::extract::{GraphName, Params, ReadErrors, Sought};
use super::updates::Declared;
use super::{Shared, labelled};
use crate::error::{Error, ErrorBody};
use crate::graphs::Graph;
use crate::id::Id;
use crate::read::{NamesAt, Pages, Patience, Span, Wanted};
use crate::server::LongAnswer;
use crate::{BODY_BYTES_MAX, Format, Gateway};

const SHIFTS_USUAL: usize = 100;
/// How many get their names at a time.
const SHIFTS_AT_ONCE: usize = 256;
/// What follows the gains and the losses, which are the last fields of a [`WhatIfAnswer`].
const LIST_ENDS: [&str; 2] = [r#"],"losses":["#, "]}"];

/// A gateway's one turn at a what-if, and the memory of that.
pub(crate) struct WhatIfs {
    turn: Arc<Semaphore>,
    memory_bytes: usize,
}

impl WhatIfs {
    pub fn within(memory_bytes: usize) -> Self {
        Self { turn: Arc::new(Semaphore::new(1)), memory_bytes }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct HowManyShifts {
    /// How many edges each list has at most.
    #[param(minimum = 1, maximum = 10000, default = 100)]
    k: Option<usize>,
}

/// What the updates would do.
#[derive(Serialize, ToSchema)]
struct WhatIfAnswer {
    /// They are applied to exactly the graph through this batch.
    batch: u64,
    /// `exact`, or `sources` if both sides follow the paths of the same sample of vertices.
    method: &'static str,
    before: WhatIfSide,
    after: WhatIfSide,
    /// The edges whose scores rise most, the greatest rise first.
    gains: Vec<ShiftedEdge>,
    /// The same for those that fall.
    losses: Vec<ShiftedEdge>,
}

/// The graph without the updates, or with them.
#[derive(Serialize, ToSchema)]
struct WhatIfSide {
    /// How many vertices have an edge, or were inserted by themselves.
    vertices: u64,
    /// How many edges it has.
    edges: u64,
    /// With demand: all amounts together.
    #[serde(skip_serializing_if = "Option::is_none")]
    demand: Option<u64>,
    #[serde(flatten)]
    service: Service,
}

/// An edge and its two scores.
#[derive(Serialize, ToSchema)]
struct ShiftedEdge {
    /// Where it starts, or in an undirected graph its lesser end.
    src: Id,
    /// Its other end.
    dst: Id,
    before: f64,
    after: f64,
}

/// What some updates would do.
///
/// Nothing is saved, and a reader's token is enough.
#[utoipa::path(
    post, path = "/v1/graphs/{graph}/betweenness/what-if", tag = "betweenness",
    params(
        GraphName, HowManyShifts,
        ("min_batch" = Option<u64>, Query, description = "Answer for the newest batch at hand, if it is this one or later."),
        ("wait_ms" = Option<u64>, Query, description = "How long to wait for `min_batch`.", maximum = 30000),
    ),
    request_body(description = "Up to 1,000 updates, as in a write", content(
        (String = "text/csv", example = "close,12,40\n"),
        (Object = "application/json", example = json!({"updates": [{"op": "close", "src": 12, "dst": 40}]})),
        ("application/vnd.apache.arrow.stream"),
    )),
    responses(
        (status = 200, description = "Both sides, and the edges that differ most.", body = WhatIfAnswer),
        (status = 413, description = "There are too many updates.", body = ErrorBody),
        (status = 415, description = "The body's type is unknown.", body = ErrorBody),
        (status = 429, description = "This gateway is working on another.", body = ErrorBody),
        ReadErrors,
    ),
)]
pub(super) async fn what_if(
    State(gateway): Shared,
    sought: Sought,
    Params(HowManyShifts { k }): Params<HowManyShifts>,
    wanted: Wanted,
    declared: Declared,
    body: Body,
) -> Result<Response, Error> {
    let (count, format) = (HowMany { k: k.or(Some(SHIFTS_USUAL)) }.checked()?, declared.known()?);
    let graph = sought.graph(wanted).await?;
    let (result, summary) = choose(&graph, wanted).await?;
    let turn = gateway.what_ifs.turn.clone().try_acquire_owned();
    let work = Work::new(&gateway, turn.map_err(|_| Refusal::Behind("another what-if is running".into()))?);
    let (batch, demand) = (result.batch, Freight::decode(&result.summary).map(|it| it.demand));
    let answer = async {
        let (mut updates, texts) = read(&gateway, &graph, format, body).await?;
        let names = gateway.names.at(&graph, batch, Patience::USUAL);
        let newcomers = number(&mut updates, texts, names).await?;
        // The cells of a new graph may not run yet.
        let is_empty = summary.vertices == 0 && demand.unwrap_or(0) == 0;
        let (comparison, names) = work.compare(&graph, Some(batch).filter(|_| !is_empty), updates, count).await?;
        let Comparison { versions: versions @ [before, _], method, shifts: [gains, losses] } = comparison;
        if (before.edges, before.freight.map(|it| it.demand)) != (summary.edges, demand) {
            tracing::error!(graph = graph.entry.name, %batch, "the views do not have the graph of their result");
            return Err(Error::unavailable("the cells have not given the whole graph"));
        }
        let [before, after] = versions.map(|Version { vertices, edges, freight }| WhatIfSide {
            vertices,
            edges,
            demand: freight.map(|it| it.demand),
            service: Service::of(freight, &graph),
        });
        let head = WhatIfAnswer { batch: batch.0, method: method.name(), before, after, gains: vec![], losses: vec![] };
        let mut head = serde_json::to_vec(&head).expect("it is plain data");
        head.truncate(head.len() - LIST_ENDS.concat().len());
        let mut answer = LongAnswer::new(gateway.host.disk(), head);
        let mut labels = Labels { names, newcomers, is_directed: graph.entry.definition.is_directed };
        for (shifts, end) in [gains, losses].into_iter().zip(LIST_ENDS) {
            for (number, some) in shifts.chunks(SHIFTS_AT_ONCE).map(<[_]>::to_vec).enumerate() {
                let edges;
                (edges, labels) = work.step(move || Ok((labels.shown(&some)?, labels))).await?;
                let edges = edges.ok_or_else(|| Error::unavailable("the cells have not given all names"))?;
                for (place, edge) in edges.iter().enumerate() {
                    answer.add(|text| {
                        text.extend((number + place > 0).then_some(b','));
                        serde_json::to_writer(text, edge).expect("it is plain data");
                    })?;
                }
            }
            answer.add(|text| text.extend(end.as_bytes()))?;
        }
        Ok(labelled(batch, ([(CONTENT_TYPE, "application/json")], answer.into_body()?)))
    };
    Box::pin(answer).await.map_err(|error| graph.results.explain(batch, error))
}

/// The updates in `body`. With text ids, their ends are places in the list of names.
async fn read(gateway: &Gateway, graph: &Graph, format: Format, body: Body) -> Result<(Vec<Update>, Vec<Id>), Error> {
    let packer = graph.newest().packer.clone();
    let (body, _memory) =
        gateway.writer.read(None, body, BODY_BYTES_MAX, |bytes| packer.packing_bytes(bytes), false).await?;
    let parse = move || {
        let (mut updates, mut texts, mut places, mut reader) = (vec![], vec![], BTreeMap::new(), NameReader::default());
        let parsed = packer.parse(format, &body, |update| match reader.take(&update) {
            _ if updates.len() > WhatIf::UPDATES_MAX => {}
            Some(naming) => {
                let text = Id::Text(String::from_utf8_lossy(naming.text).into());
                let place = texts.iter().position(|known| *known == text).unwrap_or(texts.len());
                texts.extend((place == texts.len()).then_some(text));
                places.insert(naming.id, place as u64);
            }
            None if update.op == Op::Name => {}
            None => updates.push(with_ends(update, |id| places.get(&id).copied().unwrap_or(id))),
        });
        parsed.map(|()| (updates, texts))
    };
    let (updates, texts) = gateway.host.blocking(parse).await.map_err(Error::bad_request)?;
    let too_many = || Error::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", "a what-if has at most 1000 updates");
    (updates.len() <= WhatIf::UPDATES_MAX).then_some((updates, texts)).ok_or_else(too_many)
}

fn with_ends(update: Update, end: impl Fn(u64) -> u64) -> Update {
    Update { src: end(update.src), dst: if update.op.is_on_edge() { end(update.dst) } else { 0 }, ..update }
}

/// Gives `updates` the numbers of their `texts`, if they have any. Returns the names that the graph lacks, by made-up numbers.
async fn number(updates: &mut [Update], texts: Vec<Id>, names: NamesAt<'_>) -> Result<BTreeMap<u64, Id>, Error> {
    let (mut numbers, mut newcomers) = (Vec::new(), BTreeMap::new());
    for some in texts.chunks(64) {
        for (known, text) in
            try_join_all(some.iter().map(|id| names.number(Side::Left, id))).await?.into_iter().zip(some)
        {
            let made_up = mix(!(numbers.len() as u64));
            newcomers.extend(known.is_none().then(|| (made_up, text.clone())));
            numbers.push(known.unwrap_or(made_up));
        }
    }
    if !numbers.is_empty() {
        updates.iter_mut().for_each(|update| *update = with_ends(*update, |place| numbers[place as usize]));
    }
    Ok(newcomers)
}

/// How the ends of edges get the ids that clients know.
struct Labels {
    /// With text ids.
    names: Option<SomeNames>,
    newcomers: BTreeMap<u64, Id>,
    is_directed: bool,
}

impl Labels {
    fn id(&mut self, number: u64) -> Result<Option<Id>, ScratchFailed> {
        Ok(match (self.newcomers.get(&number), &mut self.names) {
            (Some(id), _) => Some(id.clone()),
            (None, Some(names)) => names.get(number)?.map(|text| Id::Text(text.into())),
            (None, None) => Some(Id::Number(number)),
        })
    }

    /// All of `shifts`, unless a name is missing.
    fn shown(&mut self, shifts: &[Shift]) -> Result<Option<Vec<ShiftedEdge>>, ScratchFailed> {
        let edge = |&Shift { ends: [a, b], scores: [before, after] }: &Shift| {
            Ok(self.id(a)?.zip(self.id(b)?).map(|(a, b)| {
                let (src, dst) = if self.is_directed || a < b { (a, b) } else { (b, a) };
                ShiftedEdge { src, dst, before, after }
            }))
        };
        shifts.iter().map(edge).collect()
    }
}

/// The computation of one what-if. If its client hangs up, the thread ends soon, and only then gives the turn back.
struct Work<'a> {
    gateway: &'a Gateway,
    scratch: DiskScratch,
    turn: Arc<OwnedSemaphorePermit>,
}

impl Drop for Work<'_> {
    fn drop(&mut self) {
        self.scratch.abandon();
    }
}

impl<'a> Work<'a> {
    fn new(gateway: &'a Gateway, turn: OwnedSemaphorePermit) -> Self {
        Self { gateway, scratch: DiskScratch::new(gateway.host.disk().clone()), turn: Arc::new(turn) }
    }

    async fn step<T: Send + 'static>(
        &self,
        step: impl FnOnce() -> Result<T, ScratchFailed> + Send + 'static,
    ) -> Result<T, Error> {
        let turn = self.turn.clone();
        let (outcome, _turn) = self.gateway.host.blocking_on(Crew::Background, move || (step(), turn)).await;
        outcome.map_err(|ScratchFailed| {
            let why = self.scratch.check().err().map(|error| error.to_string()).unwrap_or_default();
            Error::unavailable(format!("this node's disk cannot hold the graph: {why}"))
        })
    }

    /// Hands all entries of a `table` as of `batch` to `taker`.
    async fn fetch<T: Send + 'static>(
        &self,
        (graph, batch, table): (&Arc<Graph>, Batch, u8),
        mut taker: T,
        take: fn(&mut T, &[Change]) -> Result<(), ScratchFailed>,
    ) -> Result<T, Error> {
        let span = Span { table, since: Batch(0), batch, is_named: false };
        let (mut pages, mut is_last) = (Pages::start(graph.clone(), self.gateway.backlogs.clone(), span), false);
        while !is_last {
            let mut entries = Vec::new();
            is_last = pages.take(Patience::LONG, |entry| entries.push(entry)).await?;
            taker = self.step(move || take(&mut taker, &entries).map(|()| taker)).await?;
        }
        Ok(taker)
    }

    /// For the graph of `batch`, or else the empty one. With text ids it also gives the names of the answer.
    async fn compare(
        &self,
        graph: &Arc<Graph>,
        batch: Option<Batch>,
        updates: Vec<Update>,
        count: usize,
    ) -> Result<(Comparison, Option<SomeNames>), Error> {
        let measure = (Named::unwrapped(&*graph.measure) as &dyn Any).downcast_ref::<Betweenness>().cloned();
        let measure = measure.ok_or_else(|| graph.has_other_measure())?;
        let (scratch, bytes) = (Arc::new(self.scratch.clone()), self.gateway.what_ifs.memory_bytes);
        let begin = move || Ok((AllNames::new(scratch.clone())?, WhatIf::new(&measure, updates, scratch, bytes)?));
        let ((mut names, mut question), has_names) = (self.step(begin).await?, graph.has_text_ids());
        if let Some(batch) = batch {
            for table in WhatIf::TABLES {
                question = self.fetch((graph, batch, table), question, WhatIf::take).await?;
            }
            if has_names {
                names = self.fetch((graph, batch, AllNames::TABLE), names, AllNames::take).await?;
            }
        }
        self.step(move || {
            let comparison = question.compare(count)?;
            let ends = || comparison.shifts.iter().flatten().flat_map(|shift| shift.ends).collect();
            let names = has_names.then(|| names.narrow(ends())).transpose()?;
            Ok((comparison, names))
        })
        .await
    }
}
