//! Signs of what may have happened to a table without a trace in its stream.
//!
//! Each also has harmless causes, which the catalogue cannot tell from the others. So it only calls for an [audit](super::audit).

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tokio_postgres::Client;

use super::table::{KEYS, TREE, Table};
use crate::inward::IDLE_TICK;

/// The stamp of the table `$1`, whose ends are the columns `$2`, and whose weight is in `$3`.
///
/// Last, whether an index is being dropped. That transaction may be in the stream already, a moment before others see it.
const STAMP: &str = "
    SELECT extract(epoch FROM pg_postmaster_start_time())::text,
        (SELECT concat(sum(hashtextextended(concat(oid, ' ', relfilenode), 0))) FROM pg_class JOIN tree USING (oid)),
        concat(string_agg(xmin::text, ' ' ORDER BY attnum) FILTER (WHERE attnum = ANY ($2))),
        concat(string_agg(xmin::text, ' ') FILTER (WHERE attnum = ANY ($3))),
        ARRAY(SELECT oid FROM keys ORDER BY oid LIMIT 8),
        EXISTS (SELECT FROM keys JOIN pg_locks ON relation = oid WHERE is_touched AND mode = 'AccessExclusiveLock')
    FROM pg_attribute WHERE attrelid = $1";

/// What the catalogue said when the table was last known to agree with its stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// When the server started.
    started: String,
    /// It changes whenever the rows are written anew, be it only by `VACUUM FULL`.
    files: String,
    /// The versions of the columns' definitions.
    ends: String,
    weight: String,
    /// The indexes that keep two rows from being one edge.
    keys: Vec<u32>,
}

/// What may have happened between two stamps.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Doubts {
    /// The server may be an older copy.
    pub is_restarted: bool,
    /// `ALTER COLUMN … USING` may have given the rows other values.
    pub has_new_ends: bool,
    pub has_new_weights: bool,
    /// No one unique index was there all the time, so an edge may have had two rows.
    pub has_new_key: bool,
}

impl Stamp {
    pub async fn of(sql: &Client, table: &Table) -> Result<Self> {
        let (query, numbers) = (format!("{TREE}, {KEYS} {STAMP}"), table.numbers());
        loop {
            let row = sql.query_one(&query, &[&table.oid, &&numbers[..2], &&numbers[2..]]).await?;
            if !row.get::<_, bool>(5) {
                let [started, files, ends, weight] = std::array::from_fn(|index| row.get(index));
                return Ok(Self { started, files, ends, weight, keys: row.get(4) });
            }
            sleep(IDLE_TICK / 10).await;
        }
    }

    pub fn doubts_since(&self, earlier: &Self) -> Doubts {
        let is_rewritten = self.files != earlier.files;
        Doubts {
            is_restarted: self.started != earlier.started,
            has_new_ends: is_rewritten && self.ends != earlier.ends,
            has_new_weights: is_rewritten && self.weight != earlier.weight,
            has_new_key: !self.keys.iter().any(|key| earlier.keys.contains(key)),
        }
    }
}
