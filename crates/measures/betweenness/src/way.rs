//! The two ways in which a search can follow edges.

/// Along the edges, or against them. In an undirected graph the two are the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    Forward,
    Backward,
}

impl Way {
    pub const BOTH: [Self; 2] = [Self::Forward, Self::Backward];

    pub fn opposite(self) -> Self {
        Self::BOTH[1 - self as usize]
    }
}

/// Whether a graph tells the ways apart. Each vertex has a list of hops for each way that it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ways {
    Undirected,
    Directed,
}

impl Ways {
    #[inline(always)]
    pub fn is_directed(self) -> bool {
        self == Self::Directed
    }

    #[inline(always)]
    pub fn count(self) -> usize {
        1 + self as usize
    }

    pub fn each(self) -> impl Iterator<Item = Way> {
        Way::BOTH.into_iter().take(self.count())
    }

    /// The number of the list that has the hops of `vertex` in one `way`.
    #[inline(always)]
    pub fn list(self, vertex: usize, way: Way) -> usize {
        vertex << self as usize | way as usize & self as usize
    }

    /// The ends of an edge in the order in which they are kept.
    #[inline]
    pub fn ordered<T: Ord + Copy>(self, [a, b]: [T; 2]) -> [T; 2] {
        if self.is_directed() { [a, b] } else { [a.min(b), a.max(b)] }
    }
}
