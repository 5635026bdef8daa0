//! A proof that a restarted server has not gone back, for a slot that is past the table's last commit.
//!
//! The stream cannot [show that](super::history) any more, and no checksum covers weights. But anyone may ask whether a
//! transaction has committed. So once a table with weights is idle, the connector runs some empty transactions, and rolls a random
//! few of them back. A server that has lost these has given their ids to others, which did not end in the same way.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio_postgres::{Client, SimpleQueryMessage};

/// Whatever share of its transactions another past has rolled back, it has the same outcomes once in 50,000 times at most.
const COUNT: usize = 24;
const ABORTED_COUNT: usize = 4;
/// A server forgets old outcomes, so a seal is renewed after this much WAL.
const RENEWAL_BYTES: u64 = 1 << 30;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The place of the table's last commit before it.
    commit_lsn: u64,
    /// Its transactions had ended by this place.
    end_lsn: u64,
    /// See [`Seal::horizon`].
    horizon: i64,
    committed: Vec<i64>,
    aborted: Vec<i64>,
}

impl Seal {
    /// An id that is later than those of all that has committed so far, savepoints included.
    pub async fn horizon(sql: &Client) -> Result<i64> {
        Ok(sql.query_one("SELECT txid_current()", &[]).await?.get(0))
    }

    /// A new one, for a table whose last commit is at `commit_lsn`, and before `horizon`.
    ///
    /// There is none while an older transaction may be prepared. That would outlast a restore, and its rows would not look new.
    pub async fn make(sql: &Client, commit_lsn: u64, horizon: i64) -> Result<Option<Self>> {
        let is_early = "SELECT current_setting('max_prepared_transactions')::int > 0 \
            AND txid_snapshot_xmin(txid_current_snapshot()) < $1";
        if sql.query_one(is_early, &[&horizon]).await?.get(0) {
            return Ok(None);
        }
        let mut aborts: [bool; COUNT] = std::array::from_fn(|at| at < ABORTED_COUNT);
        fastrand::shuffle(&mut aborts);
        let ending = |&is_aborted: &bool| if is_aborted { "ROLLBACK" } else { "COMMIT" };
        let script =
            String::from_iter(aborts.iter().map(|it| format!("BEGIN; SELECT txid_current(); {};", ending(it))));
        // This one's commit takes the WAL past that place.
        let script = script + "SELECT pg_current_wal_insert_lsn() - '0/0', txid_current()";
        let number = |message: &SimpleQueryMessage| match message {
            SimpleQueryMessage::Row(row) => row.get(0)?.parse::<i64>().ok(),
            _ => None,
        };
        let numbers = Vec::from_iter(sql.simple_query(&script).await?.iter().filter_map(number));
        let end_lsn = *numbers.get(COUNT).context("Postgres did not name its transactions")? as u64;
        let [committed, aborted] = [false, true]
            .map(|wanted| numbers.iter().zip(aborts).filter(|it| it.1 == wanted).map(|it| *it.0).collect());
        Ok(Some(Self { commit_lsn, end_lsn, horizon, committed, aborted }))
    }

    /// Whether it is later than the commit at `commit_lsn`, and on the disk of a server that has streamed up to `lsn`.
    pub fn covers(&self, commit_lsn: u64, lsn: u64) -> bool {
        self.commit_lsn == commit_lsn && self.end_lsn <= lsn
    }

    /// Whether a stream that has got so far needs no newer one.
    pub fn is_fresh(&self, commit_lsn: u64, lsn: u64) -> bool {
        self.commit_lsn == commit_lsn && lsn < self.end_lsn + RENEWAL_BYTES
    }

    /// A row with a later version than this is in no change that was saved.
    pub fn xid(&self) -> u32 {
        self.horizon as u32
    }

    /// Whether this server has run it. Nothing if it no longer knows.
    pub async fn is_intact(&self, sql: &Client) -> Result<Option<bool>> {
        let query = "SELECT NOT (false = ANY (array_agg(is_same))) FROM ( \
            SELECT CASE WHEN xid >= txid_snapshot_xmax(txid_current_snapshot()) THEN false \
                ELSE txid_status(xid) = CASE WHEN xid = ANY ($1) THEN 'committed' ELSE 'aborted' END END \
            FROM unnest($1::int8[] || $2::int8[]) xid) outcomes (is_same)";
        Ok(sql.query_one(query, &[&self.committed, &self.aborted]).await?.get(0))
    }
}
