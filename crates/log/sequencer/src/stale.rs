//! Giving out the board and the results while there is no leader. They are committed, and so true, but may be old.

use std::future::ready;
use std::sync::Arc;

use roundhouse_consensus::Status;
use roundhouse_ledger::Ledger;
use roundhouse_protocol::{GetStaleBoard, StaleAnswer, StaleBoard, WatchStale};

use crate::log_node::LogNode;

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    let server = log_node.clone();
    log_node.host.serve(move |_, GetStaleBoard(known_version)| ready(board(&server, known_version)));
    let server = log_node.clone();
    log_node.host.serve(move |_, WatchStale(call)| ready(read(&server, |ledger| ledger.news(&call))));
}

fn board(log_node: &LogNode, known_version: u64) -> StaleAnswer {
    if log_node.status.borrow().is_caught_up {
        return StaleAnswer::HasLeader;
    }
    let found = read(log_node, |ledger| StaleBoard {
        board: ledger.board().clone(),
        published: ledger.measures().map(|measure| (measure, ledger.newest(measure))).collect(),
    });
    found.filter(|it| it.board.version > known_version).map_or(StaleAnswer::Nothing, StaleAnswer::Found)
}

/// Looks at the ledger, if no leader is in touch, and it is surely of this cluster's history and generation.
fn read<T>(log_node: &LogNode, look: impl FnOnce(&Ledger) -> T) -> Option<T> {
    let Status { is_recovered, is_stale, is_caught_up, .. } = *log_node.status.borrow();
    let is_due = (is_recovered || is_stale) && !is_caught_up;
    log_node.read(|ledger| (is_due && log_node.is_current(ledger)).then(|| look(ledger)))
}
