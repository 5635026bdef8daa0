//! Encodes many heartbeats in few bytes. It leaves out what they have in common, and what the leader has been told before.
//!
//! Nothing is rounded or merged: each heartbeat comes back as its node made it, with its own beacon. Only its vitals are
//! those that were last sent in full.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roundhouse_model::{Batch, CellId, LayoutId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Beacon, DatedHeartbeat, Heartbeat, Holding};

/// The most nodes in a roster, which is a heartbeat group of a cluster of 4,096. The heartbeats of others are sent in full.
const ROSTER_NODES_MAX: usize = Places::BITS as usize;
/// The most holdings in one list of an abridged heartbeat. A heartbeat with more is sent in full.
const HOLDINGS_MAX: usize = 1_024;

/// A set of places in a list, one bit for each.
type Places = u64;

/// The last heartbeat of each node, as of one call from an aggregator. The aggregator and the leader each work it out from the call.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster(BTreeMap<NodeId, Arc<Heartbeat>>);

/// Heartbeats that can be read only with the [`Roster`] that abridged them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abridged {
    /// Whose they are, as places in the roster.
    nodes: Places,
    after: Column<Option<Beacon>>,
    placement_version: Column<u64>,
    running: Column<Change>,
    keeping: Column<Change>,
}

/// One field of several heartbeats, with each value stored once.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Column<T> {
    usual: T,
    others: Vec<(T, Places)>,
}

/// A list of holdings, or `None` if it is as before. It seldom names a cell, so it is the same for many nodes.
type Change = Option<Vec<AtBatch>>;

/// The holdings of one measure at one batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct AtBatch {
    measure: LayoutId,
    batch: Batch,
    /// `None` for all the cells of the measure that were in the list before.
    cells: Option<BTreeSet<CellId>>,
}

impl Roster {
    /// Whether it will take no more nodes.
    pub fn is_full(&self) -> bool {
        self.0.len() >= ROSTER_NODES_MAX
    }

    /// This roster, after `heartbeats` have been heard.
    pub(crate) fn with(&self, heartbeats: &[DatedHeartbeat]) -> Self {
        let mut next = self.clone();
        for DatedHeartbeat { heartbeat, .. } in heartbeats {
            if !next.is_full() || next.0.contains_key(&heartbeat.node) {
                next.0.insert(heartbeat.node, Arc::new(heartbeat.clone()));
            }
        }
        next
    }

    /// Abridges those of `heartbeats` that it can, and leaves the rest: those of nodes that are new to it or have restarted.
    pub fn abridge(&self, heartbeats: &mut BTreeMap<NodeId, DatedHeartbeat>) -> Option<Abridged> {
        let (mut nodes, mut rows) = (0, Vec::new());
        for (place, (node, old)) in self.0.iter().enumerate() {
            if heartbeats.get(node).is_some_and(|new| can_abridge(old, &new.heartbeat)) {
                nodes |= 1 << place;
                rows.extend(heartbeats.remove(node).map(|new| (old, new)));
            }
        }
        Some(Abridged {
            nodes,
            after: Column::of(rows.iter().map(|(_, new)| new.after))?,
            placement_version: Column::of(rows.iter().map(|(_, new)| new.heartbeat.placement_version))?,
            running: Column::of(rows.iter().map(|(old, new)| change(&old.running, &new.heartbeat.running)))?,
            keeping: Column::of(rows.iter().map(|(old, new)| change(&old.keeping, &new.heartbeat.keeping)))?,
        })
    }

    /// The heartbeats that were abridged, with their holdings in order.
    pub(crate) fn restore<'a>(&'a self, abridged: &'a Abridged) -> impl Iterator<Item = DatedHeartbeat> + 'a {
        let olds = self.0.values().enumerate().filter(|&(place, _)| has(abridged.nodes, place));
        olds.enumerate().map(|(row, (_, old))| DatedHeartbeat {
            after: *abridged.after.get(row),
            heartbeat: Heartbeat {
                placement_version: *abridged.placement_version.get(row),
                running: apply(&old.running, abridged.running.get(row)),
                keeping: apply(&old.keeping, abridged.keeping.get(row)),
                failures: old.failures.clone(),
                ..**old
            },
        })
    }
}

impl<T: PartialEq> Column<T> {
    /// `None` if there are no `values`.
    fn of(values: impl Iterator<Item = T>) -> Option<Self> {
        let mut others: Vec<(T, Places)> = Vec::new();
        for (row, value) in values.enumerate() {
            match others.iter_mut().find(|(known, _)| *known == value) {
                Some((_, rows)) => *rows |= 1 << row,
                None => others.push((value, 1 << row)),
            }
        }
        // The rows of the last value would take the most bytes to write.
        others.sort_by_key(|&(_, rows)| rows);
        Some(Self { usual: others.pop()?.0, others })
    }

    fn get(&self, row: usize) -> &T {
        self.others.iter().find(|&&(_, rows)| has(rows, row)).map_or(&self.usual, |(value, _)| value)
    }
}

fn has(places: Places, place: usize) -> bool {
    places >> place & 1 == 1
}

fn can_abridge(old: &Heartbeat, new: &Heartbeat) -> bool {
    // No `..`, so that a new field cannot be forgotten.
    let Heartbeat {
        node: _,
        incarnation,
        placement_version: _,
        running,
        keeping,
        is_degraded,
        starvation,
        failures,
        vitals,
    } = new;
    (old.incarnation, old.is_degraded, old.starvation, &old.failures)
        == (*incarnation, *is_degraded, *starvation, failures)
        && old.vitals.is_disk_low() == vitals.is_disk_low()
        && running.len().max(keeping.len()) <= HOLDINGS_MAX
}

fn change(old: &[Holding], new: &[Holding]) -> Change {
    (old != new).then(|| {
        let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
        for held in new {
            groups.entry((held.measure, held.batch)).or_default().insert(held.cell);
        }
        let at_batch = |((measure, batch), cells)| {
            let cells = Some(cells).filter(|cells| *cells != cells_of(old, measure));
            AtBatch { measure, batch, cells }
        };
        groups.into_iter().map(at_batch).collect()
    })
}

fn apply(old: &[Holding], change: &Change) -> Vec<Holding> {
    let mut new: Vec<_> = match change {
        None => old.to_vec(),
        Some(groups) => {
            let holdings = |&AtBatch { measure, batch, ref cells }| {
                let cells = cells.clone().unwrap_or_else(|| cells_of(old, measure));
                cells.into_iter().map(move |cell| Holding { measure, cell, batch })
            };
            groups.iter().flat_map(holdings).take(HOLDINGS_MAX).collect()
        }
    };
    new.sort_unstable();
    new
}

fn cells_of(holdings: &[Holding], measure: LayoutId) -> BTreeSet<CellId> {
    holdings.iter().filter(|held| held.measure == measure).map(|held| held.cell).collect()
}
