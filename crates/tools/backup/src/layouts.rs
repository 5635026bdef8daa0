//! How the graphs lay in a cluster that was over half full.
//!
//! A cell is on one node, so whether many graphs fit depends on which of them share one. An equal cluster that fills them
//! one by one does not find that out again. So it is told.

use std::collections::BTreeMap;

use anyhow::Result;
use roundhouse_client::{Client, Error};
use roundhouse_model::NodeId;
use roundhouse_protocol::{Placement, Placing, Status};
use serde::{Deserialize, Serialize};

use crate::Archive;
use crate::archive::{Draft, Series};
use crate::source::Chosen;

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
    #[serde(default)]
    zone: Option<String>,
    id: NodeId,
}

impl Layouts {
    /// Those of the `chosen` graphs, if a restore could need them.
    pub fn of(chosen: &[Chosen<'_>], placement: &Placement, status: &Status) -> Option<Self> {
        let placing = |(id, part): &Chosen| Some(Placing::of(part, status.measures.get(id)?.memory_bytes));
        let workers = placement.nodes.iter().filter(|node| node.roles.worker).map(|node| Worker {
            roles: node.roles.names().into_iter().map(String::from).collect(),
            memory_bytes: node.memory_bytes,
            zone: node.zone.clone(),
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
        let members = match client.members().await {
            // A token for only some graphs may not ask.
            Err(Error::Refused { status: 403, .. }) => return Ok(None),
            members => members?,
        };
        let members = members.into_iter().filter(|it| it.roles.iter().any(|role| role == "worker"));
        let workers =
            members.map(|it| Worker { roles: it.roles, memory_bytes: it.memory_bytes_max, zone: it.zone, id: it.id });
        Ok(layouts.among(workers.collect()))
    }

    fn among(mut self, mut workers: Vec<Worker>) -> Option<Vec<Placing>> {
        let (zones, huddled_count) = (zones_of(&workers), self.huddled_count(&zones_of(&self.workers)));
        // A backup that names no zones may be an early one of this very cluster, whose ids then correspond.
        if self.workers.iter().all(|worker| worker.zone.is_none()) {
            workers.iter_mut().for_each(|worker| worker.zone = None);
        }
        [&mut self.workers, &mut workers].into_iter().for_each(|list| list.sort_unstable());
        let pairs = || self.workers.iter().zip(&workers);
        let is_equal = self.workers.len() == workers.len()
            && pairs().all(|(old, new)| (&old.roles, old.memory_bytes) == (&new.roles, new.memory_bytes));
        let ids = BTreeMap::from_iter(pairs().map(|(old, new)| (old.id, new.id)));
        for nodes in self.placings.iter_mut().flat_map(|it| it.replica_nodes.iter_mut().chain(&mut it.relays)) {
            *nodes = nodes.iter().filter_map(|node| ids.get(node).copied()).collect();
        }
        // A full cluster has no room to part them later.
        (is_equal && self.huddled_count(&zones) <= huddled_count).then_some(self.placings)
    }

    /// How many cells and relays have several copies, all in one of several `zones`.
    fn huddled_count(&self, zones: &BTreeMap<NodeId, String>) -> usize {
        let has_several = zones.values().min() != zones.values().max();
        let copies = self.placings.iter().flat_map(|it| it.replica_nodes.iter().chain(&it.relays));
        let is_huddled =
            |nodes: &&Vec<NodeId>| nodes.len() > 1 && nodes.iter().all(|it| zones.get(it) == zones.get(&nodes[0]));
        copies.filter(|_| has_several).filter(is_huddled).count()
    }
}

fn zones_of(workers: &[Worker]) -> BTreeMap<NodeId, String> {
    workers.iter().filter_map(|worker| Some((worker.id, worker.zone.clone()?))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn one_cell_on(nodes: Vec<NodeId>) -> Placing {
        Placing { replica_nodes: vec![nodes], ..Placing::anywhere() }
    }

    #[test]
    fn a_graph_goes_to_the_like_of_its_node_and_only_in_an_equal_cluster() {
        let workers = |nodes: &[(u32, &str, u64)]| {
            let worker = |&(id, role, memory_bytes): &(u32, &str, u64)| Worker {
                roles: vec![role.into()],
                memory_bytes,
                zone: None,
                id: NodeId(id),
            };
            Vec::from_iter(nodes.iter().map(worker))
        };
        let node_in = |nodes: &[_]| {
            let placing = one_cell_on(vec![NodeId(7)]);
            let layouts = Layouts { workers: workers(&[(3, "worker", 64), (7, "log", 64)]), placings: vec![placing] };
            layouts.among(workers(nodes)).map(|placings| placings[0].replica_nodes[0][0].0)
        };
        assert_eq!(node_in(&[(0, "log", 64), (1, "worker", 64)]), Some(0));
        assert_eq!([node_in(&[(0, "log", 64), (1, "worker", 32)]), node_in(&[(0, "log", 64)])], [None; 2]);
    }

    #[test]
    fn the_replicas_of_a_cell_are_not_put_into_one_zone() {
        // A letter for each worker's zone, or a dot for none.
        let workers = |zones: &str| {
            let worker = |(id, zone): (u32, char)| {
                let zone = (zone != '.').then(|| zone.to_string());
                Worker { roles: Vec::new(), memory_bytes: 1, zone, id: NodeId(id) }
            };
            Vec::from_iter((0..).zip(zones.chars()).map(worker))
        };
        let twins = |old, new| {
            let placing = one_cell_on(vec![NodeId(0), NodeId(1)]);
            let placings = Layouts { workers: workers(old), placings: vec![placing] }.among(workers(new))?;
            Some([0, 1].map(|copy| placings[0].replica_nodes[0][copy].0))
        };
        assert_eq!(twins("abcabc", "xxyyzz"), Some([0, 2]));
        assert_eq!(twins("......", "xxyyzz"), None);
        for (old, new) in [("......", "xyzxyz"), ("......", "......"), ("aabbcc", "xxyyzz"), ("......", "xxxxxx")] {
            assert_eq!(twins(old, new), Some([0, 1]), "{old} to {new}");
        }
    }
}
