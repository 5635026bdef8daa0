//! What a cell may take: the promise behind P7.
//!
//! Room follows the number of edges alone, so that an insert's cost is known before it is acknowledged. It is enough for
//! what must always be possible, in the worst shape (every edge has two vertices of its own):
//!
//! | | bytes an edge, over all cells |
//! |---|--:|
//! | the store | 26 |
//! | the directory | 34 |
//! | searching by waves, one source at a time | 120 |
//! | messages, in the narrowest windows | 13 |
//! | slack for the unevenness of the hash | 15 |
//!
//! All that is faster than waves is optional. Each such stage works out what it needs before it allocates, and is
//! skipped or given up if that is more than is free. The figures come from lengths, never from the allocator, so every
//! replay decides alike. Edges and vertices are spread by a keyed hash, and the promise relies on its being even.

use roundhouse_rounds::{Outcome, Setup};

use crate::Summary;

/// The table above.
const EDGE_BYTES: u64 = 208;
/// With few cells, room is as wide as this instead. They hold small graphs, of which the core is a larger part.
const EDGE_BYTES_OF_FEW_CELLS: u64 = 400;
/// What the core of a large road network takes on each cell, for an edge of the graph. The table covers twenty cells.
const CORE_BYTES: u64 = 3;
/// What an empty cell promises: its empty tables, the top vertices, and a search of a small graph.
const EMPTY_BYTES: u64 = 704 << 10;
/// Every cell gathers the whole core, however many cells there are. So where there are more, each starts with more.
const START_BYTES_PER_CELL: u64 = 300 << 10;

/// No inbox or outbox is larger, however much room there is.
const WINDOW_BYTES_MAX: usize = 7 << 20;

/// The room of one cell, as a function of the graph's edges.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Room {
    cells: u64,
    edge_bytes: u64,
    base_bytes: u64,
}

impl Room {
    pub fn new(setup: Setup) -> Self {
        let cells = setup.grid.cell_count() as u64;
        let edge_bytes = match cells {
            ..2 => EDGE_BYTES,
            2..16 => EDGE_BYTES_OF_FEW_CELLS,
            16.. => EDGE_BYTES + cells.saturating_sub(20) * CORE_BYTES,
        };
        let base_bytes = ((cells - 1) * START_BYTES_PER_CELL).min(setup.cell_bytes_max / 8).max(EMPTY_BYTES);
        Self { cells, edge_bytes, base_bytes }
    }

    /// How much more room every cell may need after `inserts`.
    pub fn growth_bytes(&self, inserts: u64) -> u64 {
        (inserts * self.edge_bytes).div_ceil(self.cells)
    }

    /// The room of every cell when the graph has `edges`.
    pub fn bytes(&self, edges: u64) -> usize {
        (self.base_bytes + self.growth_bytes(edges)) as usize
    }

    pub fn outcome(&self, summary: &Summary) -> Outcome {
        Outcome {
            summary: summary.encode(),
            cell_bytes: self.bytes(summary.edges) as u64,
            ramp: Default::default(),
            unfinished: false,
        }
    }
}

/// What is left of the room at some point of a job.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowance {
    room_bytes: usize,
    free_bytes: usize,
}

impl Allowance {
    /// The job's own frames, and the lists that have an entry for each cell.
    const BOOKKEEPING_BYTES: usize = 96 << 10;

    pub fn new(room_bytes: usize) -> Self {
        Self { room_bytes, free_bytes: room_bytes.saturating_sub(Self::BOOKKEEPING_BYTES) }
    }

    /// What is left once `bytes` are taken.
    pub fn less(self, bytes: usize) -> Self {
        Self { free_bytes: self.free_bytes.saturating_sub(bytes), ..self }
    }

    pub fn free_bytes(self) -> usize {
        self.free_bytes
    }

    /// The least that an inbox or an outbox is given. A narrower window would cost too many rounds.
    pub fn narrowest_window_bytes(self) -> usize {
        self.room_bytes / 32
    }

    /// What is free besides an inbox and an outbox at their narrowest.
    fn spare_bytes(self) -> usize {
        self.free_bytes.saturating_sub(2 * self.narrowest_window_bytes())
    }

    /// The widest window that leaves `bytes` for other uses, if any does.
    pub fn window_beside(self, bytes: usize) -> Option<usize> {
        (bytes < self.spare_bytes()).then(|| ((self.free_bytes - bytes) / 2).min(WINDOW_BYTES_MAX))
    }

    /// The same where each of `cells` sends one message, to all or to one. Then the inbox can have nearly all the room.
    pub fn inbox_beside(self, bytes: usize, cells: usize) -> Option<usize> {
        (bytes < self.spare_bytes()).then(|| ((self.free_bytes - bytes) / (cells + 1) * cells).min(WINDOW_BYTES_MAX))
    }

    /// The same for work that cannot be skipped, and that the table above has provided for.
    pub fn window_beside_vital(self, bytes: usize) -> usize {
        self.window_beside(bytes).unwrap_or(self.narrowest_window_bytes())
    }
}
