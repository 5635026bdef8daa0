//! Groups of log nodes on simulated machines.

mod chaos;
mod disks;
mod group;
mod reads;
mod stories;
mod tally;
