//! Pairs against the reference.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::Update;
use roundhouse_rounds::MemoryScratch;
use roundhouse_workload::reference::Arcs;
use roundhouse_workload::routes;

use super::*;
use crate::paged::{Access, Sequence};
use crate::plain::lists::Sorter;
use crate::plain::moments::Shares;
use crate::plain::outgrown::{Budget, Outgrown};
use crate::way::Ways;

const VERTICES: u32 = 60;
const PAIRS: f64 = (VERTICES * (VERTICES - 1)) as f64;

#[test]
fn all_pairs_add_up_to_the_exact_scores_whether_searched_from_both_ends_or_from_one() -> Result<()> {
    for (seed, weight_max) in (0..).zip([1, 2, 5, u32::MAX / 2]) {
        let mut routes = routes::small_world(VERTICES as usize - 3, 2, weight_max, seed);
        routes.extend([(57, 58, 1), (58, 59, 1)]);
        routes.iter_mut().for_each(|route| route.2 *= 2);
        check(&routes::one_way(&routes, 50, seed), Ways::Directed)?;
        check(&routes, Ways::Undirected)?;
    }
    Ok(())
}

fn check(routes: &[routes::Route], ways: Ways) -> Result<()> {
    let mut arcs = Arcs::new(ways.is_directed());
    arcs.extend(routes.iter().map(|&(a, b, weight)| Update::weighted(a, b, weight)));
    let (truth, routes) = (arcs.betweenness(), Vec::from_iter(arcs.routes()));
    let memory = Memory::new(Arc::new(MemoryScratch), 1 << 20);
    let mut sorter = Sorter::new(2 * routes.len(), ways, &memory, 0)?;
    (EDGE..).zip(&routes).try_for_each(|(edge, &(a, b, weight))| sorter.join([a as u32, b as u32], weight, edge))?;
    let graph = sorter.into_lists(VERTICES as usize, Access::Random, &memory)?;
    let (mut graph, mut numbers) = Reduced::new(graph, true, [], &memory)?;

    let (mut meeting, [mut from_both, mut from_one]) = (Meeting::new(&memory, 2), [(); 2].map(|()| BTreeMap::new()));
    let mut outgrown = Outgrown::new((VERTICES * VERTICES).into(), &memory)?;
    for ends in (0..VERTICES).flat_map(|first| (0..first).flat_map(move |second| [[first, second], [second, first]])) {
        outgrown.push(ends)?;
        assert!(meeting.run(&mut graph, ends)?);
        meeting.credit(&mut graph, |passed, share| {
            *from_both.entry(passed).or_insert(0.0) += share / PAIRS;
            Ok(())
        })?;
    }
    let (shares, mut searched) =
        (Shares::new(VERTICES as usize, routes.len(), &memory, 100)?, Sequence::new(PAIRS as usize, &memory, 0)?);
    let budget = Budget { visits_max: u64::MAX, finished_min: 2 };
    let (Shares { mut moments, edges }, _) = outgrown.finish(graph, shares, &mut searched, budget, &memory)?;
    for share in edges.add_up(&memory)?.into_records() {
        from_one.insert(share?.number, share?.moments.sum / PAIRS);
    }
    let mut scores = Vec::from_iter((EDGE..).zip(routes.iter().map(|&(a, b, _)| truth.edges[&[a, b]])));
    for vertex in 0..VERTICES {
        from_one.insert(vertex, moments.get(vertex as usize)?.mean(PAIRS));
        scores.push((vertex, truth.vertices[&u64::from(*numbers.get(vertex as usize)?)]));
    }
    for (passed, score) in scores {
        let found = [&from_both, &from_one].map(|sums| *sums.get(&passed).unwrap_or(&0.0));
        assert!(found.iter().all(|found| (found - score).abs() < 1e-12), "{ways:?} {passed:x}: {found:?}, not {score}");
    }
    Ok(())
}
