//! Restoring a backup, as any client could.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_client::{At, Body, Client, Definition, Error, Graph, GraphState, Member, Producer, Status};
use roundhouse_model::{Batch, Update, mix};
use roundhouse_protocol::Placing;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::archive::Series;
use crate::check::tally;
use crate::claims::Reclaim;
use crate::layouts::Layouts;
use crate::stage::Stage;
use crate::{Archive, Contents, Manifest, sources};

/// How long a silent worker is waited for. The graphs of a full cluster may not fit without it.
const WORKER_WAIT: Duration = Duration::from_secs(15);
const CLOSE_TRIES: u32 = 10;
const CLOSE_PAUSE: Duration = Duration::from_millis(500);
/// How long another client's close is waited for, in a cluster that cannot do that waiting itself.
const OTHERS_WAIT: Duration = Duration::from_secs(30);
const PARTS_AHEAD: usize = 8;
/// This many parts always fit the open batch.
const PARTS_PER_BATCH: u64 = 10;

/// How to restore.
#[derive(Clone, Debug, Default)]
pub struct Restore {
    /// The cluster closes batches only when it is asked to.
    pub closes_batches: bool,
    /// The cluster holds an interrupted restore of the same backup. Sending it all again leads to the same graphs.
    pub is_repeat: bool,
    /// The graphs to restore. If it is empty, all are.
    pub only: Vec<Graph>,
    /// Another name for the only graph. It then lives beside the cluster's own, whose batches go on as they were.
    pub copy: Option<Graph>,
}

/// The body that creates a graph with `placing`. Only such a request may take the room that is kept spare.
fn placed(contents: &Contents, placing: &Placing) -> Result<serde_json::Value> {
    let mut body = json!(definition(contents)?);
    body["placing"] = json!(placing);
    Ok(body)
}

impl Restore {
    /// Loads a backup into graphs that are empty or missing, and fails unless they then give the digests that they had.
    pub async fn run(self, archive: &Archive, client: &Client) -> Result<Manifest> {
        let mut manifest = archive.manifest().await?.context("there is no whole backup there")?;
        let mut archive = archive.of(&manifest);
        for graph in &self.only {
            ensure!(manifest.graphs.iter().any(|contents| contents.graph == *graph), "the backup has no graph {graph}");
        }
        let all_graphs = Vec::from_iter(manifest.graphs.iter().map(|contents| contents.graph));
        manifest.graphs.retain(|contents| self.only.is_empty() || self.only.contains(&contents.graph));
        let mut quota = None;
        if let Some(copy) = self.copy {
            ensure!(self.only.len() == 1, "--as takes just one --graph");
            let contents = &mut manifest.graphs[0];
            // The graph may have been over its quota, which would refuse the copy's inserts.
            quota = contents.definition.insert(definition(contents)?).max_bytes.take().map(|bytes| (copy, bytes));
            archive = archive.copying(std::mem::replace(&mut contents.graph, copy));
            (manifest.is_copy, manifest.has_layouts) = (true, false);
        }
        let archive = &archive;
        self.make_way(archive, &manifest, client).await?;
        if !manifest.is_copy {
            self.skip_past(&manifest, client).await?;
        }
        let is_laid_out = manifest.has_layouts && self.lay_out(archive, &all_graphs, &manifest, client).await?;
        // Otherwise one by one, so that each is placed knowing how large the earlier ones are.
        for contents in &manifest.graphs {
            self.create(contents, &manifest, client).await?;
            if let Some((copy, _)) = quota {
                client.set_quota(copy, None).await?;
            }
            if self.is_repeat
                && let Some(state) = client.graph_state(contents.graph).await?
                && Stage::of(contents, &manifest, &state) == Some(Stage::Deadlines)
            {
                continue;
            }
            let mut producer = Stage::Filling.producer(contents, &manifest, client)?;
            let mut at = self.fill(archive, contents, &manifest, client, &mut producer).await?;
            // This hands back what the graph has not used of the room that was kept for it. While any is kept, no graph
            // spreads. So it stays kept if the backup's other graphs may follow, until another client writes.
            if is_laid_out && manifest.graphs.len() == all_graphs.len() {
                at = self.send_nothing(contents, client, &mut producer).await?;
            }
            let (found, expected) = (shown(contents, client, at).await?, expected(contents));
            ensure!(
                found == expected,
                "the edges and the digest of {} are {found:?}, not {expected:?}",
                contents.graph
            );
        }
        // Only now, as what has run out meanwhile would have spoilt the proof.
        for contents in &manifest.graphs {
            let mut producer = Stage::Deadlines.producer(contents, &manifest, client)?;
            self.set_deadlines(archive, contents, client, &mut producer).await?;
            sources::restore(archive, contents, client).await?;
        }
        if let Some((copy, max_bytes)) = quota {
            client.set_quota(copy, Some(max_bytes)).await?;
        }
        // A backup has no source that is still in an open manual batch.
        if self.closes_batches && manifest.graphs.iter().any(|contents| contents.sources > 0) {
            close_batch(client, &graphs_of(&manifest)).await?;
        }
        Ok(manifest)
    }

    async fn skip_past(&self, manifest: &Manifest, client: &Client) -> Result<()> {
        if self.closes_batches {
            close_batch(client, &graphs_of(manifest)).await?;
        }
        client.skip_batches_past(manifest.batch).await.context("cannot go on above the backup's batch")?;
        if self.closes_batches {
            close_batch(client, &graphs_of(manifest)).await?;
        }
        Ok(())
    }

    async fn set_deadlines(
        &self,
        archive: &Archive,
        contents: &Contents,
        client: &Client,
        producer: &mut Producer,
    ) -> Result<()> {
        // A deadline that has passed ends its claim in the next batch, and `delete_on_release` would then do nothing.
        // So a first pass sends only those.
        let passes = [true, false].into_iter().flat_map(|pass| std::iter::repeat(pass).zip(0..contents.deadline_parts));
        for (is_first_pass, number) in passes {
            let part = archive.read(Series::Deadlines(contents.graph), number).await?;
            let lines = part.as_ref().split_inclusive(|&byte| byte == b'\n');
            let csv =
                Vec::from_iter(lines.filter(|it| it.starts_with(b"delete_on_release,") == is_first_pass)).concat();
            if csv.is_empty() {
                continue;
            }
            let at = send_in_pieces(producer, contents.graph, &csv, async || Ok(false)).await?;
            if self.closes_batches {
                close_batch(client, &[contents.graph]).await?;
            }
            shown(contents, client, at).await?;
        }
        Ok(())
    }

    /// In an equal cluster, creates the graphs where they were, with their room kept for them. Says whether it is one.
    async fn lay_out(
        &self,
        archive: &Archive,
        all_graphs: &[Graph],
        manifest: &Manifest,
        client: &Client,
    ) -> Result<bool> {
        let Some(placings) = Layouts::placings_in(archive, client).await? else { return Ok(false) };
        let is_chosen = |graph: &Graph| manifest.graphs.iter().any(|contents| contents.graph == *graph);
        let placings =
            Vec::from_iter(all_graphs.iter().zip(placings).filter_map(|(graph, it)| is_chosen(graph).then_some(it)));
        let mut is_any_missing = false;
        for contents in &manifest.graphs {
            let is_missing = client.definition(contents.graph).await?.is_none();
            // A graph that was made for this restore may have a quota, and clients that know it.
            if !is_missing && !self.only.is_empty() {
                return Ok(true);
            }
            is_any_missing |= is_missing;
        }
        // No graph is worth giving up for a place that a silent worker would have to fill.
        if (self.is_repeat && !is_any_missing) || does_worker_stay_silent(client).await? {
            return Ok(true);
        }
        // A new cluster's first graphs may lie otherwise, and so may those of a run that found a node down.
        let firsts = Graph::FIRST.into_iter().filter(|_| !self.is_repeat && self.only.is_empty());
        for graph in firsts.chain(manifest.graphs.iter().map(|it| it.graph)) {
            let dropped = drop_if_empty(client, graph).await;
            // If no graph has to be created, the token need not allow a drop.
            let error = dropped.as_ref().err().and_then(|error| error.downcast_ref());
            if !is_any_missing && matches!(error, Some(Error::Refused { status: 403, .. })) {
                return Ok(true);
            }
            dropped?;
        }
        for (contents, placing) in manifest.graphs.iter().zip(placings) {
            match client.create_graph_by(contents.graph, &placed(contents, &placing)?).await {
                Ok(_) => {}
                // The rest are created in their turn, wherever there is room.
                Err(Error::Refused { status: 400 | 507, .. }) => break,
                Err(error) => return Err(error).with_context(|| format!("cannot create {}", contents.graph)),
            }
        }
        Ok(true)
    }

    /// Deletes an edge that the graph does not have, and says when that shows.
    ///
    /// The edge follows from the graph's digest, so no graph has it by chance. The caller checks the digest afterwards.
    async fn send_nothing(&self, contents: &Contents, client: &Client, producer: &mut Producer) -> Result<At> {
        let id = contents.graph_digest.bytes().fold(0, |id, digit| mix(id ^ u64::from(digit)));
        let receipt = producer.send(contents.graph, &[Update::delete(id, mix(id))]).await?;
        if self.closes_batches {
            close_batch(client, &[contents.graph]).await?;
        }
        Ok(At::showing(receipt))
    }

    /// Creates a graph if it is missing. A new cluster's first graphs give way, if they are empty and the backup lacks them.
    async fn create(&self, contents: &Contents, manifest: &Manifest, client: &Client) -> Result<()> {
        // Creating takes the admin's token, even if there is nothing to create.
        if client.definition(contents.graph).await?.is_some() {
            return Ok(());
        }
        let is_spare = |&first: &Graph| self.only.is_empty() && manifest.graphs.iter().all(|it| it.graph != first);
        let mut spares = Graph::FIRST.into_iter().filter(is_spare);
        loop {
            let mut created = client.create_graph(contents.graph, &definition(contents)?).await;
            if matches!(created, Err(Error::Refused { status: 507, .. })) && !manifest.is_copy {
                created = client.create_graph_by(contents.graph, &placed(contents, &Placing::anywhere())?).await;
            }
            let (Err(Error::Refused { status: 507, .. }), Some(spare)) = (&created, spares.next()) else {
                return created.map(drop).with_context(|| format!("cannot create {}", contents.graph));
            };
            drop_if_empty(client, spare).await?;
        }
    }

    /// Gives a graph its edges, capacities and claims, and says when they show.
    async fn fill(
        &self,
        archive: &Archive,
        contents: &Contents,
        manifest: &Manifest,
        client: &Client,
        producer: &mut Producer,
    ) -> Result<At> {
        let (graph, expected) = (contents.graph, expected(contents));
        let mut at = if manifest.is_copy { At::Latest } else { At::AtLeast(manifest.batch.next()) };
        let shown = async |at| shown(contents, client, at).await;
        // A full cluster refuses even the inserts that it has already.
        let mut is_whole = self.is_repeat && contents.parts > 0 && shown(At::Latest).await? == expected;
        if is_whole {
            // A write that changes nothing ends those of the last run that are still on their way.
            at = self.send_nothing(contents, client, producer).await?;
            is_whole = shown(at).await? == expected;
        }
        let mut reclaim = Reclaim::read(archive, contents).await?;
        let part = async |(count, number)| archive.part(graph, number).await.map(|body| (count, body));
        let order = (1..).zip(loading_order(contents.parts, manifest.is_unordered));
        let mut parts = stream::iter(order).map(part).buffered(PARTS_AHEAD);
        // Manual batches must end between two parts, and a nearly full cluster takes only pieces of one.
        let (mut next, mut may_overlap) = (parts.try_next().await?, !self.closes_batches);
        while let Some((count, body)) = next {
            next = parts.try_next().await?;
            reclaim.note(body.as_ref());
            if is_whole {
                continue;
            }
            if may_overlap {
                match producer.send_body_before(graph, body.clone(), next.clone().map(|(_, body)| body)).await {
                    Err(Error::Refused { status: 507, .. }) => {
                        (*producer, may_overlap) = (Stage::Filling.producer(contents, manifest, client)?, false)
                    }
                    sent => {
                        at = At::showing(sent?);
                        continue;
                    }
                }
            }
            let settle = async || {
                if self.closes_batches {
                    shown(At::AtLeast(close_batch(client, &[contents.graph]).await?)).await?;
                }
                Ok(self.closes_batches)
            };
            at = send_in_pieces(producer, graph, body.as_ref(), settle).await?;
            if self.closes_batches && (count % PARTS_PER_BATCH == 0 || count == contents.parts) {
                close_batch(client, &[contents.graph]).await?;
            }
        }
        if contents.claims > 0 {
            at = reclaim.run(client, producer, self.closes_batches).await?;
        }
        Ok(at)
    }

    /// Fails, having changed nothing, unless the backup's graphs are empty, missing, or the work of a run that this repeats.
    async fn make_way(&self, archive: &Archive, manifest: &Manifest, client: &Client) -> Result<()> {
        let mut in_the_way = Vec::new();
        for contents @ &Contents { graph, .. } in &manifest.graphs {
            let Some(state) = client.graph_state(graph).await? else { continue };
            let mut wanted = definition(contents)?;
            if manifest.is_copy {
                // It gets its quota only at the end.
                wanted.max_bytes = state.definition.max_bytes;
            }
            let is_the_same = state.definition == wanted;
            if self.is_repeat && is_the_same {
                if !can_take_up(contents, manifest, &state, client).await? {
                    // Nobody should drop a graph for a backup that cannot be read.
                    for contents in &manifest.graphs {
                        tally(archive, contents, false).await?;
                    }
                    bail!(
                        "{graph} is no interrupted restore of this backup: another client has written to it, or its restore began before the upgrade, so the digest of {graph}, its claims or its deadlines may differ. Drop it, or choose others with --graph"
                    );
                }
            } else if let Some(held) = held_by(client, graph, &state).await? {
                bail!(
                    "the cluster is not empty: {graph} has {held}. Drop it, or choose others with --graph. --again takes up a restore that was interrupted"
                );
            }
            // A new cluster has its first two graphs, whatever had become of them in the old one.
            if !is_the_same {
                ensure!(
                    Graph::FIRST.contains(&graph),
                    "the cluster has {graph} with another definition: drop it first"
                );
                in_the_way.push((graph, state));
            }
        }
        for (graph, state) in in_the_way {
            client.drop_unchanged(graph, &state).await.with_context(|| format!("cannot replace {graph}"))?;
        }
        Ok(())
    }
}

/// Whether sending a graph's `contents` again would undo no other client's write.
async fn can_take_up(contents: &Contents, manifest: &Manifest, state: &GraphState, client: &Client) -> Result<bool> {
    if Stage::of(contents, manifest, state).is_some() || held_by(client, contents.graph, state).await?.is_none() {
        return Ok(true);
    }
    // Nothing at all is sent to a graph that has all of it.
    let is_plain = [contents.claims, contents.deadline_parts, contents.sources, state.unpublished_updates] == [0; 4];
    Ok(is_plain && !state.has_deadlines && shown(contents, client, At::Latest).await? == expected(contents))
}

fn graphs_of(manifest: &Manifest) -> Vec<Graph> {
    manifest.graphs.iter().map(|contents| contents.graph).collect()
}

/// Has the updates of `graphs` be in a closed manual batch. One that another client has begun is left to that client.
///
/// The client does not repeat a close whose outcome is unknown, but a second one does a restore no harm.
pub(crate) async fn close_batch(client: &Client, graphs: &[Graph]) -> Result<Batch, Error> {
    for _ in 1..CLOSE_TRIES {
        match close_once(client, graphs).await {
            ended @ (Ok(_) | Err(Error::Refused { status: 400..500, .. })) => return ended,
            // The client has used up its patience on that already.
            Err(error) if error.to_string().contains("their client's close") => return Err(error),
            Err(_) => sleep(CLOSE_PAUSE).await,
        }
        // This waits for a leader, as patiently as any read.
        client.graph_state(Graph::Compat).await?;
    }
    close_once(client, graphs).await
}

/// A cluster that is not upgraded yet closes only for all graphs. So this looks first, though a write can come in between.
async fn close_once(client: &Client, graphs: &[Graph]) -> Result<Batch, Error> {
    let code = match client.close_batch_for(graphs).await {
        Err(Error::Refused { status: 400, code, message }) if message.contains("only_for") => code,
        ended => return ended,
    };
    let deadline = Instant::now() + OTHERS_WAIT;
    while let Some(other) = other_with_updates(client, graphs).await? {
        if Instant::now() >= deadline {
            let message = format!(
                "the graph {other} has unpublished updates, and until all nodes are upgraded a close would publish them: \
                 go on with --again after their client's close"
            );
            return Err(Error::Refused { status: 409, code, message });
        }
        sleep(CLOSE_PAUSE).await;
    }
    client.close_batch().await
}

/// A graph beside the `own` that has updates which no result shows.
async fn other_with_updates(client: &Client, own: &[Graph]) -> Result<Option<Graph>, Error> {
    for graph in client.graphs().await?.into_iter().map(|it| it.name).filter(|it| !own.contains(it)) {
        if client.graph_state(graph).await?.is_some_and(|state| state.unpublished_updates > 0) {
            return Ok(Some(graph));
        }
    }
    Ok(None)
}

#[tokio::test]
async fn a_cluster_that_is_not_upgraded_is_closed_once_no_other_graph_has_unpublished_updates() {
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    use axum::http::{StatusCode, Uri};

    static UNPUBLISHED: AtomicU64 = AtomicU64::new(2);
    let answer = async |uri: Uri| {
        let mut graph = serde_json::to_value(Definition::new("matching", false)).unwrap();
        graph["name"] = json!("other");
        let answer = match (uri.path(), uri.query()) {
            ("/v1/batches", Some(_)) => {
                let error = json!({"code": "bad_request", "message": "no parameter only_for", "from": "roundhouse"});
                return (StatusCode::BAD_REQUEST, json!({ "error": error }).to_string());
            }
            ("/v1/batches", None) => json!({"batch": 7 + UNPUBLISHED.load(SeqCst)}),
            ("/v1/graphs", _) => json!({ "graphs": [graph] }),
            _ => {
                let left = UNPUBLISHED.fetch_sub(1, SeqCst) - 1;
                let counts = [("id", 1), ("saved_updates", 2), ("sources", 0), ("unpublished_updates", left)];
                counts.into_iter().for_each(|(name, count)| graph[name] = json!(count));
                graph
            }
        };
        (StatusCode::OK, answer.to_string())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new([listener.local_addr().unwrap().to_string()]).unwrap();
    // A hedged read would be counted twice.
    let client = client.with_options(roundhouse_client::Options { hedge_after: OTHERS_WAIT, ..Default::default() });
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    assert_eq!(close_batch(&client, &[Graph::Compat]).await.unwrap(), Batch(7));
}

async fn does_worker_stay_silent(client: &Client) -> Result<bool> {
    let (members, deadline) = (client.members().await?, Instant::now() + WORKER_WAIT);
    while is_worker_silent(&members, &client.status().await?) {
        if Instant::now() >= deadline {
            return Ok(true);
        }
        sleep(WORKER_WAIT / 30).await;
    }
    Ok(false)
}

fn is_worker_silent(members: &[Member], status: &Status) -> bool {
    let silent = status.details.get("silent").and_then(|ids| ids.as_array());
    let mut workers = members.iter().filter(|it| it.roles.iter().any(|role| role == "worker"));
    workers.any(|worker| silent.is_some_and(|ids| ids.contains(&json!(worker.id.0))))
}

/// The number of edges and the digest that a graph had.
fn expected(contents: &Contents) -> (u64, String) {
    (contents.edges, contents.graph_digest.clone())
}

/// Those that it has now.
async fn shown(contents: &Contents, client: &Client, at: At) -> Result<(u64, String)> {
    let result = client.on(contents.graph).headline(&definition(contents)?.measure, at).await?;
    Ok((result.edges, format!("{:016x}", result.graph_digest)))
}

async fn drop_if_empty(client: &Client, graph: Graph) -> Result<()> {
    if let Some(state) = client.graph_state(graph).await?
        && held_by(client, graph, &state).await?.is_none()
    {
        client.drop_unchanged(graph, &state).await?;
    }
    Ok(())
}

/// What a graph holds, unless it is empty. A result alone would not tell: saved updates may be in none yet.
async fn held_by(client: &Client, graph: Graph, state: &GraphState) -> Result<Option<String>> {
    let result = client.on(graph).headline(&state.definition.measure, At::Latest).await?;
    let counts = [
        (result.edges, "edges"),
        (state.unpublished_updates, "saved updates that are not published yet"),
        (state.sources.into(), "sources"),
    ];
    let counted = counts.iter().find(|&&(count, _)| count > 0).map(|(count, what)| format!("{count} {what}"));
    let counted = counted.or_else(|| state.has_deadlines.then(|| "deadlines that are still running".into()));
    Ok(counted.or_else(|| (result.graph_digest != 0).then(|| "capacities, demand or lone vertices".into())))
}

/// The numbers of `count` parts, taken evenly from all over if they are unordered.
///
/// They were written cell by cell. In that order they would fill one cell of an equal cluster first, and room is given
/// out by the fullest cell.
fn loading_order(count: u64, is_unordered: bool) -> impl Iterator<Item = u64> {
    let bits = count.checked_next_power_of_two().map_or(u64::BITS, u64::trailing_zeros);
    let spread = move |turn: u64| if is_unordered { turn.reverse_bits().unbounded_shr(u64::BITS - bits) } else { turn };
    (0..).map(spread).filter(move |&number| number < count).take(count as usize)
}

/// Sends lines in order, and says when they show. A request must fit at its worst, so a nearly full cluster gets small ones.
///
/// What is in an open manual batch counts with a margin. `settle` has that handed back, and says whether it could.
async fn send_in_pieces(
    producer: &mut Producer,
    graph: Graph,
    csv: &[u8],
    settle: impl AsyncFn() -> Result<bool>,
) -> Result<At> {
    let lines = Vec::from_iter(csv.split_inclusive(|&byte| byte == b'\n'));
    let (mut unsent, mut count_max, mut at) = (&lines[..], lines.len(), At::Latest);
    let mut unsent_when_settled = None;
    while !unsent.is_empty() {
        let (piece, rest) = unsent.split_at(count_max.min(unsent.len()));
        match producer.send_body(graph, Body::of_csv(piece.concat().into())).await {
            Err(Error::Refused { status: 507, .. }) if piece.len() > 1 => count_max = piece.len() / 2,
            Err(Error::Refused { status: 507, .. })
                if unsent_when_settled != Some(unsent.len()) && settle().await? =>
            {
                (unsent_when_settled, count_max) = (Some(unsent.len()), lines.len());
            }
            sent => (unsent, at) = (rest, At::showing(sent?)),
        }
    }
    Ok(at)
}

fn definition(contents: &Contents) -> Result<Definition> {
    let definition = contents.definition.clone().or_else(|| contents.graph.first_definition());
    definition.with_context(|| format!("the backup does not say what {} is", contents.graph))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_part_is_loaded_once_and_the_cells_fill_evenly() {
        assert!(loading_order(5, false).eq(0..5));
        for part_count in [0, 1, 3, 42, 64, 900] {
            let (mut order, mut thirds) = (Vec::from_iter(loading_order(part_count, true)), [0u64; 3]);
            for number in &order {
                thirds[(3 * number / part_count) as usize] += 1;
                assert!(thirds.iter().all(|one| thirds.iter().all(|other| one.abs_diff(*other) <= 5)), "{thirds:?}");
            }
            order.sort_unstable();
            assert!(order.into_iter().eq(0..part_count));
        }
    }

    #[test]
    fn a_silent_node_keeps_the_graphs_from_their_places_only_if_it_is_a_worker() {
        let members = json!([{ "id": 0, "roles": ["gateway"] }, { "id": 1, "roles": ["log", "worker"] }]);
        let members: Vec<Member> = serde_json::from_value(members).unwrap();
        let status = |id| serde_json::from_value(json!({ "healthy": false, "silent": [id] })).unwrap();
        assert_eq!([0, 1].map(|id| is_worker_silent(&members, &status(id))), [false, true]);
    }
}
