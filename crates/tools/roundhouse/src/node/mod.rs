//! `roundhouse node`: one process of a cluster.
//!
//! A node must survive being killed at any moment, so it has nothing to save when it ends. After SIGTERM it hands its work over
//! first, only so that results go on. SIGINT ends it at once.

mod children;
mod first_start;
pub mod handover;
mod heap;
mod http_port;
mod old_copy;
pub mod output;
pub mod owners;
mod priority;

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use roundhouse_environment::Channel;
use roundhouse_linux::{EventLoop, Folder, FolderError, Identity, Port, Thrift};
use roundhouse_model::NodeId;
use roundhouse_node::{Departure, Node, Started, kinds};
use roundhouse_plan::Plan;
use tokio::signal::unix::{Signal, SignalKind, signal};

use self::handover::insist;
use self::http_port::HttpPort;
use crate::security::Security;
use crate::{config, local, system};

/// The status of a node whose folder was swapped or moved under it. A new start might find half of a folder, or none.
const DISPLACED_STATUS: i32 = 78;

/// A node with this much memory and several cores has a loop for each [`Channel`]. When all their queues are full, those take a
/// quarter of the sixteenth that its budget keeps back, and on a larger node less.
const CHANNELS_FROM_BYTES: u64 = 2 << 30;

/// The flags of `roundhouse node`.
#[derive(clap::Args)]
pub struct Run {
    /// The cluster's configuration, the same file on every machine.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where nodes keep their data, each in a folder `node-ID`.
    #[arg(long)]
    dir: PathBuf,
    /// The node to run. Without it, every node with an address of this machine runs, each in a process of its own.
    #[arg(long)]
    id: Option<u32>,
    /// Writes messages to this file, of bounded size, and not to standard error. `RUST_LOG` selects them.
    #[arg(long, value_name = "FILE", requires = "id")]
    output: Option<PathBuf>,
    /// Starts a node again when it ends.
    // A crashed node then returns without an operator. It is off so that whoever started the nodes sees them end. Turn it on in
    // a service, as the unit and the image do. The gain was not measured, and it has no entry in the journal: see
    // docs/machines.md.
    #[arg(long, conflicts_with = "id")]
    restart: bool,
}

/// The data folder of node `id`.
pub fn data_dir(dir: &Path, id: NodeId) -> PathBuf {
    dir.join(format!("node-{id}"))
}

/// The arguments that run node `id`, after the program's name.
pub fn arguments(config: &Path, dir: &Path, id: NodeId) -> Vec<String> {
    let [config, dir] = [config, dir].map(|path| path.display().to_string());
    ["node", "--config", &config, "--dir", &dir, "--id", &id.to_string()].map(String::from).into()
}

impl Run {
    /// Runs until a signal says to stop.
    pub fn run(self) -> Result<()> {
        system::tune_allocator();
        let mut cluster = config::read(&self.config)?;
        // It counts only if this node is the log's first leader.
        cluster.seed.get_or_insert_with(roundhouse_linux::random);
        cluster.open_files_max = system::open_files_max();
        cluster.computer_cores = std::thread::available_parallelism().ok();
        let plan = Plan::new(&cluster)?;
        let memory_bytes = self.id.map_or(cluster.memory_bytes, |id| cluster.memory_bytes_of(NodeId(id)));
        system::stay_under(memory_bytes);
        let is_json = plan.cluster().json_messages;
        output::begin(self.output.as_deref(), is_json)?;
        let roles = self.id.map(|id| plan.roles(NodeId(id))).unwrap_or_default();
        let cores = self.id.and_then(|id| cluster.node(NodeId(id))).map_or(1, |node| cluster.cores_of(node));
        let heap_count = heap::count(memory_bytes, cores);
        if heap_count > 1 {
            system::allow_heaps(heap_count);
        } else if !roles.worker && memory_bytes >= heap::LARGE_BLOCKS_FROM_BYTES {
            system::keep_large_blocks();
        }
        let is_standby = self.id.is_some_and(|id| plan.log_standbys().contains(&NodeId(id)));
        let is_thrifty = roles.is_only_worker() && cores == 1 && !is_standby;
        let event_loop = if is_thrifty { EventLoop::thrifty()? } else { EventLoop::prompt(cores)? };
        let is_large = cores > 1 && memory_bytes >= CHANNELS_FROM_BYTES;
        let event_loop = if is_large { event_loop.with_channels(cores)? } else { event_loop };
        let thrift = event_loop.thrift();
        let outcome: Result<()> = event_loop.run(async {
            let (terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
            // Once this is caught, a file that reaches the system's limit on size is a failed write like any other.
            drop(signal(SignalKind::from_raw(libc::SIGXFSZ))?);
            let running = async {
                match self.id {
                    Some(id) => self.serve(plan, NodeId(id), thrift, terminate).await,
                    None => children::run(&self, plan.cluster(), terminate).await,
                }
            };
            tokio::select! {
                outcome = running => outcome,
                _ = interrupt.recv() => Ok(()),
            }
        });
        if let (Err(error), true) = (&outcome, is_json) {
            tracing::error!("{error:#}");
            std::process::exit(1);
        }
        tracing::info!("stopped");
        outcome
    }

    async fn serve(&self, plan: Plan, id: NodeId, thrift: Option<Thrift>, mut terminate: Signal) -> Result<()> {
        let departure = OnceLock::new();
        // A task, so that `up` can tell during a long step too.
        let told = tokio::spawn(async move { terminate.recv().await.map(|()| system::show_stopping()) });
        tokio::select! {
            outcome = self.run_node(plan, id, thrift, &departure) => return outcome,
            _ = told => {}
        }
        if let Some(departure) = departure.into_inner() {
            tracing::info!("handing over before stopping");
            // A task, so that it also goes on during a long step.
            tokio::spawn(departure.hand_over()).await?;
        }
        Ok(())
    }

    /// Runs the node for ever, and sets `started` once it has anything to hand over.
    async fn run_node(
        &self,
        plan: Plan,
        id: NodeId,
        thrift: Option<Thrift>,
        started: &OnceLock<Departure>,
    ) -> Result<()> {
        let config = plan.cluster().node(id).with_context(|| format!("the configuration has no node {id}"))?;
        let roles = plan.roles(id);
        let security = Security::of(plan.cluster(), &self.config);
        let port = security.for_nodes(bind(&config.address).await?)?;
        let http = if roles.gateway { Some(bind(&config.http_address()).await?) } else { None };
        let http = http.map(|http| HttpPort::new(http, &security, &plan, id)).transpose()?;
        let (identity, path) = (Identity { cluster: plan.fingerprint(), node: id }, data_dir(&self.dir, id));
        first_start::check(&self.dir, plan.cluster(), config, identity)?;
        let open = async || Folder::open(&path, identity);
        let folder = insist(open, |error| matches!(error, FolderError::Locked)).await;
        let cannot_use = || format!("cannot use {}", path.display());
        let folder = folder.with_context(cannot_use)?;
        owners::claim(&path, &folder, plan.cluster().copy).with_context(cannot_use)?;
        let (displaced, above, settings) = (folder.until_displaced(), folder.above(), std::fs::read(&self.config));
        first_start::note(&above, config);
        let folder = folder.shared_by(plan.cluster().neighbour_count(config) as u32);
        tracing::info!(address = port.address(), ?roles, "starting {identity}");

        let identity = config::identity_on_the_network(&plan, id);
        let host = roundhouse_linux::start(identity, folder, port, plan.budget(id).network_bytes as usize, thrift);
        let (kinds, disk) = (kinds(plan.cluster()), host.disk().clone());
        let (memory_bytes, cores) = (plan.cluster().memory_bytes_of(id), plan.cluster().cores_of(config));
        let plan = Arc::new(plan);
        tokio::spawn(priority::lower_if_local_worker(plan.clone(), id));
        let Started { routes, is_at_rest, sighting, departure, sequencer, outgrown, .. } =
            Node { host: host.clone(), plan: plan.clone(), kinds }.start();
        started.get_or_init(|| departure);
        tokio::spawn(local::manifest::follow_votes(host.clone(), sequencer, self.dir.clone()));
        if roles.log {
            old_copy::keep_note(&host, &data_dir(&above, id), sighting);
        }
        let server = routes.zip(http).map(|(routes, http)| http.serve(routes, disk));
        let server = host.start_on(Channel::Clients, || server.map(tokio::spawn));
        // A task, so that it also goes on during a long step. Readers keep the other roles busy even at rest.
        match heap::count(memory_bytes, cores) {
            1 => tokio::spawn(heap::look_after(host, memory_bytes, roles.is_only_worker().then_some(is_at_rest))),
            _ => tokio::spawn(heap::look_after_several(host, memory_bytes, is_at_rest)),
        };
        system::release_code();
        // Without its server a gateway would still look sound to the others, and nothing would start it again.
        let serving = async {
            if let Some(server) = server {
                server.await?.context("cannot serve clients")?;
            }
            std::future::pending().await
        };
        tokio::select! {
            outcome = serving => outcome,
            _ = outgrown => start_again(),
            rescued = displaced => {
                // No node could start on the copy without the configuration.
                if let (Some(rescued), Ok(settings), false) = (rescued, settings, self.config.exists()) {
                    keep_beside(&rescued, &settings).unwrap_or_else(|error| tracing::error!(%error, "the configuration is lost"));
                }
                tracing::error!(
                    "{} was moved, removed or replaced while this node ran. It has left what is there now as it is, and stops. \
                     Start it again once its data is where it should be",
                    path.display()
                );
                std::process::exit(DISPLACED_STATUS)
            }
        }
    }
}

/// Writes the configuration beside a `rescued` folder, unless there is one.
fn keep_beside(rescued: &Path, settings: &[u8]) -> io::Result<()> {
    let path = rescued.with_file_name("config.json");
    let mut draft = tempfile::NamedTempFile::new_in(rescued)?;
    draft.write_all(settings).and_then(|()| draft.as_file().sync_all())?;
    match draft.persist_noclobber(&path) {
        Err(refusal) if !path.exists() => Err(refusal.error),
        _ => std::fs::File::open(path.with_file_name("."))?.sync_all(),
    }
}

/// Puts a new process with the same id and arguments in this one's place.
fn start_again() -> Result<()> {
    let error = Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec();
    Err(error).context("cannot start this node again")
}

async fn bind(address: &str) -> Result<Port> {
    // A name may also be unknown for a moment while its machine boots.
    insist(async || Port::bind(address).await, |_| true).await.with_context(|| format!("cannot listen on {address}"))
}
