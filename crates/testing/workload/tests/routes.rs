//! The route families are valid at every size, and the estimate that judges large ones agrees with exact scores.

use roundhouse_model::Op;
use roundhouse_workload::reference::{Network, recall};
use roundhouse_workload::routes::{FAMILIES, Traffic};

fn loaded(traffic: &mut Traffic) -> Network {
    let mut network = Network::default();
    network.extend(traffic.load(usize::MAX));
    network
}

#[test]
fn every_family_has_about_the_vertices_asked_for_and_sends_no_loop() {
    for (family, vertices) in FAMILIES.iter().flat_map(|family| [(family, 100), (family, 20_000)]) {
        let mut traffic = (family.make)(vertices, 1);
        let updates = [traffic.load(usize::MAX), traffic.stream(vertices)].concat();
        assert!(updates.iter().all(|update| update.src != update.dst && update.weight > 0), "{}", family.name);
        let mut network = Network::default();
        network.extend(updates);
        assert!(network.vertices().len().abs_diff(vertices) < vertices / 10 + 30, "{}", family.name);
    }
}

#[test]
fn the_running_count_and_digest_are_those_of_the_edges_that_are_left() {
    let mut traffic = Traffic::named("tiered", 2_000, 1).unwrap();
    let (mut network, mut afresh) = (loaded(&mut traffic), Network::default());
    network.extend(traffic.stream(5_000));
    afresh.extend(network.inserts());
    assert_eq!((network.vertex_count(), network.digest()), (afresh.vertices().len(), afresh.digest()));
}

#[test]
fn the_top_hub_stays_closed_for_a_while_and_then_has_its_routes_again() {
    let mut traffic = Traffic::named("tiered", 20_000, 2).unwrap();
    let (mut network, hub) = (loaded(&mut traffic), traffic.id(0));
    let degree = |network: &Network| network.inserts().filter(|edge| edge.src == hub || edge.dst == hub).count();
    let (before, stream) = (degree(&network), traffic.stream(2_200));
    let closing = stream.iter().position(|update| (update.op, update.src) == (Op::DeleteVertex, hub)).unwrap();
    network.extend(stream[..closing + 700].iter().copied());
    assert_eq!(degree(&network), 0);
    network.extend(stream[closing + 700..].iter().copied());
    assert!(before > 50 && degree(&network) >= before - 2);
}

#[test]
fn the_estimate_is_unbiased_even_among_ties_and_its_halves_agree() {
    for name in ["tiered-legs", "grid", "roads"] {
        let network = loaded(&mut Traffic::named(name, 400, 3).unwrap());
        let (exact, estimate) = (network.betweenness(), network.estimate(10_000, 3, 2));
        for (vertex, score) in &exact {
            assert!((estimate.scores[vertex] - score).abs() < 0.001 + 0.08 * score, "{name}: {vertex} has {score}");
        }
        let mut ranked = network.vertices();
        ranked.sort_by(|a, b| estimate.scores[b].total_cmp(&estimate.scores[a]));
        assert!(recall(ranked, &exact, 40) >= 0.9 && estimate.agreement(40) >= 0.85, "{name}");
        assert!(network.estimate(2, 3, 1).agreement(40) < 0.85, "{name}");
    }
}
