//! Which copies of its receiver a message is posted to.
//!
//! Say cell A has the replicas A1 and A2, and sends to cell B, which has B1 and B2. If both posted to both, a round would cost four
//! times the messages of a cluster without replicas. So A1 posts only to its *partner* B1, and tells its *peer replica* A2 that it has.
//! If A2 has not said the same a moment later, A1 posts to B2 as well. A dead, paused or slow A2 thus costs B2 that moment, once.
//! On a slow network, where messages are few, both always post to all. With three replicas, each stands in for both others if either is late.
//!
//! On large nodes a step takes far longer than a message, and waiting for the slower replica is most of a round. So there the two
//! [*race*](super::race): the moment is only as long as A1's own messages take, and if A1 stands in it says so, and A2 posts nothing.
//!
//! A replay posts nothing that its receivers are known to be long past. That knowledge is false once a receiver has
//! restarted too, so a copy that asks for messages is posted the following ones in any case: see [`Subscribers`].

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_model::{CellId, FormatVersion, NodeId, mix};
use roundhouse_protocol::{Message, Post, Posted, Route, Sender, Stamp};
use tokio::sync::watch;
use tokio::time::Instant;

use super::plane::Plane;
use super::race::Race;
use crate::handle::CopyHandle;
use crate::shared::Shared;

/// How far a peer replica may lag before this copy stands in for it.
pub(super) const GRACE: Duration = Duration::from_millis(25);
/// Replicas race from this format on.
const RACES: FormatVersion = FormatVersion(18);
/// A node that has missed a message may be cut off from the faster replica. So for this long the slower one posts to it as well.
const MISS_MEMORY: Duration = Duration::from_secs(10);

/// What a copy knows of its replicas.
#[derive(Default)]
pub(crate) struct PeerReplica {
    /// The last that each has posted.
    posted: watch::Sender<BTreeMap<NodeId, Stamp>>,
    race: Mutex<Race>,
    /// Whether one missed its last moment. Then they are not waited for.
    is_late: AtomicBool,
    /// The last word of whichever peer replica is ahead, for the other's to be checked against.
    leading: Mutex<Option<Posted>>,
}

impl PeerReplica {
    pub(crate) fn hear(&self, peer_replica: NodeId, posted: Posted) {
        self.compare(posted);
        match posted.is_to_all {
            true => self.race.lock().hear(posted.stamp),
            false => self.posted.send_modify(|last| _ = last.insert(peer_replica, posted.stamp)),
        }
    }

    /// Whether one has posted at `stamp`, and is not so far past it that this copy is replaying.
    pub(super) fn is_just_past(&self, stamp: Stamp) -> bool {
        self.furthest().is_some_and(|furthest| furthest >= stamp && furthest.after <= stamp.after.next())
    }

    fn furthest(&self) -> Option<Stamp> {
        self.posted.borrow().values().max().copied()
    }

    /// # Panics
    /// If the replicas sent different messages. The cell is then not deterministic, and neither can be trusted.
    fn compare(&self, posted: Posted) {
        let mut leading = self.leading.lock();
        match *leading {
            Some(first) if first.stamp > posted.stamp => {}
            Some(first) if first.stamp == posted.stamp => {
                assert!(first.digest == posted.digest, "copies of {:?} disagree at {:?}", posted.from, posted.stamp);
            }
            _ => *leading = Some(posted),
        }
    }

    async fn keep_up_with(&self, twins: &[NodeId], stamp: Stamp, grace: Duration) -> bool {
        let mut posted = self.posted.subscribe();
        tokio::time::timeout(grace, posted.wait_for(|posted| have_posted(posted, twins, stamp))).await.is_ok()
    }
}

fn have_posted(posted: &BTreeMap<NodeId, Stamp>, twins: &[NodeId], stamp: Stamp) -> bool {
    twins.iter().all(|peer_replica| posted.get(peer_replica) >= Some(&stamp))
}

/// The copies of its receivers that have asked a cell for messages, each with the stamps that are posted to it in any case.
///
/// Say A replays jobs 1 to 50, and has heard B at 50. Then B restarts. If A went on posting nothing, B would wait out
/// its patience in every round, and 250 rounds would take 37 s on idle cores.
#[derive(Default)]
pub(crate) struct Subscribers {
    stamps: Mutex<BTreeMap<(CellId, NodeId), RangeInclusive<Stamp>>>,
    /// When each node last asked for a message that this copy had already.
    misses: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Subscribers {
    pub(crate) fn note_miss(&self, node: NodeId) {
        self.misses.lock().insert(node, Instant::now());
    }
}

impl CopyHandle {
    /// Notes that the copy of `to` on `node` wants the messages from `start` on.
    ///
    /// That lasts until this copy has passed all that it has heard of so far. From there on it holds nothing back.
    pub(crate) fn subscribe(&self, to: CellId, node: NodeId, start: Stamp) {
        // A relay replays far faster than a cell, and its pages would overflow the mailbox.
        let Sender::Cell(_) = self.sender else { return };
        if let Some(end) = self.peer_replica.furthest().max(self.inbox.heard(Sender::Cell(to))) {
            self.subscribers.stamps.lock().insert((to, node), start..=end);
        }
    }
}

/// Posts the messages of one copy of a cell or a relay.
pub(crate) struct Poster<'a> {
    shared: &'a Arc<Shared>,
    handle: &'a Arc<CopyHandle>,
    plane: Plane,
}

impl<'a> Poster<'a> {
    pub(crate) fn new(shared: &'a Arc<Shared>, handle: &'a Arc<CopyHandle>) -> Self {
        Self { shared, handle, plane: Plane::default() }
    }

    /// Posts one stamp's messages, one for each of the copy's receivers.
    pub(crate) fn post(&mut self, messages: Vec<Message>) {
        let Self { shared, handle, plane } = self;
        let (measure, from, stamp) = (handle.measure, handle.sender, messages[0].stamp);
        let digest = messages.iter().fold(0, |digest, message| mix(digest ^ u64::from(message.checksum)));
        let posted = Posted { measure, from, stamp, digest, is_to_all: false };
        handle.peer_replica.compare(posted);
        let is_long_past = |other: Option<Stamp>| other.is_some_and(|other| other.after > stamp.after.next());
        let is_replay = is_long_past(handle.peer_replica.furthest());
        let mut subscribers = handle.subscribers.stamps.lock();
        subscribers.retain(|_, stamps| stamp <= *stamps.end());
        let mut misses = handle.subscribers.misses.lock();
        misses.retain(|_, at| at.elapsed() < MISS_MEMORY);

        plane.refresh(shared, handle);
        let is_covered = handle.peer_replica.race.lock().is_covered(stamp);
        let bytes = messages.iter().map(|message| message.body.len()).sum();
        let is_peer_replica_ahead = have_posted(&handle.peer_replica.posted.borrow(), &plane.twins, stamp);
        let is_peer_replica_trusted = is_peer_replica_ahead || !handle.peer_replica.is_late.load(Ordering::Relaxed);
        let mut withheld = Vec::new();
        for (way, message) in plane.ways.iter().zip(messages).filter(|(way, _)| Sender::Cell(way.to) != from) {
            let post = Post(Route { measure, from, to: way.to }, message);
            let is_wanted = !is_replay && !is_long_past(handle.inbox.heard(Sender::Cell(way.to)));
            let has_asked = |node| subscribers.get(&(way.to, node)).is_some_and(|stamps| stamps.contains(&stamp));
            let is_due = |node, is_usual| {
                has_asked(node) || (is_wanted && if is_covered { misses.contains_key(&node) } else { is_usual })
            };
            let partners = way.partners.iter().filter(|&&node| is_due(node, true));
            let others = way.others.iter().filter(|&&node| is_due(node, !is_peer_replica_trusted));
            let mut nodes = partners.chain(others).copied().peekable();
            if nodes.peek().is_some() {
                shared.host.tell(nodes, &post);
            }
            if is_wanted && is_peer_replica_trusted && !is_peer_replica_ahead {
                withheld.extend(way.others.iter().map(|&node| (node, post.clone())));
            }
        }
        if is_replay {
            return;
        }
        shared.host.tell(plane.twins.iter().copied(), &posted);
        if is_peer_replica_ahead {
            handle.peer_replica.is_late.store(false, Ordering::Relaxed);
        } else if plane.is_paired && !is_covered {
            let grace = (plane.races && shared.host.format() >= RACES).then(|| match is_peer_replica_trusted {
                true => handle.peer_replica.race.lock().grace(bytes),
                false => Duration::ZERO,
            });
            tokio::spawn(stand_in(shared.clone(), handle.clone(), plane.twins.clone(), posted, grace, withheld));
        }
    }
}

/// Posts what was `withheld`, unless all `twins` post their part in time. Only replicas that race have a `grace` of their own.
async fn stand_in(
    shared: Arc<Shared>,
    handle: Arc<CopyHandle>,
    twins: Vec<NodeId>,
    posted: Posted,
    grace: Option<Duration>,
    withheld: Vec<(NodeId, Post)>,
) {
    let (peer_replica, stamp) = (&handle.peer_replica, posted.stamp);
    let mut is_late = !peer_replica.keep_up_with(&twins, stamp, grace.unwrap_or(GRACE)).await;
    if is_late {
        withheld.into_iter().for_each(|(node, post)| shared.host.tell([node], &post));
        if let Some(grace) = grace {
            peer_replica.race.lock().stand_in(stamp);
            shared.host.tell(twins.iter().copied(), &Posted { is_to_all: true, ..posted });
            is_late = !peer_replica.keep_up_with(&twins, stamp, GRACE - grace).await;
        }
    }
    peer_replica.is_late.store(is_late, Ordering::Relaxed);
}
