//! Whether the cluster is healthy.
//!
//! An operator who sees `healthy` may destroy the next disk. So nothing is taken on trust: every copy that counts is
//! one that a live node has just said it has.

use std::collections::BTreeMap;

use roundhouse_model::{LayoutId, NodeId};
use roundhouse_plan::REPLICAS;
use roundhouse_protocol::{CellFailure, MeasureStatus, Vitals};
use roundhouse_rounds::Kinds;

use super::Survey;
use crate::memory::needs::Depth;
use crate::{Assignment, Task};

/// The most problems that are spelled out. The rest are counted.
const PROBLEMS_MAX: usize = 12;
/// How long a new graph has for its nodes to report.
const NEW_FOR_MS: u64 = 2_000;
/// Above this share of its room, the cluster warns.
const NEARLY_FULL: f64 = 0.9;

impl Survey<'_> {
    /// What is wrong with the workers and the results, in words for an operator.
    pub fn problems(&self) -> Vec<String> {
        let stalls =
            self.cluster_state.measures().filter(|&id| !self.cluster_state.is_dropped(id)).filter_map(|measure| {
                let layout_state = self.cluster_state.layout_state(measure);
                let (batch, ran_ms) = (
                    layout_state.in_flight.front()?.job.batch,
                    self.now_ms - self.cluster_state.running_since_ms(measure)?,
                );
                let limit_ms = layout_state
                    .policy
                    .overdue_ms
                    .max(4 * self.cluster_state.graph(measure).typical(|timing| timing.ran_ms));
                (ran_ms > limit_ms).then(|| {
                    format!("{} has worked on batch {batch} for {} s", self.cluster_state.name(measure), ran_ms / 1000)
                })
            });
        let shortfalls = self
            .cluster_state
            .placement_state
            .assignments()
            .filter(|&assignment| !self.is_new(assignment))
            .filter_map(|assignment| self.shortfall(assignment));
        let failures = self.failures().map(|(node, CellFailure { measure, cell, error })| {
            format!(
                "the job of graph {} keeps failing in cell {cell} on node {node}: {error}. Its saved updates are kept: \
                 restart the nodes with a program that is mended, or drop the graph",
                self.cluster_state.name(*measure)
            )
        });
        let stranded = self.cluster_state.graphs().filter(|&id| self.cluster_state.layout_state(id).is_stranded).map(|id| {
            format!(
                "the forced recovery has found no checkpoint of graph {}, which may have been dropped in the lost history. It \
                 takes no updates: copy all folders, and start the workers that have one. If that does not help, force the \
                 recovery again without naming them, or run `roundhouse salvage` on the copies. Only then drop it and restore \
                 a backup",
                self.cluster_state.name(id)
            )
        });
        let mut all = self
            .strangers()
            .into_iter()
            .chain(self.short_log())
            .chain(stranded)
            .chain(self.cluster_state.graphs().filter_map(|id| self.wait_for_room(id)))
            .chain(failures)
            .chain(stalls)
            .chain(shortfalls);
        let mut problems: Vec<String> = all.by_ref().take(PROBLEMS_MAX).collect();
        problems.extend(Some(all.count()).filter(|&more| more > 0).map(|more| format!("and {more} more")));
        problems
    }

    fn wait_for_room(&self, graph: LayoutId) -> Option<String> {
        let (name, needs) = (self.cluster_state.name(graph), &self.cluster_state.layout_state(graph).needs);
        self.cluster_state.lacks_nodes(graph).then(|| match needs.is_unknown() {
            true => format!("graph {name} waits until a worker with free room can read its checkpoint"),
            false => format!(
                "graph {name} waits for room: since the forced recovery each of its cells needs {} MiB. Give the nodes more \
                 memory, add nodes, or shrink or drop another graph",
                needs.settled_bytes().div_ceil(1 << 20)
            ),
        })
    }

    /// What an operator should see to, although the cluster may be healthy.
    pub fn warnings(&self, kinds: &Kinds) -> Vec<String> {
        let restored = self.vitals().into_iter().filter(|(_, vitals)| vitals.restored_files > 0);
        let nodes: Vec<u32> = restored.map(|(node, _)| node.0).take(PROBLEMS_MAX).collect();
        let restored = (!nodes.is_empty()).then(|| {
            format!("nodes {nodes:?} have put back files that were removed while they ran: find out what removes them")
        });
        self.nearly_full(kinds)
            .into_iter()
            .chain(self.disk_warning())
            .chain(self.lost_replicas())
            .chain(self.slow_nodes())
            .chain(restored)
            .chain(self.zone_warnings())
            .chain(self.held_format())
            .collect()
    }

    /// That only silent members keep the format from rising, if so.
    fn held_format(&self) -> Option<String> {
        let format = self.cluster_state.format();
        let known = self.vitals().values().map(|it| it.newest_format).min().filter(|&known| known > format)?;
        let nodes = Vec::from_iter(self.silent().iter().map(|node| node.0).take(PROBLEMS_MAX));
        (!nodes.is_empty()).then(|| {
            format!(
                "the cluster stays on format {format}, without the fixes of {known}, while nodes {nodes:?} are silent: start \
                 them with the new program, or remove them with `roundhouse drain` or `replace`"
            )
        })
    }

    /// A large request is refused well before the cluster is full, so that counts too, for as long as the cluster is
    /// about as full as it was then.
    ///
    /// What is kept only for a replay does not count. On a quiet cluster it stays until an insert wants it, however much was deleted.
    fn nearly_full(&self, kinds: &Kinds) -> Option<String> {
        let [settled, reserved] = [Depth::Settled, Depth::Reserved].map(|depth| self.cluster_state.fullness_at(depth));
        let is_refusing =
            self.cluster_state.refused_percent.is_some_and(|then| 100. * settled > f64::from(then) * NEARLY_FULL);
        let (fullness, remark) = match () {
            () if is_refusing => (settled, ", and has refused inserts"),
            () if settled > NEARLY_FULL => (settled, ""),
            () if reserved > NEARLY_FULL => {
                (reserved, " with the room that is reserved for unpublished inserts. If that lasts")
            }
            () => return None,
        };
        Some(format!("the cluster is {:.0}% full{remark}: {}", 100. * fullness, self.remedies_for_room(kinds)))
    }

    /// What would give the largest graph more room.
    fn remedies_for_room(&self, kinds: &Kinds) -> String {
        let largest = self.measures().into_iter().max_by_key(|(_, status)| status.memory_bytes);
        let measure = |id| self.cluster_state.placement().measures[id].graph.measure(kinds);
        match largest.as_ref().filter(|(id, _)| measure(id).is_some_and(|measure| measure.has_most_vertices())) {
            Some((_, MeasureStatus { name, .. })) => {
                format!("add nodes, or delete edges. Larger nodes would hold no more of the vertices of {name}")
            }
            None => "add nodes, give them more memory, or delete edges".into(),
        }
    }

    fn slow_nodes(&self) -> Option<String> {
        let is_slow = |node| self.is_quarantined(node, Task::Keep) || (self.is_hung(node) && self.is_live(node));
        let slow = self.cluster_state.placement_state.members.keys().filter(|&&node| is_slow(node));
        let nodes = Vec::from_iter(slow.map(|node| node.0).take(PROBLEMS_MAX));
        (!nodes.is_empty()).then(|| {
            format!(
                "nodes {nodes:?} are too slow, so their work goes to others that have the room: look at their CPU, disk and \
                 network, and restart them once that is mended"
            )
        })
    }

    /// A lost replica is given a successor at once if there is room, so one that is missing needs an operator.
    fn lost_replicas(&self) -> Option<String> {
        let is_short = |&assignment: &Assignment| {
            let left =
                self.holders_where(assignment, |node| self.is_live(node) || self.is_trusted(node, Task::Run)).len();
            assignment.task == Task::Run
                && self.cluster_state.is_graph(assignment.measure)
                && (1..self.cluster_state.layout_state(assignment.measure).policy.copies).contains(&left)
        };
        let count = self.cluster_state.placement_state.assignments().filter(is_short).count();
        (count > 0).then(|| {
            format!(
                "{count} cells have lost a replica that no worker has room for: bring its node back, or add a worker"
            )
        })
    }

    /// How many stable checkpoints lack a copy that the node `new`, or another worker that is up, could keep.
    pub fn checkpoints_to_copy(&self, new: NodeId) -> usize {
        let placement_state = &self.cluster_state.placement_state;
        let checkpoint_replicas =
            placement_state.members.keys().filter(|&&node| node == new || self.is_trusted(node, Task::Keep));
        let wanted = checkpoint_replicas.count().min(placement_state.replicas);
        let is_saved = |assignment: &Assignment| {
            assignment.task == Task::Keep
                && self.cluster_state.placement().measures[&assignment.measure].has_checkpoint()
        };
        placement_state
            .assignments()
            .filter(is_saved)
            .filter(|&assignment| self.muster(assignment).0.len() < wanted)
            .count()
    }

    /// What would stop if one more node were lost, if anything would.
    pub fn single_point_of_failure(&self) -> Option<String> {
        let gateways = self.cluster_state.placement().nodes.iter().filter(|it| it.roles.gateway && self.is_live(it.id));
        if gateways.count() < 2 {
            return Some(
                "no second gateway runs, so one more loss stops all writes and reads: start the others".into(),
            );
        }
        self.cluster_state.single_point_of_failure(|node| self.is_live(node) && !self.is_degraded(node))
    }

    /// How each measure is keeping up.
    pub fn measures(&self) -> BTreeMap<LayoutId, MeasureStatus> {
        self.cluster_state.measure_statuses(self.now_ms)
    }

    /// The memory and traffic of each member that has been heard from lately.
    pub fn vitals(&self) -> BTreeMap<NodeId, Vitals> {
        let live = self.cluster_state.placement_state.members.keys().filter(|&&node| self.is_live(node));
        live.filter_map(|&node| Some((node, self.roll.heard(node)?.heartbeat.vitals))).collect()
    }

    /// Whether the nodes cannot have said yet that they do `assignment`. Until its first checkpoint, the log has all of a graph.
    fn is_new(&self, assignment: Assignment) -> bool {
        self.cluster_state
            .graph(assignment.measure)
            .created_ms
            .is_some_and(|created_ms| self.now_ms < created_ms + NEW_FOR_MS)
            && !self.cluster_state.placement().measures[&assignment.measure].has_checkpoint()
    }

    /// A cluster that began with one node is promised three replicas from its third node on, and has them a little later.
    fn short_log(&self) -> Option<String> {
        let placement_state = &self.cluster_state.placement_state;
        (placement_state.members.len() >= REPLICAS && placement_state.replicas < REPLICAS).then(|| {
            format!(
                "the log has {} of its {REPLICAS} replicas: if that lasts, run `roundhouse add` again",
                placement_state.replicas
            )
        })
    }

    fn strangers(&self) -> Option<String> {
        let mut strangers = self.cluster_state.placement_state.members.keys().filter(|&&node| self.is_stranger(node));
        let (first, more) = (strangers.next()?, strangers.count());
        Some(format!(
            "node {first} and {more} more follow an earlier log with this cluster's id, whose disks were emptied or \
             lost. Put those disks back; or stop all nodes before starting any, and start them with empty folders"
        ))
    }

    fn shortfall(&self, assignment: Assignment) -> Option<String> {
        let (doing, missing) = self.muster(assignment);
        // A cell's second replica holds no saved data, so one that is lost for good, with no room to rebuild it, is no lasting problem.
        let expected = self.holders_where(assignment, |node| self.is_trusted(node, assignment.task)).len();
        let is_done = match assignment.task {
            Task::Keep => self.is_enough(assignment, &doing),
            // The cluster is no worse off than before it began to add a replica.
            _ if self.roll.replicas.gaining.contains(&assignment.measure) => !doing.is_empty(),
            Task::Run | Task::Relay => {
                doing.len() >= expected.clamp(1, self.cluster_state.layout_state(assignment.measure).policy.copies)
            }
        };
        let (what, state) = match assignment.task {
            _ if is_done => return None,
            Task::Run => ("cell", "is not caught up"),
            Task::Relay => ("relay", "is not running"),
            Task::Keep => ("the checkpoint of cell", "is not confirmed"),
        };
        let [live, silent] = [true, false]
            .map(|is_live| Vec::from_iter(missing.iter().filter(|&&it| self.is_live(it) == is_live).map(|it| it.0)));
        let place = match (&silent[..], &live[..]) {
            ([], []) => "enough machines".to_owned(),
            (nodes, []) | ([], nodes) => format!("nodes {nodes:?}"),
            // A node that is taking a lost one's place must not look lost too.
            _ => format!("nodes {silent:?}, and not yet on {live:?}"),
        };
        Some(format!(
            "{what} {} of {} {state} on {place}",
            assignment.number,
            self.cluster_state.name(assignment.measure)
        ))
    }
}
