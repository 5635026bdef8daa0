//! How far one score may be off. A ranking keeps that in the last bits of the score, which rounding has left empty.

/// A margin has so many bits.
pub(crate) const BITS: u32 = 10;

/// Half of them are its exponent, so it is rounded up by 3% at most.
const DROPPED_BITS: u32 = 52 - BITS / 2;

/// The code of 2^-32, were there no others below it.
const LEAST: u64 = (1023 - 32) << (BITS / 2);

/// Zero if a score has no margin of its own. The error bound of its result then holds for it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Margin(u64);

impl Margin {
    pub const NONE: Self = Self(0);

    /// One that is no less than `size`.
    pub fn new(size: f64) -> Self {
        let code = size.to_bits().div_ceil(1 << DROPPED_BITS).saturating_sub(LEAST).max(1);
        Self(if size > 0.0 && code < 1 << BITS { code } else { 0 })
    }

    /// Parts a `marked` score from its margin.
    #[inline]
    pub fn split(marked: f64) -> (f64, Self) {
        (f64::from_bits(marked.to_bits() >> BITS << BITS), Self(marked.to_bits() % (1 << BITS)))
    }

    /// A rounded `score` with this in it.
    #[inline]
    pub fn mark(self, score: f64) -> f64 {
        f64::from_bits(score.to_bits() | self.0)
    }

    /// Its size in a result with this `error_bound`.
    pub fn within(self, error_bound: f64) -> f64 {
        if self.0 == 0 { error_bound } else { f64::from_bits((self.0 + LEAST) << DROPPED_BITS).min(error_bound) }
    }
}

#[cfg(test)]
mod tests {
    use super::Margin;

    #[test]
    fn a_margin_is_rounded_up_a_little_and_leaves_its_score() {
        for size in (0..200).map(|step| 0.9f64.powi(step) * 0.95) {
            let (score, margin) = Margin::split(Margin::new(size).mark(0.375));
            assert!(score == 0.375 && (size..size * 1.032).contains(&margin.within(1.0)), "{size}");
        }
        assert_eq!([0.0, 7.0, f64::NAN].map(|size| Margin::new(size).within(0.5)), [0.5; 3]);
    }
}
