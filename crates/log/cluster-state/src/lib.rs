//! The state that the log replicates, and the decisions that its leader makes.
//!
//! Whatever depends on time or luck is decided once, by the leader, and written down as an [`Entry`]. Every log node
//! applies the same entries to its [`ClusterState`], which gives requests their receipts, cuts them into batches, reserves
//! room for them, and records what is published and who does which work. Nothing here has a clock, a socket or a file.
//!
//! The leader's decisions ([`leader`]) may be late, stale or repeated. Safety rests only on what the cluster state checks as
//! it applies them.
//!
//! ```
//! use roundhouse_cluster_state::{Answer, Closing, Command, Entry, ClusterState, Timestamp};
//! use roundhouse_model::Batch;
//! use roundhouse_plan::{Cluster, Plan};
//! use roundhouse_rounds::Outcome;
//!
//! let empty = Outcome::default();
//! let mut cluster_state = ClusterState::new(&Plan::new(&Cluster::of_size(3))?, &[empty]);
//! let close = Entry { stamp: Timestamp::default(), command: Command::Close(Closing::default()) };
//! assert_eq!(cluster_state.apply(1, &close), Answer::Closed(Ok(Batch(1))));
//! # Ok::<(), roundhouse_plan::PlanError>(())
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod admission;
mod archives;
mod batches;
mod cluster_state;
mod entry;
mod graphs;
pub mod leader;
mod limits;
mod memory;
mod placement;
mod recovery;
mod retention;
mod totals;
mod upgrade;

pub use admission::precedence::{Precedence, key as retry_key};
pub use admission::{Obstacle, Verdict};
pub use archives::ARCHIVES_MAX;
pub use cluster_state::{ClusterState, Standing};
pub use entry::{Answer, Closing, Command, Entry, Timestamp};
pub use graphs::catalogue::{FirstPlacement, NewGraph};
pub use graphs::farewell::Farewell;
pub use graphs::migration::MigrationPlan;
pub use limits::{DIAGONAL_UPDATES_MAX, Limits, REQUESTS_PER_ENTRY_MAX};
pub use memory::outgrowing::BeforeClose;
pub use memory::resize::Resized;
pub use placement::fences::Fences;
pub use placement::member::{Assignment, Task};
pub use placement::{Membership, Move};
pub use recovery::{AdoptedNeed, Base, Draft, Fit, Form, Recovery, Remains, Revival, Salvageable, keep_one_side};
pub use retention::carry::{Carrier, Carriers, CarryPlan, CarryRead};
pub use retention::trail::{Mark, Stretch};
