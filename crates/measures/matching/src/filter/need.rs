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
}

impl Sample {
    /// The switch cost to go on with, if the one of so many `hundredths` is too high.
    pub fn lower(&self, hundredths: u64) -> Option<u64> {
        let count = self.count.max(1);
        // The differences that pay gain at least the lag, less the switch cost for each that there is.
        let is_sure = hundredths / 100 <= self.lag.saturating_sub(self.shortfall) / count / 2;
        let is_likely = self.gain.saturating_mul(count.div_ceil(self.size)) >= self.shortfall;
        (!is_sure && !is_likely).then(|| (hundredths / 200).min(self.lag / count) * 100)
    }
}
