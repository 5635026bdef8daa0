//! Graphs that contract: the error bound is honest, changes are followed, and a replay is the same to the bit.

use std::sync::atomic::Ordering;

use roundhouse_betweenness::{Effort, Method};
use roundhouse_workload::reference::{Network, recall};
use roundhouse_workload::routes::{self, Tiers, Traffic};

use crate::support::{HASTY, Published, Rig, assert_covered, cramped, inserts, measure, side_by_side, true_scores};

#[test]
fn roads_stay_within_the_bound_as_they_change() {
    let (mut rig, mut network) = (Rig::new(measure(1, 3, 1)), Network::default());
    let mut traffic = Traffic::new(routes::roads(6_000, 1), 1);
    let jobs = [traffic.load(usize::MAX), traffic.stream(300), traffic.stream(600)].into_iter().map(|updates| {
        let result = rig.run(&updates);
        network.extend(updates);
        (result, network.clone())
    });
    side_by_side(jobs, |(result, network)| {
        let (truth, summary) = (network.betweenness(), result.summary);
        assert_eq!((summary.vertices as usize, summary.graph_digest), (truth.len(), network.digest()));
        assert!(summary.core_edges > 0 && summary.error_bound < 0.01, "{summary:?}");
        assert!(result.error(&truth) <= summary.error_bound);
        assert!(recall(result.top.iter().map(|ranked| ranked.vertex), &truth, 1_000) >= 0.97);
    });
}

#[test]
fn the_bound_of_a_core_covers_the_error_under_many_seeds() {
    side_by_side([routes::roads(5_000, 2), routes::hub_and_spoke(5_000, 2), routes::grid(4_300, 30, 2)], |routes| {
        let measure = |seed| measure(2, 2, seed).with_effort(Effort::of_samples(256));
        assert!(assert_covered((&routes, &true_scores(&routes)), measure, 0.1).summary.core_edges > 0);
    });
}

#[test]
fn the_bound_of_a_core_covers_the_error_with_half_of_the_samples_as_sources_and_with_fewer() {
    let routes = routes::roads(5_000, 3);
    let graph = (&routes[..], &true_scores(&routes));
    for (samples, visits_per_cell, sources) in [(512, 500_000, 250..258), (4_096, 200_000, 50..200)] {
        let effort = Effort { visits_per_cell, ..Effort::of_samples(samples) };
        let summary = assert_covered(graph, |seed| measure(2, 2, seed).with_effort(effort), 0.2).summary;
        assert!(summary.core_edges > 0 && sources.contains(&summary.samples), "{summary:?}");
    }
}

#[test]
fn reloaded_cells_go_on_bit_for_bit() {
    let [mut steady, mut reloaded] = [(); 2].map(|()| Rig::new(measure(2, 2, 3).with_effort(Effort::of_samples(128))));
    let mut traffic = Traffic::new(routes::roads(30_000, 3), 3);
    let mut batches = vec![traffic.load(20_000), traffic.load(usize::MAX)];
    batches.extend([1, 0, 2_000, 50].map(|count| traffic.stream(count)));
    // A new town, whose vertices have no neighbours to take their places from.
    batches.extend([inserts(routes::roads(1_500, 4)), traffic.stream(10)]);
    let mut rounds = Vec::new();
    for updates in batches {
        let result = steady.run(&updates);
        assert_eq!(result, reloaded.run(&updates));
        rounds.push(result.rounds);
        reloaded.reload();
    }
    assert_eq!(steady.reload(), reloaded.reload());
    assert!(rounds[1] <= 40 && rounds[2..7].iter().all(|&warm| warm <= 12), "{rounds:?}");
    assert!((13..=40).contains(&rounds[7]), "the order was not renewed: {rounds:?}");
}

/// In some of these rooms the cells spill their contractions to the disk, so that a warm job has to contract them all.
#[test]
fn cells_that_are_short_of_room_keep_their_order_and_go_on_bit_for_bit() {
    let sheds = |node_kib: u64| {
        let cramped = || Rig::new(measure(2, 2, 5).on_shared_nodes(node_kib << 10, 0).with_effort(HASTY));
        let (mut steady, mut reloaded, mut traffic) = (cramped(), cramped(), Traffic::new(routes::roads(40_000, 5), 5));
        let [cold, warm] = [traffic.load(usize::MAX), traffic.stream(3)].map(|updates| {
            let result = steady.run(&updates);
            assert_eq!(result, reloaded.run(&updates));
            reloaded.reload();
            result
        });
        warm.rounds < cold.rounds - 8 && warm.summary.contraction_work > cold.summary.contraction_work / 10 * 9
    };
    let rooms = side_by_side((2_900..5_100).step_by(250), |node_kib| sheds(node_kib).then_some(node_kib));
    let shedding: Vec<u64> = rooms.into_iter().flatten().collect();
    assert!((1..6).contains(&shedding.len()), "{shedding:?}");
}

#[test]
fn only_the_touched_regions_are_done_again() {
    let mut rig = Rig::new(measure(2, 2, 4).with_effort(Effort::of_samples(128)));
    let mut traffic = Traffic::new(routes::roads(200_000, 4), 4);
    let cold = rig.run(&traffic.load(usize::MAX)).summary.contraction_work;
    let warm = rig.run(&traffic.stream(3)).summary.contraction_work;
    assert!(0 < warm && warm < cold / 5, "{warm} of {cold}");
}

/// A cluster that is nearly full has no more room than this. Roads once got two samples there, and a ranking of noise.
#[test]
fn roads_are_contracted_with_all_their_samples_in_the_least_room() {
    let effort = Effort { samples: 1_024, samples_max: 1_024, ..Effort::USUAL };
    side_by_side([(60_000, 1, 1), (60_000, 1, 3), (100_000, 2, 3)], |(vertices, rows, columns)| {
        let updates = inserts(routes::roads(vertices, 6));
        let [tight, roomy] = [cramped(rows, columns, 6), measure(rows, columns, 6)]
            .map(|it| Rig::new(it.with_effort(effort)).run(&updates));
        assert!(tight.summary.method() == Method::Contraction && tight.summary.samples >= 1_000, "{:?}", tight.summary);
        let scores = roomy.top.iter().map(|ranked| (ranked.vertex, ranked.score)).collect();
        assert!(recall(tight.top.iter().map(|ranked| ranked.vertex), &scores, 1_000) >= 0.9, "{vertices} vertices");
    });
}

/// Few of its customers have two depots, so it has a small core. But a hub's score then rests on a handful of samples.
#[test]
fn a_tiered_network_that_contracts_well_is_still_searched_as_it_is() {
    let tiers = Tiers { upward: [1.05, 1.3, 1.6, 6.0], sideways: [0.0; 4], ..Tiers::USUAL };
    let (updates, mut network) = (inserts(routes::tiered(60_000, tiers, 1)), Network::default());
    network.extend(updates.iter().copied());
    let (truth, usual) = (network.estimate_by_pairs(400_000, 1), Effort { pairs_max: 200_000, ..Effort::USUAL });
    let outcomes = side_by_side([Effort { relative_error_percent_max: u16::MAX, ..usual }, usual], |effort| {
        let result = Rig::new(measure(1, 3, 1).with_effort(effort)).run(&updates);
        (result.summary.method(), recall(result.top.iter().map(|ranked| ranked.vertex), &truth, 1_000))
    });
    let [contracted, chosen] = outcomes.try_into().unwrap();
    assert!(contracted.0 == Method::Contraction && contracted.1 < 0.85, "{contracted:?}");
    assert!(chosen.0 == Method::Pairs && chosen.1 > 0.92, "{chosen:?}");
}

/// The core of a weighted grid is large, and here its edges do not fit in memory.
#[test]
fn a_core_that_is_partly_on_the_disk_stays_within_its_bound() {
    let updates = inserts(routes::grid(60_000, 1_000, 1));
    let effort = Effort { visits_per_cell: 20_000_000, ..Effort::of_samples(1_024) };
    let measures = [cramped(3, 3, 1), measure(3, 3, 1).on_own_nodes()];
    let [tight, roomy] =
        side_by_side(measures, |it| Rig::new(it.with_effort(effort)).run(&updates)).try_into().unwrap();
    // Each of its edges takes 76 bytes, and a cell has under 2 MB beside its store.
    let (summary, scores) = (tight.summary, roomy.top.iter().map(|ranked| (ranked.vertex, ranked.score)).collect());
    assert!(summary.method() == Method::Contraction && summary.core_edges > 30_000, "{summary:?}");
    let best = Published { top: tight.top[..1_000].to_vec(), ..tight };
    assert!(
        best.error(&scores) <= summary.error_bound + roomy.summary.error_bound && !summary.is_rough(),
        "{summary:?}"
    );
}

/// Sources and targets that are split off one sample need not add up to the number of vertices.
#[test]
fn the_hub_of_a_star_scores_no_more_than_one() {
    let updates = inserts((1..=5_000).map(|leaf| (0, leaf, 1)).collect());
    for seed in 0..24 {
        let effort = Effort { visits_per_cell: 100_000, ..Effort::of_samples(256 + 8 * seed) };
        let result = Rig::new(measure(2, 2, seed).with_effort(effort)).run(&updates);
        assert!(result.summary.method() == Method::Contraction && result.top[0].score <= 1.0, "{:?}", result.top[0]);
    }
}

/// While one cell joins all pairs, the others only wait.
#[test]
fn the_busiest_of_many_cells_has_a_small_part_of_the_work_on_the_core() {
    let updates = inserts(routes::roads(40_000, 1));
    for (rows, columns) in [(3, 3), (4, 5)] {
        let mut rig = Rig::new(measure(rows, columns, 1).on_own_nodes().with_effort(Effort::of_samples(2_048)));
        assert_eq!(rig.run(&updates).summary.method(), Method::Contraction);
        let [all, most] = [&rig.meter.polls, &rig.meter.step_polls_max].map(|it| it.load(Ordering::Relaxed));
        assert!(5 * most < all, "one of {rows} rows of {columns} cells has started {most} of {all} searches");
    }
}
