//! What the leader decides from the ledger, the time and the nodes' pulses.

mod health;
mod pace;
mod placement;
mod roll;
mod rosters;
mod stragglers;
mod survey;
mod waiters;

pub use pace::{Pace, Turn};
pub use roll::Roll;
pub use survey::Survey;
pub use waiters::Waiters;
