//! P8: no node gives up, every wait ends well, and every saved update is published before the record ends.

use super::history::seconds;
use super::{History, Rule, Verdict};
use crate::record::{Event, Goal, Graph, Waited};

pub fn check(history: &History, verdict: &mut Verdict) {
    for event in history.events {
        match event {
            Event::Waited(waited) => check_wait(waited, verdict),
            Event::Exited(exited) => {
                let what = format!("node {} had ended by itself by {:.3} s", exited.node, seconds(exited.at_us));
                verdict.breach(Rule::P8Live, what);
            }
            Event::Fault(_) => verdict.count("fault steps"),
            _ => {}
        }
    }
    for submission in history.submissions.iter().filter(|submission| submission.is_undecided()) {
        match submission.write.sender {
            Some(_) => verdict.breach(Rule::P8Live, format!("{}: retried in vain", submission.attempts[0])),
            None => verdict.count("undecided writes"),
        }
    }
    for graph in [Graph::Compat, Graph::Routes] {
        let shown = history.shown_before(graph, u64::MAX);
        if let Some((receipt, _)) = history.log(graph).last().filter(|(receipt, _)| receipt.batch > shown) {
            verdict.breach(Rule::P8Live, format!("{graph:?} saved {receipt:?}, but published only batch {shown}"));
        }
    }
    if history.log(Graph::Compat).is_empty() {
        verdict.breach(Rule::P8Live, "no write was ever acknowledged".to_owned());
    }
}

fn check_wait(&Waited { goal, met, began_us, done_us }: &Waited, verdict: &mut Verdict) {
    match goal {
        Goal::Healthy => verdict.raise("slowest healing ms", (done_us - began_us) / 1000),
        Goal::Progress => verdict.raise("slowest progress ms", (done_us - began_us) / 1000),
        _ => {}
    }
    let rule = match goal {
        Goal::Healthy | Goal::Acknowledged | Goal::Progress | Goal::Closed | Goal::Published(..) => Rule::P8Live,
        Goal::Readable(..) => Rule::Retention,
        Goal::RoomAgain | Goal::Capacity => Rule::P7Bounded,
        Goal::Climbed => Rule::P4Good,
        Goal::Followed(_) => Rule::Subscription,
        Goal::BackedUp | Goal::Restored => Rule::Backup,
        Goal::Noticed => Rule::Status,
        Goal::Stopped => Rule::Form,
    };
    if !met {
        let (began, done) = (seconds(began_us), seconds(done_us));
        verdict.breach(rule, format!("waited in vain for {goal:?} from {began:.3} to {done:.3} s"));
    }
}
