//! Whole runs: start a cluster, tell one story on it under load, let it settle, and judge the record.

mod backups;
mod ballast;
mod beside;
mod booked;
mod bulk;
mod campaign;
mod catalogue;
mod diary;
mod disks;
mod faults;
mod forced;
mod great;
mod manual;
mod markets;
mod moves;
mod offers;
mod queue;
mod remote;
mod repeat;
mod room;
mod schedule;
mod stalls;
mod stragglers;
mod throng;
mod upgrade;
mod voters;

use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Error, Result, ensure};
use bytesize::ByteSize;
use clap::{Args, Parser, ValueEnum};
use fastrand::Rng;
use humantime::parse_duration;

pub use ballast::Ballast;
pub use beside::{Beside, record_beside};
pub use campaign::campaign;
pub use catalogue::Story;
pub use remote::{Elsewhere, Remote, record_remote};
pub use schedule::run_all;

use crate::clients::{FOLLOWERS_HERE, Session, Shape, closing_batches, settle, under_load};
use crate::judge::{Verdict, compare, judge};
use crate::nemesis::{Cluster, perform};
use crate::record::{self, Event, Graph, Settings, Step};
use crate::reference::Ids;
use catalogue::Telling;

/// How long a local cluster is given to heal, acknowledge or publish. P8 names no time; this tells slow from stuck.
const PATIENCE: Duration = Duration::from_secs(90);
const MANUAL: &str = "--manual-batches";
const RECORD_FILE: &str = "record.jsonl";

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
    /// Adds named graphs with this many loads each, dispatchers who race for their pairs, and graphs that come and go.
    #[arg(long, default_value_t = 0)]
    pub loads: u64,
    /// Adds one more such graph, with text ids and costs, which meets storms with hubs and has its pairs outbid.
    #[arg(long, requires = "loads")]
    pub rides: bool,
    /// Gives those that last this `switch_cost`, in units of weight or in cents.
    #[arg(long, requires = "loads")]
    pub switch_cost: Option<u32>,
    /// Adds graphs that come and go with demand, closures and vertices without edges.
    #[arg(long, requires = "loads")]
    pub freight: bool,
    /// Gives the named graphs text ids.
    #[arg(long)]
    pub text_ids: bool,
    /// Adds clients that subscribe to the matching.
    #[arg(long)]
    pub followers: bool,
    /// Has some writes sent, and some pairs read, as Arrow.
    #[arg(long)]
    pub arrow: bool,
}

impl Load {
    fn shape(&self) -> Shape {
        Shape { side: self.side, depots: self.depots.max(9) }
    }

    fn ids(&self) -> Ids {
        if self.text_ids { Ids::Texts } else { Ids::Numbers }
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
    /// Has graphs spread once a cell stores this many bytes, so that small ones move too.
    #[arg(long)]
    pub spread_from: Option<u64>,
    /// The program that the story `upgrade` changes to.
    #[arg(long)]
    pub next_binary: Option<String>,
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
        let mut report = Report {
            run: self.clone(),
            folder,
            seconds: 0,
            verdicts: Vec::new(),
            errors: Vec::new(),
            diary: Vec::new(),
        };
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
        let manual = Run { flags: [self.flags.as_slice(), &[MANUAL.to_owned()]].concat(), ..self.clone() };
        match self.story.telling() {
            Telling::UnderLoad(script) if self.flags.iter().any(|flag| flag == MANUAL) => {
                self.record(binary, "run", report, |stage| {
                    closing_batches(stage.session, stage.rng.fork(), || stage.tell_under_load(script))
                })
            }
            Telling::UnderLoad(script) => self.record(binary, "run", report, |stage| stage.tell_under_load(script)),
            Telling::Alone(script) => self.record(binary, "run", report, script),
            Telling::Manual(script) => manual.record(binary, "run", report, script),
            Telling::Repeated(script, again) => {
                let faulty = manual.record(binary, "faulty", report, script)?;
                let calm = manual.record(binary, "calm", report, |stage| again(stage, &faulty))?;
                report.verdicts.push(compare(&faulty, &calm));
                Ok(calm)
            }
            Telling::Backups => {
                self.record(binary, "run", report, |stage| stage.tell_under_load(backups::take))?;
                let other = Run { nodes: if self.nodes == 3 { 5 } else { 3 }, ..self.clone() };
                let from = report.folder.join("run/backup");
                other.record(binary, "restored", report, |stage| backups::restore(stage, &from))
            }
        }
        .map(drop)
    }

    /// What the judge has to know of the flags for `roundhouse up`.
    fn settings(&self) -> Result<Settings> {
        let mut settings = Settings { has_filter: self.flags.iter().any(|it| it == "--filter"), ..Settings::default() };
        for (flag, value) in self.flags.iter().zip(self.flags.iter().skip(1)) {
            match flag.as_str() {
                "--memory" => settings.memory_kib = value.parse::<ByteSize>().map_err(Error::msg)?.as_u64() / 1024,
                "--epsilon" => settings.epsilon_thousandths = (value.parse::<f64>()? * 1000.0).round() as u64,
                "--batch-pause" => settings.batch_pause_us = Some(parse_duration(value)?.as_micros() as u64),
                _ => {}
            }
        }
        Ok(settings)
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
        let mut flags = [&["--seed".to_owned(), self.load.seed.to_string()], self.flags.as_slice()].concat();
        if !flags.iter().any(|flag| flag == "--memory") {
            flags.extend(["--memory".to_owned(), format!("{}KiB", Settings::default().memory_kib)]);
        }
        let mut cluster = Cluster::new(binary, &folder, self.nodes, &flags)?;
        let mut session = Session::new(cluster.gateways(), self.load.graphs(), PATIENCE, &folder.join(RECORD_FILE))?;
        session.followers = if self.load.followers { FOLLOWERS_HERE } else { &[] };
        (session.speaks_arrow, session.loads) = (self.load.arrow, self.load.loads);
        (session.has_rides, session.ids) = (self.load.rides, self.load.ids());
        (session.has_freight, session.switch_cost) = (self.load.freight, self.load.switch_cost);
        session.note(&Event::Settings(self.settings()?));
        session.note(&Event::Layout(cluster.layout()));
        self.spread_from.into_iter().try_for_each(|bytes| cluster.spread_from(bytes, &session))?;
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
            next_binary: self.next_binary.as_deref(),
            rng: Rng::with_seed(self.load.seed),
        };
        let limits_gaps = matches!(self.story, Story::Stalls | Story::Upgrade | Story::LostVoter | Story::HalfDead);
        stage.cluster.gives_sessions = limits_gaps;
        let (outcome, notes) = thread::scope(|scope| {
            let (running, end) = mpsc::channel();
            let watch = limits_gaps.then(|| scope.spawn(|| diary::watch_machine(&folder, &session, end)));
            let outcome = story(&mut stage).and(stage.cluster.down(&session));
            drop(running);
            (outcome, watch.and_then(|watch| watch.join().ok()?.ok()))
        });
        drop(stage);
        let epoch_us = session.epoch_unix_us;
        session.finish()?;
        let record = record::load(&folder.join(RECORD_FILE))?;
        let verdict = judge(&record);
        if let Some(notes) = notes {
            report.diary = diary::around(&verdict.long_gaps_us, notes, &record, &folder, epoch_us);
        }
        report.verdicts.push(verdict);
        outcome.map(|()| record)
    }
}

impl fmt::Display for Run {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let story = self.story.to_possible_value().ok_or(fmt::Error)?;
        let Load { seed, seconds, side, depots, loads, rides, switch_cost, freight, text_ids, followers, arrow } =
            self.load;
        write!(out, "run {} --nodes {} --seed {seed} --seconds {seconds}", story.get_name(), self.nodes)?;
        write!(out, " --side {side} --depots {depots} --loads {loads}")?;
        switch_cost.into_iter().try_for_each(|cost| write!(out, " --switch-cost {cost}"))?;
        let Ballast { storms, worlds } = self.ballast;
        if !self.ballast.is_empty() {
            write!(out, " --storms {storms} --worlds {worlds}")?;
        }
        self.spread_from.into_iter().try_for_each(|bytes| write!(out, " --spread-from {bytes}"))?;
        self.next_binary.iter().try_for_each(|path| write!(out, " --next-binary {path}"))?;
        let switches = [
            ("--rides", rides),
            ("--freight", freight),
            ("--text-ids", text_ids),
            ("--followers", followers),
            ("--arrow", arrow),
            ("--keys", self.keys),
        ];
        for (flag, _) in switches.iter().filter(|(_, is_on)| *is_on) {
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
    next_binary: Option<&'a str>,
    rng: Rng,
}

impl Stage<'_> {
    fn perform(&mut self, steps: &[Step]) -> Result<()> {
        perform(steps, &mut self.cluster, self.session)
    }

    /// The usual ending, for a story without the usual load.
    fn heal_and_settle(&mut self) -> Result<()> {
        self.perform(&[Step::AwaitHealthy])?;
        ensure!(settle(self.session, None, &mut self.rng), "the cluster did not settle");
        Ok(())
    }

    /// The cluster has to heal while the load is still on.
    fn tell_under_load(&mut self, story: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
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
    /// What happened around the gaps that were too long.
    diary: Vec<String>,
}

impl Report {
    /// Whether the story was told to its end and no rule was broken.
    pub fn passed(&self) -> bool {
        self.errors.is_empty() && self.verdicts.iter().all(Verdict::is_clean)
    }

    /// How often the judge has seen what this figure counts.
    pub fn figure(&self, name: &str) -> u64 {
        self.verdicts.iter().filter_map(|verdict| verdict.figures.get(name)).sum()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "{} in {} s: {}", if self.passed() { "ok" } else { "FAILED" }, self.seconds, self.run)?;
        self.errors.iter().try_for_each(|error| writeln!(out, "  broke off: {error:#}"))?;
        self.verdicts.iter().try_for_each(|verdict| write!(out, "{verdict}"))?;
        self.diary.iter().try_for_each(|line| writeln!(out, "    {line}"))?;
        if !self.passed() {
            writeln!(out, "  the record, the logs and the disks are kept in {}", self.folder.display())?;
        }
        Ok(())
    }
}
