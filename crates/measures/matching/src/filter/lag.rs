//! Whether readers have fallen behind the auction, by more than the differences that do not pay.

use crate::word::packed;

/// A lag of this part of the weight beyond the usual one is let be.
const TOLERATED_SHARE: u64 = 256;
/// The rest is added up from job to job, until it is this part of the weight.
const DEBT_SHARE: u64 = 16;
/// A wide pass takes as long as so many jobs. In a stream it waits for at least as many, and a lag that is gone by then needs none.
const JOBS_PER_WIDE: u64 = 8;

packed! {
    Lag {
        /// The least by which the auction has outweighed readers, since all differences were last judged.
        usual: u64,
        last: u64,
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
    /// Follows a job in which readers `lag` so far behind the auction's `weight`. If it `is_quiet`, no update waits for it.
    pub fn follow(&mut self, lag: u64, weight: u64, is_overrun: bool, is_quiet: bool) -> Option<Remedy> {
        self.usual = self.usual.min(lag);
        let (debt_max, healing) = (weight / DEBT_SHARE, self.last.saturating_sub(lag).saturating_mul(JOBS_PER_WIDE));
        let (excess, credit) = (lag - self.usual, healing.saturating_add(weight / TOLERATED_SHARE));
        let added = excess.saturating_sub(credit);
        let added =
            if is_quiet { added.saturating_mul(JOBS_PER_WIDE) } else { added.min(debt_max / JOBS_PER_WIDE + 1) };
        (self.debt, self.last) = (self.debt.saturating_add(added).saturating_sub(credit.saturating_sub(excess)), lag);
        self.is_overrun |= u8::from(is_overrun);
        match (self.debt > debt_max, self.is_overrun) {
            (false, _) => None,
            (true, 0) => {
                self.accept(lag);
                Some(Remedy::Sweep)
            }
            (true, _) => Some(Remedy::WidePass),
        }
    }

    /// Whether a `lag` is worth two more exchanges, as after a storm.
    pub fn is_great(self, lag: u64, weight: u64) -> bool {
        lag.saturating_sub(self.usual) > weight / DEBT_SHARE
    }

    pub fn is_slight(lag: u64, weight: u64) -> bool {
        lag <= weight / TOLERATED_SHARE
    }

    /// Notes that no more is to be had of the differences that make this `lag`.
    pub fn accept(&mut self, lag: u64) {
        *self = Self { usual: lag, last: lag, debt: 0, is_overrun: 0 };
    }
}
