//! A request that is left at one gateway for as long as that takes to answer, and what makes such a request harmless.

use anyhow::{Context, Result};
use fastrand::Rng;

use super::Caller;
use super::wire::{claim_line, wire};
use crate::answers::Closed;
use crate::clients::http::{CSV, Wire};
use crate::clients::session::ANSWER_TIMEOUT;
use crate::clients::{Gateway, Session};
use crate::numbered::numbered;
use crate::record::{Call, Goal, Named, Probe, Request};
use crate::reference::Claim;

#[derive(Clone)]
pub struct Straggler {
    request: Request,
    wire: Wire,
}

impl Straggler {
    /// The first attempt at a write or a claim, which the judge holds against the others.
    pub fn attempt(graph: &Named, call: &Call) -> Self {
        Straggler { request: Request::Named(graph.clone(), call.clone()), wire: wire(graph, call) }
    }

    /// One that has to get this status, or 503. The judge takes it to have done nothing.
    pub fn refused(name: &str, graph: &Named, call: &Call, status: u16) -> Self {
        Straggler { request: probe(name, status), wire: wire(graph, call) }
    }

    /// An import by a producer of its own.
    pub fn import(graph: &Named, claim: Claim, rng: &mut Rng, status: u16) -> Self {
        let path = format!("/v1/graphs/{}/matching/claims/import?producer={:x}&seq=1", graph.name, rng.u64(..));
        Straggler { request: probe("an import", status), wire: Wire::post(path, CSV, claim_line(graph, claim)) }
    }

    /// Brings a dropped graph back as `new_name`. The judge takes that for a graph of which it knows nothing.
    pub fn undrop(graph: &Named, id: u64, new_name: &str) -> Self {
        let path = format!("/v1/graphs/{}/undrop?graph_id={id}&as={new_name}", graph.name);
        Straggler { request: probe("an undrop", 200), wire: Wire::post(path, CSV, "") }
    }

    pub fn for_graph(mut self, id: u64) -> Self {
        let mark = if self.wire.path.contains('?') { '&' } else { '?' };
        self.wire.path += &format!("{mark}graph_id={id}");
        self
    }

    pub fn with_ticket(mut self, ticket: &str) -> Self {
        self.wire.ticket = Some(ticket.to_owned());
        self
    }

    /// Sends it, and does not hang up.
    pub fn send(&self, session: &Session, gateway: &Gateway) {
        session.exchange(gateway, self.request.clone(), &self.wire, session.patience);
    }

    /// Repeats it at any gateway until it succeeds, and gives its batch.
    pub fn deliver(&self, caller: &mut Caller) -> Option<u64> {
        let (session, mut receipt) = (caller.session, None);
        session.insist(Goal::Acknowledged, session.patience, || {
            let gateway = session.any_gateway(&mut caller.rng);
            let exchange = session.exchange(&gateway, self.request.clone(), &self.wire, ANSWER_TIMEOUT);
            receipt = exchange.and_then(|it| it.success()?.json().ok());
            receipt.is_some()
        });
        receipt.map(|Closed { batch }| batch)
    }
}

fn probe(name: &str, status: u16) -> Request {
    Request::Probe(Probe { name: name.to_owned(), status, mention: None })
}

impl Caller<'_> {
    pub fn await_id(&mut self, graph: &Named) -> Result<u64> {
        let (session, mut id) = (self.session, None);
        session.insist(Goal::Progress, session.patience, || {
            id = self.id(graph);
            id.is_some()
        });
        id.context("no gateway gave the graph's id")
    }

    /// Makes all tickets for a graph void, and gives a new one.
    pub fn ticket(&mut self, graph: &Named) -> Result<String> {
        let path = format!("/v1/graphs/{}/updates?producer={:x}&seq=1", graph.name, self.rng.u64(..));
        let wire = Wire { ticket: Some("renew".to_owned()), ..Wire::post(path, CSV, "delete,0,1") };
        let (session, mut ticket) = (self.session, None);
        session.insist(Goal::Acknowledged, session.patience, || {
            let address = session.any_gateway(&mut self.rng).address;
            let answer = session.link.open(&address, &wire, ANSWER_TIMEOUT, Some(ANSWER_TIMEOUT)).ok();
            ticket = answer.and_then(|it| Some(it.headers().get("roundhouse-ticket")?.to_str().ok()?.to_owned()));
            ticket.is_some()
        });
        ticket.context("no gateway gave a ticket")
    }

    /// The claims of a batch or a later one, which the judge is not told of.
    pub fn unrecorded_claims(&self, graph: &Named, batch: u64) -> Option<String> {
        let path = format!("/v1/graphs/{}/matching/claims?min_batch={batch}&wait_ms=1000", graph.name);
        let (session, mut claims) = (self.session, None);
        session.insist(Goal::Progress, session.patience, || {
            claims = session.unrecorded(&path, None).filter(|answer| answer.status == 200);
            claims.is_some()
        });
        Some(numbered(graph, &claims?, true).ok()?.body)
    }
}
