//! Writes that race with a drop, and writes that carry a source's position.
//!
//! Their outcome may stay unknown, and nobody knows beforehand which graph of a name they go to, so they cannot be
//! replayed. But each is a *mark*, an edge of its own, and all marks are read at once.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use super::shown::Shown;
use crate::answers::{Closed, Position, Receipt};
use crate::judge::{Rule, Verdict};
use crate::record::{Call, Exchange, MARKS, Named, mark_weight};

/// All that was sent to one name, in the order in which it was.
pub type Calls<'a> = [(&'a Exchange, &'a Named, &'a Call)];

#[derive(Default)]
struct Mark<'a> {
    version: Option<u64>,
    attempts: Vec<&'a Exchange>,
    /// With when it came.
    receipt: Option<(Receipt, u64)>,
}

impl Mark<'_> {
    fn may_be_saved(&self) -> bool {
        self.receipt.is_some() || self.attempts.iter().any(|attempt| attempt.is_in_doubt())
    }
}

struct Name<'a> {
    calls: &'a Calls<'a>,
    marks: BTreeMap<u64, Mark<'a>>,
}

pub fn check(calls: &Calls, verdict: &mut Verdict) {
    let mut name = Name { calls, marks: BTreeMap::new() };
    for &(exchange, _, call) in calls {
        let &Call::Mark { id, version } = call else { continue };
        let mark = name.marks.entry(id).or_insert_with(|| Mark { version, ..Mark::default() });
        mark.attempts.push(exchange);
        mark.receipt = mark.receipt.or_else(|| Some((exchange.success()?.json().ok()?, exchange.done_us)));
    }
    let has_source = name.marks.values().any(|mark| mark.version.is_some());
    for &(exchange, graph, call) in calls {
        let (figure, finding) = match (call, exchange.status()) {
            (&Call::Mark { id, .. }, Some(status @ (200 | 400 | 404 | 409))) => {
                let figure = if has_source { "writes of a source" } else { "writes beside a drop" };
                (figure, name.check_write(exchange, id, status))
            }
            (&Call::Read(MARKS, _), Some(200)) => ("reads of marks", name.check_read(exchange, graph, has_source)),
            (Call::Source, Some(200)) => ("positions read", name.check_position(exchange)),
            _ => continue,
        };
        verdict.count(figure);
        if let Err(error) = finding {
            verdict.breach(if has_source { Rule::Source } else { Rule::Catalogue }, format!("{exchange}: {error:#}"));
        }
    }
}

impl Name<'_> {
    /// The creation or drop that was the last to be sent before an exchange ended, if it was over before that began and
    /// no such request has ever been in doubt.
    fn state_during(&self, exchange: &Exchange) -> Option<(&Named, &Call)> {
        let changes = self.calls.iter().filter(|(_, _, call)| matches!(call, Call::Create | Call::Drop));
        let earlier = Vec::from_iter(changes.take_while(|(change, ..)| change.sent_us < exchange.done_us));
        let &&(last, graph, call) = earlier.last()?;
        let is_sure = earlier.iter().all(|(change, ..)| matches!(change.status(), Some(200 | 201)));
        (is_sure && last.done_us < exchange.sent_us).then_some((graph, call))
    }

    fn check_write(&self, exchange: &Exchange, id: u64, status: u16) -> Result<()> {
        let (mark, state) = (&self.marks[&id], self.state_during(exchange).map(|(_, call)| call));
        match status {
            200 => {
                let receipt = exchange.success().and_then(|answer| answer.json().ok());
                ensure!(receipt.is_some() && receipt == mark.receipt.map(|it| it.0), "it had {:?}", mark.receipt);
                ensure!(state != Some(&Call::Drop), "no graph had that name");
            }
            400 => ensure!(mark.version.is_none() && mark_weight(id) != 1, "it is legal in any graph of that name"),
            404 => ensure!(mark.version.is_none() && state != Some(&Call::Create), "the graph existed"),
            _ => {
                // The other copy of this record, or a copy of the next.
                let others = self.marks.range(id / 2 * 2..).filter(|&(&other, it)| other != id && it.may_be_saved());
                let is_moved = others.take(3).any(|(_, it)| it.attempts[0].sent_us < exchange.done_us);
                ensure!(mark.version.is_some() && is_moved, "nobody had moved the source");
            }
        }
        Ok(())
    }

    fn check_read(&self, exchange: &Exchange, graph: &Named, has_source: bool) -> Result<()> {
        let answer = exchange.success().context("no answer")?;
        let (batch, Shown::Edges(shown)) = Shown::parse(graph.kind, MARKS, answer)? else { return Ok(()) };
        let own = |wanted: Call| self.calls.iter().filter(move |it| it.1 == graph && *it.2 == wanted).map(|it| it.0);
        let creation = own(Call::Create).next().context("it was never created")?;
        let born = own(Call::Create).find_map(|it| it.outcome.as_ref().ok()?.json::<Closed>().ok());
        let born = born.context("it was never created")?.batch;
        let listed = BTreeMap::from_iter(shown.edges.iter().map(|edge| (edge.dst, edge.weight)));
        for (&id, &weight) in &listed {
            let mark = self.marks.get(&id).filter(|mark| mark.may_be_saved() && weight == mark_weight(id));
            let receipt = mark.with_context(|| format!("mark {id} of weight {weight} was never saved"))?.receipt;
            let is_own =
                |(it, done_us): (Receipt, u64)| (born + 1..=batch).contains(&it.batch) && done_us > creation.sent_us;
            ensure!(receipt.is_none_or(is_own), "mark {id} got {receipt:?}, and the graph is of batch {born}");
        }
        for (id, mark) in self.marks.iter().filter(|(id, _)| !listed.contains_key(id)) {
            let Some((receipt, _)) = mark.receipt.filter(|(it, _)| (born + 1..=batch).contains(&it.batch)) else {
                continue;
            };
            // The batch that is open at a creation may already have writes to the last graph of that name.
            let is_old =
                graph.generation > 0 && receipt.batch == born + 1 && mark.attempts[0].sent_us < creation.sent_us;
            ensure!(is_old, "mark {id} got {receipt:?}, but is missing");
        }
        let is_exact = listed.keys().map(|id| id / 2).eq(0..listed.len() as u64);
        ensure!(is_exact || !has_source, "a record was copied twice or left out: {:?}", listed.keys());
        Ok(())
    }

    fn check_position(&self, exchange: &Exchange) -> Result<()> {
        let Position { version, position } = exchange.success().context("no answer")?.json()?;
        let mark = self.marks.get(&position.parse()?).filter(|mark| mark.may_be_saved());
        let receipt = mark.with_context(|| format!("the position {position} was never saved"))?.receipt;
        ensure!(receipt.is_none_or(|(it, _)| it.position == version), "version {version}, after {receipt:?}");
        Ok(())
    }
}
