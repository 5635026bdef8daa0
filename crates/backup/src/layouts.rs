//! How the graphs lay in a cluster that was over half full.
//!
//! A cell is on one node, so whether many graphs fit depends on which of them share one. An equal cluster that fills them
//! one by one does not find that out again. So it is told.

use std::collections::BTreeMap;

use anyhow::Result;
use roundhouse_client::Client;
use roundhouse_model::NodeId;
use roundhouse_protocol::{Board, Placing, Status};
use serde::{Deserialize, Serialize};

use crate::Archive;
use crate::archive::{Draft, Series};
use crate::take::Chosen;

/// The graphs of an emptier cluster fit wherever they land.
const FULLNESS_MIN: f64 = 0.5;

#[derive(Serialize, Deserialize)]
pub(crate) struct Layouts {
    workers: Vec<Worker>,
    /// In the order of the manifest's graphs.
    placings: Vec<Placing>,
}

/// Sorted, those of equal clusters correspond, whatever their ids.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Worker {
    roles: Vec<String>,
    memory_bytes: u64,
    id: NodeId,
}

impl Layouts {
    /// Those of the `chosen` graphs, if a restore could need them.
    pub fn of(chosen: &[Chosen<'_>], board: &Board, status: &Status) -> Option<Self> {
        let placing = |(id, part): &Chosen| Some(Placing::of(part, status.measures.get(id)?.memory_bytes));
        let workers = board.nodes.iter().filter(|node| node.roles.worker).map(|node| Worker {
            roles: node.roles.names().into_iter().map(String::from).collect(),
            memory_bytes: node.memory_bytes,
            id: node.id,
        });
        let placings = chosen.iter().map(placing).collect::<Option<_>>()?;
        (status.fullness > FULLNESS_MIN).then(|| Self { workers: workers.collect(), placings })
    }

    pub async fn store(&self, draft: &Draft) -> Result<()> {
        draft.write(Series::Layouts, 0, &serde_json::to_vec(self)?).await
    }

    /// Where the graphs of a backup go in the cluster of `client`, if that is an equal of their own.
    pub async fn placings_in(archive: &Archive, client: &Client) -> Result<Option<Vec<Placing>>> {
        // It is only a help, so no damage to it may keep the graphs from being restored.
        let part = archive.read(Series::Layouts, 0).await.ok();
        let Some(layouts) = part.and_then(|it| serde_json::from_slice::<Self>(it.as_ref()).ok()) else {
            return Ok(None);
        };
        let members = client.members().await?.into_iter().filter(|it| it.roles.iter().any(|role| role == "worker"));
        let workers = members.map(|it| Worker { roles: it.roles, memory_bytes: it.memory_bytes_max, id: it.id });
        Ok(layouts.among(workers.collect()))
    }

    fn among(mut self, mut workers: Vec<Worker>) -> Option<Vec<Placing>> {
        [&mut self.workers, &mut workers].into_iter().for_each(|list| list.sort_unstable());
        let pairs = || self.workers.iter().zip(&workers);
        let is_equal = self.workers.len() == workers.len()
            && pairs().all(|(old, new)| (&old.roles, old.memory_bytes) == (&new.roles, new.memory_bytes));
        let ids = BTreeMap::from_iter(pairs().map(|(old, new)| (old.id, new.id)));
        for nodes in self.placings.iter_mut().flat_map(|it| it.runners.iter_mut().chain(&mut it.relays)) {
            *nodes = nodes.iter().filter_map(|node| ids.get(node).copied()).collect();
        }
        is_equal.then_some(self.placings)
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_model::Grid;

    use super::*;

    #[test]
    fn a_graph_goes_to_the_like_of_its_node_and_only_in_an_equal_cluster() {
        let workers = |nodes: &[(u32, &str, u64)]| {
            let worker = |&(id, role, memory_bytes): &(u32, &str, u64)| Worker {
                roles: vec![role.into()],
                memory_bytes,
                id: NodeId(id),
            };
            Vec::from_iter(nodes.iter().map(worker))
        };
        let node_in = |nodes: &[_]| {
            let (grid, runners) = (Grid::new(1, 1), vec![vec![NodeId(7)]]);
            let placing = Placing { grid, working_room_bytes: 1, memory_bytes: 1, runners, relays: Vec::new() };
            let layouts = Layouts { workers: workers(&[(3, "worker", 64), (7, "log", 64)]), placings: vec![placing] };
            layouts.among(workers(nodes)).map(|placings| placings[0].runners[0][0].0)
        };
        assert_eq!(node_in(&[(0, "log", 64), (1, "worker", 64)]), Some(0));
        assert_eq!([node_in(&[(0, "log", 64), (1, "worker", 32)]), node_in(&[(0, "log", 64)])], [None; 2]);
    }
}
