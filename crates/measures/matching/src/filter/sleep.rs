//! The differences that stand: one mark on each load, in the cell of its edges. One that *sleeps* costs no message.
//!
//! A line must know that a sleeping pair may be in the way of a new one. So each of its cells has the same set of hashes of their
//! ends. A made pair that meets one is blocked, its ends are *probed*, and the next pass has all that slept there.
//!
//! Nothing is taken out of a set. In each *lap* the cells name all their sleepers again, for a new one.

use std::io;

use roundhouse_model::mix;
use roundhouse_rounds::{Loader, Saver};

use super::limits::Limits;
use super::messages::{DOZING, PROBED, SLEEPING, WIDELY_SLEEPING};
use crate::auction::Market;
use crate::layout::Side;
use crate::lists::push;
use crate::mail::Inbox;
use crate::store::{Flag, Slot};
use crate::weight::Weight;
use crate::word::packed;

/// The marks and sets of this lap, and of the last.
pub const CURRENT: usize = 0;
pub const STALE: usize = 1;
/// A carrier at which more than so many differences stand is *crowded*.
const CROWD_MIN: usize = 8;

packed! {
    /// A load whose differences the next pass judges, and the flags that they have if they stay as they are.
    Awake { left: u64, flags: u8 }
}

packed! {
    /// A walk through a cell's sleepers that has each judged again, as some may pay. It goes to the last slot so many times.
    Sweep { from: Slot, laps: u8 }
}

#[derive(Default)]
pub struct Sleepers {
    pub sweep: Sweep,
    /// For each lap and side.
    sets: [[Vec<u64>; 2]; 2],
    /// In order.
    pub awake: Vec<Awake>,
    /// The carriers at which a probe has found many loads, in order. The next pass counts those that it does not judge.
    pub crowded: Vec<u64>,
}

pub fn hash_of(id: u64) -> u32 {
    (mix(id) >> 32) as u32
}

/// The word of a hash in a set of `len` words, and its two bits there.
fn bits_of(hash: u32, len: usize) -> (usize, u64) {
    (((u64::from(hash) * len as u64) >> 32) as usize, (1 << (hash % 64)) | (1 << (hash / 64 % 64)))
}

impl Sleepers {
    /// Whether a vertex of this cell's line may have an undone pair that sleeps.
    pub fn may_hold(&self, side: Side, hash: u32) -> bool {
        self.sets.iter().map(|lap| &lap[side]).filter(|set| !set.is_empty()).any(|set| {
            let (word, bits) = bits_of(hash, set.len());
            set[word] & bits == bits
        })
    }

    /// Notes that it has, as all cells of that line must.
    pub fn hold(&mut self, side: Side, hash: u32, limits: &Limits) {
        let set = &mut self.sets[CURRENT][side];
        if set.is_empty() {
            *set = vec![0; limits.set_words[side]];
        }
        let (word, bits) = bits_of(hash, set.len());
        set[word] |= bits;
    }

    /// Hears of the lines' sleepers. Any that has just fallen asleep may be at a vertex that was probed.
    pub fn hear(&mut self, limits: &Limits, inbox: &Inbox) {
        for side in Side::BOTH {
            for topic in [DOZING, SLEEPING, WIDELY_SLEEPING] {
                inbox.read(side, topic).for_each(|hash| self.hold(side, hash, limits));
            }
            if inbox.read(side, DOZING).next().is_some() {
                self.awake.iter_mut().for_each(|it| it.flags &= !PROBED[side]);
                self.crowded.retain(|_| side == Side::Left);
            }
        }
    }

    /// Empties the sets of a line, all of whose sleepers are about to be named.
    pub fn forget(&mut self, side: Side) {
        self.sets.iter_mut().for_each(|lap| lap[side] = Vec::new());
    }

    /// Puts the loads that are awake into the queue of changes.
    pub fn stir_awake<W: Weight>(&mut self, market: &mut Market<W>) {
        let loads = &mut market.sides[Side::Left];
        self.crowded = Vec::new();
        for awake in std::mem::take(&mut self.awake) {
            loads.ids.find(awake.left).inspect(|&load| loads.queues.changed.set(load));
        }
    }

    /// Has all sleepers judged once more.
    pub fn sweep_again(&mut self) {
        self.sweep.laps = 1 + u8::from(self.sweep.from > 0);
    }

    /// Begins the next lap, once no cell has a stale load.
    pub fn turn<W: Weight>(&mut self, market: &mut Market<W>) {
        self.sets[STALE] = std::mem::take(&mut self.sets[CURRENT]);
        market.sides[Side::Left].queues.standing.swap(CURRENT, STALE);
    }

    /// Has the next pass judge a load. Beyond the room of that list, it takes its turn with those that have changed.
    pub fn wake<W: Weight>(&mut self, market: &mut Market<W>, load: Slot, flags: u8, limits: &Limits) {
        let loads = &mut market.sides[Side::Left];
        match self.awake.len() < 2 * limits.told {
            true => push(&mut self.awake, Awake { left: loads.ids.id(load), flags }),
            false => loads.queues.changed.set(load),
        }
    }

    /// Wakes all that stands at a vertex, or as much as one carrier may take of a pass.
    pub fn probe<W: Weight>(&mut self, market: &mut Market<W>, side: Side, slot: Slot, limits: &Limits) {
        let (mut counts, mut woken) = ([0; 2], smallvec::SmallVec::<[_; 4]>::new());
        for (load, is_made) in market.standing_at(side, slot) {
            counts[usize::from(is_made)] += 1;
            if counts[usize::from(is_made)] <= limits.judged / 2 {
                woken.push((load, if is_made { PROBED[side] } else { 0 }));
            }
        }
        woken.into_iter().for_each(|(load, flags)| self.wake(market, load, flags, limits));
        if counts.into_iter().sum::<usize>() > CROWD_MIN.min(limits.judged / 2) {
            push(&mut self.crowded, market.sides[side].ids.id(slot));
        }
    }

    /// Makes one entry of all that the same load has.
    pub fn sort(&mut self) {
        self.awake.sort_unstable_by_key(|it| it.left);
        self.awake.dedup_by(|later, first| {
            first.flags |= if { later.left } == { first.left } { later.flags } else { 0 };
            ({ later.left }) == { first.left }
        });
        self.awake.shrink_to_fit();
    }

    /// Hands all differences back to the auction's queue, as every cell must in the same step. That frees all memory.
    pub fn wake_all<W: Weight>(&mut self, market: &mut Market<W>) {
        let queues = &mut market.sides[Side::Left].queues;
        std::mem::take(&mut queues.standing).iter_mut().for_each(|marks| queues.changed.take_all(marks));
        *self = Self::default();
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        self.sets.iter().flatten().try_for_each(|set| saver.list(set))?;
        saver.record(self.sweep)?;
        saver.list(&self.awake)?;
        saver.list(&self.crowded)
    }

    pub fn load(loader: &mut Loader) -> io::Result<Self> {
        let sets = [[loader.list()?, loader.list()?], [loader.list()?, loader.list()?]];
        Ok(Self { sets, sweep: loader.record()?, awake: loader.list()?, crowded: loader.list()? })
    }
}

impl<W: Weight> Market<W> {
    #[inline]
    pub fn stands(&self, load: Slot) -> bool {
        self.sides[Side::Left].queues.standing.iter().any(|marks| marks.has(load))
    }

    /// Notes that an edge has gone or has another weight. Readers may have it although the auction has not.
    #[inline]
    pub fn stir(&mut self, [load, carrier]: [Slot; 2]) {
        if self.stands(load) && self.mate(load) == Some(carrier) {
            self.sides[Side::Left].queues.changed.set(load);
        }
    }

    /// The loads whose differences stand at a vertex, and whether a made pair may be among those.
    pub(super) fn standing_at(&self, side: Side, slot: Slot) -> impl Iterator<Item = (Slot, bool)> {
        let of_carrier = (side == Side::Right).then(|| self.differing_at(slot, |load| self.stands(load)));
        of_carrier.into_iter().flatten().chain((side == Side::Left && self.stands(slot)).then_some((slot, true)))
    }

    /// The loads that have a difference at a carrier, among those that `may_differ`, and whether it is a made pair.
    pub(super) fn differing_at(
        &self,
        carrier: Slot,
        may_differ: impl Fn(Slot) -> bool,
    ) -> impl Iterator<Item = (Slot, bool)> {
        let links = self.sides[Side::Right].adjacency.links(carrier).filter(move |it| may_differ(it.neighbour()));
        let is_reserved = |load| self.sides[Side::Left].record(load).is(Flag::Reserved);
        let loads = links.map(move |it| (it.neighbour(), it.is_paired() && !is_reserved(it.neighbour())));
        loads.filter(move |&(load, is_paired)| is_paired != (self.mate(load) == Some(carrier)))
    }

    /// Sets or clears a load's mark, which is then of the current lap.
    pub(super) fn set_standing(&mut self, load: Slot, stands: bool) {
        let marks = &mut self.sides[Side::Left].queues.standing;
        marks[STALE].clear(load);
        if stands { marks[CURRENT].set(load) } else { marks[CURRENT].clear(load) }
    }
}
