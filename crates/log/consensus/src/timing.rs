//! How long things are waited for. These decide how soon a fault is noticed; no answer's truth depends on them.
//!
//! They allow for round trips of 150 ms: a leader hears from a follower every round trip at worst, about what it sent a
//! round trip earlier.

use std::ops::Range;
use std::time::Duration;

/// How often a leader tells its followers that it is there.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(75);
/// How soon a heartbeat that has no answer is sent again.
pub(crate) const HEARTBEAT_RESEND: Duration = Duration::from_millis(100);
/// For this long after hearing from its leader, a follower votes for no one else.
pub(crate) const LOYALTY: Duration = Duration::from_millis(500);
/// The same if no word has been late for long. A process under a CPU quota runs at least once in this time.
pub(crate) const STEADY_LOYALTY: Duration = Duration::from_millis(400);
/// A follower that has not heard from a leader for some time in this range campaigns. It can be narrow, as two
/// campaigns at once never split the vote.
pub(crate) const PATIENCE: Range<Duration> = Duration::from_millis(550)..Duration::from_millis(650);
/// A node that has just recovered, or has found too few voters, tries after some time in this range.
pub(crate) const CAMPAIGN_PAUSE: Range<Duration> = Duration::from_millis(50)..Duration::from_millis(150);
/// A standby has other work, and so campaigns this much later than a log node would.
pub(crate) const DEFERENCE: Duration = Duration::from_millis(150);
/// A node that has not been heard for this long is out of touch.
pub(crate) const SILENCE: Duration = Duration::from_millis(700);
/// How long a voter has to say whether it is still recovered.
pub(crate) const ROLL_CALL: Duration = Duration::from_millis(400);
/// How long a leader that gives way leaves the others to elect one of themselves.
pub(crate) const ABSTENTION: Duration = Duration::from_secs(3);
/// For this long afterwards, it is the last to campaign.
pub(crate) const RELUCTANCE: Duration = Duration::from_secs(60);
/// How long a small call may take.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a follower that is behind the cut may keep the leader from dropping entries. It then gets the cut's state instead.
pub(crate) const BEHIND_CUT: Duration = Duration::from_secs(5);
/// After this long the outcome of a proposal is unknown.
pub(crate) const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a call that carries `bytes` may take: it allows for a link of 1 MB/s.
pub(crate) fn transfer_timeout(bytes: usize) -> Duration {
    CALL_TIMEOUT + Duration::from_micros(bytes as u64)
}
