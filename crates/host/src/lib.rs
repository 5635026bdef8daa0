//! All that a node may ask of its machine: a network, a disk, a clock and spare threads.
//!
//! The log, the workers and the gateways reach the outside only through a [`Host`] and `tokio::time`. So the same code
//! runs on a real machine and in the simulation, where a seed decides everything. To keep it that way they spawn no
//! threads, write `select!` with `biased`, and never iterate over a randomly keyed hash map.

mod disk;
mod net;
mod rpc;
mod vitals;

use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::NodeId;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

pub use disk::{Disk, File, FileReader, FileWriter};
pub use net::{FRAME_BYTES_MAX, HUSH_MAX, Net};
pub use rpc::{Call, NoAnswer, Notice};
pub use vitals::{READ_KIND_MIN, Vitals};

/// What differs between a real machine and a simulated one.
pub struct Machine {
    /// The way to other nodes.
    pub net: Arc<dyn Net>,
    /// This node's folder.
    pub disk: Arc<dyn Disk>,
    /// Where [`Host::blocking`] does its work.
    pub threads: Threads,
    /// Random bits that differ at every start, whatever is on the disk.
    pub incarnation: u64,
    /// Measures the process's resident memory.
    pub resident_bytes: fn() -> u64,
}

/// A machine's spare threads.
pub enum Threads {
    /// Tokio's own.
    Real {
        /// The runtime whose spare threads are kept for the log.
        for_log: Handle,
        /// The runtime whose spare threads give way to all others.
        for_background: Handle,
        /// Has the event loop look at its tasks, even while it is [hushed](Net::hush).
        wake_loop: Arc<dyn Fn() + Send + Sync>,
    },
    /// None. Work is done in an instant, between two waits that this draws, in which the node may crash.
    Simulated(Box<dyn Fn() -> [Duration; 2] + Send + Sync>),
}

/// Which of the spare threads.
enum Crew {
    Usual,
    Log,
    Background,
}

/// One node's handle on its machine. Clones share everything.
#[derive(Clone)]
pub struct Host(Arc<Shared>);

struct Shared {
    id: NodeId,
    machine: Machine,
    rpc: rpc::Switchboard,
    meter: vitals::Meter,
}

impl Host {
    /// The host of node `id`.
    pub fn new(id: NodeId, machine: Machine) -> Self {
        let (rpc, meter) = (rpc::Switchboard::new(machine.incarnation), vitals::Meter::default());
        Self(Arc::new(Shared { id, machine, rpc, meter }))
    }

    /// Which node this is.
    pub fn id(&self) -> NodeId {
        self.0.id
    }

    /// Tells this start of the node from every other, so that it can ignore what was meant for an earlier one.
    pub fn incarnation(&self) -> u64 {
        self.0.machine.incarnation
    }

    /// This node's memory and traffic.
    pub fn vitals(&self) -> Vitals {
        self.0.meter.read((self.0.machine.resident_bytes)())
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
        self.on_spare_thread(Crew::Usual, work).await
    }

    /// The same on threads of the log's own. Every write waits for its syncs, so they must not queue behind a cell's steps.
    pub async fn blocking_for_log<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.on_spare_thread(Crew::Log, work).await
    }

    /// The same on threads that give way to all others on the machine.
    pub async fn blocking_in_background<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.on_spare_thread(Crew::Background, work).await
    }

    async fn on_spare_thread<T: Send + 'static>(&self, crew: Crew, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = oneshot::channel();
        let task = match &self.0.machine.threads {
            Threads::Real { for_log, for_background, wake_loop } => {
                let wake_loop = wake_loop.clone();
                let work = move || {
                    let _caller_may_have_left = done.send(work());
                    wake_loop();
                };
                match crew {
                    Crew::Usual => tokio::task::spawn_blocking(work),
                    Crew::Log => for_log.spawn_blocking(work),
                    Crew::Background => for_background.spawn_blocking(work),
                }
            }
            Threads::Simulated(draw_waits) => {
                let [before, after] = draw_waits();
                tokio::spawn(async move {
                    tokio::time::sleep(before).await;
                    let result = work();
                    tokio::time::sleep(after).await;
                    let _caller_may_have_left = done.send(result);
                })
            }
        };
        match result.await {
            Ok(result) => result,
            Err(_) => match task.await {
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                _shutting_down => std::future::pending().await,
            },
        }
    }
}
