//! The contract's section "Writing".

use std::collections::BTreeSet;
use std::io::{Write, read_to_string};
use std::net::TcpStream;

use roundhouse_client::Update;
use rustix::process::Signal;
use serde_json::json;

use super::cluster::Cluster;
use super::http::{Gateway, UPDATES, eventually};
use super::ids::digest;
use super::model::lines;

const MIB: usize = 1 << 20;

/// Closes the open batch, and checks that the graph then has just these edges.
#[track_caller]
fn close_expecting(gateway: &Gateway, edges: &[(u64, u64)]) {
    let summary = gateway.await_batch(gateway.close_batch());
    assert_eq!(summary.number("edges"), edges.len() as u64);
    assert_eq!(summary.json()["graph_digest"], format!("{:016x}", digest(edges.iter().copied())));
}

#[test]
fn each_op_does_what_the_table_says_in_the_order_sent() {
    for node_count in [1, 3] {
        let cluster = Cluster::new(node_count, "--manual-batches");
        let last = u64::MAX;
        let steps: [(&str, &[(u64, u64)]); 5] = [
            ("insert,7,7\ninsert,7,7,1\r\ninsert,7,8\ninsert,0,7\ndelete,5,5", &[(7, 7), (7, 8), (0, 7)]),
            ("delete_left,7\ninsert,7,9\n", &[(0, 7), (7, 9)]),
            ("insert,1,7\ndelete_right,7\ndelete_right,0\ninsert,2,7\r\n", &[(7, 9), (2, 7)]),
            ("delete,7,9\ninsert,7,9\ninsert,3,3\ndelete,3,3\ndelete,7,2", &[(7, 9), (2, 7)]),
            ("insert,18446744073709551615,0\ndelete_left,2\ndelete_left,9", &[(7, 9), (last, 0)]),
        ];
        for (turn, (body, edges)) in steps.into_iter().enumerate() {
            assert_eq!(cluster.gateway(turn).csv("", body).number("batch"), turn as u64 + 1);
            close_expecting(cluster.gateway(turn + 1), edges);
        }
        let updates = json!([{"op": "insert", "src": last.to_string(), "dst": last, "weight": 1}, {"op": "delete_right", "src": 9}]);
        cluster
            .gateway(0)
            .post(UPDATES, "application/json; charset=utf-8", json!({"updates": updates}).to_string())
            .text();
        close_expecting(cluster.gateway(0), &[(last, 0), (last, last)]);
    }
}

#[test]
fn bad_input_gets_its_status_and_applies_nothing() {
    let cluster = Cluster::new(1, "--manual-batches");
    let (gateway, good) = (cluster.gateway(0), "insert,1,2\n");
    for bad in ["insert,1", "insert,1,2,2", "delete_vertex,1", "insert,1,x", "merge,1,2"] {
        let answer = gateway.csv("?producer=p&seq=1", &format!("{}{bad}\n{good}", good.repeat(41)));
        assert!(answer.status == 400 && answer.body.contains("line 42"), "{answer:?}");
    }
    let long_name = format!("?producer={}&seq=1", "n".repeat(65));
    for query in ["?producer=p", "?seq=1", "?producer=&seq=1", "?producer=a/b&seq=1", "?producer=p&seq=-1", &long_name]
    {
        assert_eq!(gateway.csv(query, good).status, 400, "{query}");
    }
    let largest = "delete,1,2\n".repeat(MIB / 11 - 1) + "delete,10,2\n";
    assert_eq!(largest.len(), MIB);
    let statuses = [
        gateway.csv("", ""),
        gateway.post(UPDATES, "application/json", r#"{"updates": []}"#),
        gateway.post(UPDATES, "application/json", good),
        gateway.csv("", &format!("{largest}\n")),
        gateway.post(UPDATES, "text/plain", good),
        gateway.post("/v1/graphs/other/updates", "text/csv", good),
        gateway.get(UPDATES),
        gateway.get("/v2"),
    ];
    assert_eq!(statuses.map(|answer| answer.status), [400, 400, 400, 413, 415, 404, 405, 404]);
    close_expecting(gateway, &[]);
    gateway.csv("?producer=p&seq=1", &largest).text();
    gateway.csv(&format!("?producer=aZ09._-{}&seq=1", "n".repeat(57)), good).text();
    close_expecting(gateway, &[(1, 2)]);
}

#[test]
fn a_producer_is_applied_once_whichever_node_it_asks() {
    let cluster = Cluster::new(3, "--manual-batches");
    let send = |turn, seq, body| cluster.gateway(turn).csv(&format!("?producer=p&seq={seq}"), body);
    assert_eq!(send(0, 2, "insert,9,9").status, 409);
    let first = send(0, 1, "insert,1,1").receipt();
    let between = cluster.gateway(1).csv("", "delete,1,1").receipt();
    close_expecting(cluster.gateway(0), &[]);
    assert_eq!([0, 1, 2].map(|turn| send(turn, 1, "insert,1,1").receipt()), [first; 3]);
    assert_eq!([send(1, 1, "insert,9,9").status, send(2, 3, "insert,9,9").status], [409, 409]);
    let second = send(2, 2, "insert,2,2").receipt();
    assert_eq!(send(0, 1, "insert,1,1").status, 409);
    assert!(first < between && between < second);
    close_expecting(cluster.gateway(1), &[(2, 2)]);
}

#[test]
fn requests_that_race_apply_in_the_order_of_their_receipts() {
    let cluster = Cluster::new(3, "");
    // Each request replaces the one edge of vertex 0, so the edge that is left tells which came last.
    let write = |writer: u64| {
        let send = |seq| {
            let (right, gateway) = (writer * 1000 + seq, cluster.gateway((writer + seq) as usize));
            (gateway.insist(&format!("w{writer}"), seq, &format!("delete_left,0\ninsert,0,{right}")).receipt(), right)
        };
        let receipts: Vec<_> = (1..=20).map(send).collect();
        assert!(receipts.is_sorted());
        receipts
    };
    let receipts: Vec<_> = std::thread::scope(|scope| {
        let writers: Vec<_> = (0..48).map(|writer| scope.spawn(move || write(writer))).collect();
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });
    assert_eq!(BTreeSet::from_iter(receipts.iter().map(|&(receipt, _)| receipt)).len(), receipts.len());
    let &((batch, _), right) = receipts.iter().max().unwrap();
    assert_eq!(cluster.gateway(0).await_batch(batch).json()["graph_digest"], format!("{:016x}", digest([(0, right)])));
}

#[test]
fn a_cluster_that_is_behind_says_429_but_still_repeats_a_receipt() {
    let cluster = Cluster::new(1, "--manual-batches");
    let gateway = cluster.gateway(0);
    let body = lines(&Vec::from_iter((0..50_000).map(|id| Update::delete(id, id))));
    let send = |seq: u64| gateway.csv(&format!("?producer=p&seq={seq}"), &body);
    let (seq, refusal) = (1..100).map(|seq| (seq, send(seq))).find(|(_, answer)| answer.status != 200).unwrap();
    assert_eq!(refusal.status, 429);
    assert!(seq > 4, "an open batch takes 200,000 updates");
    assert_eq!(send(seq - 1).number("batch"), 1);
    gateway.close_batch();
    assert_eq!(send(seq).number("batch"), 2);
}

#[test]
fn without_a_quorum_a_write_gets_503_and_its_retry_is_applied_once() {
    let cluster = Cluster::new(3, "");
    let gateway = cluster.gateway(0);
    let (batch, _) = gateway.csv("", "insert,1,1").receipt();
    let seen = gateway.await_batch(batch).number("batch");
    (1..3).for_each(|node| cluster.pause(node));
    let gateway = &gateway.once();
    assert_eq!(gateway.csv("?producer=p&seq=1", "insert,2,2").status, 503);
    assert_eq!([gateway.matching("").status, gateway.matching("?batch=1000").status], [503, 503]);
    assert_eq!(gateway.matching(&format!("?min_batch={seen}")).number("edges"), 1);
    assert_eq!(gateway.get("/v1/status").json()["healthy"], false);

    (1..3).for_each(|node| cluster.signal(node, Signal::CONT));
    let receipts = [0, 1, 2].map(|turn| cluster.gateway(turn).insist("p", 1, "insert,2,2").receipt());
    assert_eq!(receipts, [receipts[0]; 3]);
    assert_eq!(gateway.await_batch(receipts[0].0).number("edges"), 2);
    eventually("a plain read", || (gateway.matching("").status == 200).then_some(()));
}

/// A busy machine does this to any test now and then.
#[test]
fn a_leader_that_stalls_in_the_middle_of_a_request_fails_no_calm_test() {
    let cluster = Cluster::new(3, "--manual-batches");
    let requests: [fn(&Gateway) -> u64; 2] =
        [|gateway| gateway.csv("", "insert,1,1").number("batch"), Gateway::close_batch];
    for request in requests {
        let leader = eventually("a leader", || cluster.gateway(0).get("/v1/status").json()["leader"].as_u64()) as usize;
        cluster.pause(leader);
        assert_eq!(request(cluster.gateway(leader + 1)), 1);
        cluster.signal(leader, Signal::CONT);
        cluster.await_health();
    }
    assert_eq!(cluster.gateway(0).await_batch(1).number("edges"), 1);
}

#[test]
fn a_head_that_is_written_by_hand_is_served() {
    let cluster = Cluster::new(1, "");
    let head = format!("POST {UPDATES} HTTP/1.1\r\nHost: x\r\nConnection: close\r\nContent-Type: text/csv\r\n");
    let answer = eventually("an answer", || {
        let mut socket = TcpStream::connect(&cluster.gateway(0).address).unwrap();
        write!(socket, "{head}Content-Length: 10\r\n\r\ninsert,1,2").unwrap();
        Some(read_to_string(socket).unwrap()).filter(|answer| !answer.starts_with("HTTP/1.1 503"))
    });
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
}
