//! How a weight is stored. Counting pairs is the case in which all weights are 1, and take no memory.

use crate::word::Word;

/// `u32` in a graph with weights, and `()` in one without.
pub trait Weight: Word + Default + Send {
    const IS_STORED: bool = size_of::<Self>() > 0;

    fn new(weight: u32) -> Self;

    fn get(self) -> u32;
}

impl Weight for u32 {
    #[inline]
    fn new(weight: u32) -> Self {
        weight
    }

    #[inline]
    fn get(self) -> u32 {
        self
    }
}

impl Weight for () {
    #[inline]
    fn new(_: u32) -> Self {}

    #[inline]
    fn get(self) -> u32 {
        1
    }
}
