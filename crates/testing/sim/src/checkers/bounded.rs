//! P7: no node gives out more room than it has, and a full cluster still takes deletes and claims.
//!
//! All nodes share one process here, so resident memory is for the tests with real processes to check.

use roundhouse_model::{Op, Update};

use super::{Verdict, require};
use crate::{Answer, Record};

pub(super) fn check(record: &Record) -> Verdict {
    let refused_as_full = record.writes().filter(|(exchange, _)| matches!(exchange.answer, Answer::Error(507, _)));
    for (exchange, request) in refused_as_full {
        let is_insert = |update: &Update| update.op == Op::Insert || (update.op == Op::Capacity && update.weight != 1);
        let has_insert = record.requests[request].updates.iter().any(|it| is_insert(it) || it.term().is_some());
        require!(has_insert, "a request with no insert was refused as too much: {exchange:?}");
    }
    for exchange in &record.exchanges {
        if let Answer::Health(health) = &exchange.answer {
            require!(health.fullness <= Some(1.0), "a node has given out more room than it has: {exchange:?}");
        }
    }
    Ok(())
}
