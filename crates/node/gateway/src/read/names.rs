//! Between the ids that clients know and the numbers that cells use, as of one batch. Without text ids they are the same.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roundhouse_environment::Call;
use roundhouse_model::{Batch, CellId, NAME_BYTES_MAX, NodeId, fnv};
use roundhouse_protocol::{FindNames, Holding, ReadError, ReadNames};
use roundhouse_rounds::{Named, Side};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::cells::{CALLS_AT_ONCE, calls_for};
use super::{Cells, Patience};
use crate::error::Error;
use crate::graphs::Graph;
use crate::id::Id;
use crate::pool::Pool;

/// A name on the wire, unpacked, and in an answer.
const NAME_BYTES: usize = 4 * NAME_BYTES_MAX;
/// Up to so many names, as of a claim or a follower, share a call with others. That has up to the second figure.
const FEW_NAMES_MAX: usize = 4;
const POOLED_NAMES_MAX: usize = 64;
const HEDGE_AFTER: Duration = Duration::from_millis(25);
const TURN_TIMEOUT: Duration = Duration::from_secs(10);

/// What so many names are held for that they need a turn.
#[derive(Clone, Copy)]
pub(crate) enum Holder {
    /// A piece of a stream.
    Stream,
    /// An answer that must be sorted. A long one takes all of this memory and more, so those are made one at a time.
    List,
}

/// The way to the names of all graphs.
pub(crate) struct Names {
    cells: Arc<Cells>,
    memory: [Arc<Semaphore>; 2],
    memory_bytes: usize,
    /// By view and side.
    numbers: Pool<(Holding, u8, Patience), Box<str>, Found<u64>>,
    texts: Pool<(Holding, u8, Patience), u64, Found<Box<str>>>,
}

type Found<T> = Result<Option<T>, Error>;

/// The names of one result.
#[derive(Clone, Copy)]
pub(crate) struct NamesAt<'a> {
    names: &'a Names,
    graph: &'a Graph,
    batch: Batch,
    patience: Patience,
    pins: Option<&'a NamePins>,
}

/// Where the names are kept for a stream that may outlast its batch. They stay there even if the cells move.
pub(crate) struct NamePins {
    layout: Arc<Graph>,
    servers: Mutex<BTreeMap<CellId, NodeId>>,
}

impl NamePins {
    pub fn new(layout: Arc<Graph>) -> Self {
        Self { layout, servers: Mutex::default() }
    }

    /// Goes on to the readers' layout, if that still has `batch`.
    pub fn follow_moves(&mut self, batch: Batch) {
        while let Some(next) = self.layout.readable_successor().filter(|next| !next.results.has_expired(batch)) {
            *self = Self::new(next.clone());
        }
    }
}

impl Names {
    pub fn new(cells: Arc<Cells>, memory_bytes: usize) -> Self {
        Self {
            cells,
            memory: [(); 2].map(|()| Arc::new(Semaphore::new(memory_bytes))),
            memory_bytes,
            numbers: Pool::new(POOLED_NAMES_MAX, Duration::ZERO),
            texts: Pool::new(POOLED_NAMES_MAX, Duration::ZERO),
        }
    }

    /// Waits until there is memory for `count` names.
    pub async fn turn(&self, holder: Holder, count: usize) -> Result<OwnedSemaphorePermit, Error> {
        let turn =
            self.memory[holder as usize].clone().acquire_many_owned((count * NAME_BYTES).min(self.memory_bytes) as u32);
        let turn = timeout(TURN_TIMEOUT, turn).await.ok().and_then(Result::ok);
        turn.ok_or_else(|| Error::unavailable("this gateway has too many names in hand"))
    }

    pub fn at<'a>(&'a self, graph: &'a Graph, batch: Batch, patience: Patience) -> NamesAt<'a> {
        NamesAt { names: self, graph, batch, patience, pins: None }
    }
}

impl<'a> NamesAt<'a> {
    /// The same for a stream that may outlast its batch, if it has `pins`.
    pub fn pinning(self, pins: Option<&'a NamePins>) -> Self {
        Self { pins, ..self }
    }

    /// The number of the vertex `id`, which is at that `end` of its edges. A text that is no vertex has none.
    pub async fn number(self, end: impl Into<Side>, id: &Id) -> Result<Option<u64>, Error> {
        let layout = self.graph.readable();
        match (id, Named::of(&*layout.measure)) {
            (Id::Number(number), _) => Ok(Some(*number)),
            // The cells of a new graph may not run yet.
            (Id::Text(text), Some(named)) if self.batch > layout.entry.created => {
                let side = named.side(end.into());
                let view =
                    Holding { measure: layout.id, cell: named.home(side, fnv(text.as_bytes())), batch: self.batch };
                let call = move |texts| FindNames { view, side, texts };
                self.ask_with_others(&self.names.numbers, (view, side), text.clone(), call).await
            }
            (Id::Text(_), _) => Ok(None),
        }
    }

    /// Those of several, in their order.
    pub async fn numbers(self, end: Side, ids: Vec<&Id>) -> Result<Vec<Option<u64>>, Error> {
        let (layout, mut numbers) = (self.graph.readable(), Vec::with_capacity(ids.len()));
        let is_many = ids.len() > 1 && self.batch > layout.entry.created;
        let Some(named) = Named::of(&*layout.measure).filter(|_| is_many) else {
            for id in ids {
                numbers.push(self.number(end, id).await?);
            }
            return Ok(numbers);
        };
        let (side, ids) = (named.side(end), &ids);
        let ask = |(cell, places): (CellId, Vec<usize>)| async move {
            let view = Holding { measure: layout.id, cell, batch: self.batch };
            let call = FindNames { view, side, texts: places.iter().map(|&at| ids[at].text().into()).collect() };
            Ok::<_, Error>((self.names.cells.ask(view, None, &call, HEDGE_AFTER, self.patience).await?.0, places))
        };
        let calls = calls_for(ids.iter().map(|id| named.home(side, fnv(id.text().as_bytes()))), ReadNames::IDS_MAX);
        let mut answers = stream::iter(calls).map(ask).buffer_unordered(CALLS_AT_ONCE);
        numbers.resize(ids.len(), None);
        while let Some((found, places)) = answers.try_next().await? {
            if found.len() != places.len() {
                return Err(Error::unavailable("a node answered only part of a call"));
            }
            places.into_iter().zip(found).for_each(|(place, number)| numbers[place] = number);
        }
        Ok(numbers)
    }

    /// The id of a vertex of the result.
    pub async fn id(self, end: impl Into<Side>, number: u64) -> Result<Id, Error> {
        Ok(self.ids(end, &[number]).await?.remove(0))
    }

    /// Those of several, in their order.
    pub async fn ids(self, end: impl Into<Side>, numbers: &[u64]) -> Result<Vec<Id>, Error> {
        self.known_ids(end, numbers).await?.into_iter().collect::<Option<_>>().ok_or_else(|| {
            tracing::error!(graph = self.graph.entry.name, batch = %self.batch, "a vertex of a result has no name");
            Error::unavailable("a vertex of this result has no name within reach")
        })
    }

    /// The same for numbers that may be no vertices.
    pub async fn known_ids(self, end: impl Into<Side>, numbers: &[u64]) -> Result<Vec<Option<Id>>, Error> {
        let layout = self.pins.map_or(self.graph.readable(), |pins| &pins.layout);
        match Named::of(&*layout.measure) {
            None => Ok(numbers.iter().map(|&number| Some(Id::Number(number))).collect()),
            Some(named) => Box::pin(self.texts(layout, named, named.side(end.into()), numbers)).await,
        }
    }

    async fn texts(self, layout: &Graph, named: &Named, side: Side, numbers: &[u64]) -> Result<Vec<Option<Id>>, Error> {
        let texts = if numbers.len() <= FEW_NAMES_MAX && self.pins.is_none() {
            let ask = |&number: &u64| {
                let view = Holding { measure: layout.id, cell: named.home(side, number), batch: self.batch };
                self.ask_with_others(&self.names.texts, (view, side), number, move |ids| ReadNames {
                    view,
                    side,
                    ids,
                    pins: false,
                })
            };
            try_join_all(numbers.iter().map(ask)).await?
        } else {
            Box::pin(self.many_texts(layout, named, side, numbers)).await?
        };
        Ok(texts.into_iter().map(|text| text.map(Id::Text)).collect())
    }

    fn ask_with_others<Q: Send + 'static, A: Send + 'static, C: Call<Reply = Result<Vec<Option<A>>, ReadError>>>(
        self,
        pool: &Pool<(Holding, u8, Patience), Q, Found<A>>,
        (view, side): (Holding, Side),
        question: Q,
        call: impl Fn(Vec<Q>) -> C + Send + 'static,
    ) -> impl Future<Output = Found<A>> {
        let (cells, patience) = (self.names.cells.clone(), self.patience);
        pool.try_ask((view, side as u8, patience), question, move |questions| {
            let (cells, call) = (cells.clone(), call(questions));
            async move { Ok(cells.ask(view, None, &call, HEDGE_AFTER, patience).await?.0) }
        })
    }

    async fn many_texts(
        self,
        layout: &Graph,
        named: &Named,
        side: Side,
        numbers: &[u64],
    ) -> Result<Vec<Option<Box<str>>>, Error> {
        let ask = |cell, places: Vec<usize>| async move {
            let view = Holding { measure: layout.id, cell, batch: self.batch };
            let call = ReadNames {
                view,
                side,
                ids: places.iter().map(|&at| numbers[at]).collect(),
                pins: self.pins.is_some(),
            };
            let last = self.pins.and_then(|pins| pins.servers.lock().get(&cell).copied());
            let (texts, _, node) = self.names.cells.ask(view, last, &call, HEDGE_AFTER, self.patience).await?;
            self.pins.inspect(|pins| _ = pins.servers.lock().insert(cell, node));
            Ok::<_, Error>((places, texts))
        };
        let calls = calls_for(numbers.iter().map(|&number| named.home(side, number)), ReadNames::IDS_MAX);
        let mut answers = stream::iter(calls).map(|(cell, places)| ask(cell, places)).buffer_unordered(CALLS_AT_ONCE);
        let mut ids = vec![None; numbers.len()];
        while let Some((places, texts)) = answers.try_next().await? {
            places.into_iter().zip(texts).for_each(|(place, text)| ids[place] = text);
        }
        Ok(ids)
    }
}
