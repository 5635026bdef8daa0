//! The edges that a cell stores, and how they have changed since the last job.
//!
//! This is the only state that cannot be worked out again. Changes are marked in place, so that deletions, for which no
//! room is reserved, take none.

use std::collections::BTreeMap;
use std::io;

use bytemuck::{Pod, Zeroable};
use roundhouse_model::{Op, Update, mix};
use roundhouse_rounds::{Loader, Saver};

use crate::layout::Layout;
use crate::table::{HASHED_SHELVES, Keyed, Table};

/// An edge. Unless it is directed, the lower id comes first.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(crate) struct Road {
    pub ends: [u64; 2],
    pub weight: u32,
}

impl Keyed for Road {
    type Key = [u64; 2];

    fn key(&self) -> [u64; 2] {
        self.ends
    }
}

/// The same in a store, with what has happened to it.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Stored {
    pub a: u64,
    pub b: u64,
    /// Zero once it is deleted.
    pub weight: u32,
    /// How many vertex deletions were waiting when it was last inserted. It survives those.
    stamp: u16,
    was_present: u8,
    changed: u8,
}

impl Keyed for Stored {
    type Key = (u64, u64);

    fn key(&self) -> (u64, u64) {
        (self.a, self.b)
    }
}

impl Stored {
    pub fn road(&self) -> Road {
        Road { ends: [self.a, self.b], weight: self.weight }
    }

    /// What the changes since the last job have added to the degree of each end.
    pub fn degree_change(&self) -> i32 {
        i32::from(self.weight > 0) - i32::from(self.was_present)
    }

    /// Whether the last job did not have it.
    pub fn is_new(&self) -> bool {
        self.was_present == 0
    }

    pub fn has_changed(&self) -> bool {
        self.changed == 1
    }

    fn set_weight(&mut self, weight: u32) {
        self.changed |= u8::from(self.weight != weight);
        self.weight = weight;
    }
}

/// What one store holds, or several together.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Tally {
    pub edges: u64,
    pub digest: u64,
    pub added: u64,
    pub removed: u64,
    /// The added, the removed, and those with another weight.
    pub changed: u64,
    /// The least weight.
    pub lightest: u64,
}

impl Default for Tally {
    fn default() -> Self {
        Self { lightest: u64::MAX, ..Self::zeroed() }
    }
}

impl std::ops::Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            edges: self.edges + other.edges,
            digest: self.digest.wrapping_add(other.digest),
            added: self.added + other.added,
            removed: self.removed + other.removed,
            changed: self.changed + other.changed,
            lightest: self.lightest.min(other.lightest),
        }
    }
}

pub(crate) struct Store {
    layout: Layout,
    table: Table<Stored>,
    /// Deleted vertices whose edges are still to be found, each with the number of its latest deletion.
    doomed: BTreeMap<u64, u16>,
    deletions: u16,
}

impl Store {
    /// There is no index by vertex, so this many deletions of vertices share one scan.
    const DELETIONS_PER_SCAN: u16 = 1_500;

    pub fn new(layout: Layout) -> Self {
        Self { layout, table: Table::new(HASHED_SHELVES), doomed: BTreeMap::new(), deletions: 0 }
    }

    pub fn table(&self) -> &Table<Stored> {
        &self.table
    }

    /// The edges that have not been deleted.
    pub fn roads(&self) -> impl Iterator<Item = Road> {
        self.table.iter().filter(|edge| edge.weight > 0).map(Stored::road)
    }

    pub fn apply(&mut self, update: Update) {
        let [a, b] = self.layout.ways.ordered([update.src, update.dst]);
        let shelf = self.layout.shelf(self.layout.edge_key(a, b));
        match update.op {
            Op::Insert if a != b && update.weight > 0 => {
                let edge = self.table.entry(shelf, Stored { a, b, ..Stored::zeroed() });
                edge.set_weight(update.weight);
                edge.stamp = self.deletions;
            }
            Op::Delete => self.table.get_mut(shelf, (a, b)).into_iter().for_each(|edge| edge.set_weight(0)),
            Op::DeleteVertex => {
                self.deletions += 1;
                self.doomed.insert(update.src, self.deletions);
                if self.deletions == Self::DELETIONS_PER_SCAN {
                    self.delete_doomed();
                }
            }
            // The gateway refuses all else.
            _ => {}
        }
    }

    fn delete_doomed(&mut self) {
        let doomed = std::mem::take(&mut self.doomed);
        for edge in self.table.iter_mut() {
            if [edge.a, edge.b].iter().any(|end| doomed.get(end).is_some_and(|&number| number > edge.stamp)) {
                edge.set_weight(0);
            }
            edge.stamp = 0;
        }
        self.deletions = 0;
    }

    /// Carries out the deletions of vertices that are waiting.
    pub fn finish_deletions(&mut self) {
        if self.deletions > 0 {
            self.delete_doomed();
        }
    }

    /// Ends the updates of a job.
    pub fn close(&mut self) -> Tally {
        self.finish_deletions();
        self.table.retain(|edge| edge.weight > 0 || edge.was_present == 1);
        let tally = |edge: &Stored| Tally {
            edges: u64::from(edge.weight > 0),
            digest: if edge.weight > 0 { digest_term([edge.a, edge.b], edge.weight) } else { 0 },
            added: u64::from(edge.degree_change() > 0),
            removed: u64::from(edge.degree_change() < 0),
            changed: u64::from(edge.changed),
            lightest: if edge.weight > 0 { edge.weight.into() } else { u64::MAX },
        };
        self.table.iter().fold(Tally::default(), |sum, edge| sum + tally(edge))
    }

    /// The edges that have changed since the last [`Store::settle`], deleted ones included.
    pub fn changes(&self) -> impl Iterator<Item = &Stored> + Clone {
        self.table.iter().filter(|edge| edge.has_changed())
    }

    /// Forgets the changes, and the deleted edges with them.
    pub fn settle(&mut self) {
        self.table.retain(|edge| {
            (edge.was_present, edge.changed) = (1, 0);
            edge.weight > 0
        });
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        self.table.save(saver)
    }

    pub fn load(layout: Layout, loader: &mut Loader) -> io::Result<Self> {
        Ok(Self { table: Table::load(HASHED_SHELVES, loader)?, ..Self::new(layout) })
    }
}

/// What one edge adds to the contract's digest.
pub(crate) fn digest_term([a, b]: [u64; 2], weight: u32) -> u64 {
    mix(mix(mix(a).wrapping_add(b)).wrapping_add(u64::from(weight)))
}
