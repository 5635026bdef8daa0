//! Every figure about memory, in one place. The Room promise of [`Measure`](roundhouse_rounds::Measure) rests on it.
//!
//! A cell's room is a fixed part, a charge for each vertex record and each edge, and *working memory*: its inbox, its
//! outbox and the scratch space of one step. Working memory is counted in *lines*. A line is what a cell may hear from
//! its row, or from its column, in an ordinary exchange. These are the fullest steps:
//!
//! | step | inbox | scratch | outbox |
//! |---|--:|--:|--:|
//! | sample, after an exchange of news | 4 | 1.5 | 2.5 |
//! | relay | 2 | 2 | 2.5 |
//! | solve | 2 | 3.5 | 2.5 |
//! | scatter | 2 | 0 | 6 |
//!
//! A storm's steps and its backlog of news instead size their work from what the inbox has left ([`spare_bytes`]).

use roundhouse_rounds::{Ramp, Setup};

use crate::layout::Layout;
use crate::records::Paired;
use crate::store::SLOTS_MAX;
use crate::word::Word;

/// Partly filled pages, the peers' tallies and the buffers of a checkpoint.
const FIXED_BYTES: u64 = 160 << 10;
/// A link of 4 bytes in a list or a leaf, and its share of their slack. A vertex's only link is in its record.
const LINK_BYTES: u64 = 5;
pub const EDGE_BYTES: u64 = 2 * LINK_BYTES;
/// An id (8), a state (4), prices (2), a head (4), the index at its emptiest (6.1), twelve marks (1.5) and their pages.
const RECORD_BYTES: u64 = 26;
/// What a list needs beyond its links: 2 for the word that names its vertex, and 3 to make a link into a broken pair.
const LIST_BYTES: u64 = 5;
/// The most that a cell needs less for losing an edge: at both ends, a list of two links becomes a lone one.
pub const FREED_BYTES_MAX: u64 = 2 * (2 * LINK_BYTES + LIST_BYTES);

const WORKING_LINES: u64 = 8;
/// The working memory of an empty graph. It is small, as a node may have to take on all the cells of a small grid.
const WORKING_BYTES_FIRST: u64 = 768 << 10;
/// Past this, larger messages only make a round slower. The largest is under three lines, and must fit a frame of 6
/// MiB.
const WORKING_BYTES_MAX: u64 = 16 << 20;
/// What each edge of the whole graph adds to the working memory, until that is at its cap.
const WORKING_BYTES_PER_EDGE: u64 = 320;
/// With less, a solver could not hold one tree of the search.
const LINE_BYTES_MIN: u64 = 4096;
/// What a cell may always send to one peer. A solver's share of the news is 1.5 / 32 of this, and must hold a pair.
const CHANNEL_BYTES_MIN: u64 = 512;

/// The most that a light job may allow for the asks that it has not yet counted home by home.
pub const UNCOUNTED_BYTES_MAX: u64 = 64 << 10;

/// What a cell stores.
#[derive(Clone, Copy, Debug, Default)]
pub struct Contents {
    /// Records of vertices, vacant ones included.
    pub records: u64,
    /// Vertices with more than one link.
    pub lists: u64,
    /// Their links.
    pub listed_links: u64,
}

/// The charges that follow from a [`Setup`].
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    record_bytes: u64,
    working_bytes_min: u64,
    working_bytes_max: u64,
    cell_count: u64,
}

impl Budget {
    /// The working memory suits a cell that may take `room_bytes`.
    pub fn new(setup: Setup, room_bytes: u64) -> Self {
        let line_bytes_min = LINE_BYTES_MIN.max(CHANNEL_BYTES_MIN * u64::from(setup.grid.rows.max(setup.grid.columns)));
        let working_bytes_max = (room_bytes / 6).clamp(WORKING_LINES * line_bytes_min, WORKING_BYTES_MAX);
        Self {
            // A cell of gigabytes must be full before its slots run out.
            record_bytes: RECORD_BYTES.max(setup.cell_bytes_max.div_ceil(SLOTS_MAX.into())),
            working_bytes_min: working_bytes_max.min(WORKING_BYTES_FIRST.max(WORKING_LINES * line_bytes_min)),
            working_bytes_max,
            cell_count: setup.grid.cell_count() as u64,
        }
    }

    /// The most that inserts add to a cell for one of their ends, beyond [`EDGE_BYTES`] each.
    pub fn vertex_bytes(&self) -> u64 {
        self.record_bytes + LIST_BYTES
    }

    /// What so many records of vertices take.
    pub fn records_bytes(&self, records: u64) -> u64 {
        records * self.record_bytes
    }

    /// What a cell needs for storing `contents`, and for `owed` records that are still to come.
    pub fn stored_bytes(&self, Contents { records, lists, listed_links }: Contents, owed: u64) -> u64 {
        FIXED_BYTES + self.records_bytes(records + owed) + lists * LIST_BYTES + listed_links * LINK_BYTES
    }

    /// The working memory of a job that starts from `edges` in all, and adds up to `inserted` to some one cell.
    pub fn working_bytes(&self, edges: u64, inserted: u64) -> u64 {
        let edges_max = edges + inserted * self.cell_count;
        self.working_bytes_max.min(self.working_bytes_min + edges_max * WORKING_BYTES_PER_EDGE)
    }

    /// What further edges can add to the working memory of a graph that has `edges`.
    ///
    /// The busiest cell has its share of them at least, and [`EDGE_BYTES`] are reserved for each of its own.
    pub fn ramp(&self, edges: u64) -> Ramp {
        Ramp {
            steepness: (WORKING_BYTES_PER_EDGE * self.cell_count).div_ceil(EDGE_BYTES),
            bytes_max: self.working_bytes_max - self.working_bytes(edges, 0),
            ceiling: None,
        }
    }

    /// The size of a line, for the same arguments as [`Budget::working_bytes`].
    pub fn line_bytes(&self, edges: u64, inserted: u64) -> usize {
        (self.working_bytes(edges, inserted) / WORKING_LINES) as usize
    }
}

/// The working memory that a step may plan to fill when it holds `held_bytes` already. The rest is for odds and ends.
pub fn spare_bytes(line_bytes: usize, held_bytes: usize) -> usize {
    (WORKING_LINES as usize * line_bytes * 15 / 16).saturating_sub(held_bytes)
}

/// The most news that fits in `spare_bytes`: it goes to both lines, and both again into the cell's message to itself.
pub fn news_bytes_within(spare_bytes: usize) -> usize {
    spare_bytes / 4
}

/// The most news that a cell hears from one line in one exchange. No solver runs then, so there is room for more.
pub fn news_bytes(line_bytes: usize) -> usize {
    line_bytes * 3 / 2
}

/// The news that each cell may send in a step that has little else, however much the last one brought.
#[derive(Clone, Copy)]
pub struct Quota {
    bytes: usize,
    /// The cell holds it once for each of its lines that has other cells.
    copies: usize,
}

impl Quota {
    /// The quota when all cells have news.
    pub fn of_all(layout: &Layout, line_bytes: usize) -> Self {
        Self::new(layout, layout.long_line_len() + layout.short_line_len() - 2, line_bytes)
    }

    /// The quota in a storm's turn, when one cell of each line has news, or all the cells of the only line.
    pub fn of_turn(layout: &Layout, line_bytes: usize) -> Self {
        Self::new(layout, if layout.short_line_len() > 1 { 2 } else { layout.long_line_len() - 1 }, line_bytes)
    }

    /// A cell holds a quota from each of so many other `senders` and its own, beside a line of news that is still waiting.
    /// And the next step may be a sample, which has room for an inbox of four lines.
    fn new(layout: &Layout, senders: usize, line_bytes: usize) -> Self {
        let copies = layout.short_line_len().min(2);
        let bytes = (spare_bytes(line_bytes, line_bytes) / (senders + copies)).min(4 * line_bytes / senders.max(1));
        Self { bytes, copies }
    }

    /// What is left of it after an exchange of another kind, which may have left only `spare_bytes`.
    pub fn within(self, spare_bytes: usize) -> Self {
        Self { bytes: self.bytes.min(spare_bytes / self.copies), ..self }
    }

    /// How many pairs it can tell of.
    pub fn pairs(self) -> usize {
        self.bytes / Paired::BYTES
    }
}
