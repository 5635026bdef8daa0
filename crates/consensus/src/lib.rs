//! A replicated state machine that is safe against old, empty and damaged disks.

mod contacts;
mod copy;
mod election;
mod life;
mod log;
mod messages;
mod node;
mod observe;
#[cfg(feature = "planted-bugs")]
pub mod planted;
mod raft;
mod recovery;
mod replace;
mod serve;
mod state_machine;
mod status;
mod store;
mod timing;
mod types;

pub use log::{COMMAND_BYTES_MAX, Log, Settings};
pub use recovery::rule;
pub use state_machine::StateMachine;
pub use status::{Failure, Status, Unreadable};
