//! A named producer that keeps the contract's rules, while making retries as awkward as those rules allow.

use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;

use super::Session;
use super::session::{ANSWER_TIMEOUT, RETRY_PAUSE};
use crate::answers::Receipt;
use crate::record::{Exchange, Graph, Spelling, Write};
use crate::reference::Update;

/// The most updates that fit a body of 1 MiB as JSON.
const JSON_UPDATES_MAX: usize = 8000;
/// The same as Arrow, with every optional column.
const ARROW_UPDATES_MAX: usize = 20_000;

/// What came of a write.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sent {
    Saved(Receipt),
    /// Refused with 507.
    Full,
    /// The patience ran out.
    Stuck,
}

pub struct Producer<'a> {
    session: &'a Session,
    rng: Rng,
    name: String,
    /// The latest write that was acknowledged.
    latest: Option<Write>,
    seq: u64,
    /// A write that may have been applied. It has to be sent until it gets 200, before any other.
    in_doubt: Option<Write>,
}

impl<'a> Producer<'a> {
    pub fn new(session: &'a Session, rng: &mut Rng) -> Self {
        let name = format!("Check.er_{:016x}-", rng.u64(..));
        Producer { session, rng: rng.fork(), name, latest: None, seq: 0, in_doubt: None }
    }

    /// The name and `seq` of the latest acknowledged write.
    pub fn latest(&self) -> (&str, u64) {
        (&self.name, self.seq)
    }

    /// Sends updates until they are saved or refused for good.
    pub fn send(&mut self, graph: Graph, updates: Vec<Update>) -> Sent {
        if let Some(sent @ (Sent::Full | Sent::Stuck)) = self.resend() {
            return sent;
        }
        if let Some(latest) = self.latest.as_ref().filter(|_| self.rng.u8(..8) == 0) {
            self.session.write(&self.session.any_gateway(&mut self.rng), latest, ANSWER_TIMEOUT);
        }
        let mut spellings = vec![Spelling::Csv, Spelling::CsvCrLf];
        if updates.len() <= JSON_UPDATES_MAX {
            spellings.extend([Spelling::Json, Spelling::JsonStrings]);
        }
        if self.session.speaks_arrow && updates.len() <= ARROW_UPDATES_MAX {
            spellings.extend([Spelling::Arrow, Spelling::ArrowWide]);
        }
        let spelling = spellings[self.rng.usize(..spellings.len())];
        let sender = Some((self.name.clone(), self.seq + 1));
        self.deliver(Write { graph, sender, spelling, updates: updates.into() })
    }

    /// Whether a write may have been applied, and has not yet had its 200.
    pub fn is_in_doubt(&self) -> bool {
        self.in_doubt.is_some()
    }

    /// Sends the write that is in doubt, if there is one, until it is saved or refused for good.
    pub fn resend(&mut self) -> Option<Sent> {
        self.in_doubt.clone().map(|write| self.deliver(write))
    }

    /// Learns the outcome of a write that is still in doubt, unless the patience since the end of the load runs out.
    pub fn finish(mut self) {
        let began = Instant::now();
        while let Some(write) = self.in_doubt.clone() {
            if self.session.overtime().unwrap_or(began.elapsed()) > self.session.patience {
                return;
            }
            self.deliver(write);
            thread::sleep(RETRY_PAUSE);
        }
    }

    fn deliver(&mut self, write: Write) -> Sent {
        let began = Instant::now();
        loop {
            let attempts = self.attempt(&write);
            if let Some(receipt) = attempts.iter().find_map(|attempt| attempt.success()?.json().ok()) {
                (self.seq, self.latest, self.in_doubt) = (self.seq + 1, Some(write), None);
                return Sent::Saved(receipt);
            }
            if attempts.iter().any(Exchange::is_in_doubt) {
                self.in_doubt = Some(write.clone());
            }
            if attempts.iter().any(|attempt| attempt.status() == Some(507)) {
                return Sent::Full;
            }
            if began.elapsed() > self.session.patience {
                return Sent::Stuck;
            }
            thread::sleep(RETRY_PAUSE);
        }
    }

    /// Usually one request. Sometimes the client hangs up at once, or sends to two nodes at the same moment.
    fn attempt(&mut self, write: &Write) -> Vec<Exchange> {
        let session = self.session;
        let [one, other] = [(); 2].map(|()| session.any_gateway(&mut self.rng));
        match self.rng.u8(..16) {
            0 => Vec::from_iter(session.write(&one, write, Duration::from_millis(self.rng.u64(1..8)))),
            1 | 2 => thread::scope(|scope| {
                let twin = scope.spawn(|| session.write(&other, write, ANSWER_TIMEOUT));
                let first = session.write(&one, write, ANSWER_TIMEOUT);
                first.into_iter().chain(twin.join().expect("a request does not panic")).collect()
            }),
            _ => Vec::from_iter(session.write(&one, write, ANSWER_TIMEOUT)),
        }
    }
}
