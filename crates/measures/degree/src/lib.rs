//! The vertices with the most edges. It is a small measure, meant to be copied: `docs/measures.md` walks through it.
//!
//! Every vertex has a *home* cell, which is handed all updates of its edges. So a job is one exchange: each cell tells all
//! the others its totals and its best vertices, and all add those up alike.
//!
//! It takes two shortcuts. A job counts a cell's edges afresh, and a hub's edges are all in one cell, so the largest hub
//! must fit one node. The matching and betweenness show how to do without either.
//!
//! ```
//! use roundhouse_degree::DegreeKind;
//! use roundhouse_model::{Batch, Grid, Update};
//! use roundhouse_rounds::{Definition, Kind, Layout, Lockstep, Setup};
//!
//! let setup = Setup { seed: 7, grid: Grid::new(2, 2), cell_bytes_max: 44 << 20, epsilon_thousandths: 100 };
//! let mut cells = Lockstep::new(DegreeKind.build(&Definition::new("degree", true), &Layout::alone(setup)));
//! cells.run(Batch(1), &[Update::insert(1, 2), Update::insert(2, 3)]);
//! let best = Vec::from_iter(cells.table(0).map(|(_, value)| value).take(2));
//! assert_eq!(best, [2, 2.0_f64.to_bits()]);
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod cell;
mod measure;

use std::sync::Arc;

use roundhouse_rounds::{Definition, Figures, Kind, Layout, Measure};
use serde::{Deserialize, Serialize};

/// How many vertices a result lists at most.
pub const RANKS_MAX: usize = 100;

/// `{"measure": "degree"}`. This is all that the rest of the engine knows of it.
pub struct DegreeKind;

impl Kind for DegreeKind {
    fn name(&self) -> &'static str {
        "degree"
    }

    fn is_bipartite(&self) -> bool {
        false
    }

    fn is_weighted(&self) -> Option<bool> {
        Some(true)
    }

    fn is_urgent(&self) -> bool {
        false
    }

    fn build(&self, _: &Definition, layout: &Layout) -> Arc<dyn Measure> {
        Arc::new(measure::Degree { setup: layout.setup })
    }

    fn figures(&self, summary: &[u8]) -> Option<Figures> {
        let Summary { vertices, edges, graph_digest } = postcard::from_bytes(summary).ok()?;
        Some(Figures { edges, graph_digest, others: vec![("vertices", vertices)] })
    }

    fn ranks_vertices(&self) -> bool {
        true
    }
}

/// The figures of the whole graph, or one cell's share of them.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Summary {
    vertices: u64,
    edges: u64,
    graph_digest: u64,
}

fn encode(value: &impl Serialize) -> bytes::Bytes {
    postcard::to_stdvec(value).expect("it is plain data").into()
}
