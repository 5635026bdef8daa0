//! Searching a graph by way of its core, with the regions of the last job or with new ones. Either may be given up.

use bytemuck::Zeroable;

use super::{Job, left_of};
use crate::census::{Census, Censuses, Part};
use crate::directory::Ends;
use crate::effort::USUAL_DEGREE_MAX;
use crate::estimate::{EXACT_VERTICES_MAX, Estimate};
use crate::gathered::Gathering;
use crate::layout::{Layout, Purpose};
use crate::order;
use crate::paged::{Result, Spill};
use crate::place::Place;
use crate::regions::{Cut, Listed, Regions};

/// The samples are cut to this part of the usual number at most. A search of the graph as it is does better than fewer.
const SAMPLES_CUT_MAX: u64 = 2;
/// A core has up to this many edges for each sample just to join the samples. That says nothing against the graph.
const CORE_EDGES_PER_SAMPLE: u64 = 3;

impl Job<'_> {
    /// Contracts the regions, if there are any, and tells all cells what this one has. Returns its vertices of the core.
    pub(super) async fn contract(&mut self) -> (Censuses, Vec<Listed>) {
        let share = &mut *self.share;
        let degrees = share.directory.table().iter().map(|resident| resident.degree);
        let mut own = Census {
            stored: Part { vertices: share.directory.table().len() as u64, edges: share.store.table().len() as u64 },
            hub_degrees: degrees.clone().map(u64::from).filter(|&degree| degree > USUAL_DEGREE_MAX as u64).sum(),
            degree_max: degrees.max().unwrap_or(0).into(),
            ..Census::zeroed()
        };
        let (bytes_max, mut listed) = (self.allowance.less(share.vital_bytes()).free_bytes(), Vec::new());
        if let Some(regions) = &mut share.regions
            && regions.begin_job(&self.scratch).is_ok()
            && let Some(contracted) = regions.contract(bytes_max, &*self.scratch)
        {
            (own.work, listed) = contracted;
            own.is_contracted = 1;
            own.core = Part { vertices: listed.len() as u64, edges: regions.core_edges().len() as u64 };
            own.mass_max = listed.iter().map(|vertex| u64::from(vertex.mass)).max().unwrap_or(0);
            own.expansion_bytes = regions.expansion_bytes(&listed) as u64;
        }
        let spilling = share.regions.as_ref().filter(|regions| regions.cut.spills == 1);
        own.held_bytes =
            (share.held_bytes() - spilling.map_or(0, Regions::parked_bytes) + 2 * size_of_val(&listed[..])) as u64;
        let censuses = Censuses(self.link.share(own).await);
        share.shape = censuses.shape();
        self.summary.contraction_work += censuses.sum(|cell| cell.work);
        (censuses, listed)
    }

    /// Searches the core, if all cells have contracted and it fits.
    async fn search_core(&mut self, censuses: &Censuses, listed: &[Listed]) -> Option<Result<Estimate>> {
        let (core, regions) = (censuses.core()?, self.share.regions.as_mut()?);
        let gathering = Gathering::new(self.share.layout, self.share.ties.clone(), censuses);
        let windows = gathering.windows(left_of(self.allowance, censuses), regions.cut.spills == 1)?;
        self.summary.core_edges = core.edges;
        if regions.cut.spills == 0 {
            return Some(gathering.run(self.link, windows, self.scratch.clone(), regions, listed).await);
        }
        let with_copy_on_disk = async {
            let mut file = Spill::new(self.scratch.clone())?;
            regions.park(&mut file)?;
            let estimate = gathering.run(self.link, windows, self.scratch.clone(), regions, listed).await?;
            regions.uncontract();
            regions.unpark(&mut file).map(|()| estimate)
        };
        Some(with_copy_on_disk.await)
    }

    /// Searches the core of the regions that were made at `cut`, unless they have decayed too far.
    pub(super) async fn search_again(&mut self, cut: Cut) -> Option<Result<Estimate>> {
        let (censuses, listed) = self.contract().await;
        // Uneven strata would cost accuracy, so they are put right at once. A grown core costs only time, so this job
        // makes do with it, and the next one starts anew.
        if cut.has_become_uneven(censuses.max(|cell| cell.mass_max) as u64) || censuses.vertices() <= EXACT_VERTICES_MAX
        {
            return None;
        }
        let has_grown = cut.is_outgrown_by(censuses.core()?.edges);
        let estimate = self.search_core(&censuses, &listed).await;
        self.share.regions.take_if(|_| has_grown);
        estimate
    }

    /// Makes a new order and new regions, and searches their core with as many samples as there is room and time for.
    ///
    /// If room is short it first turns to the disk, and only then to fewer samples.
    pub(super) async fn search_anew(&mut self, bare: &Censuses) -> Option<Result<Estimate>> {
        self.renew(bare).await?;
        let (Layout { cells, effort, ways, .. }, mut may_raise) = (self.share.layout, true);
        loop {
            let (censuses, listed) = self.contract().await;
            let cut = &mut self.share.regions.as_mut()?.cut;
            let samples = u64::from(cut.strata) * cells as u64;
            if let Some(core) = censuses.core().filter(|_| std::mem::take(&mut may_raise)) {
                // A larger core is hardly cheaper to search than the graph, in which every vertex can be a target.
                if core.edges > (self.total.edges / 2).max(CORE_EDGES_PER_SAMPLE * ways.count() as u64 * samples) {
                    return None;
                }
                if let factor @ 2.. = effort.samples_factor(samples, core.size() as u64, bare, cells as u64) {
                    cut.strata *= factor as u32;
                    continue;
                }
            }
            let estimate = self.search_core(&censuses, &listed).await;
            let cut = &mut self.share.regions.as_mut()?.cut;
            if let Some(estimate) = estimate {
                // In a network of several tiers, a hub's score comes from the few samples below it. Such a graph may
                // contract well and still be ranked badly, and hundreds of times more pairs can be had without.
                let percent_max = f32::from(effort.relative_error_percent_max);
                if estimate.as_ref().is_ok_and(|it| 100.0 * it.relative_error > percent_max) {
                    self.summary.core_edges = 0;
                    return None;
                }
                (cut.core_edges, cut.mass_max) = (self.summary.core_edges, censuses.max(|cell| cell.mass_max) as u64);
                return Some(estimate);
            }
            if std::mem::replace(&mut cut.spills, 1) == 1 {
                // Fewer samples would not mend regions that have failed.
                censuses.core().filter(|_| cut.strata > 1 && samples >= 2 * effort.samples / SAMPLES_CUT_MAX)?;
                cut.strata /= 2;
            }
        }
    }

    /// Orders the vertices and copies all edges to new regions, if there is room to try.
    async fn renew(&mut self, bare: &Censuses) -> Option<()> {
        let Self { share, link, batch, .. } = self;
        let (edges, vertices) = (bare.max(|cell| cell.stored.edges), bare.max(|cell| cell.stored.vertices));
        let (layout, allowance) = (share.layout, left_of(self.allowance, bare));
        let lookup_bytes = edges * Ends::<Place>::EDGE_BYTES;
        // The order shares out the edges only roughly.
        let window_bytes =
            allowance.window_beside(lookup_bytes + Regions::uncontracted_bytes(edges, vertices) * 3 / 2)?;
        link.set_window(allowance.window_beside(order::bytes(edges, vertices))?);
        let coin = layout.coin(Purpose::Cluster).with(*batch);
        order::renew(link, share, edges, allowance, coin).await;

        link.set_window(window_bytes);
        let strata = layout.effort.first_samples(bare.vertices()).div_ceil(layout.cells as u64) as u32;
        let mut regions = Regions::new(layout, *batch, self.total.edges, strata);
        let bytes_max = allowance.less(lookup_bytes + 2 * window_bytes).free_bytes();
        regions.catch_up(link, &share.store, &share.directory, bytes_max).await;
        share.regions = Some(regions);
        Some(())
    }
}
