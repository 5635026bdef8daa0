//! From the auction's pairs to the published ones.
//!
//! A cell keeps both for each of its loads: the auction's as a flag on the edge, and the published one as the load's *mate*. It tells
//! the two ends' homes of the differences so that they arrive together with the totals of the same moment. All cells then decide
//! alike whether to take them. So the auction may go on through a batch that changes nothing, and readers see its work only if it has gained weight.

use std::collections::BTreeMap;

use roundhouse_rounds::{Change, Key, View};

use super::market::Market;
use super::messages::{PairChange, changes};
use super::quotas::Quotas;
use super::walks::{Fetched, Reach};
use crate::Table;
use crate::layout::Side;
use crate::lists::push;
use crate::mail::{Inbox, Outbox};
use crate::store::Slot;
use crate::weight::Weight;
use crate::word::Word;

/// A load's carrier, and their edge's weight.
type Pair = Option<(Slot, u32)>;

/// The changes that a cell has told the homes in one exchange.
#[derive(Default)]
pub struct Told {
    /// Each load, its carrier's slot plus one, and the weight.
    pairs: Vec<[u32; 3]>,
    /// Whether there were no others.
    pub is_complete: bool,
}

impl Told {
    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty()
    }

    fn iter(&self) -> impl Iterator<Item = (Slot, Pair)> {
        self.pairs
            .iter()
            .map(|&[load, carrier, weight]| (load, carrier.checked_sub(1).map(|carrier| (carrier, weight))))
    }
}

/// The last result's carrier of each load whose mate the job has changed since.
///
/// Cells tell the homes of a job's first cuts before they know that the graph has become small. Its exact solution then owes the
/// switch cost to the pairs that readers have seen, and not to those.
#[derive(Default)]
pub struct Former(Option<BTreeMap<u64, Option<u64>>>);

impl Former {
    pub fn new(is_needed: bool) -> Self {
        Self(is_needed.then(BTreeMap::new))
    }

    /// Notes the mates that `told` is about to replace.
    pub fn note<W: Weight>(&mut self, market: &Market<W>, told: &Told) {
        let Some(carriers) = &mut self.0 else { return };
        for (load, _) in told.iter().filter(|&(load, _)| !market.sides[Side::Left].adjacency.is_bare(load)) {
            let carrier = market.mate(load).map(|slot| market.sides[Side::Right].ids.id(slot));
            carriers.entry(market.sides[Side::Left].ids.id(load)).or_insert(carrier);
        }
    }

    /// Whether the last result had this pair, if its load's mate has changed.
    pub fn had(&self, [left, right]: [u64; 2]) -> Option<bool> {
        Some(*self.0.as_ref()?.get(&left)? == Some(right))
    }
}

impl<W: Weight> PairChange<W> {
    /// Writes it into the view of the home of its end on `side`.
    pub fn show(self, side: Side, view: &mut dyn View) {
        let Self { left, right, weight, has_begun } = self;
        let (table, value) = [(Table::PairsByLeft, weight.get().into()), (Table::PairsByRight, 0)][side];
        let (old, new) = if has_begun == 1 { (None, Some(value)) } else { (Some(value), None) };
        let [id, second] = side.arrange(left, right);
        view.record(Change { key: Key { table: table as u8, id, second }, old, new });
    }
}

/// How many changes a cell may tell each home of a line in one exchange.
fn changes_max<W: Weight>(side: Side, quotas: &Quotas) -> usize {
    quotas.share(side, 40) / PairChange::<W>::BYTES
}

impl<W: Weight> Market<W> {
    pub fn published(&self, load: Slot) -> Pair {
        self.mate(load).map(|carrier| (carrier, { self.mates[load].weight }.get()))
    }

    pub fn current(&self, load: Slot) -> Pair {
        self.pair_of(load).map(|link| (link.neighbour(), link.weight()))
    }

    pub fn set_published(&mut self, load: Slot, pair: Pair) {
        let mut mate = self.mates.edit(load);
        mate.set_slot(pair.map(|(carrier, _)| carrier));
        mate.weight = W::new(pair.map_or(0, |(_, weight)| weight));
    }

    /// Fetches what it takes to compare the pairs of the next few changed loads, from `load` on.
    pub fn fetch_changed(&self, load: Slot, fetched: &mut Fetched) {
        self.fetch_from(Side::Left, &self.sides[Side::Left].queues.changed, load, Reach::Pairs, fetched);
    }

    /// Whether updates have taken the edge of a published pair, or changed its weight.
    pub fn has_broken_pair(&self) -> bool {
        let is_whole = |load, (carrier, weight)| self.link([load, carrier]).is_some_and(|link| link.weight() == weight);
        self.sides[Side::Left]
            .queues
            .changed
            .iter()
            .any(|load| self.published(load).is_some_and(|it| !is_whole(load, it)))
    }

    /// Whether one exchange has room for all differences.
    pub fn has_room_to_tell(&mut self, quotas: &Quotas) -> bool {
        let queues = &self.sides[Side::Left].queues;
        let are_few =
            Side::BOTH.into_iter().all(|side| 2 * queues.changed.count() as usize <= changes_max::<W>(side, quotas));
        (are_few && queues.released.count() + queues.unannounced.count() == 0)
            || self.differences(Some(quotas)).is_complete
    }

    /// The differences, as far as the `quotas` go.
    pub fn differences(&mut self, quotas: Option<&Quotas>) -> Told {
        let most = |side| quotas.map_or(usize::MAX, |quotas| changes_max::<W>(side, quotas));
        let mut left = Side::BOTH.map(|side| vec![most(side); self.layout.line_len(side)]);
        let (mut told, mut lap) =
            (Told { is_complete: true, ..Told::default() }, self.sides[Side::Left].queues.changed.lap());
        let mut fetched = Fetched::default();
        while let Some(load) = self.sides[Side::Left].queues.changed.next(&mut lap) {
            self.fetch_changed(load, &mut fetched);
            let (old, new, queues) = (self.published(load), self.current(load), &mut self.sides[Side::Left].queues);
            // The end of a claim is yet to be sent, and needs the mate.
            if queues.released.has(load) || queues.unannounced.has(load) {
                told.is_complete = false;
                continue;
            }
            if old == new {
                queues.changed.clear(load);
                continue;
            }
            for (carrier, _) in old.into_iter().chain(new) {
                for side in Side::BOTH {
                    let home = self.layout.home_position(side, self.sides[side].ids.id([load, carrier][side]));
                    let Some(rest) = left[side][usize::from(home)].checked_sub(1) else {
                        return Told { is_complete: false, ..told };
                    };
                    left[side][usize::from(home)] = rest;
                }
            }
            push(&mut told.pairs, new.map_or([load, 0, 0], |(carrier, weight)| [load, carrier + 1, weight]));
        }
        told
    }

    /// Sends differences to the homes.
    pub fn tell(&self, told: &Told, outbox: &mut Outbox) {
        for side in Side::BOTH {
            for (load, new) in told.iter() {
                for (pair, has_begun) in [(self.published(load), 0), (new, 1)] {
                    let Some((carrier, weight)) = pair else { continue };
                    let ids @ [left, right] = self.ids([load, carrier]);
                    let change = PairChange { left, right, weight: W::new(weight), has_begun };
                    outbox.send(side, self.layout.home_position(side, ids[side]), changes(), change);
                }
            }
        }
    }

    /// Notes that the homes take what they were `told`. The auction may have moved on since.
    pub fn note_published(&mut self, told: Told) {
        for (load, pair) in told.iter() {
            self.set_published(load, pair);
            self.sides[Side::Left].queues.changed.set(load);
        }
    }

    /// Writes what this home has been told into its view.
    pub fn show(inbox: &Inbox, view: &mut dyn View) {
        for side in Side::BOTH {
            inbox.read(side, changes::<W>()).for_each(|change| change.show(side, view));
        }
    }

    /// Takes a change that all cells know of into the published pairs, as far as it concerns this one.
    pub fn publish_directly(&mut self, change: PairChange<W>, view: &mut dyn View) {
        let ids = [change.left, change.right];
        let is_home = |&side: &Side| self.layout.positions(self.layout.home(side, ids[side])) == self.here;
        Side::BOTH.into_iter().filter(is_home).for_each(|side| change.show(side, view));
        self.note_change(change);
    }

    /// Notes a change of the published pairs, if its edge is here.
    pub fn note_change(&mut self, change: PairChange<W>) {
        if let Some([load, carrier]) = self.find([change.left, change.right]) {
            self.set_published(load, (change.has_begun == 1).then_some((carrier, { change.weight }.get())));
            self.sides[Side::Left].queues.changed.set(load);
        }
    }

    /// Gives up every pair that is not published.
    pub fn drop_unpublished(&mut self) {
        let mut lap = self.sides[Side::Left].queues.changed.lap();
        while let Some(load) = self.sides[Side::Left].queues.changed.next(&mut lap) {
            if self.published(load) != self.current(load) {
                self.give_up(load);
            }
        }
    }

    /// Queues the published pairs that the auction has undone, to be made again.
    pub fn recall_published(&mut self) {
        let mut lap = self.sides[Side::Left].queues.changed.lap();
        while let Some(load) = self.sides[Side::Left].queues.changed.next(&mut lap) {
            if self.published(load).is_some() && self.current(load).is_none() {
                self.sides[Side::Left].queues.unannounced.set(load);
            }
        }
    }
}
