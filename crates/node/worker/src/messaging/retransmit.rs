//! When to ask for a message again, and whom. No I/O, and no clock of its own.
//!
//! A message is missing because it was lost, or because this copy is replaying and it was sent long ago. Both are mended alike.
//! Asking costs a message and can do no harm, so none of these times matter to an answer.

use std::collections::BTreeMap;
use std::time::Duration;

use roundhouse_protocol::{Sender, Stage, Stamp};
use tokio::time::Instant;

use super::mailbox::Mailbox;

/// How long a message may simply be late, while nothing shows that it was sent.
const PATIENCE: Duration = Duration::from_millis(150);
/// The same for a page, which is usually missing because no batch has closed.
const PAGE_PATIENCE: Duration = Duration::from_millis(300);
const RETRY_FIRST: Duration = Duration::from_millis(40);
const RETRY_MAX: Duration = Duration::from_millis(320);
/// An idle cell asks its relay this often, because the page of a lone update may be lost with none to follow it.
const PAGE_RETRY_MAX: Duration = Duration::from_millis(1280);

/// What comes on top of the times above.
#[derive(Clone, Copy, Default)]
pub(super) struct Delays {
    /// The network's round trip. A message is on its way for half of that, and its sender may be as far behind.
    pub(super) network: Duration,
    /// How long a request is held before it is sent.
    pub(super) held: Duration,
}

/// A request to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ask {
    pub(super) from: Sender,
    /// Picks one of the sender's copies. It stays the same while that copy helps.
    pub(super) turn: usize,
    pub(super) start: Stamp,
    pub(super) bytes_max: u32,
}

#[derive(Default)]
pub(super) struct Retransmit {
    waiting_since: Option<Instant>,
    /// For the present wait: how often each sender was asked, and when last.
    asked: BTreeMap<Sender, (u32, Instant)>,
    turns: BTreeMap<Sender, usize>,
    /// The senders whose posts cannot arrive. They are asked without patience.
    pub(super) cut_off: Vec<Sender>,
}

impl Retransmit {
    pub(super) fn begin(&mut self, now: Instant) {
        self.waiting_since = Some(now);
        self.asked.clear();
    }

    /// Whether anything has been asked for in the present wait.
    pub(super) fn has_asked(&self) -> bool {
        !self.asked.is_empty()
    }

    /// Goes back to the shortest pauses. They have grown while a dead copy was asked, and its successor may be there now.
    pub(super) fn hurry(&mut self) {
        self.asked.values_mut().for_each(|(count, _)| *count = 1);
    }

    /// What to ask for now, and when to look again if nothing comes.
    pub(super) fn plan(&mut self, mailbox: &Mailbox, now: Instant, delays: Delays) -> (Vec<Ask>, Instant) {
        let mut due: Vec<Sender> =
            mailbox.missing().filter(|&from| self.due_at(mailbox, from, delays) <= now).collect();
        // In a replay, prefetch from every sender at once. Otherwise each would run dry, and cost a round trip, in turn.
        if !due.is_empty() && self.asked.is_empty() {
            due.extend(mailbox.far_ahead());
            due.sort();
            due.dedup();
        }
        let cell_count = due.iter().filter(|from| matches!(from, Sender::Cell(_))).count();
        let asks = due.into_iter().map(|from| self.ask(from, mailbox, cell_count, now)).collect();
        (asks, mailbox.missing().map(|from| self.due_at(mailbox, from, delays)).min().unwrap_or(now))
    }

    fn due_at(&self, mailbox: &Mailbox, from: Sender, delays: Delays) -> Instant {
        let since = self.waiting_since.expect("a wait has begun");
        let is_lost = mailbox.has_lost(from);
        let is_idle = !is_lost && matches!(mailbox.wanted().stage, Stage::Page(_));
        match self.asked.get(&from) {
            Some(&(_, at)) if self.cut_off.contains(&from) => at + delays.held + delays.network + RETRY_FIRST,
            Some(&(count, at)) => {
                let pause = RETRY_FIRST * (1 << (count - 1).min(8));
                at + delays.held + delays.network + pause.min(if is_idle { PAGE_RETRY_MAX } else { RETRY_MAX })
            }
            // A new copy has heard nothing, and most likely has messages to catch up on.
            None if is_lost || mailbox.heard(from).is_none() || self.cut_off.contains(&from) => since,
            None => since + delays.network + if is_idle { PAGE_PATIENCE } else { PATIENCE },
        }
    }

    fn ask(&mut self, from: Sender, mailbox: &Mailbox, cell_count: usize, now: Instant) -> Ask {
        let (count, at) = self.asked.entry(from).or_insert((0, now));
        let turn = self.turns.entry(from).or_default();
        *turn += usize::from(*count > 0);
        (*count, *at) = (*count + 1, now);
        let bytes_max = match from {
            Sender::Relay(_) => mailbox.early_bytes_max() / 3,
            Sender::Cell(_) => mailbox.early_bytes_max() * 2 / 3 / cell_count.max(4),
        };
        Ask { from, turn: *turn, start: mailbox.wanted(), bytes_max: bytes_max as u32 }
    }
}

#[cfg(test)]
mod tests {
    use super::super::mailbox::tests::{PEERS, put, wanting};
    use super::*;

    fn plan(retransmit: &mut Retransmit, mailbox: &Mailbox, now: Instant) -> (Vec<(Sender, usize)>, Instant) {
        let (asks, next) = retransmit.plan(mailbox, now, Delays::default());
        (asks.iter().map(|ask| (ask.from, ask.turn)).collect(), next)
    }

    #[test]
    fn a_late_message_is_waited_for_and_then_asked_of_each_copy_in_turn() {
        let (mut mailbox, mut retransmit, now) = (wanting(5), Retransmit::default(), Instant::now());
        put(&mut mailbox, 0, 5, b"");
        put(&mut mailbox, 1, 4, b"");
        retransmit.begin(now);
        assert_eq!(plan(&mut retransmit, &mailbox, now), (vec![], now + PATIENCE));
        let (asks, next) = plan(&mut retransmit, &mailbox, now + PATIENCE);
        assert_eq!(asks, [(PEERS[1], 0)]);
        assert_eq!(plan(&mut retransmit, &mailbox, next).0, [(PEERS[1], 1)]);
    }

    #[test]
    fn on_a_slow_network_both_the_message_and_the_answer_are_given_a_round_trip() {
        let (mut mailbox, mut retransmit, now) = (wanting(5), Retransmit::default(), Instant::now());
        let delays = Delays { network: Duration::from_millis(300), held: Duration::ZERO };
        (0..2).for_each(|peer| put(&mut mailbox, peer, 4, b""));
        retransmit.begin(now);
        let overdue = now + delays.network + PATIENCE;
        assert_eq!(retransmit.plan(&mailbox, now + PATIENCE, delays), (vec![], overdue));
        let (asks, next) = retransmit.plan(&mailbox, overdue, delays);
        assert_eq!((asks.len(), next), (2, overdue + delays.network + RETRY_FIRST));
    }

    #[test]
    fn a_replay_prefetches_up_from_every_sender_at_once() {
        let (mut mailbox, mut retransmit, now) = (wanting(5), Retransmit::default(), Instant::now());
        put(&mut mailbox, 0, 5, b"");
        (0..2).for_each(|peer| put(&mut mailbox, peer, 90, b""));
        retransmit.begin(now);
        assert_eq!(plan(&mut retransmit, &mailbox, now).0, [(PEERS[0], 0), (PEERS[1], 0)]);
    }
}
