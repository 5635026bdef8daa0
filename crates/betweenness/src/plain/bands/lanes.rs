//! One pass: some sources go out together, band by band, and their flow comes back. A band is a round each way.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use super::patch::{Name, Patch};
use super::sweep::{Sweep, Visit};
use crate::count::Count;
use crate::link::Link;
use crate::plain::Plain;
use crate::plain::deadline::Deadline;
use crate::plain::moments::Moments;
use crate::table::{grow, grown_bytes};

/// 2^64 over the golden ratio. Its multiples are spread evenly, however many of them are taken.
const GOLDEN_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// The source of a lane, on its way to all cells.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Source {
    name: Name,
    lane: u32,
}

/// A vertex of a fence, on its way to the cells that hold it.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Post {
    name: Name,
    distance: u64,
    paths: Count,
    lane: u32,
}

/// The flow that has come back to it, on its way to the cell whose district it is in.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Inflow {
    name: Name,
    lane: u32,
    flow: f32,
}

/// What a vertex has got from the targets of one district.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Credit {
    pub moments: Moments,
    /// The sum over the sources of how large a share of unseen vertices could be beyond it: see
    /// [`Drawn::of_sources`](crate::plain::moments::Drawn::of_sources).
    pub exposure: f32,
}

/// What one cell, or all, have to say of a band.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Report {
    next_distance: u64,
    settled: u64,
    has_overflowed: u64,
}

struct Band {
    distances: Range<u64>,
    /// In order. Each lane has its own range of vertex numbers here, one patch long.
    fence: Vec<Visit>,
    /// No band that starts beyond this needs the fence.
    needed_until: u64,
}

/// The searches of one cell, pass after pass.
pub(super) struct Lanes<'a> {
    plain: &'a Plain<'a>,
    patch: &'a Patch,
    sweep: Sweep<'a>,
    /// For each vertex of the patch.
    credits: Vec<Credit>,
    width: u64,
    fence_bytes_max: usize,
    deadline: Deadline,
    /// Where each lane's source is, if it is in the patch, and the bands that the lanes have gone out through.
    sources: Vec<Option<u32>>,
    bands: Vec<Band>,
}

impl Band {
    /// Where the fence of `lane` is.
    fn places(&self, lane: u32, patch: &Patch) -> Range<usize> {
        let start = |lane| self.fence.partition_point(|visit| visit.vertex < lane * patch.names.len() as u32);
        start(lane)..start(lane + 1)
    }
}

/// The last distance at which a band may start and still need `visit` in its fence. A band is entered from a vertex one hop
/// before it, and must not be led back from there to a vertex that is one hop further.
fn needed_until(patch: &Patch, visit: &Visit) -> u64 {
    visit.distance + 2 * patch.heaviest(visit.vertex)
}

/// The same visit, numbered as in the patch and not as in a fence.
fn out_of_lane(visit: &Visit, lane: u32, patch: &Patch) -> Visit {
    Visit { vertex: visit.vertex - lane * patch.names.len() as u32, inflow: 0.0, ..*visit }
}

impl<'a> Lanes<'a> {
    /// Bands are `width` wide, and all their fences may take `fence_bytes_max`.
    pub fn new(plain: &'a Plain<'a>, patch: &'a Patch, width: u64, fence_bytes_max: usize, deadline: Deadline) -> Self {
        let (sweep, credits) = (Sweep::new(patch), vec![Credit::default(); patch.names.len()]);
        Self { plain, patch, sweep, credits, width, fence_bytes_max, deadline, sources: Vec::new(), bands: Vec::new() }
    }

    pub fn into_credits(self) -> Vec<Credit> {
        self.credits
    }

    /// Takes the `sources`-th of some even steps along the districts. This cell's begins at `first_rank`.
    pub async fn draw_sources(&mut self, link: &mut Link, sources: Range<u64>, first_rank: u64) {
        let (Self { plain, patch, .. }, start) = (&*self, self.plain.coin.toss(0));
        let mut found = vec![None; (sources.end - sources.start) as usize];
        let own = sources.zip(0..).filter_map(|(at, lane)| {
            let point = start.wrapping_add(at.wrapping_mul(GOLDEN_STEP));
            let rank = (((point >> 32) * plain.vertices as u64) >> 32).checked_sub(first_rank)?;
            let vertex = patch.own.clone().nth(rank as usize)?;
            Some(Source { name: patch.names[vertex as usize], lane })
        });
        link.broadcast(own, |_, Source { name, lane }| found[lane as usize] = patch.find(name)).await;
        self.sources = found;
    }

    /// Searches `distances` in one lane, from the fences of the bands so far.
    fn descend(&mut self, distances: &Range<u64>, lane: u32) {
        let Self { patch, sweep, sources, bands, .. } = self;
        let near = bands.iter().filter(|band| band.needed_until >= distances.start);
        let fence = near.flat_map(|band| &band.fence[band.places(lane, patch)]).map(|it| out_of_lane(it, lane, patch));
        let fence = fence.filter(|visit| needed_until(patch, visit) >= distances.start);
        sweep.descend(distances, fence, sources[lane as usize].filter(|_| distances.start == 0));
    }

    /// Goes out as far as the deadline allows. Returns how many targets that left unsettled, or `None` for want of room.
    pub async fn go_out(&mut self, link: &mut Link) -> Option<u64> {
        let (began, mut start) = (link.exchanges(), 0);
        let mut unsettled = (self.sources.len() * self.plain.vertices) as u64;
        let mut free_bytes = self.fence_bytes_max;
        (self.bands, self.sweep.has_overflowed) = (Vec::new(), false);
        loop {
            let distances = start..self.width.saturating_add(start);
            let (band, report) = self.cross(link, distances, free_bytes).await;
            free_bytes = free_bytes.saturating_sub(grown_bytes::<Visit>(band.fence.len()) + 3 * size_of::<Band>());
            self.bands.push(band);
            (start, unsettled) = (report.next_distance, unsettled.saturating_sub(report.settled));
            if report.has_overflowed > 0 {
                return None;
            } else if start == u64::MAX || self.deadline.turns_back(link, began) {
                // A fence that did not fit is heard of only a round later.
                let has_overflowed = link.share(u8::from(self.sweep.has_overflowed)).await.contains(&1);
                return (!has_overflowed).then_some(if start == u64::MAX { 0 } else { unsettled });
            }
        }
    }

    /// Searches one band in all lanes, and gives its fence to all who hold a part of it. One round.
    async fn cross(&mut self, link: &mut Link, distances: Range<u64>, free_bytes: usize) -> (Band, Report) {
        // The posts that go and those that come may each be copied as they grow, but not both at once.
        let (patch, posts_max) = (self.patch, free_bytes / 4 / size_of::<Post>());
        let (mut posts, mut settled, mut fence) = (Vec::new(), 0, Vec::new());
        self.sweep.next_distance = u64::MAX;
        for lane in 0..self.sources.len() as u32 {
            self.descend(&distances, lane);
            settled += self.sweep.own_visits().count() as u64;
            let fenced = self.sweep.own_visits().filter(|visit| needed_until(patch, visit) >= distances.end);
            fenced.take(posts_max - posts.len()).for_each(|&visit| grow(&mut posts).push((lane, visit)));
        }
        let has_overflowed = (self.sweep.has_overflowed || posts.len() >= posts_max.max(1)).into();
        link.post(Report { next_distance: self.sweep.next_distance, settled, has_overflowed });
        let posts = posts.into_iter().flat_map(|(lane, Visit { vertex, distance, paths, .. })| {
            let post = Post { name: patch.names[vertex as usize], distance, paths, lane };
            patch.holders(vertex).cells().map(move |cell| (cell, post))
        });
        let mut until = 0;
        link.shuffle(posts, |_, Post { name, distance, paths, lane }| {
            let visit = Visit { vertex: patch.find(name).expect("a holder has it"), distance, paths, inflow: 0.0 };
            until = needed_until(patch, &visit).max(until);
            if fence.len() < posts_max {
                grow(&mut fence).push(Visit { vertex: lane * patch.names.len() as u32 + visit.vertex, ..visit });
            }
        })
        .await;
        self.sweep.has_overflowed |= fence.len() == posts_max;
        fence.sort_unstable_by_key(|visit| visit.vertex);
        let report = link.notices().into_iter().reduce(|all: Report, cell: Report| Report {
            next_distance: all.next_distance.min(cell.next_distance),
            settled: all.settled + cell.settled,
            has_overflowed: all.has_overflowed + cell.has_overflowed,
        });
        (Band { distances, fence, needed_until: until }, report.expect("there is a cell"))
    }

    /// Credits the vertices, from the last band to the first. No more than `unseen` of all are likely to have been missed.
    pub async fn come_back(&mut self, link: &mut Link, unseen: f64) {
        let (patch, target_share) = (self.patch, 1.0 / (self.plain.vertices - 1) as f64);
        let farthest = self.bands.last().map_or(0, |band| band.distances.end) as f64;
        while let Some(band) = self.bands.pop() {
            let inflows = self.collect_inflows(link, &band).await;
            for lane in 0..self.sources.len() as u32 {
                self.descend(&band.distances, lane);
                let (Self { sweep, credits, bands, .. }, places) = (&mut *self, band.places(lane, patch));
                let fence = band.fence[places.clone()].iter().map(|visit| out_of_lane(visit, lane, patch).vertex);
                let inflows = fence.zip(inflows[places].iter().copied()).filter(|&(_, inflow)| inflow > 0.0);
                sweep.ascend(inflows, |visit, targets| {
                    let (credit, share) = (&mut credits[visit.vertex as usize], targets * target_share);
                    credit.moments.note(share);
                    credit.exposure += unseen.min(share * farthest / (2.0 * visit.distance as f64)) as f32;
                });
                for before in bands.iter_mut().filter(|before| before.needed_until >= band.distances.start) {
                    let places = before.places(lane, patch);
                    for visit in &mut before.fence[places] {
                        visit.inflow += (visit.paths * sweep.beyond(&out_of_lane(visit, lane, patch))).to_f64() as f32;
                    }
                }
            }
        }
    }

    /// Adds up, for each of the district's vertices in the fence of `band`, what has come back to it in all patches.
    async fn collect_inflows(&self, link: &mut Link, band: &Band) -> Vec<f32> {
        let (patch, len, cells) = (self.patch, self.patch.names.len() as u32, link.cells);
        let flows = band.fence.iter().filter(|visit| visit.inflow > 0.0).map(|visit| {
            let name = patch.names[(visit.vertex % len) as usize];
            (name.place.cell(cells), Inflow { name, lane: visit.vertex / len, flow: visit.inflow })
        });
        let mut sums = vec![0.0; band.fence.len()];
        link.shuffle(flows, |_, Inflow { name, lane, flow }| {
            let vertex = lane * len + patch.find(name).expect("it is of this district");
            sums[band.fence.binary_search_by_key(&vertex, |visit| visit.vertex).expect("it was posted")] += flow;
        })
        .await;
        sums
    }
}
