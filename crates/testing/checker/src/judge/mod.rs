//! The judge: a pure function from a record to a verdict, with one module for each promise.
//!
//! It accuses only on certain evidence. Two events are ordered only if one was done before the other was sent, and a
//! write without a receipt may have been applied at any later time, or never.

mod access;
mod backup;
mod batches;
mod bounded;
mod central;
mod followed;
mod forced;
mod form;
mod forward;
mod gaps;
mod good;
mod history;
mod honest;
mod labelled;
mod live;
mod named;
mod repeatable;
mod replay;
mod retention;
mod saved;
mod stalled;
#[cfg(test)]
mod tests;
mod undecided;
mod verdict;

pub(crate) use undecided::UNDECIDED_MAX;
pub use verdict::{Rule, Verdict};

use crate::record::Event;
use forced::Fork;
use history::History;

/// Checks one record against every rule that a single record can break.
pub fn judge(record: &[Event]) -> Verdict {
    let Some(fork) = Fork::find(record) else { return judge_unforked(record) };
    let mut verdict = judge_unforked(fork.abandoned);
    verdict.absorb(judge_unforked(&fork.continued));
    fork.check(&mut verdict);
    verdict
}

fn judge_unforked(record: &[Event]) -> Verdict {
    let mut verdict = Verdict::default();
    let history = History::read(record, &mut verdict);
    form::check(&history, &mut verdict);
    saved::check(&history, &mut verdict);
    labelled::check(&history, &mut verdict);
    forward::check(&history, &mut verdict);
    replay::check(&history, &mut verdict);
    honest::check(&history, &mut verdict);
    stalled::check(&history, &mut verdict);
    gaps::check(&history, &mut verdict);
    batches::check(&history, &mut verdict);
    bounded::check(&history, &mut verdict);
    live::check(&history, &mut verdict);
    retention::check(&history, &mut verdict);
    followed::check(&history, &mut verdict);
    access::check(&history, &mut verdict);
    backup::check(&history, &mut verdict);
    named::check(&history, &mut verdict);
    verdict
}

/// Checks P6 on the records of two clusters that were given the same batches.
pub fn compare(one: &[Event], other: &[Event]) -> Verdict {
    let mut verdict = Verdict::default();
    let histories = [one, other].map(|record| History::read(record, &mut Verdict::default()));
    repeatable::check(&histories, &mut verdict);
    named::compare(&histories, &mut verdict);
    verdict
}
