//! How far the state machine has come. It outlasts the node's lives, each of which has an openraft of its own.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::copy::files::Body;
use crate::state_machine::AnyStateMachine;
use crate::term::position;
use crate::types::{EntryId, ORIGIN, Term};

pub(crate) struct AppliedLog {
    pub state: Arc<dyn AnyStateMachine>,
    /// The saved state before any entry.
    origin: Bytes,
    /// The index and the term of the last entry applied.
    pub index: watch::Sender<u64>,
    pub term: Mutex<Term>,
    /// The latest entry that is known to have been committed in its own term.
    pub proved: Mutex<Option<EntryId>>,
    /// The cut point that the state machine has given up the entries through.
    pub wanted_cut: watch::Sender<u64>,
    /// The last entry whose commit [cannot wait](crate::StateMachine::can_wait).
    pub awaited: watch::Sender<u64>,
    /// Is told when that term changes.
    news: Arc<Notify>,
}

impl AppliedLog {
    pub fn new(state: Arc<dyn AnyStateMachine>, origin: Bytes, news: Arc<Notify>) -> Self {
        let (index, term, wanted_cut) = (watch::Sender::new(0), Mutex::new(ORIGIN.leader_id), watch::Sender::new(0));
        Self { state, origin, index, term, proved: Mutex::default(), wanted_cut, awaited: watch::Sender::new(0), news }
    }

    pub fn id(&self) -> EntryId {
        EntryId::new(*self.term.lock(), *self.index.borrow())
    }

    pub fn set(&self, id: EntryId) {
        self.index.send_replace(id.index);
        if std::mem::replace(&mut *self.term.lock(), id.leader_id) != id.leader_id {
            self.state.enter(position(id));
            self.news.notify_one();
        }
    }

    /// Puts the state that was `saved` after the entry `id` in place of the current one. The origin's has no file.
    ///
    /// It reads on the event loop, as nobody may look meanwhile. The file has just been written or checked, so it is in the page
    /// cache. After an error the state is the origin's, and the node's life must end.
    pub fn load(&self, id: EntryId, saved: Option<&Body>) -> io::Result<()> {
        let origin = &self.origin;
        match saved {
            Some(saved) => self.state.load(origin, &mut saved.pieces())?,
            None => self.state.load(origin, &mut std::iter::once(Ok(origin.clone())))?,
        }
        self.set(id);
        Ok(())
    }
}
