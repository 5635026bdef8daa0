//! The graphs of a cluster: creating and dropping them, and how gateways follow them and their results.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::{Batch, FormatVersion, Grid, LayoutId, NodeId, Since, Timeline};
use roundhouse_rounds::{Definition, Kinds, Layout, Measure, Method};
use serde::{Deserialize, Serialize};

use crate::{FromLeader, LayoutPlacement, LogIndex, Publishing};

/// Ends the name of a graph that has been dropped and is still kept. No client can give such a name.
const DROPPED: &str = " (dropped)";

/// The graphs that a new cluster has, whose `id` is 0: the name of each, its measure, and whether it has weights.
pub const FIRST_GRAPHS: [(&str, &str, bool); 2] = [("compat", "matching", false), ("routes", "betweenness", true)];

/// Tells the lives of one graph apart, and orders them. It is the batch of the undrop that began it, or 0 for the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Life(pub Batch);

impl Life {
    /// The first format in which an undrop begins a new one, and in which undrops, purges and quotas take tickets.
    pub const FORMAT: FormatVersion = FormatVersion(16);
}

/// One graph of the catalogue.
///
/// Its `id` identifies it for good. Its name holds only for one [`Life`], as an undrop may give it another. So whoever has
/// found a graph by its name must go by that life too, and a higher id does not say which of two namesakes had the name last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GraphEntry {
    /// What clients call it.
    pub name: String,
    /// Tells it from every other graph, except that the [`FIRST_GRAPHS`] share 0. Unlike its measure's number, it stays when the graph moves.
    pub id: u64,
    /// What its creator asked for.
    pub definition: Definition,
    /// What the cluster chose.
    pub layout: Layout,
    /// The batch of its first result, which is that of the empty graph.
    pub created: Batch,
    /// The last batch of its earlier layouts, or else `created`.
    pub since: Batch,
    /// The numbers that it had on those.
    pub former_ids: Vec<LayoutId>,
    /// Which of its lives this is.
    #[serde(with = "Since::<16>")]
    pub life: Life,
    /// How many undrops have given it a new [`Self::public_id`].
    #[serde(default, with = "Since::<16>")]
    pub renumberings: u16,
    /// Whether its last drop [had only that id](DropGraph::has_only_id) to make a late copy harmless.
    #[serde(default, with = "Since::<16>")]
    pub is_id_spent: bool,
}

impl GraphEntry {
    /// The first graph of its name, on its first layout.
    pub fn new(name: String, definition: Definition, layout: Layout, created: Batch) -> Self {
        let (former_ids, life, renumberings, is_id_spent) = Default::default();
        Self { name, id: 0, definition, layout, created, since: created, former_ids, life, renumberings, is_id_spent }
    }

    /// The id that clients see. An undrop replaces one that is spent, so that the late copy of a drop finds no graph.
    pub fn public_id(&self) -> u64 {
        self.first_public_id() | u64::from(self.renumberings) << u32::BITS
    }

    /// Whether that is or was `public_id`.
    pub fn has_had_id(&self, public_id: u64) -> bool {
        self.has_reached(self.first_public_id(), public_id)
    }

    /// Whether it may have had `public_id` while it was called `name`.
    pub fn has_had_id_as(&self, name: &str, public_id: u64) -> bool {
        self.has_reached(self.id_as(name), public_id) || name == self.name && self.has_had_id(public_id)
    }

    /// Whether its renumberings have led from `first` to `public_id`.
    fn has_reached(&self, first: u64, public_id: u64) -> bool {
        first == u64::from(public_id as u32) && public_id >> u32::BITS <= self.renumberings.into()
    }

    /// An undrop from before [`Life::FORMAT`] has changed no id.
    fn first_public_id(&self) -> u64 {
        if self.life == Life::default() { self.id } else { self.id_as(self.former_name()) }
    }

    /// Under each name, one of the [`FIRST_GRAPHS`] has 1 in place of 0. No later graph has either.
    fn id_as(&self, name: &str) -> u64 {
        let [_, (routes, its_measure, _)] = FIRST_GRAPHS;
        if self.id == 0 { u64::from((self.definition.measure == its_measure) != (name == routes)) } else { self.id }
    }

    /// Whether a request of `batch` to its name may have gone to another graph, or to another life of this one.
    pub fn may_be_named_after(&self, batch: Batch) -> bool {
        (self.id, self.life) != (0, Life::default()) && batch <= self.created.max(self.life.0).next()
    }

    /// Whether a recovery knows its files only by a [`NotedLayout`](crate::NotedLayout). No other graph can have had the number of
    /// a layout that the cluster began with.
    pub fn needs_note(&self) -> bool {
        self.id != 0 || !self.former_ids.is_empty()
    }

    /// Whether it has been dropped, and is only kept in case that was a mistake.
    pub fn is_dropped(&self) -> bool {
        self.name.ends_with(DROPPED)
    }

    /// Its name once it has been dropped.
    pub fn dropped_name(&self) -> String {
        format!("{}{DROPPED}", self.name)
    }

    /// Its name before it was dropped.
    pub fn former_name(&self) -> &str {
        self.name.trim_end_matches(DROPPED)
    }

    /// Its measure, unless this program lacks its kind.
    pub fn measure(&self, kinds: &Kinds) -> Option<Arc<dyn Measure>> {
        kinds.build(&self.definition, &self.layout)
    }
}

/// Asks the leader for a new graph.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateGraph {
    /// Its name.
    pub name: String,
    /// Its definition.
    pub definition: Definition,
    /// The most memory that it may take.
    pub max_bytes: Option<u64>,
    /// With a [ticket](crate::Ticket), it brings back no graph that has been dropped since that was handed out.
    pub ticket: Option<u64>,
    /// How it is to lie, if a restore knows that.
    pub placing: Option<Placing>,
}
call!(30, CreateGraph => FromLeader<Result<Created, CreateError>>);

/// The name of a graph, and its new quota, if it is to have one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetQuota(pub String, pub Option<u64>);

/// Asks the leader for that, unless this [ticket](crate::Ticket) is void. The answer is whether there is such a graph.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetQuotaWithTicket(pub SetQuota, pub u64);
call!(231, SetQuotaWithTicket => FromLeader<Result<bool, VoidTicket>>);

/// Says that a call's ticket is void, and that this one is honoured now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoidTicket(pub u64);

/// How a graph lay in the cluster that a backup was taken of. It shows that the graphs fit an equal one, and how.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placing {
    /// Its grid.
    pub grid: Grid,
    /// Its layout's [`Layout::working_quota_bytes`].
    #[serde(rename = "working_room_bytes")]
    pub working_quota_bytes: u64,
    /// What all copies of its cells needed together. As much is kept for it while it is restored.
    pub memory_bytes: u64,
    /// The nodes of each cell.
    #[serde(rename = "runners")]
    pub replica_nodes: Vec<Vec<NodeId>>,
    /// The nodes of each relay.
    pub relays: Vec<Vec<NodeId>>,
    /// Whether its layout [was lean](Layout::is_lean).
    #[serde(default, with = "Since::<15>")]
    pub is_lean: bool,
    /// Its layout's [`Layout::claims_min`]. A graph of release 0.2.0 has none, and might not fit with the room for any.
    #[serde(default, with = "Since::<16>")]
    pub claims_min: u32,
    /// Its layout's [`Layout::method`].
    #[serde(default, with = "Since::<17>")]
    pub method: Method,
}

impl Placing {
    /// One cell on any node, with no room kept for it. It takes as many claims as any new graph.
    pub fn anywhere() -> Self {
        let (grid, replica_nodes, relays) = (Grid::new(1, 1), Vec::new(), Vec::new());
        Self {
            grid,
            working_quota_bytes: 0,
            memory_bytes: 0,
            replica_nodes,
            relays,
            is_lean: false,
            claims_min: u32::MAX,
            method: Method::Distributed,
        }
    }

    /// That of a graph whose cells have `memory_bytes`. It tells nothing of the hash, which is secret.
    pub fn of(part: &LayoutPlacement, memory_bytes: u64) -> Self {
        let (layout, replica_nodes, relays) = (part.graph.layout, part.replica_nodes.clone(), part.relays.clone());
        Self {
            grid: layout.setup.grid,
            working_quota_bytes: layout.working_quota_bytes,
            is_lean: layout.is_lean,
            claims_min: layout.claims_min,
            method: layout.method,
            memory_bytes,
            replica_nodes,
            relays,
        }
    }
}

/// A graph that exists as it was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Created {
    /// See [`GraphEntry::created`].
    pub batch: Batch,
    /// Whether it was this request that made it.
    pub is_new: bool,
}

/// Why a graph was not created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CreateError {
    /// Another definition has the name.
    #[error("it exists with {0}")]
    Taken(Definition),
    /// The leader's program lacks the kind.
    #[error("the log's leader does not know that measure")]
    Measure,
    /// No placement of its cells fits.
    #[error("the workers have no room for it: drop a graph, add nodes, or restart with more memory")]
    Room,
    /// The catalogue is at its cap.
    #[error("a cluster has at most {0} graphs: drop one")]
    TooMany(u32),
    /// The request's ticket is void. This one is honoured now.
    #[error("the request's ticket is void")]
    Void(u64),
    /// It exists, with another quota.
    #[error("it exists with another max_bytes, which `roundhouse quota` changes")]
    OtherQuota,
}

/// Asks the leader to drop a graph for good.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DropGraph {
    /// Its name.
    pub name: String,
    /// Its [`GraphEntry::public_id`]. Without it, the request means whichever graph has the name when it reaches the log.
    pub id: Option<u64>,
    /// Only if it has no source, and its [`GraphInfo::saved_updates`] is still this.
    pub saved_updates: Option<u64>,
    /// Only if this [ticket](crate::Ticket) is still honoured for it, so that it is no newer than the request.
    pub ticket: Option<u64>,
    /// Whether its client has named the `id`, and shown no ticket.
    #[serde(with = "Since::<16>")]
    pub has_only_id: bool,
}
call!(31, DropGraph => FromLeader<Result<(), DropError>>);

/// Why no graph was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DropError {
    /// There is no such graph.
    Missing,
    /// It has been written to.
    Changed,
    /// The request's ticket is void. This one is honoured now.
    Void(u64),
}

/// Asks the leader what the log holds of the graph of this name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetGraph(pub String);
call!(37, GetGraph => FromLeader<Option<GraphInfo>>);

/// What the log holds of a graph, whether or not a result shows it yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GraphInfo {
    /// See [`GraphEntry::public_id`].
    pub id: u64,
    /// What its creator asked for.
    pub definition: Definition,
    /// The most memory that it may take.
    pub max_bytes: Option<u64>,
    /// How many updates and claims it has been given since its creation.
    pub saved_updates: u64,
    /// How many of them its newest result lacks.
    pub unpublished_updates: u64,
    /// How many sources it has.
    pub sources: u32,
    /// No claim has been saved in a later batch.
    pub claims_through: Batch,
    /// Whether anything in it is yet to run out.
    #[serde(with = "Since::<16>")]
    pub has_deadlines: bool,
    /// The mark of the restore that has sent its last updates, unless another client has.
    #[serde(with = "Since::<16>")]
    pub restore_mark: Option<u32>,
}

/// Asks the leader what is new in the catalogue and in the results of all graphs. So an idle graph costs no calls.
///
/// The leader first proves to a majority that it still leads, so the answer has all that any gateway was told before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    /// Who asks.
    pub gateway: NodeId,
    /// The last [`Watched::through`] that it has; `None` if it has none.
    pub after: Option<LogIndex>,
    /// The last [`Watched::version`].
    pub version: u64,
    /// How long the leader may wait for there to be a new result or another catalogue.
    pub wait_ms: u32,
    /// The batches that its readers are waiting for, of the graphs that may put a result off.
    pub awaited: Vec<(LayoutId, Batch)>,
    /// The ids of the graphs whose ranking of edges it has lately shown as rough.
    #[serde(with = "Since::<16>")]
    pub rough_edges: Vec<u64>,
    /// The last [`Watched::timeline`], which tells its `after` from the same entry of another history.
    #[serde(with = "Since::<17>")]
    pub timeline: Option<Timeline>,
}
call!(32, Watch => FromLeader<Watched>);

/// The answer to [`Watch`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watched {
    /// The last entry that it reflects.
    pub through: LogIndex,
    /// The [`members_version`](crate::Placement::members_version) of the placement at that entry.
    pub version: u64,
    /// The [ticket](crate::Ticket) that was handed out at that entry.
    pub ticket: u64,
    /// The whole catalogue, unless the asker has this version. A graph that is moving may have two layouts in it: the
    /// older is then for reading, and the newer for writing.
    pub graphs: Option<BTreeMap<LayoutId, Arc<GraphEntry>>>,
    /// With the catalogue come the graphs' quotas, by name.
    pub quotas: BTreeMap<String, u64>,
    /// The graphs that have published since, or whose oldest results have expired.
    pub results: Vec<(LayoutId, Publishing)>,
    /// The numbers that each forced recovery has given up. The last ends where this generation begins.
    pub lost_batches: Vec<std::ops::Range<Batch>>,
    /// Stands for all requests up to that entry.
    pub bookmark: crate::Bookmark,
    /// The mark of the leader that answers, if one does.
    pub leaders_mark: Option<u32>,
    /// The [`Watch::rough_edges`] of the other gateways.
    #[serde(with = "Since::<16>")]
    pub rough_edges: Vec<u64>,
    /// If the log nodes' calendars have lately been set back: the time by which earlier requests are to be aged.
    #[serde(with = "Since::<17>")]
    pub time_without_setback_ms: Option<u64>,
    /// The timeline of the entry `through`.
    #[serde(with = "Since::<17>")]
    pub timeline: Option<Timeline>,
    /// Whether this history lacks what the asker has heard. The answer is then that for one who has heard nothing.
    #[serde(with = "Since::<17>")]
    pub is_afresh: bool,
    /// Whether the log has only one voter.
    #[serde(with = "Since::<17>")]
    pub is_alone: bool,
}
