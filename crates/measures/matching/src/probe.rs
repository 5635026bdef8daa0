//! What the updates of a job that has not begun yet have really added to the cells' memory.
//!
//! A cell knows its own records and edges. What it does not know is how many joins it will get as a home, so each cell
//! counts those that it will send.

use bytes::Bytes;
use roundhouse_rounds::Need;
use serde::{Deserialize, Serialize};

use crate::Matching;
use crate::layout::Side;
use crate::store::Store;
use crate::weight::Weight;

/// One cell's part.
#[derive(Serialize, Deserialize)]
pub struct Probe {
    /// The edges and capacities of the whole graph before the job, and those that it has added here.
    items: u64,
    inserted: u64,
    /// The most that the store has taken since.
    stored_bytes: u64,
    /// How many joins are waiting for each home in the cell's row, and in its column.
    joins: [Vec<u32>; 2],
}

impl Probe {
    pub fn of<W: Weight, M>(store: &Store<W, M>, items: u64, inserted: u64, stored_bytes: u64) -> Self {
        let layout = &store.layout;
        let joins = Side::BOTH.map(|side| {
            let (vertices, mut counts) = (&store.sides[side], vec![0; layout.line_len(side)]);
            let homes = vertices.queues.unasked.iter().map(|slot| layout.home_position(side, vertices.ids.id(slot)));
            homes.for_each(|home| counts[usize::from(home)] += 1);
            counts
        });
        Self::with_joins(items, inserted, stored_bytes, joins)
    }

    pub fn with_joins(items: u64, inserted: u64, stored_bytes: u64, joins: [Vec<u32>; 2]) -> Self {
        Self { items, inserted, stored_bytes, joins }
    }

    /// That of a graph's only cell, which sends no joins.
    pub fn alone(items: u64, inserted: u64, stored_bytes: u64) -> Self {
        Self { items, inserted, stored_bytes, joins: Default::default() }
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a probe is plain data").into()
    }
}

/// Adds up the probes of all cells.
pub fn need(Matching { layout, budget, .. }: &Matching, probes: &[Bytes]) -> Option<Need> {
    let mut cells = vec![(0, [0; 2]); layout.grid.cell_count()];
    let (mut items, mut inserted_max) = (0, 0);
    for cell in layout.grid.cells() {
        let probe: Probe = postcard::from_bytes(probes.get(cell.index())?).ok()?;
        (items, inserted_max) = (probe.items, probe.inserted.max(inserted_max));
        cells[cell.index()].0 = probe.stored_bytes;
        for side in Side::BOTH {
            for (home, &joins) in layout.cells_of(side, layout.positions(cell)[side.other()]).zip(&probe.joins[side]) {
                cells[home.index()].1[side] += u64::from(joins);
            }
        }
    }
    let items_max = items + inserted_max * layout.grid.cell_count() as u64;
    let stored_bytes = cells.into_iter().map(|(bytes, joins)| bytes + budget.joins_bytes(bytes, joins));
    let cell_bytes = stored_bytes.max()? + budget.working_bytes(items_max, 0);
    Some(Need { cell_bytes, ramp: budget.ramp(items_max) })
}
