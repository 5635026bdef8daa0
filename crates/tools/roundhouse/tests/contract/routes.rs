//! The `routes` graph and its betweenness.

use roundhouse_client::{Body, Update};
use roundhouse_workload::reference::Network;
use roundhouse_workload::routes::{self, Traffic};
use serde_json::{Value, json};

use super::cluster::Cluster;
use super::http::{Gateway, eventually};
use super::ids::in_digests;
use super::model::Model;

const BETWEENNESS: &str = "/v1/graphs/routes/betweenness";

/// Sends updates in requests of a safe size, and returns the last receipt's batch.
fn send(gateway: &Gateway, network: &mut Network, updates: Vec<Update>) -> u64 {
    let post = |piece: &[Update]| {
        let attempt = || gateway.post("/v1/graphs/routes/updates", "text/csv", Body::new(piece));
        eventually("a receipt", || Some(attempt()).filter(|answer| ![429, 503].contains(&answer.status)))
            .number("batch")
    };
    let batch = updates.chunks(10_000).map(post).max().unwrap();
    network.extend(updates);
    batch
}

fn read(gateway: &Gateway, query: &str) -> Value {
    let path = format!("{BETWEENNESS}?{query}&wait_ms=5000");
    let answer = eventually("a result", || gateway.try_get(&path).ok().filter(|answer| answer.status != 503));
    assert_eq!(answer.label, Some(answer.number("batch")));
    answer.json()
}

fn top(result: &Value) -> Vec<(u64, f64)> {
    let scored = |entry: &Value| (entry["vertex"].as_u64().unwrap(), entry["score"].as_f64().unwrap());
    result["top"].as_array().unwrap().iter().map(scored).collect()
}

fn check_graph(result: &Value, network: &Network) {
    let mut hashed = Network::default();
    hashed.extend(network.inserts().map(|it| Update { src: in_digests(it.src), dst: in_digests(it.dst), ..it }));
    let expected = json!([network.vertices().len(), network.edge_count(), format!("{:016x}", hashed.digest())]);
    assert_eq!(json!([result["vertices"], result["edges"], result["graph_digest"]]), expected);
}

#[test]
fn a_lone_node_counts_no_round_but_its_report() {
    let cluster = Cluster::new(1, "");
    let batch = send(cluster.gateway(0), &mut Network::default(), vec![Update::insert(1, 2), Update::insert(2, 3)]);
    assert_eq!(read(cluster.gateway(0), &format!("min_batch={batch}"))["rounds"], 1);
}

#[test]
fn small_graphs_have_exact_scores_and_k_says_how_many() {
    for node_count in [1, 3] {
        let cluster = Cluster::new(node_count, "");
        let empty = read(cluster.gateway(0), "batch=0");
        check_graph(&empty, &Network::default());
        assert_eq!(top(&empty), []);

        let (mut traffic, mut network) = (Traffic::new(routes::roads(3_000, 1), 1), Network::default());
        for (turn, updates) in [traffic.load(usize::MAX), traffic.stream(500)].into_iter().enumerate() {
            let batch = send(cluster.gateway(turn), &mut network, updates);
            let result = read(cluster.gateway(turn + 1), &format!("min_batch={batch}&k=10000"));
            check_graph(&result, &network);
            let (all, truth) = (top(&result), network.betweenness());
            assert_eq!(all.len(), truth.values().filter(|&&score| score > 0.0).count());
            assert!(all.iter().all(|(vertex, score)| (score - truth[vertex]).abs() < 1e-9));
            assert!(all.is_sorted_by(|a, b| (-a.1, a.0) < (-b.1, b.0)) && result["error_bound"] == 0.0);
            for (query, count) in [("", 1_000), ("k=1", 1), ("k=1024", 1_024), ("k=1025", 1_025)] {
                assert_eq!(top(&read(cluster.gateway(turn), query)), all[..count]);
            }
        }
        for k in ["0", "10001", "-1", "many"] {
            assert_eq!(cluster.gateway(0).get(&format!("{BETWEENNESS}?k={k}")).status, 400);
        }
        cluster.check_memory();
    }
}

#[test]
fn sampled_scores_are_the_same_after_crashes_as_without() {
    let run = |has_faults: bool| {
        let mut cluster = Cluster::new(3, "--manual-batches --seed 5");
        let (mut traffic, mut network) = (Traffic::new(routes::roads(12_000, 2), 2), Network::default());
        let mut results = Vec::new();
        for (turn, updates) in
            [traffic.load(usize::MAX), traffic.stream(300), traffic.stream(1)].into_iter().enumerate()
        {
            send(cluster.gateway(0), &mut network, updates);
            let batch = cluster.gateway(0).close_batch();
            if has_faults {
                cluster.kill(turn..turn + 1);
                cluster.restart(turn);
                cluster.await_health();
            }
            results.push(read(cluster.gateway(turn), &format!("min_batch={batch}&k=10000")));
            check_graph(&results[turn], &network);
        }
        cluster.down();
        cluster.up();
        assert_eq!(read(cluster.gateway(1), "k=10000"), results[2]);
        (results, network)
    };
    let ((calm, network), (faulty, _)) = (run(false), run(true));
    assert!(calm == faulty, "the crashes changed a result");
    let (truth, bound) = (network.betweenness(), calm[2]["error_bound"].as_f64().unwrap());
    assert!(0.0 < bound && bound < 0.01);
    assert!(top(&calm[2]).iter().all(|(vertex, score)| (score - truth[vertex]).abs() <= bound));
}

/// Edges that share no vertex need the most room, and none of it is handed back while the batch is open. A few
/// thousand in `compat` make the tightest mix, as they claim all of the matching's working memory.
fn fill_an_open_batch(node_count: usize) {
    let lone = |at: u64| Update::insert(2 * at, 2 * at + 1);
    for routes_count in [200_000, 197_000, 100_000] {
        let mut cluster = Cluster::new(node_count, "--manual-batches");
        let (mut network, mut model) = (Network::default(), Model::default());
        assert_eq!(send(cluster.gateway(0), &mut network, (0..routes_count).map(lone).collect()), 1);
        model.save(cluster.gateway(1), &Vec::from_iter((routes_count..200_000).map(lone)));
        assert_eq!(cluster.gateway(2).close_batch(), 1);
        check_graph(&read(cluster.gateway(0), "min_batch=1"), &network);
        model.check(cluster.gateway(1));
        cluster.down();
    }
}

#[test]
fn an_open_batch_takes_200_000_inserts_into_either_graph_on_one_node() {
    fill_an_open_batch(1);
}

#[test]
fn an_open_batch_takes_200_000_inserts_into_either_graph_on_three_nodes() {
    fill_an_open_batch(3);
}

#[test]
fn an_open_batch_takes_200_000_inserts_into_either_graph_on_four_nodes() {
    fill_an_open_batch(4);
}

#[test]
fn the_edges_of_a_star_are_rough_although_its_hub_stands_out() {
    let (cluster, mut network) = (Cluster::new(1, ""), Network::default());
    let gateway = cluster.gateway(0);
    let batch = send(gateway, &mut network, (1..=20_000).map(|spoke| Update::insert(0, spoke)).collect());
    assert_eq!(read(gateway, &format!("min_batch={batch}"))["rough"], false);
    let edges = gateway.get("/v1/graphs/routes/betweenness/edges?k=1").json();
    let [bound, best_score] = [&edges["error_bound"], &edges["top"][0]["score"]].map(|it| it.as_f64().unwrap());
    assert!(bound > best_score / 2.0 && edges["rough"] == true, "{edges}");
}

#[test]
fn every_gateway_warns_of_a_rough_ranking_of_edges_until_it_is_mended() {
    let (cluster, mut network) = (Cluster::new(3, ""), Network::default());
    let star = (1..=20_000).map(|spoke| Update::insert(0, spoke));
    for (updates, is_rough) in
        [(star.collect(), true), ((9..=20_000).map(|spoke| Update::delete(0, spoke)).collect(), false)]
    {
        let batch = send(cluster.gateway(0), &mut network, updates);
        assert_eq!(read(cluster.gateway(0), &format!("min_batch={batch}"))["rough"], false);
        assert_eq!(cluster.gateway(0).get(&format!("{BETWEENNESS}/edges?k=1")).json()["rough"], is_rough);
        let metric = format!("roundhouse_rough_result{{graph=\"routes\"}} {}", u8::from(is_rough));
        let agrees = |gateway: &Gateway| {
            gateway.get("/v1/status").json()["warnings"].to_string().contains("rough for edges") == is_rough
                && gateway.get("/metrics").text().contains(&metric)
        };
        eventually("the warnings", || cluster.gateways.iter().all(agrees).then_some(()));
    }
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "bytes an edge for old results"]
fn the_results_of_the_last_minute_fit_in_the_promised_temporary_files() {
    let (cluster, mut network) = (Cluster::new(1, ""), Network::default());
    let (gateway, mut traffic) = (cluster.gateway(0), Traffic::new(routes::roads(300, 1), 1));
    let mut rank = |updates| read(gateway, &format!("min_batch={}", send(gateway, &mut network, updates)));
    let edges = rank(traffic.load(usize::MAX))["edges"].as_u64().unwrap();
    let (_, before_bytes) = cluster.disk_bytes();
    (0..20).for_each(|at| drop(rank(vec![Update::insert(traffic.id(at), at)])));
    let edge_bytes = cluster.disk_bytes().1.saturating_sub(before_bytes) / edges;
    assert!(edge_bytes <= 150, "{edge_bytes} bytes an edge for old results");
}

/// A new vertex rescales every score, so each of these results is stored whole.
#[test]
fn an_old_result_takes_no_more_temporary_files_than_is_allowed_for_its_rankings_vertices_and_edges() {
    const RESULT_COUNT: u64 = 5;
    let (cluster, mut network) = (Cluster::new(1, ""), Network::default());
    let gateway = cluster.gateway(0);
    let mut rank = |updates| read(gateway, &format!("min_batch={}", send(gateway, &mut network, updates)));
    let first = rank((0..300).flat_map(|one| (300..600).map(move |other| Update::insert(one, other))).collect());
    let [vertices, edges] = ["vertices", "edges"].map(|field| first[field].as_u64().unwrap());
    let before_bytes = cluster.temporary_bytes();
    (0..RESULT_COUNT).for_each(|at| drop(rank(vec![Update::insert(at, 600 + at)])));
    let result_bytes = cluster.temporary_bytes().saturating_sub(before_bytes) / RESULT_COUNT;
    assert!((edges..=1_500_000 + 50 * (vertices + edges)).contains(&result_bytes), "{result_bytes} bytes a result");
}

/// Among lone edges every score is zero, so any error bound is too wide.
#[test]
fn a_rough_result_says_so_in_the_status_and_the_metrics_until_it_is_mended() {
    let (cluster, mut network) = (Cluster::new(1, ""), Network::default());
    let gateway = cluster.gateway(0);
    let apart = (0..3_000).map(|at| Update::insert(2 * at, 2 * at + 1));
    let hub = (0..3_000).map(|at| Update::insert(2 * at, 6_000));
    for (updates, is_rough) in [(apart.collect(), true), (hub.collect(), false)] {
        let batch = send(gateway, &mut network, updates);
        let result = read(gateway, &format!("min_batch={batch}"));
        let best_score = top(&result).first().map_or(0.0, |best| best.1);
        assert_eq!(result["error_bound"].as_f64().unwrap() > best_score / 2.0, is_rough, "{result}");
        assert!(result["rough"] == is_rough && result["method"].is_string(), "{result}");
        let status = eventually("a leader", || Some(gateway.get("/v1/status").json()).filter(|it| it["leader"] == 0));
        assert_eq!(status["warnings"].to_string().contains("routes: its betweenness is rough"), is_rough, "{status}");
        let metric = format!("roundhouse_rough_result{{graph=\"routes\"}} {}", u8::from(is_rough));
        assert!(gateway.get("/metrics").text().contains(&metric));
    }
}
