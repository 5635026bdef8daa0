//! Lets an event loop sleep through frames that it has no use for yet.
//!
//! A cell has nothing to do until a round's last message comes, and waking a thread for each costs more than reading
//! it. So before the loop waits on all of its sockets, it waits on a second set, the *alarm*, which leaves out the connections
//! of hushed nodes. Their frames gather in the kernel meanwhile, and one pass of the loop reads them all.
//!
//! Beside the alarm it waits for each awaited message in turn. When one comes, about half of the rest have come too. So of n
//! messages about ln n wake the thread, and only the last makes it run the loop, whose code is cold by then.
//!
//! What the alarm does not know of is late by at most [`HUSH_MAX`]: timers, new connections, and a gateway's clients.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roundhouse_environment::{HUSH_MAX, Hushed};
use roundhouse_model::NodeId;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};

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
    hushed: Vec<Hushed>,
    /// A [`Watched`] has its place here.
    sockets: Vec<Option<Socket>>,
    /// Whether the alarm may differ from what the rest calls for. It is set right only when the loop is about to doze.
    is_stale: bool,
}

struct Socket {
    node: NodeId,
    handle: OwnedFd,
    is_blocked: bool,
    awaited: Option<u16>,
    /// What the alarm watches it for. With nothing it is not in the alarm, so that a frame costs its sender less.
    interest: EventFlags,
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
        self.sleep_up_to(HUSH_MAX);
    }

    /// Says whether anything ended it before the `limit`. Only the loop's own tasks take the lock, so it is held meanwhile.
    fn sleep_up_to(&self, limit: Duration) -> bool {
        let (mut state, alarm) = (self.0.state.lock(), &self.0.alarm);
        // If the alarm cannot be set, the loop just wakes more often.
        if state.hushed.is_empty() || state.set_alarm(alarm).is_err() {
            return true;
        }
        let deadline = Instant::now() + limit;
        let left = || Timespec::try_from(deadline.saturating_duration_since(Instant::now())).unwrap_or_default();
        let hear_alarm = |limit| {
            epoll::wait(alarm, &mut [MaybeUninit::uninit(); 8], Some(&limit)).map_or(true, |it| !it.0.is_empty())
        };
        let mut awaited = Vec::from_iter(state.sockets.iter().flatten().filter(|socket| socket.awaited.is_some()));
        if awaited.is_empty() {
            return hear_alarm(left());
        }
        awaited.sort_unstable_by_key(|socket| socket.awaited);
        let mut handles = Vec::new();
        for senders in awaited.chunk_by(|one, other| one.awaited == other.awaited).rev() {
            handles.clear();
            handles.extend(senders.iter().map(|it| &it.handle).chain([alarm]).map(|it| PollFd::new(it, PollFlags::IN)));
            match poll(&mut handles, Some(&left())) {
                Ok(0) => return false,
                Ok(_) if handles[senders.len()].revents().is_empty() => {}
                _ => return hear_alarm(Timespec::default()),
            }
        }
        true
    }

    /// Ends the present doze, or else the next.
    pub(super) fn ring(&self) {
        let _it_never_fills = rustix::io::write(&self.0.bell, &1_u64.to_ne_bytes());
    }

    pub(crate) fn hush(&self, nodes: &[Hushed]) {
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
        state.sockets[place] =
            Some(Socket { node, handle, is_blocked: false, awaited: None, interest: EventFlags::empty() });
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
            let (hushed, mut wanted) = (self.hushed.iter().find(|it| it.node == socket.node), EventFlags::empty());
            wanted.set(EventFlags::IN, hushed.is_none());
            wanted.set(EventFlags::OUT, socket.is_blocked);
            match socket.interest {
                old if old == wanted => {}
                old if old.is_empty() => epoll::add(alarm, &socket.handle, EventData::new_u64(0), wanted)?,
                _ if wanted.is_empty() => epoll::delete(alarm, &socket.handle)?,
                _ => epoll::modify(alarm, &socket.handle, EventData::new_u64(0), wanted)?,
            }
            (socket.interest, socket.awaited) = (wanted, hushed.and_then(|it| it.awaited));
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
        if !socket.interest.is_empty() {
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
        doze.sleep_up_to(Duration::ZERO)
    }

    fn hushed(node: u32, awaited: Option<u16>) -> Hushed {
        Hushed { node: NodeId(node), awaited }
    }

    #[test]
    fn a_doze_ends_once_every_awaited_message_has_come_from_any_of_its_senders() {
        let doze = Doze::new().unwrap();
        let mut ends = [0, 1, 2, 3, 4].map(|node| {
            let (near, far) = UnixStream::pair().unwrap();
            (doze.watch(NodeId(node), near.into()), far)
        });
        doze.hush(&[hushed(0, Some(7)), hushed(1, Some(8)), hushed(2, Some(7)), hushed(3, None)]);
        let wakes = [3, 2, 1].map(|node| {
            ends[node].1.write_all(b"a message").unwrap();
            would_wake(&doze)
        });
        assert_eq!(wakes, [false, false, true]);

        doze.hush(&[hushed(0, Some(7)), hushed(1, Some(8)), hushed(2, None), hushed(3, None)]);
        assert!(!would_wake(&doze));
        doze.ring();
        assert!(would_wake(&doze) && !would_wake(&doze));
        ends[4].1.write_all(b"a read").unwrap();
        assert!(would_wake(&doze));
    }

    #[test]
    fn only_a_hushed_nodes_frames_are_slept_through() {
        let (doze, (near, mut far)) = (Doze::new().unwrap(), UnixStream::pair().unwrap());
        let mut watched = doze.watch(NodeId(1), near.try_clone().unwrap().into());
        doze.hush(&[hushed(2, None)]);
        assert!(!would_wake(&doze));
        far.write_all(b"a message").unwrap();
        doze.hush(&[hushed(1, None), hushed(2, None)]);
        assert!(!would_wake(&doze));

        doze.ring();
        assert!(would_wake(&doze) && !would_wake(&doze));
        watched.set_blocked(true);
        assert!(would_wake(&doze));
        watched.set_blocked(false);
        assert!(!would_wake(&doze));

        doze.hush(&[hushed(2, None)]);
        assert!(would_wake(&doze));
        drop(watched);
        assert!(!would_wake(&doze));
    }
}
