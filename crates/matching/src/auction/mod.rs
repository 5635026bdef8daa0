//! A matching by an auction that never stops.

macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static V: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
        *V.get_or_init(|| std::env::var($name).map_or($default, |v| v.parse().unwrap()))
    }};
}

mod bids;
mod bound;
mod calls;
mod cell;
mod claims;
mod copies;
mod fleets;
mod job;
mod judge;
mod market;
mod messages;
mod offers;
mod places;
mod pricing;
mod publish;
mod quotas;
mod rules;
mod step;
mod totals;
mod verdicts;
mod whole;

pub use cell::AuctionCell;
