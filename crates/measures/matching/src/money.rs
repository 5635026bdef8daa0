//! Amounts of weight in two bytes, and the logarithm and exponential that prices need.
//!
//! The library's `ln` and `exp` may differ between machines, which would break a replay. Ours use only the operations
//! that IEEE 754 defines exactly.

use bytemuck::{Pod, Zeroable};

/// Exact amounts are counted in parts of one unit of weight.
pub const PARTS: u64 = 4096;
const MANTISSA_BITS: u32 = 10;

/// An amount between zero and a few times the greatest weight, to one part in a thousand. Codes order as amounts do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct Money(pub u16);

impl Money {
    pub const ZERO: Self = Self(0);
    /// The least amount that is not zero.
    pub const LEAST: Self = Self(1);

    /// The least that is no less than `parts`.
    #[inline]
    pub fn at_least(parts: u64) -> Self {
        let shift = (u64::BITS - parts.leading_zeros()).saturating_sub(MANTISSA_BITS + 1);
        Self(((u64::from(shift) << MANTISSA_BITS) + ((parts + (1 << shift) - 1) >> shift)) as u16)
    }

    /// One of the two nearest to `amount`. `luck` decides, so that changes too small to be stored still add up.
    #[inline]
    pub fn near(amount: f32, luck: u8) -> Self {
        let parts = amount.clamp(0.0, 1e10) * PARTS as f32;
        let above = Self::at_least(parts as u64 + 1);
        let below = Self(above.0 - 1);
        let share = (parts - below.parts() as f32) / (above.parts() - below.parts()) as f32;
        if f32::from(luck) < share * 256.0 { above } else { below }
    }

    #[inline]
    pub fn parts(self) -> u64 {
        let shift = (u64::from(self.0) >> MANTISSA_BITS).saturating_sub(1);
        (u64::from(self.0) - (shift << MANTISSA_BITS)) << shift
    }

    /// The amount as a reader sees it. The least only says that a price is known, and means zero.
    pub fn shown(self) -> f64 {
        if self == Self::LEAST { 0.0 } else { self.amount().into() }
    }

    #[inline]
    pub fn amount(self) -> f32 {
        // The code is a float's exponent and mantissa, but for the smallest amounts, which have no leading one.
        let normal = f32::from_bits((u32::from(self.0) << (23 - MANTISSA_BITS)) + ((127 - 3) << 23));
        if self.0 >> MANTISSA_BITS > 0 { normal } else { f32::from(self.0) / PARTS as f32 }
    }
}

/// Two to the power of `x`, within 0.4%. It levels off beyond 60 either way.
#[inline]
pub fn exp2(x: f32) -> f32 {
    let shifted = x.clamp(-60.0, 60.0) + 127.0;
    let whole = shifted as i32;
    let rest = shifted - whole as f32;
    f32::from_bits((whole << 23) as u32) * (1.0 + rest * (0.6565 + 0.3435 * rest))
}

/// The logarithm of a positive `x` to base two, within 0.01.
#[inline]
pub fn log2(x: f32) -> f32 {
    let rest = (x.to_bits() & ((1 << 23) - 1)) as f32 / (1 << 23) as f32;
    (x.to_bits() >> 23) as f32 - 127.0 + rest * (1.3466 - 0.3466 * rest)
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
            assert_eq!(money.amount(), money.parts() as f32 / PARTS as f32);
        }
    }

    #[test]
    fn rounding_by_luck_is_right_on_average() {
        let mean = (0..=255).map(|luck| Money::near(1000.1, luck).amount()).sum::<f32>() / 256.0;
        assert!((mean - 1000.1).abs() < 0.01, "{mean}");
    }

    #[test]
    fn the_logarithm_and_the_exponential_are_close() {
        for x in (-500..500).map(|tenths| tenths as f32 / 10.0) {
            assert!((exp2(x) / x.exp2() - 1.0).abs() < 0.004 && (log2(x.exp2()) - x).abs() < 0.01, "{x}");
        }
    }
}
