//! The groups of claims that were refused, so that a late repeat of any other can be told that it was granted.
//!
//! Only a producer's latest request can be repeated. So its refusals in one graph replace those of its earlier batches there.

use std::collections::{BTreeSet, VecDeque};

use roundhouse_model::Batch;
use roundhouse_protocol::{MEMBER_TAG_BITS, WereGranted};
use serde::{Deserialize, Serialize};

use crate::ClusterState;

const KEPT_MAX: usize = 2_048;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RefusedGroups {
    /// The oldest first.
    kept: VecDeque<Refused>,
    /// The last batch of which one has been pushed out.
    forgotten_through: Batch,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Refused {
    graph: u64,
    batch: Batch,
    tag: u64,
}

impl RefusedGroups {
    /// Notes those of one result of the graph that has this id.
    pub fn note(&mut self, graph: u64, batch: Batch, tags: &[u64]) {
        if tags.is_empty() {
            return;
        }
        let producers = BTreeSet::from_iter(tags.iter().map(|tag| tag >> MEMBER_TAG_BITS));
        self.kept.retain(|it| it.graph != graph || !producers.contains(&(it.tag >> MEMBER_TAG_BITS)));
        for &tag in tags {
            if self.kept.len() == KEPT_MAX
                && let Some(oldest) = self.kept.pop_front()
            {
                self.forgotten_through = self.forgotten_through.max(oldest.batch);
            }
            self.kept.push_back(Refused { graph, batch, tag });
        }
    }

    fn were_granted(&self, batch: Batch, tags: &[u64]) -> Vec<bool> {
        let refused = BTreeSet::from_iter(self.kept.iter().filter(|it| it.batch >= batch).map(|it| it.tag));
        tags.iter().map(|tag| batch > self.forgotten_through && !refused.contains(tag)).collect()
    }
}

impl ClusterState {
    /// The answer to `call`. A forced recovery may have gone on from a checkpoint, without the results before it.
    pub fn were_granted(&self, WereGranted(batch, tags): &WereGranted) -> Vec<bool> {
        match self.lost_batches.iter().any(|lost| *batch < lost.end) {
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

    #[test]
    fn a_refusal_outlasts_any_number_of_one_producers_and_is_never_taken_for_a_grant() {
        let (mut groups, asked) = (RefusedGroups::default(), [tag(1, 1), tag(1, 2)]);
        groups.note(5, Batch(1), &asked[..1]);
        for batch in 2..100 {
            groups.note(5, Batch(batch), &Vec::from_iter((0..500).map(|member| tag(2, 500 * batch + member))));
        }
        // Another tenant may have a producer of the same name.
        groups.note(6, Batch(100), &[tag(1, 3)]);
        assert_eq!(groups.were_granted(Batch(1), &asked), [false, true]);
        groups.note(5, Batch(101), &Vec::from_iter((3..KEPT_MAX as u64).map(|producer| tag(producer, 0))));
        assert_eq!(groups.were_granted(Batch(1), &asked), [false, false]);
        assert_eq!(groups.were_granted(Batch(101), &[tag(3, 0), tag(3, 1)]), [false, true]);
    }
}
