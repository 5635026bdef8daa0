//! What the tasks of one log node share.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use roundhouse_environment::Host;
use roundhouse_model::{Generation, NodeId};
use tokio::sync::{Notify, watch};

use crate::applied::AppliedLog;
use crate::contacts::Contacts;
use crate::copy::{LocalCopy, Outline, Point, Saved};
use crate::fence::Fences;
use crate::incarnations::Incarnations;
use crate::pieces::Assembly;
use crate::raft::apply::Raft;
use crate::recovery::rule::Floor;
use crate::recovery::search::Search;
use crate::state_machine::AnyStateMachine;
use crate::types::{Members, ORIGIN, StoredMembers};
use crate::{Obstacle, Settings, Status};

pub(crate) struct Node {
    pub host: Host,
    pub settings: Settings,
    pub state: Arc<dyn AnyStateMachine>,
    /// The state and the voters before any entry.
    pub origin: Saved,
    pub life: Mutex<Life>,
    pub contacts: Mutex<Contacts>,
    pub contact_made: Notify,
    /// Tells the timer of campaigns that the leader has been [given up](crate::loyalty).
    pub loyalty_ended: Notify,
    /// Every log node that has spoken to this one. After the loss of its disk they may be all that it knows of.
    pub acquaintances: Mutex<BTreeSet<NodeId>>,
    /// The later nodes that must answer before this one believes a disk which says that it is alone.
    pub awaited: Mutex<BTreeSet<NodeId>>,
    /// The nodes that may never have started, until they answer.
    pub unstarted: Mutex<BTreeSet<NodeId>>,
    /// Whether damage has taken entries from this node's log, and none of the nodes that a forced recovery waits for
    /// has them.
    pub is_beyond_mending: Mutex<bool>,
    /// Why its latest sweep could not end.
    pub obstacle: Mutex<Option<Obstacle>>,
    /// The silent members that an operator has called lost since it last recovered.
    pub given_up: Mutex<BTreeSet<NodeId>>,
    pub fences: Fences,
    pub incarnations: Incarnations,
    /// What the nodes that no log names have said to a forced recovery.
    pub search: Mutex<Search>,
    /// What has come of a leader's cut.
    pub incoming_cut: Mutex<Assembly>,
    pub applied: Arc<AppliedLog>,
    /// Held by a leader while it changes the members.
    pub changing_members: tokio::sync::Mutex<()>,
    /// Shared by the proposals that are being appended, and held alone while the lead is handed over.
    pub appending: tokio::sync::RwLock<()>,
    /// Whether it is about to stop.
    pub is_retiring: AtomicBool,
    /// Tells a node that leads alone that the group has gone on without it.
    pub rival_heard: Notify,
    /// Whether it has stopped for that reason.
    pub is_outgrown: watch::Sender<bool>,
    /// Tells a running node that its log and another's have forked.
    pub fork_met: Notify,
    pub status: watch::Sender<Status>,
    /// Has the status worked out again without delay.
    pub news: Arc<Notify>,
}

/// How far the node has come since it last opened its disk. The fields are filled in from first to last.
#[derive(Clone, Default)]
pub(crate) struct Life {
    pub copy: Option<Arc<LocalCopy>>,
    /// There once the node knows its floor. From then on it follows a leader.
    pub raft: Option<Raft>,
    /// There from then until its own log has reached it.
    pub floor: Option<Floor>,
}

impl Life {
    pub fn is_recovered(&self) -> bool {
        self.raft.is_some() && self.floor.is_none()
    }
}

/// Why a life ends.
pub(crate) enum Ending {
    /// The disk must be opened again, as it must for the mending of damage to take effect.
    Reopen,
    /// The log was of another history, and is gone.
    GivenUp,
    /// The log was a [second one](crate::outgrown), and is gone. No life follows in this process, which has acted on it.
    Outgrown,
    /// A [later process](crate::incarnations) of this node has been heard of.
    Superseded,
    Failed(io::Error),
}

impl From<io::Error> for Ending {
    fn from(error: io::Error) -> Self {
        Self::Failed(error)
    }
}

impl Node {
    pub fn new(host: Host, settings: Settings, state: Arc<dyn AnyStateMachine>) -> Self {
        let voters = Members::new_with_defaults(vec![settings.first_voters.iter().map(|voter| voter.0).collect()], []);
        let point = Point { id: ORIGIN, members: StoredMembers::new(Some(ORIGIN), voters) };
        let (origin, news) = (Saved { point, state: state.save() }, Arc::new(Notify::new()));
        Self {
            applied: Arc::new(AppliedLog::new(state.clone(), origin.state.clone(), news.clone())),
            origin,
            state,
            life: Mutex::default(),
            contacts: Mutex::new(Contacts::new(host.id())),
            contact_made: Notify::new(),
            loyalty_ended: Notify::new(),
            acquaintances: Mutex::default(),
            awaited: Mutex::new(settings.later_nodes.iter().copied().collect()),
            unstarted: Mutex::new(settings.listing.unstarted.iter().copied().collect()),
            is_beyond_mending: Mutex::default(),
            obstacle: Mutex::default(),
            given_up: Mutex::default(),
            fences: Fences::default(),
            incarnations: Incarnations::new(&host),
            search: Mutex::default(),
            incoming_cut: Mutex::default(),
            status: watch::Sender::new(Status { voters: settings.first_voters.clone(), ..Status::default() }),
            news,
            rival_heard: Notify::new(),
            fork_met: Notify::new(),
            is_outgrown: watch::Sender::new(false),
            changing_members: tokio::sync::Mutex::default(),
            is_retiring: AtomicBool::new(false),
            appending: tokio::sync::RwLock::default(),
            host,
            settings,
        }
    }

    pub fn life(&self) -> Life {
        self.life.lock().clone()
    }

    /// Whether this node, if it leads, may add an entry. It adds none after the entry that takes its vote away.
    ///
    /// Say that it did, and a follower acknowledged the entry and then lost its disk. That follower would recover by
    /// asking the voters, which no longer include this leader. So it would never hear of the entry, while the leader
    /// still counted its acknowledgement.
    pub fn may_append(&self) -> bool {
        let is_voter = |outline: &Outline| outline.members().voter_ids().any(|voter| voter == self.host.id().0);
        self.life.lock().copy.as_ref().is_some_and(|copy| copy.outline(is_voter))
    }

    /// Notes a call from `peer`, and says whether it is to be answered.
    pub fn meet(&self, peer: NodeId) -> bool {
        self.acquaintances.lock().insert(peer);
        !self.settings.listing.left.contains(&peer)
    }

    /// The generation, in which the nodes that have left count as lost too.
    pub fn generation(&self) -> Generation {
        let Settings { generation, listing, .. } = &self.settings;
        Generation { lost: [&generation.lost[..], &listing.left].concat(), ..*generation }
    }

    /// Notes an answer from `peer`.
    pub fn heard(&self, peer: NodeId, is_recovered: Option<bool>) {
        self.contacts.lock().heard(peer, is_recovered);
        self.contact_made.notify_waiters();
    }
}
