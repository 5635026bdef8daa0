//! What the cells tell each other of their shares, so that all choose the same way to search and can budget for it.

use bytemuck::{Pod, Zeroable};

use crate::room::Shape;

/// How much of a graph one cell has.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Part {
    pub vertices: u64,
    pub edges: u64,
}

impl Part {
    pub fn size(self) -> usize {
        (self.vertices + self.edges) as usize
    }
}

/// What a cell has, once the directory is up to date.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Census {
    pub stored: Part,
    pub held_bytes: u64,
    /// The most edges that one of its vertices has.
    pub degree_max: u64,
    /// How many edges its hubs have together.
    pub hub_degrees: u64,
    /// Its part of the core, and what that took. All zero if it has no regions, or they did not contract in their room.
    pub core: Part,
    pub is_contracted: u64,
    pub expansion_bytes: u64,
    pub mass_max: u64,
    pub work: u64,
}

/// What all cells have.
pub(crate) struct Censuses(pub Vec<Census>);

impl Censuses {
    pub fn sum(&self, figure: fn(&Census) -> u64) -> u64 {
        self.0.iter().map(figure).sum()
    }

    pub fn max(&self, figure: fn(&Census) -> u64) -> usize {
        self.0.iter().map(figure).max().unwrap_or(0) as usize
    }

    /// Where each cell's part begins if they are laid end to end, and where the last one ends.
    pub fn starts(&self, part: fn(&Census) -> Part) -> Vec<Part> {
        let ends = self.0.iter().map(part).scan(Part::default(), |end, part| {
            *end = Part { vertices: end.vertices + part.vertices, edges: end.edges + part.edges };
            Some(*end)
        });
        std::iter::once(Part::default()).chain(ends).collect()
    }

    /// The size of the core, if all cells have contracted.
    pub fn core(&self) -> Option<Part> {
        self.starts(|cell| cell.core).pop().filter(|_| self.0.iter().all(|cell| cell.is_contracted == 1))
    }

    pub fn vertices(&self) -> u64 {
        self.sum(|cell| cell.stored.vertices)
    }

    pub fn shape(&self) -> Shape {
        let load_bytes_max = self.max(|cell| Shape::load_bytes(cell.stored.edges, cell.stored.vertices)) as u64;
        Shape { vertices: self.vertices(), edges: self.sum(|cell| cell.stored.edges), load_bytes_max }
    }
}
