//! One job, from the updates to the ranking. All cells run this same code, and branch only on what all have been told.
//!
//! It tries the ways of searching from the fastest to the most general:
//!
//! 1. a [`small`] graph, which has come whole with the first exchange;
//! 2. the regions of the last job, brought up to date;
//! 3. new regions, on a new order;
//! 4. the graph as it is: see [`crate::plain`].

mod small;

use bytemuck::{Pod, Zeroable};
use roundhouse_model::Batch;

use crate::Summary;
use crate::allowance::Allowance;
use crate::census::{Census, Censuses, Part};
use crate::directory::{Directory, Ends};
use crate::estimate::{CONFIDENCE, EXACT_VERTICES_MAX, Estimate};
use crate::gathered::Gathering;
use crate::layout::{Layout, Purpose};
use crate::link::Link;
use crate::order::{self, Place};
use crate::plain::Plain;
use crate::ranking::{Best, Ranked};
use crate::regions::{Cut, Listed, Regions};
use crate::room::Shape;
use crate::share::Share;
use crate::store::Tally;

/// With fewer samples than this, contraction is not worth having.
const SAMPLES_MIN: u64 = 512;
/// A core has up to this many edges for each sample just to join the samples. That says nothing against the graph.
const CORE_EDGES_PER_SAMPLE: u64 = 3;
/// After a job of more exchanges than this, trying to contract again costs little beside it.
const SLOW_EXCHANGES: u32 = 400;

/// What a cell says first.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Opening {
    tally: Tally,
    /// What it holds, without its regions and with them.
    vital_bytes: u64,
    held_bytes: u64,
    /// What it held with all the updates applied, of which some may have undone others.
    applied_bytes: u64,
}

/// What a job leaves besides the cell's share.
pub(crate) struct Ending {
    /// The old ranking, unless nothing has changed.
    pub replaced: Option<Vec<Ranked>>,
    /// The most that any cell can have taken.
    pub peak_bytes: u64,
}

struct Job<'a> {
    share: &'a mut Share,
    link: &'a mut Link,
    batch: u64,
    total: Tally,
    /// The room that contraction may count on.
    allowance: Allowance,
    /// The summary so far.
    summary: Summary,
}

/// Brings the summary and the ranking of `share` up to date.
pub(crate) async fn run(share: &mut Share, link: &mut Link, batch: Batch) -> Ending {
    let (applied_bytes, tally) = (share.held_bytes() as u64, share.store.close());
    let (vital_bytes, held_bytes) = (share.vital_bytes() as u64, share.held_bytes() as u64);
    link.post(Opening { tally, vital_bytes, held_bytes, applied_bytes });
    let roads = small::exchange(share, link, tally.edges).await;
    let openings: Vec<Opening> = link.notices();
    let total = openings.iter().fold(Tally::default(), |sum, cell| sum + cell.tally);
    let (room, before) = (share.layout.room, share.shape);
    // The room of the removed edges is not given back before the job ends. That of new vertices cannot be counted on, as a
    // weighing may have found that there are none.
    let granted_bytes = room.bytes(Shape { edges: before.edges + total.added, ..before });
    let applied_bytes = openings.iter().map(|cell| cell.applied_bytes).max().unwrap_or(0);
    // The old graph and the new together are no larger than either with the other's edges added.
    let both_bytes = |after: Shape| room.bytes(before.after(total.added)).min(room.bytes(after.after(total.removed)));
    let peak_bytes = |after| (applied_bytes + Allowance::BOOKKEEPING_BYTES as u64).max(both_bytes(after) as u64);
    if total.changed == 0 {
        share.summary.contraction_work = 0;
        return Ending { replaced: None, peak_bytes: peak_bytes(before) };
    }
    share.patience = share.patience.saturating_sub(total.changed);
    let summary = Summary { edges: total.edges, graph_digest: total.digest, ..Summary::default() };
    let allowance = Allowance::new(share.layout.room.comfortable_bytes(total.edges));
    let mut job = Job { share, link, batch: batch.0, total, allowance, summary };

    let Estimate { ranking, samples, error_bound } = if roads.len() as u64 == total.edges {
        small::solve(job.share, roads)
    } else {
        drop(roads);
        job.catch_up(&openings, Allowance::new(granted_bytes)).await;
        job.estimate().await
    };
    let confidence = if error_bound == 0.0 { 1.0 } else { CONFIDENCE };
    share.summary = Summary { vertices: job.share.shape.vertices, samples, error_bound, confidence, ..job.summary };
    Ending { replaced: Some(std::mem::replace(&mut share.ranking, ranking)), peak_bytes: peak_bytes(share.shape) }
}

/// What `allowance` leaves free on the cell with the most `kept_bytes`, but for picking the best.
fn left_of(allowance: Allowance, censuses: &Censuses, kept_bytes: fn(&Census) -> u64) -> Allowance {
    allowance.less(censuses.max(kept_bytes) + Best::bytes(censuses.vertices()))
}

impl Job<'_> {
    /// Passes the changes on to the directory, and to the regions if they are worth keeping.
    async fn catch_up(&mut self, openings: &[Opening], granted: Allowance) {
        let Self { share, link, total, allowance, .. } = self;
        let most = |figure: fn(&Opening) -> u64| openings.iter().map(figure).max().unwrap_or(0) as usize;
        let (added_max, drift) = (most(|cell| cell.tally.added), total.added + total.removed);
        let counting_bytes = most(|cell| cell.tally.added + cell.tally.removed) * Directory::COUNTING_BYTES
            + added_max * Directory::WELCOME_BYTES;
        let lookup_bytes = most(|cell| cell.tally.changed) * Ends::<Place>::EDGE_BYTES;
        let working_bytes = counting_bytes + lookup_bytes + Regions::uncontracted_bytes(added_max, added_max);
        let window_bytes = allowance.less(most(|cell| cell.held_bytes)).window_beside(working_bytes);
        let is_worth_keeping =
            |Regions { cut, .. }: &Regions| total.added <= total.edges / 16 && cut.drift + drift <= cut.edges / 2;
        // Regions that are not kept must be gone before anything else takes their room.
        let kept = share.regions.take().filter(is_worth_keeping).zip(window_bytes);

        if let Some((mut regions, window_bytes)) = kept {
            link.set_window(window_bytes);
            regions.cut.drift += drift;
            let mut newcomers = Vec::new();
            if drift > 0 {
                share.directory.count_degrees(link, &share.store, Some(&mut newcomers)).await;
            }
            if total.added > 0 {
                share.directory.welcome(link, newcomers).await;
            }
            let free = allowance.less(share.vital_bytes() + lookup_bytes + 2 * window_bytes);
            regions.catch_up(link, &share.store, &share.directory, free.free_bytes()).await;
            share.regions = Some(regions);
        } else if drift > 0 {
            link.set_window(granted.less(most(|cell| cell.vital_bytes)).window_beside_vital(counting_bytes));
            share.directory.count_degrees(link, &share.store, None).await;
        }
        share.store.settle();
        share.directory.settle();
    }

    async fn estimate(&mut self) -> Estimate {
        if let Some(Regions { cut, .. }) = self.share.regions
            && let Some(estimate) = self.search_again(cut).await
        {
            return estimate;
        }
        self.share.regions = None;
        let (bare, _) = self.contract().await;
        if bare.vertices() > EXACT_VERTICES_MAX && self.share.patience == 0 {
            if let Some(estimate) = self.search_anew(&bare).await {
                return estimate;
            }
            (self.share.regions, self.share.patience) = (None, self.total.edges / 4);
        }
        self.search_as_it_is(&bare).await
    }

    /// Contracts the regions, if there are any, and tells all cells what this one has. Returns its vertices of the core.
    async fn contract(&mut self) -> (Censuses, Vec<Listed>) {
        let share = &mut *self.share;
        let degrees = share.directory.table().iter().map(|resident| resident.degree);
        let mut own = Census {
            stored: Part { vertices: share.directory.table().len() as u64, edges: share.store.table().len() as u64 },
            excess_degree: degrees.clone().map(Shape::excess).sum(),
            degree_max: degrees.max().unwrap_or(0).into(),
            ..Census::zeroed()
        };
        let (bytes_max, mut listed) = (self.allowance.less(share.vital_bytes()).free_bytes(), Vec::new());
        if let Some(regions) = &mut share.regions
            && let Some(contracted) = regions.contract(bytes_max)
        {
            (own.work, listed) = contracted;
            own.is_contracted = 1;
            own.core = Part { vertices: listed.len() as u64, edges: regions.core_edges().len() as u64 };
            own.mass_max = listed.iter().map(|vertex| u64::from(vertex.mass)).max().unwrap_or(0);
            own.cached_bytes = regions.cached_bytes() as u64;
            own.expansion_bytes = regions.expansion_bytes(&listed) as u64;
        }
        own.held_bytes = (share.held_bytes() + 2 * size_of_val(&listed[..])) as u64;
        let censuses = Censuses(self.link.share(own).await);
        share.shape = censuses.shape();
        self.summary.contraction_work += censuses.sum(|cell| cell.work);
        (censuses, listed)
    }

    /// Searches the core, if all cells have contracted and it fits.
    async fn search_core(&mut self, censuses: &Censuses, listed: &[Listed]) -> Option<Estimate> {
        let (core, regions, layout) = (censuses.core()?, self.share.regions.as_mut()?, self.share.layout);
        let gathering = Gathering::new(layout, censuses);
        let windows = gathering.windows(left_of(self.allowance, censuses, |cell| cell.held_bytes));
        // Where contracting everything is quick, the samples are worth more than what it saves the next job.
        let sheds = windows.is_none() && layout.effort.is_quick_to_contract(censuses.vertices());
        let when_shed = left_of(self.allowance, censuses, |cell| cell.held_bytes - cell.cached_bytes);
        let windows = if sheds { gathering.windows(when_shed) } else { windows }?;
        if sheds {
            regions.shed();
        }
        let estimate = gathering.run(self.link, windows, regions, listed).await;
        if sheds {
            regions.uncontract();
        }
        self.summary.core_edges = core.edges;
        Some(estimate)
    }

    /// Searches the core of the regions that were made at `cut`, unless they have decayed too far.
    async fn search_again(&mut self, cut: Cut) -> Option<Estimate> {
        let (censuses, listed) = self.contract().await;
        // Uneven strata would cost accuracy, so they are put right at once. A grown core costs only time, so this job
        // makes do with it, and the next one starts anew.
        let is_even = censuses.max(|cell| cell.mass_max) as u64 <= 2 * cut.mass_max + 4;
        let has_grown = censuses.core()?.edges > cut.core_edges + cut.core_edges / 5 + 64;
        (is_even && censuses.vertices() > EXACT_VERTICES_MAX).then_some(())?;
        let estimate = self.search_core(&censuses, &listed).await;
        self.share.regions.take_if(|_| has_grown);
        estimate
    }

    /// Makes a new order and new regions, and searches their core with as many samples as there is room and time for.
    async fn search_anew(&mut self, bare: &Censuses) -> Option<Estimate> {
        self.renew(bare).await?;
        let Layout { cells, effort, .. } = self.share.layout;
        let (mut censuses, mut listed) = self.contract().await;
        let mut samples = u64::from(self.share.regions.as_ref()?.cut.strata) * cells as u64;
        let core = censuses.core()?;
        // A larger core is hardly cheaper to search than the graph, in which every vertex can be a target.
        (core.edges <= (self.total.edges / 2).max(CORE_EDGES_PER_SAMPLE * samples)).then_some(())?;
        let mut wanted = samples * effort.samples_factor(samples, core.size() as u64, bare.shape(), cells as u64);
        loop {
            if wanted != samples {
                drop(listed);
                self.share.regions.as_mut()?.cut.strata = (wanted / cells as u64) as u32;
                ((censuses, listed), samples) = (self.contract().await, wanted);
            }
            if let Some(estimate) = self.search_core(&censuses, &listed).await {
                let cut = &mut self.share.regions.as_mut()?.cut;
                (cut.core_edges, cut.mass_max) = (self.summary.core_edges, censuses.max(|cell| cell.mass_max) as u64);
                return Some(estimate);
            }
            wanted = Some(samples / 2).filter(|&fewer| fewer >= SAMPLES_MIN)?;
        }
    }

    /// Orders the vertices and copies all edges to new regions, if there is room to try.
    async fn renew(&mut self, bare: &Censuses) -> Option<()> {
        let Self { share, link, batch, .. } = self;
        let (edges, vertices) = (bare.max(|cell| cell.stored.edges), bare.max(|cell| cell.stored.vertices));
        let (layout, allowance) = (share.layout, left_of(self.allowance, bare, |cell| cell.held_bytes));
        let lookup_bytes = edges * Ends::<Place>::EDGE_BYTES;
        // The order shares out the edges only roughly.
        let window_bytes =
            allowance.window_beside(lookup_bytes + Regions::uncontracted_bytes(edges, vertices) * 3 / 2)?;
        link.set_window(allowance.window_beside(order::bytes(edges, vertices))?);
        let coin = layout.coin(Purpose::Cluster).with(*batch);
        order::renew(link, layout, (&share.store, &mut share.directory), edges, allowance, coin).await;

        link.set_window(window_bytes);
        let strata = layout.effort.first_samples(bare.vertices()).div_ceil(layout.cells as u64) as u32;
        let mut regions = Regions::new(layout, *batch, self.total.edges, strata);
        let bytes_max = allowance.less(lookup_bytes + 2 * window_bytes).free_bytes();
        regions.catch_up(link, &share.store, &share.directory, bytes_max).await;
        share.regions = Some(regions);
        Some(())
    }

    async fn search_as_it_is(&mut self, bare: &Censuses) -> Estimate {
        let Share { layout, store, directory, patience, .. } = &mut *self.share;
        let coin = layout.coin(Purpose::Source).with(self.batch);
        let plain = Plain::new(*layout, (store, directory), bare, self.total.lightest as u32, coin);
        let allowance = Allowance::new(layout.room.bytes(bare.shape()));
        let estimate = plain.search(self.link, left_of(allowance, bare, |cell| cell.held_bytes)).await;
        if self.link.exchanges() > SLOW_EXCHANGES {
            *patience = 0;
        }
        estimate
    }
}
