//! Marks the numbers that are still being measured.
#![allow(clippy::unnecessary_cast)]

macro_rules! knob {
    ($name:literal, $value:expr) => {
        std::convert::identity($value as f64) as f32
    };
}
pub(crate) use knob;
