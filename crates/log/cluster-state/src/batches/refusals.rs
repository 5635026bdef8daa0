//! The groups of claims that were refused, so that a late repeat of any other can be told that it was granted.
//!
//! Only a producer's latest request can be repeated. So its refusals in one graph replace those of its earlier batches there.
//! But a tag does not tell one tenant's producer from another's of the same name, so those stay that any namesake can still ask about.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use roundhouse_model::Batch;
use roundhouse_protocol::{MEMBER_TAG_BITS, WereGranted};
use serde::{Deserialize, Serialize};

use crate::ClusterState;

const KEPT_MAX: usize = 2_048;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RefusedGroups {
    /// The oldest first.
    kept: VecDeque<Refused>,
    /// For each [share](share_of) of the producers, the last batch of which one has been pushed out.
    forgotten_through: BTreeMap<u8, Batch>,
    /// The batches that keep their numbers in each forced recovery, although some graph has skipped their jobs.
    skipped: Vec<Range<Batch>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Refused {
    graph: u64,
    batch: Batch,
    tag: u64,
}

impl Refused {
    fn producer(&self) -> u64 {
        self.tag >> MEMBER_TAG_BITS
    }
}

/// Which 256th of the producers the one of a member's `tag` is in. A few with many refusals then leave all others their answers.
fn share_of(tag: u64) -> u8 {
    (tag >> MEMBER_TAG_BITS) as u8
}

impl RefusedGroups {
    /// Notes those of one result of the graph that has this id. `latest_batches` has the receipts of all producers with some tag.
    pub fn note(&mut self, graph: u64, batch: Batch, tags: &[u64], latest_batches: impl Fn(u64) -> Vec<Batch>) {
        if tags.is_empty() {
            return;
        }
        let mut earlier = BTreeMap::from_iter(tags.iter().map(|tag| (tag >> MEMBER_TAG_BITS, BTreeSet::new())));
        for refused in self.kept.iter().filter(|it| it.graph == graph) {
            earlier.entry(refused.producer()).and_modify(|batches| _ = batches.insert(refused.batch));
        }
        // A request is judged by the first job from its receipt's batch on.
        for (&producer, batches) in earlier.iter_mut().filter(|(_, batches)| !batches.is_empty()) {
            *batches = latest_batches(producer).iter().filter_map(|it| batches.range(it..).next().copied()).collect();
        }
        self.kept
            .retain(|it| it.graph != graph || earlier.get(&it.producer()).is_none_or(|kept| kept.contains(&it.batch)));
        for &tag in tags {
            if self.kept.len() == KEPT_MAX
                && let Some(oldest) = self.kept.pop_front()
            {
                let forgotten = self.forgotten_through.entry(share_of(oldest.tag)).or_default();
                *forgotten = oldest.batch.max(*forgotten);
            }
            self.kept.push_back(Refused { graph, batch, tag });
        }
    }

    fn were_granted(&self, batch: Batch, tags: &[u64]) -> Vec<bool> {
        let refused = BTreeSet::from_iter(self.kept.iter().filter(|it| it.batch >= batch).map(|it| it.tag));
        let is_known = |tag| self.forgotten_through.get(&share_of(tag)).is_none_or(|&through| batch > through);
        tags.iter().map(|tag| is_known(*tag) && !refused.contains(tag)).collect()
    }
}

impl ClusterState {
    /// Notes which batches through `proved` may never be reported, as a forced recovery has adopted checkpoints that have them.
    pub(crate) fn note_skipped_jobs(&mut self, proved: Batch) {
        let adopting = self.measures().filter(|&id| self.stable(id) > self.newest(id));
        let first = adopting.map(|id| self.newest(id).next()).min().filter(|_| self.has_format_17());
        self.refused_groups.skipped.extend(first.map(|first| first..proved.next()).filter(|it| !it.is_empty()));
    }

    /// The answer to `call`. A forced recovery may have gone on from a checkpoint, without the results before it.
    pub fn were_granted(&self, WereGranted(batch, tags): &WereGranted) -> Vec<bool> {
        match self.lost_batches.iter().chain(&self.refused_groups.skipped).any(|range| range.contains(batch)) {
            true => vec![false; tags.len()],
            false => self.refused_groups.were_granted(*batch, tags),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tag(producer: u64, member: u64) -> u64 {
        producer << MEMBER_TAG_BITS | member
    }

    fn none(_: u64) -> Vec<Batch> {
        Vec::new()
    }

    #[test]
    fn one_producers_flood_of_refusals_leaves_another_its_grant() {
        let mut groups = RefusedGroups::default();
        groups.note(5, Batch(2), &Vec::from_iter((0..5_000).map(|member| tag(2, member))), none);
        assert_eq!(groups.were_granted(Batch(1), &[tag(1, 1)]), [true]);
        assert_eq!(groups.were_granted(Batch(2), &[tag(2, 0), tag(2, 4_999)]), [false, false]);
    }

    #[test]
    fn a_refusal_outlasts_any_number_of_one_producers_and_is_never_taken_for_a_grant() {
        let (mut groups, asked) = (RefusedGroups::default(), [tag(1, 1), tag(1, 2)]);
        groups.note(5, Batch(1), &asked[..1], none);
        for batch in 2..100 {
            groups.note(5, Batch(batch), &Vec::from_iter((0..500).map(|member| tag(2, 500 * batch + member))), none);
        }
        // Another tenant may have a producer of the same name.
        groups.note(6, Batch(100), &[tag(1, 3)], none);
        assert_eq!(groups.were_granted(Batch(1), &asked), [false, true]);
        groups.note(5, Batch(101), &Vec::from_iter((3..KEPT_MAX as u64).map(|producer| tag(producer, 0))), none);
        assert_eq!(groups.were_granted(Batch(1), &asked), [false, false]);
        assert_eq!(groups.were_granted(Batch(101), &[tag(3, 0), tag(3, 1)]), [false, true]);
    }
}
