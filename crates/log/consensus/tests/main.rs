//! The log on simulated machines, and a model of its recovery rule.

#[path = "../../../testing/sim/tests/cases/mod.rs"]
mod cases;
mod group;
mod model;
