//! The places at which a stream must be opened anew, on a server before PostgreSQL 15.
//!
//! Such a server decides at a table's first change whether to send it, and as which table's. It keeps to that for as long as the
//! stream lasts, even if the table is attached or detached. So no stream may reach across such a move.
//!
//! The catalogue names the transaction that attached a partition, unless that was in a savepoint, and these servers send every
//! transaction, even an empty one. Of other moves it is only known that they are past. If one of those has misled the server by
//! then, the next [census](super::tally) shows it.

use anyhow::Result;
use pgwire_replication::ReplicationEvent;
use tokio_postgres::Client;

use super::table::{TREE, Table};

/// The partitions of the table `$1`, the transactions that attached them, and a place in the WAL after those.
/// There is no row unless the table is partitioned, and the server is that old.
///
/// One that was created as a partition has never moved. An attach would have rewritten the catalogue's row of each of its columns.
const MOVES: &str = "
    , links AS (SELECT oid, i.xmin::text::oid AS xid FROM pg_inherits i JOIN tree ON inhrelid = oid)
    , moved AS (SELECT * FROM links WHERE NOT EXISTS (
        SELECT FROM pg_attribute own JOIN pg_attribute builtin USING (attrelid)
        WHERE attrelid = links.oid AND own.attnum > 0 AND builtin.attnum = -1
            AND own.xmin = builtin.xmin AND own.cmin = builtin.cmin))
    SELECT ARRAY(SELECT oid FROM links ORDER BY oid), ARRAY(SELECT xid FROM moved ORDER BY oid),
        (pg_current_wal_insert_lsn() - '0/0')::int8
    FROM pg_class WHERE oid = $1 AND relkind = 'p' AND current_setting('server_version_num')::int < 150000";

/// Those of one stream.
pub struct Seams {
    parts: Vec<u32>,
    attachers: Vec<u32>,
    /// All moves that had been made are before this place.
    lsn: u64,
    /// The stream's last transaction, and the place of its commit, unless it has had none since it was opened.
    last: Option<(u32, u64)>,
}

impl Seams {
    /// Those that are known now, unless the table needs none.
    pub async fn find(sql: &Client, table: &Table) -> Result<Option<Self>> {
        let found = sql.query_opt(&format!("{TREE} {MOVES}"), &[&table.oid]).await?;
        Ok(found.map(|row| Self {
            parts: row.get(0),
            attachers: row.get(1),
            lsn: row.get::<_, i64>(2) as u64,
            last: None,
        }))
    }

    /// Whether no partition has come or gone since they were found.
    pub async fn are_all(&self, sql: &Client, table: &Table) -> Result<bool> {
        Ok(Self::find(sql, table).await?.is_some_and(|now| now.parts == self.parts && now.attachers == self.attachers))
    }

    /// Where to open the stream anew, in place of taking `event`. The new stream sends it again.
    pub fn before(&mut self, event: &ReplicationEvent) -> Option<u64> {
        let &ReplicationEvent::Begin { xid, final_lsn, .. } = event else { return None };
        let lsn = final_lsn.as_u64();
        let (last_xid, last_lsn) = self.last.replace((xid, lsn))?;
        let is_by_attacher = self.attachers.contains(&xid) || self.attachers.contains(&last_xid);
        self.last.take_if(|_| is_by_attacher || (last_lsn < self.lsn && self.lsn <= lsn)).map(|_| lsn)
    }
}
