//! Known bugs that a test can switch on, to prove that the checkers notice them, and a way to make the lines disagree.

use std::cell::Cell;

use roundhouse_model::Coin;

use crate::layout::{Position, Side};

/// A mistake that a cell could make.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// The claims on a carrier are counted for each row by itself, so two cells can both grant its last place.
    DoubleGrant,
    /// A cell that is loaded from a checkpoint overlooks the claims of the first job that it replays.
    ClaimLostOnReplay,
    /// The dual values come to half of what they should.
    BoundHalved,
    /// The auction evicts nobody until it has started afresh.
    NoOpenEvictions,
    /// A cell keeps a pair whose carrier has been sold to another cell.
    EvictionIgnored,
    /// A cell keeps a pair whose load has moved to another cell.
    MoveKeepsOldPair,
    /// A renewal is granted if a later claim of its batch wins the pair for its owner.
    RenewalJudgedLast,
    /// Readers are not shown the deadlines of claims, and so take offers for bookings.
    DeadlinesHidden,
    /// The filter publishes every change that gains, and still reports the switch cost.
    SwitchCostIgnored,
    /// The filter goes by half the switch cost although P4 does not need that, and says so.
    SwitchCostHalved,
}

thread_local! {
    static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
    static ARE_LINES_SCRAMBLED: Cell<bool> = const { Cell::new(false) };
    static ARE_ALL_GAPS_FILLED: Cell<bool> = const { Cell::new(false) };
}

/// Sets the bug of the cells that this thread runs.
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

pub(crate) fn is_planted(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

/// Has each row and each column of this thread's grids toss a coin, in each step, for how much of its quotas it uses.
///
/// That is no bug: every result must still be right. Real lines fall out of step only on rare inputs, which tests would miss.
pub fn scramble_lines(is_on: bool) {
    ARE_LINES_SCRAMBLED.set(is_on);
}

/// The coins of the row and the column of the cell that is `here`, if lines are scrambled.
pub(crate) fn line_coins(step_coin: Coin, here: [Position; 2]) -> Option<[Coin; 2]> {
    let coin = |side: Side| step_coin.with(side as u64).with(here[side.other()].into());
    ARE_LINES_SCRAMBLED.get().then(|| Side::BOTH.map(coin))
}

/// Has the cells that this thread runs move vertices into every gap, whatever that costs.
///
/// That is no bug either. Real cells do it only in a graph that is large beside its changes, which few tests have time for.
pub fn fill_all_gaps(is_on: bool) {
    ARE_ALL_GAPS_FILLED.set(is_on);
}

pub(crate) fn are_all_gaps_filled() -> bool {
    ARE_ALL_GAPS_FILLED.get()
}
