//! Picks a vertex's heaviest edges, in bounded memory, from a stream in which edges are added and taken away. No I/O.
//!
//! The edges at a batch are the live ones, plus the old side of every later change, less its new side. Those come in any
//! order, and may be millions. So a *pass* keeps the sums of only the heaviest few. If too many of those cancel out,
//! another pass goes on from where that one stopped. It may see a later live state, since the sum is the same.

use roundhouse_rounds::Neighbour;

/// The first pass keeps this many more than are wanted, which is nearly always enough.
const SPARE_COUNT: usize = 1 << 10;
/// What a further pass keeps. It takes 1 MiB.
const WIDE_COUNT: usize = 48 << 10;

/// One cell's edges of one vertex.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Found {
    /// How many there are.
    pub degree: u64,
    /// The heaviest, in order.
    pub neighbours: Vec<Neighbour>,
}

/// A search for them, during one of its passes.
pub struct Heaviest {
    limit: usize,
    found: Vec<Neighbour>,
    degree: i64,
    /// Earlier passes have dealt with everything through this.
    done_through: Option<Neighbour>,
    /// This pass has had to drop what comes after this.
    kept_through: Option<Neighbour>,
    kept_max: usize,
    /// An id, a weight, and how often that edge was added less how often it was taken away.
    sums: Vec<(u64, u32, i32)>,
}

impl Heaviest {
    /// The first pass of a search for up to `limit` edges.
    pub fn new(limit: usize) -> Self {
        let (found, sums) = Default::default();
        Self { limit, found, degree: 0, done_through: None, kept_through: None, kept_max: limit + SPARE_COUNT, sums }
    }

    /// The same search among the edges that come after the `last`. The degree is still that of all.
    #[must_use]
    pub fn after(self, last: Option<Neighbour>) -> Self {
        Self { done_through: last, ..self }
    }

    /// Adds an edge with a `count` of 1, or takes it away with -1. One of weight 0 is no edge.
    #[inline]
    pub fn count(&mut self, edge: Neighbour, count: i32) {
        if edge.weight == 0 {
            return;
        }
        self.degree += i64::from(count);
        if self.kept_through.is_none_or(|last| edge <= last) && Some(edge) > self.done_through {
            self.sums.push((edge.id, edge.weight, count));
            if self.sums.len() == self.kept_max + self.kept_max / 3 {
                self.add_up();
            }
        }
    }

    /// Ends the pass with the answer, or else with the next pass, which must be given all edges again.
    pub fn finish(mut self) -> Result<Found, Self> {
        self.add_up();
        let standing = self.sums.iter().map(|&(id, weight, _)| Neighbour { id, weight });
        self.found.extend(standing.take(self.limit - self.found.len()));
        let degree = self.degree as u64;
        if self.kept_through.is_none() || self.found.len() as u64 == degree.min(self.limit as u64) {
            return Ok(Found { degree, neighbours: self.found });
        }
        Err(Self { found: self.found, done_through: self.kept_through, kept_max: WIDE_COUNT, ..Self::new(self.limit) })
    }

    fn add_up(&mut self) {
        let edge = |&(id, weight, _): &(u64, u32, i32)| Neighbour { id, weight };
        self.sums.sort_unstable_by_key(edge);
        self.sums.dedup_by(|later, first| (edge(later) == edge(first)).then(|| first.2 += later.2).is_some());
        self.sums.retain(|&(.., count)| count != 0);
        if self.sums.len() > self.kept_max {
            self.sums.truncate(self.kept_max);
            self.kept_through = self.sums.last().map(edge);
        }
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_model::mix;

    use super::*;

    #[test]
    fn the_heaviest_edges_are_found_behind_many_heavier_ones_that_cancel_out() {
        let standing = Vec::from_iter((0..3_000).map(|id| Neighbour { id: mix(id), weight: 1 + id as u32 % 3 }));
        let passing = || (3_000..120_000).map(|id| Neighbour { id: mix(id), weight: 2 + id as u32 % 3 });
        for limit in [0, 100, 2_500, 10_000] {
            let (mut search, mut passes) = (Err(Heaviest::new(limit)), 0);
            while let Err(mut pass) = search {
                standing.iter().copied().chain(passing()).for_each(|edge| pass.count(edge, 1));
                passing().for_each(|edge| pass.count(edge, -1));
                assert!(pass.sums.capacity() * size_of::<(u64, u32, i32)>() <= 1 << 20);
                (search, passes) = (pass.finish(), passes + 1);
            }
            let mut expected = standing.clone();
            expected.sort_by_key(|edge| (!edge.weight, edge.id));
            expected.truncate(limit);
            assert_eq!(search.ok(), Some(Found { degree: 3_000, neighbours: expected }));
            assert!(passes <= 4 && (passes > 1) == (limit > 0), "{passes} passes");
        }
    }
}
