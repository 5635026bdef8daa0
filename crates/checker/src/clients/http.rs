//! How requests are spelled on the wire, and one round trip.

use std::io::ErrorKind;
use std::time::Duration;

use serde_json::{Value, json};
use ureq::Agent;

use crate::record::{Answer, At, Graph, Route, Spelling, Write};
use crate::reference::Update;

/// A matching of a million pairs takes 42 MB.
const ANSWER_BYTES_MAX: u64 = 1 << 30;

pub const CSV: &str = "text/csv";
pub const JSON: &str = "application/json";

/// A request as it goes on the wire: a POST if it has a body, else a GET.
pub struct Wire {
    pub path: String,
    /// The content type and the bytes.
    pub body: Option<(&'static str, Vec<u8>)>,
}

impl Wire {
    pub fn get(path: impl Into<String>) -> Self {
        Wire { path: path.into(), body: None }
    }

    pub fn post(path: impl Into<String>, content_type: &'static str, body: impl Into<Vec<u8>>) -> Self {
        Wire { path: path.into(), body: Some((content_type, body.into())) }
    }

    pub fn read(route: Route, at: At) -> Self {
        let (path, parameter) = match route {
            Route::Summary => ("compat/matching".to_owned(), None),
            Route::Pairs => ("compat/matching/pairs".to_owned(), None),
            Route::Changes(from) => ("compat/matching/changes".to_owned(), Some(format!("from={from}"))),
            Route::Left(id) => (format!("compat/matching/left/{id}"), None),
            Route::Right(id) => (format!("compat/matching/right/{id}"), None),
            // The default is left unsaid, so that it is tested too.
            Route::Top(k) => ("routes/betweenness".to_owned(), (k != 1000).then(|| format!("k={k}"))),
        };
        let batch = match at {
            At::Plain => None,
            At::Min { batch, wait_ms: 0 } => Some(format!("min_batch={batch}")),
            At::Min { batch, wait_ms } => Some(format!("min_batch={batch}&wait_ms={wait_ms}")),
            At::Exact(batch) => Some(format!("batch={batch}")),
        };
        let query = Vec::from_iter(parameter.into_iter().chain(batch)).join("&");
        Wire::get(format!("/v1/graphs/{path}{}{query}", if query.is_empty() { "" } else { "?" }))
    }

    pub fn write(write: &Write) -> Self {
        let graph = if write.graph == Graph::Compat { "compat" } else { "routes" };
        let query = write.sender.as_ref().map(|(producer, seq)| format!("?producer={producer}&seq={seq}"));
        let path = format!("/v1/graphs/{graph}/updates{}", query.unwrap_or_default());
        let lines = || Vec::from_iter(write.updates.iter().map(|&update| csv_line(update))).into_iter();
        let objects = |id: fn(u64) -> Value| {
            json!({"updates": Vec::from_iter(write.updates.iter().map(|&update| json_object(update, id)))}).to_string()
        };
        match write.spelling {
            Spelling::Csv => Wire::post(path, CSV, String::from_iter(lines().map(|line| line + "\n"))),
            Spelling::CsvCrLf => Wire::post(path, CSV, lines().as_slice().join("\r\n")),
            Spelling::Json => Wire::post(path, JSON, objects(Value::from)),
            Spelling::JsonStrings => Wire::post(path, JSON, objects(|id| id.to_string().into())),
        }
    }
}

/// An update's op, src, dst and weight. The default weight is left out.
fn fields(update: Update) -> (&'static str, u64, Option<u64>, Option<u32>) {
    match update {
        Update::Insert(src, dst, weight) => ("insert", src, Some(dst), (weight != 1).then_some(weight)),
        Update::Delete(src, dst) => ("delete", src, Some(dst), None),
        Update::DeleteLeft(src) => ("delete_left", src, None, None),
        Update::DeleteRight(src) => ("delete_right", src, None, None),
        Update::DeleteVertex(src) => ("delete_vertex", src, None, None),
    }
}

fn csv_line(update: Update) -> String {
    let (op, src, dst, weight) = fields(update);
    dst.into_iter().chain(weight.map(u64::from)).fold(format!("{op},{src}"), |line, field| format!("{line},{field}"))
}

fn json_object(update: Update, id: fn(u64) -> Value) -> Value {
    let (op, src, dst, weight) = fields(update);
    let fields =
        [("op", Some(op.into())), ("src", Some(id(src))), ("dst", dst.map(id)), ("weight", weight.map(Value::from))];
    Value::from_iter(fields.into_iter().filter_map(|(name, value)| Some((name, value?))))
}

/// An agent that keeps connections open, and neither retries, redirects nor uses a proxy.
pub fn agent() -> Agent {
    let config = Agent::config_builder().http_status_as_error(false).max_redirects(0).proxy(None);
    config.max_idle_connections(128).max_idle_connections_per_host(8).build().into()
}

/// Sends a request. `None` means that the connection was refused, so that surely nothing was sent.
pub fn round_trip(agent: &Agent, address: &str, wire: &Wire, timeout: Duration) -> Option<Result<Answer, String>> {
    let url = format!("http://{address}{}", wire.path);
    let response = match &wire.body {
        None => agent.get(url).config().timeout_global(Some(timeout)).build().call(),
        Some((content_type, body)) => {
            agent.post(url).content_type(*content_type).config().timeout_global(Some(timeout)).build().send(body)
        }
    };
    let answer = response.and_then(|mut response| {
        let header = |name| Some(response.headers().get(name)?.to_str().ok()?.to_owned());
        let (batch, retry_after) = (header("roundhouse-batch").and_then(|it| it.parse().ok()), header("retry-after"));
        let body = response.body_mut().with_config().limit(ANSWER_BYTES_MAX).lossy_utf8(true).read_to_string()?;
        Ok(Answer { status: response.status().as_u16(), batch, retry_after, body })
    });
    match answer {
        Err(ureq::Error::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => None,
        answer => Some(answer.map_err(|error| error.to_string())),
    }
}
