//! Without the right token or key, nothing is allowed. That nothing is applied either is checked by the replay.

use super::history::seconds;
use super::{History, Rule, Verdict};
use crate::record::{Event, Request};

pub fn check(history: &History, verdict: &mut Verdict) {
    for exchange in &history.exchanges {
        let (Request::Intrude(probe), Some(status)) = (&exchange.request, exchange.status()) else { continue };
        verdict.count("intrusions");
        if status != probe.status {
            verdict.breach(Rule::Access, format!("{exchange}: it got {status}, not {}", probe.status));
        }
    }
    for event in history.events {
        let Event::Trespass(trespass) = event else { continue };
        verdict.count("trespasses");
        if trespass.got_in {
            verdict.breach(Rule::Access, format!("[{:.3} s] {} succeeded", seconds(trespass.at_us), trespass.what));
        }
    }
}
