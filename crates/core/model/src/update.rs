//! One change to a graph.

use std::fmt;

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
    /// Set how many pairs the right vertex `src` may be in.
    Capacity,
    /// Ask that `owner` hold an edge as a pair. The batch's result says whether that was granted.
    Claim,
    /// End a claim, if `owner` holds it.
    Release,
    /// Say that an edge is in the matching. Only the engine makes these, to move a result to other cells.
    Pair,
    /// The same for a pair that `owner` holds, whatever the capacity.
    ClaimedPair,
}

impl Op {
    /// Every operation, in the order of their codes.
    pub const ALL: [Op; 10] = [
        Op::Insert,
        Op::Delete,
        Op::DeleteLeft,
        Op::DeleteRight,
        Op::DeleteVertex,
        Op::Capacity,
        Op::Claim,
        Op::Release,
        Op::Pair,
        Op::ClaimedPair,
    ];

    /// Whether it names an edge, and so has a `dst`.
    #[inline]
    pub fn is_on_edge(self) -> bool {
        !matches!(self, Op::DeleteLeft | Op::DeleteRight | Op::DeleteVertex | Op::Capacity)
    }

    /// What a request calls it.
    pub fn name(self) -> &'static str {
        match self {
            Op::Insert => "insert",
            Op::Delete => "delete",
            Op::DeleteLeft => "delete_left",
            Op::DeleteRight => "delete_right",
            Op::DeleteVertex => "delete_vertex",
            Op::Capacity => "capacity",
            Op::Claim => "claim",
            Op::Release => "release",
            Op::Pair => "pair",
            Op::ClaimedPair => "claimed_pair",
        }
    }
}

/// One change to a graph, with the user's own vertex ids. It displays as its line of CSV.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Update {
    /// What it does.
    pub op: Op,
    /// The edge's first (left) end, or the vertex that the operation is on.
    pub src: u64,
    /// The edge's second (right) end; 0 for an operation on a vertex.
    pub dst: u64,
    /// An inserted edge's weight, or the capacity that is set; 1 otherwise.
    pub weight: u32,
    /// Whose claim it is; 0 if it is about no claim.
    pub owner: u64,
}

impl Update {
    /// The most pairs that a right vertex can be allowed.
    pub const CAPACITY_MAX: u32 = 1_000_000;

    /// Adds an edge of weight 1.
    pub const fn insert(src: u64, dst: u64) -> Self {
        Self::weighted(src, dst, 1)
    }

    /// Adds an edge, or sets its weight.
    pub const fn weighted(src: u64, dst: u64, weight: u32) -> Self {
        Self { op: Op::Insert, src, dst, weight, owner: 0 }
    }

    /// Removes an edge.
    pub const fn delete(src: u64, dst: u64) -> Self {
        Self { op: Op::Delete, ..Self::insert(src, dst) }
    }

    /// One of the operations that remove every edge of `vertex`.
    pub const fn on_vertex(op: Op, vertex: u64) -> Self {
        Self { op, ..Self::insert(vertex, 0) }
    }

    /// Lets `right` be in up to `capacity` pairs.
    pub const fn capacity(right: u64, capacity: u32) -> Self {
        Self { weight: capacity, ..Self::on_vertex(Op::Capacity, right) }
    }

    /// Asks that `owner` hold a pair.
    pub const fn claim(left: u64, right: u64, owner: u64) -> Self {
        Self { op: Op::Claim, owner, ..Self::insert(left, right) }
    }

    /// Ends `owner`'s claim on a pair.
    pub const fn release(left: u64, right: u64, owner: u64) -> Self {
        Self { op: Op::Release, owner, ..Self::insert(left, right) }
    }

    /// Says that an edge is in the matching.
    pub const fn pair(left: u64, right: u64) -> Self {
        Self { op: Op::Pair, ..Self::insert(left, right) }
    }

    /// Says that an edge is in the matching, and that `owner` holds it.
    pub const fn claimed_pair(left: u64, right: u64, owner: u64) -> Self {
        Self { op: Op::ClaimedPair, owner, ..Self::insert(left, right) }
    }

    /// The numbers that follow the operation's name in its line of CSV.
    #[inline]
    pub fn fields(&self) -> impl Iterator<Item = u64> + use<> {
        let last = match self.op {
            Op::Insert if self.weight != 1 => Some(self.weight.into()),
            Op::Capacity => Some(self.weight.into()),
            Op::Claim | Op::Release | Op::ClaimedPair => Some(self.owner),
            _ => None,
        };
        [Some(self.src), self.op.is_on_edge().then_some(self.dst), last].into_iter().flatten()
    }
}

impl fmt::Display for Update {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.op.name())?;
        self.fields().try_for_each(|field| write!(f, ",{field}"))
    }
}
