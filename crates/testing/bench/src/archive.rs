//! An archive that follows the cluster during a run, and how far it stayed behind.

use std::fmt::{self, Display, Formatter};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roundhouse_client::Client;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use crate::drive::Pace;
use crate::report::{Spread, line};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// How long the follower may take to be heard from, and to end.
const PATIENCE: Duration = Duration::from_secs(60);

/// The archive of a run.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Archive")]
pub struct ArchiveArgs {
    /// Runs `roundhouse backup --follow` into this folder or bucket, from before the load until the stream has ended.
    #[arg(long, value_name = "TO")]
    pub archive: Option<String>,
    /// The cluster's configuration, which the archive needs with --gateways.
    #[arg(long, value_name = "FILE", requires_all = ["archive", "gateways"])]
    pub archive_config: Option<PathBuf>,
}

/// A follower that was started for the run. Dropping it kills that.
pub struct Follower(Child);

impl Follower {
    /// Starts one if the flags ask for it, and waits until the cluster knows of one. `dir` is that of a cluster on this machine.
    pub async fn start(args: &ArchiveArgs, dir: Option<PathBuf>, client: &Client) -> Result<Option<Self>> {
        let Some(to) = &args.archive else { return Ok(None) };
        let cluster = args.archive_config.clone().map(|file| ("--config", file)).or(dir.map(|dir| ("--dir", dir)));
        let (flag, path) = cluster.context("with --gateways, --archive needs --archive-config")?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["backup", to, "--follow", flag]).arg(path).stdin(Stdio::null()).stdout(Stdio::null());
        let (mut follower, started) = (Self(command.kill_on_drop(true).spawn()?), Instant::now());
        while lag_ms(client).await.is_none() {
            follower.check()?;
            ensure!(started.elapsed() < PATIENCE, "the cluster has not heard from the archive in {PATIENCE:?}");
            sleep(ASK_EVERY).await;
        }
        Ok(Some(follower))
    }

    fn check(&mut self) -> Result<()> {
        ensure!(self.0.try_wait()?.is_none(), "the archive has ended by itself");
        Ok(())
    }

    /// Lets it store the last updates.
    pub async fn stop(mut self) -> Result<()> {
        self.check()?;
        let pid = self.0.id().and_then(|id| Pid::from_raw(id as i32)).context("the archive has no process")?;
        kill_process(pid, Signal::TERM)?;
        let status = timeout(PATIENCE, self.0.wait()).await.context("the archive did not end")??;
        ensure!(status.success(), "the archive failed as it ended");
        Ok(())
    }
}

async fn lag_ms(client: &Client) -> Option<f64> {
    timeout(2 * ASK_EVERY, client.status()).await.ok()?.ok()?.details.get("archive_lag_ms")?.as_f64()
}

#[derive(Serialize)]
pub struct ArchiveReport {
    /// By the cluster's status, twice a second.
    lag_ms: Spread,
}

impl ArchiveReport {
    /// Watches whichever archive follows the cluster, for as long as the stream lasts. None if there is none at its start.
    pub async fn watch(client: &Client, pace: Pace) -> Option<Self> {
        let mut lags = vec![lag_ms(client).await?];
        while Instant::now() + ASK_EVERY < pace.start + pace.duration {
            sleep(ASK_EVERY).await;
            lags.extend(lag_ms(client).await);
        }
        Some(Self { lag_ms: Spread::of(lags.into_iter())? })
    }
}

impl Display for ArchiveReport {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        line(f, "archive", format_args!("behind by {}", self.lag_ms))
    }
}
