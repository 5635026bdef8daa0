//! The side of a running copy that the rest of the node sees.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use roundhouse_model::{Batch, CellId, MeasureId};
use roundhouse_protocol::{Sender, Stamp};
use roundhouse_store::{Outbox, Results};
use tokio::sync::{Notify, watch};

use crate::mail::{Inbox, Twin};
use crate::pins::Pins;
use crate::site::Site;

/// One copy of a cell or a relay, from its start at a checkpoint until it is stopped. A relay only sends.
pub(crate) struct Desk {
    pub(crate) measure: MeasureId,
    pub(crate) sender: Sender,
    /// The cells that it sends to, in order.
    pub(crate) receivers: Vec<CellId>,
    pub(crate) outbox: Outbox,
    pub(crate) inbox: Inbox,
    pub(crate) twin: Twin,
    /// A cell's view, once it is loaded.
    pub(crate) results: watch::Sender<Option<Results>>,
    pub(crate) pins: Mutex<Pins<Results>>,
    reached: AtomicU64,
    is_spoilt: AtomicBool,
    spoilage: Arc<Notify>,
}

impl Desk {
    pub(crate) fn new(site: &Site, measure: MeasureId, sender: Sender, start: Batch) -> Self {
        let definition = &site.measures[measure.index()];
        let receivers = match sender {
            Sender::Relay(diagonal) => definition.setup().grid.cells_on(diagonal).collect(),
            Sender::Cell(cell) => definition.peers(cell),
        };
        Self {
            measure,
            sender,
            receivers,
            outbox: Outbox::new(site.host.disk().clone()),
            inbox: Inbox::new(Stamp::first_after(start)),
            twin: Twin::default(),
            results: watch::Sender::new(None),
            pins: Mutex::new(Pins::new()),
            reached: AtomicU64::new(start.0),
            is_spoilt: AtomicBool::new(false),
            spoilage: site.spoilage.clone(),
        }
    }

    /// The last job that it is wholly through with, checkpoint included.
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
    pub(crate) fn spoil(&self) {
        self.is_spoilt.store(true, Ordering::Relaxed);
        self.spoilage.notify_one();
    }

    pub(crate) fn is_spoilt(&self) -> bool {
        self.is_spoilt.load(Ordering::Relaxed)
    }
}
