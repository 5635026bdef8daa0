//! What all of a worker's tasks share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_environment::Host;
use roundhouse_model::{Batch, CellId, FormatVersion, LayoutId};
use roundhouse_protocol::{
    CellFailure, GetPublished, GetStatus, Heartbeat, Holding, LayoutPlacement, LogClient, Placement, Sender,
};
use roundhouse_rounds::Kinds;
use roundhouse_store::Results;
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

use crate::Parts;
use crate::checkpoints::{CheckpointFiles, FetchTurns};
use crate::degradation::Degradation;
use crate::detour::Detours;
use crate::handle::CopyHandle;
use crate::messaging::EarlyBytes;
use crate::pins::LeftPins;
use crate::starvation::StarvationMeter;

const STATUS_TIMEOUT: Duration = Duration::from_millis(400);
const FENCE_PAUSE: Duration = Duration::from_millis(20);

pub(crate) struct Shared {
    pub(crate) host: Host,
    pub(crate) log: LogClient,
    pub(crate) placement: watch::Receiver<Option<Arc<Placement>>>,
    is_at_rest: watch::Receiver<bool>,
    pub(crate) kinds: Kinds,
    pub(crate) neighbour_count: usize,
    pub(crate) is_crowded: bool,
    pub(crate) checkpoint_files_max: usize,
    pub(crate) recovery: u16,
    pub(crate) is_in_step: watch::Receiver<bool>,
    pub(crate) round_delay: Duration,
    pub(crate) checkpoint_files: Arc<CheckpointFiles>,
    pub(crate) strays: crate::checkpoints::Strays,
    pub(crate) fetch_turns: FetchTurns,
    /// The copies that run here. Only the supervisor changes it.
    pub(crate) handles: Mutex<BTreeMap<(LayoutId, Sender), Arc<CopyHandle>>>,
    /// The cells that were stopped to make room for their graph's next layout. Their views are read until that has its own.
    pub(crate) retired: Mutex<BTreeMap<(LayoutId, Sender), Arc<CopyHandle>>>,
    pub(crate) left_pins: LeftPins<Results>,
    /// The placement that the supervisor last acted on.
    pub(crate) placement_version: AtomicU64,
    /// The last placement that came from no leader, and the results that came with it.
    pub(crate) stale_placement_version: AtomicU64,
    pub(crate) published_before_start: Mutex<BTreeMap<LayoutId, Batch>>,
    /// Tells the supervisor that a copy must start afresh.
    pub(crate) restart_wanted: Arc<Notify>,
    /// The copies whose work has panicked, each with the job that it had reached.
    pub(crate) panicked: Mutex<BTreeMap<(LayoutId, Sender), Batch>>,
    pub(crate) detours: Detours,
    pub(crate) early_bytes: EarlyBytes,
    /// Held by the one lone cell whose replay may fetch many pages in a call.
    pub(crate) large_fetch: tokio::sync::Mutex<()>,
    pub(crate) degradation: Degradation,
    pub(crate) starvation: StarvationMeter,
}

impl Shared {
    pub(crate) fn new(parts: Parts) -> Self {
        Self {
            checkpoint_files: Arc::new(CheckpointFiles::new(parts.host.disk().clone())),
            fetch_turns: FetchTurns::default(),
            handles: Mutex::default(),
            retired: Mutex::default(),
            left_pins: LeftPins::new(),
            stale_placement_version: AtomicU64::new(0),
            published_before_start: Mutex::default(),
            placement_version: AtomicU64::new(0),
            restart_wanted: Arc::default(),
            panicked: Mutex::default(),
            detours: Detours::default(),
            neighbour_count: parts.neighbour_count,
            is_crowded: parts.is_crowded,
            checkpoint_files_max: parts.checkpoint_files_max,
            recovery: parts.recovery,
            strays: Default::default(),
            is_in_step: parts.is_in_step,
            early_bytes: EarlyBytes::with_further(parts.mail_bytes),
            large_fetch: Default::default(),
            degradation: Degradation::default(),
            starvation: StarvationMeter::default(),
            host: parts.host,
            log: parts.log,
            placement: parts.placement,
            is_at_rest: parts.is_at_rest,
            kinds: parts.kinds,
            round_delay: parts.round_delay,
        }
    }

    pub(crate) fn handle(&self, measure: LayoutId, sender: Sender) -> Option<Arc<CopyHandle>> {
        self.handles.lock().get(&(measure, sender)).cloned()
    }

    pub(crate) fn cell_handle(&self, measure: LayoutId, cell: CellId) -> Option<Arc<CopyHandle>> {
        self.handle(measure, Sender::Cell(cell))
    }

    /// Looks at one measure's part of the placement. If its graph has been dropped, whoever asks is about to be stopped.
    pub(crate) fn with_placement<T: Default>(&self, measure: LayoutId, look: impl FnOnce(&LayoutPlacement) -> T) -> T {
        self.with_whole_placement(|placement| placement.measures.get(&measure).map(look).unwrap_or_default())
    }

    /// Looks at the placement. Nothing that calls this runs before there is one.
    pub(crate) fn with_whole_placement<T>(&self, look: impl FnOnce(&Arc<Placement>) -> T) -> T {
        look(self.placement.borrow().as_ref().expect("work starts from a placement"))
    }

    /// Returns once the cluster is not at rest.
    pub(crate) async fn stirring(&self) {
        let _or_shutting_down = self.is_at_rest.clone().wait_for(|is_at_rest| !is_at_rest).await.is_err();
    }

    /// Returns once the placement calls `measure` idle after the job `batch` or, if `is` is false, once it no longer does.
    pub(crate) async fn until_idle(&self, measure: LayoutId, batch: Batch, is: bool) {
        let idle_after = |placement: &Option<Arc<Placement>>| placement.as_ref()?.measures.get(&measure)?.idle_after;
        if self.placement.clone().wait_for(|placement| (idle_after(placement) == Some(batch)) == is).await.is_err() {
            // The node is shutting down.
            std::future::pending().await
        }
    }

    /// Returns once this node runs nothing that the placement of `version` has taken from it.
    pub(crate) async fn until_acted_on(&self, version: u64) {
        while self.placement_version.load(Ordering::Relaxed) < version {
            sleep(FENCE_PAUSE).await;
        }
    }

    /// Holds a message between workers for the round delay.
    pub(crate) async fn hold(&self) {
        if !self.round_delay.is_zero() {
            sleep(self.round_delay).await;
        }
    }

    /// A batch that `measure` has surely published: the newest, if the log answers promptly.
    pub(crate) async fn published(&self, measure: LayoutId) -> Batch {
        if self.host.format() >= FormatVersion(17) {
            return self.log.ask_once(&GetPublished(measure), STATUS_TIMEOUT).await.unwrap_or_default();
        }
        let status = self.log.ask_once(&GetStatus, STATUS_TIMEOUT).await;
        status.ok().and_then(|status| Some(status.measures.get(&measure)?.published)).unwrap_or_default()
    }

    pub(crate) fn heartbeat(&self) -> Heartbeat {
        let running = |handle: &Arc<CopyHandle>| match handle.sender {
            Sender::Cell(cell) => Some(Holding { measure: handle.measure, cell, batch: handle.readable_through()? }),
            Sender::Relay(_) => None,
        };
        let failures = self.failures();
        Heartbeat {
            node: self.host.id(),
            incarnation: self.host.incarnation(),
            placement_version: self.placement_version.load(Ordering::Relaxed),
            running: self.handles.lock().values().filter_map(running).collect(),
            keeping: self.checkpoint_files.saved(),
            is_degraded: self.degradation.any(),
            starvation: self.starvation.level(),
            failures,
            vitals: self.host.vitals(),
        }
    }

    fn failures(&self) -> Vec<CellFailure> {
        let failure = |handle: &Arc<CopyHandle>| match handle.sender {
            Sender::Cell(cell) => {
                Some(CellFailure { measure: handle.measure, cell, error: handle.failure.get()?.clone() })
            }
            Sender::Relay(_) => None,
        };
        let mut failures: Vec<_> = self.handles.lock().values().filter_map(failure).collect();
        failures.dedup_by_key(|failure| failure.measure);
        failures
    }
}
