//! The connections to other nodes, and the choice of one for each frame.
//!
//! Two nodes that dial each other at once get two connections. Both then send on the one that the lower id dialled,
//! and the other idles: closing it could lose frames.
//!
//! A node may run twice, if it was moved and its old machine is still up. The later process then keeps the connections for as long as it
//! answers on them. That only spares the cluster a node that comes and goes: the log has its own guard.

use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use roundhouse_model::NodeId;
use rustc_hash::FxHashMap;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::handshake::{Start, Writer};
use super::losses::Counts;
use super::outgoing::{Full, Pools, Queue};
use crate::threads::Watched;

/// The least time between a failure and the next try. Frames wait for it, which also paces callers that retry at once.
const REDIAL_PAUSE: Duration = Duration::from_millis(25);
/// A node dials only when it has no connection. If ours has been open this long, the peer has lost its end of it.
const CROSSING_MAX: Duration = Duration::from_secs(2);
/// A process that leaves probes unanswered for this long gives way to an earlier one. It may be frozen, and the other's clock behind.
const UNANSWERED_MAX: Duration = Duration::from_secs(2);

/// Names one connection, so that its task cannot mistake a later one for its own.
#[derive(Clone, Copy)]
pub(super) struct LinkId {
    pub(super) node: NodeId,
    number: u64,
}

pub(super) struct Peers {
    own_id: NodeId,
    addresses: FxHashMap<NodeId, Box<str>>,
    peers: FxHashMap<NodeId, Peer>,
    pools: Pools,
    link_count: u64,
}

#[derive(Default)]
struct Peer {
    dialled: Option<Box<Link>>,
    accepted: Option<Box<Link>>,
    failed_at: Option<Instant>,
    /// The process at the other end of the open connections, and the last that was turned away for it.
    start: Option<Start>,
    turned_away: Option<Start>,
    /// Since when the former has owed an answer to a probe.
    probed_at: Option<Instant>,
}

/// What becomes of a process that has been greeted.
#[derive(PartialEq, Eq)]
pub(super) enum Welcome {
    /// No other process of its node has a connection.
    Alone,
    /// An earlier or a silent one had, and has lost that.
    Successor,
    /// A later one has, which is to be probed.
    TurnedAway,
}

struct Link {
    number: u64,
    queue: Queue,
    /// There once the hellos have been exchanged, with the time of that.
    writer: Option<(Writer, Instant)>,
    counts: Option<Counts>,
    watched: Option<Watched>,
    /// Tells the connection's task that the last write was left unfinished, or failed.
    needs_help: Arc<AtomicBool>,
    /// Wakes the connection's task.
    waker: Waker,
    task: AbortHandle,
}

impl Link {
    fn new(id: LinkId, task: AbortHandle) -> Box<Self> {
        let (queue, needs_help, waker) = (Queue::new(), Arc::new(true.into()), Waker::noop().clone());
        Box::new(Self { number: id.number, queue, writer: None, counts: None, watched: None, needs_help, waker, task })
    }

    /// Writes on behalf of the connection's task, which is woken if there is anything left for it to do.
    fn write(&mut self) -> io::Result<()> {
        let Some((writer, _)) = &mut self.writer else { return Ok(()) };
        // On another thread, the task may be woken before this write has returned.
        self.needs_help.store(true, Ordering::Relaxed);
        let written = self.queue.poll_write(writer, &mut Context::from_waker(&self.waker));
        self.needs_help.store(!matches!(written, Poll::Ready(Ok(()))), Ordering::Relaxed);
        if let Some(watched) = &mut self.watched {
            watched.set_blocked(written.is_pending());
        }
        match written {
            Poll::Ready(written) => written,
            Poll::Pending => Ok(()),
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Peer {
    fn slots(&mut self) -> [&mut Option<Box<Link>>; 2] {
        [&mut self.dialled, &mut self.accepted]
    }

    fn best(&mut self, prefers_dialled: bool) -> Option<&mut Link> {
        let links = self.slots().into_iter().zip([prefers_dialled, !prefers_dialled]);
        let links = links.filter_map(|(slot, is_preferred)| Some((slot.as_deref_mut()?, is_preferred)));
        links.max_by_key(|(link, is_preferred)| (link.writer.is_some(), *is_preferred)).map(|(link, _)| link)
    }
}

impl Peers {
    pub(super) fn new(own_id: NodeId, pools: Pools) -> Self {
        let (addresses, peers) = Default::default();
        Self { own_id, addresses, peers, pools, link_count: 0 }
    }

    pub(super) fn learn(&mut self, node: NodeId, address: &str) {
        self.addresses.insert(node, address.into());
    }

    pub(super) fn assume(&mut self, node: NodeId, address: &str) {
        self.addresses.entry(node).or_insert_with(|| address.into());
    }

    /// Writes or queues `frame`. If there is no connection, `dial` starts the task that makes one.
    pub(super) fn offer(
        &mut self,
        to: NodeId,
        frame: &Bytes,
        dial: impl Fn(LinkId, String, Instant) -> AbortHandle,
    ) -> Result<(), Full> {
        let peer = self.peers.entry(to).or_default();
        let link = match peer.best(self.own_id < to) {
            Some(link) => link,
            None => {
                let Some(address) = self.addresses.get(&to) else { return Ok(()) };
                self.link_count += 1;
                let id = LinkId { node: to, number: self.link_count };
                let when = peer.failed_at.map_or_else(Instant::now, |failed_at| failed_at + REDIAL_PAUSE);
                peer.dialled.insert(Link::new(id, dial(id, address.to_string(), when)))
            }
        };
        let was_idle = link.queue.is_empty();
        link.queue.push(frame, &self.pools)?;
        if was_idle && link.write().is_err() {
            link.waker.wake_by_ref();
        }
        Ok(())
    }

    /// Whether the queues that move hold half of the memory for large frames. The others give theirs up when it is needed.
    pub(super) fn are_backed_up(&mut self) -> bool {
        let links = self.peers.values_mut().flat_map(Peer::slots).flatten();
        self.pools.are_half_taken_by(links.map(|link| &link.queue).filter(|queue| !queue.is_stalled()))
    }

    /// Ends the connections whose queues have not moved for a while.
    pub(super) fn give_up_stalled(&mut self) {
        let slots = self.peers.values_mut().flat_map(Peer::slots);
        slots.for_each(|slot| drop(slot.take_if(|link| link.queue.is_stalled())));
    }

    /// Ends the open connections with `node`, unless they are with its process of `start`. Says whether there were any.
    pub(super) fn keep_only(&mut self, node: NodeId, start: Option<Start>) -> bool {
        // Each command of an operator's comes under a new id, and without an address.
        self.peers.retain(|id, peer| self.addresses.contains_key(id) || peer.slots().iter().any(|it| it.is_some()));
        let peer = self.peers.entry(node).or_default();
        peer.probed_at = None;
        std::mem::replace(&mut peer.start, start) != start
            && peer.slots().map(|slot| slot.take_if(|link| link.writer.is_some())).iter().any(Option::is_some)
    }

    /// Decides between the process of `node` that began at `start`, and any other that has an open connection.
    pub(super) fn welcome(&mut self, node: NodeId, start: Option<Start>) -> Welcome {
        let peer = self.peers.entry(node).or_default();
        let is_open = peer.slots().into_iter().flatten().any(|link| link.writer.is_some());
        if is_open
            && start.is_some()
            && start < peer.start
            && peer.probed_at.get_or_insert_with(Instant::now).elapsed() < UNANSWERED_MAX
        {
            if std::mem::replace(&mut peer.turned_away, start) != start {
                tracing::warn!(%node, "two processes seem to run as that node, so the earlier is turned away");
            }
            return Welcome::TurnedAway;
        }
        if self.keep_only(node, start) { Welcome::Successor } else { Welcome::Alone }
    }

    /// The process of `node` that has the connections has answered a probe.
    pub(super) fn note_answer(&mut self, node: NodeId) {
        self.peers.entry(node).or_default().probed_at = None;
    }

    /// Takes a connection that `node` made, with the task that `carry` starts. Says whether it ended an older one.
    pub(super) fn accept(&mut self, node: NodeId, carry: impl FnOnce(LinkId) -> AbortHandle) -> bool {
        self.link_count += 1;
        let id = LinkId { node, number: self.link_count };
        let peer = self.peers.entry(node).or_default();
        let is_stale = |link: &mut Box<Link>| link.writer.as_ref().is_some_and(|(_, at)| at.elapsed() > CROSSING_MAX);
        let ended = [peer.dialled.take_if(is_stale), peer.accepted.replace(Link::new(id, carry(id)))];
        ended.iter().any(Option::is_some)
    }

    /// Starts writing, on behalf of the task of `waker`. The flag says when to call [`Peers::poll_failure`], and is set at first.
    pub(super) fn open(
        &mut self,
        id: LinkId,
        writer: Writer,
        socket: RawFd,
        watched: Option<Watched>,
        waker: Waker,
    ) -> Arc<AtomicBool> {
        let Some(Some(link)) = self.slot(id) else { return Arc::default() };
        (link.writer, link.watched, link.waker) = (Some((writer, Instant::now())), watched, waker);
        link.counts = Some(Counts::new(socket));
        link.needs_help.clone()
    }

    /// [Looks](Counts::look) at the connection to each node.
    pub(super) fn losses(&mut self) -> impl Iterator<Item = (NodeId, (u32, u32))> {
        let look = |node, peer: &mut Peer| peer.best(self.own_id < node)?.counts.as_mut()?.look();
        self.peers.iter_mut().filter_map(move |(&node, peer)| Some((node, look(node, peer)?)))
    }

    /// Keeps a connection's queue moving, until a write fails.
    pub(super) fn poll_failure(&mut self, id: LinkId, context: &mut Context<'_>) -> Poll<io::Error> {
        let Some(Some(link)) = self.slot(id) else { return Poll::Pending };
        link.waker.clone_from(context.waker());
        link.write().map_or_else(Poll::Ready, |()| Poll::Pending)
    }

    pub(super) fn close(&mut self, id: LinkId) {
        self.slot(id).map(Option::take);
        self.peers.entry(id.node).or_default().failed_at = Some(Instant::now());
    }

    fn slot(&mut self, id: LinkId) -> Option<&mut Option<Box<Link>>> {
        let mut slots = self.peers.get_mut(&id.node)?.slots().into_iter();
        slots.find(|slot| slot.as_ref().is_some_and(|link| link.number == id.number))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guest_is_forgotten_once_it_has_no_connection_and_a_member_is_not() {
        let mut peers = Peers::new(NodeId(0), Pools::new(1 << 20));
        peers.learn(NodeId(1), "member:7400");
        (1..1_000).for_each(|node| assert!(peers.welcome(NodeId(node), None) == Welcome::Alone));
        assert!(peers.peers.len() == 2 && peers.peers.contains_key(&NodeId(1)));
    }
}
