//! Which prices of carriers prove the auction's bound, so that readers can be given them.
//!
//! A carrier's price is the greatest dual value that any cell has for it. That covers all its edges, and counts no more than the
//! cells' raises together. A load's best edge at those prices is then worth no more than its own dual values.

use roundhouse_model::Round;
use roundhouse_rounds::{Proof, Tariff, Witness};

use super::market::Market;
use super::rules::UNIT;
use super::totals::Totals;
use crate::layout::Side;
use crate::store::{Duals, Flag, THRESHOLDS};
use crate::weight::Weight;

/// What a bound rests on.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Basis {
    /// The bound of the last job, as nothing has changed.
    #[default]
    Earlier,
    /// The dual values of a cut.
    Duals(Round, Tariff),
    /// Every load could have its heaviest edge. All prices are 0.
    Loads,
    /// Every place could have an edge of this weight, which is every price.
    Places(u32),
    /// The exact solution of a gathered graph, in these units.
    Solution(Tariff),
}

/// The bounds that the `totals` of a `cut` give.
pub fn bounds<W: Weight>(cut: Round, totals: &Totals) -> impl Iterator<Item = (u64, Basis)> {
    let Totals { duals: [loads, carriers], scale, sums, counts, heaviest, .. } = *totals;
    let (most, others) = (heaviest as u32, sums.claims.weight.saturating_add(totals.uncovered_weight()));
    let all_full = |side: Duals| heaviest.saturating_mul(side.room as u64);
    let plain = [
        (all_full(loads), Basis::Loads),
        (scale.weight_max((loads.sum + carriers.sum) as u128), Basis::Duals(cut, scale.tariff(most))),
        (all_full(carriers), Basis::Places(most)),
    ];
    let covers = (0..THRESHOLDS).filter(|_| !W::IS_STORED).map(move |at| {
        let count: i64 = carriers.passing[at..].iter().chain(&loads.passing[THRESHOLDS - 1 - at..]).sum();
        let least = (2 * at as u64 + 1) * UNIT / (2 * THRESHOLDS as u64);
        (count as u64, Basis::Duals(cut, Tariff { least, ..Tariff::of_parts(1, 1) }))
    });
    let by_duals = plain.into_iter().chain(covers).filter(move |_| counts.unheard == 0);
    let by_edges = (sums.edges.count <= u32::MAX.into()).then_some((sums.edges.weight, Basis::Loads));
    by_edges.into_iter().chain(by_duals.map(move |(bound, basis)| (bound.saturating_add(others), basis)))
}

/// What a cell knows of its job's proof. None of it is saved, and no result depends on it.
#[derive(Default)]
pub struct Proving {
    pub basis: Basis,
    pub is_kept: bool,
    pub is_done: bool,
    /// Whether claims have ended here of which the lines had not heard at the end of the last step.
    pub has_released: bool,
    /// The prices of a [`Basis::Solution`], for the carriers that have edges here.
    pub solution: Vec<(u64, u64)>,
}

impl Proving {
    pub fn proof(&self) -> Proof {
        let witness = match self.basis {
            Basis::Earlier => Witness::Earlier,
            Basis::Duals(cut, tariff) => Witness::Step(cut, tariff),
            Basis::Loads => Witness::Last(Tariff::default()),
            Basis::Places(weight) => Witness::Last(Tariff::of_parts(1, weight)),
            Basis::Solution(tariff) => Witness::Last(tariff),
        };
        Proof { witness, is_kept: self.is_kept }
    }

    pub fn prices<W: Weight>(&self, market: &Market<W>, visit: &mut dyn FnMut(u64, u64)) {
        let carriers = &market.sides[Side::Right];
        let is_flat = match self.basis {
            Basis::Loads if self.is_done => return,
            Basis::Solution(_) if self.is_done => return self.solution.iter().for_each(|it| visit(it.0, it.1)),
            basis => self.is_done && matches!(basis, Basis::Places(_)),
        };
        for slot in carriers.occupied() {
            let record = carriers.record(slot);
            let amount = match record.is(Flag::Booked) {
                // Its edges are not covered yet. The bound has the heaviest weight for each place that it gets back.
                true if self.has_released && !self.is_done => u64::MAX,
                true => 0,
                false if carriers.adjacency.is_bare(slot) => 0,
                false if is_flat => u64::MAX,
                false => record.ask() + record.raise(),
            };
            if amount > 0 {
                visit(carriers.ids.id(slot), amount);
            }
        }
    }
}
