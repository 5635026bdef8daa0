//! The contract's section "Running".

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::process::{Command, Stdio};

use roundhouse_client::{ClusterFile, NodeEntry, Update};
use roundhouse_model::mix;
use roundhouse_workload::Workload;

use super::cluster::{Cluster, roundhouse};
use super::http::eventually;
use super::model::Model;

#[test]
fn cluster_json_describes_the_nodes() {
    let clusters = [1, 4].map(|node_count| Cluster::new(node_count, ""));
    let hosts = BTreeSet::from_iter(clusters.iter().flat_map(|cluster| &cluster.nodes).map(|node| &node.host));
    assert!(hosts.len() == 5 && hosts.iter().all(|host| host.starts_with("127.")));
    for cluster in &clusters {
        let needed = cluster.nodes.len().min(3);
        for role in ["gateway", "log", "worker"] {
            assert!(cluster.nodes.iter().filter(|node| node.has_role(role)).count() >= needed);
        }
        for node in &cluster.nodes {
            assert_eq!(node.http.is_some(), node.has_role("gateway"));
            assert!(node.data_dir.is_dir() && node.data_dir.starts_with(cluster.dir.path().canonicalize().unwrap()));
        }
        for gateway in &cluster.gateways {
            assert_eq!(gateway.get("/healthz").status, 200);
            eventually("health", || (gateway.get("/v1/status").json()["healthy"] == true).then_some(()));
            let (batch, _) = gateway.csv("", "insert,1,1").receipt();
            assert_eq!(gateway.await_batch(batch).number("size"), 1, "P8: a lone update is published");
        }
    }
    assert!(!roundhouse("up --nodes 2", &clusters[0].dir.path().join("pair")).status.success());
}

#[test]
fn all_that_was_acknowledged_survives_a_stop_and_the_death_of_every_node() {
    for node_count in [1, 3, 9] {
        let mut cluster = Cluster::new(node_count, "--checkpoint-every 256KiB");
        let (mut model, mut workload) = (Model::default(), Workload::dense(30_000, 2));
        model.save(cluster.gateway(0), &workload.load(usize::MAX));
        let endings: [fn(&mut Cluster); 3] = [
            |cluster| {
                cluster.down();
                cluster.up();
            },
            |cluster| {
                cluster.kill(0..cluster.nodes.len());
                cluster.up();
            },
            |cluster| {
                cluster.kill(0..cluster.nodes.len());
                (0..cluster.nodes.len()).for_each(|node| cluster.restart(node));
                cluster.await_health();
            },
        ];
        for (turn, end_and_start) in endings.into_iter().enumerate() {
            let (batch, _) = model.check(cluster.gateway(turn));
            let old = |cluster: &Cluster| cluster.gateway(turn).matching(&format!("?batch={batch}")).json();
            let (result, updates) = (old(&cluster), workload.stream(15_000));
            let receipt = model.offer(cluster.gateway(turn), &updates).receipt();
            end_and_start(&mut cluster);
            assert_eq!(old(&cluster), result);
            model.check(cluster.gateway(turn + 1));
            assert_eq!(
                cluster.gateway(turn).insist("model", model.seq, &super::model::lines(&updates)).receipt(),
                receipt
            );
        }
        cluster.down();
    }
}

/// There its session has no id, and it is process 1. Nine nodes have some that are only workers.
#[test]
fn up_starts_a_cluster_that_has_been_given_keys() {
    let mut cluster = Cluster::new(1, "");
    cluster.down();
    let path = cluster.dir.path().join("config.json");
    let mut config: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    config["keys"] = "keys".into();
    std::fs::write(&path, config.to_string()).unwrap();
    let keys =
        std::process::Command::new(env!("CARGO_BIN_EXE_roundhouse")).args(["keys", "--config"]).arg(path).output();
    assert!(keys.unwrap().status.success());
    cluster.up();
    cluster.down();
}

#[test]
fn a_command_runs_in_a_container() {
    let container = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child"];
    if !Command::new(container[0]).args(&container[1..]).arg("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("not tested: this user cannot make a namespace of processes");
    }
    let (mut cluster, mut model) = (Cluster::new(9, ""), Model::default());
    model.save(cluster.gateway(0), &Workload::dense(3_000, 7).load(usize::MAX));
    cluster.kill(0..9);
    (0..9).for_each(|node| cluster.restart_under(&container, node));
    cluster.await_health();
    model.check(cluster.gateway(1));
    cluster.down_wrapped();
}

#[test]
fn an_open_batch_takes_200_000_updates_and_survives_a_restart() {
    for node_count in [1, 3] {
        let mut cluster = Cluster::new(node_count, "--manual-batches");
        let mut model = Model::default();
        model.save(cluster.gateway(0), &Workload::wide(200_000, 3).load(200_000));
        cluster.kill(0..node_count);
        cluster.up();
        assert_eq!((model.batch, cluster.gateway(1).matching("").number("batch")), (1, 0));
        assert_eq!(cluster.gateway(2).close_batch(), 1);
        model.check(cluster.gateway(0));
        cluster.down();
    }
}

#[test]
fn each_node_in_turn_comes_back_with_an_empty_disk() {
    let mut cluster = Cluster::new(3, "--checkpoint-every 64KiB");
    let (mut model, mut workload) = (Model::default(), Workload::dense(30_000, 4));
    model.save(cluster.gateway(0), &workload.load(usize::MAX));
    for node in 0..3 {
        cluster.kill(node..node + 1);
        let other = cluster.gateway(node + 1).clone();
        eventually("the loss to show", || (other.get("/v1/status").json()["healthy"] == false).then_some(()));
        model.save(&other, &workload.stream(5_000));
        fs::remove_dir_all(&cluster.nodes[node].data_dir).unwrap();
        fs::create_dir(&cluster.nodes[node].data_dir).unwrap();
        cluster.restart(node);
        cluster.await_health();
        model.check(cluster.gateway(node));
    }
    cluster.down();
}

#[test]
fn each_zone_in_turn_is_lost_with_its_disks_and_the_others_go_on() {
    let mut cluster = Cluster::new(9, "--zones 3 --checkpoint-every 64KiB");
    let (mut model, mut workload) = (Model::default(), Workload::dense(30_000, 4));
    model.save(cluster.gateway(0), &workload.load(usize::MAX));
    for zone in 0..3 {
        let lost = Vec::from_iter((0..9).filter(|&node| cluster.nodes[node].zone == Some(zone)));
        assert!(lost.len() == 3 && lost.iter().any(|&node| cluster.nodes[node].has_role("gateway")));
        cluster.kill(lost.iter().copied());
        lost.iter().for_each(|&node| fs::remove_dir_all(&cluster.nodes[node].data_dir).unwrap());
        model.save(cluster.gateway(zone + 1), &workload.stream(20_000));
        model.check(cluster.gateway(zone + 2));
        lost.iter().for_each(|&node| cluster.restart(node));
        cluster.await_health();
    }
    model.check(cluster.gateway(0));
    assert!(roundhouse("add --count 4", cluster.dir.path()).status.success());
    let file = ClusterFile::read(cluster.dir.path()).unwrap();
    assert!(file.nodes.iter().all(|node| node.zone == Some(node.id.index() % 3)) && file.nodes.len() == 13);
}

#[test]
fn running_nodes_put_back_the_folders_that_are_removed_from_under_them_all() {
    for node_count in [1, 4] {
        let (mut cluster, mut model) = (Cluster::new(node_count, "--checkpoint-every 64KiB"), Model::default());
        let mut workload = Workload::dense(30_000, 4);
        model.save(cluster.gateway(0), &workload.load(usize::MAX));
        model.check(cluster.gateway(0));
        for node in &cluster.nodes {
            fs::rename(&node.data_dir, node.data_dir.with_extension("removed")).unwrap();
        }
        model.save(cluster.gateway(0), &workload.stream(100));
        let names_all = format!("nodes {:?} have put back", Vec::from_iter(0..node_count));
        eventually("a warning", || cluster.gateway(0).get("/v1/status").text().contains(&names_all).then_some(()));
        let is_done = |node: &NodeEntry| {
            let open = fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().flatten();
            open.filter_map(|entry| fs::read_link(entry.path()).ok())
                .all(|path| !path.to_string_lossy().contains(".removed/files"))
        };
        eventually("the last file", || cluster.nodes.iter().all(is_done).then_some(()));
        cluster.kill(0..node_count);
        cluster.up();
        model.check(cluster.gateway(0));
    }
}

#[test]
fn p6_two_clusters_agree_however_their_batches_are_sent() {
    let clusters = [0, 1].map(|_| Cluster::new(5, "--manual-batches --seed 9"));
    let (mut models, mut workload) = ([Model::default(), Model::default()], Workload::dense(30_000, 5));
    for turn in 0..6 {
        let updates = if turn == 0 { workload.load(usize::MAX) } else { workload.stream(6_000) };
        let results = [(0, 20_000), (1, 700)].map(|(which, request_updates)| {
            let (gateway, model) = (clusters[which].gateway(turn + which), &mut models[which]);
            updates.chunks(request_updates).for_each(|request| model.save(gateway, request));
            model.batch = gateway.close_batch();
            (model.check(gateway), gateway.matching("").json())
        });
        assert!(results[0] == results[1], "{} and {}", results[0].1, results[1].1);
    }
}

/// Prices and searches carry over from job to job, and decide which pairs are found. The simulation's graphs are too small for that.
#[test]
fn p6_crashes_change_no_result_of_a_steady_stream() {
    let each = |update: fn(u64, u64) -> Update, edges: Range<u64>| {
        Vec::from_iter(edges.map(|edge| update(mix(edge) % 20_000, mix(!edge) % 20_000)))
    };
    let run = |node_count: usize, has_faults: bool| {
        let mut cluster = Cluster::new(node_count, "--manual-batches --checkpoint-every 128KiB");
        let (mut model, mut results) = (Model::default(), Vec::new());
        model.save(cluster.gateway(0), &each(Update::insert, 0..120_000));
        for turn in 0..48 {
            // Each batch replaces the edges of the one before, and a few that have had time to be matched.
            let [passing, coming] =
                [turn, turn + 1].map(|turn| 120_000 + 1_100 * turn).map(|first| first..first + 1_100);
            let old = 50 * turn..50 * (turn + 1);
            let updates = [each(Update::delete, passing), each(Update::delete, old), each(Update::insert, coming)];
            model.save(cluster.gateway(0), &updates.concat());
            model.close(cluster.gateway(0));
            if has_faults && turn >= 24 && turn % 4 == 0 {
                let node = turn as usize / 2 % node_count;
                cluster.kill(node..node + 1);
                cluster.restart(node);
                cluster.await_health();
            }
            model.check(cluster.gateway(0));
            results.push(cluster.gateway(0).await_batch(model.batch).json());
        }
        cluster.down();
        results
    };
    for node_count in [3, 9] {
        let calm = run(node_count, false);
        let is_open = |pair: &&[serde_json::Value]| {
            pair[1]["matching_digest"] != pair[0]["matching_digest"] && pair[1]["size"] != pair[1]["upper_bound"]
        };
        assert!(calm[24..].windows(2).filter(is_open).count() >= 8, "too few jobs had anything to search for");
        assert!(calm == run(node_count, true), "the crashes changed a result");
    }
}

#[test]
fn a_round_delay_holds_every_round_that_a_result_counts() {
    let cluster = Cluster::new(4, "--manual-batches --round-delay 150ms");
    let gateway = cluster.gateway(0);
    Model::default().save(gateway, &Workload::dense(5_000, 6).load(usize::MAX));
    let began = std::time::Instant::now();
    let rounds = gateway.await_batch(gateway.close_batch()).number("rounds");
    // The last exchange is the report to the log, which is not held.
    assert!(
        rounds >= 2 && began.elapsed().as_millis() as u64 >= 150 * (rounds - 1),
        "{rounds} in {:?}",
        began.elapsed()
    );
}

/// Such a node would be taken for sound by all others, and nothing would start it again.
#[test]
fn a_gateway_that_cannot_begin_to_serve_ends_and_says_why() {
    // The first two calls are those that open its ports, and the third is the server's own.
    let tracer = ["strace", "-o", "/dev/null", "-e", "trace=listen", "-e", "inject=listen:error=ENOMEM:when=3"];
    if !Command::new(tracer[0]).args(&tracer[1..]).arg("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("not tested: strace is missing, or may not trace");
    }
    let mut cluster = Cluster::new(1, "");
    cluster.down();
    let mut node = Command::new(tracer[0]);
    let mut node = node.args(&tracer[1..]).args(&cluster.nodes[0].command).stderr(Stdio::piped()).spawn().unwrap();
    eventually("the node to end", || node.try_wait().unwrap());
    let output = node.wait_with_output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("cannot serve clients"));
}
