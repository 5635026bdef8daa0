//! Groups of log nodes on simulated machines.

#[path = "../../../sim/tests/cases/mod.rs"]
mod cases;
mod chaos;
mod disks;
mod group;
mod reads;
mod stories;
mod tally;
