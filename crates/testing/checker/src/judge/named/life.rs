//! All that clients sent to one named graph and got back, parsed and indexed.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};

use super::shown::Shown;
use crate::answers::{Outcome, Receipt, pair};
use crate::judge::history::RunningMax;
use crate::judge::{Rule, Verdict};
use crate::record::{Answer, At, Call, Exchange, Named, View};
use crate::reference::{Claim, Line};

pub struct Life<'a> {
    pub graph: &'a Named,
    /// In the order in which they were sent.
    pub calls: Vec<(&'a Exchange, &'a Call)>,
    /// The writes and claims, in the order in which they were first sent.
    pub entries: Vec<Entry<'a>>,
    /// Every successful read, by its batch.
    pub reads: BTreeMap<u64, Vec<Read<'a>>>,
    /// The batches that reads and the outcomes of claims have shown, by when.
    pub shown: RunningMax<u64>,
}

/// One write or claim, with every attempt to send it.
pub struct Entry<'a> {
    pub call: &'a Call,
    pub attempts: Vec<&'a Exchange>,
    pub receipts: Vec<(&'a Exchange, Receipt)>,
    /// A claim's, the earliest batch first.
    pub outcomes: Vec<(&'a Exchange, Outcome)>,
}

pub struct Read<'a> {
    pub exchange: &'a Exchange,
    pub view: View,
    pub at: At,
    pub shown: Shown,
}

impl<'a> Life<'a> {
    /// A 200 that cannot be parsed is a breach, and is otherwise left out.
    pub fn read(graph: &'a Named, calls: Vec<(&'a Exchange, &'a Call)>, verdict: &mut Verdict) -> Self {
        let (mut entries, mut places, mut reads) = (Vec::new(), HashMap::new(), BTreeMap::<_, Vec<_>>::new());
        for &(exchange, call) in &calls {
            let parsed = match (call, exchange.success()) {
                (&Call::Read(view, at), Some(answer)) => Shown::parse(graph, view, answer)
                    .map(|(batch, shown)| reads.entry(batch).or_default().push(Read { exchange, view, at, shown })),
                (Call::Write { .. } | Call::Claim(..), _) => {
                    let place = *places.entry(call).or_insert_with(|| {
                        entries.push(Entry { call, attempts: Vec::new(), receipts: Vec::new(), outcomes: Vec::new() });
                        entries.len() - 1
                    });
                    entries[place].add(exchange)
                }
                _ => Ok(()),
            };
            parsed.unwrap_or_else(|error| verdict.breach(Rule::Form, format!("{exchange}: {error:#}")));
        }
        let by_reads =
            reads.iter().flat_map(|(&batch, reads)| reads.iter().map(move |it| (it.exchange.done_us, batch)));
        let by_claims =
            entries.iter().flat_map(|entry| &entry.outcomes).map(|(it, outcome)| (it.done_us, outcome.batch));
        let shown = RunningMax::new(by_reads.chain(by_claims));
        Life { graph, calls, entries, reads, shown }
    }

    /// What was saved, by batch and in the order of the log, whoever sent it.
    pub fn log(&self) -> Vec<(u64, &[Line], Option<Claim>)> {
        let saved = BTreeMap::from_iter(self.entries.iter().filter_map(|entry| Some((entry.receipt()?, entry.call))));
        let content = |(Receipt { batch, .. }, call): (Receipt, &'a Call)| match call {
            Call::Write { lines, .. } => Some((batch, &lines[..], None)),
            Call::Claim(_, claim) => Some((batch, &[][..], Some(*claim))),
            _ => None,
        };
        saved.into_iter().filter_map(content).collect()
    }

    /// The last batch whose graph can be known: that shown before the first request that stayed undecided.
    pub fn horizon(&self) -> u64 {
        let undecided = self.entries.iter().find(|entry| entry.is_undecided());
        undecided.map_or(u64::MAX, |entry| self.shown.before(entry.attempts[0].sent_us).unwrap_or(0))
    }
}

impl<'a> Entry<'a> {
    fn add(&mut self, exchange: &'a Exchange) -> Result<()> {
        self.attempts.push(exchange);
        let Some(answer) = exchange.success() else { return Ok(()) };
        if matches!(self.call, Call::Claim(..)) {
            let (receipt, outcome) = judged(answer)?;
            self.receipts.push((exchange, receipt));
            self.outcomes.push((exchange, outcome));
            self.outcomes.sort_by_key(|(_, outcome)| outcome.batch);
        } else {
            self.receipts.push((exchange, answer.json()?));
        }
        Ok(())
    }

    pub fn receipt(&self) -> Option<Receipt> {
        self.receipts.first().map(|&(_, receipt)| receipt)
    }

    pub fn acknowledged_us(&self) -> Option<u64> {
        self.receipts.iter().map(|(attempt, _)| attempt.done_us).min()
    }

    pub fn is_undecided(&self) -> bool {
        self.receipts.is_empty() && self.attempts.iter().any(|attempt| attempt.is_in_doubt())
    }
}

fn judged(answer: &Answer) -> Result<(Receipt, Outcome)> {
    let (batch, position) = pair(answer.receipt.as_deref().context("no Roundhouse-Receipt header")?)?;
    let outcome: Outcome = answer.json()?;
    ensure!(outcome.granted == outcome.reason.is_none(), "a refusal, and nothing else, has a reason");
    ensure!(batch <= outcome.batch, "it was judged before batch {batch}, in which it was saved");
    Ok((Receipt { batch, position }, outcome))
}
