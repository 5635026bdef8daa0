//! A pass's first step: one cell finds its differences, and tells its lines of as many as the limits allow.

use super::Kept;
use super::index::IdSet;
use super::limits::Limits;
use super::messages::{
    CLAIMED, CROWDS, Crowd, DIFFERENCES, DOUBTFUL_BIDDERS, DOZING, Difference, FREE_BIDDERS, FREED, INERT, Move, Pair,
    SEEN, SLEEPING, SUMS, Sums, UNDONE,
};
use super::sleep::{STALE, Sweep, hash_of};
use super::updates::{Effects, Homes, Vacancies};
use crate::auction::{Market, PairChange};
use crate::layout::Side;
use crate::lists::push;
use crate::mail::Outbox;
use crate::store::{Flag, Marks, Slot};
use crate::weight::Weight;

/// A lap comes to so many sleepers in each pass, and to more if many loads have changed.
const LAP_PACE_MIN: usize = 4;

/// What a cell has put into a pass.
#[derive(Default)]
pub struct Offered<W> {
    /// The loads that are judged, and whether each was in the queue of changes. They are out of that meanwhile.
    pub loads: Vec<(Move, bool)>,
    /// The changes that only the homes need hear of.
    pub shortcuts: Vec<PairChange<W>>,
    /// Where the sweep goes on from.
    pub sweep: Sweep,
}

pub struct Survey<'a, 'b, W> {
    market: &'a mut Market<W>,
    effects: &'a Effects,
    limits: &'a Limits,
    is_first_cut: bool,
    vacancies: Vacancies<'a>,
    homes: Homes,
    /// How many more it may tell: undone pairs to be judged, made ones, and differences of any kind.
    judged: usize,
    made: usize,
    told: usize,
    /// The loads that stand and are judged, and those of them that are stale.
    judged_counts: [u32; 2],
    /// The sleepers that the lap has come to.
    lap_count: u32,
    /// On each side, the hashes of the ends of undone pairs that doze, and of those that sleep on.
    names: [[Vec<u32>; 2]; 2],
    crowded: &'a [u64],
    /// The loads that are to be back in the queue of changes when the survey ends.
    waiting: Vec<Slot>,
    outbox: &'a mut Outbox<'b>,
    sums: Sums,
    offered: Offered<W>,
}

impl<'a, 'b, W: Weight> Survey<'a, 'b, W> {
    /// `sums` has what the cell knows beforehand.
    pub fn new(
        market: &'a mut Market<W>,
        effects: &'a Effects,
        limits: &'a Limits,
        cut: u32,
        sums: Sums,
        outbox: &'a mut Outbox<'b>,
    ) -> Self {
        let (vacancies, homes) =
            (Vacancies::new(effects.vacated.as_deref().unwrap_or_default()), Homes::new(market, limits));
        let (made, judged_counts, lap_count, names, crowded, waiting, offered) = Default::default();
        let (is_first_cut, judged, told) = (cut == 0, limits.judged, limits.told_beside(outbox));
        Self {
            market,
            effects,
            limits,
            is_first_cut,
            vacancies,
            homes,
            judged,
            made,
            told,
            judged_counts,
            lap_count,
            names,
            crowded,
            waiting,
            outbox,
            sums,
            offered,
        }
    }

    /// Looks at the loads that are awake, at the next ones of the sweep and the lap, and at those that have changed.
    ///
    /// The `bidders` may be in early changes.
    pub fn run(mut self, kept: &'a Kept, is_pressed: bool, bidders: &[u64]) -> Offered<W> {
        (self.made, self.crowded) = (self.limits.made(kept.caution), &kept.sleepers.crowded);
        self.offered.sweep = kept.sleepers.sweep;
        if self.sums.unready == 0 {
            for awake in &kept.sleepers.awake {
                if let Some(load) =
                    self.market.sides[Side::Left].ids.find(awake.left).filter(|&it| self.market.stands(it))
                {
                    let has_changed = self.market.sides[Side::Left].queues.changed.has(load);
                    self.look_at(load, if has_changed { 0 } else { awake.flags });
                }
            }
            if kept.sleepers.sweep.laps > 0 {
                self.follow_sweep(kept.sleepers.sweep);
            }
            self.follow_lap(is_pressed);
            let looked_at = std::mem::take(&mut self.waiting);
            let (mut lap, mut fetched) = (self.market.sides[Side::Left].queues.changed.lap(), Default::default());
            let mut first_unsent = None;
            while let Some(load) = self.market.sides[Side::Left].queues.changed.next(&mut lap) {
                self.market.fetch_changed(load, &mut fetched);
                if !self.look_at(load, 0) {
                    first_unsent.get_or_insert(load);
                }
                // It stays in the queue, and this lap does not come to it again.
                self.waiting.drain(..).for_each(|load| self.market.sides[Side::Left].queues.changed.set(load));
            }
            let changed = &mut self.market.sides[Side::Left].queues.changed;
            looked_at.into_iter().for_each(|load| changed.set(load));
            first_unsent.into_iter().for_each(|load| changed.go_on_from(load));
            self.count_crowds();
        }
        let standing = &self.market.sides[Side::Left].queues.standing;
        let ([judged, stale], count) = (self.judged_counts, standing.iter().map(Marks::count).sum::<u64>() as u32);
        (self.sums.unjudged, self.sums.sleeping) =
            (count - judged, (count - judged).saturating_sub(self.lap_count + self.sums.put_off));
        (self.sums.stale, self.sums.sweeping) =
            (standing[STALE].count() as u32 - stale, self.offered.sweep.laps.into());
        let outbox = self.outbox;
        for side in Side::BOTH {
            for (topic, names) in [DOZING, SLEEPING].into_iter().zip(&self.names[side]) {
                names.iter().for_each(|&hash| outbox.broadcast(side, topic, hash));
            }
        }
        Side::BOTH.into_iter().for_each(|side| outbox.broadcast(side, SUMS, self.sums));
        let (free, doubtful): (Vec<u64>, Vec<u64>) = bidders.iter().partition(|&&it| self.vacancies.has_load(it));
        free.into_iter().for_each(|left| outbox.broadcast(Side::Right, FREE_BIDDERS, left));
        for side in Side::BOTH {
            doubtful.iter().take(self.limits.judged).for_each(|&it| outbox.broadcast(side, DOUBTFUL_BIDDERS, it));
        }
        self.offered
    }

    fn offered_loads(&self) -> IdSet {
        let waiting = self.waiting.iter().map(|&load| self.market.sides[Side::Left].ids.id(load));
        let shortcuts = self.offered.shortcuts.iter().map(|it| it.left);
        IdSet::new(self.offered.loads.iter().map(|it| it.0.left).chain(waiting).chain(shortcuts).collect())
    }

    /// Tells the column what the pass leaves out at the crowded carriers.
    fn count_crowds(&mut self) {
        if self.crowded.is_empty() {
            return;
        }
        let ([loads, carriers], taken) = (&self.market.sides, self.offered_loads());
        for (right, carrier) in self.crowded.iter().filter_map(|&right| Some((right, carriers.ids.find(right)?))) {
            let may_differ =
                |load| self.market.stands(load) || loads.queues.changed.has(load) || self.market.is_ready(load);
            let asleep = self.market.differing_at(carrier, may_differ).filter(|it| !taken.has(loads.ids.id(it.0)));
            let surplus = asleep.map(|(_, is_made)| if is_made { -1 } else { 1 }).sum();
            self.outbox.broadcast(Side::Right, CROWDS, Crowd { right, surplus });
        }
    }

    /// Has some sleepers judged again, from where the `sweep` has come to. They leave room for what has changed.
    fn follow_sweep(&mut self, mut sweep: Sweep) {
        let changed_count = self.market.sides[Side::Left].queues.changed.count() as usize;
        let (taken, mut count) = (self.offered_loads(), self.judged.saturating_sub(changed_count).div_ceil(2));
        while count > 0 && sweep.laps > 0 {
            let standing = &self.market.sides[Side::Left].queues.standing;
            match standing.iter().filter_map(|marks| marks.first_from(sweep.from)).min() {
                Some(_) if self.sums.put_off > 0 => break,
                Some(load) if self.is_asleep(load, &taken) => {
                    self.look_at(load, 0);
                    (sweep.from, count) = (load + 1, count - 1);
                }
                Some(load) => sweep.from = load + 1,
                None => (sweep, count) = (Sweep { from: 0, laps: sweep.laps - 1 }, 0),
            }
        }
        self.offered.sweep = sweep;
    }

    fn is_asleep(&self, load: Slot, taken: &IdSet) -> bool {
        let loads = &self.market.sides[Side::Left];
        !(loads.queues.changed.has(load) || self.market.is_ready(load) || taken.has(loads.ids.id(load)))
    }

    /// Names some stale sleepers again. If the sets may be blocking many pairs for nothing, the lap `is_pressed`.
    fn follow_lap(&mut self, is_pressed: bool) {
        let (queues, taken) = (&self.market.sides[Side::Left].queues, self.offered_loads());
        let pace = LAP_PACE_MIN + (self.offered.loads.len() + queues.changed.count() as usize) / 8;
        let mut count = if is_pressed { self.limits.named / 2 } else { pace.min(self.limits.named / 4) };
        let mut lap = queues.standing[STALE].lap();
        while count > 0
            && let Some(load) = self.market.sides[Side::Left].queues.standing[STALE].next(&mut lap)
        {
            let undone = self.market.shown_pair(load);
            if self.is_asleep(load, &taken) && (!undone.exists() || self.name(undone, false)) {
                self.market.set_standing(load, true);
                (self.lap_count, count) = (self.lap_count + 1, count - usize::from(undone.exists()));
            }
        }
    }

    /// Takes a load out of the queue of changes, and puts it into the pass or among those `waiting`. Returns whether it is done with.
    fn look_at(&mut self, load: Slot, flags: u8) -> bool {
        let changed = &mut self.market.sides[Side::Left].queues.changed;
        let has_changed = changed.has(load);
        changed.clear(load);
        let is_done = self.offer(load, flags, has_changed);
        if !is_done {
            self.waiting.push(load);
        }
        // Each pass now hears of its undone pair, or knows that it has not.
        if !is_done || self.market.is_ready(load) {
            self.market.set_standing(load, false);
        }
        is_done
    }

    fn offer(&mut self, load: Slot, flags: u8, has_changed: bool) -> bool {
        let market = &*self.market;
        let (old, new) = (market.published(load), market.current(load));
        if market.is_mate_in_use(load) {
            (self.sums.owed, self.sums.blind) = (self.sums.owed + 1, 1);
            return false;
        }
        if old == new {
            // A made pair that has waited for its place in a fleet must have another now.
            let fleet = old.filter(|&(carrier, _)| market.sides[Side::Right].record(carrier).is(Flag::Fleet));
            if let Some((carrier, _)) = fleet.filter(|_| market.stands(load) && self.told > 0) {
                self.outbox.broadcast(Side::Right, FREED, market.sides[Side::Right].ids.id(carrier));
                self.told -= 1;
            }
            self.market.set_standing(load, false);
            return true;
        }
        let (mut undone, made) = (market.pair_by_ids(load, old), market.pair_by_ids(load, new));
        let is_claimed = made.exists() && market.has_claim(load);
        let is_named = |pair: Pair| self.is_first_cut && pair.exists() && self.effects.is_named(market, pair);
        let [has_lost_place, may_lose_place] =
            [undone, made].map(|it| it.exists() && self.effects.has_shrunk(it.right));
        // The early changes of such a carrier may end the made pair, which the column must then know of.
        let is_awaited = may_lose_place && self.is_first_cut && !new.is_some_and(|it| market.surely_fits(it.0));
        // The last job's grants may have overfilled a fleet, whose made pairs then have no sure place.
        let is_overfull = new.is_some_and(|(carrier, _)| market.sides[Side::Right].usage(carrier).spare() < 0);
        let is_pinned = is_named(undone) || is_named(made) || is_awaited || is_overfull;
        if has_lost_place {
            if is_named(undone) || !self.homes.take(market, undone, 1) {
                (self.sums.owed, self.sums.blind) = (self.sums.owed + 1, 1);
                return false;
            }
            self.sums.evicted += 1;
            self.take_shortcut(std::mem::take(&mut undone), false);
            if !made.exists() {
                return false;
            }
        }
        let (market, homes) = (&*self.market, &mut self.homes);
        if made.exists() && !is_pinned && !may_lose_place && self.vacancies.take(made, || homes.take(market, made, 1)) {
            self.sums.claimed += u32::from(is_claimed);
            self.take_shortcut(made, true);
            return true;
        }
        let [undone_count, made_count] = [undone, made].map(|it| usize::from(it.exists()));
        let fits = self.judged >= undone_count && self.made >= made_count && self.told >= undone_count + made_count;
        let is_judged = fits && !is_pinned;
        if !(is_judged || is_pinned || is_claimed || has_lost_place) {
            if !undone.exists() {
                self.sums.backlog += 1;
                self.market.set_ready(load);
                return true;
            } else if self.name(undone, true) {
                // Other cells are likely to put pairs off too, which will block the made ones here.
                (self.sums.put_off, self.made) = (self.sums.put_off + 1, self.made.min(self.limits.judged / 4));
                self.market.set_standing(load, true);
                return true;
            }
        }
        let tells_made = made.exists() && (is_judged || is_awaited);
        let Some(told) = self.told.checked_sub(undone_count + usize::from(tells_made)) else {
            self.sums.backlog += 1;
            self.sums.blind |= u32::from(undone.exists());
            self.sums.owed += u32::from(is_claimed || is_awaited);
            self.sums.owed_claims += u32::from(is_claimed);
            return false;
        };
        self.told = told;
        let flags = if is_judged { flags } else { INERT };
        let undone = Difference { pair: undone, flags: UNDONE | (flags & (INERT | SEEN)) };
        let made = Difference { pair: made, flags: flags | (CLAIMED * u8::from(is_claimed)) };
        for (it, is_told) in [(undone, undone.pair.exists()), (made, tells_made)] {
            if is_told {
                Side::BOTH.into_iter().for_each(|side| self.outbox.broadcast(side, DIFFERENCES, it));
                is_judged.then(|| self.sums.add(it.pair, !it.is(UNDONE)));
            }
        }
        if !is_judged {
            self.sums.backlog += 1;
            self.sums.owed += u32::from(is_claimed);
            self.sums.owed_claims += u32::from(is_claimed);
            return false;
        }
        (self.judged, self.made) = (self.judged - undone_count, self.made - made_count);
        self.sums.claimed += u32::from(is_claimed);
        let is_counted = [self.market.stands(load), self.market.sides[Side::Left].queues.standing[STALE].has(load)];
        self.judged_counts.iter_mut().zip(is_counted).for_each(|(count, it)| *count += u32::from(it));
        push(&mut self.offered.loads, (Move::of(undone, made), has_changed));
        true
    }

    /// Names the ends of an undone pair that sleeps, if there is room.
    fn name(&mut self, undone: Pair, is_new: bool) -> bool {
        if self.names[Side::Left].iter().map(Vec::len).sum::<usize>() == self.limits.named {
            return false;
        }
        // The column hears how many sleep at a crowded carrier, and this one is among them.
        let are_new = [is_new, is_new && self.crowded.binary_search(&{ undone.right }).is_err()];
        for side in Side::BOTH {
            push(&mut self.names[side][usize::from(!are_new[side])], hash_of(undone.ends()[side]));
        }
        true
    }

    fn take_shortcut(&mut self, pair: Pair, has_begun: bool) {
        self.sums.add(pair, has_begun);
        push(&mut self.offered.shortcuts, pair.change(has_begun));
    }
}
