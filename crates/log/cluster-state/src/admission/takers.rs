//! Which graph has taken a claim.
//!
//! A repeat names its graph as the first attempt did. By then that graph may have been dropped, brought back or renamed any number
//! of times, and the name may have passed to others. So the producer's record has the graph's id.

use roundhouse_protocol::{FIRST_GRAPHS, FindTaker, Request, Taker};

use super::producers::Latest;
use crate::ClusterState;

impl ClusterState {
    /// What the record of `request` is to say of its graph.
    pub(super) fn taker_to_keep(&self, request: &Request) -> Option<u64> {
        (request.job_share > 0 && self.format() >= FindTaker::FORMAT)
            .then(|| self.placement().measures[&request.measure].graph.id)
    }

    /// The answer to that call.
    pub fn find_taker(&self, FindTaker(producer, receipt): &FindTaker) -> Taker {
        let is_of_it = |record: &Latest| record.receipt == *receipt;
        let record = self.producers.find(producer).filter(is_of_it);
        let taker_id = record.and_then(|record| record.taker);
        let [(_, matching, _), _] = FIRST_GRAPHS;
        let took_it = |measure: &_| match (taker_id, &self.placement().measures[measure].graph) {
            // Both of a cluster's first graphs have the id 0.
            (Some(id), graph) => graph.id == id && (id != 0 || graph.definition.measure == matching),
            // It is older than that field, or a forced recovery has found it in a checkpoint.
            (None, _) => self.graph(*measure).writers.find(producer, self.now_ms).is_some_and(|it| is_of_it(&it)),
        };
        match self.graphs().chain(self.dropped()).find(took_it) {
            Some(measure) => Taker::Found(self.former(measure)),
            None if taker_id.is_some() => Taker::Gone,
            None if record.is_some() => Taker::Unrecorded,
            None => Taker::Forgotten,
        }
    }
}
