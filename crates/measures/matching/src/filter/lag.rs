//! Whether readers have fallen behind the auction, by more than the differences that do not pay.

use crate::word::packed;

/// A lag of this part of the weight beyond the usual one is let be.
const TOLERATED_SHARE: u64 = 256;
/// The rest is added up from job to job, until it is this part of the weight.
const DEBT_SHARE: u64 = 16;

packed! {
    Lag {
        /// The least by which the auction has outweighed readers, since all differences were last judged.
        usual: u64,
        debt: u64,
        /// Whether a pass has been too small since then.
        is_overrun: u8,
    }
}

#[derive(PartialEq)]
pub enum Remedy {
    /// Sleepers have come to pay without a touch.
    Sweep,
    WidePass,
}

impl Lag {
    /// Follows a job in which readers `lag` so far behind the auction's `weight`.
    pub fn follow(&mut self, lag: u64, weight: u64, is_overrun: bool) -> Option<Remedy> {
        self.usual = self.usual.min(lag);
        self.debt = self.debt.saturating_add(lag - self.usual).saturating_sub(weight / super::knob("TOL", TOLERATED_SHARE));
        self.is_overrun |= u8::from(is_overrun);
        match (self.debt > weight / super::knob("DEBT", DEBT_SHARE), self.is_overrun) {
            (false, _) => None,
            (true, 0) => {
                self.accept(lag);
                Some(Remedy::Sweep)
            }
            (true, _) => Some(Remedy::WidePass),
        }
    }

    pub fn is_slight(lag: u64, weight: u64) -> bool {
        lag <= weight / TOLERATED_SHARE
    }

    /// Notes that no more is to be had of the differences that make this `lag`.
    pub fn accept(&mut self, lag: u64) {
        *self = Self { usual: lag, debt: 0, is_overrun: 0 };
    }
}
