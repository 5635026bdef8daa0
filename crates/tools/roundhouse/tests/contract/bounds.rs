//! P7: memory and disk stay bounded, whatever the graph and whatever clients do.

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use roundhouse_client::{Op, Update};
use roundhouse_workload::Workload;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::cluster::Cluster;
use super::http::{MATCHING, UPDATES, eventually};
use super::model::{Model, lines};

/// Edges that share no vertex, which cost a matching the most.
pub fn lone_edges(request: u64) -> Vec<Update> {
    let id = |index: u64| (request * 10_000 + index).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (0..10_000).map(|index| Update::insert(id(index), !id(index))).collect()
}

/// Inserts until the cluster says 507, and returns the number of the request that it refused.
pub fn fill(cluster: &Cluster, model: &mut Model) -> u64 {
    let mut offer = |request: u64| model.offer(cluster.gateway(request as usize), &lone_edges(request)).status;
    let (request, status) =
        (0..2_000).map(|request| (request, offer(request))).find(|&(_, status)| status != 200).unwrap();
    assert_eq!(status, 507);
    request
}

#[test]
fn three_nodes_hold_500_000_edges() {
    for mut workload in [Workload::dense(500_000, 1), Workload::wide(500_000, 1)] {
        let (mut cluster, mut model) = (Cluster::new(3, ""), Model::default());
        model.save(cluster.gateway(0), &workload.load(usize::MAX));
        model.save(cluster.gateway(1), &workload.stream(100_000));
        model.check(cluster.gateway(2));
        cluster.down();
    }
}

/// A node then holds the whole graph, partly in the room of the program's own pages.
#[test]
fn three_nodes_with_twins_hold_500_000_lone_edges_even_under_siege() {
    let (cluster, mut model) = (Cluster::new(3, "--twins on"), Model::default());
    (0..50).for_each(|request| model.save(cluster.gateway(0), &lone_edges(request)));
    (50..).find(|&request| model.offer(cluster.gateway(0), &lone_edges(request)).status == 507);
    println!("full at {} edges", model.graph.edge_count());
    besiege(cluster, &model, false);
}

#[test]
fn a_list_of_claims_that_is_far_too_long_takes_little_more_memory_than_its_body() {
    let cluster = Cluster::new(1, "");
    let post = |count| {
        let list = format!(r#"{{"claims":[{}0]}}"#, "0,".repeat(count));
        cluster.gateway(0).post(&format!("{MATCHING}/claims"), "application/json", list).status
    };
    assert_eq!(post(20_000), 413);
    let before_kib = cluster.peak_kib(0);
    assert_eq!(post(500_000), 413);
    assert!(cluster.peak_kib(0) < before_kib + (4 << 10), "{before_kib} KiB, and then {}", cluster.peak_kib(0));
}

#[test]
fn the_longest_what_if_with_the_longest_names_takes_less_memory_than_its_answer_has() {
    let cluster = Cluster::new(1, "");
    let (gateway, city) = (cluster.gateway(0), "/v1/graphs/city");
    gateway.put(city, r#"{"measure": "betweenness", "ids": "text", "directed": true}"#);
    // Each backslash takes two bytes in the answer.
    let line = |op: &str, draw: u64| {
        let [src, dst] = [draw % 400, (draw + 1 + roundhouse_model::mix(draw) % 399) % 400];
        format!("{op},{src:\\<128},{dst:\\<128}\n")
    };
    let mut batch = 0;
    for start in (0..32_000).step_by(500) {
        let lines = String::from_iter((start..start + 500).map(|draw| line("insert", draw)));
        let save = || Some(gateway.post(&format!("{city}/updates"), "text/csv", &lines)).filter(|it| it.status == 200);
        batch = eventually("room", save).number("batch");
    }
    let changes = String::from_iter((0..500).flat_map(|draw| [line("delete", draw), line("insert", 40_000 + draw)]));
    let ask = |count: usize| {
        let path = format!("{city}/betweenness/what-if?k={count}&min_batch={batch}&wait_ms=30000");
        // From here the peak counts anew.
        std::fs::write(format!("/proc/{}/clear_refs", cluster.nodes[0].pid), "5").unwrap();
        let answer =
            eventually("an answer", || Some(gateway.post(&path, "text/csv", &changes)).filter(|it| it.status == 200));
        assert_eq!(["gains", "losses"].map(|list| answer.json()[list].as_array().unwrap().len()), [count; 2]);
        (cluster.peak_kib(0), answer.body.len() as u64 >> 10)
    };
    let [(usual_kib, _), (peak_kib, answer_kib)] = [100, 10_000].map(ask);
    println!("{usual_kib} KiB, and {peak_kib} for an answer of {answer_kib}");
    assert!(peak_kib < usual_kib + answer_kib / 2);
}

#[test]
fn the_longest_ranking_of_ties_with_the_longest_names_is_in_order_and_takes_less_memory_than_its_answer_has() {
    let cluster = Cluster::new(1, "");
    let (gateway, city) = (cluster.gateway(0), "/v1/graphs/city");
    gateway.put(city, r#"{"measure": "betweenness", "ids": "text", "directed": true}"#);
    // Each edge is the only path between its ends, and a few also lie on the paths of two more vertices.
    let ends = (0..9_900).map(|at| [at / 99, 100 + at % 99]).chain([[300, 0], [100, 301]]);
    let ends = Vec::from_iter(ends.map(|ends| ends.map(|end| format!("{end:x<128}"))));
    let mut batch = 0;
    for some in ends.chunks(500) {
        let lines = String::from_iter(some.iter().map(|[src, dst]| format!("insert,{src},{dst}\n")));
        let save = || Some(gateway.post(&format!("{city}/updates"), "text/csv", &lines)).filter(|it| it.status == 200);
        batch = eventually("room", save).number("batch");
    }
    let ask = |count: usize| {
        let path = format!("{city}/betweenness/edges?k={count}&min_batch={batch}&wait_ms=30000");
        std::fs::write(format!("/proc/{}/clear_refs", cluster.nodes[0].pid), "5").unwrap();
        let answer = eventually("an answer", || Some(gateway.get(&path)).filter(|it| it.status == 200));
        let key = |edge: &serde_json::Value| {
            (-edge["score"].as_f64().unwrap(), ["src", "dst"].map(|end| edge[end].as_str().unwrap().to_owned()))
        };
        let top = Vec::from_iter(answer.json()["top"].as_array().unwrap().iter().map(key));
        assert!(top.len() == count.min(ends.len()) && top.is_sorted_by(|one, next| one < next));
        (top, cluster.peak_kib(0), answer.body.len() as u64 >> 10)
    };
    let [_, (first, usual_kib, _), (all, peak_kib, answer_kib), (most, ..)] = [1, 1_000, 10_000, 7_000].map(ask);
    println!("{usual_kib} KiB, and {peak_kib} for an answer of {answer_kib}");
    assert!(all.starts_with(&first) && all.starts_with(&most) && peak_kib < usual_kib + answer_kib / 2);
}

#[test]
fn a_crowd_that_downloads_the_unclaimed_pairs_takes_little_more_memory_than_one_that_downloads_all() {
    let (cluster, mut model) = (Cluster::new(3, ""), Model::default());
    let gateway = cluster.gateway(0);
    model.save(gateway, &Vec::from_iter((0..8_000).map(|id| Update::insert(id, id))));
    gateway.post(&format!("{MATCHING}/claims"), "application/json", r#"{"left": 1, "right": 1, "owner": 7}"#).text();
    let [all_kib, unclaimed_kib] = ["", "?claimed=false"].map(|query| {
        cluster.pause(0);
        let crowd = [(); 400].map(|()| {
            let mut socket = TcpStream::connect(&gateway.address).unwrap();
            write!(socket, "GET {MATCHING}/pairs{query} HTTP/1.0\r\n\r\n").map(|()| socket).unwrap()
        });
        cluster.signal(0, rustix::process::Signal::CONT);
        let answers = crowd.map(|socket| std::io::read_to_string(socket).unwrap_or_default());
        assert!(answers.iter().any(|answer| answer.lines().count() >= 7_999));
        cluster.peak_kib(0)
    });
    println!("{all_kib} KiB, and {unclaimed_kib} without the claimed pairs");
    assert!(unclaimed_kib < all_kib + (8 << 10));
}

#[test]
fn a_full_cluster_refuses_inserts_whole_and_takes_deletes() {
    let (mut cluster, mut model) = (Cluster::new(3, ""), Model::default());
    let refused = fill(&cluster, &mut model);
    println!("full at {} edges and {} KiB", model.graph.edge_count(), cluster.check_memory());
    let gateway = cluster.gateway(0).clone();
    assert_eq!(
        gateway.csv(&format!("?producer=model&seq={}", model.seq), &lines(&lone_edges(refused - 1))).number("batch"),
        model.batch
    );
    model.check(&gateway);

    // The room that was reserved but not used has come back by now, so fill that too.
    let delete = Update::on_vertex(Op::DeleteLeft, lone_edges(0)[1].src);
    let mixed = |request| [vec![delete], lone_edges(request), lone_edges(request + 1_000)].concat();
    let refused =
        (refused..refused + 1_000).find(|&request| model.offer(&gateway, &mixed(request)).status == 507).unwrap();
    let (_, pairs) = model.check(&gateway);
    let claim = serde_json::json!({"left": pairs[0].0, "right": pairs[0].1, "owner": 7}).to_string();
    assert_eq!(gateway.post(&format!("{MATCHING}/claims"), "application/json", claim).json()["granted"], true);
    model.save(&gateway, &[Update::release(pairs[0].0, pairs[0].1, 7), Update::capacity(pairs[0].1, 1)]);
    cluster.kill(0..3);
    cluster.up();

    let deletes = Vec::from_iter(model.graph.edges().map(|(left, right)| Update::delete(left, right)));
    model.save(cluster.gateway(1), &deletes);
    model.check(cluster.gateway(1));
    model.save(cluster.gateway(2), &lone_edges(refused));
    model.check(cluster.gateway(2));
    cluster.down();
}

/// What the allocator wastes grows with the heap, so nodes of 64 MiB do not show it.
#[test]
fn a_larger_node_stays_within_its_cap_when_lone_edges_take_the_room_of_deleted_hubs() {
    const LOADS_PER_REQUEST: u64 = 128;
    let cluster = Cluster::new(1, "--memory 192MiB");
    let (gateway, mut seq, mut batch) = (cluster.gateway(0), 0, 0);
    let mut is_saved = |updates: Vec<Update>| {
        let answer = gateway.insist("hubs", seq + 1, &lines(&updates));
        assert!([200, 507].contains(&answer.status));
        if answer.status == 200 {
            (seq, batch) = (seq + 1, answer.number("batch"));
        }
        answer.status == 200
    };
    let loads = |request: u64| request * LOADS_PER_REQUEST..(request + 1) * LOADS_PER_REQUEST;
    let edges = |load: u64| (0..300).map(move |at| Update::insert(load, (load * 7919 + at * 33) % 10_007));
    let full = (0..).find(|&request| !is_saved(loads(request).flat_map(edges).collect())).unwrap();
    let every_other = (0..full * LOADS_PER_REQUEST).step_by(2);
    assert!(is_saved(every_other.map(|load| Update::on_vertex(Op::DeleteLeft, load)).collect()));
    // Their room comes back over some jobs.
    (1..60).for_each(|request| eventually("room", || is_saved(lone_edges(request)).then_some(())));
    let refilled = (60..).find(|&request| !is_saved(lone_edges(request))).unwrap();
    gateway.await_batch(batch);
    println!("{full} requests of hubs and {refilled} of lone edges; the peak was {} KiB", cluster.peak_kib(0));
    assert!(full > 250 && cluster.peak_kib(0) <= 192 << 10);
}

/// Its worst case is 14 MB, which the last batches have no room for.
#[test]
fn a_manual_batch_beside_a_large_graph_takes_200_000_edges_among_known_vertices() {
    let (mut cluster, mut model) = (Cluster::new(1, "--manual-batches"), Model::default());
    let known = |turn: u64| (0..200_000).map(move |at| Update::insert(at, (at + turn) % 200_000));
    for turn in 0..4 {
        model.save(cluster.gateway(0), &Vec::from_iter(known(turn)));
        assert_eq!(cluster.gateway(0).close_batch(), model.batch);
    }
    model.check(cluster.gateway(0));
    cluster.down();
}

/// Once the load's results have expired, nothing may be left of it, not even in files that have no name.
///
/// Results must stay readable for a minute, so what they take follows the rate. Here it is as fast as the cluster will
/// go, up to so many turns in a minute that their results take about half of the bound.
#[test]
fn disks_stay_bounded_under_endless_load() {
    const DISK_BYTES_MAX: u64 = 96 << 20;
    const SETTLED_BYTES_MAX: u64 = 12 << 20;
    const READABLE_TURNS_MAX: usize = 158;
    const READABLE_FOR: Duration = Duration::from_secs(64);
    let mut cluster = Cluster::new(3, "");
    let (mut model, mut workload) = (Model::default(), Workload::dense(50_000, 7));
    model.save(cluster.gateway(0), &workload.load(usize::MAX));
    let mut expiries: Vec<Instant> = Vec::new();
    // An update takes about 12 bytes in the log, so this is three times what a disk may hold.
    for turn in 0..(3 * DISK_BYTES_MAX).div_ceil(12 * 100_000) as usize {
        if let Some(oldest) = turn.checked_sub(READABLE_TURNS_MAX) {
            std::thread::sleep(expiries[oldest].saturating_duration_since(Instant::now()));
        }
        model.save(cluster.gateway(turn), &workload.stream(100_000));
        expiries.push(Instant::now() + READABLE_FOR);
        let folder_bytes = cluster.folder_bytes();
        assert!(folder_bytes < DISK_BYTES_MAX, "{folder_bytes} bytes after {turn} turns");
    }
    println!("under load: {:?} bytes", cluster.disk_bytes());
    eventually("the load's files to go", || {
        model.save(cluster.gateway(0), &workload.stream(10));
        let (log_bytes, other_bytes) = cluster.disk_bytes();
        (other_bytes < SETTLED_BYTES_MAX && log_bytes + other_bytes < DISK_BYTES_MAX).then_some(())
    });
    model.check(cluster.gateway(0));
    cluster.down();
}

#[test]
fn a_full_node_under_siege_stays_within_its_cap_and_serves_honest_clients() {
    let (cluster, mut model) = (Cluster::new(1, ""), Model::default());
    fill(&cluster, &mut model);
    besiege(cluster, &model, false);
}

/// Its writers fill one open batch after another, so batches are closed all the while.
#[test]
fn a_full_node_with_manual_batches_stays_within_its_cap_under_siege() {
    let (cluster, mut model) = (Cluster::new(1, "--manual-batches"), Model::default());
    for request in 0.. {
        if model.offer(cluster.gateway(0), &lone_edges(request)).status == 507 {
            break;
        }
        if request % 20 == 19 {
            cluster.gateway(0).close_batch();
        }
    }
    cluster.gateway(0).await_batch(cluster.gateway(0).close_batch());
    besiege(cluster, &model, true);
}

#[test]
fn a_full_cluster_stays_within_its_cap_under_a_flood_of_claims() {
    let (mut cluster, mut model) = (Cluster::new(3, ""), Model::default());
    fill(&cluster, &mut model);
    let (gateway, files) = (cluster.gateway(0).clone(), getrlimit(Resource::Nofile));
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    println!("the peak was {} KiB before", cluster.check_memory());
    for request in 0..5 {
        let send = |edge: &Update| super::claims::send_claim(&gateway, "", [edge.src, edge.dst, 7]);
        let crowd = Vec::from_iter(lone_edges(request)[..4_000].iter().map(send));
        for answer in crowd.into_iter().map(|socket| std::io::read_to_string(socket).unwrap()) {
            let is_put_off = ["429", "503"].contains(&answer.split(' ').nth(1).unwrap());
            assert!(is_put_off || answer.contains(r#""granted":true"#), "{answer}");
        }
    }
    assert!(gateway.matching("").number("claimed") >= 5_000);
    println!("the peak was {} KiB", cluster.check_memory());
    cluster.down();
}

fn besiege(mut cluster: Cluster, model: &Model, closes_batches: bool) {
    let gateway = cluster.gateway(0).clone();
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();

    let post = format!("POST {UPDATES} HTTP/1.1\r\nContent-Type: text/csv\r\n");
    let padding = format!("Padding: {}\r\n", "x".repeat(7_000));
    let sieges = [
        (1_500, format!("{post}{padding}")),
        (500, format!("{post}{padding}Content-Length: 1048576\r\n\r\n{}", "insert,1,2\n".repeat(20_000))),
        (500, format!("GET {MATCHING}?min_batch=999999&wait_ms=30000&{} HTTP/1.1\r\n\r\n", "x".repeat(7_000))),
        (150, format!("GET {MATCHING}/pairs HTTP/1.1\r\n{padding}\r\n")),
    ];
    let mut crowd = Vec::new();
    for (count, sent) in sieges {
        for _ in 0..count {
            let mut socket = TcpStream::connect(&gateway.address).unwrap();
            let _displaced = socket.write_all(sent.as_bytes());
            crowd.push(socket);
        }
    }
    let largest = "delete,1,2\n".repeat((1 << 20) / 11);
    std::thread::scope(|scope| {
        for writer in 0..48 {
            let (gateway, largest) = (&gateway, &largest);
            scope.spawn(move || {
                assert_eq!(gateway.insist(&format!("w{writer}"), 1, largest).status, 200);
                if closes_batches {
                    let close = || gateway.post("/v1/batches", "text/plain", "");
                    eventually("a close", || (close().status == 200).then_some(()));
                }
            });
        }
        for update in lone_edges(0).into_iter().take(100) {
            assert_eq!(gateway.matching(&format!("/left/{}", update.src)).number("right"), update.dst);
        }
        model.check(&gateway);
    });
    println!("the peak was {} KiB", cluster.check_memory());
    cluster.down();
}
