//! The auction behind a filter, so that readers see only changes that pay their switch cost (P10).
//!
//! It gains P10, less churn and a little weight. It is off because its memory is not charged, and every cell hears of every pair
//! that the auction undoes. Turn it on only to measure or test it. See journal/filter.md.
//!
//! The cell of an edge knows where the auction's pairs *differ* from the readers'. A *pass* takes two exchanges:
//!
//! | exchange | along | what travels |
//! |---|---|---|
//! | 1 | both lines | each cell's differences |
//! | 2 | the column | the row's *departures*: each undone pair, with the carrier that its load has now (`lines`) |
//! | 2 | the row | the column's *handovers*: which load takes the place of each undone pair |
//!
//! All cells then withhold the same pairs (`chains`). A new pair that touches no undone one never leaves its lines, and is published.
//!
//! If many differences stand, those that have stopped changing *sleep* for some jobs. They stay as they are, and go beyond their
//! lines only if they are in the way of one that is awake. Their whole chain then wakes in the next job.
//!
//! A job's first pass rides on the auction's first two exchanges, and compares its first cut. If the auction takes longer, or that
//! cut lacks a granted claim, a second pass follows the auction's end, in which nothing sleeps. That also comes before a rest,
//! or if P4 needs what sleeps. The switch cost is then halved for as long as P4 needs that.

mod chains;
mod lines;
mod messages;
mod pass;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};

use bytes::Bytes;
use roundhouse_model::{Batch, CellId, FormatVersion, Op, Update};
use roundhouse_rounds::{
    Bookmark, Cell, Change, EdgeChange, Format, Incremental, Keep, Loader, Measure, Moment, Neighbour, Outcome, Proof,
    Saver, Step, Stripes, Tally, Unsaved, View,
};

use crate::auction::AuctionCell;
use crate::mail::{Inbox, Outbox, Peers};
use crate::store::{Pair, Sum, Trail};
use crate::weight::Weight;
use crate::{Exactness, Matching, Side, Summary, Table};
use chains::Terms;
use messages::{Nap, SHRUNK, sleep_in};
use pass::{Pass, Subject};

const FORMAT: Format = *b"filter01";
/// Jobs of earlier formats publish the auction's own pairs.
const FILTERED_FROM: FormatVersion = FormatVersion(18);
/// Twice this must fit a byte.
const PERIOD_MAX: u64 = 128;

pub struct FilteredCell<W> {
    measure: Matching,
    id: CellId,
    peers: Peers,
    auction: AuctionCell<W>,
    /// The readers' pairs in all cells, once a job has been filtered.
    pairs: Option<Sum>,
    /// This cell's differences, in order.
    naps: Vec<Nap>,
    job: Job,
}

#[derive(Default)]
struct Job {
    /// What the capacities that its updates set were before it.
    capacities: BTreeMap<u64, u32>,
    overbooked: Vec<u64>,
    /// The vertices that its claims name.
    named: [BTreeSet<u64>; 2],
    has_imports: bool,
    pass: Option<Pass>,
    /// The auction's, once that has ended.
    outcome: Option<Outcome>,
}

/// A view that takes all but the auction's pairs.
struct WithoutPairs<'a>(&'a mut dyn View);

impl View for WithoutPairs<'_> {
    fn record(&mut self, change: Change) {
        if change.key.table > Table::PairsByRight as u8 {
            self.0.record(change);
        }
    }

    fn clear(&mut self, table: u8) {
        self.0.clear(table);
    }
}

impl<W: Weight> FilteredCell<W> {
    pub fn new(measure: Matching, id: CellId) -> Self {
        Self::around(AuctionCell::new(measure.hidden(), id), Vec::new(), measure, id)
    }

    fn around(mut auction: AuctionCell<W>, shown: Vec<Pair>, measure: Matching, id: CellId) -> Self {
        auction.set_trail(Some(shown));
        let (peers, (pairs, naps, job)) = (Peers::of(&measure.layout, id), Default::default());
        Self { measure, id, peers, auction, pairs, naps, job }
    }

    /// Until a job has been filtered, a checkpoint is just the auction's.
    pub fn load(measure: Matching, id: CellId, saved: &mut dyn Read) -> io::Result<Self> {
        let mut format = Format::default();
        saved.read_exact(&mut format)?;
        let (saved, mut own) = (&mut format.chain(saved), (None, Vec::new(), Vec::new()));
        if format == FORMAT {
            let mut loader = Loader::new(saved, FORMAT)?;
            own = (Some(loader.record()?), loader.list()?, loader.list()?);
            loader.finish()?;
        }
        let ((pairs, shown, naps), auction) = (own, AuctionCell::load(measure.hidden(), id, saved)?);
        Ok(Self { pairs, naps, ..Self::around(auction, shown, measure, id) })
    }

    fn step_unfiltered(&mut self, at: Moment, messages: Vec<Bytes>, view: &mut dyn View) -> Step {
        self.auction.set_trail(None);
        let step = self.auction.step(at, messages, view);
        self.auction.set_trail(Some(Vec::new()));
        self.job = Job::default();
        step
    }

    /// The carriers of this column whose capacities the batch has lowered.
    fn lowered(&self) -> Vec<u64> {
        let is_lowered = |&(&right, &old): &(&u64, &u32)| self.auction.capacity(right).unwrap_or(1) < old;
        self.job.capacities.iter().filter(is_lowered).map(|it| *it.0).collect()
    }

    /// Publishes what a pass has found, unless only the auction's own result will do.
    fn finish(&mut self, pass: Pass, batch: Batch, messages: Vec<Bytes>, view: &mut dyn View) -> Option<Outcome> {
        let (findings, outcome) = (Pass::findings(&Inbox::new(&self.peers, messages)), self.job.outcome.as_ref()?);
        let summary = Summary::decode(&outcome.summary).expect("the auction has made it");
        let (grants, sums) = (&self.auction.trail().grants, findings.sums);
        let (hidden, awake_max) = (self.pairs?.plus(sums.awake), self.measure.filter?.awake_max);
        let is_good = |pairs: Sum| self.measure.is_near_enough(pairs.weight, summary.upper_bound);
        let period = sums.undone.div_ceil(awake_max.max(1)).clamp(1, PERIOD_MAX) as u8;
        let mut terms =
            Terms { switch_cost: self.measure.switch_cost, grants, period, coin: self.measure.job_coin(batch) };
        let mut withheld = findings.chains.withheld(&terms);
        #[cfg(feature = "planted-bugs")]
        if crate::planted::is_planted(crate::planted::Bug::SwitchCostIgnored) {
            withheld = findings.chains.withheld(&Terms { switch_cost: 0, ..terms });
        }
        while terms.switch_cost > 0 && sums.sleeping == 0 && is_good(hidden) && !is_good(hidden.plus(withheld.sum)) {
            terms.switch_cost /= 2;
            withheld = findings.chains.withheld(&terms);
        }
        let (pairs, switch_cost) = (hidden.plus(withheld.sum), terms.switch_cost);
        let is_shown = |&(ends, is_in_cut): &([u64; 2], bool)| sleep_in(&withheld.naps, ends).is_some() != is_in_cut;
        let would_rest_asleep = sums.sleeping > 0 && !outcome.unfinished;
        match pass.subject {
            Subject::FirstCut if !is_good(pairs) || !grants.iter().all(is_shown) || would_rest_asleep => return None,
            Subject::FirstCut => {}
            Subject::Result => assert_eq!(hidden.digest, summary.matching_digest, "a difference has been missed"),
        }
        let layout = &self.measure.layout;
        let (mut shown, naps) = pass.publish(&findings, &withheld, layout, layout.positions(self.id), view);
        let trail = self.auction.trail_mut();
        shown.append(&mut trail.shown);
        shown.sort_by_key(|it| it.left);
        shown.dedup_by_key(|it| it.left);
        (*trail, self.naps) = (Trail { shown, ..Trail::default() }, naps);
        self.pairs = Some(pairs);
        let summary = Summary { size: pairs.count, weight: pairs.weight, matching_digest: pairs.digest, ..summary };
        let is_exact = switch_cost == 0 && summary.weight == summary.upper_bound;
        let exactness = Exactness { switch_cost_hundredths: 100 * u64::from(switch_cost), is_exact };
        Some(Outcome { summary: exactness.encode_after(&summary), ..std::mem::take(&mut self.job).outcome? })
    }
}

impl<W: Weight> Cell for FilteredCell<W> {
    fn apply(&mut self, updates: &[Update]) {
        self.apply_and_report(updates, &mut |_| {});
    }

    fn apply_and_report(&mut self, updates: &[Update], report: &mut dyn FnMut(EdgeChange)) {
        for update in updates {
            self.job.has_imports |= matches!(update.op, Op::Pair | Op::ClaimedPair);
            if update.op == Op::Claim {
                self.job.named.iter_mut().zip([update.src, update.dst]).for_each(|(named, id)| _ = named.insert(id));
            } else if update.op == Op::Capacity {
                self.job.capacities.entry(update.src).or_insert(self.auction.capacity(update.src).unwrap_or(1));
            }
        }
        self.auction.apply_and_report(updates, report);
    }

    fn step(&mut self, at: Moment, messages: Vec<Bytes>, view: &mut dyn View) -> Step {
        if FormatVersion::in_use() < FILTERED_FROM {
            return self.step_unfiltered(at, messages, view);
        }
        let (step, mut of_auction) = (at.round.0, Vec::new());
        if step == 0 {
            self.pairs.get_or_insert(self.auction.pairs());
            self.job.overbooked = self.auction.overbooked().collect();
        }
        if self.job.outcome.is_none() {
            match self.auction.step(at, messages.clone(), &mut WithoutPairs(view)) {
                Step::Send(messages) => of_auction = messages,
                Step::Done(outcome) => self.job.outcome = Some(outcome),
            }
        }
        if let Some(pass) = self.job.pass.take_if(|it| step == it.since + 2)
            && self.job.outcome.is_some()
            && let Some(outcome) = self.finish(pass, at.batch, messages.clone(), view)
        {
            return Step::Done(outcome);
        }
        let (lowered, mut outbox) = (self.lowered(), Outbox::new(&self.peers));
        if let Some(pass) = &mut self.job.pass {
            let early = std::mem::take(&mut self.auction.trail_mut().early);
            pass.cross(&early, &lowered, &Inbox::new(&self.peers, messages), &mut outbox);
        } else if step == 0 || self.job.outcome.is_some() {
            let subject = if step == 0 { Subject::FirstCut } else { Subject::Result };
            let [lefts, rights] = &self.job.named;
            let is_woken = |[left, right]: [u64; 2]| {
                step > 0 || lefts.contains(&left) || rights.contains(&right) || lowered.binary_search(&right).is_ok()
            };
            let sleep_of = |ends| sleep_in(&self.naps, ends).map(|sleep| if is_woken(ends) { 0 } else { sleep });
            self.job.pass =
                Some(Pass::begin(subject, step, &mut self.auction, self.job.has_imports, sleep_of, &mut outbox));
            self.job.overbooked.iter().for_each(|&right| outbox.broadcast(Side::Right, SHRUNK, right));
        }
        let joined = |(at, own): (usize, Bytes)| match of_auction.get(at) {
            Some(first) if own.is_empty() => first.clone(),
            Some(first) => [&first[..], &own[..]].concat().into(),
            None => own,
        };
        Step::Send(outbox.finish().into_iter().enumerate().map(joined).collect())
    }

    fn results(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        let shown = &self.auction.trail().shown;
        let differs = |it: &&Pair| !pass::is_same(**it, self.auction.look_up(**it).0[0]);
        let is_hidden = move |it: &Update| {
            let at = shown.binary_search_by_key(&it.src, |it| it.left);
            it.op == Op::Pair && at.is_ok_and(|at| differs(&&shown[at]))
        };
        let kept =
            shown.iter().filter(move |it| it.weight > 0 && differs(it)).map(|it| Update::pair(it.left, it.right));
        Box::new(self.auction.results().filter(move |it| !is_hidden(it)).chain(kept))
    }

    fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        self.save_head(out).and_then(|()| self.save_increment(Stripes::ALL, out))
    }

    fn incremental(&mut self) -> Option<&mut dyn Incremental> {
        Some(self)
    }

    fn neighbours(&self, side: roundhouse_rounds::Side, vertex: u64, visit: &mut dyn FnMut(Neighbour)) {
        self.auction.neighbours(side, vertex, visit);
    }

    fn has_vertex(&self, side: roundhouse_rounds::Side, vertex: u64) -> bool {
        self.auction.has_vertex(side, vertex)
    }

    fn price(&self, side: roundhouse_rounds::Side, vertex: u64) -> Option<f64> {
        self.auction.price(side, vertex)
    }

    fn proof(&self) -> Proof {
        self.auction.proof()
    }

    fn prices(&self, visit: &mut dyn FnMut(u64, u64)) {
        self.auction.prices(visit);
    }

    fn capacity(&self, right: u64) -> Option<u32> {
        self.auction.capacity(right)
    }

    fn tally(&self, tally: Tally, vertex: u64) -> i64 {
        self.auction.tally(tally, vertex)
    }

    fn weigh(&self) -> Bytes {
        self.auction.weigh()
    }

    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        self.auction.edges()
    }

    fn forecast(&self, successor: &dyn Measure) -> Vec<u64> {
        self.auction.forecast(successor)
    }
}

impl<W: Weight> Incremental for FilteredCell<W> {
    fn unsaved(&self) -> Unsaved {
        self.auction.unsaved()
    }

    fn loaded_bytes(&self) -> u64 {
        self.auction.loaded_bytes()
    }

    fn save_head(&self, out: &mut dyn Write) -> io::Result<()> {
        if let Some(pairs) = self.pairs {
            let mut saver = Saver::new(out, FORMAT)?;
            saver.record(pairs)?;
            saver.list(&self.auction.trail().shown)?;
            saver.list(&self.naps)?;
            saver.finish()?;
        }
        self.auction.save_head(out)
    }

    fn save_increment(&self, stripes: Stripes, out: &mut dyn Write) -> io::Result<()> {
        self.auction.save_increment(stripes, out)
    }

    fn forget_changes(&mut self) {
        self.auction.forget_changes();
    }

    fn freeze(&mut self, stripes: Stripes, keep: &Keep) -> Option<Bookmark> {
        self.auction.freeze(stripes, keep)
    }

    fn save_slice(&mut self, bookmark: &mut Bookmark, work: usize, out: &mut dyn Write) -> io::Result<bool> {
        self.auction.save_slice(bookmark, work, out)
    }
}
