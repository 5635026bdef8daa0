//! What the summaries of 0.1.0 say of their graphs. A conversion must come to the same.

/// All that a result says of its graph, and that any method must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contents {
    /// How many edges it has.
    pub edges: u64,
    /// The contract's digest of its edges and capacities.
    pub digest: u64,
    /// How many claims.
    pub claims: u64,
}

impl Contents {
    /// Those of a `summary` that 0.1.0 has published, unless it had no such `measure`.
    pub fn of(measure: &str, summary: &[u8]) -> Option<Self> {
        let word = |place: usize| summary.as_chunks().0.get(place).copied().map(u64::from_le_bytes);
        match measure {
            "matching" => Some(Self { edges: word(4)?, digest: word(5)?, claims: word(2)? }),
            "betweenness" => Some(Self { edges: word(1)?, digest: word(2)?, claims: 0 }),
            "degree" => {
                postcard::from_bytes(summary).ok().map(|[_, edges, digest]: [u64; 3]| Self { edges, digest, claims: 0 })
            }
            _ => None,
        }
    }
}
