//! How the cluster is doing, as the log's leader sees it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roundhouse_model::{Batch, LayoutId, NodeId, Since};
use serde::{Deserialize, Serialize};

use crate::{Era, FromLeader, GraphEntry, Holding, LayoutPlacement, Provenance, Vitals};

/// Asks the leader how the cluster is doing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStatus;
call!(27, GetStatus => FromLeader<Status>);

/// How the cluster is doing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Why the cluster is not healthy; empty if all saved data has its replicas and results are being published.
    pub problems: Vec<String>,
    /// What an operator should see to, although the cluster may be healthy.
    pub warnings: Vec<String>,
    /// The log's leader.
    pub leader: NodeId,
    /// The batch that takes updates now.
    pub open_batch: Batch,
    /// One for each graph.
    pub measures: BTreeMap<LayoutId, MeasureStatus>,
    /// The members that have not been heard from lately.
    pub silent: Vec<NodeId>,
    /// The share of its room that the fullest node has given out.
    pub fullness: f64,
    /// The size of the log since it was last cut.
    pub log_bytes: u64,
    /// What would stop if one more node were lost, if anything would.
    pub single_point_of_failure: Option<String>,
    /// How far the batches' time is ahead of the calendars of most log nodes, if those agree.
    #[serde(with = "Since::<17>")]
    pub clock_offset_ms: Option<i64>,
    /// How far the freshest archive is behind, if the leader's node has heard of any since it started.
    #[serde(with = "Since::<17>")]
    pub archive_lag_ms: Option<u64>,
}

/// Asks any log node why it takes no part in the log, if it has not since it started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLogObstacle;
call!(86, GetLogObstacle => Option<LogObstacle>);

/// Tells a log node that has long been waiting for this one that it is gone for good, and so is one of the disks that may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GiveUp(pub NodeId);
call!(166, GiveUp => ());

/// The answer to [`GetLogObstacle`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogObstacle {
    /// What is wrong and what would help.
    pub words: String,
    /// Whether it will stay unless somebody acts.
    pub needs_operator: bool,
}

/// Asks the leader for the vitals of each member that has been heard from lately.
///
/// The answer grows with the cluster, which is why it is no part of the [`Status`] that clients and nodes poll.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetVitals;
call!(130, GetVitals => FromLeader<BTreeMap<NodeId, Vitals>>);

/// Asks a gateway where it serves clients. The log does not record that, and the asker's configuration may be older than the gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHttpAddress;
call!(197, GetHttpAddress => String);

/// Asks any node for the last generation in which it has served this cluster, if it ever has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskWitness;
call!(77, AskWitness => Testimony);

/// Asks a worker which checkpoints of this history are on its disk, checked or not. `None` if it cannot tell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCheckpoints(pub u64);
call!(78, ListCheckpoints => Option<Inventory>);

/// Has a worker take up the format of those checkpoints, which its answer then names. Release 0.4.0 neither asks nor answers this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShowFormat(pub u64);
call!(178, ShowFormat => ());

/// The answer to [`ListCheckpoints`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    /// The files.
    pub checkpoints: Vec<Holding>,
    /// Those among them that are exports, which are named like checkpoints and are none.
    pub exports: Vec<Holding>,
    /// Those among them that are damaged, or cannot be read.
    pub damaged: Vec<Holding>,
    /// Whether it is still finding that out, or waits for a [`ShowFormat`].
    pub is_checking: bool,
    /// What it has noted about some of them, unless that cannot be read.
    pub layouts: Option<Vec<NotedLayout>>,
    /// From each file of a first cell in which that can be read.
    pub provenances: Vec<(Holding, Provenance)>,
    /// The eras of the last history that it has worked for.
    #[serde(with = "Since::<16>")]
    pub eras: Vec<Era>,
    /// Where each file comes from, if it says so.
    #[serde(with = "Since::<17>")]
    pub births: Vec<(Holding, crate::Birth)>,
    /// Which way that history had gone.
    #[serde(with = "Since::<17>")]
    pub served: Option<crate::Served>,
}

/// Asks a worker to load one file of an adopted checkpoint, weigh the cell, and drop it again. It is repeated until that is done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WeighCheckpoint {
    /// The history that the file is of.
    pub history: u64,
    /// The file.
    pub which: Holding,
    /// Its graph.
    pub graph: Arc<GraphEntry>,
    /// The memory that the worker has free for that.
    #[serde(rename = "room_bytes")]
    pub quota_bytes: u64,
}
call!(87, WeighCheckpoint => CheckpointWeight);

/// The answer to [`WeighCheckpoint`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CheckpointWeight {
    /// It is loading this file or another.
    Busy,
    /// The file is missing, damaged, unreadable or too large.
    Unable,
    /// What the cell says of itself.
    Found(Bytes),
}

/// What it takes to use the checkpoints of a layout, should the log lose it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotedLayout {
    /// The layout's number.
    pub measure: LayoutId,
    /// Its part of the placement, at some time.
    pub part: LayoutPlacement,
}

/// The answer to [`AskWitness`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    /// Its disk cannot be read.
    Unsure,
    /// It never has.
    New,
    /// It has, in this generation.
    Served(u16),
}

/// How one measure is keeping up. Times are by the log's clock, which stands still while there is no leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeasureStatus {
    /// The name of its graph.
    pub name: String,
    /// The memory that its cells have, over all their copies.
    pub memory_bytes: u64,
    /// Its newest result.
    pub published: Batch,
    /// How many updates its graph has ever been given.
    pub saved_updates: u64,
    /// How long the oldest saved update that is in no result yet has waited; 0 if there is none.
    pub waiting_ms: u64,
    /// How long the oldest update waited that went into the latest result to have any.
    pub freshness_ms: u64,
    /// Whether its job or its move keeps failing, so that no result is to be expected.
    pub is_halted: bool,
}
