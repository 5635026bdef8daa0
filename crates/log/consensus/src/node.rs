//! What the tasks of one log node share.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use roundhouse_environment::Host;
use roundhouse_model::{Generation, NodeId};
use tokio::sync::{Notify, watch};

use crate::contacts::Contacts;
use crate::copy::files::Body;
use crate::copy::{LocalCopy, Outline, Point, Saved};
use crate::pieces::Assembly;
use crate::recovery::rule::Floor;
use crate::state_machine::AnyStateMachine;
use crate::types::{EntryId, Members, ORIGIN, Raft, StoredMembers, Term};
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
    /// Every log node that has spoken to this one. After the loss of its disk they may be all that it knows of.
    pub acquaintances: Mutex<BTreeSet<NodeId>>,
    /// The later nodes that must answer before this one believes a disk which says that it is alone.
    pub awaited: Mutex<BTreeSet<NodeId>>,
    /// The nodes that may never have started, until they answer.
    pub unstarted: Mutex<BTreeSet<NodeId>>,
    /// Whether it has asked all that a forced recovery waits for, and none had what damage has taken from its log.
    pub is_beyond_mending: Mutex<bool>,
    /// Why its latest sweep could not end.
    pub obstacle: Mutex<Option<Obstacle>>,
    /// What has come of a leader's cut.
    pub incoming_cut: Mutex<Assembly>,
    pub applied: watch::Sender<u64>,
    /// The term of the last entry applied.
    pub applied_term: Mutex<Term>,
    /// The cut point that the state machine has given up the entries through.
    pub wanted_cut: watch::Sender<u64>,
    /// Held by a leader while it changes the members.
    pub changing_members: tokio::sync::Mutex<()>,
    /// Shared by the proposals that are being appended, and held alone while the lead is handed over.
    pub appending: tokio::sync::RwLock<()>,
    /// Whether it is about to stop.
    pub is_retiring: AtomicBool,
    pub status: watch::Sender<Status>,
    /// Has the status worked out again without delay.
    pub news: Notify,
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

impl Node {
    pub fn new(host: Host, settings: Settings, state: Arc<dyn AnyStateMachine>) -> Self {
        let voters = Members::new_with_defaults(vec![settings.first_voters.iter().map(|voter| voter.0).collect()], []);
        let point = Point { id: ORIGIN, members: StoredMembers::new(Some(ORIGIN), voters) };
        Self {
            origin: Saved { point, state: state.save() },
            state,
            life: Mutex::default(),
            contacts: Mutex::new(Contacts::new(host.id())),
            contact_made: Notify::new(),
            acquaintances: Mutex::default(),
            awaited: Mutex::new(settings.later_nodes.iter().copied().collect()),
            unstarted: Mutex::new(settings.listing.unstarted.iter().copied().collect()),
            is_beyond_mending: Mutex::default(),
            obstacle: Mutex::default(),
            incoming_cut: Mutex::default(),
            applied: watch::Sender::new(0),
            applied_term: Mutex::new(ORIGIN.leader_id),
            wanted_cut: watch::Sender::new(0),
            status: watch::Sender::new(Status { voters: settings.first_voters.clone(), ..Status::default() }),
            news: Notify::new(),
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

    /// Whether this node, if it leads, may add an entry. It adds none once it has no vote, and so none after the one that
    /// removes it: a voter that recovers would not ask it, and so could forget an acknowledgement that it still counts.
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
        Generation { number: generation.number, lost: [&generation.lost[..], &listing.left].concat() }
    }

    /// Notes an answer from `peer`.
    pub fn heard(&self, peer: NodeId, is_recovered: Option<bool>) {
        self.contacts.lock().heard(peer, is_recovered);
        self.contact_made.notify_waiters();
    }

    pub fn applied_id(&self) -> EntryId {
        EntryId::new(*self.applied_term.lock(), *self.applied.borrow())
    }

    pub fn set_applied(&self, id: EntryId) {
        self.applied.send_replace(id.index);
        if std::mem::replace(&mut *self.applied_term.lock(), id.leader_id) != id.leader_id {
            self.news.notify_one();
        }
    }

    /// Puts the state that was `saved` after the entry `id` in place of the current one. The origin's has no file.
    ///
    /// It reads on the event loop, as nobody may look meanwhile. The file has just been written or checked, so it is in the page
    /// cache. After an error the state is the origin's, and the node's life must end.
    pub fn load(&self, id: EntryId, saved: Option<&Body>) -> io::Result<()> {
        let origin = &self.origin.state;
        match saved {
            Some(saved) => self.state.load(origin, &mut saved.pieces())?,
            None => self.state.load(origin, &mut std::iter::once(Ok(origin.clone())))?,
        }
        self.set_applied(id);
        Ok(())
    }
}
