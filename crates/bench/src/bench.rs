//! One run of the benchmark, from start to finish.

use std::fmt::Display;
use std::time::Instant;

use anyhow::{Context, Result};
use roundhouse_client::Graph;
use roundhouse_workload::Workload;
use serde::Serialize;

use crate::drive::{Load, Pace};
use crate::record::{Milestones, Record};
use crate::report::{Counts, Readings, Report, RoutesAlone, Traffic, choose_samples};
use crate::routes::{Routes, RoutesClients, RoutesShape};
use crate::target::Target;
use crate::verify::verify;
use crate::{Args, runtime, writes};

/// Runs the benchmark and prints its report. A run with a wrong answer is an error, and has no report.
pub fn run(args: Args) -> Result<()> {
    match args.graph.routes() {
        Some(shape) => print(&args, measure_routes_alone(&args, args.routes.routes.unwrap_or(shape))),
        None => print(&args, measure_and_check(&args)),
    }
}

fn print<R: Display + Serialize>(args: &Args, report: impl Future<Output = Result<R>>) -> Result<()> {
    let report = runtime::until_interrupted(report)?.context("interrupted")?;
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    Ok(())
}

async fn measure_routes_alone(args: &Args, shape: RoutesShape) -> Result<RoutesAlone> {
    let target = Target::find_or_start(&args.cluster, args.seed).await?;
    let (session, mut background) = target.open().await?;
    eprintln!("loading the routes");
    let before_load = target.usage().await?;
    let routes = Routes::load(shape, args.routes.depots, args.seed, &session, &mut background).await?;

    eprintln!("streaming for {:?}", args.duration);
    let (before_stream, routes_clients) = (target.usage().await?, routes.clients.clone());
    let pace = Pace::steady(args.routes.routes_rate, args.duration);
    let (writes, faults) = (routes.stream(args.routes.routes_rate, pace), target.inject_faults(args, &session, pace));
    background.during(async { tokio::try_join!(writes, faults) }).await?;
    let readings = target.readings(before_load, before_stream).await?;
    drop((background, target));
    Ok(RoutesAlone::new(routes_clients.report(pace.start).await?, readings))
}

async fn measure_and_check(args: &Args) -> Result<Report> {
    eprintln!("generating {}", args.graph.name());
    let (graph, seed) = (args.graph.clone(), args.seed);
    let (load, workloads) = Load::generate(move || graph.workloads(seed)).await?;

    let target = Target::find_or_start(&args.cluster, args.seed).await?;
    let Measured { record, milestones, readings, traffic, routes_clients } =
        measure(args, &target, load, workloads).await?;
    if let Some(path) = &args.writes {
        let routes = routes_clients.as_ref().map(|clients| clients.record.lock());
        let routes = routes.as_ref().map_or(&[][..], |routes| &routes.sent);
        writes::save(path, [(Graph::Compat, &record.sent), (Graph::Routes, routes)]).context("saving the writes")?;
    }
    drop(target);

    eprintln!("checking {} results", record.seen.len());
    let (name, samples) = (args.graph.name(), choose_samples(&record, milestones, args.quality_samples));
    let epsilon = args.cluster.epsilon;
    let routes = match routes_clients {
        Some(clients) => Some(clients.report(milestones.stream_start).await?),
        None => None,
    };
    let check = move || {
        let verified = verify(&record, &samples, epsilon).context("WRONG ANSWER")?;
        Ok(Report::new(name, &record, milestones, &verified, readings, traffic).with_routes(routes))
    };
    tokio::task::spawn_blocking(check).await?
}

/// What a run of the matching leaves to be checked and reported.
struct Measured {
    record: Record,
    milestones: Milestones,
    readings: Option<Readings>,
    traffic: Option<Traffic>,
    routes_clients: Option<RoutesClients>,
}

async fn measure(args: &Args, target: &Target, load: Load, workloads: Vec<Workload>) -> Result<Measured> {
    let (session, mut background) = target.open().await?;
    let routes = match args.routes.routes {
        Some(shape) => {
            eprintln!("loading the routes");
            Some(Routes::load(shape, args.routes.depots, args.seed, &session, &mut background).await?)
        }
        None => None,
    };
    let routes_clients = routes.as_ref().map(|routes| routes.clients.clone());

    eprintln!("loading");
    let (before_load, load_start) = (target.usage().await?, Instant::now());
    let loaded = background.during(session.load(load, args.producers)).await?;
    eprintln!("settling");
    session.settle(args.settle).await;
    let mut markets = session.follow(workloads, &mut background).await?;

    eprintln!("streaming for {:?}", args.duration);
    let (before_stream, client) = (target.usage().await?, session.client(false)?);
    let first_counts = Counts::take(&client).await;
    let (storm_every, storm_pairs) = (args.graph.storm_period(), args.graph.storm_pairs);
    let pace = Pace { storm_every, storm_pairs, ..Pace::steady(args.rate, args.duration) };
    let writes = async {
        session.stream(markets.generators, pace, args.producers).await?;
        let last = session.caught_up().await?.matching.batch;
        markets.followed.wait_for(|&batch| batch >= last).await?;
        Ok(())
    };
    let route_writes = async {
        let Some(routes) = routes else { return Ok(()) };
        routes.stream(args.routes.routes_rate, pace).await
    };
    let faults = target.inject_faults(args, &session, pace);
    let reads = session.read(&args.readers, &markets.loads, pace);
    background.during(async { tokio::try_join!(writes, route_writes, faults, reads) }).await?;

    let traffic = first_counts.zip(Counts::take(&client).await).map(|(first, last)| Traffic::between(&first, &last));
    let readings = target.readings(before_load, before_stream).await?;
    let record = std::mem::take(&mut *session.record.lock());
    let milestones = Milestones { load_start, loaded, stream_start: pace.start };
    Ok(Measured { record, milestones, readings, traffic, routes_clients })
}
