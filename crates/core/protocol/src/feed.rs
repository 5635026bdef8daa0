//! Between the log and the cells: updates go down, and outcomes come up.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use roundhouse_model::{Batch, CellId, FormatVersion, LaneSet, LayoutId, Position, Records, Since};
use roundhouse_rounds::Outcome;
use serde::{Deserialize, Serialize};

use crate::FromLeader;

/// A place in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogIndex(pub u64);

/// Asks any log node what a measure has committed after some point. It waits up to a second if there is nothing yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Follow {
    /// Whose updates and jobs.
    pub measure: LayoutId,
    /// Which of its updates.
    pub lanes: LaneSet,
    /// The last entry already seen: an earlier [`Feed::through`], or a [`Checkpoint::closed_at`](crate::Checkpoint).
    pub after: LogIndex,
    /// Calls that name the same pipe are answered in turn, each from where the answer before ended. So an asker that is
    /// far from the log can keep several calls waiting there, and need not spend a round trip on each answer.
    pub pipe: Option<u64>,
}
call!(22, Follow => Result<Feed, FeedError>);

/// The same, but no further than an entry. It needs format 16.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowThrough(pub Follow, pub LogIndex);
call!(191, FollowThrough => Result<Feed, FeedError>);

/// Asks for one feed after another, as far as the last of these entries or for about 256 KiB. Only an empty one passes any of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowEach(pub Follow, pub Vec<LogIndex>);
call!(193, FollowEach => Result<Vec<Feed>, FeedError>);

impl FollowEach {
    /// The first format that has it.
    pub const FORMAT: FormatVersion = FormatVersion(18);
}

/// Asks the leader which entry has ended a batch, as a graph that has halted has no job to show that. It needs format 16.
///
/// The leader knows that of the batch of the latest [`CloseForAll`](crate::CloseForAll).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndOfBatch(pub Batch);
call!(192, EndOfBatch => FromLeader<Option<LogIndex>>);

/// A stretch of the log, as one relay sees it. It ends with the entry that takes it past 256 KiB, if not sooner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Feed {
    /// What was applied, in order. Refused and repeated requests are not here.
    pub items: Vec<FeedItem>,
    /// The entry before the first that was looked at. In a pipe it is not the one asked for, and shows if an answer is lost.
    pub after: LogIndex,
    /// The last entry looked at.
    pub through: LogIndex,
    /// How long the log node kept the call. The rest of its time was the network's.
    pub held_ms: u32,
    /// The entry that has closed the job which it ends in, if it does.
    #[serde(with = "roundhouse_model::Since::<17>")]
    pub closed_at: Option<Position>,
    /// How the requests of these updates have moved their sources. Only a [`FollowThrough`] is told.
    #[serde(with = "Since::<17>")]
    pub moves: Option<SourceMoves>,
}

impl Feed {
    /// About how large it is.
    pub fn len_bytes(&self) -> usize {
        let updates =
            self.items.iter().map(|it| if let FeedItem::Updates(it, _) = it { it.as_bytes().len() } else { 0 });
        let positions = self.moves.iter().flat_map(|it| it.positions.values().flatten().map(String::len));
        size_of::<Self>() + updates.chain(positions).sum::<usize>()
    }
}

/// What some requests with updates have done to the sources of their graph.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceMoves {
    /// The last position of each source that has moved, or none if it has been deleted.
    pub positions: BTreeMap<String, Option<String>>,
    /// Those that one of them has created.
    pub created: BTreeSet<String>,
    /// Whether others may have moved too, as the log has kept only the updates of some requests.
    pub is_partial: bool,
}

/// One thing that the cells must act on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedItem {
    /// Updates for the next job, and their [fence](crate::Page::fence).
    Updates(Records, u64),
    /// The cells are to [`Weigh`] the next job's updates so far. This entry asks for that.
    Weigh(LogIndex),
    /// The end of a job's updates, and the format that it runs in.
    Close(Job, FormatVersion),
}

/// Why a log node gave no feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedError {
    /// A checkpoint has taken the place of those entries.
    Cut,
    /// This node is catching up, out of touch, or cannot read them. Ask another.
    Unable,
}

/// Everything about a job that depended on time, fixed in the log before the work starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// The batch that it publishes. A measure that skips batches has no jobs for them.
    pub batch: Batch,
    /// If set, every cell writes a checkpoint after the job.
    pub checkpoint: Option<CheckpointOrder>,
}

/// What the cells must know of the checkpoint that a job ends in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointOrder {
    /// They may forget the results before this batch.
    pub horizon: Batch,
    /// Whether the graph has sources or producers, so that the first cell must ask [where they stood](crate::CheckpointPositions).
    pub has_sources: bool,
    /// If not, it needs only this for its [`Provenance`](crate::Provenance).
    pub fingerprint: u32,
}

/// Tells the leader what a job came to. It is sent again until the answer is `true`: the batch is published.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finished {
    /// Whose job.
    pub measure: LayoutId,
    /// Which job.
    pub batch: Batch,
    /// What the cells agreed on.
    pub outcome: Outcome,
    /// The exchanges that the result waited for, this report included.
    pub rounds: u32,
    /// How long the reporting cell waited for the job's updates. It is zero if the job had to wait for the cell.
    pub idle_ms: u32,
    /// How long it then took over the job. Only the pace of later batches depends on these two.
    pub busy_ms: u32,
    /// How many times larger the reporting cell is than its changes since the last checkpoint. It is 0 if the next would be whole.
    #[serde(with = "roundhouse_model::Since::<15>")]
    pub cell_per_change: u32,
}
call!(23, Finished => FromLeader<bool>);

/// Asks the leader for a batch that a graph has surely published. It needs format 17.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetPublished(pub LayoutId);
call!(199, GetPublished => FromLeader<Batch>);

/// Asks a copy of a cell what the open batch has added to it. `None` if it does not soon come to that point of the log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Weigh {
    /// Whose cell.
    pub measure: LayoutId,
    /// Which cell.
    pub cell: CellId,
    /// The entry of a [`FeedItem::Weigh`].
    pub at: LogIndex,
}
call!(49, Weigh => Option<Bytes>);
