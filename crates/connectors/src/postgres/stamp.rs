//! Signs of what may have happened to a table without a trace in its stream.
//!
//! Each also has harmless causes, which the catalogue cannot tell from the others. So it only calls for an [audit](super::audit).

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tokio_postgres::Client;

use super::table::{KEYS, TREE, Table};
use crate::inward::IDLE_TICK;

/// As `parts`, the table `$1` and its partitions. The version of one changes if it is attached anew, or was unlogged for a while.
///
/// Only its file shows the latter, and that changes for other reasons too. But one that a publication names cannot be unlogged.
const PARTS: &str = "
    parts (oid, relfilenode, version) AS (SELECT oid, relfilenode, concat_ws(' ', oid, i.xmin,
            coalesce((SELECT min(oid) FROM pg_publication_rel WHERE prrelid = c.oid), relfilenode))
        FROM pg_class c JOIN tree USING (oid) LEFT JOIN pg_inherits i ON inhrelid = oid)";

/// The stamp of the table `$1`, whose ends are the columns `$2`, and whose weight is in `$3`. Then the sum of the versions of
/// the parts up to the number `$4`.
///
/// Last, whether an index is being dropped. That transaction may be in the stream already, a moment before others see it.
const STAMP: &str = "
    SELECT extract(epoch FROM pg_postmaster_start_time())::text,
        (SELECT concat(sum(hashtextextended(concat(oid, ' ', relfilenode), 0))) FROM parts),
        concat(string_agg(xmin::text, ' ' ORDER BY attnum) FILTER (WHERE attnum = ANY ($2))),
        concat(string_agg(xmin::text, ' ') FILTER (WHERE attnum = ANY ($3))),
        (SELECT concat(sum(hashtextextended(version, 0))) FROM parts), (SELECT coalesce(max(oid), 0) FROM parts),
        ARRAY(SELECT oid FROM keys ORDER BY oid LIMIT 8),
        (SELECT concat(sum(hashtextextended(version, 0))) FROM parts WHERE oid <= $4),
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
    /// The sum of the versions of its parts, and the greatest of their numbers. A new partition has a greater one.
    parts: String,
    last_part: u32,
    /// The indexes that keep two rows from being one edge.
    keys: Vec<u32>,
}

/// What may have happened between two stamps.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Doubts {
    /// The server may be an older copy.
    pub is_restarted: bool,
    /// The rows may have other values: by `ALTER COLUMN … USING`, or since a part was exchanged or was unlogged.
    pub has_new_ends: bool,
    pub has_new_weights: bool,
    /// No one unique index was there all the time, so an edge may have had two rows.
    pub has_new_key: bool,
}

impl Stamp {
    /// The table's present stamp, and what may have happened since this one.
    pub async fn renewed(&self, sql: &Client, table: &Table) -> Result<(Self, Doubts)> {
        let (query, numbers) = (format!("{TREE}, {KEYS}, {PARTS} {STAMP}"), table.numbers());
        let row = loop {
            let row = sql.query_one(&query, &[&table.oid, &&numbers[..2], &&numbers[2..], &self.last_part]).await?;
            if !row.get::<_, bool>(8) {
                break row;
            }
            sleep(IDLE_TICK / 10).await;
        };
        let [started, files, ends, weight, parts] = std::array::from_fn(|index| row.get(index));
        let now = Self { started, files, ends, weight, parts, last_part: row.get(5), keys: row.get(6) };
        let (is_rewritten, has_lost_part) = (now.files != self.files, row.get::<_, &str>(7) != self.parts);
        let doubts = Doubts {
            is_restarted: now.started != self.started,
            has_new_ends: has_lost_part || now.ends != self.ends,
            has_new_weights: table.has_weights() && (has_lost_part || (is_rewritten && now.weight != self.weight)),
            has_new_key: !now.keys.iter().any(|key| self.keys.contains(key)),
        };
        Ok((now, doubts))
    }
}
