//! One step of one cell: it reads the last exchange (`hear`), does what the totals call for (`obey`), and sends its part of the next (`send`).

use roundhouse_rounds::{Moment, Step, View};

use super::calls::Agenda;
use super::carried::SMALL_EDGES_MAX;
use super::cell::State;
use super::early::{self, Early, Naming};
use super::fill::{self, Fill};
use super::fleets;
use super::job::{BULK_SHARE, Job, Order, Phase, small_edges_max};
use super::judge::Judging;
use super::market::Market;
use super::messages::{Call, Notice, Surplus};
use super::publish::{Former, Told};
use super::quotas::Quotas;
use super::ration::{effort, effort_max, needs_sweeps};
use super::rules::{Mode, Rules};
use super::swaps::Leading;
use super::totals::{self, Counts, Heard, Totals};
use super::verdicts::{self, Verdicts};
use super::whole::{self, Solution};
use crate::Batching;
use crate::filter::Course;
use crate::homes::{self, Pending};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::store::{Flag, Queues, Slot};
use crate::weight::Weight;
use crate::word::Word;

/// What a cell keeps from one step of a job to the next.
pub struct Progress<W> {
    pub job: Job,
    joins: [Pending; 2],
    pub(super) verdicts: Verdicts,
    pub(super) early: Early<W>,
    /// The filter's part, until it has stood aside; and whether it does so in this step.
    pub(super) course: Option<Box<Course<W>>>,
    pub(super) stands_aside: bool,
    pub(super) may_rush: bool,
    /// Whether it knows that the job brings pairs from another grid.
    is_import: bool,
    /// The loads that it has just bid for, in order.
    bids: Vec<Slot>,
    leading: Leading,
    /// The changes that it has just told the homes, unless it knows that they will be taken.
    told: Told,
    former: Former,
    /// Whether it has said in its totals that it will tell all changes in the next exchange.
    tells_all: bool,
    /// Whether it knows by itself that the published pairs must change.
    is_forced: bool,
    /// Whether a load may have a mate whose edge has gone.
    pub(super) may_dangle: bool,
    peak_stored_bytes: u64,
}

struct Turn<'a, W> {
    progress: &'a mut Progress<W>,
    state: &'a mut State<W>,
    at: Moment,
    inbox: Inbox<'a>,
    outbox: Outbox<'a>,
    quotas: Quotas,
    naming: Naming,
    /// The joins that this home has heard from each line.
    joined: [Vec<(Position, Slot)>; 2],
    /// Whether the inbox has a graph that needs all of the working memory.
    was_gathering: bool,
    /// The figures that only this step knows.
    counts: Counts,
}

impl<W: Weight> Progress<W> {
    pub fn new(state: &mut State<W>) -> Self {
        let course = state.begin_filtering().map(Box::new);
        let State { measure, market, carried, applied, proving, .. } = state;
        let mut job = Job::new::<W>(measure, carried, applied.inserted);
        job.is_forced = course.is_some();
        *proving = Default::default();
        let may_dangle = market.has_broken_pair();
        Self {
            job,
            course,
            stands_aside: false,
            may_rush: false,
            is_import: applied.imported > 0,
            joins: Side::BOTH.map(|side| Pending::new(market.layout.line_len(side))),
            verdicts: Verdicts::default(),
            early: Early::default(),
            bids: Vec::new(),
            leading: Vec::new(),
            told: Told::default(),
            former: Former::new(measure.switch_cost > 0 && market.sums.edges.count <= SMALL_EDGES_MAX),
            tells_all: false,
            is_forced: std::mem::take(&mut market.method.has_cut_capacity) || may_dangle || applied.imported > 0,
            may_dangle,
            peak_stored_bytes: applied.peak_stored_bytes(&measure.budget, market.contents()),
        }
    }

    pub fn step(&mut self, state: &mut State<W>, at: Moment, inbox: Inbox, view: &mut dyn View) -> Step {
        let (step, heard) = (at.round.0, Heard::from(&state.market.layout, &inbox));
        let (totals, told) = (&mut { heard.grid }, std::mem::take(&mut self.told));
        // Bids and offers are judged by the rules that they were made under.
        let (last_rules, was_gathering) = (self.rules(state, at), self.job.is_gathering_alone());
        let was_swapping = self.job.phase == Phase::Swapping;
        let fill = if self.job.hears_fill(step) { Fill::of(&inbox) } else { Fill::default() };
        totals.counts.ungathered += u64::from(fill.is_partial);
        let mut order = Some(if step == 0 { self.job.first_order(&state.carried) } else { Order::None });
        let is_filtered = self.course.is_some();
        if let (Some(course), Some(kept)) = (&mut self.course, &mut state.filter) {
            course.hear((&mut state.market, kept), &inbox, view);
        }
        if step == 2 {
            self.verdicts = Verdicts::of(&inbox, &state.market, &mut state.claims);
            self.job.has_grants = self.verdicts.has_grants();
        }
        if step >= 2 {
            self.is_import |= totals.counts.imported > 0;
            if self.job.takes::<W>(step, totals, &state.carried) {
                self.former.note(&state.market, &told);
                state.market.note_published(told);
                Market::<W>::show(&inbox, view);
            }
            order = match self.course.as_ref().is_some_and(|course| course.is_draining) {
                true => None,
                false => self.job.advance::<W>(step, &state.measure, totals, &state.carried),
            };
        }
        if step == 2
            && self.job.shows(totals)
            && let Some(sums) = self.verdicts.added_to::<W>(totals.sums)
            && let amended = early::amended(Totals { sums, ..*totals }, &inbox)
            && self.job.may_show(amended.sums.pairs)
            && (order.is_none() || self.job.can_end::<W>(&state.measure, &amended, &state.carried))
        {
            std::mem::take(&mut self.early).publish(&mut state.market, &inbox, view);
            self.job.show(amended.sums.pairs);
            (order, *totals) = (None, amended);
        }
        let mut filled = *totals;
        filled.sums.pairs = fill.added_to(totals.sums.pairs);
        if !is_filtered && self.job.ends_with_fill(step, &state.measure, &filled) && self.job.shows(totals) {
            fill.changes().for_each(|change| state.market.publish_directly(change, view));
            self.job.show(filled.sums.pairs);
            (order, *totals) = (None, filled);
        }
        let (quotas, outbox) = (self.quotas(state, step), Outbox::new(inbox.peers));
        if step >= 2 {
            order = self.filter_order(state, step, (order, totals), &inbox, view);
        }
        state.market.method.skims_hubs = self.job.skims_hubs(&state.measure, &state.carried);
        #[cfg(feature = "planted-bugs")]
        let quotas = quotas.scrambled(crate::planted::line_coins(last_rules.coin, state.market.here));
        let (naming, joined, counts) = Default::default();
        let mut turn = Turn { progress: self, state, at, inbox, outbox, quotas, naming, joined, was_gathering, counts };
        if step == 0 {
            turn.begin(&last_rules, view);
        } else {
            if order.is_some() && !is_filtered && !was_gathering && !turn.progress.job.is_gathering_alone() {
                turn.tell();
            }
            turn.hear(&last_rules, order.is_none() && !is_filtered, view);
            if was_swapping {
                turn.state.market.hear_swaps(&turn.inbox);
            }
            turn.state.market.fill(&{ fill });
        }
        let Some(order) = order else {
            if totals.counts.imported > 0 && turn.state.measure.has_hurried_import {
                // The next job would otherwise change the scale, and take two more exchanges for that.
                let scale = totals.scale.successor(totals, turn.state.measure.unmatched_cost.is_some());
                turn.obey(scale.filter(|_| W::IS_STORED).map_or(Order::Review, Order::Rescale), totals);
            }
            let State { measure, market, claims, carried, .. } = turn.state;
            claims.show_refusals(view);
            market.method.skims_hubs = false;
            market.sides[Side::Right].dissolve_fleets();
            let stored_bytes = totals::stored_bytes_max(&market.layout, &turn.inbox);
            return Step::Done(turn.progress.job.finish::<W>(measure, totals, stored_bytes, carried));
        };
        turn.obey(order, totals);
        turn.send(heard)
    }

    fn quotas(&self, state: &State<W>, step: u32) -> Quotas {
        let working_bytes = state.measure.budget.working_bytes(state.carried.items, self.job.inserted);
        let is_large = self.course.as_ref().is_some_and(|course| course.is_large(step));
        match state.filter.is_some() && !self.is_import {
            true => Quotas::beside_filter(&state.market.layout, working_bytes, is_large),
            false => Quotas::new(&state.market.layout, working_bytes),
        }
    }

    fn rules(&self, state: &State<W>, at: Moment) -> Rules {
        let coin = state.measure.job_coin(at.batch).with(at.round.0.into());
        let refinement = if self.job.haste == 0 { state.carried.refinement } else { Default::default() };
        Rules {
            mode: self.job.mode,
            scale: state.market.method.scale,
            haste: self.job.haste,
            heat: state.carried.heat.doublings(),
            refinement,
            switch_cost: if self.job.haste == 0 { state.measure.switch_cost } else { 0 },
            is_patient: state.measure.batching == Batching::Stream && !state.carried.is_quiet() && self.job.haste == 0,
            is_quiet: state.carried.is_quiet(),
            is_searching: state.carried.is_searching(),
            ration: state.carried.ration.filter(|_| self.job.haste == 0 && self.job.mode == Mode::Open),
            taken: Flag::Full,
            spare_lead: if W::IS_STORED { refinement.steps_in(2) } else { 3 },
            coin,
        }
    }
}

impl<W: Weight> Turn<'_, W> {
    /// What the first step does, in place of hearing an exchange.
    fn begin(&mut self, rules: &Rules, view: &mut dyn View) {
        let State { market, claims, .. } = &mut *self.state;
        claims.erase_refusals(view);
        market.withdraw_bare_bids();
        self.naming = Naming::new::<W>(claims, &self.quotas);
        if self.progress.job.phase == Phase::Trading {
            self.naming.guesses = market.mend(rules, &self.quotas);
        }
    }

    /// Tells the homes how the last step's cut differs from the published pairs.
    fn tell(&mut self) {
        let (progress, market) = (&mut *self.progress, &mut self.state.market);
        let told = market.differences((!progress.tells_all).then_some(&self.quotas));
        market.tell(&told, &mut self.outbox);
        progress.may_dangle &= !told.is_complete;
        match progress.is_forced || progress.job.is_forced {
            true => {
                progress.former.note(market, &told);
                market.note_published(told);
            }
            false => progress.told = told,
        }
    }

    /// Hears an exchange. Places come back before any are given out, and claims take theirs last, from whoever has them then.
    fn hear(&mut self, rules: &Rules, is_last: bool, view: &mut dyn View) {
        let (progress, inbox, State { market, agenda, claims, measure, applied, filter, .. }) =
            (&mut *self.progress, &self.inbox, &mut *self.state);
        let is_hurried = applied.imported > 0 && measure.has_hurried_import;
        let answered = Side::BOTH.map(|side| market.hear_answers(side, &mut progress.joins[side], is_hurried, inbox));
        self.joined = Side::BOTH.map(|side| homes::hear_joins(market, side, inbox));
        market.hear_claimed(false, inbox, view);
        let calls = Side::BOTH.map(|side| market.hear_calls(side, inbox));
        let surplus = fleets::surplus_in::<W>(inbox);
        market.hear_surplus(&surplus);
        let (is_first, judging) =
            (self.at.round.0 == 1, Judging::of::<W>(market.layout.line_len(Side::Right), rules, inbox));
        market.hear_bids(&judging, &std::mem::take(&mut progress.bids), is_first, agenda, rules);
        if is_first {
            progress.early = Early::of(market, progress.course.is_some(), &judging, &surplus, inbox);
        }
        drop((judging, surplus));
        market.hear_announcements(inbox);
        market.hear_claimed(true, inbox, view);
        Side::BOTH.into_iter().for_each(|side| market.hear_notices(side, inbox));
        if progress.job.verdicts_at == Some(self.at.round.0) {
            progress.verdicts.carry_out(market, is_last, view);
        }
        Side::BOTH.into_iter().for_each(|side| market.hear_offers(side, agenda, rules, &self.quotas, inbox));
        for (side, slots) in Side::BOTH.into_iter().zip(answered) {
            for (at, &slot) in slots.iter().enumerate() {
                market.prefetch_ahead(side, &slots[at..]);
                market.review(side, slot);
            }
        }
        for (side, calls) in Side::BOTH.into_iter().zip(calls) {
            agenda.called[side] = market.first_calls(side, calls);
            homes::hear_leaves(market, side, inbox);
        }
        claims.hear(&market.layout, market.here[Side::Left], inbox);
        progress.peak_stored_bytes = progress.peak_stored_bytes.max(measure.budget.stored_bytes(market.contents()));
        let names_slots = self.joined.iter().any(|it| !it.is_empty()) || progress.joins.iter().any(|it| !it.is_empty());
        if !names_slots && !progress.may_dangle && progress.told.is_empty() {
            // The next job may be the last, and reports the room of its first step.
            let is_emptied = filter.is_some() && market.sums.edges.count == 0;
            market.tidy(measure.batching == Batching::Manual || applied.updates == 0 || is_emptied, applied.inserted);
        }
    }

    fn obey(&mut self, order: Order, totals: &Totals) {
        let State { measure, market, agenda, carried, applied, proving, .. } = &mut *self.state;
        match order {
            Order::None => {}
            Order::Gather => {
                let items_max = carried.items + applied.inserted * market.layout.line_len(Side::Left) as u64;
                let is_hurried = applied.imported > 0 && measure.has_hurried_import;
                match !is_hurried && (self.at.round.0 > 0 || items_max <= small_edges_max::<W>(measure)) {
                    true => market.gather(
                        self.progress.job.selection,
                        totals.has_idle_capacities(),
                        &self.progress.former,
                        &mut self.outbox,
                    ),
                    false => self.counts.ungathered = 1,
                }
            }
            Order::Solve => {
                let verdicts = &self.progress.verdicts;
                let is_good =
                    |it: &Solution| it.is_good(totals.sums) || totals.counts.excess > 0 || verdicts.has_grants();
                if let Some(solution) = Solution::of::<W>(
                    self.progress.job.selection.is_none().then_some(totals.sums.edges.count),
                    self.quotas.working_bytes,
                    self.progress.job.looks_per_edge(measure, totals, carried),
                    measure,
                    self.progress.job.purpose,
                    verdicts,
                    &self.inbox,
                )
                .filter(is_good)
                {
                    *agenda = Agenda::default();
                    market.adopt(&solution);
                    self.progress.job.is_steady = solution.is_steady;
                    let (basis, prices) = solution.into_proof(market);
                    proving.solution = prices;
                    self.progress.job.adopt(self.at.round.0, basis);
                }
            }
            Order::Rescale(scale) => market.rescale(scale, carried.heat.has_glut(), agenda),
            Order::DropUnpublished => {
                // After a wide pass, the auction has only paused.
                if self.progress.course.is_some() {
                    market.stop_bidding(agenda);
                }
                market.drop_unpublished();
            }
            Order::RecallPublished => market.recall_published(),
            Order::Review => {
                market.review_raises(usize::MAX);
                market.review_loads(false);
                if totals.counts.imported > 0 {
                    market.age_imported_loads();
                }
            }
            Order::CallAll => market.call_all(),
            Order::Swap => market.begin_swaps(agenda),
            Order::StopBidding => market.stop_bidding(agenda),
        }
    }

    fn send(mut self, mut heard: Heard) -> Step {
        self.counts.balance = self.state.market.balance();
        let (job, step) = (&self.progress.job, self.at.round.0);
        if job.phase == Phase::Gathering && step == job.since + 1 {
            self.pass_graph_on(&mut heard.row);
        }
        if step == 1 {
            self.progress.early.tell(&self.state.market, &mut self.outbox);
        }
        let mut growth = self.send_due();
        if self.progress.job.phase == Phase::Trading {
            self.trade();
        } else {
            self.pause();
        }
        if self.progress.job.phase == Phase::Swapping {
            let (steps, coin) = (step - self.progress.job.since, self.progress.rules(self.state, self.at).coin);
            let leading = &mut self.progress.leading;
            self.state.market.send_swaps(steps, leading, coin, &self.quotas, &self.inbox, &mut self.outbox);
        }
        if self.progress.job.phase == Phase::Filling {
            self.send_vacancies();
        }
        let known = (&self.naming.loads[..], self.was_gathering);
        self.progress.send_filtered(self.state, step, known, &self.inbox, &mut self.outbox);
        let State { market, measure, .. } = &mut *self.state;
        // A message to one peer would have a wide pass's broadcasts copied for it.
        let is_widening = self.progress.course.as_ref().is_some_and(|course| course.is_widening());
        if !self.progress.may_dangle && !self.progress.job.is_gathering_alone() && !is_widening {
            for side in Side::BOTH {
                let bytes = self.quotas.rest(side, &self.outbox).max(self.quotas.share(side, 5));
                self.counts.idle += market.leave(side, bytes / u64::BYTES, &mut self.outbox);
            }
        }
        growth[Side::Left][usize::from(market.here[Side::Left])] += measure.budget.stored_bytes(market.contents());
        self.state.proving.has_released = self.counts.released > 0;
        heard.answer(self.totals(), &growth, &mut self.outbox);
        Step::Send(self.outbox.finish())
    }

    /// Sends the column the edges that the `row` has gathered, unless they would be too many if every row had gained as much.
    fn pass_graph_on(&mut self, row: &mut Totals) {
        let State { measure, carried, .. } = &*self.state;
        let [columns, rows] = Side::BOTH.map(|side| measure.layout.line_len(side) as u64);
        let gained_max = whole::count_in_row::<W>(&self.inbox).min(row.inserted * columns);
        let fits = self.at.round.0 > 1 || carried.items + gained_max * rows <= small_edges_max::<W>(measure);
        match fits && row.counts.ungathered == 0 {
            true => whole::pass_on::<W>(&self.inbox, &mut self.outbox),
            false => row.counts.ungathered += 1,
        }
    }

    /// Sends this cell's part of a fill, once it has given places back.
    fn send_vacancies(&mut self) {
        fill::pass_on(&self.inbox, &mut self.outbox);
        if self.at.round.0 == self.progress.job.since + 1 {
            let coin = self.progress.rules(self.state, self.at).coin;
            let are_all = self.state.market.send_vacancies(coin, &self.quotas, &mut self.outbox);
            // A place that goes back only now is in no list.
            self.counts.ungathered += u64::from(!are_all || self.counts.work > 0);
        }
    }

    /// Sends what the job must get through before it can end. Returns what the joins may add to each home.
    fn send_due(&mut self) -> [Vec<u64>; 2] {
        let rules = self.progress.rules(self.state, self.at);
        let (State { market, claims, measure, applied, carried, .. }, quotas, outbox) =
            (&mut *self.state, &self.quotas, &mut self.outbox);
        match self.at.round.0 {
            0 => market.give_evidence(claims, outbox),
            1 => verdicts::pass_on(&self.inbox, outbox),
            _ => {}
        }
        let growth = Side::BOTH.map(|side| {
            let sent_bytes = outbox.fullest(side);
            market.answer(side, &std::mem::take(&mut self.joined[side]), outbox);
            // The answer about a fleet is three times as long.
            let is_first = self.at.round.0 == 0
                && self.progress.job.phase == Phase::Trading
                && market.sides[side].fleets().count() == 0;
            let bytes = quotas.joins(side, is_first, outbox.fullest(side) - sent_bytes);
            let pending = &mut self.progress.joins[side];
            let before = Vec::from_iter(pending.counts());
            homes::join(market, side, bytes / u64::BYTES, pending, outbox);
            let unanswered = pending.counts().sum::<u64>();
            self.counts.work += unanswered;
            self.counts.first_chances += unanswered;
            // A graph that has moved has only the room of its forecast, so the homes must count their records themselves.
            self.counts.unheard += if carried.items == 0 { unanswered } else { 0 };
            pending
                .counts()
                .zip(before)
                .map(|(now, before)| (now - before) * measure.budget.record_bytes()[side])
                .collect()
        });
        let unsent = |market: &Market<W>| {
            market.sides[Side::Left].queues.released.count() + market.sides[Side::Left].queues.unannounced.count()
        };
        self.counts.unheard += market.sides[Side::Left].queues.unannounced.count();
        self.counts.released = market.sides[Side::Left].queues.released.count();
        let bytes = quotas.share(Side::Left, 30).min(quotas.share(Side::Right, 30));
        self.counts.excess = market.send_unbooked(bytes, outbox);
        self.progress.is_forced |= self.counts.excess > 0;
        let is_hurried = applied.imported > 0 && measure.has_hurried_import;
        // Nothing else is left to send in an import.
        let rest = if is_hurried { quotas.rest(Side::Left, outbox).min(quotas.rest(Side::Right, outbox)) } else { 0 };
        market.announce(bytes.max(rest), applied.imported > 0, is_hurried, outbox);
        self.counts.backlog = unsent(market) + market.sides.iter().map(|side| side.queues.unasked.count()).sum::<u64>();
        market.list_surplus(quotas.surplus(outbox) / Surplus::<W>::BYTES, &self.naming, &rules, outbox);
        growth
    }

    /// Gives places back, as far as the quota of calls goes, and returns what is left of that.
    fn give_back(&mut self, side: Side) -> usize {
        let market = &mut self.state.market;
        let most = self.quotas.calls[side].min(self.quotas.share(side, 25) / Call::BYTES);
        // A line must hear that a claim has ended before it gets that place back.
        let is_ready = market.sides[Side::Left].queues.released.count() == 0 && !self.progress.job.is_gathering_alone();
        most - if is_ready { market.give_back(side, most, &mut self.counts, &mut self.outbox) } else { 0 }
    }

    /// Takes the auction one exchange further. What is nearest to making a pair goes first.
    fn trade(&mut self) {
        let (rules, quotas) = (self.progress.rules(self.state, self.at), self.quotas);
        let (State { market, agenda, .. }, outbox) = (&mut *self.state, &mut self.outbox);
        for side in Side::BOTH {
            market.notify(side, &mut agenda.notices[side], quotas.share(side, 40) / Notice::<W>::BYTES, outbox);
        }
        let seats = market.list_seats(&std::mem::take(&mut agenda.demands), quotas.seats, &rules, outbox);
        let most = quotas.notices.saturating_sub(agenda.notices[Side::Left].len());
        self.progress.bids = market.bid(most, seats, &mut self.naming, &rules, &quotas, outbox);
        let calls = Side::BOTH.map(|side| self.give_back(side));

        let (State { market, agenda, applied, carried, measure, .. }, outbox) = (&mut *self.state, &mut self.outbox);
        let is_paced =
            measure.batching == Batching::Stream && rules.mode == Mode::Open && !self.progress.job.lacks_proof;
        let [usual, most] =
            [effort, effort_max].map(|of| of(market.sums.edges.count, applied.updates, carried.quiet_jobs));
        let effort = if is_paced { usual.min(most) } else { u64::MAX };
        if self.progress.job.lacks_proof {
            market.cover_crowds();
        }
        if rules.mode != Mode::Closing {
            let (share, least) = match rules.ration {
                // The bound is near, so the raises hide little.
                Some(ration) if ration.is_near => (4096, 512),
                _ if carried.is_quiet() => (8, 4096),
                _ => (256, 256),
            };
            let edges = applied.updates.max((market.sums.edges.count / share).min(effort.saturating_mul(32))) + least;
            market.review_raises(if self.progress.job.lacks_proof { usize::MAX } else { edges as usize });
        }
        if rules.mode == Mode::Open {
            for side in Side::BOTH {
                // Sweeps would double a storm's traffic, and so the time that updates wait, and keep free loads from their turn.
                let spared = if carried.is_quiet() { 0 } else { quotas.calls[side] * 3 / 4 };
                let is_needed = !rules.is_patient || needs_sweeps::<W>(carried.items, carried.pairs.count);
                let most = if is_needed { calls[side].saturating_sub(spared).min(effort as usize) } else { 0 };
                market.sweep(side, &mut agenda.sweep[side], most);
            }
        }
        market.method.is_rationed = rules.ration.is_some();
        let luck = rules.coin.with(market.here[Side::Left].into()).toss(market.here[Side::Right].into());
        for side in Side::BOTH {
            market.wake(side, rules.ration.map_or(effort / 4, |ration| ration.searches(luck)));
            market.call(side, calls[side], effort as usize, &mut self.counts, outbox);
            market.offer(side, &agenda.called[side], &rules, &quotas, outbox);
        }
    }

    /// Sends nothing that could change a pair.
    fn pause(&mut self) {
        for side in Side::BOTH {
            let State { market, agenda, .. } = &mut *self.state;
            market.put_off(side, &std::mem::take(&mut agenda.called[side]));
            self.give_back(side);
        }
    }

    /// This cell's figures at the end of the step.
    fn totals(&mut self) -> Totals {
        let (progress, State { market, agenda, applied, measure, carried, .. }) =
            (&mut *self.progress, &mut *self.state);
        progress.tells_all =
            !progress.job.is_gathering_alone() && (progress.course.is_some() || market.has_room_to_tell(&self.quotas));
        let undone = std::mem::take(&mut market.method.undone);
        let [loads, carriers] = &market.sides;
        let sum = |count: fn(&Queues) -> u64| count(&loads.queues) + count(&carriers.queues);
        let loose = sum(|it| it.vacated.count() + it.bidding.count()) + loads.account().reserved as u64;
        let queued = sum(|it| it.wanted.count() + it.wanted_next.count() + it.moving.count() + it.resting.count());
        let may_be_bulk = applied.inserted * market.layout.grid.cell_count() as u64 > carried.items / BULK_SHARE;
        let first_chances =
            if measure.batching == Batching::Manual || may_be_bulk { market.first_chances(agenda) } else { 0 };
        let counts = Counts {
            updates: applied.updates,
            imported: applied.imported,
            forced: progress.is_forced.into(),
            untold: u64::from(!progress.tells_all),
            excess: self.counts.excess + carriers.excess(),
            work: self.counts.work + loose + queued + agenda.len() + progress.bids.len() as u64,
            first_chances: self.counts.first_chances + first_chances,
            loose,
            undone,
            idle: self.counts.idle + sum(|it| it.idle.count()),
            ..self.counts
        };
        let (duals, peak_stored_bytes) = (
            market.sides.each_ref().map(|it| it.account().duals.with_records(it.occupied_count())),
            progress.peak_stored_bytes,
        );
        Totals {
            duals,
            scale: market.method.scale,
            sums: market.sums,
            counts,
            heaviest: market.method.heaviest.into(),
            inserted: applied.inserted,
            peak_stored_bytes,
            urgency: market.urgency(),
        }
    }
}
