//! What the cells of another grid would need for the graph, counted by the present cells before it is moved.
//!
//! A cell knows where each of its edges will go. What it cannot know is whether another cell of a vertex's line brings a record
//! of that vertex to the same place. So the records of a new cell have two bounds: all that any old cell brings there, which
//! is close if vertices have few edges, and all vertices of its line, which is close if they have many.

use bytemuck::{Pod, Zeroable};
use roundhouse_rounds::{Need, Setup};

use crate::Matching;
use crate::budget::Contents;
use crate::cell::State;
use crate::layout::{Layout, Side};
use crate::store::Flag;
use crate::weight::Weight;

/// What one side's vertices bring to one new cell.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Share {
    records: u64,
    links: u64,
    /// The records with several links, and those links.
    lists: u64,
    listed_links: u64,
    /// Of its whole line. Every cell there has a record of a fleet.
    vertices: u64,
    fleets: u64,
}

/// One cell's part: a [`Share`] for each cell of `successor` and each side. `deleted` edges count as if they were still here.
pub fn count<W: Weight>(State { store, .. }: &State<W>, deleted: u64, successor: Setup) -> Vec<u64> {
    let layout = Layout::new(successor.seed, successor.grid);
    let unknown =
        Share { records: deleted, links: deleted, lists: deleted, listed_links: 2 * deleted, ..Share::default() };
    let mut shares = vec![[unknown; 2]; layout.grid.cell_count()];
    for side in Side::BOTH {
        let (near, far) = (&store.sides[side], &store.sides[side.other()]);
        let mut degrees = vec![0; layout.line_len(side)];
        for slot in near.occupied() {
            let (id, record) = (near.ids.id(slot), near.record(slot));
            let position = |neighbour| usize::from(layout.line(side.other(), far.ids.id(neighbour)));
            near.adjacency.links(slot).for_each(|link| degrees[position(link.neighbour())] += 1);
            // The home speaks for a vertex, unless it may not have heard of it yet.
            let speaks = record.is(Flag::Home) || !record.is(Flag::Sure);
            let (is_fleet, home) = (speaks && record.is(Flag::Fleet), layout.home(side, id));
            for (cell, degree) in layout.cells_of(side, layout.line(side, id)).zip(&mut degrees) {
                let (share, degree) = (&mut shares[cell.index()][side], std::mem::take(degree));
                share.records += u64::from(degree > 0 || is_fleet || (speaks && cell == home));
                share.links += degree;
                share.lists += u64::from(degree > 1);
                share.listed_links += if degree > 1 { degree } else { 0 };
                share.vertices += u64::from(speaks);
                share.fleets += u64::from(is_fleet);
            }
        }
    }
    bytemuck::cast_slice(&shares).to_vec()
}

/// What the fullest cell of `measure` needs, by the `sums` of all parts.
pub fn need(Matching { layout, budget, .. }: &Matching, sums: &[u64]) -> Option<Need> {
    let shares: &[[Share; 2]] = bytemuck::try_cast_slice(sums).ok()?;
    let side_bytes = |side: Side, share: Share| {
        let record_bytes = budget.record_bytes()[side];
        // Two records that turn out to be one save more than the list that their links then need.
        let by_cells = share.records * record_bytes + budget.links_bytes(share.lists, share.listed_links);
        let by_line = share.vertices * record_bytes + budget.links_bytes(share.vertices, share.links);
        by_cells.min(by_line)
    };
    let stored_bytes = |&[loads, carriers]: &[Share; 2]| {
        let fixed_bytes = budget.vertices_bytes(Contents { fleets: carriers.fleets, ..Contents::default() });
        fixed_bytes + side_bytes(Side::Left, loads) + side_bytes(Side::Right, carriers)
    };
    let inserted_max = shares.iter().map(|[loads, carriers]| loads.links + carriers.fleets).max()?;
    let items_max = inserted_max * layout.grid.cell_count() as u64;
    let cell_bytes = shares.iter().map(stored_bytes).max()? + budget.working_bytes(items_max, 0);
    (shares.len() == layout.grid.cell_count()).then_some(Need { cell_bytes, ramp: budget.ramp(items_max) })
}
