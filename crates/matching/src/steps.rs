//! What a cell does in each stage of a job: it hears what has come, and then has its say.

use roundhouse_model::{CellId, Round};
use roundhouse_rounds::{Moment, Step, View};

use crate::budget::Quotas;
use crate::cell::State;
use crate::flood::{self, Flood};
use crate::gauge::{CHOICES, Gauge};
use crate::homes::Pending;
use crate::job::{Job, Stage, fits_one_solver};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{CLAIMS, Edge};
use crate::partition::Partition;
use crate::relay::Relay;
use crate::sample::Sampler;
use crate::solver::{Aim, EDGE_BYTES, LOAD_BYTES, Solved};
use crate::store::{Bound, Slot, Sums};
use crate::tally::{Heard, Tally};
use crate::weight::Weight;
use crate::word::Word;
use crate::{audit, claims, homes, news, prices, search, solver};

/// The joins that a home has heard from each line: who asked, and about what.
type Joined = [Vec<(Position, Slot)>; 2];

/// What a cell keeps from one step of a job to the next.
pub struct Progress {
    job: Job,
    /// How much it has yet to announce.
    backlog: u64,
    own_claims: u64,
    peak_stored_bytes: u64,
    joins: [Pending; 2],
    quotes: [Pending; 2],
    flood: Option<Flood>,
    /// What this cell's solver has changed, until the lines have heard it.
    solved: Sums,
}

/// One step in the making.
struct Turn<'a, W> {
    progress: &'a mut Progress,
    state: &'a mut State<W>,
    at: Moment,
    inbox: Inbox<'a>,
    outbox: Outbox<'a>,
    heard: Heard,
    quotas: Quotas,
    /// The figures that only this step knows.
    own: Tally,
}

impl Progress {
    pub fn new<W: Weight>(state: &State<W>) -> Self {
        let pending = || Side::BOTH.map(|side| Pending::new(state.store.layout.line_len(side)));
        let (own_claims, peak_stored_bytes) = (state.claims.own_count(), state.peak_stored_bytes());
        let (job, (backlog, flood, solved)) = (Job::new(state), Default::default());
        Self { job, backlog, own_claims, peak_stored_bytes, joins: pending(), quotes: pending(), flood, solved }
    }

    pub fn step<W: Weight>(&mut self, state: &mut State<W>, at: Moment, inbox: Inbox, view: &mut dyn View) -> Step {
        let heard = Heard::from(&inbox);
        let (quotas, totals) = (self.job.quotas(state, &heard), heard.grid);
        let outbox = Outbox::new(inbox.peers, quotas.spare_bytes);
        let mut turn = Turn { progress: self, state, at, inbox, outbox, heard, quotas, own: Tally::default() };
        if at.round == Round(0) {
            turn.begin(view);
            return turn.send();
        }
        let joined = turn.hear(view);
        if !turn.progress.job.advance(turn.state, at.round, &totals) {
            turn.state.claims.show_refusals(view);
            return Step::Done(turn.progress.job.finish(turn.state, &totals, quotas));
        }
        match turn.progress.job.stage {
            Stage::Announce | Stage::Finish => turn.announce(),
            Stage::Sample => turn.sample(&joined),
            Stage::Relay => turn.relay(),
            Stage::Solve => turn.solve(),
            Stage::Spread => turn.spread(),
        }
        Side::BOTH.into_iter().for_each(|side| homes::answer(&turn.state.store, side, &joined[side], &mut turn.outbox));
        turn.send()
    }
}

impl<W: Weight> Turn<'_, W> {
    /// Takes in all that is not for one stage alone, and returns the joins that want an answer.
    fn hear(&mut self, view: &mut dyn View) -> Joined {
        let coin = self.gauge().coin;
        let (progress, inbox, State { store, claims, .. }) = (&mut *self.progress, &self.inbox, &mut *self.state);
        Side::BOTH.into_iter().for_each(|side| homes::hear_answers(store, side, &mut progress.joins[side], inbox));
        let joined = Side::BOTH.map(|side| homes::hear_joins(store, side, inbox));
        // What a solver has sent is only on its way to the lines.
        if progress.job.stage != Stage::Solve {
            news::hear(store, inbox, view);
            claims.hear(&store.layout, store.here[Side::Left], inbox);
        }
        search::hear(store, inbox);
        for side in Side::BOTH {
            homes::hear_leaves(store, side, inbox);
            prices::hear_prices(store, side, &mut progress.quotes[side], inbox);
            prices::hear_quotes(store, side, coin, inbox, &mut self.outbox);
        }
        progress.peak_stored_bytes = progress.peak_stored_bytes.max(self.state.stored_bytes());
        joined
    }

    fn begin(&mut self, view: &mut dyn View) {
        self.state.claims.erase_refusals(view);
        self.state.store.temperature = self.state.carried.pace.temperature::<W>();
        prices::guess(&mut self.state.store);
        self.announce();
        if !self.state.carried.pace.is_deepening() {
            let is_stalled = self.state.carried.pace.is_stalled();
            search::propose_roots(&self.state.store, self.width(), is_stalled, self.gauge().coin, &mut self.outbox);
        }
        search::invite_spare(&self.state.store, self.gauge(), self.width(), &mut self.outbox);
        self.quote(Side::Right);
    }

    /// Sends joins, then news, then leaves. Each kind waits for all of the one before, whose records it relies on.
    fn announce(&mut self) {
        let (progress, State { store, claims, .. }, quotas, outbox) =
            (&mut *self.progress, &mut *self.state, self.quotas, &mut self.outbox);
        let joins = Side::BOTH.map(|side| homes::join(store, side, quotas.joins, &mut progress.joins[side], outbox));
        let joins = joins[0].max(joins[1]);
        self.own.unvouched = u64::from(joins > quotas.vouched_joins);
        self.own.unready = u64::from(!claims.is_ready(store));
        progress.backlog = store.sides.iter().map(|side| side.queues.unasked.count()).sum();
        if progress.backlog > 0 {
            return;
        }
        let changed = store.sides[Side::Left].queues.changed.count();
        // A freed load sends its best edges from the whole row.
        let degree = store.sums.edges.count.div_ceil(store.sums.pairs.count.max(1)).min(CHOICES as u64);
        (self.own.dirty, self.own.wanted_bytes) =
            (2 * changed, changed * (LOAD_BYTES as u64 + degree * EDGE_BYTES as u64));
        let left_bytes = quotas.news_bytes - quotas.news_bytes * joins / quotas.joins;
        let left_bytes = left_bytes - news::announce(store, left_bytes, &mut self.own.sums, outbox);
        progress.backlog = store.sides[Side::Left].queues.changed.count();
        if progress.backlog == 0 {
            let most = left_bytes / size_of::<u64>();
            progress.backlog = Side::BOTH.into_iter().map(|side| homes::leave(store, side, most, outbox)).sum();
        }
    }

    fn sample(&mut self, joined: &Joined) {
        let (sampler, width, invitations, [row, column]) =
            (self.sampler(), self.width(), self.invitations(), self.heard.lines);
        let (is_first, is_audit) = (self.at.round == Round(1), sampler.gauge.is_audit);
        let is_flooded = self.progress.job.is_row_flooded(self.state, &row);
        // The row's sum is passed on to the column with this step's figures.
        (self.heard.lines[Side::Left].flooded_rows, self.progress.flood) = (is_flooded.into(), None);
        let claimed = self.state.claims.regroup(&mut self.state.store);
        // If any cell is behind, no relay will use the sample.
        let is_behind = row.plus(column).is_behind(is_flooded);
        if self.progress.backlog > 0 {
            self.announce();
        } else if !is_behind {
            let (State { store, claims, .. }, outbox) = (&mut *self.state, &mut self.outbox);
            if is_flooded {
                let (flood, won, unsent) = Flood::bid(store, sampler.gauge.coin, self.quotas.bids, outbox);
                (self.progress.flood, self.own.won, self.own.unmatched) = (Some(flood), won, unsent);
            } else {
                sampler.send(store, claimed.iter().copied(), outbox);
                Side::BOTH.into_iter().for_each(|side| sampler.vouch(store, side, &joined[side], outbox));
            }
            claims.send(store, &claimed, &sampler, outbox);
        }
        let (State { store, carried, .. }, outbox) = (&mut *self.state, &mut self.outbox);
        if is_audit || (is_first && !carried.pace.is_deepening()) {
            search::clear(store);
        }
        if is_flooded || (is_behind && !is_first) {
            return;
        }
        if is_audit {
            self.own.audited_bound = audit::audit(store, sampler.gauge, invitations, outbox);
        } else {
            search::plant(store, width, &self.inbox);
            search::invite_neighbours(store, sampler.gauge, width, outbox);
        }
        if self.progress.job.passes > 0 {
            self.quote(Side::Right);
        }
    }

    fn sampler(&self) -> Sampler {
        let (job, heard, State { measure, carried, .. }) = (&self.progress.job, &self.heard, &*self.state);
        // All cells of a column must agree on this, so it depends on nothing that only a row has heard.
        let inserted = heard.lines[Side::Right].inserted.max(heard.grid.inserted);
        let is_whole = job.passes == 0 && fits_one_solver(self.state, inserted);
        let partition = Partition::new(measure, self.first_solver(), carried.items, heard);
        Sampler {
            gauge: self.gauge(),
            partition: if is_whole { Partition { count: 1, ..partition } } else { partition },
            most: self.quotas.sample_bytes / Edge::<W>::BYTES,
            is_whole,
        }
    }

    fn relay(&mut self) {
        let (Sampler { gauge, partition, .. }, invitations) = (self.sampler(), self.invitations());
        let (rows, solver_bytes) = (usize::from(partition.rows), self.quotas.solver_bytes);
        let relay = Relay { partition, solver_bytes: solver_bytes / rows, luck: gauge.coin.toss(0) };
        let job = &self.progress.job;
        let (State { store, claims, .. }, inbox, outbox) = (&mut *self.state, &self.inbox, &mut self.outbox);
        if job.is_flooded {
            search::clear(store);
            claims.regroup(store);
        }
        claims.refuse_rest(store, outbox);
        let firsts = claims::first_of_each_load(&store.layout, inbox, outbox);
        firsts.iter().for_each(|&claim| outbox.send(Side::Right, partition.row_of(0), CLAIMS, claim));
        let is_first = job.passes == 0;
        self.own.unmatched = relay.pass_on::<W>(&firsts, inbox, outbox);
        search::invite_partners(store, gauge, invitations, outbox);
        if is_first {
            // All copies agree now, and no answer is under way that names a slot.
            store.sides[Side::Right].dissolve_fleets();
            Side::BOTH.into_iter().for_each(|side| homes::forget_unused(store, side));
            // A flood names slots until it has its answers.
            if !job.is_flooded {
                store.compact_if_sparse();
            }
        }
        self.quote(Side::Left);
        if let Some(flood) = &mut self.progress.flood {
            let count = flood::solver_count::<W>(self.heard.lines[Side::Right].won, rows, self.quotas);
            let (partition, store) = (Partition { count, ..partition }, &self.state.store);
            self.own.unmatched = flood.send(store, partition, self.quotas, &self.inbox, &mut self.outbox);
        }
    }

    fn solve(&mut self) {
        let (gauge, width) = (self.gauge(), self.width());
        let aims: &[Aim] = match (gauge.is_audit, self.progress.job.is_whole(self.state)) {
            (true, _) => &[Aim::Weight],
            (false, true) => &[Aim::Optimum],
            (false, false) => &[Aim::Prospects, Aim::Gain],
        };
        let Solved { sums, excess } =
            solver::solve(&self.state.store, aims, self.quotas.solver_bytes, &self.inbox, &mut self.outbox);
        (self.progress.solved, self.own.sums, self.own.excess) = (sums, sums, excess as u64);
        if self.progress.job.is_flooded {
            let (pairs, loads) =
                flood::solve(&self.state.store, self.quotas.flood_solver_bytes, &self.inbox, &mut self.outbox);
            (self.own.sums.pairs, self.own.unmatched) = (sums.pairs.plus(pairs), loads - pairs.count);
        }
        if !gauge.is_audit {
            search::invite_neighbours(&mut self.state.store, gauge, width, &mut self.outbox);
        }
    }

    fn spread(&mut self) {
        let (gauge, invitations) = (self.gauge(), self.invitations());
        news::spread::<W>(&self.inbox, &mut self.outbox);
        claims::spread(&self.inbox, &mut self.outbox);
        self.own.sums = self.progress.solved;
        if let Some(flood) = self.progress.flood.take() {
            flood.accept(&mut self.state.store, &self.inbox);
            self.state.store.compact_if_sparse();
            self.announce();
        }
        search::invite_partners(&mut self.state.store, gauge, invitations, &mut self.outbox);
    }

    fn quote(&mut self, side: Side) {
        // Prices that come from another grid are still on their way to the copies.
        if self.state.applied.is_import {
            return;
        }
        let (slice, pending) = (self.state.carried.pace.slice(), &mut self.progress.quotes[side]);
        prices::send_quotes(&mut self.state.store, side, slice, self.quotas.quotes, pending, &mut self.outbox);
    }

    fn gauge(&self) -> Gauge {
        let coin = self.state.measure.job_coin(self.at.batch).with(self.at.round.0.into());
        Gauge { is_audit: self.progress.job.is_audit, coin }
    }

    /// The most that this cell may invite in one step.
    ///
    /// All that an audit invites goes to one solver. If pairs filled that, the edges that are to replace them would be cut.
    fn invitations(&self) -> usize {
        let sharing = if self.progress.job.is_audit { self.state.store.layout.grid.rows } else { 1 };
        self.quotas.invitations.div_ceil(sharing.into())
    }

    /// This cell's share of each level of the search.
    fn width(&self) -> usize {
        let cells = self.state.store.layout.grid.cell_count();
        (self.state.carried.pace.width() as usize).div_ceil(cells).min(self.quotas.invitations)
    }

    /// The positions of this pass's first solver in its row and its column. It moves about, to spread the work.
    fn first_solver(&self) -> [Position; 2] {
        let (layout, coin) = (&self.state.store.layout, self.state.measure.job_coin(self.at.batch));
        layout.positions(CellId(coin.below(self.progress.job.passes, layout.grid.cell_count() as u64) as u16))
    }

    /// Adds this cell's figures to what the step has to say.
    fn send(self) -> Step {
        let Self { progress, state, mut outbox, heard, own, .. } = self;
        let (store, [loads, carriers]) = (&state.store, &state.store.sides);
        let waiting = loads.queues.dirty.count().max(carriers.queues.dirty.count());
        let bidders =
            (store.sums.edges.count / u64::from(loads.ids.slots().max(1))).clamp(1, store.layout.grid.columns.into());
        let figures = Tally {
            duals: Bound::of::<W>(loads.bound(), carriers.bound()),
            sums: store.sums,
            backlog: progress.backlog,
            excess: carriers.excess(),
            active: loads.queues.active.count(),
            dirty: loads.queues.dirty.count() + carriers.queues.dirty.count(),
            wanted_bytes: waiting * (LOAD_BYTES as u64 / bidders + EDGE_BYTES as u64),
            updates: state.applied.updates,
            claims: progress.own_claims,
            records: store.contents().records.iter().sum(),
            quotes: prices::quotes_of_sweep(store),
            inserted: state.applied.inserted,
            stored_bytes: state.stored_bytes(),
            peak_stored_bytes: progress.peak_stored_bytes,
            ..Tally::default()
        };
        heard.answer(own.plus(figures), &mut outbox);
        Step::Send(outbox.finish())
    }
}
