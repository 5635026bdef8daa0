//! `roundhouse backup`, `restore` and `history`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use roundhouse_backup::{Archive, Follower, Manifest, Moment, Past, Rebuilt, Source, parse_time};
use roundhouse_client::{Access, Graph, Options};
use roundhouse_environment::Disk;
use roundhouse_keys::Keys;
use roundhouse_linux::{Folder, Identity};
use roundhouse_model::{Batch, NodeId};
use roundhouse_node::kinds;
use roundhouse_plan::{Cluster, Plan};
use roundhouse_protocol::{ForgetArchive, GetStatus, LogClient};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::config;
use crate::connect::{self, Target};

const SILENCE_MAX: Duration = Duration::from_secs(3);

/// The flags of `roundhouse backup`.
#[derive(clap::Args)]
pub struct Backup {
    /// A folder, or s3://BUCKET/PREFIX.
    #[arg(required_unless_present = "unfollow")]
    to: Option<String>,
    #[command(flatten)]
    target: Target,
    /// The batch, which may be still to come. Without it, one that has all saved updates, an open manual batch aside.
    #[arg(long)]
    batch: Option<u64>,
    /// Copies only this graph. It may be given several times.
    #[arg(long = "graph", value_name = "NAME")]
    graphs: Vec<Graph>,
    /// Runs until it is stopped, and keeps an archive from which any batch or time can be restored.
    #[arg(long, conflicts_with = "batch")]
    follow: bool,
    /// Deletes what no moment of so long needs, such as 7d. Without it, the archive keeps everything.
    #[arg(long, requires = "follow", value_name = "DURATION", value_parser = humantime::parse_duration)]
    keep: Option<Duration>,
    /// Tells the cluster that its follower has been stopped for good, so that the status no longer warns of the archive.
    #[arg(long, conflicts_with_all = ["to", "batch", "graphs", "follow"])]
    unfollow: bool,
}

/// The flags of `roundhouse restore`.
#[derive(clap::Args)]
pub struct Restore {
    /// A folder, or s3://BUCKET/PREFIX.
    from: String,
    #[command(flatten)]
    target: Target,
    /// Calls these addresses in place of the configuration's, as for a certificate that names only a load balancer.
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT")]
    gateways: Vec<String>,
    /// Takes up a restore of the same backup that was interrupted.
    // It saves restoring the graphs that are whole, by an amount that was not measured. It is off because a restore must
    // otherwise refuse a graph that has edges, which may be somebody's data. Give it only after an interrupted restore of this
    // backup. See journal/backups.md and journal/bugs/restore-of-many-graphs.md.
    #[arg(long)]
    again: bool,
    /// Restores only this graph. It may be given several times.
    #[arg(long = "graph", value_name = "NAME")]
    graphs: Vec<Graph>,
    /// The batch to restore from the archive of `backup --follow`. Without this or --at, it is the newest.
    #[arg(long)]
    batch: Option<u64>,
    /// Restores the last batch up to this time, such as 2027-01-31T14:02:00Z.
    #[arg(long, conflicts_with = "batch", value_name = "TIME", value_parser = parse_time)]
    at: Option<u64>,
    /// Gives the graph this name, so that it can live beside the original in a running cluster.
    #[arg(long = "as", requires = "graphs", value_name = "NAME")]
    copy: Option<Graph>,
}

/// The flags of `roundhouse history`.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("vertex").required(true))]
pub struct History {
    /// The archive: a folder, or s3://BUCKET/PREFIX.
    #[arg(value_name = "FROM")]
    archive: String,
    /// The vertex's graph.
    #[arg(long, value_name = "NAME")]
    graph: Graph,
    /// A left vertex, or any vertex of a graph without sides.
    #[arg(long, group = "vertex", value_name = "ID", allow_hyphen_values = true)]
    left: Option<String>,
    /// A right vertex.
    #[arg(long, group = "vertex", value_name = "ID", allow_hyphen_values = true)]
    right: Option<String>,
    /// The earliest time, such as 2027-01-31T14:00:00Z.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<u64>,
    /// The latest time.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to: Option<u64>,
    /// It needs no cluster. A script may still name one, as it does for the other commands.
    #[arg(long = "dir", alias = "config", hide = true)]
    _cluster: Option<PathBuf>,
}

impl Backup {
    /// Returns once all of it is stored, or a follower has been told to stop.
    pub fn run(self) -> Result<()> {
        let path = self.target.config_path()?;
        let stop = if self.follow { watch_signals()? } else { watch::channel(false).1 };
        while self.run_by(&path, stop.clone())? && !*stop.borrow() {
            remark!("going on with the new configuration or keys");
        }
        Ok(())
    }

    /// Says whether it has ended because the nodes no longer answer to the configuration that was at `path`, or to its keys.
    fn run_by(&self, path: &Path, mut is_stopped: watch::Receiver<bool>) -> Result<bool> {
        let plan = Plan::new(&config::read(path)?)?;
        let keys = config::keys(plan.cluster(), path);
        let node_key = || keys.as_ref().and_then(Keys::node_key);
        let known_key = node_key();
        connect::as_guest(&plan, path, async |host, log| {
            tokio::spawn(explain_silent_log(log.clone()));
            let Some(to) = &self.to else {
                log.ask(&ForgetArchive, self.target.patience).await?;
                return Ok(false);
            };
            let has_changed = || {
                node_key().is_some_and(|key| Some(key) != known_key)
                    || config::read(path).is_ok_and(|cluster| cluster.nodes != plan.cluster().nodes)
            };
            let renewal = await_renewal(log.clone(), has_changed);
            let source = Source {
                host,
                log,
                kinds: kinds(plan.cluster()),
                only: self.graphs.clone(),
                patience: self.target.patience,
                run: roundhouse_linux::random(),
            };
            let archive = Archive::create(to)?;
            if !self.follow {
                report("backed up", &source.back_up(self.batch.map(Batch), &archive).await?);
                return Ok(false);
            }
            let mut is_outdated = false;
            let stop = async {
                tokio::select! {
                    _ = is_stopped.wait_for(|&is_stopped| is_stopped) => {}
                    () = await_recovery(path, plan.cluster()) => is_outdated = true,
                    () = renewal => is_outdated = true,
                }
            };
            Follower { source, archive, keep: self.keep, tell: |words| remark!("{words}") }.run(stop).await?;
            Ok(is_outdated)
        })
    }
}

/// Turns true at a SIGTERM or a SIGINT. It has a thread of its own, since a follower's runtime ends with each configuration.
fn watch_signals() -> Result<watch::Receiver<bool>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listen = |kind| runtime.block_on(async { signal(kind) });
    let (mut terminate, mut interrupt) = (listen(SignalKind::terminate())?, listen(SignalKind::interrupt())?);
    let (sender, receiver) = watch::channel(false);
    std::thread::spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        });
        sender.send_replace(true);
    });
    Ok(receiver)
}

/// Returns once the configuration at `path` has a later generation than `known`.
async fn await_recovery(path: &Path, known: &Cluster) {
    while !config::read(path).is_ok_and(|cluster| cluster.generation.number > known.generation.number) {
        tokio::time::sleep(SILENCE_MAX).await;
    }
}

/// Returns once the key or the list of nodes `has_changed`, and no leader answers by the old ones.
async fn await_renewal(log: LogClient, has_changed: impl Fn() -> bool) {
    while !has_changed() || log.ask(&GetStatus, SILENCE_MAX).await.is_ok() {
        tokio::time::sleep(SILENCE_MAX).await;
    }
}

impl Restore {
    /// Returns once the cluster gives the backup's digests.
    pub fn run(self) -> Result<()> {
        let path = self.target.config_path()?;
        let client = config::client_through(&self.gateways, &path, Access::from_environment())?;
        let client = client.with_options(Options { patience: self.target.patience, ..Options::default() });
        ensure!(self.copy.is_none() || self.graphs.len() == 1, "--as takes just one --graph");
        let cluster = config::read(&path)?;
        let restore = roundhouse_backup::Restore {
            closes_batches: cluster.manual_batches,
            is_repeat: self.again,
            only: self.graphs.clone(),
            copy: self.copy,
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.spawn(roundhouse_cli::explain_silence(client.clone(), self.target.patience));
        runtime.block_on(async {
            let archive = Archive::at(&self.from)?;
            let rebuilt = self.rebuild(&archive, &cluster).await?;
            rebuilt.iter().flat_map(|it| &it.warnings).for_each(|warning| remark!("warning: {warning}"));
            report("restored", &restore.run(rebuilt.as_ref().map_or(&archive, |it| &it.archive), &client).await?);
            Ok(())
        })
    }

    /// The backup of the moment that is asked for, unless `archive` is a backup of one batch.
    async fn rebuild(&self, archive: &Archive, cluster: &Cluster) -> Result<Option<Rebuilt>> {
        let batch = self.batch.map(Batch);
        let moment = batch.map(Moment::Batch).or(self.at.map(Moment::Time)).unwrap_or(Moment::Newest);
        if archive.is_followed().await {
            let two = "there is both an archive and a backup of one batch there: move backup.json and the .gz files beside it to a place of their own";
            ensure!(!archive.manifest().await.is_ok_and(|it| it.is_some()), two);
            let (past, place) = (Past::open(archive).await?, tempfile::tempdir()?);
            let scratch: Arc<dyn Disk> =
                Arc::new(Folder::open(place.path(), Identity { cluster: 0, node: NodeId(0) })?);
            return past.rebuild(moment, &self.graphs, &kinds(cluster), &scratch).await.map(Some);
        }
        if let Some(own) = archive.manifest().await?.map(|manifest| manifest.batch) {
            let is_meant = [Moment::Newest, Moment::Batch(own)].contains(&moment);
            ensure!(is_meant, "the backup has only batch {own}. `backup --follow` keeps every batch, with its time");
        }
        Ok(None)
    }
}

impl History {
    /// Prints a line for each event.
    pub fn run(self) -> Result<()> {
        let (is_right, vertex) = (self.right.is_some(), self.left.or(self.right).unwrap_or_default());
        let history =
            roundhouse_backup::History { graph: self.graph, vertex, is_right, from_ms: self.from, to_ms: self.to };
        let reading = async {
            history.read(&Past::open(&Archive::at(&self.archive)?).await?, &kinds(&Cluster::of_size(1))).await
        };
        let (lines, warnings) =
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(reading)?;
        lines.iter().for_each(|line| say!("{line}"));
        warnings.iter().for_each(|warning| remark!("warning: {warning}"));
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
                 Connectors will refuse to go on with it. A backup without --batch has them, and so has an archive's newest batch",
                contents.graph
            );
        }
    }
}
