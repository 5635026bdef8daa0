//! The real machine under a node: a folder for its disk, and TCP for its network.
//!
//! ```
//! use roundhouse_machine::{Folder, Identity, Port, start};
//! use roundhouse_model::NodeId;
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let path = tempfile::tempdir()?;
//! let identity = Identity { cluster: 7, node: NodeId(0) };
//! let folder = Folder::open(path.path(), identity)?;
//! let host = start(identity, folder, Port::bind("127.0.0.1:0").await?, 6 << 20);
//! host.disk().create("greeting")?.append(b"hello")?;
//! assert_eq!(host.disk().list()?, ["greeting"]);
//! # Ok(()) }
//! ```

mod doze;
mod folder;
mod tcp;

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock};

use roundhouse_host::{Host, Machine, Threads};
use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};

pub use doze::Doze;
pub use folder::{Folder, FolderError};
pub use tcp::Port;

/// The log's one writer, its two readers, the saving of a cut and the removal of old entries.
/// A thread exists only while it has had work lately.
const LOG_THREADS_MAX: usize = 5;
/// A node seldom has more cells than this whose measure is not urgent.
const BACKGROUND_THREADS_MAX: usize = 2;
/// About a tenth of a contested core. With less, a thread that is put off the core while it holds the allocator's lock
/// would keep the urgent ones waiting for long.
const BACKGROUND_NICENESS: i32 = 10;

static LOG_THREADS: LazyLock<Runtime> = LazyLock::new(|| spare_threads(LOG_THREADS_MAX, || ()));
static BACKGROUND_THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    // On Linux this is for the calling thread alone. If it fails, the work merely gets its full share.
    spare_threads(BACKGROUND_THREADS_MAX, || _ = rustix::process::nice(BACKGROUND_NICENESS))
});

/// A runtime that runs no task, and is there only for its spare threads.
fn spare_threads(count_max: usize, prepare: fn()) -> Runtime {
    let runtime = Builder::new_current_thread().max_blocking_threads(count_max).on_thread_start(prepare).build();
    runtime.expect("a runtime without I/O needs nothing from the system")
}

/// Which node of which cluster a folder or a connection belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The same on all nodes of a cluster, and on no others.
    pub cluster: u64,
    /// The node's number in it.
    pub node: NodeId,
}

impl std::fmt::Display for Identity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "node {} of cluster {:016x}", self.node, self.cluster)
    }
}

/// Starts taking connections on `port`, in the current runtime. Frames on their way get about `network_bytes`.
pub fn start(identity: Identity, folder: Folder, port: Port, network_bytes: usize) -> Host {
    let net = tcp::Tcp::new(identity, &port, network_bytes);
    let doze = port.doze.clone();
    let wake_loop = Arc::new(move || doze.iter().for_each(Doze::ring));
    let machine = Machine {
        net: Arc::new(net.clone()),
        disk: Arc::new(folder),
        threads: Threads::Real {
            for_log: LOG_THREADS.handle().clone(),
            for_background: BACKGROUND_THREADS.handle().clone(),
            wake_loop,
        },
        incarnation: random(),
        resident_bytes,
    };
    let host = Host::new(identity.node, machine);
    net.serve(host.clone(), port);
    host
}

/// The process's resident memory, or 0 if the system does not say.
fn resident_bytes() -> u64 {
    // Opening it costs more than all else that a heartbeat does.
    static SIZES: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let mut line = [0; 64];
    let length = SIZES.as_ref().and_then(|sizes| sizes.read_at(&mut line, 0).ok()).unwrap_or(0);
    let pages = str::from_utf8(&line[..length]).ok().and_then(|sizes| sizes.split(' ').nth(1)?.parse().ok());
    pages.unwrap_or(0) * rustix::param::page_size() as u64
}

/// Sixty-four bits from the operating system's randomness. They must never reach a result.
pub fn random() -> u64 {
    RandomState::new().hash_one(())
}
