//! The edges and pairs that stand after a cell's old jobs.
//!
//! A tree takes several times the memory for an edge that the cell has reserved. So the updates wait on the disk, and are
//! read in several passes, each for a share of the edges.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use roundhouse_environment::Disk;
use roundhouse_model::{Op, Update, mix};
use roundhouse_store::{Runs, RunsBuilder};

use crate::Judge;
use crate::edge_map::EdgeMap;

/// What an edge takes in an [`EdgeMap`] whose nodes are half full.
const MAPPED_EDGE_BYTES: u64 = 80;
/// The least that 0.1.0 reserved for an edge. This bounds how many a cell can have had at once.
const RESERVED_EDGE_BYTES: u64 = 10;

/// A cell's checkpoint and its jobs since, as updates in their order.
pub struct Replay {
    disk: Arc<dyn Disk>,
    is_bipartite: bool,
    updates: RunsBuilder,
    /// The runs of each job.
    jobs: Vec<Range<usize>>,
    /// The inserts and pairs.
    entry_count: u64,
    claim_count: usize,
}

impl Replay {
    /// That of an empty cell.
    pub fn new(disk: Arc<dyn Disk>, is_bipartite: bool) -> io::Result<Self> {
        let updates = RunsBuilder::new(&*disk)?;
        Ok(Self { disk, is_bipartite, updates, jobs: Vec::new(), entry_count: 0, claim_count: 0 })
    }

    /// Adds the next update of a checkpoint, an export or a job.
    pub fn push(&mut self, mut update: Update) -> io::Result<()> {
        if !self.is_bipartite && update.op.is_on_edge() && update.dst < update.src {
            (update.src, update.dst) = (update.dst, update.src);
        }
        self.entry_count += u64::from(matches!(update.op, Op::Insert | Op::Pair));
        self.claim_count += usize::from(update.op == Op::Claim);
        self.updates.push(update)
    }

    /// Ends a job, whose claims are judged after all its other updates. The checkpoint or export counts as the first.
    pub fn end_job(&mut self) -> io::Result<()> {
        let start = self.jobs.last().map_or(0, |job| job.end);
        self.jobs.push(start..self.updates.end_run()?);
        Ok(())
    }

    /// Works out all but the claims, in half of the `room_bytes` that the cell had.
    pub fn settle(mut self, room_bytes: u64) -> io::Result<Judge> {
        self.end_job()?;
        let (updates, mut outcome) = (self.updates.finish()?, RunsBuilder::new(&*self.disk)?);
        let all_bytes = self.entry_count.min(room_bytes / RESERVED_EDGE_BYTES) * MAPPED_EDGE_BYTES;
        let (pass_count, mut has_edge) = (1 + 2 * all_bytes / room_bytes.max(1), vec![false; self.claim_count]);
        for pass in 0..pass_count {
            let is_own = |edge: &Update| ((mix(mix(edge.src) ^ edge.dst) >> 32) * pass_count) >> 32 == pass;
            settle_share(&updates, &self.jobs, is_own, &mut has_edge, &mut outcome)?;
        }
        Ok(Judge::new(updates, self.jobs, has_edge, outcome))
    }
}

/// Adds one share of the edges and pairs to `outcome`, and notes which claims found one of those edges.
///
/// The pairs are the checkpoint's, less those that an update since may have ruled out. They save the new cell work, and its
/// users needless changes.
fn settle_share(
    updates: &Runs,
    jobs: &[Range<usize>],
    is_own: impl Fn(&Update) -> bool,
    has_edge: &mut [bool],
    outcome: &mut RunsBuilder,
) -> io::Result<()> {
    let (mut edges, mut pairs, mut has_edge) = (EdgeMap::default(), EdgeMap::default(), has_edge.iter_mut());
    for (number, job) in jobs.iter().enumerate() {
        let mut claims = Vec::new();
        updates.for_each(job.clone(), |update| {
            match update.op {
                Op::Claim => {
                    pairs.remove_src(update.src);
                    pairs.remove_dst(update.dst);
                    claims.push(update);
                }
                Op::Capacity if number > 0 => pairs.remove_dst(update.src),
                op if op.is_on_edge() && !is_own(&update) => {}
                Op::Insert => edges.insert(&update, update.weight),
                Op::Pair => pairs.insert(&update, ()),
                _ => {
                    edges.remove_deleted(&update);
                    pairs.remove_deleted(&update);
                }
            }
            Ok(())
        })?;
        claims.iter().zip(&mut has_edge).for_each(|(claim, has_edge)| *has_edge |= edges.get(claim).is_some());
    }
    edges.iter().try_for_each(|(src, dst, weight)| outcome.push(Update::weighted(src, dst, weight)))?;
    pairs.iter().try_for_each(|(left, right, ())| outcome.push(Update::pair(left, right)))
}
