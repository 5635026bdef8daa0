//! Gathers a vertex's heaviest edges from all the cells that may hold some, as of one batch.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_model::{Batch, CellId, Op, Update};
use roundhouse_protocol::{CellEdges, Holding, Migration, Placement, Published, ReadEdges, Status, Terms};
use roundhouse_rounds::{EdgeSource, Neighbour, Side};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use super::{Cells, Holder, Names, Patience, Wanted};
use crate::coalesce::Coalesced;
use crate::error::Error;
use crate::graphs::Graph;
use crate::id::Id;

/// A call, and each edge of its answer both on the wire and unpacked.
const CALL_BYTES: usize = 2 << 10;
const EDGE_BYTES: usize = 32;
/// The longest list that counts as short.
const SHORT_MAX: u16 = 128;
const NAMED_AT_ONCE: usize = 2048;
/// The most edges that a [`Walk`] takes from one cell at a time.
const PAGE_EDGES_MAX: u16 = 4096;
const TURN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a read waits for edges that are on their way to new cells, before it asks whether they are still expected.
const IMPORT_WAIT: Duration = Duration::from_secs(30);
/// A cell that is in a step answers after it, and then so would its peer replica.
const HEDGE_AFTER: Duration = Duration::from_millis(50);

/// Which edges are wanted.
#[derive(Clone, Copy)]
pub(crate) struct EdgesOf<'a> {
    pub side: Side,
    pub vertex: &'a Id,
    pub limit: u16,
    pub wants_terms: bool,
}

/// A vertex's edges in one result. Until it is dropped it holds memory that others wait for.
pub(crate) struct Edges<'a> {
    pub result: Published,
    pub degree: u64,
    /// The heaviest, in order.
    pub neighbours: Vec<Neighbour>,
    /// Their names, if the graph has text ids.
    texts: Vec<Id>,
    /// If they were asked for: those of the best of the neighbours, and the vertex's own.
    pub terms: Vec<(u64, Terms)>,
    pub own_terms: Terms,
    _memory: (SemaphorePermit<'a>, Option<OwnedSemaphorePermit>),
}

impl Edges<'_> {
    /// The ids of the neighbours, in order. They can be taken once.
    pub fn take_ids(&mut self) -> Vec<Id> {
        match std::mem::take(&mut self.texts) {
            texts if texts.is_empty() => self.neighbours.iter().map(|it| Id::Number(it.id)).collect(),
            texts => texts,
        }
    }

    /// Adds some that have `texts`, and keeps the first `limit`.
    fn merge_by_name(&mut self, neighbours: &[Neighbour], texts: Vec<Id>, limit: usize) {
        let own = std::mem::take(&mut self.neighbours).into_iter().zip(std::mem::take(&mut self.texts));
        let mut all = Vec::from_iter(own.chain(neighbours.iter().copied().zip(texts)));
        all.sort_by(|(a, one), (b, other)| (Reverse(a.weight), one).cmp(&(Reverse(b.weight), other)));
        (self.neighbours, self.texts) = all.into_iter().take(limit).unzip();
    }
}

/// A way through all edges of a vertex in one result, with the capacities of that result. It holds memory as [`Edges`] do.
pub(crate) struct Walk<'a> {
    cells: &'a Cells,
    /// The next page of each cell that may have more.
    calls: Vec<ReadEdges>,
    at_once: usize,
    _memory: SemaphorePermit<'a>,
}

impl Walk<'_> {
    /// The next pages of some cells, or none at the end.
    pub async fn next(&mut self) -> Result<Vec<CellEdges>, Error> {
        let calls = self.calls.split_off(self.calls.len().saturating_sub(self.at_once));
        let asked = calls.iter().map(|call| self.cells.ask(call.view, None, call, HEDGE_AFTER, Patience::USUAL));
        let pages = Vec::from_iter(try_join_all(Vec::from_iter(asked)).await?.into_iter().map(|(page, ..)| page));
        for (call, page) in
            calls.into_iter().zip(&pages).filter(|(call, page)| page.neighbours.len() >= call.limit.into())
        {
            self.calls.push(ReadEdges { page_after: Some(page.neighbours.last().copied()), ..call });
        }
        Ok(pages)
    }
}

/// The memory for edges that have been asked for. It is apart from the pages', so that a hub holds up no subscriber.
pub(crate) struct EdgeReader {
    cells: Arc<Cells>,
    names: Arc<Names>,
    status: Coalesced<Option<Arc<Status>>>,
    /// For short lists, and apart from that for long ones, so that those hold up nobody else.
    memory: [(Semaphore, usize); 2],
}

impl EdgeReader {
    pub fn new(
        cells: Arc<Cells>,
        names: Arc<Names>,
        status: Coalesced<Option<Arc<Status>>>,
        memory_bytes: usize,
    ) -> Self {
        Self { cells, names, status, memory: [memory_bytes / 2; 2].map(|bytes| (Semaphore::new(bytes), bytes)) }
    }

    pub async fn read(&self, graph: &Graph, wanted: Wanted, of: EdgesOf<'_>) -> Result<Edges<'_>, Error> {
        if graph.measure.edge_source().is_none() {
            return Err(Error::not_found(format!("the measure {} does not show its edges", graph.kind.name())));
        }
        if matches!(wanted, Wanted::Exactly(_)) {
            return Err(Error::bad_request("edges are read at the newest batch: give min_batch, and not batch"));
        }
        let chosen = graph.results.choose(wanted).await?;
        // Most vertices have few edges, whatever the limit. So memory for many is taken only once they have shown.
        let (mut limit, mut has_failed) = (of.limit.min(SHORT_MAX), false);
        loop {
            self.await_import(graph, wanted).await?;
            match self.gather(graph, &chosen, EdgesOf { limit, ..of }).await {
                Ok(edges) if limit == of.limit || edges.degree <= limit.into() => return Ok(edges),
                Ok(edges) => limit = (2 * edges.degree).min(of.limit.into()) as u16,
                // Cells remember only their latest jobs, so it may do better with the batch that is newest by now.
                Err(_) if !has_failed => has_failed = true,
                Err(error) => return Err(error),
            }
        }
    }

    /// Starts to go through the edges of the vertex with that `number`, of which it has so many at `batch`. The reader may keep `of.limit`.
    pub async fn walk(
        &self,
        graph: &Graph,
        batch: Batch,
        of: EdgesOf<'_>,
        [number, degree]: [u64; 2],
    ) -> Result<Walk<'_>, Error> {
        let (layout, limit) = (self.layout_of(graph), (degree + 1).min(PAGE_EDGES_MAX.into()) as u16);
        let call = |cell| {
            let view = Holding { measure: layout.id, cell, batch };
            ReadEdges { view, side: of.side, vertex: number, limit, wants_terms: true, page_after: Some(None) }
        };
        let calls = Vec::from_iter(cells_of(layout, of.side, number).into_iter().map(call));
        let (memory, at_once) =
            self.reserve(EdgesOf { limit: limit.max(of.limit), wants_terms: true, ..of }, calls.len()).await?;
        Ok(Walk { cells: &self.cells, calls, at_once, _memory: memory })
    }

    /// Waits while no cell has the edges of `graph` in memory. However long its move takes, only a fault makes that an error.
    ///
    /// But a reader who gives `min_batch` has also said for how long it will wait, which is never over [`IMPORT_WAIT`].
    async fn await_import(&self, graph: &Graph, wanted: Wanted) -> Result<(), Error> {
        let is_importing =
            |placement: &Placement| emptying_move(graph.readable(), placement).is_some_and(|it| !it.is_imported);
        let is_waiting = || self.cells.placement().is_some_and(|placement| is_importing(&placement));
        let is_sound = |status: &Status| {
            status.silent.is_empty() && status.measures.get(&graph.newest().id).is_some_and(|it| !it.is_halted)
        };
        while is_waiting() {
            let deadline = Instant::now() + IMPORT_WAIT;
            graph.results.long_poll(deadline, self.cells.until(|placement| !is_importing(placement))).await;
            // It ends early if newer waiting readers need its place.
            let may_go_on = async || {
                wanted == Wanted::Newest
                    && Instant::now() >= deadline
                    && self.status.ask().await.is_some_and(|it| is_sound(&it))
            };
            if is_waiting() && !may_go_on().await && is_waiting() {
                return Err(Error::unavailable("the graph is moving, and its new cells do not have its edges yet"));
            }
        }
        Ok(())
    }

    /// Memory for the edges of a read, and how many of `cell_count` cells it can ask at once.
    async fn reserve(&self, of: EdgesOf<'_>, cell_count: usize) -> Result<(SemaphorePermit<'_>, usize), Error> {
        let (memory, memory_bytes) = &self.memory[usize::from(of.limit > SHORT_MAX)];
        let merged_bytes = 2 * usize::from(of.limit) * size_of::<Neighbour>();
        let call_bytes = CALL_BYTES + usize::from(of.limit) * EDGE_BYTES * if of.wants_terms { 4 } else { 1 };
        let at_once = (memory_bytes.saturating_sub(merged_bytes) / call_bytes).min(cell_count).max(1);
        let bytes = (merged_bytes + at_once * call_bytes).min(*memory_bytes);
        match timeout(TURN_TIMEOUT, memory.acquire_many(bytes as u32)).await {
            Ok(Ok(permit)) => Ok((permit, at_once)),
            _ => Err(Error::unavailable("this gateway has too many reads of edges in hand")),
        }
    }

    /// The layout to ask. Edges that are read from the cells themselves go with those, so the next must be waited for.
    fn layout_of<'a>(&self, graph: &'a Graph) -> &'a Graph {
        let layout = graph.readable();
        let is_gone = self.cells.placement().is_some_and(|placement| emptying_move(layout, &placement).is_some());
        if is_gone { layout.newest() } else { layout }
    }

    /// Asks all of the vertex's cells about the `chosen` result, or a newer one.
    async fn gather(&self, graph: &Graph, chosen: &Published, of: EdgesOf<'_>) -> Result<Edges<'_>, Error> {
        // Any vertex has as many cells.
        let (memory, at_once) = self.reserve(of, cells_of(self.layout_of(graph), of.side, 0).len()).await?;
        let names_turn = match graph.has_text_ids() {
            true => Some(self.names.turn(Holder::List, 2 * usize::from(of.limit)).await?),
            false => None,
        };
        let result = graph.results.at_hand().filter(|it| it.batch > chosen.batch).unwrap_or_else(|| chosen.clone());
        let (batch, EdgesOf { side, vertex, limit, wants_terms }) = (result.batch, of);
        let (neighbours, texts, terms, own_terms) = Default::default();
        let mut edges = Edges { result, degree: 0, neighbours, texts, terms, own_terms, _memory: (memory, names_turn) };
        let (names, graph) = (self.names.at(graph, batch, Patience::USUAL), self.layout_of(graph));
        let Some(vertex) = names.number(side, vertex).await? else { return Ok(edges) };
        let ask = |cell| async move {
            let view = Holding { measure: graph.id, cell, batch };
            let call = ReadEdges { view, side, vertex, limit, wants_terms, page_after: None };
            self.cells.ask(view, None, &call, HEDGE_AFTER, Patience::USUAL).await
        };
        let mut answers = stream::iter(cells_of(graph, side, vertex)).map(ask).buffer_unordered(at_once);
        while let Some((CellEdges { degree, neighbours, terms, .. }, ..)) = answers.try_next().await? {
            edges.own_terms = terms.last().copied().filter(|_| degree > 0).unwrap_or(edges.own_terms);
            edges.degree += degree;
            edges.terms.extend(neighbours.iter().map(|neighbour| neighbour.id).zip(terms));
            if graph.has_text_ids() {
                for some in neighbours.chunks(NAMED_AT_ONCE) {
                    let texts = names.ids(side.other(), &Vec::from_iter(some.iter().map(|it| it.id))).await?;
                    edges.merge_by_name(some, texts, limit.into());
                }
                continue;
            }
            edges.neighbours.reserve_exact(neighbours.len());
            edges.neighbours.extend(neighbours);
            edges.neighbours.sort_unstable();
            edges.neighbours.truncate(limit.into());
        }
        Ok(edges)
    }
}

/// The move for which the cells that had the edges of `layout` in memory have been stopped, if they have.
fn emptying_move(layout: &Graph, placement: &Placement) -> Option<Migration> {
    let is_in_cells = layout.measure.edge_source() == Some(EdgeSource::Cell);
    placement.migration_from(layout.id).filter(|&migration| is_in_cells && !placement.runs_old_cells(migration))
}

/// The cells that would hear of the vertex's deletion.
fn cells_of(graph: &Graph, side: Side, vertex: u64) -> Vec<CellId> {
    let op = match side {
        _ if !graph.kind.is_bipartite() => Op::DeleteVertex,
        Side::Left => Op::DeleteLeft,
        Side::Right => Op::DeleteRight,
    };
    let lane = graph.measure.lane(&Update::on_vertex(op, vertex));
    graph.measure.setup().grid.cells().filter(|&cell| graph.measure.lanes_of(cell).contains(&lane)).collect()
}
