//! All that a node may ask of its machine: a network, a disk, a clock and spare threads.
//!
//! The log, the workers and the gateways reach the outside only through a [`Host`] and `tokio::time`. So the same code
//! runs on a real machine and in the simulation, where a seed decides everything. To keep it that way they spawn no
//! threads, write `select!` with `biased`, and never iterate over a randomly keyed hash map.
//!
//! ```
//! use std::time::Duration;
//!
//! use roundhouse_environment::Call;
//! use roundhouse_model::NodeId;
//! use roundhouse_sim_machine::World;
//!
//! #[derive(serde::Serialize, serde::Deserialize)]
//! struct Square(u64);
//!
//! impl Call for Square {
//!     const KIND: u8 = 0;
//!     type Reply = u64;
//! }
//!
//! let mut world = World::new(1);
//! world.start(NodeId(0), |host| host.serve(|_, Square(number)| async move { number * number }));
//! world.start(NodeId(1), drop);
//! let reply = world.run(NodeId(1), |host| async move { host.call(NodeId(0), &Square(7), Duration::from_secs(1)).await });
//! assert_eq!(reply, Ok(49));
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod channel;
mod disk;
mod loop_turns;
mod net;
mod panics;
pub mod quarantine;
mod rpc;
mod version;
mod vitals;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::{FormatVersion, NodeId};
use tokio::sync::{oneshot, watch};

pub use channel::{Channel, Loops};
pub use disk::{Disk, File, FileReader, FileWriter, ReadOnly, Space, is_damage};
pub use loop_turns::LoopTurns;
pub use net::{FRAME_BYTES_MAX, HUSH_MAX, Hushed, Net};
pub use panics::{contain_panic, is_panic_contained};
pub use rpc::{Call, NoAnswer, Notice, is_away_from_home, send_from};
pub use version::Version;
pub use vitals::{FileSizes, READ_KIND_MIN, Vitals};

/// What differs between a real machine and a simulated one.
pub struct Machine {
    /// The way to other nodes.
    pub net: Arc<dyn Net>,
    /// This node's folder.
    pub disk: Arc<dyn Disk>,
    /// Where [`Host::blocking`] does its work.
    pub threads: Threads,
    /// Its event loops, if it has more than the one.
    pub loops: Option<Loops>,
    /// Random bits that differ at every start, whatever is on the disk.
    pub incarnation: u64,
    /// Measures the process's resident memory.
    pub resident_bytes: fn() -> u64,
    /// Measures the CPU time that the process has had, in all its threads.
    pub cpu_time: fn() -> Duration,
    /// Measures the calling thread's times.
    pub thread_times: fn() -> ThreadTimes,
    /// Reads the machine's calendar clock, in milliseconds since 1970.
    pub wall_clock_ms: Box<dyn Fn() -> u64 + Send + Sync>,
    /// Reads a clock that runs like that one, also while the machine sleeps, and is never set.
    pub uptime_ms: Box<dyn Fn() -> u64 + Send + Sync>,
}

/// How a thread has spent its life, beside sleeping.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTimes {
    /// On a core.
    pub running: Duration,
    /// Waiting for one.
    pub ready: Duration,
}

/// Which of a machine's threads do a piece of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crew {
    /// Any spare ones.
    Usual,
    /// The log's own. Every write waits for its syncs, so they must not queue behind a cell's steps.
    Log,
    /// Those that wait for the device on behalf of anything but the log. If it hangs, the cells' steps still have theirs.
    Syncs,
    /// Whichever gets a cell's step done soonest. The node's messages may be held up for a few milliseconds.
    Step,
    /// As [`Crew::Step`], for a step that should take less time than handing it to another thread does.
    BriefStep,
    /// As [`Crew::Log`], for such a write.
    BriefLog,
    /// Those that give way to all others on the machine.
    Background,
}

/// Something for a thread to do.
pub type Work = Box<dyn FnOnce() + Send>;

/// A machine's spare threads.
pub enum Threads {
    /// The function starts the work, and returns at once.
    Real(Box<dyn Fn(Crew, Work) + Send + Sync>),
    /// None. Work is done in an instant, between two waits that this draws, in which the node may crash.
    Simulated(Box<dyn Fn() -> [Duration; 2] + Send + Sync>, HoldUp),
}

/// Is called after each piece of simulated work. If that has hung, it returns only once the sender is dropped.
pub type HoldUp = Arc<dyn Fn() -> Option<oneshot::Receiver<()>> + Send + Sync>;

/// One node's handle on its machine. Clones share everything.
#[derive(Clone)]
pub struct Host(Arc<Shared>);

struct Shared {
    id: NodeId,
    machine: Machine,
    rpc: rpc::Switchboard,
    meter: vitals::Meter,
    format: watch::Sender<FormatVersion>,
}

impl Host {
    /// The host of node `id`.
    pub fn new(id: NodeId, machine: Machine) -> Self {
        let (rpc, meter) = (rpc::Switchboard::new(machine.incarnation), vitals::Meter::default());
        Self(Arc::new(Shared { id, machine, rpc, meter, format: watch::Sender::default() }))
    }

    /// The format that it knows its cluster to have reached, and sends in. It learns that from the log, or from any message.
    pub fn format(&self) -> FormatVersion {
        *self.0.format.borrow()
    }

    /// Follows that.
    pub fn formats(&self) -> watch::Receiver<FormatVersion> {
        self.0.format.subscribe()
    }

    /// Notes that the cluster has reached `format`, or a later one.
    pub fn learn_format(&self, format: FormatVersion) {
        if format > self.format() {
            self.0.format.send_modify(|known| *known = format.max(*known));
        }
    }

    /// Which node this is.
    pub fn id(&self) -> NodeId {
        self.0.id
    }

    /// Tells this start of the node from every other, so that it can ignore what was meant for an earlier one.
    pub fn incarnation(&self) -> u64 {
        self.0.machine.incarnation
    }

    /// The CPU time that this node has had since it started.
    pub fn cpu_time(&self) -> Duration {
        (self.0.machine.cpu_time)()
    }

    /// Those of the calling thread. It takes several system calls.
    pub fn thread_times(&self) -> ThreadTimes {
        (self.0.machine.thread_times)()
    }

    /// What its machine takes for the milliseconds since 1970. It may be wrong by any amount, and may jump either way.
    pub fn wall_clock_ms(&self) -> u64 {
        (self.0.machine.wall_clock_ms)()
    }

    /// Milliseconds that pass as on its calendar, also while its machine sleeps, but never jump.
    pub fn uptime_ms(&self) -> u64 {
        (self.0.machine.uptime_ms)()
    }

    /// This node's memory and traffic.
    pub fn vitals(&self) -> Vitals {
        self.0.meter.read((self.0.machine.resident_bytes)(), &**self.disk(), self.net().newest_format())
    }

    /// This node's folder.
    pub fn disk(&self) -> &Arc<dyn Disk> {
        &self.0.machine.disk
    }

    /// The way to other nodes.
    pub fn net(&self) -> &Arc<dyn Net> {
        &self.0.machine.net
    }

    /// Runs a long computation or a sync without holding up the node's messages. It goes on if the caller gives up.
    pub async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.blocking_on(Crew::Usual, work).await
    }

    /// The same on the threads of `crew`.
    pub async fn blocking_on<T: Send + 'static>(&self, crew: Crew, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, outcome) = oneshot::channel();
        match &self.0.machine.threads {
            Threads::Real(start) => start(crew, Box::new(|| drop(done.send(catch_unwind(AssertUnwindSafe(work)))))),
            Threads::Simulated(draw_waits, hold_up) => {
                let ([before, after], hold_up) = (draw_waits(), hold_up.clone());
                tokio::spawn(async move {
                    tokio::time::sleep(before).await;
                    let result = work();
                    if let Some(release) = hold_up() {
                        let _dropped = release.await;
                    }
                    tokio::time::sleep(after).await;
                    drop(done.send(Ok(result)));
                });
            }
        }
        match outcome.await {
            Ok(outcome) => outcome.unwrap_or_else(|panic| resume_unwind(panic)),
            Err(_shutting_down) => std::future::pending().await,
        }
    }
}
