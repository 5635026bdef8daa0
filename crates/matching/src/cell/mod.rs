//! A cell, and the frame of each step of a job. [`Schedule`] says which step is which.

mod figures;
mod opening;
mod pass;
mod storm_steps;

use std::io::{self, Read, Write};

use bytes::Bytes;
use roundhouse_model::{CellId, Coin, Round, Update};
use roundhouse_rounds::{Cell, Format, Loader, Moment, Saver, Step, View};

use crate::budget::UNCOUNTED_BYTES_MAX;
use crate::cover::OneSided;
use crate::forecast::Weather;
use crate::homes::{self, Lookups};
use crate::mail::{Inbox, Outbox};
use crate::schedule::{Schedule, Stage};
use crate::search::{self, Forest};
use crate::store::Store;
use crate::storm::{Grants, Notes};
use crate::tally::{Heard, Tally};
use crate::verdict::Agreed;
use crate::weight::Weight;
use crate::{Matching, Side, news};

const FORMAT: Format = *b"match/14";

/// What a cell keeps for the length of one job.
#[derive(Default)]
struct Job {
    schedule: Schedule,
    inserted: u64,
    /// The records that its inserts have added here.
    admitted: u64,
    deleted: u64,
    /// Whether it ends by closing the gaps among the records. From when that is decided, they are not charged for.
    compacts: bool,
    /// The most edges that any cell is known to have added. From the third step on, all cells know the same.
    inserted_max: u64,
    broken: u64,
    flipped: u64,
    undone: u64,
    /// This cell's shares of the one-sided covers. A job changes no edge, so they hold until it ends.
    covers: [OneSided; 2],
    lookups: Lookups,
    /// What one step of a storm leaves for the next.
    notes: Notes,
    turned_away: u64,
    grants: Grants,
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
        let (mut cell, mut loader) = (Self::new(measure, cell), Loader::new(saved, FORMAT)?);
        (cell.agreed, cell.forest) = loader.small()?;
        cell.store.load(&mut loader)?;
        loader.finish().map(|()| cell)
    }

    /// One step: hear, end the job if it may end, do the stage's work, and fill the room that is left.
    fn exchange(&mut self, at: Moment, messages: Vec<Bytes>, view: &mut dyn View) -> Step {
        let coin = self.measure.job_coin(at.batch);
        let inbox = Inbox::new(&self.store.layout, self.store.here, messages);
        let mut heard = Heard::of(&inbox);
        self.job.inserted_max = self.job.inserted_max.max(self.job.inserted).max(heard.grid.inserted_max);
        self.move_on(at.round, coin, &mut heard);
        let stage = self.job.schedule.stage;
        self.hear(&inbox, coin, view);
        let mut outbox = self.outbox();
        self.job.lookups.serve(&mut self.store, &inbox, &mut outbox);

        if self.may_end(&heard.grid)
            && let Some(outcome) = self.agreed.verdict(&self.measure, &heard.grid)
        {
            if std::mem::take(&mut self.job).compacts {
                drop((inbox, outbox));
                self.store.compact();
            }
            return Step::Done(outcome);
        }

        self.job.compacts |= self.store.is_sparse();
        if stage != Stage::Bid {
            self.announce_backlog(&inbox, &mut outbox);
        }
        let asks_max = if at.round == Round(0) { homes::declare_asks(&self.store, &mut outbox) } else { 0 };
        let own = if stage.is_stormy() {
            self.storm_step(coin, &inbox, &mut outbox, view)
        } else {
            self.pass_step(coin, &heard.grid, &inbox, &mut outbox)
        };
        drop(inbox);
        let unasked = self.store.sides.iter().map(|side| side.queues.unasked.count()).sum();
        heard.pass_on(Tally { unannounced: self.store.broken_count(), unasked, asks_max, ..own }, &mut outbox);
        Step::Send(outbox.finish(self.store.here))
    }

    /// Whether the job ends at this step if its bound is proved.
    fn may_end(&self, grid: &Tally) -> bool {
        let Schedule { stage, exchanges, .. } = self.job.schedule;
        let is_light = || exchanges == 2 && self.agreed.may_end_lightly(&self.measure, grid);
        (stage == Stage::Solve && (self.agreed.has_nothing_under_way(grid) || is_light()))
            || self.job.schedule.may_end(grid)
    }

    /// Finds out what this step is for.
    fn move_on(&mut self, round: Round, coin: Coin, heard: &mut Heard) {
        if round == Round(0) {
            self.job.schedule = Schedule::start(self.store.layout.grid, self.agreed.is_flowing(&self.measure));
            return self.open(coin);
        }
        let forecast = self.agreed.forecast(&self.measure, self.line_bytes());
        let weather = if round == Round(1) { forecast.guess(&heard.row) } else { forecast.weather(&heard.grid) };
        heard.row.stormy_rows = u64::from(round == Round(1) && matches!(weather, Weather::Storm(_)));
        self.job.schedule.advance(weather, &forecast, &heard.grid);
        if !matches!(self.job.schedule.stage, Stage::Bid | Stage::Visit) {
            self.job.notes = Notes::default();
        }
    }

    fn line_bytes(&self) -> usize {
        self.measure.budget.line_bytes(self.agreed.edges, self.job.inserted_max)
    }

    fn hear(&mut self, inbox: &Inbox, coin: Coin, view: &mut dyn View) {
        self.job.lookups.hear_answers(&mut self.store, inbox);
        news::hear(&mut self.store, inbox, view);
        search::hear(&mut self.store, inbox, coin);
    }

    /// Sends what must go out sooner or later, as far as there is room.
    fn do_chores(&mut self, outbox: &mut Outbox) {
        news::announce_broken(&mut self.store, outbox);
        if self.job.schedule.may_ask() {
            self.job.lookups.ask(&mut self.store, outbox);
        }
        // Farewells can wait, and would take room from the next step's news.
        if self.store.broken_count() == 0 && self.job.schedule.stage != Stage::Drain {
            homes::forget_idle(&mut self.store, usize::MAX, outbox);
        }
    }
}

impl Cell for MatchingCell {
    fn apply(&mut self, updates: &[Update]) {
        let (edges, records) = (self.store.edges.count, self.store.records());
        let inserted = self.store.apply(updates);
        self.job.admitted += self.store.records() - records;
        self.job.inserted += inserted;
        self.job.deleted += edges + inserted - self.store.edges.count;
    }

    fn weigh(&self) -> Bytes {
        let asks = Side::BOTH.map(|side| homes::waiting_asks(&self.store, side));
        let (edges, inserted) = (self.agreed.edges, self.job.inserted);
        let stored_bytes = self.peak_bytes() + if self.agreed.agenda.is_light { UNCOUNTED_BYTES_MAX } else { 0 };
        Weight { edges, inserted, stored_bytes, asks }.encode()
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
        let mut saver = Saver::new(out, FORMAT)?;
        saver.small(&(&self.agreed, &self.forest))?;
        self.store.save(&mut saver)?;
        saver.finish()
    }

    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        Box::new(self.store.all_edges().map(|[left, right]| Update::insert(left, right)))
    }
}
