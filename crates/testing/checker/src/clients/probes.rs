//! The client that breaks the rules. Each bad write also holds good inserts, so the digest shows if any of it is
//! applied.

use std::time::Duration;

use fastrand::Rng;

use super::arrow::{self, ARROW};
use super::http::{CSV, JSON, Wire};
use super::session::ANSWER_TIMEOUT;
use super::{Gateway, Producer, Session, Shape};
use crate::record::{Graph, Probe, Request};

pub const COMPAT: &str = "/v1/graphs/compat/updates";
const ROUTES: &str = "/v1/graphs/routes/updates";
/// An edge that no client ever inserts with success.
pub const FORBIDDEN_INSERT: &str = "insert,3,4\n";
/// The line on which a bad line is put.
const BAD_LINE: usize = 37;
const BODY_BYTES_MAX: usize = 1 << 20;

const BAD_LINES: [&str; 9] = [
    "upsert,1,2",
    "insert,1",
    "insert,x,2",
    "insert,-1,2",
    "insert,18446744073709551616,2",
    "insert,1,2,0",
    "insert,1,2,4294967296",
    "insert,1,2,1,1",
    "delete,1",
];
const BAD_ON_COMPAT: [&str; 2] = ["insert,1,2,5", "delete_vertex,1"];
const BAD_ON_ROUTES: [&str; 3] = ["insert,5,5", "delete_left,1", "delete_right,1"];

pub struct Case {
    probe: Probe,
    wire: Wire,
}

impl Case {
    fn new(name: &str, status: u16, wire: Wire) -> Self {
        Case { probe: Probe { name: format!("{name} at {}", wire.path), status, mention: None }, wire }
    }

    fn bad_line(path: &str, line: &str) -> Self {
        let body = format!("{}{line}\n{FORBIDDEN_INSERT}", FORBIDDEN_INSERT.repeat(BAD_LINE - 1));
        let mut case = Case::new(line, 400, Wire::post(path, CSV, body));
        case.probe.mention = Some(BAD_LINE.to_string());
        case
    }

    /// A body of exactly 1 MiB with as many updates as can be: deletes of an edge that never exists.
    pub fn largest_body() -> Self {
        let (line, longer_line) = ("delete,1,2\n", "delete,10,2\n");
        let (lines, spare_bytes) = (BODY_BYTES_MAX / line.len(), BODY_BYTES_MAX % line.len());
        let body = line.repeat(lines - spare_bytes) + &longer_line.repeat(spare_bytes);
        Case::new("a body of 1 MiB", 200, Wire::post(COMPAT, CSV, body))
    }

    pub fn send(&self, session: &Session, gateway: &Gateway) {
        session.exchange(gateway, Request::Probe(self.probe.clone()), &self.wire, ANSWER_TIMEOUT);
    }
}

fn fixed_cases(graphs: &[Graph]) -> Vec<Case> {
    let good = |path: String| Wire::post(path, CSV, FORBIDDEN_INSERT);
    let mut cases = vec![
        Case::largest_body(),
        Case::new("a body of 16 MiB", 413, Wire::post(COMPAT, CSV, FORBIDDEN_INSERT.repeat(1_500_000))),
        Case::new("an empty body", 400, Wire::post(COMPAT, CSV, "")),
        Case::new("bytes that are no text", 400, Wire::post(COMPAT, CSV, *b"insert,3,4\n\xff\xfe\x00\n")),
        Case::new("an unknown type", 415, Wire::post(COMPAT, "image/png", FORBIDDEN_INSERT)),
        Case::new("cut JSON", 400, Wire::post(COMPAT, JSON, r#"{"updates":[{"op":"insert","src":3,"dst":4},"#)),
        Case::new("a fraction", 400, Wire::post(COMPAT, JSON, r#"{"updates":[{"op":"insert","src":3.5,"dst":4}]}"#)),
        Case::new("nested JSON", 400, Wire::post(COMPAT, JSON, format!(r#"{{"updates":{}"#, "[".repeat(100_000)))),
        Case::new("no such graph", 404, good("/v1/graphs/other/updates".to_owned())),
        Case::new("a new producer that skips", 409, good(format!("{COMPAT}?producer=skipper&seq=5"))),
    ];
    let too_long = format!("producer={}&seq=1", "p".repeat(65));
    for query in ["producer=a", "seq=1", "producer=a%20b&seq=1", "producer=&seq=1", "producer=a&seq=x", &too_long] {
        cases.push(Case::new("a bad parameter", 400, good(format!("{COMPAT}?{query}"))));
    }
    let mut bad_reads = vec!["compat/matching?batch=x", "compat/matching/left/x", "compat/matching/changes"];
    cases.extend(BAD_LINES.iter().chain(&BAD_ON_COMPAT).map(|line| Case::bad_line(COMPAT, line)));
    if graphs.contains(&Graph::Routes) {
        cases.extend(BAD_LINES.iter().chain(&BAD_ON_ROUTES).map(|line| Case::bad_line(ROUTES, line)));
        bad_reads.extend(["routes/betweenness?k=0", "routes/betweenness?k=10001"]);
    }
    cases.extend(bad_reads.iter().map(|path| Case::new("a bad read", 400, Wire::get(format!("/v1/graphs/{path}")))));
    cases
}

/// Each begins with the forbidden insert.
fn arrow_cases() -> Vec<Case> {
    let (src, dst) = (("src", &[Some(3), Some(1)][..]), ("dst", &[Some(4), Some(2)][..]));
    let whole = arrow::of_numbers(&[src, dst]);
    let bodies = [
        ("a negative id", arrow::of_numbers(&[("src", &[Some(3), Some(-1)]), dst])),
        ("no src", arrow::of_numbers(&[("src", &[Some(3), None]), dst])),
        ("an insert without dst", arrow::of_numbers(&[src, ("dst", &[Some(4), None])])),
        ("a weight", arrow::of_numbers(&[src, dst, ("weight", &[None, Some(5)])])),
        ("no rows", arrow::of_numbers(&[("src", &[]), ("dst", &[])])),
        ("a cut stream", whole[..whole.len() - 20].to_vec()),
        ("CSV", FORBIDDEN_INSERT.into()),
    ];
    bodies.map(|(name, body)| Case::new(&format!("{name} as Arrow"), 400, Wire::post(COMPAT, ARROW, body))).into()
}

/// Goes round the bad requests, and in between misuses the `seq` of a producer that otherwise behaves.
pub fn misbehave(session: &Session, shape: Shape, mut rng: Rng) {
    let mut cases = fixed_cases(&session.graphs);
    if session.speaks_arrow {
        cases.extend(arrow_cases());
    }
    rng.shuffle(&mut cases);
    let mut producer = Producer::new(session, &mut rng);
    for case in cases.iter().cycle().take_while(|_| session.rest(Duration::from_millis(200))) {
        case.send(session, &session.any_gateway(&mut rng));
        producer.send(Graph::Compat, shape.updates(Graph::Compat, &mut rng));
        let (name, latest) = producer.latest();
        if latest > 1 {
            let misuses = [("an old seq", latest - 1), ("another body", latest), ("a skipped seq", latest + 1_000_000)];
            let (misuse, seq) = misuses[rng.usize(..misuses.len())];
            let wire = Wire::post(format!("{COMPAT}?producer={name}&seq={seq}"), CSV, FORBIDDEN_INSERT);
            Case::new(misuse, 409, wire).send(session, &session.any_gateway(&mut rng));
        }
    }
    producer.finish();
}
