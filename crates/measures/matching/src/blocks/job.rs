//! One job of a cell, cycle by cycle.

use bytes::Bytes;
use roundhouse_model::{CellId, Round};
use roundhouse_rounds::{Change, Key, Outcome, Step, Tariff, View, Witness};

use super::cell::State;
use super::course::{News, Patience, Terms, Totals, knob};
use super::moves::Mover;
use super::post::{Post, Run, has_more, runs};
use super::records::*;
use super::scout::Scout;
use super::verdicts::{Evidence, Verdicts};
use crate::applied::Applied;
use crate::layout::Side;
use crate::lists::push;
use crate::solver::UNIT;
use crate::store::{BUNCH, Slot, deadline_ms};
use crate::weight::Weight;
use crate::{Batching, Exactness, Summary, Table};

/// A job that is not proved lowers its switch cost after so many cycles without progress, then thaws, and then turns to safe prices.
const LOWERING_CYCLES: u32 = 3;
const THAWING_CYCLES: u32 = 10;
const SAFE_CYCLES: u32 = 16;
/// A graph rests after so many cycles without updates or progress.
const RESTING_CYCLES: u32 = 24;
/// A graph of up to so many edges has no switch cost but its own.
const SMALL_EDGES_MAX: u64 = 8192;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The cell has yet to say some of what the batch has done.
    Telling,
    /// It has said all of the cells' phase.
    Cells,
    Owners,
}

/// What a bound rests on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Basis {
    #[default]
    Nothing,
    /// The prices and raises at that round.
    Prices(Round),
    /// Every load could have the heaviest edge. All prices are 0.
    Loads,
    /// Every place could, and its weight is every price.
    Places,
}

pub struct Job {
    phase: Phase,
    post: Post,
    terms: Terms,
    /// How far the cell has got with dropping its copies.
    cursors: [Slot; 2],
    /// The carriers of its column that the next cycle counts.
    counted: Vec<u64>,
    evidence: Evidence,
    bidding: super::bids::Bidding,
    wishes: Vec<(Side, CellId, Wish)>,
    /// What each block can take.
    rooms: Vec<u32>,
    news: News,
    totals: Totals,
    cycle_count: u32,
    /// The round in which the owners last acted.
    acted: Round,
    /// The best bound so far.
    bound: u64,
    pub basis: Basis,
    /// Whether the prices of closed vertices matter to a bound.
    pub has_opened: bool,
    switch_cost: i64,
    patience: Patience,
    working_bytes: u64,
    /// The working memory that the last outcome asked for.
    held_bytes: u64,
    peak_bytes: u64,
    seeds: u64,
    unmatched_cost: i64,
    /// Whether its batch has no updates, and the last job left little to do.
    is_quiet: bool,
    is_bulk: bool,
    joiners: [u64; 2],
    refused_groups: Vec<u64>,
}

impl Job {
    pub fn new<W: Weight>(state: &mut State<W>, view: &mut dyn View) -> Self {
        let (State { measure, shard, applied, course, homes, .. }, cell_count) = (state, 0);
        let _ = cell_count;
        shard.facts.claims.erase_refusals(view);
        let peak_bytes = applied.peak_stored_bytes(&measure.budget, shard.facts.contents());
        let lowered = std::mem::take(&mut shard.copies.lowered);
        let mut counted = Vec::from_iter(lowered.into_iter().map(|slot| shard.facts.id(Side::Right, slot)));
        counted.retain(|_| applied.imported == 0 || true);
        let has_opened = shard.copies.queues[Side::Right].changed.count() > 0;
        while let Some(carrier) = shard.copies.queues[Side::Right].changed.pop() {
            homes.set_capacity(shard.facts.id(Side::Right, carrier), shard.facts.room(carrier).capacity);
        }
        // All cells must size their first letters alike, before they know what the batch has added.
        let working_bytes = measure.budget.working_bytes(course.items, 0);
        let mut job = Self {
            phase: Phase::Telling,
            post: Post::new(shard.layout, super::mail_bytes(working_bytes) as usize),
            terms: Terms::default(),
            cursors: [0; 2],
            counted,
            evidence: Evidence::default(),
            wishes: Vec::new(),
            bidding: Default::default(),
            rooms: vec![0; shard.layout.grid.cell_count()],
            news: News::default(),
            totals: Totals::default(),
            cycle_count: 0,
            acted: Round(0),
            bound: u64::MAX,
            basis: Basis::Nothing,
            has_opened: has_opened || { homes.account.uncovered } > 0,
            switch_cost: course.switch_cost,
            patience: Patience::FRESH,
            working_bytes,
            held_bytes: course.working_bytes,
            peak_bytes,
            seeds: 0,
            unmatched_cost: measure.unmatched_cost.unwrap_or(0).into(),
            is_quiet: false,
            is_bulk: false,
            joiners: [0; 2],
            refused_groups: Vec::new(),
        };
        job.set_terms(state_course(course), 0);
        job
    }

    fn set_terms(&mut self, course: super::course::Course, urgency: u32) {
        let is_safe = self.terms.is_safe || self.patience.idle_cycles >= SAFE_CYCLES;
        let is_closing = course.patience.idle_cycles >= RESTING_CYCLES && urgency == 0;
        // The weights that hold a job up may be of another order than those of the pairs.
        let is_stalled = self.patience.idle_cycles >= 2 || self.terms.is_thawed;
        let scale = if is_stalled { course.scale.max(i64::from(self.news.heaviest) * UNIT / 4) } else { course.scale };
        self.terms = Terms {
            is_thawed: self.terms.is_thawed || self.patience.idle_cycles >= THAWING_CYCLES,
            is_safe,
            base: [if is_stalled { 0 } else { (self.unmatched_cost * UNIT - course.scale * knob("range", 8)).max(0) }, 0],
            pressure: course.pressure,
            open_count: course.open_count.max(1),
            block_vertices: super::block_vertices(self.working_bytes),
            is_closing,
            slack_max: 2 * scale,
            ..Terms::new(course.cycle, course.scale, self.switch_cost, urgency)
        };
        self.terms.inner = (u64::from(self.terms.block_vertices) * knob("wide", 2) as u64 / course.block_slots.max(1)).clamp(self.terms.inner, 256);
        let slack = self.terms.slack(0, 0).max(knob("bid", 10) * self.terms.slack * (16 + i64::from(course.pressure) * knob("bidp", 1)) / 160);
        self.terms.bid_slack = if is_closing || urgency >= knob("greedy", 3) as u32 { 1 << 50 } else { slack };
    }

    /// Whether no job need follow it, so that its prices must be kept.
    pub fn may_be_last<W: Weight>(&self, state: &State<W>) -> bool {
        state.measure.batching == Batching::Manual || self.is_quiet
    }

    pub fn witness(&self) -> Witness {
        let heaviest = self.news.heaviest;
        match self.basis {
            Basis::Nothing => Witness::Earlier,
            Basis::Prices(round) => Witness::Step(round, Tariff::of_parts(UNIT as u32, heaviest)),
            Basis::Loads => Witness::Last(Tariff::default()),
            Basis::Places => Witness::Last(Tariff::of_parts(1, heaviest)),
        }
    }

    pub fn step<W: Weight>(&mut self, state: &mut State<W>, round: Round, inbox: Vec<Bytes>, view: &mut dyn View) -> Step {
        let goes_on = inbox.is_empty() || inbox.iter().any(has_more);
        for (from, message) in (0..).map(CellId).zip(inbox) {
            runs(from, &message).for_each(|run| self.hear(state, run, view));
        }
        match self.phase {
            Phase::Cells if !goes_on => self.act(state, round, view),
            Phase::Owners if !goes_on => {
                state.block.settle(None);
                if let Some(outcome) = self.conclude(state, view) {
                    return Step::Done(outcome);
                }
            }
            // The runtime keeps one older copy of the prices, which from now on must be this cycle's.
            Phase::Owners => (self.bound, self.basis) = (u64::MAX, Basis::Prices(self.acted)),
            _ => {}
        }
        if self.phase == Phase::Telling {
            self.tell(state);
        }
        Step::Send(self.post.take(self.phase == Phase::Telling))
    }

    fn hear<W: Weight>(&mut self, state: &mut State<W>, run: Run, view: &mut dyn View) {
        let (State { shard, homes, block, .. }, Run { side, from, .. }) = (state, run);
        let capacity_of = |shard: &super::shard::Shard<W>, id| shard.capacity_of(id);
        for join in run.of(JOINS) {
            let slot = homes.enter(side, join.id, || capacity_of(shard, join.id));
            homes.hear_join(side, slot, from, join);
        }
        run.of(JOINERS).for_each(|count| self.joiners[side] += u64::from(count));
        run.of(LEAVES).for_each(|id| homes.hear_leave(side, id));
        run.of(FREED).for_each(|id| homes.hear_freed(id));
        run.of(RETURNS).for_each(|places| homes.hear_return(places));
        for id in run.of(ADOPTED) {
            let slot = homes.enter(side, id, || capacity_of(shard, id));
            homes.hear_pair(side, slot, from);
        }
        for booked in run.of(BOOKINGS) {
            let id = [booked.left, booked.right][side];
            let slot = homes.enter(side, id, || capacity_of(shard, id));
            homes.edit(side, slot, |_, ledger| ledger.claims = ledger.claims + 2 * u32::from(booked.has_begun) - 1);
            (side == Side::Left).then(|| show_claim(booked, view));
        }
        run.of(CHANGES).for_each(|change| show_pair(side, change, view));
        run.of(REFRESHES).for_each(|refresh| block.hear_refresh(from, refresh));
        run.of(EDGES).for_each(|edge| block.hear_edge(edge, &self.terms));
        run.of(OUTLOOKS).for_each(|outlook| block.hear_outlook(side, outlook));
        run.of(WISHES).for_each(|wish| push(&mut self.wishes, (side, from, wish)));
        run.of(REFUSALS).for_each(|refusal| shard.facts.claims.note_refusal(refusal));
        self.evidence.hear(run);
        self.bidding.hear(run);
        for load in run.of(PERMITS) {
            shard.joined(Side::Left, load).into_iter().for_each(|slot| shard.copies.permitted.set(slot));
        }
        for news in run.of(NEWS) {
            (self.news, self.rooms[from.index()]) = (self.news.plus(news), news.room);
        }

        run.of(ANSWERS).for_each(|answer| shard.hear_answer(side, answer));
        crate::store::for_each_bunch(run.of(POSTINGS), |bunch| {
            let mut guesses = [None; BUNCH];
            shard.facts.ids(side).guess_bunch(bunch.iter().map(|it| it.id), |at, slot| {
                shard.copies.sides[side].prefetch(slot);
                guesses[at] = Some(slot);
            });
            for (&posting, guess) in bunch.iter().zip(guesses) {
                if let Some(slot) = guess.and_then(|_| shard.joined(side, posting.id)) {
                    shard.hear_posting(side, slot, posting);
                }
                if shard.facts.is_home(side, posting.id) {
                    homes.hear_posting(side, posting);
                }
            }
        });
        for Gate { id, is_closed } in run.of(GATES) {
            shard.joined(side, id).into_iter().for_each(|slot| shard.copies.hear_gate(side, slot, is_closed == 1));
        }
        run.of(RECALLS).for_each(|id| push(&mut self.counted, id));
        run.of(CARRIERS).for_each(|carrier| block.hear_carrier(carrier, self.terms.cycle));
        run.of(LOADS).for_each(|load| block.hear_load(load, self.terms.cycle));
        run.of(MATES).for_each(|change| shard.hear_mate(change));
        run.of(TOTALS).for_each(|totals| self.totals = self.totals.plus(totals));
    }

    /// The cells' phase. What the batch has done to claims, pairs and copies must all be told, in as many rounds as that takes.
    fn tell<W: Weight>(&mut self, State { shard, homes, block, applied, pairs, course, .. }: &mut State<W>) {
        let (layout, claims) = (shard.layout, shard.claims.count);
        let mut mover = Mover { layout: &layout, post: &mut self.post, terms: &self.terms, pairs, credits: Vec::new(), refused: 0 };
        self.seeds += 2 * shard.copies.queues[Side::Left].changed.count().min(applied.deleted);
        let has_told = shard.tell_bookings(mover.post);
        self.has_opened |= shard.claims.count < claims;
        if !(has_told && shard.tell_changes(&mut mover) && shard.leave(&mut self.cursors, &mut self.post)) {
            return;
        }
        shard.give_evidence(std::mem::take(&mut self.counted), &mut self.post);
        let joins_max = super::mail_bytes(self.working_bytes) / 64 / u64::from(layout.grid.rows + layout.grid.columns);
        let joined = shard.join(joins_max as u32, &mut self.post);

        for (side, counts) in Side::BOTH.into_iter().zip(shard.waiting_joins()) {
            let homes = layout.cells_of(side, layout.positions(shard.here)[side.other()]);
            homes.zip(counts).filter(|it| it.1 > 0).for_each(|(home, count)| self.post.send_about(side, home, JOINERS, count));
        }
        let is_first = self.cycle_count == 0;
        let updates = if is_first { applied.updates } else { 0 };
        let is_idle = course.patience.idle_cycles >= RESTING_CYCLES && self.terms.urgency == 0;
        let spare_looks = knob("sweep", 4) as u64 * updates + if is_idle { 0 } else { knob("base", 4) as u64 * u64::from(self.terms.block_vertices) / 10 };
        let mut scout = Scout::new(shard, &self.terms, &mut self.post);
        scout.run(knob("scan", 1_000_000) as u64 + 64 * updates, spare_looks << self.terms.urgency.min(6));
        let (wishes, seeds, waiting) = (scout.wishes, scout.seeds, scout.waiting);
        for (id, address) in homes.stranded(self.terms.block_vertices as usize / 64) {
            let Owner::Edge(owner) = address.owner() else { continue };
            let wish = Wish { id, block: self.terms.block_for(id).0, reach: 1, urge: crate::money::Money(u16::MAX), is_own: 0 };
            self.post.send_about(Side::Right, owner, WISHES, wish);
        }
        let (copies, sums) = (&shard.copies, shard.facts.sums());
        let unjoined = copies.queues.iter().map(|queues| queues.unjoined.count()).sum();
        let news = News {
            updates,
            revisions: if is_first { sums.claims.count + applied.deleted + applied.reweighted + applied.imported } else { 0 },
            imported: applied.imported,
            edges: sums.edges,
            capacities: sums.capacities,
            raises: shard.raises(&joined),
            unjoined,
            waiting: u64::from(!self.post.take_silence()) + waiting + unjoined + copies.queues.iter().map(|it| it.due.count()).sum::<u64>(),
            busy: wishes + unjoined + copies.doubtful.count() + copies.queues.iter().map(|it| it.due.count()).sum::<u64>(),
            seeds: std::mem::take(&mut self.seeds) + 2 * seeds,
            opened: self.has_opened.into(),
            heaviest: copies.heaviest,
            members: block.len(),
            room: block.room(&self.terms),
        };
        self.post.send_all(NEWS, news);
        self.phase = Phase::Cells;
    }

    /// Sets the terms of the owners' phase, by the news of all cells.
    fn agree<W: Weight>(&mut self, state: &mut State<W>) {
        let (State { measure, course, .. }, news) = (&mut *state, self.news);
        let items = news.edges.count + news.capacities.count;
        self.working_bytes = self.working_bytes.max(measure.budget.working_bytes(items, 0));
        self.has_opened = news.opened > 0;
        if self.cycle_count == 0 {
            self.is_quiet = news.updates == 0 && news.waiting == 0;
            self.is_bulk = items > course.items + course.items / 8;
            let mut chosen = course.chosen_switch_cost;
            chosen.follow_stream(measure, news.revisions > 0, news.edges.count <= SMALL_EDGES_MAX, course.pairs);
            let given = measure.blocks.and_then(|blocks| blocks.switch_cost);
            (course.chosen_switch_cost, course.items) = (chosen, items);
            self.switch_cost = given.map_or(chosen.cost(), |cost| i64::from(cost) * UNIT);
            course.patience = if news.updates > 0 { Patience::FRESH } else { course.patience };
        }
        let sample = if { course.pairs }.count > 0 { course.pairs } else { news.edges };
        let total = measure.unmatched_cost.map_or(sample.weight, |cost| sample.count.wrapping_mul(cost.into()).wrapping_sub(sample.weight));
        course.scale = (u128::from(total) * UNIT as u128 / u128::from(sample.count.max(1))).clamp(UNIT as u128, 1 << 40) as i64;
        let wanted = (course.demand + knob("grow", 4) as u64 * news.seeds) * knob("fill", 25) as u64 / 10;
        let open_count = wanted.div_ceil(super::block_vertices(self.working_bytes).into());
        course.open_count = open_count.clamp(1, self.rooms.len() as u64).min(knob("open", 1000) as u64) as u16;
        course.pressure = (16 * course.demand / (u64::from(self.terms.block_vertices) * self.rooms.len() as u64)).min(255) as u8;
        let old = (course.switch_cost, self.terms.is_safe);
        course.switch_cost = self.switch_cost;
        self.set_terms(*course, self.terms.urgency);
        if self.switch_cost < old.0 || self.terms.is_safe != old.1 {
            state.reconsider();
        }
    }

    /// The owners' phase.
    fn act<W: Weight>(&mut self, state: &mut State<W>, round: Round, view: &mut dyn View) {
        self.agree(state);
        let (State { measure, shard, homes, block, applied, pairs, .. }, news) = (state, self.news);
        let (layout, here, cell_count) = (shard.layout, shard.here, self.rooms.len() as u32);
        // The bound is that of the prices which all cells have now.
        let (mut account, booked_weight) = (homes.account, shard.claims.weight);
        account.prices += std::mem::take(&mut homes.shortfall);

        self.post = Post::new(layout, super::mail_bytes(self.working_bytes) as usize);
        let share = |room: u32| room / 4 * 3 / cell_count + if block.len() > 0 { room / 4 / news.members.max(1) } else { 0 };
        let credits = self.rooms.iter().map(|&room| share(room)).collect();
        let mut mover = Mover { layout: &layout, post: &mut self.post, terms: &self.terms, pairs, credits, refused: 0 };
        homes.answer_joins(mover.post);
        block.settle(Some(&mut mover));
        let verdicts = shard.judge(std::mem::take(&mut self.evidence));
        self.refused_groups.extend(shard.carry_out(&verdicts, &mut mover));
        block.carry_out(&verdicts, &mut mover);
        book_at_homes(&verdicts, shard, homes, view);
        homes.recall(16, mover.post);
        block.solve(&mut mover);
        block.see_guests_off(&mut mover);

        std::mem::take(&mut self.bidding).settle(&verdicts, homes, block, &mut mover);
        let mut wishes = std::mem::take(&mut self.wishes);
        let turn = |from: CellId| (u32::from(from.0) + self.terms.salt % cell_count) % cell_count;
        wishes.sort_unstable_by_key(|&(side, from, it)| (std::cmp::Reverse(it.urge), turn(from), side, it.id, it.block, it.reach, it.is_own));
crate::blocks::course::stat(14, wishes.len() as u64); // STAT
crate::blocks::course::stat(13, block.len().into()); // STAT
        let mut hot_count = 0;
        if news.imported == 0 {
            // Neither may take all room in the blocks from the other.
            let are_homes_first = self.terms.cycle % 2 == 0;
            are_homes_first.then(|| homes.act(&mut mover));
            for (side, _, wish) in wishes {
                let _ = block.grant(side, wish, &mut mover) || shard.grant(side, wish, &mut mover) || homes.grant(side, wish, &mut mover);
            }
            (!are_homes_first).then(|| homes.act(&mut mover));
            homes.unpin();
            self.terms.is_safe.then(|| shard.post_safe_prices(&mut mover));
            block.post_prices(&mut mover);
            hot_count = block.make_room(&mut mover);
            block.see_guests_off(&mut mover);
        }

        let (budget, refused) = (&measure.budget, mover.refused);
crate::blocks::course::stat(5, refused); // STAT
        let coming = std::mem::take(&mut self.joiners);
        let homes_bytes = budget.entries_bytes(Side::BOTH.map(|side| homes.slot_counts()[side] + coming[side]));
        let totals = Totals {
            pairs: *pairs,
            claims: shard.claims,
            booked_weight,
            account,
            overdrawn: homes.overdrawn_count(),
            busy: homes.waiting_count() + block.busy_count() + u64::from(hot_count > 0),
            demand: u64::from(hot_count) + refused,
            has_spoken: (!self.post.take_silence()).into(),
            is_untidy: (homes.has_gaps() || shard.facts.has_idle_slots()).into(),
            stored_bytes: budget.stored_bytes(shard.facts.contents()) + homes_bytes,
            peak_bytes: self.peak_bytes + homes_bytes,
            inserted: applied.inserted,
            block_slots: block.slots().into(),
            urgency: shard.facts.deadline_ms().map_or(0, |ms| !ms),
        };
        let _ = here;
        self.post.send_all(TOTALS, totals);
        self.post.take_silence();
        (self.phase, self.acted) = (Phase::Owners, round);
        if self.basis == Basis::Nothing {
            self.basis = Basis::Prices(round);
        }
    }

    /// Ends a cycle, and the job if it has a result.
    fn conclude<W: Weight>(&mut self, state: &mut State<W>, view: &mut dyn View) -> Option<Outcome> {
        let (State { measure, course, block, .. }, news, totals) = (&mut *state, self.news, std::mem::take(&mut self.totals));
        let (heaviest, account) = (i128::from(news.heaviest), totals.account);
        let by_prices = (account.prices + news.raises) / i128::from(UNIT) + heaviest * i128::from(account.uncovered);
        let by_places = [Basis::Loads, Basis::Places].into_iter().zip(account.places.map(|it| heaviest * i128::from(it)));
        let mut bound = u64::MAX;
        for (basis, sum) in by_places.filter(|_| news.unjoined == 0).chain([(Basis::Prices(self.acted), by_prices)]) {
            let sum = u64::try_from(sum + i128::from(totals.booked_weight)).unwrap_or(u64::MAX);
            bound = bound.min(sum);
            if sum < self.bound {
                (self.bound, self.basis) = (sum, basis);
            }
        }
        let weight = { totals.pairs }.weight;
        let mean_weight = { news.edges }.weight / { news.edges }.count.max(1);
        if knob("trace", 0) > 0 && state_is_first(&self.terms, block) {
            eprintln!("c{} u{} w {weight} b {bound} (prices {} raises {}) open {} seeds {} demand {} busy {}+{} S {} safe {}", self.terms.cycle, self.terms.urgency, account.prices / 100, news.raises / 100, self.terms.open_count, { news.seeds }, { totals.demand }, { news.busy }, { totals.busy }, self.switch_cost, self.terms.is_safe);
            eprintln!("c{} {}", self.terms.cycle, super::course::STATS.iter().zip(super::course::STAT_NAMES).map(|(s, n)| format!("{n} {} ", s.swap(0, std::sync::atomic::Ordering::Relaxed))).collect::<String>());
        }
        if knob("trace", 0) > 0 && self.cycle_count == 200 { eprintln!("STUCK {:?}\n{:?}", self.terms, (news, totals)); } // STAT
        let mut patience = course.patience;
        let priced = u64::try_from(by_prices).unwrap_or(u64::MAX).saturating_add(totals.booked_weight);
        patience.follow(weight, priced, bound.saturating_sub(weight).min(weight) / 256);
        course.block_slots = totals.block_slots;
        (course.cycle, course.pairs, course.demand, course.patience) = (course.cycle + 1, totals.pairs, totals.demand, patience);
        block.tidy(&self.terms);

        let is_proved = measure.is_near_enough(weight, self.bound);
        let has_work = (news.busy + totals.busy > 0 && !self.terms.is_closing) || news.waiting + totals.has_spoken > 0;
        let is_hurried = measure.batching == Batching::Stream && !self.terms.is_thawed && (!self.is_bulk || self.cycle_count >= 3);
        let is_repaired = is_hurried || !has_work;
        if totals.overdrawn == 0 && (news.imported > 0 || (is_proved && is_repaired)) {
            return Some(self.finish(state, totals, has_work, view));
        }
        if !is_proved {
            let enough = (self.bound / 1024).min(mean_weight.saturating_mul(self.terms.block_vertices.into()) / 16);
            self.patience.follow(weight, self.bound, enough);
            if self.patience.idle_cycles >= LOWERING_CYCLES {
                let lower = (self.switch_cost / 2).min(mean_weight as i64 * UNIT);
                self.switch_cost = if self.patience.idle_cycles >= THAWING_CYCLES { 0 } else { lower };
            }
        }
        if is_proved {
            (self.terms.is_safe, self.patience.idle_cycles) = (false, 0);
        }
        let (urgency, was_safe) = (if is_proved { 0 } else { self.terms.urgency + 1 }, self.terms.is_safe);
        self.set_terms(*course, urgency);
        if self.terms.is_safe != was_safe {
            state.reconsider();
        }
        (self.phase, self.cycle_count, self.news) = (Phase::Telling, self.cycle_count + 1, News { heaviest: news.heaviest, ..News::default() });
        None
    }

    fn finish<W: Weight>(&mut self, state: &mut State<W>, totals: Totals, has_work: bool, view: &mut dyn View) -> Outcome {
        let (is_last, news) = (self.may_be_last(state), self.news);
        let State { measure, shard, homes, block, applied, course, .. } = state;
        shard.facts.claims.show_refusals(view);
        shard.copies.end_job();
        block.end_job();
        homes.tidy();
        if let Some(gaps) = shard.facts.tidy(applied.inserted > 0) {
            shard.copies.compact(&gaps);
        }
        *applied = Applied::from(shard.facts.contents());
        let summary = Summary {
            size: { totals.pairs }.count,
            weight: { totals.pairs }.weight,
            claimed: { totals.claims }.count,
            upper_bound: self.bound,
            edges: { news.edges }.count,
            graph_digest: { news.edges }.digest.wrapping_add({ news.capacities }.digest),
            matching_digest: { totals.pairs }.digest,
        };
        let is_exact = summary.upper_bound == summary.weight && self.switch_cost == 0;
        let (budget, working_bytes) = (&measure.budget, measure.budget.working_bytes(course.items, 0));
        // A block gives its room back only as its vertices leave.
        let is_shrinking = totals.block_slots > super::block_vertices(working_bytes).into();
        course.working_bytes = if is_shrinking { self.held_bytes.max(self.working_bytes) } else { working_bytes };
        Outcome {
            summary: Exactness { switch_cost_hundredths: self.switch_cost as u64, is_exact }.encode_after(&summary),
            cell_bytes: totals.stored_bytes + course.working_bytes,
            peak_bytes: totals.peak_bytes + self.working_bytes.max(self.held_bytes),
            ramp: budget.ramp(course.items),
            unfinished: has_work || !is_last || totals.is_untidy > 0 || is_shrinking || news.unjoined > 0,
            deadline_ms: deadline_ms(totals.urgency),
            edges_left: None,
            pause_ms: 0,
            refused_groups: std::mem::take(&mut self.refused_groups),
        }
    }
}

fn state_course(course: &super::course::Course) -> super::course::Course {
    *course
}

fn state_is_first(_: &Terms, block: &super::block::Block) -> bool {
    block.here.0 == 0
}

/// Enters the granted claims, and the counts of places, for the vertices whose home this is.
fn book_at_homes<W: Weight>(verdicts: &Verdicts, shard: &super::shard::Shard<W>, homes: &mut super::homes::Homes, view: &mut dyn View) {
    for request in &verdicts.granted {
        let pair = request.claim.pair;
        for (side, id) in Side::BOTH.into_iter().zip([pair.left, pair.right]) {
            if shard.layout.home(side, id) == shard.here {
                let slot = homes.enter(side, id, || shard.capacity_of(id));
                homes.edit(side, slot, |_, ledger| ledger.claims += 1);
                if side == Side::Left {
                    homes.hear_pair(side, slot, request.cell(&shard.layout));
                    show_claim(Booked { left: pair.left, right: pair.right, owner: pair.owner, has_begun: 1 }, view);
                }
            }
        }
    }
    for count in verdicts.counts.iter().filter(|it| shard.layout.home(Side::Right, it.carrier) == shard.here) {
        if homes.has(Side::Right, count.carrier) {
            let slot = homes.enter(Side::Right, count.carrier, || 1);
            homes.edit(Side::Right, slot, |entry, ledger| {
                ledger.lent = count.pairs + entry.address.in_block().map_or(0, |_| count.spare);
            });
        }
    }
}

fn show_claim(Booked { left, right, owner, has_begun }: Booked, view: &mut dyn View) {
    let [old, new] = [0, 1].map(|when| (has_begun == when).then_some(owner));
    view.record(Change { key: Key { table: Table::Claims as u8, id: left, second: right }, old, new });
}

fn show_pair(side: Side, PairChange { left, right, old, new }: PairChange, view: &mut dyn View) {
    let ([id, second], table) = (side.arrange(left, right), [Table::PairsByLeft, Table::PairsByRight][side]);
    let [old, new] = [old, new].map(|weight| (weight > 0).then_some([weight.into(), 0][side]));
    view.record(Change { key: Key { table: table as u8, id, second }, old, new });
}
