//! The handle through which a node uses the log.

use std::path::PathBuf;
use std::sync::Arc;

use roundhouse_host::Host;
use roundhouse_model::NodeId;
use tokio::sync::watch;

use crate::{Failure, StateMachine, Status, Unreadable};

/// The largest encoded command. Proposing a larger one is a bug.
pub const COMMAND_BYTES_MAX: usize = 3 << 20;

/// Where a node keeps its copy of the log.
#[derive(Clone, Debug)]
pub enum Storage {
    /// In raft-engine, in a folder of its own.
    RaftEngine(PathBuf),
    /// In files named `log-*` on the host's disk, which the simulation can fake.
    HostDisk,
}

/// How a node starts its part of the log.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Where it keeps its copy.
    pub storage: Storage,
    /// The voters that the group began with, the same on every node for ever. A node not among them waits to be added.
    pub first_voters: Vec<NodeId>,
    /// An operator's word that this disk is to be trusted without asking the other voters. It may lose saved data.
    pub force_recovery: bool,
}

/// One node's handle on the log. Clones share everything.
pub struct Log<M>(Arc<M>);

impl<M> Clone for Log<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

#[allow(unused_variables)]
impl<M: StateMachine> Log<M> {
    /// Starts this node's part of a log whose state before any command is `first_state`. Trouble shows in the status.
    pub fn start(host: Host, settings: Settings, first_state: M) -> Self {
        Self(Arc::new(first_state))
    }

    /// Appends `command`, and answers once a majority has synced it and this node has applied it.
    pub async fn propose(&self, command: M::Command) -> Result<M::Answer, Failure> {
        unimplemented!()
    }

    /// Returns once this node's state holds everything that was committed before the call. Only the leader can.
    pub async fn confirm(&self) -> Result<(), Failure> {
        unimplemented!()
    }

    /// Looks at the state. It holds only committed commands, but goes back to the cut if the node must start over.
    pub fn read<T>(&self, look: impl FnOnce(&M) -> T) -> T {
        look(&self.0)
    }

    /// Follows the index of the last entry applied.
    pub fn applied(&self) -> watch::Receiver<u64> {
        unimplemented!()
    }

    /// The command of an applied entry, or `None` if the log wrote that entry for itself.
    pub async fn command(&self, index: u64) -> Result<Option<Arc<M::Command>>, Unreadable> {
        unimplemented!()
    }

    /// Follows this node's view of the log.
    pub fn status(&self) -> watch::Receiver<Status> {
        unimplemented!()
    }

    /// Has the running node `new`, which has never voted, take the place of `old`. Safe to repeat. Only the leader can.
    pub async fn replace_voter(&self, old: NodeId, new: NodeId) -> Result<(), Failure> {
        unimplemented!()
    }
}
