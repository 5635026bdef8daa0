//! Whole runs: start a cluster, tell one story on it under load, let it settle, and judge the record.

mod backups;
mod ballast;
mod beside;
mod bulk;
mod campaign;
mod faults;
mod forced;
mod remote;
mod repeat;
mod throng;

use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, Parser, ValueEnum};
use fastrand::Rng;

pub use ballast::Ballast;
pub use beside::{Beside, record_beside};
pub use campaign::{campaign, run_all};
pub use remote::{Elsewhere, Remote, record_remote};

use crate::clients::{FOLLOWERS_HERE, Session, Shape, closing_batches, settle, under_load};
use crate::judge::{Verdict, compare, judge};
use crate::nemesis::{Cluster, perform};
use crate::record::{self, Event, Graph, Step};

/// How long a local cluster is given to heal, acknowledge or publish. P8 names no time; this tells slow from stuck.
const PATIENCE: Duration = Duration::from_secs(90);
const MANUAL: &str = "--manual-batches";
const RECORD_FILE: &str = "record.jsonl";

/// What is done to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Story {
    /// Load and no fault.
    Calm,
    /// Random kills, pauses, partitions and lost disks.
    Chaos,
    /// The same faults, overlapping and several to the second.
    Frenzy,
    /// One node at a time is killed, paused or cut off, and the others have to carry on.
    OneOut,
    /// A and B acknowledge, both die, and B returns with an old disk beside a stale C.
    OldDisk,
    /// Every node in turn loses its disk, as soon as the cluster says that it is healthy.
    EveryDisk,
    /// A log node is away for `--seconds`, and then another returns with a disk as old.
    Absence,
    /// A worker that holds no log dies and never returns.
    LostForGood,
    /// Every log node is replaced, and a worker added and one drained, among faults.
    Members,
    /// The same manual batches on a cluster with a fault in each and on a calm one.
    Repeat,
    /// Edges that share no vertex until 507, then faults, deletes and inserts again.
    Full,
    /// The same with edges that all share one vertex.
    FullOfHub,
    /// The same with a complete bipartite graph.
    FullOfBlock,
    /// The same with a random graph of mean degree about 6 in `routes`.
    FullOfRoutes,
    /// A vertex with 250,000 edges leaves and returns, on each side, among faults.
    Hub,
    /// Thousands of slow, half-sent and unread requests.
    Crowd,
    /// A full cluster loses a worker, meets the crowd, and then has every edge deleted.
    Cornered,
    /// Tens of thousands of producers write once each, and the first ones repeat after a restart.
    Throng,
    /// Backups one after another in chaos. The last is restored into a cluster of another size, among faults.
    Backups,
    /// A forced recovery gives up a majority of the log, and writes that were saved and published. Then chaos.
    Forced,
}

/// How the graphs are loaded.
#[derive(Clone, Debug, Args)]
pub struct Load {
    /// The seed of the load and of the faults.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// About how long the story lasts, if it has no natural end.
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// Vertices on each side of `compat`.
    #[arg(long, default_value_t = 3000, value_parser = clap::value_parser!(u64).range(1..))]
    pub side: u64,
    /// Vertices of `routes`, or 0 to leave that graph alone.
    #[arg(long, default_value_t = 200)]
    pub depots: u64,
    /// Adds clients that subscribe to the matching.
    #[arg(long)]
    pub followers: bool,
}

impl Load {
    fn shape(&self) -> Shape {
        Shape { side: self.side, depots: self.depots.max(9) }
    }

    fn graphs(&self) -> Vec<Graph> {
        if self.depots == 0 { vec![Graph::Compat] } else { vec![Graph::Compat, Graph::Routes] }
    }
}

/// One story on one local cluster. It prints as the arguments that run it again.
#[derive(Clone, Debug, Parser)]
pub struct Run {
    /// What is done to the cluster.
    pub story: Story,
    /// How many nodes it has.
    #[arg(long, default_value_t = 3)]
    pub nodes: usize,
    /// How it is loaded.
    #[command(flatten)]
    pub load: Load,
    /// The large graphs that it holds besides.
    #[command(flatten)]
    pub ballast: Ballast,
    /// Gives it keys, so that all traffic has TLS and tokens, and adds clients that lack them.
    #[arg(long)]
    pub keys: bool,
    /// Further flags for `roundhouse up`.
    #[arg(last = true)]
    pub flags: Vec<String>,
}

impl Run {
    /// Reads a run from what follows `roundhouse-check run` on a command line.
    pub fn from_arguments(arguments: &str) -> Result<Run> {
        Ok(Run::try_parse_from(["run"].into_iter().chain(arguments.split_whitespace()))?)
    }

    /// Runs the story on the given `roundhouse` binary, in a new folder below `parent` that is kept only on failure.
    pub fn check(&self, binary: &Path, parent: &Path) -> Report {
        let began = Instant::now();
        let name = format!("{:?}-{}-nodes-seed-{}-pid-{}", self.story, self.nodes, self.load.seed, std::process::id());
        let folder = parent.join(name.to_lowercase());
        let mut report = Report { run: self.clone(), folder, seconds: 0, verdicts: Vec::new(), errors: Vec::new() };
        if let Err(error) = self.tell(binary, &mut report) {
            report.errors.push(error);
        }
        if report.passed() {
            report.errors.extend(fs::remove_dir_all(&report.folder).err().map(Into::into));
        }
        report.seconds = began.elapsed().as_secs();
        report
    }

    fn tell(&self, binary: &Path, report: &mut Report) -> Result<()> {
        let story = match self.story {
            Story::Calm => faults::calm,
            Story::Chaos => faults::chaos,
            Story::Frenzy => faults::frenzy,
            Story::Members => faults::members,
            Story::OneOut => faults::one_out,
            Story::Cornered => bulk::cornered,
            Story::Throng => return self.record(binary, "run", report, throng::throng).map(drop),
            Story::Forced => return self.record(binary, "run", report, forced::forced).map(drop),
            Story::OldDisk => faults::old_disk,
            Story::LostForGood => faults::lost_for_good,
            Story::EveryDisk => faults::every_disk,
            Story::Absence => faults::absence,
            Story::Full => |stage: &mut Stage| bulk::full(stage, Graph::Compat, bulk::lone_edge),
            Story::FullOfHub => |stage: &mut Stage| bulk::full(stage, Graph::Compat, bulk::hub_edge),
            Story::FullOfBlock => |stage: &mut Stage| bulk::full(stage, Graph::Compat, bulk::block_edge),
            Story::FullOfRoutes => |stage: &mut Stage| bulk::full(stage, Graph::Routes, bulk::random_edge),
            Story::Hub => bulk::hub,
            Story::Crowd => bulk::crowd,
            Story::Backups => {
                self.record(binary, "run", report, |stage| stage.tell_under_load(backups::take))?;
                let other = Run { nodes: if self.nodes == 3 { 5 } else { 3 }, ..self.clone() };
                let from = report.folder.join("run/backup");
                return other.record(binary, "restored", report, |stage| backups::restore(stage, &from)).map(drop);
            }
            Story::Repeat => {
                let mut manual = self.clone();
                manual.flags.push(MANUAL.to_owned());
                let faulty = manual.record(binary, "faulty", report, repeat::with_faults)?;
                let calm = manual.record(binary, "calm", report, |stage| repeat::again(stage, &faulty))?;
                report.verdicts.push(compare(&faulty, &calm));
                return Ok(());
            }
        };
        let is_manual = self.flags.iter().any(|flag| flag == MANUAL);
        let tell = |stage: &mut Stage| match is_manual {
            true => closing_batches(stage.session, stage.rng.fork(), || stage.tell_under_load(story)),
            false => stage.tell_under_load(story),
        };
        self.record(binary, "run", report, tell).map(drop)
    }

    /// Starts a cluster, lets `story` use it, stops it, and judges the record even if the story broke off.
    fn record(
        &self,
        binary: &Path,
        name: &str,
        report: &mut Report,
        story: impl FnOnce(&mut Stage) -> Result<()>,
    ) -> Result<Vec<Event>> {
        let folder = report.folder.join(name);
        ensure!(!folder.exists(), "{} is left from an earlier run", folder.display());
        fs::create_dir_all(&folder)?;
        let flags = [&["--seed".to_owned(), self.load.seed.to_string()], self.flags.as_slice()].concat();
        let mut cluster = Cluster::new(binary, &folder, self.nodes, &flags)?;
        let mut session = Session::new(cluster.gateways(), self.load.graphs(), PATIENCE, &folder.join(RECORD_FILE))?;
        session.followers = if self.load.followers { FOLLOWERS_HERE } else { &[] };
        session.note(&Event::Layout(cluster.layout()));
        if self.keys {
            let keys = cluster.lock(&session)?;
            session.use_keys(&keys)?;
            perform(&[Step::AwaitHealthy], &mut cluster, &session)?;
            cluster.operator().send_strangers(&session)?;
        }
        let mut stage = Stage {
            cluster,
            session: &session,
            load: &self.load,
            ballast: self.ballast,
            rng: Rng::with_seed(self.load.seed),
        };
        let outcome = story(&mut stage).and(stage.cluster.down(&session));
        drop(stage);
        session.finish()?;
        let record = record::load(&folder.join(RECORD_FILE))?;
        report.verdicts.push(judge(&record));
        outcome.map(|()| record)
    }
}

impl fmt::Display for Run {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let story = self.story.to_possible_value().ok_or(fmt::Error)?;
        let Load { seed, seconds, side, depots, followers } = self.load;
        write!(out, "run {} --nodes {} --seed {seed} --seconds {seconds}", story.get_name(), self.nodes)?;
        write!(out, " --side {side} --depots {depots}")?;
        let Ballast { storms, worlds } = self.ballast;
        if !self.ballast.is_empty() {
            write!(out, " --storms {storms} --worlds {worlds}")?;
        }
        for (flag, _) in [("--followers", followers), ("--keys", self.keys)].iter().filter(|(_, is_on)| *is_on) {
            write!(out, " {flag}")?;
        }
        write!(out, " -- {}", self.flags.join(" "))
    }
}

/// What a story has to work with.
struct Stage<'a> {
    cluster: Cluster,
    session: &'a Session,
    load: &'a Load,
    ballast: Ballast,
    rng: Rng,
}

impl Stage<'_> {
    fn perform(&mut self, steps: &[Step]) -> Result<()> {
        perform(steps, &mut self.cluster, self.session)
    }

    /// The cluster has to heal while the load is still on.
    fn tell_under_load(&mut self, story: fn(&mut Stage) -> Result<()>) -> Result<()> {
        let (session, shape, ballast) = (self.session, self.load.shape(), self.ballast);
        thread::scope(|scope| {
            ballast.lay(scope, session, &mut self.rng)?;
            under_load(session, shape, &mut self.rng.fork(), || {
                story(self)?;
                self.perform(&[Step::AwaitHealthy])
            })
        })?;
        ensure!(settle(self.session, None, &mut self.rng), "the cluster did not settle");
        Ok(())
    }
}

/// How a run went.
pub struct Report {
    run: Run,
    folder: PathBuf,
    seconds: u64,
    verdicts: Vec<Verdict>,
    errors: Vec<anyhow::Error>,
}

impl Report {
    /// Whether the story was told to its end and no rule was broken.
    pub fn passed(&self) -> bool {
        self.errors.is_empty() && self.verdicts.iter().all(Verdict::is_clean)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "{} in {} s: {}", if self.passed() { "ok" } else { "FAILED" }, self.seconds, self.run)?;
        self.errors.iter().try_for_each(|error| writeln!(out, "  broke off: {error:#}"))?;
        self.verdicts.iter().try_for_each(|verdict| write!(out, "{verdict}"))?;
        if !self.passed() {
            writeln!(out, "  the record, the logs and the disks are kept in {}", self.folder.display())?;
        }
        Ok(())
    }
}
