//! The matching on a grid in lockstep, against a sequential model.

#[path = "../../sim/tests/cases/mod.rs"]
mod cases;
mod common;
#[cfg(feature = "planted-bugs")]
mod planted;
mod promises;
mod quality;
mod room;
mod rounds;
