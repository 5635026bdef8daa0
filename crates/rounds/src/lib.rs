//! What a measure is: a grid of deterministic cells that exchange messages in rounds.
//!
//! A *job* takes a measure from one published batch to the next. Each cell is handed the job's updates, and then all
//! cells step together, each sending one message to each of its peers, until all say in the same round that they are
//! done. A cell has no clock, socket or file, so a message's bytes follow from its name (batch, round, from, to). That
//! is what lets the runtime run a cell twice, lose it, or replay it, without any two copies agreeing on anything.
//!
//! [`Lockstep`] runs a whole grid in one process. It is the meaning that the distributed runtime must reproduce.

mod lockstep;
mod measure;
mod view;

pub use lockstep::{JobReport, Lockstep};
pub use measure::{Cell, Measure, Moment, Outcome, Ramp, Setup, Step};
pub use view::{Change, Key, View};
