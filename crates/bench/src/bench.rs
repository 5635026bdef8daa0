//! One run of the benchmark, from start to finish.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use roundhouse_client::ClusterFile;
use roundhouse_workload::Workload;

use crate::drive::{Background, Load, Pace, Session};
use crate::local::{Processes, Started, Usage, inject_faults};
use crate::record::{Milestones, Record};
use crate::report::{Readings, Report, choose_samples};
use crate::verify::verify;
use crate::{Args, ClusterArgs, runtime};

/// Runs the benchmark and prints its report. A run with a wrong answer is an error, and has no report.
pub fn run(args: Args) -> Result<()> {
    let report = runtime::until_interrupted(measure_and_check(&args))?.context("interrupted")?;
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    Ok(())
}

async fn measure_and_check(args: &Args) -> Result<Report> {
    eprintln!("generating {}", args.graph.name());
    let (graph, seed) = (args.graph.clone(), args.seed);
    let (load, workloads) = Load::generate(move || graph.workloads(seed)).await?;

    let target = Target::find_or_start(&args.cluster, args.seed).await?;
    let (record, milestones, readings) = measure(args, &target, load, workloads).await?;
    drop(target);

    eprintln!("checking {} results", record.seen.len());
    let (name, samples) = (args.graph.name(), choose_samples(&record, milestones, args.quality_samples));
    let epsilon = args.cluster.epsilon;
    let check = move || {
        let verified = verify(&record, &samples, epsilon).context("WRONG ANSWER")?;
        Ok(Report::new(name, &record, milestones, &verified, readings))
    };
    tokio::task::spawn_blocking(check).await?
}

/// The cluster under test.
struct Target {
    gateways: Vec<String>,
    /// None if they are on other machines.
    processes: Option<Arc<Processes>>,
    _started: Option<Started>,
}

impl Target {
    async fn find_or_start(args: &ClusterArgs, seed: u64) -> Result<Self> {
        if !args.gateways.is_empty() {
            return Ok(Self { gateways: args.gateways.clone(), processes: None, _started: None });
        }
        let (file, started) = match &args.cluster {
            Some(path) => (ClusterFile::read(path)?, None),
            None => {
                eprintln!("starting {} nodes", args.nodes);
                let settings = [("memory", &args.memory), ("round-delay", &args.round_delay), ("twins", &args.twins)];
                let mut flags = vec![
                    format!("--nodes={}", args.nodes),
                    format!("--seed={seed}"),
                    format!("--epsilon={}", args.epsilon),
                ];
                flags.extend(settings.iter().filter_map(|(name, value)| Some(format!("--{name}={}", value.as_ref()?))));
                flags.extend_from_slice(&args.up_arg);
                let started = Started::up(&flags, args.dir.as_deref(), args.keep).await?;
                (ClusterFile::read(started.dir())?, Some(started))
            }
        };
        let gateways = file.gateways().map(String::from).collect();
        Ok(Self { gateways, processes: Some(Processes::new(file)?), _started: started })
    }

    async fn usage(&self) -> Result<Usage> {
        let Some(processes) = &self.processes else { return Ok(Usage::default()) };
        processes.measure().await
    }
}

async fn measure(
    args: &Args,
    target: &Target,
    load: Load,
    workloads: Vec<Workload>,
) -> Result<(Record, Milestones, Option<Readings>)> {
    let mut background = Background::default();
    let session = Session::open(target.gateways.clone(), &mut background).await?;
    if let Some(processes) = &target.processes {
        background.spawn(processes.clone().watch());
    }

    eprintln!("loading");
    let (before_load, load_start) = (target.usage().await?, Instant::now());
    let loaded = background.during(session.load(load, args.producers)).await?;
    eprintln!("settling");
    session.settle(args.settle).await;
    let mut markets = session.follow(workloads, &mut background).await?;

    eprintln!("streaming for {:?}", args.duration);
    let before_stream = target.usage().await?;
    let (storm_every, storm_pairs) = (args.graph.storm_period(), args.graph.storm_pairs);
    let pace = Pace { storm_every, storm_pairs, ..Pace::steady(args.rate, args.duration) };
    let writes = async {
        session.stream(markets.generators, pace, args.producers).await?;
        let last = session.caught_up().await?.matching.batch;
        markets.followed.wait_for(|&batch| batch >= last).await?;
        Ok(())
    };
    let faults = async {
        let Some(processes) = &target.processes else { return Ok(()) };
        inject_faults(&args.faults, &session, processes, pace, args.seed).await
    };
    let reads = session.read(&args.readers, &markets.loads, pace);
    background.during(async { tokio::try_join!(writes, faults, reads) }).await?;
    let after_stream = target.usage().await?;

    let nodes = target.processes.as_ref().map(|processes| processes.nodes.len());
    let readings = nodes.map(|nodes| Readings { nodes, before_load, before_stream, after_stream });
    let record = std::mem::take(&mut *session.record.lock());
    Ok((record, Milestones { load_start, loaded, stream_start: pace.start }, readings))
}
