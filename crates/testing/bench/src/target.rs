//! The cluster under test: one that is started for the run, one that runs on this machine, or one elsewhere.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use roundhouse_client::ClusterFile;

use roundhouse_client::Definition;

use crate::drive::{Background, Pace, Session};
use crate::local::{Processes, Started, Usage, inject_faults};
use crate::report::Readings;
use crate::{Args, ClusterArgs};

/// Dropping it stops a cluster that was started for the run.
pub struct Target {
    gateways: Vec<String>,
    /// None if they are on other machines.
    processes: Option<Arc<Processes>>,
    /// The folder of a cluster on this machine.
    pub dir: Option<PathBuf>,
    _started: Option<Started>,
}

impl Target {
    pub async fn find_or_start(args: &ClusterArgs, seed: u64) -> Result<Self> {
        if !args.gateways.is_empty() {
            return Ok(Self { gateways: args.gateways.clone(), processes: None, dir: None, _started: None });
        }
        let (file, started) = match &args.cluster {
            Some(path) => (ClusterFile::read(path)?, None),
            None => {
                remark!("starting {} nodes", args.nodes);
                let started = Started::up(&args.up_flags(seed), args.dir.as_deref(), args.keep).await?;
                (ClusterFile::read(started.dir())?, Some(started))
            }
        };
        let gateways = file.gateways().map(String::from).collect();
        let given = args.cluster.as_deref().and_then(|path| if path.is_dir() { Some(path) } else { path.parent() });
        let dir = given.or(started.as_ref().map(Started::dir)).map(PathBuf::from);
        Ok(Self { gateways, processes: Some(Processes::new(file, args.nice).await?), dir, _started: started })
    }

    /// Opens a session, and starts watching the nodes.
    pub async fn open(&self, definition: &Definition) -> Result<(Session, Background)> {
        let mut background = Background::default();
        let session = Session::open(self.gateways.clone(), definition, &mut background).await?;
        if let Some(processes) = &self.processes {
            background.spawn(processes.clone().watch());
        }
        Ok((session, background))
    }

    pub async fn inject_faults(&self, args: &Args, session: &Session, pace: Pace) -> Result<()> {
        let Some(processes) = &self.processes else { return Ok(()) };
        inject_faults(&args.faults, session, processes, pace, args.seed).await
    }

    /// Takes the last of a run's three readings.
    pub async fn readings(&self, before_load: Usage, before_stream: Usage) -> Result<Option<Readings>> {
        let Some(processes) = &self.processes else { return Ok(None) };
        let after_stream = processes.measure().await?;
        Ok(Some(Readings { nodes: processes.nodes.len(), before_load, before_stream, after_stream }))
    }

    pub async fn usage(&self) -> Result<Usage> {
        let Some(processes) = &self.processes else { return Ok(Usage::default()) };
        processes.measure().await
    }
}
