//! A planned stop: the node hands over the log's lead and the work that results would wait for, and only then ends.
//!
//! It only saves time. A node may be killed at any moment, also in the middle of this.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use roundhouse_environment::Host;
use roundhouse_protocol::{LogClient, MayStop};
use roundhouse_sequencer::Sequencer;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Kubernetes kills a pod 30 s after it has told it to stop.
const MIGRATION_MAX: Duration = Duration::from_secs(20);
/// With no leader for this long, the others are probably stopping too.
const LEADER_TIMEOUT: Duration = Duration::from_secs(1);
const ASK_PAUSE: Duration = Duration::from_millis(50);

/// The way to stop one node without holding up the others.
#[derive(Clone)]
pub struct Departure {
    pub(crate) host: Host,
    pub(crate) log: LogClient,
    pub(crate) sequencer: watch::Receiver<Option<Sequencer>>,
    pub(crate) has_begun: Arc<AtomicBool>,
}

impl Departure {
    /// Returns once the node can end without a gap in the results, or no other can take its work, or after 20 s.
    pub async fn hand_over(self) {
        self.has_begun.store(true, Ordering::Relaxed);
        let give_up_lead = async || {
            let sequencer = self.sequencer.borrow().clone();
            if let Some(sequencer) = sequencer {
                sequencer.retire().await;
            }
        };
        let call = MayStop { node: self.host.id(), incarnation: self.host.incarnation() };
        let move_work = async {
            while self.log.ask(&call, LEADER_TIMEOUT).await == Ok(false) {
                sleep(ASK_PAUSE).await;
            }
        };
        give_up_lead().await;
        if timeout(MIGRATION_MAX, move_work).await.is_err() {
            tracing::warn!("stopping although the nodes that take over have not caught up");
        }
        // The first time, a follower may still have been recovering.
        give_up_lead().await;
        // Without a successor, the others are stopping too. Unless they get their answers first, they wait for an election.
        if self.log.leader() == Some(self.host.id()) {
            sleep(3 * ASK_PAUSE).await;
        }
    }
}
