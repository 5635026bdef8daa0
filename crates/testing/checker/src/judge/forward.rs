//! P3: a plain read is at least as new as anything shown to anyone before it began, and `min_batch` is kept.

use super::{History, Rule, Verdict};
use crate::record::At;

pub fn check(history: &History, verdict: &mut Verdict) {
    for sighting in history.sightings.values().flatten() {
        let floor = match sighting.at {
            At::Plain => history.shown_before(sighting.route.graph(), sighting.exchange.sent_us),
            At::Min { batch, .. } => batch,
            At::Exact(_) => continue,
        };
        if sighting.batch < floor {
            verdict.breach(Rule::P3Forward, format!("{}: it had to be {floor} or later", sighting.exchange));
        }
    }
}
