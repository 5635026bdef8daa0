//! Lets an event loop sleep through frames that it has no use for yet.
//!
//! A cell has nothing to do until a round's last message comes, and waking a thread for each costs more than reading
//! it. So before the loop waits on all of its sockets, it waits on a second set, the *alarm*, in which the connections
//! of hushed nodes do not count. Their frames gather in the kernel meanwhile, and one wake-up reads them all.
//!
//! What the alarm does not know of is late by at most [`HUSH_MAX`]: timers, new connections, and a gateway's clients.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use parking_lot::Mutex;
use roundhouse_environment::HUSH_MAX;
use roundhouse_model::NodeId;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};

/// One event loop's way of sleeping. Clones share everything.
#[derive(Clone)]
pub(crate) struct Doze(Arc<Shared>);

struct Shared {
    alarm: OwnedFd,
    /// Spare threads ring it when they are done.
    bell: OwnedFd,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    hushed: Vec<NodeId>,
    /// A [`Watched`] has its place here.
    sockets: Vec<Option<Socket>>,
    /// Whether the alarm may differ from what the rest calls for. It is set right only when the loop is about to doze.
    is_stale: bool,
}

struct Socket {
    node: NodeId,
    handle: OwnedFd,
    is_blocked: bool,
    /// What the alarm watches it for, once it does.
    interest: Option<EventFlags>,
}

/// A connection that can end a doze, until this is dropped.
pub(crate) struct Watched {
    doze: Doze,
    place: usize,
    is_blocked: bool,
}

impl Doze {
    /// A doze in which no node is hushed.
    pub(super) fn new() -> io::Result<Self> {
        let (alarm, bell) = (epoll::create(CreateFlags::CLOEXEC)?, eventfd(0, EventfdFlags::CLOEXEC)?);
        // Each ring is an edge, so the bell never has to be read.
        epoll::add(&alarm, &bell, EventData::new_u64(0), EventFlags::IN | EventFlags::ET)?;
        Ok(Self(Arc::new(Shared { alarm, bell, state: Mutex::default() })))
    }

    /// Returns when there is something for the loop to do, and at once if no node is hushed. The loop calls it whenever
    /// it has run out of tasks.
    pub(super) fn sleep(&self) {
        let mut state = self.0.state.lock();
        // If the alarm cannot be set, the loop just wakes more often.
        if state.hushed.is_empty() || state.set_alarm(&self.0.alarm).is_err() {
            return;
        }
        drop(state);
        let limit = Timespec::try_from(HUSH_MAX).expect("it is a few milliseconds");
        let _woken_or_not = epoll::wait(&self.0.alarm, &mut [MaybeUninit::uninit(); 8], Some(&limit));
    }

    /// Ends the present doze, or else the next.
    pub(super) fn ring(&self) {
        let _it_never_fills = rustix::io::write(&self.0.bell, &1_u64.to_ne_bytes());
    }

    pub(crate) fn hush(&self, nodes: &[NodeId]) {
        let mut state = self.0.state.lock();
        nodes.clone_into(&mut state.hushed);
        state.is_stale = true;
    }

    /// Takes a second `handle` on a connection with `node`.
    pub(crate) fn watch(&self, node: NodeId, handle: OwnedFd) -> Watched {
        let mut state = self.0.state.lock();
        let place = state.sockets.iter().position(Option::is_none).unwrap_or_else(|| {
            state.sockets.push(None);
            state.sockets.len() - 1
        });
        state.sockets[place] = Some(Socket { node, handle, is_blocked: false, interest: None });
        state.is_stale = true;
        Watched { doze: self.clone(), place, is_blocked: false }
    }
}

impl State {
    fn set_alarm(&mut self, alarm: &OwnedFd) -> io::Result<()> {
        if !self.is_stale {
            return Ok(());
        }
        for socket in self.sockets.iter_mut().flatten() {
            let mut wanted = EventFlags::empty();
            wanted.set(EventFlags::IN, !self.hushed.contains(&socket.node));
            wanted.set(EventFlags::OUT, socket.is_blocked);
            match socket.interest {
                None => epoll::add(alarm, &socket.handle, EventData::new_u64(0), wanted)?,
                Some(old) if old != wanted => epoll::modify(alarm, &socket.handle, EventData::new_u64(0), wanted)?,
                Some(_) => {}
            }
            socket.interest = Some(wanted);
        }
        self.is_stale = false;
        Ok(())
    }
}

impl Watched {
    /// Says whether frames are waiting for room in the kernel. Then that room ends a doze too.
    pub(crate) fn set_blocked(&mut self, is_blocked: bool) {
        if std::mem::replace(&mut self.is_blocked, is_blocked) != is_blocked {
            let mut state = self.doze.0.state.lock();
            state.sockets[self.place].as_mut().expect("it keeps its place").is_blocked = is_blocked;
            state.is_stale = true;
        }
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        let socket = self.doze.0.state.lock().sockets[self.place].take().expect("it keeps its place");
        if socket.interest.is_some() {
            let _closing_ends_it_too = epoll::delete(&self.doze.0.alarm, &socket.handle);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use super::*;

    fn would_wake(doze: &Doze) -> bool {
        doze.0.state.lock().set_alarm(&doze.0.alarm).unwrap();
        let mut events = [MaybeUninit::uninit(); 8];
        !epoll::wait(&doze.0.alarm, &mut events, Some(&Timespec::default())).unwrap().0.is_empty()
    }

    #[test]
    fn only_a_hushed_nodes_frames_are_slept_through() {
        let (doze, (near, mut far)) = (Doze::new().unwrap(), UnixStream::pair().unwrap());
        let mut watched = doze.watch(NodeId(1), near.try_clone().unwrap().into());
        assert!(!would_wake(&doze));
        far.write_all(b"a letter").unwrap();
        doze.hush(&[NodeId(1), NodeId(2)]);
        assert!(!would_wake(&doze));

        doze.ring();
        assert!(would_wake(&doze) && !would_wake(&doze));
        watched.set_blocked(true);
        assert!(would_wake(&doze));
        watched.set_blocked(false);
        assert!(!would_wake(&doze));

        doze.hush(&[NodeId(2)]);
        assert!(would_wake(&doze));
        drop(watched);
        assert!(!would_wake(&doze));
    }
}
