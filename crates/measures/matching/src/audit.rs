//! The bound that can always be met, for a job whose prices are too stale to prove 2 + ε.
//!
//! Give each load the weight of its pair, and each full carrier the mean weight of its unclaimed pairs. These values add up
//! to twice the matching's weight at most. An edge that they do not cover would *gain* weight if it replaced its load's pair
//! and its carrier's lightest. Adding each load's greatest gain makes the values feasible, and so a bound.
//!
//! An audit looks at every edge to find those gains, and invites the ends of one gaining edge of each load, as far as its quota
//! goes. The pass that follows samples nothing but those loads' pairs and gaining edges, and those carriers' lightest pairs.
//!
//! Each cell adds the greatest gain that it sees, so a load counts once in every column where it has one. On a wide grid that
//! bound could stay out of reach long after the matching is good enough. So from a job's second audit on, the homes of the invited
//! loads hear those gains, and take all but each load's greatest off again ([`overcounted`]).
//!
//! # Why every job ends
//!
//! With no gain the bound is at most twice the weight, and the job is over. Otherwise the weight must rise. An edge gains only
//! if it reaches a solver together with both pairs that it replaces, and three caps lie on that way: the sample's, the collector's
//! and the solver's. Each cuts by its own rule, so between them they might break every such triple, pass after pass.
//!
//! So after a pass that has changed nothing, the next audit invites a single edge in the whole grid ([`Audits`]). Then all that is
//! sampled is one load's pair and best few gaining edges, and one carrier's lightest pair in each cell of its column. The least
//! quotas hold several times that, so no cap cuts, and the solver finds the best matching of it, which is heavier. Thus the weight
//! rises at least in every second pass, and it cannot rise for ever.
//!
//! That is a last resort, at ten exchanges an edge. For a job to end in useful time, a wide pass must keep a fair share of its
//! triples whole. So pairs may not crowd out bids, and nothing ties a load to one solver pass after pass (`sample`).

use roundhouse_model::{CellId, Coin};
use serde::{Deserialize, Serialize};

use crate::collector::collect;
use crate::gauge::{Gauge, Shortlist, pack};
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::messages::{GAINS, Gain, Invitation, NEIGHBOURS};
use crate::sample::Sampler;
use crate::store::{Flag, Slot, Store};
use crate::tally::Tally;
use crate::weight::Weight;

/// How a job's audits are getting on. Every cell has the same copy of this.
#[derive(Clone, Copy, Default)]
pub struct Audits {
    /// Whether the last pass was an audit's, and changed nothing.
    pub is_narrow: bool,
    /// Whether there are probably more gains than one column of solvers can take.
    pub is_flooded: bool,
    /// One more than the number of a cell that had a gaining edge at the last audit.
    pub gainer: u64,
    /// The last audit's bound, as the cells added it up. There is none before the first.
    pub bound: Option<u64>,
}

impl Audits {
    /// Whether the audit may use a second column of solvers.
    pub fn may_split(self) -> bool {
        self.is_flooded && !self.is_narrow
    }

    /// How many edges `cell` may invite, if it usually may `most`. Nothing has changed since the gainer was named, so it still has one.
    fn invitations(self, cell: CellId, most: usize) -> usize {
        if self.is_narrow { usize::from(self.gainer == u64::from(cell.0) + 1) } else { most }
    }
}

/// When a weighted matching that is within 2 + ε is audited all the same. Every cell has the same copy of this.
///
/// The search follows the prices, and those can hide a gain for good. An outbid fleet's price rises to the bids, so that none of
/// the bidders who wait looks worth a search. The gap between the weight and the bound still shows it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Schedule {
    /// How many more jobs must pass first, since the last audit found little.
    pause: u8,
    /// Whether there have been updates since such an audit.
    is_owed: bool,
}

/// How a job has done.
#[derive(Clone, Copy)]
pub struct Standing {
    pub weight: u64,
    pub bound: u64,
    pub gained: u64,
    pub is_idle: bool,
}

impl Standing {
    /// Whether the gap is more than the blur of the prices. Updates wait for an audit, so among them it must be much more.
    fn is_loose(self) -> bool {
        self.bound.saturating_sub(self.weight) > self.weight / if self.is_idle { 32 } else { 8 }
    }

    fn is_stalled(self) -> bool {
        self.gained.saturating_mul(64) < self.bound.saturating_sub(self.weight)
    }
}

impl Schedule {
    const PAUSE_JOBS: u8 = 16;

    pub fn is_due(self, standing: Standing) -> bool {
        self.pause == 0 && standing.is_loose() && standing.is_stalled()
    }

    /// Notes a job that has ended, and returns whether the grid must not rest before another audit.
    pub fn advance(&mut self, standing: Standing, has_audited: bool) -> bool {
        *self = match has_audited && standing.is_stalled() {
            true => Self { pause: Self::PAUSE_JOBS, is_owed: false },
            false => Self { pause: self.pause.saturating_sub(1), is_owed: self.is_owed || !standing.is_idle },
        };
        self.is_owed && standing.is_loose()
    }
}

/// What an edge would gain by itself, rounded up, if anything.
#[inline]
pub fn gain<W: Weight>(store: &Store<W>, slots: [Slot; 2], weight: u32) -> Option<u64> {
    let [load, carrier] = store.records(slots);
    if load.is(Flag::Booked) || carrier.is(Flag::Booked) {
        return None;
    }
    let usage = carrier.is(Flag::Full).then(|| store.sides[Side::Right].usage(slots[Side::Right]));
    let carrier_value = usage.map_or(0, |usage| usage.weight / u64::from(usage.pairs - usage.claims));
    let load_value = if load.is(Flag::Full) { load.weight.get().into() } else { 0 };
    u64::from(weight).checked_sub(load_value + carrier_value).filter(|&gain| gain > 0)
}

/// Draws a lot for an edge that has this `gain`. The least lot wins, and an edge's chance is about in proportion to its gain.
///
/// If each load took its greatest gain, all would name the carrier that pays best, and a pass would mend one pair.
#[inline]
pub fn lot(coin: Coin, slots: [Slot; 2], gain: u64) -> u64 {
    (coin.toss(pack(0, slots)) >> 8) / gain
}

/// Invites the ends of up to `most` gaining edges for each column of solvers, and puts what it has found in the cell's `own` figures.
pub fn audit<W: Weight>(
    store: &Store<W>,
    Sampler { gauge: Gauge { coin, .. }, partition, .. }: Sampler,
    audits: Audits,
    most: usize,
    own: &mut Tally,
    outbox: &mut Outbox,
) {
    let most = audits.invitations(store.cell(), most);
    let (loads, mut gains, mut best) = (&store.sides[Side::Left], 0, [(); 2].map(|()| Shortlist::new(most)));
    for load in loads.occupied() {
        let (mut greatest, mut drawn) = (0, (u64::MAX, [load; 2]));
        loads.adjacency.links(load).for_each(|link| {
            let slots = [load, link.neighbour()];
            if let Some(gain) = gain(store, slots, link.weight()) {
                (greatest, drawn) = (greatest.max(gain), drawn.min((lot(coin, slots, gain), slots)));
            }
        });
        if greatest > 0 {
            gains += greatest;
            let carrier = store.sides[Side::Right].record(drawn.1[Side::Right]);
            best[partition.half(Side::Right, carrier)].offer((drawn, greatest as u32));
        }
    }
    for ((_, slots), amount) in best.into_iter().flat_map(Shortlist::into_sorted) {
        let ids = store.ids(slots);
        let group = store.sides[Side::Right].own_group(ids[Side::Right]);
        Side::BOTH.into_iter().for_each(|side| outbox.broadcast(side, NEIGHBOURS, Invitation { id: ids[side], group }));
        if audits.bound.is_some() {
            let load = ids[Side::Left];
            outbox.send(Side::Left, store.layout.home_position(Side::Left, load), GAINS, Gain { load, amount });
        }
        own.active += 1;
    }
    own.audited_bound = gains + 2 * store.sums.pairs.weight - store.sums.claims.weight;
    own.gainer = if gains > 0 { u64::from(store.cell().0) + 1 } else { 0 };
}

/// What the audit of the step before has added to its bound for this home's loads, beyond the greatest gain of each.
///
/// Each gain that was sent was added too, and the one that stays covers the edges of all those cells.
pub fn overcounted(inbox: &Inbox) -> u64 {
    let mut gains = collect(|| inbox.read(Side::Left, GAINS));
    gains.sort_unstable_by_key(|gain| (gain.load, gain.amount));
    gains.windows(2).filter(|two| two[0].load == two[1].load).map(|two| u64::from(two[0].amount)).sum()
}
