//! All targets of some dozens of sources, in a deep graph that neither contracts nor fits one cell: a grid.
//!
//! Each cell has a [`patch`]: a district, and a rim of some width around it. The searches go out in *bands* of distances
//! of that width. A shortest path to the district enters a band inside the patch, and stays in it. So each cell crosses a
//! band alone, however many hops that takes and however often tied paths cross its border, and a band is one round.
//!
//! All that is kept of a band is its *fence*: the vertices so near its end that later bands begin at them, or could
//! otherwise turn back through them. On the way back each band is searched again from its fence. Fences are a small part
//! of the graph, so many sources go at once, each in a *lane*.

mod districts;
mod lanes;
mod patch;
mod rims;
mod sweep;

use bytemuck::{Pod, Zeroable};

use self::lanes::{Credit, Lanes};
pub(super) use self::patch::Patch;
use self::patch::{Name, Size};
use self::sweep::{Sweep, Visit};
use super::Plain;
use super::deadline::Deadline;
use super::moments::{self, Drawn, Moments, unseen_share};
use crate::allowance::Allowance;
use crate::estimate::Estimate;
use crate::link::Link;
use crate::table::grown_bytes;

/// Fences have this part of the room at least. A wider rim makes them thinner, and the rounds fewer.
const ROOM_PER_FENCES: usize = 4;
/// More sources than this are worth less than an earlier result.
const SOURCES_MAX: u64 = 256;
/// So is a further pass once the job has had this many exchanges, if there are sources enough for a useful answer.
const PATIENT_EXCHANGES: u32 = 640;
const USEFUL_SOURCES: u64 = 32;

/// What one cell could do.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Offer {
    /// How many sources it has room for at once, and time for in all.
    lanes: u64,
    sources: u64,
    district_vertices: u64,
}

/// What `allowance` leaves for fences beside a patch.
fn fence_bytes(size: Size, allowance: Allowance) -> usize {
    let search_bytes = Sweep::bytes(size) + size.vertices * size_of::<Credit>();
    allowance.less(size.bytes() + search_bytes + 2 * allowance.narrowest_window_bytes()).free_bytes()
}

fn is_searchable(size: Size, allowance: Allowance) -> bool {
    fence_bytes(size, allowance) > allowance.free_bytes() / ROOM_PER_FENCES
}

impl Offer {
    fn new(plain: &Plain<'_>, patch: &Patch, width: u64, fence_bytes_max: usize) -> Self {
        let Size { vertices, hops } = patch.size();
        // A vertex is in a fence if it is within two of its heaviest hops of a band's end.
        let chances = (0..vertices as u32).map(|vertex| (2.0 * patch.heaviest(vertex) as f64 / width as f64).min(1.0));
        let fenced = chances.sum::<f64>() as usize;
        let lanes = (fence_bytes_max / 8 * 7 / grown_bytes::<Visit>(fenced)).min(u32::MAX as usize / (vertices + 1));
        // Going out twice makes a search half as dear again.
        let source_visits = 3 * (vertices + hops / 2) as u64 / 2 + 1;
        Self {
            lanes: if fenced <= vertices / 2 { lanes as u64 } else { 0 },
            sources: (plain.layout.effort.visits_per_cell / source_visits).clamp(1, SOURCES_MAX),
            district_vertices: patch.own.len() as u64,
        }
    }
}

/// Returns `None` if the rim is too narrow for its weights, or a band does not fit.
pub(super) async fn search(plain: &Plain<'_>, patch: Patch, link: &mut Link, allowance: Allowance) -> Option<Estimate> {
    let width = Some(link.least(patch.rim_width().unwrap_or(u64::MAX)).await).filter(|&width| width > 0)?;
    let fence_bytes_max = fence_bytes(patch.size(), allowance);
    let offers = link.share(Offer::new(plain, &patch, width, fence_bytes_max)).await;
    let wanted = offers.iter().map(|offer| offer.sources).min()?;
    let offered_lanes = offers.iter().map(|offer| offer.lanes).min()?.min(wanted);
    let first_rank = offers[..link.me].iter().map(|offer| offer.district_vertices).sum();

    let deadline = Deadline::new(link, plain.layout.effort);
    let (mut lanes, mut count, mut unsettled) = (Lanes::new(plain, &patch, width, fence_bytes_max, deadline), 0, 0);
    let mut lanes_max = offered_lanes;
    while lanes_max > 0 && count < wanted && unsettled == 0 {
        let (began, end) = (link.exchanges(), wanted.min(count + lanes_max));
        lanes.draw_sources(link, count..end, first_rank).await;
        if let Some(missed) = lanes.go_out(link).await {
            (count, unsettled) = (end, missed);
            lanes.come_back(link, unseen_share(count)).await;
        } else {
            lanes_max = (end - count) / 2;
        }
        let is_enough = count >= USEFUL_SOURCES && link.exchanges() > PATIENT_EXCHANGES;
        if is_enough || !deadline.allows_another(link, began) {
            break;
        }
    }
    // If passes overflow again and again, the graph is no grid. The few sources that did fit may all be on lone edges.
    if count == 0 || (count < USEFUL_SOURCES && lanes_max <= offered_lanes / 4) {
        return None;
    }

    let credits = lanes.into_credits();
    let (moments, exposure) = send_home(plain, link, { patch }.names, credits).await;
    let drawn = Drawn::of_sources(count, plain.vertices, unsettled, Some(exposure));
    Some(moments::conclude(plain, link, allowance, moments, drawn).await)
}

/// Returns the moments of this home's vertices, and the greatest exposure of any vertex.
async fn send_home(plain: &Plain<'_>, link: &mut Link, names: Vec<Name>, credits: Vec<Credit>) -> (Vec<Moments>, f64) {
    #[derive(Clone, Copy, Pod, Zeroable)]
    #[repr(C)]
    struct Parcel(u32, Credit);

    let own = plain.numbering.of(link.me);
    let (mut moments, mut exposures) = (vec![Moments::default(); own.len()], vec![0f32; own.len()]);
    let parcels = names.into_iter().zip(credits).map(|(name, credit)| Parcel(name.number, credit));
    link.shuffle(parcels.map(|parcel| (plain.numbering.home(parcel.0), parcel)), |_, Parcel(vertex, credit)| {
        moments[vertex as usize - own.start].merge_part(credit.moments);
        exposures[vertex as usize - own.start] += credit.exposure;
    })
    .await;
    let exposures = link.share(exposures.into_iter().fold(0.0, f32::max)).await;
    (moments, exposures.into_iter().fold(0.0, f32::max).into())
}
