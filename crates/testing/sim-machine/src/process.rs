//! One life of one node: a runtime whose clock moves only when the world says so.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roundhouse_environment::{FRAME_BYTES_MAX, Host, Machine, Net, Threads};
use roundhouse_model::{FormatVersion, NodeId};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot::{self, error::TryRecvError};

use crate::SimDisk;
use crate::network::Packet;

const THROTTLE_PERIOD_MS: u64 = 400;

pub(crate) struct Process {
    pub(crate) host: Host,
    pub(crate) runtime: Runtime,
    pub(crate) inbox: Vec<Packet>,
    pub(crate) outbox: Arc<Outbox>,
    pub(crate) is_paused: bool,
    /// It runs for only one in this many equal parts of each [`THROTTLE_PERIOD_MS`].
    pub(crate) throttle: u64,
    /// How much faster than true time its clock runs.
    pub(crate) clock_rate: u32,
    /// The longest that blocking work takes, to begin and again to return.
    pub(crate) work_ms_max: Arc<AtomicU64>,
    /// Time that passed while it was paused, by which its clock must jump.
    missed: Duration,
    /// What its calendar clock shows.
    pub(crate) wall_clock_ms: Arc<AtomicU64>,
    /// How far that has run by itself.
    uptime_ms: Arc<AtomicU64>,
}

pub(crate) struct Outbox {
    pub(crate) frames: Mutex<Vec<(NodeId, Bytes)>>,
    pub(crate) is_lossy: AtomicBool,
    disk: SimDisk,
    newest_format: FormatVersion,
}

impl Net for Outbox {
    fn send(&self, to: NodeId, frame: &Bytes) {
        if frame.len() <= FRAME_BYTES_MAX && !self.disk.is_dark() {
            self.frames.lock().push((to, frame.clone()));
        }
    }

    fn learn(&self, _: NodeId, _: &str) {}

    fn has_been_lossy(&self) -> bool {
        self.is_lossy.load(Ordering::Relaxed)
    }

    fn newest_format(&self) -> FormatVersion {
        self.newest_format
    }
}

impl Process {
    pub(crate) fn new(
        id: NodeId,
        disk: &SimDisk,
        incarnation: u64,
        wall_clock_ms: u64,
        newest_format: FormatVersion,
    ) -> Self {
        let mut builder = Builder::new_current_thread();
        builder.enable_time().start_paused(true);
        #[cfg(tokio_unstable)]
        builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&incarnation.to_le_bytes()));
        let runtime = builder.build().expect("a runtime without I/O needs nothing from the system");
        let outbox =
            Arc::new(Outbox { frames: Mutex::default(), is_lossy: false.into(), disk: disk.clone(), newest_format });
        let (work_ms_max, rng) = (Arc::new(AtomicU64::new(1)), Mutex::new(fastrand::Rng::with_seed(incarnation)));
        let slowness = work_ms_max.clone();
        let draw_waits = Box::new(move || {
            let (rng, most_ms) = (&mut *rng.lock(), slowness.load(Ordering::Relaxed));
            [rng.u64(1..=most_ms), rng.u64(..most_ms)].map(Duration::from_millis)
        });
        let hanging = disk.clone();
        let threads = Threads::Simulated(draw_waits, Arc::new(move || hanging.hold_up()));
        let wall_clock_ms = Arc::new(AtomicU64::new(wall_clock_ms));
        let uptime_ms = Arc::new(AtomicU64::new(0));
        let (shown_ms, run_ms) = (wall_clock_ms.clone(), uptime_ms.clone());
        let host = Host::new(
            id,
            Machine {
                loops: None,
                net: outbox.clone(),
                disk: disk.mount(),
                threads,
                incarnation,
                resident_bytes: || 0,
                cpu_time: || Duration::ZERO,
                thread_times: Default::default,
                wall_clock_ms: Box::new(move || shown_ms.load(Ordering::Relaxed)),
                uptime_ms: Box::new(move || run_ms.load(Ordering::Relaxed)),
            },
        );
        Self {
            host,
            runtime,
            inbox: Vec::new(),
            outbox,
            is_paused: false,
            throttle: 1,
            clock_rate: 1,
            work_ms_max,
            missed: Duration::ZERO,
            wall_clock_ms,
            uptime_ms,
        }
    }

    /// Hands the node its packets, and runs it for the `step` that ends at `now_ms`.
    pub(crate) fn advance(&mut self, step: Duration, now_ms: u64) {
        for clock_ms in [&self.wall_clock_ms, &self.uptime_ms] {
            clock_ms.fetch_add((step * self.clock_rate).as_millis() as u64, Ordering::Relaxed);
        }
        if self.is_paused || now_ms % THROTTLE_PERIOD_MS >= THROTTLE_PERIOD_MS / self.throttle {
            self.missed += step;
            return;
        }
        self.runtime.block_on(async {
            if !self.missed.is_zero() {
                tokio::time::advance(std::mem::take(&mut self.missed)).await;
            }
            for Packet { from, frame, .. } in self.inbox.drain(..) {
                match frame {
                    Some(frame) => self.host.deliver(from, &frame),
                    None => self.host.lost(from),
                }
            }
            tokio::time::sleep(step * self.clock_rate).await;
        });
    }

    pub(crate) fn spawn<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let (sender, receiver) = oneshot::channel();
        self.runtime.spawn(async move { sender.send(work.await).is_ok() });
        Task(receiver)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _context = self.runtime.enter();
        self.host.close();
    }
}

/// Work that a test has started on a node.
pub struct Task<T>(oneshot::Receiver<T>);

impl<T> Task<T> {
    /// `None` while it runs. Then, once, its result, or `Some(None)` if its node ended first.
    pub fn poll(&mut self) -> Option<Option<T>> {
        match self.0.try_recv() {
            Ok(result) => Some(Some(result)),
            Err(TryRecvError::Closed) => Some(None),
            Err(TryRecvError::Empty) => None,
        }
    }
}
