//! The command line of the outside checker. `docs/checker.md` says how to use it.

use std::path::{self, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Parser};
use roundhouse_checker::judge::{compare, judge};
use roundhouse_checker::record;
use roundhouse_checker::stories::{Beside, Remote, Run, campaign, record_beside, record_remote, run_all};

/// Checks Roundhouse's promises from outside.
#[derive(Parser)]
#[command(name = "roundhouse-check")]
enum Command {
    /// Tells one story on a new local cluster, and judges it.
    #[group(skip)]
    Run {
        #[command(flatten)]
        places: Places,
        #[command(flatten)]
        run: Run,
    },
    /// Tells every story, on local clusters of many shapes.
    Campaign {
        #[command(flatten)]
        places: Places,
        /// The seed from which each run's own is made.
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// The most clusters that run at a time. Fewer do if the cores are not enough for them.
        #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u8).range(1..))]
        jobs: u8,
        /// A later program. With it, the campaign has the story `upgrade` too.
        #[arg(long)]
        next_binary: Option<String>,
    },
    /// Loads and records a fresh cluster on other machines, with no faults of its own.
    Record(Remote),
    /// Reads and records a cluster while `roundhouse bench --writes` loads it.
    Beside(Beside),
    /// Judges a record.
    Judge {
        /// The record.
        record: PathBuf,
        /// The record of another cluster that was given the same batches, to check P6 against.
        #[arg(long)]
        against: Option<PathBuf>,
    },
}

#[derive(Args)]
struct Places {
    /// The `roundhouse` binary to check [default: the one beside this program].
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Where clusters run, and where failed runs are kept.
    #[arg(long, default_value_os_t = std::env::temp_dir().join("roundhouse-check"))]
    dir: PathBuf,
}

impl Places {
    fn check(self, runs: &[Run], jobs: u8) -> Result<bool> {
        let binary = self
            .binary
            .map_or_else(|| std::env::current_exe().map(|it| it.with_file_name("roundhouse")), path::absolute)?;
        let failed = run_all(runs, jobs.into(), &binary, &path::absolute(self.dir)?).len();
        println!("{} passed, {failed} failed", runs.len() - failed);
        Ok(failed == 0)
    }
}

fn main() -> Result<ExitCode> {
    let passed = match Command::parse() {
        Command::Run { places, run } => places.check(&[run], 1)?,
        Command::Campaign { places, seed, jobs, next_binary } => places.check(&campaign(seed, next_binary)?, jobs)?,
        Command::Record(remote) => record_remote(&remote).map(|()| true)?,
        Command::Beside(beside) => record_beside(&beside).map(|()| true)?,
        Command::Judge { record, against } => {
            let record = record::load(&record)?;
            let mut verdicts = vec![judge(&record)];
            if let Some(other) = against {
                verdicts.push(compare(&record, &record::load(&other)?));
            }
            verdicts.iter().for_each(|verdict| print!("{verdict}"));
            let passed = verdicts.iter().all(|verdict| verdict.is_clean());
            println!("{}", if passed { "no rule was broken" } else { "FAILED" });
            passed
        }
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

#[test]
fn the_command_line_is_well_formed() {
    <Command as clap::CommandFactory>::command().debug_assert();
}
