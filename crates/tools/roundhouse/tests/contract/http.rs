//! A client with next to no cleverness: one request, one answer.
//!
//! The exception is a stalled leader. On a busy machine any node may stand still for a second, and the contract then
//! allows a 503. So a request is sent again if its 503 is for want of a quorum, or was long in coming. Any other stands.

use std::time::{Duration, Instant};

use serde_json::Value;
use ureq::Agent;

pub const UPDATES: &str = "/v1/graphs/compat/updates";
pub const MATCHING: &str = "/v1/graphs/compat/matching";
const BATCHES: &str = "/v1/batches";
/// Every wait ends long before this, even on a small and busy machine.
pub const PATIENCE: Duration = Duration::from_secs(180);
/// A stall is over by then, so the 503 is passed on.
const STALL_MAX: Duration = Duration::from_secs(30);
/// A gateway waits longer than this for a node that it needs.
const SLOW_ANSWER: Duration = Duration::from_secs(2);

/// One node that serves clients.
#[derive(Clone)]
pub struct Gateway {
    pub address: String,
    agent: Agent,
    stall_max: Duration,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub label: Option<u64>,
    pub retry_after: Option<u64>,
    pub has_receipt: bool,
    has_text_ids: bool,
    /// A claim has its receipt in a header.
    receipt_header: Option<(u64, u64)>,
    pub body: String,
    /// Whether the request was sent before, and may have been carried out then.
    pub is_repeat: bool,
}

impl Gateway {
    pub fn new(address: &str) -> Self {
        let config = Agent::config_builder().http_status_as_error(false).proxy(None).timeout_global(Some(PATIENCE));
        Self { address: address.into(), agent: config.build().into(), stall_max: STALL_MAX }
    }

    /// The same gateway, with no request ever sent again.
    pub fn once(&self) -> Self {
        Self { stall_max: Duration::ZERO, ..self.clone() }
    }

    fn despite_stalls(&self, send: impl Fn() -> Answer) -> Answer {
        let (began, mut is_repeat) = (Instant::now(), false);
        loop {
            let (sent, answer) = (Instant::now(), send());
            let is_stall = answer.status == 503 && (answer.body.contains("quorum") || sent.elapsed() >= SLOW_ANSWER);
            if !is_stall || began.elapsed() >= self.stall_max {
                return Answer { is_repeat, ..answer };
            }
            is_repeat = true;
        }
    }

    pub fn try_get(&self, path: &str) -> Result<Answer, ureq::Error> {
        Answer::read(self.agent.get(format!("http://{}{path}", self.address)).call()?)
    }

    pub fn get(&self, path: &str) -> Answer {
        self.despite_stalls(|| self.try_get(path).unwrap())
    }

    /// The body of a 200, to be read as it comes.
    pub fn open(&self, path: &str, (name, value): (&str, &str)) -> impl std::io::Read + use<> {
        let send = || self.agent.get(format!("http://{}{path}", self.address)).header(name, value).call().unwrap();
        let response = eventually("a stream", || Some(send()).filter(|response| response.status() != 503));
        assert_eq!(response.status(), 200);
        response.into_body().into_reader()
    }

    /// A route under the matching's.
    pub fn matching(&self, tail: &str) -> Answer {
        self.get(&format!("{MATCHING}{tail}"))
    }

    /// Updates that are applied twice in a row make the same graph. A close must not be repeated blindly.
    pub fn post(&self, path: &str, content_type: &str, body: impl AsRef<[u8]>) -> Answer {
        let send = || {
            let request = self.agent.post(format!("http://{}{path}", self.address)).content_type(content_type);
            Answer::read(request.send(body.as_ref()).unwrap()).unwrap()
        };
        if path == BATCHES { send() } else { self.despite_stalls(send) }
    }

    pub fn put(&self, path: &str, json: &str) -> Answer {
        let request = || self.agent.put(format!("http://{}{path}", self.address)).content_type("application/json");
        self.despite_stalls(|| Answer::read(request().send(json).unwrap()).unwrap())
    }

    pub fn delete(&self, path: &str) -> Answer {
        let request = || self.agent.delete(format!("http://{}{path}", self.address));
        self.despite_stalls(|| Answer::read(request().call().unwrap()).unwrap())
    }

    /// Posts lines to `compat`.
    pub fn csv(&self, query: &str, lines: &str) -> Answer {
        self.post(&format!("{UPDATES}{query}"), "text/csv", lines)
    }

    /// Posts lines as a producer, for as long as the answer says to try again.
    pub fn insist(&self, producer: &str, seq: u64, lines: &str) -> Answer {
        let query = format!("?producer={producer}&seq={seq}");
        eventually("an answer to a write", || {
            Some(self.csv(&query, lines)).filter(|it| ![429, 503].contains(&it.status))
        })
    }

    /// Closes the open batch and no other, provided that nobody else is closing any.
    pub fn close_batch(&self) -> u64 {
        let open_batch = || eventually("a leader", || self.get("/v1/status").json()["open_batch"].as_u64());
        let batch = open_batch();
        eventually("a close", || match self.post(BATCHES, "text/plain", "") {
            answer if answer.status == 503 => (open_batch() > batch).then_some(batch),
            answer => Some(answer.number("batch")),
        })
    }

    /// The first summary that includes `batch`.
    pub fn await_batch(&self, batch: u64) -> Answer {
        let tail = format!("?min_batch={batch}&wait_ms=5000");
        eventually("a batch to be published", || Some(self.matching(&tail)).filter(|answer| answer.status != 503))
    }
}

impl Answer {
    /// Also checks what every answer must have: an error's body, and `Retry-After` with 429.
    fn read(mut response: ureq::http::Response<ureq::Body>) -> Result<Self, ureq::Error> {
        let number = |name| response.headers().get(name).map(|value| value.to_str().unwrap().parse().unwrap());
        let (label, retry_after) = (number("Roundhouse-Batch"), number("Retry-After"));
        let receipt_header =
            response.headers().get("Roundhouse-Receipt").map(|it| super::model::edge(it.to_str().unwrap()));
        let has_text_ids = response.headers().contains_key("Roundhouse-Ids");
        let has_receipt = receipt_header.is_some();
        let body = response.body_mut().with_config().limit(1 << 30).read_to_string()?;
        let answer = Self {
            status: response.status().as_u16(),
            label,
            retry_after,
            has_receipt,
            has_text_ids,
            receipt_header,
            body,
            is_repeat: false,
        };
        if ![200, 201].contains(&answer.status) {
            let error = &serde_json::from_str::<Value>(&answer.body).unwrap()["error"];
            assert!(error["code"].is_string() && error["message"].is_string(), "{answer:?}");
            assert_eq!(error["from"], "roundhouse", "{answer:?}");
            assert!(answer.status != 429 || answer.retry_after.is_some(), "{answer:?}");
        }
        Ok(answer)
    }

    #[track_caller]
    pub fn text(&self) -> &str {
        assert_eq!(self.status, 200, "{}", self.body);
        &self.body
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        let mut value = serde_json::from_str(self.text()).unwrap();
        if self.has_text_ids && super::ids::are_text() {
            super::ids::number("", &mut value);
        }
        value
    }

    #[track_caller]
    pub fn number(&self, field: &str) -> u64 {
        self.json()[field].as_u64().unwrap()
    }

    #[track_caller]
    pub fn receipt(&self) -> (u64, u64) {
        self.receipt_header.unwrap_or_else(|| (self.number("batch"), self.number("position")))
    }
}

/// Tries until something is found.
#[track_caller]
pub fn eventually<T>(what: &str, mut find: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = find() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "waited in vain for {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
