//! A cluster's configuration, and all that follows from it alone: roles, grids, the first placement and memory.
//!
//! Every node reads the same [`Cluster`] and works out the same [`Plan`], so they agree before they have ever spoken.
//!
//! ```
//! use roundhouse_model::Grid;
//! use roundhouse_plan::{Cluster, MATCHING, Plan};
//!
//! let plan = Plan::new(&Cluster::of_size(128))?;
//! assert_eq!(plan.setup(MATCHING).grid, Grid::new(7, 7));
//! assert_eq!(plan.policy(MATCHING).copies, 2);
//! assert_eq!(plan.log_nodes().len(), 3);
//! # Ok::<(), roundhouse_plan::PlanError>(())
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod budget;
mod cluster;
mod hosts;
mod migration_plan;
mod plan;
mod policy;
mod seating;
mod second_replica;
mod shape;
mod target;
mod voters;
mod zones;

pub use cluster::{Cluster, NodeConfig, Pending, PlanError, computer_of};
pub use plan::{BETWEENNESS, MATCHING, Plan, REPLICAS};
pub use policy::Policy;
pub use second_replica::{GAINING_PERCENT_MAX, SecondReplica};
pub use target::{Demand, Room, Target};
pub use voters::{Electorate, choose_standbys};
