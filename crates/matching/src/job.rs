//! The steps of one job. All cells take the same step at the same time, as they decide by the same totals.

use roundhouse_model::{Coin, Round};
use roundhouse_rounds::{Moment, Outcome, Step, View};

use crate::budget::Quotas;
use crate::cell::State;
use crate::gauge::Gauge;
use crate::homes::Pending;
use crate::knob::knob;
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{CLAIMS, Edge};
use crate::money::PARTS;
use crate::relay::Relay;
use crate::partition::Partition;
use crate::sample::Sampler;
use crate::solver::{Aim, EDGE_BYTES, LOAD_BYTES, Solved};
use crate::store::{Slot, Sum};
use crate::tally::{Heard, Tally};
use crate::weight::Weight;
use crate::word::Word;
use crate::{Summary, audit, claims, homes, news, prices, search, solver};

/// A graph of up to so many edges is sampled whole, if it fits one solver.
const WHOLE_EDGES_MAX: u64 = 8192;

/// What a step sends. A *pass* is the last four.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Announce,
    Sample,
    Relay,
    Solve,
    Spread,
}

pub struct Job {
    /// That of the last step.
    stage: Stage,
    /// How many passes have ended.
    passes: u64,
    is_audit: bool,
    /// What this cell has yet to announce.
    backlog: u64,
    /// The most that any one cell is known to have inserted, and the claims that there are known to be.
    inserted: u64,
    claims: u64,
    own_claims: u64,
    /// The least bound that has been proved.
    bound: u64,
    /// The pairs before this pass.
    before: Sum,
    /// What all passes have added to their weight.
    gained: u64,
    peak_stored_bytes: u64,
    joins: [Pending; 2],
    quotes: [Pending; 2],
}

/// What one step works with.
struct Turn<'a, W> {
    state: &'a mut State<W>,
    inbox: Inbox<'a>,
    outbox: Outbox<'a>,
    heard: Heard,
    quotas: Quotas,
    /// The randomness of the job, and that of this step.
    job_coin: Coin,
    gauge: Gauge,
    /// The figures that only this step knows.
    own: Tally,
}

impl Job {
    pub fn new<W: Weight>(state: &State<W>) -> Self {
        let pending = || Side::BOTH.map(|side| Pending::new(state.store.layout.line_len(side)));
        Self {
            stage: Stage::Announce,
            passes: 0,
            is_audit: false,
            backlog: 0,
            inserted: state.applied.inserted,
            claims: 0,
            own_claims: state.claims.own_count(),
            bound: u64::MAX,
            before: Sum::default(),
            gained: 0,
            peak_stored_bytes: state.peak_stored_bytes(),
            joins: pending(),
            quotes: pending(),
        }
    }

    pub fn step<'a, W: Weight>(
        &mut self,
        state: &'a mut State<W>,
        at: Moment,
        inbox: Inbox<'a>,
        view: &mut dyn View,
    ) -> Step {
        let heard = Heard::from(&inbox);
        for tally in heard.lines.iter().chain([&heard.grid]) {
            (self.inserted, self.claims) = (self.inserted.max(tally.inserted), self.claims.max(tally.claims));
        }
        let (budget, job_coin) = (state.measure.budget, state.measure.job_coin(at.batch));
        let quotas = budget.quotas(budget.working_bytes(state.carried.items, self.inserted), self.claims);
        let gauge = Gauge { is_audit: self.is_audit, coin: job_coin.with(at.round.0.into()) };
        let outbox = Outbox::new(inbox.peers);
        let mut turn = Turn { state, inbox, outbox, heard, quotas, job_coin, gauge, own: Tally::default() };

        if at.round == Round(0) {
            turn.state.claims.erase_refusals(view);
            self.begin(&mut turn);
            return self.send(turn);
        }
        let joined = self.hear(&mut turn, view);
        let Some(stage) = self.next_stage(at.round, &turn) else { return Step::Done(self.finish(turn, view)) };
        (self.stage, turn.gauge.is_audit) = (stage, self.is_audit);
        match stage {
            Stage::Announce => self.announce(&mut turn, 1),
            Stage::Sample => self.sample(&mut turn, at.round, &joined),
            Stage::Relay => self.relay(&mut turn),
            Stage::Solve => self.solve(&mut turn),
            Stage::Spread => {
                news::spread::<W>(&turn.inbox, &mut turn.outbox);
                claims::spread(&turn.inbox, &mut turn.outbox);
                search::invite_partners(&mut turn.state.store, turn.gauge, turn.quotas.invitations, &mut turn.outbox);
            }
        }
        Side::BOTH.into_iter().for_each(|side| homes::answer(&turn.state.store, side, &joined[side], &mut turn.outbox));
        self.send(turn)
    }

    /// Takes in all that is not for one stage alone, and returns the joins that want an answer.
    fn hear<W: Weight>(&mut self, turn: &mut Turn<W>, view: &mut dyn View) -> [Vec<(Position, Slot)>; 2] {
        let (inbox, outbox, store) = (&turn.inbox, &mut turn.outbox, &mut turn.state.store);
        Side::BOTH.into_iter().for_each(|side| homes::hear_answers(store, side, &mut self.joins[side], inbox));
        let joined = Side::BOTH.map(|side| homes::hear_joins(store, side, inbox));
        // What a solver has sent is only on its way to the lines.
        if self.stage != Stage::Solve {
            news::hear(store, inbox, view);
            turn.state.claims.hear(&store.layout, store.here[Side::Left], inbox);
        }
        search::hear(store, inbox);
        for side in Side::BOTH {
            homes::hear_leaves(store, side, inbox);
            prices::hear_prices(store, side, &mut self.quotes[side], inbox);
            prices::hear_quotes(store, side, turn.gauge.coin, inbox, outbox);
        }
        self.peak_stored_bytes = self.peak_stored_bytes.max(turn.state.stored_bytes());
        joined
    }

    /// What this step does, or `None` if the job is over.
    fn next_stage<W: Weight>(&mut self, round: Round, turn: &Turn<W>) -> Option<Stage> {
        let totals = &turn.heard.grid;
        let is_proved = |bound: u64| {
            let slack_thousandths = u128::from(turn.state.measure.setup.epsilon_thousandths);
            totals.excess == 0
                && u128::from(bound) * 1000 <= u128::from(totals.sums.pairs.weight) * (2000 + slack_thousandths)
        };
        Some(match self.stage {
            // The first sample is sent in the hope that all was announced. The totals say so one step later.
            Stage::Announce if round == Round(1) => Stage::Sample,
            Stage::Announce | Stage::Sample if totals.backlog > 0 => Stage::Announce,
            Stage::Announce => Stage::Sample,
            Stage::Sample if totals.unready > 0 => Stage::Sample,
            Stage::Sample => Stage::Relay,
            Stage::Relay => {
                self.before = totals.sums.pairs;
                if self.is_audit {
                    self.bound = self.bound.min(totals.audited_bound);
                    if is_proved(self.bound) {
                        return None;
                    }
                }
                Stage::Solve
            }
            Stage::Solve => Stage::Spread,
            Stage::Spread => {
                self.bound = self.bound.min(u64::try_from(totals.bound_parts / u128::from(PARTS)).unwrap_or(u64::MAX)).min(totals.sums.edges.weight);
                if totals.updates == 0 {
                    self.bound = self.bound.min(turn.state.carried.pace.last_bound());
                }
                                let gain = totals.sums.pairs.weight.saturating_sub(self.before.weight);
                (self.passes, self.gained) = (self.passes + 1, self.gained + gain);
                // A first pass that gained much has probably left much, and so has any that filled its solvers.
                let is_storm = self.passes == 1 && gain > totals.sums.pairs.weight / knob!("AGAIN", 16) as u64;
                let loads_max = u64::from(turn.state.store.layout.grid.rows) * (turn.quotas.solver_bytes / (LOAD_BYTES + EDGE_BYTES)) as u64;
                let was_full = totals.sums.pairs.count > self.before.count + loads_max * 2 / 3;
                let is_worth_more = (is_storm || was_full) && !Self::fits_whole(turn.state, self.inserted);
                self.is_audit = !is_proved(self.bound) && totals.excess == 0;
                if is_proved(self.bound) && !is_worth_more {
                    return None;
                }
                Stage::Sample
            }
        })
    }

    /// Whether the whole graph fits one solver, if no cell has `inserted` more than this.
    fn fits_whole<W: Weight>(state: &State<W>, inserted: u64) -> bool {
        let (budget, cells) = (state.measure.budget, state.store.layout.grid.cell_count() as u64);
        let edges_max = state.carried.items + inserted * cells;
        let solver_bytes = budget.quotas(budget.working_bytes(edges_max, 0), 0).solver_bytes;
        edges_max <= WHOLE_EDGES_MAX.min((solver_bytes / (2 * (EDGE_BYTES + LOAD_BYTES))) as u64)
    }

    fn begin<W: Weight>(&mut self, turn: &mut Turn<W>) {
        prices::guess(&mut turn.state.store);
        // With nothing in the inbox, there is room for more news.
        self.announce(turn, 2);
        let (cells, state) = (turn.state.store.layout.grid.cell_count() as u64, &mut *turn.state);
        turn.own.unready += u64::from(!state.claims.is_ready(&state.store));
        let most = ((state.carried.pace.width() as f32 / knob!("ROOT", 2)) as usize).div_ceil(cells as usize).min(turn.quotas.invitations);
        search::propose_roots(&state.store, most, turn.gauge.coin, &mut turn.outbox);
        self.quote(turn, Side::Right);
    }

    /// Sends joins, then news, then leaves. Each kind waits for all of the one before, whose records it relies on.
    fn announce<W: Weight>(&mut self, turn: &mut Turn<W>, news_times: usize) {
        let (store, quotas, outbox) = (&mut turn.state.store, turn.quotas, &mut turn.outbox);
        let joins = Side::BOTH.map(|side| homes::join(store, side, quotas.joins, &mut self.joins[side], outbox));
        let joins = joins[0].max(joins[1]);
        turn.own.unready = u64::from(joins > quotas.vouched_joins);
        self.backlog = store.sides.iter().map(|side| side.queues.unasked.count()).sum();
        if self.backlog > 0 {
            return;
        }
        let (changed, most_bytes) = (store.sides[0].queues.changed.count(), news_times * quotas.news_bytes);
        let left_bytes = most_bytes - most_bytes * joins / quotas.joins;
        let left_bytes = left_bytes - news::announce(store, left_bytes, outbox);
        turn.own.dirty = 2 * changed;
        self.backlog = store.sides[0].queues.changed.count();
        if self.backlog == 0 {
            let most = quotas.joins * left_bytes / most_bytes;
            self.backlog = Side::BOTH.into_iter().map(|side| homes::leave(store, side, most, outbox)).sum();
        }
    }

    fn quote<W: Weight>(&mut self, turn: &mut Turn<W>, side: Side) {
        let (slice, most) = (turn.state.carried.pace.slice(), turn.quotas.quotes);
        prices::send_quotes(&mut turn.state.store, side, slice, most, &mut self.quotes[side], &mut turn.outbox);
    }

    fn sample<W: Weight>(&mut self, turn: &mut Turn<W>, round: Round, joined: &[Vec<(Position, Slot)>; 2]) {
        let (grid, [row, column]) = (turn.state.store.layout.grid, turn.heard.lines);
        // All cells of a column must agree on this, so it depends on nothing that only a row has heard.
        let is_whole = Self::fits_whole(turn.state, column.inserted.max(turn.heard.grid.inserted)) && !self.is_audit;
        let (relays, State { measure, carried, .. }) = (self.relays(turn).1, &*turn.state);
        let line_lens = [grid.columns, grid.rows].map(u64::from);
        let mut partition = Partition::new(relays, line_lens, &measure.budget, carried.items, &turn.heard, self.passes == 0);
        if is_whole {
            partition = partition.with_one_solver();
        }
        let sampler = Sampler { gauge: turn.gauge, partition, most: turn.quotas.sample_bytes / Edge::<W>::BYTES, is_whole };

        let State { store, claims, carried, .. } = &mut *turn.state;
        let claimed = claims.regroup(store);
        // If any cell is behind, no relay will use the sample.
        let is_behind = round == Round(1) && row.backlog + row.unready + column.backlog + column.unready > 0;
        if !is_behind {
            sampler.send(store, claimed.iter().copied(), &mut turn.outbox);
            claims.send(store, &claimed, &sampler, &mut turn.outbox);
            Side::BOTH.into_iter().for_each(|side| sampler.vouch(store, side, &joined[side], &mut turn.outbox));
        }
        if self.is_audit || round == Round(1) {
            search::clear(store);
        }
        if self.is_audit {
            turn.own.audited_bound =
                audit::audit(store, turn.gauge, turn.quotas.invitations.div_ceil(grid.rows.into()), &mut turn.outbox);
        } else {
            search::plant(store, (carried.pace.width() as usize).div_ceil(grid.cell_count()) * knob!("FRESH", 2) as usize, &turn.inbox);
            self.invite(turn);
        }
        if self.passes > 0 {
            self.quote(turn, Side::Right);
        }
    }

    /// Grows the search by a level.
    fn invite<W: Weight>(&self, turn: &mut Turn<W>) {
        let State { store, carried, .. } = &mut *turn.state;
        let most =
            (carried.pace.width() as usize).div_ceil(store.layout.grid.cell_count()).min(turn.quotas.invitations);
        search::invite_neighbours(store, turn.gauge, most, &mut turn.outbox);
    }

    /// The row of this pass's first solver, and the column of its relays.
    fn relays<W: Weight>(&self, turn: &Turn<W>) -> (Position, Position) {
        let grid = turn.state.store.layout.grid;
        let cell = roundhouse_model::CellId(turn.job_coin.below(self.passes, grid.cell_count() as u64) as u16);
        (grid.row(cell) as Position, grid.column(cell) as Position)
    }

    fn relay<W: Weight>(&mut self, turn: &mut Turn<W>) {
        let (first_row, rows) = (self.relays(turn).0, usize::from(turn.state.store.layout.grid.rows));
        let relay =
            Relay { first_row, rows, solver_bytes: turn.quotas.solver_bytes / rows, luck: turn.gauge.coin.toss(0) };
        let (State { store, claims, .. }, inbox, outbox) = (&mut *turn.state, &turn.inbox, &mut turn.outbox);
        claims.refuse_rest(store, outbox);
        let firsts = claims::first_of_each_load(&store.layout, inbox, outbox);
        firsts.iter().for_each(|&claim| outbox.send(Side::Right, relay.row_of(0), CLAIMS, claim));
        // Pairs that come from another grid are published as they are.
        let is_import = self.passes == 0 && turn.heard.grid.imported > 0;
        relay.pass_on::<W>(&firsts, !is_import, inbox, outbox);
        search::invite_partners(store, turn.gauge, turn.quotas.invitations, outbox);
        if self.passes == 0 {
            // All copies agree now, and no answer is under way that names a slot.
            store.sides[Side::Right].dissolve_fleets();
            Side::BOTH.into_iter().for_each(|side| homes::forget_unused(store, side));
            store.compact_if_sparse();
        }
        self.quote(turn, Side::Left);
    }

    fn solve<W: Weight>(&mut self, turn: &mut Turn<W>) {
        let aims: &[Aim] = match (self.is_audit, Self::fits_whole(turn.state, self.inserted)) {
            (true, _) => &[Aim::Weight],
            (false, true) => &[Aim::Gain],
            (false, false) => &[Aim::Prospects, Aim::Gain],
        };
        let Solved { pairs, claims, excess, undone } =
            solver::solve::<W>(&turn.state.store.layout, aims, turn.quotas.solver_bytes, &turn.inbox, &mut turn.outbox);
        (turn.own.sums.pairs, turn.own.sums.claims, turn.own.excess, turn.own.undone) =
            (pairs, claims, excess as u64, undone);
        if !self.is_audit {
            self.invite(turn);
        }
    }

    /// Adds this cell's figures to what the step has to say.
    fn send<W: Weight>(&self, Turn { state, inbox, mut outbox, heard, own, .. }: Turn<W>) -> Step {
        drop(inbox);
        let (store, [loads, carriers]) = (&state.store, state.store.sides.each_ref().map(|side| &side.queues));
        let dirty = loads.dirty.count() + carriers.dirty.count();
        let claimed_parts = u128::from(store.sums.claims.weight) * u128::from(PARTS);
        let own = own.plus(Tally {
            bound_parts: store.sides[0].bound_parts() + store.sides[1].bound_parts() + claimed_parts,
            sums: store.sums,
            backlog: self.backlog,
            excess: store.sides[Side::Right].excess(),
            active: loads.active.count(),
            dirty,
            updates: state.applied.updates,
            imported: state.applied.imported,
            claims: self.own_claims,
            records: store.contents().records.iter().sum(),
            inserted: state.applied.inserted,
            stored_bytes: state.stored_bytes(),
            peak_stored_bytes: self.peak_stored_bytes,
            ..Tally::default()
        });
        heard.answer(own, &mut outbox);
        Step::Send(outbox.finish())
    }

    fn finish<W: Weight>(&self, Turn { state, heard, quotas, .. }: Turn<W>, view: &mut dyn View) -> Outcome {
        state.claims.show_refusals(view);
        let (totals, budget, grid) = (heard.grid, state.measure.budget, state.store.layout.grid);
        let peak_bytes = totals.peak_stored_bytes + budget.working_bytes(state.carried.items, self.inserted);
        let sums = totals.sums;
        let items = sums.edges.count + sums.capacities.count;
        let effort_max =
            (usize::from(grid.rows) * quotas.solver_bytes / (knob!("EMAX", 400) as usize)) as u64;
        let records_max = (quotas.quotes * usize::from(grid.rows) * grid.cell_count()) as u64;
        let is_searching = state.carried.pace.advance(&totals, self.gained, self.bound, effort_max, records_max);
        state.carried.items = items;
        let summary = Summary {
            size: sums.pairs.count,
            weight: sums.pairs.weight,
            claimed: sums.claims.count,
            upper_bound: self.bound,
            edges: sums.edges.count,
            graph_digest: sums.edges.digest.wrapping_add(sums.capacities.digest),
            matching_digest: sums.pairs.digest,
        };
        Outcome {
            summary: summary.encode(),
            cell_bytes: totals.stored_bytes + budget.working_bytes(items, 0),
            peak_bytes,
            ramp: budget.ramp(items),
            unfinished: self.bound > sums.pairs.weight && (is_searching || totals.dirty > 0),
        }
    }
}
