//! Whether P4 needs a lower switch cost, when there are too many differences to judge them all and see.
//!
//! To judge them all at a cost that next to none pays takes hundreds of exchanges. So a turn of singles, with the pass after it,
//! is taken as a sample.

/// What such a sample has shown. All are weights or counts of the whole grid.
pub struct Sample {
    /// What readers still lack for P4, and what they lack of the auction's weight.
    pub shortfall: u64,
    pub lag: u64,
    /// The loads that may have a difference.
    pub count: u64,
    /// How many of those it had room for, and what readers have gained by it.
    pub size: u64,
    pub gain: u64,
    /// Whether a wide pass has judged the chains, which the sample cannot see.
    pub has_widened: bool,
}

impl Sample {
    /// The switch cost to go on with, if the one of so many `hundredths` is too high.
    pub fn lower(&self, hundredths: u64) -> Option<u64> {
        let count = self.count.max(1);
        // The differences that pay gain at least the lag, less the switch cost for each that there is.
        let is_sure = hundredths / 100 <= self.lag.saturating_sub(self.shortfall) / count;
        let is_likely = self.gain.saturating_mul(count.div_ceil(self.size)) >= self.shortfall;
        let chains_may_pay = !self.has_widened && hundredths / 100 <= 2 * self.lag / count;
        (!is_sure && !is_likely && !chains_may_pay).then(|| (hundredths / 200).min(self.lag / count) * 100)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No single pair of a ring pays by itself, so the sample has gained nothing.
    #[test]
    fn rings_that_pay_the_switch_cost_and_are_enough_keep_it() {
        let rings =
            Sample { shortfall: 43 * 40_000, lag: 200 * 40_000, count: 40_000, size: 1000, gain: 0, has_widened: true };
        assert_eq!([150, 500].map(|cost| rings.lower(100 * cost)), [None, Some(200 * 100)]);
        let unjudged = Sample { has_widened: false, ..rings };
        assert_eq!([&unjudged, &rings].map(|it| it.lower(100 * 300)), [None, Some(150 * 100)]);
    }
}
