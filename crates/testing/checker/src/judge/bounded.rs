//! P7: no process passes the memory cap, and only inserts are refused for want of room.

use super::history::seconds;
use super::{History, Rule, Verdict};
use crate::record::{Event, Fault, Step};
use crate::reference::Update;

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut cap_kib = history.settings.memory_kib;
    for event in history.events {
        if let Event::Fault(Fault { step: Step::Resize(memory_kib), .. }) = event {
            cap_kib = *memory_kib;
        }
        let Event::Peak(peak) = event else { continue };
        verdict.raise("peak KiB", peak.peak_kib);
        if peak.peak_kib > cap_kib {
            let what =
                format!("node {} had peaked at {} KiB by {:.3} s", peak.node, peak.peak_kib, seconds(peak.at_us));
            verdict.breach(Rule::P7Bounded, what);
        }
    }
    for submission in &history.submissions {
        for attempt in submission.attempts.iter().filter(|attempt| attempt.status() == Some(507)) {
            verdict.count("507");
            if !submission.write.updates.iter().any(|update| matches!(update, Update::Insert(..))) {
                verdict.breach(Rule::P7Bounded, format!("{attempt}: it holds only deletes"));
            }
        }
    }
}
