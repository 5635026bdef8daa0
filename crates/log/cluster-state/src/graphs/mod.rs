//! The graphs: the catalogue of them, what the cluster state holds for each, and their moves between layouts.
//!
//! A graph has one [`GraphState`] for as long as it exists: its requests, its sources and its results. Each set of cells that
//! runs it has a [`LayoutState`]: their jobs, their memory and what their replay would read. During a [`migration`] two layouts
//! share the one graph state. So a new field belongs to the graph, unless a move must start it afresh.

pub(crate) mod catalogue;
mod dropped;
pub(crate) mod farewell;
pub(crate) mod first_release;
pub(crate) mod graph_state;
mod jobs;
pub(crate) mod layout_state;
pub(crate) mod migration;

use std::collections::BTreeMap;

use roundhouse_model::LayoutId;
use serde::{Deserialize, Serialize};

use self::graph_state::GraphState;
use self::layout_state::LayoutState;
use crate::ClusterState;

/// The states are boxed, as a map keeps room for nearly twice as many as it has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct States {
    /// Each is under the number of its newest layout.
    pub graphs: BTreeMap<LayoutId, Box<GraphState>>,
    pub layouts: BTreeMap<LayoutId, Box<LayoutState>>,
}

impl States {
    pub fn insert(&mut self, id: LayoutId, graph: GraphState, layout: LayoutState) {
        self.graphs.insert(id, Box::new(graph));
        self.layouts.insert(id, Box::new(layout));
    }

    /// A copy without the positions of sources, which can take a megabyte.
    pub fn without_sources(&self) -> Self {
        let graphs = self
            .graphs
            .iter()
            .map(|(&id, it)| (id, Box::new(GraphState { sources: Default::default(), ..*it.clone() })));
        let layouts = self
            .layouts
            .iter()
            .map(|(&id, it)| (id, Box::new(LayoutState { last_checkpoint: Default::default(), ..*it.clone() })));
        Self { graphs: graphs.collect(), layouts: layouts.collect() }
    }
}

impl ClusterState {
    pub(crate) fn layout_state(&self, id: LayoutId) -> &LayoutState {
        &self.states.layouts[&id]
    }

    pub(crate) fn layout_state_mut(&mut self, id: LayoutId) -> &mut LayoutState {
        self.states.layouts.get_mut(&id).expect("the layout is in the catalogue")
    }

    /// The state of the graph that has the layout `id`, or is leaving it.
    pub(crate) fn graph(&self, id: LayoutId) -> &GraphState {
        self.states.graphs.get(&id).unwrap_or_else(|| &self.states.graphs[&self.graph_key(id)])
    }

    pub(crate) fn graph_mut(&mut self, id: LayoutId) -> &mut GraphState {
        self.states_mut(id).0
    }

    pub(crate) fn states_mut(&mut self, id: LayoutId) -> (&mut GraphState, &mut LayoutState) {
        let graph = self.states.graphs.get_mut(&self.graph_key(id));
        let (graph, layout) = graph.zip(self.states.layouts.get_mut(&id)).expect("the layout is in the catalogue");
        (graph, layout)
    }

    pub(crate) fn graph_key(&self, id: LayoutId) -> LayoutId {
        let migration = self.placement().migration_from(id).filter(|_| !self.states.graphs.contains_key(&id));
        migration.map_or(id, |migration| migration.to)
    }

    /// Makes `layout` the newest of the graph that is under `from`, with the number `to`.
    pub(crate) fn add_layout(&mut self, from: LayoutId, to: LayoutId, layout: LayoutState) {
        let mut graph = self.states.graphs.remove(&from).expect("it is the graph's newest layout");
        graph.spread_open_updates(layout.policy.grid);
        self.states.insert(to, *graph, layout);
    }
}
