//! How much a job has to repair, judged from the tally of its first step.

use crate::budget::{Quota, news_bytes};
use crate::layout::Layout;
use crate::records::{Note, Paired, Sampled};
use crate::schedule::{Schedule, Stage};
use crate::storm::{guests_max, whole};
use crate::tally::Tally;
use crate::verdict::SMALL_EDGES_MAX;
use crate::word::Word;

/// The edges that a gather should bring for each free vertex, to do as well as a storm's pass.
const EDGES_PER_FREED: u64 = 4;
/// A batch matters if it adds this share of the graph, and one vertex for so many pairs may have residual edges.
const EDGES_PER_INSERT: u64 = 8;
const PAIRS_PER_DIRTY: u64 = 32;
/// Hubs alone make no more vertices dirty than this.
const DIRTY_MIN: u64 = 64;

/// A calm job breaks no more than one pair in this many, and adds no larger a share of edges or vertices.
const CALM_SHARE: u64 = 100;
/// Fewer changes than this in a job are no stream. Whoever makes them may be waiting to see each one matched.
const STREAM_CHANGES_MIN: u64 = 1000;
/// One rough job does not end a flow, since a wrong guess wastes only a sample. Three in a row do.
const FLOWING_MAX: u64 = 4;

/// What kind of job it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    /// It changes so little that the vertices it frees can wait for the next job.
    Calm,
    /// A gather can repair it.
    Rough,
    /// It is too much for a gather.
    Storm(Course),
    /// It has changed much of a graph that one solver can hold.
    Whole,
}

/// What a storm does next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Course {
    /// How many steps it must first give to its news, and to the asks about its new vertices.
    pub waits: u32,
    pub then: Stage,
}

/// The graph as all cells knew it before the job, and what one pass of this job can carry.
#[derive(Clone, Copy)]
pub struct Forecast {
    pub layout: Layout,
    pub edges: u64,
    pub pairs: u64,
    pub upper_bound: u64,
    pub line_bytes: usize,
    /// A line's size without the job's inserts, which not all cells know of when they guess.
    pub line_bytes_before: usize,
}

impl Forecast {
    /// The weather of the job whose first step had this tally.
    pub fn weather(&self, opening: &Tally) -> Weather {
        let is_storm = opening.stormy_rows > 0 || self.is_great(opening);
        let is_renewed = opening.edges > SMALL_EDGES_MAX && opening.inserted > self.edges / EDGES_PER_INSERT;
        // A lone cell has nobody to ship to.
        if (is_storm || is_renewed)
            && self.layout.grid.cell_count() > 1
            && whole::fits(opening, self.pairs, self.line_bytes)
        {
            return Weather::Whole;
        }
        if is_storm {
            return Weather::Storm(self.course(opening));
        }
        if self.is_calm(opening) { Weather::Calm } else { Weather::Rough }
    }

    /// The weather that one `row`'s tally suggests, a step before the grid's is known. Rows may differ.
    ///
    /// If any says a storm, the grid follows. So that goes by the broken pairs alone, as a hub's inserts all fall in
    /// one row.
    pub fn guess(&self, row: &Tally) -> Weather {
        let rows = u64::from(self.layout.grid.rows);
        let [broken, inserted, dirty] = [row.broken, row.inserted, row.dirty].map(|figure| figure * rows);
        if row.unannounced > 0 || self.is_swamped_by(broken) {
            return Weather::Storm(Course { waits: (row.unannounced > 0).into(), then: Stage::Weigh });
        }
        if self.is_calm(&Tally { broken, inserted, dirty, ..*row }) { Weather::Calm } else { Weather::Rough }
    }

    /// What follows a storm's first announcement, going by the `hosts`' tally.
    pub fn after_hosting(&self, hosts: &Tally) -> Course {
        // Hosts that have turned away more choosers than a gather could take are needed again.
        let is_overrun = hosts.turned_away * EDGES_PER_FREED > self.table_edges(self.line_bytes);
        Course {
            waits: hosts.announcements.saturating_sub(1) as u32,
            then: if is_overrun { Stage::Bid } else { Stage::Sample },
        }
    }

    /// How many more of a stream's last few jobs were calm than not, after the one that ends with this tally.
    pub fn flowing_after(&self, flowing: u64, closing: &Tally) -> u64 {
        match self.is_calm(closing) {
            _ if closing.broken + closing.inserted < STREAM_CHANGES_MIN => 0,
            true => FLOWING_MAX.min(flowing + 1),
            false => flowing.saturating_sub(1),
        }
    }

    /// Whether a gather could take far more than is waiting for one after the job that ends with this tally.
    pub fn has_room_for_more(&self, closing: &Tally) -> bool {
        (closing.dirty + closing.broken) * EDGES_PER_FREED <= self.table_edges(self.line_bytes_before)
    }

    fn is_calm(&self, &Tally { broken, inserted, dirty, .. }: &Tally) -> bool {
        // A new vertex may be dirty in every cell of its line.
        let newcomers = inserted.min(dirty / self.layout.long_line_len() as u64);
        broken.max(newcomers) * CALM_SHARE <= self.pairs && inserted * CALM_SHARE <= self.edges
    }

    /// Whether so many `broken` pairs leave more edges than a table takes, or need more news than a pass can spread.
    fn is_swamped_by(&self, broken: u64) -> bool {
        let share = broken as f64 / self.pairs.max(1) as f64;
        let residual_edges = (self.edges as f64 * share * share) as u64;
        // A relay keeps only the edges that lead to one seat, so the more seats there are, the more it must hear.
        let edges_per_freed = EDGES_PER_FREED.max(self.layout.long_line_len() as u64 * 3 / 2);
        (broken * edges_per_freed).min(residual_edges) > self.table_edges(self.line_bytes_before)
            || broken > self.news_pairs()
    }

    /// Whether a batch has inserted so much that a table would see less of it than the hosts do.
    fn is_great(&self, &Tally { inserted, dirty, .. }: &Tally) -> bool {
        let matters = inserted > self.edges / EDGES_PER_INSERT && dirty > DIRTY_MIN + self.pairs / PAIRS_PER_DIRTY;
        let seen_in_place = inserted / self.layout.short_line_len() as u64;
        matters && seen_in_place.max(inserted.min(dirty * EDGES_PER_FREED)) > self.table_edges(self.line_bytes)
    }

    /// What a storm with this `opening` tally does from its third step on.
    fn course(&self, opening: &Tally) -> Course {
        let quota = Quota::of_all(&self.layout, self.line_bytes).pairs();
        let is_great = self.is_great(opening);
        let awaits_answers = is_great && opening.unasked > DIRTY_MIN + self.pairs / PAIRS_PER_DIRTY;
        // The second step has taken its part of the news and the asks.
        let waits = opening.unannounced.div_ceil(quota as u64).saturating_sub(1).max(awaits_answers.into()) as u32;
        if self.needs_turns(opening) && Schedule::has_time_for_turns(self.layout.grid, 2 + waits) {
            return Course { waits, then: Stage::Turn };
        }
        let is_weighed = opening.stormy_rows == self.layout.grid.rows.into() && opening.unannounced == 0;
        // News that takes long, of broken pairs or of new ones, leaves no time to weigh.
        let is_late = waits > 0 || (is_great && opening.inserted.min(opening.dirty) > self.news_pairs());
        Course { waits, then: if is_weighed || is_late { Stage::Bid } else { Stage::Weigh } }
    }

    /// Whether the bound depends on the storm's new pairs, and more choosers are free than one pass of the hosts can take.
    fn needs_turns(&self, opening: &Tally) -> bool {
        let choosers = [opening.cover_by_lefts, opening.cover_by_rights][self.layout.short_side()];
        let guests = self.layout.grid.cell_count() * guests_max(self.line_bytes);
        let bids = self.layout.long_line_len() * news_bytes(self.line_bytes) / Note::BYTES;
        self.layout.grid.cell_count() > 1
            && self.upper_bound + opening.inserted > 2 * opening.pairs
            && choosers.saturating_sub(opening.pairs) > guests.min(bids) as u64
    }

    /// How many pairs one exchange can tell of, in the whole grid.
    fn news_pairs(&self) -> u64 {
        (self.layout.short_line_len() * (news_bytes(self.line_bytes_before) / Paired::BYTES)) as u64
    }

    fn table_edges(&self, line_bytes: usize) -> u64 {
        self.layout.long_line_len() as u64 * (line_bytes / Sampled::BYTES) as u64
    }
}
