//! Graphs by name: creating, using and dropping them.

use std::fmt::Write;

use serde_json::{Value, json};

use super::cluster::Cluster;
use super::http::{Answer, Gateway, eventually};

pub const MATCHING: &str = r#"{"measure": "matching"}"#;
pub const BETWEENNESS: &str = r#"{"measure": "betweenness"}"#;

/// Creates a graph, and returns its first batch.
#[track_caller]
pub fn create(gateway: &Gateway, name: &str, definition: &str) -> u64 {
    let answer = gateway.put(&format!("/v1/graphs/{name}"), definition);
    assert!(answer.status == 201 || (answer.is_repeat && answer.status == 200), "{name}: {answer:?}");
    serde_json::from_str::<Value>(&answer.body).unwrap()["batch"].as_u64().unwrap()
}

fn drop_graph(gateway: &Gateway, name: &str) {
    let answer = gateway.delete(&format!("/v1/graphs/{name}"));
    assert!(answer.status == 200 || (answer.is_repeat && answer.status == 404), "{name}: {answer:?}");
}

fn insist(attempt: impl Fn() -> Answer) -> Answer {
    eventually("an answer", || Some(attempt()).filter(|answer| ![429, 503].contains(&answer.status)))
}

pub fn write(gateway: &Gateway, name: &str, query: &str, lines: &str) -> Answer {
    insist(|| gateway.post(&format!("/v1/graphs/{name}/updates{query}"), "text/csv", lines))
}

/// The first result at `path` that includes `batch`.
pub fn read(gateway: &Gateway, path: &str, batch: u64) -> Answer {
    insist(|| gateway.get(&format!("/v1/graphs/{path}?min_batch={batch}&wait_ms=5000")))
}

fn names(gateway: &Gateway) -> Vec<String> {
    let graphs = gateway.get("/v1/graphs").json()["graphs"].take();
    graphs.as_array().unwrap().iter().map(|graph| graph["name"].as_str().unwrap().into()).collect()
}

#[test]
fn a_definition_is_checked_and_may_be_repeated() {
    let cluster = Cluster::new(1, "");
    let gateway = cluster.gateway(0);
    let batch = create(gateway, "berlin_2-b", r#"{"measure": "matching", "weighted": true}"#);
    assert_eq!(
        gateway.put("/v1/graphs/berlin_2-b", r#"{"weighted": true, "measure": "matching"}"#).number("batch"),
        batch
    );
    assert_eq!(gateway.put("/v1/graphs/compat", MATCHING).number("batch"), 0);
    assert_eq!(gateway.put("/v1/graphs/routes", r#"{"measure": "betweenness", "weighted": true}"#).status, 200);
    for definition in [MATCHING, BETWEENNESS] {
        assert_eq!(gateway.put("/v1/graphs/berlin_2-b", definition).status, 409);
    }
    for name in ["Berlin", "a.b", "a%20b", &"a".repeat(65)] {
        assert_eq!(gateway.put(&format!("/v1/graphs/{name}"), MATCHING).status, 400, "{name}");
    }
    for definition in ["", "{}", r#"{"measure": "rank"}"#, r#"{"measure": "betweenness", "weighted": false}"#] {
        assert_eq!(gateway.put("/v1/graphs/other", definition).status, 400, "{definition}");
    }
    let listed = json!({"graphs": [
        {"name": "berlin_2-b", "measure": "matching", "weighted": true},
        {"name": "compat", "measure": "matching", "weighted": false},
        {"name": "routes", "measure": "betweenness", "weighted": true, "directed": false, "refresh_ms": 10_000},
    ]});
    assert_eq!(gateway.get("/v1/graphs").json(), listed);
    for path in ["other/matching", "routes/matching", "routes/matching/pairs", "compat/betweenness"] {
        assert_eq!(gateway.get(&format!("/v1/graphs/{path}")).status, 404, "{path}");
    }
    assert_eq!(gateway.delete("/v1/graphs/other").status, 404);
}

#[test]
fn a_name_that_is_used_again_shows_nothing_of_the_old_graph_on_any_node() {
    for flags in ["", "--manual-batches"] {
        let mut cluster = Cluster::new(3, flags);
        drop_graph(cluster.gateway(0), "compat");
        for turn in 0..6 {
            let [one, two, three] = [0, 1, 2].map(|more| cluster.gateway(turn + more));
            let created = create(one, "compat", MATCHING);
            for query in ["min_batch=0".into(), format!("batch={created}"), String::new()] {
                let empty = two.matching(&format!("?{query}"));
                assert_eq!((empty.number("batch"), empty.number("edges")), (created, 0));
            }
            assert_eq!(three.matching("/pairs").text(), "");
            assert!(created == 0 || [404, 410].contains(&two.matching(&format!("?batch={}", created - 1)).status));

            let (producer, line) = (format!("?producer=p&seq={}", turn + 1), format!("insert,{turn},7"));
            let receipt = write(three, "compat", &producer, &line).receipt();
            assert!(receipt.0 > created);
            if !flags.is_empty() {
                one.close_batch();
            }
            assert_eq!(read(one, "compat/matching/pairs", receipt.0).text(), format!("{turn},7\n"));
            assert_eq!(two.matching(&format!("/changes?from={created}")).text(), format!("+,{turn},7\n"));

            drop_graph(two, "compat");
            assert_eq!(three.matching("?min_batch=0").status, 404);
            assert_eq!(write(one, "compat", "", &line).status, 404);
            assert_eq!(write(one, "compat", &producer, &line).receipt(), receipt, "a repeat is never refused");
        }
        cluster.down();
        cluster.up();
        assert_eq!(names(cluster.gateway(0)), ["routes"]);
        cluster.await_health();
    }
}

#[test]
fn a_third_measure_is_served_and_restarted_like_the_first_two() {
    let mut cluster = Cluster::new(3, "--checkpoint-every 1KiB");
    let created = create(cluster.gateway(0), "hubs", r#"{"measure": "degree"}"#);
    assert_eq!(read(cluster.gateway(1), "hubs/degree", created).json()["top"], json!([]));
    let lines = String::from_iter((1..=500).map(|other| format!("insert,{},{other}\n", 1_000 + other % 3 / 2)));
    let batch = write(cluster.gateway(1), "hubs", "", &lines).number("batch");
    for _ in 0..2 {
        let result = read(cluster.gateway(2), "hubs/degree", batch).json();
        assert_eq!(json!([result["vertices"], result["edges"]]), json!([502, 500]));
        let top = result["top"].as_array().unwrap();
        assert_eq!(top[..2], [json!({"vertex": 1000, "score": 333.0}), json!({"vertex": 1001, "score": 167.0})]);
        cluster.down();
        cluster.up();
    }
    assert_eq!(cluster.gateway(0).get("/v1/graphs/hubs/betweenness").status, 404);
    assert_eq!(cluster.gateway(0).get("/v1/graphs/compat/degree").status, 404);
}

#[test]
fn three_nodes_take_32_graphs_of_a_thousand_edges_and_keep_them_through_a_restart() {
    let mut cluster = Cluster::new(3, "");
    let mut written = Vec::new();
    for number in 0..32 {
        let (gateway, name) = (cluster.gateway(number), format!("market-{number}"));
        let (definition, measure) = if number % 4 == 3 { (BETWEENNESS, "betweenness") } else { (MATCHING, "matching") };
        create(gateway, &name, definition);
        let mut lines = String::new();
        (0..1_000).for_each(|edge| writeln!(lines, "insert,{edge},{}", 5_000 + edge + number).unwrap());
        written.push((format!("{name}/{measure}"), write(gateway, &name, "", &lines).number("batch")));
    }
    let digests = |cluster: &Cluster| {
        let results = written.iter().map(|(path, batch)| read(cluster.gateway(0), path, *batch).json());
        Vec::from_iter(results.inspect(|it| assert_eq!(it["edges"], 1_000)).map(|it| it["graph_digest"].clone()))
    };
    let before = digests(&cluster);
    cluster.await_health();
    cluster.down();
    cluster.up();
    assert_eq!(digests(&cluster), before);
    cluster.await_health();
    cluster.check_memory();
}
