//! Copies stay spread over zones, whatever fails or joins, and the status says when they cannot be.

use std::collections::BTreeSet;

use proptest::prelude::*;
use roundhouse_cluster_state::leader::Survey;
use roundhouse_model::NodeId;
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{Cluster, MATCHING};

use crate::bench::delete;
use crate::crew::Crew;

fn zone_count(nodes: &[NodeId]) -> usize {
    nodes.iter().map(|node| node.0 % 3).collect::<BTreeSet<_>>().len()
}

fn warnings(crew: &Crew) -> Vec<String> {
    Survey::new(&crew.bench.cluster_state, &crew.roll, crew.bench.now_ms).warnings(&Default::default())
}

#[test]
fn a_calm_cluster_moves_nothing_and_warns_only_of_too_few_zones() {
    for (node_count, zones) in (5..=24).chain([64, 128]).flat_map(|count| (1..=5).map(move |zones| (count, zones))) {
        let crew = Crew::new(Cluster::of_size(node_count).in_zones(zones), MIB);
        assert_eq!((crew.problems(), &crew.moves), (vec![], &vec![]), "{node_count} nodes in {zones} zones");
        assert_eq!(warnings(&crew).is_empty(), zones >= 3, "{:?}", warnings(&crew));
    }
}

#[test]
fn a_checkpoint_is_stable_in_two_zones_of_three_and_never_in_one() {
    for (zones_down, is_stable) in [(1, true), (2, false)] {
        let mut crew = Crew::new(Cluster::of_size(24).in_zones(3), MIB);
        (0..24).filter(|node| node % 3 < zones_down).for_each(|node| crew.kill(NodeId(node)));
        crew.bench.save(delete(MATCHING)).unwrap();
        let batch = crew.bench.run(false, [MIB, 0]);
        crew.run_ms(60_000);
        assert_eq!(crew.bench.cluster_state.placement().measures[&MATCHING].stable.batch == batch, is_stable);
        assert_eq!(warnings(&crew).iter().any(|warning| warning.contains("not spread")), !is_stable);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn after_any_faults_all_is_spread_again_and_the_cluster_rests(
        node_count in 8..40_u32,
        cell_mib in 0..20_u64,
        faults in prop::collection::vec((any::<u32>(), any::<bool>(), any::<bool>(), 0..40_000_u64), 1..8),
    ) {
        let mut crew = Crew::new(Cluster::of_size(node_count).in_zones(3), cell_mib * MIB);
        for (victim, is_zone, is_healing, pause_ms) in faults {
            if is_healing {
                crew.down.clear();
            }
            let is_hit = |&node: &u32| node == victim % node_count || (is_zone && node % 3 == victim % 3);
            (0..node_count).filter(is_hit).for_each(|node| crew.kill(NodeId(node)));
            crew.run_ms(1_300 + pause_ms);
            if crew.problems().is_empty() {
                prop_assert!(crew.holders().values().all(|nodes| nodes.len() >= 3 && zone_count(nodes) >= 2));
            }
        }
        crew.down.clear();
        crew.run_ms(60_000);
        crew.moves.clear();
        crew.run_ms(5_000);
        prop_assert_eq!((&crew.moves, crew.problems(), warnings(&crew)), (&vec![], vec![], vec![]));
        let part = &crew.bench.cluster_state.placement().measures[&MATCHING];
        prop_assert!(part.replica_nodes.iter().chain(&part.relays).all(|nodes| nodes.len() == 2 && zone_count(nodes) == 2));
        prop_assert!(crew.holders().values().all(|nodes| zone_count(nodes) == 3));
        let replica_nodes = part.replica_nodes.concat();
        prop_assert_eq!(replica_nodes.iter().collect::<BTreeSet<_>>().len(), replica_nodes.len());
    }
}
