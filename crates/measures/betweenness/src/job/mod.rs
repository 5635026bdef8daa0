//! One job, from the updates to the ranking. All cells run this same code, and branch only on what all have been told.
//!
//! It tries the ways of searching from the fastest to the most general:
//!
//! 1. a [`small`] graph, which every cell is sent at once;
//! 2. the regions of the last job, or its [pairs](revised), brought up to date;
//! 3. new regions, on a new order, if their core is small and ranks well;
//! 4. the graph as it is: see [`crate::plain`].
//!
//! A graph with demand has [a way of its own](freight).

mod changes;
mod contracted;
mod freight;
mod opening;
mod revised;
mod small;

use std::sync::Arc;

use roundhouse_model::Batch;
use roundhouse_rounds::Scratch;

use self::opening::{Opening, Openings};
use crate::allowance::Allowance;
use crate::census::Censuses;
use crate::estimate::{CONFIDENCE, EXACT_VERTICES_MAX, Estimate};
use crate::layout::Purpose;
use crate::link::Link;
use crate::paged::Result;
use crate::ranking::{Best, Ranked};
use crate::scores::Scores;
use crate::share::Share;
use crate::store::{Road, Tally};
use crate::{Method, Summary};

/// A graph that did not contract is tried again once one edge in this many has changed.
const EDGES_PER_PATIENCE: u64 = 4;
/// One that was searched by pairs is not, for as long as it can afford this part of the most pairs. No core ranks better.
/// So a network of hubs that has just outgrown exact scores tries pairs first.
const PAIRS_MAX_PER_AMPLE: u64 = 4;
/// The same for a network of hubs, whose core is nearly always given up.
const PAIRS_MAX_PER_AMPLE_AMONG_HUBS: u64 = 16;

/// What a job leaves besides the cell's share.
pub(crate) struct Ending {
    /// What is to be published, unless nothing has changed.
    pub scores: Option<Scores>,
    /// The most that any cell can have taken.
    pub peak_bytes: u64,
}

struct Job<'a> {
    share: &'a mut Share,
    link: &'a mut Link,
    scratch: Arc<dyn Scratch>,
    batch: u64,
    total: Tally,
    /// The room that the new graph is sure to have.
    allowance: Allowance,
    /// The summary so far.
    summary: Summary,
}

/// Brings `share` up to date, but for its ranking.
pub(crate) async fn run(share: &mut Share, link: &mut Link, scratch: Arc<dyn Scratch>, batch: Batch) -> Result<Ending> {
    let opening = Opening::close(share);
    opening.post(link, share);
    let roads = small::exchange(share, link, opening.tally.edges).await;
    let openings = Openings::new(link, share);
    let total = openings.total;
    if total.changed == 0 {
        share.summary.contraction_work = 0;
        return Ok(Ending { scores: None, peak_bytes: openings.peak_bytes(share.shape) });
    }
    share.patience = share.patience.saturating_sub(total.changed);
    let summary = Summary { edges: total.edges, graph_digest: total.digest, ..Summary::default() };
    let allowance = openings.lasting();
    let mut job = Job { share, link, scratch, batch: batch.0, total, allowance, summary };

    let Estimate { scores, method, samples, error_bound, best_score, .. } = if job.share.layout.has_demand {
        job.route_demand(&openings).await?
    } else {
        job.estimate(&openings, roads).await?
    };
    let confidence = if error_bound == 0.0 { 1.0 } else { CONFIDENCE };
    let mark = if total.edges > 0 { Summary::HAS_ALL_EDGES } else { 0 };
    // The shape also has the vertices that only a demand names. Exact scores have a sample for each of the others.
    let vertices = if job.share.layout.has_demand { samples } else { job.share.shape.vertices };
    let method = method as u32 | mark;
    let edges = job.summary.edges - openings.loops;
    let summary = Summary { vertices, edges, samples, error_bound, confidence, method, ..job.summary };
    share.summary =
        Summary { details: (openings.loops as u32) << 1 | u32::from(summary.is_rough_beside(best_score)), ..summary };
    Ok(Ending { scores: Some(scores), peak_bytes: openings.peak_bytes(share.shape) })
}

/// What `allowance` leaves free on the fullest cell, but for picking the best.
fn left_of(allowance: Allowance, censuses: &Censuses) -> Allowance {
    allowance.less(censuses.max(|cell| cell.held_bytes) + Best::<Ranked>::bytes(censuses.vertices()))
}

impl Job<'_> {
    /// Takes the first way that works. `roads` came with the `openings`.
    async fn estimate(&mut self, openings: &Openings, roads: Vec<Road>) -> Result<Estimate> {
        if roads.len() as u64 == self.total.edges {
            self.share.retained = None;
            return self.search_alone(roads);
        }
        drop(roads);
        let estimate = if let Some((retained, window_bytes)) = self.take_retained(openings) {
            self.revise(retained, window_bytes).await?
        } else if let Some(window_bytes) = self.window_for_all_edges(openings) {
            self.search_together(window_bytes).await?
        } else {
            self.pass_on_changes(openings).await;
            None
        };
        if let Some(estimate) = estimate {
            return Ok(estimate);
        }
        if let Some(cut) = self.share.regions.as_ref().map(|regions| regions.cut)
            && let Some(estimate) = self.search_again(cut).await
        {
            return estimate;
        }
        self.share.regions = None;
        let (bare, _) = self.contract().await;
        self.allowance = Allowance::new(self.share.layout.room.bytes(bare.shape()));
        if bare.vertices() > EXACT_VERTICES_MAX && self.share.patience == 0 && self.share.layout.effort.samples > 0 {
            let has_hubs = self.share.layout.effort.doubts_contraction(&bare);
            let ample = self.share.layout.effort.pairs_max
                / if has_hubs { PAIRS_MAX_PER_AMPLE_AMONG_HUBS } else { PAIRS_MAX_PER_AMPLE };
            let tries_pairs = match self.share.summary.method() {
                Method::Pairs => true,
                Method::Exact => has_hubs,
                Method::Contraction | Method::Sources => false,
            };
            if tries_pairs && let Some(estimate) = self.search_as_it_is(&bare, ample).await? {
                return Ok(estimate);
            }
            if let Some(estimate) = self.search_anew(&bare).await {
                return estimate;
            }
            (self.share.regions, self.share.patience) = (None, self.total.edges / EDGES_PER_PATIENCE);
        }
        Ok(self.search_as_it_is(&bare, 0).await?.expect("it needs no pairs"))
    }

    /// As [`Plain::search`]. `bare` is what the cells have without regions.
    async fn search_as_it_is(&mut self, bare: &Censuses, pairs_min: u64) -> Result<Option<Estimate>> {
        let layout = self.share.layout;
        let coin = layout.coin(Purpose::Source).with(0);
        let allowance = left_of(self.allowance, bare);
        let plain = self.share.plain(bare, self.total.lightest as u32, coin);
        let (estimate, retained) = plain.search(self.link, allowance, self.scratch.clone(), pairs_min).await?.unzip();
        self.share.retained = retained.flatten();
        Ok(estimate)
    }
}
