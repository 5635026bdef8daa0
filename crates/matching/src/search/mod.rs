//! Finding out which edges are worth gathering, so that solvers see augmenting paths.
//!
//! A maximal matching can be half the maximum, and a random sample of a large graph holds almost no whole path. Two
//! searches mark subgraphs that do. Both ride on the exchanges that a job has anyway, in the room that it leaves, and
//! go on from job to job. Neither changes the matching: a path is flipped by a solver, which sees all of it within one
//! job. So a mark that has gone stale costs a chance, and never a valid result.
//!
//! - [`nearby`] is cheap and follows the updates. It repairs most of what they break.
//! - [`forest`] visits all that can be reached from a free vertex, finds long paths, and proves a tight bound.
//!   [`pace`] runs it only as often as it is needed.

pub mod forest;
pub mod nearby;
mod pace;

pub use forest::Forest;
pub use nearby::Party;
pub use pace::Pace;
