//! Reading the log from the disks of stopped nodes, without changing them.
//!
//! Every record names the entry before it, and two logs that share an entry are equal up to it. So the records of all disks form
//! one tree, and a hole in one disk's log is filled from another's.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use roundhouse_environment::{Disk, is_damage};
use roundhouse_model::{FormatVersion, NodeId, Position};
use serde::de::DeserializeOwned;

use super::inspect::read_record;
use super::record::Owner;
use super::{Point, files};
use crate::messages::Sighting;
use crate::recovery::rule::generation_of;
use crate::store::Store;
use crate::types::{EntryId, Members, ORIGIN, Payload, Term, encode};
use crate::witness;

/// What one disk has of a log.
pub struct StoredLog {
    disk: Arc<dyn Disk>,
    store: Store,
    cut: Option<(EntryId, Bytes)>,
    /// Each entry that can be read, and the one before it.
    links: Vec<(EntryId, EntryId)>,
    /// Who was in the group at its cut, and at each entry that changed that.
    members: Vec<(EntryId, Members)>,
    /// The [history](crate::StateMachine::history) that it belongs to, if an entry or its term says.
    pub history: Option<u64>,
    /// Whether it still has all that it had synced.
    pub is_intact: bool,
}

impl StoredLog {
    /// Checks every record. Damage is passed over, but a read that fails is an error, as what it hides may be sound.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let cut = unless_damaged(files::read::<Point>(&*disk, files::CUT))?;
        let mut members = Vec::from_iter(cut.iter().map(|(point, _)| (point.id, point.members.membership().clone())));
        let cut = cut.map(|(point, state)| (point.id, state));
        let first_needed = cut.as_ref().map_or(0, |(id, _)| id.index) + 1;
        let store = Store::open(disk.clone(), 0, first_needed)?;
        if let Some(name) = store.unread_file(None) {
            return Err(io::Error::other(format!("a read of {name} fails")));
        }
        let promise = unless_damaged(files::read::<(Term, Owner)>(&*disk, files::TERM))?;
        let (extent, mut owner, mut links) = (store.extent(), promise.and_then(|((_, owner), _)| owner), Vec::new());
        for index in extent.held.start.min(first_needed)..extent.held.end.max(extent.synced_end) {
            if let Some(record) = unless_damaged(read_record(&*disk, &store, index))? {
                owner = record.owner.or(owner);
                links.push((record.entry.log_id, record.previous));
                if let Payload::Membership(new) = record.entry.payload {
                    members.push((record.entry.log_id, new));
                }
            }
        }
        let needed = first_needed..extent.synced_end;
        let is_intact = links.iter().map(|(id, _)| id.index).filter(|index| needed.contains(index)).eq(needed.clone())
            && extent.synced_end > 0;
        Ok(Self { disk, store, cut, links, members, history: owner.map(|(_, history)| history), is_intact })
    }

    /// What [`write_note`](crate::write_note) has left on `disk` under `name`, unless that is missing or damaged.
    pub fn note_on<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> io::Result<Option<T>> {
        Ok(unless_damaged(files::read(disk, name))?.map(|(note, _)| note))
    }

    /// The id of each entry that can be read, with a checksum of it and of the id before it.
    pub fn checksums(&self) -> io::Result<Vec<(EntryId, u32)>> {
        let checksum = |&(id, previous): &(EntryId, EntryId)| {
            let entry = read_record(&*self.disk, &self.store, id.index)?.entry;
            Ok((id, crc32fast::hash(&encode(&(previous, entry)))))
        };
        self.links.iter().map(checksum).collect()
    }

    /// Whether it and the `other` have different entries in a place where both know theirs to be committed, with no forced
    /// recovery between them. That needs no timelines. `committed_before` gives the entry that a command names as committed.
    pub fn contradicts<C: DeserializeOwned>(&self, other: &Self, committed_before: fn(C) -> u64) -> io::Result<bool> {
        let course = |log: &Self| Some((log.history?, generation_of(log.links.last().filter(|_| log.is_intact)?.0)));
        if course(self).is_none() || course(self) != course(other) {
            return Ok(false);
        }
        let (own, others) = (self.committed(committed_before)?, other.committed(committed_before)?);
        Ok(own.iter().any(|(index, checksum)| others.get(index).is_some_and(|it| it != checksum)))
    }

    /// The checksums of the entries after its cut that it proves to be committed, by their indices.
    fn committed<C: DeserializeOwned>(&self, committed_before: fn(C) -> u64) -> io::Result<BTreeMap<u64, u32>> {
        let (cut, mut proved) = (self.cut.as_ref().map_or(0, |(id, _)| id.index), 0);
        for (id, _) in self.links.iter().rev() {
            if let Some(command) = self.command(id.index)? {
                proved = committed_before(command);
                break;
            }
        }
        let checksums = self.checksums()?.into_iter().map(|(id, checksum)| (id.index, checksum));
        Ok(checksums.filter(|&(index, _)| cut < index && index <= proved).collect())
    }

    fn command<C: DeserializeOwned>(&self, index: u64) -> io::Result<Option<C>> {
        match read_record(&*self.disk, &self.store, index)?.entry.payload {
            Payload::Normal(command) => FormatVersion::decode(&command.0).map(Some).map_err(io::Error::other),
            _ => Ok(None),
        }
    }

    /// The state at its cut, if it has one.
    pub fn cut_state<S: DeserializeOwned>(&self) -> io::Result<Option<S>> {
        self.cut.as_ref().map(|(_, state)| FormatVersion::decode(state).map_err(io::Error::other)).transpose()
    }
}

fn unless_damaged<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    read.map(Some).or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })
}

/// The newest log without a hole that some disks have together. Its last entries may never have been committed.
pub struct JoinedLog {
    logs: Vec<StoredLog>,
    /// For each entry's index, its term and which of them has it.
    holders: BTreeMap<u64, (Term, usize)>,
    /// The oldest of their cuts that it goes through.
    start: EntryId,
    end: EntryId,
    /// Who was in the group at its end.
    members: Option<Members>,
}

impl JoinedLog {
    /// Joins `logs`, which must all be of one history.
    pub fn of(logs: Vec<StoredLog>) -> Self {
        let mut links = BTreeMap::new();
        for (holder, log) in logs.iter().enumerate() {
            links.extend(log.links.iter().map(|&(id, previous)| (id, (previous, holder))));
        }
        let cuts = logs.iter().filter_map(|log| Some(log.cut.as_ref()?.0)).chain([ORIGIN]);
        // For each entry that a replay can come to, where that replay starts.
        let mut starts = BTreeMap::from_iter(cuts.map(|cut| (cut, cut)));
        for (&id, (previous, _)) in &links {
            starts.extend(starts.get(previous).map(|&start| (id, start)));
        }
        let (mut last, start) = starts.pop_last().expect("the origin is among them");
        let changes = BTreeMap::from_iter(logs.iter().flat_map(|log| log.members.iter().cloned()));
        let (mut holders, end, mut members) = (BTreeMap::new(), last, changes.get(&last));
        while let Some((previous, holder)) = links.remove(&last) {
            holders.insert(last.index, (last.leader_id, holder));
            last = previous;
            members = members.or(changes.get(&last));
        }
        Self { logs, holders, start, end, members: members.cloned() }
    }

    /// The voters at its end. There are two sets while they change.
    pub fn voters(&self) -> Vec<Vec<NodeId>> {
        let sets = self.members.iter().flat_map(|members| members.get_joint_config());
        sets.map(|set| set.iter().copied().map(NodeId).collect()).collect()
    }

    /// Whether the witness that had `disk` saw more of `history` committed than this has.
    pub fn is_behind_witness(&self, disk: &dyn Disk, history: u64) -> io::Result<bool> {
        let noted = unless_damaged(files::read::<Sighting>(disk, witness::NOTE))?;
        Ok(noted.is_some_and(|(seen, _)| seen.history == history && seen.entry > self.end))
    }

    /// The last entry that it lacks before those that it has.
    pub fn cut(&self) -> u64 {
        self.holders.keys().next().map_or(self.start.index, |first| first - 1)
    }

    /// The saved state that a replay starts from, unless that is the state before any entry.
    pub fn first_state<S: DeserializeOwned>(&self) -> io::Result<Option<S>> {
        let holder = self.logs.iter().find(|log| log.cut.as_ref().is_some_and(|(id, _)| *id == self.start));
        holder.map_or(Ok(None), StoredLog::cut_state)
    }

    /// The entries after that state.
    pub fn replayed(&self) -> impl Iterator<Item = Position> {
        self.holders
            .range(self.start.index + 1..)
            .map(|(&index, (term, _))| Position { timeline: term.timeline, index })
    }

    /// The command in the entry `index`, unless that is one of Raft's own.
    pub fn command<C: DeserializeOwned>(&self, index: u64) -> io::Result<Option<C>> {
        self.logs[self.holders.get(&index).ok_or(io::ErrorKind::NotFound)?.1].command(index)
    }
}
