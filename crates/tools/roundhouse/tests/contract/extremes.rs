//! The least and the greatest numbers, wherever a client or an operator can give one. An overflow ends a node.

use std::fs;
use std::time::Duration;

use roundhouse_model::Coin;
use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::Request;

use super::cluster::Cluster;
use super::http::eventually;

const MAX: u64 = u64::MAX;
const NUMBERS: [u64; 12] = [0, 1, 2, 60_000, 65_535, 604_800_000, MAX >> 32, 1 << 32, MAX >> 1, MAX - 1, MAX, MAX];
/// In these, each `#` stands for a number.
const DEFINITIONS: [&str; 5] = [
    r#"{"measure": "matching", "weighted": true, "max_bytes": #, "switch_cost": #}"#,
    r#"{"measure": "matching", "objective": "min_cost", "unmatched_cost": #, "decimals": #}"#,
    r#"{"measure": "matching", "ids": "text", "max_bytes": #}"#,
    r#"{"measure": "betweenness", "refresh_ms": #, "max_bytes": #}"#,
    r#"{"measure": "betweenness", "decimals": #}"#,
];
const LINES: [&str; 8] = [
    "insert,#,#",
    "insert,#,#,#",
    "insert,#,#,1e#",
    "capacity,#,#",
    "expire_right,#,#",
    "retire_left,#,#",
    "block,#,#,#",
    "release,#,#,#",
];
const OFFER: &str = r#"{"left": #, "right": #, "owner": #, "ttl_ms": #}"#;
const HEADERS: [&str; 4] = ["Roundhouse-Ticket", "Roundhouse-Graph-Id", "Roundhouse-From-Result", "Last-Event-ID"];

struct Dice {
    coin: Coin,
    toss_count: u64,
}

impl Dice {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        self.toss_count += 1;
        choices[self.coin.below(self.toss_count, choices.len() as u64) as usize].clone()
    }

    fn fill(&mut self, forms: &[&str]) -> String {
        self.pick(forms).chars().map(|it| if it == '#' { self.pick(&NUMBERS).to_string() } else { it.into() }).collect()
    }

    /// A request to the route that `operation` describes.
    fn request(&mut self, address: &str, (path, method, operation): (&str, &str, &Value)) -> Request<String> {
        let mut url = format!("http://{address}{path}?_");
        for parameter in operation["parameters"].as_array().into_iter().flatten() {
            let name = parameter["name"].as_str().unwrap();
            let value = match name {
                "graph" if method == "delete" => self.fill(&["a", "b"]),
                "graph" => self.fill(&["compat", "routes", "unlimited", "a", "b"]),
                "wait_ms" => self.pick(&[0, 1, MAX]).to_string(),
                _ if parameter["schema"]["type"] == "boolean" => "true".into(),
                _ => self.fill(&["#"]),
            };
            if parameter["in"] == "path" {
                url = url.replace(&format!("{{{name}}}"), &value);
            } else if parameter["required"] == true || self.pick(&[true, false, false, false]) {
                url += &format!("&{name}={value}");
            }
        }
        let (content_type, body) = match (method, path.rsplit('/').next().unwrap()) {
            ("put", "{graph}") => ("application/json", self.fill(&DEFINITIONS)),
            ("post", "claims") => ("application/json", self.fill(&[OFFER])),
            ("post", "updates") => ("text/csv", self.fill(&LINES)),
            ("post", "import") => ("text/csv", self.fill(&["#,#,#", "#,#,#,#"])),
            _ => ("text/plain", String::new()),
        };
        let request = Request::builder().method(&*method.to_uppercase()).uri(url).header("Content-Type", content_type);
        let request = match self.pick(&[0, 1, 2, 2, 2, 2]) {
            0 => request.header(self.pick(&HEADERS), self.pick(&NUMBERS)),
            1 => {
                request.header("Roundhouse-Bookmark", [4, 16, 8].map(|len| self.pick(&["0", "f"]).repeat(len)).concat())
            }
            _ => request,
        };
        request.body(body).unwrap()
    }
}

/// Has a graph without a real limit take an edge and an offer.
fn check_service(cluster: &Cluster, left: u64) {
    let gateway = cluster.gateway(0);
    gateway.put("/v1/graphs/unlimited", r#"{"measure": "matching", "weighted": true}"#);
    gateway.put(&format!("/v1/graphs/unlimited/quota?max_bytes={MAX}"), "").text();
    for graph in ["routes", "unlimited"] {
        let insert =
            || gateway.post(&format!("/v1/graphs/{graph}/updates"), "text/csv", format!("insert,{left},9{left}"));
        eventually("an insert", || Some(insert()).filter(|it| it.status != 429)).text();
    }
    let offer = json!({"left": left, "right": format!("9{left}"), "owner": 7, "ttl_ms": 60_000}).to_string();
    let send = || gateway.post("/v1/graphs/unlimited/matching/claims", "application/json", &offer);
    assert_eq!(eventually("an offer", || Some(send()).filter(|it| it.status != 429)).json()["granted"], true);
    cluster.await_health();
}

fn send_extremes(cluster: &Cluster, seed: u64, count: usize) {
    check_service(cluster, 10);
    let description = cluster.gateway(0).get("/openapi.json").json();
    let routes = Vec::from_iter(description["paths"].as_object().unwrap().iter().flat_map(|(path, methods)| {
        methods.as_object().unwrap().iter().map(|(method, operation)| (path.as_str(), method.as_str(), operation))
    }));
    let agent =
        Agent::config_builder().proxy(None).timeout_global(Some(Duration::from_millis(300))).build().new_agent();
    let mut dice = Dice { coin: Coin::new(seed), toss_count: 0 };
    for turn in 0..count {
        let route = dice.pick(&routes);
        let request = dice.request(&cluster.gateway(turn).address, route);
        // Any answer will do, and a reader may wait for a batch that never comes.
        drop(agent.run(request.clone()));
        for node in 0..cluster.nodes.len() {
            let output = fs::read_to_string(cluster.dir.path().join(format!("output/node-{node}.txt"))).unwrap();
            assert!(!output.contains("panicked"), "after {request:?}: {output}");
        }
    }
    check_service(cluster, 11);
}

#[test]
fn no_number_in_a_request_ends_a_node() {
    send_extremes(&Cluster::new(3, ""), 0, 10_000);
}

#[test]
fn no_number_in_the_configuration_ends_a_node() {
    let limits =
        ["log_standby_after_ms", "batch_pause_ms", "polish_pause_ms", "checkpoint_every_bytes", "spread_from_bytes"];
    let sizes = ["id", "seed", "memory_bytes", "cores", "log_bytes_max", "room_bytes_max"];
    for (fields, number) in [([&limits[..], &sizes].concat(), MAX), (limits.into(), 0)] {
        let cluster = Cluster::configured(3, |config| {
            fields.iter().for_each(|field| config[field] = number.into());
            config["epsilon_thousandths"] = (number as u32).into();
        });
        send_extremes(&cluster, number, 1_000);
    }
}
