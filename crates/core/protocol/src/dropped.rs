//! Graphs that have been dropped, and can be brought back.

use std::sync::Arc;

use roundhouse_model::{Batch, FormatVersion, LayoutId, Since};
use roundhouse_rounds::Definition;
use serde::{Deserialize, Serialize};

use crate::{CreateError, DropError, DropGraph, FromLeader, GraphEntry, Producer, Receipt, VoidTicket};

/// Asks the leader to drop a graph, and to keep it on the disks for a day.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropAndKeep(pub DropGraph);
call!(151, DropAndKeep => FromLeader<Result<(), DropError>>);

/// Asks the leader for the graphs that are kept, the last dropped first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDropped;
call!(152, ListDropped => FromLeader<Vec<DroppedGraph>>);

/// A graph that is kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DroppedGraph {
    /// The name that it had.
    pub name: String,
    /// See [`GraphEntry::id`](crate::GraphEntry::id).
    pub id: u64,
    /// What its creator asked for.
    pub definition: Definition,
    /// How many updates and claims it had been given.
    pub saved_updates: u64,
    /// How long ago it was dropped, by the log's clock.
    pub age_ms: u64,
}

/// Asks the leader to bring a graph back. The answer is a batch from which it has results.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Undrop {
    /// The name that it had.
    pub name: String,
    /// Its id. Without it, the last of that name to be dropped is meant.
    pub id: Option<u64>,
    /// The name that it is to have.
    pub new_name: String,
    /// With a [ticket](crate::Ticket), it undoes no drop that has come since that was handed out.
    #[serde(with = "Since::<16>")]
    pub ticket: Option<u64>,
    /// Whether it is to get a new [public id](crate::GraphEntry::public_id), if its drop has spent that.
    #[serde(with = "Since::<16>")]
    pub renumbers: bool,
}
call!(153, Undrop => FromLeader<Result<Batch, UndropError>>);

/// Why no graph was brought back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UndropError {
    /// No such graph is kept.
    Missing,
    /// It cannot be given a batch just now.
    Busy,
    /// No graph could be created in its place either.
    Refused(CreateError),
}

/// The dropped graphs of a name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Purge {
    /// The name that they had.
    pub name: String,
    /// The id of one, if only that is meant.
    pub id: Option<u64>,
}

/// Asks the leader to stop keeping them, unless a graph of that name has been dropped since this [ticket](crate::Ticket) was
/// handed out. The answer is how many there were.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PurgeWithTicket(pub Purge, pub u64);
call!(232, PurgeWithTicket => FromLeader<Result<u32, VoidTicket>>);

/// Asks the leader which graph had this name when a request got this receipt. The answer is `None` unless that graph has been
/// dropped since, and still exists. It takes [`Life::FORMAT`](crate::Life::FORMAT).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindFormer(pub String, pub Receipt);
call!(233, FindFormer => FromLeader<Option<FormerGraph>>);

/// Asks the leader which graph has taken the claims that got this receipt. Only the producer's name counts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindTaker(pub Producer, pub Receipt);
call!(115, FindTaker => FromLeader<Taker>);

impl FindTaker {
    /// The format from which the log keeps that, and answers this call.
    pub const FORMAT: FormatVersion = FormatVersion(18);
}

/// What the log knows of the graph that has taken some claims.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Taker {
    /// It exists, under any name, or has been dropped and is kept.
    Found(FormerGraph),
    /// It is gone for good.
    Gone,
    /// They were saved before [`FindTaker::FORMAT`], so only [`FindFormer`] can tell.
    Unrecorded,
    /// They are no longer their producer's latest request.
    Forgotten,
}

/// A graph that has taken a request, as it is now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FormerGraph {
    /// Its newest layout.
    pub measure: LayoutId,
    /// It may have been dropped, or have another name.
    pub entry: Arc<GraphEntry>,
    /// The batch of that layout's stable checkpoint, if it has one.
    pub checkpoint: Option<Batch>,
}
