//! Telling the gateways where sources have got to.

use std::sync::Arc;

use roundhouse_ledger::Ledger;
use roundhouse_protocol::{FromLeader, GetSource, ListSources, PositionsAt};

use crate::log_node::{LogNode, ask_again};

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |GetSource(measure, name)| {
        read_confirmed(server.clone(), move |ledger| ledger.source(measure, &name).cloned())
    });
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |ListSources(measure)| {
        read_confirmed(server.clone(), move |ledger| ledger.source_names(measure))
    });
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |PositionsAt(measure, batch)| {
        read_confirmed(server.clone(), move |ledger| ledger.positions_at(measure, batch))
    });
}

/// A deposed leader would name an old position, whose records the source may have discarded since.
pub(crate) async fn read_confirmed<T>(log_node: Arc<LogNode>, look: impl FnOnce(&Ledger) -> T) -> FromLeader<T> {
    log_node.confirm().await?;
    log_node.lead(|ledger, _| look(ledger))
}
