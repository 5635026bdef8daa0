//! Simulated machines: many nodes in one thread, with a network, disks and a clock that a seed decides.
//!
//! A node is handed a [`Host`](roundhouse_environment::Host) like a real one's, and runs in a small tokio runtime of its own
//! whose clock is paused. The [`World`] steps those runtimes in turn and carries frames between the steps. Crashing a
//! node is dropping its runtime, and pausing it is leaving it out of the turn, so neither needs the node's consent.
//!
//! ```
//! use std::time::Duration;
//! use roundhouse_model::NodeId;
//! use roundhouse_sim_machine::World;
//!
//! let (mut world, node) = (World::new(7), NodeId(0));
//! world.start(node, |host| {
//!     let file = host.disk().create("saved").unwrap();
//!     file.append(b"kept").and(file.sync()).and(host.disk().sync_names()).unwrap();
//! });
//! world.run_for(Duration::from_secs(5));
//! world.cut_power(node);
//!
//! world.start(node, |_| {});
//! let length = world.run(node, |host| async move { host.disk().open("saved")?.len_bytes() });
//! assert_eq!(length.unwrap(), 4);
//! ```

mod disk;
mod folder;
mod network;
mod panics;
mod process;
mod world;

pub use disk::{DiskCopy, SimDisk, Trouble};
pub use network::Weather;
pub use process::Task;
pub use world::World;
