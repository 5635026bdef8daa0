//! The sampled pairs whose search from both ends outgrew its memory.
//!
//! They must not be left out, as they are no random part of the sample. If an island hangs on one long link, they are just
//! the pairs that cross it, and its port gets its whole score from them.
//!
//! A search from one end has no such limit, since it overflows to the disk. It costs as much as hundreds of pairs, though. So
//! if there are many, the first few are finished and stand for all. Every pair is as likely at each draw, so that adds no bias.

use super::lists::EDGE;
use super::meet::UNREACHED;
use super::moments::Shares;
use super::reduced::Reduced;
use super::retained::{Pair, StandIns};
use super::scaling::Scaling;
use super::sources::Search;
use crate::paged::{Access, Memory, Paged, Result, Sequence, VISITS_PER_TRANSFER};
use crate::way::Way;

pub(super) struct Outgrown {
    pairs: Paged<[u32; 2]>,
    count: usize,
}

/// How much work one cell may spend on them.
pub(super) struct Budget {
    pub visits_max: u64,
    /// However long it takes, so many are finished. It is at least 2.
    pub finished_min: u64,
}

impl Outgrown {
    pub fn new(count_max: u64, memory: &Memory) -> Result<Self> {
        Ok(Self { pairs: Paged::new(count_max as usize, Access::Random, memory, 0)?, count: 0 })
    }

    pub fn push(&mut self, ends: [u32; 2]) -> Result<()> {
        *self.pairs.get_mut(self.count)? = ends;
        self.count += 1;
        Ok(())
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Keeps those for which `search` fails again.
    pub fn retry(&mut self, mut search: impl FnMut([u32; 2]) -> Result<bool>) -> Result<()> {
        for at in 0..std::mem::take(&mut self.count) {
            let ends = *self.pairs.get(at)?;
            if !search(ends)? {
                self.push(ends)?;
            }
        }
        Ok(())
    }

    /// Adds their shares, and lists those that it has finished as `searched`.
    pub fn finish(
        mut self,
        graph: Reduced,
        Shares { mut moments, mut edges }: Shares,
        searched: &mut Sequence<Pair>,
        budget: Budget,
        memory: &Memory,
    ) -> Result<(Shares, StandIns)> {
        let first = searched.len() as u64 + 1;
        if self.count == 0 {
            return Ok((Shares { moments, edges }, StandIns { first, weight: 1.0 }));
        }
        moments.refit(0)?;
        let source_visits = graph.source_visits();
        let mut search = Search::adding_to(graph, memory, || Ok(moments))?;
        let mut finish = |at: usize, weight: f64| {
            let [source, target] = *self.pairs.get(at)?;
            let scaling = Scaling::Only { target, weight };
            search.run(source, Way::Forward, scaling)?;
            let distance = search.distance(target, Way::Forward)?.unwrap_or(UNREACHED);
            searched.push_unless_full(Pair { ends: [source, target], distance })?;
            search.credit_hops(source, Way::Forward, scaling, |graph, hop, share| match graph.via(hop)? {
                edge @ EDGE.. => edges.push(edge, share),
                _ => Ok(()),
            })
        };
        // The first shows what one costs. It stands only for itself, so that no pair's weight depends on its own search.
        let before = memory.transfers();
        finish(0, 1.0)?;
        let visits = source_visits + (memory.transfers() - before) * VISITS_PER_TRANSFER;
        let finished = self.count.min((budget.visits_max / visits).max(budget.finished_min) as usize);
        let weight = if finished == self.count { 1.0 } else { (self.count - 1) as f64 / (finished - 1) as f64 };
        (1..finished).try_for_each(|at| finish(at, weight))?;
        Ok((Shares { moments: search.moments, edges }, StandIns { first, weight }))
    }
}
