//! One cell of the auction: its state between jobs, and what the runtime may ask of it.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};

use bytes::Bytes;
use roundhouse_model::{CellId, Op, Update};
use roundhouse_rounds::{
    Bookmark, Cell, EdgeChange, Format, Incremental, Keep, Loader, Measure, Moment, Neighbour, Proof, Saver, Step,
    Stripes, Tally, Unsaved, View,
};

use super::calls::Agenda;
use super::carried::Carried;
use super::market::Market;
use super::proof::Proving;
use super::rules::UNIT;
use super::step::Progress;
use crate::applied::Applied;
use crate::claims::Claims;
use crate::facts::Timed;
use crate::filter::{self, Kept};
use crate::forecast::Census;
use crate::mail::{Inbox, Peers};
use crate::probe::Probe;
use crate::store::{Flag, Slot, Stored};
use crate::weight::Weight;
use crate::{Matching, Side};

const FORMAT: Format = *b"auction2";

pub struct State<W> {
    pub measure: Matching,
    pub market: Market<W>,
    pub agenda: Agenda<W>,
    pub claims: Claims,
    pub carried: Carried,
    pub applied: Applied,
    pub proving: Proving,
    /// From the first job that is filtered.
    pub filter: Option<Box<Kept>>,
    /// For the filter, the capacities that the coming job's updates have replaced.
    pub capacities: Vec<(u64, u32)>,
}

pub struct AuctionCell<W> {
    pub(super) state: State<W>,
    peers: Peers,
    job: Option<Progress<W>>,
    /// See [`Market::imported`].
    tight: BTreeSet<Slot>,
}

impl<W: Weight> AuctionCell<W> {
    pub fn new(measure: Matching, id: CellId) -> Self {
        let (mut market, peers) = (Market::new(measure.layout, id), Peers::of(&measure.layout, id));
        market.unmatched_cost = measure.unmatched_cost;
        let (agenda, claims, carried, applied, proving, filter, capacities) = Default::default();
        Self {
            state: State { measure, market, agenda, claims, carried, applied, proving, filter, capacities },
            peers,
            job: None,
            tight: BTreeSet::new(),
        }
    }

    pub fn load(measure: Matching, id: CellId, saved: &mut dyn Read) -> io::Result<Self> {
        let (mut cell, mut format) = (Self::new(measure, id), Format::default());
        saved.read_exact(&mut format)?;
        let (state, saved) = (&mut cell.state, &mut format.chain(saved));
        if format == filter::FORMAT {
            state.filter = Some(Box::new(Kept::load(saved)?));
            state.market.sides[Side::Left].keep_standing();
        }
        let mut loader = Loader::new(saved, FORMAT)?;
        (state.carried, state.market.method) = loader.small()?;
        (state.agenda, state.claims) = (Agenda::load(&mut loader)?, Claims::load(&mut loader)?);
        state.market.load_head(&mut loader)?;
        loader.finish()?;
        state.market.load_increments(saved)?;
        state.market.finish_loading()?;
        state.applied = Applied::from(state.market.contents());
        Ok(cell)
    }
}

impl<W: Weight> Cell for AuctionCell<W> {
    fn apply(&mut self, updates: &[Update]) {
        self.apply_and_report(updates, &mut |_| {});
    }

    fn apply_and_report(&mut self, updates: &[Update], report: &mut dyn FnMut(EdgeChange)) {
        let State { measure, market, claims, applied, proving, capacities, .. } = &mut self.state;
        proving.solution = Vec::new();
        for update in updates.iter().filter(|it| it.op == Op::Capacity && measure.filter.is_some()) {
            crate::lists::push(capacities, (update.src, market.capacity(update.src).unwrap_or(1)));
        }
        market.apply(updates, &mut self.tight, &mut applied.counting(report));
        applied.count(updates, std::mem::take(&mut market.expiry.ran_out));
        updates.iter().filter(|it| it.op.is_judged()).for_each(|it| claims.note(&market.layout, market.here, it));
    }

    fn neighbours(&self, side: roundhouse_rounds::Side, vertex: u64, visit: &mut dyn FnMut(Neighbour)) {
        self.state.market.neighbours(side.into(), vertex, visit);
    }

    fn has_vertex(&self, side: roundhouse_rounds::Side, vertex: u64) -> bool {
        self.state.market.has_vertex(side.into(), vertex)
    }

    fn price(&self, side: roundhouse_rounds::Side, vertex: u64) -> Option<f64> {
        let vertices = &self.state.market.sides[Side::from(side)];
        let record = vertices.record(vertices.ids.find(vertex)?);
        record.is_tradable().then(|| self.state.market.true_price(record) as f64 / UNIT as f64)
    }

    fn proof(&self) -> Proof {
        self.state.proving.proof()
    }

    fn prices(&self, visit: &mut dyn FnMut(u64, u64)) {
        self.state.proving.prices(&self.state.market, visit);
    }

    fn mate(&self, left: u64) -> Option<u64> {
        let market = &self.state.market;
        Some(market.sides[Side::Right].ids.id(market.mate(market.sides[Side::Left].ids.find(left)?)?))
    }

    fn capacity(&self, right: u64) -> Option<u32> {
        self.state.market.capacity(right)
    }

    fn tally(&self, tally: Tally, vertex: u64) -> i64 {
        self.state.market.expiry.tally(tally, vertex, self.capacity(vertex))
    }

    fn latent_view_bytes(&self) -> u64 {
        let [loads, carriers] = &self.state.market.sides;
        crate::latent::view_bytes(loads.ids.slots(), |slot| {
            let load = Some(slot).filter(|&load| !loads.is_vacant(load) && !loads.record(load).is(Flag::Full))?;
            Some([loads.ids.id(load), carriers.ids.id(loads.adjacency.links(load).next()?.neighbour())])
        })
    }

    fn weigh(&self) -> Bytes {
        let State { measure, market, carried, applied, .. } = &self.state;
        let stored_bytes = applied.peak_stored_bytes(&measure.budget, market.contents());
        Probe::of(market, carried.items, applied.inserted, stored_bytes).encode()
    }

    fn step(&mut self, at: Moment, messages: Vec<Bytes>, view: &mut dyn View) -> Step {
        let job = self.job.get_or_insert_with(|| Progress::new(&mut self.state));
        let mut step = job.step(&mut self.state, at, Inbox::new(&self.peers, messages), view);
        let State { proving, carried, .. } = &mut self.state;
        (proving.basis, proving.is_done) = (job.job.basis, matches!(step, Step::Done(_)));
        proving.is_kept = if proving.is_done { carried.has_prices } else { job.job.keeps_prices };
        if let Step::Done(outcome) = &mut step {
            job.end_filtering(&mut self.state, outcome);
            outcome.refused_groups = self.state.claims.groups.finish(&mut self.state.market.expiry.claims);
            self.state.market.settle_claim_terms();
            self.state.market.expiry.deadlines.show(view);
            self.tight.clear();
            (self.job, self.state.applied) = (None, Applied::from(self.state.market.contents()));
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
        Box::new(self.state.market.graph_updates())
    }

    fn results(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        Box::new(self.state.market.exported())
    }

    fn forecast(&self, successor: &dyn Measure) -> Vec<u64> {
        let market = &self.state.market;
        let mut census = Census::new(&market.layout, successor.setup());
        for side in Side::BOTH {
            let (near, far) = (&market.sides[side], &market.sides[side.other()]);
            for slot in near.occupied() {
                let neighbours = near.adjacency.links(slot).map(|link| far.ids.id(link.neighbour()));
                census.count_vertex(side, near.ids.id(slot), near.record(slot), neighbours);
            }
        }
        census.finish(market.deadline_updates().chain(market.expiry.offers()))
    }
}

impl<W: Weight> Incremental for AuctionCell<W> {
    fn unsaved(&self) -> Unsaved {
        self.state.market.unsaved()
    }

    fn loaded_bytes(&self) -> u64 {
        self.state.measure.budget.stored_bytes(self.state.market.contents())
    }

    fn save_head(&self, out: &mut dyn Write) -> io::Result<()> {
        self.state.filter.iter().try_for_each(|kept| kept.save(out))?;
        let (state, mut saver) = (&self.state, Saver::new(out, FORMAT)?);
        saver.small(&(state.carried, state.market.method))?;
        state.agenda.save(&mut saver)?;
        state.claims.save(&mut saver)?;
        state.market.save_head(&mut saver)?;
        saver.finish()
    }

    fn save_increment(&self, stripes: Stripes, out: &mut dyn Write) -> io::Result<()> {
        self.state.market.save_increment(stripes, out)
    }

    fn forget_changes(&mut self) {
        self.state.market.forget_changes();
    }

    fn freeze(&mut self, stripes: Stripes, keep: &Keep) -> Option<Bookmark> {
        self.state.market.freeze(stripes, keep)
    }

    fn save_slice(&mut self, bookmark: &mut Bookmark, work: usize, out: &mut dyn Write) -> io::Result<bool> {
        self.state.market.save_slice(bookmark, work, out)
    }
}
