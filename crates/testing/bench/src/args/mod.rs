//! The command line. Commits are compared through it, so a flag may be added but must never change its meaning.

mod faults;
mod graph;

use std::path::PathBuf;
use std::time::Duration;

use humantime::parse_duration;

use crate::archive::ArchiveArgs;
use crate::neighbours::NeighbourArgs;
use crate::routes::RoutesArgs;
pub use faults::{Fault, FaultArgs, Victim};
pub use graph::GraphArgs;

/// The flags of `roundhouse bench`.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Updates a second. One line of a request is one update.
    #[arg(long, default_value = "500k", value_parser = parse_count)]
    pub rate: usize,
    /// How long to stream updates for; 0s only loads the graph.
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    pub duration: Duration,
    /// The longest to wait between the load and the stream, for the matching to stop growing.
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    pub settle: Duration,
    /// Generates updates this far ahead [default: 250ms]. With several times the duration, a high rate has all cores.
    // The generator then cannot limit the rate. It is off because such a stream knows only the pairs from before it began, and
    // withdraws vertices that it would have booked. Turn it on for over 5M updates a second. See journal/update-cost.md.
    #[arg(long, value_parser = parse_duration)]
    pub lead: Option<Duration>,
    /// How many requests may be in flight.
    #[arg(long, default_value = "32", value_parser = parse_count)]
    pub producers: usize,
    /// How many of the stream's results to compare with the exact maximum, evenly spaced up to the last.
    ///
    /// With 0 nothing is solved exactly, which saves half the memory, and the load is held against its `upper_bound`.
    #[arg(long, default_value_t = 3)]
    pub quality_samples: usize,
    /// A graph with weights, capacities or claims is solved exactly only up to this many edges.
    #[arg(long, default_value = "10M", value_parser = parse_count)]
    pub exact_edges_max: usize,
    /// The seed of the workload, of the faults, and of a cluster that is started for the run.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Prints the report as one line of JSON.
    #[arg(long)]
    pub json: bool,
    /// Also saves every write and its receipt in this file, for `roundhouse-check beside`.
    #[arg(long)]
    pub writes: Option<PathBuf>,
    /// Calls every vertex by a UUID, in a graph with text ids. It drops `compat` if that was never written to.
    // It measures what text ids cost. It is off because the other figures are for numbers. See journal/text-ids.md.
    #[arg(long, conflicts_with_all = ["writes", "claims", "readers", "edge_reads", "followers"])]
    pub uuids: bool,
    /// What to send.
    #[command(flatten)]
    pub graph: GraphArgs,
    /// What to send to the route graph.
    #[command(flatten)]
    pub routes: RoutesArgs,
    /// Where to send it.
    #[command(flatten)]
    pub cluster: ClusterArgs,
    /// Who reads meanwhile.
    #[command(flatten)]
    pub readers: ReaderArgs,
    /// Who books meanwhile.
    #[command(flatten)]
    pub claims: ClaimArgs,
    /// What other graphs do meanwhile.
    #[command(flatten)]
    pub neighbours: NeighbourArgs,
    /// What follows the log meanwhile.
    #[command(flatten)]
    pub archive: ArchiveArgs,
    /// What fails meanwhile.
    #[command(flatten)]
    pub faults: FaultArgs,
}

/// The cluster to start, or to use.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterArgs {
    /// How many nodes to start.
    #[arg(long, default_value_t = 9)]
    pub nodes: usize,
    /// The cap on each node's memory.
    #[arg(long, default_value = "64MiB")]
    pub memory: String,
    /// Holds every message between workers for this long, such as 150ms.
    #[arg(long)]
    pub round_delay: Option<String>,
    /// Whether each cell runs on two nodes.
    #[arg(long, value_parser = ["on", "off"])]
    pub twins: Option<String>,
    /// Results must be within 2+ε of the maximum. For a running cluster, give the ε that it has.
    #[arg(long, default_value_t = 0.1)]
    pub epsilon: f64,
    /// Any other argument for `roundhouse up`, as in --up-arg=--log-max=1GiB. May be repeated.
    #[arg(long, allow_hyphen_values = true)]
    pub up_arg: Vec<String>,
    /// Lowers the nodes' priority, from 1 to 19. Give 19 for a rate at which they take every core.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..20), conflicts_with = "gateways")]
    pub nice: u8,
    /// The folder in which to make the cluster's own [default: the temporary folder].
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Keeps the cluster's folder afterwards, with its nodes' messages.
    #[arg(long)]
    pub keep: bool,
    /// Uses the cluster that runs on this machine and has this folder or cluster.json. It must be empty, but for planted.
    #[arg(long, conflicts_with_all = STARTING)]
    pub cluster: Option<PathBuf>,
    /// Uses the cluster that has these gateways, as host:port,host:port. Its memory and CPU are not measured.
    #[arg(long, value_delimiter = ',', conflicts_with_all = STARTING, conflicts_with_all = ["cluster", "fault"])]
    pub gateways: Vec<String>,
}

/// The flags that mean something only for a cluster that is started for the run.
const STARTING: [&str; 7] = ["nodes", "memory", "round_delay", "twins", "up_arg", "dir", "keep"];

impl ClusterArgs {
    /// The flags for `roundhouse up`.
    pub(crate) fn up_flags(&self, seed: u64) -> Vec<String> {
        let always = [
            format!("--nodes={}", self.nodes),
            format!("--seed={seed}"),
            format!("--epsilon={}", self.epsilon),
            format!("--memory={}", self.memory),
        ];
        let settings = [("round-delay", &self.round_delay), ("twins", &self.twins)];
        let given = settings.into_iter().filter_map(|(name, value)| Some(format!("--{name}={}", value.as_ref()?)));
        always.into_iter().chain(given).chain(self.up_arg.clone()).collect()
    }
}

/// Clients that read while the stream runs.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Readers")]
pub struct ReaderArgs {
    /// How many clients look up loads, each on a connection of its own.
    #[arg(long, default_value = "0", value_parser = parse_count_or_zero)]
    pub readers: usize,
    /// How often each of them does.
    #[arg(long, default_value = "2s", value_parser = parse_duration)]
    pub read_every: Duration,
    /// Has them read with min_batch, which allows a stale answer, instead of plainly.
    // Such a read saves its gateway a call to the leader, by an amount that was not measured. It is off because plain reads are
    // what clients send. Turn it on to time reads that a cut-off gateway can still answer. See journal/gateway-reads.md.
    #[arg(long)]
    pub stale_reads: bool,
    /// Reads the edges of so many vertices a second, loads and carriers by turns.
    #[arg(long, default_value = "0", value_parser = parse_count_or_zero)]
    pub edge_reads: usize,
    /// How many clients follow every change of the matching.
    #[arg(long, default_value_t = 0)]
    pub followers: usize,
}

/// Dispatchers who book pairs while the stream runs.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Claims")]
pub struct ClaimArgs {
    /// Claims the newest pairs, so many a second [default: 2500], and releases them later.
    #[arg(long, num_args = 0..=1, default_missing_value = "2500", value_parser = parse_count)]
    pub claims: Option<usize>,
    /// Sends the claims of each such time together, such as 400ms, in lists of up to 1,000.
    #[arg(long, requires = "claims", value_parser = parse_duration)]
    pub claim_tick: Option<Duration>,
    /// Claims this share of the pairs before the stream, such as 0.5, and keeps as many claimed.
    #[arg(long, default_value_t = 0.0, requires = "claims")]
    pub claimed_share: f64,
    /// Makes the claims offers, which are not released but run out after so many milliseconds.
    #[arg(long, value_name = "MS", requires = "claims", conflicts_with = "claimed_share")]
    pub offer_ms: Option<u32>,
}

fn parse_count_or_zero(text: &str) -> Result<usize, &'static str> {
    let units = [(['k', 'K'], 1e3), (['m', 'M'], 1e6), (['b', 'B'], 1e9)];
    let scaled = units.into_iter().find_map(|(letters, unit)| Some((text.strip_suffix(letters)?, unit)));
    let (digits, unit) = scaled.unwrap_or((text, 1.0));
    let count = digits.parse::<f64>().ok().map(|number| number * unit).filter(|count| (0.0..=1e11).contains(count));
    count.map(|count| count.round() as usize).ok_or("it must be a count, such as 20, 500k, 1.5M or 2B")
}

/// Reads a count of at least 1, such as 20, 500k, 1.5M or 2B.
pub fn parse_count(text: &str) -> Result<usize, &'static str> {
    Some(parse_count_or_zero(text)?).filter(|&count| count > 0).ok_or("it must be at least 1")
}
