//! The vertices that a cell is the home of: their degrees, and their places in the order.

use std::io;

use bytemuck::{Pod, Zeroable};
use roundhouse_model::Coin;
use roundhouse_rounds::{Loader, Saver};

use crate::fold::fold_runs;
use crate::layout::Layout;
use crate::link::{Link, Record, Rounds};
use crate::place::Place;
use crate::store::{Store, Stored};
use crate::table::{HASHED_SHELVES, Keyed, Table, grow};

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Resident {
    pub id: u64,
    /// Zero once its last edge is deleted.
    pub degree: u32,
    /// It means something only while the cell has regions.
    pub place: Place,
}

impl Keyed for Resident {
    type Key = u64;

    fn key(&self) -> u64 {
        self.id
    }
}

/// What one store has added to the degree of a vertex, and one of the neighbours concerned.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
struct DegreeChange {
    vertex: u64,
    neighbour: u64,
    change: i32,
}

/// A vertex that is new in this job, and one of its neighbours.
#[derive(Clone, Copy)]
pub(crate) struct Newcomer {
    pub vertex: u64,
    neighbour: u64,
}

/// Something that the homes have said about each end of some edges.
pub(crate) struct Ends<T> {
    ids: Vec<u64>,
    answers: Vec<T>,
}

impl<T: Copy> Ends<T> {
    /// What they take for each edge, at most.
    pub const EDGE_BYTES: usize = Self::bytes(2);
    pub const INDEX_BYTES: usize = 2 * size_of::<u32>();

    pub const fn bytes(vertices: usize) -> usize {
        vertices * (size_of::<u64>() + size_of::<T>())
    }

    /// The same as [`Ends::of`] with fewer waits for memory, for [`Ends::INDEX_BYTES`] more for each vertex.
    pub fn indexed(&self, coin: Coin) -> impl Fn(&Stored) -> [T; 2] {
        let mut slots = vec![u32::MAX; 2 * self.ids.len()];
        let count = slots.len();
        let probes = move |id: u64| (coin.below(id, count as u64) as usize..count).chain(0..count);
        for (&id, at) in self.ids.iter().zip(0..) {
            let free = probes(id).find(|&slot| slots[slot] == u32::MAX).expect("half of the slots stay free");
            slots[free] = at;
        }
        move |edge| {
            [edge.a, edge.b].map(|end| {
                let at = probes(end).map(|slot| slots[slot] as usize).find(|&at| self.ids[at] == end);
                self.answers[at.expect("every end was asked about")]
            })
        }
    }

    pub fn of(&self, edge: &Stored) -> [T; 2] {
        [edge.a, edge.b].map(|end| self.answers[self.ids.binary_search(&end).expect("every end was asked about")])
    }
}

pub(crate) struct Directory {
    layout: Layout,
    table: Table<Resident>,
}

impl Directory {
    /// What [`Directory::count_degrees`] takes for each added or removed edge.
    pub const COUNTING_BYTES: usize = 2 * size_of::<DegreeChange>();
    /// What a new vertex brings its home: a resident, as a newcomer, with a question and an answer.
    pub const WELCOME_BYTES: usize = size_of::<Resident>() + size_of::<Newcomer>() + size_of::<Place>() + 2;

    pub fn new(layout: Layout) -> Self {
        Self { layout, table: Table::new(HASHED_SHELVES) }
    }

    pub fn table(&self) -> &Table<Resident> {
        &self.table
    }

    /// Adds a vertex whose degree is known.
    pub fn insert(&mut self, vertex: u64, degree: u32) {
        self.table.entry(self.layout.shelf(vertex), Resident { id: vertex, degree, place: Place::NONE });
    }

    pub fn set_place(&mut self, vertex: u64, place: Place) {
        self.table.get_mut(self.layout.shelf(vertex), vertex).expect("a vertex is known at its home").place = place;
    }

    pub fn get(&self, vertex: u64) -> &Resident {
        self.table.get(self.layout.shelf(vertex), vertex).expect("a vertex is known at its home")
    }

    /// Brings the degrees up to date with all stores. It lists the new vertices in `newcomers`, if that is given.
    pub async fn count_degrees(&mut self, link: &mut Link, store: &Store, mut newcomers: Option<&mut Vec<Newcomer>>) {
        let edges = store.changes().filter(|edge| edge.degree_change() != 0);
        let mut changes = Vec::with_capacity(2 * edges.clone().count());
        for edge in edges {
            let ways = [(edge.a, edge.b), (edge.b, edge.a)];
            changes.extend(ways.map(|(vertex, neighbour)| DegreeChange {
                vertex,
                neighbour,
                change: edge.degree_change(),
            }));
        }
        // One record for each vertex, or a hub's home would hear of every one of its edges.
        changes.sort_unstable_by_key(|record| (record.vertex, record.neighbour));
        fold_runs(&mut changes, |record| record.vertex, |kept, next| kept.change += next.change);
        let (layout, table) = (self.layout, &mut self.table);
        let records = changes.into_iter().map(|record| (layout.home(record.vertex), record));
        link.shuffle(records, |_, DegreeChange { vertex, neighbour, change }| {
            let known = table.len();
            let resident = table.entry(layout.shelf(vertex), Resident { id: vertex, degree: 0, place: Place::NONE });
            resident.degree = resident.degree.checked_add_signed(change).expect("only counted edges are removed");
            if let Some(newcomers) = newcomers.as_mut().filter(|_| table.len() > known) {
                grow(newcomers).push(Newcomer { vertex, neighbour });
            }
        })
        .await;
    }

    /// Gives each newcomer the place of its neighbour, so that a new street joins the region around it.
    pub async fn welcome(&mut self, link: &mut Link, newcomers: Vec<Newcomer>) {
        let layout = self.layout;
        let questions = newcomers.iter().map(|newcomer| (layout.home(newcomer.neighbour), newcomer.neighbour));
        let places = link.ask(questions, |vertex| self.get(vertex).place).await;
        for (Newcomer { vertex, neighbour }, place) in newcomers.into_iter().zip(places) {
            // Two newcomers that know only each other at least agree on a place.
            let place = if place == Place::NONE { Place::at_random(layout.edge_key(vertex, neighbour)) } else { place };
            self.set_place(vertex, place.as_plain());
        }
    }

    /// Asks the homes about the ends of `edges`. Each home has its `answer` for the id of a resident.
    pub fn look_up<'a, 'e, T: Record>(
        &'a self,
        link: &'a mut Link,
        edges: impl Iterator<Item = &'e Stored> + Clone,
        answer: impl Fn(u64) -> T + Send + 'a,
    ) -> Rounds<'a, Ends<T>> {
        let mut ids = Vec::with_capacity(2 * edges.clone().count());
        edges.for_each(|edge| ids.extend([edge.a, edge.b]));
        ids.sort_unstable();
        ids.dedup();
        ids.shrink_to_fit();
        Box::pin(async move {
            let questions = ids.iter().map(|&id| (self.layout.home(id), id));
            let answers = link.ask(questions, answer).await;
            Ends { ids, answers }
        })
    }

    /// Forgets the vertices that have lost their last edge.
    pub fn settle(&mut self) {
        self.table.retain(|resident| resident.degree > 0);
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        self.table.save(saver)
    }

    pub fn load(layout: Layout, loader: &mut Loader) -> io::Result<Self> {
        Ok(Self { layout, table: Table::load(HASHED_SHELVES, loader)? })
    }
}
