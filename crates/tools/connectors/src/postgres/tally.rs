//! Noticing rows that come or go with a whole partition.
//!
//! The stream says nothing of a partition that is attached, detached, dropped or truncated. The catalogue shows that something
//! happened, but a `VACUUM FULL`, a new partition or the drop of an empty one look much the same, and do no harm. So the rows decide.
//!
//! A position has a checksum of the ends of all the table's rows, which each change in the stream keeps current. At each
//! connection, and whenever the partitions have changed, a partitioned table is summed again while the stream goes on. Once the
//! transactions that this *census* did not see are added to it, the two sums must be equal.

use std::future::pending;
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;
use sha2::{Digest, Sha256};
use tokio::time::sleep;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::changes::START_AFRESH;
use super::policies::with_all_rows;
use super::quoted;
use super::server::{ServerFlags, await_transactions, leave_mark};
use super::table::{Row, TREE, Table};
use crate::inward::IDLE_TICK;
use crate::sessions::lost;

/// It changes with the partitions of the table `$1`, and with their files. There is no row unless the table is partitioned, or is a
/// partition itself: while the publication has its parent, its own `TRUNCATE` is not sent either.
const LAYOUT: &str = "
    SELECT sum(hashtextextended(concat_ws(' ', oid, relfilenode, i.xmin), 0))::text
    FROM pg_class JOIN tree USING (oid) LEFT JOIN pg_inherits i ON inhrelid = oid HAVING bool_or(relkind = 'p' OR relispartition)";

/// What the stream and the census of one session share.
#[derive(Default)]
pub struct Tally(Mutex<Pending>);

#[derive(Default)]
struct Pending {
    /// Since a census began: each transaction of the stream, and what it added to the sum.
    commits: Option<Vec<(u32, u32)>>,
    census: Option<Census>,
}

pub struct Census {
    sum: u32,
    /// It saw no transaction from this one on, nor those that were under way.
    xid_end: u32,
    xids_under_way: Vec<u32>,
    /// All that it saw had committed by this place.
    pub lsn: u64,
}

/// What a row adds to the sum.
pub fn term(row: &Row) -> u32 {
    let [src, dst, _] = row.map(Option::unwrap_or_default);
    let hash = Sha256::new().chain_update(src).chain_update(",").chain_update(dst).finalize();
    u32::from_be_bytes([hash[0], hash[1], hash[2], hash[3]])
}

impl Tally {
    /// One for [`Tally::sum_before`].
    pub fn noting_commits() -> Self {
        Self(Mutex::new(Pending { commits: Some(Vec::new()), census: None }))
    }

    /// What the sum was where the stream began, if the table has had only the stream's changes between there and `census`.
    pub fn sum_before(&self, census: &Census) -> u32 {
        let commits = self.lock().commits.take().into_iter().flatten();
        commits.filter(|&(xid, _)| census.has_seen(xid)).fold(census.sum, |sum, (_, terms)| sum.wrapping_sub(terms))
    }

    fn lock(&self) -> MutexGuard<'_, Pending> {
        self.0.lock().expect("nobody panics with it")
    }

    /// Whether a census has begun, and has not been compared yet.
    pub fn is_counting(&self) -> bool {
        self.lock().commits.is_some()
    }

    /// Adds a transaction's terms to `sum`.
    pub fn commit(&self, sum: &mut Option<u32>, xid: u32, terms: u32) {
        *sum = sum.map(|sum| sum.wrapping_add(terms));
        if let Some(commits) = self.lock().commits.as_mut().filter(|_| terms != 0) {
            commits.push((xid, terms));
        }
    }

    /// Compares the `sum` of a stream that has got to `lsn` with the census, if one is due.
    pub fn reach(&self, sum: Option<u32>, lsn: u64, table: &str) -> Result<()> {
        let mut pending = self.lock();
        let Some(census) = pending.census.take_if(|census| census.lsn <= lsn) else { return Ok(()) };
        let unseen = pending.commits.take().into_iter().flatten().filter(|&(xid, _)| !census.has_seen(xid));
        let found = unseen.fold(census.sum, |found, (_, terms)| found.wrapping_add(terms));
        if sum != Some(found) {
            lost!(
                "{table} has gained or lost rows that were not replicated, as by a partition that was attached, detached, \
                 dropped or truncated. {START_AFRESH}"
            );
        }
        tracing::info!("the rows of the partitions of {table} are accounted for");
        Ok(())
    }

    /// Takes each census that is needed, until something fails.
    pub async fn keep(&self, server: &ServerFlags, control: &Client, table: &Table, slot: &str) -> Result<()> {
        let (query, mut counted) = (format!("{TREE} {LAYOUT}"), None);
        loop {
            let Some(row) = control.query_opt(&query, &[&table.oid]).await? else { return pending().await };
            let layout: Option<String> = row.get(0);
            if layout != counted && !self.is_counting() {
                self.lock().commits = Some(Vec::new());
                // A commit is streamed a moment before others see it. The census must see those that were not noted.
                await_transactions(control).await?;
                match Census::take(&server.connect_as_feed().await?, table, slot).await? {
                    Some(census) => {
                        (self.lock().census, counted) = (Some(census), layout);
                        // An idle stream may be past the census already, and would not look at it.
                        leave_mark(control).await?;
                    }
                    None => self.lock().commits = None,
                }
            }
            sleep(IDLE_TICK).await;
        }
    }
}

impl Census {
    fn has_seen(&self, xid: u32) -> bool {
        xid.wrapping_sub(self.xid_end).cast_signed() < 0 && !self.xids_under_way.contains(&xid)
    }

    /// It gives way to whoever has locked a partition, and to a census that an earlier session has left running.
    pub async fn take(sql: &Client, table: &Table, slot: &str) -> Result<Option<Self>> {
        sql.batch_execute("SET lock_timeout = '100ms'").await?;
        // Unlike a cast, `concat` writes a value as the stream does.
        let ends = format!("concat({}, ',', {})", quoted(&table.columns[0]), quoted(&table.columns[1]));
        let term = format!("('x' || left(encode(sha256(convert_to({ends}, 'UTF8')), 'hex'), 8))::bit(32)::int8");
        let query = format!(
            "SELECT (SELECT (coalesce(sum({term}), 0) % 4294967296)::int8 FROM {}), txid_snapshot_xmax(seen), \
                ARRAY(SELECT txid_snapshot_xip(seen)) \
             FROM txid_current_snapshot() seen WHERE pg_try_advisory_xact_lock(hashtext('roundhouse census'), hashtext($1))",
            table.name
        );
        let found = match with_all_rows(sql, table, async { Ok(sql.query_opt(&query, &[&slot]).await?) }).await {
            Err(error)
                if error.downcast_ref().and_then(tokio_postgres::Error::code)
                    == Some(&SqlState::LOCK_NOT_AVAILABLE) =>
            {
                None
            }
            found => found?,
        };
        let Some(row) = found else { return Ok(None) };
        Ok(Some(Self {
            sum: row.get::<_, i64>(0) as u32,
            xid_end: row.get::<_, i64>(1) as u32,
            xids_under_way: row.get::<_, Vec<i64>>(2).into_iter().map(|xid| xid as u32).collect(),
            lsn: leave_mark(sql).await?.by_lsn,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_census_is_completed_by_just_the_transactions_that_it_did_not_see() {
        // The ids wrap around between the second transaction and the third.
        let commits = [(u32::MAX - 1, 1), (u32::MAX, 20), (3, 300), (4, 4_000)];
        for (seen, is_right) in [(50_301, true), (50_321, false), (54_301, false), (50_300, false)] {
            let (tally, mut sum) = (Tally::default(), Some(50_000));
            let census = Census { sum: seen, xid_end: 4, xids_under_way: vec![u32::MAX], lsn: 100 };
            *tally.lock() = Pending { commits: Some(Vec::new()), census: Some(census) };
            for (xid, terms) in commits {
                tally.commit(&mut sum, xid, terms);
                tally.reach(sum, 99, "edges").unwrap();
            }
            assert_eq!(tally.reach(sum, 100, "edges").is_ok(), is_right);
        }
    }
}
