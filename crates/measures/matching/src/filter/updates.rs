//! What a job's updates do to the readers' pairs, whatever the auction does.

use roundhouse_rounds::View;

use super::index::Index;
use super::limits::Limits;
use super::messages::{FREED, HELD, Pair, SHRUNK, broken};
use crate::auction::{Market, PairChange};
use crate::layout::Side;
use crate::lists::{collect, push};
use crate::mail::{Inbox, Outbox, Topic};
use crate::store::{Flag, Slot, Sum};
use crate::weight::Weight;

#[derive(Default)]
pub struct Effects {
    /// What the broken pairs that this cell has told of add to the readers' pairs.
    pub broken: Sum,
    /// The ends of those whose edges have gone, until the first pass has begun.
    pub vacated: Option<Vec<[u64; 2]>>,
    /// The vertices of its lines that have lost an undone pair so.
    pub freed: [Vec<u64>; 2],
    /// The carriers that may have fewer places than readers have pairs of them, in order.
    pub shrunk: Vec<u64>,
    /// The loads and the carriers of its lines that claims name, in order, until the first pass has begun.
    pub named: [Vec<u64>; 2],
}

/// How many more changes a cell may tell each home in this exchange.
pub struct Homes([Vec<usize>; 2]);

impl Homes {
    pub fn new<W: Weight>(market: &Market<W>, limits: &Limits) -> Self {
        Self(Side::BOTH.map(|side| vec![limits.at_home[side]; market.layout.line_len(side)]))
    }

    /// Takes the room for `count` changes of a pair, if there is that much.
    pub fn take<W: Weight>(&mut self, market: &Market<W>, pair: Pair, count: usize) -> bool {
        let homes = Side::BOTH.map(|side| usize::from(market.layout.home_position(side, pair.ends()[side])));
        let has_room = Side::BOTH.into_iter().all(|side| self.0[side][homes[side]] >= count);
        Side::BOTH.into_iter().filter(|_| has_room).for_each(|side| self.0[side][homes[side]] -= count);
        has_room
    }
}

impl Pair {
    pub fn change<W: Weight>(self, has_begun: bool) -> PairChange<W> {
        PairChange { left: self.left, right: self.right, weight: W::new(self.weight), has_begun: has_begun.into() }
    }
}

impl<W: Weight> Market<W> {
    /// The pair that readers have of a load in this cell.
    pub(super) fn shown_pair(&self, load: Slot) -> Pair {
        self.pair_by_ids(load, self.published(load))
    }

    pub(super) fn pair_by_ids(&self, load: Slot, pair: Option<(Slot, u32)>) -> Pair {
        let (right, weight) = pair.map_or((0, 0), |(slot, weight)| (self.sides[Side::Right].ids.id(slot), weight));
        Pair { left: self.sides[Side::Left].ids.id(load), right, weight }
    }

    /// Whether the auction still needs a load's mate, to send the end of its claim or to announce it.
    pub(super) fn is_mate_in_use(&self, load: Slot) -> bool {
        let queues = &self.sides[Side::Left].queues;
        queues.released.has(load) || queues.unannounced.has(load)
    }

    pub(super) fn tell_homes(&self, topic: Topic<PairChange<W>>, changes: &[PairChange<W>], outbox: &mut Outbox) {
        for side in Side::BOTH {
            for &change in changes {
                outbox.send(side, self.layout.home_position(side, [change.left, change.right][side]), topic, change);
            }
        }
    }

    /// Whether the auction's pairs of a carrier are known to fit it.
    pub(super) fn surely_fits(&self, carrier: Slot) -> bool {
        let carriers = &self.sides[Side::Right];
        carriers.record(carrier).is(Flag::Sure) && carriers.usage(carrier).spare() >= 0
    }

    /// The carriers that had more claims than places, of which the batch has ended one here.
    fn overbooked(&self) -> impl Iterator<Item = u64> {
        let carriers = &self.sides[Side::Right];
        let released = self.sides[Side::Left].queues.released.iter().filter_map(|load| self.mate(load));
        let is_overbooked = |&slot: &Slot| { carriers.usage(slot).claims } > { carriers.usage(slot).capacity };
        released.filter(is_overbooked).map(|slot| carriers.ids.id(slot))
    }
}

impl Effects {
    /// Those of a job whose updates have set the `capacities` that some carriers had, and whose claims have `named` these vertices.
    ///
    /// Also returns the carriers that only this cell knows to have shrunk.
    pub fn new<W: Weight>(
        market: &mut Market<W>,
        mut capacities: Vec<(u64, u32)>,
        named: &[Vec<u64>; 2],
    ) -> (Self, Vec<u64>) {
        let mut effects = Self { named: named.clone(), vacated: Some(Vec::new()), ..Self::default() };
        for ids in &mut effects.named {
            ids.sort_unstable();
            ids.dedup();
        }
        capacities.sort_by_key(|it| it.0);
        capacities.dedup_by_key(|it| it.0);
        capacities.retain(|&(right, old)| market.capacity(right).unwrap_or(1) < old);
        effects.shrink(market, capacities.into_iter().map(|it| it.0));
        let mut overbooked = Vec::from_iter(market.overbooked());
        overbooked.sort_unstable();
        overbooked.dedup();
        (effects, overbooked)
    }

    fn shrink<W: Weight>(&mut self, market: &mut Market<W>, rights: impl Iterator<Item = u64>) {
        let count = self.shrunk.len();
        for right in rights {
            let Some(carrier) = market.sides[Side::Right].ids.find(right) else { continue };
            push(&mut self.shrunk, right);
            // A large fleet's list would not fit the working memory.
            let mut changed = std::mem::take(&mut market.sides[Side::Left].queues.changed);
            market.standing_at(Side::Right, carrier).for_each(|(load, _)| changed.set(load));
            market.sides[Side::Left].queues.changed = changed;
        }
        if self.shrunk.len() > count {
            self.shrunk.sort_unstable();
        }
    }

    pub fn has_shrunk(&self, right: u64) -> bool {
        self.shrunk.binary_search(&right).is_ok()
    }

    /// Whether a grant could come between this pair and its ends. A fleet has other places for it.
    pub fn is_named<W: Weight>(&self, market: &Market<W>, pair: Pair) -> bool {
        let [is_load, is_carrier] = Side::BOTH.map(|side| self.named[side].binary_search(&pair.ends()[side]).is_ok());
        let carriers = &market.sides[Side::Right];
        let is_ordinary = || carriers.ids.find(pair.right).is_some_and(|it| !carriers.record(it).is(Flag::Fleet));
        is_load || (is_carrier && is_ordinary())
    }

    /// Tells the row which pairs readers have here that are in that way.
    pub fn tell_held<W: Weight>(&self, market: &Market<W>, outbox: &mut Outbox) {
        let [loads, carriers] = &market.sides;
        let mut held = Vec::from_iter(self.named[Side::Left].iter().filter_map(|&id| loads.ids.find(id)));
        for carrier in self.named[Side::Right].iter().filter_map(|&id| carriers.ids.find(id)) {
            if !carriers.record(carrier).is(Flag::Fleet) {
                let suitors = carriers.adjacency.links(carrier).map(|link| (link.neighbour(), link.is_paired()));
                // Any other load has the auction's pair as its mate.
                let mut suitors = suitors
                    .filter(|&(load, is_paired)| is_paired || market.stands(load) || loads.queues.changed.has(load));
                held.extend(suitors.find(|it| market.mate(it.0) == Some(carrier)).map(|it| it.0));
            }
        }
        held.sort_unstable();
        held.dedup();
        let pairs = held.into_iter().map(|load| market.shown_pair(load));
        pairs.filter(|it| it.exists()).for_each(|pair| outbox.broadcast(Side::Left, HELD, pair));
    }

    /// Tells the homes of pairs whose edges have gone or have other weights, as far as the `limits` go. Returns whether that was all.
    pub fn tell_broken<W: Weight>(&mut self, market: &mut Market<W>, limits: &Limits, outbox: &mut Outbox) -> bool {
        let (mut homes, mut freed) = (Homes::new(market, limits), Vec::new());
        let (mut is_all, mut from) = (true, 0);
        let mut fetched = Default::default();
        while let Some(load) = market.sides[Side::Left].queues.changed.first_from(from) {
            from = load + 1;
            market.fetch_changed(load, &mut fetched);
            let Some((carrier, old)) = market.published(load) else { continue };
            let new = market.link([load, carrier]).map(|link| link.weight());
            if market.sides[Side::Left].queues.unannounced.has(load) || new == Some(old) {
                continue;
            }
            let pair = market.shown_pair(load);
            if market.is_mate_in_use(load) || !homes.take(market, pair, 1 + usize::from(new.is_some())) {
                is_all = false;
                continue;
            }
            for (pair, has_begun) in [(pair, false), (Pair { weight: new.unwrap_or(0), ..pair }, true)] {
                if pair.exists() {
                    pair.add_to(&mut self.broken, has_begun);
                    market.tell_homes(broken(), &[pair.change(has_begun)], outbox);
                }
            }
            market.set_published(load, new.map(|weight| (carrier, weight)));
            if let Some(vacated) = self.vacated.as_mut().filter(|_| new.is_none()) {
                push(vacated, pair.ends());
            }
            if new.is_none() && market.stands(load) && freed.len() < limits.told / 4 {
                push(&mut freed, pair.ends());
            }
        }
        for side in Side::BOTH {
            freed.iter().for_each(|ends| outbox.broadcast(side, FREED, ends[side]));
        }
        is_all
    }

    /// Hears what the lines' cells have told.
    pub fn hear<W: Weight>(&mut self, market: &mut Market<W>, limits: &Limits, inbox: &Inbox, view: &mut dyn View) {
        for side in Side::BOTH {
            inbox.read(side, broken::<W>()).for_each(|change| change.show(side, view));
            let room = (2 * limits.told).saturating_sub(self.freed[side].len());
            inbox.read(side, FREED).take(room).for_each(|id| push(&mut self.freed[side], id));
        }
        self.shrink(market, inbox.read(Side::Right, SHRUNK));
    }
}

/// The places that readers' pairs have just left in one cell. A made pair that has two of them is in nobody's way.
pub struct Vacancies<'a> {
    ends: &'a [[u64; 2]],
    indexes: [Index; 2],
    /// At the place of each carrier's first pair.
    counts: Vec<u32>,
}

impl<'a> Vacancies<'a> {
    pub fn new(ends: &'a [[u64; 2]]) -> Self {
        let indexes = Side::BOTH.map(|side| Index::of(ends, |it| it[side]));
        let mut vacancies = Self { ends, indexes, counts: collect(|| ends.iter().map(|_| 0)) };
        for it in ends {
            let first = vacancies.find(Side::Right, it[Side::Right]).expect("it is in the list");
            vacancies.counts[first] += 1;
        }
        vacancies
    }

    fn find(&self, side: Side, id: u64) -> Option<usize> {
        self.indexes[side].find(id, |at| self.ends[at][side])
    }

    pub fn has_load(&self, left: u64) -> bool {
        self.find(Side::Left, left).is_some()
    }

    /// Gives a pair its two places, if it has them and that `is_allowed`.
    pub fn take(&mut self, pair: Pair, is_allowed: impl FnOnce() -> bool) -> bool {
        let first = self.has_load(pair.left).then(|| self.find(Side::Right, pair.right)).flatten();
        first.filter(|&at| self.counts[at] > 0 && is_allowed()).map(|at| self.counts[at] -= 1).is_some()
    }
}
