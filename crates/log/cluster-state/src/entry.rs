//! What the log holds.

use roundhouse_model::{Batch, FormatVersion, LayoutId, NodeId, Since};
use roundhouse_protocol::{
    AdminError, CreateError, Created, DropError, DropGraph, Finished, LayoutPlacement, LogIndex, Provenance, Receipt,
    Refusal, Request, Undrop, UndropError, VoidTicket,
};
use roundhouse_rounds::Need;
use serde::{Deserialize, Serialize};

use crate::{
    AdoptedNeed, Carrier, ClusterState, Farewell, FirstPlacement, Limits, Membership, MigrationPlan, Move, NewGraph,
    Precedence, Recovery, Resized, Revival,
};

/// One entry of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// When the leader proposed it.
    pub stamp: Timestamp,
    /// What it says.
    pub command: Command,
}

/// A reading of the cluster state's clock, which only leaders advance, and never faster than real time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timestamp {
    /// The time.
    pub at_ms: u64,
    /// An entry that had committed by then. An entry's own stamp cannot say when it committed: that may be much later.
    pub committed: u64,
    /// The milliseconds since 1970 by a majority of the log's nodes, if the leader knew them. Requests do without.
    #[serde(with = "Since::<15>")]
    pub wall_ms: Option<u64>,
    /// On requests, and from format 16 on nearly all entries, the leader's mark for [bookmarks](roundhouse_protocol::Bookmark). Otherwise 0.
    #[serde(with = "Since::<15>")]
    pub mark: u32,
}

/// One change to the cluster state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Judges up to [`REQUESTS_PER_ENTRY_MAX`](crate::REQUESTS_PER_ENTRY_MAX) requests, one after another.
    Save(Vec<Request>),
    /// Closes the open batch.
    Close(Closing),
    /// Publishes a measure's oldest unpublished job.
    Publish(Finished),
    /// Notes that a measure's pending checkpoint is whole on enough disks.
    Stabilize(LayoutId, Batch),
    /// Moves work between nodes.
    Place(Vec<Move>),
    /// Changes the members.
    Enrol(Membership),
    /// Sets the configurable caps.
    Limit(Limits),
    /// Only lets time pass.
    Tick,
    /// Begins the generation of this number, as [`Command::Recover`] does if it has no steps.
    Begin(u16),
    /// Only in logs of 0.1.0: has a graph go on from a checkpoint of the lost history.
    Adopt(LayoutId, Batch, Option<Provenance>),
    /// The same for a checkpoint of the second layout, to which the lost history has moved the graph from the first.
    AdoptMoved(LayoutId, LayoutId, Box<LayoutPlacement>, Batch, Option<Provenance>),
    /// Has a graph take no updates until it has published again, because no checkpoint of it has been found.
    Strand(LayoutId),
    /// Has others leave room for a request that keeps being refused, unless one has waited longer.
    Precede(Precedence),
    /// Has a measure's cells weigh the open batch so far.
    Weigh(LayoutId),
    /// Notes what they found for the [`Command::Weigh`] in the given entry.
    Weighed(LayoutId, LogIndex, Need),
    /// Orders a checkpoint of a measure's newest published job, which has already run without one.
    Checkpoint(LayoutId),
    /// Adds a graph to the catalogue.
    Create(Box<NewGraph>, FirstPlacement),
    /// Takes a graph out of it.
    Drop(DropGraph),
    /// Begins to move a graph to another layout.
    MigrationPlan(Box<MigrationPlan>),
    /// Has a graph that is moving from this layout go on by way of the disks, and makes the moves that this has room for.
    SaveExport(LayoutId, Vec<Move>),
    /// Changes how much memory some nodes have.
    Resize(Vec<Resized>),
    /// Replaces a [provisional](ClusterState::provisional) cluster state by the first leader's.
    Found(Box<ClusterState>),
    /// Notes that a measure's job keeps failing. No batch waits for it until it has published again.
    Halt(LayoutId),
    /// Gives up on the cells of a new layout, whose import did not come to the graph that the old ones had.
    Reimport(LayoutId),
    /// Notes that an insert has been refused for want of room, so that every later leader warns of it too.
    NoteFull,
    /// Only in logs of 0.1.0: brings back a graph that the lost history has created.
    Revive(Box<Revival>),
    /// Only in logs of 0.1.0: gives a layout the second number, as the lost history has given its own to another graph.
    Vacate(LayoutId, LayoutId),
    /// Notes what adopted checkpoints need, as a leader in this generation has found, and takes them from nodes without the room.
    FitAdopted(u16, Vec<AdoptedNeed>),
    /// Before a restore, skips the numbers of the cluster whose backup is of this batch. With it comes a random number.
    SkipPast(Batch, u64),
    /// Drops a graph, and keeps it on the disks.
    DropAndKeep(DropGraph),
    /// Has the cells of such a graph make their last checkpoint, or stop.
    WindDown(LayoutId),
    /// Takes such a graph out of the catalogue.
    Purge(LayoutId),
    /// Brings it back. If its cells have stopped, they go to the given nodes.
    Undrop(Box<Undrop>, LayoutId, FirstPlacement),
    /// Raises the cluster's format to one that all members know.
    Upgrade(FormatVersion),
    /// As [`Command::Create`], with a quota or with none. That counts as part of the definition.
    CreateWithin(Box<NewGraph>, FirstPlacement, Option<u64>),
    /// Sets or lifts the quota of the graph of this name. It is declined if there is none.
    SetQuota(String, Option<u64>),
    /// Begins or ends keeping room spare for the work of any one node.
    KeepSpareRoom(bool),
    /// Begins a generation with the outcome of a forced recovery. It is declined unless it directly follows its draft's last entry.
    Recover(Box<Recovery>),
    /// Holds copies of old requests that are still needed, so that the log can be cut past them.
    Carry(Carrier),
    /// As [`Command::SetQuota`], unless this ticket is void. It then makes that void.
    SetQuotaWithTicket(String, Option<u64>, u64),
    /// Notes that this node has seen requests saved which the log lacks. Nothing is served from then until a forced recovery.
    NoteRollback(NodeId),
    /// Gives these layouts so many replicas, and makes the moves that start new ones. From format 17.
    SetReplicas(Vec<LayoutId>, usize, Vec<Move>),
    /// Drops a graph whose end an archive is to get. From format 17, as are the next two.
    DropFollowed(DropGraph, Farewell),
    /// Purges a dropped graph as soon as no archive is waited for.
    PurgeOnceArchived(LayoutId),
    /// Ends that wait.
    EndFarewell(LayoutId),
    /// Does as a [`Command::Publish`] of each report would. From format 17.
    PublishEach(Vec<Finished>),
    /// Does as a [`Command::Stabilize`] of each checkpoint would. From format 17.
    StabilizeEach(Vec<(LayoutId, Batch)>),
    /// As [`Command::Upgrade`], from a format whose methods the members lack. No cell is running.
    Rebuild(FormatVersion),
    /// Notes whether an archive follows the log, for the nodes that restart and have yet to hear of it. From format 17.
    NoteFollowed(bool),
    /// Ends the wait for an archive, and the warning of its absence. From format 18.
    ForgetArchive,
    /// Runs the cells of a dropped graph once more, on these nodes, for the last checkpoint that they did not make. From format 18.
    SaveDropped(LayoutId, FirstPlacement),
    /// As [`Command::Recover`] and the [first upgrade](crate::ClusterState::first_upgrade) in one, for a log of a format that this
    /// program cannot run. That format has no place for all that the graphs of adopted checkpoints may have, such as their method.
    /// So these are the bytes of a [`Recovery`] in format 17.
    RecoverAndUpgrade(Vec<u8>),
    /// Lists an archive whose follower is heard, or notes from when on it has been silent. From format 18.
    NoteArchive(u64, Option<u64>),
    /// As [`Command::Weigh`], unless that would fix the open batch's time. From format 18.
    WeighUndated(LayoutId),
    /// Gives up the pending checkpoint, if it is still the one at this batch. From format 18.
    GiveUpCheckpoint(LayoutId, Batch),
}

/// What goes with the end of a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// The measures that get a job, beside those that get one for every batch.
    pub joining: Vec<LayoutId>,
    /// Whether a job also ends in a checkpoint if that would free room.
    pub frees_room: bool,
    /// Whether a backup will ask where the sources stood. It may do so of any manual batch.
    pub is_for_backup: bool,
    /// The layouts whose checkpoints are not left to the usual rule. If this close is for a backup, each of their jobs
    /// ends in a checkpoint, unless one is pending. If not, none does, even if it is due. So none is pending when the
    /// backup's close comes. The leader also puts off the checkpoints of frequent jobs in this way.
    pub saving: Vec<LayoutId>,
    /// The measures whose jobs end in a checkpoint although none is due, as it is cheap. One that is pending goes first.
    #[serde(with = "roundhouse_model::Since::<15>")]
    pub early: Vec<LayoutId>,
    /// The graphs that the client of a manual close speaks for, if not for all. It publishes no update of any other.
    #[serde(with = "roundhouse_model::Since::<18>")]
    pub only_for: Vec<String>,
}

/// What a command came to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The fate of each request of a [`Command::Save`].
    Saved(Vec<Result<Receipt, Refusal>>),
    /// The batch that a [`Command::Close`] closed, or that is open after a [`Command::SkipPast`].
    Closed(Result<Batch, Refusal>),
    /// Whether a [`Command::Enrol`] was carried out.
    Enrolled(Result<(), AdminError>),
    /// What became of a [`Command::Create`].
    Created(Result<Created, CreateError>),
    /// What became of a [`Command::Drop`].
    Dropped(Result<(), DropError>),
    /// What became of a [`Command::Undrop`].
    Undropped(Result<Batch, UndropError>),
    /// A [`Command::MigrationPlan`] or a [`Command::Resize`] no longer fitted, and did nothing.
    Declined,
    /// A [`Command::SetQuotaWithTicket`] came too late, and did nothing.
    Void(VoidTicket),
    /// Any other command was carried out, as far as it still made sense.
    Noted,
}

impl Command {
    /// The one graph that it is about, if it is so.
    pub(crate) fn measure(&self) -> Option<LayoutId> {
        match *self {
            Self::Publish(Finished { measure, .. })
            | Self::Precede(Precedence { measure, .. })
            | Self::Stabilize(measure, _)
            | Self::GiveUpCheckpoint(measure, _)
            | Self::Reimport(measure)
            | Self::Halt(measure)
            | Self::Strand(measure)
            | Self::Weigh(measure)
            | Self::WeighUndated(measure)
            | Self::Weighed(measure, ..)
            | Self::SaveDropped(measure, _)
            | Self::Checkpoint(measure) => Some(measure),
            _ => None,
        }
    }

    /// About how much of the log it takes.
    pub fn weight_bytes(&self) -> u64 {
        match self {
            Self::Save(requests) => requests.iter().map(Request::weight_bytes).sum(),
            Self::Carry(carrier) => 64 + carrier.weight_bytes(),
            Self::PublishEach(reports) => 64 * reports.len() as u64,
            _ => 64,
        }
    }
}
