//! The planted workload knows its digest and its optimum, which the plain reference confirms.

use roundhouse_model::Op;
use roundhouse_workload::planted::{Part, Planted, Totals};
use roundhouse_workload::reference::Graph;

fn check(graph: &Graph, totals: Totals) {
    assert_eq!((graph.edge_count() as u64, graph.digest()), (totals.edges, totals.digest));
    let optimum = graph.problem().optimum().weight;
    assert!((totals.optimum - totals.cut_weight..=totals.optimum).contains(&optimum));
}

/// Applies the parts in an order that only just respects `after`: each as early as it may.
fn apply(mut parts: Vec<Part>, graph: &mut Graph, totals: &mut Totals) {
    let mut saved = parts.first().map_or(0, |part| part.number - 1);
    while !parts.is_empty() {
        let part = parts.remove(parts.iter().rposition(|part| part.after <= saved).unwrap());
        saved = parts.first().map_or(u32::MAX, |first| first.number - 1);
        graph.extend(part.updates);
        *totals += part.change;
    }
}

#[test]
fn the_totals_are_true_through_a_stream_with_storms_and_another_process_finds_its_end() {
    for is_weighted in [false, true] {
        let fresh = Planted::new(30_000, is_weighted, 1);
        let (mut planted, mut graph, places) = (fresh.clone(), Graph::new(is_weighted), 0..fresh.place_count());
        graph.extend(planted.inserts(places.clone()));
        let mut totals = planted.totals(places.clone());
        assert!(totals.edges.abs_diff(30_000) < 6_000);
        assert!((graph.problem().greedy().weight as f64) < 0.97 * totals.optimum as f64);
        for _ in 0..5 {
            check(&graph, totals);
            graph.problem().optimum().pairs.into_iter().for_each(|pair| planted.note(pair, true));
            let mut parts = planted.storm(100, 30);
            parts.extend((0..70).map(|_| planted.stream(50)));
            apply(parts, &mut graph, &mut totals);
            assert!(totals.cut_weight > 0);
        }
        apply(planted.finish(30), &mut graph, &mut totals);
        check(&graph, totals);
        assert_eq!(totals, planted.totals(places.clone()));

        let start = fresh.totals(places);
        assert_eq!(fresh.clone().seek(start, totals.digest, 10_000), Some(totals));
        assert_eq!(fresh.clone().seek(start, totals.digest ^ 1, 10_000), None);
    }
}

#[test]
fn the_abridged_stream_keeps_the_followed_loads_whole() {
    let mut planted = Planted::new(30_000, true, 2).following(4);
    let (mut whole, mut followed) = (Graph::new(true), Graph::new(true));
    whole.extend(planted.inserts(0..planted.place_count()));
    followed.extend(planted.followed_inserts());
    whole.problem().optimum().pairs.into_iter().for_each(|pair| planted.note(pair, true));
    for part in (0..300).map(|_| planted.stream(50)) {
        whole.extend(part.updates);
        followed.extend(part.abridged);
    }
    assert!(whole.weighted_edges().filter(|edge| planted.follows(edge.0)).eq(followed.weighted_edges()));
}

#[test]
fn the_totals_are_true_while_the_hub_leaves_and_returns() {
    for (is_weighted, stretches) in [(false, 6), (true, 6), (false, 2)] {
        let fresh = Planted::with_degree(30_000, Some(10), is_weighted, 3);
        let (mut planted, mut graph) = (fresh.clone().with_hub_leaving_after(60), Graph::new(is_weighted));
        graph.extend(planted.inserts(0..planted.place_count()));
        let start = planted.totals(0..planted.place_count());
        let (mut totals, mut fewest) = (start, start.edges);
        for _ in 0..stretches {
            graph.problem().optimum().pairs.into_iter().for_each(|pair| planted.note(pair, true));
            apply((0..55).map(|_| planted.stream(50)).collect(), &mut graph, &mut totals);
            check(&graph, totals);
            fewest = fewest.min(totals.edges);
        }
        assert!(fewest + planted.place_count() as u64 / 5 < start.edges);
        apply(planted.finish(30), &mut graph, &mut totals);
        check(&graph, totals);
        assert_eq!(fresh.clone().seek(start, totals.digest, 10_000), Some(totals));
    }
}

#[test]
fn a_graph_that_got_only_some_parts_of_a_stream_is_mended_and_then_found() {
    for is_weighted in [false, true] {
        let fresh = Planted::with_degree(30_000, Some(10), is_weighted, 4);
        let (mut planted, mut graph) = (fresh.clone().with_hub_leaving_after(60), Graph::new(is_weighted));
        graph.extend(planted.inserts(0..planted.place_count()));
        graph.extend((0..30).flat_map(|_| planted.stream(50).updates));
        graph.problem().optimum().pairs.into_iter().for_each(|pair| planted.note(pair, true));
        let (first_event, mut parts) = (planted.event_count(), planted.storm(100, 30));
        parts.extend((0..50).map(|_| planted.stream(50)));
        let cuts = parts.iter().flat_map(|part| &part.abridged).filter(|update| update.op == Op::Delete);
        let cuts = Vec::from_iter(cuts.map(|update| (update.src, update.dst)));
        graph.extend(parts.into_iter().filter(|part| part.number % 3 != 0).flat_map(|part| part.updates));

        let start = fresh.totals(0..fresh.place_count());
        assert_eq!(fresh.clone().seek(start, graph.digest(), 10_000), None);
        graph.extend(fresh.clone().mend(first_event..planted.event_count(), &cuts));
        check(&graph, fresh.clone().seek(start, graph.digest(), 10_000).unwrap());
    }
}

#[test]
fn uneven_traffic_keeps_to_a_few_loads_and_moves_an_optimum_that_greedy_misses() {
    let fresh = Planted::with_degree(200_000, Some(100), true, 5).uneven();
    let (mut planted, mut graph) = (fresh.clone(), Graph::new(true));
    graph.extend(planted.inserts(0..planted.place_count()));
    let start = planted.totals(0..planted.place_count());
    let (mut totals, mut best) = (start, graph.problem().optimum());
    for _ in 0..4 {
        apply((0..10).map(|_| planted.stream(600)).collect(), &mut graph, &mut totals);
        let (problem, before) = (graph.problem(), best);
        best = problem.optimum();
        assert_eq!((best.weight, graph.digest()), (totals.optimum, totals.digest));
        assert!((problem.greedy().weight as f64) < 0.94 * best.weight as f64);
        let is_undone = |pair: &&(u64, u64)| graph.contains(pair.0, pair.1) && !best.pairs.contains(pair);
        assert!(before.weight != best.weight && before.pairs.iter().filter(is_undone).count() > 5);
    }
    assert_eq!(fresh.clone().seek(start, totals.digest, 10_000), Some(totals));

    let changed_places = |mut planted: Planted| {
        let before = planted.clone();
        while planted.event_count() < 200 {
            planted.stream(1);
        }
        let has_changed = |&at: &usize| planted.inserts(at..at + 1).ne(before.inserts(at..at + 1));
        (0..planted.place_count()).filter(has_changed).count()
    };
    assert!(changed_places(fresh) * 10 < changed_places(Planted::with_degree(200_000, Some(100), true, 5)) * 9);
}
