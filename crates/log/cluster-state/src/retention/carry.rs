//! Cutting the log past the updates that a long job still needs.
//!
//! All graphs share the log, and only its head can be cut. So the leader *carries* a slow graph's old updates forward: it copies
//! them into new entries, the *carriers*. A carrier applies nothing. Updates keep the index of the entry that saved them, in the
//! trails and in the feed, and only whoever reads them from the log asks which entry [holds](Carriers::holder) them now.
//!
//! The carriers divide the head of the log into ranges. Each has all that any trail needed from its range when it was read,
//! and a trail never comes to need more of the past. A carrier that has grown old is carried like any other entry.
//!
//! Slow graphs may fill only a quarter of the log, or carrying would free nothing. Beyond that their own writes wait.
//! Any other graph is carried once it [holds a long log](super::shares).
//! See journal/carried-updates.md.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use roundhouse_model::{FormatVersion, LayoutId, Records, Since};
use roundhouse_protocol::{Request, SourceStep};
use serde::{Deserialize, Serialize};

use crate::limits::ENTRIES_MAX;
use crate::retention::trail::Trail;
use crate::{ClusterState, Command};

/// A carrier takes no entry that would bring it past this size, unless that is its first. Every node can cache it.
const CARRIER_BYTES: u64 = 128 << 10;
/// The most entries that are read for one carrier.
const CARRIED_ENTRIES_MAX: usize = 2_048;
/// What a request takes in a carrier beside its records.
const REQUEST_BYTES: u64 = 16;
const CARRIES_STEPS: FormatVersion = FormatVersion(18);

/// Copies of the applied requests that were still needed from a range of entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Carrier {
    after: u64,
    through: u64,
    /// In the log's order, each with the entry that saved it.
    requests: Vec<(u64, LayoutId, Records)>,
    /// How those have moved their sources, unless some were first carried in an older format. Only an archive reads them.
    #[serde(with = "Since::<18>")]
    steps: Option<Vec<(u64, LayoutId, SourceStep)>>,
}

/// What the next carrier is to be made from.
#[derive(Debug)]
pub struct CarryPlan {
    carrier: Carrier,
    len_bytes: u64,
    /// The entries to read, in order.
    pub reads: Vec<CarryRead>,
}

/// One entry whose requests are to be carried.
#[derive(Clone, Debug)]
pub struct CarryRead {
    /// The entry that holds them now.
    pub holder: u64,
    index: u64,
    skipped: u64,
    layouts: Vec<LayoutId>,
}

/// The carriers that may still be read, each by the last entry of its range. That begins after the range before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carriers(BTreeMap<u64, Carried>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Carried {
    holder: u64,
    len_bytes: u64,
}

impl Carrier {
    pub(crate) fn weight_bytes(&self) -> u64 {
        let steps = self.steps.iter().flatten().map(|(_, _, step)| step_bytes(step));
        self.requests.iter().map(|(_, _, records)| request_bytes(records)).chain(steps).sum()
    }
}

fn step_bytes(step: &SourceStep) -> u64 {
    2 * REQUEST_BYTES + (step.name.len() + step.position.as_ref().map_or(0, String::len)) as u64
}

fn request_bytes(records: &Records) -> u64 {
    REQUEST_BYTES + records.as_bytes().len() as u64
}

impl Command {
    /// The requests that the entry `index` has applied, if this is the entry that holds them. `skipped` is from its mark.
    pub fn applied(&self, index: u64, skipped: u64) -> impl Iterator<Item = (LayoutId, &Records)> {
        let carried = match self {
            Self::Carry(Carrier { requests, .. }) => &requests[requests.partition_point(|it| it.0 < index)..],
            _ => &[],
        };
        let carried = carried.iter().take_while(move |it| it.0 == index).map(|(_, layout, records)| (*layout, records));
        self.saved(skipped).map(|request| (request.measure, &request.records)).chain(carried)
    }

    /// How those of them that have updates have moved their sources, unless a carrier has left that out.
    pub fn steps(&self, index: u64, skipped: u64) -> Option<impl Iterator<Item = (LayoutId, &SourceStep)>> {
        let carried = if let Self::Carry(carrier) = self { &carrier.steps.as_ref()?[..] } else { &[] };
        let carried = carried[carried.partition_point(|it| it.0 < index)..].iter().take_while(move |it| it.0 == index);
        // Nothing says whether a request without updates was refused.
        let saved = self.saved(skipped).filter(|it| !it.only_moves_source());
        Some(saved.filter_map(|it| Some((it.measure, it.source.as_ref()?))).chain(carried.map(|it| (it.1, &it.2))))
    }

    fn saved(&self, skipped: u64) -> impl Iterator<Item = &Request> {
        let requests = if let Self::Save(requests) = self { &requests[..] } else { &[] };
        requests.iter().enumerate().filter(move |(slot, _)| skipped >> slot & 1 == 0).map(|(_, request)| request)
    }
}

impl CarryPlan {
    /// Adds what `read` wants from the command of its holder. If that does not fit, the carrier ends before it.
    pub fn take(&mut self, read: &CarryRead, holder: &Command) -> bool {
        let wanted = || holder.applied(read.index, read.skipped).filter(|(layout, _)| read.layouts.contains(layout));
        let steps = holder.steps(read.index, read.skipped).filter(|_| self.carrier.steps.is_some());
        let steps = steps.map(|steps| Vec::from_iter(steps.filter(|(layout, _)| read.layouts.contains(layout))));
        self.len_bytes += wanted().map(|(_, records)| request_bytes(records)).sum::<u64>();
        self.len_bytes += steps.iter().flatten().map(|(_, step)| step_bytes(step)).sum::<u64>();
        if self.len_bytes > CARRIER_BYTES && !self.carrier.requests.is_empty() {
            self.carrier.through = read.index - 1;
            return false;
        }
        // The records share their entry's memory, which must not be kept for them.
        let copy = |records: &Records| Bytes::copy_from_slice(records.as_bytes()).into();
        self.carrier.requests.extend(wanted().map(|(layout, records)| (read.index, layout, copy(records))));
        self.carrier.steps = self.carrier.steps.take().zip(steps).map(|(mut all, steps)| {
            all.extend(steps.into_iter().map(|(layout, step)| (read.index, layout, step.clone())));
            all
        });
        true
    }

    /// The entry to commit, once all reads were taken or one was not.
    pub fn finish(self) -> Command {
        Command::Carry(self.carrier)
    }
}

impl Carriers {
    /// The entry that holds the requests of the entry `index`.
    pub fn holder(&self, index: u64) -> u64 {
        self.0.range(index..).next().map_or(index, |(_, carried)| carried.holder)
    }

    /// The carriers that may hold entries from `first` through `last`.
    pub(crate) fn covering(&self, first: u64, last: u64) -> Self {
        let end = self.0.range(last..).next().map_or(last, |(&end, _)| end);
        Self(self.0.range(first..=end.max(first)).map(|(&through, &carried)| (through, carried)).collect())
    }

    /// The oldest entry that is read for the updates of `trail` from the entry `first` on, or an older carrier.
    pub(crate) fn first_read(&self, trail: &Trail, first: u64) -> u64 {
        let Some(holder) = self.0.range(first..).map(|(_, carried)| carried.holder).min() else { return first };
        trail.saved_after(self.through()).next().map_or(holder, |(index, _)| index.min(holder))
    }

    /// Forgets those whose range ends before the entry `first_needed`.
    pub(crate) fn drop_before(&mut self, first_needed: u64) {
        while let Some(oldest) = self.0.first_entry().filter(|oldest| *oldest.key() < first_needed) {
            oldest.remove();
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What they take in the log.
    pub(crate) fn len_bytes(&self) -> u64 {
        self.0.values().map(|carried| carried.len_bytes).sum()
    }

    fn through(&self) -> u64 {
        self.0.last_key_value().map_or(0, |(&through, _)| through)
    }
}

impl ClusterState {
    /// Which entries hold the updates that have been carried.
    pub fn carriers(&self) -> &Carriers {
        &self.carriers
    }

    /// Whether the layout `measure` is of a slow or a stopped graph, so that the log can be cut past its updates.
    pub fn is_carried(&self, measure: LayoutId) -> bool {
        self.is_slow(self.placement().migration_from(measure).map_or(measure, |migration| migration.to))
            || self.is_kept_unsaved(measure)
    }

    /// What to carry next, if the log is long and only slow or stuck graphs keep it from being cut.
    pub fn carry_plan(&self) -> Option<CarryPlan> {
        let (carried, others): (Vec<_>, Vec<_>) =
            self.measures().partition(|&id| self.is_carried(id) || self.holds_log(id));
        let graphs = BTreeSet::from_iter(carried.iter().map(|&id| self.graph_key(id)));
        let slow_bytes = graphs.iter().map(|&id| self.graph(id).log_bytes()).reduce(|sum, more| sum + more);
        let slow_bytes = slow_bytes.filter(|_| self.format() > FormatVersion::FIRST)?.max(self.carriers.len_bytes());
        // A pass begins once it would free as much as it copies, or a quarter of the log's limit. That is before the
        // log is so long that the other graphs' batches are spaced out.
        let least_bytes = self.limits.log_bytes_max(self.state_bytes()) / 4;
        let garbage_bytes = slow_bytes.min(self.log_bytes_max() / 4).max(least_bytes);
        // If they have most of the log, it begins in time for the others all the same.
        let garbage_bytes =
            garbage_bytes.min((self.log_bytes_max().saturating_sub(slow_bytes) / 2).max(least_bytes / 8));
        if self.log_bytes() < slow_bytes + garbage_bytes
            && self.log_entries() < ENTRIES_MAX / 8
            && !self.skips.is_full()
        {
            return None;
        }
        let others_first = others.into_iter().filter_map(|id| self.first_read(&self.layout_state(id).trail)).min();
        let goal = self.cuts.newest_before(others_first.unwrap_or(u64::MAX))?;
        // Whatever is oldest in the log is copied first, as the log cannot be cut past it. In any other order the goal may move
        // past the new copies, and have those copied again before the cut has moved.
        let uncarried =
            self.states.layouts.values().filter_map(|it| it.trail.saved_after(self.carriers.through()).next());
        let last = uncarried.map(|(index, _)| index).fold(goal, u64::min);
        let old_carrier = self.carriers.0.iter().min_by_key(|it| it.1.holder).filter(|it| it.1.holder <= last);
        let after = match old_carrier {
            Some((&through, _)) => self.carriers.0.range(..through).next_back().map_or(0, |(&after, _)| after),
            None => self.carriers.through(),
        };
        let plan = self.plan_range(after, goal.max(self.carriers.through()));
        (old_carrier.is_some() || !plan.reads.is_empty()).then_some(plan)
    }

    fn plan_range(&self, after: u64, mut through: u64) -> CarryPlan {
        let mut wanted = BTreeMap::<u64, Vec<LayoutId>>::new();
        for (&id, layout_state) in &self.states.layouts {
            for (index, former) in layout_state.trail.saved_after(after) {
                if index > through {
                    break;
                }
                wanted.entry(index).or_default().push(former.unwrap_or(id));
                if wanted.len() > CARRIED_ENTRIES_MAX {
                    through = wanted.pop_last().map_or(through, |(last, _)| last - 1);
                }
            }
        }
        let read = |(index, layouts)| CarryRead {
            holder: self.carriers.holder(index),
            index,
            skipped: self.skips.of(index),
            layouts,
        };
        let reads = wanted.into_iter().map(read).collect();
        let steps = (self.format() >= CARRIES_STEPS).then(Vec::new);
        CarryPlan { carrier: Carrier { after, through, requests: Vec::new(), steps }, len_bytes: 0, reads }
    }

    /// Notes that the entry which is being applied is `carrier`. It is declined if others have changed the ranges since.
    pub(crate) fn carry(&mut self, carrier: &Carrier) -> bool {
        let Carrier { after, through, .. } = *carrier;
        if !self.carriers.0.contains_key(&after) && self.first_needed() <= after {
            return false;
        }
        self.carriers.0.retain(|&last, _| last <= after || last > through);
        self.carriers.0.insert(through, Carried { holder: self.end.index, len_bytes: carrier.weight_bytes() });
        // A run spans the other graphs' entries between two of its own. If it grew from a carried entry to a new one, a
        // replay would read entries that no carrier has and that may be cut.
        self.states.layouts.values_mut().for_each(|layout_state| layout_state.trail.end_run());
        true
    }

    /// The oldest entry that has saved an update which a replay would need. It may have been carried, and cut.
    pub(crate) fn first_needed(&self) -> u64 {
        self.states.layouts.values().filter_map(|it| it.trail.first_needed()).min().unwrap_or(u64::MAX)
    }

    /// The oldest entry that a replay of `trail` would read.
    pub(crate) fn first_read(&self, trail: &Trail) -> Option<u64> {
        trail.first_needed().map(|first| self.carriers.first_read(trail, first))
    }

    /// Whether `measure` is in a long job, and the slow graphs have used up their part of the log.
    pub(crate) fn has_filled_its_log(&self, measure: LayoutId) -> bool {
        // The writes wait only while a job runs. Refusing them between jobs could leave the graph without a next job,
        // and so without the checkpoint that frees its share.
        self.is_slow(measure)
            && !self.layout_state(measure).in_flight.is_empty()
            && self.slow_bytes() >= Some(self.log_bytes_max() / 4)
    }

    /// How much of the log the slow graphs' requests take, if there are any such graphs.
    fn slow_bytes(&self) -> Option<u64> {
        let slow = self.states.graphs.iter().filter(|&(&id, _)| self.is_slow(id));
        let bytes = slow.map(|(_, graph)| graph.log_bytes()).reduce(|sum, more| sum + more);
        bytes.filter(|_| self.format() > FormatVersion::FIRST)
    }
}
