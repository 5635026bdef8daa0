//! The round runtime: runs the copies of cells and relays that the placement gives this node. It knows no measure.
//!
//! A *copy* is one running replica of a cell or a relay.
//!
//! A relay follows the log and sends each cell of its diagonal pages of updates. A cell applies a job's pages, steps
//! through its rounds, and goes on to the next job. Every message is posted once, unconfirmed, and kept in the sender's
//! outbox. A receiver takes the first copy to arrive, and asks again for one that does not.
//!
//! That is also all there is to recovery. A new copy loads the stable checkpoint and runs the same loop. It finds its
//! messages missing and asks for them, and so replays alone, faster than they were first sent. If a sender was lost too,
//! it is replaying too, and makes its messages again. A copy that wakes late can only send what was sent before, because
//! a message's bytes follow from its name. So copies need no leases and no agreement.
//!
//! ```
//! use std::time::Duration;
//!
//! use roundhouse_model::NodeId;
//! use roundhouse_protocol::LogClient;
//! use roundhouse_sim_machine::World;
//! use roundhouse_worker::{Parts, Worker};
//!
//! let (mut world, (_placements, placement)) = (World::new(1), tokio::sync::watch::channel(None));
//! let (_rests, is_at_rest) = tokio::sync::watch::channel(false);
//! let worker = world.start(NodeId(1), |host| {
//!     let log = LogClient::start(host.clone(), vec![NodeId(0)]);
//!     let (kinds, round_delay, mail_bytes, frozen_bytes, is_crowded) = Default::default();
//!     let (neighbour_count, checkpoint_files_max) = (1, 128);
//!     Worker::start(Parts {
//!         host, log, placement, is_at_rest, kinds, round_delay, mail_bytes, neighbour_count, is_crowded, checkpoint_files_max,
//!         frozen_bytes, recovery: 0, is_in_step: tokio::sync::watch::channel(true).1,
//!     })
//! });
//! world.run_for(Duration::from_secs(1));
//! assert!(worker.heartbeat().running.is_empty(), "it runs nothing until it has a placement");
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod cell;
mod checkpoints;
mod chores;
mod conversion;
mod degradation;
mod detour;
mod edges;
mod handle;
mod head_start;
mod messaging;
mod migration;
mod names;
mod pins;
mod prices;
mod readiness;
mod relay;
mod report;
mod serve;
mod shared;
mod starvation;
mod stopwatch;
mod supervisor;
mod ties;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use roundhouse_environment::Host;
use roundhouse_protocol::{Heartbeat, LogClient, Placement, StalePlacement};
use roundhouse_rounds::Kinds;
use tokio::sync::watch;

pub use detour::serve_as_go_between;
pub use roundhouse_store::quarantine::set_checkpoints_aside;
use shared::Shared;

/// What a worker is made from.
pub struct Parts {
    /// Its machine.
    pub host: Host,
    /// The way to the log.
    pub log: LogClient,
    /// The newest placement that this node has heard of, if any.
    pub placement: watch::Receiver<Option<Arc<Placement>>>,
    /// Whether the leader has lately said that no job is under way, and that every cell has finished the last.
    pub is_at_rest: watch::Receiver<bool>,
    /// The kinds of measure that graphs can have.
    pub kinds: Kinds,
    /// How long every message between workers is held, to stand in for a slow network.
    pub round_delay: Duration,
    /// What messages that come early may take, beyond what they may on any node.
    pub mail_bytes: usize,
    /// What its cells may keep of their past, while they are saved beside their jobs.
    pub frozen_bytes: usize,
    /// How many nodes run on its computer, itself included.
    pub neighbour_count: usize,
    /// Whether those are more than the computer has cores.
    pub is_crowded: bool,
    /// About how many files its checkpoints may keep open.
    pub checkpoint_files_max: usize,
    /// The number of the last forced recovery.
    pub recovery: u16,
    /// Whether the placement can be taken to follow from the history that its files are of. Until then it removes none.
    pub is_in_step: watch::Receiver<bool>,
}

/// A running worker.
#[derive(Clone)]
pub struct Worker(Arc<Shared>);

impl Worker {
    /// Starts a worker. It runs nothing until it has a placement.
    pub fn start(parts: Parts) -> Self {
        let shared = Arc::new(Shared::new(parts));
        serve::register(&shared);
        checkpoints::serve_lists(&shared.host);
        checkpoints::serve_weights(&shared);
        tokio::spawn({
            let shared = shared.clone();
            async move {
                checkpoints::find_existing(&shared).await;
                let watching = shared.degradation.watch_log(&shared.log);
                tokio::join!(
                    supervisor::run(&shared),
                    checkpoints::keep(&shared),
                    checkpoints::scrub(&shared),
                    checkpoints::report_strays(&shared),
                    shared.starvation.run(&shared.host),
                    watching
                )
            }
        });
        Self(shared)
    }

    /// Says that the next placement comes from no leader.
    pub fn note_stale(&self, stale: &StalePlacement) {
        self.0.stale_placement_version.store(stale.placement.version, Ordering::Relaxed);
        self.0.published_before_start.lock().clone_from(&stale.published);
    }

    /// What this node runs and holds, for its heartbeat.
    pub fn heartbeat(&self) -> Heartbeat {
        self.0.heartbeat()
    }

    /// Returns once it has had a placement, and its cells have replayed all that is published.
    pub async fn catch_up(self) {
        readiness::catch_up(&self.0).await;
    }
}
