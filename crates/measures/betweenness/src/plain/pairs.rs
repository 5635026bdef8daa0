//! One cell's share of a new sample of pairs, and the trial that decides whether there is one.

use super::bound::{Drawn, Findings};
use super::lineup::Lineup;
use super::meet::Meeting;
use super::moments::Shares;
use super::outgrown::{Budget, Outgrown};
use super::reduced::Reduced;
use super::retained::Pair;
use super::{LISTED_BYTES_PER_EDGE, Plain, RETAINED_PERCENT_MAX, Searched, random_pair};
use crate::estimate::UNSEEN_SAMPLES;
use crate::layout::Layout;
use crate::paged::{Memory, Result, Sequence, Spill, VISITS_PER_TRANSFER};

/// How many pairs are tried, on every cell alike, to choose between pairs and sources.
const TRIAL_PAIRS: u64 = 64;
/// Sources are taken if more of those outgrow their memory. With none allowed, a graph in which one pair in a hundred does
/// would change its method from job to job, and its ranking with it.
const TRIAL_OUTGROWN_MAX: u64 = 3;
/// The pairs that outgrew their memory get this share of a cell's work on top.
const OUTGROWN_PERCENT: u64 = 25;
/// A source tells about as much as this many pairs.
const PAIRS_PER_SOURCE: u64 = 24;
/// Work is counted in visits, and a step of a pair's search costs this many.
pub(super) const VISITS_PER_STEP: u64 = 3;
/// At first each side of a search has room for the steps of so many usual pairs, which leaves the rest to the graph.
const USUAL_PAIRS_PER_SIDE: u64 = 8;

/// What some pairs have shown. It is the same on all cells.
#[derive(Clone, Copy, Default)]
pub(super) struct Trial {
    /// About how many pairs the job can afford, or none if sources would tell more.
    pub affordable: u64,
    steps_per_pair: u64,
}

impl Plain<'_> {
    pub(super) fn try_pairs(&self, graph: &mut Reduced, memory: &Memory) -> Result<Trial> {
        let (Layout { cells, effort, .. }, source_visits) = (self.layout, graph.source_visits());
        // The error of sources vanishes as they come to be all the vertices.
        if self.visits(graph) * cells as u64 / source_visits >= self.vertices as u64 / 2 || effort.pairs_max == 0 {
            return Ok(Trial::default());
        }
        graph.kept.refit(60)?;
        let (mut meeting, visits_max) =
            (Meeting::new(memory, self.lightest), TRIAL_PAIRS * source_visits / PAIRS_PER_SOURCE);
        let mut outgrown = 0;
        for at in 0..TRIAL_PAIRS {
            outgrown += u64::from(!meeting.run(graph, random_pair(self.coin.with(cells as u64), at, self.vertices))?);
            if outgrown > TRIAL_OUTGROWN_MAX || meeting.steps * VISITS_PER_STEP > visits_max {
                return Ok(Trial::default());
            }
        }
        let visits = effort.visits_on_pairs(self.whole(graph), cells as u64) * cells as u64;
        let affordable = 1 + visits / (1 + meeting.steps * VISITS_PER_STEP / TRIAL_PAIRS);
        Ok(Trial { affordable, steps_per_pair: meeting.steps.div_ceil(TRIAL_PAIRS) })
    }

    /// Searches between this cell's pairs: first with room for a usual search, then for the largest, and at last on the disk.
    pub(super) fn search_pairs(
        &self,
        mut graph: Reduced,
        mut lineup: Lineup,
        trial: Trial,
        memory: &Memory,
    ) -> Result<Searched> {
        let Layout { me, cells, effort, .. } = self.layout;
        let (mut count, count_max) = (0, effort.pairs_max.div_ceil(cells as u64).max(TRIAL_PAIRS));
        let (mut pairs, mut outgrown) =
            (Sequence::new(count_max as usize, memory, 0)?, Outgrown::new(count_max, memory)?);
        let _file_buffers = memory.lease(Spill::BYTES, 100);
        let first_steps = ((USUAL_PAIRS_PER_SIDE * trial.steps_per_pair) as usize).max(Meeting::STEPS_MAX / 16);
        let mut meeting = Meeting::with_room_for(first_steps, memory, self.lightest);
        graph.fringe.refit(0)?;
        graph.kept.refit(95)?;
        let mut shares = Shares::new(self.vertices, self.edges, memory, 50)?;
        // These are read a few times for each pair, and get what is left.
        graph.kept.vias.refit(60)?;
        lineup.refit(50)?;
        graph.fringe.refit(80)?;
        graph.fringe.vias.refit(100)?;
        // All cells have done the same so far, so their lists are equally long.
        pairs = Sequence::within(pairs.len_max(), self.edges * LISTED_BYTES_PER_EDGE, memory, RETAINED_PERCENT_MAX)?;
        let mut search = |meeting: &mut Meeting, graph: &mut Reduced, shares: &mut Shares, ends| {
            memory.ensure_wanted()?;
            let has_met = meeting.run(graph, ends)?;
            if has_met {
                pairs.push_unless_full(Pair { ends, distance: meeting.distance() })?;
                meeting.credit(graph, |number, share| shares.note(number, share))?;
            }
            Ok(has_met)
        };

        // A pair that is put off is charged at once for the most that its second search can add.
        let later_steps =
            2 * Meeting::STEPS_MAX.saturating_sub(first_steps) * usize::from(meeting.has_room_for(first_steps));
        let spent = |meeting: &Meeting, outgrown: &Outgrown| {
            (meeting.steps + (outgrown.count() * later_steps) as u64) * VISITS_PER_STEP
                + memory.transfers() * VISITS_PER_TRANSFER
        };
        let visits = effort.visits_on_pairs(self.whole(&graph), cells as u64);
        let spent_max = spent(&meeting, &outgrown) + visits;
        while count < TRIAL_PAIRS || (count < count_max && spent(&meeting, &outgrown) < spent_max) {
            let ends = lineup.pair(self.coin, count * cells as u64 + me as u64)?;
            if !search(&mut meeting, &mut graph, &mut shares, ends)? {
                outgrown.push(ends)?;
            }
            count += 1;
        }
        drop((meeting, lineup));

        if outgrown.count() > 0 {
            shares.moments.refit(5)?;
            graph.fringe.refit(0)?;
            graph.fringe.vias.refit(5)?;
            graph.kept.vias.refit(5)?;
            if later_steps > 0 {
                graph.kept.refit(40)?;
                let mut meeting = Meeting::new(memory, self.lightest);
                outgrown.retry(|ends| search(&mut meeting, &mut graph, &mut shares, ends))?;
            }
        }
        let finished_min = effort.sources_min.div_ceil(cells as u64).max(2);
        let budget = Budget { visits_max: visits * OUTGROWN_PERCENT / 100, finished_min };
        let stood_for = outgrown.count().saturating_sub(1) as f64;
        let (shares, stand_ins) = outgrown.finish(graph, shares, &mut pairs, budget, memory)?;
        // Where one pair stands for many, as many times more can hide. Summed over the cells, this has their mean weight.
        let unseen = (UNSEEN_SAMPLES * (stand_ins.weight - 1.0) / cells as f64).ceil() as u64;
        let findings = Findings::with_stand_ins(stand_ins.weight, stood_for);
        Ok(Searched { shares, drawn: Drawn::of_pairs(count, unseen), findings, pairs: Some((pairs, stand_ins)) })
    }
}
