//! Dropping graphs, bringing them back, and purging them.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::leader::Survey;
use roundhouse_cluster_state::{Answer, ClusterState, Command, Farewell};
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{
    CreateError, DropAndKeep, DropError, DropGraph, FromLeader, ListDropped, Purge, PurgeWithTicket, Undrop,
    UndropError, VoidTicket,
};
use tokio::time::{Instant, sleep};

use crate::catalogue::{LONG_ROOM_WAIT, ROOM_PAUSE, announce, await_gateways, may_get_room};
use crate::log_node::{LogNode, ask_again};
use crate::repacking;
use crate::sources::read_confirmed;

const NO_ROOM: UndropError = UndropError::Refused(CreateError::Room);
/// An archive that keeps up has the end of a dropped graph by then.
const ARCHIVE_WAIT: Duration = Duration::from_secs(2);

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |call| drop_graph(server.clone(), call, Farewell::Purge));
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |DropAndKeep(call)| drop_graph(server.clone(), call, Farewell::Keep));
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |call| undrop(server.clone(), call));
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |PurgeWithTicket(call, ticket)| purge(server.clone(), call, ticket));
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |call| read_confirmed(server.clone(), move |it| it.find_former(&call)));
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |call| read_confirmed(server.clone(), move |it| it.find_taker(&call)));
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |ListDropped| {
        let server = server.clone();
        async move {
            server.confirm().await?;
            server.lead(|cluster_state, tenure| cluster_state.list_dropped(tenure.now_ms()))
        }
    });
}

async fn drop_graph(log_node: Arc<LogNode>, call: DropGraph, farewell: Farewell) -> FromLeader<Result<(), DropError>> {
    let is_followed = log_node.lead(|cluster_state, tenure| {
        tenure.dropped_ms = Some(tenure.now_ms());
        log_node.archives.report_to(cluster_state, tenure);
        tenure.roll.is_followed
    })?;
    let command = match farewell {
        _ if is_followed => Command::DropFollowed(call, farewell),
        Farewell::Keep => Command::DropAndKeep(call),
        Farewell::Purge => Command::Drop(call),
    };
    let Answer::Dropped(answer) = log_node.propose(command).await? else {
        unreachable!("a graph is dropped or not");
    };
    if !matches!(answer, Err(DropError::Void(_))) {
        await_gateways(&log_node).await;
    }
    Ok(answer)
}

async fn undrop(log_node: Arc<LogNode>, call: Undrop) -> FromLeader<Result<Batch, UndropError>> {
    let deadline = Instant::now() + LONG_ROOM_WAIT;
    log_node.confirm().await?;
    // The results from before an undrop cannot be read after it.
    await_archives(&log_node, &log_node.read(|it| Vec::from_iter(it.to_undrop(&call).ok()))).await?;
    loop {
        // It goes at once when the client closes, before the next batch has updates too.
        let may_go = |it: &ClusterState, _: &mut _| !it.awaits_clients_close() || it.to_undrop(&call).is_err();
        if !log_node.lead_until(deadline, may_go).await? {
            return Ok(Err(UndropError::Busy));
        }
        match try_undrop(&log_node, &call).await? {
            Err(NO_ROOM | UndropError::Busy) if Instant::now() < deadline => sleep(ROOM_PAUSE).await,
            Err(NO_ROOM) if log_node.lead(may_get_room)? => return Ok(Err(UndropError::Busy)),
            void @ Err(UndropError::Refused(CreateError::Void(_))) => return Ok(void),
            answer => {
                await_gateways(&log_node).await;
                return Ok(answer);
            }
        }
    }
}

async fn try_undrop(log_node: &LogNode, call: &Undrop) -> FromLeader<Result<Batch, UndropError>> {
    let planned = log_node.lead(|cluster_state, tenure| {
        let measure = cluster_state.to_undrop(call)?;
        Ok((measure, Survey::new(cluster_state, &tenure.roll, tenure.now_ms()).place_dropped(measure)))
    })?;
    let (measure, placement) = match planned {
        Ok((measure, Some(placement))) => (measure, placement),
        Ok((measure, None)) => {
            let is_busy = repacking::makes_room_for_undrop(log_node, measure).await?;
            return Ok(Err(if is_busy { UndropError::Busy } else { NO_ROOM }));
        }
        Err(answer) => return Ok(answer),
    };
    let workers = Vec::from_iter(placement.iter().map(|&(node, ..)| node));
    let command = Command::Undrop(Box::new(call.clone()), measure, placement);
    let Answer::Undropped(answer) = log_node.propose(command).await? else {
        unreachable!("a graph is brought back or not");
    };
    announce(log_node, workers);
    Ok(answer)
}

async fn purge(log_node: Arc<LogNode>, Purge { name, id }: Purge, ticket: u64) -> FromLeader<Result<u32, VoidTicket>> {
    log_node.confirm().await?;
    let (found, void) = log_node.lead(|cluster_state, _| {
        let void = cluster_state.check_ticket(ticket, &name).err();
        (cluster_state.find_dropped(&name, id), void)
    })?;
    if let Some(void) = void.filter(|_| !found.is_empty()) {
        return Ok(Err(void));
    }
    for &measure in &found {
        let is_awaited = log_node.read(|cluster_state| cluster_state.awaits_archive(measure));
        log_node
            .propose(if is_awaited { Command::PurgeOnceArchived(measure) } else { Command::Purge(measure) })
            .await?;
    }
    // Their sources count until they have gone, which they do without this leader too.
    let _they_are_purged = await_archives(&log_node, &found).await;
    Ok(Ok(found.len() as u32))
}

/// Gives the archives a moment to get the ends of some dropped graphs.
async fn await_archives(log_node: &LogNode, measures: &[LayoutId]) -> FromLeader<bool> {
    let is_over = |it: &ClusterState, _: &mut _| !measures.iter().any(|&measure| it.awaits_archive(measure));
    log_node.lead_until(Instant::now() + ARCHIVE_WAIT, is_over).await
}
