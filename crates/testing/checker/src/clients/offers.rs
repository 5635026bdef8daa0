//! Dispatchers who race their own deadlines, and say themselves whether the right side has won.
//!
//! Each round has an edge of its own. So its outcome follows from the times of two batches, and the judge is not told of it.

use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use serde_json::{Value, json};

use super::Session;
use super::http::{CSV, JSON, Method, Wire};
use super::session::{ANSWER_TIMEOUT, RETRY_PAUSE};

const GRAPH: &str = "/v1/graphs/offers";
const TTL_MS_MAX: u64 = 1_500;
/// How far a batch's time may be from the clock of this machine, which the nodes share.
const ERROR_MS_MAX: u64 = 1_000;
/// A batch's time and a claim's first answer are kept for a minute. A round that takes about as long proves nothing.
const ROUND_MAX: Duration = Duration::from_secs(50);

pub struct Racer<'a> {
    session: &'a Session,
    rng: Rng,
    owner: u64,
    seq: u64,
    /// Both ends of this round's edge.
    vertex: u64,
}

fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}

impl<'a> Racer<'a> {
    /// Creates the graph, unless it is there.
    pub fn new(session: &'a Session, owner: u64, rng: &mut Rng) -> Result<Self> {
        let mut racer = Self { session, rng: rng.fork(), owner, seq: 0, vertex: owner << 32 };
        racer.ask(&Wire { method: Some(Method::Put), ..Wire::post(GRAPH, JSON, r#"{"measure":"matching"}"#) })?;
        Ok(racer)
    }

    /// Sets a deadline of some kind, and acts at about that time. Says whether that was before it.
    pub fn race(&mut self) -> Result<Option<bool>> {
        self.vertex += 1;
        let (began, vertex, ttl_ms) = (Instant::now(), self.vertex, self.rng.u64(1..=TTL_MS_MAX));
        self.write(format!("insert,{vertex},{vertex}"))?;
        let outcome = match self.rng.u8(..12) {
            0 => self.race_expiry(format!("expire_left,{vertex},{ttl_ms}"), ttl_ms),
            1 => self.race_expiry(format!("expire_right,{vertex},{ttl_ms}"), ttl_ms),
            2 => self.race_bar(format!("retire_left,{vertex},{ttl_ms}"), ttl_ms),
            3 => self.race_bar(format!("block,{vertex},{vertex},{ttl_ms}"), ttl_ms),
            4 | 5 => self.race_group(ttl_ms),
            6 | 7 => self.race_decline(ttl_ms),
            _ => self.race_offer(ttl_ms),
        };
        if began.elapsed() > ROUND_MAX {
            return self.write(format!("delete_left,{vertex}")).map(|_| None);
        }
        let was_in_time = outcome.with_context(|| format!("in the round on vertex {vertex}, with {ttl_ms} ms"))?;
        self.write(format!("delete_left,{vertex}")).map(|_| Some(was_in_time))
    }

    fn race_offer(&mut self, ttl_ms: u64) -> Result<bool> {
        let (is_granted, batch, offered_ms) = self.claim(json!({ "ttl_ms": ttl_ms }))?;
        ensure!(is_granted, "the offer of a free pair was refused in batch {batch}");
        self.dawdle(ttl_ms);
        let (is_held, read_ms) = self.holds(batch)?;
        ensure!(is_held == (read_ms < offered_ms + ttl_ms), "offered at {offered_ms}; held at {read_ms}: {is_held}");
        let (is_confirmed, batch, time_ms) = self.claim(json!({ "renew": true }))?;
        ensure!(
            is_confirmed == (time_ms < offered_ms + ttl_ms),
            "offered at {offered_ms}; confirmed in batch {batch} at {time_ms}: {is_confirmed}"
        );
        if is_confirmed {
            thread::sleep(Duration::from_millis((offered_ms + ttl_ms).saturating_sub(now_ms()).min(ttl_ms)));
            let (batch, _) = self.write(format!("clear_right,{}", self.vertex))?;
            ensure!(self.holds(batch)?.0, "a confirmed offer has ended by batch {batch}");
        }
        Ok(is_confirmed)
    }

    /// Offers two loads of one truck as a group. A confirmation with a third that cannot be had must leave their deadline alone.
    fn race_group(&mut self, ttl_ms: u64) -> Result<bool> {
        let (truck, [second, third]) = (self.vertex, [1, 2].map(|bit| self.vertex | bit << 30));
        self.write(format!("insert,{second},{truck}\ncapacity,{truck},2"))?;
        let (verdicts, offered_ms) = self.claim_group(&[truck, second], json!({ "ttl_ms": ttl_ms }))?;
        ensure!(verdicts == ["granted"; 2], "the offer of two free pairs got {verdicts:?}");
        let (verdicts, time_ms) = self.claim_group(&[truck, second, third], json!({ "renew": true }))?;
        let expected = if time_ms < offered_ms + ttl_ms { "group held" } else { "not_held" };
        ensure!(verdicts == [expected, expected, "not_held"], "offered at {offered_ms}; at {time_ms}: {verdicts:?}");
        self.dawdle(ttl_ms);
        let (verdicts, time_ms) = self.claim_group(&[truck, second], json!({ "renew": true }))?;
        let is_in_time = time_ms < offered_ms + ttl_ms;
        let expected = if is_in_time { "granted" } else { "not_held" };
        ensure!(verdicts == [expected; 2], "offered at {offered_ms}; confirmed at {time_ms}: {verdicts:?}");
        self.write(format!("delete_right,{truck}\ncapacity,{truck},1")).map(|_| is_in_time)
    }

    /// Another owner's decline must spare an offer for exactly as long as that lasts.
    fn race_decline(&mut self, ttl_ms: u64) -> Result<bool> {
        let (is_granted, batch, offered_ms) = self.claim(json!({ "ttl_ms": ttl_ms }))?;
        ensure!(is_granted, "the offer of a free pair was refused in batch {batch}");
        self.dawdle(ttl_ms);
        let (_, time_ms) = self.write(format!("decline,{0},{0},0,60000\ninsert,{0},{0}", self.vertex))?;
        let is_spared = self.claim(json!({}))?.0;
        ensure!(
            is_spared == (time_ms < offered_ms + ttl_ms),
            "offered at {offered_ms}; spared at {time_ms}: {is_spared}"
        );
        Ok(is_spared)
    }

    /// Claims some `loads` for this round's truck as one group. Gives what became of each, and the time of that.
    fn claim_group(&mut self, loads: &[u64], terms: Value) -> Result<(Vec<String>, u64)> {
        let claims = Vec::from_iter(loads.iter().map(|&load| {
            let mut claim = terms.clone();
            (claim["left"], claim["right"], claim["owner"]) = (load.into(), self.vertex.into(), self.owner.into());
            claim["group"] = 1.into();
            claim
        }));
        let (answer, _, time_ms) = self.save("matching/claims", JSON, json!({ "claims": claims }).to_string())?;
        let verdict = |outcome: &Value| {
            let word = if outcome["granted"] == true { "granted" } else { outcome["reason"].as_str().unwrap_or("?") };
            format!("{word}{}", if outcome["held"] == true { " held" } else { "" })
        };
        Ok((answer["outcomes"].as_array().context("a list has no outcomes")?.iter().map(verdict).collect(), time_ms))
    }

    fn race_expiry(&mut self, line: String, ttl_ms: u64) -> Result<bool> {
        let (_, set_ms) = self.write(line)?;
        self.dawdle(ttl_ms);
        let (is_granted, batch, time_ms) = self.claim(json!({}))?;
        ensure!(is_granted == (time_ms < set_ms + ttl_ms), "set at {set_ms}; granted at {time_ms}: {is_granted}");
        ensure!(self.holds(batch)?.0 == is_granted, "an expiry has changed a claim after batch {batch}");
        Ok(is_granted)
    }

    fn race_bar(&mut self, line: String, ttl_ms: u64) -> Result<bool> {
        let (_, set_ms) = self.write(line)?;
        self.dawdle(ttl_ms);
        let (_, time_ms) = self.write(format!("insert,{0},{0}", self.vertex))?;
        let is_barred = !self.claim(json!({}))?.0;
        ensure!(is_barred == (time_ms < set_ms + ttl_ms), "set at {set_ms}; barred at {time_ms}: {is_barred}");
        Ok(is_barred)
    }

    fn dawdle(&mut self, ttl_ms: u64) {
        thread::sleep(Duration::from_millis(self.rng.u64(ttl_ms / 2..=ttl_ms + ttl_ms / 4)));
    }

    /// Whether a result from `batch` on has this round's claim, and that result's time.
    fn holds(&mut self, batch: u64) -> Result<(bool, u64)> {
        let path = format!("{GRAPH}/matching/claims?owner={}&min_batch={batch}&wait_ms=2000", self.owner);
        let (body, batch) = self.ask(&Wire::get(path))?;
        let line = format!("{0},{0},{1}", self.vertex, self.owner);
        Ok((body.lines().any(|held| held == line), self.time_of(batch.context("a read has no batch")?)?))
    }

    /// Whether it was granted, in which batch, and at what time.
    fn claim(&mut self, mut claim: Value) -> Result<(bool, u64, u64)> {
        (claim["left"], claim["right"], claim["owner"]) = (self.vertex.into(), self.vertex.into(), self.owner.into());
        let (outcome, batch, time_ms) = self.save("matching/claims", JSON, claim.to_string())?;
        Ok((outcome["granted"] == true, batch, time_ms))
    }

    /// Its batch, and that one's time.
    fn write(&mut self, line: String) -> Result<(u64, u64)> {
        self.save("updates", CSV, line).map(|(_, batch, time_ms)| (batch, time_ms))
    }

    fn save(&mut self, route: &str, content_type: &'static str, body: String) -> Result<(Value, u64, u64)> {
        self.seq += 1;
        let path = format!("{GRAPH}/{route}?producer=racer-{}&seq={}", self.owner, self.seq);
        let sent_ms = now_ms();
        let answer: Value = serde_json::from_str(&self.ask(&Wire::post(path, content_type, body))?.0)?;
        let batch = answer["batch"].as_u64().context("an answer has no batch")?;
        let time_ms = self.time_of(batch)?;
        let is_true = (sent_ms - ERROR_MS_MAX..now_ms() + ERROR_MS_MAX).contains(&time_ms);
        ensure!(is_true, "a request that was sent at {sent_ms} is in batch {batch}, whose time is {time_ms}");
        Ok((answer, batch, time_ms))
    }

    fn time_of(&mut self, batch: u64) -> Result<u64> {
        let (body, _) = self.ask(&Wire::get(format!("/v1/batches/{batch}")))?;
        serde_json::from_str::<Value>(&body)?["time_ms"].as_u64().context("a batch has no time")
    }

    /// Repeats a request until it has a final answer, which must be a success. Gives its body and its batch.
    fn ask(&mut self, wire: &Wire) -> Result<(String, Option<u64>)> {
        let began = Instant::now();
        while began.elapsed() < self.session.patience {
            let gateway = self.session.any_gateway(&mut self.rng);
            match self.session.link.round_trip(&gateway.address, wire, ANSWER_TIMEOUT).and_then(Result::ok) {
                Some(answer) if answer.status <= 201 => return Ok((answer.body, answer.batch)),
                Some(answer) if !matches!(answer.status, 429 | 503 | 504) => bail!("{}: {answer:?}", wire.path),
                _ => thread::sleep(RETRY_PAUSE),
            }
        }
        bail!("{} gets no answer", wire.path)
    }
}
