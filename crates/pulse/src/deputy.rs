//! Gathers pulses for the leader. Every node is ready to, and one that is sent none does nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_host::{Call, Host};
use roundhouse_model::NodeId;
use roundhouse_protocol::{Board, Heartbeats, LogClient, Pulse};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::BoardSender;

const FORWARD_PAUSE: Duration = Duration::from_millis(100);
const FORWARD_TIMEOUT: Duration = Duration::from_secs(1);

/// Hands a deputy one pulse.
#[derive(Serialize, Deserialize)]
pub(crate) struct Gather {
    pub(crate) pulse: Pulse,
    pub(crate) board_version: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Gathered {
    /// The deputy's board, if it is newer than the caller's.
    pub(crate) board: Option<Arc<Board>>,
    /// Whether its last call to the leader was answered.
    pub(crate) is_in_touch: bool,
}

impl Call for Gather {
    const KIND: u8 = 60;
    type Reply = Gathered;
}

pub(crate) struct Deputy {
    host: Host,
    log: LogClient,
    board: BoardSender,
    gathered: Mutex<BTreeMap<NodeId, Pulse>>,
    has_pulses: Notify,
    is_out_of_touch: AtomicBool,
}

impl Deputy {
    pub(crate) fn start(host: Host, log: LogClient, board: BoardSender) -> Arc<Self> {
        let (gathered, has_pulses, is_out_of_touch) = Default::default();
        let deputy = Arc::new(Self { host: host.clone(), log, board, gathered, has_pulses, is_out_of_touch });
        let server = deputy.clone();
        host.serve(move |_, call: Gather| std::future::ready(server.gather(call)));
        tokio::spawn(deputy.clone().forward());
        deputy
    }

    pub(crate) fn board_version(&self) -> u64 {
        self.board.borrow().as_ref().map_or(0, |board| board.version)
    }

    pub(crate) fn adopt(&self, board: Arc<Board>) {
        if board.version > self.board_version() {
            board.nodes.iter().for_each(|node| self.host.net().learn(node.id, &node.address));
            self.log.set_log_nodes(board.nodes.iter().filter(|node| node.roles.log).map(|node| node.id).collect());
            self.board.send_replace(Some(board));
        }
    }

    fn gather(&self, Gather { pulse, board_version }: Gather) -> Gathered {
        self.gathered.lock().insert(pulse.node, pulse);
        self.has_pulses.notify_one();
        let board = self.board.borrow().clone().filter(|board| board.version > board_version);
        Gathered { board, is_in_touch: !self.is_out_of_touch.load(Ordering::Relaxed) }
    }

    async fn forward(self: Arc<Self>) {
        loop {
            self.has_pulses.notified().await;
            let pulses = std::mem::take(&mut *self.gathered.lock()).into_values().collect();
            // Once only: an old pulse would pass for a sign of life.
            let call = Heartbeats { pulses, board_version: self.board_version() };
            let answer = self.log.ask_once(&call, FORWARD_TIMEOUT).await;
            self.is_out_of_touch.store(answer.is_err(), Ordering::Relaxed);
            if let Ok(Some(board)) = answer {
                self.adopt(Arc::new(board));
            }
            tokio::time::sleep(FORWARD_PAUSE).await;
        }
    }
}
