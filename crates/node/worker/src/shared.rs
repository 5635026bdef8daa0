//! What all of a worker's tasks share.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_environment::{Disk, FileSizes, Host, Vitals};
use roundhouse_model::{Batch, CellId, LayoutId};
use roundhouse_protocol::{
    CellFailure, GetPublished, Heartbeat, Holding, LayoutPlacement, LogClient, Placement, Sender,
};
use roundhouse_rounds::{Kinds, Purse};
use roundhouse_store::{Results, Tenant};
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
/// However many nodes share a disk, about so many keep one checkpoint.
const SHARING_MAX: usize = 3;
const FENCE_PAUSE: Duration = Duration::from_millis(20);

pub(crate) struct Shared {
    pub(crate) host: Host,
    pub(crate) tenant: Arc<Tenant>,
    pub(crate) log: LogClient,
    pub(crate) placement: watch::Receiver<Option<Arc<Placement>>>,
    is_at_rest: watch::Receiver<bool>,
    pub(crate) kinds: Kinds,
    pub(crate) neighbour_count: usize,
    pub(crate) is_crowded: bool,
    /// Whether it has so much memory that its cells' steps take far longer than their messages.
    pub(crate) is_large: bool,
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
    pub(crate) left_prices: LeftPins<Arc<crate::prices::List>>,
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
    /// For the cells that are being saved.
    pub(crate) purse: Purse,
    /// Held by the one lone cell whose replay may fetch many pages in a call.
    pub(crate) large_fetch: tokio::sync::Mutex<()>,
    pub(crate) degradation: Degradation,
    pub(crate) starvation: StarvationMeter,
}

impl Shared {
    pub(crate) fn new(parts: Parts) -> Self {
        let tenant = Arc::new(Tenant::new(parts.host.disk().clone()));
        Self {
            checkpoint_files: Arc::new(CheckpointFiles::new(tenant.clone())),
            tenant,
            fetch_turns: FetchTurns::default(),
            handles: Mutex::default(),
            retired: Mutex::default(),
            left_pins: LeftPins::new(),
            left_prices: LeftPins::new(),
            stale_placement_version: AtomicU64::new(0),
            published_before_start: Mutex::default(),
            placement_version: AtomicU64::new(0),
            restart_wanted: Arc::default(),
            panicked: Mutex::default(),
            detours: Detours::default(),
            neighbour_count: parts.neighbour_count,
            is_crowded: parts.is_crowded,
            is_large: parts.mail_bytes > 0,
            checkpoint_files_max: parts.checkpoint_files_max,
            recovery: parts.recovery,
            strays: Default::default(),
            is_in_step: parts.is_in_step,
            early_bytes: EarlyBytes::with_further(parts.mail_bytes),
            purse: Purse::new(parts.frozen_bytes),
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

    /// Where checkpoints and temporary files are written.
    pub(crate) fn disk(&self) -> Arc<dyn Disk> {
        self.tenant.clone()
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
        self.log.ask_once(&GetPublished(measure), STATUS_TIMEOUT).await.unwrap_or_default()
    }

    pub(crate) fn heartbeat(&self) -> Heartbeat {
        let running = |handle: &Arc<CopyHandle>| match handle.sender {
            Sender::Cell(cell) => Some(Holding { measure: handle.measure, cell, batch: handle.readable_through()? }),
            Sender::Relay(_) => None,
        };
        let (failures, files) = (self.failures(), self.file_sizes());
        self.starvation.look_at_disk(&self.host);
        Heartbeat {
            node: self.host.id(),
            incarnation: self.host.incarnation(),
            placement_version: self.placement_version.load(Ordering::Relaxed),
            running: self.handles.lock().values().filter_map(running).collect(),
            keeping: self.checkpoint_files.saved(),
            is_degraded: self.degradation.any(),
            starvation: self.starvation.level(),
            failures,
            vitals: Vitals { files: Some(files), ..self.host.vitals() },
        }
    }

    /// The sizes at which a cell of `measure` is saved whole for the sake of the disk. There are none while that has space to spare.
    ///
    /// A chain grows to over twice its cell, and keeps what was deleted for a whole lap. Whole checkpoints take just two at their peak.
    pub(crate) fn sizes_to_save_whole(&self, measure: LayoutId) -> Range<u64> {
        let vitals = self.host.vitals();
        let Some(space) = vitals.space.filter(|_| self.is_short_of_space(&vitals)) else { return 0..0 };
        let is_kept = |nodes: &&Vec<_>| nodes.contains(&self.host.id());
        let kept_count =
            self.with_placement(measure, |it| it.checkpoint_replicas.iter().filter(is_kept).count() as u64);
        // If something else has filled the disk, the leader has kept no space for the other nodes on it.
        0..space.usable_bytes() / kept_count.max(1) / if vitals.is_disk_low() { self.sharing_count() } else { 1 }
    }

    /// Whether the disk, of which `vitals` tell, has no space to spare beside the next checkpoints.
    pub(crate) fn is_short_of_space(&self, vitals: &Vitals) -> bool {
        let FileSizes { saved_bytes, temporary_bytes, .. } = self.file_sizes();
        vitals.space.zip(vitals.disk_reserve_bytes()).is_some_and(|(space, reserve_bytes)| {
            space.free_bytes < self.sharing_count() * (2 * saved_bytes + temporary_bytes) + reserve_bytes
        })
    }

    fn sharing_count(&self) -> u64 {
        self.neighbour_count.clamp(1, SHARING_MAX) as u64
    }

    fn file_sizes(&self) -> FileSizes {
        let placement = self.placement.borrow().clone();
        let part = |measure| placement.as_ref()?.measures.get(&measure);
        let runs = |measure| part(measure).is_some_and(|part| !part.replica_nodes.is_empty());
        FileSizes {
            saved_bytes: self.checkpoint_files.whole_bytes(runs),
            temporary_bytes: self.tenant.temporary_bytes(),
            latent_bytes: self.handles.lock().values().map(|it| it.latent_bytes.load(Ordering::Relaxed)).sum(),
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
