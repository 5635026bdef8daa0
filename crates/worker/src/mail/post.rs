//! Which copies of its receiver a letter is posted to.
//!
//! If both twins posted to both twins, a round would cost four times the messages of a cluster without them. So a copy
//! posts to its *partner*, the receiver's copy in the same place on the board, and tells its twin that it has. Only when
//! its twin has not said the same a moment later does it post to the other copies as well. A dead, paused or slow twin
//! thus costs its receivers that moment, once, and on a slow network, where messages are few, both always post to all.
//! With three replicas it is the same: a copy stands in for both of the others if either is late.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_model::{CellId, NodeId, mix};
use roundhouse_protocol::{Letter, Post, Posted, Route, Sender, Stamp};
use tokio::sync::watch;
use tokio::time::Instant;

use super::chase::PATIENCE;
use super::plane::Plane;
use crate::handle::CopyHandle;
use crate::shared::Shared;

/// How far a twin may lag before this copy stands in for it.
pub(super) const GRACE: Duration = Duration::from_millis(25);

/// What a copy knows of its twins.
#[derive(Default)]
pub(crate) struct Twin {
    /// The last that each has posted.
    posted: watch::Sender<BTreeMap<NodeId, Stamp>>,
    /// Whether one missed its last moment. Then they are not waited for.
    is_late: AtomicBool,
    /// The last word of whichever twin is ahead, for the other's to be checked against.
    leading: Mutex<Option<Posted>>,
}

impl Twin {
    pub(crate) fn hear(&self, twin: NodeId, posted: Posted) {
        self.compare(posted);
        self.posted.send_modify(|last| _ = last.insert(twin, posted.stamp));
    }

    /// # Panics
    /// If the twins sent different letters. The cell is then not deterministic, and neither can be trusted.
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

    async fn keep_up_with(&self, twins: &[NodeId], stamp: Stamp) -> bool {
        let mut posted = self.posted.subscribe();
        tokio::time::timeout(GRACE, posted.wait_for(|posted| have_posted(posted, twins, stamp))).await.is_ok()
    }
}

fn have_posted(posted: &BTreeMap<NodeId, Stamp>, twins: &[NodeId], stamp: Stamp) -> bool {
    twins.iter().all(|twin| posted.get(twin) >= Some(&stamp))
}

/// Posts the letters of one copy of a cell or a relay.
pub(crate) struct Poster<'a> {
    shared: &'a Arc<Shared>,
    handle: &'a Arc<CopyHandle>,
    plane: Plane,
}

impl<'a> Poster<'a> {
    pub(crate) fn new(shared: &'a Arc<Shared>, handle: &'a Arc<CopyHandle>) -> Self {
        Self { shared, handle, plane: Plane::default() }
    }

    /// Posts one stamp's letters, one for each of the copy's receivers.
    pub(crate) async fn post(&mut self, letters: Vec<Letter>) {
        let Self { shared, handle, plane } = self;
        let (measure, from, stamp) = (handle.measure, handle.sender, letters[0].stamp);
        let digest = letters.iter().fold(0, |digest, letter| mix(digest ^ u64::from(letter.checksum)));
        let posted = Posted { measure, from, stamp, digest };
        handle.twin.compare(posted);
        // The others are long past a replay's letters. Another replay that wants them asks.
        if handle.twin.posted.borrow().values().any(|twin| twin.after > stamp.after.next()) {
            return;
        }

        plane.refresh(shared, handle);
        let is_twin_ahead = have_posted(&handle.twin.posted.borrow(), &plane.twins, stamp);
        let is_twin_trusted = is_twin_ahead || !handle.twin.is_late.load(Ordering::Relaxed);
        // Beyond that, it is no slower to let the receivers ask.
        let (mut withheld, deadline) = (Vec::new(), Instant::now() + PATIENCE);
        for (way, letter) in plane.ways.iter().zip(letters).filter(|(way, _)| is_wanted(handle, way.to, stamp)) {
            let post = Post(Route { measure, from, to: way.to }, letter);
            let others = way.others.iter().copied();
            let at_once = way.partners.iter().copied().chain(others.clone().filter(|_| !is_twin_trusted));
            shared.host.tell_in_turn(at_once, &post, deadline).await;
            withheld.extend(others.filter(|_| is_twin_trusted && !is_twin_ahead).map(|node| (node, post.clone())));
        }
        shared.host.tell(plane.twins.iter().copied(), &posted);
        if is_twin_ahead {
            handle.twin.is_late.store(false, Ordering::Relaxed);
        } else if plane.is_paired {
            tokio::spawn(stand_in(shared.clone(), handle.clone(), plane.twins.clone(), stamp, withheld));
        }
    }
}

fn is_wanted(handle: &CopyHandle, to: CellId, stamp: Stamp) -> bool {
    let heard = handle.inbox.heard(Sender::Cell(to));
    Sender::Cell(to) != handle.sender && heard.is_none_or(|heard| heard.after <= stamp.after.next())
}

async fn stand_in(
    shared: Arc<Shared>,
    handle: Arc<CopyHandle>,
    twins: Vec<NodeId>,
    stamp: Stamp,
    withheld: Vec<(NodeId, Post)>,
) {
    let is_late = !handle.twin.keep_up_with(&twins, stamp).await;
    handle.twin.is_late.store(is_late, Ordering::Relaxed);
    if is_late {
        let deadline = Instant::now() + PATIENCE;
        for (node, post) in withheld {
            shared.host.tell_in_turn([node], &post, deadline).await;
        }
    }
}
