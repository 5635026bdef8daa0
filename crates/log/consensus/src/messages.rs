//! What log nodes say to each other. An answer of `None` means that the node takes no part just now.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    VoteRequest, VoteResponse,
};
use roundhouse_model::{NodeId, Since};
use serde::{Deserialize, Serialize};

use crate::Frailty;
use crate::copy::Record;
use crate::fitness::Timings;
use crate::incarnations::Stamped;
use crate::pieces::Piece;
use crate::recovery::rule::{History, Line, Report};
use crate::types::{EntryId, Types, Vote};

/// Proof that a log has been committed through some entry. Its leader tells it to the witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub(crate) history: u64,
    pub(crate) entry: EntryId,
}

impl roundhouse_environment::Notice for Sighting {
    const KIND: u8 = 9;
}

macro_rules! calls {
    ($($kind:literal: $call:ty => $reply:ty,)*) => {$(
        impl roundhouse_environment::Call for $call {
            const KIND: u8 = $kind;
            type Reply = $reply;
        }
    )*

        /// For fuzzing: whether some bytes begin with each kind of call, and of answer. Those hold all that is on disk too.
        pub fn decoders() -> Vec<fn(&[u8]) -> bool> {
            vec![$(
                |wire| postcard::from_bytes::<Stamped<$call>>(wire).is_ok(),
                |wire| postcard::from_bytes::<Stamped<$reply>>(wire).is_ok(),
            )*]
        }
    };
}

calls! {
    0: Append => Option<AppendReply>,
    1: AskVote => Option<VoteResponse<Types>>,
    2: Install => Option<Installed>,
    3: Ping => bool,
    4: AskReport => Option<Report>,
    5: AskBarrier => Option<EntryId>,
    6: Fetch => Option<Fetched>,
    7: AskRecovered => bool,
    8: AskSightings => Option<Vec<Sighting>>,
    14: AskSlowestWrite => Option<Duration>,
    15: TakeLead => Option<()>,
    165: AskFenced => Option<FencedReport>,
    167: AskRoundTrips => Option<Timings>,
    169: NoteFork => (),
}

/// Entries from the leader, or none as a heartbeat. Its line comes with them unless the follower has just answered in this term.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Append(pub AppendEntriesRequest<Types>, #[serde(with = "Since::<17>")] pub Option<Line>);

#[derive(Serialize, Deserialize)]
pub(crate) struct AppendReply {
    pub outcome: AppendOutcome,
    pub is_recovered: bool,
}

/// openraft's [`AppendResult`], which cannot be encoded as it is.
#[derive(Serialize, Deserialize)]
pub(crate) enum AppendOutcome {
    Matched(Option<EntryId>),
    Conflict(EntryId, Option<Vec<EntryId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for AppendOutcome {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Matched(last),
            Err(AppendError::Conflict { log_id, hint }) => Self::Conflict(log_id, hint.map(|hint| hint.log_ids)),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendOutcome> for AppendResult<Types> {
    fn from(outcome: AppendOutcome) -> Self {
        match outcome {
            AppendOutcome::Matched(last) => Ok(last),
            AppendOutcome::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            AppendOutcome::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// A candidate's request. A trial (Raft's pre-vote) asks whether the vote would be given, and changes nothing.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskVote {
    pub request: VoteRequest<Types>,
    pub is_trial: bool,
    #[serde(with = "Since::<17>")]
    pub line: Option<Line>,
}

/// A piece of the leader's cut, for a follower that lacks entries before it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Install {
    pub vote: Vote,
    pub piece: Piece,
    #[serde(with = "Since::<17>")]
    pub line: Option<Line>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Installed {
    Partly,
    Wholly(SnapshotResponse<Types>),
}

/// Asks whether a node takes part in Raft. It is answered at once, whatever its disk is doing.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ping;

/// Asks any node whether it has recovered since it last started.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskRecovered;

/// Asks a follower how long its slowest recent write took. Only one that could lead answers.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskSlowestWrite;

/// Asks a voter to time its round trips to these others.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskRoundTrips(pub Vec<NodeId>);

/// Tells a follower to campaign as soon as it has synced the leader's last entry, and of the leader's fault if that is why.
#[derive(Serialize, Deserialize)]
pub(crate) struct TakeLead(pub TransferLeaderRequest<Types>, #[serde(with = "Since::<17>")] pub Option<Frailty>);

/// Has a running node look whether most voters have gone another way than its log.
#[derive(Serialize, Deserialize)]
pub(crate) struct NoteFork;

/// Asks any node how far it has seen the log committed.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskSightings;

/// Asks any node whether its folder has a log, which does not start that. Release 0.4.0 gives no answer.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskHasLog;

impl roundhouse_environment::Call for AskHasLog {
    const KIND: u8 = 100;
    type Reply = Option<bool>;
}

/// Asks any node, suspect or not, what it holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskReport;

/// The same, once the node has fenced these members off. From format 17.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskFenced(pub BTreeSet<NodeId>);

#[derive(Serialize, Deserialize)]
pub(crate) struct FencedReport {
    pub report: Report,
    pub is_recovered: bool,
    /// All its [fences](crate::fence::Fences::list).
    pub fences: BTreeMap<NodeId, Option<u64>>,
}

/// Asks the leader to commit an empty entry, and to say which. It refuses a node whose log is of another history, or has forked.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskBarrier(pub History, #[serde(with = "Since::<17>")] pub Option<Line>);

/// Asks any node for an entry that is damaged here.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub id: EntryId,
    /// How much of the cut has come already.
    pub offset: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Fetched {
    Entry(Record),
    /// The entry has been cut, and this is a piece of what has taken its place.
    Cut(Piece),
    /// It does not have the entry. One that cannot tell just now gives no answer.
    Nothing,
}
