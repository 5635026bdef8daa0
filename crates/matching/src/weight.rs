//! What the updates of a job that has not begun yet have really added.
//!
//! A cell knows its own records and edges. What it does not know is how many asks it will get as a home, so each cell
//! counts those that it will send.

use bytes::Bytes;
use roundhouse_model::CellId;
use roundhouse_rounds::Need;
use serde::{Deserialize, Serialize};

use crate::Matching;
use crate::layout::Side;

/// One cell's part.
#[derive(Serialize, Deserialize)]
pub struct Weight {
    /// The edges of the whole graph before the job.
    pub edges: u64,
    /// The edges that the job has added here.
    pub inserted: u64,
    /// The most that the records and edges here have taken since.
    pub stored_bytes: u64,
    /// How many asks are waiting for each home in the cell's row, and in its column.
    pub asks: [Vec<u32>; 2],
}

impl Weight {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a weight is plain data").into()
    }
}

/// Adds up the weights of all cells.
pub fn need(Matching { layout, budget, .. }: &Matching, weights: &[Bytes]) -> Option<Need> {
    let mut stored_bytes = vec![0; layout.grid.cell_count()];
    let (mut edges, mut inserted_max) = (0, 0);
    for cell in layout.grid.cells() {
        let weight: Weight = postcard::from_bytes(weights.get(cell.index())?).ok()?;
        (edges, inserted_max) = (weight.edges, weight.inserted.max(inserted_max));
        stored_bytes[cell.index()] += weight.stored_bytes;
        for side in Side::BOTH {
            let line = layout.positions(cell)[side.other()];
            let homes = (0..layout.line_len(side)).map(|position| layout.cell(side, line, position as u8));
            for (CellId(home), &asks) in homes.zip(&weight.asks[side]) {
                stored_bytes[usize::from(home)] += budget.records_bytes(asks.into());
            }
        }
    }
    let edges_max = edges + inserted_max * layout.grid.cell_count() as u64;
    let cell_bytes = stored_bytes.into_iter().max()? + budget.working_bytes(edges_max, 0);
    Some(Need { cell_bytes, ramp: budget.ramp(edges_max) })
}
