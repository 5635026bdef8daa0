//! One change to a graph.

/// What an update does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Op {
    /// Add an edge, or set its weight.
    Insert,
    /// Remove an edge.
    Delete,
    /// Remove every edge of a left vertex of a bipartite graph.
    DeleteLeft,
    /// Remove every edge of a right vertex of a bipartite graph.
    DeleteRight,
    /// Remove every edge of a vertex of an undirected graph.
    DeleteVertex,
}

impl Op {
    /// Every operation, in the order of their codes.
    pub const ALL: [Op; 5] = [Op::Insert, Op::Delete, Op::DeleteLeft, Op::DeleteRight, Op::DeleteVertex];

    /// Whether it names an edge, and so has a `dst`.
    pub fn is_on_edge(self) -> bool {
        matches!(self, Op::Insert | Op::Delete)
    }
}

/// One change to a graph, with the user's own vertex ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Update {
    /// What it does.
    pub op: Op,
    /// The edge's first (left) end, or the vertex that loses its edges.
    pub src: u64,
    /// The edge's second (right) end; 0 for an operation on a vertex.
    pub dst: u64,
    /// An inserted edge's weight; 1 otherwise.
    pub weight: u32,
}

impl Update {
    /// Adds an edge of weight 1.
    pub fn insert(src: u64, dst: u64) -> Self {
        Self { op: Op::Insert, src, dst, weight: 1 }
    }

    /// Removes an edge.
    pub fn delete(src: u64, dst: u64) -> Self {
        Self { op: Op::Delete, src, dst, weight: 1 }
    }

    /// One of the operations that remove every edge of `vertex`.
    pub fn on_vertex(op: Op, vertex: u64) -> Self {
        Self { op, src: vertex, dst: 0, weight: 1 }
    }
}
