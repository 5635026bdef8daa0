//! `roundhouse demo`: a small cluster with a freight exchange running on it, until Ctrl-C.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use indicatif::{HumanCount, ProgressBar};
use roundhouse_client::Definition;
use roundhouse_client::{Batch, ClusterFile};
use roundhouse_workload::{Workload, routes};

use crate::args::{ClaimArgs, parse_count};
use crate::drive::{Background, Load, Pace, Session};
use crate::local::Started;
use crate::record::Record;
use crate::report::{Spread, millis};
use crate::routes::{Routes, RoutesClients, RoutesRecord};
use crate::runtime;

const REFRESH_EVERY: Duration = Duration::from_millis(500);
/// The figures on show are those of this much of the past.
const WINDOW: Duration = Duration::from_secs(5);
const PRODUCERS: usize = 8;
/// Updates a second to the road network.
const ROUTES_RATE: usize = 50;
/// Claims a second.
const CLAIMS_RATE: usize = 50;
const DEPOTS_SHOWN: usize = 2;
const SEED: u64 = 1;

/// The flags of `roundhouse demo`. The defaults suit a laptop with two cores.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// How many nodes to start.
    #[arg(long, default_value_t = 5)]
    pub nodes: usize,
    /// How many edges the exchange has.
    #[arg(long, default_value = "500k", value_parser = parse_count)]
    pub edges: usize,
    /// Updates a second.
    #[arg(long, default_value = "20k", value_parser = parse_count)]
    pub rate: usize,
    /// How many depots the road network has.
    #[arg(long, default_value = "3k", value_parser = parse_count)]
    pub depots: usize,
    /// Stops by itself after streaming for this long.
    #[arg(long, default_value = "24h", value_parser = humantime::parse_duration)]
    pub duration: Duration,
}

/// Runs the demo until it is interrupted, and then stops its cluster and removes its files.
pub fn run(args: Args) -> Result<()> {
    match runtime::until_interrupted(show(args)) {
        // A reader such as `head` has seen enough.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => {}
        outcome => _ = outcome?,
    }
    say!("\nThe cluster is stopped, and its files are removed.");
    Ok(())
}

async fn show(Args { nodes, edges, rate, depots, duration }: Args) -> Result<()> {
    say!("Starting {nodes} nodes, each a process of its own.");
    let cluster = Started::up(&[format!("--nodes={nodes}")], None, false).await?;
    let gateways = ClusterFile::read(cluster.dir())?.gateways().map(String::from).collect();
    let mut background = Background::default();
    let session = Session::open(gateways, &Definition::matching(false), &mut background).await?;

    say!("Loading a freight exchange with {} edges between loads and carriers.", HumanCount(edges as u64));
    let (load, workloads) = Load::generate(move || Ok(vec![Workload::dense(edges, SEED)]), 0.).await?;
    background.during(session.load(load, PRODUCERS)).await?;
    let markets = session.follow(workloads, true, &mut background).await?;
    session.record.lock().sent.clear();
    say!("Loading a road network with {} depots.", HumanCount(depots as u64));
    let routes = Routes::load(routes::ROADS, depots, SEED, &session, &mut background).await?;

    let url = format!("http://{}/v1/graphs/compat/matching", session.gateways[0]);
    say!(
        "Loads come and go at {} updates a second, and dispatchers claim {CLAIMS_RATE} pairs a second.",
        HumanCount(rate as u64)
    );
    say!("Open http://{}/ in a browser, or try:\n", session.gateways[0]);
    say!("    curl {url}\n    curl {url}/left/{}", markets.loads.pick());
    say!("    curl 'http://{}/v1/graphs/routes/betweenness?k=5'\n", session.gateways[0]);
    say!("The nodes are listed in {}/cluster.json. Press Ctrl-C to stop.\n", cluster.dir().display());
    background.spawn(display(session.clone(), routes.clients.clone()));
    background.spawn(routes.stream(ROUTES_RATE, Pace::steady(ROUTES_RATE, duration)));
    let dispatchers = markets.dispatchers.expect("they were asked for");
    let claims = ClaimArgs { claims: Some(CLAIMS_RATE), claim_tick: None, claimed_share: 0.0, offer_ms: None };
    background.spawn(async move { dispatchers.book(&claims, 0, Pace::steady(CLAIMS_RATE, duration)).await });
    background.during(session.stream(markets.generators, Pace::steady(rate, duration), PRODUCERS)).await?;
    ensure!(!session.record.lock().gave_up, "the cluster did not keep up: try a lower --rate");
    Ok(())
}

/// Keeps two lines current on a terminal, and prints line after line anywhere else.
async fn display(session: Session, routes_clients: RoutesClients) -> Result<()> {
    let spinner = ProgressBar::new_spinner();
    loop {
        tokio::time::sleep(REFRESH_EVERY).await;
        let newest = *session.newest.borrow();
        let freshness = {
            let mut record = session.record.lock();
            forget_the_past(&mut record, newest.matching.batch);
            // An update that does not show yet is at least as late as it is now, so a stall is seen while it lasts.
            let late = |sent| millis(record.freshness(sent).unwrap_or_else(|| sent.due.elapsed()));
            Spread::weighted(record.sent.iter().map(|sent| (late(sent), sent.updates.len())))
        };
        let freshness = freshness.map_or("-".into(), |spread| format!("{:.0} ms", spread.p99));
        let result = newest.matching;
        let (batch, pairs, edges) = (result.batch, HumanCount(result.size), HumanCount(result.edges));
        let booked = HumanCount(result.claimed);
        let line =
            format!("batch {batch} | {pairs} pairs, {booked} booked | {edges} edges | freshness p99 {freshness}");
        let line = format!("{line}\n{}", top_depots(&routes_clients));
        if spinner.is_hidden() {
            writeln!(io::stdout(), "{line}")?;
        } else {
            spinner.set_message(line);
            spinner.tick();
        }
    }
}

/// The best few of the newest result. All else is forgotten.
fn top_depots(routes_clients: &RoutesClients) -> String {
    let mut record = routes_clients.record.lock();
    let newest = record.seen.pop();
    *record = RoutesRecord { sent: Vec::new(), seen: Vec::from_iter(newest) };
    let best = record.seen.iter().flat_map(|(_, result)| result.top.iter().take(DEPOTS_SHOWN));
    let shown: Vec<String> = best.map(|depot| format!("{} ({:.1}%)", depot.vertex, 100.0 * depot.score)).collect();
    format!("  busiest depots: {}", shown.join(", "))
}

/// Nothing is checked afterwards, so the record need not grow.
fn forget_the_past(record: &mut Record, newest: Batch) {
    let is_recent = |at: Instant| at.elapsed() < WINDOW;
    record.steps.clear();
    record.bookings.clear();
    record.sent.retain(|sent| is_recent(sent.saved) || sent.receipt.batch > newest);
    let needed = record.sent.iter().map(|sent| sent.receipt.batch).min().unwrap_or(newest).min(newest);
    record.seen.retain(|seen| is_recent(seen.at) || seen.matching.batch >= needed);
}
