//! The contract's section "Reading".

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use roundhouse_workload::{Edge, Workload};
use serde_json::json;

use super::cluster::Cluster;
use super::http::{Answer, Gateway, eventually};
use super::model::{Model, edge};

const ROUTES: [&str; 5] = ["?", "/pairs?", "/changes?from=0&", "/left/1?", "/right/1?"];

fn check_changes(answer: &Answer, (from, before): &(u64, Vec<Edge>), (to, after): &(u64, Vec<Edge>)) {
    assert_eq!(answer.label, Some(*to));
    let (before, after) = (BTreeSet::from_iter(before), BTreeSet::from_iter(after));
    let mut expected = Vec::from_iter(before.difference(&after).map(|&&pair| ("-,", pair)));
    expected.extend(after.difference(&before).map(|&&pair| ("+,", pair)));
    let mut lines = Vec::from_iter(answer.text().lines().map(|line| (&line[..2], edge(&line[2..]))));
    expected.sort_unstable();
    lines.sort_unstable();
    assert!(lines == expected, "the changes from {from} to {to} are wrong");
}

fn check_lookups(gateway: &Gateway, (batch, pairs): &(u64, Vec<Edge>), edges: impl Iterator<Item = Edge>) {
    for (left, right) in edges {
        let right_mate = pairs.iter().find(|pair| pair.0 == left).map(|pair| pair.1);
        let left_mate = pairs.iter().find(|pair| pair.1 == right).map(|pair| pair.0);
        for (tail, expected) in [
            (
                format!("/left/{left}"),
                json!({"batch": batch, "left": left, "right": right_mate, "weight": right_mate.map(|_| 1), "owner": null}),
            ),
            (
                format!("/right/{right}"),
                json!({"batch": batch, "left": left_mate, "right": right, "lefts": left_mate.as_slice()}),
            ),
        ] {
            let answer = gateway.matching(&format!("{tail}?batch={batch}"));
            assert_eq!((answer.json(), answer.label), (expected, Some(*batch)));
        }
    }
}

/// Runs batches in which published pairs are deleted, and then reads every one of them in every way.
fn every_route_agrees_with_the_model(node_count: usize) {
    let mut cluster = Cluster::new(node_count, "--manual-batches --checkpoint-every 256KiB");
    let (mut model, mut workload) = (Model::default(), Workload::wide(40_000, node_count as u64));
    let mut history = vec![model.check(cluster.gateway(0))];
    assert_eq!(history[0], (0, Vec::new()));
    for turn in 1..=8 {
        let updates = match turn {
            1 => workload.load(usize::MAX),
            4 => Vec::new(),
            6 => workload.storm(Some(5_000)),
            _ => workload.stream(4_000),
        };
        model.save(cluster.gateway(turn), &updates);
        model.batch = cluster.gateway(turn + 1).close_batch();
        let (batch, pairs) = model.check(cluster.gateway(turn + 2));
        assert_eq!(batch, turn as u64);
        assert_eq!(cluster.gateway(turn).matching("").label, Some(batch), "P3: a plain read went backward");
        let before = &history[turn - 1].1;
        before
            .iter()
            .filter(|pair| pairs.binary_search(pair).is_err())
            .for_each(|&(left, right)| workload.unpaired(left, right));
        pairs
            .iter()
            .filter(|pair| before.binary_search(pair).is_err())
            .for_each(|&(left, right)| workload.paired(left, right));
        history.push((batch, pairs));
    }
    for (turn, result) in history.iter().enumerate() {
        for earlier in &history[..=turn] {
            let tail = format!("/changes?from={}&batch={}", earlier.0, result.0);
            check_changes(&cluster.gateway(turn).matching(&tail), earlier, result);
        }
        let some_edges = model.graph.edges().take(20).chain(history[1].1.iter().copied().step_by(500));
        check_lookups(cluster.gateway(turn), result, some_edges.chain([(0, u64::MAX)]));
    }
    cluster.down();
}

#[test]
fn every_route_agrees_with_the_model_on_1_node() {
    every_route_agrees_with_the_model(1);
}

#[test]
fn every_route_agrees_with_the_model_on_3_nodes() {
    every_route_agrees_with_the_model(3);
}

#[test]
fn every_route_agrees_with_the_model_on_17_nodes() {
    every_route_agrees_with_the_model(17);
}

#[test]
fn the_query_chooses_the_batch() {
    let cluster = Cluster::new(3, "--manual-batches");
    let gateway = cluster.gateway(0);
    std::thread::scope(|scope| {
        let waiting =
            ROUTES.map(|route| scope.spawn(move || gateway.matching(&format!("{route}min_batch=1&wait_ms=30000"))));
        gateway.csv("", "insert,1,1").text();
        assert_eq!(gateway.matching("").number("batch"), 0, "only a client closes a batch");
        cluster.gateway(1).close_batch();
        assert_eq!(waiting.map(|reader| reader.join().unwrap().label), [Some(1); 5]);
    });
    for (turn, route) in ROUTES.into_iter().enumerate() {
        let get = |query: &str| cluster.gateway(turn).matching(&format!("{route}{query}"));
        assert_eq!(
            ["", "min_batch=1", "min_batch=0", "batch=1", "batch=0"].map(|query| get(query).label),
            [1, 1, 1, 1, 0].map(Some)
        );
        assert_eq!(["batch=2", "min_batch=2"].map(|query| get(query).status), [404, 503]);
        let began = Instant::now();
        assert_eq!(get("min_batch=2&wait_ms=200").status, 503);
        assert!(began.elapsed() >= Duration::from_millis(200));
        for query in ["batch=x", "batch=-1", "min_batch=", "min_batch=1&wait_ms=30001", "batch=1&min_batch=1"] {
            assert_eq!(get(query).status, 400, "{route}{query}");
        }
    }
    let tails =
        ["/changes", "/changes?from=x", "/left/x", "/right/-1", "/left/18446744073709551616", "/changes?from=2"];
    assert_eq!(tails.map(|tail| gateway.matching(tail).status), [400, 400, 400, 400, 400, 404]);
    assert_eq!(gateway.get("/v1/graphs/other/matching").status, 404);
    assert!(gateway.get("/openapi.json").json()["paths"]["/v1/graphs/{graph}/matching/pairs"]["get"].is_object());
}

/// The routes come from the gateway's own description, so a new one cannot be left out.
#[test]
fn every_route_refuses_a_parameter_that_it_does_not_know_and_does_nothing() {
    let cluster = Cluster::new(1, "--manual-batches");
    let gateway = cluster.gateway(0);
    gateway.csv("?_trace=1&%5Fother&", "insert,1,2").text();
    for (route, methods) in gateway.get("/openapi.json?_=1").json()["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let graph = if method == "put" { "new" } else { "compat" };
            let path = route.replace("{graph}", graph).replace("{id}", "1").replace(['{', '}'], "") + "?dry_run=true";
            let answer = match method.as_str() {
                "put" => gateway.put(&path, r#"{"measure": "matching"}"#),
                "post" => gateway.post(&path, "text/csv", "delete_left,1"),
                "delete" => gateway.delete(&path),
                _ => gateway.get(&path),
            };
            assert!(answer.status == 400 && answer.body.contains("dry_run"), "{method} {path}: {answer:?}");
        }
    }
    // Other routes, or other methods of the same, know these.
    for tail in [
        "?limit=1",
        "/pairs?k=1",
        "?Batch=0",
        "/pairs?owner=7",
        "/claims?producer=p&seq=1",
        "/claims/changes?from=0&owner=7",
    ] {
        assert_eq!(gateway.matching(tail).status, 400, "{tail}");
    }
    assert_eq!(["/?x", "/openapi.json?x", "/nowhere?x"].map(|path| gateway.get(path).status), [400, 400, 404]);
    assert_eq!(gateway.delete("/v1/graphs/compat/matching?batch=0").status, 405);
    assert!(gateway.matching("?minbatch=0").body.contains("it takes batch, min_batch, wait_ms"));
    assert_eq!(gateway.matching("?min%5Fbatch=0").status, 200);
    assert_eq!(gateway.matching("?k=1").text(), gateway.matching("").text(), "the clients of 0.1.0 send this");
    ureq::head(format!("http://{}/v1/graphs/compat/matching?batch=0", gateway.address)).call().unwrap();

    assert_eq!(gateway.close_batch(), 1);
    assert_eq!((gateway.await_batch(1).number("edges"), gateway.get("/v1/graphs/new").status), (1, 404));
}

#[test]
fn a_batch_stays_readable_for_a_minute_across_checkpoints_and_a_restart_and_is_then_gone() {
    let mut cluster = Cluster::new(3, "--manual-batches --checkpoint-every 1KiB");
    let (mut model, mut workload) = (Model::default(), Workload::wide(2_000, 1));
    let mut publish = |cluster: &Cluster, count| {
        model.save(cluster.gateway(0), &workload.load(count));
        model.batch = cluster.gateway(0).close_batch();
        model.check(cluster.gateway(0))
    };
    let minute_over = Instant::now() + Duration::from_secs(60);
    let first = publish(&cluster, 500);
    let overtaken = Instant::now();
    let later = [500, 500, 500].map(|count| publish(&cluster, count));
    cluster.down();
    cluster.up();
    let gateway = cluster.gateway(1);
    while Instant::now() < minute_over {
        let answer = gateway.matching("/changes?from=0&batch=1");
        // A request that was held up may have been answered after the minute.
        if answer.status != 410 || Instant::now() < minute_over {
            check_changes(&answer, &(0, Vec::new()), &first);
        }
        std::thread::sleep(Duration::from_secs(1));
    }
    eventually("batch 1 to expire", || (gateway.matching("/pairs?batch=1").status != 200).then_some(()));
    assert!(overtaken.elapsed() >= Duration::from_secs(60));
    eventually("batch 3 to expire", || (gateway.matching("?batch=3").status == 410).then_some(()));
    for tail in ["?batch=1", "/pairs?batch=1", "/left/1?batch=1", "/changes?from=1", "/changes?from=0"] {
        assert_eq!(gateway.matching(tail).status, 410, "{tail}");
    }
    assert_eq!(model.check(gateway), later[2], "the newest result never expires");
}
