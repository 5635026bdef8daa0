//! Measures the log alone: real processes, sockets and syncs on this machine, under as much load as it takes.
//!
//!     cargo run --release -p roundhouse-consensus --example log_load -- --dir /var/tmp/log-load --mean-bytes 200000
//!
//! Each node prints a line. The run fails unless all nodes end in the same state.

#[path = "../tests/group/tally.rs"]
mod tally;

use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use peak_alloc::PeakAlloc;
use roundhouse_consensus::{Log, Settings};
use roundhouse_linux::{Folder, Identity, Port};
use roundhouse_model::NodeId;
use tally::{Command, Tally};
use tokio::sync::Semaphore;
use tokio::time::sleep;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const COMMAND_BYTES_MAX: usize = 2_300_000;
const BYTES_UNDER_WAY_MAX: usize = 4 << 20;
/// The time that followers get to catch up after the load.
const SETTLING: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Flags {
    /// Where the nodes keep their data. It must not exist, and is removed at the end.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 3)]
    nodes: u32,
    #[arg(long, default_value_t = 6)]
    seconds: u64,
    /// Sizes are drawn from an exponential distribution, and capped at 2.3 MB.
    #[arg(long, default_value_t = 200_000)]
    mean_bytes: usize,
    #[arg(long, default_value_t = 8)]
    clients: u64,
    /// Kills the last node halfway, and starts it on an empty disk.
    #[arg(long)]
    wipe: bool,
    #[arg(long, hide = true, num_args = 2)]
    node_and_seconds: Vec<u32>,
}

fn main() -> Result<()> {
    let flags = Flags::parse();
    if let [node, seconds] = flags.node_and_seconds[..] {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(4).build()?;
        return runtime.block_on(run_node(&flags, NodeId(node), Duration::from_secs(seconds.into())));
    }
    std::fs::create_dir(&flags.dir)?;
    let mut children = (0..flags.nodes).map(|node| spawn(node, flags.seconds)).collect::<Result<Vec<_>>>()?;
    if let Some(last) = children.last_mut().filter(|_| flags.wipe) {
        std::thread::sleep(Duration::from_secs(flags.seconds / 2));
        last.kill().and_then(|()| last.wait())?;
        std::fs::remove_dir_all(flags.dir.join((flags.nodes - 1).to_string()))?;
        *last = spawn(flags.nodes - 1, flags.seconds.div_ceil(2))?;
    }
    let state_of = |child: Child| Ok(String::from_utf8(child.wait_with_output()?.stdout)?);
    let states = children.into_iter().map(state_of).collect::<Result<Vec<_>>>()?;
    std::fs::remove_dir_all(&flags.dir)?;
    ensure!(states.iter().all(|state| !state.is_empty() && *state == states[0]), "the states differ: {states:#?}");
    Ok(())
}

fn spawn(node: u32, seconds: u64) -> Result<Child> {
    let mut command = std::process::Command::new(std::env::current_exe()?);
    command.args(std::env::args().skip(1)).args(["--node-and-seconds", &node.to_string(), &seconds.to_string()]);
    Ok(command.stdout(Stdio::piped()).spawn()?)
}

async fn run_node(flags: &Flags, node: NodeId, duration: Duration) -> Result<()> {
    let address = |node: NodeId| format!("127.251.0.{}:7499", node.0 + 1);
    let (identity, first_voters) = (Identity { cluster: 1, node }, Vec::from_iter((0..flags.nodes).map(NodeId)));
    let folder = Folder::open(&flags.dir.join(node.to_string()), identity)?;
    let host = roundhouse_linux::start(identity, folder, Port::bind(&address(node)).await?, 8 << 20, None);
    first_voters.iter().for_each(|&voter| host.net().learn(voter, &address(voter)));
    let log = Log::start(
        host,
        Settings {
            first_voters,
            later_nodes: Vec::new(),
            listing: Default::default(),
            generation: Default::default(),
            buffer_bytes: 2 << 20,
        },
        Tally::default(),
    );

    let (end, room) = (Instant::now() + duration, Semaphore::new(BYTES_UNDER_WAY_MAX));
    let clients = (0..flags.clients).map(|client| run_client(&log, &room, client, flags.mean_bytes, end));
    let mut waits_us = futures::future::join_all(clients).await.concat();
    sleep(end + SETTLING - Instant::now()).await;
    println!("{:?}", log.read(Tally::clone));

    let status = std::fs::read_to_string("/proc/self/status")?;
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or("?").trim();
    // Of the event loop alone.
    let cpu_ns: f64 = std::fs::read_to_string("/proc/self/schedstat")?.split(' ').next().unwrap_or("0").parse()?;
    waits_us.sort();
    let wait_ms =
        |share: f64| waits_us.get((share * waits_us.len() as f64) as usize).map_or(0.0, |&us| us as f64 / 1e3);
    let line = format!(
        "node {node}: {:.0}/s, median {:.1} ms, p99 {:.1} ms, term {}, heap {:.1} MiB, resident {}, CPU {:.2} s",
        waits_us.len() as f64 / duration.as_secs_f64(),
        wait_ms(0.5),
        wait_ms(0.99),
        log.status().borrow().term,
        HEAP.peak_usage_as_mb(),
        field("VmHWM:"),
        cpu_ns / 1e9,
    );
    eprintln!("{line}");
    Ok(())
}

/// Proposes whenever this node leads, and returns how long each answer took. The first client also cuts the log.
async fn run_client(log: &Log<Tally>, room: &Semaphore, client: u64, mean_bytes: usize, end: Instant) -> Vec<u32> {
    let (mut rng, mut waits_us, mut cut_at) = (fastrand::Rng::with_seed(client), Vec::new(), Instant::now());
    while Instant::now() < end {
        if !log.status().borrow().is_leading {
            sleep(Duration::from_millis(20)).await;
            continue;
        }
        let bytes = ((-rng.f64().ln() * mean_bytes as f64) as usize).min(COMMAND_BYTES_MAX);
        let _room = room.acquire_many(bytes as u32).await;
        let mut command = Command::Add(rng.u64(..), vec![rng.u8(..); bytes].into());
        if client == 0 && cut_at.elapsed() > Duration::from_secs(1) {
            (command, cut_at) = (Command::Checkpoint, Instant::now());
        }
        let sent_at = Instant::now();
        if log.propose(command).await.is_ok() {
            waits_us.push(sent_at.elapsed().as_micros() as u32);
        }
    }
    waits_us
}
