//! A replicated state machine that is safe against old, empty and damaged disks.

mod log;
mod state_machine;
mod status;

pub use log::{COMMAND_BYTES_MAX, Log, Settings, Storage};
pub use state_machine::StateMachine;
pub use status::{Failure, Status, Unreadable};
