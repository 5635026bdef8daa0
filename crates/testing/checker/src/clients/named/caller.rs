//! One client of named graphs: a producer that repeats each request until it knows the outcome, and a reader.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use serde_json::Value;

use super::wire::{claim_line, wire};
use super::{lines_a_write, read_whole};
use crate::answers::{Outcome, Receipt, pair};
use crate::clients::http::{CSV, Method, Wire};
use crate::clients::session::{ANSWER_TIMEOUT, RETRY_PAUSE};
use crate::clients::{Gateway, Session};
use crate::numbered::numbered;
use crate::record::{Answer, At, Call, Exchange, Goal, Named, Probe, Request, View};
use crate::reference::{Claim, Ids, Kind, Line, Pair};

pub struct Caller<'a> {
    pub session: &'a Session,
    pub rng: Rng,
    name: String,
    seq: u64,
    /// The latest write or claim that got its 200.
    latest: Option<(Named, Call)>,
    /// Whether a request's outcome was never learnt, so that its `seq` cannot be used for another.
    is_stuck: bool,
    /// Whether the load waits for this client, which therefore cannot wait for the end of the load.
    is_awaited: bool,
}

impl<'a> Caller<'a> {
    pub fn new(session: &'a Session, rng: &mut Rng) -> Self {
        let name = format!("named-{:016x}", rng.u64(..));
        Caller { session, rng: rng.fork(), name, seq: 0, latest: None, is_stuck: false, is_awaited: false }
    }

    /// One that a story itself uses. It gives each request no more than the session's patience.
    pub fn impatient(session: &'a Session, rng: &mut Rng) -> Self {
        Caller { is_awaited: true, ..Caller::new(session, rng) }
    }

    /// Creates or drops a graph. Gives the last answer, and whether an attempt may still be on its way.
    pub fn administer(&mut self, graph: &Named, call: &Call) -> Option<(Answer, bool)> {
        let (began, mut is_in_doubt) = (Instant::now(), false);
        while self.is_patient(began) {
            let gateway = self.session.any_gateway(&mut self.rng);
            match send(self.session, &gateway, graph, call, ANSWER_TIMEOUT).map(|exchange| exchange.outcome) {
                Some(Ok(answer)) if ![429, 503].contains(&answer.status) => return Some((answer, is_in_doubt)),
                Some(_) => is_in_doubt = true,
                None => {}
            }
            thread::sleep(RETRY_PAUSE);
        }
        self.session.insist(Goal::Acknowledged, Duration::ZERO, || false);
        None
    }

    /// Creates a graph that a story cannot do without.
    pub fn create(&mut self, name: &str, generation: u32, kind: Kind) -> Result<Named> {
        let graph = Named { name: name.to_owned(), generation, kind, ids: self.session.ids, switch_cost: None };
        let answer = self.administer(&graph, &Call::Create);
        ensure!(answer.is_some_and(|(answer, _)| answer.status <= 201), "{graph:?} was not created");
        Ok(graph)
    }

    /// Writes lines, and waits until every gateway shows them.
    pub fn publish(&mut self, graph: &Named, lines: Vec<Line>) -> Result<()> {
        let mut saved = 0;
        for lines in lines.chunks(if graph.ids == Ids::Texts { lines_a_write(graph) } else { usize::MAX }) {
            saved = self.write(graph, lines.into()).with_context(|| format!("{graph:?} did not take a write"))?;
        }
        ensure!(self.await_published(graph, saved), "{graph:?} did not publish batch {saved}");
        Ok(())
    }

    /// Reads all of a matching's newest result, and gives its pairs.
    pub fn read_newest(&mut self, graph: &Named) -> Result<Vec<Pair>> {
        let (session, mut pairs) = (self.session, None);
        session.insist(Goal::Progress, session.patience, || {
            pairs = self.read(graph, View::Pairs, At::Plain);
            pairs.is_some()
        });
        let pairs = pairs.with_context(|| format!("{graph:?} cannot be read"))?;
        read_whole(self, graph, pairs.batch.context("the pairs have no batch")?);
        numbered(graph, &pairs, true)?.body.lines().map(pair).collect()
    }

    /// Imports claims, and gives the batch in which they were saved. The judge sees only that they were.
    pub fn import(&mut self, graph: &Named, claims: &[Claim]) -> Option<u64> {
        let path = format!("/v1/graphs/{}/matching/claims/import?producer={:x}&seq=1", graph.name, self.rng.u64(..));
        let lines = claims.iter().map(|&claim| claim_line(graph, claim));
        let (session, wire, mut receipt) = (self.session, Wire::post(path, CSV, String::from_iter(lines)), None);
        session.insist(Goal::Acknowledged, session.patience, || {
            receipt = self.probe_with("an import", graph, &wire, 200).and_then(|it| it.success()?.json().ok());
            receipt.is_some()
        });
        receipt.map(|Receipt { batch, .. }| batch)
    }

    /// Gives the batch in which the lines were saved, unless they were refused.
    pub fn write(&mut self, graph: &Named, lines: Vec<Line>) -> Option<u64> {
        let call = self.next_write(lines);
        self.deliver(graph, call)?.json().ok().map(|Receipt { batch, .. }| batch)
    }

    /// A write with this client's next `seq`.
    pub fn next_write(&mut self, lines: Vec<Line>) -> Call {
        let (sender, is_json) = ((self.name.clone(), self.seq + 1), lines.len() < 5000 && self.rng.bool());
        Call::Write { sender, is_json, lines: lines.into() }
    }

    /// A claim with it.
    pub fn next_claim(&self, claim: Claim) -> Call {
        Call::Claim((self.name.clone(), self.seq + 1), claim)
    }

    pub fn claim(&mut self, graph: &Named, claim: Claim) -> Option<Outcome> {
        self.deliver(graph, self.next_claim(claim))?.json().ok()
    }

    /// Sends the latest request again, which has to change nothing.
    pub fn repeat(&mut self) {
        if let Some((graph, call)) = self.latest.clone().filter(|_| !self.is_stuck) {
            self.call(&graph, &call);
        }
    }

    pub fn read(&mut self, graph: &Named, view: View, at: At) -> Option<Answer> {
        self.call(graph, &Call::Read(view, at))
    }

    /// Makes one request of any gateway, and gives the answer if it is a 200.
    pub fn call(&mut self, graph: &Named, call: &Call) -> Option<Answer> {
        let gateway = self.session.any_gateway(&mut self.rng);
        self.call_at(&gateway, graph, call)
    }

    pub fn call_at(&self, gateway: &Gateway, graph: &Named, call: &Call) -> Option<Answer> {
        send(self.session, gateway, graph, call, ANSWER_TIMEOUT)?.success().cloned()
    }

    /// Makes a request that deserves this status, and says whether it got it.
    pub fn probe(&mut self, name: &str, graph: &Named, call: &Call, status: u16) -> bool {
        self.probe_with(name, graph, &wire(graph, call), status).is_some_and(|it| it.status() == Some(status))
    }

    /// The id of a graph that exists, if a gateway tells it.
    pub fn id(&mut self, graph: &Named) -> Option<u64> {
        let exchange =
            self.probe_with("the state", graph, &Wire::get(format!("/v1/graphs/{}/state", graph.name)), 200)?;
        exchange.success()?.json::<Value>().ok()?["id"].as_u64()
    }

    /// Drops an earlier graph of this name once more. Whenever a gateway gets to that, it must do nothing.
    pub fn drop_again(&mut self, graph: &Named, id: u64) {
        let target = Wire::get(format!("/v1/graphs/{}?graph_id={id}", graph.name));
        self.probe_with("a late drop", graph, &Wire { method: Some(Method::Delete), ..target }, 404);
    }

    fn probe_with(&mut self, name: &str, graph: &Named, wire: &Wire, status: u16) -> Option<Exchange> {
        let probe = Request::Probe(Probe { name: format!("{name} ({})", graph.name), status, mention: None });
        let gateway = self.session.any_gateway(&mut self.rng);
        self.session.exchange(&gateway, probe, wire, ANSWER_TIMEOUT)
    }

    /// Waits until a plain read on every gateway shows this batch or a later one.
    pub fn await_published(&mut self, graph: &Named, batch: u64) -> bool {
        let (session, began, read) = (self.session, Instant::now(), Call::Read(View::Summary, At::Plain));
        for gateway in 0.. {
            loop {
                // The list changes as nodes come and go.
                let Some(gateway) = session.gateways().get(gateway).cloned() else { return true };
                if send(session, &gateway, graph, &read, ANSWER_TIMEOUT).and_then(|it| it.success()?.batch)
                    >= Some(batch)
                {
                    break;
                }
                if !self.is_patient(began) {
                    return session.insist(Goal::Progress, Duration::ZERO, || false);
                }
                thread::sleep(RETRY_PAUSE);
            }
        }
        true
    }

    /// Faults may go on for as long as the load does, so the patience counts from its end.
    fn is_patient(&self, began: Instant) -> bool {
        let overtime = if self.is_awaited { Some(Duration::MAX) } else { self.session.overtime() };
        overtime.is_none_or(|overtime| overtime.min(began.elapsed()) < self.session.patience)
    }

    /// Repeats the next write or claim until its outcome is known, and gives the answer if it is a 200.
    pub fn deliver(&mut self, graph: &Named, call: Call) -> Option<Answer> {
        let (began, mut is_in_doubt) = (Instant::now(), false);
        while !self.is_stuck {
            let attempts = self.attempt(graph, &call);
            if let Some(answer) = attempts.iter().find_map(Exchange::success) {
                (self.seq, self.latest) = (self.seq + 1, Some((graph.clone(), call)));
                return Some(answer.clone());
            }
            is_in_doubt |= attempts.iter().any(Exchange::is_in_doubt);
            if !is_in_doubt && attempts.iter().any(|attempt| attempt.status() != Some(429)) {
                return None;
            }
            self.is_stuck = !self.is_patient(began);
            thread::sleep(RETRY_PAUSE);
        }
        None
    }

    /// Usually one request. Sometimes the client hangs up before the answer, or sends to two nodes at the same moment.
    fn attempt(&mut self, graph: &Named, call: &Call) -> Vec<Exchange> {
        let session = self.session;
        let [one, other] = [(); 2].map(|()| session.any_gateway(&mut self.rng));
        let send = |gateway, timeout| send(session, gateway, graph, call, timeout);
        match self.rng.u8(..16) {
            // A write in doubt that then meets 507 has to be repeated until there is room, which its story would never make.
            _ if self.is_awaited && matches!(call, Call::Write { .. }) => Vec::from_iter(send(&one, session.patience)),
            0 => Vec::from_iter(send(&one, Duration::from_millis(self.rng.u64(1..60)))),
            1 => thread::scope(|scope| {
                let twin = scope.spawn(|| send(&other, ANSWER_TIMEOUT));
                send(&one, ANSWER_TIMEOUT).into_iter().chain(twin.join().expect("a request does not panic")).collect()
            }),
            _ => Vec::from_iter(send(&one, ANSWER_TIMEOUT)),
        }
    }
}

fn send(session: &Session, gateway: &Gateway, graph: &Named, call: &Call, timeout: Duration) -> Option<Exchange> {
    session.exchange(gateway, Request::Named(graph.clone(), call.clone()), &wire(graph, call), timeout)
}
