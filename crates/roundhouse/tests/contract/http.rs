//! A client with no cleverness: one request, one answer.

use std::time::{Duration, Instant};

use serde_json::Value;
use ureq::Agent;

pub const UPDATES: &str = "/v1/graphs/compat/updates";
pub const MATCHING: &str = "/v1/graphs/compat/matching";
/// Every wait ends long before this, even on a small and busy machine.
pub const PATIENCE: Duration = Duration::from_secs(180);

/// One node that serves clients.
#[derive(Clone)]
pub struct Gateway {
    pub address: String,
    agent: Agent,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub label: Option<u64>,
    pub retry_after: Option<u64>,
    pub body: String,
}

impl Gateway {
    pub fn new(address: &str) -> Self {
        let config = Agent::config_builder().http_status_as_error(false).proxy(None).timeout_global(Some(PATIENCE));
        Self { address: address.into(), agent: config.build().into() }
    }

    pub fn try_get(&self, path: &str) -> Result<Answer, ureq::Error> {
        Answer::read(self.agent.get(format!("http://{}{path}", self.address)).call()?)
    }

    pub fn get(&self, path: &str) -> Answer {
        self.try_get(path).unwrap()
    }

    /// The body of a 200, to be read as it comes.
    pub fn open(&self, path: &str, (name, value): (&str, &str)) -> impl std::io::Read + use<> {
        let response = self.agent.get(format!("http://{}{path}", self.address)).header(name, value).call().unwrap();
        assert_eq!(response.status(), 200);
        response.into_body().into_reader()
    }

    /// A route under the matching's.
    pub fn matching(&self, tail: &str) -> Answer {
        self.get(&format!("{MATCHING}{tail}"))
    }

    pub fn post(&self, path: &str, content_type: &str, body: impl AsRef<[u8]>) -> Answer {
        let request = self.agent.post(format!("http://{}{path}", self.address)).content_type(content_type);
        Answer::read(request.send(body.as_ref()).unwrap()).unwrap()
    }

    pub fn put(&self, path: &str, json: &str) -> Answer {
        let request = self.agent.put(format!("http://{}{path}", self.address)).content_type("application/json");
        Answer::read(request.send(json).unwrap()).unwrap()
    }

    pub fn delete(&self, path: &str) -> Answer {
        Answer::read(self.agent.delete(format!("http://{}{path}", self.address)).call().unwrap()).unwrap()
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

    pub fn close_batch(&self) -> u64 {
        self.post("/v1/batches", "text/plain", "").number("batch")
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
        let body = response.body_mut().with_config().limit(1 << 30).read_to_string()?;
        let answer = Self { status: response.status().as_u16(), label, retry_after, body };
        if ![200, 201].contains(&answer.status) {
            let error = &serde_json::from_str::<Value>(&answer.body).unwrap()["error"];
            assert!(error["code"].is_string() && error["message"].is_string(), "{answer:?}");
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
        serde_json::from_str(self.text()).unwrap()
    }

    #[track_caller]
    pub fn number(&self, field: &str) -> u64 {
        self.json()[field].as_u64().unwrap()
    }

    #[track_caller]
    pub fn receipt(&self) -> (u64, u64) {
        (self.number("batch"), self.number("position"))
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
