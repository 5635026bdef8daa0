//! What the leader decides from the cluster state, the time and the nodes' heartbeats. None of it is replicated.
//!
//! The [`Roll`] remembers what each node last said, and who has been behind for long. A [`Survey`] lays that beside
//! the cluster state at one moment. From it follow the cluster's health, the checkpoints that are stable, and the moves of work
//! between nodes. Apart from those, [`Pace`] says when a batch closes, [`Intake`] how much it takes, and [`Waiters`] which refused
//! request goes first. [`Waits`] knows how long updates have waited for their results, and
//! [`DiskWatch`] what the disks have room for.

mod crowd;
mod demand;
mod disks;
mod freeing;
mod growth;
mod health;
mod intake;
pub(crate) mod pace;
mod placement;
mod prospects;
mod roll;
mod rosters;
mod spread;
mod stragglers;
mod survey;
mod trailing;
mod waiters;
mod waits;

pub use disks::watch::DiskWatch;
pub use freeing::FreeingWaits;
pub use growth::{Candidate, Layouts, Reason, Refused};
pub use intake::{Intake, Passage};
pub use pace::{Pace, Turn};
pub use placement::repacking::Shift;
pub use prospects::{Finding, Hindrance, Prospect, Question, Setbacks};
pub use roll::Roll;
pub use survey::Survey;
pub use waiters::Waiters;
pub use waits::Waits;
