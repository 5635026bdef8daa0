//! One cell: its state between jobs, and what the runtime may ask of it. `steps` has its part in a job.

use std::io::{self, Read, Write};

use bytes::Bytes;
use roundhouse_model::{CellId, Op, Update};
use roundhouse_rounds::{
    Cell, EdgeChange, Format, Incremental, Loader, Measure, Moment, Neighbour, Saver, Step, Stripes, Unsaved, View,
};
use serde::{Deserialize, Serialize};

use crate::Matching;
use crate::applied::Applied;
use crate::audit::Schedule;
use crate::claims::Claims;
use crate::layout::Side;
use crate::mail::{Inbox, Peers};
use crate::pace::Pace;
use crate::probe::Probe;
use crate::steps::Progress;
use crate::store::{Flag, Store};
use crate::weight::Weight;

const FORMAT: Format = *b"priced/3";

/// What a cell has from one job to the next, beside its store.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Carried {
    /// The edges and capacities of the whole graph.
    pub items: u64,
    pub pace: Pace,
    pub schedule: Schedule,
}

pub struct State<W> {
    pub measure: Matching,
    pub store: Store<W>,
    pub claims: Claims,
    pub carried: Carried,
    pub applied: Applied,
}

impl<W: Weight> State<W> {
    pub fn stored_bytes(&self) -> u64 {
        self.measure.budget.stored_bytes(self.store.contents())
    }

    pub fn peak_stored_bytes(&self) -> u64 {
        self.applied.peak_stored_bytes(&self.measure.budget, self.store.contents())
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
        cell.state.store.load_head(&mut loader)?;
        loader.finish()?;
        cell.state.store.load_increments(saved)?;
        cell.state.applied = Applied::from(cell.state.store.contents());
        Ok(cell)
    }
}

impl<W: Weight> Cell for MatchingCell<W> {
    fn apply(&mut self, updates: &[Update]) {
        self.apply_and_report(updates, &mut |_| {});
    }

    fn apply_and_report(&mut self, updates: &[Update], report: &mut dyn FnMut(EdgeChange)) {
        let State { store, claims, applied, .. } = &mut self.state;
        applied.apply(store, updates, report);
        updates.iter().filter(|it| it.op == Op::Claim).for_each(|claim| claims.note(&store.layout, store.here, claim));
    }

    fn neighbours(&self, side: roundhouse_rounds::Side, vertex: u64, visit: &mut dyn FnMut(Neighbour)) {
        self.state.store.neighbours(side.into(), vertex, visit);
    }

    fn has_vertex(&self, side: roundhouse_rounds::Side, vertex: u64) -> bool {
        self.state.store.has_vertex(side.into(), vertex)
    }

    fn price(&self, side: roundhouse_rounds::Side, vertex: u64) -> Option<f64> {
        let vertices = &self.state.store.sides[Side::from(side)];
        let record = vertices.record(vertices.ids.find(vertex)?);
        (record.is_priced() && !record.is(Flag::Booked)).then(|| record.price().shown())
    }

    fn capacity(&self, right: u64) -> Option<u32> {
        self.state.store.capacity(right)
    }

    fn weigh(&self) -> Bytes {
        let State { store, carried, applied, .. } = &self.state;
        Probe::of(store, carried.items, applied.inserted, self.state.peak_stored_bytes()).encode()
    }

    fn step(&mut self, at: Moment, messages: Vec<Bytes>, view: &mut dyn View) -> Step {
        let job = self.job.get_or_insert_with(|| Progress::new(&self.state));
        let step = job.step(&mut self.state, at, Inbox { peers: &self.peers, messages }, view);
        if matches!(step, Step::Done(_)) {
            self.state.store.settle_claim_terms();
            (self.job, self.state.applied) = (None, Applied::from(self.state.store.contents()));
        }
        step
    }

    fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        self.save_head(out).and_then(|()| self.save_increment(Stripes::ALL, out))
    }

    fn incremental(&mut self) -> Option<&mut dyn Incremental> {
        Some(self)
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

impl<W: Weight> Incremental for MatchingCell<W> {
    fn unsaved(&self) -> Unsaved {
        self.state.store.unsaved()
    }

    fn loaded_bytes(&self) -> u64 {
        self.state.stored_bytes()
    }

    fn save_head(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut saver = Saver::new(out, FORMAT)?;
        saver.small(&self.state.carried)?;
        self.state.claims.save(&mut saver)?;
        self.state.store.save_head(&mut saver)?;
        saver.finish()
    }

    fn save_increment(&self, stripes: Stripes, out: &mut dyn Write) -> io::Result<()> {
        self.state.store.save_increment(stripes, out)
    }

    fn forget_changes(&mut self) {
        self.state.store.forget_changes();
    }
}
