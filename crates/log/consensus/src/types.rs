//! The types that openraft is given, and short names for the ones that it gives back.

use std::any::Any;
use std::fmt;

use bytes::Bytes;
use roundhouse_model::payload;
use serde::{Deserialize, Serialize};

use crate::raft::runtime::Runtime;
pub use crate::term::Term;

openraft::declare_raft_types!(
    /// Our choice of types. None depends on the state machine, so openraft is compiled once, in this crate.
    pub(crate) Types: D = Command, R = Answer, NodeId = u32, Node = (), LeaderId = Term, AsyncRuntime = Runtime
);

/// The term and the index of an entry. Two logs that share one are equal up to it.
pub type EntryId = openraft::LogId<Term>;

pub(crate) type Entry = <Types as openraft::RaftTypeConfig>::Entry;
pub(crate) type Payload = <Types as openraft::RaftTypeConfig>::Payload;
pub(crate) type Vote = openraft::Vote<Term>;
pub(crate) type Members = openraft::Membership<u32, ()>;
pub(crate) type StoredMembers = openraft::StoredMembership<Term, Members>;

/// The entry that every log starts after. It stands for the first state and the first voters, and is never stored.
pub const ORIGIN: EntryId = EntryId { leader_id: Term::of(0, 0), index: 0 };

/// A state machine's command, encoded, and the [history](crate::StateMachine::history) that its proposer had.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Command(#[serde(deserialize_with = "payload::deserialize")] pub Bytes, pub Option<u64>);

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A state machine's answer on its way to the proposer. It never leaves the node.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Answer {
    #[serde(skip)]
    pub value: Option<Box<dyn Any + Send + Sync>>,
}

/// Encodes `value` into a buffer of just its size: one that doubled its way there could be twice as large.
pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    let size = postcard::experimental::serialized_size(value).expect("it is plain data");
    postcard::to_extend(value, Vec::with_capacity(size)).expect("it is plain data").into()
}

/// The error for bytes that are not what was written.
pub(crate) fn damaged(what: impl fmt::Display) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, format!("{what} is damaged"))
}

/// The largest encoded command. Proposing a larger one is a bug.
pub const COMMAND_BYTES_MAX: usize = 3 << 20;
