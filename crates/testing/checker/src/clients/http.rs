//! How requests are spelled on the wire, and one round trip.

use std::io::ErrorKind;
use std::time::Duration;

use serde_json::{Value, json};
use ureq::http::Response;
use ureq::{Agent, Body, RequestBuilder};

use super::arrow::{self, ARROW};
use super::keys::{Keys, bearer};
use crate::record::{Answer, At, Route, Spelling, Write};
use crate::reference::Update;

/// A matching of a million pairs takes 42 MB.
const ANSWER_BYTES_MAX: u64 = 1 << 30;

pub const CSV: &str = "text/csv";
pub const JSON: &str = "application/json";

/// The methods that create and drop a graph.
#[derive(Clone, Copy, PartialEq)]
pub enum Method {
    Put,
    Delete,
}

/// A request as it goes on the wire.
#[derive(Clone, Default)]
pub struct Wire {
    /// Without one it is a POST if it has a body, else a GET.
    pub method: Option<Method>,
    pub path: String,
    /// The content type and the bytes.
    pub body: Option<(&'static str, Vec<u8>)>,
    /// The `Authorization` header or its absence, in place of the token that the request needs.
    pub authorization: Option<Option<String>>,
    pub last_event_id: Option<u64>,
    /// The `Roundhouse-Ticket` header.
    pub ticket: Option<String>,
    /// Whether pairs are asked for as Arrow. They are recorded as CSV all the same.
    pub wants_arrow: bool,
}

impl Wire {
    pub fn get(path: impl Into<String>) -> Self {
        Wire { path: path.into(), ..Wire::default() }
    }

    pub fn post(path: impl Into<String>, content_type: &'static str, body: impl Into<Vec<u8>>) -> Self {
        Wire { body: Some((content_type, body.into())), ..Wire::get(path) }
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
        Wire::get(with_query(&format!("/v1/graphs/{path}"), parameter, at))
    }

    pub fn write(write: &Write) -> Self {
        let graph = write.graph.name();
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
            Spelling::Arrow => Wire::post(path, ARROW, arrow::narrow(&write.updates)),
            Spelling::ArrowWide => Wire::post(path, ARROW, arrow::wide(&write.updates)),
        }
    }
}

/// A read's path, with its own parameter and those that choose its batch.
pub fn with_query(path: &str, parameter: Option<String>, at: At) -> String {
    let batch = match at {
        At::Plain => None,
        At::Min { batch, wait_ms: 0 } => Some(format!("min_batch={batch}")),
        At::Min { batch, wait_ms } => Some(format!("min_batch={batch}&wait_ms={wait_ms}")),
        At::Exact(batch) => Some(format!("batch={batch}")),
    };
    let query = Vec::from_iter(parameter.into_iter().chain(batch)).join("&");
    format!("{path}{}{query}", if query.is_empty() { "" } else { "?" })
}

/// An update's op, src, dst and weight. The default weight is left out.
pub fn fields(update: Update) -> (&'static str, u64, Option<u64>, Option<u32>) {
    match update {
        Update::Insert(src, dst, weight) => ("insert", src, Some(dst), (weight != 1).then_some(weight)),
        Update::Delete(src, dst) => ("delete", src, Some(dst), None),
        Update::DeleteLeft(src) => ("delete_left", src, None, None),
        Update::DeleteRight(src) => ("delete_right", src, None, None),
        Update::DeleteVertex(src) => ("delete_vertex", src, None, None),
    }
}

pub fn csv_line(update: Update) -> String {
    let (op, src, dst, weight) = fields(update);
    dst.into_iter().chain(weight.map(u64::from)).fold(format!("{op},{src}"), |line, field| format!("{line},{field}"))
}

pub fn json_object(update: Update, id: fn(u64) -> Value) -> Value {
    let (op, src, dst, weight) = fields(update);
    let fields =
        [("op", Some(op.into())), ("src", Some(id(src))), ("dst", dst.map(id)), ("weight", weight.map(Value::from))];
    Value::from_iter(fields.into_iter().filter_map(|(name, value)| Some((name, value?))))
}

/// Keeps connections open, and neither retries, redirects nor uses a proxy. With keys it speaks TLS.
pub struct Link {
    agent: Agent,
    pub keys: Option<Keys>,
    /// The graph that is asked wherever a request names `compat`.
    pub matching: &'static str,
}

impl Link {
    pub fn new(keys: Option<Keys>) -> Self {
        let config = Agent::config_builder().http_status_as_error(false).max_redirects(0).proxy(None);
        let config = config.tls_config(keys.as_ref().map(Keys::tls).unwrap_or_default());
        let agent = config.max_idle_connections(128).max_idle_connections_per_host(8).build().into();
        Link { agent, keys, matching: "compat" }
    }

    /// Sends a request. `None` means that the connection was refused, so that surely nothing was sent.
    pub fn round_trip(&self, address: &str, wire: &Wire, timeout: Duration) -> Option<Result<Answer, String>> {
        match self.open(address, wire, timeout, Some(timeout)).and_then(|it| read_answer(it, wire)) {
            Err(ureq::Error::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => None,
            answer => Some(answer.map_err(|error| error.to_string())),
        }
    }

    /// Sends a request, and gives the answer as soon as its head is there.
    pub fn open(
        &self,
        address: &str,
        wire: &Wire,
        head_timeout: Duration,
        whole_timeout: Option<Duration>,
    ) -> Result<Response<Body>, ureq::Error> {
        let path = wire.path.replacen("/v1/graphs/compat/", &format!("/v1/graphs/{}/", self.matching), 1);
        let url = format!("{}://{address}{path}", if self.keys.is_some() { "https" } else { "http" });
        let timeouts = [Some(head_timeout), whole_timeout];
        match &wire.body {
            None if wire.method == Some(Method::Delete) => self.prepare(self.agent.delete(url), wire, timeouts).call(),
            None => self.prepare(self.agent.get(url), wire, timeouts).call(),
            Some((kind, body)) => {
                let request = if wire.method == Some(Method::Put) { self.agent.put(url) } else { self.agent.post(url) };
                self.prepare(request, wire, timeouts).content_type(*kind).send(body)
            }
        }
    }

    fn prepare<T>(
        &self,
        mut request: RequestBuilder<T>,
        wire: &Wire,
        [head, whole]: [Option<Duration>; 2],
    ) -> RequestBuilder<T> {
        if let Some(authorization) = wire.authorization.clone().unwrap_or_else(|| self.least_token(wire)) {
            request = request.header("authorization", authorization);
        }
        if let Some(id) = wire.last_event_id {
            request = request.header("last-event-id", id);
        }
        if let Some(ticket) = &wire.ticket {
            request = request.header("roundhouse-ticket", ticket);
        }
        if wire.wants_arrow {
            request = request.header("accept", ARROW);
        }
        request.config().timeout_connect(head).timeout_recv_response(head).timeout_global(whole).build()
    }

    /// The weakest token that is promised to be enough.
    fn least_token(&self, wire: &Wire) -> Option<String> {
        let keys = self.keys.as_ref()?;
        match wire.path.as_str() {
            "/healthz" => None,
            "/v1/batches" => Some(bearer(&keys.admin)),
            _ if wire.method.is_some() => Some(bearer(&keys.admin)),
            _ => Some(bearer(if wire.body.is_some() { &keys.write } else { &keys.read })),
        }
    }
}

/// Reads the answer to a request to its end.
pub fn read_answer(mut response: Response<Body>, wire: &Wire) -> Result<Answer, ureq::Error> {
    let header = |name| Some(response.headers().get(name)?.to_str().ok()?.to_owned());
    let (batch, retry_after) = (header("roundhouse-batch").and_then(|it| it.parse().ok()), header("retry-after"));
    let receipt = header("roundhouse-receipt");
    let bytes = response.body_mut().with_config().limit(ANSWER_BYTES_MAX).read_to_vec()?;
    let body = if wire.wants_arrow && response.status() == 200 {
        // The judge finds that such a line is no pair.
        arrow::pairs_as_csv(&bytes).unwrap_or_else(|error| format!("bad Arrow: {error}"))
    } else {
        String::from_utf8_lossy(&bytes).into_owned()
    };
    Ok(Answer { status: response.status().as_u16(), batch, retry_after, receipt, body })
}
