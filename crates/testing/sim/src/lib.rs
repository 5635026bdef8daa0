//! The whole cluster on simulated machines, under seeded load and faults, with a checker for each promise.
//!
//! The nodes are the production code, down to the HTTP routes. Only the machines under them are fake. Clients write and
//! read while nodes fail, and all that they send and get back goes into a [`Record`]. Then the faults end, the
//! cluster must heal, and each promise of the contract is checked against that record. One seed decides everything, so
//! a failure is replayed by its seed alone:
//!
//! ```text
//! cargo run -p roundhouse-sim -- --seed 17 --verbose
//! ```
//!
//! A [`Simulation`] can also be led by hand, to tell one particular story.
//!
//! ```
//! use roundhouse_model::{NodeId, Update};
//! use roundhouse_plan::Cluster;
//! use roundhouse_sim::Simulation;
//!
//! let mut sim = Simulation::start(&Cluster::of_size(3), 1);
//! let receipt = sim.save(vec![Update::insert(12, 40)]);
//! sim.machines.world.cut_power(NodeId(0));
//! assert_eq!(sim.summary_through(receipt.batch).size, 1);
//! sim.finish().expect("every promise is kept");
//! ```

mod checkers;
mod clients;
mod faults;
mod http;
mod layouts;
mod lives;
mod machines;
mod operator;
mod pick;
mod record;
mod scenario;
mod simulation;
mod snapshots;
mod stalls;
mod sweep;
mod tenants;

pub use checkers::{Broken, Promise};
pub use http::Reply;
pub use layouts::Layouts;
pub use lives::run_with_undrops;
pub use machines::Machines;
pub use operator::Change;
pub use record::{
    Answer, Ask, Content, Edges, Exchange, Health, Mate, Moment, Outcome, Reason, Receipt, Record, Request, Score,
    ShownEdge, Summary, Top, Vertex, What, When,
};
pub use scenario::Scenario;
pub use simulation::{Report, Simulation};
pub use snapshots::Snapshot;
pub use stalls::{run_with_gap_limit, run_with_gap_limit_and};
pub use sweep::{Failure, sweep};
