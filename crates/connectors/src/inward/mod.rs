//! What the connectors that feed graphs share.

mod backlog;
mod feed;
mod groups;
// The tests of these two need no Kafka client.
#[cfg(any(feature = "kafka", test))]
pub mod keys;
#[cfg(any(feature = "kafka", test))]
pub mod records;
mod rejects;

use std::time::Duration;

pub use feed::{Feed, Place};
pub use groups::Groups;
pub use rejects::{RejectFlags, Rejects};

/// How often an idle connector saves its position or, if that has not moved, checks that it has not been replaced.
pub const IDLE_TICK: Duration = Duration::from_secs(1);
