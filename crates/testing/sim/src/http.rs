//! From an [`Ask`] to an HTTP request, and from the response to an [`Answer`]. One that breaks the format panics.

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::{Method, Request};
use roundhouse_model::{Op, Term, Update};
use roundhouse_workload::Edge;
use serde_json::{Value, json};
use tower::ServiceExt;

use crate::{Answer, Ask, Content, Outcome, Receipt, Record, Vertex, What, When};

const WAIT_MS: u32 = 700;
pub(crate) const TICKET: &str = "roundhouse-ticket";

pub(crate) fn request(ask: Ask, record: &Record) -> Request<Body> {
    let request = match ask {
        Ask::Write(index) if record.requests[index].has_claims() => {
            let crate::Request { producer, seq, updates, .. } = &record.requests[index];
            let mut claims = Vec::from_iter(record.requests[index].claims().map(written));
            let body = if updates.len() == 1 { claims.remove(0) } else { json!({ "claims": claims }) };
            let url = format!("/v1/graphs/compat/matching/claims?producer=p{producer}&seq={seq}");
            Request::post(url).header("content-type", "application/json").body(body.to_string().into())
        }
        Ask::Write(index) => {
            let crate::Request { producer, seq, is_routes, updates } = &record.requests[index];
            let graph = if *is_routes { "routes" } else { "compat" };
            let url = format!("/v1/graphs/{graph}/updates?producer=p{producer}&seq={seq}");
            Request::post(url).header("content-type", "text/csv").body(csv(updates).into())
        }
        Ask::CloseBatch => Request::post("/v1/batches").body(Body::empty()),
        Ask::Read(what, when) => Request::get(read_url(&matching_route(what), when)).body(Body::empty()),
        Ask::Top(when) => Request::get(read_url("routes/betweenness?", when)).body(Body::empty()),
        Ask::Edges(vertex, limit, when) => {
            Request::get(read_url(&edges_route(vertex, limit), when)).body(Body::empty())
        }
        Ask::Status => Request::get("/v1/status").body(Body::empty()),
    };
    request.expect("the request is well formed")
}

fn written((claim, group): (Update, Option<u64>)) -> Value {
    let mut body = json!({"left": claim.src, "right": claim.dst, "owner": claim.owner});
    if let Some(Term::For(ttl_ms)) = claim.term() {
        body["ttl_ms"] = ttl_ms.into();
    }
    if claim.op == Op::Renew {
        body["renew"] = true.into();
    }
    group.into_iter().for_each(|group| body["group"] = group.into());
    body
}

fn judged(receipt: Receipt, body: &str) -> Answer {
    #[derive(serde::Deserialize)]
    struct List {
        batch: u64,
        outcomes: Option<Vec<Outcome>>,
    }
    match json(body) {
        List { batch, outcomes: Some(each) } => {
            Answer::JudgedAll(receipt, each.into_iter().map(|outcome| Outcome { batch, ..outcome }).collect())
        }
        List { outcomes: None, .. } => Answer::Judged(receipt, json(body)),
    }
}

fn csv(updates: &[Update]) -> String {
    updates.iter().map(|update| format!("{update}\n")).collect()
}

fn matching_route(what: What) -> String {
    match what {
        What::Summary => "compat/matching?".into(),
        What::Pairs => "compat/matching/pairs?".into(),
        What::Changes(from) => format!("compat/matching/changes?from={from}&"),
        What::Claims => "compat/matching/claims?".into(),
        What::Left(id) => format!("compat/matching/left/{id}?"),
        What::Right(id) => format!("compat/matching/right/{id}?"),
    }
}

fn edges_route(vertex: Vertex, limit: usize) -> String {
    match vertex {
        Vertex::Left(id) => format!("compat/edges?left={id}&limit={limit}&"),
        Vertex::Right(id) => format!("compat/edges?right={id}&limit={limit}&"),
        Vertex::Depot(id) => format!("routes/edges?vertex={id}&limit={limit}&"),
    }
}

fn read_url(route: &str, when: When) -> String {
    let query = match when {
        When::Newest => String::new(),
        When::AtLeast(batch) => format!("min_batch={batch}&wait_ms={WAIT_MS}"),
        When::Exactly(batch) => format!("batch={batch}"),
    };
    format!("/v1/graphs/{route}{query}").trim_end_matches(['?', '&']).into()
}

/// Has a gateway's routes answer `request`, which was made from `ask`.
pub(crate) async fn call(routes: Router, ask: Ask, request: Request<Body>) -> Answer {
    let Ok(response) = routes.oneshot(request).await;
    let (head, body) = response.into_parts();
    let Ok(body) = to_bytes(body, usize::MAX).await else { return Answer::Silence };
    let body = str::from_utf8(&body).expect("answers are text");
    if head.status != 200 {
        return Answer::Error(head.status.as_u16(), json::<Value>(body)["error"]["message"].to_string());
    }
    match ask {
        Ask::Write(_) => {
            match head.headers.get("roundhouse-receipt").and_then(|it| it.to_str().ok()?.split_once(',')) {
                Some((batch, position)) => judged(Receipt { batch: json(batch), position: json(position) }, body),
                None => Answer::Saved(json(body)),
            }
        }
        Ask::CloseBatch => Answer::Closed(json::<Value>(body)["batch"].as_u64().expect("a batch is a number")),
        Ask::Top(_) => Answer::Top(json(body)),
        Ask::Edges(..) => Answer::Edges(json(body)),
        Ask::Status => Answer::Health(json(body)),
        Ask::Read(what, _) => {
            let number = |name| head.headers.get(name).and_then(|number| number.to_str().ok()?.parse().ok());
            let content = match content(what, body) {
                Content::Summary(summary) => Content::Summary(crate::Summary {
                    time_ms: number("roundhouse-time").expect("a result has a time"),
                    ..summary
                }),
                other => other,
            };
            Answer::Result(number("roundhouse-batch").expect("a result has a label"), content)
        }
    }
}

/// A status, the label or the ticket if there is one, and the body. `None` if no whole answer came.
pub type Reply = Option<(u16, Option<u64>, String)>;

/// The same with all headers.
pub type WholeReply = Option<(u16, axum::http::HeaderMap, String)>;

pub(crate) fn abridged(reply: WholeReply) -> Reply {
    let (status, headers, body) = reply?;
    let label = headers.get("roundhouse-batch").or(headers.get(TICKET));
    Some((status, label.and_then(|label| label.to_str().ok()?.parse().ok()), body))
}

/// Has a gateway's routes answer a request for which there is no [`Ask`].
pub(crate) async fn call_plain(
    routes: Router,
    method: Method,
    url: String,
    headers: Vec<(&'static str, String)>,
    body: String,
) -> WholeReply {
    let kind = if body.starts_with('{') { "application/json" } else { "text/csv" };
    let request = Request::builder().method(method).uri(url).header("content-type", kind);
    let request =
        headers.into_iter().fold(request, |request, (name, value)| request.header(name, value)).body(Body::from(body));
    let Ok(response) = routes.oneshot(request.expect("the request is well formed")).await;
    let (head, body) = response.into_parts();
    Some((head.status.as_u16(), head.headers, String::from_utf8(to_bytes(body, usize::MAX).await.ok()?.into()).ok()?))
}

fn content(what: What, body: &str) -> Content {
    match what {
        What::Summary => Content::Summary(json(body)),
        What::Pairs => Content::Pairs(pairs(body, "")),
        What::Changes(_) => Content::Changes(pairs(body, "-,"), pairs(body, "+,")),
        What::Left(_) => Content::Left(json(body)),
        What::Right(_) => {
            let answer = json::<Value>(body);
            assert_eq!(answer["left"], answer["lefts"][0], "left is the first of lefts");
            Content::Right(json(&answer["lefts"].to_string()))
        }
        What::Claims => {
            let mut claims = Vec::from_iter(body.lines().map(|line| json(&format!("[{line}]"))));
            claims.sort_unstable();
            Content::Claims(claims)
        }
    }
}

fn json<T: serde::de::DeserializeOwned>(body: &str) -> T {
    serde_json::from_str(body).unwrap_or_else(|error| panic!("{error} in {body}"))
}

/// The pairs on the lines that begin with `mark`, in order.
fn pairs(body: &str, mark: &str) -> Vec<Edge> {
    let pair = |line: &str| line.split_once(',').map(|(left, right)| (json(left), json(right))).expect("a pair");
    let mut pairs: Vec<Edge> = body.lines().filter_map(|line| line.strip_prefix(mark)).map(pair).collect();
    pairs.sort_unstable();
    pairs
}
