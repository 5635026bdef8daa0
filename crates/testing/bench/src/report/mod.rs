//! The figures of a run that passed its checks. The field names are those of `--json`, and must stay as they are.

mod claims;
mod quality;
mod spread;
mod stream;
mod text;
mod traffic;

use std::time::{Duration, Instant};

use roundhouse_model::NodeId;
use serde::Serialize;

use crate::archive::ArchiveReport;
use crate::local::Usage;
use crate::neighbours::NeighboursReport;
use crate::record::{Milestones, Record, weight};
use crate::routes::RoutesReport;
use crate::verify::Verified;
pub use quality::Samples;
use quality::{Quality, least_proved};
pub use spread::Spread;
use stream::Stream;
pub use text::line;
pub use traffic::{Counts, Traffic};

#[derive(Serialize)]
pub struct Report {
    graph: String,
    /// Unknown for a cluster on other machines.
    nodes: Option<usize>,
    /// After the load.
    edges: u64,
    results_checked: usize,
    matchings_checked: usize,
    /// The first is of the loaded graph, and the others are from the stream.
    quality: Vec<Quality>,
    /// Of the result that was furthest from its bound, the load included.
    worst: Option<Quality>,
    load: Loading,
    resources: Option<Resources>,
    traffic: Option<Traffic>,
    stream: Option<Stream>,
    /// Of the route graph, if there was one beside the matching.
    #[serde(skip_serializing_if = "Option::is_none")]
    routes: Option<RoutesReport>,
    /// Of the small graphs beside it, if there were any.
    #[serde(skip_serializing_if = "Option::is_none")]
    neighbours: Option<NeighboursReport>,
    /// Of the archive that followed the cluster, if one did.
    #[serde(skip_serializing_if = "Option::is_none")]
    archive: Option<ArchiveReport>,
}

/// The report of a run that has no matching.
#[derive(Serialize)]
pub struct RoutesAlone {
    routes: RoutesReport,
    resources: Option<Resources>,
}

impl RoutesAlone {
    pub fn new(routes: RoutesReport, readings: Option<Readings>) -> Self {
        Self { routes, resources: readings.map(|readings| Resources::new(readings, None)) }
    }
}

#[derive(Serialize)]
struct Loading {
    /// From the first request until a result had all of them.
    published_s: f64,
    /// The least share of its `upper_bound` that any result before the stream had.
    of_bound_min: f64,
    /// Of the first with all of them.
    first_quality: f64,
    /// From that result until one had 0.95 of the maximum, if one did before the stream began.
    quality_95_after_s: Option<f64>,
    quality_98_after_s: Option<f64>,
    quality_99_after_s: Option<f64>,
}

#[derive(Serialize)]
struct Resources {
    node_peak_mib: f64,
    node_peak_node: NodeId,
    /// Of all nodes, before the stream and after it.
    resident_mib: [f64; 2],
    disk_mib: [f64; 2],
    disk_peak_mib: f64,
    load_cpu_s: f64,
    stream_cpu_s_per_million_updates: Option<f64>,
    crashed_nodes: Vec<NodeId>,
}

/// What was measured from outside the API, on a cluster on this machine.
pub struct Readings {
    pub nodes: usize,
    pub before_load: Usage,
    pub before_stream: Usage,
    pub after_stream: Usage,
}

impl Report {
    pub fn new(
        graph: String,
        record: &Record,
        milestones: Milestones,
        samples: &Samples,
        verified: &Verified,
        readings: Option<Readings>,
        traffic: Option<Traffic>,
    ) -> Self {
        let quality: Vec<Quality> = samples.spaced.iter().map(|&batch| Quality::at(batch, record, verified)).collect();
        let stream = Stream::new(record, milestones.stream_start, verified, quality.get(1..).unwrap_or_default());
        let known = quality.first().map(|first| first.maximum).or(verified.planted.first().map(|first| first.1));
        let maximum = known.unwrap_or(crate::record::whole(milestones.loaded.matching.upper_bound));
        Self {
            graph,
            nodes: readings.as_ref().map(|readings| readings.nodes),
            edges: milestones.loaded.matching.edges,
            results_checked: record.seen.len(),
            matchings_checked: record.steps.len(),
            load: Loading::new(record, milestones, maximum),
            resources: readings.map(|readings| Resources::new(readings, stream.as_ref())),
            quality,
            worst: samples.worst.map(|batch| Quality::at(batch, record, verified)),
            traffic,
            stream,
            routes: None,
            neighbours: None,
            archive: None,
        }
    }

    pub fn with_routes(self, routes: Option<RoutesReport>) -> Self {
        Self { routes, ..self }
    }

    pub fn with_archive(self, archive: Option<ArchiveReport>) -> Self {
        Self { archive, ..self }
    }

    pub fn with_neighbours(self, neighbours: Option<NeighboursReport>) -> Self {
        Self { neighbours, ..self }
    }
}

impl Loading {
    fn new(record: &Record, Milestones { load_start, loaded, stream_start }: Milestones, maximum: u64) -> Self {
        let settling = record.seen.iter().filter(|seen| (loaded.at..stream_start).contains(&seen.at));
        let reached = |quality| {
            let first = settling.clone().find(|seen| ratio(weight(&seen.matching), maximum) >= quality);
            first.map(|seen| seconds(loaded.at, seen.at))
        };
        Self {
            published_s: seconds(load_start, loaded.at),
            of_bound_min: least_proved(record.seen.iter().filter(|seen| seen.at < stream_start)),
            first_quality: ratio(weight(&loaded.matching), maximum),
            quality_95_after_s: reached(0.95),
            quality_98_after_s: reached(0.98),
            quality_99_after_s: reached(0.99),
        }
    }
}

impl Resources {
    fn new(Readings { before_load, before_stream, after_stream, .. }: Readings, stream: Option<&Stream>) -> Self {
        let mib = |bytes: u64| (bytes as f64 / f64::from(1 << 20) * 10.0).round() / 10.0;
        let stream_cpu_s = after_stream.cpu_s - before_stream.cpu_s;
        Self {
            node_peak_mib: mib(after_stream.node_peak_bytes),
            node_peak_node: after_stream.peak_node,
            resident_mib: [before_stream.resident_bytes, after_stream.resident_bytes].map(mib),
            disk_mib: [before_stream.disk_bytes, after_stream.disk_bytes].map(mib),
            disk_peak_mib: mib(after_stream.disk_peak_bytes),
            load_cpu_s: before_stream.cpu_s - before_load.cpu_s,
            stream_cpu_s_per_million_updates: stream.map(|stream| stream_cpu_s * 1e6 / stream.updates as f64),
            crashed_nodes: after_stream.crashed.into_iter().collect(),
        }
    }
}

/// An empty matching of an empty graph is perfect.
fn ratio(part: u64, whole: u64) -> f64 {
    if whole == 0 { 1.0 } else { part as f64 / whole as f64 }
}

fn seconds(from: Instant, to: Instant) -> f64 {
    millis(to.saturating_duration_since(from)).round() / 1000.0
}

/// To a tenth of a millisecond.
pub fn millis(duration: Duration) -> f64 {
    (duration.as_micros() / 100) as f64 / 10.0
}
