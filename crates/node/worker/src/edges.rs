//! Serves a cell's edges of one vertex, as of a published batch, while the cell goes on.
//!
//! A reader holds the cell only to list the vertex's live edges, and goes through the undo log afterwards. That is
//! microseconds, except for a *hub*. So a node reads hubs one at a time, and rests in between for longer than it took.
//! Readers of other vertices do not wait behind those, and readers of the same hub and batch share one answer.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Weak;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_environment::Host;
use roundhouse_protocol::{CellEdges, Holding, ReadEdges, ReadError, Terms};
use roundhouse_rounds::{EdgeChange, NameTables, Neighbour, Side, Tally, WeakNameTables};
use roundhouse_store::{Found, Heaviest, Results, UndoStretch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::cell::State;
use crate::ties::first_by_name;

/// A vertex with more edges than this in one cell is a hub.
const HUB_DEGREE: u32 = 8192;
const HUBS_REMEMBERED: usize = 64;
/// The rest after reading a hub. Listing an edge takes a few nanoseconds.
const REST_PER_EDGE: Duration = Duration::from_nanos(30);
/// Looking up its name takes so many times longer.
const NAMING_COST: u32 = 8;
/// By then the gateway has asked again.
const TURN_TIMEOUT: Duration = Duration::from_millis(1400);
/// A step that takes longer must not keep a thread waiting.
const LOCK_TIMEOUT: Duration = Duration::from_millis(50);

/// Why a read ended without an answer.
pub(crate) enum Failure {
    Declined(ReadError),
    Disk(io::Error),
}

/// The readers' side of one copy of a cell.
#[derive(Default)]
pub(crate) struct EdgeReader {
    /// Set once it is loaded, if its edges are read from the cell itself.
    pub(crate) state: Mutex<Weak<Mutex<State>>>,
    /// Likewise, if its graph has text ids.
    pub(crate) names: Mutex<WeakNameTables>,
    /// The turn to read, and the latest vertices that turned out to be hubs.
    hubs: tokio::sync::Mutex<VecDeque<(Side, u64)>>,
}

/// A node's one turn to read a hub.
#[derive(Default)]
pub(crate) struct HubTurn(tokio::sync::Mutex<LastHub>);

#[derive(Default)]
struct LastHub {
    rests_until: Option<Instant>,
    answer: Option<(ReadEdges, CellEdges)>,
}

/// Where the edges are.
#[derive(Clone)]
pub(crate) enum Source {
    Cell(Weak<Mutex<State>>),
    View(Results, u8),
}

/// With text ids: the side that the far ends' names are of, and those names if the cell still runs.
pub(crate) type FarNames = Option<(Side, Option<NameTables>)>;

impl EdgeReader {
    pub(crate) async fn read(
        &self,
        host: &Host,
        hub_turn: &HubTurn,
        source: Source,
        names: FarNames,
        call: ReadEdges,
    ) -> Result<CellEdges, Failure> {
        let (vertex, too_busy) = ((call.side, call.vertex), |_| Failure::Declined(ReadError::Unable));
        let pass = async |heaviest| {
            let (source, names) = (source.clone(), names.clone());
            host.blocking(move || source.pass(call, &names, heaviest)).await
        };
        let mut heaviest = Heaviest::new(call.limit.min(ReadEdges::LIMIT_MAX).into()).after(call.page_after.flatten());
        let mut hubs = timeout(TURN_TIMEOUT, self.hubs.lock()).await.map_err(too_busy)?;
        if !hubs.contains(&vertex) {
            let (outcome, edge_count) = pass(heaviest).await?;
            if edge_count > HUB_DEGREE {
                hubs.truncate(HUBS_REMEMBERED - 1);
                hubs.push_front(vertex);
            }
            match outcome {
                Ok(edges) => return Ok(edges),
                Err(next) => heaviest = next,
            }
        }
        drop(hubs);

        let mut last = timeout(TURN_TIMEOUT, hub_turn.0.lock()).await.map_err(too_busy)?;
        if let Some(edges) = last.answer_to(call, names.is_some()) {
            return Ok(edges);
        }
        loop {
            sleep_until(last.rests_until.unwrap_or_else(Instant::now)).await;
            let (outcome, edge_count) = pass(heaviest).await?;
            last.rests_until = Some(Instant::now() + REST_PER_EDGE * edge_count);
            match outcome {
                Ok(edges) => return Ok(last.answer.insert((call, edges)).1.clone()),
                Err(next) => heaviest = next,
            }
        }
    }
}

impl LastHub {
    fn answer_to(&self, call: ReadEdges, has_names: bool) -> Option<CellEdges> {
        let (answered, CellEdges { degree, neighbours, terms, bars }) = self.answer.as_ref()?;
        // Terms go with the whole list, and one that was chosen by name is not in that order.
        let is_whole = call.wants_terms || has_names;
        let limit = if is_whole { call.limit } else { call.limit.max(answered.limit) };
        let neighbours = neighbours.iter().copied().take(if is_whole { usize::MAX } else { call.limit.into() });
        (*answered == ReadEdges { limit, ..call }).then(|| CellEdges {
            degree: *degree,
            neighbours: neighbours.collect(),
            terms: terms.clone(),
            bars: *bars,
        })
    }
}

impl Source {
    /// The answer or the next pass, and how many edges of the vertex this one went through.
    fn pass(
        &self,
        call: ReadEdges,
        names: &FarNames,
        mut heaviest: Heaviest,
    ) -> Result<(Result<CellEdges, Heaviest>, u32), Failure> {
        let (ReadEdges { view, side, vertex, .. }, mut edge_count) = (call, 0u32);
        let mut add = |edge| {
            edge_count = edge_count.saturating_add(1);
            heaviest.count(edge, 1);
        };
        match self {
            Self::View(results, table) => results.neighbours(view.batch, *table, vertex, add).map_err(Failure::Disk)?,
            Self::Cell(state) => {
                let since = with_state(state, |State { cell, undo, .. }| {
                    undo.as_mut()?.since(view.batch).inspect(|_| cell.neighbours(side, vertex, &mut add))
                })?;
                take_back(since, (side, vertex), &mut |edge, sign| heaviest.count(edge, sign))?;
            }
        }
        let outcome = match heaviest.finish() {
            Ok(Found { degree, mut neighbours }) => {
                let may_tie = degree > neighbours.len() as u64 && call.page_after.is_none();
                if let Some((side, names)) = names.as_ref().filter(|_| may_tie) {
                    self.break_ties(call, *side, names.as_ref(), &mut neighbours)?;
                    edge_count = edge_count.saturating_mul(NAMING_COST);
                }
                let mut edges = CellEdges { degree, neighbours, ..CellEdges::default() };
                match (self, call.page_after) {
                    (Self::Cell(state), Some(_)) => add_tallies(state, call, &mut edges)?,
                    _ => edges.terms = self.terms(call, &edges.neighbours)?,
                }
                Ok(edges)
            }
            Err(next) => Err(next),
        };
        Ok((outcome, edge_count))
    }

    /// Replaces the lightest of the `heaviest`, which were chosen among their equals by id, by those that come first by name.
    fn break_ties(
        &self,
        ReadEdges { view: Holding { batch, .. }, side, vertex, .. }: ReadEdges,
        far_side: Side,
        names: Option<&NameTables>,
        heaviest: &mut Vec<Neighbour>,
    ) -> Result<(), Failure> {
        let Some(&Neighbour { weight, .. }) = heaviest.last() else { return Ok(()) };
        let count = heaviest.len() - heaviest.partition_point(|edge| edge.weight > weight);
        let choose = |list: &mut dyn FnMut(&mut Count) -> Result<(), Failure>| {
            let names = names.map(NameTables::read);
            let name = |id| names.as_ref()?.text(far_side, id, batch);
            first_by_name(count, name, |add| {
                list(&mut |edge, sign| _ = (edge.weight == weight).then(|| add(edge.id, sign)))
            })
        };
        let chosen = match self {
            Self::View(results, table) => {
                choose(&mut |count| results.neighbours(batch, *table, vertex, |it| count(it, 1)).map_err(Failure::Disk))
            }
            Self::Cell(state) => with_state(state, |State { cell, undo, .. }| {
                choose(&mut |count| {
                    cell.neighbours(side, vertex, &mut |edge| count(edge, 1));
                    take_back(undo.as_mut().and_then(|undo| undo.since(batch)), (side, vertex), count)
                })
            })?,
        };
        heaviest.truncate(heaviest.len() - count);
        heaviest.extend(chosen?.into_iter().map(|id| Neighbour { id, weight }));
        Ok(())
    }

    fn terms(&self, call: ReadEdges, neighbours: &[Neighbour]) -> Result<Vec<Terms>, Failure> {
        let (Self::Cell(state), true) = (self, call.wants_terms) else { return Ok(Vec::new()) };
        let vertices = neighbours.iter().map(|it| (call.side.other(), it.id)).chain([(call.side, call.vertex)]);
        let (mut terms, since) = with_state(state, |State { cell, undo, is_within_job, .. }| {
            // A loss is said to be true of the batch. The cell cannot go back to find it, so it must not have gone on.
            let undo = undo.as_mut().filter(|undo| !*is_within_job && undo.last_job() == call.view.batch);
            let since = undo.and_then(|undo| undo.since(call.view.batch));
            let capacity = |side, id| if side == Side::Right { cell.capacity(id) } else { Some(1) };
            let terms = |(side, id)| Terms {
                price: cell.price(side, id),
                capacity: capacity(side, id),
                loss: since.as_ref().and_then(|_| cell.loss(side, id)),
            };
            (Vec::from_iter(vertices.map(terms)), since)
        })?;
        if terms.iter().any(|it| it.loss.is_some()) {
            undo_each(since, |_| terms.iter_mut().for_each(|it| it.loss = None))?;
        }
        Ok(terms)
    }
}

/// Gives a page the capacities and the bars as they were at its batch.
fn add_tallies(state: &Weak<Mutex<State>>, call: ReadEdges, edges: &mut CellEdges) -> Result<(), Failure> {
    let (ReadEdges { view, side, vertex, .. }, mut tallies) = (call, BTreeMap::new());
    let vertices = edges.neighbours.iter().map(|it| (side.other(), it.id)).chain([(side, vertex)]);
    let capacities = vertices.clone().filter(|it| it.0 == Side::Right).map(|(_, id)| (Tally::Capacity, id));
    let bars = [Tally::Retirements, Tally::Blocks].map(|tally| (tally, vertex));
    let wanted = capacities.chain(bars.into_iter().filter(|_| side == Side::Left && edges.degree == 0));
    let since = with_state(state, |State { cell, undo, .. }| {
        tallies.extend(wanted.map(|(tally, id)| ((tally as u8, id), cell.tally(tally, id))));
        undo.as_mut()?.since(view.batch)
    })?;
    undo_each(since, |change| {
        if let Some((tally, id, by)) = change.tally() {
            tallies.entry((tally as u8, id)).and_modify(|it| *it -= by);
        }
    })?;
    let tally = |(tally, id): (Tally, u64)| tallies.get(&(tally as u8, id)).map(|&it| it as u32);
    let capacity = |(side, id)| if side == Side::Right { tally((Tally::Capacity, id)) } else { Some(1) };
    edges.terms = vertices.map(|vertex| Terms { capacity: capacity(vertex), ..Terms::default() }).collect();
    edges.bars = bars.map(|it| tally(it) > Some(0));
    Ok(())
}

/// Takes an edge, and 1 or -1.
type Count<'a> = dyn FnMut(Neighbour, i32) + 'a;

/// Counts what leads from a vertex's present edges back to those that it had before the changes `since` some batch.
fn take_back(since: Option<UndoStretch>, (side, vertex): (Side, u64), count: &mut Count) -> Result<(), Failure> {
    undo_each(since, |EdgeChange { src, dst, old, new }| {
        let (near, id) = if side == Side::Left { (src, dst) } else { (dst, src) };
        if near == vertex && old != new {
            count(Neighbour { id, weight: old }, 1);
            count(Neighbour { id, weight: new }, -1);
        }
    })
}

fn undo_each(since: Option<UndoStretch>, undo: impl FnMut(EdgeChange)) -> Result<(), Failure> {
    let is_remembered = since.map_or(Ok(false), |since| since.read(undo)).map_err(Failure::Disk)?;
    is_remembered.then_some(()).ok_or(Failure::Declined(ReadError::Forgotten))
}

fn with_state<T>(state: &Weak<Mutex<State>>, look: impl FnOnce(&mut State) -> T) -> Result<T, Failure> {
    let looked = state.upgrade().and_then(|state| {
        // A cell whose work has panicked has no undo log.
        state.try_lock_for(LOCK_TIMEOUT).filter(|state| state.undo.is_some()).map(|mut state| look(&mut state))
    });
    looked.ok_or(Failure::Declined(ReadError::Unable))
}
