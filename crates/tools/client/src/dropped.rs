//! Graphs that have been dropped, which a cluster keeps for a day.

use roundhouse_model::Batch;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::call::{Call, Repeat};
use crate::graphs::unless_missing;
use crate::{Client, Definition, Error, Graph, VertexId};

/// A graph that can be brought back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DroppedGraph {
    /// The name that it had.
    pub name: Graph,
    /// Tells it from others that have had that name.
    pub id: u64,
    /// What it is.
    #[serde(flatten)]
    pub definition: Definition,
    /// How many updates and claims it had been given.
    pub saved_updates: u64,
    /// How long the cluster has run since it was dropped.
    pub age_ms: u64,
}

impl<I: VertexId> Client<I> {
    /// The dropped graphs that are kept, the last dropped first.
    pub async fn dropped_graphs(&self) -> Result<Vec<DroppedGraph>, Error> {
        #[derive(Deserialize)]
        struct Kept {
            graphs: Vec<DroppedGraph>,
        }
        Ok(self.json::<Kept>(Call::get("/v1/dropped".into())).await?.graphs)
    }

    /// Brings one back under `name`, and returns the batch from which it has results again.
    pub async fn undrop_graph(&self, dropped: &DroppedGraph, name: Graph) -> Result<Batch, Error> {
        #[derive(Deserialize)]
        struct Undropped {
            batch: Batch,
        }
        let target = format!("/v1/graphs/{}/undrop?graph_id={}&as={name}", dropped.name, dropped.id);
        Ok(self.json::<Undropped>(Call::post(target, Default::default(), Repeat::InTurn)).await?.batch)
    }

    /// Removes one from the disks, for good.
    pub async fn purge_graph(&self, dropped: &DroppedGraph) -> Result<(), Error> {
        let target = format!("/v1/graphs/{}/purge?graph_id={}", dropped.name, dropped.id);
        unless_missing(self.json::<IgnoredAny>(Call::post(target, Default::default(), Repeat::InTurn)).await).map(drop)
    }
}
