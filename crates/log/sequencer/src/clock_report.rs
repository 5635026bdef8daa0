//! What the status says about time.

use roundhouse_protocol::ClockReading;

use crate::log_node::LogNode;

/// An answer may have been on its way for two seconds, so a lesser difference may be none.
const NOTABLE_MS: u64 = 3_000;

/// How far the batches' time is ahead of most log nodes' calendars, if those agree, and the warnings about clocks.
pub(crate) fn report(log_node: &LogNode) -> (Option<i64>, Vec<String>) {
    let Some((calendar_ms, is_agreed)) = log_node.by_majority(ClockReading::calendar_ms) else {
        return Default::default();
    };
    let clocks = log_node.clocks();
    let offset_ms = log_node.batch_time_ms().filter(|_| is_agreed).map(|time_ms| time_ms as i64 - calendar_ms as i64);
    let left_ms = clocks.iter().filter_map(|(_, reading)| Some(reading.held?.left_ms)).max();
    let of_batches = match (offset_ms, left_ms) {
        (Some(offset_ms), _) if offset_ms > NOTABLE_MS as i64 => Some(format!(
            "batch time is {} ahead of the log nodes' clocks, so fixed deadlines come that much early: set the clocks \
             if they are wrong, and otherwise see \"Clocks\" in docs/operating.md",
            in_words(offset_ms.unsigned_abs())
        )),
        (Some(offset_ms), Some(left_ms)) if offset_ms < -1_000 => Some(format!(
            "the log nodes' clocks have jumped {} ahead, and batch time follows in {} for good: set them back before \
             that if they are wrong, or stop all log nodes and start them again to follow now",
            in_words(offset_ms.unsigned_abs()),
            in_words(left_ms)
        )),
        _ => None,
    };
    let of_nodes = clocks.iter().filter_map(|(node, reading)| {
        let (gap_ms, is_ahead) = (reading.calendar_ms().abs_diff(calendar_ms), reading.calendar_ms() > calendar_ms);
        let side = if is_ahead { "ahead of" } else { "behind" };
        (gap_ms > NOTABLE_MS).then(|| {
            let is_log_node = log_node.read(|it| it.member(*node).is_none_or(|member| member.roles.log));
            let kind = if is_log_node { "log node" } else { "standby" };
            format!("the clock of {kind} {node} is {} {side} the others': check their time service", in_words(gap_ms))
        })
    });
    (offset_ms, of_batches.into_iter().chain(of_nodes).collect())
}

fn in_words(ms: u64) -> String {
    match (ms + 500) / 1_000 {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7_200 => format!("{} min", (seconds + 30) / 60),
        seconds => format!("{} h", (seconds + 1_800) / 3_600),
    }
}
