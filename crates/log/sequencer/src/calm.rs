//! Keeping a stream of renewals from voiding every ticket before a request can come back with it.
//!
//! Say that one client renews every 50 ms, and another's request takes 100 ms to arrive. Each of its tries would find
//! its ticket void. So renewals pause after such a refusal. That only delays them: each still voids all earlier tickets
//! when it reaches the log.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

/// Once a client has found its ticket void, renewals wait this long.
const CALM: Duration = Duration::from_millis(400);
/// The least time between two such calms, in which the renewals have their turn.
const CALM_GAP: Duration = Duration::from_millis(100);
/// The longest that they wait for a request that is too slow for that.
const AWAITED_MAX: Duration = Duration::from_secs(30);
const AWAITED_PAUSE: Duration = Duration::from_millis(10);
const REFUSALS_MAX: usize = 256;

pub(crate) struct Calm(Mutex<State>);

struct State {
    until: Instant,
    /// The requests whose latest attempt had a void ticket, the oldest first.
    refusals: VecDeque<Refusal>,
    /// The key of a slow request that renewals wait for, and until when.
    awaited: Option<(u64, Instant)>,
}

struct Refusal {
    key: u64,
    ticket: u64,
    at: Instant,
}

impl Calm {
    pub fn new() -> Self {
        Self(Mutex::new(State { until: Instant::now(), refusals: VecDeque::new(), awaited: None }))
    }

    /// Returns when a renewal may go on. It waits for one calm and one request at most, so its turn always comes.
    pub async fn await_turn(&self) {
        let until = self.0.lock().until;
        sleep_until(until).await;
        let Some(awaited @ (_, deadline)) = self.0.lock().awaited else { return };
        while Instant::now() < deadline && self.0.lock().awaited == Some(awaited) {
            sleep(AWAITED_PAUSE).await;
        }
    }

    /// Notes that the request with `key` has shown a `ticket` that is void.
    pub fn note_void(&self, key: u64, ticket: u64) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if now >= state.until + CALM_GAP {
            state.until = now + CALM;
        }
        if let Some(earlier) = state.refusals.iter().find(|earlier| earlier.key == key) {
            // Only a newer ticket shows that its client is still there, and how long it takes to come back.
            if ticket <= earlier.ticket {
                return;
            }
            let way = now - earlier.at;
            if way >= CALM / 2 && state.awaited.is_none_or(|(_, deadline)| deadline <= now) {
                // A renewal that is already on its way may void the next ticket too. So this leaves time for two more
                // tries, with slack.
                state.awaited = Some((key, now + AWAITED_MAX.min(3 * way)));
            }
        }
        state.refusals.retain(|earlier| earlier.key != key);
        if state.refusals.len() == REFUSALS_MAX {
            state.refusals.pop_front();
        }
        state.refusals.push_back(Refusal { key, ticket, at: now });
    }

    /// Notes that the request with `key` has got past its ticket.
    pub fn note_honoured(&self, key: u64) {
        let mut state = self.0.lock();
        state.refusals.retain(|earlier| earlier.key != key);
        state.awaited.take_if(|(awaited, _)| *awaited == key);
    }
}
