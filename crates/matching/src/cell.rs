//! A cell, and the order of a job's steps.

use std::io::{self, Read, Write};

use bytes::Bytes;
use roundhouse_model::{CellId, Coin, Round, Update};
use roundhouse_rounds::{Cell, Moment, Outcome, Step, View};
use serde::{Deserialize, Serialize};

use crate::budget::news_bytes;
use crate::checkpoint::{Loader, Saver};
use crate::gather::{Sampler, Seating, relay};
use crate::homes::{self, Lookups};
use crate::mail::{Inbox, Outbox};
use crate::search::{self, Forest, Pace, Phase};
use crate::solver::{Solved, solve};
use crate::store::{Store, Vertices};
use crate::tally::{Heard, Tally};
use crate::{Matching, Summary, news};

/// A graph this small is one sample: gathering it costs less than a round does, and gives the exact maximum at once.
const WHOLE_EDGES_MAX: u64 = 1 << 14;
/// How many steps a lone cell, whose exchanges are free, may add to a job for the search.
const LONE_STEPS_MAX: u32 = 64;

/// What a step is for. After the first, they go round in *passes* of four.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// Announce the broken pairs, and ask about new vertices.
    Open,
    /// Send a sample of the edges that need work to the relays.
    Sample,
    /// Send them on to the solvers.
    Relay,
    /// Solve, and send the changes across to their lines.
    Solve,
    /// Broadcast them along those lines.
    Scatter,
}

impl Stage {
    /// The stage of a step, and the number of its pass.
    fn of(round: Round) -> (Self, u32) {
        let Some(step) = round.0.checked_sub(1) else { return (Self::Open, 0) };
        ([Self::Sample, Self::Relay, Self::Solve, Self::Scatter][step as usize % 4], step / 4)
    }
}

/// What all cells know alike between two jobs.
#[derive(Default, Serialize, Deserialize)]
struct Agreed {
    edges: u64,
    upper_bound: u64,
    pace: Pace,
}

/// What a cell keeps for the length of one job.
#[derive(Default)]
struct Job {
    inserted: u64,
    /// The most edges that any cell is known to have added. From the third step on, all cells know the same.
    inserted_max: u64,
    broken: u64,
    flipped: u64,
    lookups: Lookups,
}

pub struct MatchingCell {
    measure: Matching,
    store: Store,
    forest: Forest,
    agreed: Agreed,
    job: Job,
}

impl MatchingCell {
    pub fn new(measure: Matching, cell: CellId) -> Self {
        let (forest, agreed, job) = Default::default();
        Self { store: Store::new(measure.layout, cell), measure, forest, agreed, job }
    }

    pub fn load(measure: Matching, cell: CellId, saved: &mut dyn Read) -> io::Result<Self> {
        let (mut cell, mut loader) = (Self::new(measure, cell), Loader::new(saved)?);
        (cell.agreed, cell.forest) = loader.small()?;
        cell.store.load(&mut loader)?;
        loader.finish().map(|()| cell)
    }

    fn exchange(&mut self, at: Moment, messages: Vec<Bytes>, view: &mut dyn View) -> Step {
        let (stage, pass) = Stage::of(at.round);
        let coin = Coin::new(self.measure.setup.seed).with(at.batch.0 | (1 << 63));
        let inbox = Inbox::new(&self.store.layout, self.store.here, messages);
        let heard = Heard::of(&inbox);
        self.job.inserted_max = self.job.inserted_max.max(self.job.inserted).max(heard.grid.inserted_max);
        if stage == Stage::Open {
            self.open(coin);
        }

        let line_bytes = self.line_bytes();
        let mut outbox = Outbox::new(
            &self.store.layout,
            match stage {
                Stage::Open => news_bytes(line_bytes),
                Stage::Scatter => 2 * line_bytes - news_bytes(line_bytes),
                _ => line_bytes,
            },
        );
        self.job.lookups.hear_answers(&mut self.store, &inbox);
        news::hear(&mut self.store, &inbox, view);
        Forest::hear(&mut self.store, &inbox, coin);
        self.job.lookups.serve(&mut self.store, &inbox, &mut outbox);
        if let Some(outcome) = self.verdict(stage, pass, &heard.grid) {
            self.job = Job::default();
            return Step::Done(outcome);
        }

        let before = self.tally_before_sending();
        let harvest =
            if let (Phase::Harvesting(harvest), 0) = (self.agreed.pace.phase, pass) { Some(harvest) } else { None };
        let seating = Seating::new(&self.store.layout, coin.with(pass.into()), harvest);
        let (mut sampled, mut solved) = (0, Solved::default());
        match stage {
            Stage::Open => homes::declare_asks(&self.store, &mut outbox),
            Stage::Sample => sampled = self.sample(seating, &inbox, &mut outbox),
            Stage::Relay => relay(&seating, line_bytes, &inbox, &mut outbox),
            Stage::Solve => solved = solve(&self.store.layout, &seating, line_bytes, &inbox, &mut outbox),
            Stage::Scatter => {}
        }
        self.job.flipped += solved.flipped;
        let own = self.tally(before, sampled, &solved);
        self.fill_spare_room(stage, line_bytes, &mut outbox);
        if stage == Stage::Scatter {
            news::scatter(&inbox, &mut outbox);
        }
        drop(inbox);
        heard.pass_on(Tally { unannounced: self.store.broken_count(), ..own }, &mut outbox);
        Step::Send(outbox.finish(self.store.here))
    }

    fn line_bytes(&self) -> usize {
        self.measure.budget.line_bytes(self.agreed.edges, self.job.inserted_max)
    }

    fn open(&mut self, coin: Coin) {
        self.store.heal();
        self.job.broken = self.store.broken_count();
        if self.store.is_sparse() {
            self.store.compact();
        }
        if self.agreed.pace.phase == Phase::Planting {
            self.forest = Forest::plant(&mut self.store, self.agreed.pace.source, coin);
        }
        if self.store.layout.grid.cell_count() == 1 && self.agreed.pace.is_growing() {
            self.grow_alone(coin);
        }
    }

    fn grow_alone(&mut self, coin: Coin) {
        let links_end = self.forest.links + self.line_bytes() as u64;
        for _ in 0..LONE_STEPS_MAX {
            let mut outbox = Outbox::new(&self.store.layout, self.line_bytes());
            self.forest.announce(&mut self.store, &mut outbox);
            self.forest.grow(&mut self.store, links_end.saturating_sub(self.forest.links), false, &mut outbox);
            let inbox = Inbox::new(&self.store.layout, self.store.here, outbox.finish(self.store.here));
            Forest::hear(&mut self.store, &inbox, coin);
        }
    }

    fn sample(&mut self, seating: Seating, inbox: &Inbox, outbox: &mut Outbox) -> u64 {
        let mut sampler = Sampler::new(&mut self.store, seating, inbox, outbox);
        let is_whole = self.agreed.edges <= WHOLE_EDGES_MAX && seating.harvest.is_none() && sampler.everything();
        sampler.residual(!is_whole);
        sampler.trees();
        sampler.finish()
    }

    /// Does the work that can wait, most urgent first, in the room that the stage has left.
    fn fill_spare_room(&mut self, stage: Stage, line_bytes: usize, outbox: &mut Outbox) {
        // A scatter's messages are large, and are shared among the peers only if none has a part of its own. That also
        // rules out asking in the step before. And the job may end before anything sent after the solve is answered.
        let is_scatter = stage == Stage::Scatter;
        if !is_scatter {
            news::announce_broken(&mut self.store, outbox);
        }
        if !is_scatter && stage != Stage::Solve {
            self.job.lookups.ask(&mut self.store, outbox);
        }
        if !is_scatter {
            homes::forget_idle(&mut self.store, outbox);
        }
        self.forest.announce(&mut self.store, outbox);
        if self.agreed.pace.is_growing() {
            self.forest.grow(&mut self.store, line_bytes as u64 / 4, is_scatter, outbox);
        }
    }

    fn tally_before_sending(&self) -> Tally {
        let [lefts, rights] = self.store.sides.each_ref().map(|side| side.table.census());
        Tally {
            cover_by_lefts: lefts.at_home + lefts.unsure,
            cover_by_rights: rights.at_home + rights.unsure,
            cover_by_search: search::cover(&self.store),
            frontier: search::frontier(&self.store),
            ..Tally::default()
        }
    }

    fn tally(&self, before: Tally, sampled: u64, solved: &Solved) -> Tally {
        let (store, job) = (&self.store, &self.job);
        let sum = |count: fn(&Vertices) -> u64| store.sides.iter().map(count).sum::<u64>();
        let dirty = sum(|side| side.queues.dirty.count()) + 2 * store.broken_count();
        Tally {
            edges: store.edges.count,
            graph_digest: store.edges.digest,
            pairs: store.pairs.count.wrapping_add(solved.gain.count),
            matching_digest: store.pairs.digest.wrapping_add(solved.gain.digest),
            cover_by_pairs: 2 * store.pairs.count + dirty,
            solved_edges: solved.solved_edges,
            inserted: job.inserted,
            inserted_max: job.inserted,
            broken: job.broken,
            dirty,
            sampled,
            chores: sum(|side| side.table.census().unsure + side.queues.idle.count()) + u64::from(store.is_sparse()),
            stored_bytes: self.measure.budget.stored_bytes(store.slots() + job.lookups.owed(), store.edges.count),
            reached: self.forest.reached,
            hits: self.forest.hits,
            search_links: self.forest.links,
            flipped: job.flipped,
            ..before
        }
    }

    /// Ends the job if the tally of two steps ago shows that its result is whole and provably good.
    fn verdict(&mut self, stage: Stage, pass: u32, grid: &Tally) -> Option<Outcome> {
        let is_searching = self.agreed.pace.phase != Phase::Resting;
        let may_end = match stage {
            Stage::Sample => pass > 0,
            Stage::Solve => grid.sampled + grid.chores == 0 && !is_searching,
            _ => false,
        };
        if !may_end || grid.unannounced > 0 {
            return None;
        }
        let size = grid.pairs;
        let covers = [grid.cover_by_pairs, grid.cover_by_lefts, grid.cover_by_rights, grid.cover_by_search];
        let carried = if grid.solved_edges == grid.edges { size } else { self.agreed.upper_bound + grid.inserted };
        let upper_bound = covers.into_iter().fold(carried, u64::min);
        if upper_bound * 1000 > size * (2000 + u64::from(self.measure.setup.epsilon_thousandths)) {
            return None;
        }
        (self.agreed.edges, self.agreed.upper_bound) = (grid.edges, upper_bound);
        let line_bytes = self.measure.budget.line_bytes(grid.edges, 0);
        let is_searching = self.agreed.pace.advance(&self.store.layout, grid, upper_bound, line_bytes);
        let Tally { edges, graph_digest, matching_digest, .. } = *grid;
        Some(Outcome {
            summary: Summary { size, upper_bound, edges, graph_digest, matching_digest }.encode(),
            cell_bytes: grid.stored_bytes + self.measure.budget.working_bytes(edges, 0),
            unfinished: is_searching || grid.chores > 0 || (grid.dirty > 0 && upper_bound > size),
        })
    }
}

impl Cell for MatchingCell {
    fn apply(&mut self, updates: &[Update]) {
        for update in updates {
            self.job.inserted += u64::from(self.store.apply(update));
        }
    }

    fn step(&mut self, mut at: Moment, inbox: Vec<Bytes>, view: &mut dyn View) -> Step {
        let mut step = self.exchange(at, inbox, view);
        // A lone cell talks only to itself, and need not trouble the runtime with that.
        while self.store.layout.grid.cell_count() == 1
            && let Step::Send(messages) = step
        {
            at.round = at.round.next();
            step = self.exchange(at, messages, view);
        }
        step
    }

    fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut saver = Saver::new(out)?;
        saver.small(&(&self.agreed, &self.forest))?;
        self.store.save(&mut saver)?;
        saver.finish()
    }
}
