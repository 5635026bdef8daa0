//! Applying committed entries, and turning cut points into Raft's snapshots.
//!
//! A snapshot is always the state *as of the cut*. A later one would let a follower skip entries that the state
//! machine's readers still need, and those would then be short of a replica.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::RaftSnapshotBuilder;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf};
use roundhouse_environment::Host;

use crate::applied::AppliedLog;
use crate::copy::files::Body;
use crate::copy::{LocalCopy, Point};
use crate::types::{Answer, Entry, EntryId, Payload, StoredMembers, Types, damaged};

/// Beyond this many cut points after the cut, one is forgotten. A cut there frees only through the one before it.
const CUT_POINTS_MAX: usize = 20;

pub(crate) type Raft = openraft::Raft<Types, Applier>;
pub(crate) type Snapshot = SnapshotOf<Types, Option<Body>>;

/// A snapshot at `point`. The ones that this node gives to openraft have no `state`: it is read only to be sent.
pub(crate) fn snapshot(point: Point, state: Option<Body>) -> Snapshot {
    let meta = SnapshotMetaOf::<Types> { last_log_id: Some(point.id), last_membership: point.members };
    Snapshot { meta, snapshot: state }
}

/// openraft's state machine.
pub(crate) struct Applier {
    host: Host,
    log: Arc<AppliedLog>,
    copy: Arc<LocalCopy>,
    applied: Point,
    /// The cut points whose states are kept and that the cut has not reached, oldest first.
    cut_points: VecDeque<u64>,
}

impl Applier {
    /// The state machine must be as of the cut.
    pub(super) fn new(host: &Host, log: &Arc<AppliedLog>, copy: &Arc<LocalCopy>) -> Self {
        host.learn_format(log.state.format());
        Self {
            host: host.clone(),
            log: log.clone(),
            copy: copy.clone(),
            applied: copy.cut(),
            cut_points: VecDeque::new(),
        }
    }

    async fn apply_entry(&mut self, entry: Entry) -> io::Result<Answer> {
        // The state machine outlives this copy, and may belong to the next one already.
        self.copy.check()?;
        let index = entry.log_id.index;
        let applied = match entry.payload {
            Payload::Normal(command) => Some(self.log.state.apply(index, &command.0).map_err(io::Error::other)?),
            Payload::Membership(members) => {
                self.applied.members = StoredMembers::new(Some(entry.log_id), members);
                None
            }
            Payload::Blank => None,
        };
        self.applied.id = entry.log_id;
        self.log.set(entry.log_id);
        if !applied.as_ref().is_some_and(|applied| applied.can_wait) {
            self.log.awaited.send_replace(index);
        }
        let Some(applied) = applied else { return Ok(Answer::default()) };
        self.host.learn_format(self.log.state.format());
        self.copy.name(self.log.state.history());
        if applied.is_cut_point {
            self.keep_cut_point().await?;
        }
        self.reach(applied.cut);
        Ok(applied.answer)
    }

    /// Asks for the log to be cut at the newest cut point through `cut`.
    fn reach(&mut self, cut: u64) {
        let count = self.cut_points.partition_point(|&point| point <= cut);
        if let Some(reached) = self.cut_points.drain(..count).next_back() {
            self.log.wanted_cut.send_replace(reached);
        }
    }

    async fn keep_cut_point(&mut self) -> io::Result<()> {
        self.copy.keep_cut_point(self.applied.clone(), self.log.state.clone()).await?;
        self.cut_points.push_back(self.applied.id.index);
        // The next cut is likely to be among the oldest or the newest.
        if self.cut_points.len() > CUT_POINTS_MAX
            && let Some(middle) = self.cut_points.remove(CUT_POINTS_MAX / 2)
        {
            self.copy.forget_cut_point(middle).await?;
        }
        Ok(())
    }
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = Option<Body>;
    type SnapshotBuilder = SavedCut;

    async fn applied_state(&mut self) -> io::Result<(Option<EntryId>, StoredMembers)> {
        Ok((Some(self.applied.id), self.applied.members.clone()))
    }

    async fn apply<S>(&mut self, mut hollow_entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut read_ahead = Vec::new().into_iter();
        let mut left = hollow_entries.size_hint().0 as u64;
        while let Some((Entry { log_id, .. }, responder)) = hollow_entries.try_next().await? {
            if read_ahead.as_slice().is_empty() {
                read_ahead = self.copy.read(log_id.index..log_id.index + left.max(1)).await?.into_iter();
            }
            let entry = read_ahead.next().filter(|entry| entry.log_id == log_id);
            let answer = self.apply_entry(entry.ok_or_else(|| damaged(format_args!("log entry {log_id}")))?).await?;
            if let Some(responder) = responder {
                responder.send(answer);
            }
            left = left.saturating_sub(1);
        }
        // No later leader has been heard, so it is the entry's own that has said so.
        if self.copy.vote().leader_id == self.applied.id.leader_id && self.copy.vote().committed {
            *self.log.proved.lock() = Some(self.applied.id);
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SavedCut {
        SavedCut(self.copy.cut())
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, state: Option<Body>) -> io::Result<()> {
        let (id, state) = meta.last_log_id.zip(state).ok_or_else(|| damaged("a snapshot"))?;
        self.applied = Point { id, members: meta.last_membership.clone() };
        self.cut_points.clear();
        self.copy.save_cut(self.applied.clone(), state.clone()).await?;
        self.copy.check()?;
        self.log.load(id, Some(&state)).map_err(|error| self.copy.spoil(error))?;
        self.copy.name(self.log.state.history());
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(Some(snapshot(self.copy.cut(), None)))
    }
}

/// "Builds" a snapshot that is on the disk already, which is how openraft hears of it.
pub(crate) struct SavedCut(Point);

impl RaftSnapshotBuilder<Types> for SavedCut {
    type SnapshotData = Option<Body>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        Ok(snapshot(self.0.clone(), None))
    }
}
