//! How calls to a named graph are spelled.

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};

use crate::clients::http::{CSV, JSON, Method, Wire, fields, with_query};
use crate::record::{Call, Named, View};
use crate::reference::{Claim, FreightLine, Ids, Kind, Line, Side, UNMATCHED_CENTS, text_id};

pub fn wire(graph: &Named, call: &Call) -> Wire {
    let root = format!("/v1/graphs/{}", graph.name);
    match call {
        Call::Create => {
            let mut definition = match graph.kind {
                Kind::Unweighted => json!({"measure": "matching"}),
                Kind::Weighted => json!({"measure": "matching", "weighted": true}),
                Kind::Undirected => json!({"measure": "betweenness"}),
                Kind::Freight => json!({"measure": "betweenness", "demand": true}),
                Kind::Directed => json!({"measure": "betweenness", "directed": true, "refresh_ms": "60000"}),
                Kind::Rides => json!({"measure": "matching", "decimals": 2, "objective": "min_cost",
                                      "unmatched_cost": UNMATCHED_CENTS / 100}),
            };
            if let Some(cost) = graph.switch_cost {
                let is_in_cents = graph.kind == Kind::Rides;
                definition["switch_cost"] = if is_in_cents { (f64::from(cost) / 100.0).into() } else { cost.into() };
            }
            if graph.ids == Ids::Texts {
                definition["ids"] = "text".into();
            }
            Wire { method: Some(Method::Put), ..Wire::post(root, JSON, definition.to_string()) }
        }
        Call::Drop => Wire { method: Some(Method::Delete), ..Wire::get(root) },
        Call::List => Wire::get("/v1/graphs"),
        Call::Write { sender: (producer, seq), is_json, lines } => {
            let path = format!("{root}/updates?producer={producer}&seq={seq}");
            let lines = lines.iter().map(|&line| line_fields(graph, line));
            if *is_json {
                let updates = Vec::from_iter(lines.map(|fields| object(fields, *seq)));
                Wire::post(path, JSON, json!({"updates": updates}).to_string())
            } else {
                Wire::post(path, CSV, String::from_iter(lines.map(csv)))
            }
        }
        Call::Claim((producer, seq), Claim { left, right, owner }) => {
            let fields =
                vec![("left", id(graph.ids, *left)), ("right", id(graph.ids, *right)), ("owner", json!(owner))];
            let path = format!("{root}/matching/claims?producer={producer}&seq={seq}");
            Wire::post(path, JSON, object(fields, *seq).to_string())
        }
        Call::Read(view, at) => {
            let (route, parameter) = route(graph, *view);
            Wire::get(with_query(&format!("{root}/{route}"), parameter, *at))
        }
    }
}

fn route(&Named { kind, ids, .. }: &Named, view: View) -> (String, Option<String>) {
    let name = |side| match (kind, side) {
        (Kind::Directed, Side::Right) => "incoming=true&vertex",
        (Kind::Undirected | Kind::Directed | Kind::Freight, _) => "vertex",
        (_, Side::Left) => "left",
        (_, Side::Right) => "right",
    };
    let spell = |id| match ids {
        Ids::Texts => utf8_percent_encode(&text_id(id), NON_ALPHANUMERIC).to_string(),
        Ids::Numbers => id.to_string(),
    };
    match view {
        View::Summary if !kind.is_matching() => ("betweenness".to_owned(), Some("k=3".to_owned())),
        View::Summary => ("matching".to_owned(), None),
        View::Score(id) => (format!("betweenness/vertex/{}", spell(id)), None),
        View::TopEdges(k) => ("betweenness/edges".to_owned(), Some(format!("k={k}"))),
        View::Pairs => ("matching/pairs".to_owned(), None),
        View::Prices => ("matching/prices".to_owned(), None),
        View::Claims => ("matching/claims".to_owned(), None),
        View::Changes(from) => ("matching/changes".to_owned(), Some(format!("from={from}"))),
        View::Partners(side, id) => (format!("matching/{}/{}", name(side), spell(id)), None),
        // The default is left unsaid, so that it is tested too.
        View::Edges(side, id, 100) => ("edges".to_owned(), Some(format!("{}={}", name(side), spell(id)))),
        View::Edges(side, id, limit) => {
            ("edges".to_owned(), Some(format!("{}={}&limit={limit}", name(side), spell(id))))
        }
    }
}

/// A line of an import.
pub fn claim_line(graph: &Named, Claim { left, right, owner }: Claim) -> String {
    csv(vec![("left", id(graph.ids, left)), ("right", id(graph.ids, right)), ("owner", owner.into())])
}

fn id(ids: Ids, id: u64) -> Value {
    if ids == Ids::Texts { text_id(id).into() } else { id.into() }
}

/// A line's fields with their names in JSON, in their order in CSV.
fn line_fields(&Named { kind, ids, .. }: &Named, line: Line) -> Vec<(&'static str, Value)> {
    let (op, src, dst, last) = match line {
        Line::Edges(update) => {
            let (op, src, dst, weight) = fields(update);
            let cost = (kind == Kind::Rides && op == "insert").then(|| json!(f64::from(weight.unwrap_or(1)) / 100.0));
            (op, src, dst, cost.or(weight.map(Value::from)).map(|weight| ("weight", weight)))
        }
        Line::Capacity(right, capacity) => ("capacity", right, None, Some(("capacity", capacity.into()))),
        Line::Release(Claim { left, right, owner }) => ("release", left, Some(right), Some(("owner", owner.into()))),
        Line::Freight(FreightLine::Close(a, b)) => ("close", a, Some(b), None),
        Line::Freight(FreightLine::Open(a, b)) => ("open", a, Some(b), None),
        Line::Freight(FreightLine::Demand(from, to, amount)) => {
            ("demand", from, Some(to), Some(("weight", amount.into())))
        }
        Line::Freight(FreightLine::InsertVertex(id)) => ("insert_vertex", id, None, None),
        Line::Clear(Side::Left, left) => ("clear_left", left, None, None),
        Line::Clear(Side::Right, right) => ("clear_right", right, None, None),
    };
    let dst = dst.map(|dst| ("dst", id(ids, dst)));
    [("op", op.into()), ("src", id(ids, src))].into_iter().chain(dst).chain(last).collect()
}

fn csv(fields: Vec<(&str, Value)>) -> String {
    let spell = |(_, value)| match value {
        Value::String(text) if text.contains([',', '"', ' ']) => format!("\"{}\"", text.replace('"', "\"\"")),
        Value::String(text) => text,
        number => number.to_string(),
    };
    Vec::from_iter(fields.into_iter().map(spell)).join(",") + "\n"
}

/// Numbers go as decimal strings in every other request.
fn object(fields: Vec<(&str, Value)>, seq: u64) -> Value {
    let spell =
        |value: Value| if value.is_number() && !seq.is_multiple_of(2) { value.to_string().into() } else { value };
    Value::from_iter(fields.into_iter().map(|(name, value)| (name, spell(value))))
}
