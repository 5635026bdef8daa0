//! The flags that make nodes fail.

use std::time::Duration;

use clap::ValueEnum;
use humantime::parse_duration;
use serde::Serialize;

/// Failures while the stream runs, one after another.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Faults")]
pub struct FaultArgs {
    /// What happens to a node. A list is taken in turn.
    #[arg(long, value_enum, value_delimiter = ',')]
    pub fault: Vec<Fault>,
    /// Which node. Each of a list suffers every fault in turn.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "any")]
    pub victim: Vec<Victim>,
    /// The time between faults. Before and after a wipe, the cluster is also given time to become healthy.
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub fault_every: Duration,
    /// How long the node is away.
    #[arg(long, default_value = "3s", value_parser = parse_duration)]
    pub fault_for: Duration,
}

/// What happens to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Fault {
    /// It is killed, and started again.
    Kill,
    /// It is stopped, and continued.
    Pause,
    /// It is killed, and started again with an empty disk.
    Wipe,
    /// It is told to stop with SIGTERM, and started again.
    Stop,
    /// It runs for only 20 ms of every 400, as under a tight CPU quota.
    Throttle,
}

/// Which node fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Victim {
    /// A worker, and if possible one that holds no log.
    Worker,
    /// A worker that runs a cell of betweenness.
    Routes,
    /// All nodes that run one cell of the matching, at once. They cannot be wiped.
    Twins,
    /// A log node other than the leader.
    Log,
    /// The log's leader.
    Leader,
    /// A node that serves clients.
    Gateway,
    /// Any node.
    Any,
    /// All nodes in the leader's zone, at once. It needs --up-arg=--zones=3. To the others, a pause is like a cut cable.
    Zone,
    /// A random tenth of all nodes, at once. They cannot be wiped, as they may have every copy of something.
    Tenth,
}
