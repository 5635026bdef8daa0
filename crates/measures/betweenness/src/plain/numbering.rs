//! Numbers from 0 for the vertices of one job: home after home, each in the order of its directory. Edges are numbered
//! likewise, store after store, from [`EDGE`] on.

use std::ops::Range;

use super::lists::EDGE;
use crate::census::Censuses;
use crate::directory::{Directory, Ends, Resident};
use crate::layout::Layout;
use crate::link::{Link, Rounds};
use crate::store::Store;
use crate::table::HASHED_SHELVES;

pub(super) struct Numbering<'a> {
    layout: Layout,
    directory: &'a Directory,
    /// The first number of each home, and then the count of all.
    home_starts: Vec<u32>,
    /// The same for the edges of each store.
    store_starts: Vec<u32>,
    /// The first number on each shelf of this cell's directory.
    shelf_starts: Vec<u32>,
}

impl<'a> Numbering<'a> {
    pub fn new(layout: Layout, directory: &'a Directory, censuses: &Censuses) -> Self {
        let home_starts: Vec<u32> = censuses.starts(|cell| cell.stored).iter().map(|it| it.vertices as u32).collect();
        let lengths = (0..HASHED_SHELVES).map(|shelf| directory.table().shelf(shelf).count() as u32);
        let advance = |start: &mut u32, length| Some(std::mem::replace(start, *start + length));
        let store_starts = censuses.starts(|cell| cell.stored).iter().map(|it| EDGE + it.edges as u32).collect();
        Self {
            layout,
            directory,
            store_starts,
            shelf_starts: lengths.scan(home_starts[layout.me], advance).collect(),
            home_starts,
        }
    }

    /// The numbers of the vertices that `home` is the home of.
    pub fn of(&self, home: usize) -> Range<usize> {
        self.home_starts[home] as usize..self.home_starts[home + 1] as usize
    }

    /// The number of the first edge of each store.
    pub fn first_edges(&self) -> &[u32] {
        &self.store_starts
    }

    /// The home of a vertex, or the store of an edge.
    #[inline]
    pub fn home(&self, number: u32) -> usize {
        let starts = if number < EDGE { &self.home_starts } else { &self.store_starts };
        starts.partition_point(|&start| start <= number) - 1
    }

    /// This cell's own vertices, in the order of their numbers.
    pub fn residents(&self) -> impl Iterator<Item = &'a Resident> + Send + use<'a> {
        self.directory.table().iter()
    }

    /// Asks the homes for the numbers of all ends in `store`.
    pub fn look_up<'l>(&'l self, link: &'l mut Link, store: &Store) -> Rounds<'l, Ends<u32>> {
        self.directory.look_up(link, store.table().iter(), move |id| self.number(id))
    }

    /// The number of one of this cell's own vertices.
    pub fn number(&self, id: u64) -> u32 {
        let shelf = self.layout.shelf(id);
        self.shelf_starts[shelf]
            + self.directory.table().position(shelf, id).expect("a vertex is known at its home") as u32
    }
}
