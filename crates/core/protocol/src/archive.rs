//! Between the log and a backup that follows it.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::{Batch, FormatVersion, LayoutId, NodeId, Since};
use serde::{Deserialize, Serialize};

use crate::{Bookmark, FromLeader, LogIndex, Placement, Positions, Published, SourceMoves};

/// Asks the leader where some batches have ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListBatches {
    /// The last one that the asker has. Without it, the answer has only the newest.
    pub after: Option<Batch>,
    /// The last one that is wanted, if that is not the newest.
    pub through: Option<Batch>,
    /// What the asker has seen of the cluster's history.
    pub seen: Bookmark,
}
call!(211, ListBatches => FromLeader<ListedBatches>);

impl ListBatches {
    /// The most batches in an answer.
    pub const BATCHES_MAX: usize = 256;
}

/// The answer to [`ListBatches`]. All of it is as of one entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedBatches {
    /// Oldest first. It is `None` if some of those that were asked for have been forgotten.
    pub ends: Option<Vec<BatchEnd>>,
    /// The time of the batch after them, or what it would be if that ended now.
    pub next_ms: u64,
    /// How long ago that batch has ended, or 0.
    pub behind_ms: u64,
    /// Whether some graph has updates that are in no job yet.
    pub has_waiting_updates: bool,
    /// Stands for all requests so far.
    pub bookmark: Bookmark,
    /// Whether what the asker has seen is not of this history.
    pub has_lost: bool,
    /// The graphs' layouts, and where they run.
    pub placement: Arc<Placement>,
    /// For the newest layout of each graph, dropped or not.
    pub graphs: BTreeMap<LayoutId, GraphNotes>,
    /// No graph that has been purged had updates in a later batch.
    pub purged_through: Batch,
}

impl ListedBatches {
    /// The cluster's time.
    pub fn now_ms(&self) -> u64 {
        self.next_ms + self.behind_ms
    }
}

/// The end of one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchEnd {
    /// Which batch.
    pub batch: Batch,
    /// Its time, in milliseconds since 1970.
    pub time_ms: u64,
    /// The entry that has ended it. It is 0 if that was in an older format.
    pub index: LogIndex,
}

/// What an archive keeps of a graph beside its updates and its results.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GraphNotes {
    /// Its newest result.
    pub published: Batch,
    /// If it has been dropped and waits for the archives: a batch that its last result is of, or after.
    pub awaited: Option<Batch>,
    /// Its quota.
    pub max_bytes: Option<u64>,
    /// For each of its last drops, oldest first: its name then, the first batch under that, and the batch that was open.
    pub drops: Vec<(String, Batch, Batch)>,
    /// Where its sources stood at the end of the last listed batch, or else their names.
    pub positions: Result<Positions, Vec<String>>,
    /// The sources that the listed batches have created, moved or deleted without updates, as at each batch's end. Some may be forgotten.
    #[serde(with = "Since::<18>")]
    pub turns: Vec<(Batch, SourceMoves)>,
}

impl GraphNotes {
    /// The batch of its last drop, or 0.
    pub fn last_drop(&self) -> Batch {
        self.drops.last().map_or(Batch(0), |&(.., batch)| batch)
    }
}

/// Asks the leader for a graph's readable results after a batch, even if it has been dropped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListResults(pub LayoutId, pub Option<Batch>);
call!(160, ListResults => FromLeader<Vec<Published>>);

/// Tells any log node how far an archive has come. Whichever leads keeps the log after that, while it can afford to.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NoteArchived {
    /// Tells the archive from others.
    pub archive: u64,
    /// Its last batch.
    pub through: Batch,
    /// It has the last updates and results of each graph that was dropped up to this batch.
    pub ended_through: Batch,
    /// How long ago it had all that had been closed.
    pub lag_ms: u64,
    /// For how long it has lacked a base that its last batch needs.
    #[serde(with = "Since::<18>")]
    pub unbased_ms: u64,
}
call!(212, NoteArchived => ());

/// Tells any log node that the follower of an archive knows a later format than the cluster runs. Release 0.4.0 overlooks it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OfferFormat {
    /// As in [`NoteArchived`].
    pub archive: u64,
    /// The newest.
    pub format: FormatVersion,
}
call!(177, OfferFormat => ());

/// Asks any log node where the members listen, as the leader may have joined since the asker last heard. From format 18.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListAddresses;
call!(176, ListAddresses => Option<Vec<(NodeId, String)>>);

/// Tells the leader that no archive is meant to follow the log any more. From format 18.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ForgetArchive;
call!(175, ForgetArchive => FromLeader<()>);
