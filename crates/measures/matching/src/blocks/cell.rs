//! One cell of the method: its state between jobs, and what the runtime may ask of it.

use std::io::{self, Read, Write};

use bytes::Bytes;
use roundhouse_model::{CellId, Update};
use roundhouse_rounds::{
    Bookmark, Cell, EdgeChange, Format, Incremental, Keep, Loader, Measure, Moment, Neighbour, Proof, Saver, Step,
    Stripes, Tally, Unsaved, View, ensure,
};

use super::block::Block;
use super::copies::Flag;
use super::course::Course;
use super::homes::Homes;
use super::job::{Basis, Job};
use super::records::Address;
use super::shard::Shard;
use crate::applied::Applied;
use crate::forecast::Census;
use crate::probe::Probe;
use crate::solver::UNIT;
use crate::store::{COUNTED_CAPACITY, Stored, Striped, Sum};
use crate::weight::Weight;
use crate::{Matching, Side};

/// The method's version. It changes whenever it would give another result.
const FORMAT: Format = *b"blocks01";

pub struct State<W> {
    pub measure: Matching,
    pub shard: Shard<W>,
    pub homes: Homes,
    pub block: Block,
    pub course: Course,
    /// The sum of all changes that this cell has ever made to the pairs.
    pub pairs: Sum,
    pub applied: Applied,
}

impl<W: Weight> State<W> {
    /// Has all pairs checked against their prices again, after the rules have become stricter.
    pub fn reconsider(&mut self) {
        let copies = &mut self.shard.copies;
        (0..copies.mates.len()).for_each(|load| _ = copies.resting(load).map(|_| copies.doubtful.set(load)));
        self.block.reconsider();
        self.homes.reconsider();
    }
}

impl<W: Weight> Stored for State<W> {
    fn striped(&self) -> impl Iterator<Item = &dyn Striped> {
        self.shard.facts.striped().chain(self.shard.copies.striped()).chain(self.homes.striped())
    }

    fn striped_mut(&mut self) -> impl Iterator<Item = &mut dyn Striped> {
        self.shard.facts.striped_mut().chain(self.shard.copies.striped_mut()).chain(self.homes.striped_mut())
    }
}

pub struct BlocksCell<W> {
    state: State<W>,
    job: Option<Job>,
    /// What proves the bound after the last step. None of it is saved, and no result depends on it.
    proof: Proof,
    basis: Basis,
    has_opened: bool,
}

impl<W: Weight> BlocksCell<W> {
    pub fn new(measure: Matching, here: CellId) -> Self {
        let (shard, block) =
            (Shard::new(measure.layout, here, measure.unmatched_cost), Block::new(measure.layout, here));
        let (homes, course, pairs, applied, proof, basis) = Default::default();
        Self {
            state: State { measure, shard, homes, block, course, pairs, applied },
            job: None,
            proof,
            basis,
            has_opened: false,
        }
    }

    pub fn load(measure: Matching, here: CellId, saved: &mut dyn Read) -> io::Result<Self> {
        let mut cell = Self::new(measure, here);
        let state = &mut cell.state;
        state.block.load(saved)?;
        let mut loader = Loader::new(saved, FORMAT)?;
        state.load_lens(&mut loader)?;
        (state.course, state.pairs, state.shard.claims) = (loader.record()?, loader.record()?, loader.record()?);
        state.shard.facts.load_rest(&mut loader)?;
        state.shard.copies.load_head(&mut loader)?;
        state.homes.load_head(&mut loader)?;
        loader.finish()?;
        ensure(
            state.shard.copies.sides.each_ref().map(|it| it.len()) == state.shard.facts.slot_counts(),
            "its sizes differ",
        )?;
        state.load_increments(saved)?;
        state.shard.facts.finish_loading()?;
        state.homes.finish_loading();
        state.applied = Applied::from(state.shard.facts.contents());
        Ok(cell)
    }

    fn homes_bytes(&self) -> u64 {
        self.state.measure.budget.entries_bytes(self.state.homes.slot_counts())
    }
}

impl<W: Weight> Cell for BlocksCell<W> {
    fn apply(&mut self, updates: &[Update]) {
        self.apply_and_report(updates, &mut |_| {});
    }

    fn apply_and_report(&mut self, updates: &[Update], report: &mut dyn FnMut(EdgeChange)) {
        let State { shard: Shard { facts, copies, .. }, applied, .. } = &mut self.state;
        facts.apply(updates, copies, &mut applied.counting(report));
        applied.count(updates, facts.take_ran_out());
    }

    fn neighbours(&self, side: roundhouse_rounds::Side, vertex: u64, visit: &mut dyn FnMut(Neighbour)) {
        self.state.shard.facts.neighbours(side.into(), vertex, visit);
    }

    fn has_vertex(&self, side: roundhouse_rounds::Side, vertex: u64) -> bool {
        self.state.shard.facts.has_vertex(side.into(), vertex)
    }

    fn price(&self, side: roundhouse_rounds::Side, vertex: u64) -> Option<f64> {
        let (shard, side) = (&self.state.shard, Side::from(side));
        let copy = shard.copies.sides[side][shard.facts.slot(side, vertex)?];
        (copy.is(Flag::Known) && !copy.is(Flag::Closed)).then(|| copy.price.get() as f64 / UNIT as f64)
    }

    fn proof(&self) -> Proof {
        self.proof
    }

    fn prices(&self, visit: &mut dyn FnMut(u64, u64)) {
        let Shard { facts, copies, .. } = &self.state.shard;
        let basis = if self.job.is_some() { Basis::Nothing } else { self.basis };
        for slot in facts.occupied(Side::Right).filter(|&slot| facts.degree_of(Side::Right, slot) > 0) {
            let copy = copies.sides[Side::Right][slot];
            let amount = match (basis, copy.is(Flag::Closed)) {
                (Basis::Loads, _) => return,
                (Basis::Places, _) => u64::MAX,
                // If it has a place again, its edges are not covered yet, and the bound has the heaviest weight for that.
                (_, true) => u64::MAX * u64::from(self.has_opened),
                (_, false) => copy.cover() as u64,
            };
            if amount > 0 {
                visit(facts.id(Side::Right, slot), amount);
            }
        }
    }

    fn mate(&self, left: u64) -> Option<u64> {
        let Shard { facts, copies, .. } = &self.state.shard;
        let load = facts.slot(Side::Left, left)?;
        Some(facts.id(Side::Right, facts.booking(load).carrier().or_else(|| copies.mate(load))?))
    }

    fn capacity(&self, right: u64) -> Option<u32> {
        let facts = &self.state.shard.facts;
        Some(facts.room(facts.slot(Side::Right, right)?).capacity)
    }

    fn tally(&self, tally: Tally, vertex: u64) -> i64 {
        self.state.shard.facts.tally(tally, vertex)
    }

    fn latent_view_bytes(&self) -> u64 {
        let Shard { facts, copies, .. } = &self.state.shard;
        facts.latent_view_bytes(|load| Address::HOME == { copies.sides[Side::Left][load].address })
    }

    fn weigh(&self) -> Bytes {
        let State { measure, shard, course, applied, .. } = &self.state;
        let stored_bytes = applied.peak_stored_bytes(&measure.budget, shard.facts.contents())
            + self.homes_bytes()
            + course.working_bytes.saturating_sub(measure.budget.working_bytes(course.items, 0));
        Probe::with_joins(course.items, applied.inserted, stored_bytes, shard.waiting_joins()).encode()
    }

    fn step(&mut self, at: Moment, inbox: Vec<Bytes>, view: &mut dyn View) -> Step {
        let job = self.job.get_or_insert_with(|| Job::new(&mut self.state, view));
        let step = job.step(&mut self.state, at.round, inbox, view);
        let (witness, is_kept) =
            (job.witness(self.state.course.heaviest), job.may_be_last(self.state.measure.batching));
        (self.proof, self.basis, self.has_opened) = (Proof { witness, is_kept }, job.basis, job.has_opened);
        if matches!(step, Step::Done(_)) {
            self.job = None;
        }
        step
    }

    fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        self.save_head(out).and_then(|()| self.state.save_increment(Stripes::ALL, out))
    }

    fn incremental(&mut self) -> Option<&mut dyn Incremental> {
        Some(self)
    }

    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        Box::new(self.state.shard.facts.graph_updates())
    }

    fn results(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        let State { shard, homes, .. } = &self.state;
        let pair = |load| shard.copies.mate(load).map(|carrier| shard.ids([load, carrier]));
        let unclaimed = shard.facts.occupied(Side::Left).filter(|&load| shard.facts.booking(load).carrier().is_none());
        let overbooked = homes.overbooked().map(|carrier| Update::capacity(carrier, COUNTED_CAPACITY));
        let pairs = unclaimed.filter_map(pair).map(|[left, right]| Update::pair(left, right));
        Box::new(overbooked.chain(pairs).chain(shard.facts.claim_updates()))
    }

    fn forecast(&self, successor: &dyn Measure) -> Vec<u64> {
        let State { measure, shard: Shard { facts, copies, .. }, homes, .. } = &self.state;
        let mut census = Census::new(&measure.layout, successor.setup());
        for side in Side::BOTH {
            for slot in facts.occupied(side) {
                let (id, is_fleet) = (facts.id(side, slot), facts.capacity(side, slot) != 1);
                let is_new = !copies.sides[side][slot].is(Flag::Joined) && facts.degree_of(side, slot) > 0;
                let speaks = is_new || (facts.is_home(side, id) && (is_fleet || homes.find(side, id).is_some()));
                let neighbours = facts.links(side, slot).map(|link| facts.id(side.other(), link.neighbour()));
                census.count(side, id, speaks.then(|| homes.copies(side, id)), is_fleet, neighbours);
            }
            for id in homes.ids(side).filter(|&id| facts.slot(side, id).is_none()) {
                census.count(side, id, Some(homes.copies(side, id)), false, std::iter::empty());
            }
        }
        census.finish(facts.claim_updates().chain(facts.offers()))
    }
}

impl<W: Weight> Incremental for BlocksCell<W> {
    fn unsaved(&self) -> Unsaved {
        self.state.unsaved()
    }

    fn loaded_bytes(&self) -> u64 {
        self.state.measure.budget.stored_bytes(self.state.shard.facts.contents()) + self.homes_bytes()
    }

    fn save_head(&self, out: &mut dyn Write) -> io::Result<()> {
        let state = &self.state;
        state.block.save(out)?;
        let mut saver = Saver::new(out, FORMAT)?;
        state.save_lens(&mut saver)?;
        saver.record(state.course)?;
        saver.records(&[state.pairs, state.shard.claims])?;
        state.shard.facts.save_rest(&mut saver)?;
        state.shard.copies.save_head(&mut saver)?;
        state.homes.save_head(&mut saver)?;
        saver.finish()
    }

    fn save_increment(&self, stripes: Stripes, out: &mut dyn Write) -> io::Result<()> {
        self.state.save_increment(stripes, out)
    }

    fn forget_changes(&mut self) {
        self.state.forget_changes();
    }

    fn freeze(&mut self, stripes: Stripes, keep: &Keep) -> Option<Bookmark> {
        self.state.freeze(stripes, keep)
    }

    fn save_slice(&mut self, bookmark: &mut Bookmark, work: usize, out: &mut dyn Write) -> io::Result<bool> {
        self.state.save_slice(bookmark, work, out)
    }
}
