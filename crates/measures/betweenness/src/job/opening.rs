//! What the cells tell each other first: how their stores have changed, and how much they hold.

use bytemuck::{Pod, Zeroable};

use crate::allowance::Allowance;
use crate::link::Link;
use crate::room::{Room, Shape};
use crate::share::Share;
use crate::store::Tally;

/// What one cell says.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Opening {
    pub tally: Tally,
    /// What it holds, without its caches and with them.
    pub vital_bytes: u64,
    pub held_bytes: u64,
    /// What it held with all the updates applied, of which some may have undone others.
    applied_bytes: u64,
    /// The vertices that it was the home of in the last job.
    residents: u64,
    /// The most ends of its added edges that have the same home.
    new_ends_max: u64,
}

/// The same, and how many of its stored edges only stand for a vertex.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct WithLoops(Opening, u64);

impl Opening {
    /// Ends the updates of a job.
    pub fn close(share: &mut Share) -> Self {
        let (applied_bytes, tally) = (share.held_bytes() as u64, share.store.close());
        let mut new_ends = vec![0; share.layout.cells];
        let added = share.store.changes().filter(|edge| edge.is_new());
        added.flat_map(|edge| [edge.a, edge.b]).for_each(|end| new_ends[share.layout.home(end)] += 1);
        Self {
            tally,
            vital_bytes: share.vital_bytes() as u64,
            held_bytes: share.held_bytes() as u64,
            applied_bytes,
            residents: share.directory.table().len() as u64,
            new_ends_max: new_ends.into_iter().max().unwrap_or(0),
        }
    }

    /// Sends it with the next exchange.
    pub fn post(self, link: &mut Link, share: &Share) {
        let loops = share.store.present().filter(|edge| edge.is_vertex()).count() as u64;
        link.post(WithLoops(self, loops));
    }
}

/// What all cells have said.
pub(super) struct Openings {
    cells: Vec<Opening>,
    pub total: Tally,
    /// How many of its edges only stand for a vertex.
    pub loops: u64,
    /// The graph of the last job.
    before: Shape,
    room: Room,
}

impl Openings {
    pub fn new(link: &Link, share: &Share) -> Self {
        let (cells, loops): (Vec<Opening>, Vec<u64>) =
            link.notices().into_iter().map(|WithLoops(opening, loops)| (opening, loops)).unzip();
        let total = cells.iter().fold(Tally::default(), |sum, cell| sum + cell.tally);
        Self { cells, total, loops: loops.iter().sum(), before: share.shape, room: share.layout.room }
    }

    pub fn max(&self, figure: fn(&Opening) -> u64) -> usize {
        self.cells.iter().map(figure).max().unwrap_or(0) as usize
    }

    /// The most new vertices that one home can get.
    pub fn newcomers_max(&self) -> usize {
        self.cells.iter().map(|cell| cell.new_ends_max as usize).sum()
    }

    /// The room that the job is sure of until it has counted the vertices.
    ///
    /// That of the removed edges is not given back before the job ends. That of new vertices cannot be counted on, as a
    /// usage probe may have found that there are none.
    pub fn granted(&self) -> Allowance {
        Allowance::new(self.room.bytes(self.with_added_edges()))
    }

    /// The room that will be left after the job, even if each removed edge takes two vertices from the fullest cell.
    pub fn lasting(&self) -> Allowance {
        let load_bytes_max = self.max(|cell| Shape::load_bytes(cell.tally.edges, cell.residents)) as u64;
        let load_bytes_max = load_bytes_max.saturating_sub(Shape::load_bytes(0, 2 * self.total.removed));
        Allowance::new(self.room.bytes(Shape { edges: self.total.edges, load_bytes_max, ..self.before }))
    }

    fn with_added_edges(&self) -> Shape {
        let load_bytes_max = self.max(|cell| Shape::load_bytes(cell.tally.edges + cell.tally.removed, cell.residents));
        Shape { edges: self.before.edges + self.total.added, load_bytes_max: load_bytes_max as u64, ..self.before }
    }

    /// The most that any cell can have taken in a job that led to the graph `after`.
    pub fn peak_bytes(&self, after: Shape) -> u64 {
        let Self { total, before, room, .. } = self;
        // The old graph and the new together are no larger than either with the other's edges added.
        let load_bytes_max = self.with_added_edges().load_bytes_max + Shape::load_bytes(0, self.newcomers_max() as u64);
        let old_and_added = Shape { load_bytes_max, ..before.after(total.added, 1) };
        let both_bytes = room.bytes(old_and_added).min(room.bytes(after.after(total.removed, 1)));
        both_bytes.max(self.max(|cell| cell.applied_bytes) + Allowance::BOOKKEEPING_BYTES) as u64
    }
}
