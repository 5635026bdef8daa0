//! How soon a replica on a large node stands in for the other, and what the other has stood in for. No I/O, and no clock.
//!
//! See journal/first-replica.md.

use std::collections::BTreeSet;
use std::time::Duration;

use roundhouse_protocol::Stamp;

use super::post::GRACE;

const GRACE_MIN: Duration = Duration::from_millis(1);
/// About one cell's share of its node's link. Its own receivers get their messages before the other's do.
const BYTES_PER_MS: usize = 100 << 10;
/// What a tie adds to the grace, and after how many posts that has worn off.
const SLACK_PER_TIE: Duration = Duration::from_millis(1);
const POSTS_PER_TIE: u32 = 32;
/// A copy that is further behind is replaying, and posts nothing anyway.
const COVERED_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Race {
    /// The stamps that another replica has posted to all.
    covered: BTreeSet<Stamp>,
    /// The last that this one has.
    stood_in: Option<Stamp>,
    /// It comes to cover the time that a word takes from one replica to the other.
    slack: Duration,
}

impl Race {
    /// Notes that another replica has posted the messages of `stamp` to all.
    pub(super) fn hear(&mut self, stamp: Stamp) {
        if self.stood_in == Some(stamp) {
            self.slack = GRACE.min(self.slack + SLACK_PER_TIE);
        }
        self.covered.insert(stamp);
        if self.covered.len() > COVERED_MAX {
            self.covered.pop_first();
        }
    }

    /// The same for this replica.
    pub(super) fn stand_in(&mut self, stamp: Stamp) {
        self.stood_in = Some(stamp);
    }

    /// Whether the messages of `stamp`, which this replica has just made, have been posted to all already.
    pub(super) fn is_covered(&mut self, stamp: Stamp) -> bool {
        self.slack = self.slack.saturating_sub(SLACK_PER_TIE / POSTS_PER_TIE);
        self.covered.remove(&stamp)
    }

    /// How long the other replica has to post messages of so many `bytes` too.
    pub(super) fn grace(&self, bytes: usize) -> Duration {
        GRACE.min(GRACE_MIN + self.slack + Duration::from_millis((bytes / BYTES_PER_MS) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::super::mailbox::tests::stamp;
    use super::*;

    #[test]
    fn replicas_that_finish_together_soon_stop_standing_in_for_each_other_however_far_apart_they_are() {
        for distance in [2, 8, 20].map(Duration::from_millis) {
            let mut race = Race::default();
            let is_tie = |&after: &u64| {
                assert!(!race.is_covered(stamp(after)));
                let is_tie = race.grace(0) < distance;
                if is_tie {
                    race.stand_in(stamp(after));
                    race.hear(stamp(after));
                }
                is_tie
            };
            assert!((20..60).contains(&(0..1000).filter(is_tie).count()));
        }
    }

    #[test]
    fn a_later_stamp_does_not_cover_an_earlier_one() {
        let mut race = Race::default();
        race.hear(stamp(5));
        assert_eq!([4, 5].map(|after| race.is_covered(stamp(after))), [false, true]);
    }
}
