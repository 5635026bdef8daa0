//! Groups of log nodes on simulated machines.

mod chaos;
mod disks;
mod reads;
mod rig;
mod stories;
mod tally;
mod twice;
