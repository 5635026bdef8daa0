//! Whole clusters on simulated machines.

mod cases;
mod clocks;
mod closes;
mod dead_log_node;
mod degraded;
mod disks;
mod feed_memory;
mod floods;
mod forced;
mod graphs;
mod growth;
mod half_dead;
mod head_start;
mod large;
mod late_machines;
mod lost_leader;
mod majority;
mod members;
mod narrowing;
mod open_batch;
#[cfg(feature = "planted-bugs")]
mod planted;
mod races;
mod rest;
mod salvage;
mod scale;
mod seeds;
mod stalls;
mod status;
mod stories;
mod text_ids;
mod turns;
mod voters;
mod zones;
