//! How calls to a named graph are spelled.

use serde_json::{Value, json};

use crate::clients::http::{CSV, JSON, Method, Wire, csv_line, json_object, with_query};
use crate::record::{Call, Named, View};
use crate::reference::{Claim, Kind, Line, Side};

pub fn wire(graph: &Named, call: &Call) -> Wire {
    let root = format!("/v1/graphs/{}", graph.name);
    // Numbers go as decimal strings in every other request.
    let number = |seq: u64| -> fn(u64) -> Value {
        if seq.is_multiple_of(2) { Value::from } else { |number| number.to_string().into() }
    };
    match call {
        Call::Create => {
            let definition = match graph.kind {
                Kind::Unweighted => json!({"measure": "matching"}),
                Kind::Weighted => json!({"measure": "matching", "weighted": true}),
                Kind::Undirected => json!({"measure": "betweenness"}),
                Kind::Directed => json!({"measure": "betweenness", "directed": true, "refresh_ms": "60000"}),
            };
            Wire { method: Some(Method::Put), ..Wire::post(root, JSON, definition.to_string()) }
        }
        Call::Drop => Wire { method: Some(Method::Delete), ..Wire::get(root) },
        Call::List => Wire::get("/v1/graphs"),
        Call::Write { sender: (producer, seq), is_json, lines } => {
            let path = format!("{root}/updates?producer={producer}&seq={seq}");
            if *is_json {
                let updates = Vec::from_iter(lines.iter().map(|&line| object(line, number(*seq))));
                Wire::post(path, JSON, json!({"updates": updates}).to_string())
            } else {
                Wire::post(path, CSV, String::from_iter(lines.iter().map(|&line| csv(line) + "\n")))
            }
        }
        Call::Claim((producer, seq), Claim { left, right, owner }) => {
            let [left, right, owner] = [*left, *right, *owner].map(number(*seq));
            let path = format!("{root}/matching/claims?producer={producer}&seq={seq}");
            Wire::post(path, JSON, json!({"left": left, "right": right, "owner": owner}).to_string())
        }
        Call::Read(view, at) => {
            let (route, parameter) = route(graph.kind, *view);
            Wire::get(with_query(&format!("{root}/{route}"), parameter, *at))
        }
    }
}

fn route(kind: Kind, view: View) -> (String, Option<String>) {
    let name = |side| match (kind, side) {
        (Kind::Directed, Side::Right) => "incoming=true&vertex",
        (Kind::Undirected | Kind::Directed, _) => "vertex",
        (_, Side::Left) => "left",
        (_, Side::Right) => "right",
    };
    match view {
        View::Summary if !kind.is_matching() => ("betweenness".to_owned(), Some("k=3".to_owned())),
        View::Summary => ("matching".to_owned(), None),
        View::Score(id) => (format!("betweenness/vertex/{id}"), None),
        View::TopEdges(k) => ("betweenness/edges".to_owned(), Some(format!("k={k}"))),
        View::Pairs => ("matching/pairs".to_owned(), None),
        View::Claims => ("matching/claims".to_owned(), None),
        View::Changes(from) => ("matching/changes".to_owned(), Some(format!("from={from}"))),
        View::Partners(side, id) => (format!("matching/{}/{id}", name(side)), None),
        // The default is left unsaid, so that it is tested too.
        View::Edges(side, id, 100) => ("edges".to_owned(), Some(format!("{}={id}", name(side)))),
        View::Edges(side, id, limit) => ("edges".to_owned(), Some(format!("{}={id}&limit={limit}", name(side)))),
    }
}

fn csv(line: Line) -> String {
    match line {
        Line::Edges(update) => csv_line(update),
        Line::Capacity(right, capacity) => format!("capacity,{right},{capacity}"),
        Line::Release(Claim { left, right, owner }) => format!("release,{left},{right},{owner}"),
    }
}

fn object(line: Line, number: fn(u64) -> Value) -> Value {
    match line {
        Line::Edges(update) => json_object(update, number),
        Line::Capacity(right, to) => json!({"op": "capacity", "src": number(right), "capacity": number(to.into())}),
        Line::Release(Claim { left, right, owner }) => {
            json!({"op": "release", "src": number(left), "dst": number(right), "owner": number(owner)})
        }
    }
}
