//! The bodies of requests, and what the Rust client makes of answers.

use roundhouse_client::{Betweenness, Change, Ids, Lookup, Matching, Pair, Receipt, Row, Status};
use roundhouse_gateway::{Format, parse_updates};
use roundhouse_model::{Rules, Shape};
use serde::de::DeserializeOwned;

use crate::Target;

/// A gateway sets aside three times a body's size: for the body, for its parser, and for the records.
fn body_budget(body_bytes: u64) -> u64 {
    body_bytes + (8 << 10)
}

fn parses(formats: &[Format], body: &[u8]) -> bool {
    let ways = formats.iter().flat_map(|&format| [(format, Shape::WeightedBipartite), (format, Shape::Undirected)]);
    let ways = ways
        .flat_map(|(format, shape)| [false, true].map(|has_text_ids| (format, Rules { has_text_ids, ..shape.into() })));
    ways.filter(|&(format, rules)| parse_updates(format, rules, body, drop).is_ok()).count() > 0
}

pub(super) fn text_bodies() -> Target {
    let samples = [
        "insert,12,40\r\ndelete,18446744073709551615,3\ndelete_left,12\ndelete_right,40",
        "insert,\"a, \"\"b\"\"\",Zürich,7\ndelete,a,b\n",
        "insert,3,9,4294967295\ndelete_vertex,3\n",
        r#"{"updates": [{"op": "insert", "src": 3, "dst": "9", "weight": 250}, {"op": "delete_vertex", "src": 3}]}"#,
    ];
    Target { heap_bytes_max: body_budget, ..Target::new(samples, |body| parses(&[Format::Csv, Format::Json], body)) }
}

/// PyArrow wrote its samples.
pub(super) fn arrow_bodies() -> Target {
    Target { heap_bytes_max: body_budget, ..Target::new([""; 0], |body| parses(&[Format::Arrow], body)) }
}

pub(super) fn answers() -> Target {
    fn is<T: DeserializeOwned>(text: &str) -> bool {
        serde_json::from_str::<T>(text).is_ok()
    }
    let samples = [
        "12,40",
        "-,12,40",
        r#"{"batch": 4, "position": 9, "left": 12, "right": null, "healthy": true, "leader": 2}"#,
        r#"{"batch": 4, "size": 1, "upper_bound": 1, "edges": 1, "graph_digest": "00ff", "matching_digest": "ab",
            "rounds": 4, "vertices": 2, "samples": 2, "error_bound": 0.0, "confidence": 0.9,
            "top": [{"vertex": 3, "score": 1e-3}]}"#,
    ];
    Target::new(samples, |answer| {
        let text = String::from_utf8_lossy(answer);
        let kinds = [is::<Receipt>, is::<Lookup>, is::<Status>, is::<Matching>, is::<Betweenness>];
        kinds.map(|is| is(&text)).contains(&true)
            | <Pair>::parse(&text, Ids::Number).is_some()
            | <Change<Pair<String>>>::parse(&text, Ids::Text).is_some()
    })
}
