//! What nodes say to each other, and how a call finds the leader of the log.
//!
//! Kinds 0 to 19 belong to the consensus under the log, 20 to 39 to the log's services, 40 to 59 to the workers, and
//! 60 and 61 to the heartbeat. Reads are numbered from [`READ_KIND_MIN`](roundhouse_environment::READ_KIND_MIN).
//!
//! ```
//! use std::time::Duration;
//!
//! use roundhouse_model::{Batch, NodeId};
//! use roundhouse_protocol::{CloseBatch, Leadership, LogClient, WhoLeads};
//! use roundhouse_sim_machine::World;
//!
//! // Node 1 leads the log, which only node 0 can tell the caller.
//! let (mut world, [follower, leader, caller]) = (World::new(1), [0, 1, 2].map(NodeId));
//! let leadership = Leadership { term: 1, node: leader };
//! world.start(follower, |host| host.serve(move |_, WhoLeads| async move { Some(leadership) }));
//! world.start(leader, |host| host.serve(|_, CloseBatch| async { Ok(Ok(Batch(7))) }));
//! let log = world.start(caller, |host| LogClient::start(host, vec![follower, leader]));
//! let closed = world.run(caller, |_| async move { log.ask_once(&CloseBatch, Duration::from_secs(5)).await });
//! assert_eq!(closed, Ok(Ok(Batch(7))));
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

/// Declares the kind of a call, the type of its answer and, unless it is the main one, its channel.
macro_rules! call {
    ($kind:literal, $call:ty => $reply:ty $(, $channel:ident)?) => {
        impl roundhouse_environment::Call for $call {
            const KIND: u8 = $kind;
            $(const CHANNEL: roundhouse_environment::Channel = roundhouse_environment::Channel::$channel;)?
            type Reply = $reply;
        }
    };
}

mod abridged;
mod admin;
mod archive;
mod bookmarks;
mod catalogue;
mod changes;
mod descent;
mod dropped;
mod edges;
mod eras;
mod feed;
mod forward;
mod groups;
mod heartbeat;
mod leader;
mod messages;
mod migration;
mod names;
mod news;
mod pieces;
mod placement;
mod prices;
mod quarantine;
mod read;
mod sources;
mod stale;
mod status;
mod time;
mod write;
mod zones;

pub use abridged::{Abridged, Roster};
pub use admin::{Admin, AdminError, Progress};
pub use archive::{
    BatchEnd, ForgetArchive, GraphNotes, ListAddresses, ListBatches, ListResults, ListedBatches, NoteArchived,
    OfferFormat,
};
pub use bookmarks::{Bookmark, HasLost, KeptBookmark, RenewBookmark};
pub use catalogue::{
    CreateError, CreateGraph, Created, DropError, DropGraph, FIRST_GRAPHS, GetGraph, GraphEntry, GraphInfo, Life,
    Placing, SetQuota, SetQuotaWithTicket, VoidTicket, Watch, Watched,
};
pub use changes::PackedChanges;
pub use descent::{Birth, Descent, Served, ShowPosition, Shown};
pub use dropped::{
    DropAndKeep, DroppedGraph, FindFormer, FindTaker, FormerGraph, ListDropped, Purge, PurgeWithTicket, Taker, Undrop,
    UndropError,
};
pub use edges::{CellEdges, ReadEdges, Terms};
pub use eras::Era;
pub use feed::{
    CheckpointOrder, EndOfBatch, Feed, FeedError, FeedItem, Finished, Follow, FollowEach, FollowThrough, GetPublished,
    Job, LogIndex, SourceMoves, Weigh,
};
pub use forward::Forward;
pub use groups::{MEMBER_TAG_BITS, PRODUCER_BUCKET_BITS, WereGranted, producer_hash, producer_tag, tag_of_record};
pub use heartbeat::{
    Beacon, Bulletin, CellFailure, DatedHeartbeat, Heartbeat, Heartbeats, Holders, MayStop, Starvation,
};
pub use leader::{Leadership, LogClient, Probe, WhoLeads};
pub use messages::{Message, Page, Post, Posted, Resend, Resent, Route, Sender, Stage, Stamp};
pub use migration::{CountFor, MeasureExport, Migration};
pub use names::{FindNames, ReadNames};
pub use news::{Amendment, PlacementNews};
pub use pieces::{EarlyPart, ExportPart, FetchExport, FetchPiece, HoldLog, Lease, PartStart, Piece, Recheck};
pub use placement::{
    Checkpoint, Conversion, GetPlacement, Holding, LayoutPlacement, NodeEntry, Placement, Rebuild, Roles,
    replayed_batches_max,
};
pub use prices::{FindPrices, PricePage, ReadPrices};
pub use quarantine::NoteQuarantine;
pub use read::{Lookup, Newest, Published, Publishing, ReadError, Scan, ScanPage, trim_results};
pub use roundhouse_environment::{FileSizes, Space, Vitals};
pub use sources::{
    CheckpointPositions, GetSource, ListSources, Positions, PositionsAt, Provenance, SOURCE_POSITION_BYTES_MAX,
    SourceState, SourceStep,
};
pub use stale::{GetStalePlacement, StaleAnswer, StalePlacement, WatchStale};
pub use status::{
    AskWitness, CheckpointWeight, GetHttpAddress, GetLogObstacle, GetStatus, GetVitals, GiveUp, Inventory,
    ListCheckpoints, LogObstacle, MeasureStatus, NotedLayout, ShowFormat, Status, Testimony, WeighCheckpoint,
};
pub use time::{BatchTime, ClockReading, CompareClocks, GetBatchTime, HeldStep};
pub use write::{
    CloseBatch, CloseForAll, CloseIfAwaited, Durations, Fate, IsCloseAwaited, Producer, RESTORE_PREFIX, Receipt,
    Refusal, Request, SkipPast, Submit, SubmitEach, Ticket,
};
pub use zones::zones_in_turn;

use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};

/// The answer to a call that only the log's leader can serve.
pub type FromLeader<T> = Result<T, NotServed>;

/// Why a log node did not serve a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NotServed {
    /// Nothing was done, and never will be. Ask the node that is thought to lead, if any.
    #[error("not the log's leader")]
    NotLeader(Option<NodeId>),
    /// It may have been done, or may be yet.
    #[error("no quorum within reach")]
    Unsure,
}
