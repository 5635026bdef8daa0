//! A result's headline figures.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;

/// What `GET /v1/graphs/routes/betweenness` says of one batch, and what the batch cost.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Summary {
    /// How many vertices have an edge, or were inserted by themselves.
    pub vertices: u64,
    /// How many edges the graph has.
    pub edges: u64,
    /// The contract's digest of the edges.
    pub graph_digest: u64,
    /// How many sources, or in a small world pairs, the shortest paths were followed for. If the scores are exact, it is
    /// all vertices.
    pub samples: u64,
    /// With probability `confidence`, every score is within this of the truth. Zero if the scores are exact.
    pub error_bound: f64,
    /// See `error_bound`.
    pub confidence: f64,
    /// How many edges were left after contraction, or zero if the graph was searched as it is.
    pub core_edges: u64,
    /// How many edges contraction looked at for this result, over all cells.
    pub contraction_work: u64,
    /// See [`Summary::method`] and [`Summary::has_all_edges`].
    pub(crate) method: u32,
    /// The lowest bit is [`Summary::is_rough`], and the others are [`Summary::inserted_vertices`].
    pub(crate) details: u32,
}

/// What the result of a graph with demand says besides its [`Summary`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Freight {
    /// Each amount that has a path, times the length of that.
    pub cost: u128,
    /// All amounts together.
    pub demand: u64,
    /// Those that have no path.
    pub unserved: u64,
}

impl Freight {
    /// What [`Summary::encode_with`] wrote after a summary, if it wrote anything.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        bytemuck::try_pod_read_unaligned(bytes.get(size_of::<Summary>()..)?).ok()
    }
}

impl std::ops::Add for Freight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            cost: self.cost + other.cost,
            demand: self.demand + other.demand,
            unserved: self.unserved + other.unserved,
        }
    }
}

/// How the scores were found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// From all shortest paths.
    Exact,
    /// From the paths between sample vertices, on what is left after the others were contracted away.
    Contraction,
    /// From the paths from sample vertices to all others.
    Sources,
    /// From the paths between random pairs.
    Pairs,
}

impl Method {
    /// What clients are told.
    pub fn name(self) -> &'static str {
        ["exact", "contraction", "sources", "pairs"][self as usize]
    }
}

impl Default for Summary {
    /// The empty graph.
    fn default() -> Self {
        Self { confidence: 1.0, ..Self::zeroed() }
    }
}

impl Summary {
    /// Added to the method by a job that has published the score of every edge.
    pub(crate) const HAS_ALL_EDGES: u32 = 1 << 8;

    /// Whether the views have the score of every edge. A job of a format before 17 has left only the ranking.
    pub fn has_all_edges(&self) -> bool {
        self.edges == 0 || self.method & Self::HAS_ALL_EDGES != 0
    }

    /// How the scores were found.
    pub fn method(&self) -> Method {
        [Method::Exact, Method::Contraction, Method::Sources, Method::Pairs][self.method as usize % 4]
    }

    /// Whether `error_bound` is more than half of the best vertex's score, so that the ranking may say little.
    pub fn is_rough(&self) -> bool {
        self.details & 1 != 0
    }

    /// How many vertices were inserted by themselves. Each takes the room of an edge.
    pub fn inserted_vertices(&self) -> u64 {
        (self.details >> 1).into()
    }

    /// The same for any ranking of this result that begins with `best_score`.
    pub fn is_rough_beside(&self, best_score: f64) -> bool {
        self.error_bound > best_score / 2.0
    }

    /// The number of cells beyond which more would not add to the work that was spent on samples, if there is one.
    pub fn useful_cells_max(&self) -> Option<u64> {
        (self.method() != Method::Contraction).then(|| crate::effort::useful_cells_max(self.edges))
    }

    /// The form that an [`Outcome`](roundhouse_rounds::Outcome) carries.
    pub fn encode(&self) -> Bytes {
        Bytes::copy_from_slice(bytemuck::bytes_of(self))
    }

    /// The same for a graph that may have demand.
    pub fn encode_with(&self, freight: Option<Freight>) -> Bytes {
        freight.map_or_else(|| self.encode(), |it| [bytemuck::bytes_of(self), bytemuck::bytes_of(&it)].concat().into())
    }

    /// The summary that [`Summary::encode`] wrote, or `None` if `bytes` are not one.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let own = Freight::decode(bytes).map_or(bytes, |_| &bytes[..size_of::<Self>()]);
        bytemuck::try_pod_read_unaligned(own).ok()
    }
}
