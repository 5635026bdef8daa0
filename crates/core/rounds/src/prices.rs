//! The prices that prove a result's bound, and which of a cell's steps had them.
//!
//! A job learns its bound from totals that are some exchanges old, and its prices have moved on by then. So the runtime copies
//! the prices after a step, and keeps the copy that the cell names in the end.

use roundhouse_model::Round;
use serde::{Deserialize, Serialize};

/// How the amounts that [`Cell::prices`](crate::Cell::prices) gives become prices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tariff {
    /// A lower amount is a price of 0.
    pub least: u64,
    /// Any other is multiplied by this,
    pub times: u32,
    /// and divided by this.
    pub per: u32,
    /// No edge weighs more, so no price need be higher.
    pub most: u32,
}

impl Tariff {
    /// A price has so many decimal places, which is enough for any multiple of 2^-20.
    pub const PLACES: u8 = 20;

    /// That of amounts of which `parts` make one weight.
    pub fn of_parts(parts: u32, most: u32) -> Self {
        Self { least: 0, times: 1, per: parts, most }
    }

    /// The price of `amount`, times 10 to the power of [`Tariff::PLACES`], rounded down.
    pub fn price(self, amount: u64) -> u128 {
        let (per, unit) = (u128::from(self.per.max(1)), 10_u128.pow(Self::PLACES.into()));
        let parts = (u128::from(amount) * u128::from(self.times)).min(u128::from(self.most) * per);
        if amount < self.least { 0 } else { parts / per * unit + parts % per * unit / per }
    }
}

/// Which prices prove the best bound that a job has found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Witness {
    /// The measure has no prices.
    #[default]
    Nothing,
    /// Those that proved the last result.
    Earlier,
    /// Those that the cell had after the step of this round, which is at most two steps back when it is first named.
    Step(Round, Tariff),
    /// Those that it has when the job is done.
    Last(Tariff),
    /// The same, and it has them until the next update, also if it is saved and loaded.
    Standing(Tariff),
}

/// What a cell says of its prices after a step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Proof {
    /// Where they are.
    pub witness: Witness,
    /// Whether they are to be copied though no reader has asked, as no other job may follow. All replicas say the same.
    pub is_kept: bool,
}

impl Proof {
    /// Whether to copy the prices after a step, which `is_last` or not, if a reader `is_waiting` or not.
    pub fn needs_copy(self, is_last: bool, is_waiting: bool) -> bool {
        let may_be_named = match self.witness {
            Witness::Nothing => false,
            Witness::Earlier | Witness::Step(..) => !is_last,
            Witness::Last(_) => true,
            Witness::Standing(_) => is_last,
        };
        may_be_named && (self.is_kept || is_waiting)
    }
}

/// Holds the copies `T` of one cell's prices that may yet be named.
pub struct Witnesses<T> {
    steps: Vec<(Round, T)>,
    result: Option<(Tariff, T)>,
}

impl<T> Witnesses<T> {
    /// Those of a cell whose last `result` has this copy.
    pub fn new(result: Option<(Tariff, T)>) -> Self {
        Self { steps: Vec::new(), result }
    }

    /// The prices that prove the last result, if they were copied.
    pub fn result(&self) -> Option<&(Tariff, T)> {
        self.result.as_ref()
    }

    /// Follows a step, which `is_last` of its job or not, with a `copy` of the prices if one was made.
    pub fn note(&mut self, round: Round, is_last: bool, witness: Witness, copy: Option<T>) {
        if !is_last {
            self.steps.retain(|&(at, _)| at.next() == round || matches!(witness, Witness::Step(it, _) if it == at));
            return self.steps.extend(copy.map(|copy| (round, copy)));
        }
        let mut steps = std::mem::take(&mut self.steps).into_iter();
        self.result = match witness {
            Witness::Nothing => None,
            Witness::Earlier => self.result.take(),
            Witness::Step(round, tariff) => steps.find(|it| it.0 == round).map(|(_, copy)| (tariff, copy)),
            Witness::Last(tariff) | Witness::Standing(tariff) => copy.map(|copy| (tariff, copy)),
        };
    }
}
