//! Trucks that move: a stream in which carriers have their edges cleared and inserted again, one after another.

use roundhouse_client::{Body, Change, Op, Update};
use roundhouse_workload::Workload;
use roundhouse_workload::reference::Graph;

use super::Feed;
use super::senders::{Request, split};

pub struct Refreshing {
    workload: Workload,
    /// What the workload has sent so far.
    graph: Graph,
    share: f64,
    last_right: u64,
}

impl Refreshing {
    /// `load` is what the workload has begun with, and `share` how much of the stream is refreshes.
    pub fn new(workload: Workload, load: &[Request], share: f64) -> Self {
        let mut graph = Graph::new(workload.is_weighted());
        graph.extend(load.iter().flat_map(|request| request.updates.iter().copied()));
        Self { workload, graph, share, last_right: 0 }
    }

    fn noted(&mut self, updates: &[Update]) -> Vec<Request> {
        self.graph.extend(updates.iter().copied());
        split(updates)
    }
}

impl Feed for Refreshing {
    fn stream(&mut self, count: usize) -> Vec<Request> {
        let refresh_count = (count as f64 * self.share) as usize;
        let mut updates = self.workload.stream(count.saturating_sub(refresh_count));
        self.graph.extend(updates.iter().copied());
        let end = (updates.len() + refresh_count).min(Body::UPDATES_MAX);
        while let Some(right) = self.graph.right_after(self.last_right).filter(|_| updates.len() < end) {
            let insert = |left| Some(Update::weighted(left, right, self.graph.weight(left, right)?));
            updates.push(Update::on_vertex(Op::ClearRight, right));
            updates.extend(self.graph.lefts_of(right).filter_map(insert));
            self.last_right = right;
        }
        split(&updates)
    }

    fn storm(&mut self, pairs: Option<usize>) -> Vec<Request> {
        let updates = self.workload.storm(pairs);
        self.noted(&updates)
    }

    fn hear(&mut self, change: Change) {
        self.workload.hear(change);
    }
}
