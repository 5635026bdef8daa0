//! The side of a running copy that the rest of the node sees.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use roundhouse_environment::File;
use roundhouse_model::{Batch, CellId, LayoutId};
use roundhouse_protocol::{GraphEntry, LayoutPlacement, LogIndex, Sender, Stage, Stamp};
use roundhouse_rounds::Measure;
use roundhouse_store::{Outbox, Results};
use tokio::sync::{Notify, watch};

use crate::edges::EdgeReader;
use crate::messaging::{Inbox, PeerReplica, Subscribers};
use crate::pins::Pins;
use crate::prices::Shelf;
use crate::shared::Shared;

/// One copy of a cell or a relay, from its start at a checkpoint until it is stopped. A relay only sends.
pub(crate) struct CopyHandle {
    pub(crate) measure: LayoutId,
    pub(crate) graph: Arc<GraphEntry>,
    /// The measure that is built from that.
    pub(crate) definition: Arc<dyn Measure>,
    pub(crate) sender: Sender,
    /// The checkpoint that it has started from. It has sent nothing before that.
    pub(crate) start: Batch,
    /// Whether it has lately been asked for a message from before that.
    pub(crate) has_fallen_short: AtomicBool,
    /// The cells that it sends to, in order.
    pub(crate) receivers: Vec<CellId>,
    pub(crate) outbox: Outbox,
    pub(crate) inbox: Inbox,
    pub(crate) peer_replica: PeerReplica,
    pub(crate) subscribers: Subscribers,
    /// A cell's view, once it is loaded.
    pub(crate) results: watch::Sender<Option<Results>>,
    pub(crate) edges: EdgeReader,
    pub(crate) prices: Shelf,
    pub(crate) pins: Arc<Mutex<Pins<Results>>>,
    /// A cell's latest weight in the open batch, and the entry that asked for it.
    pub(crate) weight: watch::Sender<Option<(LogIndex, Bytes)>>,
    /// The export of an old layout's cell, unless that is saved as a checkpoint.
    pub(crate) export: watch::Sender<Option<Arc<dyn File>>>,
    /// Why it has been given up, if it has. Its view can still be read.
    pub(crate) failure: OnceLock<String>,
    /// Held while a cell applies a page or runs a job, and while it counts for another layout. It goes in turn.
    pub(crate) turn: tokio::sync::Mutex<()>,
    /// Held from the start of a checkpoint until its last slice.
    pub(crate) saving: Arc<tokio::sync::Mutex<()>>,
    /// What the largest cell took at the last job.
    pub(crate) cell_bytes: AtomicU64,
    /// See [`roundhouse_rounds::Cell::latent_view_bytes`]. It is as of the last checkpoint that was loaded or begun.
    pub(crate) latent_bytes: AtomicU64,
    reached: AtomicU64,
    restart_reason: OnceLock<&'static str>,
    restart_wanted: Arc<Notify>,
}

impl CopyHandle {
    /// A copy that starts from the checkpoint of `part` at `start`. `None` if this program lacks its kind of measure.
    pub(crate) fn new(
        shared: &Shared,
        measure: LayoutId,
        sender: Sender,
        part: &LayoutPlacement,
        start: Batch,
        is_converted: bool,
    ) -> Option<Self> {
        let definition = part.graph.measure(&shared.kinds)?;
        let receivers = match sender {
            Sender::Relay(diagonal) => definition.setup().grid.cells_on(diagonal).collect(),
            Sender::Cell(cell) => definition.peers(cell),
        };
        let stage = if is_converted { Stage::Conversion(0) } else { Stage::Page(0) };
        Some(Self {
            measure,
            graph: part.graph.clone(),
            definition,
            sender,
            start,
            has_fallen_short: AtomicBool::default(),
            receivers,
            outbox: Outbox::new(shared.disk()),
            inbox: Inbox::new(Stamp { after: start, stage }, shared.early_bytes.clone(), shared.disk()),
            peer_replica: PeerReplica::default(),
            subscribers: Subscribers::default(),
            results: watch::Sender::new(None),
            edges: EdgeReader::default(),
            prices: Shelf::default(),
            pins: Arc::new(Mutex::new(Pins::new())),
            weight: watch::Sender::new(None),
            export: watch::Sender::new(None),
            failure: OnceLock::new(),
            turn: tokio::sync::Mutex::default(),
            saving: Arc::default(),
            cell_bytes: AtomicU64::new(0),
            latent_bytes: AtomicU64::new(0),
            reached: AtomicU64::new(start.0),
            restart_reason: OnceLock::new(),
            restart_wanted: shared.restart_wanted.clone(),
        })
    }

    /// The last job that it is through with, and has begun any checkpoint of.
    pub(crate) fn reached(&self) -> Batch {
        Batch(self.reached.load(Ordering::Relaxed))
    }

    pub(crate) fn reach(&self, batch: Batch) {
        self.reached.store(batch.0, Ordering::Relaxed);
    }

    pub(crate) fn readable_through(&self) -> Option<Batch> {
        self.results.borrow().as_ref().map(Results::through)
    }

    /// Has the supervisor start this copy afresh, because something that only a replay can make again is lost.
    /// The `reason` is for the node's messages.
    pub(crate) fn ask_for_restart(&self, reason: &'static str) {
        self.restart_reason.get_or_init(|| reason);
        self.restart_wanted.notify_one();
    }

    pub(crate) fn restart_reason(&self) -> Option<&'static str> {
        self.restart_reason.get().copied()
    }
}
