//! Every figure about memory, in one place. The Room promise of [`Measure`](roundhouse_rounds::Measure) rests on it.
//!
//! A cell's room is a fixed part, a charge for each record and each edge, and *working memory*: its inbox, its outbox and
//! the scratch space of one step. Everything that a cell sends has a quota, which is a share of the working memory. What
//! does not fit waits in a queue for a later step. `tests/room.rs` holds all this against the allocator.
//!
//! A cell of gigabytes must be full before its slots run out. With *real charges* it pays for memory alone until two thirds of some
//! table's slots are taken, and a *surcharge* for each further one. Without them, every slot costs an equal share of the cell's room.

use roundhouse_rounds::{Ramp, Setup};

use crate::store::{Contents, SLOTS_MAX};

/// The working memory of an empty graph. It is small, as a node may have dozens of small graphs.
const WORKING_BYTES_FIRST: u64 = 256 << 10;
/// What each edge or capacity of the whole graph adds to the working memory, until that is at its cap.
const WORKING_BYTES_PER_ITEM: u64 = 384;
/// Past this, larger messages only make a round slower. The largest is a quarter of it, and must fit a frame of 6 MiB.
const WORKING_BYTES_MAX: u64 = 20 << 20;
/// What a claim takes in a cell's lists, and as a refusal.
const RESERVATION_BYTES: u64 = 96;
/// What one that may be granted takes of the working memory, with the two pairs that it may undo.
const VIABLE_RESERVATION_BYTES: u64 = 384;
/// A fleet's usage, its slot and its entry in an index, and their pages.
const FLEET_BYTES: u64 = 60;
/// A deadline's entry (24) with a mark, and its place in an index at its emptiest (7.7).
const DEADLINE_BYTES: u64 = 32;
/// No slot takes less.
const SLOT_BYTES_MIN: u64 = 29;
/// So many slots of each table have no surcharge. The more there are, the more a request must reserve, as it may take the last ones.
const PLAIN_SLOTS: u64 = SLOTS_MAX as u64 / 3 * 2;

/// The pages that a small block leaves partly filled, and room for a few vertices from each cell and for mail to it.
const BLOCKS_WORKING_BYTES_MIN: u64 = 384 << 10;
const BLOCKS_WORKING_BYTES_PER_CELL: u64 = 16 << 10;
/// A larger block would hold its jobs up.
const BLOCKS_WORKING_BYTES_MAX: u64 = 128 << 20;
/// What a copy and its facts take beyond the auction's record.
const BLOCKS_RECORD_BYTES: u64 = 14;
/// A home's id (8), index (5.7), entry (10) and marks, and a carrier's ledger (12).
const ENTRY_BYTES: [u64; 2] = [26, 38];

/// The charges that follow from a [`Setup`].
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// How many words of four bytes a link has.
    link_words: u64,
    cell_bytes_max: u64,
    pub has_real_charges: bool,
    working_bytes_first: u64,
    working_bytes_max: u64,
    cell_count: u64,
    pub claims_max: u64,
    /// The lists have room for so many claims, even if fewer can be judged.
    pub listed_claims_min: u64,
    /// What each vertex takes beyond its record.
    pub method_bytes: u64,
    /// What a vertex takes at its home, if that is apart from any record.
    pub entry_bytes: Option<[u64; 2]>,
}

impl Budget {
    /// The working memory is at most a sixth of the `quota_bytes` that a cell may take.
    pub fn new(setup: Setup, quota_bytes: u64, is_weighted: bool) -> Self {
        let line_len = setup.grid.rows.max(setup.grid.columns);
        // Every quota must have room for an item or two, beside the tallies of all peers.
        let working_bytes_min = (32 << 10) + 512 * u64::from(line_len).pow(2);
        let working_bytes_max = (quota_bytes / 6).clamp(working_bytes_min, WORKING_BYTES_MAX);
        Self {
            link_words: 1 + u64::from(is_weighted),
            cell_bytes_max: setup.cell_bytes_max,
            has_real_charges: false,
            working_bytes_first: working_bytes_max.min(WORKING_BYTES_FIRST).max(working_bytes_min),
            working_bytes_max,
            cell_count: setup.grid.cell_count() as u64,
            claims_max: (working_bytes_max / (4 * VIABLE_RESERVATION_BYTES)).min(1024 * u64::from(line_len)),
            listed_claims_min: 0,
            method_bytes: 0,
            entry_bytes: None,
        }
    }

    /// The same for a cell that also has a block, within its working memory, and talks to all others.
    pub fn for_blocks(self, quota_bytes: u64) -> Self {
        let working_bytes_min = BLOCKS_WORKING_BYTES_MIN + BLOCKS_WORKING_BYTES_PER_CELL * self.cell_count;
        Self {
            working_bytes_first: self.working_bytes_first.max(working_bytes_min),
            working_bytes_max: (quota_bytes / 4)
                .min(BLOCKS_WORKING_BYTES_MAX)
                .max(self.working_bytes_max)
                .max(working_bytes_min),
            method_bytes: BLOCKS_RECORD_BYTES,
            entry_bytes: Some(ENTRY_BYTES),
            ..self
        }
    }

    /// The least `quota_bytes` whose working memory is enough for so many claims.
    pub fn quota_bytes_for(claims_max: u64) -> u64 {
        claims_max * 4 * VIABLE_RESERVATION_BYTES * 6
    }

    /// The least that any slot is charged.
    fn slot_bytes_min(&self) -> u64 {
        if self.has_real_charges { 0 } else { self.cell_bytes_max.div_ceil(SLOTS_MAX.into()) }
    }

    /// The surcharge for one slot.
    fn scarce_slot_bytes(&self) -> u64 {
        let lacking_bytes = self.cell_bytes_max.saturating_sub(SLOT_BYTES_MIN * u64::from(SLOTS_MAX));
        if self.has_real_charges { lacking_bytes.div_ceil(u64::from(SLOTS_MAX) - PLAIN_SLOTS) } else { 0 }
    }

    /// The surcharge of a cell whose fullest table has so many `slots`.
    pub fn surcharge_bytes(&self, slots: u64) -> u64 {
        slots.saturating_sub(PLAIN_SLOTS) * self.scarce_slot_bytes()
    }

    /// The most that so many `joins` of each side add to a cell which is charged `stored_bytes`.
    pub fn joins_bytes(&self, stored_bytes: u64, joins: [u64; 2]) -> u64 {
        let ([load_bytes, carrier_bytes], slots) =
            (self.entry_bytes.unwrap_or(self.plain_record_bytes()), stored_bytes / SLOT_BYTES_MIN);
        let surcharge_bytes = self.surcharge_bytes(slots + joins[0].max(joins[1])) - self.surcharge_bytes(slots);
        joins[0] * load_bytes + joins[1] * carrier_bytes + surcharge_bytes
    }

    /// The most that one more record of a load adds, and one of a carrier.
    pub fn record_bytes(&self) -> [u64; 2] {
        self.plain_record_bytes().map(|bytes| bytes + self.scarce_slot_bytes())
    }

    /// A load's record and a carrier's, without a surcharge.
    ///
    /// Both have an id (8), a record (9), a head (4), the index at its emptiest (5.7), seventeen marks (2.1) and their pages.
    /// A load has a mate (5) with a mark of its own. Weights add to the head and the mate.
    pub fn plain_record_bytes(&self) -> [u64; 2] {
        [26 + 8 * self.link_words, 25 + 4 * self.link_words]
            .map(|bytes| (bytes + self.method_bytes).max(self.slot_bytes_min()))
    }

    /// Whether records are charged for their slots, and not for their memory. More memory then holds no more of them.
    pub fn is_short_of_slots(&self) -> bool {
        self.plain_record_bytes()[0] == self.slot_bytes_min()
    }

    /// What the homes of so many loads and carriers take, if that is apart from their records.
    pub fn entries_bytes(&self, [loads, carriers]: [u64; 2]) -> u64 {
        self.entry_bytes.map_or(0, |[load_bytes, carrier_bytes]| loads * load_bytes + carriers * carrier_bytes)
    }

    /// Two links, and their share of the slack in lists and leaves.
    pub fn edge_bytes(&self) -> u64 {
        2 * 5 * self.link_words
    }

    /// The most that an edge adds in links: at both ends, a lone link becomes a list of two.
    pub fn edge_bytes_max(&self) -> u64 {
        self.links_bytes(2, 4)
    }

    pub fn fleet_bytes(&self) -> u64 {
        self.record_bytes()[1] + FLEET_BYTES
    }

    /// The most that one more deadline adds. It has a slot, as a record has.
    pub fn deadline_bytes(&self) -> u64 {
        self.plain_deadline_bytes() + self.scarce_slot_bytes()
    }

    fn plain_deadline_bytes(&self) -> u64 {
        DEADLINE_BYTES.max(self.slot_bytes_min())
    }

    /// What so many lists of links take. A vertex's only link is in its head.
    pub fn links_bytes(&self, lists: u64, listed_links: u64) -> u64 {
        (2 * lists + 5 * listed_links) * self.link_words
    }

    /// What a cell needs for `contents`, links aside.
    pub fn vertices_bytes(&self, Contents { records, fleets, deadlines, .. }: Contents) -> u64 {
        // Partly filled pages, and the buffers of a checkpoint.
        let fixed_bytes =
            (64 << 10) * self.link_words + self.claims_max.max(self.listed_claims_min) * RESERVATION_BYTES;
        let [load_bytes, carrier_bytes] = self.plain_record_bytes();
        fixed_bytes
            + records[0] * load_bytes
            + records[1] * carrier_bytes
            + fleets * FLEET_BYTES
            + deadlines * self.plain_deadline_bytes()
            + self.surcharge_bytes(records[0].max(records[1]).max(deadlines))
    }

    /// What a cell needs for `contents`.
    pub fn stored_bytes(&self, contents: Contents) -> u64 {
        self.vertices_bytes(contents) + self.links_bytes(contents.lists, contents.listed_links)
    }

    /// The working memory of a job that starts from so many `items` in all, and adds up to `inserted` to some one cell.
    pub fn working_bytes(&self, items: u64, inserted: u64) -> u64 {
        let items_max = items + inserted * self.cell_count;
        self.working_bytes_max.min(self.working_bytes_first + items_max * WORKING_BYTES_PER_ITEM)
    }

    /// What further edges can add to the working memory of a graph that has so many `items`.
    ///
    /// The busiest cell has its share of them at least, and [`Budget::edge_bytes`] are reserved for each of its own.
    pub fn ramp(&self, items: u64) -> Ramp {
        Ramp {
            steepness: (WORKING_BYTES_PER_ITEM * self.cell_count).div_ceil(self.edge_bytes()),
            bytes_max: self.working_bytes_max - self.working_bytes(items, 0),
            ceiling: None,
        }
    }
}
