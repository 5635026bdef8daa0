//! Samples that are spread evenly, and so err less than independent ones.

use roundhouse_model::Coin;

/// Every number below a count once, from a random start, in steps of the golden ratio. So any first few are spread evenly.
#[derive(Clone, Copy)]
pub(super) struct Spread {
    count: u64,
    start: u64,
    step: u64,
}

impl Spread {
    pub fn new(count: u64, coin: Coin) -> Self {
        let shares_no_factor = |&step: &u64| {
            std::iter::successors(Some((count, step)), |&(a, b)| (b > 0).then(|| (b, a % b))).any(|(a, _)| a == 1)
        };
        let step = (count * 618_034 / 1_000_000..).find(shares_no_factor).expect("one less than the count shares none");
        Self { count, start: coin.below(0, count), step }
    }

    /// After the last number they begin again.
    pub fn at(self, at: u64) -> u32 {
        ((self.start + at % self.count * self.step) % self.count) as u32
    }

    pub fn all(self) -> impl Iterator<Item = u32> {
        (0..self.count).map(move |at| self.at(at))
    }
}
