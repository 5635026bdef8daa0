//! What the connectors that feed graphs share.

mod backlog;
// The tests of these modules need no Kafka client.
#[cfg(any(feature = "kafka", test))]
mod debezium_decimals;
mod feed;
mod groups;
#[cfg(any(feature = "kafka", test))]
pub mod keys;
#[cfg(any(feature = "kafka", test))]
pub mod records;
mod rejects;
#[cfg(any(feature = "kafka", test))]
pub mod scratch;
#[cfg(any(feature = "kafka", test))]
pub mod table;

use std::time::Duration;

#[cfg(feature = "kafka")]
pub use feed::Rewound;
pub use feed::{Feed, Place};
pub use groups::{Groups, STOP_EVERY};
pub use rejects::{RejectFlags, Rejects};

/// How often an idle connector saves its position or, if that has not moved, checks that it has not been replaced.
pub const IDLE_TICK: Duration = Duration::from_secs(1);
