//! One job, from the updates to the ranking. All cells run this same code, and branch only on what all have been told.
//!
//! It tries the ways of searching from the fastest to the most general:
//!
//! 1. the regions of the last job, brought up to date;
//! 2. new regions, on a new order;
//! 3. the graph as it is, gathered on every cell;
//! 4. waves.

use std::io::{self, Read, Write};

use bytemuck::{Pod, Zeroable};
use roundhouse_model::Batch;

use crate::directory::{Directory, Ends};
use crate::layout::{Layout, Purpose};
use crate::link::Link;
use crate::order::{self, Place};
use crate::ranking::{Best, Ranked};
use crate::regions::{Listed, Regions, Shortcut};
use crate::room::Allowance;
use crate::solve::gathered::{Gathering, Part};
use crate::solve::waves::Waves;
use crate::solve::{CONFIDENCE, EXACT_VERTICES_MAX, Estimate};
use crate::store::{Store, Tally};
use crate::{Summary, saved};

/// With fewer samples than this, contraction is not worth having.
const SAMPLES_MIN: u64 = 512;

/// All that one cell keeps between jobs.
pub(crate) struct Share {
    pub layout: Layout,
    pub store: Store,
    pub summary: Summary,
    pub ranking: Vec<Ranked>,
    directory: Directory,
    regions: Option<Regions>,
    /// After the graph failed to contract, how many more changes to wait for before trying again.
    patience: u64,
}

/// What a cell says first.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Opening {
    tally: Tally,
    /// What it holds, without its regions and with them.
    vital_bytes: u64,
    held_bytes: u64,
}

/// What a cell has, once the directory is up to date.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Census {
    stored: Part,
    held_bytes: u64,
    /// Its part of the core, and what it took. All zero if it has no regions, or they did not contract in their room.
    core: Part,
    is_contracted: u64,
    expansion_bytes: u64,
    mass_max: u64,
    work: u64,
}

/// What all cells have.
struct Censuses(Vec<Census>);

impl Censuses {
    fn sum(&self, figure: fn(&Census) -> u64) -> u64 {
        self.0.iter().map(figure).sum()
    }

    fn max(&self, figure: fn(&Census) -> u64) -> usize {
        self.0.iter().map(figure).max().unwrap_or(0) as usize
    }

    fn vertices(&self) -> u64 {
        self.sum(|cell| cell.stored.vertices)
    }
}

/// What a job knows throughout.
struct Job<'a> {
    link: &'a mut Link,
    batch: u64,
    total: Tally,
    allowance: Allowance,
    /// The summary so far.
    summary: Summary,
}

impl Job<'_> {
    /// What is free on the fullest cell, but for picking the best.
    fn allowance_after(&self, censuses: &Censuses) -> Allowance {
        self.allowance.less(censuses.max(|cell| cell.held_bytes) + Best::bytes(censuses.vertices()))
    }

    /// Sets the window to leave `bytes` of `allowance`, if it can.
    fn make_room(&mut self, allowance: Allowance, bytes: usize) -> Option<usize> {
        allowance.window_beside(bytes).inspect(|&window_bytes| self.link.set_window(window_bytes))
    }
}

impl Share {
    pub fn new(layout: Layout) -> Self {
        let (store, directory) = (Store::new(layout), Directory::new(layout));
        Self { layout, store, directory, regions: None, summary: Summary::default(), ranking: Vec::new(), patience: 0 }
    }

    fn vital_bytes(&self) -> usize {
        self.store.table().bytes() + self.directory.table().bytes() + size_of_val(&self.ranking[..])
    }

    fn held_bytes(&self) -> usize {
        self.vital_bytes() + self.regions.as_ref().map_or(0, Regions::bytes)
    }

    /// Brings the summary and the ranking up to date. Returns the old ranking, unless nothing has changed.
    pub async fn refresh(&mut self, link: &mut Link, batch: Batch) -> Option<Vec<Ranked>> {
        let tally = self.store.close();
        let own = Opening { tally, vital_bytes: self.vital_bytes() as u64, held_bytes: self.held_bytes() as u64 };
        let openings = link.share(own).await;
        let total = openings.iter().fold(Tally::default(), |sum, cell| sum + cell.tally);
        if total.changed == 0 {
            self.summary.contraction_work = 0;
            return None;
        }
        self.patience = self.patience.saturating_sub(total.changed);
        let summary = Summary { edges: total.edges, graph_digest: total.digest, ..Summary::default() };
        let allowance = Allowance::new(self.layout.room.bytes(total.edges));
        let mut job = Job { link, batch: batch.0, total, allowance, summary };

        self.catch_up(&mut job, &openings).await;
        self.store.settle();
        self.directory.settle();
        let Estimate { ranking, samples, error_bound } = self.estimate(&mut job).await;
        let confidence = if error_bound == 0.0 { 1.0 } else { CONFIDENCE };
        self.summary = Summary { samples, error_bound, confidence, ..job.summary };
        Some(std::mem::replace(&mut self.ranking, ranking))
    }

    /// Passes the changes on to the directory, and to the regions if they are worth keeping.
    async fn catch_up(&mut self, job: &mut Job<'_>, openings: &[Opening]) {
        let most = |figure: fn(&Opening) -> u64| openings.iter().map(figure).max().unwrap_or(0) as usize;
        let (total, drift) = (job.total, job.total.added + job.total.removed);
        let counting_bytes = most(|cell| cell.tally.added + cell.tally.removed) * Directory::COUNTING_BYTES
            + most(|cell| cell.tally.added) * Directory::WELCOME_BYTES;
        let copying_bytes = counting_bytes + most(|cell| cell.tally.changed) * Ends::<Place>::EDGE_BYTES;
        let growth_bytes = Regions::uncontracted_bytes(most(|cell| cell.tally.added), most(|cell| cell.tally.added));
        let beside_regions = job.allowance.less(most(|cell| cell.held_bytes));
        let window_bytes = job.make_room(beside_regions, copying_bytes + growth_bytes);
        let is_worth_keeping =
            |Regions { cut, .. }: &Regions| total.added <= total.edges / 16 && cut.drift + drift <= cut.edges / 2;
        // Regions that are not kept must be gone before anything else takes their room.
        let kept = self.regions.take().filter(is_worth_keeping).zip(window_bytes);

        if let Some((mut regions, window_bytes)) = kept {
            regions.cut.drift += drift;
            let mut newcomers = Vec::new();
            if drift > 0 {
                self.directory.count_degrees(job.link, &self.store, Some(&mut newcomers)).await;
            }
            if total.added > 0 {
                self.directory.welcome(job.link, newcomers).await;
            }
            let free = job.allowance.less(self.vital_bytes() + copying_bytes - counting_bytes + 2 * window_bytes);
            regions.catch_up(job.link, &self.store, &self.directory, free.free_bytes()).await;
            self.regions = Some(regions);
        } else if drift > 0 {
            // The room of the removed edges is not given back before the job ends.
            let granted = Allowance::new(self.layout.room.bytes(total.edges + total.removed));
            job.link.set_window(granted.less(most(|cell| cell.vital_bytes)).window_beside_vital(counting_bytes));
            self.directory.count_degrees(job.link, &self.store, None).await;
        }
    }

    async fn estimate(&mut self, job: &mut Job<'_>) -> Estimate {
        if let Some(Regions { cut, .. }) = self.regions {
            let (censuses, listed) = self.contract(job).await;
            // Uneven strata would cost accuracy, so they are put right at once. A grown core costs only time, so this
            // job makes do with it, and the next one starts anew.
            let is_even = censuses.max(|cell| cell.mass_max) as u64 <= 2 * cut.mass_max + 4;
            let has_grown = censuses.sum(|cell| cell.core.edges) > cut.core_edges + cut.core_edges / 5 + 64;
            let estimate = match is_even && censuses.vertices() > EXACT_VERTICES_MAX {
                true => self.search_core(job, &censuses, &listed).await,
                false => None,
            };
            self.regions.take_if(|_| has_grown || estimate.is_none());
            if let Some(estimate) = estimate {
                return estimate;
            }
        }
        let (censuses, _) = self.contract(job).await;
        if censuses.vertices() > EXACT_VERTICES_MAX && self.patience == 0 {
            if let Some(estimate) = self.search_anew(job, &censuses).await {
                return estimate;
            }
            (self.regions, self.patience) = (None, job.total.edges / 4);
        }
        self.search_as_it_is(job, &censuses).await
    }

    /// Contracts the regions, if there are any, and tells all cells what this one has. Returns its vertices of the core.
    async fn contract(&mut self, job: &mut Job<'_>) -> (Censuses, Vec<Listed>) {
        let stored = Part { vertices: self.directory.table().len() as u64, edges: self.store.table().len() as u64 };
        let bytes_max = job.allowance.less(self.vital_bytes()).free_bytes();
        let (mut own, mut listed) = (Census { stored, ..Census::zeroed() }, Vec::new());
        if let Some(regions) = &mut self.regions
            && let Some(contracted) = regions.contract(bytes_max)
        {
            (own.work, listed) = contracted;
            own.is_contracted = 1;
            own.core = Part { vertices: listed.len() as u64, edges: regions.core_edges().len() as u64 };
            own.mass_max = listed.iter().map(|vertex| u64::from(vertex.mass)).max().unwrap_or(0);
            own.expansion_bytes = regions.expansion_bytes(&listed) as u64;
            own.held_bytes = 2 * size_of_val(&listed[..]) as u64;
        }
        own.held_bytes += self.held_bytes() as u64;
        let censuses = Censuses(job.link.share(own).await);
        job.summary.vertices = censuses.vertices();
        job.summary.contraction_work += censuses.sum(|cell| cell.work);
        (censuses, listed)
    }

    /// Searches the core, if all cells have contracted and it fits.
    async fn search_core(&self, job: &mut Job<'_>, censuses: &Censuses, listed: &[Listed]) -> Option<Estimate> {
        let regions = self.regions.as_ref().filter(|_| censuses.0.iter().all(|cell| cell.is_contracted == 1))?;
        let gathering = Gathering {
            layout: self.layout,
            batch: regions.cut.batch,
            vertices: censuses.vertices(),
            parts: censuses.0.iter().map(|cell| cell.core).collect(),
            regions: Some(regions),
            expansion_bytes: censuses.max(|cell| cell.expansion_bytes),
        };
        let edges = Box::new(regions.core_edges().iter().copied());
        let estimate = gathering.run(job.link, job.allowance_after(censuses), listed, edges).await?;
        job.summary.core_edges = gathering.total().edges;
        Some(estimate)
    }

    /// Makes a new order and new regions, and searches their core with as many samples as there is room and time for.
    async fn search_anew(&mut self, job: &mut Job<'_>, bare: &Censuses) -> Option<Estimate> {
        self.renew(job, bare).await?;
        let (cells, effort, mut has_adapted) = (self.layout.cells as u64, self.layout.effort, false);
        loop {
            let (censuses, listed) = self.contract(job).await;
            let cut = &mut self.regions.as_mut()?.cut;
            let (samples, core_edges) = (u64::from(cut.strata) * cells, censuses.sum(|cell| cell.core.edges));
            (cut.core_edges, cut.mass_max) = (core_edges, censuses.max(|cell| cell.mass_max) as u64);
            let core_size = core_edges + censuses.sum(|cell| cell.core.vertices);
            let factor = effort.samples_factor(samples, core_size, bare.vertices(), cells);
            if !std::mem::replace(&mut has_adapted, true) && factor > 1 {
                cut.strata *= factor as u32;
                continue;
            }
            if let Some(estimate) = self.search_core(job, &censuses, &listed).await {
                return Some(estimate);
            }
            if samples / 2 < SAMPLES_MIN {
                return None;
            }
            self.regions.as_mut()?.cut.strata /= 2;
        }
    }

    /// Orders the vertices and copies all edges to new regions, if there is room to try.
    async fn renew(&mut self, job: &mut Job<'_>, bare: &Censuses) -> Option<()> {
        let (edges, vertices) = (bare.max(|cell| cell.stored.edges), bare.max(|cell| cell.stored.vertices));
        let allowance = job.allowance_after(bare);
        let lookup_bytes = edges * Ends::<Place>::EDGE_BYTES;
        // The order shares out the edges only roughly.
        let copying_window_bytes =
            allowance.window_beside(lookup_bytes + Regions::uncontracted_bytes(edges, vertices) * 3 / 2)?;
        job.make_room(allowance, order::bytes(edges, vertices))?;
        let coin = self.layout.coin(Purpose::Cluster).with(job.batch);
        order::renew(job.link, self.layout, (&self.store, &mut self.directory), edges, allowance, coin).await;

        job.link.set_window(copying_window_bytes);
        let strata = self.layout.effort.first_samples(bare.vertices()).div_ceil(self.layout.cells as u64) as u32;
        let mut regions = Regions::new(self.layout, job.batch, job.total.edges, strata);
        let bytes_max = allowance.less(lookup_bytes + 2 * copying_window_bytes).free_bytes();
        regions.catch_up(job.link, &self.store, &self.directory, bytes_max).await;
        self.regions = Some(regions);
        Some(())
    }

    /// Searches the graph without contracting it. Every vertex is a target.
    async fn search_as_it_is(&self, job: &mut Job<'_>, bare: &Censuses) -> Estimate {
        if job.total.edges == 0 {
            return Estimate { ranking: Vec::new(), samples: 0, error_bound: 0.0 };
        }
        let gathering = Gathering {
            layout: self.layout,
            batch: job.batch,
            vertices: bare.vertices(),
            parts: bare.0.iter().map(|cell| cell.stored).collect(),
            regions: None,
            expansion_bytes: 0,
        };
        let mut listed = Vec::with_capacity(self.directory.table().len());
        listed.extend(self.directory.table().iter().map(|resident| Listed { id: resident.id, mass: 1 }));
        let edges = self.store.table().iter().map(|edge| Shortcut::of_edge(edge.a, edge.b, edge.weight));
        let (allowance, listed_bytes) =
            (job.allowance_after(bare), bare.max(|cell| cell.stored.vertices) * size_of::<Listed>());
        if let Some(estimate) = gathering.run(job.link, allowance.less(listed_bytes), &listed, Box::new(edges)).await {
            return estimate;
        }
        drop(listed);
        Waves::new(self.layout, &self.store, &self.directory)
            .run(job.link, &gathering.parts, allowance, job.batch)
            .await
    }

    pub fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        saved::write(out, &self.summary)?;
        saved::write(out, &[self.patience, u64::from(self.regions.is_some())])?;
        saved::write_list(out, &self.ranking)?;
        self.store.save(out)?;
        self.directory.save(out)?;
        self.regions.iter().try_for_each(|regions| regions.save(out))
    }

    pub fn load(layout: Layout, saved: &mut dyn Read) -> io::Result<Self> {
        let (summary, [patience, has_regions]): (_, [u64; 2]) = (saved::read(saved)?, saved::read(saved)?);
        let (ranking, store) = (saved::read_list(saved)?, Store::load(layout, saved)?);
        let directory = Directory::load(layout, saved)?;
        let regions = if has_regions == 1 { Some(Regions::load(layout, saved)?) } else { None };
        Ok(Self { layout, store, summary, ranking, directory, regions, patience })
    }
}
