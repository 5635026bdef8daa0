//! From a gateway to the log: a client's writes.

use roundhouse_model::{Batch, CellId, LayoutId, NodeId, Records, Since, fnv};
use serde::{Deserialize, Serialize};

use crate::{FromLeader, Life, SourceStep};

/// Asks the leader to save a request. A receipt means that it is on the disks of a majority, and the bookmark includes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submit(pub Request);
call!(20, Submit => Fate);

/// What became of a request.
pub type Fate = FromLeader<Result<(Receipt, crate::Bookmark), Refusal>>;

/// Does as a [`Submit`] of each of up to [`SubmitEach::COUNT_MAX`] small requests would. The answer has their fates, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubmitEach(pub Vec<Request>);
call!(203, SubmitEach => FromLeader<Vec<Fate>>);

impl SubmitEach {
    /// The most requests in one.
    pub const COUNT_MAX: usize = 64;
}

/// One client's updates, which are applied together or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Whose graph they change.
    pub measure: LayoutId,
    /// What makes a retry safe, if the client asked for that.
    pub producer: Option<Producer>,
    /// Instead of a producer: the source that they were read from. Only then may there be no updates.
    pub source: Option<SourceStep>,
    /// What keeps it from being applied long after its client has moved on, if the client asked for that.
    pub ticket: Option<Ticket>,
    /// The updates.
    pub records: Records,
    /// How many they are.
    pub update_count: u32,
    /// Whether any of them deletes.
    pub has_deletes: bool,
    /// The most that it can make each cell grow, in bytes, leaving out zeros. Empty if it only deletes.
    pub reserve_bytes: Vec<(CellId, u64)>,
    /// How many of the updates each diagonal of the grid is handed.
    pub diagonal_updates: Vec<u32>,
    /// How much of [`Request::WHOLE_JOB`] it takes. This bounds work that reserves no room, such as judging claims.
    pub job_share: u32,
    /// Whether any of its updates runs out.
    #[serde(with = "Since::<15>")]
    pub durations: Durations,
    /// The life in which the graph had the name that the client gave. In any other, the request is refused.
    #[serde(with = "Since::<16>")]
    pub life: Life,
    /// Whether it gets no room that is kept for restores, as its client is no admin or has not asked for that.
    #[serde(with = "Since::<16>")]
    pub is_restricted: bool,
}

/// What a request has that runs out. Its cells then need its batch's time, and it may get room that inserts do not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Durations {
    /// Nothing.
    #[default]
    None,
    /// Claims, and nothing else that takes room.
    Claims,
    /// The retiring of vertices, and nothing else that takes room.
    Retirements,
    /// Any others, or those beside inserts.
    Others,
}

impl Request {
    /// What the `job_share`s of one job's requests may add up to.
    pub const WHOLE_JOB: u32 = 1 << 30;

    /// A request that moves a source on, and has no updates.
    pub fn of_source(measure: LayoutId, step: SourceStep) -> Self {
        Self { source: Some(step), ..Self::empty(measure) }
    }

    /// A request that only hears of `producer`: it gets the receipt if it is a repeat, and is never applied.
    pub fn of_producer(producer: Option<Producer>) -> Self {
        // No cluster comes to create this many graphs.
        Self { producer, ..Self::empty(LayoutId(u32::MAX)) }
    }

    /// A request with nothing in it.
    pub fn empty(measure: LayoutId) -> Self {
        Self {
            measure,
            producer: None,
            source: None,
            ticket: None,
            records: Records::default(),
            update_count: 0,
            has_deletes: false,
            reserve_bytes: Vec::new(),
            diagonal_updates: Vec::new(),
            job_share: 0,
            durations: Durations::None,
            life: Life::default(),
            is_restricted: false,
        }
    }

    /// Whether all that it does is to move a source on. The cells are told nothing of such a request.
    pub fn only_moves_source(&self) -> bool {
        self.source.is_some() && self.update_count == 0
    }

    /// Whether it is restoring a backup, and so may pass its graph's quota and take the room that others must leave.
    pub fn is_restore(&self) -> bool {
        !self.is_restricted && self.asks_to_restore()
    }

    /// Whether its producer is named like a restore's.
    pub fn asks_to_restore(&self) -> bool {
        self.producer.as_ref().is_some_and(|producer| producer.name.starts_with(RESTORE_PREFIX))
    }

    /// The number that follows [`RESTORE_PREFIX`] in its producer's name. A restore knows its own work by that.
    pub fn restore_mark(&self) -> Option<u32> {
        self.producer.as_ref()?.name.strip_prefix(RESTORE_PREFIX)?.split_once('.')?.0.parse().ok()
    }

    /// At least what it takes in memory or in the log.
    pub fn weight_bytes(&self) -> u64 {
        let position_bytes = self.source.as_ref().and_then(|step| step.position.as_ref()).map_or(0, String::len);
        (256 + position_bytes
            + self.records.as_bytes().len()
            + 16 * self.reserve_bytes.len()
            + 4 * self.diagonal_updates.len()) as u64
    }
}

/// A number that the log has handed out, and that it honours only until a late request could do harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ticket {
    /// The client's. One that has none yet shows 0, which is never honoured.
    Held(u64),
    /// The client wants a new one, and all earlier ones to be void for this graph. Its request is not applied.
    Renewal,
    /// The gateway's, for a client that shows none. It is void only once a producer has been forgotten.
    Lent(u64),
}

/// A producer whose name begins so may be a restore's. It gets the room that is kept for those unless it is [restricted](Request::is_restricted).
pub const RESTORE_PREFIX: &str = "restore.";

/// Which of a producer's requests this is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Producer {
    /// The producer's own name for itself. From format 17 on, it may be [that of a tenant's](Producer::tenants_name).
    pub name: String,
    /// Counts its requests from 1.
    pub seq: u64,
    /// A hash of the graph's name and the body, to tell a retry from another request with the same number.
    pub fingerprint: u128,
}

impl Producer {
    /// What a `tenant`'s producer is called in the log. No client can give such a name.
    pub fn tenants_name(name: &str, tenant: &str) -> String {
        format!("{name}@{:016x}", fnv(tenant.as_bytes()))
    }

    /// The client's part of a name, and what stands for its tenant.
    pub fn split_name(name: &str) -> (&str, Option<&str>) {
        name.split_once('@').map_or((name, None), |(name, tenant)| (name, Some(tenant)))
    }
}

/// Where a saved request stands in the order of all requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Receipt {
    /// The batch that it is applied in.
    pub batch: Batch,
    /// Orders the requests within the batch.
    pub position: u64,
}

/// Why a request was surely not applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Its number is old, skips ahead, or was used for another body.
    // Our clients read the number from this text.
    #[error("this producer's latest seq is {latest}: send the next, or repeat that one with the same body")]
    Conflict {
        /// The producer's latest applied number; 0 if it has none.
        latest: u64,
    },
    /// Its source has another version than it expected.
    #[error("the source is at version {version}: another client has moved it")]
    SourceMoved {
        /// The source's version; 0 if there is no such source.
        version: u64,
    },
    /// It names a new source, and no more can be remembered.
    #[error(
        "the cluster has as many sources as it can remember: delete one that is no longer used, or purge a dropped graph"
    )]
    TooManySources,
    /// The leader had no memory to hold it. That passes in moments, so the gateway tries again before it says so.
    #[error("the cluster is behind: too many requests are on their way into the log")]
    Busy,
    /// It may be taken later.
    #[error("the cluster is behind: {0}")]
    Behind(String),
    /// There is no room for its inserts.
    #[error("the cluster is full: it takes deletes, and takes inserts again once there is room")]
    Full,
    /// The graph that it was packed for has been dropped.
    #[error("the graph has been dropped")]
    NoGraph,
    /// Its [`Ticket`] is void, so no copy of it with that ticket has been applied, or ever will be.
    #[error("the request's ticket is void: send it again with the ticket {ticket}")]
    Void {
        /// One that is honoured now.
        ticket: u64,
    },
    /// Its inserts could take its graph past its quota.
    #[error(
        "these inserts could take the graph past its max_bytes of {max_bytes}: delete edges, send fewer at once, or raise \
         it with `roundhouse quota`"
    )]
    Quota {
        /// The quota.
        max_bytes: u64,
    },
    /// Its inserts could fill the disks. Only a cluster of format 17 knows of that.
    #[error("the cluster's disks are nearly full: it takes deletes and claims, and inserts again once they have space")]
    DiskFull,
}

/// Asks the leader to close the open batch, even if it is empty. The answer is the batch that it closed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseBatch;
call!(21, CloseBatch => FromLeader<Result<Batch, Refusal>>);

/// The same for a manual batch. If the leader has had to hold it, that first asks the gateway whether a client still waits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseIfAwaited {
    /// The caller.
    pub gateway: NodeId,
    /// Its number for this close.
    pub number: u64,
    /// If it names any graphs, the batch stays open while others have updates in it.
    #[serde(with = "Since::<18>")]
    pub only_for: Vec<String>,
}
call!(123, CloseIfAwaited => FromLeader<Result<Batch, Refusal>>);

/// Asks a gateway whether a client still waits for the close of this number.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IsCloseAwaited(pub u64);
call!(124, IsCloseAwaited => bool);

/// Asks the leader to skip the numbers of the cluster whose backup is of this batch. The answer is the open batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkipPast(pub Batch);
call!(150, SkipPast => FromLeader<Result<Batch, Refusal>>);

/// Asks the leader for a batch that all these graphs have a job for, and that is as new as any that is closed. A backup needs one.
///
/// It closes the open batch, unless batches are manual: every graph has a job for each of those. It is refused if
/// one of the graphs cannot take another job yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseForAll {
    /// The graphs.
    pub graphs: Vec<LayoutId>,
    /// Whether their jobs are to end in checkpoints, so that the backup needs no log. One that has a checkpoint under way
    /// makes none. With manual batches this waits a while for a client's close.
    pub with_checkpoints: bool,
}
call!(33, CloseForAll => FromLeader<Result<Batch, Refusal>>);
