//! The search.

mod forest;
mod pace;

pub use forest::{Forest, cover, frontier};
pub use pace::{Pace, Phase};
