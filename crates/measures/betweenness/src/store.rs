//! The edges that a cell stores, and how they have changed since the last job.
//!
//! This is the only state that cannot be worked out again. Changes are marked in place, so that deletions, for which no
//! room is reserved, take none.
//!
//! A closed edge stays, with a mark. A demand is stored as one more edge, with another mark, whose weight is its amount.
//! So it is counted, reserved for and numbered like any other, and no search follows either.
//! A vertex that was inserted by itself is stored as a closed loop.

use std::collections::BTreeMap;
use std::io;

use bytemuck::{Pod, Zeroable};
use roundhouse_model::{Op, Update, mix};
use roundhouse_rounds::{Change, Key, Loader, Saver, View};

use crate::layout::Layout;
use crate::table::{HASHED_SHELVES, Keyed, Table};
use crate::way::Ways;

/// The table of the views that has the closed edges, by their ends. A loop is a vertex that was inserted by itself.
pub const CLOSED_TABLE: u8 = 6;
/// The one that has each demand's amount, by its origin and its destination.
pub const DEMAND_TABLE: u8 = 7;

/// The marks of a [`Stored`].
const CHANGED: u8 = 1;
const CLOSED: u8 = 2;
const DEMAND: u8 = 4;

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
    marks: u8,
}

impl Keyed for Stored {
    type Key = (u64, u64, bool);

    fn key(&self) -> Self::Key {
        (self.a, self.b, self.is_demand())
    }
}

impl Stored {
    /// What an insert or a demand sets, in a graph with these `ways`.
    pub fn of(update: &Update, ways: Ways) -> Self {
        if update.op == Op::InsertVertex {
            return Self { a: update.src, b: update.src, weight: 1, marks: CLOSED, ..Self::zeroed() };
        }
        let (is_demand, ends) = (update.op == Op::Demand, [update.src, update.dst]);
        let [a, b] = if is_demand { ends } else { ways.ordered(ends) };
        let marks = (DEMAND * u8::from(is_demand)) | (CLOSED * u8::from(update.is_closed_insert()));
        Self { a, b, weight: update.weight, marks, ..Self::zeroed() }
    }

    /// The update that sets it.
    pub fn update(&self) -> Update {
        match Update::weighted(self.a, self.b, self.weight) {
            _ if self.is_demand() => Update::demand(self.a, self.b, self.weight),
            _ if self.is_vertex() => Update::on_vertex(Op::InsertVertex, self.a),
            insert if self.is_closed() => insert.closed(),
            insert => insert,
        }
    }

    /// Its weight there is its [length](Self::length).
    pub fn road(&self) -> Road {
        Road { ends: [self.a, self.b], weight: self.length() }
    }

    /// Its weight if paths may use it, and else zero.
    #[inline]
    pub fn length(&self) -> u32 {
        if self.marks & (CLOSED | DEMAND) == 0 { self.weight } else { 0 }
    }

    /// Whether it only makes its one end a vertex.
    pub fn is_vertex(&self) -> bool {
        self.a == self.b
    }

    pub fn is_closed(&self) -> bool {
        self.marks & CLOSED != 0
    }

    #[inline]
    pub fn is_demand(&self) -> bool {
        self.marks & DEMAND != 0
    }

    /// What it adds to the contract's digest, unless it is deleted.
    pub fn digest_term(&self) -> u64 {
        let first = if self.is_demand() { !self.a } else { self.a };
        let term = mix(mix(mix(first).wrapping_add(self.b)).wrapping_add(u64::from(self.weight)));
        if self.is_closed() { mix(!term) } else { term }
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
        self.marks & CHANGED != 0
    }

    fn set_weight(&mut self, weight: u32) {
        self.marks |= u8::from(self.weight != weight);
        self.weight = weight;
        self.set_closed(self.is_closed());
    }

    /// A deleted edge is never closed.
    fn set_closed(&mut self, is_closed: bool) {
        if self.is_closed() != (is_closed && self.weight > 0) {
            self.marks = (self.marks ^ CLOSED) | CHANGED;
        }
    }

    /// Whether one of its ends has been deleted since it was inserted. A demand outlasts that.
    fn is_doomed(&self, doomed: &BTreeMap<u64, u16>) -> bool {
        !self.is_demand() && [self.a, self.b].iter().any(|end| doomed.get(end).is_some_and(|&at| at > self.stamp))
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

    /// All that has not been deleted.
    pub fn present(&self) -> impl Iterator<Item = &Stored> {
        self.table.iter().filter(|edge| edge.weight > 0)
    }

    /// The same as roads, for a graph without demand.
    pub fn roads(&self) -> impl Iterator<Item = Road> {
        self.present().map(Stored::road)
    }

    pub fn apply(&mut self, update: Update) {
        let named @ Stored { a, b, .. } = Stored::of(&update, self.layout.ways);
        let (shelf, key) = (self.layout.shelf(self.layout.edge_key(a, b)), named.key());
        match update.op {
            Op::Demand if !self.layout.has_demand => {}
            Op::Insert | Op::Delete | Op::Close | Op::Open | Op::Demand if a == b => {}
            Op::Insert | Op::InsertVertex | Op::Demand if named.weight > 0 => {
                let edge = self.table.entry(shelf, Stored { weight: 0, ..named });
                let stays_closed = edge.is_closed() && !edge.is_doomed(&self.doomed);
                edge.set_weight(named.weight);
                edge.set_closed(stays_closed || named.is_closed());
                edge.stamp = self.deletions;
            }
            Op::Delete | Op::Demand => self.table.get_mut(shelf, key).into_iter().for_each(|edge| edge.set_weight(0)),
            Op::Close | Op::Open => {
                self.table.get_mut(shelf, key).into_iter().for_each(|edge| edge.set_closed(update.op == Op::Close));
            }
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
            if edge.is_doomed(&doomed) {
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
            digest: if edge.weight > 0 { edge.digest_term() } else { 0 },
            added: u64::from(edge.degree_change() > 0),
            removed: u64::from(edge.degree_change() < 0),
            changed: u64::from(edge.has_changed()),
            lightest: if edge.weight > 0 { edge.weight.into() } else { u64::MAX },
        };
        self.table.iter().fold(Tally::default(), |sum, edge| sum + tally(edge))
    }

    /// The edges that have changed since the last [`Store::settle`], deleted ones included.
    pub fn changes(&self) -> impl Iterator<Item = &Stored> + Clone {
        self.table.iter().filter(|edge| edge.has_changed())
    }

    /// Writes the closed edges and the demand to `view` anew, if they may have changed. A what-if reads them there.
    pub fn publish_marks(&self, view: &mut dyn View) {
        for (table, is_demand) in [(CLOSED_TABLE, false), (DEMAND_TABLE, true)] {
            if self.changes().any(|edge| edge.is_demand() == is_demand) {
                view.clear(table);
                for edge in self.present().filter(|edge| if is_demand { edge.is_demand() } else { edge.is_closed() }) {
                    let key = Key { table, id: edge.a, second: edge.b };
                    view.record(Change { key, old: None, new: Some(edge.weight.into()) });
                }
            }
        }
    }

    /// Forgets the changes, and the deleted edges with them.
    pub fn settle(&mut self) {
        self.table.retain(|edge| {
            (edge.was_present, edge.marks) = (1, edge.marks & !CHANGED);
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
