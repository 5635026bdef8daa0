//! A list of demands, sent over a hierarchy if that is likely to beat a search from each origin.

use super::{Edge, Hierarchy, LANES, Limits, Settled};
use crate::Freight;
use crate::paged::{Lease, Memory, Result};
use crate::way::{Way, Ways};

/// A destination costs about as much as a search's visit to so many vertices. Up to the second number of them cost next to nothing.
const VISITS_PER_DESTINATION: usize = 200;
const FEW_DESTINATIONS: usize = 4_096;

/// A search takes about as long for an edge as so many steps of the order. Every graph gets the steps of some origins.
const STEPS_PER_SEARCHED_EDGE: usize = 40;
const ORIGINS_COUNTED_MIN: usize = 10;

/// What all demands have come to.
pub(crate) struct Routed {
    pub flows: Settled<f64>,
    pub freight: Freight,
    _lease: Lease,
}

/// Each of the `demands` is an origin, another vertex and an amount. No two have the same ends.
/// It gives up unless it fits in the `memory` that is free.
pub(crate) fn route(
    vertices: usize,
    edges: impl Iterator<Item = Edge> + Clone,
    ways: Ways,
    mut demands: Vec<[u32; 3]>,
    memory: &Memory,
) -> Result<Option<Routed>> {
    let own_bytes = 3 * vertices * size_of::<u32>();
    let Some(bytes) = memory.part_bytes(100).checked_sub(own_bytes) else { return Ok(None) };
    let mut places = vec![0u32; vertices];
    let [mut origins, mut destinations] = [(); 2].map(|()| Vec::with_capacity(vertices.min(demands.len())));
    for &[origin, destination, _] in &demands {
        origins.extend((places[origin as usize] & 1 == 0).then_some(origin));
        places[origin as usize] |= 1;
        destinations.extend((places[destination as usize] < 2).then_some(destination));
        places[destination as usize] |= 2;
    }
    let (origin_count, edge_count) = (origins.len(), edges.clone().count());
    if destinations.len() > FEW_DESTINATIONS.max(origin_count * vertices / VISITS_PER_DESTINATION) {
        return Ok(None);
    }
    let limits = Limits::of(edge_count, bytes);
    let steps = limits.steps.min((origin_count.max(ORIGINS_COUNTED_MIN) * edge_count * STEPS_PER_SEARCHED_EDGE) as u64);
    let Some(mut hierarchy) = Hierarchy::new(vertices, edges, ways, Limits { steps, ..limits }) else {
        return Ok(None);
    };

    destinations.sort_unstable_by_key(|&vertex| hierarchy.rank(vertex));
    destinations.iter().zip(0..).for_each(|(&vertex, place)| places[vertex as usize] = place);
    origins.sort_unstable_by_key(|&vertex| hierarchy.rank(vertex));
    demands.iter_mut().for_each(|demand| demand[1] = places[demand[1] as usize]);
    origins.iter().zip(0..).for_each(|(&vertex, place)| places[vertex as usize] = place);
    demands.iter_mut().for_each(|demand| demand[0] = places[demand[0] as usize]);
    // The demands of the origins that make a convoy lie together, by destination.
    demands.sort_unstable_by_key(|&[origin, place, _]| u64::from(origin / LANES as u32) << 32 | u64::from(place));
    let demand = demands.iter().map(|demand| u64::from(demand[2])).sum();
    let (mut freight, mut first) = (Freight { cost: 0, demand, unserved: demand }, 0);
    while first < destinations.len() {
        let Some(mut group) = hierarchy.aim(&destinations[first..], Way::Forward) else { return Ok(None) };
        let end = first + group.len();
        for (all, start) in
            demands.chunk_by(|one, other| one[0] / LANES as u32 == other[0] / LANES as u32).zip((0..).step_by(LANES))
        {
            let [from, to] = [first, end].map(|place| all.partition_point(|demand| (demand[1] as usize) < place));
            let mut waiting = start..origins.len().min(start + LANES);
            while from < to && !waiting.is_empty() {
                memory.ensure_wanted()?;
                let Some(count) = group.depart(origins[waiting.clone()].iter().map(|&origin| (origin, 1.0))) else {
                    return Ok(None);
                };
                for &[origin, place, amount] in &all[from..to] {
                    let lane = Some((origin as usize).wrapping_sub(waiting.start)).filter(|&lane| lane < count);
                    if let Some(length) = lane.and_then(|lane| group.send_from(lane, place as usize - first, amount)) {
                        freight.cost += u128::from(amount) * u128::from(length);
                        freight.unserved -= u64::from(amount);
                    }
                }
                waiting.start += count;
            }
        }
        group.deliver();
        first = end;
    }
    let flows = hierarchy.settle();
    Ok(Some(Routed { _lease: memory.lease(bytes - flows.free_bytes(), 100), flows, freight }))
}
