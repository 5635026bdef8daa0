//! Requests that reach a gateway long after their client has moved on, and with no sign that it has hung up.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, RwLock};

use roundhouse_client::{Body, Client, Definition, Error, Graph, Update};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::cluster::{Cluster, roundhouse};
use super::http::{PATIENCE, eventually};

/// Stands before a gateway, and keeps a copy of every request, as a paused gateway would have one of each attempt.
struct Tap {
    address: String,
    gateway: String,
    copies: Arc<Mutex<Vec<Vec<u8>>>>,
    /// Each request that is being passed on has it for reading.
    passing: Arc<RwLock<()>>,
}

impl Tap {
    fn before(cluster: &Cluster) -> Self {
        Self::holding(cluster, |_| false)
    }

    /// One that neither passes on nor answers the requests that `is_held` picks.
    fn holding(cluster: &Cluster, is_held: fn(&str) -> bool) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, gateway) = (listener.local_addr().unwrap().to_string(), cluster.nodes[0].http.clone().unwrap());
        let tap = Self { address, gateway: gateway.clone(), copies: Arc::default(), passing: Arc::default() };
        let (copies, passing) = (tap.copies.clone(), tap.passing.clone());
        std::thread::spawn(move || {
            for mut socket in listener.incoming().flatten() {
                let (gateway, copies, passing) = (gateway.clone(), copies.clone(), passing.clone());
                std::thread::spawn(move || {
                    let request = read_request(&socket)?;
                    copies.lock().unwrap().push(request.clone());
                    let passing = passing.read().unwrap();
                    if is_held(&String::from_utf8_lossy(&request)) {
                        drop(passing);
                        return socket.read_to_end(&mut Vec::new()).ok().map(drop);
                    }
                    socket.write_all(&deliver(&gateway, &request)).ok()
                });
            }
        });
        tap
    }

    fn client(&self) -> Client {
        Client::new([&self.address]).unwrap()
    }

    /// Waits until the gateway has answered all that has been passed on.
    fn await_calm(&self) {
        drop(self.passing.write().unwrap());
    }

    /// The requests that have passed since the last call.
    fn take(&self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.copies.lock().unwrap())
    }

    /// Has the gateway serve `requests` now.
    fn replay(&self, requests: &[Vec<u8>]) {
        assert!(!requests.is_empty());
        requests.iter().for_each(|request| assert!(deliver(&self.gateway, request).starts_with(b"HTTP/1.1")));
    }
}

/// One request, changed so that the gateway closes the connection after its answer.
fn read_request(socket: &TcpStream) -> Option<Vec<u8>> {
    let (mut reader, mut head) = (BufReader::new(socket), String::new());
    while !head.ends_with("\r\n\r\n") {
        reader.read_line(&mut head).ok().filter(|&count| count > 0)?;
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body).ok()?;
    Some([head.trim_end().as_bytes(), b"\r\nconnection: close\r\n\r\n", &body].concat())
}

fn deliver(gateway: &str, request: &[u8]) -> Vec<u8> {
    let mut answer = Vec::new();
    if let Ok(mut socket) = TcpStream::connect(gateway) {
        let _a_test_may_have_ended = socket.write_all(request).and_then(|()| socket.read_to_end(&mut answer));
    }
    answer
}

fn berlin() -> Graph {
    "berlin".parse().unwrap()
}

async fn saved_updates(client: &Client) -> Option<u64> {
    client.graph_state(berlin()).await.unwrap().map(|state| state.saved_updates)
}

#[tokio::test]
async fn a_late_drop_spares_the_next_graph_of_that_name() {
    // Under manual batches both graphs are created at the same batch.
    let cluster = Cluster::new(1, "--manual-batches");
    let tap = Tap::before(&cluster);
    let client = tap.client();
    client.create_graph(berlin(), &Definition::matching(false)).await.unwrap();
    tap.take();
    assert!(client.drop_graph(berlin()).await.unwrap());
    let late = tap.take();
    assert!(!client.drop_graph(berlin()).await.unwrap());
    client.create_graph(berlin(), &Definition::matching(false)).await.unwrap();
    client.producer().send(berlin(), &[Update::insert(1, 2)]).await.unwrap();
    tap.replay(&late);
    assert_eq!(saved_updates(&client).await, Some(1));
}

#[tokio::test]
async fn a_graph_that_a_late_plain_drop_has_hit_comes_back_with_its_unpublished_updates() {
    let cluster = Cluster::new(1, "--manual-batches");
    let tap = Tap::before(&cluster);
    let client = tap.client();
    client.create_graph(berlin(), &Definition::matching(false)).await.unwrap();
    tap.take();
    super::http::Gateway::new(&tap.address).delete("/v1/graphs/berlin");
    let late = tap.take();
    client.create_graph(berlin(), &Definition::matching(false)).await.unwrap();
    client.producer().send(berlin(), &[Update::insert(1, 2)]).await.unwrap();
    // A gateway that has just stood still refuses such a request for a moment.
    let is_answered = |request: &Vec<u8>| !deliver(&tap.gateway, request).starts_with(b"HTTP/1.1 503");
    eventually("an answer", || late.iter().all(is_answered).then_some(()));
    client.undrop_graph(&client.dropped_graphs().await.unwrap()[0], berlin()).await.unwrap();
    assert_eq!(client.on(berlin()).matching(roundhouse_client::At::Latest).await.unwrap().edges, 1);
}

#[tokio::test]
async fn a_drop_or_a_write_can_depend_on_the_state_of_its_graph() {
    let cluster = Cluster::new(1, "--manual-batches");
    let client = Tap::before(&cluster).client();
    client.create_graph(berlin(), &Definition::matching(false)).await.unwrap();
    let empty = client.graph_state(berlin()).await.unwrap().unwrap();
    let write = || {
        cluster
            .gateway(0)
            .post(&format!("/v1/graphs/berlin/updates?graph_id={}", empty.id), "text/csv", "insert,1,2")
            .status
    };
    assert_eq!(write(), 200);
    assert!(matches!(client.drop_unchanged(berlin(), &empty).await, Err(Error::Refused { status: 409, .. })));
    let written = client.graph_state(berlin()).await.unwrap().unwrap();
    assert_eq!((written.id, written.saved_updates, written.unpublished_updates), (empty.id, 1, 1));
    assert!(client.drop_unchanged(berlin(), &written).await.unwrap());
    client.create_graph(berlin(), &Definition::matching(false)).await.unwrap();
    assert!(!client.drop_unchanged(berlin(), &empty).await.unwrap());
    assert_eq!((write(), saved_updates(&client).await), (404, Some(0)));
}

#[tokio::test]
async fn a_late_creation_does_not_bring_a_dropped_graph_back() {
    let cluster = Cluster::new(1, "");
    let tap = Tap::before(&cluster);
    let client = tap.client();
    client.create_graph(berlin(), &Definition::matching(false)).await.unwrap();
    let late = tap.take();
    client.drop_graph(berlin()).await.unwrap();
    tap.replay(&late);
    assert_eq!(saved_updates(&client).await, None);
}

#[tokio::test]
async fn a_write_that_was_refused_is_not_applied_to_a_later_graph() {
    let cluster = Cluster::new(1, "");
    let tap = Tap::before(&cluster);
    let (client, weighted) = (tap.client(), [Update::weighted(12, 40, 950)]);
    let mut producer = client.producer();
    producer.send(Graph::Compat, &[Update::insert(1, 2)]).await.unwrap();
    assert!(matches!(producer.send(berlin(), &weighted).await, Err(Error::Refused { status: 404, .. })));
    client.create_graph(berlin(), &Definition::matching(false)).await.unwrap();
    assert!(matches!(producer.send(berlin(), &weighted).await, Err(Error::Refused { status: 400, .. })));
    let late = tap.take();
    client.drop_graph(berlin()).await.unwrap();
    client.create_graph(berlin(), &Definition::matching(true)).await.unwrap();
    tap.replay(&late);
    assert_eq!(saved_updates(&client).await, Some(0));
    producer.send(berlin(), &[Update::insert(13, 41)]).await.unwrap();
}

/// Whether `request` is a write that the log might apply.
fn could_be_applied(request: &str) -> bool {
    request.starts_with("POST") && !["ticket: 0\r", "ticket: renew\r"].iter().any(|end| request.contains(end))
}

#[test]
fn a_killed_load_brings_back_no_edge_once_the_file_has_been_loaded_again() {
    let cluster = Cluster::new(1, "");
    let (tap, file) = (Tap::holding(&cluster, could_be_applied), cluster.dir.path().join("updates.csv"));
    std::fs::write(&file, "insert,12,40\ninsert,13,41\ndelete,12,40\n").unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
    command.args(["load", "-", "--gateways", &tap.address]).stdin(Stdio::piped()).stderr(Stdio::null());
    let mut first = command.spawn().unwrap();
    first.stdin.as_mut().unwrap().write_all(b"insert,12,40\n").unwrap();
    let is_held = |request: &Vec<u8>| could_be_applied(&String::from_utf8_lossy(request));
    let late = eventually("the first request", || tap.take().into_iter().find(is_held));
    first.kill().and_then(|()| first.wait()).unwrap();

    assert!(roundhouse(&format!("load {}", file.display()), cluster.dir.path()).status.success());
    tap.replay(&[late]);
    assert_eq!(cluster.gateway(0).get("/v1/graphs/compat/state").number("saved_updates"), 3);
}

/// Makes `berlin` afresh, and has a batch closed with these `lines`.
fn remake_berlin(cluster: &Cluster, lines: &str) -> u64 {
    let gateway = cluster.gateway(0);
    gateway.delete("/v1/graphs/berlin");
    assert_eq!(gateway.put("/v1/graphs/berlin", r#"{"measure": "matching"}"#).status, 201);
    gateway.post("/v1/graphs/berlin/updates", "text/csv", lines).receipt();
    let batch = gateway.close_batch();
    assert_eq!(gateway.get(&format!("/v1/graphs/berlin/matching?min_batch={batch}&wait_ms=30000")).status, 200);
    batch
}

#[test]
fn a_subscriber_that_resumes_into_the_next_graph_of_a_name_gets_a_snapshot() {
    let cluster = Cluster::new(1, "--manual-batches");
    let old = remake_berlin(&cluster, "insert,1,10");
    let new = remake_berlin(&cluster, "insert,3,10");
    for (from, first) in [(old, "event: snapshot"), (new, "event: batch")] {
        let events =
            cluster.gateway(0).open("/v1/graphs/berlin/matching/subscribe", ("Last-Event-ID", &from.to_string()));
        assert_eq!(BufReader::new(events).lines().next().unwrap().unwrap(), first);
    }
}

#[test]
fn a_watcher_keeps_no_pair_of_an_earlier_graph_of_that_name() {
    // It is shown the new graph only once that is whole.
    static IS_REMAKING: AtomicBool = AtomicBool::new(false);
    let cluster = Cluster::new(1, "--manual-batches");
    let tap = Tap::holding(&cluster, |_| IS_REMAKING.load(SeqCst));
    remake_berlin(&cluster, "insert,1,10");
    let mut command = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
    command.args(["watch", "--graph", "berlin", "--changes", "--json", "--count", "2", "--gateways", &tap.address]);
    let mut watcher = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    let mut next = || serde_json::from_str::<Value>(&lines.next().unwrap().unwrap()).unwrap();
    assert_eq!(next()["added"], json!([[1, 10]]));
    IS_REMAKING.store(true, SeqCst);
    tap.await_calm();
    remake_berlin(&cluster, "insert,3,10");
    IS_REMAKING.store(false, SeqCst);
    let news = next();
    assert_eq!((&news["snapshot"], &news["added"]), (&json!(true), &json!([[3, 10]])));
    watcher.wait().unwrap();
}

#[tokio::test]
async fn a_write_in_doubt_on_a_full_cluster_is_refused_for_good() {
    static IS_HOLDING: AtomicBool = AtomicBool::new(true);
    let cluster = Cluster::new(1, "");
    let tap = Tap::holding(&cluster, |request| request.contains("source=late") && IS_HOLDING.swap(false, SeqCst));
    let client = tap.client();
    // Sources are what a cluster is quickest to be full of.
    let begin = async |name: &str| client.advance_source(Graph::Compat, name, 0, "a", Body::new(&[])).await;
    for number in 0..128 {
        begin(&format!("s{number}")).await.unwrap();
    }
    assert!(matches!(begin("late").await, Err(Error::Refused { status: 507, .. })));
    cluster.gateway(0).delete("/v1/graphs/compat/sources/s0").text();
    let first = tap.take().into_iter().find(|request| String::from_utf8_lossy(request).contains("source=late"));
    tap.replay(first.as_slice());
    assert_eq!(client.source(Graph::Compat, "late").await.unwrap(), None);
}

fn send(cluster: &Cluster, gateway: usize, request: &str) -> TcpStream {
    let mut socket = TcpStream::connect(&cluster.gateway(gateway).address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.write_all(request.as_bytes()).unwrap();
    socket
}

fn plain(method: &str, path: &str, body: &str) -> String {
    let kind = if body.starts_with('{') { "application/json" } else { "text/csv" };
    format!("{method} {path} HTTP/1.1\r\nContent-Type: {kind}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
}

#[test]
fn a_plain_request_acts_if_its_client_has_only_finished_sending_and_not_if_it_has_hung_up() {
    let cluster = Cluster::new(1, "--manual-batches");
    cluster.pause(0);
    for (method, path, body) in [
        ("DELETE", "/v1/graphs/routes", ""),
        ("PUT", "/v1/graphs/berlin", r#"{"measure": "matching"}"#),
        ("POST", "/v1/graphs/compat/updates", "insert,1,2"),
        ("POST", "/v1/graphs/compat/updates", &"insert,1,2\n".repeat(1_000)),
        ("POST", "/v1/graphs/compat/matching/claims", r#"{"left": 1, "right": 2, "owner": 7}"#),
        ("POST", "/v1/batches", ""),
    ] {
        drop(send(&cluster, 0, &plain(method, path, body)));
    }
    let mut listening = send(&cluster, 0, &plain("POST", "/v1/graphs/compat/updates", "insert,3,4").repeat(3));
    listening.shutdown(Shutdown::Write).unwrap();
    // After a shorter pause nobody has moved on.
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.signal(0, Signal::CONT);
    let mut answers = String::new();
    listening.read_to_string(&mut answers).unwrap();
    assert!(answers.starts_with("HTTP/1.1 200") && answers.matches("}HTTP/1.1 200").count() == 2, "{answers}");
    let gateway = cluster.gateway(0);
    assert_eq!(gateway.get("/v1/graphs/compat/state").number("saved_updates"), 3);
    assert_eq!(["routes", "berlin"].map(|name| gateway.get(&format!("/v1/graphs/{name}/state")).status), [200, 404]);
    assert_eq!(gateway.close_batch(), 1);
}

#[test]
fn a_plain_drop_is_as_old_as_its_head_however_late_its_turn_comes() {
    let cluster = Cluster::new(1, "--manual-batches");
    remake_berlin(&cluster, "insert,1,10");
    let head = "DELETE /v1/graphs/berlin HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n";
    let (mut late, mut status) = (send(&cluster, 0, head), [0; 12]);
    late.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
    remake_berlin(&cluster, "insert,3,10");
    // For less than this, its client counts as still waiting.
    std::thread::sleep(std::time::Duration::from_secs(1));
    late.write_all(b"0\r\n\r\n").and_then(|()| late.read_exact(&mut status)).unwrap();
    assert_eq!(&status, b"HTTP/1.1 503");
    assert_eq!(cluster.gateway(0).get("/v1/graphs/berlin/state").number("saved_updates"), 1);
}

#[test]
fn a_load_that_has_left_two_requests_in_doubt_applies_each_once_whichever_have_arrived() {
    let cluster = Cluster::new(1, "");
    let (file, rows) = (cluster.dir.path().join("edges.csv"), 3 * Body::UPDATES_MAX + 7);
    std::fs::write(&file, String::from_iter((0..rows).map(|load| format!("delete,{load},5\n")))).unwrap();
    let saved_updates = || cluster.gateway(0).get("/v1/graphs/compat/state").number("saved_updates") as usize;
    for arrived_count in 0..=2 {
        let tap = Tap::holding(&cluster, |request| request.contains("seq=2") || request.contains("seq=3"));
        let mut load = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
        let load =
            load.arg("load").arg(&file).args(["--gateways", &tap.address]).stdout(Stdio::piped()).spawn().unwrap();
        let held = ["seq=2", "seq=3"].map(|seq| {
            eventually(seq, || {
                tap.copies.lock().unwrap().iter().find(|it| String::from_utf8_lossy(it).contains(seq)).cloned()
            })
        });
        rustix::process::kill_process(rustix::process::Pid::from_child(&load), Signal::INT).unwrap();
        let said = String::from_utf8(load.wait_with_output().unwrap().stdout).unwrap();
        let (_, advice) = said.trim().split_once("within an hour with ").unwrap();
        for request in &held[..arrived_count] {
            assert!(deliver(&tap.gateway, request).starts_with(b"HTTP/1.1 200"));
        }
        let go_on = |flags: &str| roundhouse(&format!("load {} {flags}", file.display()), cluster.dir.path());
        let with_other_rows = advice.replace(&format!("--skip {}", Body::UPDATES_MAX), "--skip 1");
        assert!(arrived_count == 0 || !go_on(&with_other_rows).status.success());
        let output = go_on(advice);
        assert!(output.status.success(), "{output:?}");
        assert_eq!(saved_updates(), (arrived_count + 1) * rows);
    }
}

#[tokio::test]
async fn a_request_that_is_sent_behind_a_refused_one_is_never_applied() {
    let cluster = Cluster::new(1, "");
    let tap = Tap::before(&cluster);
    let (client, edge) = (tap.client(), |load| Body::new(&[Update::insert(load, 5)]));
    client.create_graph(berlin(), &Definition::matching(false)).await.unwrap();
    let mut producer = client.producer();
    producer.send_body(berlin(), edge(1)).await.unwrap();
    let refusal = producer.send_body_before(berlin(), Body::of_csv("oops".into()), Some(edge(2))).await;
    assert!(matches!(refusal, Err(Error::Refused { status: 400, .. })));
    producer.send_body(berlin(), edge(3)).await.unwrap();
    tap.replay(&tap.take());
    assert_eq!(saved_updates(&client).await, Some(2));
}

/// A log that has forgotten a producer is like one that has never heard of it.
#[test]
fn a_request_that_is_settled_after_the_cluster_may_have_forgotten_it_is_not_applied_again() {
    let cluster = Cluster::new(1, "");
    let file = cluster.dir.path().join("updates.csv");
    std::fs::write(&file, "insert,12,40\n").unwrap();
    let settle = |command: &str, request: &str, age_s: u64| {
        let sent_at = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() - age_s;
        let output = roundhouse(&format!("{command} --settle {request}:{sent_at}"), cluster.dir.path());
        (output.status.success(), String::from_utf8_lossy(&output.stderr).contains("cannot say whether"))
    };
    let (load, claim) = (&format!("load {}", file.display()), "claim 12 40 --owner 7");
    for (command, request) in [(&load[..], "p:1:1"), (load, "p:2:1"), (claim, "p:1"), (claim, "p:2")] {
        assert_eq!(settle(command, request, 5_000), (false, true), "{command} {request}");
    }
    let saved_updates = || cluster.gateway(0).get("/v1/graphs/compat/state").number("saved_updates");
    assert_eq!(saved_updates(), 0);
    // In time it is applied. And while the producer is remembered, its age does no harm.
    for (command, request, age_s) in [(&load[..], "p:1:1", 3_000), (load, "p:1:1", 5_000), (claim, "p:2", 5_000)] {
        assert_eq!(settle(command, request, age_s), (true, false), "{command} {request}");
    }
    assert_eq!(saved_updates(), 2);
}

#[test]
fn a_killed_claim_does_not_land_behind_the_next_claim_or_release() {
    let cluster = Cluster::new(1, "");
    let tap = Tap::holding(&cluster, could_be_applied);
    for (next, saved_updates) in [("release", 1), ("claim", 2)] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
        let mut first =
            command.args(["claim", "12", "40", "--owner", "7", "--gateways", &tap.address]).spawn().unwrap();
        let is_held = |request: &Vec<u8>| could_be_applied(&String::from_utf8_lossy(request));
        let late = eventually("the claim", || tap.take().into_iter().find(is_held));
        first.kill().and_then(|()| first.wait()).unwrap();

        roundhouse(&format!("{next} 12 40 --owner 7"), cluster.dir.path());
        tap.replay(&[late]);
        assert_eq!(cluster.gateway(0).get("/v1/graphs/compat/state").number("saved_updates"), saved_updates);
    }
}
