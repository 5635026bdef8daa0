//! Floods of as many requests as a gateway admits. They must leave its node the memory and the files that it needs.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde_json::Value;

use super::cluster::Cluster;
use super::http::{Gateway, MATCHING, PATIENCE, UPDATES, eventually};

/// A few more than a gateway that is no worker works on at once.
const CROWD: usize = 2_100;
/// Long enough for a gateway to take in a crowd. If it is not, the flood is milder, and the test still passes.
const PAUSE: Duration = Duration::from_millis(300);
const DEFINITION: &str = r#"{"measure": "matching"}"#;

/// The longest names make the longest status.
fn name(number: usize) -> String {
    format!("{number:0>64}")
}

/// A request for the route, with as many headers and bytes as a head may have. `operation` is its description.
fn largest_request(method: &str, route: &str, operation: &Value, graph: &str) -> String {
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
    let needed = operation["parameters"].as_array().into_iter().flatten().map(|it| match it["name"].as_str() {
        Some("left") => "left=1&",
        Some("from") => "from=0&",
        _ => "",
    });
    let query = format!("{:x<1$}", String::from_iter(needed) + "_padding=", 8_122 - headers.len() - path.len());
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
        for (method, operation) in methods.as_object().unwrap() {
            // A request waits in one place if its graph is known, and in another if the leader must be asked about it.
            let known = name(usize::from(method == "delete"));
            flood(&cluster, [&known, "unknown"].map(|graph| largest_request(method, route, operation, graph)));
            println!("{method} {route}: {} KiB", cluster.check_memory());
        }
    }
    flood(
        &cluster,
        ["/v1/graphs/{graph}/sources", "/v1/graphs/{graph}"]
            .map(|route| largest_request("get", route, &Value::Null, &"x".repeat(4_900))),
    );
    cluster.check_memory();
    cluster.down();
}

#[test]
fn clients_leave_a_node_the_files_that_it_needs() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let mut cluster = Cluster::new(1, "");
    cluster.kill(0..1);
    cluster.restart_under(&["prlimit", "--nofile=1024"], 0);
    cluster.await_health();
    let upload = |bytes: usize| {
        format!("POST {UPDATES} HTTP/1.1\r\nContent-Type: text/csv\r\nContent-Length: {bytes}\r\n\r\ninsert")
    };
    let poll = format!("GET {MATCHING}?min_batch=999999&wait_ms=30000 HTTP/1.1\r\n\r\n");
    let mut crowd = Vec::new();
    for sent in [poll, upload(1 << 20), upload(99)].iter().flat_map(|sent| [sent; 380]) {
        crowd.push(TcpStream::connect(&cluster.gateway(0).address).unwrap());
        let _displaced = crowd.last().unwrap().write_all(sent.as_bytes());
        // A crowd that comes all at once would displace itself before it is served.
        std::thread::sleep(Duration::from_millis(1));
        let open_files = std::fs::read_dir(format!("/proc/{}/fd", cluster.nodes[0].pid)).unwrap().count();
        assert!(open_files < 1000, "{open_files} files are open");
    }
    assert_eq!(Gateway::new(&cluster.gateway(0).address).insist("honest", 1, "insert,1,2").status, 200);
    cluster.down();
}
