//! A cell, and what it does in each step of a job.

use std::io::{self, Read, Write};

use bytes::Bytes;
use roundhouse_model::{CellId, Coin, Round, Update};
use roundhouse_rounds::{Cell, Moment, Step, View};

use crate::budget::{self, news_bytes};
use crate::checkpoint::{Loader, Saver};
use crate::forecast::Weather;
use crate::gather::{self, Seating, Sent};
use crate::homes::{self, Lookups};
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::news::LinePairs;
use crate::records::Unpaired;
use crate::schedule::{Schedule, Stage};
use crate::search::{self, Forest, forest};
use crate::solver::{Solved, solve};
use crate::store::{Store, Vertices};
use crate::storm::{self, Diagonal, Guests};
use crate::tally::{Heard, Tally};
use crate::verdict::Agreed;
use crate::word::Word;
use crate::{Matching, cover, news};

/// The key of a job's coin for the diagonal's choices. The passes have the keys from 0 up.
const DIAGONAL: u64 = u64::MAX;

/// What a cell keeps for the length of one job.
#[derive(Default)]
struct Job {
    schedule: Schedule,
    /// Whether this cell's row leaves no real doubt that a first sample would be dropped for a storm.
    foresees_storm: bool,
    inserted: u64,
    /// The most edges that any cell is known to have added. From the third step on, all cells know the same.
    inserted_max: u64,
    broken: u64,
    flipped: u64,
    moves: u64,
    /// This cell's shares of the one-sided covers. A job changes no edge, so they hold until it ends.
    covers: [u64; 2],
    lookups: Lookups,
}

pub struct MatchingCell {
    measure: Matching,
    store: Store,
    forest: Forest,
    agreed: Agreed,
    line_pairs: LinePairs,
    job: Job,
}

impl MatchingCell {
    pub fn new(measure: Matching, cell: CellId) -> Self {
        let (forest, agreed, line_pairs, job) = Default::default();
        Self { store: Store::new(measure.layout, cell), measure, forest, agreed, line_pairs, job }
    }

    pub fn load(measure: Matching, cell: CellId, saved: &mut dyn Read) -> io::Result<Self> {
        let (mut cell, mut loader) = (Self::new(measure, cell), Loader::new(saved)?);
        (cell.agreed, cell.forest, cell.line_pairs) = loader.small()?;
        cell.store.load(&mut loader)?;
        loader.finish().map(|()| cell)
    }

    /// One step: hear, end the job if it may end, do the stage's work, and fill the room that is left.
    fn exchange(&mut self, at: Moment, messages: Vec<Bytes>, view: &mut dyn View) -> Step {
        let coin = self.measure.job_coin(at.batch);
        let inbox = Inbox::new(&self.store.layout, self.store.here, messages);
        let heard = Heard::of(&inbox);
        self.job.inserted_max = self.job.inserted_max.max(self.job.inserted).max(heard.grid.inserted_max);
        self.move_on(at.round, coin, &heard);
        let stage = self.job.schedule.stage;
        self.hear(&inbox, coin, view);
        let mut outbox = self.outbox();
        self.job.lookups.serve(&mut self.store, &inbox, &mut outbox);

        let is_idle = stage == Stage::Solve && self.agreed.has_nothing_under_way(&heard.grid);
        if (is_idle || self.job.schedule.may_end(&heard.grid))
            && let Some(outcome) = self.agreed.verdict(&self.measure, &heard.grid)
        {
            self.job = Job::default();
            return Step::Done(outcome);
        }

        self.announce_backlog(&inbox, &mut outbox);
        if at.round == Round(0) {
            homes::declare_asks(&self.store, &mut outbox);
        }
        let own = if stage.is_stormy() {
            self.weather_storm(coin, &inbox, &mut outbox)
        } else {
            let (sent, solved) = self.work(coin, &heard, &inbox, &mut outbox);
            let own = self.tally(sent, solved);
            self.fill_spare_room(coin, &inbox, &mut outbox);
            own
        };
        if stage == Stage::Scatter {
            news::scatter(&inbox, &mut outbox);
        }
        drop(inbox);
        heard.pass_on(Tally { unannounced: self.store.broken_count(), ..own }, &mut outbox);
        Step::Send(outbox.finish(self.store.here))
    }

    /// Finds out what this step is for.
    fn move_on(&mut self, round: Round, coin: Coin, heard: &Heard) {
        if round == Round(0) {
            self.job.schedule = Schedule::start(self.agreed.is_flowing(&self.measure));
            return self.open(coin);
        }
        let (forecast, is_guess) = (self.agreed.forecast(&self.measure, self.line_bytes()), round == Round(1));
        let weather = if is_guess { forecast.guess(&heard.row) } else { forecast.weather(&heard.grid) };
        self.job.foresees_storm = is_guess && matches!(weather, Weather::Storm { .. });
        self.job.schedule.advance(weather);
    }

    fn line_bytes(&self) -> usize {
        self.measure.budget.line_bytes(self.agreed.edges, self.job.inserted_max)
    }

    fn outbox(&self) -> Outbox {
        let (layout, stage, line_bytes) = (&self.store.layout, self.job.schedule.stage, self.line_bytes());
        let equal_bytes = |side, bytes| bytes / layout.line_len(side);
        // In the first step, asks may have what the broken pairs leave of this cell's share of the news.
        let news =
            self.line_pairs.share_bytes(&self.store, if stage == Stage::Open { news_bytes(line_bytes) } else { 0 });
        let channel_bytes = |side| equal_bytes(side, stage.cap_bytes(line_bytes)) + news[side];
        Outbox::with_channels(layout, Side::BOTH.map(|side| channel_bytes(side).min(equal_bytes(side, 2 * line_bytes))))
    }

    /// Announces broken pairs beyond the channels' caps, in the steps that no gather can follow if there are that many.
    fn announce_backlog(&mut self, inbox: &Inbox, outbox: &mut Outbox) {
        let (Schedule { stage, pass, .. }, line_bytes) = (self.job.schedule, self.line_bytes());
        if pass > 0 || !matches!(stage, Stage::Open | Stage::Sample | Stage::Drain) {
            return;
        }
        let shares = self.line_pairs.share_bytes(&self.store, 2 * line_bytes - stage.cap_bytes(line_bytes));
        let [in_row, in_column] = Side::BOTH.map(|side| {
            let channel_bytes = outbox.broadcast_room::<Unpaired>(side) * Unpaired::BYTES;
            if stage == Stage::Open { channel_bytes.max(shares[side]) } else { channel_bytes + shares[side] }
        });
        let spare_bytes = budget::spare_bytes(line_bytes, inbox.bytes() + outbox.bytes());
        let bytes = in_row.min(in_column).min(budget::news_bytes_within(spare_bytes));
        news::announce_broken_within(&mut self.store, bytes, outbox);
    }

    fn open(&mut self, coin: Coin) {
        self.store.heal();
        self.job.broken = self.store.broken_count();
        if self.store.is_sparse() {
            self.store.compact();
        }
        if let Some(planting) = self.agreed.agenda.pace.planting() {
            self.forest = Forest::plant(&mut self.store, planting, coin);
        }
        if self.store.layout.grid.cell_count() == 1 && self.agreed.agenda.pace.is_growing() {
            let line_bytes = self.line_bytes();
            self.forest.grow_alone(&mut self.store, line_bytes, coin);
        }
    }

    fn hear(&mut self, inbox: &Inbox, coin: Coin, view: &mut dyn View) {
        self.job.lookups.hear_answers(&mut self.store, inbox);
        self.line_pairs.hear(inbox);
        news::hear(&mut self.store, inbox, view);
        search::hear(&mut self.store, inbox, coin);
    }

    /// The work of an ordinary pass.
    fn work(&mut self, coin: Coin, heard: &Heard, inbox: &Inbox, outbox: &mut Outbox) -> (Sent, Solved) {
        let (Schedule { stage, pass, .. }, grid) = (self.job.schedule, &heard.grid);
        let (mut sent, mut solved, line_bytes) = (Sent::default(), Solved::default(), self.line_bytes());
        let seating: Seating = self.agreed.seating(&self.measure, coin, pass);
        match stage {
            Stage::Sample if self.job.foresees_storm => gather::abstain(&seating, outbox),
            Stage::Sample => {
                if pass > 0 {
                    self.job.covers = Side::BOTH.map(|side| cover::one_sided(&self.store, side, line_bytes));
                }
                sent = gather::sample(&mut self.store, seating, inbox, outbox);
            }
            Stage::Relay if self.job.schedule.is_relaying_early() => {
                gather::relay(&seating, self.agreed.edges, line_bytes, inbox, outbox);
                gather::abstain(&seating, outbox);
            }
            Stage::Relay => gather::relay(&seating, grid.edges, line_bytes, inbox, outbox),
            Stage::Solve => {
                solved = solve(&self.store.layout, &seating, grid.tables, line_bytes, inbox, outbox);
                self.job.flipped += solved.flipped;
            }
            _ => {}
        }
        (sent, solved)
    }

    /// The work of a storm's step. The chores go first, since a vertex is of no use until its state is known.
    fn weather_storm(&mut self, coin: Coin, inbox: &Inbox, outbox: &mut Outbox) -> Tally {
        let (stage, line_bytes) = (self.job.schedule.stage, self.line_bytes());
        let diagonal = Diagonal::new(&self.store.layout, self.store.here, self.agreed.storms, coin.with(DIAGONAL));
        let mut solved = Solved::default();
        match stage {
            Stage::Drain => self.do_chores(outbox),
            Stage::Settle => {
                self.do_chores(outbox);
                solved = storm::solve_in_place(&self.store, &diagonal, Guests::Residents, line_bytes, inbox, outbox);
            }
            Stage::Offer => {
                news::announce_broken(&mut self.store, outbox);
                storm::offer(&mut self.store, &diagonal, outbox);
                self.do_chores(outbox);
            }
            Stage::Visit => {
                news::announce_broken(&mut self.store, outbox);
                storm::visit(&self.store, &diagonal, inbox, outbox);
                self.do_chores(outbox);
            }
            Stage::Host => {
                news::announce_broken(&mut self.store, outbox);
                solved = storm::solve_in_place(&self.store, &diagonal, Guests::Visitors, line_bytes, inbox, outbox);
            }
            _ => {
                news::forward(&self.store, inbox, outbox);
                self.agreed.storms += 1;
            }
        }
        self.tally(Sent::default(), solved)
    }

    fn do_chores(&mut self, outbox: &mut Outbox) {
        news::announce_broken(&mut self.store, outbox);
        if self.job.schedule.may_ask() {
            self.job.lookups.ask(&mut self.store, outbox);
        }
        homes::forget_idle(&mut self.store, outbox);
    }

    /// Does the work that can wait, most urgent first, in the room that the stage has left.
    fn fill_spare_room(&mut self, coin: Coin, inbox: &Inbox, outbox: &mut Outbox) {
        // A scatter's messages are large, and fit only because the peers share them. So none may have a part of its own,
        // such as the answer to an ask of the step before.
        let is_scatter = self.job.schedule.stage == Stage::Scatter;
        if !is_scatter {
            self.do_chores(outbox);
        }
        if let Schedule { exchanges, pass: 0, .. } = self.job.schedule {
            let moves = self.agreed.agenda.walk(&self.measure, (exchanges, coin), &mut self.store, inbox, outbox);
            self.job.moves += if exchanges == 0 { moves } else { 0 };
        }
        self.forest.announce(&mut self.store, outbox);
        if self.agreed.agenda.pace.is_growing() {
            self.forest.grow(&mut self.store, is_scatter, coin, outbox);
        }
    }

    /// This cell's figures. The covers are right only while no ask, claim or colour is on its way.
    fn tally(&self, sent: Sent, solved: Solved) -> Tally {
        let (store, job) = (&self.store, &self.job);
        let sum = |count: fn(&Vertices) -> u64| store.sides.iter().map(count).sum::<u64>();
        let [lefts, rights] = store.sides.each_ref().map(|side| side.table.census());
        let dirty = sum(|side| side.queues.dirty.count()) + 2 * store.broken_count();
        Tally {
            edges: store.edges.count,
            graph_digest: store.edges.digest,
            pairs: store.pairs.count.wrapping_add(solved.gain.count),
            matching_digest: store.pairs.digest.wrapping_add(solved.gain.digest),
            cover_by_pairs: 2 * store.pairs.count + dirty,
            cover_by_lefts: lefts.at_home + lefts.unsure,
            cover_by_rights: rights.at_home + rights.unsure,
            cover_by_forest: forest::cover(store),
            cover_by_paired_lefts: job.covers[Side::Left],
            cover_by_paired_rights: job.covers[Side::Right],
            solved_edges: solved.solved_edges,
            inserted: job.inserted,
            inserted_max: job.inserted,
            broken: job.broken,
            unannounced: store.broken_count(),
            dirty,
            sampled: sent.edges,
            tables: sent.tables,
            chores: lefts.unsure + rights.unsure + sum(|side| side.queues.idle.count()) + u64::from(store.is_sparse()),
            stored_bytes: self.measure.budget.stored_bytes(store.contents(), job.lookups.owed()),
            frontier: sum(|side| side.queues.frontier.count()),
            reached: self.forest.reached,
            hits: self.forest.hits,
            forest_work: self.forest.work,
            moves: job.moves,
            flipped: job.flipped,
        }
    }
}

impl Cell for MatchingCell {
    fn apply(&mut self, updates: &[Update]) {
        self.job.inserted += self.store.apply(updates);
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
        saver.small(&(&self.agreed, &self.forest, &self.line_pairs))?;
        self.store.save(&mut saver)?;
        saver.finish()
    }

    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        Box::new(self.store.all_edges().map(|[left, right]| Update::insert(left, right)))
    }
}
