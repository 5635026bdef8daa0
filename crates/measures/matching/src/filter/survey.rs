//! A pass's first step: one cell finds its differences, and tells its lines of as many as the limits allow.

use super::Kept;
use super::index::IdSet;
use super::limits::Limits;
use super::messages::{
    CLAIMED, CROWDS, Crowd, DIFFERENCES, DOUBTFUL_BIDDERS, DOZING, Difference, FREE_BIDDERS, INERT, Move, PROBED, Pair,
    SEEN, SUMS, Sums, UNDONE,
};
use super::sleep::{CURRENT, STALE};
use super::updates::{Effects, Homes, Vacancies};
use crate::auction::{Market, PairChange};
use crate::layout::Side;
use crate::lists::push;
use crate::mail::Outbox;
use crate::store::Slot;
use crate::weight::Weight;

/// A lap comes to so many sleepers in each pass, beyond one for each load that is judged.
const LAP_PACE_MIN: usize = 4;

/// What a cell has put into a pass.
#[derive(Default)]
pub struct Offered<W> {
    /// The loads that are judged or doze, and whether each was in the queue of changes. They are out of that meanwhile.
    pub loads: Vec<(Move, bool)>,
    /// The changes that only the homes need hear of.
    pub shortcuts: Vec<PairChange<W>>,
}

/// Why a load is looked at.
#[derive(Clone, Copy, PartialEq)]
enum Cause {
    /// It is awake with these flags, or has changed.
    Due(u8),
    /// The lap has come to it, and it is to be judged again or only named again.
    Lap { is_judged: bool },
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
    /// The loads that stand and have been looked at, and those of them that are stale.
    awake: [u32; 2],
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
        let (made, awake, waiting, offered) = Default::default();
        let (is_first_cut, judged, told) = (cut == 0, limits.judged, limits.told);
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
            awake,
            waiting,
            outbox,
            sums,
            offered,
        }
    }

    /// Looks at the loads that are awake, then at those that have changed, and then at the lap's next ones.
    ///
    /// The `bidders` may be in early changes.
    pub fn run(mut self, kept: &Kept, bidders: &[u64]) -> Offered<W> {
        self.made = self.limits.made(kept.caution);
        if self.sums.unready == 0 {
            for awake in &kept.sleepers.awake {
                if let Some(load) =
                    self.market.sides[Side::Left].ids.find(awake.left).filter(|&it| self.market.stands(it))
                {
                    let has_changed = self.market.sides[Side::Left].queues.changed.has(load);
                    self.look_at(load, Cause::Due(if has_changed { 0 } else { awake.flags }));
                }
            }
            let looked_at = std::mem::take(&mut self.waiting);
            let (mut lap, mut fetched) = (self.market.sides[Side::Left].queues.changed.lap(), Default::default());
            let mut first_unsent = None;
            while let Some(load) = self.market.sides[Side::Left].queues.changed.next(&mut lap) {
                self.market.fetch_changed(load, &mut fetched);
                if !self.look_at(load, Cause::Due(0)) {
                    first_unsent.get_or_insert(load);
                }
                // It stays in the queue, and this lap does not come to it again.
                self.waiting.drain(..).for_each(|load| self.market.sides[Side::Left].queues.changed.set(load));
            }
            let changed = &mut self.market.sides[Side::Left].queues.changed;
            looked_at.into_iter().for_each(|load| changed.set(load));
            first_unsent.into_iter().for_each(|load| changed.go_on_from(load));
            self.follow_lap(kept);
            self.count_crowds(&kept.sleepers.crowded);
        }
        let standing = &self.market.sides[Side::Left].queues.standing;
        self.sums.sleeping = (standing[CURRENT].count() + standing[STALE].count()) as u32 - self.awake[0];
        self.sums.stale = standing[STALE].count() as u32 - self.awake[1];
        let outbox = self.outbox;
        Side::BOTH.into_iter().for_each(|side| outbox.broadcast(side, SUMS, self.sums));
        let (free, doubtful): (Vec<u64>, Vec<u64>) = bidders.iter().partition(|&&it| self.vacancies.has_load(it));
        free.into_iter().for_each(|left| outbox.broadcast(Side::Right, FREE_BIDDERS, left));
        for side in Side::BOTH {
            doubtful.iter().take(self.limits.judged).for_each(|&it| outbox.broadcast(side, DOUBTFUL_BIDDERS, it));
        }
        self.offered
    }

    fn offered_loads(&self) -> IdSet {
        IdSet::new(self.offered.loads.iter().map(|it| it.0.left).collect())
    }

    /// Tells the column what still sleeps at the `crowded` carriers.
    fn count_crowds(&mut self, crowded: &[u64]) {
        if crowded.is_empty() {
            return;
        }
        let ([loads, carriers], taken) = (&self.market.sides, self.offered_loads());
        for (right, carrier) in crowded.iter().filter_map(|&right| Some((right, carriers.ids.find(right)?))) {
            // A made pair that has changed may have gone straight to its homes.
            let is_counted = |&(load, is_made): &(Slot, bool)| {
                !taken.has(loads.ids.id(load))
                    && !(is_made
                        && (loads.queues.changed.has(load)
                            || self.is_first_cut && self.vacancies.has_load(loads.ids.id(load))))
            };
            let asleep = self.market.standing_at(Side::Right, carrier).filter(is_counted);
            let surplus = asleep.map(|(_, is_made)| if is_made { -1 } else { 1 }).sum();
            self.outbox.broadcast(Side::Right, CROWDS, Crowd { right, surplus });
        }
    }

    fn follow_lap(&mut self, kept: &Kept) {
        if self.market.sides[Side::Left].queues.standing[STALE].count() == u64::from(self.awake[1]) {
            return;
        }
        let taken = self.offered_loads();
        // Those that are judged again leave room for what their chains will wake.
        let is_judged = kept.hurried_laps > 0;
        let mut count = match is_judged {
            true => self.judged.saturating_sub(self.limits.judged / 2).max(1),
            false => self.offered.loads.len() / 2 + LAP_PACE_MIN,
        };
        let mut lap = self.market.sides[Side::Left].queues.standing[STALE].lap();
        while count > 0
            && self.told > 1
            && let Some(load) = self.market.sides[Side::Left].queues.standing[STALE].next(&mut lap)
        {
            let loads = &self.market.sides[Side::Left];
            if !loads.queues.changed.has(load) && !self.market.is_ready(load) && !taken.has(loads.ids.id(load)) {
                self.look_at(load, Cause::Lap { is_judged });
                count -= 1;
            }
        }
        self.waiting.drain(..).for_each(|load| self.market.sides[Side::Left].queues.changed.set(load));
    }

    /// Takes a load out of the queue of changes, and puts it into the pass or among those `waiting`. Returns whether it is done with.
    fn look_at(&mut self, load: Slot, cause: Cause) -> bool {
        let changed = &mut self.market.sides[Side::Left].queues.changed;
        let has_changed = changed.has(load);
        changed.clear(load);
        let is_done = self.offer(load, cause, has_changed);
        if !is_done {
            self.waiting.push(load);
        }
        is_done
    }

    fn offer(&mut self, load: Slot, cause: Cause, has_changed: bool) -> bool {
        let market = &*self.market;
        let (old, new) = (market.published(load), market.current(load));
        if market.is_mate_in_use(load) {
            (self.sums.owed, self.sums.blind) = (self.sums.owed + 1, 1);
            return false;
        }
        if old == new {
            self.market.set_standing(load, false);
            return true;
        }
        let (mut undone, made) = (market.pair_by_ids(load, old), market.pair_by_ids(load, new));
        let is_claimed = made.exists() && market.has_claim(load);
        let is_named = |pair: Pair| self.is_first_cut && pair.exists() && self.effects.is_named(market, pair);
        let [has_lost_place, may_lose_place] =
            [undone, made].map(|it| it.exists() && self.effects.has_shrunk(it.right));
        // The early changes of such a carrier may end the made pair, which the column must then know of.
        let is_awaited = may_lose_place && self.is_first_cut;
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
        let flags = match cause {
            Cause::Lap { is_judged: false } => INERT | DOZING,
            _ if is_pinned => INERT,
            Cause::Due(flags) if fits => flags,
            Cause::Lap { .. } if fits => 0,
            _ if undone.exists() && !is_claimed && !has_lost_place => INERT | DOZING,
            _ => INERT,
        };
        let is_judged = flags & INERT == 0;
        if !(is_judged || is_pinned || old.is_some() || is_claimed) && flags & DOZING == 0 {
            self.sums.backlog += 1;
            self.market.set_ready(load);
            return true;
        }
        let tells_made = made.exists() && (is_judged || is_awaited);
        let Some(told) = self.told.checked_sub(undone_count + usize::from(tells_made)) else {
            self.sums.backlog += 1;
            self.sums.blind |= u32::from(undone.exists());
            self.sums.owed += u32::from(is_claimed || is_awaited);
            return false;
        };
        self.told = told;
        let undone = Difference { pair: undone, flags: UNDONE | (flags & (INERT | DOZING | SEEN)) };
        let made = Difference {
            pair: made,
            flags: (flags & (INERT | SEEN | PROBED[0] | PROBED[1])) | (CLAIMED * u8::from(is_claimed)),
        };
        for (it, is_told) in [(undone, undone.pair.exists()), (made, tells_made)] {
            if is_told {
                Side::BOTH.into_iter().for_each(|side| self.outbox.broadcast(side, DIFFERENCES, it));
                is_judged.then(|| self.sums.add(it.pair, !it.is(UNDONE)));
            }
        }
        if is_judged {
            (self.judged, self.made) = (self.judged - undone_count, self.made - made_count);
            self.sums.claimed += u32::from(is_claimed);
        } else if flags & DOZING == 0 {
            self.sums.backlog += 1;
            self.sums.owed += u32::from(is_claimed);
            return false;
        } else {
            self.sums.put_off += u32::from(cause != Cause::Lap { is_judged: false });
        }
        let standing = &self.market.sides[Side::Left].queues.standing;
        self.awake[0] += u32::from(is_judged && self.market.stands(load));
        self.awake[1] += u32::from(standing[STALE].has(load));
        push(&mut self.offered.loads, (Move::of(undone, made), has_changed));
        true
    }

    fn take_shortcut(&mut self, pair: Pair, has_begun: bool) {
        self.sums.add(pair, has_begun);
        push(&mut self.offered.shortcuts, pair.change(has_begun));
    }
}
