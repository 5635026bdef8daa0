//! The event loops of a large node, and the kinds of traffic that each carries.
//!
//! A node's parts share only messages and watched values, so each can have a loop. Within a part, nothing happens between two
//! awaits, as on a small node. See journal/channels.md.

use std::sync::Arc;

use roundhouse_model::{FormatVersion, NodeId};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};

use crate::{FRAME_BYTES_MAX, Host, Work};

/// What other nodes' messages may take while they pass from one loop to another. Any more are lost, as in a full socket.
const CROSSING_BYTES_MAX: usize = 2 * FRAME_BYTES_MAX;
/// What such a message takes beside its frame.
const CROSSING_OVERHEAD_BYTES: usize = 512;

/// A kind of traffic that should not wait for the others. A large node has an event loop for each, and a connection for each
/// to every other large node. Elsewhere they are all one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// The log, and all that has no other channel.
    Main,
    /// The worker and the heartbeat, and the messages of jobs.
    Cells,
    /// The gateway, and the reads of views.
    Clients,
    /// Copies of files, and replays.
    Bulk,
}

impl Channel {
    /// All of them, each at its number.
    pub const ALL: [Self; 4] = [Self::Main, Self::Cells, Self::Clients, Self::Bulk];
}

/// A loop for each [`Channel`].
pub struct Loops {
    handles: [Handle; Channel::ALL.len()],
    crossing: Arc<Semaphore>,
}

impl Loops {
    /// Takes them in the order of [`Channel::ALL`].
    pub fn new(handles: [Handle; Channel::ALL.len()]) -> Self {
        Self { handles, crossing: Arc::new(Semaphore::new(CROSSING_BYTES_MAX)) }
    }
}

impl Host {
    /// Calls `start`. The tasks that it spawns, and the handlers that it sets up, will run on the loop of `channel`.
    pub fn start_on<T>(&self, channel: Channel, start: impl FnOnce() -> T) -> T {
        let _context = self.loops().map(|loops| loops.handles[channel as usize].enter());
        start()
    }

    /// Follows a value that another loop sets. The copy changes only between the current loop's tasks.
    pub fn mirror<T: Clone + Send + Sync + 'static>(&self, mut source: watch::Receiver<T>) -> watch::Receiver<T> {
        if self.loops().is_none() {
            return source;
        }
        let (sender, copy) = watch::channel(source.borrow_and_update().clone());
        tokio::spawn(async move {
            while source.changed().await.is_ok() {
                let value = source.borrow_and_update().clone();
                sender.send_replace(value);
            }
        });
        copy
    }

    /// Has the loop `home` `handle` a message. The node's own are not counted, as their senders' budgets cover them.
    pub(crate) fn cross(&self, home: &Handle, from: NodeId, body_bytes: usize, handle: Work) {
        let charge = if from == self.id() { 0 } else { body_bytes + CROSSING_OVERHEAD_BYTES };
        if let Some(Ok(room)) = self.loops().map(|it| it.crossing.clone().try_acquire_many_owned(charge as u32)) {
            let format = FormatVersion::in_use();
            home.spawn(async move {
                format.applying_to(handle);
                drop(room);
            });
        }
    }

    pub(crate) fn loops(&self) -> Option<&Loops> {
        self.0.machine.loops.as_ref()
    }
}
