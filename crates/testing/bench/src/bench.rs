//! One run of the benchmark, from start to finish.

use std::fmt::Display;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use roundhouse_client::Definition;
use roundhouse_client::{Graph, Ids};
use roundhouse_model::{Rules, Shape};
use roundhouse_workload::planted::{Planted, Totals};
use roundhouse_workload::routes::Family;
use serde::Serialize;
use tokio::task::spawn_blocking;

use crate::archive::{ArchiveReport, Follower};
use crate::drive::{Feed, Load, Pace, Session, Trail, Trailing, take_up};
use crate::neighbours::{Neighbours, NeighboursReport};
use crate::record::{Milestones, PlantedRun, Record, Seen};
use crate::report::{Counts, Readings, Report, RoutesAlone, Samples, Traffic};
use crate::routes::{Routes, RoutesClients};
use crate::target::Target;
use crate::verify::verify;
use crate::{Args, runtime, writes};

/// Runs the benchmark and prints its report. A run with a wrong answer is an error, and has no report.
pub fn run(args: Args) -> Result<()> {
    let has_its_own_stream = args.graph.load_part.is_none() && args.graph.routes().is_none();
    ensure!(has_its_own_stream || args.archive.archive.is_none(), "--archive needs a run that streams to a matching");
    if let Some(part) = args.graph.load_part {
        return runtime::until_interrupted(load_part(&args, part))?.context("interrupted");
    }
    match args.graph.routes() {
        Some(shape) => print(&args, measure_routes_alone(&args, args.routes.routes.unwrap_or(shape))),
        None => print(&args, measure_and_check(&args)),
    }
}

fn print<R: Display + Serialize>(args: &Args, report: impl Future<Output = Result<R>>) -> Result<()> {
    let report = runtime::until_interrupted(report)?.context("interrupted")?;
    if args.json {
        writeln!(std::io::stdout(), "{}", serde_json::to_string(&report)?)?;
    } else {
        write!(std::io::stdout(), "{report}")?;
    }
    Ok(())
}

async fn load_part(args: &Args, (part, parts): (usize, usize)) -> Result<()> {
    let planted = args.graph.planted(args.seed)?.expect("nothing else has parts");
    ensure!(
        args.cluster.cluster.is_some() || !args.cluster.gateways.is_empty(),
        "a part needs --cluster or --gateways"
    );
    let target = Target::find_or_start(&args.cluster, args.seed).await?;
    let ((session, mut background), started) =
        (target.open(&Definition::matching(planted.is_weighted())).await?, Instant::now());
    let places = planted.place_count() * (part - 1) / parts..planted.place_count() * part / parts;
    background.during(session.load_planted(planted, places, args.producers)).await?;
    background.during(session.caught_up()).await?;
    let edges: usize = session.record.lock().sent.iter().map(|sent| sent.count()).sum();
    say!("part {part} of {parts}: {edges} edges published in {:.1} s", started.elapsed().as_secs_f64());
    Ok(())
}

/// Mends the graph, if a run has died and left its trail at `path`.
async fn mend(target: &Target, planted: &Planted, path: &Path, producers: usize) -> Result<()> {
    let Some(trail) = Trail::read(path)? else { return Ok(()) };
    let (session, mut background) = target.open(&Definition::matching(planted.is_weighted())).await?;
    if session.newest.borrow().matching.edges > 0 {
        remark!("mending what the last run left unfinished");
        background.during(session.mend_planted(planted.clone(), trail, producers)).await?;
    }
    Ok(std::fs::remove_file(path)?)
}

async fn measure_routes_alone(args: &Args, shape: Family) -> Result<RoutesAlone> {
    let target = Target::find_or_start(&args.cluster, args.seed).await?;
    let (session, mut background) = target.open(&Definition::matching(false)).await?;
    remark!("loading the routes");
    let before_load = target.usage().await?;
    let routes = Routes::load(shape, args.routes.depots, args.seed, &session, &mut background).await?;

    remark!("streaming for {:?}", args.duration);
    let (before_stream, routes_clients) = (target.usage().await?, routes.clients.clone());
    let pace = Pace::steady(args.routes.routes_rate, args.duration);
    let (writes, faults) = (routes.stream(args.routes.routes_rate, pace), target.inject_faults(args, &session, pace));
    background.during(async { tokio::try_join!(writes, faults) }).await?;
    let readings = target.readings(before_load, before_stream).await?;
    drop((background, target));
    Ok(RoutesAlone::new(routes_clients.report(pace.start, args.routes.recall_sources).await?, readings))
}

async fn measure_and_check(args: &Args) -> Result<Report> {
    remark!("generating {}", args.graph.name());
    let source = Source::generate(args).await?;

    let target = Target::find_or_start(&args.cluster, args.seed).await?;
    if let (Source::Planted(planted), Some(path)) = (&source, &args.graph.trail) {
        mend(&target, planted, path, args.producers).await?;
    }
    let Measured { graph, record, milestones, readings, traffic, routes_clients, neighbours, archive } =
        measure(args, &target, source).await?;
    if let Some(path) = &args.writes {
        let routes = routes_clients.as_ref().map(|clients| clients.record.lock());
        let routes = routes.as_ref().map_or(&[][..], |routes| &routes.sent);
        let rules = Rules { unmatched_cost: record.unmatched_cost, ..Shape::WeightedBipartite.into() };
        let graphs = [(graph, rules, &*record.sent), (Graph::Routes, Shape::Undirected.into(), routes)];
        writes::save(path, &record, graphs).context("saving the writes")?;
    }
    drop(target);

    remark!("checking {} results", record.seen.len());
    let is_small = milestones.loaded.matching.edges <= args.exact_edges_max as u64;
    let is_solved = record.planted.is_none() && (is_small || record.is_plain());
    let samples = Samples::choose(&record, milestones, if is_solved { args.quality_samples } else { 0 });
    let name = args.graph.name();
    let epsilon = args.cluster.epsilon;
    let routes = match routes_clients {
        Some(clients) => Some(clients.report(milestones.stream_start, args.routes.recall_sources).await?),
        None => None,
    };
    let check = move || {
        let verified = verify(&record, &samples.batches(), epsilon).context("WRONG ANSWER")?;
        Ok(Report::new(name, &record, milestones, &samples, &verified, readings, traffic)
            .with_routes(routes)
            .with_neighbours(neighbours)
            .with_archive(archive))
    };
    spawn_blocking(check).await?
}

/// Where a run's graph comes from.
enum Source {
    Markets(Load, Vec<Box<dyn Feed>>),
    Planted(Box<Planted>),
}

/// A graph that the cluster holds.
struct Loaded {
    /// The first result with all of it.
    first: Seen,
    feeds: Vec<Box<dyn Feed>>,
    /// If it is a formula: what the cluster held before, the graph now, and the graph as the stream changes it.
    planted: Option<(Totals, Planted, Arc<Mutex<Planted>>)>,
}

impl Source {
    async fn generate(args: &Args) -> Result<Self> {
        let (graph, seed) = (args.graph.clone(), args.seed);
        if let Some(planted) = graph.planted(seed)? {
            ensure!(!args.uuids, "planted has only numbers");
            return Ok(Self::Planted(Box::new(planted)));
        }
        // The checker would hold the bound against a maximum that ignores the claims.
        ensure!(args.writes.is_none() || args.claims.claims.is_none(), "only planted takes both --writes and --claims");
        let refresh_share = graph.refresh_share;
        let (load, feeds) = Load::generate(move || graph.workloads(seed), refresh_share).await?;
        Ok(Self::Markets(load, feeds))
    }

    fn definition(&self) -> Definition {
        match self {
            Self::Markets(load, _) => (*load.definition).clone(),
            Self::Planted(planted) => Definition::matching(planted.is_weighted()),
        }
    }

    async fn load(self, session: &Session, args: &Args) -> Result<Loaded> {
        let producers = args.producers;
        let mut planted = match self {
            Self::Planted(planted) => *planted,
            Self::Markets(load, feeds) => {
                return Ok(Loaded { first: session.load(load, producers).await?, feeds, planted: None });
            }
        };
        let (before, mut found) = (session.record.lock().seen[0].matching, Totals::default());
        if before.edges == 0 {
            session.load_planted(planted.clone(), 0..planted.place_count(), producers).await?;
        } else {
            ensure!(before.claimed == 0, "the graph has claims already, so its answers could not be checked");
            remark!("finding where the last run left the graph");
            let find = move || take_up(&mut planted, before.graph_digest).map(|found| (planted, found));
            (planted, found) = spawn_blocking(find).await??;
        }
        let changing = Arc::new(Mutex::new(planted.clone()));
        let feeds = match &args.graph.trail {
            Some(path) => vec![Box::new(Trailing::new(changing.clone(), path)?) as _],
            None => vec![Box::new(changing.clone()) as _],
        };
        Ok(Loaded { first: session.caught_up().await?, feeds, planted: Some((found, planted, changing)) })
    }
}

/// What a run of the matching leaves to be checked and reported.
struct Measured {
    graph: Graph,
    record: Record,
    milestones: Milestones,
    readings: Option<Readings>,
    traffic: Option<Traffic>,
    routes_clients: Option<RoutesClients>,
    neighbours: Option<NeighboursReport>,
    archive: Option<ArchiveReport>,
}

async fn measure(args: &Args, target: &Target, source: Source) -> Result<Measured> {
    let ids = if args.uuids { Ids::Text } else { Ids::Number };
    let (session, mut background) = target.open(&Definition { ids, ..source.definition() }).await?;
    let follower = Follower::start(&args.archive, target.dir.clone(), &session.client(false)?).await?;
    let routes = match args.routes.routes {
        Some(shape) => {
            remark!("loading the routes");
            Some(Routes::load(shape, args.routes.depots, args.seed, &session, &mut background).await?)
        }
        None => None,
    };
    let routes_clients = routes.as_ref().map(|routes| routes.clients.clone());

    remark!("loading");
    let (before_load, load_start) = (target.usage().await?, Instant::now());
    let Loaded { first: loaded, feeds, planted } = background.during(source.load(&session, args)).await?;
    let neighbours = background.during(Neighbours::load(&args.neighbours, args.seed, &session)).await?;
    remark!("settling");
    session.settle(args.settle).await;
    let mut markets = session.follow(feeds, args.claims.claims.is_some(), &mut background).await?;
    if let Some(dispatchers) = &markets.dispatchers {
        if let Some(offer_ms) = args.claims.offer_ms {
            background.spawn(dispatchers.clone().make_offers_of(offer_ms));
        }
        background.during(dispatchers.claim_share(args.claims.claimed_share)).await?;
    }

    remark!("streaming for {:?}", args.duration);
    let (before_stream, client) = (target.usage().await?, session.client(false)?);
    let first_counts = Counts::take(&client).await;
    let (storm_every, storm_pairs) = (args.graph.storm_period(), args.graph.storm_pairs);
    let pace = Pace { storm_every, storm_pairs, ..Pace::steady(args.rate, args.duration).with_lead(args.lead) };
    let claims = async {
        let Some(dispatchers) = &markets.dispatchers else { return Ok(()) };
        dispatchers.book(&args.claims, args.readers.readers, pace).await
    };
    let writes = async {
        tokio::try_join!(session.stream(markets.generators, pace, args.producers), claims)?;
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
    let archive = async { Ok(ArchiveReport::watch(&client, pace).await) };
    let all = async { tokio::try_join!(neighbours.stream(pace), archive, writes, route_writes, faults, reads) };
    let (neighbours, archive, ..) = background.during(all).await?;

    let traffic = first_counts.zip(Counts::take(&client).await).map(|(first, last)| Traffic::between(&first, &last));
    let readings = target.readings(before_load, before_stream).await?;
    // Offers go on running out, so further results may come while the times are fetched.
    let record = loop {
        if let Some(dispatchers) = &markets.dispatchers {
            dispatchers.note_times().await?;
        }
        let mut record = session.record.lock();
        if record.has_its_times() {
            break std::mem::take(&mut *record);
        }
    };
    let planted = planted.map(|(found, start, changing)| PlantedRun { found, start, end: changing.lock().clone() });
    let record = Record { planted, ..record };
    drop(background);
    if let Some(dispatchers) = markets.dispatchers.filter(|_| record.planted.is_some()) {
        dispatchers.release_all().await?;
    }
    args.graph.trail.iter().try_for_each(std::fs::remove_file)?;
    if let Some(follower) = follower {
        follower.stop().await?;
    }
    let milestones = Milestones { load_start, loaded, stream_start: pace.start };
    Ok(Measured { graph: session.graph, record, milestones, readings, traffic, routes_clients, neighbours, archive })
}
