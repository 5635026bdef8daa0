//! `roundhouse connect from-postgres`.
//!
//! The snapshot is not one of Postgres's, which would end with its connection. The connector notes a place in the WAL, then
//! reads the rows in the order of their ends, in as many sessions as it takes, and then applies all changes since that
//! place. An edge that never changed is right by the scan, and any other by its last change.
//!
//! The slot is advanced only to positions that the cluster has saved. So a slot that is ahead of the saved position proves
//! that changes were lost, and the connector stops rather than go on with a wrong graph. [`history`](super::history) has the opposite
//! case, of a server that has gone back.

use std::cmp::Ordering;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use futures::{FutureExt, TryStreamExt};
use pgwire_replication::{Lsn, ReplicationClient};
use roundhouse_client::{Body, NamedUpdate, Op};
use roundhouse_model::Shape;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_postgres::Client;

use super::changes::{Changes, Position, Request, START_AFRESH, Snapshot};
use super::history::{History, ensure_same_past};
use super::origin::Origin;
use super::policies::{check_policies, with_all_rows};
use super::raw::Alphabet;
use super::seams::Seams;
use super::server::{ServerFlags, await_commits, await_transactions, ensure_no_standby, leave_mark, wal_end};
use super::stamp::Stamp;
use super::survivors::spare_edges;
use super::table::{Row, Signs, Table, TableFlags};
use super::tally::Tally;
use super::tunnel::{BAD_TEXT_CODES, is_bad_text};
use crate::graphs::Graph;
use crate::inward::{Feed, Groups, IDLE_TICK, RejectFlags, Rejects, STOP_EVERY};
use crate::sessions::{Retries, fatal, lost};
use crate::{Context, Metrics};

/// A commit that stays unseen for longer may be waiting for a replica, and the stream would time out meanwhile.
const COMMIT_PATIENCE: Duration = Duration::from_secs(3);

/// The flags of `roundhouse connect from-postgres`.
#[derive(clap::Args)]
pub struct FromPostgres {
    /// The graph to feed.
    #[arg(long, default_value = "compat")]
    graph: String,
    #[command(flatten)]
    table: TableFlags,
    /// The replication slot, which is created if need be. It also names the position in the cluster. [default: roundhouse_GRAPH]
    #[arg(long, value_name = "NAME")]
    slot: Option<String>,
    /// The publication that has the table, which is created if need be. [default: the slot's name]
    #[arg(long, value_name = "NAME")]
    publication: Option<String>,
    /// Takes the snapshot even if the graph has edges already. Those that are not in the table stay.
    // It lets a table feed a graph whose claims are to be kept, as after a restore. It is off because the graph may then never
    // equal the table. Turn it on if you accept those edges, or will delete them. There is no gain to measure. See
    // journal/connectors.md and journal/bugs/unpublished-edges-pass-for-empty.md.
    #[arg(long)]
    keep_edges: bool,
    #[command(flatten)]
    rejects: RejectFlags,
    #[command(flatten)]
    server: ServerFlags,
}

/// The half of the connector that talks to Postgres.
pub(super) struct Reader {
    pub server: ServerFlags,
    flags: TableFlags,
    pub table: Table,
    pub slot: String,
    pub publication: String,
    rejects: Rejects,
    pub metrics: Metrics,
    /// Whether the stream has had a change of a partition that is gone, and no audit has followed.
    pub has_lost_part: bool,
    /// Whether to stream text as it is stored. That is not the rule, since only the server can convert every encoding.
    is_raw: bool,
}

impl FromPostgres {
    pub(crate) async fn run(self, context: Context) -> Result<()> {
        let slot = self.slot.unwrap_or_else(|| format!("roundhouse_{}", self.graph.replace('-', "_")));
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
        ensure!(slot.len() < 64 && slot.bytes().all(is_allowed), "--slot is up to 63 of a-z0-9_, which {slot} is not");
        let (rejects, metrics) = (self.rejects.open(&context.metrics)?, context.metrics.clone());
        let graph = Graph::find(&context.client, &self.graph).await?;
        let sql = self.server.connect_as_feed().await?;
        let table = self.table.find(&sql, &graph).await?;
        if graph.is_weighted() && !table.has_weights() {
            tracing::warn!(
                "{} has no column named weight, so each edge weighs 1. To name another, give --weight",
                table.name
            );
        }
        let publication = self.publication.unwrap_or_else(|| slot.clone());
        let (server, flags) = (self.server, self.table);
        let mut reader =
            Reader { server, flags, table, slot, publication, rejects, metrics, has_lost_part: false, is_raw: false };

        // The edges are counted first, so that none is from a second connector that has begun meanwhile.
        let may_have_edges = graph.may_have_edges(&context.client).await?;
        let saved = Feed::peek(&context, &graph, &reader.slot).await?;
        ensure!(
            saved.is_some() || !may_have_edges || self.keep_edges,
            "{} has edges already, or updates that are not published yet, and would not come to equal the table. Use an empty graph, or --keep-edges",
            self.graph
        );
        let first = reader.prepare(&sql, saved).await?;
        drop(sql);
        let mut feed = Feed::take_over(&context, &[graph], &reader.slot, first).await?.remove(0);
        let mut retries = Retries::new(&context.metrics);
        loop {
            let outcome = session(&mut reader, &mut feed).await.or_else(stop_at_bad_row);
            reader.is_raw = outcome.as_ref().err().map_or(reader.is_raw, is_bad_text);
            feed.conclude(&outcome).await?;
            retries.outlast(outcome).await?;
        }
    }
}

/// Unlike the stream, a query cannot pass over a row that is no text.
fn stop_at_bad_row(error: anyhow::Error) -> Result<()> {
    match error.downcast_ref().and_then(tokio_postgres::Error::as_db_error) {
        Some(why) if BAD_TEXT_CODES.contains(&why.code().code()) => {
            fatal!("cannot read a row's ends or weight: {}. Correct or delete that row", why.message())
        }
        _ => Err(error),
    }
}

/// Reads the next request while the last is being saved, until either fails. What has been read by then is saved.
async fn session(reader: &mut Reader, feed: &mut Feed<Position>) -> Result<()> {
    let (requests, mut queue) = mpsc::channel::<Request>(1);
    let (saved, saved_news) = watch::channel(feed.position().clone());
    let mut saving = pin!(async {
        while let Some((updates, position)) = queue.recv().await {
            feed.save(&updates, position).await?;
            saved.send_replace(feed.position().clone());
        }
        Ok(())
    });
    tokio::select! {
        outcome = &mut saving => outcome,
        outcome = reader.read(requests, saved_news) => saving.await.and(outcome),
    }
}

impl Reader {
    /// Checks the server, and returns a first position unless one is saved.
    async fn prepare(&self, sql: &Client, saved: Option<Position>) -> Result<Option<Position>> {
        let rights =
            "SELECT current_setting('wal_level') = 'logical', has_column_privilege($1::oid, $2::text, 'SELECT')";
        let row = sql.query_one(rights, &[&self.table.oid, &self.table.columns[0]]).await?;
        ensure!(row.get::<_, bool>(0), "the server needs wal_level = logical");
        ensure!(row.get::<_, bool>(1), "this user needs: GRANT SELECT ON {}", self.table.name);
        ensure_no_standby(sql).await?;
        let risk = self.table.risk(sql, &self.publication).await?;
        if let Some(position) = &saved {
            // A connector with wrong flags must not take over from one with the right ones.
            Origin::of(sql, &self.table, &self.publication).await?.must_be(&position.origin, &self.slot)?;
            risk.inspect(|risk| tracing::warn!("{risk}"));
            return Ok(None);
        }
        // One that has the table already may serve others, who need that identity.
        let has_it = "SELECT FROM pg_publication p JOIN pg_publication_tables USING (pubname) \
            WHERE pubname = $1 AND tablename = (SELECT relname FROM pg_class WHERE oid = $2) LIMIT 1";
        let is_published = sql.query_opt(has_it, &[&self.publication, &self.table.oid]).await?.is_some();
        if let Some(flaw) = self.table.flaw(sql).await?.or(risk.filter(|_| !is_published)) {
            bail!(flaw);
        }
        check_policies(sql, &self.table).await?;
        self.table.check_identity(sql).await?;
        self.table.publish(sql, &self.publication).await?;
        let origin = Origin::of(sql, &self.table, &self.publication).await?;
        // It may have been altered just before its version was read.
        self.table.publish(sql, &self.publication).await?;
        // Postgres cannot send a change that is older than its publication, and an earlier slot would have such ones.
        tracing::info!("waiting for the transactions that are older than the publication");
        await_transactions(sql).await?;
        // The snapshot needs nothing of what an earlier slot has lost.
        let drop_lost = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1 \
            AND database = current_database() AND wal_status = 'lost'";
        sql.execute(drop_lost, &[&self.slot]).await.context("cannot drop the slot, which has lost its WAL")?;
        let create = "SELECT pg_create_logical_replication_slot($1, 'pgoutput') \
            WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1)";
        sql.execute(create, &[&self.slot]).await.context("cannot create the slot: the user needs REPLICATION")?;
        // Another connector's slot has no position until it is ready.
        while self.slot_lsn(sql).await? == Some(0) {
            sleep(IDLE_TICK / 10).await;
        }
        let is_usable = self.slot_lsn(sql).await?.is_some();
        ensure!(is_usable, "the slot {} is of another database, or of another kind. Choose another --slot", self.slot);
        Ok(Some(self.beginning(sql, origin).await?))
    }

    /// A position from which to take a snapshot now.
    pub async fn beginning(&self, sql: &Client, origin: Origin) -> Result<Position> {
        let (stamp, _) = Stamp::default().renewed(sql, &self.table).await?;
        let lsn = wal_end(sql).await?;
        // A commit is in the WAL a moment before others see it. One that is just before `lsn` must be seen by the scan.
        tracing::info!("waiting for the transactions that are under way");
        await_transactions(sql).await?;
        Ok(Position {
            origin,
            snapshot: Snapshot::After(None),
            lsn,
            part: None,
            signs: Signs::default(),
            sum: None,
            stamp,
            audited_lsn: 0,
            history: History::new(timeline(sql).await?, lsn),
        })
    }

    /// A check that the table is still the one of `position`, and still sound. It is repeated while the reader is at work.
    fn table_check<'a>(&self, sql: &'a Client, position: &Position) -> impl AsyncFn() -> Result<()> + use<'a> {
        let (flags, graph, origin) = (self.flags.clone(), self.table.graph.clone(), position.origin.clone());
        let (slot, publication) = (self.slot.clone(), self.publication.clone());
        async move || {
            ensure_no_standby(sql).await?;
            let table = flags.find(sql, &graph).await?;
            Origin::of(sql, &table, &publication).await?.must_be(&origin, &slot)?;
            if let Some(flaw) = table.flaw(sql).await? {
                lost!("the graph may have come to differ from the table, since {flaw}. After that: {START_AFRESH}");
            }
            table.check_identity(sql).await
        }
    }

    /// Fails for good unless the server's WAL reaches `position`, on its timeline. The position then moves to the server's.
    async fn check_wal(&self, sql: &Client, position: &mut Position) -> Result<()> {
        let (timeline, history) = (timeline(sql).await?, &mut position.history);
        let shared_end = match timeline.cmp(&history.timeline) {
            Ordering::Less => 0,
            Ordering::Equal => wal_end(sql).await?,
            Ordering::Greater => history.left_at(&self.server.history_file(timeline).await?),
        };
        history.timeline = timeline;
        ensure_same_past(shared_end >= position.lsn.max(history.end()))
    }

    /// Where the slot is. It fails for good unless the slot has every change after `position`.
    pub async fn check_slot(&self, sql: &Client, position: &Position) -> Result<u64> {
        let slot = &self.slot;
        match self.slot_lsn(sql).await? {
            None => lost!("the slot {slot} is gone or has lost its WAL, and changes with it. {START_AFRESH}"),
            Some(lsn) if lsn > position.lsn => {
                lost!("the slot {slot} has moved past changes that this graph does not have. {START_AFRESH}")
            }
            Some(lsn) => Ok(lsn),
        }
    }

    /// How far the slot has been advanced, if it is of use; 0 while it is being created.
    async fn slot_lsn(&self, sql: &Client) -> Result<Option<u64>> {
        let query = "SELECT coalesce(confirmed_flush_lsn - '0/0', 0)::int8, to_jsonb(s) @> '{\"two_phase\": true}' \
            FROM pg_replication_slots s WHERE slot_name = $1 \
            AND plugin = 'pgoutput' AND database = current_database() AND wal_status IS DISTINCT FROM 'lost'";
        let Some(row) = sql.query_opt(query, &[&self.slot]).await? else { return Ok(None) };
        if row.get(1) {
            fatal!("the slot {} sends prepared transactions before they commit. Use one without two_phase", self.slot);
        }
        Ok(Some(row.get::<_, i64>(0) as u64))
    }

    /// The changes from the commit at `start` on, and where the slot is. That must not be past `position`.
    pub async fn replicate(&self, sql: &Client, position: &Position, start: u64) -> Result<(ReplicationClient, u64)> {
        // The server takes a moment to notice that a stream has been dropped.
        let (held, deadline) =
            ("SELECT FROM pg_replication_slots WHERE slot_name = $1 AND active", Instant::now() + IDLE_TICK);
        while Instant::now() < deadline && sql.query_opt(held, &[&self.slot]).await?.is_some() {
            sleep(IDLE_TICK / 50).await;
        }
        let start = Lsn::from_u64(start);
        let stream = self.server.replicate(sql, &self.slot, &self.publication, start, self.is_raw).await?;
        // Postgres begins at the slot's own position, if that is later. It stands still only now that it is held.
        Ok((stream, self.check_slot(sql, position).await?))
    }

    /// The [`Changes::alphabet`] of this session.
    pub async fn alphabet(&self, sql: &Client) -> Result<Option<Alphabet>> {
        if self.is_raw { Alphabet::of(sql).await } else { Ok(None) }
    }

    /// Reads until something fails, or a new session must audit or copy the table, or go by other ancestors.
    async fn read(&mut self, requests: mpsc::Sender<Request>, saved: watch::Receiver<Position>) -> Result<()> {
        let (sql, mut position) = (self.server.connect_as_feed().await?, saved.borrow().clone());
        let check_table = self.table_check(&sql, &position);
        check_table().await?;
        self.table.report_refusals(&sql).await?;
        if self.has_lost_part {
            // The audit covers all that the former ones have changed.
            self.table.ancestors = self.flags.find(&sql, &self.table.graph).await?.ancestors;
        }
        self.check_wal(&sql, &mut position).await?;
        self.check_slot(&sql, &position).await?;
        if position.is_copy_due() {
            position.snapshot = Snapshot::After(None);
            // The copy's rows may be other and older ones.
            position.history.written.clear();
            position.history.seal = None;
        }
        let (lag, lagging) = (self.metrics.lag.clone(), saved.clone());
        let measuring = async {
            loop {
                let end = wal_end(&sql).await?;
                lag.set(end.saturating_sub(lagging.borrow().lsn) as i64);
                sleep(IDLE_TICK).await;
                check_table().await?;
            }
        };
        let (tally, server, table, slot) =
            (Tally::default(), self.server.clone(), self.table.clone(), self.slot.clone());
        let audited = Notify::new();
        let tallying = async {
            audited.notified().await;
            tally.keep(&server, &sql, &table, &slot).await
        };
        let mut progress = saved.clone();
        let moving = async {
            let ancestors = table.await_other_ancestors(&sql).await?;
            // Until the stream is here, a change of a former parent may still be one of this table.
            let end = wal_end(&sql).await?;
            progress.wait_for(|saved| saved.lsn >= end).await?;
            // The next session would take no census of a table that is no partition any more.
            while tally.is_counting() {
                sleep(IDLE_TICK / 10).await;
            }
            tracing::info!("{} or a parent of it has been attached or detached", table.name);
            anyhow::Ok(ancestors)
        };
        let reading = async {
            let stamped_lsn = self.audit(&sql, &mut position).await?;
            self.has_lost_part = false;
            requests.send((Groups::default(), position.clone())).await?;
            // They are found before the census begins, which must see all that the server may have left out.
            let seams = Seams::find(&sql, &table).await?;
            audited.notify_one();
            if !self.scan(&sql, &mut position, &requests).await? {
                return Ok(());
            }
            let (stream, slot_lsn) = self.replicate(&sql, &position, position.history.last.lsn).await?;
            let mut changes = Changes::new(&table, &tally, position, slot_lsn);
            changes.alphabet = self.alphabet(&sql).await?;
            changes.stamped_lsn = stamped_lsn;
            self.stream(&sql, stream, seams, changes, &requests, saved).await
        };
        tokio::select! {
            outcome = reading => outcome,
            outcome = measuring => outcome,
            outcome = tallying => outcome,
            outcome = moving => outcome.map(|ancestors| self.table.ancestors = ancestors),
        }
    }

    /// A connection on which to read the table's rows.
    pub async fn connect_for_rows(&self) -> Result<Client> {
        let sql = self.server.connect_as_feed().await?;
        self.table.find_operators(&sql).await?;
        Ok(sql)
    }

    /// Copies the rows if that is due. It says no if the table must be audited first.
    async fn scan(
        &mut self,
        control: &Client,
        position: &mut Position,
        requests: &mpsc::Sender<Request>,
    ) -> Result<bool> {
        let Snapshot::After(after) = &position.snapshot else { return Ok(true) };
        // A commit is streamed before others see it. A copy that did not see one which is saved would undo it.
        if after.is_none() && position.history.last.micros.is_some() {
            self.table.await_writers(control).await?;
        }
        let sql = self.connect_for_rows().await?;
        let scanning = async { Ok(sql.query_raw(&self.table.scan(after.as_ref()), [0; 0]).await?) };
        let mut rows = pin!(with_all_rows(&sql, &self.table, scanning).await?);
        // No later audit would notice what was done to the table just before the scan, and undone after it. The scan goes by
        // names, which its lock now keeps as they are.
        self.table_check(control, position)().await?;
        if !position.stamp.has_same_rows(control, &self.table).await? {
            return Ok(false);
        }
        // The scan also sees commits that did not wait for the disk, and a crash would undo those without a trace in the WAL.
        position.history.expect_mark(leave_mark(control).await?);
        let (mut updates, mut group, mut last) = (Groups::default(), Vec::<NamedUpdate>::new(), None);
        let after = |row: &tokio_postgres::Row| Snapshot::After(Some([row.get(0), row.get(1)]));
        let outcome = loop {
            let Some(found) = rows.try_next().await? else {
                position.snapshot = Snapshot::Done;
                break Ok(());
            };
            let row: Row = std::array::from_fn(|at| {
                (at < found.len()).then(|| found.get::<_, Option<&str>>(at))?.map(str::as_bytes)
            });
            match self.table.update(Op::Insert, &row, &mut position.signs) {
                Ok(update) => group.push(update),
                Err(why) => {
                    let shown = self.table.describe(&row);
                    if let Err(error) =
                        self.rejects.reject(&format!("the row {shown} of the snapshot"), &why, shown.clone())
                    {
                        position.snapshot = last.as_ref().map_or(position.snapshot.clone(), after);
                        break Err(error);
                    }
                    // If only its weight is bad, an earlier copy may have had a good one.
                    group.extend(self.table.update(Op::Delete, &row, &mut position.signs.clone()));
                }
            }
            if row[..2].contains(&None) {
                continue;
            }
            if group.len() >= STOP_EVERY {
                position.snapshot = after(&found);
                updates.push(group.drain(..));
                updates.stop_at(position.clone());
            }
            last = Some(found);
            if updates.size() + STOP_EVERY * self.table.size_max() > Body::UPDATES_MAX {
                self.send_copied((std::mem::take(&mut updates), position.clone()), requests).await?;
            }
        };
        updates.push(group);
        self.send_copied((updates, position.clone()), requests).await?;
        outcome?;
        tracing::info!("the snapshot of {} is read", self.table.name);
        Ok(true)
    }

    /// Sends a part of the copy. Its deletes are of rows with a bad weight, whose reverse rows may be good.
    async fn send_copied(&mut self, mut request: Request, requests: &mpsc::Sender<Request>) -> Result<()> {
        let is_undirected = self.table.graph.definition.shape() == Shape::Undirected;
        if is_undirected && request.0.iter().any(|named| named.update.op == Op::Delete) {
            let sql = self.connect_for_rows().await?;
            // It could wait for ever behind a migration that waits for the scan.
            sql.batch_execute("SET lock_timeout = '2s'").await?;
            spare_edges(&sql, &self.table, &mut request, true).await?;
        }
        self.rejects.sync()?;
        Ok(requests.send(request).await?)
    }

    async fn stream(
        &mut self,
        sql: &Client,
        mut stream: ReplicationClient,
        mut seams: Option<Seams>,
        mut changes: Changes<'_>,
        requests: &mpsc::Sender<Request>,
        saved: watch::Receiver<Position>,
    ) -> Result<()> {
        let (mut tick, mut looked) = (Instant::now() + IDLE_TICK, Instant::now());
        let (check_table, mut first_told) = (self.table_check(sql, &saved.borrow()), None);
        let is_undirected = self.table.graph.definition.shape() == Shape::Undirected;
        let mut is_behind_copy = changes.is_behind_copy();
        let mut rows = if is_undirected || is_behind_copy { Some(self.connect_for_rows().await?) } else { None };
        loop {
            let event = match stream.recv().now_or_never() {
                Some(event) => Some(event),
                // Transactions gather for as long as the last request has not been taken.
                None if changes.has_committed() => tokio::select! {
                    event = stream.recv() => Some(event),
                    _ = requests.reserve() => None,
                },
                None => timeout_at(tick, stream.recv()).await.ok(),
            };
            if let (Some(seams), Some(Ok(Some(event)))) = (&mut seams, &event)
                && let Some(seam) = seams.before(event)
            {
                drop(stream);
                let position = saved.borrow().clone();
                (stream, _) = self.replicate(sql, &position, seam).await?;
                if first_told.is_some() {
                    stream.update_applied_lsn(Lsn::from_u64(changes.next_slot_lsn(&position)));
                    first_told = Some(Instant::now());
                }
                continue;
            }
            let is_due = event.is_none() || Instant::now() >= tick;
            let is_stamped = changes.stamped_lsn.is_some();
            let taken =
                event.map_or(Ok(()), |event| changes.take(event?.context("the stream ended")?, &mut self.rejects));
            if is_due || taken.is_err() {
                changes.flush();
            }
            // Nothing that follows a change of the table's definition is saved before that has been looked at.
            let has_updates = changes.ready.iter().any(|(updates, _)| !updates.is_empty());
            if !changes.ready.is_empty() && (has_updates || changes.is_described() || looked.elapsed() >= IDLE_TICK) {
                if changes.is_described() {
                    let Ok(awaited) = timeout(IDLE_TICK, changes.await_alterers(sql)).await else {
                        // The commit may be waiting for this very stream, if the server has made it its synchronous standby.
                        drop(stream);
                        return changes.await_alterers(sql).await;
                    };
                    awaited?;
                    check_table().await?;
                    self.table.report_refusals(sql).await?;
                }
                let mut is_harmless = is_stamped || changes.renew_stamp(sql).await?;
                if let Some(seams) = seams.as_ref().filter(|_| !is_stamped) {
                    is_harmless &= seams.are_all(sql, &self.table).await?;
                }
                self.has_lost_part = changes.has_lost_part(sql).await?;
                if self.has_lost_part || !is_harmless {
                    // The library tells the server only now and then. If every session were short, the slot would stand still.
                    if let Some(told) = first_told {
                        sleep_until(told + IDLE_TICK).await;
                    }
                    return Ok(());
                }
                looked = Instant::now();
            }
            while let Some(mut request) = changes.ready.pop_front() {
                let writers = Vec::from_iter(std::mem::take(&mut changes.writers));
                if let Some(rows) = &rows {
                    // Until others see a delete, the table still shows the very row that it deletes.
                    let Ok(awaited) = timeout(COMMIT_PATIENCE, await_commits(sql, &writers)).await else {
                        drop(stream);
                        return await_commits(sql, &writers).await;
                    };
                    awaited?;
                    if is_behind_copy {
                        spare_edges(rows, &self.table, &mut request, false).await?;
                    }
                    if is_undirected {
                        spare_edges(rows, &self.table, &mut request, true).await?;
                    }
                }
                is_behind_copy = request.1.history.is_behind_copy();
                rows = rows.filter(|_| is_undirected || is_behind_copy);
                self.rejects.sync()?;
                requests.send(request).await?;
                if saved.borrow().is_copy_due() {
                    return taken;
                }
                if taken.is_ok() && changes.is_past_proved() {
                    stream.update_applied_lsn(Lsn::from_u64(changes.next_slot_lsn(&saved.borrow())));
                    first_told.get_or_insert_with(Instant::now);
                    changes.seal_if_idle(sql).await?;
                }
                tick = Instant::now() + IDLE_TICK;
            }
            taken?;
        }
    }
}

async fn timeline(sql: &Client) -> Result<u32> {
    let file: String = sql.query_one("SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)", &[]).await?.get(0);
    Ok(u32::from_str_radix(&file, 16)?)
}
