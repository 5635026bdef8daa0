//! From the messages of logical replication to requests. Nothing here waits for anything but the file of rejects.
//!
//! A transaction that fits one request is never split, so no result shows half of it. A larger one is, and its parts' positions
//! count its changes. Postgres sends a transaction again from its start, and always in the same order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;

use anyhow::{Context, Result};
use pg_walstream::protocol::{ColumnInfo, LogicalReplicationMessage as Message, LogicalReplicationParser, TupleData};
use pgwire_replication::{Lsn, ReplicationEvent};
use roundhouse_client::{Body, NamedUpdate, Op};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tokio_postgres::Client;

use super::audit::Suspects;
use super::history::{Commit, History, ensure_same_past};
use super::origin::Origin;
use super::raw::Alphabet;
use super::seal::Seal;
use super::stamp::{Doubts, Stamp};
use super::table::{Row, Signs, Table};
use super::tally::{Tally, term};
use crate::inward::{Groups, IDLE_TICK, Place, Rejects};
use crate::sessions::fatal;

/// What to do once a graph can no longer be brought up to date.
pub const START_AFRESH: &str = "Drop the graph and create it again, and this connector will take a new snapshot";

/// How far a table has been read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// With any other, the rest would mean nothing.
    pub origin: Origin,
    pub snapshot: Snapshot,
    /// Every transaction that committed before this place in the WAL is saved, or left to the snapshot.
    pub lsn: u64,
    /// For a transaction of which a part is saved: the place of its commit, and how many changes that part has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part: Option<(u64, u64)>,
    pub signs: Signs,
    /// The [checksum](super::tally) of the table's rows at `lsn`. No row is saved before it is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sum: Option<u32>,
    pub stamp: Stamp,
    /// An audit has looked up the edge of each change before this place, so it is no matter which partition that was of.
    #[serde(default)]
    pub audited_lsn: u64,
    pub history: History,
}

impl Position {
    /// Its seal, if that proves all of it.
    pub fn seal(&self) -> Option<&Seal> {
        self.history.seal.as_ref().filter(|seal| seal.covers(self.history.last.lsn, self.lsn))
    }

    pub fn is_copy_due(&self) -> bool {
        matches!(self.snapshot, Snapshot::DueAt(due) if due <= self.lsn) && self.part.is_none() && !self.is_overtaken()
    }
}

impl Place for Position {
    fn note_overtakers(&mut self, end: &Self) {
        self.history.expect_commit(end.history.last);
    }

    fn is_overtaken(&self) -> bool {
        self.history.ahead.is_some()
    }
}

/// How far the snapshot has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Snapshot {
    /// The rows up to the one with these ends are saved.
    After(Option<[String; 2]>),
    Done,
    /// It begins again once the stream has got to this place. The changes before that may have weights that are out of date.
    DueAt(u64),
}

/// One request: updates, and the position after them.
pub type Request = (Groups<Position>, Position);

pub struct Changes<'a> {
    table: &'a Table,
    tally: &'a Tally,
    parser: LogicalReplicationParser,
    /// It is there if the server leaves the text unconverted.
    pub alphabet: Option<Alphabet>,
    /// Where the table's chosen columns are in its rows, up to the first that is missing.
    places: Vec<usize>,
    /// Whether the last message described the table. If it is partitioned, the next describes the partition that has changed.
    is_partition_next: bool,
    /// The table, or those of its partitions, whose old rows are logged without both ends.
    lacking_ends: BTreeSet<u32>,
    /// Requests that are full.
    pub ready: VecDeque<Request>,
    /// The updates of whole transactions since those, and the position after them.
    committed: Groups<Position>,
    position: Position,
    open: Option<Transaction>,
    /// A saved commit that the server has yet to send again.
    awaited: Option<Commit>,
    /// How far the stream has got, which at first is less than the position.
    reached_lsn: u64,
    /// Where the slot was when it began.
    slot_lsn: u64,
    /// When the table's last commit came, or else the stream began.
    committed_at: Instant,
    /// Whether the position's seal is of this stream, and later than any migration, which gives the rows newer versions.
    has_sealed: bool,
    /// That of the next seal, while it waits for older transactions.
    horizon: Option<i64>,
    /// The table, and those of its partitions, that have been described since the stamp was renewed. Postgres does that
    /// before the first change that follows one to the table's definition.
    /// Each has the last transaction that it was described in.
    described: BTreeMap<u32, u32>,
    /// Until the stream gets to this place, all that it sends has been audited with the position's stamp. A request ends there.
    pub stamped_lsn: Option<u64>,
    /// The transactions that have made updates since this was last emptied.
    pub writers: BTreeSet<u32>,
    /// In an audit, the changes go here and into no request.
    pub suspects: Option<Suspects>,
}

struct Transaction {
    commit: Commit,
    xid: u32,
    change_count: u64,
    /// What it adds to [`Position::sum`].
    terms: u32,
    updates: Vec<NamedUpdate>,
    /// How many of a request's updates those count for.
    size: usize,
}

/// The row that a change replaces or deletes.
#[derive(Clone, Copy)]
enum Old<'t> {
    Logged(&'t TupleData),
    /// Postgres leaves it out if its replica identity is that of the new row, which this is.
    SameKey(&'t TupleData),
}

impl<'a> Changes<'a> {
    /// For a stream that begins at the position's last commit, or else where the slot is: at `slot_lsn`.
    pub fn new(table: &'a Table, tally: &'a Tally, position: Position, slot_lsn: u64) -> Self {
        let awaited = Some(position.history.last).filter(|last| last.micros.is_some() && last.lsn >= slot_lsn);
        let parser = LogicalReplicationParser::with_protocol_version(1);
        Self {
            table,
            tally,
            parser,
            alphabet: None,
            places: Vec::new(),
            is_partition_next: false,
            lacking_ends: BTreeSet::new(),
            ready: VecDeque::new(),
            committed: Groups::default(),
            position,
            open: None,
            awaited,
            reached_lsn: slot_lsn,
            slot_lsn,
            committed_at: Instant::now(),
            has_sealed: false,
            horizon: None,
            described: BTreeMap::new(),
            stamped_lsn: None,
            writers: BTreeSet::new(),
            suspects: None,
        }
    }

    pub fn reached_lsn(&self) -> u64 {
        self.reached_lsn
    }

    /// A request ends where this ceases to be so.
    pub fn is_behind_copy(&self) -> bool {
        self.position.history.is_behind_copy()
    }

    pub fn is_described(&self) -> bool {
        !self.described.is_empty()
    }

    /// Takes the table's present stamp over and says so, unless that calls for an audit.
    pub async fn renew_stamp(&mut self, sql: &Client) -> Result<bool> {
        let (stamp, doubts) = self.position.stamp.renewed(sql, self.table).await?;
        let is_harmless = doubts == Doubts::default();
        if is_harmless {
            if !stamp.has_files_of(&self.position.stamp) {
                (self.has_sealed, self.horizon) = (false, None);
            }
            self.position.stamp = stamp;
        }
        Ok(is_harmless)
    }

    /// A commit is streamed a moment before others see it. Until then, the catalogue would hide what it has done to the table,
    /// and a partition that it has made would seem to have gone.
    pub async fn await_alterers(&self, sql: &Client) -> Result<()> {
        let (oids, xids): (Vec<u32>, Vec<u32>) = self.described.iter().unzip();
        while self.table.alterers(sql, &oids).await?.iter().any(|xid| xids.contains(xid)) {
            sleep(IDLE_TICK / 50).await;
        }
        Ok(())
    }

    /// Whether a change since the last call was of a partition that has gone. If it came after a stamp too, it is in none.
    pub async fn has_lost_part(&mut self, sql: &Client) -> Result<bool> {
        Ok(!self.table.has_parts(sql, &Vec::from_iter(take(&mut self.described).into_keys())).await?)
    }

    pub fn has_committed(&self) -> bool {
        !self.committed.is_empty()
    }

    /// Whether the server has shown that its past is the saved one. If the slot advanced before, the proof would be gone.
    pub fn is_past_proved(&self) -> bool {
        self.awaited.is_none() && self.reached_lsn >= self.position.lsn
    }

    /// Gives the position a [seal](super::seal) if it needs one, and the table is idle.
    pub async fn seal_if_idle(&mut self, sql: &Client) -> Result<()> {
        let Position { history, lsn, .. } = &self.position;
        let is_fresh = self.has_sealed && history.seal.as_ref().is_some_and(|it| it.is_fresh(history.last.lsn, *lsn));
        if self.table.has_weights() && !is_fresh && self.is_past_proved() && self.committed_at.elapsed() >= IDLE_TICK {
            let horizon = if let Some(horizon) = self.horizon { horizon } else { Seal::horizon(sql).await? };
            match Seal::make(sql, history.last.lsn, horizon).await? {
                Some(seal) => (self.position.history.seal, self.has_sealed, self.horizon) = (Some(seal), true, None),
                None => self.horizon = Some(horizon),
            }
        }
        Ok(())
    }

    /// How far the slot may go once `saved` is. Without a seal, the last commit must come again after a restart.
    pub fn next_slot_lsn(&self, saved: &Position) -> u64 {
        let is_free = !self.table.has_weights() || saved.seal().is_some();
        if is_free { saved.lsn } else { saved.history.last.lsn.max(self.slot_lsn).min(saved.lsn) }
    }

    /// Makes a request of the transactions that have ended, even if there are none.
    pub fn flush(&mut self) {
        self.ready.push_back((take(&mut self.committed), self.position.clone()));
    }

    pub fn take(&mut self, event: ReplicationEvent, rejects: &mut Rejects) -> Result<()> {
        let was_behind_copy = self.is_behind_copy();
        match event {
            ReplicationEvent::Begin { final_lsn, xid, commit_time_micros } => {
                let commit = Commit { lsn: final_lsn.as_u64(), micros: Some(commit_time_micros) };
                ensure_same_past(self.awaited.take().is_none_or(|awaited| awaited == commit))?;
                self.pass_stamp(commit.lsn);
                self.position.history.meet_transaction(xid, commit.lsn);
                self.open = Some(Transaction { commit, xid, change_count: 0, terms: 0, updates: Vec::new(), size: 0 });
            }
            ReplicationEvent::Message { content, .. } => self.position.history.meet_mark(&content),
            ReplicationEvent::XLogData { data, .. } => {
                let data = match &self.alphabet {
                    Some(alphabet) => alphabet.convert(data).context("Postgres sent half a message")?,
                    None => data,
                };
                let message = self.parser.parse_wal_message_bytes(data)?.message;
                self.take_message(message, rejects)?;
            }
            ReplicationEvent::Commit { end_lsn, .. } => {
                if let Some(open) = self.open.take().filter(|open| open.change_count > 0) {
                    if self.committed.size() + open.size > Body::UPDATES_MAX {
                        self.flush();
                    }
                    self.note_rows(&open.updates, open.xid);
                    self.committed.push(open.updates);
                    self.position.history.commit(open.commit);
                    (self.committed_at, self.horizon) = (Instant::now(), None);
                    self.tally.commit(&mut self.position.sum, open.xid, open.terms);
                }
                self.reach(end_lsn.as_u64())?;
                if self.committed.wants_stop() {
                    self.committed.stop_at(self.position.clone());
                }
            }
            // All that committed before has been sent. So the slot advances while only other tables change.
            ReplicationEvent::KeepAlive { wal_end, .. } if self.open.is_none() => self.reach(wal_end.as_u64())?,
            _ => {}
        }
        if was_behind_copy && !self.is_behind_copy() {
            self.flush();
        }
        Ok(())
    }

    fn note_rows(&mut self, updates: &[NamedUpdate], xid: u32) {
        if self.table.has_weights() {
            self.position.history.note_rows(updates, xid);
        }
    }

    fn reach(&mut self, lsn: u64) -> Result<()> {
        ensure_same_past(self.awaited.is_none_or(|awaited| lsn <= awaited.lsn))?;
        self.reached_lsn = self.reached_lsn.max(lsn);
        self.position.lsn = self.position.lsn.max(lsn);
        self.position.part.take_if(|&mut (commit_lsn, _)| commit_lsn < lsn);
        ensure_same_past(!self.position.history.misses_any(lsn))?;
        self.tally.reach(self.position.sum, lsn, &self.table.name)?;
        self.pass_stamp(lsn);
        Ok(())
    }

    fn pass_stamp(&mut self, lsn: u64) {
        if self.stamped_lsn.take_if(|stamped_lsn| *stamped_lsn <= lsn).is_some() {
            self.flush();
        }
    }

    fn take_message(&mut self, message: Message, rejects: &mut Rejects) -> Result<()> {
        let Table { oid, name, .. } = self.table;
        let is_partition = !matches!(message, Message::Type { .. }) && take(&mut self.is_partition_next);
        match message {
            Message::Relation { relation_id, columns, replica_identity, .. } if relation_id == *oid || is_partition => {
                self.describe(relation_id, &columns, replica_identity);
                Ok(())
            }
            Message::Insert { relation_id, tuple } if relation_id == *oid => self.change(None, Some(&tuple), rejects),
            Message::Update { relation_id, old_tuple, new_tuple, .. } if relation_id == *oid => {
                let old = old_tuple.as_ref().map_or(Old::SameKey(&new_tuple), Old::Logged);
                self.change(Some(old), Some(&new_tuple), rejects)
            }
            Message::Delete { relation_id, old_tuple, .. } if relation_id == *oid => {
                self.change(Some(Old::Logged(&old_tuple)), None, rejects)
            }
            Message::Truncate { relation_ids, .. } if relation_ids.contains(oid) => {
                fatal!("{name} was truncated, which does not say which edges went. {START_AFRESH}")
            }
            // If the table has just been described, this is a change of its own, even if it is no partition any more.
            Message::Insert { .. } | Message::Update { .. } | Message::Delete { .. } if is_partition => {
                published_as_parent(name)
            }
            Message::Insert { relation_id, .. }
            | Message::Update { relation_id, .. }
            | Message::Delete { relation_id, .. } => {
                self.doubt_ancestors(&[relation_id]);
                Ok(())
            }
            Message::Truncate { relation_ids, .. } => {
                self.doubt_ancestors(&relation_ids);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// A change of an ancestor may be one of the table, or of a time when it was none. It counts as one of a lost part, so the
    /// rows decide.
    fn doubt_ancestors(&mut self, changed: &[u32]) {
        let known_lsn = self.position.lsn.max(self.position.audited_lsn);
        if let Some(open) = self.open.as_ref().filter(|open| open.commit.lsn >= known_lsn) {
            let ancestors = changed.iter().filter(|oid| self.table.ancestors.contains(oid));
            self.described.extend(ancestors.map(|&oid| (oid, open.xid)));
        }
    }

    /// Notes how the table, or one of its partitions, is logged from here on.
    fn describe(&mut self, oid: u32, columns: &[ColumnInfo], replica_identity: u8) {
        // A partition that is gone may be described again, by the last commit that was saved.
        let known_lsn = self.position.lsn.max(self.position.audited_lsn);
        let is_new = self.open.as_ref().is_none_or(|open| open.commit.lsn >= known_lsn);
        let xid = self.open.as_ref().map_or(0, |open| open.xid);
        self.described.insert(if is_new { oid } else { self.table.oid }, xid);
        let place = |wanted: &String| columns.iter().position(|column| *column.name == **wanted);
        let is_logged = |end| place(end).is_some_and(|place| replica_identity == b'f' || columns[place].is_key());
        match self.table.columns[..2].iter().all(is_logged) {
            true => self.lacking_ends.remove(&oid),
            false => self.lacking_ends.insert(oid),
        };
        if oid == self.table.oid {
            self.is_partition_next = true;
            self.places = self.table.columns.iter().map_while(place).collect();
        }
    }

    /// Fails unless an old row has its true ends.
    fn ensure_ends(&self, old: Old, place: impl Fn() -> String) -> Result<()> {
        let is_blank = || !matches!(old, Old::Logged(tuple) if !row(&self.places, tuple)[..2].contains(&None));
        // A change does not say which partition it is of, so it may be of any.
        if !self.lacking_ends.is_empty() && is_blank() {
            let name = &self.table.name;
            fatal!(
                "{} does not say which edge went, as the replica identity of {name} or of a partition lacked an end. \
                 {START_AFRESH}",
                place()
            );
        }
        Ok(())
    }

    /// The delete of an old row's edge, if it had one.
    fn delete(&mut self, old: Old, place: impl Fn() -> String, rejects: &mut Rejects) -> Result<Option<NamedUpdate>> {
        let (Old::Logged(tuple) | Old::SameKey(tuple)) = old;
        let (row, is_logged) = (row(&self.places, tuple), matches!(old, Old::Logged(_)));
        match self.table.update(Op::Delete, &row, &mut self.position.signs) {
            Ok(delete) => Ok(Some(delete)),
            // These are the row's true ends, so it never had an edge.
            Err(why) if is_logged => {
                let place = format!("the old row in {}", place());
                rejects.pass_over(&place, &why, self.table.describe(&row)).map(|()| None)
            }
            // It is reported as the new row.
            Err(_) => Ok(None),
        }
    }

    fn change(&mut self, old: Option<Old>, new: Option<&TupleData>, rejects: &mut Rejects) -> Result<()> {
        let Some(open) = &mut self.open else { anyhow::bail!("Postgres sent a change outside a transaction") };
        open.change_count += 1;
        let (commit, commit_lsn, count) = (open.commit, open.commit.lsn, open.change_count);
        if commit_lsn < self.position.lsn {
            return ensure_same_past(commit == self.position.history.last);
        }
        let gone = old.map(|(Old::Logged(tuple) | Old::SameKey(tuple))| tuple);
        let gone = gone.map(|tuple| row(&self.places, tuple));
        let come = new.map(|tuple| new_row(&self.places, tuple, gone));
        let [minus, plus] = [gone, come].map(|row| row.as_ref().map_or(0, term));
        open.terms = open.terms.wrapping_add(plus).wrapping_sub(minus);
        if self.position.part.is_some_and(|(lsn, saved_count)| lsn == commit_lsn && count <= saved_count) {
            return Ok(());
        }
        if let Some(wanted) = self.table.columns.get(self.places.len()) {
            fatal!("the changes to {} no longer have the column {wanted}. {START_AFRESH}", self.table.name);
        }
        let place = || format!("change {count} of the transaction at {}", Lsn::from_u64(commit_lsn));
        if let Some(old) = old {
            self.ensure_ends(old, place)?;
        }
        if let Some(suspects) = &mut self.suspects {
            suspects.note_places(&self.places);
            suspects.note(self.table, commit_lsn, gone, come);
            return Ok(());
        }
        if let (Some(new), Some([src, dst, None])) = (new, come)
            && is_left_out(&self.places, new, 2)
        {
            if gone.is_some_and(|gone| gone[..2] == [src, dst]) {
                return Ok(());
            }
            fatal!(
                "{} does not say the new edge's weight, as only REPLICA IDENTITY FULL would. {START_AFRESH}",
                place()
            );
        }
        let delete = old.map_or(Ok(None), |old| self.delete(old, place, rejects))?;
        let mut insert = None;
        if let Some(new) = come {
            match self.table.update(Op::Insert, &new, &mut self.position.signs) {
                Ok(update) => insert = Some(update),
                Err(why) => rejects.reject(&place(), &why, self.table.describe(&new))?,
            }
        }
        self.push(delete, insert);
        Ok(())
    }

    /// Adds one change's updates to the open transaction, and makes a request of that if it is full.
    fn push(&mut self, delete: Option<NamedUpdate>, insert: Option<NamedUpdate>) {
        // An edge that stays is not deleted on the way, since that would end its claim.
        let stays = |delete: &NamedUpdate| insert.as_ref().is_some_and(|insert| insert.ends() == delete.ends());
        let delete = delete.filter(|delete| !stays(delete));
        let open = self.open.as_mut().expect("a change is in a transaction");
        let (commit, count, xid) = (open.commit, open.change_count, open.xid);
        self.writers.insert(xid);
        open.size += NamedUpdate::size_of(delete.iter().chain(&insert));
        open.updates.extend(delete.into_iter().chain(insert));
        if open.size + 2 * self.table.size_max() > Body::UPDATES_MAX {
            let part = take(&mut open.updates);
            open.size = 0;
            if self.has_committed() {
                self.flush();
            }
            (self.position.part, self.position.history.last) = (Some((commit.lsn, count)), commit);
            self.note_rows(&part, xid);
            self.ready.push_back((Groups::of(part), self.position.clone()));
        }
    }
}

fn published_as_parent(name: &str) -> Result<()> {
    fatal!("the publication has had a parent of {name}, and has sent the changes as that one's. {START_AFRESH}")
}

/// Whether an update has left a value out, as it does if that is unchanged and stored outside its row.
fn is_left_out(places: &[usize], tuple: &TupleData, index: usize) -> bool {
    places.get(index).and_then(|&place| tuple.columns.get(place)).is_some_and(|column| column.is_unchanged())
}

fn new_row<'t>(places: &[usize], tuple: &'t TupleData, old: Option<Row<'t>>) -> Row<'t> {
    let new = row(places, tuple);
    std::array::from_fn(|index| if is_left_out(places, tuple, index) { old?[index] } else { new[index] })
}

fn row<'t>(places: &[usize], tuple: &'t TupleData) -> Row<'t> {
    std::array::from_fn(|index| {
        let column = tuple.columns.get(*places.get(index)?)?;
        column.is_text().then(|| column.as_bytes())
    })
}

#[cfg(test)]
mod tests;
