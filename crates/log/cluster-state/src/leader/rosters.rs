//! What each aggregator has told the leader lately, which it needs to read the aggregator's next calls.

use std::collections::{BTreeMap, VecDeque};

use roundhouse_model::NodeId;
use roundhouse_protocol::{DatedHeartbeat, Heartbeats, Roster};

/// The rosters kept for one aggregator: twice the calls that it has under way. One that names an older must say it all again.
const ROSTERS_MAX: usize = 6;
/// The rosters of a node that has not called for this long are dropped. It is probably an aggregator no more.
const KEPT_MS: u64 = 2_000;

/// The rosters of the last calls of each aggregator.
#[derive(Clone, Debug, Default)]
pub(super) struct Rosters(BTreeMap<NodeId, Calls>);

#[derive(Clone, Debug, Default)]
struct Calls {
    last_at_ms: u64,
    /// By serial, oldest first.
    rosters: VecDeque<(u64, Roster)>,
}

impl Rosters {
    /// All the heartbeats of `call`, or `None` if its base is not known.
    pub fn read(&mut self, call: &Heartbeats, now_ms: u64) -> Option<Vec<DatedHeartbeat>> {
        self.0.retain(|_, calls| now_ms < calls.last_at_ms + KEPT_MS);
        let calls = self.0.entry(call.aggregator).or_default();
        calls.last_at_ms = now_ms;
        let (heartbeats, roster) = match call.base {
            Some(base) => call.read(&calls.rosters.iter().find(|&&(serial, _)| serial == base)?.1),
            None => call.read(&Roster::default()),
        };
        if calls.rosters.len() == ROSTERS_MAX {
            calls.rosters.pop_front();
        }
        calls.rosters.push_back((call.serial, roster));
        Some(heartbeats)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_read_only_if_its_base_is_a_late_call_of_the_same_aggregator() {
        let mut rosters = Rosters::default();
        let mut is_read = |aggregator, serial, base, now_ms| {
            let call = Heartbeats { aggregator: NodeId(aggregator), serial, base, ..Heartbeats::default() };
            rosters.read(&call, now_ms).is_some()
        };
        assert!(!is_read(1, 1, Some(0), 0) && !is_read(1, 2, Some(1), 0), "a call that was not read is no base");
        assert!(is_read(1, 3, None, 0) && !is_read(2, 4, Some(3), 0));
        assert!((4..).take(ROSTERS_MAX).all(|serial| is_read(1, serial, Some(3), 0)));
        assert!(!is_read(1, 20, Some(3), 0));
        assert!(is_read(1, 21, Some(4), KEPT_MS - 1) && !is_read(1, 22, Some(21), 2 * KEPT_MS));
    }
}
