//! Between workers: the messages of the rounds.

use bytes::Bytes;
use roundhouse_environment::{Channel, FRAME_BYTES_MAX, Notice};
use roundhouse_model::{Batch, CellId, FormatVersion, LayoutId, Records, Round, Since};
use serde::{Deserialize, Serialize};

use crate::{Job, LogIndex};

/// When a message is sent, in logical time. Stamps are ordered as a cell needs them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// The job before this one. The job's own batch is not known until its last page.
    pub after: Batch,
    /// How far into the job.
    pub stage: Stage,
}

/// A job is some pages of updates from a relay, and then some rounds among the cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// The message is of a [`Conversion`](crate::Conversion), which ends where this job begins.
    Conversion(u32),
    /// The message is a [`Page`].
    Page(u32),
    /// The message is what a cell's step gave in this round.
    Round(Round),
}

impl Stamp {
    /// The first stamp of the job after `batch`.
    pub fn first_after(batch: Batch) -> Self {
        Self { after: batch, stage: Stage::Page(0) }
    }

    /// The least stamp after this one that the same sender could use.
    pub fn next(self) -> Self {
        let stage = match self.stage {
            Stage::Conversion(number) => Stage::Conversion(number.saturating_add(1)),
            Stage::Page(number) => Stage::Page(number.saturating_add(1)),
            Stage::Round(round) => Stage::Round(round.next()),
        };
        Self { stage, ..self }
    }
}

/// Who sends a message, whichever copy does the work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Sender {
    /// The relay of a diagonal.
    Relay(u16),
    /// A cell.
    Cell(CellId),
}

/// The way from one sender to one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// Whose grid.
    pub measure: LayoutId,
    /// One end.
    pub from: Sender,
    /// The other end.
    pub to: CellId,
}

/// One message. Its bytes follow from its route and stamp, whoever computes it and however often.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// When it was sent.
    pub stamp: Stamp,
    /// The CRC-32 of the body. It guards the message on disk, and shows up replicas that disagree.
    pub checksum: u32,
    /// What it says.
    #[serde(deserialize_with = "roundhouse_model::payload::deserialize")]
    pub body: Bytes,
}

/// A stretch of one cell's updates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// The updates.
    pub records: Records,
    /// The version of the placement that a node must have acted on first, as they may need the room of cells that it stops.
    pub fence: u64,
    /// Set if the cell is to be weighed after them, to the entry that asks for it.
    pub weigh: Option<LogIndex>,
    /// Set on a job's last page. From format 17, the [position](roundhouse_model::Position) of that close follows the page.
    pub close: Option<(Job, FormatVersion)>,
}

/// A message on its first, unconfirmed trip to a copy of its cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Post(pub Route, pub Message);

impl Notice for Post {
    const KIND: u8 = 42;
    const CHANNEL: Channel = Channel::Cells;
}

/// From a copy to its peer replica: it has posted its messages of one stamp, so the other need not stand in for it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Posted {
    /// Whose grid.
    pub measure: LayoutId,
    /// Whose messages.
    pub from: Sender,
    /// Which messages.
    pub stamp: Stamp,
    /// A hash of their checksums, which shows up replicas that disagree.
    pub digest: u64,
    /// Set in a second notice: they have now gone to every copy of their receivers, so the other need not post them at all.
    #[serde(with = "Since::<18>")]
    pub is_to_all: bool,
}

impl Notice for Posted {
    const KIND: u8 = 45;
    const CHANNEL: Channel = Channel::Cells;
}

/// Asks a copy of a sender for messages again. It has all that it sent since the stable checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resend {
    /// Whose messages to whom.
    pub route: Route,
    /// The first that is wanted.
    pub start: Stamp,
    /// How many bytes are wanted. The first message is sent whatever its size, if need be in parts.
    pub bytes_max: u32,
    /// How much of the first message's body has come already.
    pub offset: u64,
}
call!(43, Resend => Resent, Bulk);

/// Messages sent again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resent {
    /// In order, and with none left out.
    pub messages: Vec<Message>,
    /// How far this copy of the sender has got.
    pub newest: Option<Stamp>,
    /// Set if there is only one message, whose body is a part that more follow.
    pub has_more: bool,
}

impl Resent {
    /// The longest part of a body. A message that no frame holds cannot be posted, and is asked for like one that was lost.
    const PART_BYTES_MAX: usize = FRAME_BYTES_MAX / 3 * 2;

    /// Whole `messages`.
    pub fn new(messages: Vec<Message>, newest: Option<Stamp>) -> Self {
        Self { messages, newest, has_more: false }
    }

    /// The part from `offset` on, if the first message is one that goes in parts.
    #[must_use]
    pub fn part(mut self, offset: u64) -> Self {
        if let Some(first) = self.messages.first_mut().filter(|first| first.body.len() > Self::PART_BYTES_MAX) {
            let rest = first.body.slice(first.body.len().min(offset as usize)..);
            self.has_more = rest.len() > Self::PART_BYTES_MAX;
            first.body = rest.slice(..rest.len().min(Self::PART_BYTES_MAX));
            self.messages.truncate(1);
        }
        self
    }
}
