//! Statuses, headers and error bodies are those of the contract.

use anyhow::{Result, ensure};

use super::{History, Rule, Verdict};
use crate::answers::{Closed, Status};
use crate::record::{Answer, At, Call, Event, Exchange, Follow, Request, Route, View};
use crate::reference::Side;

pub fn check(history: &History, verdict: &mut Verdict) {
    for exchange in &history.exchanges {
        let Ok(answer) = &exchange.outcome else {
            verdict.count("no answer");
            continue;
        };
        match (&exchange.request, answer.status) {
            (_, 429) => verdict.count("429"),
            (_, 503) => verdict.count("503"),
            (Request::Probe(_), _) => verdict.count("probes"),
            _ => {}
        }
        if let Err(error) = check_answer(&exchange.request, answer, || is_besieged(history, exchange)) {
            verdict.breach(Rule::Form, format!("{exchange}: {error:#}"));
        }
    }
}

/// Whether a crowd was at the gateway of `exchange`. The other clients are too few to reach its cap on streams.
fn is_besieged(history: &History, exchange: &Exchange) -> bool {
    history.events.iter().any(|event| {
        matches!(event, Event::Siege(siege)
            if siege.gateway == exchange.gateway && siege.began_us <= exchange.done_us && exchange.sent_us <= siege.ended_us)
    })
}

/// Whether the answer may be of any length, so that a gateway may stream it.
fn is_stream(request: &Request) -> bool {
    matches!(
        request,
        Request::Follow(_)
            | Request::Read(Route::Pairs | Route::Changes(_) | Route::Top(1_001..), _)
            | Request::Named(
                _,
                Call::Read(
                    View::Pairs | View::Claims | View::Prices | View::Changes(_) | View::Partners(Side::Right, _),
                    _
                )
            )
    )
}

fn check_answer(request: &Request, answer: &Answer, is_besieged: impl Fn() -> bool) -> Result<()> {
    let allowed: &[u16] = match request {
        Request::Write(_) => &[200, 409, 429, 503, 507],
        Request::Read(Route::Changes(_), _) | Request::Read(_, At::Exact(_)) => &[200, 404, 410, 503],
        Request::Follow(Follow { from: Some(_), .. }) => &[200, 404, 410, 503],
        Request::Read(..) | Request::Follow(_) | Request::Status | Request::Nodes | Request::CaughtUp => &[200, 503],
        Request::CloseBatch => &[200, 429, 503],
        Request::Named(_, call) => match call {
            Call::Create => &[200, 201, 429, 503, 507],
            Call::Drop => &[200, 404, 429, 503],
            Call::Write { .. } => &[200, 409, 429, 503, 507],
            Call::Claim(..) => &[200, 409, 429, 503],
            Call::Read(View::Changes(_), _) | Call::Read(_, At::Exact(_)) => &[200, 404, 410, 503],
            // A gateway of release 0.3.0 lacks it.
            Call::Read(View::Prices, _) if answer.body.contains("there is no route") => &[404],
            Call::Read(..) | Call::List => &[200, 503],
        },
        Request::Probe(probe) => &[probe.status, 429, 503],
        // Its status is a matter of access.
        Request::Intrude(_) => &[answer.status],
    };
    let is_over_stream_cap = answer.status == 429 && is_stream(request) && is_besieged();
    ensure!(
        allowed.contains(&answer.status) || is_over_stream_cap,
        "got {}, expected one of {allowed:?}",
        answer.status
    );
    ensure!(answer.status != 429 || answer.retry_after.is_some(), "no Retry-After");
    match (request, answer.status) {
        (Request::Status, 200) => answer.json::<Status>().map(drop),
        (Request::CloseBatch, 200) => answer.json::<Closed>().map(drop),
        (_, 200) | (Request::Named(_, Call::Create), 201) => Ok(()),
        (Request::Probe(probe), status) if status == probe.status => {
            let (message, mention) = (answer.error_message()?, probe.mention.as_deref().unwrap_or(""));
            ensure!(message.contains(mention), "the message does not mention {mention}");
            Ok(())
        }
        _ => answer.error_message().map(drop),
    }
}
