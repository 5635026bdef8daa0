//! A vertex's weight in one byte. `search::prices` says what it is for.

use crate::layout::Side;
use crate::word::packed;

const STEPS_PER_OCTAVE: u8 = 4;
/// The price of a weight of one.
const PAR: u8 = 176;
/// A price this far above [`PAR`] shows a surplus. No edge is worth over one, so all its neighbours are as far below.
const SURPLUS_STEPS: u8 = 32;
/// Less a little, as prices overshoot and grow stale.
const SCARCE_STEPS: u8 = 30;
/// The bits of an `f32` grow by this much with each step, if the mantissa is taken for the rest of the logarithm.
///
/// That is off by a tenth of an octave at most. Unlike the library's logarithm, it is the same on every machine.
const BITS_PER_STEP: i32 = (1 << 23) / STEPS_PER_OCTAVE as i32;
const BITS_OF_ONE: i32 = 1f32.to_bits() as i32;

packed! {
    /// The logarithm of a weight, or 0 if that is not known. The higher it is, the fewer options the vertex has.
    ///
    /// It ends at a weight of a million, which is where those that can never all be matched pile up.
    Price { steps: u8 }
}

packed! {
    /// What a cell has heard of the prices at one vertex.
    Prices {
        own: Price,
        /// Means nothing while the vertex is free.
        mate: Price,
    }
}

impl Price {
    pub fn is_known(self) -> bool {
        self.steps > 0
    }

    #[inline]
    pub fn is_surplus(self) -> bool {
        self.steps >= PAR + SURPLUS_STEPS
    }

    #[inline]
    pub fn is_scarce(self) -> bool {
        self.is_known() && self.steps <= PAR - SCARCE_STEPS
    }

    /// Whether a vertex of `side` is left out of the cover of [`search::surplus`](crate::search::surplus).
    #[inline]
    pub fn is_out_of_cover(self, side: Side) -> bool {
        if side == Side::Left { self.is_surplus() } else { !self.is_scarce() }
    }

    /// How many options the vertex has, as a logarithm in the same steps.
    #[inline]
    pub fn plenty(self) -> u8 {
        !self.steps
    }

    /// The price that has this [plenty](Self::plenty).
    pub fn of_plenty(plenty: u8) -> Self {
        Self { steps: !plenty }
    }

    /// What the price would be if it knew of nothing but the vertex's `degree`.
    pub fn of_degree(degree: usize) -> Self {
        Self::default().moved_towards(degree as f32, 1.0, 0)
    }

    /// The weight. An unknown one counts for nothing.
    #[inline]
    pub fn weight(self) -> f32 {
        let bits = BITS_OF_ONE + (i32::from(self.steps) - i32::from(PAR)) * BITS_PER_STEP;
        f32::from_bits(if self.is_known() { bits as u32 } else { 0 })
    }

    /// The price after going `times` as far as to the weight 1 / `sum`, or just there if this one is unknown.
    ///
    /// `luck` rounds it, so that many small moves add up.
    pub fn moved_towards(self, sum: f32, times: f32, luck: u8) -> Self {
        if sum == 0.0 {
            return if self.is_known() { self } else { Self { steps: PAR } };
        }
        let old = f32::from(self.steps);
        let aim = f32::from(PAR) - (sum.to_bits() as i32 - BITS_OF_ONE) as f32 / BITS_PER_STEP as f32;
        let new = if self.is_known() { old + times * (aim - old) } else { aim };
        Self { steps: ((new + f32::from(luck) / 256.0) as u8).max(1) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_price_is_one_over_the_sum_as_far_as_a_byte_goes() {
        for sum in [1e-5, 0.3, 1.0, 7.0, 1e12] {
            let product = sum * Price::default().moved_towards(sum, 1.5, 128).weight();
            assert!((0.85..1.3).contains(&product), "{sum}: {product}");
        }
        let ends = [1e-30, f32::MAX].map(|sum| Price::default().moved_towards(sum, 1.5, 0).steps);
        assert_eq!(ends, [u8::MAX, 1]);
    }
}
