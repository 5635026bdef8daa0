//! Talking to the other cells, so that a job can be written as straight-line code.
//!
//! A job is a future that is polled once a round, and each exchange ends a round. No executor, clock or thread
//! is involved. Every cell must make the same calls in the same order.
//!
//! Memory is bounded by a *window*: no outbox and no inbox is ever larger, whatever is sent and however it is skewed.
//! What does not fit waits for a further round, and is produced only then. What a cell sends itself skips the
//! network.

mod boxes;

use std::future::poll_fn;
use std::iter::Peekable;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use bytemuck::{Pod, bytes_of, pod_read_unaligned};
use bytes::Bytes;
use parking_lot::Mutex;

use self::boxes::{Inbox, Outbox};

/// A message holds a few records even in the narrowest window.
const MESSAGE_BYTES_MIN: usize = 256;
/// It stays well under what the transport carries.
const MESSAGE_BYTES_MAX: usize = 3 << 20;
/// A message ends with its notice, the notice's length, and whether the sender has more to send.
const TRAILER_BYTES: usize = 2;

/// Some rounds' work. It is boxed because the compiler cannot see that a future which holds closures may be sent.
pub(crate) type Rounds<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

/// Plain data, which travels as it lies in memory.
pub(crate) trait Record: Pod + Send {}

impl<T: Pod + Send> Record for T {}

/// Where a job and the cell that polls it leave messages for each other.
#[derive(Default)]
pub(crate) struct Mailbox {
    pub inbox: Option<Vec<Bytes>>,
    pub outbox: Option<Vec<Bytes>>,
}

/// One cell's end of the exchanges.
pub(crate) struct Link {
    pub me: usize,
    pub cells: usize,
    mailbox: Arc<Mutex<Mailbox>>,
    message_bytes_max: usize,
    /// The notice that waits for the next exchange, and those of all cells that came with the last that had any.
    posted: Vec<u8>,
    notices: Vec<u8>,
}

impl Link {
    pub fn new(me: usize, cells: usize, mailbox: Arc<Mutex<Mailbox>>) -> Self {
        let (posted, notices) = Default::default();
        Self { me, cells, mailbox, message_bytes_max: MESSAGE_BYTES_MIN, posted, notices }
    }

    /// Caps every outbox, and so every inbox if all cells do the same.
    pub fn set_window(&mut self, window_bytes: usize) {
        self.message_bytes_max = (window_bytes / self.cells).clamp(MESSAGE_BYTES_MIN, MESSAGE_BYTES_MAX);
    }

    /// An empty outbox.
    fn outbox(&self) -> Outbox {
        Outbox { messages: vec![Vec::new(); self.cells], message_bytes_max: self.message_bytes_max, more: false }
    }

    /// Lets a small notice for all cells ride on the next exchange, which saves it a round of its own.
    pub fn post<T: Pod>(&mut self, notice: T) {
        self.posted = bytes_of(&notice).to_vec();
    }

    /// The notices that were last posted, one from each cell.
    pub fn notices<T: Pod>(&self) -> Vec<T> {
        assert_eq!(self.notices.len(), self.cells * size_of::<T>(), "all cells post the same kind of notice");
        self.notices.chunks_exact(size_of::<T>()).map(pod_read_unaligned).collect()
    }

    /// Tells all cells one small value, and learns theirs. One round.
    pub async fn share<T: Pod>(&mut self, notice: T) -> Vec<T> {
        self.post(notice);
        self.exchange(self.outbox()).await;
        self.notices()
    }

    /// Sends `outbox`, and waits for the next round's inbox.
    async fn exchange(&mut self, outbox: Outbox) -> Inbox {
        let messages = outbox.messages.into_iter().map(|message| self.seal(message, outbox.more)).collect();
        self.swap(messages).await
    }

    /// Sends each record to the cell that it names. As many rounds as the window needs; mostly one.
    pub fn shuffle<'a, T: Record>(
        &'a mut self,
        records: impl Iterator<Item = (usize, T)> + Send + 'a,
        receive: impl FnMut(usize, T) + Send + 'a,
    ) -> Rounds<'a, ()> {
        self.pump(vec![records.peekable()], receive)
    }

    /// Like [`Link::shuffle`], from a separate stream for each cell. `receive` is told each record's place in its stream.
    pub fn scatter<'a, T: Record, S: Iterator<Item = T> + Send + 'a>(
        &'a mut self,
        stream_for: impl Fn(usize) -> S,
        mut receive: impl FnMut(usize, T) + Send + 'a,
    ) -> Rounds<'a, ()> {
        let addressed = |to| stream_for(to).map(move |record| (to, record)).peekable();
        let mut counts = vec![0; self.cells];
        self.pump((0..self.cells).map(addressed).collect(), move |sender, record| {
            receive(counts[sender], record);
            counts[sender] += 1;
        })
    }

    /// Sends every record to every cell. The copies share their bytes.
    pub fn broadcast<'a, T: Record>(
        &'a mut self,
        records: impl Iterator<Item = T> + Send + 'a,
        receive: impl FnMut(usize, T) + Send + 'a,
    ) -> Rounds<'a, ()> {
        self.multicast(0..self.cells, records, receive)
    }

    /// The same to some cells only.
    pub fn multicast<'a, T: Record>(
        &'a mut self,
        receivers: Range<usize>,
        records: impl Iterator<Item = T> + Send + 'a,
        mut receive: impl FnMut(usize, T) + Send + 'a,
    ) -> Rounds<'a, ()> {
        let mut records = std::iter::repeat(0).zip(records).peekable();
        Box::pin(async move {
            loop {
                let mut outbox = self.outbox();
                outbox.fill(&mut records, None, |_, _| {});
                let message = self.seal(outbox.messages.swap_remove(0), outbox.more);
                let mut messages = vec![self.seal(Vec::new(), outbox.more); self.cells];
                messages[receivers.clone()].fill(message);
                if !self.swap(messages).await.deliver(&mut receive) {
                    return;
                }
            }
        })
    }

    /// Puts each question to the cell that it names, and returns the answers in order. Two rounds a window.
    pub fn ask<'a, Q: Record, A: Record>(
        &'a mut self,
        questions: impl ExactSizeIterator<Item = (usize, Q)> + Clone + Send + 'a,
        mut answer: impl FnMut(Q) -> A + Send + 'a,
    ) -> Rounds<'a, Vec<A>> {
        const { assert!(size_of::<A>() <= size_of::<Q>(), "the answers must fit the window that the questions did") };
        let mut answers = Vec::with_capacity(questions.len());
        let (mut asked, mut unasked) = (questions.clone(), questions.peekable());
        Box::pin(async move {
            loop {
                let (mut outbox, mut replies) = (self.outbox(), self.outbox());
                outbox.fill(&mut unasked, Some(self.me), |_, _| {});
                let inbox = self.exchange(outbox).await;
                let more = inbox.deliver(|asker, question| replies.push(asker, &answer(question)));

                let inbox = self.exchange(replies).await;
                let mut replies: Vec<_> = (0..self.cells).map(|sender| inbox.records_from::<A>(sender)).collect();
                let waiting = asked.len() - unasked.len();
                for (to, question) in asked.by_ref().take(waiting) {
                    answers.push(if to == self.me {
                        answer(question)
                    } else {
                        replies[to].next().expect("it answers")
                    });
                }
                if !more {
                    return answers;
                }
            }
        })
    }

    /// Exchanges until no cell has anything left in its `streams`.
    fn pump<'a, T: Record>(
        &'a mut self,
        mut streams: Vec<Peekable<impl Iterator<Item = (usize, T)> + Send + 'a>>,
        mut receive: impl FnMut(usize, T) + Send + 'a,
    ) -> Rounds<'a, ()> {
        Box::pin(async move {
            loop {
                let mut outbox = self.outbox();
                for stream in &mut streams {
                    outbox.fill(stream, Some(self.me), &mut receive);
                }
                if !self.exchange(outbox).await.deliver(&mut receive) {
                    return;
                }
            }
        })
    }

    /// Adds the trailer. A message that says nothing stays empty.
    fn seal(&mut self, mut message: Vec<u8>, more: bool) -> Bytes {
        if !message.is_empty() || !self.posted.is_empty() || more {
            message.reserve_exact(self.posted.len() + TRAILER_BYTES);
            message.extend_from_slice(&self.posted);
            message.extend([u8::try_from(self.posted.len()).expect("a notice is small"), u8::from(more)]);
        }
        message.into_boxed_slice().into()
    }

    /// Ends the round, and takes the trailers off what the next one brings.
    async fn swap(&mut self, outbox: Vec<Bytes>) -> Inbox {
        if !std::mem::take(&mut self.posted).is_empty() {
            self.notices.clear();
        }
        self.mailbox.lock().outbox = Some(outbox);
        let messages = poll_fn(|_| self.mailbox.lock().inbox.take().map_or(Poll::Pending, Poll::Ready)).await;
        let mut inbox = Inbox { messages, more: false };
        for message in &mut inbox.messages {
            if let [ref body @ .., notice_bytes, more] = message[..] {
                let records_bytes = body.len() - usize::from(notice_bytes);
                self.notices.extend_from_slice(&body[records_bytes..]);
                inbox.more |= more != 0;
                message.truncate(records_bytes);
            }
        }
        inbox
    }
}
