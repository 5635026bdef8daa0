//! The only source of randomness that may reach a result.

/// The output of splitmix64 for the state `x`. The contract's digests are built from it.
#[inline]
pub fn mix(mut x: u64) -> u64 {
    x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// Shared randomness: a keyed hash, so every cell and every replay sees the same toss for the same item.
///
/// A coin has no state to advance. Narrow it with [`Coin::with`], as in `Coin::new(seed).with(batch).with(round)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coin(u64);

impl Coin {
    /// The cluster's coin.
    pub fn new(seed: u64) -> Self {
        Self(mix(seed))
    }

    /// An independent coin for one purpose, batch or round.
    #[inline]
    pub fn with(self, key: u64) -> Self {
        Self(mix(self.toss(key)))
    }

    /// Sixty-four random bits for `item`.
    #[inline]
    pub fn toss(self, item: u64) -> u64 {
        mix(self.0 ^ item)
    }

    /// A random number below `bound` for `item`.
    #[inline]
    pub fn below(self, item: u64, bound: u64) -> u64 {
        ((u128::from(self.toss(item)) * u128::from(bound)) >> 64) as u64
    }
}
