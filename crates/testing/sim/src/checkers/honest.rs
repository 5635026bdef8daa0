//! P5: a node that is cut off refuses or goes stale, and makes nothing up.
//!
//! That a stale result is true to its label is checked with all the others, under P2.

use std::collections::BTreeSet;

use super::{Verdict, require};
use crate::{Answer, Ask, Record, When};

pub(super) fn check(record: &Record) -> Verdict {
    let mut attempted = BTreeSet::new();
    for exchange in &record.exchanges {
        let (statuses, needs_quorum): (&[u16], bool) = match exchange.ask {
            Ask::Write(request) => (&[409, 429, 503, 507], attempted.insert(request)),
            Ask::CloseBatch => (&[429, 503], true),
            Ask::Read(_, when) | Ask::Top(when) => (&[404, 410, 503], when == When::Newest),
            Ask::Edges(.., when) => (&[503], when == When::Newest),
            Ask::Status => (&[], false),
        };
        match &exchange.answer {
            Answer::Error(status, _) => require!(statuses.contains(status), "that is no status for {exchange:?}"),
            Answer::Silence => {}
            _ => require!(!(needs_quorum && exchange.was_cut_off), "a node cannot know this alone: {exchange:?}"),
        }
    }
    Ok(())
}
