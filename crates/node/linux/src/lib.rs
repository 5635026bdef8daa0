//! The real machine under a node: a folder for its disk, TCP for its network, and its threads.
//!
//! ```
//! use roundhouse_linux::{Folder, Identity, Port, start};
//! use roundhouse_model::NodeId;
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let path = tempfile::tempdir()?;
//! let identity = Identity { cluster: 7, node: NodeId(0) };
//! let folder = Folder::open(path.path(), identity)?;
//! let host = start(identity, folder, Port::bind("127.0.0.1:0").await?, 6 << 20, None);
//! host.disk().create("greeting")?.append(b"hello")?;
//! assert_eq!(host.disk().list()?, ["greeting"]);
//! # Ok(()) }
//! ```

mod folder;
mod tcp;
mod threads;

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use roundhouse_environment::{Host, Loops, Machine, ThreadTimes};
use roundhouse_model::NodeId;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

pub use folder::{Folder, FolderError, ReadOnlyFolder};
pub use tcp::Port;
pub use threads::{EventLoop, Thrift};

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

/// Starts taking connections on `port`, in the current runtime. Frames on their way get about `network_bytes`, and as much
/// again on [further channels](EventLoop::with_channels).
///
/// `thrift` is that of the current [`EventLoop`], if it has any.
pub fn start(identity: Identity, folder: Folder, port: Port, network_bytes: usize, thrift: Option<Thrift>) -> Host {
    let (loops, doze) = thrift.as_ref().map_or((None, None), |it| (it.start_channels(), it.doze.clone()));
    let net = tcp::Tcp::new(identity, &port, network_bytes, doze, loops.as_ref());
    let machine = Machine {
        net: Arc::new(net.clone()),
        disk: Arc::new(folder),
        threads: threads::crews(thrift),
        loops: loops.map(Loops::new),
        incarnation: random(),
        resident_bytes,
        cpu_time: || clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default(),
        thread_times,
        wall_clock_ms: Box::new(|| std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)),
        uptime_ms: Box::new(|| {
            Duration::try_from(clock_gettime(ClockId::Boottime)).map_or(0, |up| up.as_millis() as u64)
        }),
    };
    let host = Host::new(identity.node, machine);
    net.serve(host.clone(), port);
    host
}

/// The process's resident memory, or 0 if the system does not say.
pub fn resident_bytes() -> u64 {
    resident_and_file_bytes().0
}

/// The same, and the part of it that is mapped from files, such as the program's.
pub fn resident_and_file_bytes() -> (u64, u64) {
    // Opening it costs more than all else that a heartbeat does.
    static SIZES: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let mut line = [0; 64];
    let length = SIZES.as_ref().and_then(|sizes| sizes.read_at(&mut line, 0).ok()).unwrap_or(0);
    let pages = |field| str::from_utf8(&line[..length]).ok()?.split(' ').nth(field)?.parse::<u64>().ok();
    [1, 2].map(|field| pages(field).unwrap_or(0) * rustix::param::page_size() as u64).into()
}

fn thread_times() -> ThreadTimes {
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let ready = Duration::from_nanos(counts.split(' ').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0));
    ThreadTimes { running: clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default(), ready }
}

/// Sixty-four bits from the operating system's randomness. They may reach a result only as a cluster's seed.
pub fn random() -> u64 {
    RandomState::new().hash_one(())
}
