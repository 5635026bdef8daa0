//! Signs of what may have happened to a table without a trace in its stream.
//!
//! Each also has harmless causes, which the catalogue cannot tell from the others. So it only calls for an [audit](super::audit).

use std::collections::HashMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tokio_postgres::{Client, Row};

use super::policies::with_all_rows;
use super::table::{KEYS, TREE, Table};
use crate::inward::IDLE_TICK;

/// As `parts`, the table `$1` and its partitions. The version of one changes if it is attached anew, or was unlogged for a while.
///
/// Only its file shows the latter, and that changes for other reasons too. But one that a publication names cannot be unlogged.
/// The *inner* version is the same, but does not change if the table `$1` itself is attached.
/// A part is *native* if it was made as one, and has its first file. All its rows have then come by the stream.
const PARTS: &str = "
    parts (oid, relfilenode, version, inner_version, is_native) AS (SELECT oid, relfilenode, concat_ws(' ', oid, i.xmin, logging),
            concat_ws(' ', oid, CASE WHEN oid <> $1 THEN i.xmin END, logging),
            relfilenode IN (0, oid) AND i.xmin = (SELECT xmin FROM pg_attribute WHERE attrelid = c.oid AND attnum = -1)
        FROM pg_class c JOIN tree USING (oid) LEFT JOIN pg_inherits i ON inhrelid = oid,
            LATERAL (SELECT coalesce(min(r.oid), relfilenode) FROM pg_publication_rel r WHERE prrelid = c.oid) l (logging))";

/// The stamp of the table `$1`, whose ends are the columns `$2`, and whose weight is in `$3`. Then the sum of the versions of
/// the parts up to the number `$4`.
///
/// Then the parts after that number, unless all of them are native. Then the sum of the versions of the other columns.
/// Then [`Stamp::order`] and [`Stamp::spelling`]. Last, the sums of the inner versions, of all parts and of those up to `$4`,
/// and [`Stamp::horizon`].
const STAMP: &str = "
    SELECT extract(epoch FROM pg_postmaster_start_time())::text,
        (SELECT concat(sum(hashtextextended(concat(oid, ' ', relfilenode), 0))) FROM parts),
        concat(string_agg(xmin::text, ' ' ORDER BY attnum) FILTER (WHERE attnum = ANY ($2))),
        concat(string_agg(xmin::text, ' ') FILTER (WHERE attnum = ANY ($3))),
        (SELECT concat(sum(hashtextextended(version, 0))) FROM parts), (SELECT coalesce(max(oid), 0) FROM parts),
        ARRAY(SELECT oid FROM keys ORDER BY oid LIMIT 8),
        (SELECT concat(sum(hashtextextended(version, 0))) FROM parts WHERE oid <= $4),
        (SELECT array_agg(oid) FROM parts WHERE oid > $4 HAVING NOT bool_and(is_native)),
        concat(sum(hashtextextended(xmin::text, attnum)) FILTER (WHERE attnum > 0 AND attnum <> ALL ($2 || $3))),
        concat(string_agg(attcollation::text, ' ' ORDER BY attnum) FILTER (WHERE attnum = ANY ($2))),
        CASE WHEN bool_and((SELECT typoutput::text ~ '^(int[248]|numeric_|text|varchar|bpchar|uuid_)out$' FROM pg_type WHERE oid = atttypid))
            FILTER (WHERE attnum = ANY ($2)) THEN ''
        ELSE hashtextextended(concat_ws(' ', (SELECT sum(hashtext(concat(oid, ' ', xmin))) FROM pg_enum), (
            SELECT string_agg(current_setting(name), ' ')
            FROM unnest('{TimeZone, DateStyle, IntervalStyle, bytea_output, extra_float_digits, lc_monetary}'::text[]) name)), 0)::text END,
        (SELECT concat(sum(hashtextextended(inner_version, 0))) FROM parts),
        (SELECT concat(sum(hashtextextended(inner_version, 0))) FROM parts WHERE oid <= $4), txid_snapshot_xmin(txid_current_snapshot())
    FROM pg_attribute WHERE attrelid = $1";

/// Whether a part of the table `$1` may have rows that are in no change since the transaction `$2`. `{}` stands for its name.
///
/// It may if it is new, as it may have been filled before it was attached. It may also if it was unlogged, but the way
/// back from that makes every row new, which `VACUUM FULL` does not.
/// A part that has merely gone leaves the others' weights as they were.
const HAS_UNSEEN_ROWS: &str = "
    horizon (age) AS (SELECT age(($2::int8 % 4294967296)::text::xid)),
    touched AS (SELECT oid, relkind, coalesce(age(i.xmin) <= age, false) AS is_attached
        FROM tree JOIN pg_class c USING (oid) LEFT JOIN pg_inherits i ON inhrelid = oid, horizon
        WHERE least(age(i.xmin), age(c.xmin)) <= age)
    SELECT txid_snapshot_xmax(txid_current_snapshot()) - $2 NOT BETWEEN 0 AND 1000000000
        OR EXISTS (SELECT FROM touched WHERE is_attached AND relkind = 'p')
        OR EXISTS (SELECT FROM {} t JOIN touched ON touched.oid = t.tableoid, horizon GROUP BY t.tableoid
            HAVING bool_or(is_attached) OR NOT bool_or(age(t.xmin) > horizon.age AND age(t.xmin) < 2147483647))";

/// Whether an index is being dropped. That transaction may be in the stream already, a moment before others see it.
///
/// It is asked before the stamp. One statement could see the catalogue from before that commit, and the locks from after it.
const IS_DROPPING: &str = "SELECT EXISTS (SELECT FROM keys JOIN pg_locks ON relation = oid WHERE is_touched AND mode = 'AccessExclusiveLock')";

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
    #[serde(default)]
    others: String,
    /// The collations of the ends.
    #[serde(default)]
    pub order: String,
    /// A hash of what else the text of an end may depend on: the labels of enums, and settings.
    #[serde(default)]
    spelling: String,
    /// The sum of the versions of its parts, and the greatest of their numbers. A new partition has a greater one.
    parts: String,
    last_part: u32,
    /// The sum of their inner versions. Release 0.4.0 has saved none.
    #[serde(default)]
    inner_parts: String,
    /// All transactions before this one had ended. Release 0.4.0 has saved none.
    #[serde(default)]
    horizon: Option<i64>,
    /// The indexes that keep two rows from being one edge.
    keys: Vec<u32>,
}

/// What may have happened between two stamps.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Doubts {
    /// The server may be an older copy.
    pub is_restarted: bool,
    /// An end's column has been altered, or its values may be written otherwise.
    pub has_new_ends: bool,
    /// The rows may have had other values: by `ALTER COLUMN … USING` of an end, since another column had its name or the
    /// weight's, or since a part came, went or was unlogged.
    pub has_new_rows: bool,
    /// Rows that are in no change may have other weights. A trade of names misleads only the changes.
    pub has_new_weights: bool,
    /// The only reason for that is in the parts, so [the rows](Stamp::has_unseen_rows) may dispel it.
    pub is_of_parts: bool,
    /// The table itself has been attached or detached, which matters if it is published only through a parent.
    pub has_moved: bool,
    /// No one unique index was there all the time, so an edge may have had two rows.
    pub has_new_key: bool,
}

impl Stamp {
    /// The table's present stamp, and what may have happened since this one.
    pub async fn renewed(&self, sql: &Client, table: &Table) -> Result<(Self, Doubts)> {
        let is_dropping = format!("WITH {KEYS} {IS_DROPPING}");
        while sql.query_one(&is_dropping, &[&table.oid, &&table.numbers()[..2]]).await?.get(0) {
            sleep(IDLE_TICK / 10).await;
        }
        let (now, row) = self.look(sql, table).await?;
        // The stream knows a column only by its name. For another to take that, both must be altered.
        let altered_count = now.columns().zip(self.columns()).filter(|(new, old)| new != old).count();
        let may_have_traded = altered_count > 1 && (&now.ends, &now.weight) != (&self.ends, &self.weight);
        let is_rewritten = now.files != self.files;
        let has_other_parts = row.get::<_, &str>(7) != self.parts;
        let has_moved = has_other_parts && !self.inner_parts.is_empty() && row.get::<_, &str>(13) == self.inner_parts;
        let has_lost_part = has_other_parts && !has_moved;
        let mut has_other_rows = has_lost_part || (is_rewritten && now.ends != self.ends);
        if let (false, Some(newcomers)) = (has_other_rows, row.get::<_, Option<Vec<u32>>>(8)) {
            let has_rows = "SELECT EXISTS (SELECT FROM unnest($1::oid[]) part WHERE pg_relation_size(part) > 0)";
            has_other_rows = sql.query_one(has_rows, &[&newcomers]).await?.get(0);
        }
        let doubts = Doubts {
            is_restarted: now.started != self.started,
            has_new_ends: now.ends != self.ends || now.spelling != self.spelling,
            has_new_rows: has_other_rows || may_have_traded || has_moved,
            has_new_weights: table.has_weights() && (has_other_rows || (is_rewritten && now.weight != self.weight)),
            is_of_parts: has_other_rows
                && now.started == self.started
                && !(is_rewritten && (&now.ends, &now.weight) != (&self.ends, &self.weight)),
            has_moved,
            has_new_key: !now.keys.iter().any(|key| self.keys.contains(key)),
        };
        Ok((now, doubts))
    }

    /// Whether a part may have got rows since this stamp that the stream lacks. It may read the whole table.
    pub async fn has_unseen_rows(&self, sql: &Client, table: &Table) -> Result<bool> {
        let (Some(horizon), true) = (self.horizon, table.shows_versions(sql).await?) else { return Ok(true) };
        let query = format!("{TREE}, {}", HAS_UNSEEN_ROWS.replace("{}", &table.name));
        with_all_rows(sql, table, async { Ok(sql.query_one(&query, &[&table.oid, &horizon]).await?.get(0)) }).await
    }

    /// Whether the rows have not been written anew since `earlier`.
    pub fn has_files_of(&self, earlier: &Self) -> bool {
        self.files == earlier.files
    }

    /// The versions of the two ends, of the weight, and of all other columns together.
    fn columns(&self) -> impl Iterator<Item = &str> {
        self.ends.split(' ').chain([self.weight.as_str(), &self.others])
    }

    /// Whether the table still has these parts and files, and orders and writes its ends as it did.
    /// It waits for no lock, so it may be asked while a scan holds some.
    pub async fn has_same_rows(&self, sql: &Client, table: &Table) -> Result<bool> {
        let (now, _) = self.look(sql, table).await?;
        Ok((&now.started, &now.files, &now.parts, &now.order, &now.spelling)
            == (&self.started, &self.files, &self.parts, &self.order, &self.spelling))
    }

    async fn look(&self, sql: &Client, table: &Table) -> Result<(Self, Row)> {
        let (query, numbers) = (format!("{TREE}, {KEYS}, {PARTS} {STAMP}"), table.numbers());
        let row = sql.query_one(&query, &[&table.oid, &&numbers[..2], &&numbers[2..], &self.last_part]).await?;
        let [started, files, ends, weight, parts] = std::array::from_fn(|index| row.get(index));
        let (last_part, keys, others) = (row.get(5), row.get(6), row.get(9));
        Ok((
            Self {
                started,
                files,
                ends,
                weight,
                others,
                order: row.get(10),
                spelling: row.get(11),
                parts,
                last_part,
                inner_parts: row.get(12),
                horizon: row.get(14),
                keys,
            },
            row,
        ))
    }
}

/// The parts that may have rows, each with its version.
pub async fn filled_parts(sql: &Client, table: &Table) -> Result<HashMap<u32, String>> {
    let query = format!("{TREE}, {PARTS} SELECT oid, version, (pg_relation_size(oid) > 0) IS TRUE FROM parts");
    let parts = sql.query(&query, &[&table.oid]).await?;
    Ok(parts.iter().filter(|part| part.get(2)).map(|part| (part.get(0), part.get(1))).collect())
}
