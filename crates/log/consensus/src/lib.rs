//! A replicated state machine that is safe against old, empty and damaged disks.
//!
//! openraft orders the commands. This crate adds what it leaves to its user: files with checksums, a network on the
//! [`Host`](roundhouse_environment::Host), a bound on memory, and above all the [`rule`] by which a starting node regains its
//! say. A command that was answered is never lost, provided that only a minority loses its disks between two moments at
//! which the leader sees no voter [lagging](Status::lagging). The same code runs on real and on simulated machines.
//!
//! ```
//! use roundhouse_consensus::{Log, Settings, StateMachine};
//! use roundhouse_model::NodeId;
//! use roundhouse_sim_machine::World;
//!
//! #[derive(serde::Serialize, serde::Deserialize)]
//! struct Sum(u64);
//!
//! impl StateMachine for Sum {
//!     type Command = u64;
//!     type Answer = u64;
//!     fn apply(&mut self, _index: u64, term: &u64) -> u64 { self.0 += term; self.0 }
//!     fn cut_point(&self) -> u64 { 0 }
//!     fn cut(&self) -> u64 { 0 }
//! }
//!
//! let (mut world, node) = (World::new(1), NodeId(0));
//! for expected in [5, 10] {
//!     let (first_voters, later_nodes) = (vec![node], Vec::new());
//!     let settings = Settings { first_voters, later_nodes, listing: Default::default(), generation: Default::default(), buffer_bytes: 2 << 20 };
//!     let log = world.start(node, |host| Log::start(host, settings, Sum(0)));
//!     let sum = world.run(node, |_| async move {
//!         log.status().wait_for(|status| status.is_leading).await.unwrap();
//!         log.propose(5).await
//!     });
//!     assert_eq!(sum, Ok(expected));
//!     world.cut_power(node);
//! }
//! ```
//!
//! To read the code, start at `life`, which takes a node from opening its disk (`copy`, on `store`) through `recovery`
//! to running openraft (`raft`, `serve`, `election`).
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod applied;
mod contacts;
mod copy;
mod election;
mod fence;
mod fitness;
mod forks;
mod history;
mod incarnations;
mod life;
mod log;
mod loyalty;
mod messages;
mod node;
mod observe;
mod outgrown;
mod pieces;
#[cfg(feature = "planted-bugs")]
pub mod planted;
mod proofs;
mod raft;
mod recovery;
mod replace;
mod serve;
mod settings;
mod state_machine;
mod status;
mod store;
mod term;
mod timing;
mod transfer;
mod types;
mod witness;

pub use copy::offline::{JoinedLog, StoredLog};
pub use log::Log;
pub use messages::{Sighting, decoders};
pub use recovery::rule;
pub use recovery::search::answer_searches;
pub use serve::until_called;
pub use settings::{Listing, Settings};
pub use state_machine::StateMachine;
pub use status::{Failure, Frailty, Obstacle, Status, Unreadable};
pub use types::COMMAND_BYTES_MAX;
pub use witness::{keep_sightings, read_note, write_note};
