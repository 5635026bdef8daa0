//! How far each disk may fill before a checkpoint frees anything, and what that leaves for writes and moves.
//!
//! Only a stable checkpoint lets the log, the outboxes and the last checkpoint go, and it is written beside them all. So that much
//! must stay free at all times. It follows from the sizes that the workers report, and from the updates that those lack so far.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::{LayoutId, NodeId};
use roundhouse_plan::computer_of;
use roundhouse_protocol::{FileSizes, NodeEntry, Space};

use crate::leader::{Hindrance, Survey};
use crate::memory::needs::Depth;
use crate::{Assignment, MigrationPlan, Task};

/// The most that a byte of the log is expected to add to a checkpoint, as when each edge brings two vertices and a pair.
const SAVED_PER_LOGGED: u64 = 8;
/// What it usually adds.
const USUAL_SAVED_PER_LOGGED: u64 = 2;
/// The most that it is expected to add to the outboxes, the undo log and the view of a cell, on its way to a result.
const TEMPORARY_PER_LOGGED: u64 = 6;
/// However many nodes share a disk, one update comes to about so many of them.
const COPIES_MAX: u64 = 4;
/// An export is taken for at most so many times its cell's memory. With text ids it has two names for each edge, in several cells.
const EXPORT_PER_MEMORY: [u64; 2] = [2, 16];
/// A view lies in two checkpoints on each keeper. Where its cell runs, it is also among the temporary files, and is merged beside itself.
const COPIES_OF_VIEW: u64 = 2;

/// How much of the disks something must leave. Each leaves all that those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tier {
    /// The space of the next checkpoints.
    Claims,
    /// As much again as the temporary files take: a view is merged beside itself, and a lost node's work comes to the others.
    Deletes,
    /// The disk's reserve, and the space of the pairs that the graphs could come to have.
    Inserts,
}

/// What the files of the nodes on one disk may yet take.
#[derive(Clone, Debug, Default)]
struct Peak {
    nodes: Vec<NodeId>,
    usable_bytes: u64,
    reserve_bytes: u64,
    /// What they take now, apart from the log.
    present_bytes: u64,
    /// The next checkpoints, if no update had come since the last, and the files of a lost node's cells.
    saved_bytes: u64,
    /// What those updates may add, to them and to the temporary files.
    backlog_bytes: u64,
    /// What the next checkpoints will probably take.
    likely_bytes: u64,
    /// What they take on top of that while the cells remember what has been deleted.
    remembered_bytes: u64,
    /// How much the temporary files may grow, or a move may yet write.
    slack_bytes: u64,
    /// What all that would gain if every load had a pair. A few bytes of log can bring that about, and so can a deadline.
    latent_bytes: u64,
}

impl Peak {
    fn growth_bytes(&self, tier: Tier) -> u64 {
        let by_tier = [0, self.slack_bytes, self.slack_bytes + self.latent_bytes];
        self.saved_bytes + self.backlog_bytes + by_tier[tier as usize]
    }

    /// What `tier` has left once the files have grown by so much.
    fn left_bytes(&self, tier: Tier, growth_bytes: u64) -> i64 {
        difference(self.usable_bytes, growth_bytes + if tier == Tier::Inserts { self.reserve_bytes } else { 0 })
    }
}

/// What the disks have left, by the nodes that count. Each figure is negative if they lack so much.
#[derive(Clone, Copy, Debug)]
pub(super) struct Room {
    /// For each [`Tier`].
    pub bytes: [i64; 3],
    /// The same if all updates so far took no more than they do now.
    pub settled_bytes: [i64; 3],
    /// What the log could still take.
    pub free_bytes: i64,
    /// What the other files could.
    pub usable_bytes: i64,
    /// What they could if the cells are to go on without any checkpoint.
    pub unsaved_bytes: i64,
    /// Whether they are down to their reserves already.
    pub is_low: bool,
    /// Whether the next checkpoints will probably fit. If not, to order them would only stop the cells.
    pub can_save: bool,
    /// Whether they will only once the results before the last deletes have expired.
    pub must_forget_first: bool,
    /// The most that the next checkpoints of one disk take.
    pub saved_bytes: u64,
    /// How much of the room a byte of the log may take.
    pub per_logged: u64,
}

/// The size that each node's files will have at the end of a move.
pub(super) type MoveSizes = BTreeMap<NodeId, u64>;

fn difference(bytes: u64, less_bytes: u64) -> i64 {
    (i128::from(bytes) - i128::from(less_bytes)).clamp((i64::MIN / 2).into(), (i64::MAX / 2).into()) as i64
}

impl Survey<'_> {
    /// Whether inserts would leave too little of the disks.
    pub fn lacks_disk_space(&self) -> bool {
        self.disk_room().is_some_and(|room| room.bytes[Tier::Inserts as usize] < 0)
    }

    /// Nothing if no disk says how full it is.
    pub(super) fn disk_room(&self) -> Option<Room> {
        let peaks = self.peaks();
        let most_nodes = peaks.iter().map(|peak| peak.nodes.len() as u64).max()?;
        let room = |tier, growth: &dyn Fn(&Peak) -> u64| {
            let heaviest_bytes = peaks.iter().map(|it| it.present_bytes + growth(it)).max().unwrap_or(0);
            let own = |peak: &Peak| peak.left_bytes(tier, growth(peak));
            self.by_most(&peaks, own, |peak| peak.left_bytes(tier, heaviest_bytes - peak.present_bytes))
        };
        let plain = |figure: &dyn Fn(&Peak) -> i64| self.by_most(&peaks, figure, figure);
        let space = |peak: &Peak| self.space(peak.nodes[0]).expect("it has a peak");
        let tiers = [Tier::Claims, Tier::Deletes, Tier::Inserts];
        let can_save = room(Tier::Claims, &|peak| peak.likely_bytes) >= 0;
        Some(Room {
            bytes: tiers.map(|tier| room(tier, &|peak| peak.growth_bytes(tier))),
            settled_bytes: tiers.map(|tier| room(tier, &|peak| peak.growth_bytes(tier) - peak.backlog_bytes)),
            free_bytes: plain(&|peak| difference(space(peak).free_bytes, 0)),
            usable_bytes: plain(&|peak| difference(peak.usable_bytes, 0)),
            unsaved_bytes: room(Tier::Claims, &|peak| peak.slack_bytes),
            is_low: plain(&|peak| peak.left_bytes(Tier::Inserts, 0)) < 0,
            can_save,
            must_forget_first: can_save && room(Tier::Claims, &|peak| peak.likely_bytes + peak.remembered_bytes) < 0,
            saved_bytes: peaks.iter().map(|peak| peak.saved_bytes).max()?,
            per_logged: most_nodes.min(COPIES_MAX) * (1 + SAVED_PER_LOGGED + TEMPORARY_PER_LOGGED),
        })
    }

    /// The nodes whose disks would have under twice their reserves at their peaks.
    pub(super) fn nearly_full_disks(&self) -> BTreeSet<NodeId> {
        let is_nearly_full = |peak: &Peak| {
            peak.left_bytes(Tier::Inserts, peak.reserve_bytes + peak.growth_bytes(Tier::Inserts) - peak.backlog_bytes)
                < 0
        };
        self.peaks().into_iter().filter(is_nearly_full).flat_map(|peak| peak.nodes).collect()
    }

    /// The cluster's room, if each disk has its `own`, and would have so much `in_place` of the most laden.
    ///
    /// One disk that runs low stops nothing, as long as a majority of the log nodes has room, and most live workers could do any
    /// one's work. Workers need no majority, so those that are down do not count.
    fn by_most(&self, peaks: &[Peak], own: impl Fn(&Peak) -> i64, in_place: impl Fn(&Peak) -> i64) -> i64 {
        let peak_of = BTreeMap::from_iter(peaks.iter().flat_map(|peak| peak.nodes.iter().map(move |&it| (it, peak))));
        let among = |counts: &dyn Fn(&NodeEntry) -> bool, figure: &dyn Fn(&Peak) -> i64| {
            let nodes = || self.cluster_state.placement().nodes.iter().filter(|it| counts(it)).map(|it| it.id);
            let untold = |node| if self.is_live(node) { i64::MAX / 2 } else { i64::MIN / 2 };
            let mut all = Vec::from_iter(nodes().map(|it| peak_of.get(&it).map_or(untold(it), |peak| figure(peak))));
            all.sort_unstable();
            let least = nodes().filter_map(|node| Some(own(peak_of.get(&node)?))).min();
            least.map_or(i64::MAX / 2, |least| least.max(all[(all.len() - 1) / 2]))
        };
        among(&|it| it.roles.log, &own).min(among(&|it| it.roles.worker && self.is_live(it.id), &in_place))
    }

    /// One for each disk of the live nodes.
    fn peaks(&self) -> Vec<Peak> {
        let (cluster_state, mut peaks) = (self.cluster_state, BTreeMap::<_, Peak>::new());
        let live_bytes = self.live_temporary_bytes_max();
        let views_bytes = self.roll.disks.temporary_bytes_max.max(live_bytes);
        let latent = self.latent_bytes_by_cell();
        for entry in &cluster_state.placement().nodes {
            let Some((vitals, space)) = self.live_vitals(entry.id).and_then(|it| Some((it, it.space?))) else {
                continue;
            };
            let disk = vitals.device.map(|device| (computer_of(&entry.address), device)).ok_or(entry.id);
            let peak = peaks.entry(disk).or_insert_with(|| Peak { usable_bytes: u64::MAX, ..Peak::default() });
            peak.nodes.push(entry.id);
            peak.usable_bytes = peak.usable_bytes.min(space.usable_bytes());
            let reserve_bytes = vitals.disk_reserve_bytes().unwrap_or(0).saturating_sub(space.log_reserve_bytes());
            peak.reserve_bytes = peak.reserve_bytes.max(reserve_bytes);
            self.add_files(peak, entry.id, views_bytes, views_bytes - live_bytes);
            let held = cluster_state.placement_state.members.get(&entry.id).into_iter().flat_map(|it| &it.assignments);
            let views = held.filter(|it| it.task != Task::Relay).filter_map(|it| latent.get(&it.with(Task::Run)));
            peak.latent_bytes += COPIES_OF_VIEW * views.sum::<u64>();
        }
        peaks.into_values().collect()
    }

    /// What each cell's view could gain. A worker tells the sum, which is shared out by its cells' memory.
    fn latent_bytes_by_cell(&self) -> BTreeMap<Assignment, u64> {
        let mut by_cell = BTreeMap::<_, u64>::new();
        for (&node, member) in &self.cluster_state.placement_state.members {
            let latent_bytes = u128::from(self.file_sizes(node).latent_bytes);
            let cells = || member.assignments.iter().filter(|it| it.task == Task::Run && latent_bytes > 0);
            let memory = |cell: &Assignment| u128::from(self.bytes_of_memory(cell.measure));
            let all_memory = cells().map(memory).sum::<u128>().max(1);
            for cell in cells() {
                let bytes = by_cell.entry(*cell).or_default();
                *bytes = ((latent_bytes * memory(cell) / all_memory) as u64).max(*bytes);
            }
        }
        by_cell
    }

    fn bytes_of_memory(&self, measure: LayoutId) -> u64 {
        self.cluster_state.states.layouts.get(&measure).map_or(0, |it| it.needs.settled_bytes())
    }

    /// Adds what the files of `node` may yet take. No node's views take more than `views_bytes`, and `displaced_bytes` are
    /// about to be made again by whoever takes a lost node's work.
    fn add_files(&self, peak: &mut Peak, node: NodeId, views_bytes: u64, displaced_bytes: u64) {
        let cluster_state = self.cluster_state;
        let assignments = cluster_state.placement_state.members.get(&node).into_iter().flat_map(|it| &it.assignments);
        let [mut unsaved, mut unreported, mut memory, mut settled, mut past] = [0_u64; 5];
        for &kept in assignments.filter(|it| it.task == Task::Keep && cluster_state.runs(it.measure)) {
            let (graph, layout_state) = (cluster_state.graph(kept.measure), cluster_state.layout_state(kept.measure));
            let (needs, cell_count) = (&layout_state.needs, layout_state.policy.grid.cell_count() as u64);
            if cluster_state.placement().migration_from(kept.measure).is_none() {
                unsaved += graph.log_bytes() / cell_count;
                let reported = self.roll.disks.reported_log_bytes(kept.measure).max(graph.checkpointed_log_bytes);
                unreported += graph.saved.log_bytes.saturating_sub(reported) / cell_count;
            }
            memory += needs.reservation_bytes(needs.reserved_bytes(&[], Depth::Reserved), Depth::Reserved);
            settled += needs.settled_bytes();
            past += needs.reservation_bytes(0, Depth::Past);
        }
        let FileSizes { saved_bytes, temporary_bytes, .. } = self.file_sizes(node);
        let present_bytes = saved_bytes + temporary_bytes;
        // Updates that only change or delete what is there leave a cell no larger than its memory and its view.
        let grown_bytes = (SAVED_PER_LOGGED * unsaved).min((memory + views_bytes).saturating_sub(saved_bytes));
        let shrunk_bytes = (u128::from(saved_bytes) * u128::from(settled) / u128::from(past.max(1))) as u64;
        let moving_bytes = self.roll.disks.move_sizes.get(&node).map(|bytes| bytes.saturating_sub(present_bytes));
        peak.present_bytes += present_bytes;
        peak.saved_bytes += saved_bytes;
        peak.backlog_bytes += grown_bytes + TEMPORARY_PER_LOGGED * unreported;
        peak.saved_bytes += if peak.nodes.len() == 1 { displaced_bytes } else { 0 };
        peak.likely_bytes += shrunk_bytes + grown_bytes.min(USUAL_SAVED_PER_LOGGED * unsaved);
        peak.remembered_bytes += temporary_bytes.min(saved_bytes.saturating_sub(shrunk_bytes));
        peak.slack_bytes += moving_bytes.unwrap_or(temporary_bytes);
    }

    /// The most temporary files that a worker has, or had before it was lost if its cells have yet to catch up elsewhere.
    pub(super) fn temporary_bytes_max(&self) -> u64 {
        let (known_bytes, live_bytes) = (self.roll.disks.temporary_bytes_max, self.live_temporary_bytes_max());
        let mut cells = self.cluster_state.placement_state.assignments().filter(|it| it.task == Task::Run);
        let is_replaying =
            |cell: Assignment| self.cluster_state.is_graph(cell.measure) && self.muster(cell).0.is_empty();
        if live_bytes < known_bytes / 2 && cells.any(is_replaying) { known_bytes } else { live_bytes }
    }

    fn live_temporary_bytes_max(&self) -> u64 {
        let members = self.cluster_state.placement_state.members.keys();
        members.map(|&node| self.file_sizes(node).temporary_bytes).max().unwrap_or(0)
    }

    /// The most that each old cell's export can take, without asking the cell.
    pub fn export_bytes_max(&self, from: LayoutId) -> Vec<u64> {
        let part = &self.cluster_state.placement().measures[&from];
        let memory_bytes = self.cluster_state.layout_state(from).needs.need(Depth::Reserved).cell_bytes;
        let cell_bytes = memory_bytes * EXPORT_PER_MEMORY[usize::from(part.graph.definition.has_text_ids)];
        let is_blank = self.cluster_state.graph(from).is_blank();
        let view_bytes = |nodes: &Vec<NodeId>| nodes.iter().map(|&it| self.file_sizes(it).temporary_bytes).max();
        let bytes = |nodes| if is_blank { 0 } else { cell_bytes + view_bytes(nodes).unwrap_or(0) };
        part.replica_nodes.iter().map(bytes).collect()
    }

    /// What keeps the disks from taking a move whose old cells export so much each, if anything does.
    ///
    /// It cannot be called off, and nothing is freed until it ends. So it must leave what deletes and the other graphs need.
    pub fn disks_hinder_move(&self, plan: &MigrationPlan, export_bytes: &[u64]) -> Option<Hindrance> {
        // The new cells' checkpoints take the place of the old cells' next, unless that is on its way.
        let in_place = |peak: &Peak, added_bytes: u64| added_bytes.max(peak.saved_bytes) + peak.backlog_bytes / 2;
        let beside = |peak: &Peak, added_bytes: u64| added_bytes + peak.saved_bytes + peak.backlog_bytes / 2;
        if !self.has_disks_for_move(plan, export_bytes, in_place) {
            return Some(Hindrance::NoNodes);
        }
        (self.is_about_to_save(plan.from) && !self.has_disks_for_move(plan, export_bytes, beside))
            .then_some(Hindrance::NotYet)
    }

    /// Whether inserts would go on if the space of such a move were kept from them until its end.
    pub fn can_spare_disks_for(&self, plan: &MigrationPlan, export_bytes: &[u64]) -> bool {
        let added = self.added_by_move(plan, export_bytes);
        self.peaks().iter().all(|peak| {
            let added_bytes = peak.nodes.iter().filter_map(|node| added.get(node)).sum::<u64>();
            // The backlog grows meanwhile, as nothing is freed.
            added_bytes == 0
                || peak.left_bytes(Tier::Inserts, 2 * (peak.growth_bytes(Tier::Inserts) + added_bytes)) >= 0
        })
    }

    /// Whether a checkpoint of `measure` is pending, or would be ordered before a move that is proposed now.
    fn is_about_to_save(&self, measure: LayoutId) -> bool {
        let (cluster_state, graph) = (self.cluster_state, self.cluster_state.graph(measure));
        let is_due = || graph.has_updates && cluster_state.is_checkpoint_due(measure, graph.typical(|it| it.ran_ms));
        cluster_state.pending(measure).is_some()
            || (!cluster_state.is_manual && (self.roll.disks.wants_checkpoint(measure) || is_due()))
    }

    /// Whether the move fits, if a disk to which it adds so much has that `need`.
    fn has_disks_for_move(&self, plan: &MigrationPlan, export_bytes: &[u64], need: impl Fn(&Peak, u64) -> u64) -> bool {
        let (added, peaks) = (self.added_by_move(plan, export_bytes), self.peaks());
        let need_bytes = |peak: &Peak| need(peak, peak.nodes.iter().filter_map(|node| added.get(node)).sum());
        let short = peaks.iter().filter(|peak| peak.usable_bytes < need_bytes(peak) + peak.reserve_bytes / 2);
        let short = BTreeSet::from_iter(short.flat_map(|peak| &peak.nodes));
        let mut new = vec![Vec::new(); plan.policy.grid.cell_count()];
        // A node that runs a cell keeps its checkpoints too.
        for &(node, _, cell) in plan.placement.iter().filter(|it| it.1 != Task::Relay) {
            new[usize::from(cell)].push(node);
        }
        // As at any time, a cell can do without one of its three keepers.
        let has_space = |nodes: &Vec<NodeId>| 2 * nodes.iter().filter(|it| short.contains(it)).count() < nodes.len();
        let old = &self.cluster_state.placement().measures[&plan.from];
        // But it cannot do without the nodes that write its export.
        let can_export = || !old.replica_nodes.iter().flatten().any(|node| short.contains(node));
        export_bytes.iter().all(|&bytes| bytes == 0)
            || (can_export() && old.checkpoint_replicas.iter().chain(&new).all(has_space))
    }

    pub(super) fn move_sizes(&self, plan: &MigrationPlan, export_bytes: &[u64]) -> MoveSizes {
        let mut sizes = self.added_by_move(plan, export_bytes);
        for (&node, bytes) in &mut sizes {
            *bytes += self.file_sizes(node).saved_bytes + self.file_sizes(node).temporary_bytes;
        }
        sizes
    }

    /// What each node writes in a move: exports, and the new cells' views and checkpoints.
    ///
    /// An export is counted on all nodes that keep its cell's checkpoints, as a fault can send the move by way of those.
    fn added_by_move(&self, plan: &MigrationPlan, export_bytes: &[u64]) -> BTreeMap<NodeId, u64> {
        let (old, mut added) = (&self.cluster_state.placement().measures[&plan.from], BTreeMap::<NodeId, u64>::new());
        for (nodes, bytes) in old.checkpoint_replicas.iter().zip(export_bytes) {
            nodes.iter().for_each(|&node| *added.entry(node).or_default() += bytes);
        }
        let runners = BTreeSet::from_iter(old.replica_nodes.iter().filter_map(|nodes| nodes.first().copied()));
        let temporary_bytes = runners.into_iter().map(|node| self.file_sizes(node).temporary_bytes).sum::<u64>();
        let (cell_count, all_bytes) = (plan.policy.grid.cell_count() as u64, export_bytes.iter().sum::<u64>());
        let view_bytes = temporary_bytes.min(all_bytes) / cell_count;
        // A checkpoint with many vertices is larger for its export, and one with long names for its cell's memory.
        let by = |halves: u64, memory_bytes: u64| (all_bytes / cell_count / 2 * halves).min(memory_bytes + view_bytes);
        let saved_bytes = by(5, plan.need.cell_bytes / 2).max(by(3, plan.need.cell_bytes));
        for &(node, task, _) in &plan.placement {
            *added.entry(node).or_default() += match task {
                Task::Run => view_bytes + saved_bytes,
                Task::Keep => saved_bytes,
                Task::Relay => 0,
            };
        }
        added
    }

    /// The most that one checkpoint of `measure` can take, by what its keepers say of all theirs. Nothing if they do not.
    pub(super) fn saved_bytes_max(&self, measure: LayoutId) -> Option<u64> {
        let cluster_state = self.cluster_state;
        let part = &cluster_state.placement().measures[&measure];
        let keepers = part.checkpoint_replicas.iter().flatten().filter(|_| cluster_state.runs(measure));
        let most_bytes = keepers.filter_map(|&node| Some(self.live_vitals(node)?.files?.saved_bytes)).max()?;
        let unsaved = cluster_state.graph(measure).log_bytes() / part.checkpoint_replicas.len() as u64;
        part.has_checkpoint().then_some(most_bytes + USUAL_SAVED_PER_LOGGED * unsaved)
    }

    fn file_sizes(&self, node: NodeId) -> FileSizes {
        self.live_vitals(node).and_then(|it| it.files).unwrap_or_default()
    }

    pub(super) fn space(&self, node: NodeId) -> Option<Space> {
        self.live_vitals(node)?.space
    }
}
