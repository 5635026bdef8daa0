//! What the cells of another grid would need for the graph, counted by the present cells before it is moved.
//!
//! A cell knows where each of its edges will go. What it cannot know is whether another cell of a vertex's line brings a
//! record of that vertex to the same place. So what a new cell stores has two bounds: all that any old cell brings there,
//! which is close if vertices have few edges, and a record of every vertex of its line, which is close if they have many.

use bytemuck::{Pod, Zeroable};
use roundhouse_model::Update;
use roundhouse_rounds::{Need, Setup};

use crate::Matching;
use crate::layout::{Layout, Side};
use crate::store::{Contents, Flag, Record};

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
    /// Those whose home it is.
    homes: u64,
    /// All are counted on the left side.
    deadlines: u64,
}

/// One cell's part: a [`Share`] for each cell of the other grid and each side.
pub struct Census {
    layout: Layout,
    shares: Vec<[Share; 2]>,
    /// The present vertex's links in each cell of its line. They are 0 between two vertices.
    degrees: Vec<u64>,
}

impl Census {
    pub fn new(present: &Layout, successor: Setup) -> Self {
        let mut layout = Layout::new(successor.seed, successor.grid);
        layout.placing_bits = present.placing_bits;
        let degrees = vec![0; usize::from(layout.grid.rows.max(layout.grid.columns))];
        Self { layout, shares: vec![[Share::default(); 2]; layout.grid.cell_count()], degrees }
    }

    pub fn count_vertex(&mut self, side: Side, id: u64, record: Record, neighbours: impl Iterator<Item = u64>) {
        // The home speaks for a vertex, unless it may not have heard of it yet.
        let (speaks, mut neighbours) = (record.is(Flag::Home) || !record.is(Flag::Sure), neighbours.peekable());
        let holders = match record.is(Flag::Home) {
            true => u64::from(record.copies()) + u64::from(neighbours.peek().is_some()),
            false => 0,
        };
        self.count(side, id, speaks.then_some(holders), record.is(Flag::Fleet), neighbours);
    }

    /// Counts a vertex's edges in this cell. At least one cell speaks for it, and says how many `holders` have edges of it.
    pub fn count(
        &mut self,
        side: Side,
        id: u64,
        holders: Option<u64>,
        is_fleet: bool,
        neighbours: impl Iterator<Item = u64>,
    ) {
        let Self { layout, shares, degrees } = self;
        neighbours.for_each(|neighbour| degrees[usize::from(layout.line(side.other(), neighbour))] += 1);
        let (speaks, holders, home) = (holders.is_some(), holders.unwrap_or(0), layout.home(side, id));
        for (cell, degree) in layout.cells_of(side, layout.line(side, id)).zip(degrees) {
            let (share, degree) = (&mut shares[cell.index()][side], std::mem::take(degree));
            share.links += degree;
            share.list(degree);
            share.vertices += u64::from(speaks);
            share.homes += u64::from(speaks && cell == home);
            share.fleets += u64::from(speaks && is_fleet);
            if cell != home && !is_fleet {
                // Two records that turn out to be one save more than the list that their links then need.
                share.records += u64::from(degree > 0);
            } else if speaks {
                // This record is counted once, and the lone links of several old cells may meet in it.
                share.records += 1;
                share.list(holders);
            }
        }
    }

    /// Adds the updates that would set the cell's `deadlines`, and returns all figures.
    pub fn finish(mut self, deadlines: impl Iterator<Item = Update>) -> Vec<u64> {
        for update in deadlines.filter(|it| it.term().is_some()) {
            let count = crate::store::deadline_count(&update);
            self.layout.keepers(&update).for_each(|cell| self.shares[cell.index()][Side::Left].deadlines += count);
        }
        bytemuck::cast_slice(&self.shares).to_vec()
    }
}

/// The sums to expect of so many `edges` at random among `vertices`. A vertex's degree in a cell then has Poisson's law.
pub fn expect(layout: &Layout, edges: u64, vertices: [u64; 2]) -> Vec<u64> {
    let cell_count = layout.grid.cell_count();
    let shares = Side::BOTH.map(|side| {
        let (links, line_len) = (edges as f64 / cell_count as f64, layout.line_len(side) as f64);
        let vertices = vertices[side] as f64 / layout.line_len(side.other()) as f64;
        let mean = links / vertices;
        // This is e to the power of -mean, as (1 + mean / 2^20) to the power of -2^20.
        let unlinked = vertices / (0..20).fold(1.0 + mean / f64::from(1 << 20), |power, _| power * power);
        let lone = unlinked * mean;
        Share {
            // A vertex's home has a record of it in any case.
            records: (vertices - unlinked + unlinked / line_len) as u64,
            links: links as u64,
            lists: (vertices - unlinked - lone) as u64,
            listed_links: (links - lone) as u64,
            vertices: vertices as u64,
            homes: (vertices / line_len) as u64,
            ..Share::default()
        }
    });
    bytemuck::cast_slice::<_, u64>(&shares).repeat(cell_count)
}

impl Share {
    fn list(&mut self, links: u64) {
        if links > 1 {
            (self.lists, self.listed_links) = (self.lists + 1, self.listed_links + links);
        }
    }
}

/// What the fullest cell of `measure` needs, by the `sums` of all parts.
///
/// Records have the new layout's price, which is what keeps a cell from running out of slots.
pub fn need(Matching { layout, budget, .. }: &Matching, sums: &[u64]) -> Option<Need> {
    let shares: &[[Share; 2]] = bytemuck::try_cast_slice(sums).ok()?;
    let side_bytes = |side: Side, Share { records, links, lists, listed_links, vertices, .. }| {
        let record_bytes = budget.plain_record_bytes()[side];
        let all_listed_bytes = budget.links_bytes(vertices.min(links / 2), links);
        let by_cells = records * record_bytes + budget.links_bytes(lists, listed_links).min(all_listed_bytes);
        by_cells.min(vertices * record_bytes + all_listed_bytes)
    };
    let stored_bytes = |&[loads, carriers]: &[Share; 2]| {
        let fixed_bytes = budget.vertices_bytes(Contents {
            fleets: carriers.fleets,
            deadlines: loads.deadlines,
            ..Contents::default()
        });
        let slots = [loads, carriers].map(|share| share.records.min(share.vertices)).into_iter().fold(0, u64::max);
        let surcharge_bytes = budget.surcharge_bytes(slots).saturating_sub(budget.surcharge_bytes(loads.deadlines));
        let homes_bytes = budget.entries_bytes([loads.homes, carriers.homes]);
        fixed_bytes + homes_bytes + side_bytes(Side::Left, loads) + side_bytes(Side::Right, carriers) + surcharge_bytes
    };
    let inserted_max = shares.iter().map(|[loads, carriers]| loads.links + carriers.fleets).max()?;
    let items_max = inserted_max * layout.grid.cell_count() as u64;
    let cell_bytes = shares.iter().map(stored_bytes).max()? + budget.working_bytes(items_max, 0);
    (shares.len() == layout.grid.cell_count()).then_some(Need { cell_bytes, ramp: budget.ramp(items_max) })
}
