//! Which gateway to ask next.

use std::time::Duration;

use tokio::time::Instant;

/// How long a gateway that let us down is left alone.
const REST: Duration = Duration::from_secs(3);
/// A gateway that has answered, or has been probed, is not probed again for this long.
const PROBE_PAUSE: Duration = Duration::from_millis(250);
/// One that has not passed its probe gets another after this long.
const RETRY_PROBE_AFTER: Duration = Duration::from_secs(1);

/// What a gateway has made of its last probe, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    Well,
    /// It is catching up, or out of touch with the log.
    Unwell,
    /// It has yet to answer.
    Silent,
}

/// Takes gateways in turn, passing over those that have failed lately.
pub struct Rotation {
    /// For each gateway that has failed and not succeeded since, when it may be tried again.
    rests_until: Vec<Option<Instant>>,
    /// For each gateway, its condition, and when it has last answered or been probed.
    conditions: Vec<(Condition, Option<Instant>)>,
    next: usize,
}

impl Rotation {
    pub fn new(count: usize, first: usize) -> Self {
        Self { rests_until: vec![None; count], conditions: vec![(Condition::Well, None); count], next: first }
    }

    /// Ends a sticky pick's turn.
    pub fn move_on(&mut self) {
        self.next += 1;
    }

    /// Of the gateways in the best condition, the next that is not resting or, if all are, the one that has rested longest.
    ///
    /// A `sticky` pick keeps its turn.
    pub fn pick(&mut self, now: Instant, sticky: bool) -> usize {
        let count = self.rests_until.len();
        let in_turn = (0..count).map(|step| (self.next + step) % count);
        let ready_at = |&gateway: &usize| self.rests_until[gateway].map_or(now, |until| until.max(now));
        // One that fails at once makes no call slow, and so is never probed.
        let at_best = |gateway: &usize| if ready_at(gateway) > now { Condition::Unwell } else { Condition::Well };
        let rank = |gateway: &usize| (self.conditions[*gateway].0.max(at_best(gateway)), ready_at(gateway));
        let gateway = in_turn.min_by_key(rank).expect("a client has a gateway");
        // One request finds out whether it is back. If it is still paused, only that request is held up.
        if self.rests_until[gateway].is_some() {
            self.failed(gateway, now);
        }
        self.next = gateway + usize::from(!sticky);
        gateway
    }

    pub fn failed(&mut self, gateway: usize, now: Instant) {
        self.rests_until[gateway] = Some(now + REST);
    }

    pub fn answered(&mut self, gateway: usize) {
        self.rests_until[gateway] = None;
        self.probed(gateway, Condition::Well, Instant::now());
    }

    pub fn probed(&mut self, gateway: usize, condition: Condition, now: Instant) {
        self.conditions[gateway] = (condition, Some(now));
    }

    /// The gateways to probe now, which count as silent until they answer. Those that were well are left out, unless a call `is_slow`.
    pub fn take_probes(&mut self, now: Instant, is_slow: bool) -> Vec<usize> {
        let is_due = |&gateway: &usize| {
            let (condition, at) = self.conditions[gateway];
            let is_older = |pause| at.is_none_or(|at| now >= at + pause);
            (is_slow && is_older(PROBE_PAUSE)) || (condition != Condition::Well && is_older(RETRY_PROBE_AFTER))
        };
        let count = self.conditions.len();
        let due = Vec::from_iter((0..count).filter(|_| count > 1).filter(is_due));
        for &gateway in &due {
            self.probed(gateway, Condition::Silent, now);
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_gateway_rests_and_is_then_probed_once() {
        let (mut rotation, start) = (Rotation::new(3, 0), Instant::now());
        rotation.failed(1, start);
        assert_eq!([start; 4].map(|now| rotation.pick(now, false)), [0, 2, 0, 2]);
        assert_eq!([start + REST; 5].map(|now| rotation.pick(now, false)), [0, 1, 2, 0, 2]);
        rotation.answered(1);
        assert_eq!([start + REST; 3].map(|now| rotation.pick(now, false)), [0, 1, 2]);
        assert_eq!([start + REST; 2].map(|now| rotation.pick(now, true)), [0, 0]);
    }

    #[test]
    fn a_gateway_that_was_well_and_now_fails_leaves_an_unwell_one_its_turn() {
        let (mut rotation, now) = (Rotation::new(3, 0), Instant::now());
        rotation.probed(1, Condition::Silent, now);
        rotation.probed(2, Condition::Unwell, now);
        assert_eq!(rotation.pick(now, false), 0);
        rotation.failed(0, now);
        assert_eq!(rotation.pick(now, false), 2);
    }
}
