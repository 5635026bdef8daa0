//! Every story by name, and how each is told.

use anyhow::Result;
use clap::ValueEnum;

use super::{
    Stage, backups, booked, bulk, disks, faults, forced, great, markets, moves, offers, queue, repeat, room, stalls,
    stragglers, throng, upgrade,
};
use crate::record::{Event, Graph};

/// What is done to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Story {
    /// Load and no fault.
    Calm,
    /// Random kills, pauses, partitions and lost disks.
    Chaos,
    /// The same faults, overlapping and several to the second.
    Frenzy,
    /// One node at a time is killed, paused or cut off, and the others have to carry on.
    OneOut,
    /// A and B acknowledge, both die, and B returns with an old disk beside a stale C.
    OldDisk,
    /// Every node in turn loses its disk, as soon as the cluster says that it is healthy.
    EveryDisk,
    /// A log node is away for `--seconds`, and then another returns with a disk as old.
    Absence,
    /// A worker that holds no log dies and never returns.
    LostForGood,
    /// Every log node is replaced, and a worker added and one drained, among faults.
    Members,
    /// The same manual batches on a cluster with a fault in each and on a calm one.
    Repeat,
    /// Edges that share no vertex until 507, then faults, deletes and inserts again.
    Full,
    /// The same with edges that all share one vertex.
    FullOfHub,
    /// The same with a complete bipartite graph.
    FullOfBlock,
    /// The same with a random graph of mean degree about 6 in `routes`.
    FullOfRoutes,
    /// A vertex with 250,000 edges leaves and returns, on each side, among faults.
    Hub,
    /// Thousands of slow, half-sent and unread requests.
    Crowd,
    /// A full cluster loses a worker, meets the crowd, and then has every edge deleted.
    Cornered,
    /// Tens of thousands of producers write once each, and the first ones repeat after a restart.
    Throng,
    /// Backups one after another in chaos. The last is restored into a cluster of another size, among faults.
    Backups,
    /// A forced recovery gives up a majority of the log, and writes that were saved and published. Then chaos.
    Forced,
    /// Cuts of 40 s each, which leave every node in touch with some of the others.
    LastingCuts,
    /// Faults after seven seconds without any client, each followed by a lone update.
    AtRest,
    /// All nodes are run by their `command` in odd surroundings, and then stopped by `down`.
    OddStarts,
    /// Manual batches of 200,000 updates in many shapes, until the cluster is full and beyond.
    GreatBatches,
    /// Four manual batches for each of `--seconds`, closed at once; faults; and the same on a calm cluster.
    Queue,
    /// Each zone in turn is lost with its disks, and the others have to carry on.
    Zones,
    /// Workers are added and drained among faults, and then the memory is raised and lowered.
    Grow,
    /// Like `repeat`, on a graph with weights, capacities and claims.
    RepeatBooked,
    /// 32 small graphs; then fleets, capacities and weighted edges until 507, with claims, a crash and a drop.
    FullOfGraphs,
    /// A full cluster is given three times the workers, and then refuses to have its memory lowered.
    Outgrown,
    /// Every node in turn has its data removed while it runs, and then all are killed.
    Stripped,
    /// One request deletes every published pair, and brings a new hub.
    NewHub,
    /// Every place of a full fleet is outbid, and the matching has to climb.
    Outbid,
    /// Claims are imported into a busy graph, and undone in the next batch.
    Imports,
    /// Names are dropped and created again while a paused gateway holds a drop and a creation of them.
    Namesakes,
    /// A new worker is lost for good just as a large graph moves onto it.
    LostInGrowth,
    /// A graph of betweenness moves twice, and a node is paused or killed during the second move.
    TwoMoves,
    /// Two hubs fill the cluster, and workers are added.
    HubsMeet,
    /// A dense graph fills nodes with a large cap.
    LargeNodes,
    /// Nodes start with reads that fail.
    FailedReads,
    /// One node's syncs never end, and the others have to carry on.
    HungSyncs,
    /// A node returns with a disk from before the cluster was started afresh.
    ForeignDisk,
    /// Two forced recoveries, and then a node returns with a disk from before the first.
    ForcedTwice,
    /// A forced recovery from a log that is older than the checkpoints.
    ForcedBehind,
    /// A graph is created while a backup waits for its batch.
    BackupOfNewcomer,
    /// After chaos, all nodes are killed, one disk is wiped, and the others are salvaged.
    Salvage,
    /// Drops, creations, imports, claims and releases lie at a paused or cut-off gateway while they are undone elsewhere.
    Stragglers,
    /// Dispatchers race the ends of their offers, expiries, retirements and blocks, in chaos.
    Offers,
    /// The disks of one node, of most and of all are full for a while.
    FullDisks,
    /// A graph fills small disks, a node is lost, all edges are deleted, and the disks are filled again.
    OwnDisks,
    /// Again and again, some nodes or all lose what they had not synced.
    PowerCuts,
    /// The syncs of one node, of most and of all fail for a while.
    FailedSyncs,
    /// A log node stays dead until a standby has its vote. Then a second is away, and all nodes restart.
    DeadLogNode,
    /// A log node or its zone is lost, and others restart. Results have to be back within 5 s.
    LostVoter,
    /// The leader is starved, its syncs hang, or it loses packets. It has to hand over, and be named.
    HalfDead,
    /// Planned stops, slow disks, a restart during a replay and a starved worker, with a limit on the gap between results.
    Stalls,
    /// One node after another changes to `--next-binary`, amid faults, with a limit on the gap between results.
    Upgrade,
}

pub(super) type Script = fn(&mut Stage) -> Result<()>;

/// What has to be set up around a story's script.
pub(super) enum Telling {
    /// The usual load, and the usual ending.
    UnderLoad(Script),
    /// Nothing: it brings its own clients.
    Alone(Script),
    /// Manual batches, and no other client.
    Manual(Script),
    /// The same, and then a calm cluster that is given the same batches.
    Repeated(Script, fn(&mut Stage, &[Event]) -> Result<()>),
    /// A second cluster to restore into.
    Backups,
}

impl Story {
    pub(super) fn telling(self) -> Telling {
        use Telling::{Alone, Manual, Repeated, UnderLoad};
        match self {
            Story::Calm => UnderLoad(faults::calm),
            Story::Chaos => UnderLoad(faults::chaos),
            Story::Frenzy => UnderLoad(faults::frenzy),
            Story::OneOut => UnderLoad(faults::one_out),
            Story::OldDisk => UnderLoad(faults::old_disk),
            Story::EveryDisk => UnderLoad(faults::every_disk),
            Story::Absence => UnderLoad(faults::absence),
            Story::LostForGood => UnderLoad(faults::lost_for_good),
            Story::Members => UnderLoad(faults::members),
            Story::LastingCuts => UnderLoad(faults::lasting_cuts),
            Story::OddStarts => UnderLoad(faults::odd_starts),
            Story::Zones => UnderLoad(faults::zones),
            Story::Stripped => UnderLoad(faults::stripped),
            Story::Grow => UnderLoad(faults::grow),
            Story::Full => UnderLoad(|stage| bulk::full(stage, Graph::Compat, bulk::lone_edge)),
            Story::FullOfHub => UnderLoad(|stage| bulk::full(stage, Graph::Compat, bulk::hub_edge)),
            Story::FullOfBlock => UnderLoad(|stage| bulk::full(stage, Graph::Compat, bulk::block_edge)),
            Story::FullOfRoutes => UnderLoad(|stage| bulk::full(stage, Graph::Routes, bulk::random_edge)),
            Story::FullOfGraphs => UnderLoad(room::full_of_graphs),
            Story::Outgrown => UnderLoad(room::outgrown),
            Story::Hub => UnderLoad(bulk::hub),
            Story::Crowd => UnderLoad(bulk::crowd),
            Story::Cornered => UnderLoad(bulk::cornered),
            Story::NewHub => Alone(markets::new_hub),
            Story::Outbid => UnderLoad(markets::outbid),
            Story::Imports => UnderLoad(markets::imports),
            Story::Namesakes => UnderLoad(markets::namesakes),
            Story::Stragglers => UnderLoad(stragglers::stragglers),
            Story::Offers => UnderLoad(offers::offers),
            Story::LostInGrowth => UnderLoad(moves::lost_in_growth),
            Story::FailedReads => Alone(disks::failed_reads),
            Story::HungSyncs => UnderLoad(disks::hung_syncs),
            Story::FullDisks => UnderLoad(disks::full_disks),
            Story::OwnDisks => UnderLoad(room::own_disks),
            Story::PowerCuts => UnderLoad(disks::power_cuts),
            Story::FailedSyncs => UnderLoad(disks::failed_syncs),
            Story::Upgrade => UnderLoad(upgrade::upgrade),
            Story::DeadLogNode => UnderLoad(faults::dead_log_node),
            Story::LostVoter => UnderLoad(super::voters::lost_voter),
            Story::HalfDead => UnderLoad(super::voters::half_dead),
            Story::Stalls => UnderLoad(stalls::stalls),
            Story::TwoMoves => Alone(moves::two_moves),
            Story::HubsMeet => Alone(moves::hubs_meet),
            Story::LargeNodes => Alone(moves::large_nodes),
            Story::ForeignDisk => Alone(disks::foreign_disk),
            Story::ForcedTwice => Alone(forced::forced_twice),
            Story::ForcedBehind => Alone(forced::forced_behind),
            Story::BackupOfNewcomer => Manual(backups::of_newcomer),
            Story::Salvage => Alone(backups::salvage),
            Story::Throng => Alone(throng::throng),
            Story::Forced => Alone(forced::forced),
            Story::AtRest => Alone(faults::at_rest),
            Story::GreatBatches => Manual(great::great_batches),
            Story::Repeat => Repeated(repeat::with_faults, repeat::again),
            Story::RepeatBooked => Repeated(booked::with_faults, booked::again),
            Story::Queue => Repeated(queue::queue, repeat::again),
            Story::Backups => Telling::Backups,
        }
    }
}
