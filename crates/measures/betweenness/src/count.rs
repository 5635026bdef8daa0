//! Numbers of shortest paths. A 600 by 600 grid has more between its corners than an `f64` can hold.

use std::ops::{Add, AddAssign, Mul};

use bytemuck::{Pod, Zeroable};

/// 2^128, 2^256 and their inverses. Scaling by them is exact.
const HIGH: f64 = f64::from_bits((1023 + 128) << 52);
const LOW: f64 = 1.0 / HIGH;
const STEP: f64 = HIGH * HIGH;

/// `mantissa` × 2^(256 × `scale`), with the mantissa between 2^-128 and 2^128.
///
/// Only the four exactly rounded operations are used, so every CPU gets the same bits.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(crate) struct Count {
    mantissa: f64,
    scale: i32,
}

impl Count {
    pub const ZERO: Self = Self { mantissa: 0.0, scale: i32::MIN / 4 };
    pub const ONE: Self = Self { mantissa: 1.0, scale: 0 };

    #[inline]
    fn new(mantissa: f64, scale: i32) -> Self {
        match mantissa {
            LOW..HIGH => Self { mantissa, scale },
            0.0 => Self::ZERO,
            HIGH.. => Self { mantissa: mantissa / STEP, scale: scale + 1 },
            _ => Self { mantissa: mantissa * STEP, scale: scale - 1 },
        }
    }

    /// The share that this is of `whole`.
    #[inline]
    pub fn share_of(self, whole: Self) -> f64 {
        Self::new(self.mantissa / whole.mantissa, self.scale - whole.scale).to_f64()
    }

    /// Itself, unless it is 2^128 or more.
    pub fn or_infinite(self) -> f64 {
        if self.scale > 0 { f64::INFINITY } else { self.to_f64() }
    }

    /// A number that is known to be below 2^128. One below 2^-128 becomes zero.
    #[inline]
    fn to_f64(self) -> f64 {
        debug_assert!(self.scale <= 0);
        if self.scale == 0 { self.mantissa } else { 0.0 }
    }
}

impl Add for Count {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        let (large, small) = if self.scale >= other.scale { (self, other) } else { (other, self) };
        match large.scale - small.scale {
            0 => Self::new(large.mantissa + small.mantissa, large.scale),
            1 => Self::new(large.mantissa + small.mantissa / STEP, large.scale),
            _ => large,
        }
    }
}

impl AddAssign for Count {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Mul for Count {
    type Output = Self;

    #[inline]
    fn mul(self, other: Self) -> Self {
        Self::new(self.mantissa * other.mantissa, self.scale + other.scale)
    }
}

#[cfg(test)]
mod tests {
    use super::Count;

    #[test]
    fn shares_stay_right_far_beyond_f64() {
        let mut count = Count::ONE;
        for _ in 0..5_000 {
            let tripled = count + count + count + Count::ZERO;
            assert!((count.share_of(tripled) - 1.0 / 3.0).abs() < 1e-15);
            count = tripled;
        }
        assert_eq!(Count::ONE.share_of(count), 0.0);
        assert_eq!((count * Count::ZERO).to_f64(), 0.0);
    }
}
