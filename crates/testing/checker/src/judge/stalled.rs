//! `healthy` also says that results are being published, so it is false of a cluster whose matching has stalled.

use super::history::{RunningMax, seconds};
use super::{History, Rule, Verdict};
use crate::record::{At, Event, Graph, SECOND_US, Step};

/// The contract names no time. This is fifteen times the 2 s in which a matching should be refreshed.
const STALL_US: u64 = 30 * SECOND_US;
/// A cluster has worked around a cut if it published within so long before the cut ended.
const RECENT_US: u64 = 10 * SECOND_US;

pub fn check(history: &History, verdict: &mut Verdict) {
    let writes = history.submissions.iter().filter(|it| it.write.graph == Graph::Compat);
    let saved = writes.filter_map(|it| Some((it.acknowledged_us()?, it.receipt()?.batch)));
    let owed = history.closes().unwrap_or_else(|| RunningMax::new(saved));
    for status in history.exchanges.iter().filter(|exchange| exchange.says_healthy()) {
        let since_us = status.sent_us.saturating_sub(STALL_US);
        let shown = history.shown_before(Graph::Compat, since_us);
        let mut reads = history.sightings.get(&(Graph::Compat, shown)).into_iter().flatten();
        if owed.before(since_us).is_some_and(|owed| owed > shown)
            && reads.any(|read| read.at == At::Plain && read.exchange.sent_us > status.done_us)
        {
            let what = format!("{status}: healthy, but a batch after {shown} is owed since {:.3} s", seconds(since_us));
            verdict.breach(Rule::Status, what);
        }
    }
    count_long_cuts(history, verdict);
}

/// Results may go stale during a cut, so whether they did is only counted.
fn count_long_cuts(history: &History, verdict: &mut Verdict) {
    let mut cut_us = None;
    for event in history.events {
        let Event::Fault(fault) = event else { continue };
        match fault.step {
            Step::Cut(..) => cut_us = Some(fault.done_us),
            Step::Heal if cut_us.take().is_some_and(|cut_us| fault.began_us > cut_us + STALL_US) => {
                let shown = |graph, ago_us| history.shown_before(graph, fault.began_us - ago_us);
                verdict.count("long cuts");
                for (graph, figure) in [(Graph::Compat, "stalled matching"), (Graph::Routes, "stalled betweenness")] {
                    if shown(graph, 0) == shown(graph, RECENT_US) {
                        verdict.count(figure);
                    }
                }
            }
            _ => {}
        }
    }
}
