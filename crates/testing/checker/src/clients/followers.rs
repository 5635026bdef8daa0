//! The clients that subscribe to the matching.

use std::io::{BufRead, BufReader};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;

use super::http::{Wire, read_answer};
use super::readers::pause_for;
use super::session::{ANSWER_TIMEOUT, RETRY_PAUSE};
use super::{Session, Shape};
use crate::answers::Piece;
use crate::record::{Answer, Event, Exchange, Follow, Goal, Graph, NodeId, Request};

const SUBSCRIBE: &str = "/v1/graphs/compat/matching/subscribe";

/// Hangs up every few seconds, and resumes on any gateway: mostly at once, sometimes from far back, sometimes afresh.
pub fn hop(session: &Session, _: Shape, rng: Rng) {
    let mut follower = Follower { session, rng, at: None, stream: None, lines_read: 0 };
    while session.overtime().is_none() {
        let until = Instant::now() + Duration::from_millis(follower.rng.u64(..4000));
        while Instant::now() < until && session.overtime().is_none() {
            follower.listen();
        }
        follower.stream = None;
        match follower.rng.u8(..8) {
            0 => follower.at = None,
            1 => follower.at = Some(session.seen_ago(Graph::Compat, Duration::from_secs(follower.rng.u64(..70)))),
            _ => {}
        }
        session.rest(pause_for(std::mem::take(&mut follower.lines_read)) / 4);
    }
}

/// Never hangs up, and has to have every batch in the end. So a gateway has to keep a stream going, or else end it.
///
/// That is only fair where a dead gateway's connections are closed, which they are not if its machine loses power.
pub fn stay(session: &Session, _: Shape, rng: Rng) {
    let mut follower = Follower { session, rng, at: None, stream: None, lines_read: 0 };
    while session.overtime().is_none() {
        follower.listen();
    }
    let newest = session.newest(Graph::Compat);
    session.insist(Goal::Followed(newest), session.patience, || {
        while follower.at < Some(newest) && follower.listen() {}
        follower.at >= Some(newest)
    });
}

struct Follower<'a> {
    session: &'a Session,
    rng: Rng,
    /// The batch whose matching it has.
    at: Option<u64>,
    stream: Option<Stream>,
    lines_read: usize,
}

struct Stream {
    gateway: NodeId,
    sent_us: u64,
    is_new: bool,
    pieces: Receiver<String>,
}

impl Follower<'_> {
    /// Waits a moment for the next piece, on a new stream if need be. Says whether a batch came.
    fn listen(&mut self) -> bool {
        let Some(mut stream) = self.stream.take().or_else(|| self.subscribe()) else {
            thread::sleep(RETRY_PAUSE);
            return false;
        };
        let body = match stream.pieces.recv_timeout(RETRY_PAUSE) {
            Ok(body) => body,
            Err(error) => {
                self.stream = (error == RecvTimeoutError::Timeout).then_some(stream);
                return false;
            }
        };
        self.lines_read += body.lines().count();
        let piece = Piece::parse(&body);
        let batch = if let Ok(Piece::Batch { summary, .. }) = &piece { Some(summary.batch) } else { None };
        let answer = Answer { status: 200, batch, body, ..Answer::default() };
        self.note(stream.gateway, stream.sent_us, std::mem::take(&mut stream.is_new), answer);
        match piece {
            Ok(Piece::Batch { .. }) => (self.at, self.stream) = (batch, Some(stream)),
            Ok(Piece::Dropped(code)) if code != "gone" => {}
            _ => self.at = None,
        }
        batch.is_some()
    }

    fn subscribe(&mut self) -> Option<Stream> {
        let wire = match self.at {
            Some(from) if self.rng.bool() => Wire::get(format!("{SUBSCRIBE}?from={from}")),
            last_event_id => Wire { last_event_id, ..Wire::get(SUBSCRIBE) },
        };
        let (gateway, sent_us) = (self.session.any_gateway(&mut self.rng), self.session.now_us());
        let response = self.session.link.open(&gateway.address, &wire, ANSWER_TIMEOUT, None).ok()?;
        if response.status() != 200 {
            let answer = read_answer(response, &wire).ok()?;
            let may_resume = [429, 503].contains(&answer.status);
            self.note(gateway.node, sent_us, true, answer);
            self.at = self.at.filter(|_| may_resume);
            return None;
        }
        let pieces = read_pieces(BufReader::new(response.into_body().into_reader()));
        Some(Stream { gateway: gateway.node, sent_us, is_new: true, pieces })
    }

    fn note(&self, gateway: NodeId, sent_us: u64, is_first: bool, answer: Answer) {
        let (request, done_us) = (Request::Follow(Follow { from: self.at, is_first }), self.session.now_us());
        self.session.note(&Event::Exchange(Exchange { gateway, sent_us, done_us, request, outcome: Ok(answer) }));
    }
}

/// A read cannot be interrupted, so it has a thread of its own. That ends with the stream, or at the first piece that
/// nobody takes. A piece that was cut short is left out.
fn read_pieces(mut body: impl BufRead + Send + 'static) -> Receiver<String> {
    let (sender, pieces) = mpsc::sync_channel(0);
    thread::spawn(move || {
        let (mut piece, mut event_start) = (String::new(), 0);
        while body.read_line(&mut piece).is_ok_and(|bytes| bytes > 0) {
            if piece.ends_with("\n\n") {
                if Piece::is_ended_by(&piece[event_start..]) && sender.send(std::mem::take(&mut piece)).is_err() {
                    return;
                }
                event_start = piece.len();
            }
        }
    });
    pieces
}
