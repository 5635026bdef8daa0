//! `roundhouse backup` and `restore`.

use std::time::Duration;

use anyhow::Result;
use roundhouse_backup::{Archive, Manifest, Source};
use roundhouse_client::{Access, Graph, Options};
use roundhouse_model::Batch;
use roundhouse_node::kinds;
use roundhouse_plan::Plan;
use roundhouse_protocol::{GetStatus, LogClient};

use crate::config;
use crate::connect::{self, Target};

const SILENCE_MAX: Duration = Duration::from_secs(3);

/// The flags of `roundhouse backup`.
#[derive(clap::Args)]
pub struct Backup {
    /// A folder, or s3://BUCKET/PREFIX.
    to: String,
    #[command(flatten)]
    target: Target,
    /// The batch, which may be still to come. Without it, one that has all saved updates, an open manual batch aside.
    #[arg(long)]
    batch: Option<u64>,
    /// Copies only this graph. It may be given several times.
    #[arg(long = "graph", value_name = "NAME")]
    graphs: Vec<Graph>,
}

/// The flags of `roundhouse restore`.
#[derive(clap::Args)]
pub struct Restore {
    /// A folder, or s3://BUCKET/PREFIX.
    from: String,
    #[command(flatten)]
    target: Target,
    /// Takes up a restore of the same backup that was interrupted.
    // It saves restoring the graphs that are whole, by an amount that was not measured. It is off because a restore must
    // otherwise refuse a graph that has edges, which may be somebody's data. Give it only after an interrupted restore of this
    // backup. See journal/backups.md and journal/bugs/restore-of-many-graphs.md.
    #[arg(long)]
    again: bool,
    /// Restores only this graph. It may be given several times.
    #[arg(long = "graph", value_name = "NAME")]
    graphs: Vec<Graph>,
}

impl Backup {
    /// Returns once all of it is stored.
    pub fn run(self) -> Result<()> {
        let path = self.target.config_path()?;
        let plan = Plan::new(&config::read(&path)?)?;
        let manifest = connect::as_guest(&plan, &path, async |host, log| {
            tokio::spawn(explain_silent_log(log.clone()));
            let source = Source {
                host,
                log,
                kinds: kinds(plan.cluster()),
                only: self.graphs,
                patience: self.target.patience,
                run: roundhouse_linux::random(),
            };
            source.back_up(self.batch.map(Batch), &Archive::create(&self.to)?).await
        })?;
        report("backed up", &manifest);
        Ok(())
    }
}

impl Restore {
    /// Returns once the cluster gives the backup's digests.
    pub fn run(self) -> Result<()> {
        let path = self.target.config_path()?;
        let client = config::client(&path, Access::from_environment())?;
        let client = client.with_options(Options { patience: self.target.patience, ..Options::default() });
        let restore = roundhouse_backup::Restore {
            closes_batches: config::read(&path)?.manual_batches,
            is_repeat: self.again,
            only: self.graphs,
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.spawn(roundhouse_cli::explain_silence(client.clone(), self.target.patience));
        report("restored", &runtime.block_on(async { restore.run(&Archive::at(&self.from)?, &client).await })?);
        Ok(())
    }
}

/// Spares a person whose cluster is not running minutes of waiting without a word.
async fn explain_silent_log(log: LogClient) {
    if log.ask(&GetStatus, SILENCE_MAX).await.is_err() {
        remark!("Is the cluster up? This is waiting for a leader of its log.");
    }
}

/// Prints what a backup holds.
pub fn report(deed: &str, manifest: &Manifest) {
    say!("{deed} batch {}", manifest.batch);
    for contents in &manifest.graphs {
        let claims = if contents.claims > 0 { format!(", {} claims", contents.claims) } else { String::new() };
        say!("{}: {} edges{claims}, digest {}", contents.graph, contents.edges, contents.graph_digest);
        if contents.lacks_sources {
            remark!(
                "warning: the backup lacks the positions of the sources of {}, which had moved on from that batch. \
                 Connectors will refuse to go on with it. A backup without --batch has them",
                contents.graph
            );
        }
    }
}
