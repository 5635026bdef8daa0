//! Changes that a job's first exchange makes, and that its own result shows.
//!
//! A result is the cut before that exchange, as totals need a row and a column. But the whole column knows when a free load wins a spare
//! place, and which pairs a fleet loses whose capacity was cut. Those changes need only the row to be added up. So such a load is seen a
//! result sooner, and a lower capacity does not cost the job a third exchange.

use roundhouse_rounds::View;

use super::judge::Judging;
use super::market::Market;
use super::messages::{AMENDMENTS, Amendment, NAMED_BIDDERS, PairChange, Surplus, early_pairs};
use super::quotas::Quotas;
use super::totals::Totals;
use crate::claims::Claims;
use crate::layout::{Position, Side};
use crate::lists::push;
use crate::mail::{Inbox, Outbox};
use crate::store::Sum;
use crate::summary::digest_term;
use crate::weight::Weight;
use crate::word::Word;

/// Which bids of a job's first step name their loads, so that the column can count their wins. By default none does.
#[derive(Default)]
pub struct Naming {
    /// How many more may.
    left: usize,
    /// How many more should guess that a storm has vacated the other cells' carriers too, as the proof of 2+ε needs their wins.
    pub guesses: u64,
    /// The loads that have been named.
    pub loads: Vec<u64>,
    /// The loads and the carriers that the batch's claims name, in order. A grant would come between them and any other pair.
    claimed: [Vec<u64>; 2],
}

impl Naming {
    pub fn new<W: Weight>(claims: &Claims, quotas: &Quotas) -> Self {
        let mut claimed = claims.named().clone();
        claimed.iter_mut().for_each(|ids| ids.sort_unstable());
        let bytes = quotas.share(Side::Left, 10).min(quotas.share(Side::Right, 10));
        Self { left: bytes / PairChange::<W>::BYTES, guesses: 0, loads: Vec::new(), claimed }
    }

    pub fn is_claimed(&self, side: Side, id: u64) -> bool {
        self.claimed[side].binary_search(&id).is_ok()
    }

    /// Whether the bid of a `load` for these `carriers` names it.
    pub fn admits(&mut self, load: u64, mut carriers: impl Iterator<Item = u64>) -> bool {
        let admits =
            self.left > 0 && !self.is_claimed(Side::Left, load) && !carriers.any(|id| self.is_claimed(Side::Right, id));
        self.left -= usize::from(admits);
        admits
    }
}

/// The early changes of one job, as one cell knows them.
#[derive(Default)]
pub struct Early<W> {
    column: Amendment,
    /// Those of its own edges.
    own: Vec<PairChange<W>>,
    /// Behind a filter, all of the column's in their place.
    all: Vec<PairChange<W>>,
}

impl<W: Weight> Early<W> {
    /// Draws them from the messages alone, so that all cells of the column agree.
    pub fn of(
        market: &Market<W>,
        is_filtered: bool,
        judging: &Judging,
        surplus: &[(Position, Surplus<W>)],
        inbox: &Inbox,
    ) -> Self {
        let (mut pairs, mut excess, mut own, mut all) = (Sum::default(), 0, Vec::new(), Vec::new());
        let mut note = |sender, [left, right]: [u64; 2], weight, has_begun: bool| {
            pairs.note(weight, digest_term(left, right), has_begun);
            if is_filtered || sender == market.here[Side::Right] {
                let change = PairChange { left, right, weight: W::new(weight), has_begun: has_begun.into() };
                push(if is_filtered { &mut all } else { &mut own }, change);
            }
        };
        for ((sender, left), win) in inbox.with_senders(Side::Right, NAMED_BIDDERS).zip(judging.spare_wins()) {
            win.into_iter().for_each(|(right, weight)| note(sender, [left, right], weight, true));
        }
        for fleet in surplus.chunk_by(|(_, one), (_, other)| one.seat.carrier == other.seat.carrier) {
            let mut rest = fleet[0].1.excess;
            for &(sender, Surplus { seat, places, left, weight, .. }) in fleet {
                let places = places.min(rest);
                (rest, excess) = (rest - places, excess + u64::from(places));
                if places > 0 && weight > 0 {
                    note(sender, [left, seat.carrier], weight, false);
                }
            }
        }
        Self { column: Amendment { pairs, excess }, own, all }
    }

    /// Hands the column's over to the filter.
    pub fn take_column(&mut self) -> Vec<PairChange<W>> {
        std::mem::take(&mut self.all)
    }

    /// Tells the row the column's sums, and the homes this cell's changes.
    pub fn tell(&self, market: &Market<W>, outbox: &mut Outbox) {
        for side in Side::BOTH {
            for &pair in &self.own {
                outbox.send(
                    side,
                    market.layout.home_position(side, [pair.left, pair.right][side]),
                    early_pairs(),
                    pair,
                );
            }
        }
        if bytemuck::bytes_of(&self.column).iter().any(|&byte| byte != 0) {
            outbox.broadcast(Side::Left, AMENDMENTS, self.column);
        }
    }

    /// Takes them into the published pairs, which must be those of the first cut.
    pub fn publish(self, market: &mut Market<W>, inbox: &Inbox, view: &mut dyn View) {
        for side in Side::BOTH {
            inbox.read(side, early_pairs::<W>()).for_each(|pair| pair.show(side, view));
        }
        self.own.into_iter().for_each(|pair| market.note_change(pair));
    }
}

/// The first cut's `totals` with the early changes of all columns.
pub fn amended(mut totals: Totals, inbox: &Inbox) -> Totals {
    for Amendment { pairs, excess } in inbox.read(Side::Left, AMENDMENTS) {
        totals.sums.pairs = totals.sums.pairs.plus(pairs);
        totals.counts.excess -= excess;
    }
    totals
}
