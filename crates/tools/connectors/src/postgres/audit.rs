//! Letting the rows decide whether a table still agrees with its stream, once its [stamp](super::stamp) leaves a doubt.
//!
//! An audit reads the stream ahead to the present, and saves none of it. So a crash loses no evidence, and no change is applied
//! to a graph that is wrong. It can ask these things:
//!
//! - Does a [census](super::tally), less the transactions that it saw, give the position's checksum? If not, rows were rewritten,
//!   or the server is a copy that lacks some. The first audit, which comes before the snapshot, gives that checksum.
//! - Does an edge whose last change is a delete have a row? If so it had two, and the graph would lose it.
//! - Does one whose last change is an insert lack a row? If so, that change was made while the table had other rows.
//! - Has its row another weight than that insert? If so, the weight's column had traded names with another.
//! - Had a change its columns in other places than the table has? If so, they may have traded names, and it was of another row.
//! - Does the server lack the position's [seal](super::seal), and is a row that was written lately older than that change? If so,
//!   the server is a copy that has lost it.
//! - Is a row newer than the saved changes, and not in the stream? If so, its weight may have changed before the slot was made.
//!
//! Weights are in no checksum, as an old row is seldom logged with its weight. If they may have been rewritten, the table is
//! copied again. That keeps every claim. But it splits transactions, and brings back edges that clients have deleted, so
//! nothing that leaves the weights as they are may lead to it, if the rows can tell.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;
use tokio_postgres::Client;

use super::changes::{Changes, Position, START_AFRESH, Snapshot};
use super::history::History;
use super::policies::{in_one_transaction, with_all_rows};
use super::quoted;
use super::seams::Seams;
use super::server::{leave_mark, wal_end};
use super::source::Reader;
use super::stamp::{Doubts, filled_parts};
use super::table::{Row, TREE, Table};
use super::tally::{Census, Tally};
use crate::inward::{IDLE_TICK, RejectFlags};
use crate::sessions::lost;

/// How many edges are looked for in one query.
const LOOKUP_MAX: usize = 50_000;

/// For the columns `$2` of the table `$1`, types that its index can compare with, and that hold all that they have ever held.
const TYPES: &str = "
    WITH RECURSIVE bases (attnum, oid) AS (SELECT attnum, atttypid FROM pg_attribute WHERE attrelid = $1 AND attnum = ANY ($2)
        UNION ALL SELECT attnum, typbasetype FROM bases JOIN pg_type USING (oid))
    SELECT CASE WHEN typoutput::text IN ('int2out', 'int4out') THEN 'int8' ELSE format_type(oid, -1) END
    FROM bases JOIN pg_type USING (oid) WHERE typbasetype = 0 ORDER BY array_position($2, attnum)";

/// Where the columns `$2` of the table `$1` are in the rows that it streams now, unless its publication chooses the columns.
const PLACES: &str = "
    SELECT (SELECT count(*) FROM pg_attribute
        WHERE attrelid = $1 AND attnum BETWEEN 1 AND number - 1 AND NOT attisdropped AND attgenerated = '')
    FROM unnest($2::int2[]) WITH ORDINALITY columns (number, rank) ORDER BY rank";

type Ends = [String; 2];
/// As the stream writes it.
type Weight = Option<String>;

/// The edges whose rows may not be as their last change so far has left them. A later change clears an edge.
#[derive(Default)]
pub struct Suspects {
    /// The deletes and the inserts that committed before these places are looked up.
    delete_end_lsn: u64,
    insert_end_lsn: u64,
    /// The table's [`filled_parts`] from before the census.
    parts: HashMap<u32, String>,
    /// Each with the weight of the row that it should have, if it should have one.
    unchecked: HashMap<Ends, Option<Weight>>,
    /// Those for which the opposite was found.
    wrong: HashMap<Ends, bool>,
    /// Those whose row has another weight.
    misread: HashSet<Ends>,
    /// The table's [`PLACES`], if names may have been traded in a table with weights.
    places: Option<Vec<usize>>,
    /// Whether a change had others. No later change clears that, as nothing says which row has its weight.
    has_other_places: bool,
    /// One that had a row to change after its delete. No later change brings back the claim which that would end.
    twin: Option<Ends>,
    /// Those whose row is from before a change that was saved.
    older: HashSet<Ends>,
    /// Those whose row may be from no change that was saved.
    unexplained: HashSet<Ends>,
}

impl Suspects {
    /// Notes where a change had the table's columns.
    pub fn note_places(&mut self, places: &[usize]) {
        self.has_other_places |= self.places.as_ref().is_some_and(|present| present != places);
    }

    pub fn note(&mut self, table: &Table, commit_lsn: u64, old: Option<Row>, new: Option<Row>) {
        for (row, has_row, end_lsn) in [(old, false, self.delete_end_lsn), (new, true, self.insert_end_lsn)] {
            let Some((ends, weight)) = row.and_then(|row| Some((ends_of(table, &row)?, row[2]))) else { continue };
            if [self.unchecked.remove(&ends).map(|row| row.is_some()), self.wrong.remove(&ends)].contains(&Some(false))
                && !has_row
            {
                self.twin = Some(ends.clone());
            }
            self.unexplained.remove(&ends);
            self.misread.remove(&ends);
            if has_row {
                self.older.remove(&ends);
            }
            if commit_lsn < end_lsn {
                self.unchecked.insert(ends, has_row.then(|| weight.map(|text| String::from_utf8_lossy(text).into())));
            }
        }
    }

    async fn check(&mut self, sql: &Client, table: &Table) -> Result<()> {
        // The lookup's lock keeps the partitions that it has read until they have been listed.
        let reading = async {
            let found = look_up(sql, table, self.unchecked.keys().cloned(), &table.weight_as_streamed(), true).await?;
            Ok((found, filled_parts(sql, table).await?))
        };
        let (found, parts) = in_one_transaction(sql, table, reading).await?;
        // One that has just come or gone would bear out the changes of its last such move. If it then moved back, no later
        // audit would notice.
        ensure!(parts == self.parts, "the partitions or files of {} have changed during its audit", table.name);
        for (ends, weight) in self.unchecked.drain() {
            match (found.get(&ends), weight) {
                (Some(found), Some(weight)) => self.misread.extend((*found != weight).then_some(ends)),
                (None, None) => {}
                (_, weight) => drop(self.wrong.insert(ends, weight.is_some())),
            }
        }
        Ok(())
    }

    /// Compares the versions of the rows with those that were saved. It says whether that leaves too much unknown.
    async fn check_versions(&mut self, sql: &Client, table: &Table, position: &Position) -> Result<bool> {
        let History { written, newest_xid, last, .. } = &position.history;
        let is_intact = match position.seal() {
            Some(seal) => seal.is_intact(sql).await?,
            None => None,
        };
        let may_read = table.shows_versions(sql).await?;
        if let Some(seal) = position.seal().filter(|_| may_read && is_intact == Some(true)) {
            return self.note_newer(sql, table, seal.xid()).await;
        }
        let is_broken = is_intact == Some(false);
        if !table.has_weights() || last.micros.is_none() {
            return Ok(is_broken);
        }
        // With no row to tell by, it may have lost a change of a weight.
        let Some(newest_xid) = newest_xid.filter(|_| may_read && !written.is_empty()) else { return Ok(true) };
        let written: HashMap<Ends, u32> =
            written.iter().map(|(ids, xid)| (table.texts(ids, position.signs), *xid)).collect();
        // A migration that rewrites the rows gives them its own id, which may be older. A copy mends their weights in any case.
        let rewritten =
            format!("{TREE} SELECT bool_or(relfilenode NOT IN (0, oid)) IS TRUE FROM pg_class JOIN tree USING (oid)");
        let is_rewritten: bool = sql.query_one(&rewritten, &[&table.oid]).await?.get(0);
        for (ends, xid) in look_up(sql, table, written.keys().cloned(), "t.xmin", true).await? {
            let xid: u32 = xid.unwrap_or_default().parse()?;
            match xid.wrapping_sub(written[&ends]).cast_signed().cmp(&0) {
                Ordering::Less if !is_rewritten => self.older.insert(ends),
                Ordering::Equal => continue,
                _ => self.unexplained.insert(ends),
            };
        }
        Ok(self.note_newer(sql, table, newest_xid).await? || is_broken)
    }

    /// Notes the rows that are newer than the transaction `newest_xid`. It says whether they are too many.
    async fn note_newer(&mut self, sql: &Client, table: &Table, newest_xid: u32) -> Result<bool> {
        let (name, [src, dst]) = (&table.name, [0, 1].map(|end| table.as_streamed(end)));
        let query = format!(
            "SELECT {src}, {dst} FROM {name} t \
             WHERE age(xmin) BETWEEN 0 AND age('{newest_xid}'::xid)::int8 - 1 LIMIT {LOOKUP_MAX}"
        );
        let newer = sql.query(&query, &[]).await?;
        self.unexplained.extend(newer.iter().filter_map(|row| {
            let [src, dst] = [0, 1].map(|end| row.get::<_, Option<&str>>(end).map(str::as_bytes));
            ends_of(table, &[src, dst, None])
        }));
        Ok(newer.len() == LOOKUP_MAX)
    }
}

fn ends_of(table: &Table, row: &Row) -> Option<Ends> {
    let text = |end| String::from_utf8(table.text(row, end).ok()?.into()).ok();
    Some([text(0)?, text(1)?])
}

/// Those of `edges` that have a row, each with that row's `value`. Unless they are sure to `fit_types`, no index is of use.
pub async fn look_up(
    sql: &Client,
    table: &Table,
    edges: impl Iterator<Item = Ends>,
    value: &str,
    fit_types: bool,
) -> Result<HashMap<Ends, Option<String>>> {
    let types = sql.query(TYPES, &[&table.oid, &&table.numbers()[..2]]).await?;
    let tests = types.iter().zip(&table.columns).zip(["src", "dst"]);
    let tests: Vec<String> = tests
        .map(|((row, column), end)| match (quoted(column), row.get::<_, &str>(0)) {
            (column, kind) if fit_types || ["text", "character varying", "bpchar"].contains(&kind) => {
                format!("t.{column} = edge.{end}::{kind}")
            }
            (column, _) => format!("concat(t.{column}) = edge.{end}"),
        })
        .collect();
    // A type's `=` may hold for other spellings too, which are other ids.
    let [src, dst] = [0, 1].map(|end| table.as_id(end));
    let query = format!(
        "SELECT edge.src, edge.dst, {value}::text FROM unnest($1::text[], $2::text[]) edge (src, dst) JOIN {} t ON {} \
         WHERE ({src} = edge.src AND {dst} = edge.dst) IS TRUE",
        table.name,
        tests.join(" AND ")
    );
    let (srcs, dsts): (Vec<String>, Vec<String>) = edges.map(Into::into).unzip();
    Ok(sql.query(&query, &[&srcs, &dsts]).await?.iter().map(|row| ([row.get(0), row.get(1)], row.get(2))).collect())
}

/// What one reading found.
struct Findings {
    /// What the position's checksum should be, if there was a census.
    sum: Option<u32>,
    /// An edge that has a row though it was deleted, or the other way round.
    wrong: Option<Ends>,
    /// Whether a row is older than a change that was saved.
    has_older_row: bool,
    /// Whether the stream has, or may have, another weight for one than the table.
    has_misread_weight: bool,
    /// Whether one may have a weight that is neither saved nor in the stream.
    has_unexplained_row: bool,
    /// All that the stamp shows had committed by this place.
    lsn: u64,
}

impl Reader {
    /// Fails for good if the table has parted from its stream. Otherwise `position` gets the present stamp.
    ///
    /// It returns a place from before that stamp. The changes up to there may be saved however the table is altered later.
    /// Otherwise none would be, while it is altered more often than it can be audited.
    pub(super) async fn audit(&self, sql: &Client, position: &mut Position) -> Result<Option<u64>> {
        if position.sum.is_none() {
            self.take_first_sum(sql, position).await?;
        }
        let stamped_lsn = wal_end(sql).await?;
        // Such a one may have committed before that place, and be too late for the stamp.
        let has_alterer = !self.table.alterers(sql, &[]).await?.is_empty();
        let (stamp, mut doubts) = position.stamp.renewed(sql, &self.table).await?;
        if doubts.has_new_weights && doubts.is_of_parts {
            let rows = self.connect_for_rows().await?;
            doubts.has_new_weights = position.stamp.has_unseen_rows(&rows, &self.table).await?;
        }
        doubts.has_new_rows |= self.has_lost_part;
        doubts.has_new_weights |= self.has_lost_part && self.table.has_weights();
        if doubts.has_moved && self.table.has_weights() {
            doubts.has_new_weights |= !self.table.is_published_itself(sql, &self.publication).await?;
        }
        // If the slot is not past the last commit, the stream itself shows whether the server has lost that.
        doubts.is_restarted &= self.check_slot(sql, position).await? > position.history.last.lsn;
        if doubts != Doubts::default() {
            let name = &self.table.name;
            tracing::info!("comparing {name} with its changes");
            let is_wrong = |found: &Findings| {
                let is_other_sum = found.sum.is_some() && found.sum != position.sum;
                is_other_sum || found.has_older_row || (doubts.has_new_rows && found.wrong.is_some())
            };
            let mut found = self.read_ahead(position, doubts, false).await?;
            // A commit is streamed a moment before others see it. Waiting that out may take long, and is seldom needed.
            if is_wrong(&found) || found.wrong.is_some() || found.has_misread_weight {
                found = self.read_ahead(position, doubts, true).await?;
            }
            if is_wrong(&found) {
                lost!(
                    "{name} has changed in a way that was not replicated: a column was rewritten, a partition came or went, \
                     it was unlogged, or the server has gone back. {START_AFRESH}"
                );
            }
            if let Some([src, dst]) = found.wrong {
                lost!("two rows of {name} were the same edge, ({src:.40}, {dst:.40}), and one went. {START_AFRESH}");
            }
            if doubts.has_new_rows {
                position.audited_lsn = found.lsn;
            }
            if doubts.has_new_weights || found.has_misread_weight || found.has_unexplained_row {
                tracing::info!("the weights of {name} may have been rewritten, so it will be copied again");
                position.snapshot = Snapshot::DueAt(found.lsn);
            }
        }
        // Ends that were rewritten meanwhile may have misled the lookups. So may any move of rows, if there was no census.
        let is_misled = (doubts.has_new_rows || doubts.has_new_key) && {
            let later = stamp.renewed(sql, &self.table).await?.1;
            later.has_new_rows
                && (later.has_new_ends || !later.has_new_weights && self.table.has_weights() || !doubts.has_new_rows)
        };
        if let (Snapshot::After(last), true) = (&mut position.snapshot, stamp.order != position.stamp.order) {
            *last = None;
        }
        position.stamp = stamp;
        Ok((!is_misled && !has_alterer).then_some(stamped_lsn))
    }

    /// It would hide what had happened to the table before it. But no row is saved yet, so the position can begin later instead.
    async fn take_first_sum(&self, sql: &Client, position: &mut Position) -> Result<()> {
        loop {
            let sum = self.read_ahead(position, Doubts { has_new_ends: true, ..Doubts::default() }, false).await?.sum;
            // These two leave the sum right, and the next audit has them still.
            let doubts = position.stamp.renewed(sql, &self.table).await?.1;
            if (Doubts { has_new_ends: false, has_new_key: false, ..doubts }) == Doubts::default() {
                position.sum = sum;
                return Ok(());
            }
            *position = self.beginning(sql, position.origin.clone()).await?;
        }
    }

    async fn read_ahead(&self, position: &Position, doubts: Doubts, is_patient: bool) -> Result<Findings> {
        let (sql, table) = (self.connect_for_rows().await?, &self.table);
        let lsn = leave_mark(&sql).await?.by_lsn;
        if is_patient {
            table.await_writers(&sql).await?;
        }
        let end_if = |is_doubted| if is_doubted { lsn } else { 0 };
        let mut suspects = Suspects {
            delete_end_lsn: end_if(doubts.has_new_key || doubts.has_new_rows),
            insert_end_lsn: end_if(doubts.has_new_rows),
            ..Suspects::default()
        };
        if suspects.delete_end_lsn > 0 {
            suspects.parts = filled_parts(&sql, table).await?;
        }
        if doubts.has_new_rows && table.has_weights() {
            let places = sql.query(PLACES, &[&table.oid, &table.numbers()]).await?;
            suspects.places = Some(places.iter().map(|place| place.get::<_, i64>(0) as usize).collect());
        }
        // A copy that is yet to come puts any weight right.
        let is_copy_due = doubts.has_new_weights || matches!(position.snapshot, Snapshot::DueAt(_));
        let is_unknown = doubts.is_restarted
            && !is_copy_due
            && with_all_rows(&sql, table, suspects.check_versions(&sql, table, position)).await?;
        let mut census = None;
        while census.is_none() && (doubts.is_restarted || doubts.has_new_ends || doubts.has_new_rows) {
            census = Census::take(&sql, table, &self.slot).await?;
            if census.is_none() {
                sleep(IDLE_TICK / 10).await;
            }
        }
        sql.batch_execute("SET lock_timeout = 0").await?;
        let mut seams = Seams::find(&sql, table).await?;
        let (mut stream, slot_lsn) = self.replicate(&sql, position, position.history.last.lsn).await?;
        let (tally, mut rejects) = (Tally::noting_commits(), RejectFlags::default().open(&self.metrics)?);
        let mut changes = Changes::new(table, &tally, position.clone(), slot_lsn);
        changes.alphabet = self.alphabet(&sql).await?;
        changes.suspects = Some(suspects);
        let mut end = census.as_ref().map_or(lsn, |census| census.lsn);
        loop {
            let event = stream.recv().await?.context("the stream ended")?;
            if let Some(seam) = seams.as_mut().and_then(|seams| seams.before(&event)) {
                drop(stream);
                (stream, _) = self.replicate(&sql, position, seam).await?;
                continue;
            }
            changes.take(event, &mut rejects)?;
            let (reached, suspects) = (changes.reached_lsn(), changes.suspects.as_mut().expect("it was set above"));
            if suspects.unchecked.len() >= LOOKUP_MAX || (reached >= lsn && !suspects.unchecked.is_empty()) {
                suspects.check(&sql, table).await?;
                // What it found had committed by then.
                end = leave_mark(&sql).await?.by_lsn;
            }
            if reached >= end {
                return Ok(Findings {
                    sum: census.map(|census| tally.sum_before(&census)),
                    wrong: suspects.twin.take().or(suspects.wrong.keys().next().cloned()),
                    has_older_row: !suspects.older.is_empty(),
                    has_misread_weight: suspects.has_other_places || !suspects.misread.is_empty(),
                    has_unexplained_row: is_unknown || !suspects.unexplained.is_empty(),
                    lsn,
                });
            }
        }
    }
}
