//! Publishing results.
//!
//! A graph's first cell reports each job's summary, and the leader records that in an entry, which publishes the batch. Every replica of
//! that cell reports, so later reports are only compared with the first. Gateways ask here for the newest result.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::{ClusterState, Command, Standing};
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{Finished, FromLeader, GetPublished, Newest, Publishing};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::growth;
use crate::log_node::{LogNode, ask_again};
use crate::publisher::Publisher;
use crate::sources::read_confirmed;

/// How long a report waits for the one before it, or for its peer replica's to commit.
const REPORT_WAIT: Duration = Duration::from_millis(500);
const NEWEST_WAIT_MAX: Duration = Duration::from_secs(30);

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    let server = log_node.clone();
    let (turns, publisher) = (Arc::new(Turns::default()), Arc::new(Publisher::start(log_node.clone())));
    log_node.serve(ask_again, move |report| publish(server.clone(), turns.clone(), publisher.clone(), report));
    let server = log_node.clone();
    log_node.serve(ask_again, move |call| newest(server.clone(), call));
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |call| read_confirmed(server.clone(), move |it| it.were_granted(&call)));
    let server = log_node.clone();
    log_node.serve(ask_again, move |GetPublished(measure)| {
        std::future::ready(server.lead(|it, _| if it.is_graph(measure) { it.newest(measure) } else { Batch(0) }))
    });
}

/// A lock for each measure that is being reported on, so that the reports of replicas make one entry.
#[derive(Default)]
struct Turns(parking_lot::Mutex<BTreeMap<LayoutId, Arc<Mutex<()>>>>);

impl Turns {
    fn of(&self, measure: LayoutId) -> Arc<Mutex<()>> {
        let mut turns = self.0.lock();
        if !turns.contains_key(&measure) && turns.len().is_power_of_two() {
            turns.retain(|_, turn| Arc::strong_count(turn) > 1);
        }
        turns.entry(measure).or_default().clone()
    }
}

/// Publishes a job's result.
async fn publish(
    log_node: Arc<LogNode>,
    turns: Arc<Turns>,
    publisher: Arc<Publisher>,
    report: Finished,
) -> FromLeader<bool> {
    let turn = turns.of(report.measure);
    let deadline = Instant::now() + REPORT_WAIT;
    log_node.lead_until(deadline, |cluster_state, _| cluster_state.standing(&report) != Standing::Early).await?;
    let Ok(_turn) = tokio::time::timeout_at(deadline, turn.lock()).await else { return Ok(false) };
    let judge = |cluster_state: &ClusterState, _: &mut _| {
        (cluster_state.standing(&report), is_false_import(&log_node, cluster_state, &report))
    };
    let (standing, is_false_import) = log_node.lead(judge)?;
    if is_false_import {
        tracing::error!(measure = %report.measure, "BUG: a graph's new cells lack what the old ones had, and import again");
        log_node.propose(Command::Reimport(report.measure)).await?;
        growth::tell_all(&log_node);
    } else if standing == Standing::Next {
        let round_delay_ms = log_node.plan.cluster().round_delay_ms;
        log_node.lead(|cluster_state, tenure| tenure.intake.time_job(cluster_state, &report, round_delay_ms))?;
        let began = Instant::now();
        publisher.commit(report.clone()).await?;
        let (layout, batch, us) = (report.measure, report.batch, began.elapsed().as_micros());
        tracing::debug!(target: "stopwatch", %layout, %batch, us, "published");
        log_node.lead(|_, tenure| tenure.intake.time_commit(began.elapsed().as_millis() as u64))?;
    }
    log_node.lead(|cluster_state, tenure| match cluster_state.standing(&report) {
        Standing::Early | Standing::Next => false,
        Standing::Published => true,
        Standing::Contradicted => {
            let Finished { measure, batch, .. } = report;
            let words = format!("BUG: two copies of measure {measure} came to different results for batch {batch}");
            tracing::error!("{words}");
            tenure.contradiction.get_or_insert(words);
            true
        }
    })
}

/// Whether `report` ends an import with another graph than the old cells had. Accepting it would lose theirs for good.
fn is_false_import(log_node: &LogNode, cluster_state: &ClusterState, report: &Finished) -> bool {
    let Some(expected) = cluster_state.imported_summary(report) else { return false };
    let Some(kind) = log_node.kinds.get(&cluster_state.placement().measures[&report.measure].graph.definition.measure)
    else {
        return false;
    };
    let contents = |summary| (kind.figures(summary).map(|it| (it.edges, it.graph_digest)), kind.claims(summary));
    contents(&report.outcome.summary) != contents(expected)
}

async fn newest(log_node: Arc<LogNode>, Newest { measure, after, wait_ms }: Newest) -> FromLeader<Option<Publishing>> {
    let deadline = Instant::now() + Duration::from_millis(wait_ms.into()).min(NEWEST_WAIT_MAX);
    log_node
        .lead_until(deadline, |cluster_state, _| {
            !cluster_state.has(measure) || Some(cluster_state.newest(measure)) > after
        })
        .await?;
    log_node.vouch().await?;
    // Not a plain read: a node whose disk has just failed steps down, and its cluster state goes back to the cut.
    log_node.lead(|cluster_state, _| {
        (cluster_state.has(measure) && !cluster_state.is_dropped(measure))
            .then(|| cluster_state.publishing(measure, after))
    })
}
