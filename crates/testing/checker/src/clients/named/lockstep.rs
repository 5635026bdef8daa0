//! One client that gives a weighted graph manual batches, so that a second cluster can be given the same.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

use super::workload::Market;
use super::{Caller, lines_a_write, read_whole};
use crate::answers::{Receipt, pair};
use crate::clients::Session;
use crate::record::{Call, Event, Named, Request};
use crate::reference::Kind;

/// A claim has no answer until its batch is closed, so it is given this long to be saved before anything follows it.
const CLAIM_PAUSE: Duration = Duration::from_millis(400);

pub struct Lockstep<'a> {
    caller: Caller<'a>,
    graph: Named,
    market: Market,
}

impl<'a> Lockstep<'a> {
    /// Creates the graph.
    pub fn new(session: &'a Session, rng: &mut Rng) -> Result<Self> {
        let (mut caller, kind) = (Caller::impatient(session, rng), Kind::Weighted);
        let graph = Named { name: "bids".to_owned(), generation: 0, kind, ids: session.ids, switch_cost: None };
        caller.administer(&graph, &Call::Create).context("no graph was created")?;
        Ok(Lockstep { caller, graph, market: Market { kind, loads: session.loads } })
    }

    /// The writes and claims of one batch.
    pub fn draw(&mut self, is_first: bool) -> Vec<Call> {
        let (market, rng, sender) = (self.market, &mut self.caller.rng, || (String::new(), 0));
        let lines = if is_first { market.opening(rng) } else { (0..30).flat_map(|_| market.lines(rng)).collect() };
        let writes = lines.chunks(lines_a_write(&self.graph)).map(|it| Call::Write {
            sender: sender(),
            is_json: false,
            lines: it.into(),
        });
        writes.chain((0..3).map(|owner| Call::Claim(sender(), market.claim(owner, rng)))).collect()
    }

    /// Sends calls one after another, and then runs `close` until all claims have their answers.
    pub fn send(&mut self, calls: &[Call], mut close: impl FnMut() -> Result<()>) -> Result<()> {
        let Lockstep { caller, graph, .. } = self;
        thread::scope(|scope| {
            let mut claims = Vec::new();
            for call in calls {
                if let Call::Write { lines, .. } = call {
                    ensure!(caller.write(graph, lines.to_vec()).is_some(), "the open batch did not take a write");
                } else if let &Call::Claim(_, claim) = call {
                    let (mut dispatcher, graph) = (Caller::impatient(caller.session, &mut caller.rng), &*graph);
                    claims.push(scope.spawn(move || dispatcher.claim(graph, claim)));
                    thread::sleep(CLAIM_PAUSE);
                }
            }
            let closed = (|| loop {
                close()?;
                let is_answered = || claims.iter().all(|claim| claim.is_finished());
                if (0..20).any(|_| is_answered() || !caller.session.rest(CLAIM_PAUSE)) {
                    return Ok(());
                }
            })();
            closed.inspect_err(|_| caller.session.stop_load())
        })
    }

    /// Reads all of a batch's result.
    pub fn read(&mut self, batch: u64) {
        self.caller.await_published(&self.graph, batch);
        read_whole(&mut self.caller, &self.graph, batch);
    }
}

/// The writes and claims that a record shows to be saved, in the order of the log.
pub fn saved_calls(record: &[Event]) -> BTreeMap<Receipt, Call> {
    let saved = |event: &Event| {
        let Event::Exchange(exchange) = event else { return None };
        let (Request::Named(_, call), answer) = (&exchange.request, exchange.success()?) else { return None };
        let of_claim = || pair(answer.receipt.as_deref()?).ok().map(|(batch, position)| Receipt { batch, position });
        Some((answer.json().ok().or_else(of_claim)?, call.clone()))
    };
    record.iter().filter_map(saved).collect()
}
