//! Bringing the last job's pairs up to date, by searching again only those that a batch can have affected.
//!
//! One cell, the *solver*, gathers the *union* of the old graph and the new, in which a changed edge has both its weights.
//! It finds each vertex's distance to the nearest change ([`nearness`]). A pair whose ends are together farther from the
//! changes than from each other has the same shortest paths as before. The others are *stale*, and are searched in the union.
//! The few whose paths then cross a changed edge are searched in the old graph, to take their shares back, and in the new.
//! So no path is stored, and the sums are those that a search of all pairs in the new graph would give.
//!
//! It runs before the store and the directory forget what was deleted, so the job's numbering is that of the union.

mod changes;
mod nearness;

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use roundhouse_rounds::Scratch;

use self::changes::{Changes, Version};
use self::nearness::Nearness;
use super::lists::Lists;
use super::meet::Meeting;
use super::moments::Shares;
use super::pairs::VISITS_PER_STEP;
use super::reduced::Reduced;
use super::retained::{Pair, Retained, StandIns};
use super::{LISTED_BYTES_PER_EDGE, Plain};
use crate::allowance::Allowance;
use crate::directory::Newcomer;
use crate::link::Link;
use crate::paged::{Access, Memory, Paged, Result, Sequence, VISITS_PER_TRANSFER};

/// What a revision takes on every cell for each changed edge of the graph.
pub(crate) const CHANGE_BYTES: usize = Changes::EDGE_BYTES;
/// All other cells wait for the solver, so it takes on the pairs and the work of so many at most, and half of all pairs.
const CELLS_OF_STALE_PAIRS_MAX: usize = 2;

/// A pair that is searched again, and its place among those of the cell that drew it.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Stale {
    cell: u32,
    index: u32,
    old_ends: [u32; 2],
    new: Pair,
}

/// The union as the solver has it. It has kept all ends of changed edges.
struct Union {
    graph: Reduced,
    /// The job's number for each number of the graph, and the other way round.
    job_numbers: Paged<u32>,
    graph_numbers: Paged<u32>,
}

impl Union {
    fn new(lists: Lists, changes: &Changes, memory: &Memory) -> Result<Self> {
        let (mut graph, mut job_numbers) = Reduced::new(lists, false, changes.ends(), memory)?;
        graph.fringe.refit(5)?;
        graph.kept.refit(10)?;
        let mut graph_numbers = Paged::new(job_numbers.len(), Access::Random, memory, 3)?;
        for vertex in 0..job_numbers.len() {
            *graph_numbers.get_mut(*job_numbers.get(vertex)? as usize)? = vertex as u32;
        }
        Ok(Self { graph, job_numbers, graph_numbers })
    }

    /// The graph's numbers for two of the job's.
    fn ends(&mut self, [a, b]: [u32; 2]) -> Result<[u32; 2]> {
        Ok([*self.graph_numbers.get(a as usize)?, *self.graph_numbers.get(b as usize)?])
    }
}

impl Plain<'_> {
    /// Makes `retained` true of the new graph, in which this cell is the home of the `newcomers`.
    ///
    /// All cells give up if too many pairs are stale, if they take too long, or if the search of one outgrows its memory.
    pub async fn revise(
        &self,
        link: &mut Link,
        allowance: Allowance,
        scratch: Arc<dyn Scratch>,
        mut retained: Retained,
        newcomers: Vec<Newcomer>,
    ) -> Result<Option<Retained>> {
        // The first cell has the rankings to hold.
        let (memory, solver) = (Memory::new(scratch, allowance.free_bytes()), link.cells - 1);
        let ends = self.number_ends(link, allowance).await;
        let changes = Changes::exchange(self, link, &ends, &mut retained, newcomers).await;
        let union = self.gather(link, allowance, &memory, ends, solver..link.cells, changes.old_edges()).await?;
        let mut union = (link.me == solver).then(|| Union::new(union, &changes, &memory)).transpose()?;
        let window_bytes = allowance.free_bytes() / 4;
        let mut stale = self.find_stale(link, window_bytes, &memory, union.as_mut(), &changes, &retained).await?;

        let count = retained.drawn.samples() as usize;
        let shares = match &mut union {
            _ if stale.len() > (count * CELLS_OF_STALE_PAIRS_MAX / link.cells).min(count / 2) => None,
            _ if stale.is_full() => None,
            Some(union) => self.search_stale(union, &changes, &mut stale, &link.notices(), &memory)?,
            None => Some(Shares::new(0, 0, &memory, 0)?),
        };
        let numbers = union.map(|union| union.job_numbers);
        link.post(u8::from(shares.is_some()));
        let (mut outcome, stale) = (Ok(()), stale.into_records().take(if shares.is_some() { usize::MAX } else { 0 }));
        let stale = stale.map_while(|stale| stale.map_err(|error| outcome = Err(error)).ok());
        link.shuffle(stale.map(|it| (it.cell as usize, it)), |_, it| retained.pairs[it.index as usize] = it.new).await;
        outcome?;
        let Some(shares) = shares.filter(|_| link.notices::<u8>()[solver] == 1) else { return Ok(None) };
        retained.sums.add(self, link, allowance, &memory, shares, numbers).await?;
        retained.sums.clear_residues();
        changes.forget_deleted(self, &mut retained);
        Ok(Some(retained))
    }

    /// Sends all pairs to the solver, which has the `union` and keeps the stale ones. The notices are the cells' [`StandIns`].
    async fn find_stale(
        &self,
        link: &mut Link,
        window_bytes: usize,
        memory: &Memory,
        union: Option<&mut Union>,
        changes: &Changes,
        retained: &Retained,
    ) -> Result<Sequence<Stale>> {
        let nearness = union.map(|union| Nearness::new(union, changes, memory)).transpose()?;
        let _inbox = memory.lease(window_bytes, 100);
        let mut nearness = nearness.map(Nearness::cached).transpose()?;
        let disk_bytes = self.edges * LISTED_BYTES_PER_EDGE;
        let mut stale = Sequence::within(retained.drawn.samples() as usize, disk_bytes, memory, 20)?;
        let mut outcome = Ok(());
        let (solver, mut counts) = (link.cells - 1, vec![0; link.cells]);
        let mut sift = |cell: usize, old: Pair| {
            let index = counts[cell];
            counts[cell] += 1;
            let ends = changes.redraw(old.ends, self.coin.with(cell as u64).with(index.into()), self.vertices);
            if ends != old.ends || nearness.as_mut().expect("only the solver gets pairs").may_affect(old)? {
                stale.push_unless_full(Stale {
                    cell: cell as u32,
                    index,
                    old_ends: old.ends,
                    new: Pair { ends, ..old },
                })?;
            }
            Ok(())
        };
        link.set_window(window_bytes);
        link.post(retained.stand_ins);
        let pairs = retained.pairs.iter().map(|&pair| (solver, pair));
        link.shuffle(pairs, |cell, pair| outcome = outcome.and_then(|()| sift(cell, pair))).await;
        outcome.map(|()| stale)
    }

    /// Leaves in `stale` those that have really changed, with their new distances. Returns their new shares less their old,
    /// unless they took too long or a search outgrew its memory.
    fn search_stale(
        &self,
        union: &mut Union,
        changes: &Changes,
        stale: &mut Sequence<Stale>,
        stand_ins: &[StandIns],
        memory: &Memory,
    ) -> Result<Option<Shares>> {
        let mut meeting =
            Meeting::new(memory, changes.edges().map(|edge| edge.lightest()).fold(self.lightest, u32::min));
        let mut shares = Shares::new(self.vertices, self.edges, memory, 20)?;
        union.graph.kept.refit(100)?;
        // The number of pairs was chosen for the graph as it was, and one new edge can make each a thousand times dearer.
        let spent = |meeting: &Meeting| meeting.steps * VISITS_PER_STEP + memory.transfers() * VISITS_PER_TRANSFER;
        let visits = self.layout.effort.visits_on_pairs(self.whole(&union.graph), self.layout.cells as u64);
        let spent_max = spent(&meeting) + visits * CELLS_OF_STALE_PAIRS_MAX as u64;
        stale.retain(|&Stale { old_ends, new, .. }| {
            memory.ensure_wanted()?;
            if spent(&meeting) > spent_max {
                return Ok(true);
            }
            let ends = union.ends(old_ends)?;
            let mut has_changed = new.ends != old_ends || !meeting.run(&mut union.graph, ends)?;
            if !has_changed {
                meeting.credit(&mut union.graph, |number, _| {
                    has_changed |= changes.has_edge(number);
                    Ok(())
                })?;
            }
            Ok(has_changed)
        })?;
        let hops = changes.hops(union)?;
        for version in [Version::Old, Version::New] {
            hops.iter().try_for_each(|hop| hop.show(version, &mut union.graph.kept))?;
            for at in 0..stale.len() {
                memory.ensure_wanted()?;
                let Stale { cell, index, old_ends, new } = stale.get_mut(at)?;
                let weight = stand_ins[*cell as usize].weight_of(*index);
                let (ends, weight) = if version == Version::Old { (*old_ends, -weight) } else { (new.ends, weight) };
                let ends = union.ends(ends)?;
                if spent(&meeting) > spent_max || !meeting.run(&mut union.graph, ends)? {
                    return Ok(None);
                }
                new.distance = meeting.distance();
                meeting.credit(&mut union.graph, |number, share| shares.note(number, weight * share))?;
            }
        }
        Ok(Some(shares))
    }
}

#[cfg(test)]
mod tests;
