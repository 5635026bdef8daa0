//! Amounts of weight in two bytes.

use bytemuck::{Pod, Zeroable};
use roundhouse_model::Update;

use crate::weight::Weight;

/// Prices are counted in so many parts of one unit of weight.
pub const UNIT: u64 = 256;
const MANTISSA_BITS: u32 = 10;

/// Prices go to another grid in 32 bits each, which count so many parts.
pub const fn exported_unit<W: Weight>() -> u64 {
    if W::IS_STORED { UNIT } else { 1 }
}

/// An unclaimed `pair` for another grid. It has no owner, so its ends' prices travel in that place, in the [`exported_unit`].
pub fn priced(pair: Update, prices: [u64; 2]) -> Update {
    let [left, right] = prices.map(|price| price.min(u32::MAX.into()));
    Update { owner: (left << 32) | right, ..pair }
}

/// An amount between zero and a few times the greatest weight, to one part in a thousand. Codes order as amounts do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct Money(pub u16);

impl Money {
    pub const ZERO: Self = Self(0);

    /// The least that is no less than `parts`.
    #[inline]
    pub fn at_least(parts: u64) -> Self {
        let shift = (u64::BITS - parts.leading_zeros()).saturating_sub(MANTISSA_BITS + 1);
        Self(((u64::from(shift) << MANTISSA_BITS) + ((parts + (1 << shift) - 1) >> shift)) as u16)
    }

    #[inline]
    pub fn parts(self) -> u64 {
        let shift = (u64::from(self.0) >> MANTISSA_BITS).saturating_sub(1);
        (u64::from(self.0) - (shift << MANTISSA_BITS)) << shift
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_amount_is_rounded_up_by_a_thousandth_at_most() {
        for parts in (0..5000).chain((0..45).flat_map(|bit| [(1 << bit) - 1, 1 << bit, (1 << bit) + 1])) {
            let money = Money::at_least(parts);
            assert!((parts..=parts + parts / 1024).contains(&money.parts()), "{parts}");
            assert_eq!(Money::at_least(money.parts()), money);
        }
    }
}
