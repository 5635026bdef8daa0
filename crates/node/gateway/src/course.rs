//! Which history a gateway follows, if it hears more than one.
//!
//! Old disks can give an index or a batch's number out again. So each call names the last entry that the gateway has heard of, with
//! its timeline, and a leader whose history lacks that entry answers afresh. Two histories are never mixed.

use std::time::Duration;

use roundhouse_model::Timeline;
use roundhouse_protocol::{LogIndex, Watch, Watched};
use tokio::time::Instant;

/// A witness stops a log that has gone back well within this time, so nothing of that log is shown.
const WITNESS_TIME: Duration = Duration::from_secs(10);

/// How far a gateway has heard, and from what kind of log.
#[derive(Default)]
pub(crate) struct Course {
    pub through: Option<LogIndex>,
    pub timeline: Option<Timeline>,
    is_alone: bool,
    /// Since when every leader has lacked that entry.
    doubted_since: Option<Instant>,
}

/// What to do with an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// Add it to what is known.
    GoOn,
    /// Forget all that is known, and take it instead.
    StartOver,
    /// Nothing, as all of it is known.
    Pass,
    /// Ask again, as it cannot be told whether it is of the same history as an answer that has overtaken it.
    AskAgain,
    /// Take it for no answer.
    Refuse,
}

impl Course {
    /// Judges the `news` that `call` has brought, and goes on to them if they are to be taken.
    pub fn step(&mut self, call: &Watch, news: &Watched) -> Step {
        let is_overtaken = self.timeline != call.timeline || self.through != call.after;
        let step = match (is_overtaken, news.is_afresh) {
            (true, _) if news.timeline != self.timeline => Step::AskAgain,
            (false, true) if self.gives_way_to(news) => Step::StartOver,
            (false, true) => Step::Refuse,
            _ if Some(news.through) < self.through => Step::Pass,
            _ => Step::GoOn,
        };
        if matches!(step, Step::GoOn | Step::StartOver) {
            let (through, timeline, is_alone) = (Some(news.through), news.timeline, news.is_alone);
            *self = Self { through, timeline, is_alone, doubted_since: None };
        }
        step
    }

    /// Whether the history of `news` takes the place of this one. A lone log beside a group's is a second log, whichever is longer.
    fn gives_way_to(&mut self, news: &Watched) -> bool {
        match (self.is_alone, news.is_alone) {
            // A node that does not lead may only be behind.
            _ if news.leaders_mark.is_none() => false,
            (true, false) => true,
            (false, true) => false,
            _ => self.doubted_since.get_or_insert_with(Instant::now).elapsed() >= WITNESS_TIME,
        }
    }
}
