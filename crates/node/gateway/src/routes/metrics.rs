//! Prometheus metrics: this gateway's requests, and the whole cluster as the log's leader sees it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use axum::extract::{MatchedPath, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use roundhouse_environment::Version;
use roundhouse_matching::Summary;
use roundhouse_model::NodeId;
use roundhouse_protocol::{Status, Vitals};
use tokio::time::Instant;

use super::Shared;
use super::matching::figures;
use crate::Gateway;
use crate::later::Later;

const BUCKETS_SECONDS: [f64; 11] = [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 2.0, 10.0];

type Labels<const N: usize> = [(&'static str, String); N];

/// What this gateway has answered. A route is named by its pattern, so clients cannot make more of them.
pub(crate) struct Traffic {
    answers: Family<Labels<2>, Counter>,
    durations: Family<Labels<1>, Histogram>,
}

impl Default for Traffic {
    fn default() -> Self {
        Self { answers: Family::default(), durations: Family::new_with_constructor(|| Histogram::new(BUCKETS_SECONDS)) }
    }
}

/// Counts and times a request to a known route.
pub(super) fn observe(gateway: Arc<Gateway>, path: MatchedPath, began: Instant, mut response: Response) -> Response {
    let note = move |response: Response| {
        let (route, status) = (("route", path.as_str().to_owned()), ("status", response.status().as_str().to_owned()));
        gateway.traffic.durations.get_or_create(std::array::from_ref(&route)).observe(began.elapsed().as_secs_f64());
        gateway.traffic.answers.get_or_create(&[route, status]).inc();
        response
    };
    match Later::take_from(&mut response) {
        Some(Later(answer)) => Later(answer.map(note).boxed()).into_response(),
        None => note(response),
    }
}

/// Metrics for Prometheus.
///
/// Every gateway reports the whole cluster, so only gateways need to be scraped.
#[utoipa::path(
    get, path = "/metrics", tag = "operate",
    responses((status = 200, description = "The text format.", content_type = "text/plain", body = String)),
)]
pub(super) async fn metrics(State(gateway): Shared) -> impl IntoResponse {
    let (status, vitals) = tokio::join!(gateway.status.ask(), gateway.vitals.ask());
    let mut page = Page(Registry::with_prefix("roundhouse"));
    page.0.register("http_requests", "Requests that this gateway answered", gateway.traffic.answers.clone());
    let help = "The time from the end of a request to the start of its answer";
    page.0.register("http_request_duration_seconds", help, gateway.traffic.durations.clone());
    let is_healthy = status.as_ref().is_some_and(|status| status.problems.is_empty());
    page.gauge("healthy", "Whether all saved data has its replicas and results are being published", is_healthy.into());
    page.gauge("leader_reachable", "Whether this gateway can reach the log's leader", status.is_some().into());
    let version = [("version", Version::current().to_string())];
    page.gauges("build_info", "The version of this gateway, as a label", std::iter::once((version, 1.0)));
    let survives = status.as_ref().is_some_and(|status| status.single_point_of_failure.is_none());
    page.gauge("survives_node_loss", "Whether writes and results would go on without any one node", survives.into());
    page.results(&gateway);
    if let Some(status) = status {
        page.cluster(&gateway, &status);
    }
    if let Some(vitals) = vitals {
        page.nodes(&vitals);
        page.disks(&vitals);
    } else {
        // Full disks may be why there is no leader.
        page.disks(&[(gateway.host.id(), gateway.host.vitals())].into());
    }
    let mut text = String::new();
    prometheus_text::encode(&mut text, &page.0).expect("writing to a string cannot fail");
    ([(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], text)
}

/// One scrape. It is made afresh, so that a figure which is no longer known is left out, and never stale.
struct Page(Registry);

impl Page {
    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    fn gauges<const N: usize>(&mut self, name: &str, help: &str, values: impl Iterator<Item = (Labels<N>, f64)>) {
        let family = Family::<Labels<N>, Gauge<f64, AtomicU64>>::default();
        values.for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value));
        self.0.register(name, help, family);
    }

    fn counters(&mut self, name: &str, help: &str, values: impl Iterator<Item = (Labels<1>, u64)>) {
        let family = Family::<Labels<1>, Counter>::default();
        values.for_each(|(labels, value)| _ = family.get_or_create(&labels).inc_by(value));
        self.0.register(name, help, family);
    }

    fn results(&mut self, gateway: &Gateway) {
        let graphs = gateway.graphs.at_hand();
        let names = graphs.iter().map(|graph| (graph.entry.name.clone(), graph.entry.definition.measure.clone()));
        let kinds = names.map(|(graph, measure)| ([("graph", graph), ("measure", measure)], 1.0));
        self.gauges("graph_info", "Each graph's measure, as a label", kinds);
        let newest = || graphs.iter().filter_map(|graph| Some((label(&graph.entry.name), graph.results.at_hand()?)));
        let batches = newest().map(|(graph, result)| (graph, result.batch.0 as f64));
        self.gauges("published_batch", "The newest result that this gateway has heard of", batches);
        let rounds = newest().map(|(graph, result)| (graph, result.rounds.into()));
        self.gauges("rounds", "The exchanges between nodes that it waited for", rounds);
        let rough =
            graphs.iter().map(|graph| (label(&graph.entry.name), gateway.graphs.warning(graph).is_some().into()));
        self.gauges("rough_result", "1 if its error bound is over half of its best score, and otherwise 0", rough);
        let matchings = graphs.iter().filter(|graph| graph.matching().is_ok());
        let summaries =
            Vec::from_iter(matchings.filter_map(|graph| Some((graph, figures(&graph.results.at_hand()?).ok()?))));
        let each = |figure: fn(&Summary) -> u64| {
            summaries.iter().map(move |(graph, it)| (label(&graph.entry.name), figure(it) as f64))
        };
        let weights = |figure| {
            let scales =
                summaries.iter().map(|(graph, _)| 10_u32.pow(graph.entry.definition.decimals.unwrap_or(0).into()));
            each(figure).zip(scales).map(|((graph, units), scale)| (graph, units / f64::from(scale)))
        };
        self.gauges("matching_pairs", "The size of the matching", each(|summary| summary.size));
        self.gauges("matching_claimed_pairs", "The pairs that are claimed", each(|summary| summary.claimed));
        self.gauges(
            "matching_weight",
            "The pairs' total weight, or their number without weights",
            weights(|it| it.weight),
        );
        let help = "No matching that keeps the claimed pairs weighs more than this";
        self.gauges("matching_upper_bound_weight", help, weights(|summary| summary.upper_bound));
        let costs = summaries.iter().filter_map(|(graph, it)| {
            let rules = graph.rules();
            Some((label(&graph.entry.name), rules.decimal(rules.total_cost(it.size, it.weight)?).to_f64()))
        });
        self.gauges("matching_cost", "The pairs' total cost, in a graph with costs", costs);
        self.gauges("matching_edges", "The edges of the graph under the matching", each(|summary| summary.edges));
    }

    fn cluster(&mut self, gateway: &Gateway, status: &Status) {
        let measures = || status.measures.values().map(|measure| (label(&measure.name), measure));
        let saved = measures().map(|(graph, measure)| (graph, measure.saved_updates));
        self.counters("saved_updates", "Updates that the cluster has saved", saved);
        let waits = measures().map(|(graph, measure)| (graph, measure.waiting_ms as f64 / 1e3));
        self.gauges("waiting_seconds", "The age of the oldest saved update that is in no result yet", waits);
        let lags = measures().map(|(graph, measure)| (graph, measure.freshness_ms as f64 / 1e3));
        self.gauges("freshness_seconds", "The longest time from saving to publishing in the latest result", lags);
        let sizes = measures().map(|(graph, measure)| (graph, measure.memory_bytes as f64));
        self.gauges("graph_memory_bytes", "The memory that its cells have, over all their copies", sizes);
        self.gauge("silent_nodes", "Members that have not been heard from lately", status.silent.len() as f64);
        self.gauge("fullness_ratio", "The share of its room that the fullest node has given out", status.fullness);
        self.gauge("log_bytes", "The size of the log since it was last cut", status.log_bytes as f64);
        if let Some(offset_ms) = status.clock_offset_ms {
            let help = "How far batch time is ahead of the clocks of most log nodes";
            self.gauge("clock_offset_seconds", help, offset_ms as f64 / 1e3);
        }
        let lag_ms = status.archive_lag_ms.unwrap_or(0);
        self.gauge(
            "archive_lag_seconds",
            "How far the freshest archive is behind, or 0 without one",
            lag_ms as f64 / 1e3,
        );
        self.gauge("node_memory_cap_bytes", "The cap on a node's memory", gateway.plan.cluster().memory_bytes as f64);
    }

    fn disks(&mut self, vitals: &BTreeMap<NodeId, Vitals>) {
        let each = |figure: fn(&Vitals) -> Option<u64>| {
            vitals.iter().filter_map(move |(node, it)| Some(([("node", node.to_string())], figure(it)? as f64)))
        };
        self.gauges(
            "node_disk_free_bytes",
            "The free space on each node's disk",
            each(|it| Some(it.space?.free_bytes)),
        );
        let help = "When half of the nodes have less free than this, inserts are refused";
        self.gauges("node_disk_reserve_bytes", help, each(Vitals::disk_reserve_bytes));
    }

    fn nodes(&mut self, vitals: &BTreeMap<NodeId, Vitals>) {
        let nodes = || vitals.iter().map(|(node, vitals)| ([("node", node.to_string())], vitals));
        let versions = nodes().map(|([node], vitals)| ([node, ("version", vitals.version.to_string())], 1.0));
        self.gauges("node_info", "The version of each node that is heard from, as a label", versions);
        let memory = nodes().map(|(node, vitals)| (node, vitals.resident_bytes as f64));
        self.gauges("node_resident_bytes", "The resident memory of each node that is heard from", memory);
        let peers = nodes().map(|(node, vitals)| (node, vitals.peers as f64));
        self.gauges("node_peers", "The nodes that it has talked to in the last ten seconds, reads aside", peers);
        let messages = nodes().map(|(node, vitals)| (node, vitals.messages));
        self.counters("node_messages", "The messages that it has sent them or received, reads aside", messages);
        let sent = nodes().map(|(node, vitals)| (node, vitals.sent_bytes));
        self.counters("node_sent_bytes", "The size of those that it sent", sent);
        let received = nodes().map(|(node, vitals)| (node, vitals.received_bytes));
        self.counters("node_received_bytes", "The size of those that it received", received);
    }
}

fn label(graph: &str) -> Labels<1> {
    [("graph", graph.to_owned())]
}
