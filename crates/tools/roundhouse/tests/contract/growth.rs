//! Clusters and graphs that grow and shrink, and memory that changes.

use std::collections::BTreeSet;

use roundhouse_client::Update;
use roundhouse_workload::Workload;
use roundhouse_workload::reference::Graph;

use super::bounds::{fill, lone_edges};
use super::cluster::{Cluster, roundhouse};
use super::graphs::{BETWEENNESS, MATCHING, create, read, write};
use super::http::{Gateway, eventually};
use super::model::{Model, lines};

fn cell_count(gateway: &Gateway, graph: &str) -> usize {
    let rows = gateway.get("/v1/nodes").json()["grids"][graph].take();
    rows.as_array().unwrap().iter().map(|row| row.as_array().unwrap().len()).sum()
}

fn sorted_lines(gateway: &Gateway, tail: &str) -> Vec<String> {
    let answer = eventually("a stream", || Some(gateway.matching(tail)).filter(|answer| answer.status != 503));
    let mut lines = Vec::from_iter(answer.text().lines().map(String::from));
    lines.sort();
    lines
}

/// Runs an operator's command, and takes note of the nodes that there are after it.
fn operate(cluster: &mut Cluster, words: &str) {
    let output = roundhouse(words, cluster.dir.path());
    assert!(output.status.success(), "{words}: {output:?}");
    cluster.look();
}

#[test]
fn a_full_cluster_that_gets_more_nodes_has_more_room_and_the_same_past() {
    let (mut cluster, mut model) = (Cluster::new(3, "--memory 40MiB"), Model::default());
    let gateway = cluster.gateway(0).clone();
    let refused = fill(&cluster, &mut model);
    let (older, older_pairs) = model.check(&gateway);
    model.save(&gateway, &Vec::from_iter(lone_edges(0).iter().take(50).map(|edge| Update::delete(edge.src, edge.dst))));
    let (last, last_pairs) = model.check(&gateway);
    let past = [format!("/pairs?batch={older}"), format!("/changes?from={older}&batch={last}")];
    let before = past.each_ref().map(|tail| sorted_lines(&gateway, tail));

    operate(&mut cluster, "add --count 6");
    eventually("the graph to spread", || (cell_count(&gateway, "compat") > 3).then_some(()));
    model.save(&gateway, &lone_edges(refused));
    let moved_pairs = BTreeSet::from_iter(model.check(&gateway).1);
    assert!(last_pairs.iter().all(|pair| moved_pairs.contains(pair)), "the move has dropped a pair");
    let edge_count = (refused as usize + 1) * lone_edges(0).len() - 50;
    let (first, first_pairs) =
        eventually("all lone edges to be pairs", || Some(model.check(&gateway)).filter(|it| it.1.len() == edge_count));
    assert_eq!(past.each_ref().map(|tail| sorted_lines(&gateway, tail)), before);
    let across = sorted_lines(&gateway, &format!("/changes?from={older}&batch={first}"));
    let [old, new] = [older_pairs, first_pairs].map(BTreeSet::from_iter);
    let changes = old.difference(&new).map(|pair| ('-', pair)).chain(new.difference(&old).map(|pair| ('+', pair)));
    let changes = BTreeSet::from_iter(changes.map(|(sign, (left, right))| format!("{sign},{left},{right}")));
    assert!(across.iter().eq(&changes) && across.len() > 50);

    (refused + 1..2 * refused).for_each(|request| model.save(&gateway, &lone_edges(request)));
    cluster.check_memory();
    cluster.kill(0..9);
    cluster.up();
    model.check(cluster.gateway(1));
    cluster.down();
}

#[test]
fn a_cluster_is_drained_to_three_nodes_that_could_not_run_its_grids() {
    let (mut cluster, mut model) = (Cluster::new(12, ""), Model::default());
    model.save(cluster.gateway(0), &Workload::dense(200_000, 1).load(usize::MAX));
    let ring = String::from_iter((0..500).map(|depot| format!("insert,{depot},{}\n", (depot + 1) % 500)));
    let batch = write(cluster.gateway(0), "routes", "", &ring).number("batch");
    let scores = read(cluster.gateway(0), "routes/betweenness", batch).json();
    (3..12).for_each(|node| operate(&mut cluster, &format!("drain --id {node}")));
    assert!(["compat", "routes"].iter().all(|graph| cell_count(cluster.gateway(0), graph) <= 6));
    model.save(cluster.gateway(1), &lone_edges(0));
    model.check(cluster.gateway(2));
    let batch = write(cluster.gateway(0), "routes", "", "delete,7,9\n").number("batch");
    let after = read(cluster.gateway(1), "routes/betweenness", batch).json();
    assert!(["graph_digest", "top"].iter().all(|field| after[field] == scores[field]));
    cluster.down();
}

#[test]
fn a_graph_starts_as_one_cell_and_spreads_within_a_manual_batch() {
    let mut cluster = Cluster::new(4, "--manual-batches --memory 32MiB");
    let gateway = cluster.gateway(0).clone();
    for (name, definition) in [("wide", MATCHING), ("wider", BETWEENNESS), ("small", MATCHING)] {
        create(&gateway, name, definition);
    }
    assert_eq!(["wide", "small"].map(|graph| cell_count(&gateway, graph)), [4, 1]);
    write(&gateway, "small", "", &lines(&lone_edges(0))).text();
    gateway.close_batch();
    let mut request_count = 1;
    while cell_count(&gateway, "small") == 1 {
        write(&gateway, "small", &format!("?producer=p&seq={request_count}"), &lines(&lone_edges(request_count)))
            .text();
        request_count += 1;
    }
    let result = read(&gateway, "small/matching", gateway.close_batch());
    let mut sent = Graph::default();
    sent.extend((0..request_count).flat_map(lone_edges));
    assert_eq!(result.json()["graph_digest"], format!("{:016x}", sent.digest()));
    cluster.down();
}

#[test]
fn memory_is_raised_and_lowered_on_a_restart_unless_the_graph_would_not_fit() {
    let (mut cluster, mut model) = (Cluster::new(3, "--memory 32MiB"), Model::default());
    let refused = fill(&cluster, &mut model);
    assert!(!roundhouse("up --memory 64MiB", cluster.dir.path()).status.success(), "it is running");
    cluster.down();
    operate(&mut cluster, "up --memory 64MiB");
    let more = Vec::from_iter((refused..2 * refused).flat_map(lone_edges));
    model.save(cluster.gateway(0), &more);
    model.check(cluster.gateway(1));
    cluster.down();

    let config = || std::fs::read(cluster.dir.path().join("config.json")).unwrap();
    let (before, output) = (config(), roundhouse("up --memory 32MiB", cluster.dir.path()));
    assert!(String::from_utf8_lossy(&output.stderr).contains("do not fit"), "{output:?}");
    assert_eq!(config(), before);

    operate(&mut cluster, "up");
    let deletes = more.iter().copied().chain((0..refused / 2).flat_map(lone_edges));
    model.save(cluster.gateway(0), &Vec::from_iter(deletes.map(|edge| Update::delete(edge.src, edge.dst))));
    model.check(cluster.gateway(1));
    cluster.down();
    operate(&mut cluster, "up --memory 32MiB");
    model.save(cluster.gateway(0), &lone_edges(0));
    model.check(cluster.gateway(2));
    assert!(cluster.check_memory() <= 32 << 10);
    cluster.down();
}

#[test]
fn a_node_that_returns_with_too_little_memory_hands_its_cells_to_a_larger_one() {
    let (mut cluster, mut model) = (Cluster::new(4, ""), Model::default());
    (0..50).for_each(|request| model.save(cluster.gateway(0), &lone_edges(request)));
    model.check(cluster.gateway(0));
    let path = cluster.dir.path().join("config.json");
    let mut config: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    for (node, memory_mib) in [(2, 200), (3, 24)] {
        config["nodes"][node]["memory_bytes"] = (memory_mib << 20).into();
    }
    cluster.down();
    std::fs::write(path, config.to_string()).unwrap();
    operate(&mut cluster, "up");
    eventually("the log to take note", || {
        let nodes = cluster.gateway(0).get("/v1/nodes").json()["nodes"].take();
        (nodes[2]["memory_bytes_max"] == 200 << 20 && nodes[3]["memory_bytes_max"] == 24 << 20).then_some(())
    });
    model.save(cluster.gateway(0), &lone_edges(50));
    model.check(cluster.gateway(1));
    assert!(cluster.peak_kib(3) <= 24 << 10);
}

#[test]
fn spreading_changes_no_pair_and_ends_no_claim() {
    let (mut cluster, mut model) = (Cluster::new(3, "--memory 32MiB --manual-batches"), Model::default());
    let gateway = cluster.gateway(0).clone();
    model.save(&gateway, &Workload::wide(250_000, 1).load(usize::MAX));
    model.close(&gateway);
    model.check(&gateway);
    let (left, right) = model.graph.edges().next().unwrap();
    let claim = format!(r#"{{"left": {left}, "right": {right}, "owner": 7}}"#);
    let granted = std::thread::scope(|scope| {
        let claiming = scope.spawn(|| gateway.post("/v1/graphs/compat/matching/claims", "application/json", &claim));
        eventually("the claim's answer", || (gateway.close_batch() > 0 && claiming.is_finished()).then_some(()));
        claiming.join().unwrap().json()
    });
    assert_eq!(granted["granted"], true);
    // Until a batch brings no more gain, the pairs would change on the old grid too.
    let mut before = gateway.await_batch(gateway.close_batch()).json();
    eventually("the matching to settle", || {
        let next = gateway.await_batch(gateway.close_batch()).json();
        (std::mem::replace(&mut before, next)["weight"] == before["weight"]).then_some(())
    });

    operate(&mut cluster, "add --count 6");
    eventually("the graph to spread", || (cell_count(&gateway, "compat") > 3).then_some(()));
    let after = gateway.await_batch(gateway.close_batch());
    let has_gained = after.number("weight") > before["weight"].as_u64().unwrap();
    assert!(has_gained || after.json()["matching_digest"] == before["matching_digest"], "{after:?} after {before}");
    assert_eq!(sorted_lines(&gateway, "/claims"), [format!("{left},{right},7")]);
    cluster.down();
}

#[test]
fn graphs_go_back_to_fewer_cells_if_that_lets_memory_be_lowered() {
    let mut cluster = Cluster::new(4, "--manual-batches");
    let gateway = cluster.gateway(0).clone();
    let graphs = ["compat", "second", "third"];
    graphs[1..].iter().for_each(|name| assert_eq!(create(&gateway, name, MATCHING), 0));
    for (name, request) in graphs.into_iter().flat_map(|name| (0..4).map(move |request| (name, request))) {
        write(&gateway, name, "", &lines(&lone_edges(request))).text();
    }
    let batch = gateway.close_batch();
    graphs.iter().for_each(|name| drop(read(&gateway, &format!("{name}/matching"), batch)));
    cluster.down();
    operate(&mut cluster, "up --memory 28MiB");
    let gateway = cluster.gateway(1);
    assert!(graphs.iter().any(|name| cell_count(gateway, name) < 4));
    let batch = gateway.close_batch();
    assert!(graphs.iter().all(|name| read(gateway, &format!("{name}/matching"), batch).number("edges") == 40_000));
}

/// The two graphs start with eight cells on five nodes, and hold more if each has nodes of its own.
#[test]
fn a_graph_is_not_full_while_its_neighbour_can_make_way() {
    let (mut cluster, mut model) = (Cluster::new(5, "--spare-room off"), Model::default());
    let gateway = cluster.gateway(0).clone();
    let cell_counts = || ["compat", "routes"].map(|graph| cell_count(&gateway, graph));
    (0..30).for_each(|request| model.save(&gateway, &lone_edges(request)));
    assert_eq!(cell_counts(), [4, 4]);

    let offer = |edges: Vec<Update>| write(&gateway, "routes", "", &lines(&edges)).status;
    let refused = (0..).find(|&request| offer(lone_edges(request)) != 200).unwrap();
    let rest = Vec::from_iter((refused..refused + 10).flat_map(lone_edges));
    assert!(rest.chunks(500).any(|edges| offer(edges.to_vec()) == 507));
    assert_eq!(cell_counts(), [2, 3], "`routes` is full at {refused} requests");

    // Once both are full they say so, and stay where they are.
    let also_refused = (30..).find(|&request| model.offer(&gateway, &lone_edges(request)).status != 200).unwrap();
    let more = |first: u64| Vec::from_iter((first..first + 2).flat_map(lone_edges));
    for _ in 0..3 {
        assert_eq!([offer(more(refused + 10)), model.offer(&gateway, &more(also_refused)).status], [507; 2]);
    }
    assert_eq!(cell_counts(), [2, 3]);
    model.check(&gateway);
    cluster.check_memory();
    cluster.down();
}

#[test]
fn a_full_graph_takes_a_file_of_a_thousand_claims() {
    let (mut cluster, mut model) = (Cluster::new(3, "--memory 24MiB"), Model::default());
    fill(&cluster, &mut model);
    let rows = Vec::from_iter(lone_edges(0).iter().take(1000).map(|edge| format!("{},{},7\n", edge.src, edge.dst)));
    let file = cluster.dir.path().join("claims.csv");
    std::fs::write(&file, format!("left,right,owner\n{}", rows.concat())).unwrap();
    operate(&mut cluster, &format!("load {} --src left --dst right --owner owner", file.display()));
    eventually("all claims", || (cluster.gateway(0).matching("").json()["claimed"] == 1000).then_some(()));
    cluster.down();
}

#[test]
fn the_graphs_of_a_full_cluster_fit_an_equal_one_if_they_are_restored_one_by_one() {
    let flags = "--memory 32MiB --spare-room off";
    let (mut source, folder) = (Cluster::new(3, flags), tempfile::tempdir().unwrap());
    let mut growing = Vec::from_iter((1..=8).map(|graph| (graph, 0)));
    (1..=8).for_each(|graph| operate(&mut source, &format!("create g{graph}")));
    while !growing.is_empty() {
        growing.retain_mut(|(graph, count)| {
            let body = String::from_iter((*count..*count + 200 * *graph).map(|id| format!("insert,{id},{id}\n")));
            *count += 200 * *graph;
            write(source.gateway(0), &format!("g{graph}"), "", &body).status == 200
        });
    }
    operate(&mut source, &format!("backup {}", folder.path().display()));
    source.down();
    let mut target = Cluster::new(3, flags);
    (1..=8).for_each(|graph| operate(&mut target, &format!("restore {} --graph g{graph}", folder.path().display())));
    target.down();
}

#[test]
fn a_full_graph_on_the_smallest_nodes_takes_an_import_of_256_claims() {
    let mut cluster = Cluster::new(3, "--memory 24MiB");
    fill(&cluster, &mut Model::default());
    let body = String::from_iter(lone_edges(0).iter().take(256).map(|edge| format!("{},{},7\n", edge.src, edge.dst)));
    let answer = cluster.gateway(0).post("/v1/graphs/compat/matching/claims/import", "text/csv", body);
    cluster.down();
    assert_eq!(answer.status, 200, "{}", answer.text());
}

#[test]
fn two_graphs_that_keep_spare_room_make_way_until_both_are_full_and_then_stay() {
    let (mut cluster, mut model) = (Cluster::new(5, ""), Model::default());
    let gateway = cluster.gateway(0).clone();
    let cell_counts = || ["compat", "routes"].map(|graph| cell_count(&gateway, graph));
    (0..10).for_each(|request| model.save(&gateway, &lone_edges(request)));
    assert_eq!(cell_counts(), [4, 4]);
    let offer = |edges: Vec<Update>| write(&gateway, "routes", "", &lines(&edges)).status;
    let refused = (0..).find(|&request| offer(lone_edges(request)) != 200).unwrap();
    assert!(cell_counts()[0] < 4, "`routes` is full at {refused} requests");

    let also_refused = (10..).find(|&request| model.offer(&gateway, &lone_edges(request)).status != 200).unwrap();
    let (more, last_counts) = (|first: u64| Vec::from_iter((first..first + 2).flat_map(lone_edges)), cell_counts());
    for _ in 0..3 {
        assert_eq!([offer(more(refused)), model.offer(&gateway, &more(also_refused)).status], [507; 2]);
    }
    assert_eq!(cell_counts(), last_counts);
    model.check(&gateway);
    cluster.check_memory();
    cluster.down();
}
