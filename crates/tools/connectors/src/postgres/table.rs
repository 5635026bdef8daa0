//! The table of edges, and what must be true of it before its changes say all that happens to its edges.

use anyhow::{Context, Result, bail, ensure};
use roundhouse_client::{Id, NamedUpdate, Op};
use roundhouse_model::Fields;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tokio_postgres::Client;

use super::quoted;
use crate::graphs::{Graph, signed_or_not};
use crate::inward::IDLE_TICK;
use crate::sessions::{Fatal, fatal};

/// The name, number and kind of each column of the table `$1`, whether it is generated, and whether its text depends on
/// other objects than a [stamp](super::stamp) covers. Types are of one kind if they write a number alike.
const COLUMNS: &str = "
    SELECT attname::text, attnum, CASE
        WHEN typoutput::text IN ('int2out', 'int4out', 'int8out') THEN 'integer'
        WHEN typoutput::text IN ('textout', 'varcharout') THEN 'text'
        WHEN typoutput::text = 'bpcharout' THEN 'padded'
        ELSE concat(atttypid, '/', atttypmod) END, attgenerated <> '', typoutput::text ~ '^(record_|reg.*)out$'
    FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum";

/// As `keys`, the unique indexes of the table `$1` that are on no columns but `$2`, and are checked at once. While there is one,
/// no two rows are the same edge. One is touched if a transaction has set out to alter or drop it.
pub const KEYS: &str = "
    keys (oid, is_touched) AS (SELECT indexrelid, xmax::text <> '0' FROM pg_index
        WHERE indrelid = $1 AND indisunique AND indisvalid AND indimmediate
            AND indpred IS NULL AND indexprs IS NULL AND (indkey::int2[])[0:indnkeyatts - 1] <@ $2::int2[])";

/// Whether the table `$1` has one of those, whether other tables inherit from it, and whether any part of it is unlogged.
const SOUNDNESS: &str = "
    SELECT EXISTS (SELECT FROM keys),
        bool_or(oid <> $1 AND NOT relispartition), bool_or(relkind = 'r' AND relpersistence <> 'p')
    FROM pg_class JOIN tree USING (oid)";

/// The table `$1` and all its partitions, as `tree`. Unlike `pg_partition_tree`, it takes no locks.
pub const TREE: &str =
    "WITH RECURSIVE tree (oid) AS (SELECT $1::oid UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = oid)";

/// The tables that the table `$1` is a partition of, at any depth.
const ANCESTORS: &str = "
    WITH RECURSIVE lineage (oid) AS (SELECT $1::oid UNION SELECT inhparent FROM pg_inherits JOIN lineage ON inhrelid = oid)
    SELECT ARRAY(SELECT oid FROM lineage JOIN pg_class USING (oid) WHERE relkind = 'p' AND oid <> $1 ORDER BY oid)";

/// The statements without which the log would not name the columns `$2` of a row that is deleted; null if none is needed.
///
/// Each partition logs by a replica identity of its own, and numbers its columns in its own way.
///
/// From version 18, a published table with the full identity refuses every `UPDATE` and `DELETE` once it has a generated column. So
/// there it is given an index instead. With `$3`, that also goes for one that has both the full identity and such a column.
/// With a publication as `$4`, it goes for any that has the full identity, unless another publication brings that risk already.
const TO_LOG_OLD_ENDS: &str = "
    SELECT string_agg(format(CASE WHEN needs_index
            THEN 'CREATE UNIQUE INDEX IF NOT EXISTS %2$I ON %1$s (%3$I, %4$I); ALTER TABLE %1$s ALTER %3$I SET NOT NULL, ALTER %4$I SET NOT NULL; '
                'ALTER TABLE %1$s REPLICA IDENTITY USING INDEX %2$I'
            ELSE 'ALTER TABLE %s REPLICA IDENTITY FULL' END,
        oid::regclass, 'roundhouse_ends_' || oid, ($2::text[])[1], $2[2]), '; ' ORDER BY needs_index AND oid = $1, oid)
    FROM pg_class c JOIN tree USING (oid), LATERAL (SELECT current_setting('server_version_num')::int >= 180000,
        EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped)) g (needs_index, generates)
    WHERE (relkind = 'r' OR oid = $1) AND (relreplident <> 'f' OR needs_index AND (generates AND $3 OR $4::text IS NOT NULL AND NOT EXISTS (
            SELECT FROM pg_publication_tables JOIN pg_publication USING (pubname) JOIN pg_namespace n ON nspname = schemaname
                JOIN pg_class p ON p.relnamespace = n.oid AND p.relname = tablename
            WHERE pubname <> $4 AND (pubupdate OR pubdelete) AND p.oid IN (c.oid, $1))))
        AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid
        AND (relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident)
        AND NOT (needs_index AND $3 AND indkey::int2[] && ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> ''))
        AND (indkey::int2[])[0:indnkeyatts - 1] @>
            ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND attname::text = ANY ($2)))";

/// Whether the publication `$1` has all the changes to all the rows of the table `$2`. There is no row if it does not exist.
///
/// It casts no name to `regclass`, which fails for a table in a schema that the user may not look into.
const PUBLISHES_ALL: &str = "
    SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate AND EXISTS (SELECT FROM pg_publication_tables t
        JOIN pg_namespace n ON nspname = schemaname JOIN pg_class c ON relnamespace = n.oid AND relname = tablename
        WHERE t.pubname = $1 AND c.oid = $2 AND to_jsonb(t) ->> 'rowfilter' IS NULL)
    FROM pg_publication WHERE pubname = $1";

/// Whether the publication `$1` has all tables, the table `$2` or its schema, and so would have it without its parents.
const PUBLISHES_ITSELF: &str = "
    SELECT EXISTS (SELECT FROM pg_publication p, pg_class c WHERE pubname = $1 AND c.oid = $2 AND (puballtables OR EXISTS (
        SELECT FROM pg_depend entry JOIN pg_depend way USING (classid, objid)
        WHERE entry.refclassid = p.tableoid AND entry.refobjid = p.oid
            AND (way.refclassid, way.refobjid) IN ((c.tableoid, c.oid), ('pg_namespace'::regclass::oid, relnamespace)))))";

/// The transactions that have written to the table `$1`, and have not ended for all to see.
const WRITERS: &str = "
    SELECT ARRAY(SELECT virtualtransaction FROM pg_locks JOIN tree ON relation = oid
        WHERE mode = 'RowExclusiveLock' AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))";

/// The transactions that have both written to and altered the table `$1`, or one of `$2`, and have not ended for all to see.
const ALTERERS: &str = "
    SELECT ARRAY(SELECT transactionid::text::oid FROM pg_locks own WHERE mode = 'ExclusiveLock' AND transactionid IS NOT NULL
        AND virtualtransaction IN (SELECT virtualtransaction FROM pg_locks
            WHERE granted AND (relation IN (TABLE tree) OR relation = ANY ($2))
                AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
            GROUP BY 1 HAVING array_agg(mode) @> '{RowExclusiveLock, AccessExclusiveLock}'))";

/// Which table, and which of its columns.
#[derive(Clone, clap::Args)]
pub struct TableFlags {
    /// The table of edges, as SQL would name it. It has one row for each edge.
    #[arg(long)]
    pub table: String,
    /// The column of left vertices, or of a route's one end.
    #[arg(long, default_value = "src", value_name = "COLUMN")]
    src: String,
    /// The column of right vertices, or of a route's other end.
    #[arg(long, default_value = "dst", value_name = "COLUMN")]
    dst: String,
    /// The column of weights. [default: one named cost, if the graph has costs; or else weight, if it has either]
    #[arg(long, value_name = "COLUMN")]
    weight: Option<String>,
}

/// The values of a row's [`Table::columns`], as text. Those that are null, or have no column, are `None`.
pub type Row<'a> = [Option<&'a [u8]>; 3];

/// For each end, whether its ids from 2⁶³ up are written as negative numbers. The first such row decides.
///
/// A column of text or of `numeric` could hold both forms, and the two rows would be one edge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signs([Option<bool>; 2]);

impl Signs {
    /// An id as the column of that `end` has it.
    fn write(self, end: usize, id: &Id) -> String {
        match id {
            Id::Number(number) if self.0[end] == Some(true) => number.cast_signed().to_string(),
            id => id.to_string(),
        }
    }
}

/// A column's number in its table, which no later column gets again, and how its values are written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Form(i16, String);

impl Form {
    /// The same without the type's modifier, such as a precision. An audit finds out whether another has changed any value.
    pub fn essence(&self) -> (i16, &str) {
        // Under `quote_all_identifiers`, release 0.2.0 saved these types by their numbers.
        match self.1.split('/').next().unwrap_or_default() {
            "20" | "21" | "23" => (self.0, "integer"),
            "25" | "1043" => (self.0, "text"),
            kind => (self.0, kind),
        }
    }
}

#[derive(Clone)]
pub struct Table {
    pub oid: u32,
    /// The tables that it is a partition of. While the publication has one of them, the changes come as that one's.
    pub ancestors: Vec<u32>,
    /// Its name, ready for SQL.
    pub name: String,
    /// The two ends, and the weight if it has one.
    pub columns: Vec<String>,
    /// For each of those.
    pub forms: Vec<Form>,
    pub graph: Graph,
}

impl TableFlags {
    /// The table and the columns that these flags name now.
    pub async fn find(&self, sql: &Client, graph: &Graph) -> Result<Table> {
        let found = sql.query_one("SELECT to_regclass($1)::oid, to_regclass($1)::text", &[&self.table]).await?;
        let (Some(oid), Some(name)): (Option<u32>, Option<String>) = (found.get(0), found.get(1)) else {
            fatal!("the table \"{}\" does not exist", self.table);
        };
        let rows = sql.query(COLUMNS, &[&oid]).await?;
        let all: Vec<(String, Form)> = rows.iter().map(|row| (row.get(0), Form(row.get(1), row.get(2)))).collect();
        let form = |column: &str| {
            let names = || all.iter().map(|(name, _)| name.as_str()).collect::<Vec<_>>().join(", ");
            let found = all.iter().find(|(name, _)| name == column).map(|(_, form)| form.clone());
            found.ok_or_else(|| {
                Fatal(format!("{name} has no column {column}: choose --src, --dst and --weight among {}", names()))
            })
        };
        ensure!(self.src != self.dst, "--src and --dst are the same column");
        ensure!(self.weight.is_none() || graph.is_weighted(), "{} has no weights", graph.name());
        let in_any_case = |usual: &str| {
            let names = all.iter().map(|(name, _)| name.as_str());
            names.filter(|name| name.eq_ignore_ascii_case(usual)).min_by_key(|name| *name != usual)
        };
        let usual_weight = match in_any_case("weight") {
            weight if graph.has_costs() => in_any_case("cost").or(weight).or(Some("cost")),
            weight => weight.filter(|_| graph.is_weighted()),
        };
        let weight = self.weight.clone().or(usual_weight.map(str::to_owned));
        let columns: Vec<String> = [self.src.clone(), self.dst.clone()].into_iter().chain(weight).collect();
        let forms = columns.iter().map(|column| form(column)).collect::<Result<Vec<_>, _>>()?;
        let mut generated = rows.iter().filter(|row| row.get(3)).map(|row| row.get::<_, String>(0));
        if let Some(column) = generated.find(|column| columns.contains(column)) {
            fatal!(
                "{column} of {name} is a generated column, which Postgres does not replicate. Have a trigger set it"
            );
        }
        let mut unsteady = rows.iter().filter(|row| row.get(4)).map(|row| row.get::<_, String>(0));
        if let Some(column) = unsteady.find(|column| columns.contains(column)) {
            fatal!(
                "the text of {column} of {name} can change without a trace, as its type is a row or an object's name"
            );
        }
        let ancestors = sql.query_one(ANCESTORS, &[&oid]).await?.get(0);
        Ok(Table { oid, ancestors, name, columns, forms, graph: graph.clone() })
    }
}

impl Table {
    pub fn has_weights(&self) -> bool {
        self.columns.len() > 2
    }

    /// The most of a request's updates that one row counts for.
    pub fn size_max(&self) -> usize {
        if self.graph.has_text_ids() { NamedUpdate::SIZE_MAX } else { 1 }
    }

    /// The catalogue's numbers for its columns.
    pub fn numbers(&self) -> Vec<i16> {
        self.forms.iter().map(|form| form.0).collect()
    }

    /// What would let the graph come to differ from the table without a trace in the stream, and how to prevent that.
    pub async fn flaw(&self, sql: &Client) -> Result<Option<String>> {
        let (name, numbers) = (&self.name, self.numbers());
        let found = sql.query_one(&format!("{TREE}, {KEYS} {SOUNDNESS}"), &[&self.oid, &&numbers[..2]]).await?;
        // Both are null if the table has just been dropped.
        let (has_heirs, is_unlogged): (bool, bool) = (found.try_get(1)?, found.try_get(2)?);
        Ok(if has_heirs {
            Some(format!("other tables inherit from {name}, and their changes would be missed"))
        } else if is_unlogged {
            Some(format!("{name} or a partition of it is unlogged, and its changes would be missed"))
        } else if !found.get::<_, bool>(0) {
            let ends = format!("{}, {}", quoted(&self.columns[0]), quoted(&self.columns[1]));
            Some(format!("two rows of {name} could be the same edge. Run: CREATE UNIQUE INDEX ON {name} ({ends})"))
        } else {
            None
        })
    }

    /// Whether each of `oids` is still this table, or a partition of it.
    pub async fn has_parts(&self, sql: &Client, oids: &[u32]) -> Result<bool> {
        let query = format!("{TREE} SELECT array_agg(oid) @> $2 FROM tree");
        Ok(oids.is_empty() || sql.query_one(&query, &[&self.oid, &oids]).await?.get(0))
    }

    /// Waits until it, or an ancestor, has been attached or detached, and returns its ancestors then.
    pub async fn await_other_ancestors(&self, sql: &Client) -> Result<Vec<u32>> {
        loop {
            let ancestors = sql.query_one(ANCESTORS, &[&self.oid]).await?.get(0);
            if ancestors != self.ancestors {
                return Ok(ancestors);
            }
            sleep(IDLE_TICK).await;
        }
    }

    /// Waits until the transactions that are writing to it now have ended. Those of other tables may take hours.
    pub async fn await_writers(&self, sql: &Client) -> Result<()> {
        let query = format!("{TREE} {WRITERS}");
        let writers = async || anyhow::Ok(sql.query_one(&query, &[&self.oid]).await?.get::<_, Vec<String>>(0));
        let first = writers().await?;
        if !first.is_empty() {
            tracing::info!("waiting for the transactions that are writing to {}", self.name);
        }
        while writers().await?.iter().any(|writer| first.contains(writer)) {
            sleep(IDLE_TICK / 20).await;
        }
        Ok(())
    }

    /// The transactions under way that have changed both the rows and the definition of this table, or of one of `parts`.
    pub async fn alterers(&self, sql: &Client, parts: &[u32]) -> Result<Vec<u32>> {
        Ok(sql.query_one(&format!("{TREE} {ALTERERS}"), &[&self.oid, &parts]).await?.get(0))
    }

    /// Fails unless old rows are logged with their ends. The stream will show whether any harm has been done by then.
    pub async fn check_identity(&self, sql: &Client) -> Result<()> {
        match self.to_log_old_ends(sql, false, None).await? {
            Some(statements) => fatal!("a delete from {} would not say which edge it is. Run: {statements}", self.name),
            None => Ok(()),
        }
    }

    /// Says what to do if the table refuses its own updates and deletes because it is published.
    pub async fn report_refusals(&self, sql: &Client) -> Result<()> {
        if let Some(statements) = self.to_log_old_ends(sql, true, None).await? {
            tracing::error!(
                "{} refuses updates and deletes, as it has a generated column. Run: {statements}",
                self.name
            );
        }
        Ok(())
    }

    /// Says what to do if `publication` alone could make the table refuse its own updates and deletes one day.
    pub async fn risk(&self, sql: &Client, publication: &str) -> Result<Option<String>> {
        if self.to_log_old_ends(sql, false, None).await?.is_some() {
            return Ok(None);
        }
        Ok(self.to_log_old_ends(sql, true, Some(publication)).await?.map(|statements| {
            format!(
                "while it is published, {} refuses updates and deletes if it has or gains a generated column. Run: {statements}",
                self.name
            )
        }))
    }

    async fn to_log_old_ends(
        &self,
        sql: &Client,
        is_unpublished: bool,
        publication: Option<&str>,
    ) -> Result<Option<String>> {
        let query = format!("{TREE} {TO_LOG_OLD_ENDS}");
        Ok(sql.query_one(&query, &[&self.oid, &&self.columns[..2], &is_unpublished, &publication]).await?.get(0))
    }

    /// Whether this user may read which transaction wrote a row. A grant on single columns hides that.
    pub async fn shows_versions(&self, sql: &Client) -> Result<bool> {
        Ok(sql.query_one("SELECT has_table_privilege($1::oid, 'SELECT')", &[&self.oid]).await?.get(0))
    }

    /// Whether `publication` has its changes also while it is detached.
    pub async fn is_published_itself(&self, sql: &Client, publication: &str) -> Result<bool> {
        Ok(sql.query_one(PUBLISHES_ITSELF, &[&publication, &self.oid]).await?.get(0))
    }

    /// Makes sure that `publication` has this table, and creates it if there is none.
    pub async fn publish(&self, sql: &Client, publication: &str) -> Result<()> {
        let (name, quoted) = (&self.name, quoted(publication));
        match sql.query_opt(PUBLISHES_ALL, &[&publication, &self.oid]).await? {
            Some(row) if row.get(0) => Ok(()),
            Some(_) => bail!("the publication {publication} does not have every change to every row of {name}"),
            None => {
                if let Some(statements) = self.to_log_old_ends(sql, true, None).await? {
                    bail!(
                        "once published, {name} would refuse updates and deletes, as it has a generated column. Run: {statements}"
                    );
                }
                let create = format!("CREATE PUBLICATION {quoted} FOR TABLE {name} WITH (publish_via_partition_root)");
                sql.batch_execute(&create).await.with_context(|| format!("have the table's owner run: {create}"))
            }
        }
    }

    /// SQL for a column of the row `t` as the stream writes it. A cast to `text` would write an `inet` or a `boolean` otherwise.
    pub fn as_streamed(&self, index: usize) -> String {
        format!("CASE WHEN t.{0} IS NOT NULL THEN concat(t.{0}) END", quoted(&self.columns[index]))
    }

    /// The same for the weight, which is null if the table has none.
    pub fn weight_as_streamed(&self) -> String {
        if self.has_weights() { self.as_streamed(2) } else { "NULL".into() }
    }

    /// SQL for the [`Self::text`] of an end of the row `t`, which compares byte for byte.
    pub fn as_id(&self, end: usize) -> String {
        let trim = if self.forms[end].1 == "padded" { "rtrim" } else { "" };
        format!("{trim}({} COLLATE \"C\")", self.as_streamed(end))
    }

    /// Whether each value of one end's column is one of the other's too.
    pub fn has_like_ends(&self) -> bool {
        self.forms[0].1 == self.forms[1].1
    }

    /// Ids as the ends' columns have them.
    pub fn texts(&self, ids: &[Id; 2], signs: Signs) -> [String; 2] {
        let signs = Signs([0, 1].map(|end| signs.0[end].or(Some(self.forms[end].1 == "integer"))));
        [0, 1].map(|end| signs.write(end, &ids[end]))
    }

    /// Lets a connection find the operators of the ends' types, which may be of an extension in a schema of its own.
    pub async fn find_operators(&self, sql: &Client) -> Result<()> {
        let widen = "SELECT set_config('search_path', concat_ws(',', nullif(current_setting('search_path'), ''), \
                string_agg(pronamespace::regnamespace::text, ',') FILTER (WHERE pronamespace <> 'pg_catalog'::regnamespace)), false) \
            FROM pg_attribute JOIN pg_type t ON t.oid = atttypid JOIN pg_proc p ON p.oid = typoutput \
            WHERE attrelid = $1 AND attnum = ANY ($2)";
        Ok(sql.execute(widen, &[&self.oid, &&self.numbers()[..2]]).await.map(drop)?)
    }

    /// The query for the rows after the one with the ends `after`, in the order of their ends.
    pub fn scan(&self, after: Option<&[String; 2]>) -> String {
        let columns: Vec<String> = self.columns.iter().map(|column| format!("t.{}", quoted(column))).collect();
        let texts: Vec<String> = (0..columns.len()).map(|index| self.as_streamed(index)).collect();
        let (texts, ends) = (texts.join(", "), columns[..2].join(", "));
        let literal = |text: &String| format!("E'{}'", text.replace('\\', "\\\\").replace('\'', "''"));
        // Nulls sort last, and compare with nothing. They are bad rows, which must be met to be reported.
        let filter = after.map_or(String::new(), |[src, dst]| {
            format!("WHERE (({ends}) > ({}, {})) IS NOT FALSE", literal(src), literal(dst))
        });
        // The type's own order need not be that of the operators which the filter finds.
        format!("SELECT {texts} FROM {} t {filter} ORDER BY {} USING <, {} USING <", self.name, columns[0], columns[1])
    }

    /// The insert or the delete of a row's edge.
    pub fn update(&self, op: Op, row: &Row, signs: &mut Signs) -> Result<NamedUpdate, String> {
        let mut new_signs = *signs;
        let numbers = match self.graph.has_text_ids() {
            true => None,
            false => Some((self.id(row, 0, &mut new_signs)?, Some(self.id(row, 1, &mut new_signs)?))),
        };
        let weight = match self.columns.get(2) {
            _ if op != Op::Insert => None,
            Some(column) => self.graph.weight(column, Some(self.text(row, 2)?))?,
            None => self.graph.weight("", None)?,
        };
        let (fields, end) =
            (Fields { weight, ..Fields::default() }, |at| self.text(row, at).map(|it| (&*self.columns[at], it)));
        let update = match numbers {
            Some((src, dst)) => self.graph.update(op, src, Fields { dst, ..fields })?.into(),
            None => self.graph.named_update(op, end(0)?, Some(end(1)?), fields)?,
        };
        if op == Op::Insert {
            *signs = new_signs;
        }
        Ok(update)
    }

    /// A value without the padding of `char(n)`.
    pub fn text<'a>(&self, row: &Row<'a>, index: usize) -> Result<&'a [u8], String> {
        let mut text = row[index].ok_or_else(|| format!("{} is null", self.columns[index]))?;
        while let Some(rest) = text.strip_suffix(b" ").filter(|_| self.forms[index].1 == "padded") {
            text = rest;
        }
        Ok(text)
    }

    /// An id may be written in one way only. Otherwise two rows would be one edge, which the delete of either would remove.
    fn id(&self, row: &Row, end: usize, signs: &mut Signs) -> Result<u64, String> {
        let (column, text) = (&self.columns[end], self.text(row, end)?);
        let (id, is_negative) = (signed_or_not(column, text)?, text.starts_with(b"-"));
        let is_odd = matches!(text, [b'+', ..] | [b'0', _, ..] | [b'-', b'0', ..])
            || (id.cast_signed() < 0 && *signs.0[end].get_or_insert(is_negative) != is_negative);
        if is_odd {
            let usual = signs.write(end, &Id::Number(id));
            return Err(format!("{column} is `{:.40}`, and must be written {usual}", String::from_utf8_lossy(text)));
        }
        Ok(id)
    }

    /// A row, for the file of rejects.
    pub fn describe(&self, row: &Row) -> serde_json::Value {
        let values = row.iter().map(|value| value.map(String::from_utf8_lossy));
        self.columns.iter().cloned().zip(values).collect()
    }
}
