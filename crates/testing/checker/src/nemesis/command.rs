//! Running the binary's commands.

use std::fs::File;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

pub const COMMAND_PATIENCE: Duration = Duration::from_secs(90);

pub fn run_to_end(command: &mut Command) -> Result<()> {
    ensure!(run_for(command, COMMAND_PATIENCE)?, "{command:?} failed or hung: see its log");
    Ok(())
}

/// Runs a command, and kills it if it takes longer than this. Says whether it succeeded.
pub fn run_for(command: &mut Command, time: Duration) -> Result<bool> {
    let mut child = command.spawn().with_context(|| format!("running {command:?}"))?;
    let began = Instant::now();
    while child.try_wait()?.is_none() && began.elapsed() < time {
        thread::sleep(Duration::from_millis(20));
    }
    child.kill()?;
    Ok(child.wait()?.success())
}

/// Appends all that a command prints to a file.
pub fn logged<'a>(command: &'a mut Command, log: &Path) -> Result<&'a mut Command> {
    let file = File::options().create(true).append(true).open(log)?;
    Ok(command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file))
}
