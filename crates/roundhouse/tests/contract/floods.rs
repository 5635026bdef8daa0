//! P7 on every route: as many requests as a gateway admits, with the largest heads, while the leader is paused.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};

use crate::cluster::Cluster;
use crate::http::{PATIENCE, eventually};

/// A few more than a gateway that is no worker works on at once.
const CROWD: usize = 2_100;
/// Long enough for a gateway to take in a crowd. If it is not, the flood is milder, and the test still passes.
const PAUSE: Duration = Duration::from_millis(300);
const DEFINITION: &str = r#"{"measure": "matching"}"#;

/// The longest names make the longest status.
fn name(number: usize) -> String {
    format!("{number:0>64}")
}

/// A request for the route, with as many headers and bytes as a head may have.
fn largest_request(method: &str, route: &str, graph: &str) -> String {
    let graph = if route.ends_with("/betweenness") && graph == name(0) { "routes" } else { graph };
    let path = route.replace("{graph}", graph).replace("{measure}", "degree").replace("{id}", "5");
    let (kind, body) = match (method, route.rsplit('/').next()) {
        ("put", _) => ("application/json", DEFINITION),
        ("post", Some("claims")) => ("application/json", r#"{"left": 1, "right": 1, "owner": 1}"#),
        ("post", Some("import")) => ("text/csv", "1,1,1"),
        ("post", Some("updates")) => ("text/csv", "insert,1,1"),
        _ => ("text/csv", ""),
    };
    let padding = String::from_iter((0..60).map(|number| format!("X-{number}: {}\r\n", "x".repeat(40))));
    let headers = format!("Content-Type: {kind}\r\nContent-Length: {}\r\n{padding}", body.len());
    let query = format!("left=1&from=0&padding={}", "x".repeat(8_100 - headers.len() - path.len()));
    let path = path.replace(['{', '}'], "");
    format!("{} {path}?{query} HTTP/1.1\r\n{headers}\r\n{body}", method.to_uppercase())
}

/// Sends a crowd of each request to a gateway of its own while the leader is paused, and waits for all the answers to begin.
fn flood(cluster: &Cluster, requests: [String; 2]) {
    let leader = eventually("a leader", || cluster.gateway(0).get("/v1/status").json()["leader"].as_u64()) as usize;
    let crowds = [1, 2].map(|offset| {
        Vec::from_iter((0..CROWD).map(|_| TcpStream::connect(&cluster.gateway(leader + offset).address).unwrap()))
    });
    cluster.pause(leader);
    for (crowd, request) in crowds.iter().zip(&requests) {
        crowd.iter().for_each(|mut socket| socket.write_all(request.as_bytes()).unwrap());
    }
    std::thread::sleep(PAUSE);
    cluster.signal(leader, Signal::CONT);
    for mut socket in crowds.into_iter().flatten() {
        let mut status = [0; 12];
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        // A stream may be cut off to make room for another.
        if socket.read_exact(&mut status).is_ok() {
            assert_ne!(&status[9..], b"431", "the head is too large to reach the route");
        }
    }
}

/// The routes come from the gateway's own description, so a new one cannot be left out.
#[test]
fn no_route_takes_a_node_over_its_cap_while_its_requests_wait_for_the_leader() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let mut cluster = Cluster::new(16, "");
    for number in 0..250 {
        let create = || cluster.gateway(number).put(&format!("/v1/graphs/{}", name(number)), DEFINITION);
        eventually("a graph", || [200, 201].contains(&create().status).then_some(()));
    }
    let api = cluster.gateway(0).get("/openapi.json").json();
    let routes = api["paths"].as_object().unwrap();
    assert!(routes.len() > 20);
    for (route, methods) in routes {
        for method in methods.as_object().unwrap().keys() {
            // A request waits in one place if its graph is known, and in another if the leader must be asked about it.
            let known = name(usize::from(method == "delete"));
            flood(&cluster, [&known, "unknown"].map(|graph| largest_request(method, route, graph)));
            println!("{method} {route}: {} KiB", cluster.check_memory());
        }
    }
    flood(
        &cluster,
        ["/v1/graphs/{graph}/sources", "/v1/graphs/{graph}"]
            .map(|route| largest_request("get", route, &"x".repeat(4_900))),
    );
    cluster.check_memory();
    cluster.down();
}
