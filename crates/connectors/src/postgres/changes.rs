//! From the messages of logical replication to requests. Nothing here waits for anything but the file of rejects.
//!
//! A transaction that fits one request is never split, so no result shows half of it. A larger one is, and its parts' positions
//! count its changes. Postgres sends a transaction again from its start, and always in the same order.

use std::collections::VecDeque;
use std::mem::take;

use anyhow::Result;
use pg_walstream::protocol::{LogicalReplicationMessage as Message, LogicalReplicationParser, TupleData};
use pgwire_replication::{Lsn, ReplicationEvent};
use roundhouse_client::{Body, Op, Update};
use serde::{Deserialize, Serialize};

use super::table::{Row, Table};
use crate::inward::Rejects;
use crate::sessions::fatal;

/// What to do once a graph can no longer be brought up to date.
pub const START_AFRESH: &str = "Drop the graph and create it again, and this connector will take a new snapshot";

/// How far a table has been read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Which database system, and which table of it. In any other, the rest would mean nothing.
    pub system: String,
    pub table: u32,
    pub snapshot: Snapshot,
    /// Every transaction that committed before this place in the WAL is saved, or left to the snapshot.
    pub lsn: u64,
    /// For a transaction of which a part is saved: the place of its commit, and how many changes that part has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part: Option<(u64, u64)>,
}

/// How far the snapshot has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Snapshot {
    /// The rows up to the one with these ends are saved.
    After(Option<[String; 2]>),
    Done,
}

/// One request: updates, and the position after them.
pub type Request = (Vec<Update>, Position);

pub struct Changes<'a> {
    table: &'a Table,
    parser: LogicalReplicationParser,
    /// Where the table's chosen columns are in its rows.
    places: Vec<usize>,
    /// Requests that are full.
    pub ready: VecDeque<Request>,
    /// The updates of whole transactions since those, and the position after them.
    committed: Vec<Update>,
    position: Position,
    open: Option<Transaction>,
}

struct Transaction {
    commit_lsn: u64,
    change_count: u64,
    updates: Vec<Update>,
}

impl<'a> Changes<'a> {
    pub fn new(table: &'a Table, position: Position) -> Self {
        let parser = LogicalReplicationParser::with_protocol_version(1);
        Self { table, parser, places: Vec::new(), ready: VecDeque::new(), committed: Vec::new(), position, open: None }
    }

    pub fn has_committed(&self) -> bool {
        !self.committed.is_empty()
    }

    /// Makes a request of the transactions that have ended, even if there are none.
    pub fn flush(&mut self) {
        self.ready.push_back((take(&mut self.committed), self.position.clone()));
    }

    pub fn take(&mut self, event: ReplicationEvent, rejects: &mut Rejects) -> Result<()> {
        match event {
            ReplicationEvent::Begin { final_lsn, .. } => {
                self.open = Some(Transaction { commit_lsn: final_lsn.as_u64(), change_count: 0, updates: Vec::new() });
            }
            ReplicationEvent::XLogData { data, .. } => {
                let message = self.parser.parse_wal_message_bytes(data)?.message;
                self.take_message(message, rejects)?;
            }
            ReplicationEvent::Commit { end_lsn, .. } => {
                let updates = self.open.take().map_or(Vec::new(), |open| open.updates);
                if self.committed.len() + updates.len() > Body::UPDATES_MAX {
                    self.flush();
                }
                self.committed.extend(updates);
                self.reach(end_lsn);
            }
            // All that committed before has been sent. So the slot advances while only other tables change.
            ReplicationEvent::KeepAlive { wal_end, .. } if self.open.is_none() => self.reach(wal_end),
            _ => {}
        }
        Ok(())
    }

    fn reach(&mut self, lsn: Lsn) {
        self.position.lsn = self.position.lsn.max(lsn.as_u64());
        self.position.part.take_if(|&mut (commit_lsn, _)| commit_lsn < lsn.as_u64());
    }

    fn take_message(&mut self, message: Message, rejects: &mut Rejects) -> Result<()> {
        let Table { oid, name, columns: chosen, .. } = self.table;
        match message {
            Message::Relation { relation_id, columns, replica_identity, .. } if relation_id == *oid => {
                self.places.clear();
                for (index, wanted) in chosen.iter().enumerate() {
                    let Some(place) = columns.iter().position(|column| *column.name == **wanted) else {
                        fatal!("the changes to {name} no longer have the column {wanted}. {START_AFRESH}");
                    };
                    if index < 2 && !columns[place].is_key() && replica_identity != b'f' {
                        fatal!("{wanted} has left the replica identity of {name}. {START_AFRESH}");
                    }
                    self.places.push(place);
                }
                Ok(())
            }
            Message::Insert { relation_id, tuple } if relation_id == *oid => self.change(None, Some(&tuple), rejects),
            Message::Update { relation_id, old_tuple, new_tuple, .. } if relation_id == *oid => {
                // The old row is left out if its key, which has both ends, did not change.
                self.change(old_tuple.as_ref().or(Some(&new_tuple)), Some(&new_tuple), rejects)
            }
            Message::Delete { relation_id, old_tuple, .. } if relation_id == *oid => {
                self.change(Some(&old_tuple), None, rejects)
            }
            Message::Truncate { relation_ids, .. } if relation_ids.contains(oid) => {
                fatal!("{name} was truncated, which does not say which edges went. {START_AFRESH}")
            }
            _ => Ok(()),
        }
    }

    fn change(&mut self, old: Option<&TupleData>, new: Option<&TupleData>, rejects: &mut Rejects) -> Result<()> {
        let Some(open) = &mut self.open else { anyhow::bail!("Postgres sent a change outside a transaction") };
        open.change_count += 1;
        let (commit_lsn, count) = (open.commit_lsn, open.change_count);
        if self.position.part.is_some_and(|(lsn, saved_count)| lsn == commit_lsn && count <= saved_count) {
            return Ok(());
        }
        // A row with bad ends never had an edge, and was reported when it came.
        let delete = old.and_then(|old| self.table.update(Op::Delete, &row(&self.places, old)).ok());
        let mut insert = None;
        if let Some(new) = new.map(|new| row(&self.places, new)) {
            match self.table.update(Op::Insert, &new) {
                Ok(update) => insert = Some(update),
                Err(why) => {
                    let place = format!("change {count} of the transaction at {}", Lsn::from_u64(commit_lsn));
                    rejects.reject(&place, &why, self.table.describe(&new))?;
                }
            }
        }
        // An edge that stays is not deleted on the way, since that would end its claim.
        let stays = |delete: &Update| insert.is_some_and(|insert| (insert.src, insert.dst) == (delete.src, delete.dst));
        open.updates.extend(delete.filter(|delete| !stays(delete)).into_iter().chain(insert));
        if open.updates.len() + 2 > Body::UPDATES_MAX {
            let part = take(&mut open.updates);
            if self.has_committed() {
                self.flush();
            }
            self.position.part = Some((commit_lsn, count));
            self.ready.push_back((part, self.position.clone()));
        }
        Ok(())
    }
}

fn row<'t>(places: &[usize], tuple: &'t TupleData) -> Row<'t> {
    std::array::from_fn(|index| {
        let column = tuple.columns.get(*places.get(index)?)?;
        column.is_text().then(|| column.as_bytes())
    })
}

#[cfg(test)]
mod tests;
