//! One cell: its state between jobs, and what the runtime may ask of it. `steps` has its part in a job.

use std::io::{self, Read, Write};

use bytes::Bytes;
use roundhouse_model::{CellId, Op, Update};
use roundhouse_rounds::{Cell, EdgeChange, Format, Loader, Measure, Moment, Neighbour, Saver, Step, View};
use serde::{Deserialize, Serialize};

use crate::Matching;
use crate::audit::Schedule;
use crate::claims::Claims;
use crate::layout::Side;
use crate::mail::{Inbox, Peers};
use crate::pace::Pace;
use crate::probe::Probe;
use crate::steps::Progress;
use crate::store::{Flag, Slot, Store};
use crate::weight::Weight;

const FORMAT: Format = *b"priced/2";

/// What a cell has from one job to the next, beside its store.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Carried {
    /// The edges and capacities of the whole graph.
    pub items: u64,
    pub pace: Pace,
    pub schedule: Schedule,
}

/// What the updates of the coming job have done here.
#[derive(Clone, Copy, Default)]
pub struct Applied {
    pub updates: u64,
    /// Pairs from another grid.
    pub imported: u64,
    /// Edges and capacities.
    pub inserted: u64,
    pub deleted: u64,
    /// What the links took before.
    links_bytes: u64,
}

pub struct State<W> {
    pub measure: Matching,
    pub store: Store<W>,
    pub claims: Claims,
    pub carried: Carried,
    pub applied: Applied,
}

impl<W: Weight> State<W> {
    fn links_bytes(&self) -> u64 {
        let contents = self.store.contents();
        self.measure.budget.links_bytes(contents.lists, contents.listed_links)
    }

    /// What the store takes.
    pub fn stored_bytes(&self) -> u64 {
        self.measure.budget.vertices_bytes(self.store.contents()) + self.links_bytes()
    }

    /// The most that it can have taken while updates were applied. Records go only within a job, but links go at once.
    pub fn peak_stored_bytes(&self) -> u64 {
        let (Applied { inserted, deleted, links_bytes, .. }, budget) = (self.applied, &self.measure.budget);
        let (from_start, from_end) =
            (links_bytes + inserted * budget.edge_bytes_max(), self.links_bytes() + deleted * budget.edge_bytes_max());
        budget.vertices_bytes(self.store.contents()) + from_start.min(from_end)
    }
}

pub struct MatchingCell<W> {
    state: State<W>,
    peers: Peers,
    job: Option<Progress>,
}

impl<W: Weight> MatchingCell<W> {
    pub fn new(measure: Matching, id: CellId) -> Self {
        let (store, peers) = (Store::new(measure.layout, id), Peers::of(&measure.layout, id));
        let (claims, carried, applied) = Default::default();
        Self { state: State { measure, store, claims, carried, applied }, peers, job: None }
    }

    pub fn load(measure: Matching, id: CellId, saved: &mut dyn Read) -> io::Result<Self> {
        let (mut cell, mut loader) = (Self::new(measure, id), Loader::new(saved, FORMAT)?);
        (cell.state.carried, cell.state.claims) = (loader.small()?, Claims::load(&mut loader)?);
        cell.state.store.load(&mut loader)?;
        loader.finish()?;
        cell.state.applied.links_bytes = cell.state.links_bytes();
        Ok(cell)
    }

    fn find(&self, side: roundhouse_rounds::Side, vertex: u64) -> Option<(Side, Slot)> {
        let side = if side == roundhouse_rounds::Side::Left { Side::Left } else { Side::Right };
        Some((side, self.state.store.sides[side].ids.find(vertex)?))
    }
}

impl<W: Weight> Cell for MatchingCell<W> {
    fn apply(&mut self, updates: &[Update]) {
        self.apply_and_report(updates, &mut |_| {});
    }

    fn apply_and_report(&mut self, updates: &[Update], report: &mut dyn FnMut(EdgeChange)) {
        let State { store, claims, applied, .. } = &mut self.state;
        store.apply(updates, &mut |change| {
            applied.inserted += u64::from(change.old == 0);
            applied.deleted += u64::from(change.new == 0);
            report(change);
        });
        applied.imported += updates.iter().filter(|it| matches!(it.op, Op::Pair | Op::ClaimedPair)).count() as u64;
        applied.updates += updates.len() as u64;
        applied.inserted += updates.iter().filter(|it| it.op == Op::Capacity && it.weight != 1).count() as u64;
        updates.iter().filter(|it| it.op == Op::Claim).for_each(|claim| claims.note(&store.layout, store.here, claim));
    }

    fn neighbours(&self, side: roundhouse_rounds::Side, vertex: u64, visit: &mut dyn FnMut(Neighbour)) {
        let (Some((side, slot)), sides) = (self.find(side, vertex), &self.state.store.sides) else { return };
        for link in sides[side].adjacency.links(slot) {
            visit(Neighbour { id: sides[side.other()].ids.id(link.neighbour()), weight: link.weight() });
        }
    }

    fn price(&self, side: roundhouse_rounds::Side, vertex: u64) -> Option<f64> {
        let record = self.find(side, vertex).map(|(side, slot)| self.state.store.sides[side].record(slot))?;
        (record.is_priced() && !record.is(Flag::Booked)).then(|| record.price().shown())
    }

    fn capacity(&self, right: u64) -> Option<u32> {
        let (side, slot) = self.find(roundhouse_rounds::Side::Right, right)?;
        Some(self.state.store.sides[side].usage(slot).capacity)
    }

    fn weigh(&self) -> Bytes {
        Probe::of(&self.state).encode()
    }

    fn step(&mut self, at: Moment, messages: Vec<Bytes>, view: &mut dyn View) -> Step {
        let job = self.job.get_or_insert_with(|| Progress::new(&self.state));
        let step = job.step(&mut self.state, at, Inbox { peers: &self.peers, messages }, view);
        if matches!(step, Step::Done(_)) {
            (self.job, self.state.applied) =
                (None, Applied { links_bytes: self.state.links_bytes(), ..Applied::default() });
        }
        step
    }

    fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut saver = Saver::new(out, FORMAT)?;
        saver.small(&self.state.carried)?;
        self.state.claims.save(&mut saver)?;
        self.state.store.save(&mut saver)?;
        saver.finish()
    }

    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        Box::new(self.state.store.graph_updates())
    }

    fn results(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        Box::new(self.state.store.pair_updates())
    }

    fn forecast(&self, successor: &dyn Measure) -> Vec<u64> {
        crate::forecast::count(&self.state.store, successor.setup())
    }
}
