//! Asking all cells of a graph.

use std::time::Duration;

use futures::stream::{self, FuturesUnordered, Stream, StreamExt};
use roundhouse_host::Call;
use roundhouse_model::{CellId, NodeId};

use crate::log_node::LogNode;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How many cells are asked at once.
const CALLS_MAX: usize = 16;

impl LogNode {
    /// Each cell's answer in order, from whichever of its `runners` has one first.
    pub fn ask_cells<C: Call<Reply = Option<T>>, T>(
        &self,
        runners: &[Vec<NodeId>],
        call: impl Fn(CellId) -> C,
    ) -> impl Stream<Item = Option<T>> {
        let asks = (0..).zip(runners).map(|(cell, nodes)| self.first_answer(nodes.clone(), call(CellId(cell))));
        stream::iter(Vec::from_iter(asks)).buffered(CALLS_MAX)
    }

    async fn first_answer<C: Call<Reply = Option<T>>, T>(&self, nodes: Vec<NodeId>, call: C) -> Option<T> {
        let mut answers: FuturesUnordered<_> =
            nodes.into_iter().map(|node| self.host.call(node, &call, CALL_TIMEOUT)).collect();
        while let Some(answer) = answers.next().await {
            if let Ok(Some(answer)) = answer {
                return Some(answer);
            }
        }
        None
    }
}
