//! The flags of `up` that become the cluster's configuration.

use std::num::NonZero;
use std::time::Duration;

use bytesize::ByteSize;
use clap::builder::BoolishValueParser;
use roundhouse_plan::Cluster;

/// What is not given keeps its default in a new cluster, and its stored value in an old one.
// Those that are off by default are `round_delay`, `manual_batches`, `filter`, `twins` and `json_messages`. The fields of the same names
// in core/plan/src/cluster.rs say what each gains, why it is off and when to turn it on, and name its entry in the journal.
#[derive(clap::Args, Clone, Default)]
pub struct Settings {
    /// The source of all randomness that reaches a result [default: a secret one].
    #[arg(long)]
    pub seed: Option<u64>,
    /// The cap on each node's resident memory. It can be changed on a stopped cluster [default: a share of the machine's].
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// How many cores each worker may use [default: an equal share of the machine's].
    #[arg(long)]
    pub cores: Option<NonZero<usize>>,
    /// Holds every message between workers for this long, such as 150ms, to stand in for a slow network.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub round_delay: Option<Duration>,
    /// Closes a batch only on `POST /v1/batches`.
    #[arg(long)]
    pub manual_batches: bool,
    /// The least time between two batches, from 20ms to 1s. A longer one saves CPU and costs freshness [default: 20ms to 100ms, by how long jobs take].
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub batch_pause: Option<Duration>,
    /// The time between two jobs without updates, up to 3s, once a matching of a million edges is within 0.1% of its bound [default: 1s].
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub polish_pause: Option<Duration>,
    /// Has that pause come straight after each update, and not four jobs later. It saves CPU, and loads wait longer for their pairs.
    #[arg(long)]
    pub polish_at_once: bool,
    /// Only for a cluster that 0.4.0 has started with it.
    #[arg(long, hide = true)]
    pub blocks: bool,
    /// Puts the unfinished filter before the auction's results. It cannot be changed later.
    #[arg(long, hide = true)]
    pub filter: bool,
    /// On how many nodes each cell of a matching runs, from 1 to 3 [default: 2 from eight nodes up, and from three of 1 GB while there is room].
    #[arg(long)]
    pub replicas: Option<usize>,
    /// On how many nodes each checkpoint is, from 3 to 5 [default: 3, or 4 with 3 replicas].
    #[arg(long)]
    pub checkpoint_replicas: Option<usize>,
    /// The same as `--replicas 2`, or 1.
    #[arg(long, conflicts_with = "replicas", value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    pub twins: Option<bool>,
    /// Refuses inserts that could not be served with one node away [default: on, unless batches are manual].
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    pub spare_room: Option<bool>,
    /// The matching is within 2+ε of the maximum [default: 0.1].
    #[arg(long = "epsilon", value_name = "ε", value_parser = parse_thousandths)]
    pub epsilon_thousandths: Option<u32>,
    /// How much log may pass between checkpoints [default: grows with the graph].
    #[arg(long, value_name = "SIZE")]
    pub checkpoint_every: Option<ByteSize>,
    /// The size of the log at which writes are told to wait for a checkpoint.
    #[arg(long, value_name = "SIZE")]
    pub log_max: Option<ByteSize>,
    /// Has the nodes write their messages, which go to DIR/output, as lines of JSON.
    #[arg(long)]
    pub json_messages: bool,
}

impl Settings {
    /// `cluster`, with the settings that were given.
    pub(super) fn applied_to(&self, cluster: Cluster) -> Cluster {
        let bytes = |size: Option<ByteSize>| size.map(|size| size.as_u64());
        let ms = |time: Option<Duration>| time.map(|time| time.as_millis() as u64);
        Cluster {
            seed: self.seed.or(cluster.seed),
            memory_bytes: bytes(self.memory).unwrap_or(cluster.memory_bytes),
            cores: self.cores.or(cluster.cores),
            round_delay_ms: ms(self.round_delay).unwrap_or(cluster.round_delay_ms),
            manual_batches: self.manual_batches || cluster.manual_batches,
            batch_pause_ms: ms(self.batch_pause).or(cluster.batch_pause_ms),
            polish_pause_ms: ms(self.polish_pause).or(cluster.polish_pause_ms),
            polish_at_once: self.polish_at_once || cluster.polish_at_once,
            blocks: self.blocks || cluster.blocks,
            filter: self.filter || cluster.filter,
            replicas: self.replicas.or(cluster.replicas),
            checkpoint_replicas: self.checkpoint_replicas.or(cluster.checkpoint_replicas),
            twins: self.twins.or(cluster.twins),
            spare_room: self.spare_room.or(cluster.spare_room),
            epsilon_thousandths: self.epsilon_thousandths.unwrap_or(cluster.epsilon_thousandths),
            checkpoint_every_bytes: bytes(self.checkpoint_every).or(cluster.checkpoint_every_bytes),
            log_bytes_max: bytes(self.log_max).or(cluster.log_bytes_max),
            json_messages: self.json_messages || cluster.json_messages,
            ..cluster
        }
    }
}

/// Rounds down, so that the guarantee is never weaker than what was asked for.
fn parse_thousandths(text: &str) -> Result<u32, &'static str> {
    let number = text.parse::<f64>().ok().filter(|number| (0.0..=100.0).contains(number));
    number.map(|number| (number * 1000.0 + 1e-6) as u32).ok_or("it must be a number from 0 to 100")
}
