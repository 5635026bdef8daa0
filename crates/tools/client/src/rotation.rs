//! Which gateway to ask next.

use std::time::Duration;

use tokio::time::Instant;

/// How long a gateway that let us down is left alone.
const REST: Duration = Duration::from_secs(3);

/// Takes gateways in turn, passing over those that have failed lately.
pub struct Rotation {
    /// For each gateway that has failed and not succeeded since, when it may be tried again.
    rests_until: Vec<Option<Instant>>,
    next: usize,
}

impl Rotation {
    pub fn new(count: usize, first: usize) -> Self {
        Self { rests_until: vec![None; count], next: first }
    }

    /// Ends a sticky pick's turn.
    pub fn move_on(&mut self) {
        self.next += 1;
    }

    /// The next gateway that is not resting or, if all are, the one that has rested longest.
    ///
    /// A `sticky` pick keeps its turn.
    pub fn pick(&mut self, now: Instant, sticky: bool) -> usize {
        let count = self.rests_until.len();
        let in_turn = (0..count).map(|step| (self.next + step) % count);
        let ready_at = |&gateway: &usize| self.rests_until[gateway].map_or(now, |until| until.max(now));
        let gateway = in_turn.min_by_key(ready_at).expect("a client has a gateway");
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
}
