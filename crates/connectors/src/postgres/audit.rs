//! Letting the rows decide whether a table still agrees with its stream, once its [stamp](super::stamp) leaves a doubt.
//!
//! An audit reads the stream ahead to the present, and saves none of it. So a crash loses no evidence, and no change is applied
//! to a graph that is wrong. It can ask three things:
//!
//! - Does a [census](super::tally), less the transactions that it saw, give the position's checksum? If not, rows were rewritten,
//!   or the server is a copy that lacks some. The first audit, which comes before the snapshot, gives that checksum.
//! - Does an edge whose last change is a delete have a row? If so it had two, and the graph would lose it.
//! - Is a row that was written lately older than that change? If so, the server is a copy that has lost it.
//!
//! Weights are in no checksum, as an old row is seldom logged with its weight. If they may have been rewritten, the table is
//! copied again. That keeps every claim.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use tokio::time::sleep;
use tokio_postgres::Client;

use super::changes::{Changes, Position, START_AFRESH, Snapshot};
use super::quoted;
use super::server::{await_transactions, leave_mark};
use super::source::Reader;
use super::stamp::Doubts;
use super::table::{Row, Table};
use super::tally::{Census, Tally};
use crate::inward::{IDLE_TICK, RejectFlags};
use crate::sessions::lost;

/// How many deleted edges are looked for in one query.
const LOOKUP_MAX: usize = 50_000;

/// For the columns `$2` of the table `$1`, types that its index can compare with, and that hold all that they have ever held.
const TYPES: &str = "
    SELECT CASE WHEN typoutput::text IN ('int2out', 'int4out') THEN 'int8'
        ELSE format_type(coalesce(nullif(typbasetype, 0), atttypid), -1) END
    FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    WHERE attrelid = $1 AND attnum = ANY ($2) ORDER BY array_position($2, attnum)";

type Ends = [String; 2];

/// The edges whose last change so far is a delete, or is not the one that their row shows.
#[derive(Default)]
pub struct Gone {
    /// Only deletes that committed before this place count.
    end_lsn: u64,
    unchecked: HashSet<Ends>,
    /// Those that have a row all the same. Each must be inserted again further on.
    found: HashSet<Ends>,
    /// What [`older_rows`] found. Each must be written again further on, too.
    older: HashSet<Ends>,
}

impl Gone {
    pub fn note(&mut self, table: &Table, commit_lsn: u64, old: Option<Row>, new: Option<Row>) {
        let text = |row: &Row, end| String::from_utf8(table.text(row, end).ok()?.into()).ok();
        let ends = |row: Row| Some([text(&row, 0)?, text(&row, 1)?]);
        self.unchecked.extend(old.filter(|_| commit_lsn < self.end_lsn).and_then(ends));
        if let Some(ends) = new.and_then(ends) {
            self.unchecked.remove(&ends);
            self.found.remove(&ends);
            self.older.remove(&ends);
        }
    }
}

/// Those of `edges` that have a row, each with that row's `value`, which has 32 bits.
async fn look_up(
    sql: &Client,
    table: &Table,
    edges: impl Iterator<Item = Ends>,
    value: &str,
) -> Result<Vec<(Ends, u32)>> {
    let types = sql.query(TYPES, &[&table.oid, &&table.numbers()[..2]]).await?;
    let tests = types.iter().zip(&table.columns).zip(["src", "dst"]);
    let tests: Vec<String> = tests
        .map(|((row, column), end)| format!("t.{} = edge.{end}::{}", quoted(column), row.get::<_, &str>(0)))
        .collect();
    let query = format!(
        "SELECT edge.src, edge.dst, {value}::text::oid FROM unnest($1::text[], $2::text[]) edge (src, dst) JOIN {} t ON {}",
        table.name,
        tests.join(" AND ")
    );
    let (srcs, dsts): (Vec<String>, Vec<String>) = edges.map(Into::into).unzip();
    Ok(sql.query(&query, &[&srcs, &dsts]).await?.iter().map(|row| ([row.get(0), row.get(1)], row.get(2))).collect())
}

/// Those of the rows that were written last of which the server has a version from a transaction that began earlier.
async fn older_rows(sql: &Client, table: &Table, position: &Position) -> Result<HashSet<Ends>> {
    let texts = |ids: [u64; 2]| [0, 1].map(|end| position.signs.write(end, ids[end]));
    let written: HashMap<Ends, u32> = position.history.written.iter().map(|&(ids, xid)| (texts(ids), xid)).collect();
    if written.is_empty() {
        return Ok(HashSet::new());
    }
    let found = look_up(sql, table, written.keys().cloned(), "t.xmin").await?.into_iter();
    Ok(found.filter(|(ends, xid)| xid.wrapping_sub(written[ends]).cast_signed() < 0).map(|(ends, _)| ends).collect())
}

/// What one reading found.
struct Findings {
    /// What the position's checksum should be, if there was a census.
    sum: Option<u32>,
    /// An edge that had two rows.
    doubled: Option<Ends>,
    /// Whether a row is older than a change that was saved.
    has_older_row: bool,
    /// All that the stamp shows had committed by this place.
    lsn: u64,
}

impl Reader {
    /// Fails for good if the table has parted from its stream. Otherwise `position` gets the present stamp.
    pub(super) async fn audit(&self, sql: &Client, position: &mut Position) -> Result<()> {
        if position.sum.is_none() {
            self.take_first_sum(sql, position).await?;
        }
        let (stamp, mut doubts) = position.stamp.renewed(sql, &self.table).await?;
        // If the slot is not past the last commit, the stream itself shows whether the server has lost that.
        doubts.is_restarted &= self.check_slot(sql, position).await? > position.history.last.lsn;
        if doubts.is_restarted && self.table.has_weights() && position.history.last.micros.is_some() {
            // With no row to tell by, it may have lost a change of a weight. A grant on single columns hides their versions.
            let right = sql.query_one("SELECT has_table_privilege($1::oid, 'SELECT')", &[&self.table.oid]).await?;
            doubts.has_new_weights |= position.history.written.is_empty() || !right.get::<_, bool>(0);
        }
        if doubts != Doubts::default() {
            let name = &self.table.name;
            tracing::info!("comparing {name} with its changes");
            let is_wrong = |found: &Findings| found.has_older_row || (found.sum.is_some() && found.sum != position.sum);
            let mut found = self.read_ahead(position, doubts, false).await?;
            // A commit is streamed a moment before others see it. Waiting that out may take long, and is seldom needed.
            if is_wrong(&found) || found.doubled.is_some() {
                found = self.read_ahead(position, doubts, true).await?;
            }
            if is_wrong(&found) {
                lost!(
                    "{name} has changed in a way that was not replicated: a column was rewritten, a partition came or went, \
                     it was unlogged, or the server has gone back. {START_AFRESH}"
                );
            }
            if let Some([src, dst]) = found.doubled {
                lost!("two rows of {name} were the same edge, ({src:.40}, {dst:.40}), and one went. {START_AFRESH}");
            }
            if doubts.has_new_weights {
                tracing::info!("the weights of {name} may have been rewritten, so it will be copied again");
                position.snapshot = Snapshot::DueAt(found.lsn);
            }
        }
        position.stamp = stamp;
        Ok(())
    }

    /// It would hide what had happened to the table before it. But no row is saved yet, so the position can begin later instead.
    async fn take_first_sum(&self, sql: &Client, position: &mut Position) -> Result<()> {
        loop {
            let sum = self.read_ahead(position, Doubts { has_new_ends: true, ..Doubts::default() }, false).await?.sum;
            if position.stamp.renewed(sql, &self.table).await?.1 == Doubts::default() {
                position.sum = sum;
                return Ok(());
            }
            *position = self.beginning(sql, position.origin.clone()).await?;
        }
    }

    async fn read_ahead(&self, position: &Position, doubts: Doubts, is_patient: bool) -> Result<Findings> {
        let (sql, table) = (self.server.connect().await?, &self.table);
        sql.batch_execute("SET row_security = off; SET statement_timeout = 0").await?;
        let lsn = leave_mark(&sql).await?.by_lsn;
        if is_patient {
            await_transactions(&sql).await?;
        }
        let (mut older, mut census) = (HashSet::new(), None);
        // A copy that is yet to come puts any weight right.
        if doubts.is_restarted && !doubts.has_new_weights && !matches!(position.snapshot, Snapshot::DueAt(_)) {
            older = older_rows(&sql, table, position).await?;
        }
        while census.is_none() && (doubts.is_restarted || doubts.has_new_ends) {
            census = Census::take(&self.server.connect().await?, table, &self.slot).await?;
            if census.is_none() {
                sleep(IDLE_TICK / 10).await;
            }
        }
        let (mut stream, slot_lsn) = self.replicate(&sql, position).await?;
        let (tally, mut rejects) = (Tally::noting_commits(), RejectFlags::default().open(&self.metrics)?);
        let mut changes = Changes::new(table, &tally, position.clone(), slot_lsn);
        changes.gone = Some(Gone { end_lsn: if doubts.has_new_key { lsn } else { 0 }, older, ..Gone::default() });
        let mut end = census.as_ref().map_or(lsn, |census| census.lsn);
        loop {
            changes.take(stream.recv().await?.context("the stream ended")?, &mut rejects)?;
            let (reached, gone) = (changes.reached_lsn(), changes.gone.as_mut().expect("it was set above"));
            if gone.unchecked.len() >= LOOKUP_MAX || (reached >= lsn && !gone.unchecked.is_empty()) {
                let found = look_up(&sql, table, gone.unchecked.drain(), "0").await?;
                gone.found.extend(found.into_iter().map(|(ends, _)| ends));
                // The rows that it found had committed by then.
                end = leave_mark(&sql).await?.by_lsn;
            }
            if reached >= end {
                let sum = census.map(|census| tally.sum_before(&census));
                return Ok(Findings {
                    sum,
                    doubled: gone.found.drain().next(),
                    has_older_row: !gone.older.is_empty(),
                    lsn,
                });
            }
        }
    }
}
