//! An edge that stands for the shortest paths through contracted vertices.

use bytemuck::{Pod, Zeroable};

use crate::count::Count;

/// The shortest paths between two vertices that pass only through eliminated ones. An edge is a shortcut too.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(crate) struct Shortcut {
    pub ends: [u64; 2],
    pub length: u64,
    pub count: Count,
}

impl Shortcut {
    pub fn of_edge(a: u64, b: u64, weight: u32) -> Self {
        Self { ends: [a, b], length: u64::from(weight), count: Count::ONE }
    }
}
