//! `roundhouse connect to-postgres`.
//!
//! Each result is written in one transaction, together with its row in `roundhouse_results`. An advisory lock keeps a second
//! connector waiting. All writes go over the connection that holds the lock, so none can come after it is lost.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use futures::TryStreamExt;
use roundhouse_client::{Batch, Id, Matching};
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Column, GenericClient, Transaction};

use super::server::ServerFlags;
use super::table::TREE;
use crate::Context;
use crate::graphs::Graph;
use crate::outward::{Betweenness, Change, Pair, ResultFlags, Sink};

/// `ID` stands for the type of the graph's ids.
const PAIRS: &str = "left_id ID, right_id ID NOT NULL, batch bigint NOT NULL, PRIMARY KEY (left_id)";
const TOP: &str =
    "rank integer PRIMARY KEY, vertex ID NOT NULL, score double precision NOT NULL, batch bigint NOT NULL";
const LABELS: &str =
    "table_name text PRIMARY KEY, graph text NOT NULL, batch bigint NOT NULL, written_at timestamptz NOT NULL";
/// Whether another schema has a table with the name of the table `c`.
const HAS_NAMESAKE: &str = "EXISTS (SELECT FROM pg_class namesake
    WHERE namesake.relname = c.relname AND namesake.oid <> c.oid AND namesake.relkind IN ('r', 'p', 'f') AND namesake.relpersistence <> 't')";
/// The `roundhouse_results` in the schema of the table `$1`, if that is named without its schema.
const HOME_LABELS: &str = "SELECT format('%s.roundhouse_results', relnamespace::regnamespace)
    FROM pg_class c WHERE oid = to_regclass($1) AND cardinality(parse_ident($1)) = 1";
/// Whether the user would find another `roundhouse_results` before one in the schema of the table `c`.
const IS_HIDDEN: &str =
    "EXISTS (SELECT FROM pg_class first JOIN pg_namespace n ON n.oid = first.relnamespace, pg_namespace home
    WHERE first.oid = to_regclass('roundhouse_results') AND home.oid = c.relnamespace
        AND array_position(current_schemas(true), n.nspname) < array_position(current_schemas(true), home.nspname))";
/// Each `roundhouse_results` on the user's path but `$2`, unless the name `$1` means another table in its schema.
const FORMER_LABELS: &str = "SELECT format('%s.roundhouse_results', relnamespace::regnamespace)
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relname = 'roundhouse_results' AND nspname = ANY (current_schemas(false)) AND c.oid <> to_regclass($2)
        AND has_table_privilege(c.oid, 'SELECT') AND NOT EXISTS (SELECT FROM pg_class namesake
            WHERE namesake.relnamespace = n.oid AND quote_ident(namesake.relname) = $1 AND namesake.oid <> to_regclass($1))";
/// The `roundhouse_results` that the user finds first, with its schema.
const FIRST_LABELS: &str = "SELECT format('%s.roundhouse_results', relnamespace::regnamespace)
    FROM pg_class WHERE oid = to_regclass('roundhouse_results')";
/// The files of the table `$1` and of its partitions, and whether one of those lacks a unique index on no columns but `$2`.
const FILES: &str = "
    SELECT string_agg(concat(oid, ' ', pg_relation_filenode(oid)), ',' ORDER BY oid),
        bool_or(relkind = 'r' AND NOT EXISTS (SELECT FROM pg_index
            WHERE indrelid = c.oid AND indisunique AND indisvalid AND indpred IS NULL
                AND (indkey::int2[])[0:indnkeyatts - 1] <@
                    ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND attname::text = ANY ($2)))) IS TRUE
    FROM tree LEFT JOIN pg_class c USING (oid)";
/// What a row of pairs, and one of the top, adds to its table's checksum.
const PAIR_TERM: &str = "hashtext(concat_ws(E'\\n', left_id, right_id, batch))";
const TOP_TERM: &str = "hashtext(concat_ws(' ', rank, score, batch, vertex))";
/// The most rows in one statement.
const ROWS_MAX: usize = 50_000;
/// How often a connector that stands by asks for the lock.
const STANDBY_TICK: Duration = Duration::from_millis(200);
/// Counting reads the whole table, so the next count waits this many times as long as the last took.
const COUNT_REST: u32 = 10;
/// But no longer than this, as a count may also have been waiting for a lock.
const COUNT_REST_MAX: Duration = Duration::from_secs(20);

/// The flags of `roundhouse connect to-postgres`.
#[derive(clap::Args)]
pub struct ToPostgres {
    #[command(flatten)]
    results: ResultFlags,
    /// The table to keep, as SQL would name it. It is created if need be, and any other rows are deleted from it.
    #[arg(long)]
    table: String,
    #[command(flatten)]
    server: ServerFlags,
}

struct TableSink {
    sql: Client,
    target: Target,
    /// The type of its columns of ids.
    id_type: &'static str,
    /// The greatest batch that a row of pairs may keep, if some have another. The next write replaces those.
    batch_max: Option<i64>,
}

struct Target {
    /// Its name, ready for SQL.
    table: String,
    /// The columns that its key may have. The first is the usual one.
    key: [&'static str; 2],
    graph: String,
    /// The `roundhouse_results` that has its label, ready for SQL.
    labels: String,
    /// The batch that this session has put there.
    batch: Option<Batch>,
    /// Whether this session or an earlier one has found it edited, and it has not been written since.
    is_edited: Arc<AtomicBool>,
    /// What [`Target::file`] was when its turn came.
    file: String,
    term: &'static str,
    /// The sum that its rows' terms should have, once it has been read or written.
    sum: Option<i64>,
    count_due: Instant,
}

impl ToPostgres {
    pub(crate) async fn run(self, context: Context) -> Result<()> {
        let is_edited = Arc::new(AtomicBool::new(false));
        self.results.follow(&context, async |graph| self.open(graph, is_edited.clone()).await).await
    }

    async fn open(&self, graph: &Graph, is_edited: Arc<AtomicBool>) -> Result<TableSink> {
        let mut sql = self.server.connect(&[]).await?;
        let quoting = "SELECT string_agg(quote_ident(part), '.') FROM unnest(parse_ident($1)) part";
        let table: String = sql.query_one(quoting, &[&self.table]).await?.get(0);
        let (columns, ids, key, term) = match graph.definition.is_matching() {
            true => (PAIRS, "left_id, right_id", ["left_id", "right_id"], PAIR_TERM),
            false => (TOP, "vertex", ["rank", "vertex"], TOP_TERM),
        };
        let id_type = if graph.has_text_ids() { "text" } else { "bigint" };
        let columns = &*columns.replace("ID", id_type);

        // Two connectors that created a table at once would fail each other.
        let creating = sql.transaction().await?;
        creating.batch_execute("SELECT pg_advisory_xact_lock(hashtext('roundhouse'), 0)").await?;
        create(&creating, &table, columns).await?;
        let labels = find_labels(&creating, &table, graph.name()).await?;
        creating.commit().await?;
        let needs = || format!("{table} must have the columns ({columns})");
        let reading = sql.prepare(&format!("SELECT {ids}, batch FROM {table}")).await.with_context(needs)?;
        let is_text = |column: &Column| graph.has_text_ids() && column.name() != "batch";
        let types = |column| if is_text(column) { &[Type::TEXT, Type::VARCHAR][..] } else { &[Type::INT8] };
        ensure!(reading.columns().iter().all(|column| types(column).contains(column.type_())), needs());
        let rights = "SELECT bool_and(has_table_privilege(name, action)) FROM (VALUES ($1, 'SELECT'), ($1, 'INSERT'), \
            ($1, 'DELETE'), ($2, 'INSERT'), ($2, 'UPDATE')) AS needs (name, action)";
        let may_write: bool = sql.query_one(rights, &[&table, &labels]).await?.get(0);
        ensure!(may_write, "this user may not read and write {table} and {labels}");

        // The lock of a connector whose machine has vanished would otherwise be held for hours.
        sql.batch_execute(
            "SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 4",
        )
        .await?;
        let (graph, file, count_due) = (graph.name().into(), String::new(), Instant::now());
        let mut target = Target { table, key, graph, labels, batch: None, is_edited, file, term, sum: None, count_due };
        target.file = target.file(&sql).await?;
        Ok(TableSink { sql, target, id_type, batch_max: None })
    }
}

/// Unless there is one. `IF NOT EXISTS` would take the right to create it even then.
async fn create(sql: &Transaction<'_>, name: &str, columns: &str) -> Result<()> {
    if sql.query_one("SELECT to_regclass($1) IS NULL", &[&name]).await?.get(0) {
        let create = format!("CREATE TABLE {name} ({columns})");
        sql.batch_execute(&create).await.with_context(|| format!("cannot run: {create}"))?;
    }
    Ok(())
}

/// The name of the `roundhouse_results` for `table`, which is created if need be.
///
/// That is the one that the user finds first, as a reader's query does. A namesake, whose row would clash there, gets one in its
/// own schema, if that then comes first.
async fn find_labels(sql: &Transaction<'_>, table: &str, graph: &str) -> Result<String> {
    let namesakes_home = format!(
        "SELECT labels, {IS_HIDDEN} FROM pg_class c, ({HOME_LABELS}) home (labels) WHERE oid = to_regclass($1) AND {HAS_NAMESAKE}"
    );
    let home: Option<(String, bool)> =
        sql.query_opt(&namesakes_home, &[&table]).await?.map(|row| (row.get(0), row.get(1)));
    match &home {
        Some((home, false)) => {
            let remedy = "give --table with its schema, or let this user create a table there";
            create(sql, home, LABELS).await.context(remedy)?;
        }
        _ => create(sql, "roundhouse_results", LABELS).await?,
    }
    let labels: String = sql.query_one(FIRST_LABELS, &[]).await?.get(0);
    if let Some((_, true)) = home {
        let others = format!("SELECT FROM {labels} WHERE table_name = $1 AND graph <> $2");
        ensure!(
            sql.query(&others, &[&table, &graph]).await?.is_empty(),
            "{labels} labels a table {table} with another graph, and that may be in another schema. \
             Give --table with its schema, or delete that row"
        );
    }
    // A label that it has had elsewhere would stand still.
    for former in sql.query(FORMER_LABELS, &[&table, &labels]).await? {
        let former: &str = former.get(0);
        let row = format!("FROM {former} WHERE table_name = $1 AND graph = $2");
        if !sql.query(&format!("SELECT {row}"), &[&table, &graph]).await?.is_empty() {
            let deleted = sql.execute(&format!("DELETE {row}"), &[&table, &graph]).await;
            deleted.with_context(|| format!("delete the row of {table} from {former}"))?;
        }
    }
    Ok(labels)
}

impl Target {
    /// It changes if the table, or a partition of it, is emptied, dropped or replaced.
    ///
    /// It fails while the table has no key. A restore makes the table, copies the dump's rows into it, and adds the key last.
    /// No file shows that copy, so in a table that had been filled before it, those rows would stay.
    async fn file(&self, sql: &impl GenericClient) -> Result<String> {
        let Self { table, key, .. } = self;
        let oid: Option<u32> = sql.query_one("SELECT to_regclass($1)::oid", &[table]).await?.get(0);
        let found = sql.query_one(&format!("{TREE} {FILES}"), &[&oid, &&key[..]]).await?;
        ensure!(
            !found.get::<_, bool>(1),
            "{table} lacks its PRIMARY KEY ({}). Unless a restore is under way, add that, or drop the table",
            key[0]
        );
        Ok(found.get(0))
    }

    async fn count(&self, sql: &impl GenericClient) -> Result<i64> {
        Ok(sql.query_one(&format!("SELECT coalesce(sum({}), 0) FROM {}", self.term, self.table), &[]).await?.get(0))
    }

    fn ensure_unedited(&self, is_so: bool) -> Result<()> {
        self.is_edited.fetch_or(!is_so, SeqCst);
        ensure!(is_so, "somebody else has changed {}", self.table);
        Ok(())
    }

    /// The graph and the batch that it is labelled with.
    async fn label(&self, sql: &Client) -> Result<Option<(String, i64)>> {
        let query = format!("SELECT graph, batch FROM {} WHERE table_name = $1", self.labels);
        Ok(sql.query_opt(&query, &[&self.table]).await?.map(|row| (row.get(0), row.get(1))))
    }

    async fn check(&mut self, sql: &impl GenericClient) -> Result<()> {
        ensure!(self.file(sql).await? == self.file, "{} has been emptied, replaced or rewritten", self.table);
        // A restore also copies its rows into a table that is there already, as one is that the connector has just made again.
        let start = Instant::now();
        if let Some(expected) = self.sum.filter(|_| start >= self.count_due) {
            self.ensure_unedited(self.count(sql).await? == expected)?;
            self.count_due = Instant::now() + (start.elapsed() * COUNT_REST).min(COUNT_REST_MAX);
        }
        Ok(())
    }

    /// Labels the table with its batch, and commits, unless the rows have gone to a table that has taken its place.
    async fn commit(&mut self, writing: Transaction<'_>, batch: Batch) -> Result<()> {
        // A result without changes has locked nothing yet, and the table could be replaced between the check and the label.
        // A read's lock prevents that too, and unlike LOCK it works on a foreign table.
        writing.batch_execute(&format!("SELECT FROM {} LIMIT 0", self.table)).await?;
        self.check(&writing).await?;
        let labels = &self.labels;
        let label = format!(
            "INSERT INTO {labels} (table_name, graph, batch, written_at) VALUES ($1, $2, $3, now()) \
             ON CONFLICT (table_name) DO UPDATE SET graph = $2, batch = $3, written_at = now()"
        );
        // Other connectors may have labelled the table under its other names.
        let others = format!(
            "UPDATE {labels} r SET graph = $2, batch = $3, written_at = now()
             FROM pg_class c, format('%s.%I', relnamespace::regnamespace, relname) qualified
             WHERE c.oid = to_regclass($1) AND table_name <> $1
                AND (table_name IN (qualified, format('%I.%s', current_database(), qualified))
                    OR table_name = quote_ident(relname)
                        AND (relnamespace = (SELECT relnamespace FROM pg_class WHERE oid = r.tableoid) OR NOT {HAS_NAMESAKE}))"
        );
        for statement in [label, others] {
            writing.execute(&statement, &[&self.table, &self.graph, &(batch.0 as i64)]).await?;
        }
        writing.commit().await?;
        self.batch = Some(batch);
        self.is_edited.store(false, SeqCst);
        Ok(())
    }
}

/// An id as its column takes it. From 2⁶³ up, a number is the negative one with its bits.
fn text(id: &Id) -> String {
    if let Id::Number(number) = id { number.cast_signed().to_string() } else { id.to_string() }
}

/// SQL for whether a row's batch is none up to `batch_max`.
fn is_mislabelled(batch_max: i64) -> String {
    format!("(batch BETWEEN 0 AND {batch_max}) IS NOT TRUE")
}

impl Sink for TableSink {
    /// It asks again and again. A statement that waited for the lock would keep VACUUM from working in the whole database.
    async fn await_turn(&mut self) -> Result<()> {
        let lock = "SELECT pg_try_advisory_lock(hashtext('roundhouse'), $1::text::regclass::oid::int4)";
        let is_ours = async || anyhow::Ok(self.sql.query_one(lock, &[&self.target.table]).await?.get::<_, bool>(0));
        if !is_ours().await? {
            tracing::info!("another connector writes {}; standing by until it ends", self.target.table);
            while !is_ours().await? {
                sleep(STANDBY_TICK).await;
            }
        }
        let file = self.target.file(&self.sql).await?;
        // The lock may be that of a table which has been replaced since, by one that another connector writes.
        ensure!(is_ours().await?, "{} has been replaced", self.target.table);
        self.target.file = file;
        Ok(())
    }

    /// A server that was restored, or has failed over, has lost this connection. A table that is restored from a dump has not.
    async fn check(&mut self) -> Result<()> {
        let Target { table, graph, labels, batch, .. } = &self.target;
        let first = self.sql.query_opt(FIRST_LABELS, &[]).await?;
        ensure!(first.is_some_and(|row| row.get::<_, &str>(0) == labels), "{labels} has gone, or another hides it");
        if let Some(batch) = batch {
            let is_kept = self.target.label(&self.sql).await? == Some((graph.clone(), batch.0 as i64));
            ensure!(is_kept, "{labels} has lost the row of {table}, or somebody else has changed it");
        }
        self.target.check(&self.sql).await
    }

    async fn pairs(&mut self) -> Result<HashSet<Pair>> {
        // No other place says which batch a row had. So after an edit, all get the next.
        let batch_max = match self.target.is_edited.load(SeqCst) {
            true => -1,
            false => self.target.label(&self.sql).await?.map_or(i64::MAX, |(_, batch)| batch),
        };
        let query =
            format!("SELECT left_id, right_id, {PAIR_TERM}, {} FROM {}", is_mislabelled(batch_max), self.target.table);
        let rows = self.sql.query_raw(&query, [0; 0]).await?;
        let id = |row: &tokio_postgres::Row, at: usize| match *row.columns()[at].type_() {
            Type::INT8 => row.try_get::<_, i64>(at).map(|id| Id::Number(id as u64)),
            _ => row.try_get(at).map(Id::Text),
        };
        let (mut rows, mut pairs, mut sum) = (pin!(rows), HashSet::new(), 0);
        while let Some(row) = rows.try_next().await? {
            if row.get(3) {
                self.batch_max = Some(batch_max);
            } else if pairs.insert((id(&row, 0)?, id(&row, 1)?)) {
                sum += i64::from(row.get::<_, i32>(2));
            }
        }
        self.target.sum = Some(sum);
        Ok(pairs)
    }

    async fn write_changes(&mut self, matching: &Matching, changes: &[Change]) -> Result<()> {
        let (table, id_type) = (&self.target.table, self.id_type);
        let rows = format!("unnest($1::text[]::{id_type}[], $2::text[]::{id_type}[]) AS roundhouse_changes (l, r)");
        let delete = format!("DELETE FROM {table} USING {rows} WHERE left_id = l AND right_id = r");
        let insert =
            format!("INSERT INTO {table} (left_id, right_id, batch) SELECT l, r, {} FROM {rows}", matching.batch);
        let (removed, added) = changes.split_at(changes.partition_point(|change| matches!(change, Change::Removed(_))));
        let writing = self.sql.transaction().await?;
        if let Some(batch_max) = self.batch_max.take() {
            writing.batch_execute(&format!("DELETE FROM {table} WHERE {}", is_mislabelled(batch_max))).await?;
        }
        for (statement, changes, sign) in [(delete, removed, -1), (insert, added, 1)] {
            let statement =
                format!("WITH terms AS ({statement} RETURNING {PAIR_TERM} term) SELECT count(*), sum(term) FROM terms");
            for chunk in changes.chunks(ROWS_MAX) {
                let ids = |(Change::Removed((left, right)) | Change::Added((left, right))): &Change| {
                    (text(left), text(right))
                };
                let (lefts, rights): (Vec<String>, Vec<String>) = chunk.iter().map(ids).unzip();
                let found = writing.query_one(&statement, &[&lefts, &rights]).await?;
                self.target.ensure_unedited(found.get::<_, i64>(0) == chunk.len() as i64)?;
                self.target.sum = self.target.sum.map(|sum| sum + sign * found.get::<_, i64>(1));
            }
        }
        self.target.commit(writing, matching.batch).await
    }

    async fn write_top(&mut self, top: &Betweenness, _: &RawValue) -> Result<()> {
        let (table, batch, id_type) = (&self.target.table, top.batch, self.id_type);
        let insert = format!(
            "INSERT INTO {table} (rank, vertex, score, batch) SELECT rank, vertex, score, {batch} \
             FROM unnest($1::text[]::{id_type}[], $2::float8[]) WITH ORDINALITY AS ranked (vertex, score, rank)"
        );
        let (vertices, scores): (Vec<String>, Vec<f64>) = top.top.iter().map(|it| (text(&it.vertex), it.score)).unzip();
        let writing = self.sql.transaction().await?;
        writing.batch_execute(&format!("DELETE FROM {table}")).await?;
        writing.execute(&insert, &[&vertices, &scores]).await?;
        self.target.sum = Some(self.target.count(&writing).await?);
        self.target.commit(writing, batch).await
    }
}
