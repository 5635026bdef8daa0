//! What readers get of the auction's pairs: only changes that pay their switch cost (P10).
//!
//! It gains P10 and less churn, and costs CPU and, after great batches, rounds. See journal/filter.md.
//!
//! A load's *mate* is the pair that readers have, and the auction's is a flag on the edge. So a *difference* between the two takes
//! no memory, and may *stand* for as long as it does not pay. A *pass* judges the differences of one cut, and rides on the auction's messages:
//!
//! | step | along | what travels | |
//! |---|---|---|---|
//! | first | both lines | the differences that have changed or are awake | `survey` |
//! | second | the column | the row's *moves*: each undone pair, with the carrier that its load has now | `lines` |
//! | second | the row | the column's *handovers*: which load takes the place of each undone pair | `lines` |
//! | third | | all cells withhold the same differences, and the homes show the others | `chains`, `pass` |
//!
//! A new pair that touches no undone one never leaves its lines. One between two places that the batch has just vacated in its
//! own cell goes only to its homes, as do the pairs that the batch has broken (`updates`).
//!
//! # What holds
//!
//! - **Steady.** A pass is published only when the auction would end its job at that cut, and any connected part of it pays.
//! - **Bounded.** A pass may leave any difference out, which then stays as it is. So everything that it carries has a limit (`limits`).
//! - **Cheap.** A chain that has stopped changing falls asleep, until a change touches it (`sleep`).
//! - **Nothing starves.** A claim that a pass leaves out reaches readers without one, as do pairs that P4 has long waited for (`singles`).
//! - **Near the auction.** If readers fall behind for all that (`lag`), a longer pass shares the chains out among the cells (`wide`).
//! - **Within 2+ε.** If one pass is not enough, the auction stands still while further ones follow. All lead towards the same pairs,
//!   so none takes another's change back, and their gains add up. The switch cost falls if they must go further (`need`).
//! - **At rest,** after a manual batch, and if too much stands after a wide pass, the auction returns to the readers' pairs,
//!   and fills the places that those leave spare.

mod chains;
mod index;
mod lag;
mod limits;
mod lines;
mod messages;
mod need;
mod pass;
mod rush;
mod singles;
mod sleep;
mod survey;
mod updates;
mod wide;

use std::io::{self, Read, Write};

use roundhouse_model::FormatVersion;
use roundhouse_rounds::{Format, Loader, Saver, View};

use crate::auction::{Market, PairChange, Request};
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::store::{Slot, Sum};
use crate::switch_cost::ChosenSwitchCost;
use crate::weight::Weight;
use crate::{Batching, Matching};
use chains::Terms;
use lag::{Lag, Remedy};
pub use limits::Limits;
use limits::Size;
use messages::{SHRUNK, Sums};
use need::Sample;
use pass::{Findings, Pass};
use rush::Rush;
use singles::Singles;
use sleep::Sleepers;
use survey::Survey;
use updates::Effects;
use wide::Wide;

pub const FORMAT: Format = *b"filter02";
/// Jobs of earlier formats publish the auction's own pairs.
pub const FILTERED_FROM: FormatVersion = FormatVersion(18);
/// The differences have no more to give after so many passes without progress. That comes to an end, as it is a difference fewer
/// beside an auction that stands still, a new record, or a quota of broken pairs.
const BARREN_MAX: u8 = 24;
/// After so many, or if more are needed than a wide pass takes time, it is time for one.
const BARREN_TO_WIDEN: u8 = 2;
const PASSES_PER_WIDE: usize = 4;
/// An update that comes during a rest may have to wait for so many.
const CLEARING_PASSES_MAX: u32 = 16;
/// A bulk load, or a job with a great lag, leaves its backlog to later jobs after so many passes beside its last.
const BULK_PASSES_MAX: u32 = 1;

/// What every cell keeps from one job to the next. All but the first two is the same in all of them.
#[derive(Default)]
pub struct Kept {
    sleepers: Sleepers,
    /// The load with which the next turn of singles begins.
    singles_from: Slot,
    switch_cost: ChosenSwitchCost,
    /// How often the number of made pairs in a pass is halved, as many have been blocked.
    caution: u8,
    /// Passes since the last that has published anything.
    barren: u8,
    /// Whether the last pass was so full that the next job's is a large one.
    is_loaded: bool,
    lag: Lag,
}

impl Kept {
    /// Leaves all differences to the auction, as every cell must in the same step.
    pub fn hand_back<W: Weight>(&mut self, market: &mut Market<W>) {
        self.sleepers.wake_all(market);
    }

    pub fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut saver = Saver::new(out, FORMAT)?;
        saver.record(self.switch_cost)?;
        saver.record([self.caution, self.barren, self.is_loaded.into()])?;
        saver.record(self.lag)?;
        saver.record(self.singles_from)?;
        self.sleepers.save(&mut saver)?;
        saver.finish()
    }

    pub fn load(saved: &mut dyn Read) -> io::Result<Self> {
        let mut loader = Loader::new(saved, FORMAT)?;
        let (switch_cost, [caution, barren, is_loaded], lag) = (loader.record()?, loader.record()?, loader.record()?);
        let (singles_from, sleepers) = (loader.record()?, Sleepers::load(&mut loader)?);
        loader.finish().map(|()| Self {
            sleepers,
            singles_from,
            switch_cost,
            caution,
            barren,
            is_loaded: is_loaded == 1,
            lag,
        })
    }
}

/// What all cells know of the cut at which the auction would end its job.
pub struct Ending<'a> {
    pub measure: &'a Matching,
    /// The auction's pairs.
    pub pairs: Sum,
    /// The claims that are granted and not yet among those.
    pub grants: &'a [Request],
    pub bound: u64,
    /// Whether the auction has stood still since that cut.
    pub is_still: bool,
    pub has_changed_graph: bool,
    pub has_claims: bool,
    /// Whether neither this job nor the last has had an update.
    pub is_quiet: bool,
    /// Whether the graph goes without a switch cost of the engine's choosing, as it is small or has been left alone.
    pub needs_no_switch_cost: bool,
    /// Whether the result should not leave pairs to later jobs.
    pub is_bulk_load: bool,
    /// Whether the auction has nothing more to do.
    pub is_over: bool,
}

/// What comes of that.
pub enum Verdict {
    /// Readers have these pairs, and the job ends.
    Publish(Sum),
    /// The job goes on until the next pass ends.
    Wait,
    /// The same, and the auction stands still.
    Stop,
    /// The auction returns to the readers' pairs.
    Retreat,
    /// Readers get the auction's pairs as they are, as P4 needs a chain that no pass can hold.
    StandAside,
}

/// One cell's part in filtering one job.
pub struct Course<W> {
    /// All cells must have the same.
    pub limits: Limits,
    /// The size of the last pass, and the step of its survey.
    size: (Size, u32),
    effects: Effects,
    /// See [`Effects::new`].
    overbooked: Vec<u64>,
    pass: Option<Pass<W>>,
    rush: Rush<W>,
    wide: Option<Wide>,
    singles: Option<Singles>,
    /// The readers' pairs before those, until the next pass has ended.
    before_singles: Option<Sum>,
    /// Whether readers have fallen so far behind that a wide pass is due, once a pass has ended.
    is_behind: Option<bool>,
    /// The digest of their pairs when the last one began.
    widened_from: Option<u64>,
    /// The readers' pairs, but for those that the job has broken.
    pairs: Sum,
    is_revised: bool,
    /// In hundredths, once a pass has ended.
    switch_cost: Option<u64>,
    has_waited: bool,
    has_retreated: bool,
    /// Whether sleepers may have come to pay, and no sweep has begun for that.
    has_cheapened: bool,
    published_count: u32,
    /// Whether passes have been published, so that the auction must stand still.
    pub is_draining: bool,
    /// The fewest loads that have had to wait for another pass, and the longest chain that has stayed awake.
    records: (u32, usize),
}

impl<W: Weight> Course<W> {
    /// That of a job whose last result has these `pairs`. See [`Effects::new`] and [`ChosenSwitchCost`] for the rest.
    pub fn new(
        market: &mut Market<W>,
        limits: Limits,
        pairs: Sum,
        capacities: Vec<(u64, u32)>,
        named: &[Vec<u64>; 2],
        is_revised: bool,
    ) -> Self {
        let (effects, overbooked) = Effects::new(market, capacities, named);
        let (pass, rush, switch_cost, has_waited, has_retreated, has_cheapened, published_count, is_draining) =
            Default::default();
        let records = (u32::MAX, 0);
        Self {
            limits,
            size: (Size::Usual, 0),
            effects,
            overbooked,
            pass,
            rush,
            wide: None,
            singles: None,
            before_singles: None,
            is_behind: None,
            widened_from: None,
            pairs,
            is_revised,
            switch_cost,
            has_waited,
            has_retreated,
            has_cheapened,
            published_count,
            is_draining,
            records,
        }
    }

    pub fn switch_cost_hundredths(&self) -> u64 {
        self.switch_cost.unwrap_or(0)
    }

    /// Whether a pass needs memory of the auction's in this `step`.
    pub fn is_large(&self, step: u32) -> bool {
        self.size.0 != Size::Usual && step <= self.size.1 + 2
    }

    /// Hears what every exchange may bring.
    pub fn hear(&mut self, (market, kept): (&mut Market<W>, &mut Kept), inbox: &Inbox, view: &mut dyn View) {
        kept.sleepers.hear(&self.limits, inbox);
        self.effects.hear(market, &self.limits, inbox, view);
    }

    /// Tells the homes of broken pairs. Returns whether there are no more.
    pub fn tell_broken(&mut self, market: &mut Market<W>, outbox: &mut Outbox) -> bool {
        self.effects.tell_broken(market, &self.limits, outbox)
    }

    /// Takes a wide pass or a turn of singles one `step` further. Returns whether either goes on, so that no pass may begin.
    pub fn step_between_passes(
        &mut self,
        (market, kept): (&mut Market<W>, &mut Kept),
        step: u32,
        inbox: &Inbox,
        outbox: &mut Outbox,
    ) -> bool {
        let mut change = |pair: messages::Pair, has_begun| {
            pair.add_to(&mut self.effects.broken, has_begun);
            crate::lists::push(&mut self.rush.ruled, pair.change(has_begun));
        };
        let (cell, at) = ((&mut *market, &mut kept.sleepers), (step, &self.limits));
        self.wide.take_if(|wide| wide.step(cell, at, inbox, outbox, &mut change));
        self.singles.take_if(|singles| singles.step((market, &mut kept.singles_from), at, inbox, outbox, change));
        self.rush.send_ruled(market, &self.limits, outbox);
        self.wide.is_some() || self.singles.is_some()
    }

    pub fn is_widening(&self) -> bool {
        self.wide.is_some()
    }

    /// Begins a pass on the cut of this `step`, unless the cell `has_broken` pairs yet to tell. The `bidders` may be in early changes.
    pub fn survey(
        &mut self,
        (market, kept): (&mut Market<W>, &Kept),
        step: u32,
        [has_broken, may_rush, is_still]: [bool; 3],
        bidders: &[u64],
        outbox: &mut Outbox,
    ) {
        // A job that goes on needs the auction's full quotas more.
        self.size = (self.limits.size(is_still, step == 0 && kept.is_loaded), step);
        let (limits, has_broken) = (self.limits.of(self.size.0), has_broken || !self.rush.ruled.is_empty());
        market.sides[Side::Left].keep_standing();
        self.rush.clearances.take_if(|_| !may_rush || has_broken);
        let has_broken = !self.rush.send(market, &kept.sleepers, &mut self.effects, &limits, outbox) || has_broken;
        let overbooked = std::mem::take(&mut self.overbooked);
        overbooked.iter().for_each(|&right| outbox.broadcast(Side::Right, SHRUNK, right));
        self.effects.tell_held(market, outbox);
        let sums = Sums {
            broken: self.effects.broken,
            owed: u32::from(has_broken || !overbooked.is_empty()),
            unready: has_broken.into(),
            blind: has_broken.into(),
            revised: self.is_revised.into(),
            ..Sums::default()
        };
        let is_pressed = kept.caution > 0 || step > 0;
        let offered = Survey::new(market, &self.effects, &limits, step, sums, outbox).run(kept, is_pressed, bidders);
        self.pass = Some(Pass::new(step, offered));
        (self.effects.named, self.effects.vacated) = Default::default();
    }

    /// Whether a pass has begun in the step before this one.
    pub fn crosses(&self, step: u32) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.cut + 1 == step)
    }

    /// Takes the pass through its second step. The column has made these `early` changes.
    pub fn cross(
        &mut self,
        (market, kept): (&Market<W>, &Kept),
        mut early: Vec<PairChange<W>>,
        inbox: &Inbox,
        outbox: &mut Outbox,
    ) {
        self.rush.send_rest(market, outbox);
        let limits = self.limits.of(self.size.0);
        if let Some(pass) = &mut self.pass {
            early.retain(|it| it.has_begun == 1 || self.effects.has_shrunk(it.right));
            self.rush.clearances = Some(pass.cross(market, &kept.sleepers, &early, &limits, inbox, outbox));
        }
    }

    /// Forgets the pass under way.
    pub fn give_up(&mut self, market: &mut Market<W>) {
        self.pass.take().into_iter().for_each(|pass| pass.give_up(market));
    }

    /// The same in a step in which no pass may begin or go on.
    pub fn pause(&mut self, market: &mut Market<W>, outbox: &mut Outbox) {
        self.rush.send_rest(market, outbox);
        self.rush.clearances = None;
        self.give_up(market);
        market.unready();
    }

    /// Leaves all differences to the auction.
    pub fn hand_back(&mut self, market: &mut Market<W>, kept: &mut Kept) {
        self.give_up(market);
        market.end_rush();
        kept.hand_back(market);
        (self.is_draining, self.rush.clearances) = Default::default();
    }

    /// Decides whether the job ends in `step`, and publishes the pass that ends then if it may.
    pub fn conclude(
        &mut self,
        (market, kept): (&mut Market<W>, &mut Kept),
        step: u32,
        ending: &Ending,
        inbox: &Inbox,
        view: &mut dyn View,
    ) -> Verdict {
        if self.pass.as_ref().is_none_or(|pass| pass.cut + 2 != step) {
            return if std::mem::replace(&mut self.has_waited, true) { Verdict::Stop } else { Verdict::Wait };
        }
        let (limits, mut findings) = (self.limits.of(self.size.0), Findings::hear(inbox, ending.grants));
        let (sums, is_void, measure) = (findings.sums, findings.is_void(), ending.measure);
        let is_manual = measure.batching == Batching::Manual;
        kept.follow_load(&findings, &limits);
        kept.is_loaded = is_void || findings.chains.joint_count > self.limits.all_judged() * 2 / 3;
        let before = self.pairs.plus(sums.broken);
        let is_whole = !is_void && sums.unjudged + sums.put_off + sums.backlog + sums.owed == 0;
        let is_near = |pairs: Sum| measure.is_near_enough(pairs.weight, ending.bound);
        let old_cost = kept.switch_cost.cost();
        let mut switch_cost = *self.switch_cost.get_or_insert_with(|| kept.choose_switch_cost(ending, &sums, before));
        self.has_cheapened |= kept.switch_cost.cost() < old_cost;
        let mut takes_ties = true;
        let (withheld, after) = loop {
            let terms = Terms::new(switch_cost, takes_ties);
            let withheld = findings.chains.judge(terms);
            let after = before.plus(sums.change).plus(withheld.sum);
            if terms.takes_ties && !ending.has_changed_graph && after.weight <= before.weight {
                takes_ties = false;
            } else if switch_cost > 0 && is_whole && !is_near(after) {
                switch_cost = switch_cost / 200 * 100;
            } else {
                break (withheld, after);
            }
        };
        let may_linger = ending.has_changed_graph && !ending.is_still;
        // A blind line blocks all chains that end in it, until its backlog has fallen asleep.
        let next = self.limits.of(self.limits.size(ending.is_still, kept.is_loaded));
        let room = next.all_judged() * 11 / if sums.blind > 0 { 96 } else { 12 };
        let growing = findings.chains.keep_awake(room, is_whole, may_linger);
        let is_owing = sums.owed > 0 || withheld.has_claim;
        let is_put_off = growing.is_put_off || sums.put_off > 0;
        let has_more = is_void || is_put_off || sums.backlog > 0 || growing.longest > 0;
        let before_singles = self.before_singles.take();
        let has_progress = after.digest != before_singles.unwrap_or(before).digest
            || sums.unready > 0
            || (ending.is_still && (sums.backlog < self.records.0 || growing.longest > self.records.1));
        let barren = if has_progress { 0 } else { kept.barren.saturating_add(1) };
        let is_astray = after.digest != ending.pairs.digest;
        let is_good = !is_owing && is_near(after);
        let has_widened = self.widened_from.is_some();
        let lag = ending.pairs.weight.saturating_sub(after.weight);
        // A manual batch's job must retreat in the end, and does not wait for the last few chains.
        let has_caught_up = !(is_void || is_put_off || sums.backlog > 0) && Lag::is_slight(lag, after.weight);
        let is_exhausted = (is_manual && is_good && has_caught_up)
            || barren >= if is_good && has_widened { BARREN_TO_WIDEN } else { BARREN_MAX }
            || (!has_more && (is_whole || sums.sweeping == 0 && !self.has_cheapened));
        let is_overrun = sums.overflows + sums.blind > 0 || is_put_off;
        let is_behind = !is_whole
            && *self.is_behind.get_or_insert_with(|| {
                let remedy = kept.lag.follow(lag, ending.pairs.weight, is_overrun, ending.is_quiet);
                self.has_cheapened |= remedy == Some(Remedy::Sweep);
                remedy == Some(Remedy::WidePass)
            });
        if is_whole || (has_widened && !is_void) {
            kept.lag.accept(lag);
        }
        let is_enough = is_good
            && !is_behind
            && match is_manual {
                true => !is_astray,
                false => {
                    !(ending.is_bulk_load || (!ending.is_still && kept.lag.is_great(lag, ending.pairs.weight)))
                        || is_exhausted
                        || self.published_count >= BULK_PASSES_MAX
                        || (!is_void && sums.backlog == 0)
                }
            };
        let may_retreat = is_good && !is_behind && is_astray && is_exhausted && !self.has_retreated;
        if may_retreat && ending.is_over && !is_manual && after.digest == before.digest && !self.is_draining {
            return self.retreat(market, kept);
        }
        if !is_enough && !ending.is_still {
            return Verdict::Stop;
        }
        self.switch_cost = Some(switch_cost);
        let pass = self.pass.take().expect("it has just ended");
        if is_void {
            pass.give_up(market);
        } else {
            pass.publish(market, &findings, inbox, view);
            let freed = std::mem::take(&mut self.effects.freed);
            pass.settle(market, &mut kept.sleepers, &findings, freed, &next);
            if sums.stale == 0 {
                kept.sleepers.turn(market);
            }
            if std::mem::take(&mut self.has_cheapened) || is_put_off {
                kept.sleepers.sweep_again();
            }
            self.pairs = self.pairs.plus(sums.change).plus(withheld.sum);
        }
        self.records = (self.records.0.min(sums.backlog), self.records.1.max(growing.longest));
        (kept.barren, self.is_draining, self.published_count) = (barren, true, self.published_count + 1);
        let pending = sums.put_off + sums.backlog * sums.blind.min(1) + sums.unjudged * sums.sweeping.min(1);
        // A stream's job needs only so much as proves it, which the next few passes may bring.
        let is_slow = ((pending as usize).min(limits.all_widely()) > PASSES_PER_WIDE * limits.all_judged()
            && (is_manual || self.published_count as usize >= PASSES_PER_WIDE))
            || (barren >= BARREN_TO_WIDEN && !(has_widened && is_good));
        let may_widen = sums.owed + sums.unready == 0 && self.widened_from != Some(after.digest);
        // So many sleepers would join all new chains, and leave the next wide pass no room.
        let is_clogged = has_widened && !self.has_retreated && sums.unjudged as usize > limits.all_widely() / 2;
        // A retreat loses what readers lack, so they first get more of that if no update waits.
        let may_clear =
            ending.is_quiet && !Lag::is_slight(lag, after.weight) && self.published_count < CLEARING_PASSES_MAX;
        let sample = Sample {
            shortfall: measure.least_weight(ending.bound).saturating_sub(after.weight),
            lag,
            // The backlog may have a load twice.
            count: (u64::from(sums.unjudged) + u64::from(sums.backlog) + findings.chains.links.len() as u64)
                .min(after.count),
            size: (self.limits.singles() * measure.setup.grid.cell_count()) as u64,
            gain: before_singles.map_or(0, |it| after.weight.saturating_sub(it.weight)),
            has_widened,
        };
        if let Some(lower) = sample.lower(switch_cost).filter(|_| sums.unready == 0) {
            if before_singles.is_none() {
                return self.take_singles(market, step, after);
            }
            (self.switch_cost, self.has_cheapened, kept.barren) = (Some(lower), true, 0);
            kept.sleepers.sweep_again();
            return Verdict::Stop;
        }
        match is_exhausted {
            false if is_enough && is_clogged && may_clear => Verdict::Stop,
            _ if is_enough && is_clogged => self.retreat(market, kept),
            _ if is_enough => Verdict::Publish(after),
            _ if (sums.owed_claims > 0 || withheld.has_claim) && sums.unready == 0 => {
                self.take_singles(market, step, after)
            }
            _ if may_widen && (is_behind || (is_slow && !is_exhausted)) => {
                market.unready();
                self.wide = Some(Wide::new(step, Terms::new(switch_cost, ending.has_changed_graph)));
                (self.is_behind, self.widened_from, self.rush.clearances) = (Some(false), Some(after.digest), None);
                kept.barren = 0;
                Verdict::Stop
            }
            _ if is_behind => {
                self.is_behind = Some(!has_widened && barren < BARREN_TO_WIDEN);
                Verdict::Stop
            }
            _ if may_retreat => self.retreat(market, kept),
            true if is_good => Verdict::Publish(after),
            true if switch_cost > 0 && !is_owing => {
                self.switch_cost = Some(switch_cost / 400 * 100);
                (self.has_cheapened, kept.barren) = (true, 0);
                Verdict::Stop
            }
            _ if barren >= BARREN_MAX => Verdict::StandAside,
            _ => {
                self.has_cheapened |= is_exhausted;
                match !is_near(after) && sums.unready == 0 && self.published_count as usize >= PASSES_PER_WIDE {
                    true => self.take_singles(market, step, after),
                    false => Verdict::Stop,
                }
            }
        }
    }

    /// Tidies up after the job.
    pub fn end(&mut self, market: &mut Market<W>) {
        market.end_rush();
    }

    /// Begins a turn of singles in `step`, when readers have these `pairs`.
    fn take_singles(&mut self, market: &mut Market<W>, step: u32, pairs: Sum) -> Verdict {
        market.unready();
        self.singles = Some(Singles::new(step, Terms::new(self.switch_cost_hundredths(), false)));
        (self.before_singles, self.rush.clearances) = (Some(pairs), None);
        Verdict::Stop
    }

    fn retreat(&mut self, market: &mut Market<W>, kept: &mut Kept) -> Verdict {
        self.hand_back(market, kept);
        (self.has_retreated, self.records, kept.barren) = (true, (u32::MAX, 0), 0);
        Verdict::Retreat
    }
}

impl Kept {
    /// The switch cost of a job, in hundredths. Without weights the engine chooses none, so that few differences stand.
    fn choose_switch_cost(&mut self, ending: &Ending, sums: &Sums, pairs: Sum) -> u64 {
        let measure = ending.measure;
        if let Some(switch_cost) = measure.filter.and_then(|it| it.switch_cost) {
            #[cfg(feature = "planted-bugs")]
            if crate::planted::is_planted(crate::planted::Bug::SwitchCostHalved) {
                return 100 * u64::from(switch_cost / 2);
            }
            return 100 * u64::from(switch_cost);
        }
        let needs_none = ending.needs_no_switch_cost || !measure.is_weighted;
        self.switch_cost.follow_stream(measure, sums.revised > 0 || ending.has_claims, needs_none, pairs);
        self.switch_cost.cost() as u64
    }

    /// Has the next passes take fewer made pairs if this one was too full, and more if it had room.
    fn follow_load(&mut self, findings: &Findings, limits: &Limits) {
        self.caution = match findings.chains.joint_count {
            _ if findings.sums.unready > 0 => self.caution,
            _ if findings.is_void() => (self.caution + 3).min(Limits::CAUTION_MAX),
            count if count > limits.all_joints() * 5 / 6 => (self.caution + 1).min(Limits::CAUTION_MAX),
            count if count < limits.all_joints() * 3 / 4 => self.caution.saturating_sub(1),
            _ => self.caution,
        };
    }
}
