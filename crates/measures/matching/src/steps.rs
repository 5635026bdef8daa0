//! What a cell does in each stage of a job: it hears what has come, and then has its say.

use roundhouse_model::{CellId, Round};
use roundhouse_rounds::{Moment, Step, View};

use crate::budget::Quotas;
use crate::cell::State;
use crate::collector::Collector;
use crate::gauge::Gauge;
use crate::homes::Pending;
use crate::job::{Job, Stage, fits_one_solver};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{CLAIMS, Edge};
use crate::money::PARTS;
use crate::partition::Partition;
use crate::sample::Sampler;
use crate::solver::{Aim, Solved};
use crate::store::Slot;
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
    /// Whether it has left loads out of this pass's sample.
    is_partial: bool,
    peak_stored_bytes: u64,
    joins: [Pending; 2],
    quotes: [Pending; 2],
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
        Self {
            job: Job::new(state),
            backlog: 0,
            own_claims,
            is_partial: false,
            peak_stored_bytes,
            joins: pending(),
            quotes: pending(),
        }
    }

    pub fn step<W: Weight>(&mut self, state: &mut State<W>, at: Moment, inbox: Inbox, view: &mut dyn View) -> Step {
        let (heard, outbox) = (Heard::from(&inbox), Outbox::new(inbox.peers));
        let (quotas, totals) = (self.job.quotas(state, &heard), heard.grid);
        let mut turn = Turn { progress: self, state, at, inbox, outbox, heard, quotas, own: Tally::default() };
        if at.round == Round(0) {
            turn.begin(view);
            return turn.send();
        }
        let joined = turn.hear(view);
        if !turn.progress.job.advance(turn.state, at.round, &totals, quotas) {
            turn.state.claims.show_refusals(view);
            return Step::Done(turn.progress.job.finish(turn.state, &totals, quotas));
        }
        match turn.progress.job.stage {
            Stage::Announce => turn.announce(quotas.news_bytes),
            Stage::Audit => turn.audit(),
            Stage::Sample if turn.progress.job.is_audit => turn.sample_for_audit(),
            Stage::Sample => turn.sample(&joined),
            Stage::Collector => turn.collector(),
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
            news::hear(store, inbox, progress.job.stage == Stage::Spread, view);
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
        prices::guess(&mut self.state.store);
        // With nothing in the inbox, there is room for twice the news.
        self.announce(2 * self.quotas.news_bytes);
        self.own.unready += u64::from(!self.state.claims.is_ready(&self.state.store));
        if !self.state.carried.pace.is_deepening() {
            search::propose_roots(&self.state.store, self.width(), self.gauge().coin, &mut self.outbox);
        }
        self.quote(Side::Right);
    }

    /// Sends joins, then news, then leaves. Each kind waits for all of the one before, whose records it relies on.
    fn announce(&mut self, most_bytes: usize) {
        let (progress, store, quotas, outbox) =
            (&mut *self.progress, &mut self.state.store, self.quotas, &mut self.outbox);
        let joins = Side::BOTH.map(|side| homes::join(store, side, quotas.joins, &mut progress.joins[side], outbox));
        let joins = joins[0].max(joins[1]);
        self.own.unready = u64::from(joins > quotas.vouched_joins);
        progress.backlog = store.sides.iter().map(|side| side.queues.unasked.count()).sum();
        if progress.backlog > 0 {
            return;
        }
        self.own.dirty = 2 * store.sides[Side::Left].queues.changed.count();
        let left_bytes = most_bytes - most_bytes * joins / quotas.joins;
        let left_bytes = left_bytes - news::announce(store, left_bytes, outbox);
        progress.backlog = store.sides[Side::Left].queues.changed.count();
        if progress.backlog == 0 {
            let most = quotas.joins * left_bytes / most_bytes;
            progress.backlog = Side::BOTH.into_iter().map(|side| homes::leave(store, side, most, outbox)).sum();
        }
    }

    fn audit(&mut self) {
        let (sampler, store) = (self.sampler(), &mut self.state.store);
        search::clear(store);
        audit::audit(
            store,
            sampler,
            self.progress.job.audits,
            self.quotas.invitations,
            &mut self.own,
            &mut self.outbox,
        );
        // The job may end two steps on. By then every copy of a carrier must have heard if its dual value has fallen.
        self.quote(Side::Right);
    }

    fn sample_for_audit(&mut self) {
        self.own.audited_bound = audit::overcounted(&self.inbox);
        #[cfg(feature = "planted-bugs")]
        if crate::planted::is_planted(crate::planted::Bug::WideAuditsCut) && !self.progress.job.audits.is_narrow {
            return;
        }
        self.sampler().send_for_audit(&self.state.store, &self.inbox, &mut self.outbox);
    }

    fn sample(&mut self, joined: &Joined) {
        let (sampler, width, [row, column]) = (self.sampler(), self.width(), self.heard.lines);
        let (State { store, claims, carried, .. }, outbox) = (&mut *self.state, &mut self.outbox);
        let is_first = self.at.round == Round(1);
        let claimed = claims.regroup(store);
        // If any cell is behind, no collector will use the sample.
        if !is_first || row.backlog + row.unready + column.backlog + column.unready == 0 {
            self.progress.is_partial = sampler.send(store, claimed.iter().copied(), outbox);
            claims.send(store, &claimed, &sampler, outbox);
            Side::BOTH.into_iter().for_each(|side| sampler.vouch(store, side, &joined[side], outbox));
        }
        if is_first && !carried.pace.is_deepening() {
            search::clear(store);
        }
        search::plant(store, width, &self.inbox);
        search::invite_neighbours(store, sampler.gauge, width, outbox);
        if self.progress.job.passes > 0 {
            self.quote(Side::Right);
        }
    }

    fn sampler(&self) -> Sampler {
        let (job, heard, State { measure, carried, .. }) = (&self.progress.job, &self.heard, &*self.state);
        // All cells of a line must agree on this, so each line goes by nothing that only the other has heard.
        let inserted = heard.lines.map(|line| line.inserted.max(heard.grid.inserted));
        let whole = inserted.map(|inserted| job.passes == 0 && fits_one_solver(self.state, inserted));
        let partition = Partition::new(measure, self.first_solver()[Side::Left], carried.items, heard, job);
        #[cfg(feature = "planted-bugs")]
        let (whole, partition) = match crate::planted::line_coins(self.gauge().coin, self.state.store.here) {
            Some(coins) => (
                coins.map(|coin| job.passes == 0 && coin.below(2, 2) == 0),
                partition.scrambled(coins, measure.setup.grid.rows, job.may_split()),
            ),
            None => (whole, partition),
        };
        Sampler {
            gauge: self.gauge(),
            partition: partition.with_one_solver(whole),
            most: self.quotas.sample_bytes / Edge::<W>::BYTES,
            is_whole: whole[Side::Right],
        }
    }

    fn collector(&mut self) {
        let (gauge, rows) = (self.gauge(), usize::from(self.state.store.layout.grid.rows));
        let (first_row, solver_bytes) = (self.first_solver()[Side::Right], self.quotas.solver_bytes / rows);
        let collector = Collector { first_row, rows, solver_bytes, luck: gauge.coin.toss(0) };
        let (State { store, claims, .. }, inbox, outbox) = (&mut *self.state, &self.inbox, &mut self.outbox);
        claims.refuse_rest(store, outbox);
        let firsts = claims::first_of_each_load(&store.layout, inbox, outbox);
        firsts.iter().for_each(|&claim| outbox.send(Side::Right, collector.row_of(0), CLAIMS, claim));
        // Pairs that come from another grid are published as they are.
        let is_first = self.progress.job.passes == 0;
        self.progress.is_partial |=
            collector.pass_on::<W>(&firsts, !is_first || self.heard.grid.imported == 0, inbox, outbox);
        self.invite_partners();
        if is_first {
            let State { store, applied, .. } = &mut *self.state;
            // All copies agree now, and no answer is under way that names a slot.
            store.sides[Side::Right].dissolve_fleets();
            Side::BOTH.into_iter().for_each(|side| homes::forget_unused(store, side));
            store.compact_if_sparse(applied.inserted, store.sides[Side::Left].queues.changed.count() > 0);
        }
        self.quote(Side::Left);
    }

    fn solve(&mut self) {
        let (gauge, width) = (self.gauge(), self.width());
        let aims: &[Aim] = match (gauge.is_audit, self.progress.job.is_whole(self.state)) {
            (true, _) => &[Aim::Weight],
            (false, true) => &[Aim::Optimum],
            (false, false) => &[Aim::Prospects, Aim::Gain],
        };
        let Solved { pairs, claims, excess } =
            solver::solve::<W>(&self.state.store.layout, aims, self.quotas.solver_bytes, &self.inbox, &mut self.outbox);
        (self.own.sums.pairs, self.own.sums.claims, self.own.excess) = (pairs, claims, excess as u64);
        if !gauge.is_audit {
            search::invite_neighbours(&mut self.state.store, gauge, width, &mut self.outbox);
        }
    }

    fn spread(&mut self) {
        news::spread::<W>(&self.inbox, &mut self.outbox);
        claims::spread(&self.inbox, &mut self.outbox);
        self.invite_partners();
    }

    fn quote(&mut self, side: Side) {
        let (slice, pending) = (self.state.carried.pace.slice(), &mut self.progress.quotes[side]);
        prices::send_quotes(&mut self.state.store, side, slice, self.quotas.quotes, pending, &mut self.outbox);
    }

    fn gauge(&self) -> Gauge {
        let coin = self.state.measure.job_coin(self.at.batch).with(self.at.round.0.into());
        Gauge { is_audit: self.progress.job.is_audit, coin }
    }

    /// Lets the search go on over pairs. An audit has no search.
    fn invite_partners(&mut self) {
        let gauge = self.gauge();
        if !gauge.is_audit {
            search::invite_partners(&mut self.state.store, gauge, self.quotas.invitations, &mut self.outbox);
        }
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
        let claimed_parts = u128::from(store.sums.claims.weight) * u128::from(PARTS);
        let figures = Tally {
            bound_parts: loads.account() + carriers.account() + claimed_parts,
            sums: store.sums,
            backlog: progress.backlog,
            partial: progress.is_partial.into(),
            excess: carriers.excess(),
            active: loads.queues.active.count(),
            dirty: loads.queues.dirty.count() + carriers.queues.dirty.count(),
            updates: state.applied.updates,
            imported: state.applied.imported,
            claims: progress.own_claims,
            records: store.contents().records.iter().sum(),
            inserted: state.applied.inserted,
            stored_bytes: state.stored_bytes(),
            peak_stored_bytes: progress.peak_stored_bytes,
            urgency: store.urgency(),
            ..Tally::default()
        };
        heard.answer(own.plus(figures), &mut outbox);
        Step::Send(outbox.finish())
    }
}
