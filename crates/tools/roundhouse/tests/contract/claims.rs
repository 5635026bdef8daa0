//! Weights, capacities and claims.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;

use roundhouse_client::Update;
use roundhouse_workload::reference::Graph;
use serde_json::{Value, json};

use super::cluster::Cluster;
use super::graphs::{BETWEENNESS, create};
use super::http::{Answer, Gateway, MATCHING, eventually};
use super::ids::written;
use super::model::lines;

const JSON: &str = "application/json";

fn claim_as(gateway: &Gateway, query: &str, [left, right, owner]: [u64; 3]) -> Answer {
    let body = json!({"left": written(left), "right": written(right), "owner": owner}).to_string();
    gateway.post(&format!("{MATCHING}/claims{query}"), JSON, body)
}

/// Sends a claim, and leaves its answer in the socket.
pub fn send_claim(gateway: &Gateway, query: &str, [left, right, owner]: [u64; 3]) -> TcpStream {
    let body = json!({"left": written(left), "right": written(right), "owner": owner}).to_string();
    let head =
        format!("POST {MATCHING}/claims{query} HTTP/1.0\r\nContent-Type: {JSON}\r\nContent-Length: {}", body.len());
    let mut socket = TcpStream::connect(&gateway.address).unwrap();
    socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
    socket
}

/// The reason for which a claim is refused, or `granted`.
fn verdict(answer: &Answer) -> String {
    let outcome = answer.json();
    assert_eq!(outcome["granted"], outcome.get("reason").is_none(), "{outcome}");
    outcome["reason"].as_str().unwrap_or("granted").into()
}

fn claim(gateway: &Gateway, claim: [u64; 3]) -> String {
    verdict(&claim_as(gateway, "", claim))
}

/// Saves lines, and returns the lines of claims of a result that shows them.
fn claims_after(gateway: &Gateway, lines: &str) -> BTreeSet<String> {
    let batch = gateway.await_batch(gateway.csv("", lines).number("batch")).number("batch");
    gateway.matching(&format!("/claims?batch={batch}")).text().lines().map(String::from).collect()
}

fn set<const N: usize>(lines: [&str; N]) -> BTreeSet<String> {
    lines.into_iter().map(String::from).collect()
}

fn saved_count(gateway: &Gateway) -> u64 {
    eventually("the leader's figures", || gateway.get("/v1/status").json()["saved_updates"]["compat"].as_u64())
}

#[test]
fn the_claims_of_one_owner_are_listed_without_the_others() {
    let cluster = Cluster::new(3, "");
    let gateway = cluster.gateway(0);
    gateway.csv("", "insert,1,41\ninsert,2,42\ninsert,3,43").text();
    assert_eq!([[1, 41, 0], [2, 42, u64::MAX], [3, 43, 0]].map(|each| claim(gateway, each)), ["granted"; 3]);
    let of =
        |owner: u64| gateway.matching(&format!("/claims?owner={owner}")).text().lines().map(String::from).collect();
    assert_eq!([set(["1,41,0", "3,43,0"]), set(["2,42,18446744073709551615"]), set([])], [0, u64::MAX, 99].map(of));
    assert_eq!(gateway.matching("/claims?owner=me").status, 400);
}

#[test]
fn weights_and_capacities_show_in_every_answer() {
    let cluster = Cluster::new(3, "");
    let gateway = cluster.gateway(0);
    let definition = json!({"measure": "matching", "weighted": true}).to_string();
    ureq::put(format!("http://{}/v1/graphs/bids", gateway.address)).content_type(JSON).send(&definition).unwrap();
    let mut graph = Graph::new(true);
    let mut read_after = |updates: &[Update], tail: &str| {
        graph.extend(updates.iter().copied());
        let batch = gateway.post("/v1/graphs/bids/updates", "text/csv", lines(updates)).number("batch");
        let read = |tail| gateway.get(&format!("/v1/graphs/bids/matching{tail}min_batch={batch}&wait_ms=30000"));
        assert_eq!(read("?").json()["graph_digest"], format!("{:016x}", graph.digest()));
        read(tail)
    };
    let bids = [(1, 10), (2, u32::MAX), (3, u32::MAX - 1)].map(|(load, price)| Update::weighted(load, 40, price));
    let summary = read_after(&[&bids[..], &[Update::capacity(40, 2)]].concat(), "?");
    let best = 2 * u64::from(u32::MAX) - 1;
    assert_eq!(["size", "weight", "claimed"].map(|field| summary.number(field)), [2, best, 0]);
    assert!(summary.number("upper_bound") >= best);

    let nothing = [Update::delete(9, 9)];
    let fields =
        |answer: Answer, names: &[&str]| Value::from_iter(names.iter().map(|&name| answer.json()[name].clone()));
    assert_eq!(fields(read_after(&nothing, "/right/40?"), &["left", "lefts"]), json!([2, [2, 3]]));
    assert_eq!(fields(read_after(&nothing, "/left/1?"), &["right", "weight", "owner"]), json!([null, null, null]));
    let repriced = read_after(&[Update::weighted(2, 40, 500)], "/left/2?");
    assert_eq!(fields(repriced, &["right", "weight", "owner"]), json!([40, 500, null]));
    let from = summary.number("batch");
    assert_eq!(read_after(&nothing, &format!("/changes?from={from}&")).text(), "", "a new weight is no new pair");
    assert_eq!(read_after(&[Update::capacity(40, 0)], "/pairs?").text(), "");
}

#[test]
fn p9_a_claim_is_refused_only_for_its_reasons_and_ends_only_in_its_ways() {
    let cluster = Cluster::new(5, "");
    let gateway = cluster.gateway(0);
    gateway
        .csv("", "insert,1,40\ninsert,2,40\ninsert,3,40\ninsert,1,41\ninsert,4,42\ncapacity,40,2\ncapacity,42,0")
        .text();
    let attempts = [[1, 40, 7], [1, 40, 7], [1, 40, 8], [1, 41, 7], [2, 41, 7], [2, 40, 0], [3, 40, 7], [4, 42, 7]];
    let expected = ["granted", "granted", "left_taken", "left_taken", "no_edge", "granted", "right_full", "right_full"];
    assert_eq!(attempts.map(|attempt| claim(cluster.gateway(attempt[0] as usize), attempt)), expected);
    assert_eq!(gateway.matching("/left/2").json()["owner"], 0);
    let summary = gateway.matching("");
    assert_eq!(["size", "claimed"].map(|field| summary.number(field)), [2, 2]);

    let both = set(["1,40,7", "2,40,0"]);
    assert_eq!(claims_after(gateway, "release,1,40,8\nrelease,1,41,7\ninsert,1,40\ncapacity,40,1"), both);
    assert_eq!(gateway.matching("/right/40").json()["lefts"], json!([1, 2]));
    assert_eq!(claims_after(gateway, "delete,1,40\ninsert,1,40"), set(["2,40,0"]));
    assert_eq!(claim(gateway, [1, 40, 7]), "right_full");
    assert_eq!(claims_after(gateway, "release,2,40,0"), set([]));
    let ended = gateway.matching(&format!("/claims/changes?from={}", summary.number("batch")));
    assert_eq!(BTreeSet::from_iter(ended.text().lines().map(String::from)), set(["-,1,40,7", "-,2,40,0"]));
    for ending in ["delete_left,3", "delete_right,40"] {
        gateway.csv("", "insert,3,40").text();
        assert_eq!((claim(gateway, [3, 40, u64::MAX]), claims_after(gateway, ending)), ("granted".into(), set([])));
    }
}

#[test]
fn a_claim_has_the_errors_of_a_write_and_its_repeat_is_not_judged_again() {
    let mut cluster = Cluster::new(3, "");
    let (gateway, path) = (cluster.gateway(0).clone(), format!("{MATCHING}/claims"));
    for body in ["", "[1, 2, 3]", r#"{"left": 1, "right": 2}"#, r#"{"left": 1, "right": 2, "owner": -1}"#] {
        assert_eq!(gateway.post(&path, JSON, body).status, 400, "{body}");
    }
    let sound = r#"{"left": "1", "right": "40", "owner": "7"}"#;
    assert_eq!(gateway.post(&path, "text/plain", sound).status, 415);
    assert_eq!(gateway.post(&path, JSON, sound.to_owned() + &" ".repeat(900_000)).status, 413);
    assert_eq!(
        ["nowhere", "routes"].map(|name| gateway.post(&path.replace("compat", name), JSON, sound).status),
        [404; 2]
    );

    let refused = claim_as(&gateway, "?producer=p&seq=1", [1, 40, 7]);
    assert_eq!(verdict(&refused), "no_edge");
    claims_after(&gateway, "insert,1,40");
    assert_eq!(cluster.gateway(1).post(&format!("{path}?producer=p&seq=1"), JSON, sound).json(), refused.json());
    assert_eq!(claim_as(&gateway, "?producer=p&seq=1", [1, 40, 8]).status, 409);
    assert_eq!(gateway.csv("?producer=p&seq=1", "insert,1,40").status, 409);

    let granted = claim_as(&gateway, "?producer=p&seq=2", [1, 40, 7]).json();
    cluster.kill(0..3);
    (0..3).for_each(|node| cluster.restart(node));
    cluster.await_health();
    assert_eq!(claims_after(&gateway, "delete,9,9"), set(["1,40,7"]));
    assert_eq!(claims_after(&gateway, "release,1,40,7"), set([]));
    assert_eq!(claim_as(cluster.gateway(2), "?producer=p&seq=2", [1, 40, 7]).json(), granted);
    assert_eq!(claims_after(&gateway, "delete,9,9"), set([]));
}

#[test]
fn claims_are_judged_in_order_after_the_other_updates_of_their_batch() {
    let cluster = Cluster::new(5, "--manual-batches");
    let gateway = cluster.gateway(0);
    let attempts = [[9, 40, 1], [1, 40, 2], [2, 40, 3], [1, 41, 4], [3, 42, 5]];
    let answers = thread::scope(|scope| {
        let waiting = Vec::from_iter(attempts.into_iter().zip(1..).map(|(attempt, count)| {
            let waiting = scope.spawn(move || claim_as(gateway, "", attempt));
            eventually("a claim to be saved", || (saved_count(gateway) == count).then_some(()));
            waiting
        }));
        gateway.csv("", "insert,1,40\ninsert,2,40\ninsert,1,41\ninsert,3,42\nrelease,3,42,5").text();
        gateway.close_batch();
        Vec::from_iter(waiting.into_iter().map(|waiting| waiting.join().unwrap()))
    });
    assert!(answers.iter().all(|answer| answer.number("batch") == 1));
    let verdicts = Vec::from_iter(answers.iter().map(verdict));
    assert_eq!([0, 1, 3, 4].map(|place| &*verdicts[place]), ["no_edge", "granted", "left_taken", "granted"]);
    assert!(["right_full", "contended"].contains(&&*verdicts[2]));
}

#[test]
fn a_producer_learns_that_its_claim_used_up_seq_though_the_graph_is_dropped() {
    let cluster = Cluster::new(1, "--manual-batches");
    let gateway = cluster.gateway(0);
    let attempt = |seq: u64| claim_as(gateway, &format!("?producer=p&seq={seq}"), [1, 40, 7]);
    let answer = thread::scope(|scope| {
        let waiting = scope.spawn(|| attempt(1));
        eventually("the claim to be saved", || (saved_count(gateway) == 1).then_some(()));
        gateway.delete("/v1/graphs/compat").text();
        waiting.join().unwrap()
    });
    assert!([200, 503].contains(&answer.status), "a refusal says that seq is unused: {answer:?}");
    assert_eq!((verdict(&attempt(1)), attempt(2).status), ("not_held".into(), 404));
    assert!(attempt(1).has_receipt);
    create(gateway, "compat", BETWEENNESS);
    assert_eq!((verdict(&attempt(1)), attempt(2).status), ("not_held".into(), 404));
    gateway.csv("?producer=p&seq=2", "insert,1,2").text();
}

#[test]
fn p7_thousands_of_waiting_claims_fit_and_hold_up_no_write() {
    const COUNT: u64 = 3_000;
    rustix::process::setrlimit(rustix::process::Resource::Nofile, all_files()).unwrap();
    let cluster = Cluster::new(3, "--manual-batches");
    let gateway = cluster.gateway(0);
    let send = |load: u64| send_claim(gateway, &format!("?producer=p{load}&seq=1"), [load, load / 2, 7]);
    let sockets = Vec::from_iter((0..COUNT).map(send));
    eventually("all claims to be saved", || (saved_count(gateway) == COUNT).then_some(()));
    gateway.csv("", &lines(&Vec::from_iter((0..COUNT).map(|load| Update::insert(load, load / 2))))).text();
    gateway.await_batch(gateway.close_batch());

    let is_granted = |(load, mut socket): (u64, TcpStream)| {
        let mut text = String::new();
        socket.read_to_string(&mut text).unwrap();
        if text.split(' ').nth(1) == Some("503") {
            text = claim_as(gateway, &format!("?producer=p{load}&seq=1"), [load, load / 2, 7]).text().into();
        }
        assert!(text.contains(r#"{"batch":1,"#), "{text}");
        text.contains(r#""granted":true"#)
    };
    assert_eq!((0..).zip(sockets).map(is_granted).filter(|&is_granted| is_granted).count() as u64, COUNT / 2);
    assert_eq!(gateway.matching("").number("claimed"), COUNT / 2);
    cluster.check_memory();
}

fn all_files() -> rustix::process::Rlimit {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    rustix::process::Rlimit { current: limit.maximum, ..limit }
}
