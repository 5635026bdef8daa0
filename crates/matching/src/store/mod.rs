//! One cell's share of the graph and of the matching.
//!
//! A pair has no table of its own. It is a flag on its edge, in the cell that holds that edge: the pair's *owner*.
//!
//! Each side has a `table` of records, which gives every vertex a *slot*. The `adjacency` and the `queues` go by slot.

mod adjacency;
mod apply;
mod broken;
mod index;
mod marks;
mod paged;
mod price;
mod queues;
mod state;
mod table;
mod vertices;

use std::io;

use roundhouse_model::CellId;
use roundhouse_rounds::{Loader, Saver};
use serde::{Deserialize, Serialize};

pub use adjacency::{Adjacency, Flag, Link};
use broken::Broken;
pub use index::Index;
use paged::Paged;
pub use price::{Price, Prices};
pub(crate) use state::State;
pub use state::{COLOURS, Colour, Status, Tag};
pub use table::Table;
pub use vertices::Vertices;

use crate::budget::Contents;
use crate::layout::{Layout, Position, Side};
use crate::summary::digest_term;

/// A vertex's number within one side of one cell.
pub type Slot = u32;
/// A slot has 24 bits in a link and in the index.
pub const SLOTS_MAX: Slot = (1 << 24) - 1;
/// How many lookups are begun together: enough that the first has arrived by the time the last is begun.
pub const BUNCH: usize = 32;

/// Moves the next [`BUNCH`] of `items` into the empty `bunch`, and says whether there were any.
#[inline]
pub fn refill<T>(bunch: &mut Vec<T>, items: &mut impl Iterator<Item = T>) -> bool {
    bunch.reserve_exact(BUNCH);
    bunch.extend(items.take(BUNCH));
    !bunch.is_empty()
}

/// A number of edges or pairs, and their digest.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Digested {
    pub count: u64,
    pub digest: u64,
}

impl Digested {
    /// Counts one more or one fewer. Both figures wrap, so this also serves for a difference.
    #[inline]
    pub fn note(&mut self, [left, right]: [u64; 2], present: bool) {
        let sign = if present { 1 } else { u64::MAX };
        self.count = self.count.wrapping_add(sign);
        self.digest = self.digest.wrapping_add(digest_term(left, right).wrapping_mul(sign));
    }
}

pub struct Store {
    pub layout: Layout,
    /// This cell's positions in its row and its column.
    pub here: [Position; 2],
    pub sides: [Vertices; 2],
    pub edges: Digested,
    pub pairs: Digested,
    /// The side that the search's trees are rooted in.
    pub source: Side,
    broken: Paged<Broken>,
}

impl Store {
    pub fn new(layout: Layout, cell: CellId) -> Self {
        let sides = Side::BOTH.map(|side| Vertices::new(layout.coin(side)));
        let (edges, pairs, source, broken) = Default::default();
        Self { layout, here: layout.positions(cell), sides, edges, pairs, source, broken }
    }

    #[inline]
    pub fn ids(&self, slots: [Slot; 2]) -> [u64; 2] {
        [self.sides[0].table.id(slots[0]), self.sides[1].table.id(slots[1])]
    }

    #[inline]
    pub fn states(&self, slots: [Slot; 2]) -> [State; 2] {
        [self.sides[0].table.state(slots[0]), self.sides[1].table.state(slots[1])]
    }

    /// The mate of a vertex, if this cell owns its pair.
    pub fn mate(&self, side: Side, slot: Slot) -> Option<Slot> {
        self.sides[side].adjacency.links(slot).find(|link| link.is(Flag::Paired)).map(|link| link.neighbour())
    }

    /// Makes an edge a pair or an ordinary edge, and says whether there is such an edge.
    pub fn set_paired(&mut self, slots: [Slot; 2], paired: bool) -> bool {
        for side in Side::BOTH {
            let Some(link) = self.sides[side].adjacency.link_mut(slots[side], slots[side.other()]) else {
                return false;
            };
            if link.is(Flag::Paired) == paired {
                return true;
            }
            link.set(Flag::Paired, paired);
            if paired {
                self.sides[side].queues.repriced.set(slots[side]);
            }
        }
        self.pairs.note(self.ids(slots), paired);
        true
    }

    /// Takes the dirty mark off every vertex that has no residual edge to answer for.
    pub fn clean(&mut self) {
        for side in Side::BOTH {
            let (near, far) = side.split(&mut self.sides);
            let is_answered = |other| far.table.state(other).is_matched() || far.queues.dirty.has(other);
            let mut lap = near.queues.dirty.lap();
            while let Some(slot) = near.queues.dirty.next(&mut lap) {
                if near.adjacency.links(slot).all(|link| is_answered(link.neighbour())) {
                    near.queues.dirty.clear(slot);
                }
            }
        }
    }

    /// How many vertex records there is memory for.
    pub fn slots(&self) -> u64 {
        self.sides.iter().map(|side| u64::from(side.table.slots())).sum()
    }

    /// How many of them are in use.
    pub fn records(&self) -> u64 {
        self.slots() - self.sides.iter().map(Vertices::vacancies).sum::<u64>()
    }

    /// What the cell is charged for.
    pub fn contents(&self) -> Contents {
        let sum = |count: fn(&Adjacency) -> u64| self.sides.iter().map(|side| count(&side.adjacency)).sum::<u64>();
        let listed_links = 2 * self.edges.count - sum(Adjacency::lone_count);
        Contents { records: self.slots(), lists: sum(Adjacency::list_count), listed_links }
    }

    /// Whether enough slots are vacant to pay for [`Store::compact`], which visits every edge.
    pub fn is_sparse(&self) -> bool {
        self.slots() - self.records() > self.slots() / 16 + 32
    }

    /// Closes the gaps between two jobs, when no pair is broken.
    pub fn compact(&mut self) {
        assert_eq!(self.broken_count(), 0, "a broken pair names slots");
        Vertices::compact(&mut self.sides);
    }

    /// The ids of the ends of every edge.
    pub fn all_edges(&self) -> impl Iterator<Item = [u64; 2]> {
        let left = &self.sides[Side::Left];
        let edges_of = move |slot| left.adjacency.links(slot).map(move |link| self.ids([slot, link.neighbour()]));
        (0..left.table.slots()).flat_map(edges_of)
    }

    /// Writes the store between two jobs, when no pair is broken.
    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        saver.small(&(self.edges, self.pairs, self.source))?;
        self.sides.iter().try_for_each(|side| side.save(saver))
    }

    /// Reads what [`Store::save`] wrote into this store, which must be new.
    pub fn load(&mut self, loader: &mut Loader) -> io::Result<()> {
        (self.edges, self.pairs, self.source) = loader.small()?;
        self.sides.iter_mut().try_for_each(|side| side.load(loader))
    }
}
