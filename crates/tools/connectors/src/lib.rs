//! The connectors: processes that feed graphs from Kafka and Postgres, and write their results there.
//!
//! Each is an ordinary client of the cluster, and needs nothing from its own disk when it starts.
//!
//! - *Inward*, the position in the source is saved in the cluster's log, in one step with the updates that were read
//!   before it. So each record is applied once, wherever a crash comes.
//! - *Outward*, a connector begins by comparing what its destination holds with the newest result, and writes the
//!   difference. So it needs no position, and an outage may last any time.
//!
//! ```no_run
//! use clap::Parser;
//! use roundhouse_connectors::Connector;
//!
//! let words = "connect from-postgres --postgres postgres://feed@db/freight --table offers --dir /tmp/freight";
//! Connector::parse_from(words.split(' ')).run()?;
//! # anyhow::Ok(())
//! ```

mod graphs;
mod inward;
#[cfg(feature = "kafka")]
mod kafka;
mod metrics;
mod outward;
mod postgres;
mod sessions;

use std::net::SocketAddr;

use anyhow::Result;
use roundhouse_cli::Connect;
use tokio::signal::unix::{SignalKind, signal};

use metrics::Metrics;

/// Feeds graphs from Kafka or Postgres, or writes their results there, until it is stopped.
#[derive(clap::Parser)]
pub struct Connector {
    #[command(subcommand)]
    direction: Direction,
}

#[derive(clap::Subcommand)]
enum Direction {
    /// Applies the JSON, CSV or Debezium records of a topic, each exactly once.
    #[cfg(feature = "kafka")]
    FromKafka(With<kafka::FromKafka>),
    /// Keeps a graph equal to a table of edges: by a snapshot, and then by logical replication.
    FromPostgres(With<postgres::FromPostgres>),
    /// Writes the changes of a matching, or the top vertices, to a topic.
    #[cfg(feature = "kafka")]
    ToKafka(With<kafka::ToKafka>),
    /// Keeps a table equal to a published matching, or to the top vertices.
    ToPostgres(With<postgres::ToPostgres>),
    /// This build has no Kafka client. The wheel and the image have one; or build with `--features kafka`.
    #[cfg(not(feature = "kafka"))]
    #[command(name = "from-kafka", visible_alias = "to-kafka")]
    NoKafka {
        #[arg(hide = true, trailing_var_arg = true, allow_hyphen_values = true)]
        flags: Vec<String>,
    },
}

/// One connector's flags, with those that all have.
#[derive(clap::Args)]
struct With<T: clap::Args> {
    #[command(flatten)]
    own: T,
    /// Serves Prometheus metrics at /metrics on this address, such as 0.0.0.0:9400.
    // They show a connector that lags or rejects records. It is off because it opens a port, which only the operator can
    // choose. Turn it on wherever Prometheus runs. The gain was not measured. journal/connectors.md has the connectors' design,
    // and docs/connectors.md these metrics.
    #[arg(long, value_name = "ADDRESS", help_heading = "Monitoring")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    cluster: Connect,
}

/// What every connector works with.
#[derive(Clone)]
struct Context {
    client: roundhouse_client::Client,
    metrics: Metrics,
    /// How the saved verdicts begin that the flags overrule.
    lifted: Option<&'static str>,
}

impl Connector {
    /// Runs it until a signal ends it, or something happens that needs a person.
    pub fn run(self) -> Result<()> {
        tracing_subscriber::fmt().with_writer(std::io::stderr).with_target(false).init();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let outcome = runtime.block_on(async {
            match self.direction {
                #[cfg(feature = "kafka")]
                Direction::FromKafka(with) => with.run(kafka::FromKafka::run).await,
                Direction::FromPostgres(with) => with.run(postgres::FromPostgres::run).await,
                #[cfg(feature = "kafka")]
                Direction::ToKafka(with) => with.run(kafka::ToKafka::run).await,
                Direction::ToPostgres(with) => with.run(postgres::ToPostgres::run).await,
                #[cfg(not(feature = "kafka"))]
                Direction::NoKafka { .. } => {
                    anyhow::bail!("this build has no Kafka client: build with --features kafka")
                }
            }
        });
        // A connector may be killed at any moment, so there is nothing to finish.
        runtime.shutdown_background();
        outcome
    }
}

impl<T: clap::Args> With<T> {
    async fn run(self, connector: impl AsyncFnOnce(T, Context) -> Result<()>) -> Result<()> {
        let context =
            Context { client: self.cluster.client()?, metrics: Metrics::serve(self.metrics).await?, lifted: None };
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            outcome = connector(self.own, context) => outcome,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        }
    }
}
